"""Erases and restores nodes' disks, and overrides their quorum."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from harness import Cluster, Node, run_hearthdb
from region_helpers import list_stores


def restore_disk(store: Node, copy_directory: Path) -> None:
    shutil.rmtree(store.data_dir)
    shutil.move(copy_directory, store.data_dir)


def erase_disks(cluster: Cluster, names: Sequence[str]) -> None:
    for name in names:
        shutil.rmtree(cluster.get_node(name).data_dir)


def list_names(cluster: Cluster, role: str, region: str | None = None) -> list[str]:
    return [node.name for node in cluster.list_nodes(role, region)]


def restart_with_lost_nodes(cluster: Cluster) -> None:
    survivor, *other_stores = list_stores(cluster)
    run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(other_stores))
