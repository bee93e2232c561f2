"""A region restarts, grows, shrinks and repairs itself while it serves transactions."""

import shutil

import pytest
from pymongo import monitoring
from pymongo.errors import OperationFailure

from harness import Cluster, Database, run_cluster, run_hearthdb, wait_until
from journal_writers import check_entries, run_writers, write_entry
from region_helpers import (
    REGION,
    add_store,
    count_data_leaders,
    create_databases,
    list_replica_nodes,
    list_stores,
    run_region,
    wait_for_layout,
    wait_for_members,
    wait_until_ready,
)


class FailureRecorder(monitoring.CommandListener):
    """Records failed commands, including those that the driver retries without telling the application."""

    def __init__(self) -> None:
        self.failures: list[object] = []

    def started(self, event: monitoring.CommandStartedEvent) -> None:
        pass

    def succeeded(self, event: monitoring.CommandSucceededEvent) -> None:
        pass

    def failed(self, event: monitoring.CommandFailedEvent) -> None:
        self.failures.append(event.failure)

    def create_databases(self, cluster: Cluster) -> list[Database]:
        client = cluster.connect_client(event_listeners=[self])
        return [client[database.name] for database in create_databases(cluster)]


def test_rolling_restart_fails_no_command() -> None:
    recorder = FailureRecorder()
    with run_region() as cluster:
        with run_writers(recorder.create_databases(cluster)) as writers:
            for store in list_stores(cluster):
                previous_pid = cluster.get_node(store).pid
                cluster.restart_node(store)
                assert cluster.get_node(store).pid != previous_pid
                cluster.wait_for_replicas(REGION)
                writers.wait_for_commits()
        assert recorder.failures == []
        expected_counts = dict.fromkeys(list_stores(cluster), 2)
        wait_for_layout(cluster, lambda shards: count_data_leaders(shards) == expected_counts, "leaders are balanced")


def test_store_joins_and_another_leaves_without_a_failed_command() -> None:
    recorder = FailureRecorder()
    with run_region() as cluster, run_writers(recorder.create_databases(cluster)) as writers:
        admin = cluster.connect_client().admin
        old_store, *remaining_stores = list_stores(cluster)
        with pytest.raises(OperationFailure, match="2 stores cannot hold 3 replicas"):
            admin.command("decommissionStore", old_store, region=REGION)
        new_store = add_store(cluster)
        wait_for_layout(cluster, lambda shards: count_data_leaders(shards)[new_store] == 2, "the new store leads")

        admin.command("decommissionStore", old_store, region=REGION)
        status = wait_for_members(cluster, [*remaining_stores, new_store])
        assert {store["node"]: store["state"] for store in status["stores"]}[old_store] == "decommissioned"
        expected_count = 3 * len(status["shards"])
        wait_until(lambda: cluster.sum_metric("hearthdb_store_replicas", "store") == expected_count, "data is deleted")
        cluster.kill_nodes(old_store)
        writers.wait_for_commits()
        assert recorder.failures == []
        cluster.kill_nodes(remaining_stores[0])
        writers.wait_for_commits()


def test_dead_store_is_replaced_and_takes_its_part_again_when_it_returns() -> None:
    with (
        run_region("placement.dead_store_timeout_ms=4000", store_count=4) as cluster,
        run_writers(create_databases(cluster, 8)) as writers,
    ):
        dead_store, *survivors = list_stores(cluster)
        cluster.kill_nodes(dead_store)
        wait_for_members(cluster, survivors)
        cluster.kill_nodes(survivors[0])
        writers.wait_for_commits()
        cluster.restart_node(dead_store)
        wait_for_members(cluster, [dead_store, *survivors[1:]])


