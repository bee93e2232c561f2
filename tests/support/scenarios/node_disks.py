"""Moves stores to small file systems, and generates documents that fill them."""

import contextlib
import random
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, Document
from region_helpers import REGION

OUT_OF_DISK_SPACE = 14031
UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--mount"]
SETTINGS = [f"storage.min_free_disk_bytes={16 << 20}", f"raft_log.max_segment_bytes={1 << 20}"]


@contextlib.contextmanager
def mount_small_disk(tmp_path: Path, size_mib: int = 128) -> Iterator[Path]:
    """A tmpfs in the mount namespace of a child process. A user namespace lets any user mount it."""
    script = 'mount -t tmpfs -o size=$1m tmpfs "$0" && dd if=/dev/null of="$0/probe" oflag=direct && echo && read line'
    command = [*UNSHARE_COMMAND, "sh", "-c", script, str(tmp_path), str(size_mib)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        if not (child.stdout and child.stdout.readline()):
            pytest.skip("needs user namespaces, and a tmpfs with O_DIRECT (Linux 6.6)")
        yield Path(f"/proc/{child.pid}/root{tmp_path}")


def generate_document(id: int) -> Document:
    return {"_id": id, "data": random.Random(id).randbytes(100_000)}


def move_to_disk(cluster: Cluster, stores: list[str], disk: Path) -> None:
    cluster.kill_nodes(*stores)
    for store in map(cluster.get_node, stores):
        Path(store.data_dir).symlink_to(shutil.move(store.data_dir, disk / store.name))
    cluster.restart_nodes(*stores)
    cluster.wait_for_replicas(REGION)
