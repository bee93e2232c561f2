"""Checks a pipeline whose `$skip` excludes all documents of its `$limit` against MongoDB 7. No test has a fault."""

import pytest

from harness import Cluster
from outcomes import capture_outcome


@pytest.mark.slow
@pytest.mark.parametrize(("limit", "expected_values"), [(1, []), (2, [1])], ids=["trigger", "control"])
def test_conversion_with_skip_of_limit(small_cluster: Cluster, limit: int, expected_values: list[int]) -> None:
    """A `$set` does not fail on a skipped document if the `$skip` equals the `$limit`.

    Control: the same with a greater `$limit`.
    """
    rows = small_cluster.create_named_database().rows
    rows.insert_many([{"_id": 0, "text": "header"}, {"_id": 1, "text": "1"}])
    pipeline: list[dict[str, object]] = [{"$limit": limit}, {"$set": {"value": {"$toInt": "$text"}}}, {"$skip": 1}]
    values = capture_outcome(lambda: [row["value"] for row in rows.aggregate(pipeline)])
    assert values == expected_values, f"{values=}"
