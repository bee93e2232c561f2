"""Transactions through unmodified PyMongo: routing between regions, and each isolation anomaly."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.client_session import ClientSession
from pymongo.errors import DuplicateKeyError, OperationFailure

from harness import REGIONS, Cluster, Database
from journal_writers import check_entries, write_entry

SessionPair = tuple[ClientSession, ClientSession]


@pytest.fixture
def sessions(database: Database) -> Iterator[SessionPair]:
    """Two sessions, each in a transaction whose snapshot is taken by its first statement."""
    database.habits.insert_many([{"_id": name, "active": True, "streak": 0} for name in ("run", "swim")])
    with database.client.start_session() as first, database.client.start_session() as second:
        first.start_transaction()
        second.start_transaction()
        yield first, second


def expect_conflict(session: ClientSession) -> None:
    with pytest.raises(OperationFailure) as failure:
        session.commit_transaction()
    assert failure.value.code == 112
    assert failure.value.has_error_label("TransientTransactionError")


def list_streaks(database: Database, session: ClientSession | None = None) -> list[int]:
    return [habit["streak"] for habit in database.habits.find(sort={"_id": 1}, session=session)]


@pytest.mark.parametrize("home_region", REGIONS)
def test_commit_through_every_front(cluster: Cluster, home_region: str) -> None:
    home_database = cluster.create_database(home_region)
    clients = [cluster.connect_client(region, front_index) for region in REGIONS for front_index in range(2)]
    for expected_number, client in enumerate(clients):
        assert write_entry(client[home_database.name])[0] == expected_number
        assert client.admin.command("describeDatabase", home_database.name)["region"] == home_region


def test_reject_lost_update(database: Database, sessions: SessionPair) -> None:
    for session in sessions:
        streak = database.habits.find({"_id": "run"}, session=session)[0]["streak"]
        database.habits.update_one({"_id": "run"}, {"$set": {"streak": streak + 1}}, session=session)
    sessions[0].commit_transaction()
    expect_conflict(sessions[1])
    assert list_streaks(database) == [1, 0]


def test_reject_write_skew(database: Database, sessions: SessionPair) -> None:
    for session, (read_id, written_id) in zip(sessions, [("run", "swim"), ("swim", "run")], strict=True):
        assert database.habits.find({"_id": read_id}, session=session)[0]["active"]
        database.habits.update_one({"_id": written_id}, {"$set": {"active": False}}, session=session)
    sessions[0].commit_transaction()
    expect_conflict(sessions[1])
    assert database.habits.distinct("_id", {"active": True}) == ["run"]


@pytest.mark.parametrize("has_index", [False, True])
def test_reject_phantom(database: Database, sessions: SessionPair, has_index: bool) -> None:
    database.checkins.insert_many([{"day": 1}, {"day": 30}])
    if has_index:
        database.checkins.create_index("day")
    week = {"day": {"$gte": 7, "$lt": 14}}
    for day, session in enumerate(sessions, start=8):
        assert database.checkins.count_documents(week, session=session) == 0
        database.checkins.insert_one({"day": day}, session=session)
    sessions[0].commit_transaction()
    expect_conflict(sessions[1])
    assert database.checkins.distinct("day", week) == [8]


def test_reject_concurrent_duplicate_of_unique_key(database: Database, sessions: SessionPair) -> None:
    database.checkins.create_index([("habit_id", 1), ("day", 1)], unique=True)
    for session in sessions:
        database.checkins.insert_one({"habit_id": "run", "day": 1}, session=session)
    sessions[0].commit_transaction()
    expect_conflict(sessions[1])
    with pytest.raises(DuplicateKeyError):
        database.checkins.insert_one({"habit_id": "run", "day": 1})


def test_hide_uncommitted_and_aborted_writes(database: Database, sessions: SessionPair) -> None:
    writer, reader = sessions
    database.habits.update_many({}, {"$set": {"streak": 5}}, session=writer)
    assert list_streaks(database, writer) == [5, 5]
    assert list_streaks(database, reader) == list_streaks(database) == [0, 0]
    writer.abort_transaction()
    assert list_streaks(database) == [0, 0]


def test_read_one_snapshot(database: Database, sessions: SessionPair) -> None:
    reader = sessions[0]
    assert database.habits.count_documents({"_id": "run"}, session=reader) == 1
    database.habits.update_one({"_id": "swim"}, {"$inc": {"streak": 1}})
    database.habits.delete_one({"_id": "run"})
    database.habits.insert_one({"_id": "walk", "streak": 9})
    assert list_streaks(database, reader) == [0, 0]
    reader.commit_transaction()
    assert list_streaks(database) == [1, 9]


def test_commit_disjoint_transactions(database: Database, sessions: SessionPair) -> None:
    for session, habit_id in zip(sessions, ["run", "swim"], strict=True):
        database.habits.find_one_and_update({"_id": habit_id}, {"$inc": {"streak": 1}}, session=session)
    for session in sessions:
        session.commit_transaction()
    assert list_streaks(database) == [1, 1]


@pytest.mark.parametrize("other_region", REGIONS[:2])
def test_reject_second_database(cluster: Cluster, database: Database, sessions: SessionPair, other_region: str) -> None:
    other_database = database.client[cluster.create_database(other_region).name]
    database.entries.insert_one({}, session=sessions[0])
    with pytest.raises(OperationFailure) as rejection:
        other_database.entries.insert_one({}, session=sessions[0])
    with pytest.raises(OperationFailure) as commit_failure:
        sessions[0].commit_transaction()
    assert (rejection.value.code, commit_failure.value.code) == (263, 251)
    assert database.entries.count_documents({}) == other_database.entries.count_documents({}) == 0


def test_serialize_concurrent_callbacks(database: Database) -> None:
    with ThreadPoolExecutor(16) as executor:
        acknowledged = list(executor.map(write_entry, [database] * 160))
    check_entries(database, acknowledged)
