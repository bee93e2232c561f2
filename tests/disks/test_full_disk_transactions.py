"""Checks a transaction that starts on full disks, after its schema has got a unique index. Needs `unshare` on PATH."""

import os
import shutil
import time

import pytest

from harness import Cluster, poll_until, require_condition
from outcomes import capture_status, is_rejection
from scenarios.full_disks import ARGUMENTS, move_to_small_disks

# Half of storage.min_free_disk_bytes.
FREE_BYTES = 32 << 20


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
@pytest.mark.parametrize("starts_on_full_disks", [True, False], ids=["trigger", "control"])
def test_transaction_started_on_full_disks(small_cluster: Cluster, starts_on_full_disks: bool) -> None:
    """A transaction that starts after applySchema, on full disks, commits no duplicate once they have space.

    Control: the same holds if it starts after space has returned.
    """
    disks = move_to_small_disks(small_cluster)
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {}})
    entries, probes = (
        small_cluster.create_named_database(schema="journal").entries,
        small_cluster.create_named_database("user_b").probes,
    )
    entries.insert_one({"day": 1})
    indexes = [{"key": {"day": 1}, "name": "day", "unique": True}]
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})
    for disk in disks:
        with (disk / "padding").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - FREE_BYTES)
    is_full = poll_until(lambda: is_rejection(capture_status(probes.insert_one, {}), "disk"), 20)
    require_condition(is_full, "the disks are full")
    # Each store measures its free space at its own time.
    time.sleep(2)
    with small_cluster.client.start_session() as session:
        session.start_transaction()
        if starts_on_full_disks:
            entries.find_one(session=session)
        for disk in disks:
            (disk / "padding").unlink()
        require_condition(poll_until(lambda: capture_status(probes.insert_one, {}) == "ok", 20), "writes resume")
        time.sleep(2)
        insert_status = capture_status(entries.insert_one, {"day": 1}, session=session)
        commit_status = capture_status(session.commit_transaction)
    document_count, has_index = entries.count_documents({}), "day" in entries.index_information()
    assert document_count == 1 and has_index, f"{insert_status=}, {commit_status=}, {document_count=}, {has_index=}"
