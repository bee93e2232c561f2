"""Open snapshots retain bounded memory, and are reclaimed when they are abandoned or reach a limit."""

from collections.abc import Iterator

import pytest
from pymongo.client_session import ClientSession
from pymongo.errors import CursorNotFound, OperationFailure

from harness import Cluster, Database, run_cluster, wait_until

DOCUMENT_BYTES = 100_000
DOCUMENT_COUNT = 40


@pytest.fixture
def limited_cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """A one-region cluster with the `[limits]` settings in the test's indirect parameter."""
    with run_cluster(["us-east"], [f"--set=limits.{setting}" for setting in getattr(request, "param", [])]) as cluster:
        yield cluster


def write_revision(database: Database, revision: int, document_count: int = DOCUMENT_COUNT) -> None:
    for entry_id in range(document_count):
        database.entries.replace_one(
            {"_id": entry_id}, {"revision": revision, "text": "x" * DOCUMENT_BYTES}, upsert=True
        )


def read_revisions(database: Database, session: ClientSession) -> list[int]:
    return database.entries.distinct("revision", session=session)


def open_snapshot(database: Database) -> ClientSession:
    session = database.client.start_session()
    session.start_transaction()
    database.profile.find_one(session=session)
    return session


def expect_retryable_abort(database: Database, session: ClientSession) -> None:
    with pytest.raises(OperationFailure) as failure:
        read_revisions(database, session)
    assert failure.value.code == 251
    assert failure.value.has_error_label("TransientTransactionError")


def wait_for_metric(cluster: Cluster, metric: str, minimum: float, maximum: float) -> None:
    description = f"{metric} is between {minimum} and {maximum}"
    wait_until(lambda: minimum <= cluster.sum_metric(metric, "store") <= maximum, description, timeout_s=30)


def test_retain_one_version_per_key_of_own_database(limited_cluster: Cluster) -> None:
    database, other_database = (limited_cluster.create_database() for _ in range(2))
    write_revision(database, 0, document_count=5)
    session = open_snapshot(database)
    for revision in range(1, 11):
        write_revision(database, revision, document_count=5)
        write_revision(other_database, revision, document_count=5)
    wait_for_metric(limited_cluster, "hearthdb_old_version_bytes", 5 * DOCUMENT_BYTES, 6 * DOCUMENT_BYTES)
    assert read_revisions(database, session) == [0]
    session.commit_transaction()
    wait_for_metric(limited_cluster, "hearthdb_old_version_bytes", 0, 0)


@pytest.mark.parametrize(
    "limited_cluster",
    [["max_database_version_bytes=2000000"], ["max_worker_transaction_bytes=3500000"]],
    ids=["database", "worker"],
    indirect=True,
)
def test_abort_old_snapshot_at_memory_limit(limited_cluster: Cluster) -> None:
    database = limited_cluster.create_database()
    write_revision(database, 0)
    old_session = open_snapshot(database)
    write_revision(database, 1)
    wait_for_metric(limited_cluster, "hearthdb_expired_snapshots_total", 1, 1)
    expect_retryable_abort(database, old_session)
    assert read_revisions(database, open_snapshot(database)) == [1]


@pytest.mark.parametrize(
    "limited_cluster", [["max_transaction_duration_ms=1000", "cursor_idle_timeout_ms=1000"]], indirect=True
)
def test_reclaim_abandoned_transaction_and_cursor(limited_cluster: Cluster) -> None:
    database = limited_cluster.create_database()
    write_revision(database, 0, document_count=3)
    cursor = database.entries.find(batch_size=2)
    next(cursor)
    session = open_snapshot(database)
    write_revision(database, 1, document_count=3)
    wait_for_metric(limited_cluster, "hearthdb_expired_snapshots_total", 1, 1)
    for gauge in ("open_transactions", "open_cursors", "old_version_bytes", "transaction_bytes"):
        wait_for_metric(limited_cluster, f"hearthdb_{gauge}", 0, 0)
    expect_retryable_abort(database, session)
    with pytest.raises(CursorNotFound):
        list(cursor)
