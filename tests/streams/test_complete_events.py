"""A stream whose history is complete returns every event whole."""

import time
from collections.abc import Iterator
from typing import Any

import bson
import pytest
from pymongo.errors import OperationFailure

from archives import FAST_UPLOADS
from harness import Cluster, Document, assert_promise, require_condition, run_cluster
from scenarios.stream_positions import open_and_read, read_available_events, summarize_events

MAX_DOCUMENT_BYTES = 16 << 20


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--archive", *FAST_UPLOADS]) as running_cluster:
        yield running_cluster


@pytest.mark.slow
@pytest.mark.parametrize("has_later_write", [True, False], ids=["trigger", "control"])
def test_fragments_of_a_split_event_form_the_event(cluster: Cluster, has_later_write: bool) -> None:
    """The fragments of an event have one total and all its fields, also if the document changes between batches."""
    database = cluster.create_database()
    database.create_collection("entries", changeStreamPreAndPostImages={"enabled": True})
    database.entries.insert_one({"_id": 1, "text": "a" * 9_000_000})
    options: Document = {"full_document": "updateLookup", "full_document_before_change": "required"}
    with database.entries.watch([{"$changeStreamSplitLargeEvent": {}}], max_await_time_ms=100, **options) as stream:
        database.entries.update_one({"_id": 1}, {"$set": {"text": "b" * 9_000_000}})
        fragments = [stream.next()]
        if has_later_write:
            database.entries.delete_one({"_id": 1})
        fragments += [event for event in read_available_events(stream) if event.get("operationType") != "delete"]
    numbers = [(fragment["splitEvent"]["fragment"], fragment["splitEvent"]["of"]) for fragment in fragments]
    field_names = {name for fragment in fragments for name in fragment}
    assert_promise(
        numbers == [(index + 1, len(numbers)) for index in range(len(numbers))] and "updateDescription" in field_names,
        f"the update has the fragments {numbers}, with the fields {sorted(field_names)}",
    )


def drop_and_get_invalidate_token(database: Any) -> Document:
    with database.watch(max_await_time_ms=100) as stream:
        database.client.drop_database(database.name)
        events = read_available_events(stream)
    require_condition(events[-1]["operationType"] == "invalidate", "the stream ends with invalidate")
    return dict(events[-1]["_id"])


@pytest.mark.slow
@pytest.mark.parametrize("has_second_drop", [True, False], ids=["trigger", "control"])
def test_start_after_invalidate_skips_no_database(cluster: Cluster, has_second_drop: bool) -> None:
    """`startAfter` an `invalidate` continues in the next database of the name, or fails with 286."""
    database = cluster.create_database()
    token, inserted_ids = drop_and_get_invalidate_token(database), []
    for index in range(2 if has_second_drop else 1):
        if index > 0:
            database.client.drop_database(database.name)
        cluster.create_named_database(database.name)
        database.create_collection("entries", changeStreamRetentionSeconds=3600)
        inserted_ids.append(database.entries.insert_one({"_id": index}).inserted_id)
    events = summarize_events(open_and_read(database, start_after=token))
    assert_promise(events is None or ("insert", 0) in events, f"inserted {inserted_ids}, but the stream has {events}")


@pytest.mark.slow
@pytest.mark.parametrize("is_deleted", [True, False], ids=["trigger", "control"])
def test_start_after_invalidate_skips_no_unrecorded_write(cluster: Cluster, is_deleted: bool) -> None:
    """`startAfter` an `invalidate` fails with 286 if the next database had a document before it began to record."""
    database = cluster.create_database()
    token = drop_and_get_invalidate_token(database)
    cluster.create_named_database(database.name)
    database.outbox.insert_one({"_id": 0})
    if is_deleted:
        database.outbox.delete_one({"_id": 0})
    events = summarize_events(open_and_read(database, start_after=token))
    assert_promise(events is None or ("insert", 0) in events, f"the stream opened and returned {events}")


@pytest.mark.slow
@pytest.mark.parametrize("has_maximum_size", [True, False], ids=["trigger", "control"])
def test_largest_document_has_an_event(cluster: Cluster, has_maximum_size: bool) -> None:
    """With `$changeStreamSplitLargeEvent`, the feed continues past the insert of any valid document."""
    database, later_database = cluster.create_database(), cluster.create_database()
    overhead_bytes = len(bson.encode({"_id": "large", "text": ""}))
    text = "x" * (MAX_DOCUMENT_BYTES - overhead_bytes - (0 if has_maximum_size else 1000))
    with database.client.watch([{"$changeStreamSplitLargeEvent": {}}], max_await_time_ms=300) as stream:
        database.entries.insert_one({"_id": "large", "text": text})
        later_database.entries.insert_one({"_id": "later"})
        try:
            outcome: object = {event.get("fullDocument", {}).get("_id") for event in read_available_events(stream)}
        except OperationFailure as error:
            outcome = error.details and (error.code, error.details["errmsg"])
    assert_promise(isinstance(outcome, set) and outcome >= {"large", "later"}, f"the stream ended with {outcome}")


