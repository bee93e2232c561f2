#!/usr/bin/env python3
"""Times commands other than Pulsewell's transactions on HearthDB and on a three-member MongoDB replica set.

Both systems run on the same CPUs, require SCRAM, and acknowledge a write after fsync on a majority. They take turns,
and every answer is checked. Prints a Markdown table of wall times; a ratio below 1 means that HearthDB is faster.
"""

import argparse
import asyncio
import contextlib
import functools
import gc
import json
import random
import re
import resource
import secrets
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import bson
from benchmark_scenarios import run_cluster
from bson.raw_bson import RawBSONDocument
from pymongo import AsyncMongoClient, MongoClient, UpdateOne
from pymongo.collection import Collection as GenericCollection
from pymongo.errors import OperationFailure
from pymongo.event_loggers import ConnectionPoolLogger
from pymongo.monitoring import ConnectionReadyEvent

Document = dict[str, Any]
Collection = GenericCollection[Any]

CLIENT_OPTIONS: Document = {"w": "majority", "journal": True}
# Documents of about 1 KB per database size.
DOCUMENT_COUNTS = {"1 KB": 1, "4 MB": 4_000, "400 MB": 400_000}
GROUP_COUNT = 100
COMMAND_COUNT = 200
CONNECTION_COUNT = 10_000
STARTUP_TIMEOUT_S = 60
WORDS = [random.Random(index).randbytes(2 + index % 3).hex() for index in range(2_000)]
SENTENCES = [" ".join(random.Random(index).choices(WORDS, k=13)) for index in range(20_000)]


@dataclass
class System:
    name: str
    uri: str
    client: MongoClient[Any]
    # Milliseconds per operation of each run, by shape.
    samples_ms: dict[str, list[float]] = field(default_factory=dict)

    @contextlib.contextmanager
    def measure_shape(self, shape: str, operation_count: int = 1) -> Iterator[None]:
        # One collection of this process's heap takes longer than most shapes.
        gc.disable()
        start_time = time.perf_counter()
        yield
        self.samples_ms.setdefault(shape, []).append((time.perf_counter() - start_time) * 1000 / operation_count)
        gc.enable()

    def check_shape(self, shape: str, run_operation: Callable[[], object], expected: object, count: int = 1) -> None:
        self.check_series(shape, lambda _: run_operation(), [expected] * count)

    def check_series(self, shape: str, run_operation: Callable[[int], object], expected: list[Any]) -> None:
        """Times `run_operation(index)` for each index of `expected`, and compares the results afterwards."""
        with self.measure_shape(shape, len(expected)):
            results = [run_operation(index) for index in range(len(expected))]
        assert results == expected, f"wrong answer: system={self.name} shape={shape!r} results={results!r:.300}"

    @contextlib.contextmanager
    def create_collection(self) -> Iterator[Collection]:
        """Yields an empty collection in a temporary database."""
        name = f"shapes_{secrets.token_hex(6)}"
        if self.name == "HearthDB":
            self.client.admin.command("createDatabase", name, region="us-east")
        yield self.client[name].create_collection("items")
        self.client.drop_database(name)


@contextlib.contextmanager
def run_hearthdb(arguments: argparse.Namespace) -> Iterator[str]:
    with run_cluster(arguments) as directory:
        uri = json.loads(Path(directory, "cluster.json").read_text())["regions"]["us-east"]["uri"]
        # With one front, the driver has one connection pool for either system.
        yield re.sub(",[^/]*", "", uri)


@contextlib.contextmanager
def run_mongodb(arguments: argparse.Namespace) -> Iterator[str]:
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="hearthdb-shapes-")))
        password, ports = secrets.token_hex(16), range(arguments.mongodb_port, arguments.mongodb_port + 3)
        (directory / "key").touch(0o600)
        (directory / "key").write_text(secrets.token_hex(32))
        for port in ports:
            (directory / str(port)).mkdir()
            options = f"""--port {port} --dbpath {port} --bind_ip 127.0.0.1 --nounixsocket --replSet shapes
                --keyFile key --wiredTigerCacheSizeGB 2 --oplogSize 1024 --slowms 10000 --quiet
                --networkMessageCompressors disabled --setParameter minSnapshotHistoryWindowInSeconds=5"""
            command = ["taskset", "-c", arguments.server_cpus, arguments.mongod.resolve(), *options.split()]
            server = cleanup.enter_context(subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL))
            cleanup.callback(server.kill)
        admin = cleanup.enter_context(MongoClient[Any]("127.0.0.1", ports[0], directConnection=True)).admin
        members = [{"_id": port % 3, "host": f"127.0.0.1:{port}", "priority": int(port == ports[0])} for port in ports]
        configuration = {"_id": "shapes", "members": members, "settings": {"chainingAllowed": False}}
        deadline = time.monotonic() + STARTUP_TIMEOUT_S
        while not admin.command("hello")["isWritablePrimary"]:
            assert time.monotonic() < deadline, f"MongoDB has no primary after {STARTUP_TIMEOUT_S} s"
            with contextlib.suppress(OperationFailure):
                admin.command("replSetInitiate", configuration)
            time.sleep(0.2)
        admin.command("createUser", "root", pwd=password, roles=["root"], writeConcern={"w": 3})
        yield f"mongodb://root:{password}@127.0.0.1:{ports[0]}/?directConnection=true"


