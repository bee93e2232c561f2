"""Checks the writes that a store does not reject on a full disk. Needs `unshare` on PATH."""

import itertools
import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.disk_faults import list_stores, mount_small_disk, wait_until_ready
from harness import Client, Cluster, poll_until, require_condition
from outcomes import capture_status, is_rejection
from scenarios.full_disks import ARGUMENTS, DISK_MIB

NAMES = [f"user_{index}" for index in range(8)]


def run_on_full_disks(
    cluster: Cluster, trigger: Callable[[Client], object], data_mb: int = 0, has_index: bool = False
) -> None:
    """Insert `data_mb`, or until writes are rejected, call `trigger`, read every database, and drop all but one."""
    stores = list_stores(cluster)
    for store in stores:
        store.kill()
    for store in stores:
        store.move_to_disk(mount_small_disk(cluster, store.name, DISK_MIB))
        store.start()
    require_condition(wait_until_ready(stores), "the stores restart")
    client = cluster.connect_client(socketTimeoutMS=8000, retryReads=False)
    client.admin.command("applySchema", "journal", collections={"entries": {}})
    if has_index:
        add_schema_index(client)
    client.admin.command("createDatabases", NAMES, region="us-east", schema="journal")
    client[NAMES[0]].profiles.insert_one({"_id": 0, "picture": os.urandom(100_000)})
    names = itertools.cycle(NAMES)

    def insert_entries() -> object:
        entries = [{"title": os.urandom(1000)} for _ in range(500)]
        return capture_status(client[next(names)].entries.insert_many, entries)

    for _ in range(2 * (data_mb or DISK_MIB)):
        if not poll_until(lambda: insert_entries() == "ok", 3):
            break
    status = insert_entries()
    require_condition(status == "ok" if data_mb else is_rejection(status, "disk"), f"{data_mb=}, but {status=}")
    trigger(client)
    for _ in range(10):
        read_statuses = {str(capture_status(client[name].entries.find_one, max_time_ms=2000)) for name in NAMES}
        if read_statuses != {"ok"}:
            break
        time.sleep(0.5)
    free_mib = [shutil.disk_usage(store.data_directory).free >> 20 for store in stores]
    with ThreadPoolExecutor(len(NAMES)) as executor:
        drop_statuses = set(executor.map(lambda name: capture_status(cluster.client.drop_database, name), NAMES[1:]))
    is_writable = poll_until(lambda: capture_status(client[NAMES[0]].entries.insert_one, {}) == "ok", 40)
    exit_codes = [store.process and store.process.poll() for store in stores]
    is_correct = read_statuses == drop_statuses == {"ok"} and is_writable
    assert is_correct, f"{free_mib=}, {read_statuses=}, {drop_statuses=}, {is_writable=}, {exit_codes=}"


def add_schema_index(client: Client) -> None:
    indexes = [{"key": {"title": 1}, "name": "title"}]
    client.admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})


def store_replies(client: Client, session_count: int = 1500) -> None:
    profiles, update = client[NAMES[0]].profiles, {"$setOnInsert": {"picture": b""}}
    for session in [client.start_session() for _ in range(session_count)] * (1500 // session_count):
        if capture_status(profiles.find_one_and_update, {"_id": 0}, update, upsert=True, session=session) != "ok":
            break


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
def test_schema_index_on_full_disks(small_cluster: Cluster) -> None:
    """Reads and drops work on full disks, and writes then resume, also after applySchema has added an index."""
    run_on_full_disks(small_cluster, add_schema_index)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
def test_schema_index_on_full_disks_control(small_cluster: Cluster) -> None:
    """The same without a new index."""
    run_on_full_disks(small_cluster, lambda _: None)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
def test_schema_index_on_half_full_disks(small_cluster: Cluster) -> None:
    """The same if the disks accept writes until the new index fills them."""
    run_on_full_disks(small_cluster, add_schema_index, data_mb=210)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
def test_stored_replies_on_full_disks(small_cluster: Cluster) -> None:
    """The same after 1,500 sessions have each run a findAndModify that changes nothing and returns 100 kB."""
    run_on_full_disks(small_cluster, store_replies)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
def test_dropped_collections_on_full_disks(small_cluster: Cluster) -> None:
    """The same after `drop` of the collections, whose index keys have 1,000 bytes."""

    def drop_collections(client: Client) -> None:
        for name in NAMES:
            capture_status(client[name].entries.drop)

    run_on_full_disks(small_cluster, drop_collections, has_index=True)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
def test_dropped_collections_on_full_disks_control(small_cluster: Cluster) -> None:
    """The same with those collections, but without their `drop`."""
    run_on_full_disks(small_cluster, lambda _: None, has_index=True)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
def test_stored_replies_on_full_disks_control(small_cluster: Cluster) -> None:
    """The same after one session has run that findAndModify 1,500 times."""
    run_on_full_disks(small_cluster, lambda client: store_replies(client, session_count=1))
