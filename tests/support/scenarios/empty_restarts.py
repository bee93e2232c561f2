"""Restarts nodes on empty disks, and searches their files."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from bootstrap import find_config_path, run_init
from harness import (
    Cluster,
    Node,
)


def restart_on_empty_disks(cluster: Cluster, nodes: Sequence[Node], *init_arguments: str) -> None:
    """Starts the dead `nodes` without data, and runs `hearthdb init`."""
    for node in nodes:
        shutil.rmtree(node.data_dir)
        cluster.start_process(node.role, "--config", cluster.directory / "config" / f"{node.name}.toml")
    run_init(find_config_path(cluster.directory), *init_arguments)


def has_marker(directory: Path, marker: bytes) -> bool:
    try:
        return any(path.is_file() and marker in path.read_bytes() for path in directory.rglob("*"))
    except FileNotFoundError:
        return has_marker(directory, marker)
