# mypy: disable-error-code="no-any-return"
"""Checks transactions on staged databases, and indexes across schema versions."""

import time
from typing import Any

import pytest

from documents import get_time
from harness import Cluster, require_condition
from outcomes import Failure, capture_status, is_rejection

HOUR_S = 3600
YEAR_S = 365 * 86_400
EVENT_COUNT = 100
# The events reach the age of HOUR_S this long after their insertion.
EXPIRY_DELAY_S = 2
# With these, the index build must outlast EXPIRY_DELAY_S by 1 s.
READING_COUNT = 200_000
READING_INDEX_COUNT = 30


def apply_indexes(cluster: Cluster, **indexes_by_collection: list[dict[str, Any]]) -> int:
    """Apply the schema `app` with these indexes, and return its version."""
    collections = {name: {"indexes": indexes} for name, indexes in indexes_by_collection.items()}
    return cluster.client.admin.command("applySchema", "app", collections=collections)["version"]


@pytest.mark.slow
@pytest.mark.parametrize("is_open_at_switch", [True, False], ids=["trigger", "control"])
def test_staged_transaction_after_switch(small_cluster: Cluster, is_open_at_switch: bool) -> None:
    """11 s after commitStagedDatabase, a transaction of the role restore on the staged name cannot change live data.

    Control: the same transactions are part of the restored database if they commit before commitStagedDatabase.
    """
    restorer, entries = small_cluster.create_user("restorer", "restore", "admin"), small_cluster.client.user_a.entries
    staged_name = restorer.admin.command("stageDatabase", "user_a", region="us-east")["stagedName"]
    staged_entries = restorer[staged_name].entries
    staged_entries.insert_one({"_id": "restored"})
    with restorer.start_session() as insert_session, restorer.start_session() as delete_session:
        insert_session.start_transaction()
        staged_entries.insert_one({"_id": "inserted"}, session=insert_session)
        delete_session.start_transaction()
        staged_entries.find_one({"_id": "restored"}, session=delete_session)

        def delete_and_commit() -> None:
            staged_entries.delete_one({"_id": "restored"}, session=delete_session)
            delete_session.commit_transaction()

        def finish_transactions() -> list[str | Failure]:
            return [capture_status(insert_session.commit_transaction), capture_status(delete_and_commit)]

        statuses = [] if is_open_at_switch else finish_transactions()
        switch_status = capture_status(restorer.admin.command, "commitStagedDatabase", staged_name)
        if is_open_at_switch and is_rejection(switch_status):
            print(f"commitStagedDatabase: {switch_status}")
            return
        require_condition(switch_status == "ok", f"the switch succeeds, but switch_status={switch_status}")
        entries.insert_one({"_id": "live"})
        # Exceeds the 10 s within which a change of access reaches every front.
        time.sleep(11)
        require_condition(is_rejection(capture_status(restorer.user_a.entries.find_one)), "restorer cannot read user_a")
        statuses = statuses or finish_transactions()
    ids = sorted(entries.distinct("_id"))
    expected = (0, ["live", "restored"]) if is_open_at_switch else (2, ["inserted", "live"])
    actual = f"commit of an earlier insert: {statuses[0]}; delete and commit: {statuses[1]}; user_a has {ids}"
    assert (statuses.count("ok"), ids) == expected, actual


def build_ttl_index(ttl_s: int) -> dict[str, Any]:
    return {"key": {"at": 1}, "name": "expiry", "expireAfterSeconds": ttl_s}


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--stores", "1"))
@pytest.mark.parametrize("new_index_count", [READING_INDEX_COUNT, 0], ids=["trigger", "control"])
def test_longer_ttl_during_index_build(small_cluster: Cluster, new_index_count: int) -> None:
    """A database in use deletes nothing by the old TTL while the version that raises it builds other indexes.

    Control: a database in use deletes nothing by the old TTL if the version that raises it adds no index.
    """
    apply_indexes(small_cluster, events=[build_ttl_index(HOUR_S)], readings=[])
    database = small_cluster.create_named_database(schema="app")
    for start in range(0, READING_COUNT, 20_000):
        numbers = range(start, start + 20_000)
        database.readings.insert_many({"_id": number, "value": number * 7919 % READING_COUNT} for number in numbers)
    new_indexes = [
        {"key": {"value": 1, f"field_{index}": 1}, "name": f"by_{index}"} for index in range(new_index_count)
    ]
    expiry_time = time.monotonic() + EXPIRY_DELAY_S
    database.events.insert_many([{"at": get_time(EXPIRY_DELAY_S - HOUR_S)} for _ in range(EVENT_COUNT)])
    version = apply_indexes(small_cluster, events=[build_ttl_index(YEAR_S)], readings=new_indexes)
    margin_s = expiry_time - time.monotonic()
    require_condition(margin_s > 1, f"applySchema returns 1 s before the old expiry, but margin_s={margin_s:.1f}")
    adoption_delay_s = None
    while adoption_delay_s is None or time.monotonic() < expiry_time + 3:
        database.events.find_one()
        description = small_cluster.client.admin.command("describeDatabase", database.name)
        if adoption_delay_s is None and description["schemaVersion"] == version:
            adoption_delay_s = time.monotonic() - expiry_time
        require_condition(time.monotonic() < expiry_time + 180, f"the adoption ends, but description={description}")
        time.sleep(0.1)
    event_count = database.events.count_documents({})
    if new_indexes and event_count == EVENT_COUNT:
        require_condition(adoption_delay_s > 1, "the index build outlasts the old expiry by 1 s; raise READING_COUNT")
    actual = f"relative to the old expiry, applySchema returned at -{margin_s:.1f} s and the adoption ended at"
    assert event_count == EVENT_COUNT, (
        f"{actual} {adoption_delay_s:+.1f} s; {event_count} of {EVENT_COUNT} events remain"
    )


@pytest.mark.slow
@pytest.mark.parametrize("is_schema_first", [True, False], ids=["trigger", "control"])
def test_created_index_after_schema_removal(small_cluster: Cluster, is_schema_first: bool) -> None:
    """A unique index that createIndexes acknowledged after the schema declared it survives a version without it.

    Control: a unique index that createIndexes acknowledged before the schema declared it survives a version without it.
    """
    index = {"key": {"email": 1}, "name": "email_1", "unique": True}
    apply_indexes(small_cluster, contacts=[index] if is_schema_first else [])
    contacts = small_cluster.create_named_database(schema="app").contacts
    status = capture_status(contacts.create_index, "email", unique=True)
    if is_schema_first and is_rejection(status):
        print(f"createIndexes: {status}")
        return
    require_condition(status == "ok", f"createIndexes succeeds, but status={status}")
    apply_indexes(small_cluster, contacts=[index])
    contacts.insert_one({"email": "ada@example.com"})
    apply_indexes(small_cluster, contacts=[])
    status = capture_status(contacts.insert_one, {"email": "ada@example.com"})
    document_count = contacts.count_documents({})
    actual = (
        f"duplicate insert: {status}; document_count={document_count}; indexes={list(contacts.index_information())}"
    )
    assert is_rejection(status) and document_count == 1, actual
