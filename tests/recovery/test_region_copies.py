"""Checks the separation of two copies of a region, and the restart of a sole voter.

The upgrade tests need a build of 6d89d5c in HEARTHDB_6D89D5C.
"""

import json
import os
import shutil
import signal
import time
from collections import Counter
from collections.abc import Sequence

import pytest

from faults.deployment import Deployment
from faults.disk_faults import ManagedNode
from harness import REGIONS, Client, Cluster, poll_until, require_condition
from scenarios.operations import create_databases, create_deployment, read_ids
from scenarios.small_disks import mount_volumes_in_turn, start_without_volumes

SINGLE_STORE = ("--stores", "1")
DATABASE_NAMES = [f"user_{index}" for index in range(6)]


def list_unreadable_databases(client: Client, timeout_s: float = 20) -> dict[str, object]:
    """Return the result of each database that does not return its document within `timeout_s`."""
    poll_until(lambda: all(read_ids(client[name].entries) == [name] for name in DATABASE_NAMES), timeout_s)
    results = {name: read_ids(client[name].entries, 1) for name in DATABASE_NAMES}
    return {name: result for name, result in results.items() if result != [name]}


def count_deleted_replicas(deployment: Deployment, stores: Sequence[str]) -> Counter[str]:
    """Return the number of deletions by shard."""
    lines = [line for name in stores for line in deployment.read_log(name)]
    return Counter(json.loads(line)["shard"] for line in lines if "deleting the replica's data" in line)


def recreate_lost_region(cluster: Cluster, store_count: int) -> Deployment:
    """Grow a region of three stores to `store_count`, stop them all, and create it again with `hearthdb init`."""
    deployment = create_deployment(cluster, extra_configuration="[placement]\nreplica_count = 3\n")
    initial_members = deployment.list_nodes("store")
    for index in range(3, store_count):
        deployment.start_node(deployment.define_joining_store(REGIONS[0], f"{REGIONS[0]}-store-{index}"))
    stores = deployment.list_nodes("store")
    time.sleep(10)
    # The first copy's terms must exceed those of the second, as in any region that has run for longer.
    for _ in range(5):
        deployment.stop_nodes(stores)
        deployment.start_nodes(stores)
        require_condition(deployment.wait_until_healthy(), "the first copy is healthy after a restart")
    time.sleep(3)
    deployment.stop_nodes(stores)
    deployment.erase_disks(initial_members)
    deployment.start_nodes(initial_members)
    deployment.run_init("--region", REGIONS[0], "--lost-nodes", ",".join(stores))
    require_condition(all(map(deployment.wait_until_ready, initial_members)), "the region is created again")
    require_condition(deployment.wait_until_healthy(), "the new region is healthy")
    # The catalog asks for a region's shards every 2 s.
    time.sleep(6)
    return deployment


def assert_return_of_lost_store(cluster: Cluster, store_count: int, is_store_started: bool) -> None:
    """Create a lost region again with `hearthdb init`, start a lost store on its old disk, and pause each new store."""
    deployment = recreate_lost_region(cluster, store_count)
    stores, initial_members = deployment.list_nodes("store"), deployment.initial_members[REGIONS[0]]
    restarted_nodes = initial_members + deployment.list_nodes("front")
    create_databases(deployment.create_client(), DATABASE_NAMES)
    previous_deletions = count_deleted_replicas(deployment, initial_members)
    if is_store_started:
        deployment.start_node(stores[-1])
    # A store asks other nodes for the region's map while it searches for a leader.
    for name in initial_members * 5:
        if (count_deleted_replicas(deployment, initial_members) - previous_deletions).total() >= store_count:
            break
        deployment.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        deployment.processes[name].send_signal(signal.SIGCONT)
        time.sleep(1.5)
    deployment.stop_nodes([stores[-1], *restarted_nodes], signal.SIGTERM)
    deployment.start_nodes(restarted_nodes)
    unreadable = list_unreadable_databases(deployment.create_client())
    deletions = dict(count_deleted_replicas(deployment, initial_members) - previous_deletions)
    is_healthy = deployment.wait_until_healthy(10)
    description = f"{deletions=}, {unreadable=}, {is_healthy=}, /ready={deployment.get_readiness(initial_members[0])}"
    assert is_healthy and not unreadable and not deletions, description


@pytest.mark.slow
@pytest.mark.parametrize("is_store_started", [True, False], ids=["trigger", "control"])
def test_old_store_of_four_beside_recreated_region(small_cluster: Cluster, is_store_started: bool) -> None:
    """A region that was created again keeps its replicas when one of its first copy's four stores starts.

    Control: a region of four stores that was created again keeps its replicas across a restart.
    """
    assert_return_of_lost_store(small_cluster, store_count=4, is_store_started=is_store_started)


