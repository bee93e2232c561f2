"""Ordinary pipelines do not take quadratic time."""

import math
import random

import pytest
from pymongo.errors import ExecutionTimeout

from harness import Database, Document, assert_promise
from markers import with_trigger

# MongoDB 7.0.34 takes under 0.5 s for each pipeline that has this limit.
TIME_LIMIT_MS = 10_000


def run_within_time_limit(database: Database, pipeline: list[Document]) -> list[Document]:
    try:
        return list(database.items.aggregate(pipeline, maxTimeMS=TIME_LIMIT_MS))
    except ExecutionTimeout:
        assert_promise(False, f"the pipeline exceeded maxTimeMS={TIME_LIMIT_MS}")
        raise


@pytest.mark.slow
@with_trigger
def test_median_of_partition_is_computed_once(database: Database, is_triggered: bool) -> None:
    """A window without bounds has one value for the whole partition, which takes one sort."""
    database.items.insert_many({"_id": index, "value": index * 7919 % 10007} for index in range(40_000))
    function = {"$median": {"input": "$value", "method": "approximate"}} if is_triggered else {"$avg": "$value"}
    pipeline: list[Document] = [{"$setWindowFields": {"output": {"center": function}}}, {"$group": {"_id": "$center"}}]
    [result] = run_within_time_limit(database, pipeline)
    assert abs(result["_id"] - 5003) < 10


@pytest.mark.slow
@with_trigger
def test_sliding_window_does_not_restart_for_each_document(database: Database, is_triggered: bool) -> None:
    """`$top` over the remaining documents takes about as long as over the preceding ones."""
    database.items.insert_many({"_id": index, "value": index * 7919 % 10007} for index in range(40_000))
    bounds = ["current", "unbounded"] if is_triggered else ["unbounded", "current"]
    function = {"$top": {"sortBy": {"value": 1}, "output": "$value"}, "window": {"documents": bounds}}
    pipeline: list[Document] = [
        {"$setWindowFields": {"sortBy": {"_id": 1}, "output": {"lowest": function}}},
        {"$group": {"_id": None, "lowest": {"$min": "$lowest"}}},
    ]
    assert run_within_time_limit(database, pipeline) == [{"_id": None, "lowest": 0}]


@pytest.mark.slow
@with_trigger
def test_lookup_without_variables_runs_once(database: Database, is_triggered: bool) -> None:
    """The pipeline of a `$lookup` without variables runs once, also if it has `$text`."""
    database.items.insert_many({"_id": index} for index in range(20_000))
    database.posts.create_index([("text", "text")])
    database.posts.insert_many({"_id": index, "text": "rain"} for index in range(20_000))
    condition = {"$text": {"$search": "rain"}} if is_triggered else {"text": {"$regex": "rain"}}
    pipeline: list[Document] = [
        {"$lookup": {"from": "posts", "pipeline": [{"$match": condition}, {"$count": "count"}], "as": "posts"}},
        {"$group": {"_id": "$posts.count"}},
    ]
    assert run_within_time_limit(database, pipeline) == [{"_id": [20_000]}]


def build_circle(longitude: float, latitude: float, radius: float, vertex_count: int) -> Document:
    angles = [2 * math.pi * index / vertex_count for index in range(vertex_count)]
    ring = [[longitude + radius * math.cos(angle), latitude + radius * math.sin(angle)] for angle in angles]
    return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}


@pytest.mark.slow
@with_trigger
def test_geo_within_of_detailed_polygons(database: Database, is_triggered: bool) -> None:
    """25 districts of 2,000 vertices are compared with a border of 5,000 without testing all pairs of edges."""
    generator = random.Random(1)
    district_vertex_count, border_vertex_count = (2000, 5000) if is_triggered else (20, 50)
    database.items.create_index([("shape", "2dsphere")])
    centers = [(generator.uniform(10.6, 11.4), generator.uniform(50.6, 51.4)) for _ in range(25)]
    database.items.insert_many({"shape": build_circle(*center, 0.1, district_vertex_count)} for center in centers)
    border = build_circle(11, 51, 0.9, border_vertex_count)
    pipeline: list[Document] = [{"$match": {"shape": {"$geoWithin": {"$geometry": border}}}}, {"$count": "count"}]
    assert run_within_time_limit(database, pipeline) == [{"count": 25}]
