"""Checks backups at a front's connection limit, an empty --lost-nodes, and a running catalog node's replacement."""

import pytest

from bootstrap import EMPTY_NODE_REASON
from cli.administration_cases import assign_new_addresses, create_databases, create_deployment
from faults.harness import Cluster, Verdict, define_case, require_condition


def create_many_databases(cluster: Cluster) -> list[str]:
    names = [f"user_{index:03}" for index in range(300)]
    cluster.run_cli("create-database", *names, "--region", "us-east")
    for name in names:
        cluster.client[name].entries.insert_one({})
    return names


def restore_many_databases(cluster: Cluster) -> Verdict:
    create_many_databases(cluster)
    path = cluster.temporary_directory / "cluster.backup"
    cluster.run_cli("backup", "--all", "--output", path, "--concurrency", 8)
    status = cluster.run_cli("restore", "--input", path, "--drop", check=False)
    return status == "ok", f"{status=}"


@define_case(cluster_arguments=("--set", "front.max_connections=250"))
def check_restore_with_few_connections(cluster: Cluster) -> Verdict:
    """A restore with the default concurrency succeeds through a front that accepts 250 connections."""
    return restore_many_databases(cluster)


@pytest.mark.slow
@define_case()
def check_restore_with_few_connections_control(cluster: Cluster) -> Verdict:
    """The same holds with the default limit."""
    return restore_many_databases(cluster)


def back_up_many_databases(cluster: Cluster) -> Verdict:
    names = create_many_databases(cluster)
    path = cluster.temporary_directory / "cluster.backup"
    status = cluster.run_cli("backup", "--all", "--output", path, check=False)
    if status != "ok":
        return False, f"{status=}"
    for name in names:
        cluster.client[name].entries.delete_many({})
    cluster.run_cli("restore", "--input", path, "--drop", "--concurrency", 8)
    restored_count = sum(cluster.client[name].entries.count_documents({}) == 1 for name in names)
    return restored_count == len(names), f"{restored_count=}"


@define_case(cluster_arguments=("--set", "front.max_connections=250"))
def check_backup_with_few_connections(cluster: Cluster) -> Verdict:
    """A backup with the default concurrency is complete through a front that accepts 250 connections."""
    return back_up_many_databases(cluster)


@pytest.mark.slow
@define_case()
def check_backup_with_few_connections_control(cluster: Cluster) -> Verdict:
    """The same holds with the default limit."""
    return back_up_many_databases(cluster)


def start_empty_initial_members(cluster: Cluster, *init_arguments: str) -> Verdict:
    """With `init_arguments`, `hearthdb init --region` must refuse them."""
    deployment = create_deployment(cluster)
    create_databases(deployment.create_client(), 1)
    stores = deployment.list_nodes("store")
    deployment.stop_nodes(stores)
    deployment.erase_disks(stores)
    deployment.start_nodes(stores)
    if init_arguments:
        deployment.run_init("--region", "us-east", *init_arguments, check=False)
    is_ready = deployment.wait_until_ready(stores[0], 8)
    readiness = deployment.get_readiness(stores[0])
    return not is_ready and EMPTY_NODE_REASON in readiness[1], f"{readiness=}"


@pytest.mark.slow
@define_case()
def check_empty_lost_nodes(cluster: Cluster) -> Verdict:
    """Stores on empty disks do not create a region that has held data again if --lost-nodes names no node."""
    return start_empty_initial_members(cluster, "--lost-nodes=")


@pytest.mark.slow
@define_case()
def check_empty_lost_nodes_control(cluster: Cluster) -> Verdict:
    """The same holds without `hearthdb init`."""
    return start_empty_initial_members(cluster)


def replace_catalog_nodes(cluster: Cluster, stops_predecessor: bool) -> Verdict:
    """Replace each catalog node twice at a new address, because the outcome depends on a race."""
    deployment = create_deployment(cluster)
    for index, name in enumerate(2 * deployment.list_nodes("catalog")):
        predecessor = deployment.processes[name]
        if stops_predecessor:
            deployment.stop_nodes([name])
        assign_new_addresses(deployment, [name])
        arguments = deployment.arguments[name]
        arguments[arguments.index("--data-dir") + 1] = deployment.directory / f"replacement-{index}"
        deployment.start_node(name)
        if not deployment.wait_until_ready(name, 15):
            return False, f"{name} reports {deployment.get_readiness(name)}; predecessor exit_code={predecessor.poll()}"
        predecessor.kill()
        require_condition(deployment.wait_until_healthy(), f"the cluster is healthy after the replacement of {name}")
    return True, "every replacement became ready"


@pytest.mark.slow
@pytest.mark.known_issue("A catalog node's replacement gets no data while the old process runs", is_deterministic=False)
@define_case()
def check_catalog_replacement_beside_predecessor(cluster: Cluster) -> Verdict:
    """A catalog node's replacement at a new address is ready within 15 s, although the first process still runs."""
    return replace_catalog_nodes(cluster, stops_predecessor=False)


@define_case()
def check_catalog_replacement_beside_predecessor_control(cluster: Cluster) -> Verdict:
    """The same holds if the first process was killed."""
    return replace_catalog_nodes(cluster, stops_predecessor=True)
