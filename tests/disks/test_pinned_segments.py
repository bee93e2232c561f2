# mypy: disable-error-code="var-annotated"
"""Checks the disk space that the cursors of a small database retain. Needs `unshare` on PATH."""

import contextlib
import os
import time
from pathlib import Path

import pytest

from faults.disk_faults import ManagedNode, list_stores, mount_small_disk, wait_until_ready
from harness import Cluster, poll_until, require_condition
from outcomes import capture_status

DISK_MIB = 600
ROUND_COUNT = 100
DOCUMENT_COUNT = 48
DOCUMENT_BYTES = 500_000
ARGUMENTS = (
    *("--stores", "1"),
    *("--set", "storage.memory_budget_bytes=134217728"),
    *("--set", "storage.min_free_disk_bytes=67108864"),
)


def measure_segment_mib(store: ManagedNode) -> int:
    """Return the size of the segments of `store`, including those that it has deleted and keeps open."""
    assert store.process, "the store is a child of this process"
    sizes = {}
    for path in [*Path(f"/proc/{store.process.pid}/fd").iterdir(), *store.data_directory.rglob("*.segment")]:
        with contextlib.suppress(FileNotFoundError):
            if path.suffix == ".segment" or path.readlink().name.endswith(".segment (deleted)"):
                sizes[path.stat().st_ino] = path.stat().st_blocks * 512
    return sum(sizes.values()) >> 20


def create_neighbor(cluster: Cluster, name: str) -> str:
    """Create a database on the shard of the database `name`, and return its name."""
    shard = cluster.client.admin.command("describeDatabase", name)["shard"]
    names = (cluster.create_named_database(f"neighbor_{index}").name for index in range(200))
    return next(other for other in names if cluster.client.admin.command("describeDatabase", other)["shard"] == shard)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
@pytest.mark.parametrize("are_cursors_kept", [True, False], ids=["trigger", "control"])
def test_cursors_beside_overwritten_database(small_cluster: Cluster, are_cursors_kept: bool) -> None:
    """The cursors of a database with 10 documents do not fill the disk with another database's old versions.

    In each round one database overwrites its 24 MB, and another changes one number and opens a cursor.

    Control: the same if each cursor is closed at once.
    """
    (store,) = list_stores(small_cluster)
    store.kill()
    store.move_to_disk(mount_small_disk(small_cluster, store.name, DISK_MIB))
    store.start()
    require_condition(wait_until_ready([store]), "the store restarts")
    small_cluster.create_named_database().notes.insert_many([{"_id": index} for index in range(10)])
    notes = small_cluster.create_user("tenant", "readWrite", "user_a").user_a.notes
    files, cursors = small_cluster.client[create_neighbor(small_cluster, "user_a")].files, []

    def overwrite_files() -> object:
        for index in range(DOCUMENT_COUNT):
            status = capture_status(files.replace_one, {"_id": index}, {"body": os.urandom(DOCUMENT_BYTES)}, True)
            if status != "ok":
                break
        return status

    for round_index in range(ROUND_COUNT):
        capture_status(notes.update_one, {"_id": 0}, {"$inc": {"total": 1}})
        cursors.append(notes.find(batch_size=2))
        next(cursors[-1])
        if not are_cursors_kept:
            cursors.pop().close()
        if not poll_until(lambda: overwrite_files() == "ok", 10):
            details = f"{round_index=}, segment_mib={measure_segment_mib(store)}, status={overwrite_files()}"
            for cursor in cursors:
                cursor.close()
            time.sleep(3)
            pytest.fail(f"{details}; without the cursors, status={overwrite_files()}")
    print(f"all writes succeed, segment_mib={measure_segment_mib(store)}")


@pytest.mark.cluster_settings(
    arguments=(
        *("--set", "storage.max_snapshot_disk_bytes=1000000"),
        *("--set", "storage.erasure_deadline_seconds=10"),
    )
)
def test_snapshots_above_disk_limit(small_cluster: Cluster) -> None:
    """A cursor and a transaction that retain more than max_snapshot_disk_bytes end with errors that name that limit."""
    files = small_cluster.create_named_database().files

    def overwrite_files() -> None:
        for index in range(8):
            files.replace_one({"_id": index}, {"body": os.urandom(DOCUMENT_BYTES)}, upsert=True)
        files.database.command("compact", files.name)

    def count_large_segments() -> int:
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size > 2_000_000 for path in small_cluster.directory.rglob("*.segment"))
        return 0

    overwrite_files()
    require_condition(poll_until(lambda: count_large_segments() >= 3, 20), "each store has written a checkpoint")
    # The engine adopts the checkpoint only after its sync.
    time.sleep(1)
    cursor = files.find({}, {"body": 0}, batch_size=2)
    next(cursor)
    with small_cluster.client.start_session() as session:
        session.start_transaction()
        files.find_one({}, {"body": 0}, session=session)
        overwrite_files()
        statuses = []

        def has_transaction_ended() -> bool:
            statuses[:] = [capture_status(files.find_one, {}, {"body": 0}, session=session)]
            return statuses != ["ok"]

        poll_until(has_transaction_ended, 20)
    statuses.append(capture_status(list, cursor))
    codes = [getattr(status, "code", None) for status in statuses]
    assert codes == [251, 43] and all(
        "max_snapshot_disk_bytes" in getattr(status, "message", "") for status in statuses
    ), f"{statuses=}"
