"""Sends requests to databases whose creation waits for the directory of the second of two regions."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from harness import PASSWORD, REGIONS, Cluster, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status

HOME_REGION = REGIONS[1]
DIRECTORY_SHARD = "2-0"
DATABASE_COUNT = 12
LEADER_BALANCING_S = 5
OVERRIDE_DURATION_S = 8
OPERATION_FAILED = 96


def list_shards(cluster: Cluster) -> list[dict[str, Any]]:
    reply = capture_outcome(cluster.client.admin.command, "describeRegion", HOME_REGION)
    return [] if isinstance(reply, Failure) else reply["shards"]


def wait_for_replicas(cluster: Cluster, replica_count: int) -> None:
    def has_replicas() -> bool:
        states = {tuple(replica["state"] for replica in shard["replicas"]) for shard in list_shards(cluster)}
        return states == {("healthy",) * replica_count}

    require_condition(poll_until(has_replicas, 60), f"every shard is healthy with {replica_count=}")


def override_quorum(cluster: Cluster) -> None:
    """Declare two stores lost, then restart both so that they are rebuilt."""
    *lost_stores, survivor = (f"{HOME_REGION}-store-{index}" for index in range(3))
    wait_for_replicas(cluster, 3)
    cluster.kill_running_nodes(*lost_stores)
    cluster.run_cli("cluster", "restart", survivor, "--lost-nodes", ",".join(lost_stores))
    time.sleep(OVERRIDE_DURATION_S)
    for store in lost_stores:
        cluster.run_cli("cluster", "restart", store)


def insert_during_directory_election(cluster: Cluster) -> None:
    wait_for_replicas(cluster, 3)
    roles = [{"role": "dbOwner", "db": "user_*"}]
    cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=roles, autoCreateRegion=HOME_REGION)
    client = cluster.connect_client(username="app", password=PASSWORD, minPoolSize=2 * DATABASE_COUNT)
    client.admin.command("ping")
    time.sleep(LEADER_BALANCING_S)
    leader = next(shard["leader"] for shard in list_shards(cluster) if shard["id"] == DIRECTORY_SHARD)
    collections = [client[f"user_{index}"].entries for index in range(DATABASE_COUNT)]
    os.kill(cluster.get_node(leader).pid, signal.SIGSTOP)
    with ThreadPoolExecutor(2 * DATABASE_COUNT) as executor:
        futures = [executor.submit(capture_status, entries.insert_one, {}) for entries in collections]
        time.sleep(0.25)
        futures += [executor.submit(capture_status, entries.insert_one, {}) for entries in collections]
    failures = [status for future in futures if isinstance(status := future.result(), Failure)]
    loss_report_count = sum(failure.code == OPERATION_FAILED for failure in failures)
    stored_count = sum(entries.count_documents({}) for entries in collections)
    assert loss_report_count == 0, f"{len(futures)} inserts; {loss_report_count=}; {stored_count=}; {failures[:1]}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_deferred_creation_after_override(small_cluster: Cluster) -> None:
    """A new database is not reported as lost while its directory elects a leader, after a repaired quorum override."""
    override_quorum(small_cluster)
    insert_during_directory_election(small_cluster)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_deferred_creation_after_override_control(small_cluster: Cluster) -> None:
    """The same holds without the override."""
    insert_during_directory_election(small_cluster)