def test_five_replicas_survive_two_failures_and_shrink_to_three() -> None:
    with run_region(store_count=5) as cluster, run_writers(create_databases(cluster)) as writers:
        stores = list_stores(cluster)
        wait_for_members(cluster, stores)
        cluster.kill_nodes(*stores[:2])
        writers.wait_for_commits()
        for store in stores[:2]:
            shutil.rmtree(cluster.get_node(store).data_dir)
            cluster.restart_node(store)
        wait_for_members(cluster, stores)
        cluster.connect_client().admin.command("configureRegion", REGION, replicas=3)
        wait_for_layout(cluster, lambda shards: {len(shard["replicas"]) for shard in shards} == {3}, "shards shrink")


def test_new_front_reaches_a_data_shard_while_the_placement_shard_is_down() -> None:
    with run_cluster(arguments=["--stores", 6, "--fronts", 1, "--set=placement.replica_count=3"]) as cluster:
        admin = cluster.connect_client().admin
        names = [database.name for database in create_databases(cluster, 12)]
        shards = wait_for_layout(cluster, bool, "the region is settled")["shards"]
        nodes = {shard["id"]: set(list_replica_nodes(shard)) for shard in shards}
        placement_nodes = nodes["1-1"]
        name = min(
            names, key=lambda name: len(nodes[admin.command("describeDatabase", name)["shard"]] & placement_nodes)
        )
        cluster.kill_nodes(*placement_nodes)
        front = cluster.list_nodes("front", "eu-west")[0].name
        cluster.restart_node(front)
        wait_until_ready(cluster, front)
        database = cluster.connect_client("eu-west")[name]
        database.others.insert_one({})
        # The dead stores keep the claims of some sessions. An open session keeps its id out of the driver's pool.
        for _ in range(20):
            try:
                check_entries(database, [write_entry(database)])
                return
            except OperationFailure as error:
                assert error.code == 133 and "this session's claims" in str(error)
                assert cluster.cleanup.enter_context(database.client.start_session()).session_id
        pytest.fail("no session of 20 has committed")


def test_wiped_catalog_nodes_are_rebuilt_in_turn() -> None:
    with run_region() as cluster:
        database = cluster.create_database()
        for node in cluster.list_nodes("catalog"):
            cluster.kill_nodes(node.name)
            shutil.rmtree(node.data_dir)
            cluster.restart_node(node.name)
            wait_until_ready(cluster, node.name)
        assert database.client.admin.command("describeDatabase", database.name)["region"] == REGION
        write_entry(cluster.create_database())


@pytest.mark.parametrize("lost_count", [1, 2])
def test_shards_wait_for_lost_stores_until_the_operator_overrides(private_cluster: Cluster, lost_count: int) -> None:
    cluster = private_cluster
    database = cluster.create_database()
    acknowledged = [write_entry(database) for _ in range(5)]
    stores = list_stores(cluster)
    lost_stores, restarted_store = stores[:lost_count], stores[2]
    wait_for_layout(
        cluster,
        lambda shards: not any(replica["lagEntries"] for shard in shards for replica in shard["replicas"]),
        "every replica holds every commit",
    )
    cluster.kill_nodes(*lost_stores, restarted_store)
    cluster.restart_node(restarted_store)
    remote_admin = cluster.connect_client("eu-west").admin

    def is_wait_explained() -> bool:
        try:
            shards = remote_admin.command("describeRegion", REGION)["shards"]
        except OperationFailure:
            return False
        return len(shards) == 8 and all(f"recovering=[{restarted_store}]" in shard["waitingFor"] for shard in shards)

    wait_until(is_wait_explained, "every shard says why it waits")
    run_hearthdb(
        "cluster", "restart", restarted_store, "--dir", cluster.directory, "--lost-nodes", ",".join(lost_stores)
    )
    for node in [restarted_store, *(front.name for front in cluster.list_nodes("front", REGION))]:
        wait_until_ready(cluster, node)
    acknowledged.append(write_entry(database))
    replacements = [add_store(cluster) for _ in lost_stores]
    for store in replacements:
        wait_until_ready(cluster, store)
    for store in lost_stores:
        remote_admin.command("decommissionStore", store, region=REGION)
    wait_for_members(cluster, stores[lost_count:] + replacements)
    check_entries(database, acknowledged)
