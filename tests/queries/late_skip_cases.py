"""Checks pipelines with a late `$skip` or `$match` against the results of MongoDB 7.0.34. No case has a fault."""

import pytest

from faults.harness import Cluster, Verdict, capture_outcome, define_case
from faults.large_exports import LARGE_DOCUMENT_BYTES, LARGE_DOCUMENT_COUNT, Stages, run_large_export


def run_skipped_conversion(cluster: Cluster, leading_stages: Stages) -> Verdict:
    rows = cluster.create_database().rows
    rows.insert_many([{"_id": 0, "text": "header"}, {"_id": 1, "text": "1"}])
    pipeline: Stages = [*leading_stages, {"$set": {"value": {"$toInt": "$text"}}}, {"$skip": 1}]
    values = capture_outcome(lambda: [row["value"] for row in rows.aggregate(pipeline)])
    return values == [1], f"{values=}"


@pytest.mark.slow
@define_case()
def check_large_result_with_skip_after_limit(cluster: Cluster) -> Verdict:
    """A pipeline of `$limit` and then `$skip` returns 120 MB through its cursor."""
    return run_large_export(cluster, [{"$limit": LARGE_DOCUMENT_COUNT}, {"$skip": 1}])


@pytest.mark.slow
@define_case()
def check_large_result_with_skip_after_limit_control(cluster: Cluster) -> Verdict:
    """The same with `$skip` first."""
    return run_large_export(cluster, [{"$skip": 1}, {"$limit": LARGE_DOCUMENT_COUNT}])


@pytest.mark.slow
@define_case()
def check_conversion_between_limit_and_skip(cluster: Cluster) -> Verdict:
    """A `$set` after a `$limit` does not fail on a document that the next stage skips."""
    return run_skipped_conversion(cluster, [{"$limit": 2}])


@pytest.mark.slow
@define_case()
def check_conversion_between_limit_and_skip_control(cluster: Cluster) -> Verdict:
    """The same without the `$limit`."""
    return run_skipped_conversion(cluster, [])


@pytest.mark.slow
@define_case()
def check_conversion_between_unwind_and_skip(cluster: Cluster) -> Verdict:
    """A `$set` after an `$unwind` does not fail on a document that the next stage skips."""
    return run_skipped_conversion(cluster, [{"$unwind": "$text"}])


@pytest.mark.slow
@define_case()
def check_conversion_between_unwind_and_skip_control(cluster: Cluster) -> Verdict:
    """The same with a projection instead of the `$unwind`."""
    return run_skipped_conversion(cluster, [{"$project": {"text": 1}}])


def run_lookup_with_match(cluster: Cluster, is_match_first: bool) -> Verdict:
    rows = cluster.create_database().rows
    rows.insert_many([{"_id": 0, "text": "header"}, {"_id": 1, "text": "1"}])
    subquery = [{"$match": {"$expr": {"$eq": ["$_id", "$$value"]}}}]
    lookup = {"from": "rows", "let": {"value": {"$toInt": "$text"}}, "pipeline": subquery, "as": "matches"}
    pipeline: Stages = [{"$lookup": lookup}, {"$match": {"_id": 1}}]
    if is_match_first:
        pipeline = pipeline[::-1]
    matches = capture_outcome(lambda: [row["matches"] for row in rows.aggregate(pipeline)])
    return matches == [[{"_id": 1, "text": "1"}]], f"{matches=}"


@pytest.mark.slow
@define_case()
def check_lookup_variable_before_match(cluster: Cluster) -> Verdict:
    """The `let` of a `$lookup` does not fail on a document that the next `$match` excludes."""
    return run_lookup_with_match(cluster, is_match_first=False)


@pytest.mark.slow
@define_case()
def check_lookup_variable_before_match_control(cluster: Cluster) -> Verdict:
    """The same with the `$match` first."""
    return run_lookup_with_match(cluster, is_match_first=True)


def run_union_with_match(cluster: Cluster, is_match_first: bool) -> Verdict:
    rows = cluster.create_database().rows
    rows.insert_many([{"_id": 0, "text": "header"}, {"_id": 1, "text": "1"}])
    later_stages: Stages = [{"$unionWith": "archived_rows"}, {"$match": {"_id": 1}}]
    if is_match_first:
        later_stages.reverse()
    pipeline: Stages = [{"$set": {"value": {"$toInt": "$text"}}}, *later_stages]
    values = capture_outcome(lambda: [row["value"] for row in rows.aggregate(pipeline)])
    return values == [1], f"{values=}"


@define_case()
def check_match_after_union(cluster: Cluster) -> Verdict:
    """A `$set` does not fail on a document that a `$match` after a `$unionWith` excludes."""
    return run_union_with_match(cluster, is_match_first=False)


@pytest.mark.slow
@define_case()
def check_match_after_union_control(cluster: Cluster) -> Verdict:
    """The same with the `$match` before the `$unionWith`."""
    return run_union_with_match(cluster, is_match_first=True)


def run_large_export_in_transaction(cluster: Cluster, pipeline: Stages) -> Verdict:
    entries = cluster.create_database().entries
    entries.insert_many({"_id": index, "body": bytes(LARGE_DOCUMENT_BYTES)} for index in range(LARGE_DOCUMENT_COUNT))
    with cluster.client.start_session() as session:
        session.start_transaction()
        result_count = capture_outcome(lambda: sum(1 for _ in entries.aggregate(pipeline, session=session)))
    return result_count == LARGE_DOCUMENT_COUNT, f"{result_count=}"


@define_case()
def check_large_union_in_transaction(cluster: Cluster) -> Verdict:
    """A transaction's pipeline with `$unionWith` returns 120 MB through its cursor."""
    return run_large_export_in_transaction(cluster, [{"$unionWith": "archived_entries"}])


@pytest.mark.slow
@define_case()
def check_large_union_in_transaction_control(cluster: Cluster) -> Verdict:
    """The same without the `$unionWith`."""
    return run_large_export_in_transaction(cluster, [])


@define_case()
def check_snapshot_of_streamed_union(cluster: Cluster) -> Verdict:
    """A cursor reads the collection of a `$unionWith` at its snapshot, although it is replaced between batches."""
    database = cluster.create_database()
    database.rows.insert_many({"_id": index} for index in range(3))
    database.archived_rows.insert_many({"_id": index, "rank": index} for index in range(3, 6))
    database.archived_rows.create_index("rank")
    union = {"coll": "archived_rows", "pipeline": [{"$sort": {"rank": 1}}]}
    cursor = database.rows.aggregate([{"$unionWith": union}, {"$skip": 1}], batchSize=1)
    database.archived_rows.drop()
    database.archived_rows.insert_one({"_id": 6})
    database.rows.delete_many({})
    ids = capture_outcome(lambda: [row["_id"] for row in cursor])
    return ids == [1, 2, 3, 4, 5], f"{ids=}"
