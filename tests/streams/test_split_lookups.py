"""Pipelines that read the document of `updateLookup`, in a stream that splits large events."""

from collections.abc import Iterator

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, Document, assert_promise, run_cluster
from markers import with_trigger
from scenarios.feed_consumers import read_events_until_idle

TEXT_BYTES = 9_000_000


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--fronts", 1]) as running_cluster:
        yield running_cluster


def read_updated_fields(cluster: Cluster, stages: list[Document], text_bytes: int) -> Document:
    """Returns the fields of all fragments of one update that sets a text of `text_bytes`."""
    database = cluster.create_database()
    database.entries.insert_one({"_id": 1, "tags": ["swim"]})
    pipeline = [*stages, {"$changeStreamSplitLargeEvent": {}}]
    fragments: list[Document] = []
    with database.entries.watch(pipeline, full_document="updateLookup", max_await_time_ms=100) as stream:
        database.entries.update_one({"_id": 1}, {"$set": {"text": "b" * text_bytes}})
        try:
            fragments = read_events_until_idle(stream, 1)
        except OperationFailure as error:
            assert_promise(False, f"the stream failed with {error.code}: {(error.details or {}).get('errmsg')}")
    return {name: value for fragment in fragments for name, value in fragment.items()}


@with_trigger
def test_split_event_has_a_field_computed_from_its_lookup(cluster: Cluster, is_triggered: bool) -> None:
    """A stage after a `$match` on `fullDocument` never evaluates an event without that document."""
    stages: list[Document] = [
        {"$match": {"fullDocument.tags": {"$type": "array"}}},
        {"$addFields": {"tagCount": {"$size": "$fullDocument.tags"}}},
    ]
    fields = read_updated_fields(cluster, stages, TEXT_BYTES if is_triggered else 100)
    assert fields["tagCount"] == 1


@with_trigger
def test_split_event_separates_two_fields_of_its_lookup(cluster: Cluster, is_triggered: bool) -> None:
    """An event is delivered if each of its top-level fields fits in a fragment."""
    text_bytes = TEXT_BYTES if is_triggered else 7_000_000
    fields = read_updated_fields(cluster, [{"$addFields": {"text": "$fullDocument.text"}}], text_bytes)
    assert len(fields["text"]) == len(fields["fullDocument"]["text"]) == text_bytes


@pytest.mark.parametrize("changed_field", [None, "first", "text"])
def test_later_fragments_never_mix_two_lookups(cluster: Cluster, changed_field: str | None) -> None:
    """A resumed event continues while its remaining fragments are unchanged, and fails with 280 otherwise."""
    entries = cluster.create_database().entries
    entries.insert_one({"_id": 1, "text": "a" * TEXT_BYTES})
    pipeline: list[Document] = [{"$set": {"text": "$fullDocument.text"}}, {"$changeStreamSplitLargeEvent": {}}]
    with entries.watch(pipeline, full_document="updateLookup") as stream:
        entries.update_one({}, {"$set": {"first": "a"}})
        first = stream.next()
    assert first["splitEvent"] == {"fragment": 1, "of": 2}
    if changed_field:
        entries.update_one({}, {"$set": {changed_field: "b" * len(first["fullDocument"][changed_field])}})

    def read_second_fragment() -> Document:
        with entries.watch(pipeline, full_document="updateLookup", resume_after=first["_id"]) as resumed_stream:
            return dict(resumed_stream.next())

    if changed_field == "text":
        with pytest.raises(OperationFailure, match="has changed after fragment 1") as failure:
            read_second_fragment()
        assert failure.value.code == 280
    else:
        second = read_second_fragment()
        assert (second["splitEvent"], second["text"]) == ({"fragment": 2, "of": 2}, "a" * TEXT_BYTES)


def test_guarded_projection_continues_after_a_deletion(cluster: Cluster) -> None:
    """The later fragment needs no lookup, although the projection fails without one."""
    entries = cluster.create_database().entries
    entries.insert_one({"_id": 1, "tags": ["swim"]})
    pipeline: list[Document] = [
        {"$match": {"fullDocument.tags": {"$type": "array"}}},
        {"$set": {"tagCount": {"$size": "$fullDocument.tags"}}},
        {"$changeStreamSplitLargeEvent": {}},
    ]
    with entries.watch(pipeline, full_document="updateLookup") as stream:
        entries.update_one({}, {"$set": {"text": "b" * TEXT_BYTES}})
        assert stream.next()["tagCount"] == 1
        entries.delete_one({})
        assert len(stream.next()["updateDescription"]["updatedFields"]["text"]) == TEXT_BYTES
