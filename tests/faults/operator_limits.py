"""Checks a restore at a front's connection limit, and the replacement of a catalog node that still runs."""

import sys

from administration import assign_new_addresses, create_deployment
from harness import Cluster, Verdict, define_case, require_condition, run_cases

GROUP = "operator_limits"


def restore_many_databases(cluster: Cluster) -> Verdict:
    names = [f"user_{index:03}" for index in range(300)]
    cluster.run_cli("create-database", *names, "--region", "us-east")
    for name in names:
        cluster.client[name].entries.insert_one({})
    path = cluster.temporary_directory / "cluster.backup"
    cluster.run_cli("backup", "--all", "--output", path, "--concurrency", 8)
    status = cluster.run_cli("restore", "--input", path, "--drop", check=False)
    return status == "ok", f"{status=}"


@define_case(GROUP, cluster_arguments=("--set", "front.max_connections=250"))
def check_restore_with_few_connections(cluster: Cluster) -> Verdict:
    """A restore with the default concurrency succeeds through a front that accepts 250 connections."""
    return restore_many_databases(cluster)


@define_case(GROUP)
def check_restore_with_few_connections_control(cluster: Cluster) -> Verdict:
    """The same holds with the default limit."""
    return restore_many_databases(cluster)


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


@define_case(GROUP)
def check_catalog_replacement_beside_predecessor(cluster: Cluster) -> Verdict:
    """A catalog node's replacement at a new address is ready within 15 s, although the first process still runs."""
    return replace_catalog_nodes(cluster, stops_predecessor=False)


@define_case(GROUP)
def check_catalog_replacement_beside_predecessor_control(cluster: Cluster) -> Verdict:
    """The same holds if the first process was killed."""
    return replace_catalog_nodes(cluster, stops_predecessor=True)


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
