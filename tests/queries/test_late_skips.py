"""Checks pipelines with a late `$skip` or `$match` against the results of MongoDB 7.0.34. No test has a fault."""

import pytest

from faults.large_exports import LARGE_DOCUMENT_BYTES, LARGE_DOCUMENT_COUNT, Stages, run_large_export
from harness import Cluster
from outcomes import capture_outcome


def run_skipped_conversion(cluster: Cluster, leading_stages: Stages) -> None:
    rows = cluster.create_named_database().rows
    rows.insert_many([{"_id": 0, "text": "header"}, {"_id": 1, "text": "1"}])
    pipeline: Stages = [*leading_stages, {"$set": {"value": {"$toInt": "$text"}}}, {"$skip": 1}]
    values = capture_outcome(lambda: [row["value"] for row in rows.aggregate(pipeline)])
    assert values == [1], f"{values=}"


@pytest.mark.slow
@pytest.mark.parametrize(
    "pipeline",
    [[{"$limit": LARGE_DOCUMENT_COUNT}, {"$skip": 1}], [{"$skip": 1}, {"$limit": LARGE_DOCUMENT_COUNT}]],
    ids=["trigger", "control"],
)
def test_large_result_with_skip_after_limit(small_cluster: Cluster, pipeline: Stages) -> None:
    """A pipeline of `$limit` and then `$skip` returns 120 MB through its cursor.

    Control: the same with `$skip` first.
    """
    run_large_export(small_cluster, pipeline)


@pytest.mark.slow
@pytest.mark.parametrize("leading_stages", [[{"$limit": 2}], []], ids=["trigger", "control"])
def test_conversion_between_limit_and_skip(small_cluster: Cluster, leading_stages: Stages) -> None:
    """A `$set` after a `$limit` does not fail on a document that the next stage skips.

    Control: the same without the `$limit`.
    """
    run_skipped_conversion(small_cluster, leading_stages)


@pytest.mark.slow
@pytest.mark.parametrize(
    "leading_stages", [[{"$unwind": "$text"}], [{"$project": {"text": 1}}]], ids=["trigger", "control"]
)
def test_conversion_between_unwind_and_skip(small_cluster: Cluster, leading_stages: Stages) -> None:
    """A `$set` after an `$unwind` does not fail on a document that the next stage skips.

    Control: the same with a projection instead of the `$unwind`.
    """
    run_skipped_conversion(small_cluster, leading_stages)


@pytest.mark.slow
@pytest.mark.parametrize("is_match_first", [False, True], ids=["trigger", "control"])
def test_lookup_variable_before_match(small_cluster: Cluster, is_match_first: bool) -> None:
    """The `let` of a `$lookup` does not fail on a document that the next `$match` excludes.

    Control: the same with the `$match` first.
    """
    rows = small_cluster.create_named_database().rows
    rows.insert_many([{"_id": 0, "text": "header"}, {"_id": 1, "text": "1"}])
    subquery = [{"$match": {"$expr": {"$eq": ["$_id", "$$value"]}}}]
    lookup = {"from": "rows", "let": {"value": {"$toInt": "$text"}}, "pipeline": subquery, "as": "matches"}
    pipeline: Stages = [{"$lookup": lookup}, {"$match": {"_id": 1}}]
    if is_match_first:
        pipeline = pipeline[::-1]
    matches = capture_outcome(lambda: [row["matches"] for row in rows.aggregate(pipeline)])
    assert matches == [[{"_id": 1, "text": "1"}]], f"{matches=}"


@pytest.mark.parametrize(
    "is_match_first", [pytest.param(False, id="trigger"), pytest.param(True, id="control", marks=pytest.mark.slow)]
)
def test_match_after_union(small_cluster: Cluster, is_match_first: bool) -> None:
    """A `$set` does not fail on a document that a `$match` after a `$unionWith` excludes.

    Control: the same with the `$match` before the `$unionWith`.
    """
    rows = small_cluster.create_named_database().rows
    rows.insert_many([{"_id": 0, "text": "header"}, {"_id": 1, "text": "1"}])
    later_stages: Stages = [{"$unionWith": "archived_rows"}, {"$match": {"_id": 1}}]
    if is_match_first:
        later_stages.reverse()
    pipeline: Stages = [{"$set": {"value": {"$toInt": "$text"}}}, *later_stages]
    values = capture_outcome(lambda: [row["value"] for row in rows.aggregate(pipeline)])
    assert values == [1], f"{values=}"


@pytest.mark.parametrize(
    "pipeline",
    [
        pytest.param([{"$unionWith": "archived_entries"}], id="trigger"),
        pytest.param([], id="control", marks=pytest.mark.slow),
    ],
)
def test_large_union_in_transaction(small_cluster: Cluster, pipeline: Stages) -> None:
    """A transaction's pipeline with `$unionWith` returns 120 MB through its cursor.

    Control: the same without the `$unionWith`.
    """
    entries = small_cluster.create_named_database().entries
    entries.insert_many({"_id": index, "body": bytes(LARGE_DOCUMENT_BYTES)} for index in range(LARGE_DOCUMENT_COUNT))
    with small_cluster.client.start_session() as session:
        session.start_transaction()
        result_count = capture_outcome(lambda: sum(1 for _ in entries.aggregate(pipeline, session=session)))
    assert result_count == LARGE_DOCUMENT_COUNT, f"{result_count=}"


def test_snapshot_of_streamed_union(small_cluster: Cluster) -> None:
    """A cursor reads the collection of a `$unionWith` at its snapshot, although it is replaced between batches."""
    database = small_cluster.create_named_database()
    database.rows.insert_many({"_id": index} for index in range(3))
    database.archived_rows.insert_many({"_id": index, "rank": index} for index in range(3, 6))
    database.archived_rows.create_index("rank")
    union = {"coll": "archived_rows", "pipeline": [{"$sort": {"rank": 1}}]}
    cursor = database.rows.aggregate([{"$unionWith": union}, {"$skip": 1}], batchSize=1)
    database.archived_rows.drop()
    database.archived_rows.insert_one({"_id": 6})
    database.rows.delete_many({})
    ids = capture_outcome(lambda: [row["_id"] for row in cursor])
    assert ids == [1, 2, 3, 4, 5], f"{ids=}"
