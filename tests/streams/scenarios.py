"""Change stream scenarios whose results must equal MongoDB's.

`python tests/streams/scenarios.py URI` records those of a MongoDB 7.0 replica set in `mongodb_results.json`.
"""

import datetime
import json
import sys
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bson import Binary, ObjectId, Timestamp
from pymongo import MongoClient
from pymongo.change_stream import ChangeStream
from pymongo.collection import Collection
from pymongo.database import Database as GenericDatabase
from pymongo.errors import OperationFailure

from harness import Document

Database = GenericDatabase[Document]

RESULTS_PATH = Path(__file__).with_name("mongodb_results.json")
# MongoDB can need some milliseconds to show an acknowledged write.
AWAIT_TIME_MS = 500 if __name__ == "__main__" else 10
IMAGES: Document = {"changeStreamPreAndPostImages": {"enabled": True}}
ORIGINAL: Document = {
    "number": 1,
    "text": "x" * 200,
    "nested": {"a": 1, "b": {"c": 2}, "0": 1},
    "tags": [3, 1, 2],
    "empty": [],
    "items": [{"k": 1, "v": 1}, {"k": 2, "v": 2}],
}
UPDATES: list[Document | list[Document]] = [
    {"$set": {"number": 2, "added": True}},
    {"$set": {"number": 1}},
    {"$set": {"number": 1.0}},
    {"$set": {"nested": {"a": 2, "b": {"c": 2}, "0": 1}}},
    {"$set": {"nested.b.c": 3, "nested.d": 4, "nested.0": 5}},
    {"$set": {"new.inner.leaf": 1}},
    {"$set": {"tags.1": 7}},
    {"$set": {"tags.5": 7}},
    {"$unset": {"number": 1, "nested.b.c": 1, "missing": 1, "tags.0": 1}},
    {"$inc": {"number": 1, "items.1.v": 1}},
    {"$rename": {"number": "nested.number"}},
    {"$push": {"tags": 4}},
    {"$push": {"empty": 4, "created": 5}},
    {"$push": {"tags": {"$each": [4, 5]}}},
    {"$push": {"tags": {"$each": [4], "$position": 0}}},
    {"$push": {"tags": {"$each": [4], "$slice": -2}}},
    {"$push": {"tags": {"$each": [4], "$sort": 1}}},
    {"$addToSet": {"tags": 4}},
    {"$pop": {"tags": 1}},
    {"$pull": {"items": {"k": 1}}},
    {"$inc": {"items.$[].v": 1}},
    {"$set": {"items.$[item].v": 9}},
    {"$set": {"items.$[item]": {"k": 2, "v": 9}}},
    [{"$set": {"number": 2}}],
    [{"$set": {"nested.a": 3}}, {"$unset": "empty"}],
    [{"$set": {"tags": [3, 1]}}],
    [{"$set": {"tags": [3, 1, 2, 4]}}],
    [{"$replaceWith": {"_id": "$_id", "other": 1}}],
]


def normalize_value(value: Any, database_name: str) -> Any:
    """Replaces the values that differ between runs by their types."""
    if isinstance(value, dict):
        # HearthDB identifies a session by `id` alone.
        return {name: normalize_value(item, database_name) for name, item in value.items() if name != "uid"}
    if isinstance(value, list):
        return [normalize_value(item, database_name) for item in value]
    if isinstance(value, Binary | ObjectId | Timestamp | datetime.datetime):
        return type(value).__name__
    return "DATABASE" if value == database_name else value


def open_stream(
    source: Database | Collection[Document], pipeline: Any = None, **options: Any
) -> ChangeStream[Document]:
    return source.watch(pipeline, max_await_time_ms=AWAIT_TIME_MS, **options)


def read_events(database: Database, stream: ChangeStream[Document]) -> list[Document]:
    """Returns the events so far, followed by the stream's error if it has one."""
    events: list[Document] = []
    try:
        while stream.alive and (event := stream.try_next()) is not None:
            events.append(normalize_value(event | {"_id": "TOKEN"}, database.name))
    except OperationFailure as error:
        events.append({"error": error.code})
    return events


def run_updates(database: Database) -> list[Document]:
    database.entries.insert_many([{"_id": index, **ORIGINAL} for index in range(len(UPDATES))])
    with open_stream(
        database.entries, [{"$project": {"updateDescription": 1, "documentKey": 1, "operationType": 1}}]
    ) as stream:
        for index, update in enumerate(UPDATES):
            array_filters = [{"item.k": 2}] if "$[item]" in str(update) else None
            database.entries.update_one({"_id": index}, update, array_filters=array_filters)
        return read_events(database, stream)


def write_documents(database: Database) -> None:
    database.entries.insert_one({"_id": 1, "a": 1})
    database.entries.update_one({"_id": 1}, {"$inc": {"a": 1}})
    database.entries.replace_one({"_id": 1}, {"b": 1})
    database.entries.update_one({"_id": 2}, {"$set": {"a": 1}}, upsert=True)
    database.entries.find_one_and_update({"_id": 2}, {"$set": {"a": 5}})
    database.entries.delete_one({"_id": 1})
    database.others.insert_one({"_id": 3})


