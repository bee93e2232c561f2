"""A region moves databases between its shards by itself, and no client notices."""

import contextlib
import shutil
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from archives import FAST_UPLOADS, mark_time, read_state, restore_copy, wait_for_archive
from counter_writers import increment_counter, read_counter, run_counter_writers
from faults.fronts import find_leader
from harness import Cluster, Database, assert_promise, open_cluster, poll_until, run_cluster, run_hearthdb, wait_until
from loops import run_loops
from markers import with_trigger
from region_helpers import REGION, count_data_leaders, create_databases, list_stores, run_region, wait_for_layout

SETTINGS = ("placement.rebalance_delay_ms=3000", "placement.min_rebalance_requests_per_second=50")
MOVE_METRIC = "hearthdb_catalog_rebalanced_databases_total"


def get_shard(database: Database) -> str:
    return str(database.client.admin.command("describeDatabase", database.name)["shard"])


def create_on_one_shard(cluster: Cluster, database_count: int) -> list[Database]:
    databases = [cluster.create_database()]
    while len(databases) < database_count:
        database = cluster.create_database()
        if get_shard(database) == get_shard(databases[0]):
            databases.append(database)
    return databases


def write_until_rebalanced(databases: list[Database]) -> None:
    """`databases` must be new, and on one shard."""
    hot_shard = get_shard(databases[0])
    with run_counter_writers(databases):
        wait_until(lambda: sum(get_shard(each) != hot_shard for each in databases) >= 3, "three moves", timeout_s=60)


def test_hot_shard_gives_up_databases_but_aborts_no_transaction_or_cursor() -> None:
    with run_region(*SETTINGS) as cluster:
        exported, in_transaction, *others = databases = create_on_one_shard(cluster, 8)
        hot_shard = get_shard(exported)
        exported.rows.insert_many({"_id": index} for index in range(10))
        in_transaction.rows.insert_one({"_id": "first"})
        cursor = exported.rows.find(batch_size=2)
        next(cursor)
        streams = [database.counters.watch(full_document="updateLookup") for database in others]

        def get_homes() -> Counter[str]:
            # The transaction's time limit starts again with each read.
            in_transaction.rows.find_one(session=session)
            return Counter(get_shard(database) for database in others)

        with in_transaction.client.start_session() as session, session.start_transaction():
            get_homes()
            with run_counter_writers(databases):
                wait_until(lambda: get_homes()[hot_shard] <= 2, "four databases have left the shard", timeout_s=50)
            in_transaction.rows.insert_one({"_id": "second"}, session=session)

        assert len(list(cursor)) == 9
        assert [get_shard(exported), get_shard(in_transaction)] == [hot_shard] * 2
        assert cluster.sum_metric(MOVE_METRIC, "catalog") >= 4
        for database, stream in zip(others, streams, strict=True):
            description = database.client.admin.command("describeDatabase", database.name)
            assert (description["region"], description["state"]) == (REGION, "active")
            assert description["epoch"] > 1 or description["shard"] == hot_shard
            # Each increment of a counter is one event.
            event_count = sum(counter["value"] for counter in database.counters.find())
            with stream:
                assert len({next(stream)["_id"]["_data"] for _ in range(event_count)}) == event_count
                assert stream.try_next() is None


def test_added_threads_take_over_databases(tmp_path: Path) -> None:
    arguments = ["--fronts", 1, *(f"--set={setting}" for setting in SETTINGS)]
    with open_cluster(tmp_path / "cluster", [REGION], arguments) as cluster:
        old_shards = {database.name: get_shard(database) for database in create_databases(cluster, 12)}
    with open_cluster(tmp_path / "cluster", [REGION], [*arguments, "--set=threads=2"]) as cluster:
        wait_for_layout(cluster, lambda shards: len(shards) == 2 + 12, "the new threads have shards")
        client = cluster.connect_client()
        databases = [client[name] for name in old_shards]

        def count_moved_databases() -> int:
            return sum(get_shard(database) not in old_shards.values() for database in databases)

        with run_counter_writers(databases):
            wait_until(lambda: count_moved_databases() >= 4, "the new shards have databases", timeout_s=60)
        counters = [list(database.counters.find()) for database in databases]
    # The stores keep running the threads that have shards.
    with open_cluster(tmp_path / "cluster", [REGION], arguments) as cluster:
        wait_for_layout(cluster, lambda shards: len(shards) == 2 + 12, "all shards serve again")
        client = cluster.connect_client()
        assert [list(client[name].counters.find()) for name in old_shards] == counters