@pytest.mark.slow
@pytest.mark.parametrize("has_excluded_update", [True, False], ids=["trigger", "control"])
def test_required_images_ignore_excluded_events(cluster: Cluster, has_excluded_update: bool) -> None:
    """As in MongoDB 7.0, `required` does not apply to the events that a `$match` on the namespace excludes."""
    database = cluster.create_database()
    database.create_collection("entries", changeStreamPreAndPostImages={"enabled": True})
    for collection in (database.entries, database.settings):
        collection.insert_one({"_id": 1})
    pipeline = [{"$match": {"ns.coll": "entries"}}]
    with database.watch(pipeline, full_document_before_change="required", max_await_time_ms=100) as stream:
        if has_excluded_update:
            database.settings.update_one({}, {"$set": {"theme": "dark"}})
        database.entries.update_one({}, {"$set": {"mood": 3}})
        try:
            outcome: object = summarize_events(read_available_events(stream))
        except OperationFailure as error:
            outcome = error.details and (error.code, error.details["errmsg"])
    assert_promise(outcome == [("update", 1)], f"the stream ended with {outcome}")


@pytest.mark.slow
@pytest.mark.parametrize("has_backlog", [True, False], ids=["trigger", "control"])
def test_slow_pipeline_passes_a_backlog(cluster: Cluster, has_backlog: bool) -> None:
    """A stream whose pipeline takes about 3 ms per event passes 4,000 excluded events of one `insertMany`."""
    entries = cluster.create_database().entries

    def build_pipeline(element_count: int) -> list[Document]:
        total = {"$sum": {"$map": {"input": {"$range": [0, element_count]}, "in": {"$add": ["$$this", "$value"]}}}}
        return [{"$set": {"value": "$fullDocument.value"}}, {"$match": {"$expr": {"$lt": [total, 0]}}}]

    # The calibration makes the time per event independent of the machine.
    entries.insert_many({"fullDocument": {"value": 1}} for _ in range(100))
    durations_s = []
    for _ in range(5):
        start_time = time.monotonic()
        list(entries.aggregate(build_pipeline(10_000)))
        durations_s.append((time.monotonic() - start_time) / 100)
    stream = entries.watch(build_pipeline(int(10_000 * 0.003 / min(durations_s))))
    entries.insert_many({"value": 1} for _ in range(4000 if has_backlog else 100))
    entries.insert_one({"_id": "selected", "value": -(10**9)})
    deadline, outcome = time.monotonic() + 80, None
    try:
        while outcome is None and time.monotonic() < deadline:
            outcome = (stream.try_next() or {}).get("documentKey")
    except OperationFailure as error:
        outcome = error.details and (error.code, error.details["errmsg"])
    assert_promise(outcome == {"_id": "selected"}, f"the stream ended with {outcome}")


@pytest.mark.parametrize("is_resumed", [False, True], ids=["open", "resumed"])
def test_filter_on_the_lookup_keeps_the_later_fragments(cluster: Cluster, is_resumed: bool) -> None:
    entries = cluster.create_database().entries
    entries.insert_one({"_id": 1, "is_shared": True})
    pipeline: list[Document] = [
        {"$match": {"fullDocument.is_shared": True}},
        {"$set": {"owner": "$fullDocument._id"}},
        {"$changeStreamSplitLargeEvent": {}},
    ]
    stream = entries.watch(pipeline, full_document="updateLookup")
    entries.update_one({}, {"$set": {"text": "b" * 9_000_000}})
    first = stream.next()
    entries.update_one({}, {"$set": {"is_shared": False, "text": ""}})
    if is_resumed:
        stream = entries.watch(pipeline, full_document="updateLookup", resume_after=first["_id"])
    second = stream.try_next() or {}
    assert [first["splitEvent"], second.get("splitEvent")] == [{"fragment": 1, "of": 2}, {"fragment": 2, "of": 2}]
    assert (first["owner"], len(first["fullDocument"]["text"])) == (1, 9_000_000)
    assert len(second["updateDescription"]["updatedFields"]["text"]) == 9_000_000


def test_feed_reports_an_event_that_does_not_fit(cluster: Cluster) -> None:
    database = cluster.create_database()
    database.entries.insert_one({"_id": "large"})
    with database.client.watch(full_document="updateLookup") as feed:
        database.entries.update_one({}, {"$set": {"text": "b" * 9_000_000}})
        database.entries.insert_one({"_id": "later"})
        assert [feed.next()["operationType"] for _ in range(2)] == ["historyLost", "insert"]


@pytest.mark.parametrize("removal", ["none", "delete", "drop", "rename"])
def test_start_after_invalidate_needs_a_successor_without_a_past_document(cluster: Cluster, removal: str) -> None:
    database = cluster.create_database()
    token = drop_and_get_invalidate_token(database)
    cluster.create_named_database(database.name)
    database.entries.create_index("mood")
    if removal != "none":
        database.outbox.insert_one({})
    if removal == "delete":
        database.outbox.find_one_and_delete({})
    elif removal == "drop":
        database.outbox.drop()
    elif removal == "rename":
        database.entries.rename("outbox", dropTarget=True)
    assert summarize_events(open_and_read(database, start_after=token)) == ([] if removal == "none" else None)