def run_image_modes(database: Database, collection_options: Document) -> list[list[Document]]:
    database.create_collection("entries", **collection_options)
    modes: list[Document] = [{}, {"full_document": "updateLookup"}]
    # MongoDB reads ahead, so it would report a missing image before the first insertion.
    for mode, kind in (("whenAvailable", ""), ("required", "insert")):
        pipeline = [{"$match": {"operationType": {"$ne": kind}}}]
        modes += [{name: mode, "pipeline": pipeline} for name in ("full_document", "full_document_before_change")]
    streams = [open_stream(database.entries, **mode) for mode in modes]
    write_documents(database)
    return [read_events(database, stream) for stream in streams]


def run_transaction(database: Database) -> list[Document]:
    database.create_collection("entries")
    with open_stream(database) as stream, database.client.start_session() as session:
        with session.start_transaction():
            database.entries.insert_one({"_id": 1, "a": 1}, session=session)
            database.entries.update_one({"_id": 1}, {"$inc": {"a": 1}}, session=session)
            database.entries.delete_one({"_id": 1}, session=session)
        session.start_transaction()
        database.entries.insert_one({"_id": "aborted"}, session=session)
        session.abort_transaction()
        return [event | {"txnNumber": "txnNumber" in event} for event in read_events(database, stream)]


def run_definitions(database: Database) -> list[list[Document]]:
    database.create_collection("target")
    streams = [open_stream(database), open_stream(database, show_expanded_events=True)]
    streams += [open_stream(database[name]) for name in ("entries", "target", "dropped")]
    database.create_collection("entries", validator={"a": {"$type": "int"}})
    database.entries.create_index("a", expireAfterSeconds=100)
    database.command("collMod", "entries", index={"name": "a_1", "expireAfterSeconds": 200})
    database.command("collMod", "entries", **IMAGES)
    database.entries.drop_index("a_1")
    database.dropped.insert_one({"_id": 1, "a": {"0": 1}})
    database.dropped.update_one({"_id": 1}, {"$set": {"a.0": 2}})
    database.dropped.create_index("a")
    database.command("collMod", "dropped")
    database.dropped.drop()
    database.entries.rename("target", dropTarget=True)
    return [read_events(database, stream) for stream in streams]


def run_database_drop(database: Database) -> list[list[Document]]:
    database.create_collection("entries")
    only_inserts = [{"$match": {"operationType": "insert"}}]
    streams = [open_stream(database), open_stream(database.entries), open_stream(database.entries, only_inserts)]
    database.client.drop_database(database.name)
    return [[*read_events(database, stream), {"alive": stream.alive}] for stream in streams]


def run_pipelines(database: Database) -> list[list[Document]]:
    pipelines: list[list[Document]] = [
        [{"$match": {"operationType": {"$in": ["insert", "delete"]}, "ns.coll": "entries"}}, {"$unset": "wallTime"}],
        [{"$match": {"updateDescription.updatedFields.a": {"$gt": 2}}}, {"$addFields": {"id": "$documentKey._id"}}],
        [{"$replaceRoot": {"newRoot": {"_id": "$_id", "kind": "$operationType"}}}],
        [{"$project": {"_id": 0}}],
        [{"$set": {"_id": "changed"}}],
    ]
    streams = [open_stream(database, pipeline) for pipeline in pipelines]
    write_documents(database)
    return [read_events(database, stream) for stream in streams]


def run_invalid_commands(database: Database) -> list[int | None]:
    with open_stream(database.entries) as stream:
        database.entries.insert_one({})
        database.entries.drop()
        token, _, invalidation = [event["_id"] for event in stream]
    fields: list[Any] = [
        {"unknown": 1},
        {"fullDocument": "unknown"},
        {"fullDocument": 1},
        {"fullDocumentBeforeChange": "updateLookup"},
        {"resumeAfter": {"_data": "invalid"}},
        {"resumeAfter": {"other": 1}},
        {"resumeAfter": invalidation},
        {"startAfter": invalidation},
        {"resumeAfter": token, "startAfter": token},
        {"resumeAfter": token, "startAtOperationTime": Timestamp(1, 1)},
        {"startAtOperationTime": 1},
        1,
    ]
    stages: list[list[Document]] = [
        [{"$group": {"_id": 1}}],
        [{"$limit": 1}],
        [{"$unknown": 1}],
        [{"$changeStreamSplitLargeEvent": {}}, {"$match": {}}],
        [{"$changeStreamSplitLargeEvent": {"a": 1}}],
    ]
    pipelines = [[{"$changeStream": value}] for value in fields] + [[{"$changeStream": {}}, *tail] for tail in stages]
    codes: list[int | None] = []
    for pipeline in pipelines:
        try:
            database.command("aggregate", "entries", pipeline=pipeline, cursor={})
            codes.append(None)
        except OperationFailure as error:
            codes.append(error.code)
    return codes


SCENARIOS: dict[str, Callable[[Database], Any]] = {
    "updates": run_updates,
    "without_images": lambda database: run_image_modes(database, {}),
    "with_images": lambda database: run_image_modes(database, IMAGES),
    "transaction": run_transaction,
    "definitions": run_definitions,
    "database_drop": run_database_drop,
    "pipelines": run_pipelines,
    "invalid_commands": run_invalid_commands,
}

if __name__ == "__main__":
    client: MongoClient[Document] = MongoClient(sys.argv[1], w="majority")
    results = {name: run_scenario(client[f"streams_{uuid.uuid4().hex}"]) for name, run_scenario in SCENARIOS.items()}
    lines = [f"{json.dumps(name)}: {json.dumps(result)}" for name, result in results.items()]
    RESULTS_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")
