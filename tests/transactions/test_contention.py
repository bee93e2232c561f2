"""Contended documents: repair, retry scheduling, and what errors and operators learn about conflicts."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.client_session import ClientSession
from pymongo.errors import OperationFailure

from harness import Database

WRITER_COUNT = 150


@pytest.fixture
def journal(database: Database) -> Database:
    database.profile.insert_one({"_id": "family", "members": ["ada", "bo"], "counter": 0})
    database.create_collection("entries")
    return database


def read_counter(journal: Database, session: ClientSession | None = None) -> int:
    return int(journal.profile.find({"_id": "family"}, session=session)[0]["counter"])


def append_entry(journal: Database, session: ClientSession) -> None:
    journal.entries.insert_one({}, session=session)
    journal.profile.update_one({"_id": "family"}, {"$inc": {"counter": 1}}, session=session)


def read_members_and_append(journal: Database, session: ClientSession) -> None:
    assert "ada" in journal.profile.find({"_id": "family"}, {"members": 1}, session=session)[0]["members"]
    append_entry(journal, session)


def rewrite_counter(journal: Database, session: ClientSession) -> None:
    update = {"$set": {"counter": read_counter(journal, session) + 1}}
    journal.profile.update_one({"_id": "family"}, update, session=session)


def open_transaction(journal: Database, run_statements: Callable[[Database, ClientSession], None]) -> ClientSession:
    session = journal.client.start_session()
    session.start_transaction()
    run_statements(journal, session)
    return session


@pytest.mark.parametrize("run_statements", [append_entry, read_members_and_append])
def test_commit_all_appends_from_one_snapshot(
    journal: Database, run_statements: Callable[[Database, ClientSession], None]
) -> None:
    sessions = [open_transaction(journal, run_statements) for _ in range(WRITER_COUNT)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(ClientSession.commit_transaction, sessions))
    assert read_counter(journal) == journal.entries.count_documents({}) == WRITER_COUNT


def test_abort_append_after_member_list_changes(journal: Database) -> None:
    session = open_transaction(journal, read_members_and_append)
    journal.profile.update_one({"_id": "family"}, {"$pull": {"members": "ada"}})
    with pytest.raises(OperationFailure) as failure:
        session.commit_transaction()
    assert failure.value.code == 112
    assert read_counter(journal) == journal.entries.count_documents({}) == 0


def test_report_conflict_to_client_and_operator(journal: Database) -> None:
    first, second = (open_transaction(journal, rewrite_counter) for _ in range(2))
    first.commit_transaction()
    with pytest.raises(OperationFailure, match='collection="profile" _id="family"'):
        second.commit_transaction()
    databases = journal.client.admin.command("listContendedDatabases")["databases"]
    assert [entry["conflictCount"] for entry in databases if entry["name"] == journal.name] == [1]


def test_stalled_retry_blocks_no_other_session(journal: Database) -> None:
    first, stalled = (open_transaction(journal, rewrite_counter) for _ in range(2))
    first.commit_transaction()
    with pytest.raises(OperationFailure, match="write conflict"):
        stalled.commit_transaction()
    # The retry receives the turn on the counter, and stays open while the other sessions read and commit.
    stalled.start_transaction()
    rewrite_counter(journal, stalled)
    for expected_counter in range(2, 12):
        open_transaction(journal, rewrite_counter).commit_transaction()
        assert read_counter(journal) == expected_counter
    with pytest.raises(OperationFailure, match="write conflict"):
        stalled.commit_transaction()
    assert read_counter(journal) == 11
