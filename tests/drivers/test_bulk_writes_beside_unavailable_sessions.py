"""Runs PyMongo's mixed `bulk_write` beside sessions whose claims have no majority, which must close no connection."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from bson import ObjectId
from pymongo import InsertOne, UpdateOne

from faults.disk_faults import describe_region
from harness import Cluster, Database, assert_promise, require_condition
from markers import with_trigger
from outcomes import Failure, capture_status

NAMES = [f"user_{index}" for index in range(16)]
WRITER_COUNT = 12
# Fewer than the writers, so that some of them wait for a connection.
MAX_POOL_SIZE = 4
# About one new session in five has its claims on the dead stores.
SESSION_COUNT = 12
DURATION_S = 25


def is_readable(database: Database) -> bool:
    with pymongo.timeout(4):
        return capture_status(database.entries.find_one) == "ok"


def run_bulk_writes(database: Database, is_finished: threading.Event) -> list[ObjectId]:
    """Return the `_id` of each acknowledged bulk write."""
    acknowledged_ids = []
    # Without a delay the writers take each released connection, and the transactions starve.
    while not is_finished.wait(0.0005):
        selector = {"_id": ObjectId()}
        requests = [InsertOne({**selector, "count": 0}), UpdateOne(selector, {"$inc": {"count": 1}})]
        if capture_status(database.counters.bulk_write, requests) == "ok":
            acknowledged_ids.append(selector["_id"])
    return acknowledged_ids


def run_client(database: Database, statuses: Counter[str | Failure]) -> list[ObjectId]:
    """Run one transaction per session beside the writers, and return the acknowledged `_id`s."""
    is_finished = threading.Event()
    sessions = [database.client.start_session() for _ in range(SESSION_COUNT)]
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(run_bulk_writes, database, is_finished) for _ in range(WRITER_COUNT)]
        try:
            for session in sessions:
                status = capture_status(
                    session.with_transaction, lambda session: database.entries.insert_one({}, session=session)
                )
                statuses[status] += 1
        finally:
            is_finished.set()
        return [document_id for writer in writers for document_id in writer.result()]


@pytest.mark.slow
@pytest.mark.cluster_settings(
    region_count=3, arguments=("--stores", "7", "--store-threads", "1", "--set", "placement.replica_count=3")
)
@with_trigger
def test_mixed_bulk_write_beside_unavailable_sessions(small_cluster: Cluster, is_triggered: bool) -> None:
    """Two replicas of the directory are dead, and the database and the front are healthy. The control kills one."""
    small_cluster.client.admin.command("createDatabases", NAMES, region="us-east")
    databases = [small_cluster.client[name] for name in NAMES]
    with ThreadPoolExecutor(len(NAMES)) as executor:
        require_condition(all(executor.map(is_readable, databases)), "all databases serve before the fault")
        time.sleep(3)
        replicas = describe_region(small_cluster)["shards"][0]["replicas"]
        small_cluster.kill_running_nodes(*(replica["node"] for replica in replicas[: 1 + is_triggered]))
        names = [name for name, is_ok in zip(NAMES, executor.map(is_readable, databases), strict=True) if is_ok]
    require_condition(names, "some data shard keeps its quorum")

    statuses: Counter[str | Failure] = Counter()
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        with small_cluster.connect_client(maxPoolSize=MAX_POOL_SIZE) as client:
            acknowledged_ids = run_client(client[names[0]], statuses)
        selector = {"_id": {"$in": acknowledged_ids}, "count": 1}
        lost_count = len(acknowledged_ids) - small_cluster.client[names[0]].counters.count_documents(selector)
        assert_promise(lost_count == 0, f"acknowledged bulk writes lack their update: {lost_count=}, {statuses=}")
