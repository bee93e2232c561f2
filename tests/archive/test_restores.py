"""`restoreDatabase`, `undropDatabase` and `eraseDatabase` on a cluster whose archive is a directory."""

import json
import os
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta

import pytest

from archives import FAST_UPLOADS, list_objects, mark_time, read_state, restore_copy, wait_for_archive
from control import PASSWORD, create_user, expect_error
from harness import Client, Cluster, Database, Document, generate_name, run_cluster, run_hearthdb

HOME, OTHER_REGION = "us-east", "eu-west"


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster([HOME, OTHER_REGION], ["--archive", "--fronts", 1, "--rtt-ms", "2-4", *FAST_UPLOADS]) as running:
        yield running


def test_restore_each_earlier_state(database: Database) -> None:
    entries, states = database.entries, [(mark_time(), read_state(database))]
    changes: list[Callable[[], object]] = [
        lambda: entries.insert_many({"_id": index, "rank": -index} for index in range(100)),
        lambda: entries.create_index("rank", unique=True),
        lambda: entries.update_many({"_id": {"$lt": 10}}, {"$set": {"mood": "calm"}}),
        # These two are staged in parts.
        lambda: entries.insert_many(
            {"_id": index, "rank": index, "data": os.urandom(300)} for index in range(100, 20_000)
        ),
        lambda: entries.delete_many({"_id": {"$gte": 50, "$lt": 19_000}}),
        lambda: database.create_collection("habits", validator={"name": {"$type": "string"}}),
        entries.drop,
    ]
    for change in changes:
        change()
        states.append((mark_time(), read_state(database)))
    for at_time, state in reversed(states):
        copy = restore_copy(database, at_time)
        assert read_state(copy) == state
        if "rank_1" in state.get("entries", ((), ()))[1]:
            assert len(list(copy.entries.find({"rank": {"$lt": 10**9}}).hint("rank_1"))) == len(state["entries"][2])
        copy.client.drop_database(copy)


def test_replace_a_database_and_undo_that(cluster: Cluster) -> None:
    admin, schema = cluster.connect_client().admin, generate_name("schema")
    admin.command("applySchema", schema, collections={"entries": {"indexes": [{"key": {"day": 1}, "name": "by_day"}]}})
    database = cluster.create_database(schema=schema)
    database.entries.insert_one({"_id": 1})
    stream = database.watch(max_await_time_ms=50)
    first_time, incarnation = mark_time(), admin.command("describeDatabase", database.name)["incarnation"]
    database.entries.insert_one({"_id": 2})
    second_time = mark_time()
    assert next(stream)["documentKey"] == {"_id": 2}
    admin.command(
        "applySchema", schema, collections={"entries": {"indexes": [{"key": {"mood": 1}, "name": "by_mood"}]}}
    )

    reply = admin.command("restoreDatabase", database.name, atTime=first_time, replace=True)
    assert (reply["region"], reply["schema"]) == (HOME, schema)
    assert reply["incarnation"] != incarnation
    assert [event["operationType"] for event in stream][-1] == "invalidate"
    assert read_state(database) == {"entries": ({}, ["_id_", "by_mood"], [{"_id": 1}])}
    with database.watch() as new_stream:
        database.entries.insert_one({"_id": 3})
        assert next(new_stream)["documentKey"] == {"_id": 3}
    assert restore_copy(database, mark_time()).entries.distinct("_id") == [1, 3]
    admin.command("restoreDatabase", database.name, atTime=second_time, replace=True)
    assert database.entries.distinct("_id") == [1, 2]


def test_restore_across_a_move_into_the_latest_home(database: Database) -> None:
    admin = database.client.admin
    database.entries.insert_one({"_id": 1})
    first_time = mark_time()
    admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
    database.entries.insert_one({"_id": 2})
    last_time = mark_time()
    wait_for_archive(database, last_time)
    for step in range(11):
        copy = restore_copy(database, first_time + (last_time - first_time) * step / 10)
        assert copy.entries.distinct("_id") in {0: [[1]], 10: [[1, 2]]}.get(step, [[1], [1, 2]])
        assert admin.command("describeDatabase", copy.name)["region"] == OTHER_REGION


def test_undrop_the_latest_database_of_a_name(database: Database) -> None:
    admin = database.client.admin
    with expect_error(48, "exists in region"):
        admin.command("undropDatabase", database.name)
    for generation in range(2):
        admin.command("createDatabase", database.name, region=HOME)
        database.entries.insert_one({"_id": generation})
        database.command("dropDatabase")
    dropped_time = mark_time()
    admin.command("undropDatabase", database.name)
    assert database.entries.distinct("_id") == [1]
    with expect_error(26, "had been dropped"):
        restore_copy(database, dropped_time)


def test_erase_a_database_from_every_region(cluster: Cluster, database: Database) -> None:
    admin, other = database.client.admin, cluster.create_database()
    for written in (database, other):
        written.entries.insert_one({"_id": 1})
    first_time = mark_time()
    admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
    database.entries.insert_one({"_id": 2})
    second_time = mark_time()
    reply = admin.command("eraseDatabase", database.name)
    assert (reply["wasDropped"], reply["erasedKeyCount"]) == (True, 2)
    assert not admin.command("eraseDatabase", database.name)["wasDropped"]
    with expect_error(26, "erased"):
        admin.command("undropDatabase", database.name)
    admin.command("createDatabase", database.name, region=HOME)
    database.entries.insert_one({"_id": 3})
    for at_time in (first_time, second_time):
        with expect_error(26):
            restore_copy(database, at_time)
    assert restore_copy(database, mark_time()).entries.distinct("_id") == [3]
    assert restore_copy(other, first_time).entries.distinct("_id") == [1]


