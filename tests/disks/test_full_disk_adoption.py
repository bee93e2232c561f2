"""Checks a schema version whose indexes meet or cause full disks. Needs `unshare` on PATH."""

import os
import shutil
import time
from collections import Counter
from pathlib import Path

import pytest

from harness import Cluster, assert_promise, poll_until, require_condition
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


@pytest.mark.slow
@pytest.mark.parametrize(
    "margin",
    [
        pytest.param(
            "large",
            marks=pytest.mark.cluster_settings(
                arguments=(*ARGUMENTS, "--set", f"storage.min_free_disk_bytes={2 * MIN_FREE_BYTES}")
            ),
        ),
        pytest.param(
            "small",
            marks=[
                pytest.mark.cluster_settings(arguments=ARGUMENTS),
                pytest.mark.known_issue(
                    "A merge that exceeds the disk's margin refuses writes", is_deterministic=False
                ),
            ],
        ),
    ],
)
def test_index_that_never_fits_leaves_space_for_other_databases(small_cluster: Cluster, margin: str) -> None:
    """A database accepts every insert while another builds indexes that exceed the disks, and deletes them again."""
    move_to_small_disks(small_cluster)
    admin, field_names = small_cluster.client.admin, [f"field_{index}" for index in range(8)]
    admin.command("applySchema", "journal", collections={"entries": {}})
    entries = small_cluster.create_named_database(schema="journal").entries
    probes = small_cluster.create_named_database("user_b").probes
    for _ in range(100):
        entries.insert_many({"title": os.urandom(1000)} for _ in range(500))
    indexes = [{"key": {"title": 1, name: 1}, "name": name} for name in field_names]
    admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})
    statuses = Counter[str]()

    def insert_and_check_failure() -> bool:
        entries.find_one()
        statuses.update(str(capture_status(probes.insert_one, {})) for _ in range(10))
        return "disk" in admin.command("describeDatabase", "user_a").get("schemaError", "")

    require_condition(poll_until(insert_and_check_failure, 300), "the build fails")
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        insert_and_check_failure()
        time.sleep(0.05)
    assert_promise(set(statuses) == {"ok"}, f"a bystander's inserts were refused: {margin=} {statuses=}")
    assert poll_until(lambda: capture_status(entries.insert_one, {}) == "ok", 20)
