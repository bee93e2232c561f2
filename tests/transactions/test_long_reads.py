"""Checks the commits, transactions and TTL of a database beside long reads of another client."""

import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import pytest

from documents import get_time
from harness import Cluster, Database, require_condition
from outcomes import capture_status, is_rejection
from scenarios.long_reads import SLOW_FILTER

SMALL_VERSION_LIMIT = ("--set", "limits.max_database_version_bytes=16777216")


def create_report_database(cluster: Cluster, **options: str) -> Database:
    database = cluster.create_named_database(**options)
    database.samples.insert_many([{"value": index} for index in range(60_000)])
    return database


def start_long_reads(cluster: Cluster, read_count: int, timeout_s: int) -> list[Future[Any]]:
    """Start queries of a user with only the `read` role. Each runs until `timeout_s`."""
    database = cluster.create_user("reporter", "read", "user_a").user_a
    executor = cluster.cleanup.enter_context(ThreadPoolExecutor(2))
    command = {"find": "samples", "filter": SLOW_FILTER, "maxTimeMS": timeout_s * 1000}
    reads = [executor.submit(capture_status, database.command, command) for _ in range(read_count)]
    time.sleep(0.5)
    require_condition(not any(read.done() for read in reads), "the long reads are running")
    return reads


@pytest.mark.slow
@pytest.mark.parametrize("read_count", [2, 1], ids=["trigger", "control"])
def test_large_commit_beside_reads(small_cluster: Cluster, read_count: int) -> None:
    """The commit of a transaction of 1.2 MB does not wait for two long reads.

    Control: the same for one long read.
    """
    database = create_report_database(small_cluster)
    session = small_cluster.cleanup.enter_context(small_cluster.client.start_session())
    session.start_transaction()
    database.photos.insert_one({"body": bytes(1_200_000)}, session=session)
    start_long_reads(small_cluster, read_count, 6)
    start_time = time.monotonic()
    status, duration_s = capture_status(session.commit_transaction), time.monotonic() - start_time
    assert status == "ok" and duration_s < 3, f"the commit gives {status} after {duration_s:.2f} s"


@pytest.mark.slow
@pytest.mark.parametrize("read_count", [2, 1], ids=["trigger", "control"])
def test_expiry_beside_reads(small_cluster: Cluster, read_count: int) -> None:
    """Expired documents disappear while two long reads of another collection run.

    Control: the same for one long read.
    """
    tokens = create_report_database(small_cluster).tokens
    tokens.create_index("expires_at", expireAfterSeconds=0)
    expiry_time = get_time(2)
    tokens.insert_many([{"expires_at": expiry_time} for _ in range(2000)])
    tokens.insert_one({"_id": "last", "expires_at": get_time(3)})
    start_long_reads(small_cluster, read_count, 9)
    time.sleep(6.5)
    token = tokens.find_one({"_id": "last"})
    assert token is None, f"4 s after its expiry, a query by _id gives {token}"


@pytest.mark.slow
@pytest.mark.parametrize("read_count", [2, 1], ids=["trigger", "control"])
def test_validator_beside_reads(small_cluster: Cluster, read_count: int) -> None:
    """A version that adds a validator and a small index applies while two long reads of another collection run.

    Control: the same for one long read.
    """
    admin = small_cluster.client.admin
    admin.command("applySchema", "journal", collections={"accounts": {}})
    accounts = create_report_database(small_cluster, schema="journal").accounts
    accounts.insert_many([{"email": f"user{index}@example.com"} for index in range(2000)])
    start_long_reads(small_cluster, read_count, 7)
    definition = {
        "validator": {"email": {"$type": "string"}},
        "indexes": [{"key": {"email": 1}, "name": "email_1", "unique": True}],
    }
    admin.command("applySchema", "journal", collections={"accounts": definition})
    accounts.find_one()
    time.sleep(3)
    status = capture_status(accounts.insert_one, {"email": 0})
    assert is_rejection(status, "validation"), f"over 3 s after applySchema, a violating insert gives {status}"


def run_short_transaction(database: Database) -> None:
    with database.client.start_session() as session, session.start_transaction():
        database.entries.insert_one({}, session=session)
        time.sleep(0.02)


def run_version_limit(cluster: Cluster, read_count: int, written_mib: int) -> None:
    database, stop_event = create_report_database(cluster), threading.Event()
    reads = start_long_reads(cluster, read_count, 8 + written_mib // 20)
    for _ in range(2 * written_mib):
        database.photos.insert_one({"body": bytes(1 << 19)})

    def increment_counter() -> None:
        while not stop_event.wait(0.005):
            database.counters.update_one({"_id": 0}, {"$inc": {"count": 1}}, upsert=True)

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(increment_counter)
        statuses = [capture_status(run_short_transaction, database) for _ in range(50)]
        cursor_status = capture_status(database.samples.find(batch_size=100).to_list)
        stop_event.set()
        writer.result()
    failures = [status for status in statuses if status != "ok"]
    read_statuses = [read.result() if read.done() else "running" for read in reads]
    print(f"{len(failures)} of 50 new transactions failed {failures[:1]}; {cursor_status=} {read_statuses=}")
    assert not failures and cursor_status == "ok"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_VERSION_LIMIT)
@pytest.mark.parametrize("read_count", [1, 0], ids=["trigger", "control"])
def test_version_limit_beside_read(small_cluster: Cluster, read_count: int) -> None:
    """If a running read retains max_database_version_bytes, later transactions and cursors do not end instead.

    Control: the same without the read.
    """
    run_version_limit(small_cluster, read_count, written_mib=20)


@pytest.mark.manual
def test_default_version_limit_beside_read(small_cluster: Cluster) -> None:
    """Later transactions and cursors do not end at the default limit either."""
    run_version_limit(small_cluster, read_count=1, written_mib=270)
