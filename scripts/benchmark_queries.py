#!/usr/bin/env python3
"""Times queries, pipelines and text searches in databases of 4 and 40 MB, on the systems of `benchmark_shapes.py`.

The systems take turns, and their answers must be equal. Prints a Markdown table of median wall times.
Without `--mongod`, HearthDB runs alone, so that no other server's work evicts its data from the CPU caches.
"""

import argparse
import contextlib
import io
import random
import statistics
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from typing import Any

import gridfs
from benchmark_shapes import Collection, Document, add_system_arguments, encode_documents, run_systems
from bson import Decimal128
from pymongo import UpdateOne

# Each pair has a row's name and its operation, which returns an answer. Code between two pairs is not timed.
Operations = Iterator[tuple[str, Callable[[], object]]]

DOCUMENT_COUNTS = {"4 MB": 10_000, "40 MB": 100_000}
ORDER_INDEXES: list[Any] = ["state", "time", "reference", "archived", "labels", "lines.product", "customer"]
ORDER_INDEXES += [[("shop", 1), ("time", -1)], [("quantity", 1), ("_id", 1)]]
# An operation is repeated until it has taken this long, within `MAX_RUN_COUNT`.
ROW_DURATION_S = 0.5
MIN_RUN_COUNT = 3
MAX_RUN_COUNT = 25


def get_time(index: int) -> datetime:
    return datetime(2023, 1, 1, tzinfo=UTC) + timedelta(minutes=7 * index)


