# mypy: disable-error-code="index, no-any-return"
"""Checks TTL expiry while a store's wall clock is wrong, or replication stalls. Needs `cc` on PATH and x86-64."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from pymongo import ReturnDocument
from pymongo.collection import Collection

from documents import get_time
from faults.disk_faults import describe_region, wait_until_ready
from faults.machines import Machine, start_machines
from harness import Cluster, Document, require_condition

DAY_S = 86_400
YEAR_S = 365 * DAY_S
DOCUMENT_COUNT = 10


def start_stores(cluster: Cluster) -> dict[str, Machine]:
    stores = start_machines(cluster, ["store"])
    require_condition(wait_until_ready([*stores]), "the stores are ready")
    # Leadership is balanced after the restart.
    time.sleep(3)
    return {store.name: store for store in stores}


def find_leader(cluster: Cluster, collection: Collection[Document]) -> str:
    shard_id = cluster.client.admin.command("describeDatabase", collection.database.name)["shard"]
    return next(shard["leader"] for shard in describe_region(cluster)["shards"] if shard["id"] == shard_id)


def create_sessions(cluster: Cluster, database_name: str, ttl_s: int) -> Collection[Document]:
    sessions = cluster.create_named_database(database_name).sessions
    sessions.create_index("used_at", expireAfterSeconds=ttl_s)
    return sessions


def create_filled_collections(cluster: Cluster) -> list[Collection[Document]]:
    collections = [create_sessions(cluster, f"user_{index}", 30 * DAY_S) for index in range(12)]
    for sessions in collections:
        sessions.insert_many({"_id": index, "used_at": get_time()} for index in range(DOCUMENT_COUNT))
    return collections


def count_during_clock_step(store: Machine, collections: list[Collection[Document]]) -> list[int]:
    """Read while `store` is a year ahead for 2 s, and return the document counts afterwards."""
    store.set_wall_clock_offset(YEAR_S)
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        for sessions in collections:
            sessions.find_one()
            sessions.database.command("compact", sessions.name)
    store.set_wall_clock_offset(0)
    return [sessions.count_documents({}) for sessions in collections]


def test_leader_clock_ahead(small_cluster: Cluster) -> None:
    """A leader whose clock is a year ahead deletes no document with a TTL of 30 days, also with one follower down."""
    stores, collections = start_stores(small_cluster), create_filled_collections(small_cluster)
    leader = stores.pop(find_leader(small_cluster, collections[0]))
    counts = count_during_clock_step(leader, collections)
    stores.popitem()[1].kill()
    counts += count_during_clock_step(leader, collections)
    assert set(counts) == {DOCUMENT_COUNT}, f"{counts=}"


def test_generated_times_of_wrong_clock(small_cluster: Cluster) -> None:
    """A leader whose clock is wrong by a year stores correct dates and timestamps, so nothing expires by them later."""
    stores, sessions = start_stores(small_cluster), create_sessions(small_cluster, "user_a", 30 * DAY_S)
    leader, errors_s = stores[find_leader(small_cluster, sessions)], []
    update = {"$currentDate": {"used_at": True, "revision": {"$type": "timestamp"}}}
    for index, offset_s in enumerate([-YEAR_S, YEAR_S, 0]):
        leader.set_wall_clock_offset(offset_s)
        stored = sessions.find_one_and_update({"_id": index}, update, upsert=True, return_document=ReturnDocument.AFTER)
        times_s = [stored["used_at"].replace(tzinfo=UTC).timestamp(), stored["revision"].time]
        errors_s += [round(time_s - time.time()) for time_s in times_s]
    count = sessions.count_documents({})
    assert count == 3 and max(map(abs, errors_s)) < 60, f"{count=}, {errors_s=}"


def sleep_until(date: datetime) -> None:
    time.sleep(max(0, (date - get_time()).total_seconds()))


def test_expiry_in_idle_shard(small_cluster: Cluster) -> None:
    """The first read after a document's date lacks it, also on an idle shard whose leader's clock is wrong."""
    stores, sessions = start_stores(small_cluster), create_sessions(small_cluster, "user_a", 0)
    leader, counts = stores[find_leader(small_cluster, sessions)], []
    for offset_s, lifetime_s in [(0, 1.0), (0, 1.2), (YEAR_S, 1.1), (-YEAR_S, 1.3)]:
        leader.set_wall_clock_offset(offset_s)
        date = get_time(lifetime_s)
        sessions.insert_many([{"used_at": date}, {"used_at": get_time(3600)}])
        sleep_until(date)
        # The leader knows the other clocks only up to the delay of their messages.
        time.sleep(0.05)
        counts.append(sessions.count_documents({}))
    assert counts == [1, 2, 3, 4], f"{counts=}"


def test_read_during_extension(small_cluster: Cluster) -> None:
    """A read does not return a document with an expired date while the extension of that date is replicating."""
    create_sessions(small_cluster, "user_a", 0)
    # A retryable write may wait for the session registry, which needs the followers too.
    sessions = small_cluster.connect_client(retryWrites=False).user_a.sessions
    leader = find_leader(small_cluster, sessions)
    pids = [node.pid for node in small_cluster.list_nodes() if node.role == "store" and node.name != leader]
    with ThreadPoolExecutor() as pool:
        # Both requests then find an open connection.
        list(pool.map(lambda _: sessions.find_one(), range(50)))
        date = get_time(2)
        sessions.insert_one({"_id": 1, "used_at": date, "is_extended": False})
        sleep_until(date - timedelta(seconds=0.6))
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            update = {"$set": {"used_at": get_time(3600), "is_extended": True}}
            extension = pool.submit(sessions.update_one, {"_id": 1}, update)
            sleep_until(date)
            time.sleep(0.05)
            read = pool.submit(sessions.find_one)
            time.sleep(0.3)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        require_condition(extension.result().modified_count == 1, "the extension has preceded the date")
        document = read.result()
    assert document is not None and document["is_extended"], f"{document=}"
