"""Checks a schema version that a database first tries while its disks are full. Needs `unshare` on PATH."""

import os
import shutil
import time
from pathlib import Path

import pytest

from harness import Cluster, poll_until, require_condition
from outcomes import capture_status, is_rejection
from scenarios.full_disks import ARGUMENTS, MIN_FREE_BYTES, move_to_small_disks


def fill_disks(disks: list[Path], free_bytes: int = MIN_FREE_BYTES // 2) -> None:
    for disk in disks:
        with (disk / "padding").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - free_bytes)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
@pytest.mark.parametrize("reads_on_full_disks", [True, False], ids=["trigger", "control"])
def test_unique_index_after_full_disks(small_cluster: Cluster, reads_on_full_disks: bool) -> None:
    """A schema's unique index rejects the first duplicate after a period of full disks with a read of the database.

    Add a unique index to a schema, fill and free the disks, wait past the retry interval, and insert a duplicate.

    Control: the same without that read.
    """
    disks = move_to_small_disks(small_cluster)
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {}})
    entries = small_cluster.create_named_database(schema="journal").entries
    probes = small_cluster.create_named_database("user_b").probes
    entries.insert_many({"day": day, "body": bytes(1000)} for day in range(4000))
    indexes = [{"key": {"day": 1}, "name": "day", "unique": True}]
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})
    fill_disks(disks)
    is_full = poll_until(lambda: is_rejection(capture_status(probes.insert_one, {}), "disk"), 20)
    require_condition(is_full, "the disks are full")
    time.sleep(2)
    if reads_on_full_disks:
        entries.find_one()
    for disk in disks:
        (disk / "padding").unlink()
    require_condition(poll_until(lambda: capture_status(probes.insert_one, {}) == "ok", 20), "writes resume")
    time.sleep(7)
    status = capture_status(entries.insert_one, {"day": 1})
    has_index = poll_until(lambda: "day" in entries.index_information(), 7)
    schema_error = small_cluster.client.admin.command("describeDatabase", "user_a").get("schemaError")
    assert is_rejection(status, "duplicate") and has_index, f"{status=}, {has_index=}, {schema_error=}"
