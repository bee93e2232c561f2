"""A dropped database leaves the files of stores whose disk is full."""

import contextlib
import os
import shutil
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BrokenPromiseError, wait_until
from region_helpers import REGION, list_stores, run_region
from scenarios.markers_on_disk import list_marked_files, store_marker, wait_for_checkpoints, wait_for_erasure
from scenarios.node_disks import mount_small_disk

DEADLINE_S = 15
RESERVE_BYTES = 16 << 20
NEEDS_SPACE = pytest.mark.xfail(
    reason="a checkpoint exceeds the reserved space", raises=BrokenPromiseError, strict=True
)


@contextlib.contextmanager
def fill_disk(path: Path, free_bytes: int) -> Iterator[None]:
    """With `free_bytes=0`, also appends to `path` every millisecond whatever space has become free."""
    stop_event = threading.Event()

    def append_zeros() -> None:
        with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
            while True:
                file.write(bytes(1 << 16))

    def repeat_appends() -> None:
        while free_bytes == 0 and not stop_event.wait(0.001):
            append_zeros()

    append_zeros()
    os.truncate(path, path.stat().st_size - free_bytes)
    thread = threading.Thread(target=repeat_appends)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
        path.unlink()


@pytest.mark.parametrize(
    ("reserve_bytes", "free_bytes"),
    [(RESERVE_BYTES, RESERVE_BYTES // 2), (RESERVE_BYTES, 0), pytest.param(8 << 10, 0, marks=NEEDS_SPACE)],
)
def test_dropped_database_leaves_a_full_disk(tmp_path: Path, reserve_bytes: int, free_bytes: int) -> None:
    settings = [f"storage.min_free_disk_bytes={reserve_bytes}", f"storage.erasure_deadline_seconds={DEADLINE_S}"]
    with mount_small_disk(tmp_path) as disk, run_region(*settings) as cluster:
        cluster.kill_nodes(*list_stores(cluster))
        for store in cluster.list_nodes("store"):
            Path(store.data_dir).symlink_to(shutil.move(store.data_dir, disk / store.name))
        cluster.restart_nodes(*list_stores(cluster))
        cluster.wait_for_replicas(REGION)
        stores = cluster.list_nodes("store")
        (dropped, marker), (retained, _) = store_marker(cluster), store_marker(cluster)
        wait_for_checkpoints(stores, [marker])
        dropped.notes.insert_one({"data": marker})
        with fill_disk(disk / "filler", free_bytes):
            dropped.client.drop_database(dropped.name)
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: not list_marked_files(stores, marker), "no file has the marker", 2 * DEADLINE_S, 0.5)
            paths = list_marked_files(stores, marker)
            lag_s = cluster.sum_metric("hearthdb_storage_erasure_lag_seconds", "store")
            assert lag_s >= DEADLINE_S or not paths, "the metric shows a missed deadline"
            assert retained.notes.count_documents({}) == 31
        if paths:
            wait_for_erasure(stores, {"dropped": marker})
            raise BrokenPromiseError(f"{paths} held the dropped database until the disk had space")
