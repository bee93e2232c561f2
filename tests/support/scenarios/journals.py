"""Databases with journals on stores with disk faults, and the frames of their logs."""

import time
from collections.abc import Sequence
from pathlib import Path

from pymongo.collection import Collection

from faults.disk_faults import ManagedNode, list_stores, wait_until_ready
from harness import Cluster, Document, require_condition

LEADER_BALANCING_WAIT_S = 6


def restart_stores(stores: Sequence[ManagedNode]) -> None:
    for store in stores:
        store.kill()
    for store in stores:
        store.start()


def create_journals(cluster: Cluster, count: int) -> list[Collection[Document]]:
    journals = [cluster.create_named_database(f"user_{index}").journal for index in range(count)]
    for journal in journals:
        journal.insert_one({"_id": "first"})
    return journals


def start_with_fault_shim(cluster: Cluster) -> list[ManagedNode]:
    stores = list_stores(cluster, has_fault_shim=True)
    restart_stores(stores)
    require_condition(wait_until_ready(stores), "the stores are ready")
    time.sleep(LEADER_BALANCING_WAIT_S)
    return stores


def list_log_frames(store: ManagedNode) -> list[tuple[Path, int]]:
    """Return the file and offset of each frame. A frame starts a block with the salt that is in the file's name."""
    frames = []
    for path in sorted(store.data_directory.glob("worker-0/log/*.log")):
        salt, contents = int(path.stem.split("-")[1], 16).to_bytes(8, "little"), path.read_bytes()
        frames += [(path, offset) for offset in range(0, len(contents), 4096) if contents.startswith(salt, offset)]
    return frames
