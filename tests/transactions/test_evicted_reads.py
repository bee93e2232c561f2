"""Commits, expiry and the version limit beside long statements. See docs/internals/testing.md."""

import re
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import pytest
from pymongo.cursor import Cursor

from documents import get_time
from harness import Cluster, Database, Document, require_condition
from outcomes import Failure, capture_status

SMALL_POOL = ("--set", "runtime.query_threads=2")
# The reads of nine databases, so that each of three stores leads some.
OTHER_READ_COUNT = 18
VERSION_LIMIT_MIB = 16
VERSION_LIMIT = ("--set", f"limits.max_database_version_bytes={VERSION_LIMIT_MIB << 20}")
STATEMENT_TIMEOUT_MS = 12_000
RANGE_SUM = {"$reduce": {"input": {"$range": [0, "$count"]}, "initialValue": 0, "in": {"$add": ["$$value", "$$this"]}}}
SLOW_FILTER = {"$expr": {"$lt": [RANGE_SUM, 0]}}
SLOW_READ = {"find": "entries", "filter": SLOW_FILTER}
SLOW_WRITE = {"delete": "entries", "deletes": [{"q": SLOW_FILTER, "limit": 0}]}


def create_slow_database(cluster: Cluster, name: str = "user_a") -> Database:
    database = cluster.create_named_database(name)
    database.entries.insert_many([{"count": 50_000} for _ in range(10_000)])
    return database


def start_function(cluster: Cluster, function: Callable[..., Any], *arguments: Any, **options: Any) -> Future[Any]:
    executor = ThreadPoolExecutor(1)
    cluster.cleanup.callback(executor.shutdown, wait=False)
    return executor.submit(capture_status, function, *arguments, **options)


def start_statement(
    cluster: Cluster, database: Database, command: dict[str, Any], timeout_ms: int = STATEMENT_TIMEOUT_MS
) -> Future[Any]:
    return start_function(cluster, database.command, dict(command), maxTimeMS=timeout_ms)


def measure_commit_and_expiry(cluster: Cluster, own_read_count: int, other_read_count: int) -> None:
    database = create_slow_database(cluster)
    others = [create_slow_database(cluster, f"other_{index}") for index in range(other_read_count // 2)]
    database.tokens.create_index("until", expireAfterSeconds=0)
    database.tokens.insert_many([{"_id": index, "until": get_time(3)} for index in range(2000)])
    with cluster.client.start_session() as session:
        session.start_transaction()
        database.files.insert_one({"body": bytes(1_200_000)}, session=session)
        reads = [start_statement(cluster, owner, SLOW_READ) for owner in [database] * own_read_count + others * 2]
        time.sleep(1.5)
        commit = start_function(cluster, session.commit_transaction)
        time.sleep(6)
        is_committed, token = commit.done(), database.tokens.find_one({"_id": 1999})
        require_condition(not any(read.done() for read in reads), "the reads still run")
        status = commit.result()
    actual = f"commit finished within 6 s: {is_committed} ({status}); visible 4 s after its expiry: {token is not None}"
    assert is_committed and status == "ok" and token is None, actual


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_POOL)
@pytest.mark.parametrize("own_read_count", [1, 0], ids=["trigger", "control"])
def test_commit_and_expiry_in_full_pool(small_cluster: Cluster, own_read_count: int) -> None:
    """A large commit and a TTL do not wait for their database's one long read while others fill the query pool.

    Control: without a long read of their database, they do not wait.
    """
    measure_commit_and_expiry(small_cluster, own_read_count, OTHER_READ_COUNT)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_POOL)
def test_commit_and_expiry_beside_two_reads(small_cluster: Cluster) -> None:
    """They do not wait for two long reads of their database in a full query pool."""
    measure_commit_and_expiry(small_cluster, 2, OTHER_READ_COUNT)


def read_version_mib(cluster: Cluster) -> int:
    total_bytes = 0.0
    for node in cluster.list_nodes():
        with urllib.request.urlopen(node.metrics_url) as response:
            values = re.findall(r"^hearthdb_old_version_bytes\S* (\S+)", response.read().decode(), re.MULTILINE)
        total_bytes += sum(map(float, values))
    return int(total_bytes) >> 20


