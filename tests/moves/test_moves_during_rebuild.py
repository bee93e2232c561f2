"""Checks moves into a region while the replicas of one of its stores are rebuilt on the others."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.disk_faults import ManagedNode, wait_until_ready
from harness import REGIONS, Cluster, assert_promise, require_condition, wait_until
from markers import with_trigger
from outcomes import capture_status
from scenarios.lost_shards import FOUR_STORES, list_stores, map_replica_nodes, wait_until_settled

TARGET_REGION, SOURCE_REGION = REGIONS[:2]
ARGUMENTS = (*FOUR_STORES, "--rtt-ms=2-4", f"--set=storage.memory_budget_bytes={64 << 20}")
MOVER_COUNT = 8
WRITE_DELAY_MS = 700
# Longer than `placement.dead_store_timeout_ms` and the 20 s after which a move fails if its target accepts no data.
MOVE_PERIOD_S = 40


def has_replicas(cluster: Cluster, store_name: str) -> bool:
    """Also returns True while placement does not respond."""
    replica_nodes = map_replica_nodes(cluster)
    return not replica_nodes or any(store_name in nodes for nodes in replica_nodes.values())


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=ARGUMENTS)
@with_trigger
def test_moves_beside_a_slow_rebuild(small_cluster: Cluster, is_triggered: bool) -> None:
    """No move fails while stores with slow table files receive the replicas of a dead store.

    Control: no store fails.
    """
    client = small_cluster.connect_client(SOURCE_REGION)
    lost_store, *stores = (ManagedNode(small_cluster, name, has_fault_shim=True) for name in list_stores(small_cluster))
    for store in stores:
        store.kill()
        store.start()
        require_condition(wait_until_ready([store]), f"{store.name} is ready with the fault shim")
    for index in range(16):
        entries = small_cluster.create_named_database(f"resident_{index}", TARGET_REGION).entries
        entries.insert_many({"body": os.urandom(100_000)} for _ in range(150))
    names = [f"user_{index}" for index in range(MOVER_COUNT)]
    for name in names:
        small_cluster.create_named_database(name, SOURCE_REGION).entries.insert_one({"body": os.urandom(10_000)})
    wait_until_settled(small_cluster)
    for store in stores:
        store.set_fault("write", -WRITE_DELAY_MS, ".segment")
    if is_triggered:
        lost_store.kill()
    end_time = time.monotonic() + MOVE_PERIOD_S

    def move_database(name: str) -> list[object]:
        statuses: list[object] = []
        while time.monotonic() < end_time:
            for region in (TARGET_REGION, SOURCE_REGION):
                statuses.append(capture_status(client.admin.command, "moveDatabase", name, toRegion=region))
                time.sleep(1)
        return statuses

    with ThreadPoolExecutor(MOVER_COUNT) as executor:
        statuses = [status for statuses in executor.map(move_database, names) for status in statuses]
    failures = [status for status in statuses if status != "ok"]
    assert_promise(not failures, f"{len(failures)} of {len(statuses)} moves fail: {failures[:1]}")
    if is_triggered:
        require_condition(has_replicas(small_cluster, lost_store.name), "the rebuild has outlasted the moves")
        for store in stores:
            store.clear_fault()
        wait_until(lambda: not has_replicas(small_cluster, lost_store.name), "the rebuild ends", timeout_s=120)
