"""The events, options and positions of change streams, on a cluster without faults."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from bson import Int64, Timestamp
from pymongo.change_stream import ChangeStream
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure

from control import generate_session_id, send_command
from harness import Cluster, Database, Document, generate_name, run_cluster, wait_until

from .scenarios import IMAGES, RESULTS_PATH, SCENARIOS


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def read_events(stream: ChangeStream[Document]) -> list[Document]:
    """Returns the events of all acknowledged commits."""
    return list(iter(lambda: stream.try_next() if stream.alive else None, None))


def read_ids(stream: ChangeStream[Document]) -> list[Any]:
    return [event["documentKey"]["_id"] for event in read_events(stream)]


def watch_entries(database: Database, **options: Any) -> ChangeStream[Document]:
    return database.entries.watch(max_await_time_ms=10, **options)


def assert_history_lost(database: Database, **options: Any) -> None:
    with pytest.raises(OperationFailure) as error:
        read_events(watch_entries(database, **options))
    assert error.value.code == 286 and error.value.has_error_label("NonResumableChangeStreamError")


@pytest.mark.parametrize("name", SCENARIOS)
def test_equal_mongodb(database: Database, name: str) -> None:
    assert SCENARIOS[name](database) == json.loads(RESULTS_PATH.read_text())[name]


def test_resume_after_every_event_on_another_front(cluster: Cluster, database: Database) -> None:
    stream = watch_entries(cluster.connect_client(front_index=0)[database.name])
    tokens = [stream.resume_token]
    database.entries.insert_many([{"_id": index} for index in range(3)])
    database.others.insert_one({})
    database.entries.insert_one({"_id": 3})
    tokens += [event["_id"] for event in read_events(stream)]
    other = cluster.connect_client(front_index=1)[database.name]
    for index, token in enumerate(tokens):
        assert read_ids(watch_entries(other, resume_after=token, batch_size=2)) == list(range(index, 4))
    digits = [token["_data"] for token in tokens if token]
    assert digits == sorted(set(digits))
    with pytest.raises(OperationFailure, match="belongs to another database"):
        watch_entries(cluster.create_database(), resume_after=tokens[0])


def test_start_at_the_operation_time_of_a_write_a_commit_or_a_read(database: Database) -> None:
    stream, times = watch_entries(database), []
    with database.client.start_session() as session:
        for index in range(50):
            if index % 2:
                session.start_transaction()
            database.entries.insert_one({"_id": index}, session=session)
            if index % 2:
                session.commit_transaction()
            times.append(session.operation_time)
    assert [event["clusterTime"] for event in read_events(stream)] == times and len(set(times)) == 50
    assert read_ids(watch_entries(database, start_at_operation_time=times[47])) == [47, 48, 49]
    read_time = database.command("find", "entries")["operationTime"]
    database.entries.insert_one({"_id": 50})
    assert read_ids(watch_entries(database, start_at_operation_time=read_time)) == [50]
    future_time = Timestamp(read_time.time + 1000, 0)
    assert read_ids(watch_entries(database, start_at_operation_time=future_time)) == []


def test_reject_the_time_of_a_retry(cluster: Cluster, database: Database) -> None:
    database = cluster.connect_client(front_index=0)[database.name]
    stream, fields = watch_entries(database), {"lsid": generate_session_id(), "txnNumber": Int64(1)}
    insert = {"insert": "entries", "documents": [{}]}
    replies = [send_command(database, insert | fields) for _ in range(2)]
    fields |= {"txnNumber": Int64(2), "autocommit": False}
    statement_time = send_command(database, insert | fields | {"startTransaction": True})["operationTime"]
    replies += [send_command(database.client.admin, {"commitTransaction": 1, **fields}) for _ in range(2)]
    times = [event["clusterTime"] for event in read_events(stream)]
    assert times == [reply["operationTime"] for reply in replies[::2]] and statement_time <= times[1]
    for reply in replies[1::2]:
        assert_history_lost(database, start_at_operation_time=reply["operationTime"])


def test_start_at_or_reject_the_time_of_a_mappers_commit(cluster: Cluster, database: Database) -> None:
    client = cluster.connect_client(driver=DriverInfo("Mongoose"))

    def commit_entry(entry_id: int, session_time: Timestamp) -> Timestamp | None:
        with client.start_session() as session:
            session.advance_operation_time(session_time)
            with session.start_transaction():
                client[database.name].entries.insert_one({"_id": entry_id}, session=session)
            return session.operation_time

    with watch_entries(database):
        assert read_ids(watch_entries(database, start_at_operation_time=commit_entry(1, Timestamp(1, 0)))) == [1]
        # The session has the time of another shard, whose clock is ahead.
        assert_history_lost(database, start_at_operation_time=commit_entry(2, Timestamp(int(time.time()) + 100, 1)))


def test_reject_a_time_before_the_first_stream(database: Database) -> None:
    write_time = database.command("insert", "entries", documents=[{"_id": 1}])["operationTime"]
    assert_history_lost(database, start_at_operation_time=write_time)


def test_record_a_transaction_that_precedes_the_first_stream(database: Database) -> None:
    with database.client.start_session() as session, session.start_transaction():
        database.entries.insert_one({"_id": 1}, session=session)
        stream = watch_entries(database)
    assert read_ids(stream) == [1]


def test_report_the_writes_of_out_and_merge(database: Database) -> None:
    database.sources.insert_one({"_id": 1})
    database.entries.insert_one({"_id": 0})
    stream = watch_entries(database)
    database.sources.aggregate([{"$out": "entries"}])
    database.sources.aggregate([{"$set": {"mood": 5}}, {"$merge": "entries"}])
    assert read_ids(stream) == [0, 1, 1]


def test_omit_the_events_of_failed_writes(database: Database) -> None:
    database.entries.create_index("key", unique=True)
    database.entries.insert_many([{"_id": 1, "key": 1}, {"_id": 2, "key": 2}])
    stream = watch_entries(database)
    updates = [{"q": {}, "u": {"$set": {"key": 9}}, "multi": True}, {"q": {"_id": 2}, "u": {"$set": {"key": 3}}}]
    assert len(database.command("update", "entries", updates=updates, ordered=False)["writeErrors"]) == 1
    assert read_ids(stream) == [2]


def test_wake_a_waiting_get_more_and_report_expiry(cluster: Cluster, database: Database) -> None:
    database = cluster.connect_client(front_index=0)[database.name]
    database.entries.create_index("at", expireAfterSeconds=1)
    cursor = database.command("aggregate", "entries", pipeline=[{"$changeStream": {}}], cursor={})["cursor"]
    with database.entries.watch(max_await_time_ms=3_600_000) as stream, ThreadPoolExecutor() as executor:
        events = executor.submit(lambda: [next(stream)["operationType"] for _ in range(2)])
        database.entries.update_one({}, {"$currentDate": {"at": True}}, upsert=True)
        assert events.result(timeout=60) == ["insert", "delete"]
    assert database.command("killCursors", "entries", cursors=[cursor["id"]])["cursorsKilled"] == [cursor["id"]]
    with pytest.raises(OperationFailure, match="not found"):
        database.command("getMore", Int64(cursor["id"]), collection="entries")


def test_take_retention_and_images_from_a_schema(cluster: Cluster) -> None:
    schema, admin = generate_name("schema"), cluster.connect_client().admin
    declaration = {"validator": {"a": {"$gt": 0}}, "changeStreamRetentionSeconds": 604_800, **IMAGES}
    with pytest.raises(OperationFailure, match="from 0 to 604800"):
        admin.command("applySchema", schema, collections={"entries": {"changeStreamRetentionSeconds": 604_801}})
    admin.command("applySchema", schema, collections={"entries": declaration})
    database = cluster.create_database(schema=schema)
    write_time = database.command("insert", "entries", documents=[{"_id": 1, "a": 1}])["operationTime"]
    database.entries.delete_one({})
    stream = watch_entries(database, start_at_operation_time=write_time, full_document_before_change="required")
    assert [event.get("fullDocumentBeforeChange") for event in read_events(stream)] == [None, {"_id": 1, "a": 1}]
    assert database.entries.options() == declaration
    with pytest.raises(OperationFailure, match="use applySchema"):
        database.command("collMod", "entries", changeStreamPreAndPostImages={"enabled": False})

    admin.command("applySchema", schema, collections={"entries": {"validator": {"a": {"$gt": 0}}}})
    wait_until(lambda: "changeStreamRetentionSeconds" not in database.entries.options(), "the version is adopted")
    database.command("collMod", "entries", changeStreamRetentionSeconds=1)
    token = stream.resume_token
    database.entries.insert_one({"_id": 2, "a": 1})
    assert read_ids(stream) == [2]
    time.sleep(1.1)
    assert_history_lost(database, resume_after=token)
    assert read_ids(watch_entries(database, resume_after=stream.resume_token)) == []


def test_start_after_the_drop_of_a_collection_or_database(cluster: Cluster, database: Database) -> None:
    stream = watch_entries(database)
    database.entries.insert_one({"_id": 1})
    database.entries.drop()
    database.entries.insert_one({"_id": 2})
    _, drop, invalidation = read_events(stream)
    assert read_events(watch_entries(database, resume_after=drop["_id"])) == [invalidation]
    stream = watch_entries(database, start_after=invalidation["_id"])
    assert read_ids(stream) == [2]

    token, admin = stream.resume_token, database.client.admin
    database_stream = database.watch(resume_after=token, batch_size=1)
    database.client.drop_database(database.name)
    admin.command("createDatabase", database.name, region="us-east")
    events = read_events(database_stream)
    assert [event["operationType"] for event in events] == ["drop", "dropDatabase", "invalidate"]
    assert read_events(database.watch(resume_after=events[0]["_id"]))[-1]["operationType"] == "invalidate"
    # Only a front whose cached route names the former shard finds the end of the history.
    try:
        late_events = read_events(watch_entries(database, resume_after=token))
        assert [event["operationType"] for event in late_events] == ["drop", "invalidate"]
    except OperationFailure as error:
        assert error.code == 286 and error.has_error_label("NonResumableChangeStreamError")
    # A read replaces the cached route of its connection's thread.
    rerouted_database = cluster.connect_client(front_index=0, maxPoolSize=1)[database.name]
    assert rerouted_database.entries.find_one() is None
    assert_history_lost(rerouted_database, resume_after=token)
    stream = watch_entries(database, start_after=events[-1]["_id"])
    database.entries.insert_one({"_id": 3})
    assert read_ids(stream) == [3]

    database.client.drop_database(database.name)
    admin.command("createDatabase", database.name, region="us-east")
    database.entries.insert_one({"_id": 4})
    assert_history_lost(database, start_after=read_events(stream)[-1]["_id"])


def test_fail_a_stream_that_lags_at_the_drop_of_its_database(database: Database) -> None:
    current, *lagging = watch_entries(database), watch_entries(database), database.watch()
    database.entries.insert_one({"_id": 1})
    assert read_ids(current) == [1]
    database.client.drop_database(database.name)
    assert [event["operationType"] for event in read_events(current)] == ["drop", "invalidate"]
    for stream in lagging:
        with pytest.raises(OperationFailure, match="was dropped or replaced", check=lambda error: error.code == 286):
            stream.next()


def test_stream_a_large_commit_and_split_a_large_event(database: Database) -> None:
    database.create_collection("entries", **IMAGES)
    stream = watch_entries(database)
    database.entries.insert_many([{"_id": index, "text": "x" * 100} for index in range(20_000)])
    assert read_ids(stream) == list(range(20_000))

    database.entries.insert_one({"_id": "large", "text": "x" * 10_000_000})
    options = {"full_document": "required", "full_document_before_change": "required"}
    whole = watch_entries(database, **options)
    split = watch_entries(database, pipeline=[{"$changeStreamSplitLargeEvent": {}}], **options)
    database.entries.update_one({"_id": "large"}, {"$set": {"a": 1}})
    with pytest.raises(OperationFailure) as error:
        next(whole)
    assert error.value.code == 10334
    first, second = read_events(split)
    assert [first["splitEvent"], second["splitEvent"]] == [{"fragment": 1, "of": 2}, {"fragment": 2, "of": 2}]
    assert first["fullDocument"]["a"] == 1 and "a" not in second["fullDocumentBeforeChange"]
    pipeline: list[Document] = [{"$changeStreamSplitLargeEvent": {}}]
    assert read_events(watch_entries(database, pipeline=pipeline, resume_after=first["_id"], **options)) == [second]


def test_require_the_read_role_and_end_at_a_revocation(cluster: Cluster, database: Database) -> None:
    user, admin = generate_name(), database.client.admin
    admin.command("createUser", user, pwd="secret", roles=[{"role": "read", "db": database.name}])
    client = cluster.connect_client(username=user, password="secret")
    with pytest.raises(OperationFailure, match="not authorized"):
        client[cluster.create_database().name].watch()
    stream = client[database.name].watch(max_await_time_ms=3_600_000)
    with ThreadPoolExecutor() as executor:
        event = executor.submit(stream.next)
        admin.command("dropUser", user)
        error = event.exception(timeout=10)
    assert isinstance(error, OperationFailure) and error.code == 13


def test_count_streams_events_and_lost_histories(cluster: Cluster, database: Database) -> None:
    def read_counters() -> list[float]:
        names = ("streams_opened_total", "stream_events_total", 'failures_total{code="ChangeStreamHistoryLost"}')
        return [cluster.sum_metric(f"hearthdb_front_{name}", "front") for name in names]

    expected_counts = [count + increase for count, increase in zip(read_counters(), (1, 2, 1), strict=True)]
    stream = watch_entries(database)
    database.entries.insert_many([{}, {}])
    read_events(stream)
    assert_history_lost(database, start_at_operation_time=Timestamp(1, 0))
    assert read_counters() == expected_counts


def test_reject_unsupported_scopes(database: Database) -> None:
    with pytest.raises(OperationFailure, match="'allChangesForCluster' needs the database 'admin'"):
        database.aggregate([{"$changeStream": {"allChangesForCluster": True}}])
    with pytest.raises(OperationFailure, check=lambda error: error.code == 166):
        database.create_collection("recent", viewOn="entries").watch()
    with pytest.raises(OperationFailure, match="does not exist"):
        database.client[generate_name()].watch()
    with database.client.start_session() as session, pytest.raises(OperationFailure, match="in a transaction"):
        session.with_transaction(lambda session: database.watch(session=session))
