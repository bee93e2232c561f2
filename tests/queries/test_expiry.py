"""Expiry, timestamps and the size limit, through a stock driver."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from bson import Timestamp
from pymongo import ReturnDocument, UpdateOne
from pymongo.client_session import ClientSession
from pymongo.errors import OperationFailure

from harness import Cluster, Database, run_cluster, wait_until

SET_TIMESTAMP = {"$currentDate": {"revision": {"$type": "timestamp"}}}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--set", "limits.max_database_bytes=4000000"]) as running_cluster:
        yield running_cluster


def test_expiry_conflicts_with_a_transaction_that_read_the_document(database: Database) -> None:
    database.seats.create_index("until", expireAfterSeconds=0)
    database.seats.insert_one({"_id": 1})
    with database.client.start_session() as session:
        database.seats.update_one({}, {"$set": {"until": datetime.now(UTC) + timedelta(seconds=3)}})
        session.start_transaction()
        assert database.seats.update_one({}, {"$unset": {"until": ""}}, session=session).modified_count == 1
        wait_until(lambda: database.seats.find_one() is None, "the seat expires")
        with pytest.raises(OperationFailure, match="write conflict"):
            session.commit_transaction()
    assert database.seats.find_one() is None


def test_full_database_shrinks_by_update_and_by_expiry(database: Database) -> None:
    database.photos.create_index("until", expireAfterSeconds=0)
    database.photos.insert_many({"_id": index, "image": bytes(399_000)} for index in range(10))
    with pytest.raises(OperationFailure, match="max_database_bytes=4000000"):
        database.photos.insert_one({"image": bytes(399_000)})
    for _ in range(20):
        with database.client.start_session() as session:
            assert database.photos.find_one_and_update({"_id": 0}, {"$inc": {"view_count": 1}}, session=session)
    database.photos.update_one({"_id": 0}, {"$unset": {"image": ""}})
    database.photos.insert_one({"image": bytes(399_000)})
    database.photos.update_many({}, {"$currentDate": {"until": True}})
    database.photos.insert_one({"image": bytes(3_900_000)})
    assert database.photos.count_documents({}) == 1


def test_timestamps_are_unique_and_follow_the_commit_order(database: Database) -> None:
    database.notes.bulk_write([UpdateOne({"_id": index}, SET_TIMESTAMP, upsert=True) for index in range(4)])
    database.notes.update_many({}, SET_TIMESTAMP)
    database.notes.insert_one({"_id": 4, "revision": Timestamp(0, 0)})
    revisions = [note["revision"] for note in database.notes.find()]
    assert revisions == sorted(set(revisions))

    def write_note(note_id: int) -> None:
        def record_timestamp(session: ClientSession) -> None:
            database.log.update_one({"_id": note_id}, SET_TIMESTAMP, upsert=True, session=session)
            counter = database.counters.find_one_and_update(
                {}, {"$inc": {"count": 1}}, upsert=True, return_document=ReturnDocument.AFTER, session=session
            )
            assert counter is not None
            database.log.update_one({"_id": note_id}, {"$set": {"position": counter["count"]}}, session=session)

        with database.client.start_session() as session:
            session.with_transaction(record_timestamp)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_note, range(40)))
    assert [entry["position"] for entry in database.log.find().sort("revision")] == list(range(1, 41))