def encode_documents(documents: Iterable[Document]) -> list[RawBSONDocument]:
    """Encodes ahead of the timed section, which the driver's encoder would otherwise dominate."""
    return [RawBSONDocument(bson.encode(document)) for document in documents]


@functools.cache
def generate_documents(count: int, sentence_count: int = 10) -> tuple[list[Document], list[RawBSONDocument]]:
    """Returns plain and encoded documents. `_id` is the index, and `rank` is a random permutation of the indexes."""
    generator = random.Random(count)
    documents = [
        {
            "_id": index,
            "rank": rank,
            "group": rank % GROUP_COUNT,
            "tags": generator.sample(WORDS[:50], 3),
            "text": " ".join(generator.choices(SENTENCES, k=sentence_count)),
        }
        for index, rank in enumerate(generator.sample(range(count), count))
    ]
    return documents, encode_documents(documents)


def sum_field(items: Collection, expression: object) -> object:
    return items.aggregate([{"$group": {"_id": None, "sum": {"$sum": expression}}}]).next()["sum"]


def time_single_commands(system: System, items: Collection) -> None:
    documents, _ = generate_documents(COMMAND_COUNT)
    check, ids, ones = system.check_series, list(range(COMMAND_COUNT)), [1] * COMMAND_COUNT
    increment = {"$inc": {"count": 1}}
    items.create_index("rank", unique=True)
    check("insertOne", lambda index: items.insert_one(documents[index]).inserted_id, ids)
    check("findOne by _id", items.find_one, documents)
    check("findOne by index", lambda index: items.find_one({"rank": documents[index]["rank"]}), documents)
    check("updateOne", lambda index: items.update_one({"_id": index}, increment).modified_count, ones)
    updated = [document | {"count": 1} for document in documents]
    check("findOneAndUpdate", lambda index: items.find_one_and_update({"_id": index}, increment), updated)
    check("deleteOne", lambda index: items.delete_one({"_id": index, "count": 2}).deleted_count, ones)
    check("Upsert", lambda index: items.update_one({"_id": index, "rank": index}, increment, True).upserted_id, ids)
    system.check_shape("listIndexes", lambda: list(items.index_information()), ["_id_", "rank_1"], COMMAND_COUNT)


