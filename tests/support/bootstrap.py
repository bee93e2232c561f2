"""Runs `hearthdb init` and `hearthdb override-quorum`, or what replaces them in a release without these commands."""

import contextlib
import functools
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness import BINARY_PATH, Cluster

EMPTY_NODE_REASON = "the data directory is empty"
CREATION_MESSAGE = "creating the group"
INVALID_USAGE, UNAVAILABLE, ALREADY_EXISTS = 2, 3, 6


@functools.cache
def has_init_command(binary: str | Path) -> bool:
    return subprocess.run([binary, "init", "--help"], capture_output=True, check=False).returncode == 0


def find_config_path(cluster_directory: Path) -> Path:
    """Returns the newest configuration of a local cluster's nodes, which lists all its regions."""
    return max((cluster_directory / "config").glob("*.toml"), key=lambda path: path.stat().st_mtime_ns)


def run_init(
    config_path: Path, *arguments: object, binary: str | Path = BINARY_PATH, check: bool = True
) -> subprocess.CompletedProcess[str]:
    command = [str(binary), "init", "--config", str(config_path), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert not check or result.returncode == 0, f"`hearthdb init` exited with {result.returncode}: {result.stderr}"
    return result


def start_init(
    cleanup: contextlib.ExitStack, config_path: Path, *arguments: object, binary: str | Path = BINARY_PATH
) -> subprocess.Popen[bytes]:
    """Runs the command in the background, where it waits for silent nodes until `cleanup` ends it."""
    command = [str(binary), "init", "--config", str(config_path), "--timeout-seconds=600", *map(str, arguments)]
    process = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    cleanup.callback(process.kill)
    return process


def start_cluster_init(cluster: Cluster, *arguments: object) -> subprocess.Popen[bytes]:
    return start_init(cluster.cleanup, find_config_path(cluster.directory), *arguments)


def declare_lost_nodes(binary: str | Path, data_directory: str | Path, lost_nodes: Sequence[str]) -> list[str]:
    """Prepares a stopped survivor for a quorum override, and returns the arguments that its next start needs."""
    flag = ["--lost-nodes", ",".join(lost_nodes)]
    if not has_init_command(binary):
        return flag
    subprocess.run(
        [binary, "override-quorum", "--data-dir", data_directory, *flag], stdout=subprocess.DEVNULL, check=True
    )
    return []
