"""Writes that could fill a disk between two periodic measurements of its free space."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymongo
from pymongo.errors import OperationFailure

from harness import wait_until
from region_helpers import list_stores, run_region
from test_full_disk import OUT_OF_DISK_SPACE, generate_document, mount_small_disk
from test_unequal_disks import move_to_disk

MIN_FREE_DISK_BYTES = 32 << 20
WRITER_COUNT = 4


def test_burst_leaves_free_space_and_a_drop_restores_writes(tmp_path: Path) -> None:
    settings = [f"storage.min_free_disk_bytes={MIN_FREE_DISK_BYTES}", f"raft_log.max_segment_bytes={1 << 20}"]
    with contextlib.ExitStack() as stack:
        directories = [tmp_path / str(index) for index in range(3)]
        for directory in directories:
            directory.mkdir()
        disks = [stack.enter_context(mount_small_disk(directory)) for directory in directories]
        cluster = stack.enter_context(run_region(*settings))
        for store, disk in zip(list_stores(cluster), disks, strict=True):
            move_to_disk(cluster, [store], disk)
        databases = [cluster.create_database() for _ in range(WRITER_COUNT)]
        kept_database, data = cluster.create_database(), generate_document(0)["data"] * 5

        def insert_until_refusal(index: int) -> int | None:
            try:
                while True:
                    with pymongo.timeout(30):
                        databases[index].documents.insert_one({"data": data})
            except OperationFailure as error:
                return error.code

        def try_insert() -> bool:
            with contextlib.suppress(OperationFailure):
                return kept_database.documents.insert_one({}).acknowledged
            return False

        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            assert set(executor.map(insert_until_refusal, range(WRITER_COUNT))) == {OUT_OF_DISK_SPACE}
        # The checkpoints of the accepted writes follow. `disk_usage` counts the reserve, a quarter of the margin, as used.
        for _ in range(60):
            assert min(shutil.disk_usage(disk).free for disk in disks) > MIN_FREE_DISK_BYTES // 8
            time.sleep(0.05)
        for database in databases:
            database.client.drop_database(database.name)
        wait_until(try_insert, "writes resume", timeout_s=100)
