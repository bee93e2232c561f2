"""Checks the order of `$top` against MongoDB 7.0.34."""

import pytest

from harness import Cluster, assert_promise
from markers import with_trigger


@pytest.mark.slow
@with_trigger
def test_top_by_a_field_that_one_element_lacks(small_cluster: Cluster, is_triggered: bool) -> None:
    """In MongoDB, the `sortBy` of `$top` and `$topN` ignores an array element that lacks the field."""
    orders = small_cluster.create_named_database().orders
    second_item = {"name": "gift"} if is_triggered else {"price": 10}
    items = [[{"price": 9}, second_item], [{"price": 5}], [{"price": 7}]]
    orders.insert_many({"_id": index, "items": value} for index, value in enumerate(items, 1))
    accumulator = {"$topN": {"n": 3, "sortBy": {"items.price": 1}, "output": "$_id"}}
    actual = orders.aggregate([{"$group": {"_id": None, "ids": accumulator}}]).next()["ids"]
    assert_promise(actual == [2, 3, 1], f"$topN has returned {actual}, and MongoDB returns [2, 3, 1]")
