"""Checks a transaction that is open while another client's `dbStats` starts the stored statistics."""

import time

import pytest
from pymongo.client_session import ClientSession
from pymongo.database import Database

from harness import Cluster, Document, assert_promise, require_condition
from markers import with_trigger
from outcomes import capture_status

# Above 1,000 rows, `dbStats` starts the statistics.
DOCUMENT_COUNT = 3000
STATISTICS_DELAY_S = 3


@pytest.mark.slow
@with_trigger
def test_commit_after_get_more_beside_first_statistics(small_cluster: Cluster, is_triggered: bool) -> None:
    """No other client writes, so the transaction commits. The control reads in one batch."""
    database = small_cluster.create_named_database()
    database.entries.insert_many([{"_id": index} for index in range(DOCUMENT_COUNT)])
    with database.client.start_session() as session:
        session.start_transaction()
        list(database.entries.find({"_id": {"$lt": 10}}, batch_size=2 if is_triggered else 100, session=session))
        database.entries.insert_one({}, session=session)
        database.command("dbStats")
        time.sleep(STATISTICS_DELAY_S)
        status = capture_status(session.commit_transaction)
    assert_promise(status == "ok", f"{status=}")


def write_documents(database: Database[Document], session: ClientSession | None) -> None:
    entries = database.entries
    list(entries.find({"_id": {"$lt": 10}}, batch_size=2, session=session))
    entries.insert_many([{"_id": -index, "tags": [index, "new"]} for index in range(1, 6)], session=session)
    entries.delete_many({"_id": {"$in": [-1, 20, DOCUMENT_COUNT - 1]}}, session=session)
    entries.update_one({"_id": 30}, {"$set": {"tags": ["a" * 50], "body": "x" * 300}}, session=session)
    entries.update_one({"_id": 40}, {"$unset": {"tags": 1}}, session=session)


@pytest.mark.slow
def test_statistics_include_a_transaction_from_before_their_start(small_cluster: Cluster) -> None:
    """The stored totals of documents and index entries equal those of a scan after the same writes."""
    database, reference = map(small_cluster.create_named_database, ["user_a", "user_b"])
    for target in (database, reference):
        target.entries.create_index("tags")
        target.entries.insert_many([{"_id": index, "tags": [index, "old"]} for index in range(DOCUMENT_COUNT)])
    write_documents(reference, None)
    with database.client.start_session() as session:
        session.start_transaction()
        write_documents(database, session)
        database.command("dbStats")
        time.sleep(STATISTICS_DELAY_S)
        session.commit_transaction()
    actual, expected = (target.command("collStats", "entries") for target in (database, reference))
    assert expected["count"] == DOCUMENT_COUNT + 2
    for field in ("count", "size", "indexSizes"):
        assert actual[field] == expected[field], field


@pytest.mark.slow
@pytest.mark.known_issue("The start of the statistics aborts a transaction with over 256 KiB of writes")
@pytest.mark.parametrize("body_bytes", [400_000, 1000], ids=["trigger", "control"])
def test_commit_of_large_writes_beside_first_statistics(small_cluster: Cluster, body_bytes: int) -> None:
    """No other client writes, so the transaction commits."""
    database = small_cluster.create_named_database()
    database.entries.insert_many([{"_id": index} for index in range(DOCUMENT_COUNT)])
    with database.client.start_session() as session:
        session.start_transaction()
        database.entries.insert_one({"body": bytes(body_bytes)}, session=session)
        database.command("dbStats")
        time.sleep(STATISTICS_DELAY_S)
        status = capture_status(session.commit_transaction)
    require_condition(status == "ok" or getattr(status, "code", None) == 112, f"the only error is 112, but {status=}")
    assert_promise(status == "ok", f"{status=}")