def open_versioned_cursors(database: Database, cursor_count: int) -> list[Cursor[Document]]:
    """Return cursors that each retain a different version of one document of 500 kB."""
    cursors = []
    for index in range(cursor_count):
        database.files.replace_one({"_id": 0}, {"index": index, "body": bytes(500_000)}, upsert=True)
        cursors.append(database.entries.find(batch_size=2))
        next(cursors[-1])
    return cursors


def measure_cursor_versions(cluster: Cluster, command: dict[str, Any] | None) -> None:
    database = create_slow_database(cluster)
    statement = start_statement(cluster, database, command) if command else None
    time.sleep(1)
    _cursors = open_versioned_cursors(database, 200)
    time.sleep(2.5)
    version_mib = read_version_mib(cluster)
    actual = f"old versions: {version_mib} MiB; statement: {statement and statement.result()}"
    assert version_mib <= 2 * VERSION_LIMIT_MIB, f"{actual}; peak RSS: {cluster.memory_cap.peak_rss_mib} MiB"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=VERSION_LIMIT)
@pytest.mark.parametrize("command", [SLOW_WRITE, None], ids=["trigger", "control"])
def test_cursor_versions_beside_slow_write(small_cluster: Cluster, command: dict[str, Any] | None) -> None:
    """Cursors that open during a slow write retain no more than max_database_version_bytes.

    Control: without a slow statement, cursors retain no more than max_database_version_bytes.
    """
    measure_cursor_versions(small_cluster, command)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=VERSION_LIMIT)
def test_cursor_versions_beside_slow_read(small_cluster: Cluster) -> None:
    """Cursors that open during a slow read retain no more than max_database_version_bytes."""
    measure_cursor_versions(small_cluster, SLOW_READ)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=VERSION_LIMIT)
def test_evicted_statement_writes_nothing(small_cluster: Cluster) -> None:
    """A transaction whose first or later statement ends at the version limit cannot commit, and writes nothing."""
    database, codes = create_slow_database(small_cluster), []
    updates = [{"q": query, "u": {"$set": {"is_changed": True}}} for query in ({}, SLOW_FILTER)]
    for is_first_statement in (True, False):
        with small_cluster.client.start_session() as session:
            session.start_transaction()
            if not is_first_statement:
                database.entries.insert_one({"count": 0, "is_changed": True}, session=session)
            statement = start_function(
                small_cluster, database.command, "update", "entries", updates=updates, session=session
            )
            time.sleep(0.5)
            for _ in range(3 * VERSION_LIMIT_MIB):
                database.files.insert_one({"body": bytes(500_000)})
            statuses = [statement.result(), capture_status(session.commit_transaction)]
            codes += [status.code if isinstance(status, Failure) else status for status in statuses]
    changed_count = database.entries.count_documents({"is_changed": True})
    assert codes == [251] * 4 and changed_count == 0, f"{codes=}, {changed_count=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--stores", "1"))
@pytest.mark.parametrize("has_slow_write", [True, False], ids=["trigger", "control"])
def test_other_cursor_beside_slow_write(small_cluster: Cluster, has_slow_write: bool) -> None:
    """A cursor that retains 210 MiB survives the cursors and the slow write of one other database.

    Control: it survives the same cursors without the slow write.
    """
    database, other = create_slow_database(small_cluster), create_slow_database(small_cluster, "other")
    cursor = other.entries.find(batch_size=1000)
    next(cursor)
    for _ in range(440):
        other.files.insert_one({"body": bytes(500_000)})
    writes = [start_statement(small_cluster, database, SLOW_WRITE, 20_000)] if has_slow_write else []
    time.sleep(1)
    _cursors = open_versioned_cursors(database, 1000)
    time.sleep(2.5)
    status = capture_status(list, cursor)
    actual = (
        f"cursor: {status}; writes: {[write.result() for write in writes]}; "
        f"peak RSS: {small_cluster.memory_cap.peak_rss_mib} MiB"
    )
    assert status == "ok", actual
