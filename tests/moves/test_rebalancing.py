"""A region moves databases between its shards by itself, and no client notices."""

from collections import Counter
from pathlib import Path

from counter_writers import run_counter_writers
from harness import Cluster, Database, open_cluster, wait_until
from region_helpers import REGION, create_databases, run_region, wait_for_layout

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