def test_feed_and_archive_continue_across_moves() -> None:
    arguments = ["--archive", "--fronts", 1, *FAST_UPLOADS, *(f"--set={setting}" for setting in SETTINGS)]
    with run_cluster([REGION], arguments) as cluster:
        databases, client = create_on_one_shard(cluster, 6), cluster.connect_client()
        for database in databases:
            database.rows.insert_one({"_id": "before"})
        first_time, first_states = mark_time(), [read_state(database) for database in databases]
        stage = {"$changeStream": {"allChangesForCluster": True, "region": REGION}}
        with client.admin.aggregate([stage], maxAwaitTimeMS=100) as feed:
            write_until_rebalanced(databases)
            event_count = sum(counter["value"] for database in databases for counter in database.counters.find())
            events = [feed.next() for _ in range(event_count)]
            assert feed.try_next() is None
        assert {event["operationType"] for event in events} == {"insert", "update"}
        values: dict[tuple[str, str], list[int]] = defaultdict(list)
        for event in events:
            fields = event.get("fullDocument") or event["updateDescription"]["updatedFields"]
            values[event["ns"]["db"], event["documentKey"]["_id"]].append(fields["value"])
        assert all(sequence == list(range(1, len(sequence) + 1)) for sequence in values.values())

        last_time = mark_time()
        for database, first_state in zip(databases, first_states, strict=True):
            wait_for_archive(database, last_time)
            assert read_state(restore_copy(database, first_time)) == first_state
            assert read_state(restore_copy(database, last_time)) == read_state(database)
        moved = max(databases, key=lambda each: client.admin.command("describeDatabase", each.name)["epoch"])
        times: list[datetime] = [first_time + (last_time - first_time) * step / 8 for step in range(9)]
        restored_values = [read_counter(restore_copy(moved, at_time)) for at_time in times]
        assert restored_values == sorted(restored_values)
        client.admin.command("eraseDatabase", moved.name)
        with pytest.raises(OperationFailure, match="erased"):
            restore_copy(moved, first_time)


@pytest.mark.slow
def test_override_on_a_disk_from_before_a_move_loses_no_database(tmp_path: Path) -> None:
    with run_region(*SETTINGS) as cluster:
        databases, (survivor, *lost_stores) = create_on_one_shard(cluster, 6), list_stores(cluster)
        for database in databases:
            database.rows.insert_one({"_id": "before"})
        data_directory = cluster.get_node(survivor).data_dir
        # The store catches up after a restart, so its copy has all commits so far.
        cluster.restart_node(survivor)
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(survivor)
        shutil.copytree(data_directory, tmp_path / "old")
        cluster.restart_node(survivor)
        write_until_rebalanced(databases)
        cluster.kill_nodes(survivor, *lost_stores)
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "old", data_directory)
        run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(lost_stores))

        def read_rows() -> list[list[str]] | None:
            with contextlib.suppress(OperationFailure):
                return [database.rows.distinct("_id") for database in databases]
            return None

        assert wait_until(read_rows, "all databases serve") == [["before"]] * 6
        assert [increment_counter(database) for database in databases] == [1] * 6
        for database in databases:
            database.command("dropDatabase")


@pytest.mark.slow
@pytest.mark.known_issue("Rebalancing does not start while leaders keep changing", is_deterministic=False)
@with_trigger
def test_hot_shard_gives_up_databases_beside_elections(is_triggered: bool) -> None:
    """A store that does not lead the hot shard is paused for 1.5 s every 8 s. Control: it is not paused."""
    with run_region(*SETTINGS, "placement.rebalance_delay_ms=10000") as cluster:
        databases = create_on_one_shard(cluster, 6)
        wait_for_layout(cluster, lambda shards: len(count_data_leaders(shards)) == 3, "each store leads a data shard")
        hot_store = find_leader(cluster, databases[0].name)
        paused_store = next(store for store in list_stores(cluster) if store != hot_store)

        def cause_elections() -> None:
            if is_triggered:
                cluster.pause_node(paused_store)
                time.sleep(1.5)
                cluster.resume_node(paused_store)

        with run_loops([cause_elections], interval_s=6.5), run_counter_writers(databases):
            has_started = poll_until(lambda: cluster.sum_metric(MOVE_METRIC, "catalog"), 60, interval_s=1)
        assert_promise(has_started, "no database has left the hot shard in 60 s")
