"""Checks stores whose name another region lists, and the first start of a region that was added before an upgrade.

Needs a build of 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import signal
import time

import pytest

from bootstrap import EMPTY_NODE_REASON
from faults.deployment import Deployment
from harness import REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_status
from scenarios.administration import create_databases, insert_document
from scenarios.operations import create_deployment, require_success
from scenarios.two_regions import FIRST_STORE, SECOND_STORE, create_two_regions, start_second_store


def restart_region_during_decommissioning(cluster: Cluster, first_name: str, is_automatic: bool) -> None:
    """The second region's fourth store keeps its replicas, because one of the other three stores is down."""
    deployment, names = create_two_regions(cluster)
    stores, client = deployment.initial_members[REGIONS[1]], deployment.create_client(REGIONS[1])
    catalog_nodes = deployment.list_nodes("catalog") if is_automatic else []
    for name in catalog_nodes:
        deployment.processes[name].send_signal(signal.SIGSTOP)
    start_second_store(deployment, FIRST_STORE)
    time.sleep(10)
    deployment.stop_nodes(stores[:1])
    if not is_automatic:
        time.sleep(3)
        require_success(deployment, "decommission-store", FIRST_STORE, "--region", REGIONS[1])
        time.sleep(5)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], first_name))
    time.sleep(3)
    for name in catalog_nodes:
        deployment.processes[name].send_signal(signal.SIGCONT)
    time.sleep(10)
    state = deployment.get_store_states(REGIONS[1]).get(FIRST_STORE)
    deployment.stop_nodes([*stores[1:], SECOND_STORE])
    deployment.start_nodes([*stores, SECOND_STORE])
    time.sleep(30)
    failures = [name for name in names if name.startswith(REGIONS[1]) and insert_document(client, name) != "ok"]
    exit_code, last_line = deployment.processes[SECOND_STORE].poll(), deployment.read_log(SECOND_STORE)[-1]
    assert not failures, f"{len(failures)} of 8 inserts failed; {state=} {exit_code=} {last_line[:200]}"


@pytest.mark.slow
def test_restart_during_automatic_decommissioning(small_cluster: Cluster) -> None:
    """A region serves after all its stores have restarted while it was decommissioning one with a duplicate name."""
    restart_region_during_decommissioning(small_cluster, FIRST_STORE, is_automatic=True)


@pytest.mark.parametrize(
    "first_name",
    [pytest.param(FIRST_STORE, id="trigger"), pytest.param("store-4", id="control", marks=pytest.mark.slow)],
)
def test_restart_during_decommissioning_with_reused_name(small_cluster: Cluster, first_name: str) -> None:
    """The same holds if the operator has decommissioned the store, and another region has then reused its name.

    Control: the same holds if the other region uses a new name.
    """
    restart_region_during_decommissioning(small_cluster, first_name, is_automatic=False)


def add_region_before_upgrade(cluster: Cluster) -> tuple[Deployment, list[str]]:
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"], region_count=2)
    nodes = deployment.define_region(REGIONS[2])
    deployment.write_configuration()
    require_success(deployment, "add-region", REGIONS[2], "--config", deployment.configuration_path)
    return deployment, nodes


@pytest.mark.slow
@pytest.mark.parametrize("has_database", [False, True], ids=["trigger", "control"])
def test_upgrade_of_unused_region_without_volumes(small_cluster: Cluster, has_database: bool) -> None:
    """A region that ran without a database before an upgrade is not created again by stores that lack their volumes.

    Control: the same holds for a region with a database.
    """
    deployment, nodes = add_region_before_upgrade(small_cluster)
    deployment.start_nodes(nodes)
    require_condition(deployment.wait_until_healthy(), "the added region is healthy")
    if has_database:
        create_databases(deployment.create_client(), 1, region=REGIONS[2])
    time.sleep(3)
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary, stores = small_cluster.binary, deployment.initial_members[REGIONS[2]]
    for name in stores:
        (deployment.directory / name).rename(deployment.directory / f"{name}-volume")
    deployment.start_nodes()
    if not deployment.wait_until_ready(stores[0], 20):
        readiness = deployment.get_readiness(stores[0])
        assert EMPTY_NODE_REASON in readiness[1], f"/ready of an empty store: {readiness}"
        return
    require_condition(deployment.wait_until_healthy(), "the second copy is healthy")
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=REGIONS[2])
    client.user_a.entries.insert_one({})
    deployment.stop_nodes(stores, signal.SIGTERM)
    for name in stores:
        (deployment.directory / name).rename(deployment.directory / f"{name}-second-copy")
        (deployment.directory / f"{name}-volume").rename(deployment.directory / name)
    deployment.start_nodes(stores)
    is_healthy, status = deployment.wait_until_healthy(), capture_status(client.user_a.entries.find_one)
    pytest.fail(f"the region was created again; with its volumes, {is_healthy=} and a new database gives {status}")


@pytest.mark.slow
@pytest.mark.parametrize("has_queued_move", [True, False], ids=["trigger", "control"])
def test_first_start_after_upgrade_with_queued_move(small_cluster: Cluster, has_queued_move: bool) -> None:
    """A region that was added before an upgrade starts after it, although a move into it is queued.

    Control: the same holds without the move.
    """
    deployment, nodes = add_region_before_upgrade(small_cluster)
    client = deployment.create_client()
    [name] = create_databases(client, 1)
    if has_queued_move:
        client.admin.command("moveDatabase", name, toRegion=REGIONS[2], wait=False)
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = small_cluster.binary
    deployment.start_nodes()
    deployment.run_init("--region", REGIONS[2])
    is_ready = poll_until(lambda: deployment.get_readiness(nodes[0])[0] == 200, 40)
    description = f"/ready of a new store: {deployment.get_readiness(nodes[0])}"
    assert is_ready, description