def generate_orders(count: int) -> list[Any]:
    """Returns documents of about 400 bytes."""
    generator = random.Random(count)
    return encode_documents(
        {
            "_id": index,
            "shop": index % 7,
            "state": "paid",
            "time": get_time(index),
            "reference": f"r{rank:07}",
            "archived": False,
            "labels": ["all", f"label{index // 4}"],
            "lines": [{"product": generator.randrange(count)}],
            "customer": generator.randrange(count // 10),
            "price": Decimal128(f"{generator.randrange(1, 500)}.{generator.randrange(100):02}"),
            "quantity": generator.randrange(100),
            "rating": generator.randrange(50),
            "note": generator.randbytes(80).hex(),
        }
        for index, rank in enumerate(generator.sample(range(count), count))
    )


def bind_find(items: Collection, *arguments: Document, **options: Any) -> Callable[[], object]:
    return lambda: items.find(*arguments, **options).to_list()


def bind_pipeline(items: Collection, *stages: Document) -> Callable[[], object]:
    return lambda: items.aggregate(list(stages)).to_list()


def build_sum(expression: object) -> Document:
    return {"$group": {"_id": None, "sum": {"$sum": expression}}}


def list_reads(items: Collection, count: int) -> Operations:
    items.insert_many(generate_orders(count))
    for key in ORDER_INDEXES:
        items.create_index(key)
    shops = items.database.shops
    shops.insert_many({"_id": index, "size": index} for index in range(7))
    latest, first_tenth = {"$gte": get_time(count - 20)}, {"$lt": f"r{count // 10:07}"}
    references = [f"r{rank:07}" for rank in range(0, count, count // 500)]
    yield "Range with sort", bind_find(items, {"time": {"$gte": get_time(count // 2)}}, sort=["time"], limit=100)
    yield "`$in` of 500", bind_find(items, {"reference": {"$in": references}}, sort=["reference"])
    either = {"$or": [{"customer": 5}, {"reference": "r0000007"}]}
    yield "`$or` on two indexes", bind_find(items, either, sort=["rating", "_id"])
    yield "Count, unindexed", lambda: items.count_documents({"rating": 7})
    yield "`distinct`, unindexed", lambda: sorted(items.distinct("rating"))
    group = {"$group": {"_id": "$rating", "sum": {"$sum": "$quantity"}}}
    yield "`$group`", bind_pipeline(items, group, {"$sort": {"_id": 1}})
    join = {"$lookup": {"from": "shops", "localField": "shop", "foreignField": "_id", "as": "shops"}}
    yield "`$lookup`", bind_pipeline(items, {"$match": {"rating": {"$lt": 5}}}, join, build_sum({"$size": "$shops"}))
    yield "Skip half, limit", bind_find(items, sort=["time"], skip=count // 2, limit=20)
    yield (
        "Regular expression with a prefix",
        bind_find(items, {"reference": {"$regex": "^r000012"}}, sort=["reference"]),
    )
    yield "Multikey equality", lambda: sorted(order["_id"] for order in items.find({"labels": "label99"}))
    yield "Filter on decimals", lambda: items.count_documents({"price": {"$gt": Decimal128("250.10")}})
    yield "Sort on decimals", bind_find(items, sort=["price", "_id"], limit=20)
    covered = bind_find(items, {"reference": first_tenth}, {"_id": 0, "reference": 1}, sort=["reference"])
    yield "Covered projection of a tenth", covered
    yield (
        "Fetches of a tenth in random order",
        bind_pipeline(items, {"$match": {"reference": first_tenth}}, build_sum("$rating")),
    )
    yield "Flag and selective range", bind_find(items, {"archived": False, "time": latest}, sort=["time"])
    later = {"$or": [{"quantity": {"$gt": 50}}, {"quantity": 50, "_id": {"$gt": count // 2}}]}
    yield "Keyset page", bind_find(items, later, sort=["quantity", "_id"], limit=20)
    double = {"$addFields": {"double": {"$multiply": ["$quantity", 2]}}}
    yield "`$addFields`, then `$match`", bind_pipeline(items, double, {"$match": {"time": get_time(5)}})
    output = {"sum": {"$sum": "$quantity", "window": {"documents": [-6, 0]}}}
    window = {"$setWindowFields": {"sortBy": {"time": 1}, "output": output}}
    yield "Window in index order, limit 20", bind_pipeline(items, window, {"$limit": 20})
    for operator in ("$sqrt", "$ln", "$sin"):
        total = build_sum({"$toLong": {"$multiply": [{operator: "$price"}, 10**6]}})
        yield f"Decimal `{operator}` of a tenth", bind_pipeline(items, {"$match": {"_id": {"$lt": count // 10}}}, total)
    filters = [{"state": "paid", "time": {"$gte": get_time(index), "$lt": get_time(index + 1)}} for index in range(50)]
    updates = [UpdateOne(condition, {"$inc": {"revision": 1}}) for condition in filters]
    yield "50 updates by status and time", lambda: items.bulk_write(updates).modified_count


def compute_write_run_count(count: int) -> int:
    """Every size writes the same total. Otherwise only the larger one would pay for new memory and for checkpoints."""
    return MIN_RUN_COUNT * max(DOCUMENT_COUNTS.values()) // count


def list_writes(items: Collection, count: int) -> Operations:
    orders, database = generate_orders(count), items.database
    # Each run inserts into, and later empties, a collection of its own.
    collections = [database[f"orders{index}"] for index in range(compute_write_run_count(count))]
    inserted, deleted = iter(collections), iter(collections)
    yield "`insertMany`", lambda: next(inserted).insert_many(orders).acknowledged
    yield "`updateMany`", lambda: database.orders0.update_many({}, {"$inc": {"quantity": 1}}).modified_count
    yield "`createIndex` and drop", lambda: database.orders0.drop_index(database.orders0.create_index("reference"))
    yield "`deleteMany`", lambda: next(deleted).delete_many({}).deleted_count
    bucket, content = gridfs.GridFSBucket(database), random.Random(count).randbytes(400 * count)
    yield "GridFS upload", lambda: bool(bucket.upload_from_stream("file", io.BytesIO(content)))
    yield "GridFS download", lambda: bucket.open_download_stream_by_name("file").read() == content


def list_array_operations(items: Collection, count: int) -> Operations:
    """The arrays have 2,000 and 20,000 elements."""
    indexes = list(range(count // 5))
    points = [{"x": index * 7919 % len(indexes)} for index in indexes]
    items.insert_one({"_id": 0, "indexes": indexes, "points": points, "pairs": [[index, 1] for index in indexes]})
    items.database.shops.insert_one({"_id": 0, "size": 3})
    unwind = {"$unwind": {"path": "$points", "includeArrayIndex": "index"}}
    read_element = {"$arrayElemAt": ["$indexes", "$index"]}
    yield "`$unwind` beside a second array", bind_pipeline(items, unwind, build_sum("$points.x"))
    yield "The same, reading the second", bind_pipeline(items, unwind, build_sum(read_element))
    yield (
        "The same, after `$set`",
        bind_pipeline(items, unwind, {"$set": {"index": "$points.x"}}, build_sum(read_element)),
    )
    join = {"$lookup": {"from": "shops", "localField": "index", "foreignField": "_id", "as": "shops"}}
    joined_sum = build_sum({"$add": [read_element, {"$size": "$shops"}]})
    yield "The same, after `$lookup`", bind_pipeline(items, unwind, join, joined_sum)
    unwind_pairs = {"$unwind": {"path": "$pairs", "includeArrayIndex": "index"}}
    yield (
        "The same, after a second `$unwind`",
        bind_pipeline(items, unwind_pairs, {"$unwind": "$pairs"}, build_sum(read_element)),
    )
    for name, body in {
        "$arrayElemAt": {"$arrayElemAt": ["$indexes", "$$this"]},
        "$slice": {"$sum": {"$slice": ["$indexes", "$$this", 7]}},
    }.items():
        total = {"$sum": {"$map": {"input": "$indexes", "in": body}}}
        yield f"`$map` with `{name}`", bind_pipeline(items, {"$project": {"total": total}})
    yield "`$push`", lambda: items.update_one({"_id": 0}, {"$push": {"indexes": 1}}).modified_count


def list_searches(items: Collection, count: int) -> Operations:
    """The entries have 2 KB. By Zipf's law, nearly all have `word3` to `word5`, and 1% have `word4000`."""
    generator, ranks = random.Random(count), range(1, 5000)
    words, weights = [f"word{rank}" for rank in ranks], [1 / rank for rank in ranks]
    texts = (" ".join(generator.choices(words, weights, k=270)) for _ in range(count // 5))
    items.insert_many({"_id": index, "time": get_time(index), "text": text} for index, text in enumerate(texts))
    items.create_index([("text", "text")])
    items.create_index("time")
    score = {"$meta": "textScore"}

    def bind_ranking(search: str) -> Callable[[], object]:
        entries = items.find({"$text": {"$search": search}}, {"score": score}, sort=[("score", score)], limit=20)
        return lambda: [round(entry["score"], 9) for entry in entries.clone()]

    yield "Search: best 20 for a rare word", bind_ranking("word4000")
    yield "Search: a common word", bind_ranking("word3")
    yield "Search: two common words", bind_ranking("word3 word4")
    yield "Search: three common words", bind_ranking("word3 word4 word5")
    yield "Search: a common word without another", bind_ranking("word3 -word30")
    yield "Search: a phrase", bind_ranking('"word3 word4 "')
    yield "Search: an absent phrase with a rare word", bind_ranking('"word3 word4000 word9 "')
    yield "Search: an absent phrase of common words", bind_ranking('"word5 word5 word4 word4 word5 "')
    common = {"$text": {"$search": "word3"}}
    yield "Search: count of a common word", lambda: items.count_documents(common)
    yield "Search: newest 20 with a common word", bind_find(items, common, sort=[("time", -1)], limit=20)
    items.drop_index("time_1")
    yield "Search: the same without an index on the time", bind_find(items, common, sort=[("time", -1)], limit=20)


GROUPS = {"reads": list_reads, "writes": list_writes, "arrays": list_array_operations, "search": list_searches}


def measure_operations(name: str, operations: list[Callable[[], object]], run_count: int | None) -> list[float]:
    """Returns the median milliseconds of each operation."""
    samples_ms: list[list[float]] = [[] for _ in operations]
    deadline = time.monotonic() + ROW_DURATION_S
    while len(samples_ms[0]) < (run_count or (MAX_RUN_COUNT if time.monotonic() < deadline else MIN_RUN_COUNT)):
        answers = []
        for run_operation, samples in zip(operations, samples_ms, strict=True):
            start_time = time.perf_counter()
            answers.append(run_operation())
            samples.append((time.perf_counter() - start_time) * 1000)
        assert answers[0] == answers[-1], f"different answers: row={name!r} answers={answers!r:.600}"
    return [statistics.median(samples) for samples in samples_ms]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="+", choices=list(GROUPS), default=list(GROUPS))
    add_system_arguments(parser, requires_mongodb=False)
    arguments = parser.parse_args()
    with run_systems(arguments) as systems:
        print(
            f"| {' / '.join(system.name for system in systems)}, ms |",
            " | ".join(DOCUMENT_COUNTS),
            "|\n| --- | --- | --- |",
        )
        for group in arguments.groups:
            cells: dict[str, list[str]] = {}
            for count in DOCUMENT_COUNTS.values():
                with contextlib.ExitStack() as cleanup:
                    collections = [cleanup.enter_context(system.create_collection()) for system in systems]
                    for pairs in zip(*(GROUPS[group](items, count) for items in collections), strict=True):
                        name, run_count = pairs[0][0], compute_write_run_count(count) if group == "writes" else None
                        times_ms = measure_operations(name, [operation for _, operation in pairs], run_count)
                        cells.setdefault(name, []).append(" / ".join(f"{ms:,.{int(ms < 10)}f}" for ms in times_ms))
            for name, row in cells.items():
                print(f"| {name} | {' | '.join(row)} |", flush=True)


if __name__ == "__main__":
    main()
