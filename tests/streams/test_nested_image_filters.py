"""Required images of the events that a nested condition excludes."""

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, Document, assert_promise
from markers import with_trigger
from scenarios.feed_consumers import read_events_until_idle

COLLECTION_CONDITION: Document = {"ns.coll": "entries"}
IMAGE_CONDITION: Document = {"fullDocument.count": {"$gt": 0}}
FLAT_FILTER: Document = {**COLLECTION_CONDITION, **IMAGE_CONDITION}


@pytest.mark.parametrize(
    "nested_filter",
    [{"$and": [COLLECTION_CONDITION, IMAGE_CONDITION]}, {"$or": [FLAT_FILTER, {"operationType": "drop"}]}],
    ids=["and", "or"],
)
@with_trigger
def test_nested_filter_excludes_an_event_without_its_image(
    cluster: Cluster, nested_filter: Document, is_triggered: bool
) -> None:
    """As in MongoDB 7.0, an update of a collection that the filter excludes needs no post-image."""
    database = cluster.create_database()
    database.create_collection("entries", changeStreamPreAndPostImages={"enabled": True})
    for name in ["others", "entries"]:
        database[name].insert_one({})
    pipeline = [{"$match": nested_filter if is_triggered else FLAT_FILTER}]
    with database.watch(pipeline, full_document="required", max_await_time_ms=100) as stream:
        for name in ["others", "entries"]:
            database[name].update_one({}, {"$inc": {"count": 1}})
        try:
            assert [event["ns"]["coll"] for event in read_events_until_idle(stream, 1)] == ["entries"]
        except OperationFailure as error:
            assert_promise(False, f"the stream failed with {error.code}: {(error.details or {}).get('errmsg')}")
