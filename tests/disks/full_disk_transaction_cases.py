"""Checks a transaction that starts on full disks, after its schema has got a unique index. Needs `unshare` on PATH."""

import os
import shutil
import time

import pytest

from disks.full_disk_writer_cases import ARGUMENTS, DISK_MIB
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

# Half of storage.min_free_disk_bytes.
FREE_BYTES = 32 << 20


def commit_duplicate(cluster: Cluster, starts_on_full_disks: bool) -> Verdict:
    stores = list_stores(cluster)
    disks = [mount_small_disk(cluster, store.name, DISK_MIB) for store in stores]
    for store in stores:
        store.kill()
    for store, disk in zip(stores, disks, strict=True):
        store.move_to_disk(disk)
        store.start()
    require_condition(wait_until_ready(stores), "the stores restart")
    cluster.client.admin.command("applySchema", "journal", collections={"entries": {}})
    entries, probes = cluster.create_database(schema="journal").entries, cluster.create_database("user_b").probes
    entries.insert_one({"day": 1})
    indexes = [{"key": {"day": 1}, "name": "day", "unique": True}]
    cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})
    for disk in disks:
        with (disk / "padding").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - FREE_BYTES)
    is_full = wait_until(lambda: is_refusal(capture_status(probes.insert_one, {}), "disk"), 20)
    require_condition(is_full, "the disks are full")
    # Each store measures its free space at its own time.
    time.sleep(2)
    with cluster.client.start_session() as session:
        session.start_transaction()
        if starts_on_full_disks:
            entries.find_one(session=session)
        for disk in disks:
            (disk / "padding").unlink()
        require_condition(wait_until(lambda: capture_status(probes.insert_one, {}) == "ok", 20), "writes resume")
        time.sleep(2)
        insert_status = capture_status(entries.insert_one, {"day": 1}, session=session)
        commit_status = capture_status(session.commit_transaction)
    document_count, has_index = entries.count_documents({}), "day" in entries.index_information()
    return document_count == 1 and has_index, f"{insert_status=}, {commit_status=}, {document_count=}, {has_index=}"


@pytest.mark.slow
@define_case(cluster_arguments=ARGUMENTS)
def check_transaction_started_on_full_disks(cluster: Cluster) -> Verdict:
    """A transaction that starts after applySchema, on full disks, commits no duplicate once they have space."""
    return commit_duplicate(cluster, starts_on_full_disks=True)


@pytest.mark.slow
@define_case(cluster_arguments=ARGUMENTS)
def check_transaction_started_on_full_disks_control(cluster: Cluster) -> Verdict:
    """The same holds if it starts after space has returned."""
    return commit_duplicate(cluster, starts_on_full_disks=False)
