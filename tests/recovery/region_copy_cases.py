"""Checks the separation of two copies of a region, and the restart of a sole voter.

The upgrade cases need a build of 6d89d5c in HEARTHDB_6D89D5C.
"""

import json
import os
import shutil
import signal
import time
from collections import Counter
from collections.abc import Sequence

import pytest
from pymongo import MongoClient

from cli.operation_cases import create_databases, create_deployment, read_ids
from cli.procedure_cases import mount_volumes_in_turn, start_without_volumes
from faults.deployment import Deployment
from faults.disk_faults import Node
from faults.harness import REGIONS, Cluster, Verdict, define_case, require_condition, wait_until

SINGLE_STORE = ("--stores", "1")
DATABASE_NAMES = [f"user_{index}" for index in range(6)]


def list_unreadable_databases(client: MongoClient, timeout_s: float = 20) -> dict[str, object]:
    """Return the result of each database that does not return its document within `timeout_s`."""
    wait_until(lambda: all(read_ids(client[name].entries) == [name] for name in DATABASE_NAMES), timeout_s)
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


def judge_return_of_lost_store(cluster: Cluster, store_count: int, is_store_started: bool) -> Verdict:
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
    return is_healthy and not unreadable and not deletions, (
        f"{deletions=}, {unreadable=}, {is_healthy=}, /ready={deployment.get_readiness(initial_members[0])}"
    )


@pytest.mark.slow
@define_case()
def check_old_store_of_four_beside_recreated_region(cluster: Cluster) -> Verdict:
    """A region that was created again keeps its replicas when one of its first copy's four stores starts."""
    return judge_return_of_lost_store(cluster, store_count=4, is_store_started=True)


@pytest.mark.slow
@define_case()
def check_old_store_of_four_beside_recreated_region_control(cluster: Cluster) -> Verdict:
    """A region of four stores that was created again keeps its replicas across a restart."""
    return judge_return_of_lost_store(cluster, store_count=4, is_store_started=False)


@pytest.mark.slow
@define_case()
def check_old_store_of_nine_beside_recreated_region(cluster: Cluster) -> Verdict:
    """A region that was created again keeps its data when one of its first copy's nine stores starts."""
    return judge_return_of_lost_store(cluster, store_count=9, is_store_started=True)


@pytest.mark.slow
@define_case()
def check_old_store_of_nine_beside_recreated_region_control(cluster: Cluster) -> Verdict:
    """A region of nine stores that was created again keeps its data across a restart."""
    return judge_return_of_lost_store(cluster, store_count=9, is_store_started=False)


def judge_start_without_volumes(cluster: Cluster, first_binary: str) -> Verdict:
    """Restart all nodes with empty store directories, then give the stores their disks back one at a time."""
    deployment = create_deployment(cluster, binary=first_binary)
    stores = deployment.list_nodes("store")
    create_databases(deployment.create_client(), DATABASE_NAMES)
    time.sleep(3)
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    for name in stores:
        shutil.move(deployment.directory / name, deployment.directory / f"{name}.volume")
    deployment.binary = cluster.options.binary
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
    return is_healthy and not is_created_again and not unreadable, (
        f"{is_created_again=}; on the original disks: {is_healthy=}, {unreadable=}, {readiness=}"
    )


@pytest.mark.slow
@define_case()
def check_upgrade_without_volumes(cluster: Cluster) -> Verdict:
    """Stores that start empty at an upgrade do not create their region again, and it is healthy on their own disks."""
    require_condition("HEARTHDB_6D89D5C" in os.environ, "HEARTHDB_6D89D5C names a build of 6d89d5c")
    return judge_start_without_volumes(cluster, os.path.abspath(os.environ["HEARTHDB_6D89D5C"]))


@pytest.mark.slow
@define_case()
def check_upgrade_without_volumes_control(cluster: Cluster) -> Verdict:
    """Stores that start empty at a restart do not create their region again, and it is healthy on their own disks."""
    return judge_start_without_volumes(cluster, cluster.options.binary)


def list_catalog_nodes(cluster: Cluster) -> list[Node]:
    return [Node(cluster, node["name"]) for node in cluster.list_nodes() if node["role"] == "catalog"]


def judge_sole_voter_restart(cluster: Cluster, is_catalog_down: bool) -> Verdict:
    store = Node(cluster, f"{REGIONS[0]}-store-0")
    create_databases(cluster.client, DATABASE_NAMES)
    for node in list_catalog_nodes(cluster) if is_catalog_down else []:
        node.kill()
    store.kill()
    store.start()
    unreadable = list_unreadable_databases(cluster.client, 15)
    return not unreadable, f"{unreadable=}, /ready={store.fetch_endpoint('/ready')}"


@define_case(cluster_arguments=SINGLE_STORE)
def check_sole_voter_restart_without_catalog(cluster: Cluster) -> Verdict:
    """With allow_sole_voters, a sole voter that restarts while the catalog is down serves."""
    return judge_sole_voter_restart(cluster, is_catalog_down=True)


@pytest.mark.slow
@define_case(cluster_arguments=SINGLE_STORE)
def check_sole_voter_restart_without_catalog_control(cluster: Cluster) -> Verdict:
    """A sole voter that restarts while the catalog is up serves."""
    return judge_sole_voter_restart(cluster, is_catalog_down=False)


def judge_return_of_catalog_disk(cluster: Cluster, restart_count: int) -> Verdict:
    """Recover the catalog on empty disks, and give one node its old disk, whose term `restart_count` has raised."""
    deployment = create_deployment(cluster)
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
    return not set(exited_nodes) & set(other_nodes), (
        f"{exited_nodes=}; after their restart {exit_codes=}, last_line={deployment.read_log(other_nodes[0])[-1]}"
    )


@pytest.mark.slow
@define_case()
def check_catalog_disk_with_higher_term(cluster: Cluster) -> Verdict:
    """Two healthy catalog nodes keep running when the third returns with an earlier history that has a higher term."""
    return judge_return_of_catalog_disk(cluster, restart_count=3)


@pytest.mark.slow
@define_case()
def check_catalog_disk_with_higher_term_control(cluster: Cluster) -> Verdict:
    """Two healthy catalog nodes keep running when the third returns with an earlier history that has an equal term."""
    return judge_return_of_catalog_disk(cluster, restart_count=0)