def test_encrypt_everything_and_upload_nothing_while_idle(cluster: Cluster, database: Database) -> None:
    text, directory = os.urandom(16).hex(), cluster.directory / "archive"
    database.entries.insert_one({"text": text})
    wait_for_archive(database, mark_time() + timedelta(seconds=1))
    paths = list_objects(directory)
    description = wait_for_archive(database, mark_time() + timedelta(seconds=1))
    assert description["earliestRestoreTime"] < description["latestRestoreTime"]
    assert list_objects(directory) == paths
    for path in paths:
        assert database.name not in str(path)
        assert not any(secret.encode() in path.read_bytes() for secret in (text, database.name))


def test_reject_a_corrupt_object_and_change_nothing(cluster: Cluster, database: Database) -> None:
    wait_for_archive(database, mark_time())
    earlier_paths = set(list_objects(cluster.directory / "archive"))
    database.entries.insert_one({"_id": 1, "data": os.urandom(10_000)})
    at_time = mark_time()
    wait_for_archive(database, at_time)
    database.entries.insert_one({"_id": 2})
    new_paths = set(list_objects(cluster.directory / "archive", "0/*")) - earlier_paths
    path = max(new_paths, key=lambda path: path.stat().st_size)
    contents = path.read_bytes()
    for corrupt in (contents[:5000] + bytes([contents[5000] ^ 1]) + contents[5001:], contents[:5000], b""):
        path.write_bytes(corrupt)
        try:
            with expect_error(96, "is damaged"):
                database.client.admin.command("restoreDatabase", database.name, atTime=at_time, replace=True)
        finally:
            path.write_bytes(contents)
        assert database.entries.distinct("_id") == [1, 2]
    assert restore_copy(database, at_time).entries.distinct("_id") == [1]


def test_reject_bad_arguments_and_missing_roles(cluster: Cluster, database: Database) -> None:
    admin, name, now = database.client.admin, database.name, mark_time()
    invalid_commands: list[tuple[int, str, Document]] = [
        (246, "latestRestoreTime is", {"restoreDatabase": name, "atTime": now + timedelta(hours=1), "replace": True}),
        (26, "did not exist", {"restoreDatabase": name, "atTime": datetime(2001, 1, 1, tzinfo=UTC), "replace": True}),
        (26, "has no database", {"restoreDatabase": "missing", "atTime": now}),
        (48, "pass as or replace", {"restoreDatabase": name, "atTime": now}),
        (14, "a date", {"restoreDatabase": name, "atTime": "yesterday", "replace": True}),
        (2, "not both", {"restoreDatabase": name, "atTime": now, "as": "other", "replace": True}),
        (2, "must be s3://", {"configureRegion": HOME, "archive": {"url": "archive"}}),
        (2, "only a bucket", {"configureRegion": HOME, "archive": {"url": "s3://key:secret@bucket"}}),
        (2, "positive", {"configureRegion": HOME, "archive": {"url": "file:///a", "retentionSeconds": 0}}),
        (6, "unavailable", {"configureRegion": HOME, "archive": {"url": f"file://{cluster.log_path}"}}),
    ]
    for code, pattern, command in invalid_commands:
        with expect_error(code, pattern):
            admin.command(command)
    owner = cluster.connect_client(username=create_user(database.client, "dbOwner", f"{name}*"), password=PASSWORD)
    writer = cluster.connect_client(username=create_user(database.client, "readWrite", f"{name}*"), password=PASSWORD)
    source = {"url": f"file://{cluster.directory}/archive", "region": HOME, "key": bytes(32)}
    unauthorized_commands: list[tuple[Client, Document]] = [
        (writer, {"restoreDatabase": name, "atTime": now, "replace": True}),
        (writer, {"eraseDatabase": name}),
        (owner, {"restoreDatabase": name, "atTime": now, "as": "other"}),
        (owner, {"restoreDatabase": "other", "atTime": now, "as": f"{name}_copy"}),
        (owner, {"restoreDatabase": name, "replace": True, "source": source}),
        (owner, {"configureRegion": HOME, "archive": False}),
    ]
    for client, command in unauthorized_commands:
        with expect_error(13):
            client.admin.command(command)
    owner.admin.command({"restoreDatabase": name, "atTime": now, "as": f"{name}_copy"})


def test_use_the_command_line(cluster: Cluster, database: Database) -> None:
    database.entries.insert_one({"_id": 1})
    options, copy = ["--dir", cluster.directory], database.client[generate_name()]
    run_hearthdb("restore-database", database.name, "--at", mark_time().isoformat(), "--as", copy.name, *options)
    run_hearthdb("drop-database", copy.name, *options)
    run_hearthdb("undrop-database", copy.name, *options)
    assert copy.entries.distinct("_id") == [1]
    assert json.loads(run_hearthdb("erase-database", copy.name, "--json", *options).stdout)["wasDropped"]
    assert f"Archive of {HOME}: " in run_hearthdb("status", *options).stdout
