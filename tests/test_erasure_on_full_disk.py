"""A dropped database leaves the files of stores whose disk is full."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest

from harness import wait_until
from region_helpers import REGION, list_stores, run_region
from test_erasure import list_marked_files, store_marker, wait_for_checkpoints, wait_for_erasure
from test_fault_cases import BrokenPromiseError
from test_full_disk import mount_small_disk

DEADLINE_S = 15
RESERVE_BYTES = 16 << 20
NEEDS_SPACE = pytest.mark.xfail(reason="erasure needs free space", raises=BrokenPromiseError, strict=True)


@pytest.mark.parametrize("free_bytes", [RESERVE_BYTES // 2, pytest.param(0, marks=NEEDS_SPACE)])
def test_dropped_database_leaves_a_full_disk(tmp_path: Path, free_bytes: int) -> None:
    settings = [f"storage.min_free_disk_bytes={RESERVE_BYTES}", f"storage.erasure_deadline_seconds={DEADLINE_S}"]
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
        with contextlib.suppress(OSError):
            (disk / "filler").write_bytes(bytes(128 << 20))
        os.truncate(disk / "filler", (disk / "filler").stat().st_size - free_bytes)

        dropped.client.drop_database(dropped.name)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not list_marked_files(stores, marker), "no file holds the marker", 2 * DEADLINE_S, 0.5)
        paths = list_marked_files(stores, marker)
        assert retained.notes.count_documents({}) == 31
        if paths:
            (disk / "filler").unlink()
            wait_for_erasure(stores, {"dropped": marker})
            raise BrokenPromiseError(f"{paths} held the dropped database until the disk had space")
