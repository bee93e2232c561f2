"""Checks the commits, transactions and TTL of a database beside long reads of another client."""

import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from pymongo.database import Database

from faults.harness import Cluster, Verdict, capture_status, define_case, get_time, is_refusal, require_condition

# Takes several milliseconds per document, and matches none.
SLOW_FILTER = {"$expr": {"$lt": [{"$sum": {"$range": [0, {"$add": [100_000, "$value"]}]}}, 0]}}
SMALL_VERSION_LIMIT = ("--set", "limits.max_database_version_bytes=16777216")


def create_report_database(cluster: Cluster, **options: str) -> Database:
    database = cluster.create_database(**options)
    database.samples.insert_many([{"value": index} for index in range(60_000)])
    return database


def start_long_reads(cluster: Cluster, read_count: int, timeout_s: int) -> list[Future]:
    """Start queries of a user with only the `read` role. Each runs until `timeout_s`."""
    database = cluster.create_user("reporter", "read", "user_a").user_a
    executor = cluster.cleanup.enter_context(ThreadPoolExecutor(2))
    command = {"find": "samples", "filter": SLOW_FILTER, "maxTimeMS": timeout_s * 1000}
    reads = [executor.submit(capture_status, database.command, command) for _ in range(read_count)]
    time.sleep(0.5)
    require_condition(not any(read.done() for read in reads), "the long reads are running")
    return reads


def run_large_commit(cluster: Cluster, read_count: int) -> Verdict:
    database = create_report_database(cluster)
    session = cluster.cleanup.enter_context(cluster.client.start_session())
    session.start_transaction()
    database.photos.insert_one({"body": bytes(1_200_000)}, session=session)
    start_long_reads(cluster, read_count, 6)
    start_time = time.monotonic()
    status, duration_s = capture_status(session.commit_transaction), time.monotonic() - start_time
    return status == "ok" and duration_s < 3, f"the commit gives {status} after {duration_s:.2f} s"


@pytest.mark.slow
@define_case()
def check_large_commit_beside_reads(cluster: Cluster) -> Verdict:
    """The commit of a transaction of 1.2 MB does not wait for two long reads."""
    return run_large_commit(cluster, read_count=2)


@pytest.mark.slow
@define_case()
def check_large_commit_beside_reads_control(cluster: Cluster) -> Verdict:
    """The same for one long read."""
    return run_large_commit(cluster, read_count=1)


def run_expiry(cluster: Cluster, read_count: int) -> Verdict:
    tokens = create_report_database(cluster).tokens
    tokens.create_index("expires_at", expireAfterSeconds=0)
    expiry_time = get_time(2)
    tokens.insert_many([{"expires_at": expiry_time} for _ in range(2000)])
    tokens.insert_one({"_id": "last", "expires_at": get_time(3)})
    start_long_reads(cluster, read_count, 9)
    time.sleep(6.5)
    token = tokens.find_one({"_id": "last"})
    return token is None, f"4 s after its expiry, a query by _id gives {token}"


@pytest.mark.slow
@define_case()
def check_expiry_beside_reads(cluster: Cluster) -> Verdict:
    """Expired documents disappear while two long reads of another collection run."""
    return run_expiry(cluster, read_count=2)


@pytest.mark.slow
@define_case()
def check_expiry_beside_reads_control(cluster: Cluster) -> Verdict:
    """The same for one long read."""
    return run_expiry(cluster, read_count=1)


def run_adoption(cluster: Cluster, read_count: int) -> Verdict:
    admin = cluster.client.admin
    admin.command("applySchema", "journal", collections={"accounts": {}})
    accounts = create_report_database(cluster, schema="journal").accounts
    accounts.insert_many([{"email": f"user{index}@example.com"} for index in range(2000)])
    start_long_reads(cluster, read_count, 7)
    definition = {
        "validator": {"email": {"$type": "string"}},
        "indexes": [{"key": {"email": 1}, "name": "email_1", "unique": True}],
    }
    admin.command("applySchema", "journal", collections={"accounts": definition})
    accounts.find_one()
    time.sleep(3)
    status = capture_status(accounts.insert_one, {"email": 0})
    return is_refusal(status, "validation"), f"over 3 s after applySchema, a violating insert gives {status}"


@pytest.mark.slow
@define_case()
def check_validator_beside_reads(cluster: Cluster) -> Verdict:
    """A version that adds a validator and a small index applies while two long reads of another collection run."""
    return run_adoption(cluster, read_count=2)


@pytest.mark.slow
@define_case()
def check_validator_beside_reads_control(cluster: Cluster) -> Verdict:
    """The same for one long read."""
    return run_adoption(cluster, read_count=1)


def run_short_transaction(database: Database) -> None:
    with database.client.start_session() as session, session.start_transaction():
        database.entries.insert_one({}, session=session)
        time.sleep(0.02)


def run_version_limit(cluster: Cluster, read_count: int, written_mib: int) -> Verdict:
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
    return (
        not failures and cursor_status == "ok",
        f"{len(failures)} of 50 new transactions failed {failures[:1]}; {cursor_status=} {read_statuses=}",
    )


@pytest.mark.slow
@define_case(cluster_arguments=SMALL_VERSION_LIMIT)
def check_version_limit_beside_read(cluster: Cluster) -> Verdict:
    """If a running read retains max_database_version_bytes, later transactions and cursors do not end instead."""
    return run_version_limit(cluster, read_count=1, written_mib=20)


@pytest.mark.slow
@define_case(cluster_arguments=SMALL_VERSION_LIMIT)
def check_version_limit_beside_read_control(cluster: Cluster) -> Verdict:
    """The same without the read."""
    return run_version_limit(cluster, read_count=0, written_mib=20)


@pytest.mark.manual
@define_case()
def check_default_version_limit_beside_read(cluster: Cluster) -> Verdict:
    """Later transactions and cursors do not end at the default limit either."""
    return run_version_limit(cluster, read_count=1, written_mib=270)
