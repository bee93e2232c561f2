"""Checks a schema version that a database first tries while its disks are full. Needs `unshare` on PATH."""

import os
import shutil
import time
from pathlib import Path

import pytest

from faults.disk_faults import list_stores, mount_small_disk, wait_until_ready
from faults.harness import (
    Cluster,
    Verdict,
    capture_status,
    define_case,
    is_refusal,
    require_condition,
    wait_until,
)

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


def fill_disks(disks: list[Path], free_bytes: int = MIN_FREE_BYTES // 2) -> None:
    for disk in disks:
        with (disk / "padding").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - free_bytes)


def insert_duplicate(cluster: Cluster, reads_on_full_disks: bool) -> Verdict:
    """Add a unique index to a schema, fill and free the disks, wait past the retry interval, and insert a duplicate."""
    disks = move_to_small_disks(cluster)
    cluster.client.admin.command("applySchema", "journal", collections={"entries": {}})
    entries = cluster.create_database(schema="journal").entries
    probes = cluster.create_database("user_b").probes
    entries.insert_many({"day": day, "body": bytes(1000)} for day in range(4000))
    indexes = [{"key": {"day": 1}, "name": "day", "unique": True}]
    cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})
    fill_disks(disks)
    is_full = wait_until(lambda: is_refusal(capture_status(probes.insert_one, {}), "disk"), 20)
    require_condition(is_full, "the disks are full")
    time.sleep(2)
    if reads_on_full_disks:
        entries.find_one()
    for disk in disks:
        (disk / "padding").unlink()
    require_condition(wait_until(lambda: capture_status(probes.insert_one, {}) == "ok", 20), "writes resume")
    time.sleep(7)
    status = capture_status(entries.insert_one, {"day": 1})
    has_index = wait_until(lambda: "day" in entries.index_information(), 7)
    schema_error = cluster.client.admin.command("describeDatabase", "user_a").get("schemaError")
    return is_refusal(status, "duplicate") and has_index, f"{status=}, {has_index=}, {schema_error=}"


@pytest.mark.slow
@define_case(cluster_arguments=ARGUMENTS)
def check_unique_index_after_full_disks(cluster: Cluster) -> Verdict:
    """A schema's unique index refuses the first duplicate after a period of full disks with a read of the database."""
    return insert_duplicate(cluster, reads_on_full_disks=True)


@pytest.mark.slow
@define_case(cluster_arguments=ARGUMENTS)
def check_unique_index_after_full_disks_control(cluster: Cluster) -> Verdict:
    """The same without that read."""
    return insert_duplicate(cluster, reads_on_full_disks=False)
