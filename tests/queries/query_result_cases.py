"""Checks generated ids, conversions and pipelines against the results of MongoDB 7.0.34. No case has a fault."""

from itertools import pairwise

import pytest
from bson import ObjectId
from pymongo.client_session import ClientSession

from faults.harness import Cluster, Verdict, capture_outcome, define_case, require_condition
from faults.large_exports import Stages, run_large_export

UPSERT_COUNT = 2000


def run_consecutive_upserts(cluster: Cluster, has_client_ids: bool) -> Verdict:
    events = cluster.create_database().events
    events.create_index("sequence")

    def upsert_events(session: ClientSession) -> None:
        for sequence in range(UPSERT_COUNT):
            fields = {"state": "new", **({"_id": ObjectId()} if has_client_ids else {})}
            events.update_one({"sequence": sequence}, {"$setOnInsert": fields}, upsert=True, session=session)

    with cluster.client.start_session() as session:
        session.with_transaction(upsert_events)
    sequences = [event["sequence"] for event in events.find().sort("_id")]
    require_condition(len(sequences) == UPSERT_COUNT, f"all upserts are stored, but event_count={len(sequences)}")
    inversion_count = sum(earlier > later for earlier, later in pairwise(sequences))
    return inversion_count == 0, f"{inversion_count=} in {UPSERT_COUNT} upserts"


@pytest.mark.slow
@define_case()
def check_order_of_generated_ids(cluster: Cluster) -> Verdict:
    """A sort by the `_id` that the server generates returns consecutive upserts in the order of their execution."""
    return run_consecutive_upserts(cluster, has_client_ids=False)


@pytest.mark.slow
@define_case()
def check_order_of_generated_ids_control(cluster: Cluster) -> Verdict:
    """A sort by the `_id` that the client generates returns consecutive upserts in the order of their execution."""
    return run_consecutive_upserts(cluster, has_client_ids=True)


def run_string_conversions(cluster: Cluster, expected_texts: list[str]) -> Verdict:
    readings = cluster.create_database().readings
    readings.insert_many({"_id": index, "value": float(text)} for index, text in enumerate(expected_texts))
    texts = [result["text"] for result in readings.aggregate([{"$project": {"text": {"$toString": "$value"}}}])]
    return texts == expected_texts, f"{texts=}, {expected_texts=}"


@pytest.mark.slow
@define_case()
def check_double_to_string_tie(cluster: Cluster) -> Verdict:
    """`$toString` of a double that lies halfway between its two shortest decimals chooses the even one."""
    return run_string_conversions(cluster, ["69.53262329101562", "24.160903930664062", "2.9802322387695312e-08"])


@pytest.mark.slow
@define_case()
def check_double_to_string_tie_control(cluster: Cluster) -> Verdict:
    """`$toString` of a double with one nearest shortest decimal returns that decimal."""
    return run_string_conversions(cluster, ["69.5", "0.30000000000000004", "2.98e-08"])


def run_filtered_conversion(cluster: Cluster, intermediate_stages: Stages) -> Verdict:
    answers = cluster.create_database().answers
    answers.insert_many([{"kind": "number", "text": "1", "tags": [1]}, {"kind": "word", "text": "x", "tags": [1]}])
    pipeline: Stages = [{"$set": {"value": {"$toInt": "$text"}}}, *intermediate_stages, {"$match": {"kind": "number"}}]
    values = capture_outcome(lambda: [answer["value"] for answer in answers.aggregate(pipeline)])
    return values == [1], f"{values=}"


@pytest.mark.slow
@define_case()
def check_match_after_unwind(cluster: Cluster) -> Verdict:
    """A `$set` does not fail on a document that a `$match` after an `$unwind` excludes by an unchanged field."""
    return run_filtered_conversion(cluster, [{"$unwind": "$tags"}])


@pytest.mark.slow
@define_case()
def check_match_after_unwind_control(cluster: Cluster) -> Verdict:
    """A `$set` does not fail on a document that the next stage, a `$match`, excludes by an unchanged field."""
    return run_filtered_conversion(cluster, [])


@pytest.mark.slow
@define_case()
def check_match_with_expression(cluster: Cluster) -> Verdict:
    """A `$set` does not fail on a document that the next stage excludes by an `$expr` on an unchanged field."""
    answers = cluster.create_database().answers
    answers.insert_many([{"kind": "number", "text": "1"}, {"kind": "word", "text": "x"}])
    pipeline: Stages = [{"$set": {"value": {"$toInt": "$text"}}}, {"$match": {"$expr": {"$eq": ["$kind", "number"]}}}]
    values = capture_outcome(lambda: [answer["value"] for answer in answers.aggregate(pipeline)])
    return values == [1], f"{values=}"


@pytest.mark.slow
@define_case()
def check_large_result_with_late_skip(cluster: Cluster) -> Verdict:
    """A pipeline of `$set` and then `$skip`, which neither sorts nor groups, returns 120 MB through its cursor."""
    return run_large_export(cluster, [{"$set": {"is_exported": True}}, {"$skip": 1}])


@pytest.mark.slow
@define_case()
def check_large_result_with_late_skip_control(cluster: Cluster) -> Verdict:
    """A pipeline of `$skip` and then `$set` returns 120 MB through its cursor."""
    return run_large_export(cluster, [{"$skip": 1}, {"$set": {"is_exported": True}}])


@pytest.mark.slow
@define_case()
def check_large_result_with_union(cluster: Cluster) -> Verdict:
    """A pipeline of `$skip` and then `$unionWith` returns 120 MB through its cursor."""
    return run_large_export(cluster, [{"$skip": 1}, {"$unionWith": "archived_entries"}])
