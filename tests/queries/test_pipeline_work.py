"""Checks the CPU time of pipelines that are interrupted or read in many batches. No test has a fault."""

import os
import time
from pathlib import Path

import pymongo
import pytest

from faults.large_exports import Stages
from harness import Cluster, require_condition
from outcomes import Failure, capture_outcome, capture_status

ORDER_COUNT = 2000
# 2,000 orders expand to 180 million documents.
EXPANSION: Stages = [
    {"$set": {"day": {"$range": [0, 300]}}},
    {"$unwind": "$day"},
    {"$set": {"slot": {"$range": [0, 300]}}},
    {"$unwind": "$slot"},
]
COMPUTATION: Stages = [{"$set": {"total": {"$sum": {"$range": ["$slot", 50_000]}}}}]
JOIN: Stages = [{"$lookup": {"from": "products", "localField": "code", "foreignField": "code", "as": "product"}}]


def read_cpu_seconds(cluster: Cluster) -> float:
    statistics = [Path(f"/proc/{node.pid}/stat").read_text().split() for node in cluster.list_nodes()]
    return sum(int(fields[13]) + int(fields[14]) for fields in statistics) / os.sysconf("SC_CLK_TCK")


def run_interrupted_pipeline(cluster: Cluster, later_stages: Stages) -> None:
    database = cluster.create_named_database()
    database.orders.insert_many({"_id": index, "code": index} for index in range(ORDER_COUNT))
    outcome = capture_outcome(database.orders.aggregate, [*EXPANSION, *later_stages], maxTimeMS=200)
    require_condition(isinstance(outcome, Failure) and outcome.code == 50, f"maxTimeMS expires, but {outcome=}")
    time.sleep(2)
    start_cpu_seconds = read_cpu_seconds(cluster)
    time.sleep(2)
    cpu_seconds = read_cpu_seconds(cluster) - start_cpu_seconds
    order = capture_outcome(database.orders.find_one, {"_id": 1}, max_time_ms=3000)
    assert cpu_seconds < 1 and order == {"_id": 1, "code": 1}, f"{cpu_seconds=:.1f} in 2 s, {order=}"


@pytest.mark.slow
def test_interrupted_set_before_skip(small_cluster: Cluster) -> None:
    """maxTimeMS stops a pipeline whose `$set` precedes a `$skip`."""
    run_interrupted_pipeline(small_cluster, [*COMPUTATION, {"$skip": 10**9}])


@pytest.mark.slow
def test_interrupted_set_before_expression(small_cluster: Cluster) -> None:
    """maxTimeMS stops a pipeline whose `$set` precedes an `$expr` on an unchanged field."""
    run_interrupted_pipeline(small_cluster, [*COMPUTATION, {"$match": {"$expr": {"$lt": ["$slot", 0]}}}])


@pytest.mark.slow
@pytest.mark.parametrize(
    "later_stages",
    [[*COMPUTATION, {"$match": {"slot": -1}}], [*COMPUTATION, {"$match": {"total": -1}}]],
    ids=["trigger", "control"],
)
def test_interrupted_set_before_match(small_cluster: Cluster, later_stages: Stages) -> None:
    """maxTimeMS stops a pipeline whose `$set` precedes a `$match` on an unchanged field.

    Control: the same with a `$match` on the computed field.
    """
    run_interrupted_pipeline(small_cluster, later_stages)


@pytest.mark.slow
def test_interrupted_lookup_before_match(small_cluster: Cluster) -> None:
    """maxTimeMS stops a pipeline whose `$lookup` precedes a `$match` on an unchanged field."""
    lookup = {"from": "absent", "let": COMPUTATION[0]["$set"], "pipeline": [], "as": "matches"}
    run_interrupted_pipeline(small_cluster, [{"$lookup": lookup}, {"$match": {"slot": -1}}])


@pytest.mark.slow
@pytest.mark.parametrize("field_name", ["slot", "total"], ids=["trigger", "control"])
def test_write_after_interrupted_pipelines(small_cluster: Cluster, field_name: str) -> None:
    """Another database accepts a write after three pipelines with a `$match` on an unchanged field have timed out.

    Control: the same with a `$match` on the computed field.
    """
    orders = small_cluster.create_named_database().orders
    other_orders = small_cluster.create_named_database("user_b").orders
    orders.insert_many({"_id": index} for index in range(ORDER_COUNT))
    for value in (-1, -2, -3):
        capture_outcome(orders.aggregate, [*EXPANSION, *COMPUTATION, {"$match": {field_name: value}}], maxTimeMS=200)
        time.sleep(2)
    with pymongo.timeout(10):
        status = capture_status(other_orders.insert_one, {})
    assert status == "ok", f"{status=}"


@pytest.mark.slow
@pytest.mark.parametrize("batch_size", [10, ORDER_COUNT // 2], ids=["trigger", "control"])
def test_unindexed_join_in_small_batches(small_cluster: Cluster, batch_size: int) -> None:
    """`$lookup` without an index, `$unwind` and `$limit` take about as long in 200 batches as in one.

    Control: the same in two batches.
    """
    database = small_cluster.create_named_database()
    database.orders.insert_many({"_id": index, "code": index} for index in range(ORDER_COUNT))
    database.products.insert_many({"_id": index, "code": index, "text": "x" * 100} for index in range(50_000))
    pipeline: Stages = [*JOIN, {"$unwind": "$product"}, {"$limit": ORDER_COUNT}]
    durations_s = []
    for size in (ORDER_COUNT, batch_size):
        start_time = time.monotonic()
        result_count = len(list(database.orders.aggregate(pipeline, batchSize=size)))
        durations_s.append(round(time.monotonic() - start_time, 2))
        require_condition(result_count == ORDER_COUNT, f"each order has one result, but {result_count=}")
    assert durations_s[1] < 1 + 10 * durations_s[0], f"{durations_s=} for one batch and for {batch_size=}"
