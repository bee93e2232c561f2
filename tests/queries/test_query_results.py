"""Checks generated ids, conversions and pipelines against the results of MongoDB 7.0.34. No test has a fault."""

from itertools import pairwise

import pytest
from bson import ObjectId
from pymongo.client_session import ClientSession

from faults.large_exports import Stages, run_large_export
from harness import Cluster, require_condition
from outcomes import capture_outcome

UPSERT_COUNT = 2000


@pytest.mark.slow
@pytest.mark.parametrize("has_client_ids", [False, True], ids=["trigger", "control"])
def test_order_of_generated_ids(small_cluster: Cluster, has_client_ids: bool) -> None:
    """A sort by the `_id` that the server generates returns consecutive upserts in the order of their execution.

    Control: a sort by the `_id` that the client generates returns consecutive upserts in the order of their execution.
    """
    events = small_cluster.create_named_database().events
    events.create_index("sequence")

    def upsert_events(session: ClientSession) -> None:
        for sequence in range(UPSERT_COUNT):
            fields = {"state": "new", **({"_id": ObjectId()} if has_client_ids else {})}
            events.update_one({"sequence": sequence}, {"$setOnInsert": fields}, upsert=True, session=session)

    with small_cluster.client.start_session() as session:
        session.with_transaction(upsert_events)
    sequences = [event["sequence"] for event in events.find().sort("_id")]
    require_condition(len(sequences) == UPSERT_COUNT, f"all upserts are stored, but event_count={len(sequences)}")
    inversion_count = sum(earlier > later for earlier, later in pairwise(sequences))
    assert inversion_count == 0, f"{inversion_count=} in {UPSERT_COUNT} upserts"


@pytest.mark.slow
@pytest.mark.parametrize(
    "expected_texts",
    [
        ["69.53262329101562", "24.160903930664062", "2.9802322387695312e-08"],
        ["69.5", "0.30000000000000004", "2.98e-08"],
    ],
    ids=["trigger", "control"],
)
def test_double_to_string_tie(small_cluster: Cluster, expected_texts: list[str]) -> None:
    """`$toString` of a double that lies halfway between its two shortest decimals chooses the even one.

    Control: `$toString` of a double with one nearest shortest decimal returns that decimal.
    """
    readings = small_cluster.create_named_database().readings
    readings.insert_many({"_id": index, "value": float(text)} for index, text in enumerate(expected_texts))
    texts = [result["text"] for result in readings.aggregate([{"$project": {"text": {"$toString": "$value"}}}])]
    assert texts == expected_texts, f"{texts=}, {expected_texts=}"


@pytest.mark.slow
@pytest.mark.parametrize("intermediate_stages", [[{"$unwind": "$tags"}], []], ids=["trigger", "control"])
def test_match_after_unwind(small_cluster: Cluster, intermediate_stages: Stages) -> None:
    """A `$set` does not fail on a document that a `$match` after an `$unwind` excludes by an unchanged field.

    Control: a `$set` does not fail on a document that the next stage, a `$match`, excludes by an unchanged field.
    """
    responses = small_cluster.create_named_database().responses
    responses.insert_many([{"kind": "number", "text": "1", "tags": [1]}, {"kind": "word", "text": "x", "tags": [1]}])
    pipeline: Stages = [{"$set": {"value": {"$toInt": "$text"}}}, *intermediate_stages, {"$match": {"kind": "number"}}]
    values = capture_outcome(lambda: [response["value"] for response in responses.aggregate(pipeline)])
    assert values == [1], f"{values=}"


@pytest.mark.slow
def test_match_with_expression(small_cluster: Cluster) -> None:
    """A `$set` does not fail on a document that the next stage excludes by an `$expr` on an unchanged field."""
    responses = small_cluster.create_named_database().responses
    responses.insert_many([{"kind": "number", "text": "1"}, {"kind": "word", "text": "x"}])
    pipeline: Stages = [{"$set": {"value": {"$toInt": "$text"}}}, {"$match": {"$expr": {"$eq": ["$kind", "number"]}}}]
    values = capture_outcome(lambda: [response["value"] for response in responses.aggregate(pipeline)])
    assert values == [1], f"{values=}"


@pytest.mark.slow
@pytest.mark.parametrize(
    "pipeline",
    [[{"$set": {"is_exported": True}}, {"$skip": 1}], [{"$skip": 1}, {"$set": {"is_exported": True}}]],
    ids=["trigger", "control"],
)
def test_large_result_with_late_skip(small_cluster: Cluster, pipeline: Stages) -> None:
    """A pipeline of `$set` and then `$skip`, which neither sorts nor groups, returns 120 MB through its cursor.

    Control: a pipeline of `$skip` and then `$set` returns 120 MB through its cursor.
    """
    run_large_export(small_cluster, pipeline)


@pytest.mark.slow
def test_large_result_with_union(small_cluster: Cluster) -> None:
    """A pipeline of `$skip` and then `$unionWith` returns 120 MB through its cursor."""
    run_large_export(small_cluster, [{"$skip": 1}, {"$unionWith": "archived_entries"}])
