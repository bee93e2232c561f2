"""Disks that fill while the stores hold many changes that no checkpoint has written."""

import contextlib
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymongo
from pymongo.errors import OperationFailure

from harness import Cluster, wait_until
from node_status import read_log
from region_helpers import list_stores, run_region, wait_until_ready
from scenarios.node_disks import OUT_OF_DISK_SPACE, generate_document, mount_small_disk, move_to_disk

MIN_FREE_DISK_BYTES = 32 << 20
WRITER_COUNT = 4


@contextlib.contextmanager
def run_on_separate_disks(tmp_path: Path, size_mib: int) -> Iterator[tuple[Cluster, list[Path]]]:
    settings = [f"storage.min_free_disk_bytes={MIN_FREE_DISK_BYTES}", f"raft_log.max_segment_bytes={1 << 20}"]
    with contextlib.ExitStack() as stack:
        directories = [tmp_path / str(index) for index in range(3)]
        for directory in directories:
            directory.mkdir()
        disks = [stack.enter_context(mount_small_disk(directory, size_mib)) for directory in directories]
        cluster = stack.enter_context(run_region(*settings))
        for store, disk in zip(list_stores(cluster), disks, strict=True):
            move_to_disk(cluster, [store], disk)
        yield cluster, disks


def wait_until_writable(cluster: Cluster) -> None:
    for store in list_stores(cluster):
        wait_until_ready(cluster, store)
    cluster.create_database().documents.insert_one({})


def test_burst_of_inserts_leaves_free_space(tmp_path: Path) -> None:
    with run_on_separate_disks(tmp_path, 128) as (cluster, disks):
        databases, data = [cluster.create_database() for _ in range(WRITER_COUNT)], generate_document(0)["data"] * 5

        def insert_until_rejection(index: int) -> int | None:
            try:
                while True:
                    with pymongo.timeout(30):
                        databases[index].documents.insert_one({"data": data})
            except OperationFailure as error:
                return error.code

        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            assert set(executor.map(insert_until_rejection, range(WRITER_COUNT))) == {OUT_OF_DISK_SPACE}
        # The checkpoints of the accepted inserts follow. The reserve, a quarter of the margin, counts as used.
        for _ in range(60):
            assert min(shutil.disk_usage(disk).free for disk in disks) > MIN_FREE_DISK_BYTES // 8
            time.sleep(0.05)
        for database in databases:
            database.client.drop_database(database.name)
        wait_until_writable(cluster)


def test_drop_frees_disks_on_which_checkpoints_of_its_documents_fail(tmp_path: Path) -> None:
    with run_on_separate_disks(tmp_path, 384) as (cluster, disks):
        # Every store follows some of their shards, and has more unwritten changes than a follower normally applies.
        databases, stores = [cluster.create_database() for _ in range(6)], list_stores(cluster)
        # Larger writes are staged, which causes early checkpoints.
        for id in range(1200):
            databases[id % len(databases)].documents.insert_one(generate_document(id))
        for disk in disks:
            with contextlib.suppress(OSError):
                (disk / "ballast").write_bytes(bytes(384 << 20))
        # A periodic checkpoint during the inserts can leave so little that the next one succeeds.
        deadline = time.monotonic() + 10
        wait_until(
            lambda: (
                all("a checkpoint failed" in read_log(cluster, store) for store in stores)
                or time.monotonic() > deadline
            ),
            "a checkpoint has failed on every store",
        )
        for database in databases:
            database.client.drop_database(database.name)
        wait_until_writable(cluster)
