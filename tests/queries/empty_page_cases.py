"""Checks a pipeline whose `$skip` excludes all documents of its `$limit` against MongoDB 7. No case has a fault."""

import pytest

from faults.harness import Cluster, Verdict, capture_outcome, define_case


def run_conversion(cluster: Cluster, limit: int, expected_values: list[int]) -> Verdict:
    rows = cluster.create_database().rows
    rows.insert_many([{"_id": 0, "text": "header"}, {"_id": 1, "text": "1"}])
    pipeline: list[dict[str, object]] = [{"$limit": limit}, {"$set": {"value": {"$toInt": "$text"}}}, {"$skip": 1}]
    values = capture_outcome(lambda: [row["value"] for row in rows.aggregate(pipeline)])
    return values == expected_values, f"{values=}"


@pytest.mark.slow
@define_case()
def check_conversion_with_skip_of_limit(cluster: Cluster) -> Verdict:
    """A `$set` does not fail on a skipped document if the `$skip` equals the `$limit`."""
    return run_conversion(cluster, 1, [])


@pytest.mark.slow
@define_case()
def check_conversion_with_skip_of_limit_control(cluster: Cluster) -> Verdict:
    """The same with a greater `$limit`."""
    return run_conversion(cluster, 2, [1])
