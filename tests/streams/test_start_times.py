"""A stream from a time has every later event, or fails."""

from collections.abc import Iterator

import pytest
from pymongo.errors import OperationFailure

from archives import FAST_UPLOADS
from harness import Cluster, Document, assert_promise, generate_name, require_condition, run_cluster, wait_until
from scenarios.stream_positions import open_and_read, read_available_events, summarize_events


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--archive", *FAST_UPLOADS]) as running_cluster:
        yield running_cluster


@pytest.mark.parametrize("is_created_last", [True, False], ids=["trigger", "control"])
def test_transaction_that_starts_recording_has_all_its_events(cluster: Cluster, is_created_last: bool) -> None:
    """A stream from the time of a read has every write of a later transaction, or fails with 286."""
    database = cluster.create_database()
    database.entries.insert_one({"_id": "old"})
    start_time = database.command("find", "entries")["operationTime"]
    with database.client.start_session() as session, session.start_transaction():
        if is_created_last:
            database.entries.insert_one({"_id": "first"}, session=session)
        options: Document = {"changeStreamPreAndPostImages": {"enabled": True}}
        database.create_collection("audit", session=session, check_exists=False, **options)
        if not is_created_last:
            database.entries.insert_one({"_id": "first"}, session=session)
        database.entries.insert_one({"_id": "second"}, session=session)
    events = summarize_events(open_and_read(database.entries, start_at_operation_time=start_time))
    assert_promise(events in (None, [("insert", "first"), ("insert", "second")]), f"the stream returned {events}")


@pytest.mark.parametrize("has_start_time", [True, False], ids=["trigger", "control"])
def test_stream_without_unread_events_is_invalidated_by_a_drop(cluster: Cluster, has_start_time: bool) -> None:
    """A stream that has read the whole history gets `drop`, `dropDatabase` and `invalidate`."""
    database = cluster.create_database()
    database.create_collection("entries", changeStreamRetentionSeconds=3600)
    database.entries.insert_one({"_id": 0})
    start_time = database.command("find", "entries")["operationTime"] if has_start_time else None
    with database.watch(max_await_time_ms=100, start_at_operation_time=start_time) as stream:
        require_condition(not read_available_events(stream), "no commit follows the start")
        database.client.drop_database(database.name)
        try:
            outcome: object = [event["operationType"] for event in read_available_events(stream)]
        except OperationFailure as error:
            outcome = error.code
    assert_promise(outcome == ["drop", "dropDatabase", "invalidate"], f"the stream ended with {outcome}")


def test_adoption_that_starts_recording_has_all_its_events(cluster: Cluster) -> None:
    """The schema's new version also declares a collection that precedes the one that records."""
    admin, schema_name = cluster.client.admin, generate_name("schema")
    admin.command("applySchema", schema_name, collections={"entries": {}})
    database = cluster.create_named_database(schema=schema_name)
    database.entries.insert_one({})
    start_time = database.command("find", "entries")["operationTime"]
    collections = {"entries": {}, "a": {}, "z": {"changeStreamRetentionSeconds": 3600}}
    admin.command("applySchema", schema_name, collections=collections)
    wait_until(lambda: "z" in database.list_collection_names(), "the database has adopted the schema")
    with database.watch(start_at_operation_time=start_time, show_expanded_events=True, max_await_time_ms=100) as stream:
        events = [(event["operationType"], event["ns"]["coll"]) for event in read_available_events(stream)]
    assert events == [("create", "a"), ("create", "z")]
