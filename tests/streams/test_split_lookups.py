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


@pytest.mark.known_issue("A split event runs its projections without the looked-up document")
@with_trigger
def test_split_event_has_a_field_computed_from_its_lookup(cluster: Cluster, is_triggered: bool) -> None:
    """A stage after a `$match` on `fullDocument` never evaluates an event without that document."""
    stages: list[Document] = [
        {"$match": {"fullDocument.tags": {"$type": "array"}}},
        {"$addFields": {"tagCount": {"$size": "$fullDocument.tags"}}},
    ]
    fields = read_updated_fields(cluster, stages, TEXT_BYTES if is_triggered else 100)
    assert fields["tagCount"] == 1


@pytest.mark.known_issue("A split event keeps all fields that depend on its lookup in one fragment")
@with_trigger
def test_split_event_separates_two_fields_of_its_lookup(cluster: Cluster, is_triggered: bool) -> None:
    """An event is delivered if each of its top-level fields fits in a fragment."""
    text_bytes = TEXT_BYTES if is_triggered else 7_000_000
    fields = read_updated_fields(cluster, [{"$addFields": {"text": "$fullDocument.text"}}], text_bytes)
    assert len(fields["text"]) == len(fields["fullDocument"]["text"]) == text_bytes
