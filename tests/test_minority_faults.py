"""A region needs no operator while a minority of its stores fails, in turn or at once."""

import itertools
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, Document, run_hearthdb, wait_until
from journal_writers import run_writers
from region_helpers import (
    REGION,
    create_databases,
    list_replica_nodes,
    list_stores,
    run_region,
    wait_for_layout,
    wait_for_suspension,
    wait_until_ready,
)


def describe_region(cluster: Cluster) -> Document:
    return cluster.connect_client().admin.command("describeRegion", REGION)


def test_stores_restart_in_turn_while_another_is_dead() -> None:
    with run_region() as cluster, run_writers(create_databases(cluster)) as writers:
        dead_store, *live_stores = list_stores(cluster)
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(dead_store)
        wait_for_suspension(cluster, dead_store)
        for is_killed, store in itertools.product([True, False], live_stores):
            if is_killed:
                cluster.kill_nodes(store)
            # This stops a running node gracefully.
            cluster.restart_node(store)
            wait_until_ready(cluster, store)
            writers.wait_for_commits()

        cluster.restart_node(dead_store)
        wait_until_ready(cluster, dead_store)
        cluster.kill_nodes(live_stores[0])
        writers.wait_for_commits()


def test_lag_is_reported_and_made_up_from_memory() -> None:
    with run_region() as cluster:
        database = cluster.create_database()
        cluster.wait_for_replicas(REGION)
        lagging_store, *other_stores = cluster.list_nodes("store")
        cluster.kill_nodes(lagging_store.name)
        for id in range(200):
            database.documents.insert_one({"_id": id, "data": random.Random(id).randbytes(100_000)})

        def sum_metric(prefix: str, label: str = "") -> float:
            lines = [line for store in other_stores for line in store.fetch_endpoint("/metrics").splitlines()]
            return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix) and label in line)

        def get_reported_lag_bytes() -> int:
            stores = describe_region(cluster)["stores"]
            return sum(store["lagBytes"] for store in stores if store["node"] == lagging_store.name)

        wait_until(lambda: get_reported_lag_bytes() >= 20e6, "`describeRegion` shows the lag")
        wait_until(
            lambda: sum_metric("hearthdb_store_follower_lag_bytes", lagging_store.name) >= 20e6, "it is a metric"
        )
        wait_until(lambda: sum_metric("hearthdb_log_retained_memory_bytes") >= 2 * 20e6, "both peers keep the entries")
        assert "MB behind)" in run_hearthdb("status", "--dir", cluster.directory).stdout.replace("MiB", "MB")

        cluster.restart_node(lagging_store.name)
        wait_until_ready(cluster, lagging_store.name)
        assert sum_metric("hearthdb_catch_up_sent_bytes_total") >= 19e6
        assert sum_metric("hearthdb_log_read_bytes_total") + sum_metric("hearthdb_store_snapshot_sent_bytes_total") == 0
        wait_until(lambda: sum_metric("hearthdb_log_retained_memory_bytes") == 0, "the entries leave the memory")


@pytest.mark.parametrize("store_count", [7, 9])
def test_large_region_survives_any_minority_and_a_lost_zone(store_count: int) -> None:
    settings = ["placement.shards_per_store_thread=1", "placement.dead_store_timeout_ms=2000"]
    with (
        run_region(*settings, store_count=store_count) as cluster,
        run_writers(create_databases(cluster, 9)) as writers,
    ):
        region = wait_for_layout(cluster, bool, "the region is settled")
        assert {len(shard["replicas"]) for shard in region["shards"]} == {5}
        assert (region["toleratedStoreFailures"], region["toleratedZoneFailures"]) == (2, 1)

        # The worst minority holds most replicas of the directory, on which every login depends.
        directory = next(shard for shard in region["shards"] if shard["id"] == "1-0")
        crashed_stores = list_replica_nodes(directory)[: store_count // 2]
        cluster.kill_nodes(*crashed_stores)
        # Each restart waits for the node to be ready, which needs the other restarts.
        with ThreadPoolExecutor(len(crashed_stores)) as executor:
            list(executor.map(cluster.restart_node, crashed_stores))
        writers.wait_for_commits()
        wait_for_layout(cluster, bool, "every replica has recovered")

        lost_stores = [store["node"] for store in region["stores"] if store["zone"] == "zone-0"]
        cluster.kill_nodes(*lost_stores)
        for store in lost_stores:
            shutil.rmtree(cluster.get_node(store).data_dir)
        writers.wait_for_commits()
