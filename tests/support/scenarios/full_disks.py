"""Runs the stores of a cluster on disks that a test can fill."""

from pathlib import Path

from faults.disk_faults import list_stores, mount_small_disk, wait_until_ready
from harness import Cluster, require_condition

DISK_MIB = 400
MIN_FREE_BYTES = 64 << 20
ARGUMENTS = (
    *("--set", "storage.memory_budget_bytes=134217728"),
    *("--set", f"storage.min_free_disk_bytes={MIN_FREE_BYTES}"),
)


def move_to_small_disks(cluster: Cluster) -> list[Path]:
    stores = list_stores(cluster)
    disks = [mount_small_disk(cluster, store.name, DISK_MIB) for store in stores]
    for store in stores:
        store.kill()
    for store, disk in zip(stores, disks, strict=True):
        store.move_to_disk(disk)
        store.start()
    require_condition(wait_until_ready(stores), "the stores restart")
    return disks
