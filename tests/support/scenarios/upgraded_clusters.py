"""Moves a local cluster from an earlier release to the binary under test."""

from harness import BINARY_PATH, Cluster, wait_until


def restart_with_current_binary(cluster: Cluster) -> None:
    """Kills all nodes, and starts them with `BINARY_PATH`. The cluster keeps its version."""
    names = [node.name for node in cluster.list_nodes()]
    cluster.kill_running_nodes()
    cluster.binary = str(BINARY_PATH)
    for name in names:
        cluster.restart_node(name, BINARY_PATH)


def finalize_upgrade(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_cli("upgrade", "finalize", check=False) == "ok", "the upgrade is finalized")
