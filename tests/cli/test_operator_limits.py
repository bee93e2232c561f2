"""Checks backups at a front's connection limit, an empty --lost-nodes, and a running catalog node's replacement."""

import pytest

from harness import BrokenPromiseError, Cluster, require_condition
from scenarios.administration import assign_new_addresses, start_empty_initial_members
from scenarios.operations import create_deployment


def create_many_databases(cluster: Cluster) -> list[str]:
    names = [f"user_{index:03}" for index in range(300)]
    cluster.run_cli("create-database", *names, "--region", "us-east")
    for name in names:
        cluster.client[name].entries.insert_one({})
    return names


def restore_many_databases(cluster: Cluster) -> None:
    create_many_databases(cluster)
    path = cluster.temporary_directory / "cluster.backup"
    cluster.run_cli("backup", "--all", "--output", path, "--concurrency", 8)
    status = cluster.run_cli("restore", "--input", path, "--drop", check=False)
    assert status == "ok", f"{status=}"


@pytest.mark.cluster_settings(arguments=("--set", "front.max_connections=250"))
def test_restore_with_few_connections(small_cluster: Cluster) -> None:
    """A restore with the default concurrency succeeds through a front that accepts 250 connections."""
    restore_many_databases(small_cluster)


@pytest.mark.slow
def test_restore_with_few_connections_control(small_cluster: Cluster) -> None:
    """The same holds with the default limit."""
    restore_many_databases(small_cluster)


def back_up_many_databases(cluster: Cluster) -> None:
    names = create_many_databases(cluster)
    path = cluster.temporary_directory / "cluster.backup"
    status = cluster.run_cli("backup", "--all", "--output", path, check=False)
    if status != "ok":
        pytest.fail(f"{status=}")
    for name in names:
        cluster.client[name].entries.delete_many({})
    cluster.run_cli("restore", "--input", path, "--drop", "--concurrency", 8)
    restored_count = sum(cluster.client[name].entries.count_documents({}) == 1 for name in names)
    assert restored_count == len(names), f"{restored_count=}"


@pytest.mark.cluster_settings(arguments=("--set", "front.max_connections=250"))
def test_backup_with_few_connections(small_cluster: Cluster) -> None:
    """A backup with the default concurrency is complete through a front that accepts 250 connections."""
    back_up_many_databases(small_cluster)


@pytest.mark.slow
def test_backup_with_few_connections_control(small_cluster: Cluster) -> None:
    """The same holds with the default limit."""
    back_up_many_databases(small_cluster)


@pytest.mark.slow
def test_empty_lost_nodes(small_cluster: Cluster) -> None:
    """Stores on empty disks do not create a region that has held data again if --lost-nodes names no node."""
    start_empty_initial_members(small_cluster, "--lost-nodes=")


@pytest.mark.slow
def test_empty_lost_nodes_control(small_cluster: Cluster) -> None:
    """The same holds without `hearthdb init`."""
    start_empty_initial_members(small_cluster)


@pytest.mark.parametrize(
    "stops_predecessor", [pytest.param(False, id="trigger", marks=pytest.mark.slow), pytest.param(True, id="control")]
)
def test_catalog_replacement_beside_predecessor(small_cluster: Cluster, stops_predecessor: bool) -> None:
    """A catalog node's replacement at a new address is ready within 15 s, although the first process still runs.

    Replace each catalog node twice at a new address, because the outcome depends on a race.

    Control: the same holds if the first process was killed.
    """
    deployment = create_deployment(small_cluster)
    for index, name in enumerate(2 * deployment.list_nodes("catalog")):
        predecessor = deployment.processes[name]
        if stops_predecessor:
            deployment.stop_nodes([name])
        assign_new_addresses(deployment, [name])
        arguments = deployment.arguments[name]
        arguments[arguments.index("--data-dir") + 1] = deployment.directory / f"replacement-{index}"
        deployment.start_node(name)
        if not deployment.wait_until_ready(name, 15):
            raise BrokenPromiseError(
                f"{name} reports {deployment.get_readiness(name)}; predecessor exit_code={predecessor.poll()}"
            )
        predecessor.kill()
        require_condition(deployment.wait_until_healthy(), f"the cluster is healthy after the replacement of {name}")
    print("every replacement became ready")