def time_bulk_writes(system: System, items: Collection) -> None:
    count, upsert_count = 50_000, 5_000
    _, encoded = generate_documents(count, sentence_count=0)
    items.create_index("rank")
    items.create_index("tags")
    with system.measure_shape("Insert 50,000 of 100 B, 2 indexes"):
        items.insert_many(encoded)
    increment = {"$inc": {"rank": 1}}
    system.check_shape("updateMany of 50,000", lambda: items.update_many({}, increment).modified_count, count)
    upserts = [UpdateOne({"_id": index * 20}, increment, upsert=True) for index in range(upsert_count)]
    system.check_shape("5,000 upserts in bulk", lambda: items.bulk_write(upserts).upserted_count, upsert_count // 2)
    assert sum_field(items, "$rank") == sum(range(count + 1)) + upsert_count
    system.check_shape("deleteMany of 50,000", lambda: items.delete_many({"_id": {"$lt": count}}).deleted_count, count)
    system.check_series(
        "Dequeue after those deletions",
        lambda _: items.find_one_and_delete({}, sort=[("_id", 1)]),
        [{"_id": count + index * 20, "rank": 1} for index in range(COMMAND_COUNT)],
    )


def time_large_documents(system: System, items: Collection, kind: str, count: int, size_bytes: int) -> None:
    generator = random.Random(size_bytes)

    def generate_payload() -> str | bytes:
        is_text = "text" in kind
        return (
            " ".join(generator.choices(SENTENCES, k=size_bytes // 91)) if is_text else generator.randbytes(size_bytes)
        )

    documents = [{"_id": index, "count": 0, "payload": generate_payload()} for index in range(count)]
    check, ones, increment = system.check_series, [1] * count, {"$inc": {"count": 1}}
    check(f"{kind}: insert", lambda index: items.insert_one(documents[index]).inserted_id, list(range(count)))
    check(f"{kind}: find", items.find_one, documents)
    check(f"{kind}: $inc", lambda index: items.update_one({"_id": index}, increment).modified_count, ones)
    check(
        f"{kind}: find one field", lambda index: items.find_one(index, {"_id": 0, "count": 1}), [{"count": 1}] * count
    )


def time_arrays(system: System, items: Collection) -> None:
    length, count = 10_000, 50
    check, ones = system.check_series, [1] * count
    items.insert_one({"_id": 0, "values": list(range(length))})

    def update_array(operator: str, value: int) -> int:
        return items.update_one({"_id": 0}, {operator: {"values": value}}).modified_count

    check("Array of 10,000: $push", lambda index: update_array("$push", length + index), ones)
    check("Array of 10,000: $addToSet", lambda index: update_array("$addToSet", length + count + index), ones)
    check("Array of 10,000: $pull", lambda index: update_array("$pull", index), ones)
    check("Array of 10,000: match", lambda index: items.count_documents({"values": length + index}), ones)
    assert items.find_one_and_delete({}) == {"_id": 0, "values": list(range(count, length + 2 * count))}
    items.create_index("values")
    documents = encode_documents({"_id": index, "values": list(range(index, index + 1000))} for index in range(count))
    check("Indexed array of 1,000: insert", lambda index: items.insert_one(documents[index]).acknowledged, ones)
    check("Indexed array of 1,000: $push", lambda index: update_array("$push", length + index), ones)
    check("Indexed array of 1,000: match", lambda index: items.count_documents({"values": index}) - index, ones)


def time_database(system: System, items: Collection, size: str) -> None:
    count = DOCUMENT_COUNTS[size]
    documents, encoded = generate_documents(count)
    first = min(documents, key=lambda document: document["rank"])
    group_sizes = Counter(document["group"] for document in documents)
    tag, word = first["tags"][0], WORDS[2]
    tag_count = sum(tag in document["tags"] for document in documents)
    word_count = sum(word in document["text"] for document in documents)

    def check_read(shape: str, run_operation: Callable[[], object], expected: object) -> None:
        system.check_shape(f"{size}: {shape}", run_operation, expected, min(20, 1 + 80_000 // count))

    def count_groups() -> dict[int, int]:
        return {group["_id"]: group["count"] for group in items.aggregate([{"$sortByCount": "$group"}])}

    with system.measure_shape(f"{size}: load"):
        items.insert_many(encoded)
    check_read("unindexed find", lambda: items.find({"rank": 0}).to_list(), [first])
    check_read("unindexed sort, limit 1", lambda: items.find_one(sort=[("rank", 1)]), first)
    check_read("unindexed count in arrays", lambda: items.count_documents({"tags": tag}), tag_count)
    check_read("regular expression", lambda: items.count_documents({"text": {"$regex": word}}), word_count)
    check_read("$group", count_groups, group_sizes)
    check_read("countDocuments", lambda: items.count_documents({}), count)
    system.check_shape(f"{size}: first estimatedDocumentCount", items.estimated_document_count, count)
    with system.measure_shape(f"{size}: read all"):
        batches: list[Any] = items.find_raw_batches(sort=[("_id", 1)]).to_list()
    assert b"".join(batches) == b"".join(document.raw for document in encoded)
    system.check_shape(f"{size}: build a unique index", lambda: items.create_index("rank", unique=True), "rank_1")
    system.check_shape(f"{size}: build a multikey index", lambda: items.create_index("tags"), "tags_1")
    items.create_index("group")
    check_read("indexed count", lambda: items.count_documents({"tags": tag}), tag_count)
    check_read("indexed distinct", lambda: sorted(items.distinct("group")), sorted(group_sizes))
    sample = random.Random(0).choices(documents, k=50)
    system.check_series(f"{size}: indexed find", lambda index: items.find_one({"rank": sample[index]["rank"]}), sample)
    system.check_shape(f"{size}: dropIndexes", lambda: items.drop_index("tags_1"), None)
    assert items.count_documents({"tags": tag}) == tag_count
    check_read("estimatedDocumentCount", items.estimated_document_count, count)
    check_read("dbStats", lambda: items.database.command("dbStats")["objects"], count)
    system.check_shape(f"{size}: drop", items.drop, None)
    assert items.find_one() is None


class PoolMonitor(ConnectionPoolLogger):
    """Counts the driver's authenticated connections."""

    ready_count = 0

    def connection_ready(self, event: ConnectionReadyEvent) -> None:
        self.ready_count += 1


def time_connections(system: System, items: Collection, count: int) -> None:
    """Sends bursts of `count` concurrent commands. Each takes its own connection from the driver's pool."""

    async def send_bursts() -> None:
        pool = PoolMonitor()
        options = {**CLIENT_OPTIONS, "maxPoolSize": count, "event_listeners": [pool]}
        async with AsyncMongoClient[Any](system.uri, maxConnecting=1000, connectTimeoutMS=0, **options) as client:
            collection, documents = client[items.database.name][items.name], [{"_id": id} for id in range(count)]
            await collection.find_one()
            with system.measure_shape(f"{count:,} connections: open"):
                while pool.ready_count < count:
                    assert not any(await asyncio.gather(*map(collection.find_one, documents)))
            with system.measure_shape(f"{count:,} connections: burst of inserts"):
                await asyncio.gather(*map(collection.insert_one, documents))
            with system.measure_shape(f"{count:,} connections: burst of finds"):
                assert await asyncio.gather(*map(collection.find_one, documents)) == documents

    asyncio.run(send_bursts())


GROUPS: dict[str, Callable[[System, Collection], None]] = {
    "single": time_single_commands,
    "bulk": time_bulk_writes,
    "arrays": time_arrays,
    "text": functools.partial(time_large_documents, kind="Document of 1 MB, text", count=20, size_bytes=10**6),
    "random": functools.partial(time_large_documents, kind="Document of 15 MB, random", count=3, size_bytes=15 * 10**6),
    **{size.replace(" ", ""): functools.partial(time_database, size=size) for size in DOCUMENT_COUNTS},
    "burst": functools.partial(time_connections, count=500),
    "connections": functools.partial(time_connections, count=CONNECTION_COUNT),
}


def format_samples(samples_ms: list[float]) -> str:
    median_ms = statistics.median(samples_ms)
    digits = 2 if median_ms < 10 else 0
    return f"{median_ms:,.{digits}f} ({min(samples_ms):,.{digits}f}-{max(samples_ms):,.{digits}f})"


def add_system_arguments(parser: argparse.ArgumentParser, requires_mongodb: bool = True) -> None:
    parser.add_argument("--mongod", type=Path, required=requires_mongodb, help="the path of MongoDB's server")
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--server-cpus", default="0-8", help="run this script on other CPUs, with taskset")
    parser.add_argument("--mongodb-port", type=int, default=28200, help="the first of three ports")
    parser.add_argument("--cluster-arguments", default="", help="for example '--base-port 12000'")


@contextlib.contextmanager
def run_systems(arguments: argparse.Namespace) -> Iterator[list[System]]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as cleanup:
        systems = []
        for name, run_servers in [
            ("HearthDB", run_hearthdb),
            *([("MongoDB", run_mongodb)] if arguments.mongod else []),
        ]:
            uri = cleanup.enter_context(run_servers(arguments))
            systems.append(System(name, uri, cleanup.enter_context(MongoClient(uri, **CLIENT_OPTIONS))))
        yield systems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="+", choices=list(GROUPS), default=list(GROUPS))
    parser.add_argument("--runs", type=int, default=3)
    add_system_arguments(parser)
    arguments = parser.parse_args()
    with run_systems(arguments) as systems:
        print("| Shape | HearthDB, ms: median (range) | MongoDB, ms | Ratio |\n| --- | --- | --- | --- |")
        for group in arguments.groups:
            for system in systems * arguments.runs:
                with system.create_collection() as items:
                    GROUPS[group](system, items)
            for shape in list(systems[0].samples_ms):
                ours, theirs = (system.samples_ms.pop(shape) for system in systems)
                ratio = statistics.median(ours) / statistics.median(theirs)
                print(f"| {shape} | {format_samples(ours)} | {format_samples(theirs)} | {ratio:.2f} |", flush=True)


if __name__ == "__main__":
    main()