@pytest.mark.slow
@pytest.mark.parametrize("is_store_started", [True, False], ids=["trigger", "control"])
def test_old_store_of_nine_beside_recreated_region(small_cluster: Cluster, is_store_started: bool) -> None:
    """A region that was created again keeps its data when one of its first copy's nine stores starts.

    Control: a region of nine stores that was created again keeps its data across a restart.
    """
    assert_return_of_lost_store(small_cluster, store_count=9, is_store_started=is_store_started)


def assert_start_without_volumes(cluster: Cluster, first_binary: str) -> None:
    """Restart all nodes with empty store directories, then give the stores their disks back one at a time."""
    deployment = create_deployment(cluster, binary=first_binary)
    stores = deployment.list_nodes("store")
    create_databases(deployment.create_client(), DATABASE_NAMES)
    time.sleep(3)
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    for name in stores:
        shutil.move(deployment.directory / name, deployment.directory / f"{name}.volume")
    deployment.binary = cluster.binary
    deployment.start_nodes()
    is_created_again = deployment.wait_until_healthy(10)
    for name in stores:
        deployment.stop_nodes([name], signal.SIGTERM)
        deployment.erase_disks([name])
        shutil.move(deployment.directory / f"{name}.volume", deployment.directory / name)
        deployment.start_node(name)
        time.sleep(5)
    deployment.stop_nodes()
    deployment.start_nodes()
    is_healthy = deployment.wait_until_healthy(25)
    unreadable = list_unreadable_databases(deployment.create_client(), 3)
    readiness = deployment.get_readiness(stores[0])
    assert is_healthy and not is_created_again and not unreadable, (
        f"{is_created_again=}; on the original disks: {is_healthy=}, {unreadable=}, {readiness=}"
    )


@pytest.mark.slow
def test_upgrade_without_volumes(small_cluster: Cluster) -> None:
    """Stores that start empty at an upgrade do not create their region again, and it is healthy on their own disks."""
    require_condition("HEARTHDB_6D89D5C" in os.environ, "HEARTHDB_6D89D5C names a build of 6d89d5c")
    assert_start_without_volumes(small_cluster, os.path.abspath(os.environ["HEARTHDB_6D89D5C"]))


@pytest.mark.slow
def test_upgrade_without_volumes_control(small_cluster: Cluster) -> None:
    """Stores that start empty at a restart do not create their region again, and it is healthy on their own disks."""
    assert_start_without_volumes(small_cluster, small_cluster.binary)


def list_catalog_nodes(cluster: Cluster) -> list[ManagedNode]:
    return [ManagedNode(cluster, node.name) for node in cluster.list_nodes() if node.role == "catalog"]


@pytest.mark.cluster_settings(arguments=SINGLE_STORE)
@pytest.mark.parametrize(
    "is_catalog_down", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_sole_voter_restart_without_catalog(small_cluster: Cluster, is_catalog_down: bool) -> None:
    """With allow_sole_voters, a sole voter that restarts while the catalog is down serves.

    Control: a sole voter that restarts while the catalog is up serves.
    """
    store = ManagedNode(small_cluster, f"{REGIONS[0]}-store-0")
    create_databases(small_cluster.client, DATABASE_NAMES)
    for node in list_catalog_nodes(small_cluster) if is_catalog_down else []:
        node.kill()
    store.kill()
    store.start()
    unreadable = list_unreadable_databases(small_cluster.client, 15)
    description = f"{unreadable=}, /ready={store.fetch_endpoint('/ready')}"
    assert not unreadable, description


@pytest.mark.slow
@pytest.mark.parametrize("restart_count", [3, 0], ids=["trigger", "control"])
def test_catalog_disk_with_higher_term(small_cluster: Cluster, restart_count: int) -> None:
    """Two healthy catalog nodes keep running when the third returns with an earlier history that has a higher term.

    Recover the catalog on empty disks, and give one node its old disk, whose term `restart_count` has raised.

    Control: two healthy catalog nodes keep running when the third returns with an earlier history that has an equal
    term.
    """
    deployment = create_deployment(small_cluster)
    first_node, *other_nodes = catalog_nodes = deployment.list_nodes("catalog")
    create_databases(deployment.create_client(), DATABASE_NAMES)
    for _ in range(restart_count):
        deployment.stop_nodes(catalog_nodes)
        deployment.start_nodes(catalog_nodes)
        require_condition(deployment.wait_until_healthy(), "the catalog is healthy after a restart")
    require_condition(start_without_volumes(deployment, catalog_nodes), "the catalog recovers from the directory")
    create_databases(deployment.create_client(), [f"other_{index}" for index in range(10)])
    exited_nodes = mount_volumes_in_turn(deployment, [first_node])
    exit_codes = [deployment.processes[name].poll() for name in other_nodes]
    description = (
        f"{exited_nodes=}; after their restart {exit_codes=}, last_line={deployment.read_log(other_nodes[0])[-1]}"
    )
    assert not set(exited_nodes) & set(other_nodes), description
