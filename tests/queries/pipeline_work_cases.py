"""Checks the CPU time of pipelines that are interrupted or read in many batches. No case has a fault."""

import os
import time
from pathlib import Path

import pymongo
import pytest

from faults.harness import (
    Cluster,
    Failure,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    require_condition,
)
from faults.large_exports import Stages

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
    statistics = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.list_nodes()]
    return sum(int(fields[13]) + int(fields[14]) for fields in statistics) / os.sysconf("SC_CLK_TCK")


def run_interrupted_pipeline(cluster: Cluster, later_stages: Stages) -> Verdict:
    database = cluster.create_database()
    database.orders.insert_many({"_id": index, "code": index} for index in range(ORDER_COUNT))
    outcome = capture_outcome(database.orders.aggregate, [*EXPANSION, *later_stages], maxTimeMS=200)
    require_condition(isinstance(outcome, Failure) and outcome.code == 50, f"maxTimeMS expires, but {outcome=}")
    time.sleep(2)
    start_cpu_seconds = read_cpu_seconds(cluster)
    time.sleep(2)
    cpu_seconds = read_cpu_seconds(cluster) - start_cpu_seconds
    order = capture_outcome(database.orders.find_one, {"_id": 1}, max_time_ms=3000)
    return cpu_seconds < 1 and order == {"_id": 1, "code": 1}, f"{cpu_seconds=:.1f} in 2 s, {order=}"


@pytest.mark.slow
@define_case()
def check_interrupted_set_before_skip(cluster: Cluster) -> Verdict:
    """maxTimeMS stops a pipeline whose `$set` precedes a `$skip`."""
    return run_interrupted_pipeline(cluster, [*COMPUTATION, {"$skip": 10**9}])


@pytest.mark.slow
@define_case()
def check_interrupted_set_before_expression(cluster: Cluster) -> Verdict:
    """maxTimeMS stops a pipeline whose `$set` precedes an `$expr` on an unchanged field."""
    return run_interrupted_pipeline(cluster, [*COMPUTATION, {"$match": {"$expr": {"$lt": ["$slot", 0]}}}])


@pytest.mark.slow
@define_case()
def check_interrupted_set_before_match(cluster: Cluster) -> Verdict:
    """maxTimeMS stops a pipeline whose `$set` precedes a `$match` on an unchanged field."""
    return run_interrupted_pipeline(cluster, [*COMPUTATION, {"$match": {"slot": -1}}])


@pytest.mark.slow
@define_case()
def check_interrupted_set_before_match_control(cluster: Cluster) -> Verdict:
    """The same with a `$match` on the computed field."""
    return run_interrupted_pipeline(cluster, [*COMPUTATION, {"$match": {"total": -1}}])


@pytest.mark.slow
@define_case()
def check_interrupted_lookup_before_match(cluster: Cluster) -> Verdict:
    """maxTimeMS stops a pipeline whose `$lookup` precedes a `$match` on an unchanged field."""
    lookup = {"from": "absent", "let": COMPUTATION[0]["$set"], "pipeline": [], "as": "matches"}
    return run_interrupted_pipeline(cluster, [{"$lookup": lookup}, {"$match": {"slot": -1}}])


def run_write_after_pipelines(cluster: Cluster, field_name: str) -> Verdict:
    orders = cluster.create_database().orders
    other_orders = cluster.create_database("user_b").orders
    orders.insert_many({"_id": index} for index in range(ORDER_COUNT))
    for value in (-1, -2, -3):
        capture_outcome(orders.aggregate, [*EXPANSION, *COMPUTATION, {"$match": {field_name: value}}], maxTimeMS=200)
        time.sleep(2)
    with pymongo.timeout(10):
        status = capture_status(other_orders.insert_one, {})
    return status == "ok", f"{status=}"


@pytest.mark.slow
@define_case()
def check_write_after_interrupted_pipelines(cluster: Cluster) -> Verdict:
    """Another database accepts a write after three pipelines with a `$match` on an unchanged field have timed out."""
    return run_write_after_pipelines(cluster, "slot")


@pytest.mark.slow
@define_case()
def check_write_after_interrupted_pipelines_control(cluster: Cluster) -> Verdict:
    """The same with a `$match` on the computed field."""
    return run_write_after_pipelines(cluster, "total")


def run_unindexed_join(cluster: Cluster, batch_size: int) -> Verdict:
    database = cluster.create_database()
    database.orders.insert_many({"_id": index, "code": index} for index in range(ORDER_COUNT))
    database.products.insert_many({"_id": index, "code": index, "text": "x" * 100} for index in range(50_000))
    pipeline: Stages = [*JOIN, {"$unwind": "$product"}, {"$limit": ORDER_COUNT}]
    durations_s = []
    for size in (ORDER_COUNT, batch_size):
        start_time = time.monotonic()
        result_count = len(list(database.orders.aggregate(pipeline, batchSize=size)))
        durations_s.append(round(time.monotonic() - start_time, 2))
        require_condition(result_count == ORDER_COUNT, f"each order has one result, but {result_count=}")
    return durations_s[1] < 1 + 10 * durations_s[0], f"{durations_s=} for one batch and for {batch_size=}"


@pytest.mark.slow
@define_case()
def check_unindexed_join_in_small_batches(cluster: Cluster) -> Verdict:
    """`$lookup` without an index, `$unwind` and `$limit` take about as long in 200 batches as in one."""
    return run_unindexed_join(cluster, batch_size=10)


@pytest.mark.slow
@define_case()
def check_unindexed_join_in_small_batches_control(cluster: Cluster) -> Verdict:
    """The same in two batches."""
    return run_unindexed_join(cluster, batch_size=ORDER_COUNT // 2)
