"""Dropped, moved, deleted, overwritten and expired documents leave every file of the stores."""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, Database, Node, run_cluster, wait_until
from region_helpers import REGION, list_stores, run_region
from scenarios.markers_on_disk import list_marked_files, store_marker, wait_for_checkpoints, wait_for_erasure

pytestmark = pytest.mark.real_disk

OTHER_REGION = "eu-west"
SHORT_DEADLINE = "storage.erasure_deadline_seconds=8"


def write_until_stopped(database: Database, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.02):
        database.load.replace_one({"_id": 1}, {"padding": os.urandom(20_000)}, upsert=True)


def test_erased_documents_leave_a_busy_region_and_a_store_that_was_down() -> None:
    with run_cluster([REGION, OTHER_REGION], ["--fronts", 1, "--set", SHORT_DEADLINE]) as cluster:
        names = ["dropped", "moved", "deleted", "overwritten", "expired", "retained"]
        stored = {name: store_marker(cluster) for name in names}
        databases = {name: database for name, (database, _) in stored.items()}
        markers = {name: marker for name, (_, marker) in stored.items()}
        stores = cluster.list_nodes("store", REGION)
        wait_for_checkpoints(stores, markers.values())
        retained_marker = markers.pop("retained")
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(stores[0].name)

        stop_event = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(write_until_stopped, databases["retained"], stop_event)
            try:
                client = cluster.connect_client()
                client.drop_database(databases["dropped"].name)
                client.admin.command("moveDatabase", databases["moved"].name, toRegion=OTHER_REGION)
                databases["deleted"].notes.delete_one({"_id": "secret"})
                databases["overwritten"].notes.find_one_and_update({"_id": "secret"}, {"$set": {"text": "other"}})
                databases["expired"].notes.create_index("created_at", expireAfterSeconds=0)
                for name in ("deleted", "overwritten", "expired"):
                    databases[name].command("compact", "notes")
                wait_for_erasure(stores[1:], markers)
            finally:
                stop_event.set()
            writer.result()

        cluster.restart_node(stores[0].name)
        wait_for_erasure(stores, markers)
        wait_for_checkpoints(stores, [retained_marker])
        document_counts = {name: databases[name].notes.count_documents({}) for name in names[1:]}
        assert document_counts == {"moved": 31, "deleted": 30, "overwritten": 31, "expired": 30, "retained": 31}


def test_deleted_document_of_an_idle_database_leaves_without_compact() -> None:
    with run_region("storage.purge_period_seconds=16") as cluster:
        database, marker = store_marker(cluster)
        stores = cluster.list_nodes("store", REGION)
        wait_for_checkpoints(stores, [marker])
        database.notes.delete_one({"_id": "secret"})
        cluster.kill_nodes(*list_stores(cluster))
        cluster.restart_nodes(*list_stores(cluster))
        wait_for_erasure(stores, {"deleted": marker})
        assert database.notes.count_documents({}) == 30


def log_uncommitted_write_after_drop(cluster: Cluster) -> tuple[Node, bytes] | None:
    """Returns the only store that is not paused, and a marker of the dropped database.

    Returns `None` unless the marker and the write are in one log segment of that store.
    """
    cluster.wait_for_replicas(REGION)
    dropped, retained = cluster.create_database(), cluster.create_database()
    retained.notes.insert_one({})
    admin, dropped_bytes, uncommitted_bytes = retained.client.admin, os.urandom(32), os.urandom(32)
    shard_id = admin.command("describeDatabase", retained.name)["shard"]
    [leader] = [
        shard["leader"] for shard in admin.command("describeRegion", REGION)["shards"] if shard["id"] == shard_id
    ]
    store, followers = cluster.get_node(leader), set(list_stores(cluster)) - {leader}
    dropped.notes.insert_one({"data": dropped_bytes})
    dropped.client.drop_database(dropped.name)
    for follower in followers:
        cluster.pause_node(follower)
    with pytest.raises(OperationFailure):
        retained.command("insert", "notes", documents=[{"data": uncommitted_bytes}], maxTimeMS=1000)
    if set(list_marked_files([store], dropped_bytes)) & set(list_marked_files([store], uncommitted_bytes)):
        return store, dropped_bytes
    for follower in followers:
        cluster.resume_node(follower)
    return None


def test_dropped_database_leaves_the_log_of_a_store_without_a_quorum() -> None:
    deadline_s = 15
    with run_region(f"storage.erasure_deadline_seconds={deadline_s}") as cluster:
        store, marker = wait_until(lambda: log_uncommitted_write_after_drop(cluster), "a leader has logged the write")
        cluster.kill_nodes(*(set(list_stores(cluster)) - {store.name}))

        def list_marked_logs() -> list[Path]:
            return [path for path in list_marked_files([store], marker) if path.suffix == ".log"]

        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not list_marked_logs(), "no log holds the marker", deadline_s, interval_s=1)
        assert cluster.get_node(store.name).state == "running"
        assert list_marked_logs() == []
