"""The region feed: its events, positions, partitions, roles and bounds."""

import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from bson import Timestamp
from pymongo.change_stream import ChangeStream
from pymongo.errors import BulkWriteError, OperationFailure

from archives import FAST_UPLOADS, mark_time, restore_copy
from documents import count_files_with_marker
from harness import Client, Cluster, Document, generate_name, run_cluster, wait_until

from .test_faults import find_leader


class Feed:
    """A feed with options that `watch()` lacks. Each `read_events` opens a new cursor at the last token.

    Its client must have one front, because PyMongo does not send the command `getMore` to the front of its cursor.
    """

    def __init__(self, client: Client, **options: Any) -> None:
        self.client, self.options = client, {"allChangesForCluster": True, **options}
        self.token: Document | None = None
        self.read_events()

    def read_events(self) -> list[Document]:
        """Returns the events up to the first empty `getMore`."""
        admin, events = self.client.admin, []
        stage = {"$changeStream": {**self.options, "resumeAfter": self.token}}
        with self.client.start_session() as session:
            cursor = admin.command("aggregate", 1, pipeline=[stage], cursor={}, session=session)["cursor"]
            events += cursor["firstBatch"]
            while cursor.get("nextBatch") != []:
                command = {"getMore": cursor["id"], "collection": "$cmd.aggregate", "maxTimeMS": 100}
                cursor = admin.command(command, session=session)["cursor"]
                events += cursor["nextBatch"]
        self.token = cursor["postBatchResumeToken"]
        return events


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east", "eu-west"], ["--archive", *FAST_UPLOADS]) as running_cluster:
        yield running_cluster


def watch_databases(client: Client, prefix: str, **options: Any) -> ChangeStream[Document]:
    return client.watch([{"$match": {"ns.db": {"$regex": f"^{prefix}"}}}], max_await_time_ms=100, **options)


def take_events(stream: ChangeStream[Document], event_count: int) -> list[Document]:
    events: list[Document] = []

    def has_all_events() -> bool:
        while len(events) < event_count and (event := stream.try_next()):
            events.append(event)
        return len(events) == event_count

    wait_until(has_all_events, f"the feed has returned {event_count} events")
    return events


def list_kinds(events: list[Document], database_name: str) -> list[str]:
    return [event["operationType"] for event in events if event["ns"]["db"] == database_name]


def test_return_the_events_of_a_database_stream(cluster: Cluster) -> None:
    database = cluster.create_database()
    options: Document = {"show_expanded_events": True, "full_document_before_change": "whenAvailable"}
    feed = watch_databases(database.client, database.name, full_document="whenAvailable", **options)
    stream = database.watch(max_await_time_ms=10, full_document="whenAvailable", **options)
    database.create_collection("images", changeStreamPreAndPostImages={"enabled": True})
    for collection in (database.entries, database.images):
        collection.create_index("name", unique=True)
        with pytest.raises(BulkWriteError):
            collection.insert_many([{"_id": index, "name": index // 2} for index in range(4)], ordered=False)
        with database.client.start_session() as session, session.start_transaction():
            collection.update_one({"_id": 0}, {"$set": {"mood": 3}}, session=session)
            collection.replace_one({"_id": 2}, {"name": 9}, session=session)
        with database.client.start_session() as session:
            session.start_transaction()
            collection.delete_many({}, session=session)
        collection.delete_one({"_id": 0})
    database.entries.rename("renamed")
    database.images.drop()
    expected_events = list(iter(stream.try_next, None))
    events = take_events(feed, len(expected_events))
    assert len(events) == 16 and len({event.pop("incarnation") for event in events}) == 1
    assert [{**event, "_id": None} for event in events] == [{**event, "_id": None} for event in expected_events]
    database.client.drop_database(database)
    assert list_kinds(take_events(feed, 1), database.name) == ["dropDatabase"] and feed.alive


def test_resume_after_every_event_on_a_front_of_another_region(cluster: Cluster) -> None:
    prefix, client = generate_name(), cluster.connect_client()
    names = [f"{prefix}_{index}" for index in range(3)]
    client.admin.command("createDatabases", names, region="us-east")
    stream = watch_databases(client, prefix)
    for index in range(6):
        client[names[index % 3]].entries.insert_one({"_id": index})
    events, other_client = take_events(stream, 6), cluster.connect_client("eu-west")
    assert sorted(event["documentKey"]["_id"] for event in events) == list(range(6))
    for index, event in enumerate(events[:-1]):
        resumed = watch_databases(other_client, prefix, resume_after=event["_id"], batch_size=2)
        assert take_events(resumed, 5 - index)[0]["documentKey"] == events[index + 1]["documentKey"]
    resumed = watch_databases(other_client, prefix, start_at_operation_time=events[3]["clusterTime"])
    # Inserts into different shards within one millisecond can have the same time, or times in either order.
    expected_events = [event for event in events if event["clusterTime"] >= events[3]["clusterTime"]]
    resumed_events = take_events(resumed, len(expected_events))
    for name in names:
        keys, expected_keys = (
            [event["documentKey"] for event in selection if event["ns"]["db"] == name]
            for selection in (resumed_events, expected_events)
        )
        assert keys == expected_keys, name
    assert resumed.try_next() is None


def test_report_moves_only_across_the_border_of_the_feed(cluster: Cluster) -> None:
    database = cluster.create_database("us-east")
    client = cluster.connect_client(front_index=0)
    feeds = [Feed(client, region="us-east"), Feed(client, region="eu-west"), Feed(client)]
    for index, region in enumerate(["eu-west", "us-east"]):
        database.entries.insert_one({"_id": index})
        client.admin.command("moveDatabase", database.name, toRegion=region)
    database.entries.delete_one({"_id": 0})
    events = [feed.read_events() for feed in feeds]
    assert [list_kinds(feed_events, database.name) for feed_events in events] == [
        ["insert", "moveOut", "moveIn", "delete"],
        ["moveIn", "insert", "moveOut"],
        ["insert", "insert", "delete"],
    ]
    assert [(event.get("fromRegion"), event.get("toRegion"), event.get("epoch")) for event in events[1]] == [
        ("us-east", None, 2),
        (None, None, None),
        (None, "us-east", 3),
    ]


def test_deliver_the_commits_during_a_large_move_but_not_its_documents(cluster: Cluster) -> None:
    database = cluster.create_database("us-east")
    database.entries.insert_many({"data": os.urandom(100_000)} for _ in range(60))
    stream, write_count = watch_databases(database.client, database.name), 0
    with ThreadPoolExecutor() as executor:
        move = executor.submit(database.client.admin.command, "moveDatabase", database.name, toRegion="eu-west")
        while not move.done():
            database.entries.insert_one({"_id": write_count})
            write_count += 1
        move.result()
    database.entries.insert_one({"_id": write_count})
    assert [event["documentKey"]["_id"] for event in take_events(stream, write_count + 1)] == [*range(write_count + 1)]
    assert stream.try_next() is None


def test_report_each_restore_from_the_archive(cluster: Cluster) -> None:
    database = cluster.create_database()
    admin = database.client.admin
    database.entries.insert_one({"_id": 1})
    at_time = mark_time()
    database.entries.insert_one({"_id": 2})
    feed = Feed(cluster.connect_client(front_index=0))

    def read_kinds(name: str) -> dict[str, bool]:
        """Returns by kind of event whether its incarnation is the one that has `name` now."""
        incarnation = admin.command("describeDatabase", name)["incarnation"]
        events = (event for event in feed.read_events() if event["ns"]["db"] == name)
        return {event["operationType"]: event["incarnation"] == incarnation for event in events}

    assert read_kinds(restore_copy(database, at_time).name) == {"historyLost": True}
    admin.command("restoreDatabase", database.name, atTime=at_time, replace=True)
    assert read_kinds(database.name) == {"historyLost": True, "dropDatabase": False}
    database.client.drop_database(database)
    admin.command("undropDatabase", database.name)
    database.entries.insert_one({"_id": 3})
    assert read_kinds(database.name) == {"dropDatabase": False, "historyLost": True, "insert": True}


def test_partition_the_readable_databases_and_end_at_a_revocation(cluster: Cluster) -> None:
    prefix, root = generate_name(), cluster.connect_client()
    names = [f"{prefix}_{index}" for index in range(20)]
    root.admin.command("createDatabases", [*names, f"other_{prefix}"], region="us-east")
    root.admin.command("createUser", prefix, pwd="password", roles=[{"role": "read", "db": f"{prefix}_*"}])
    client = cluster.connect_client(front_index=0, username=prefix, password="password")
    feeds = [Feed(client, region="us-east", partition={"index": index, "count": 3}) for index in range(3)]
    for name in [f"other_{prefix}", *names]:
        root[name].entries.insert_one({})
    partitions = [[event["ns"]["db"] for event in feed.read_events()] for feed in feeds]
    assert all(partitions) and sorted(name for partition in partitions for name in partition) == sorted(names)

    stream = client.watch(max_await_time_ms=60_000)
    with ThreadPoolExecutor() as executor:
        reader = executor.submit(stream.next)
        root.admin.command("dropUser", prefix)
        with pytest.raises(OperationFailure, check=lambda error: error.code == 13):
            reader.result()


def test_page_through_a_large_commit_and_split_a_large_event(cluster: Cluster) -> None:
    database = cluster.create_database()
    stream = watch_databases(database.client, database.name)
    database.entries.insert_many({"_id": index, "text": "x" * 200} for index in range(10_000))
    events = take_events(stream, 10_000)
    assert [event["documentKey"]["_id"] for event in events] == list(range(10_000))
    resumed = watch_databases(database.client, database.name, resume_after=events[6543]["_id"])
    assert take_events(resumed, 1)[0]["documentKey"] == {"_id": 6544}

    stages: list[Document] = [{"$match": {"ns.db": database.name}}, {"$changeStreamSplitLargeEvent": {}}]
    split = database.client.watch(stages, full_document="updateLookup")
    unsplit = watch_databases(database.client, database.name, full_document="updateLookup")
    database.entries.update_one({"_id": 0}, {"$set": {"text": "y" * (9 << 20)}})
    assert [event["splitEvent"] for event in take_events(split, 2)] == [{"fragment": n, "of": 2} for n in (1, 2)]
    assert take_events(unsplit, 1)[0]["operationType"] == "historyLost"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"region": "mars"}, "unknown region 'mars'"),
        ({"partition": {"index": 2, "count": 2}}, "0 <= index < count"),
        ({"allChangesForCluster": False, "region": "us-east"}, "'region' needs 'allChangesForCluster: true'"),
    ],
)
def test_reject_invalid_options(cluster: Cluster, options: Document, message: str) -> None:
    with pytest.raises(OperationFailure, match=message):
        Feed(cluster.connect_client(front_index=0), **options)


def test_reject_foreign_tokens_and_users_without_a_role_on_data(cluster: Cluster) -> None:
    database, name = cluster.create_database(), generate_name()
    client = cluster.connect_client(front_index=0)
    with pytest.raises(OperationFailure, match="another 'region' or 'partition'"):
        client.watch(resume_after=Feed(client, region="us-east").token)
    with pytest.raises(OperationFailure, match="not one of a region feed"):
        client.watch(resume_after=database.watch().resume_token)
    with pytest.raises(OperationFailure, match="not permitted in a \\$changeStream pipeline"):
        client.watch([{"$group": {"_id": None}}])
    client.admin.command("createUser", name, pwd="password", roles=[{"role": "clusterMonitor", "db": "admin"}])
    with pytest.raises(OperationFailure, match="has the role read on no database"):
        cluster.connect_client(username=name, password="password").watch()


def test_deliver_each_commit_across_a_crash_and_new_shards() -> None:
    with run_cluster(["us-east"]) as cluster:
        database = cluster.create_database()
        client = cluster.connect_client(front_index=0)
        # The new shards must inherit this user's pattern.
        client.admin.command("createUser", "reader", pwd="password", roles=[{"role": "read", "db": "user_*"}])
        reader = cluster.connect_client(front_index=0, username="reader", password="password")
        database.counters.insert_one({"_id": 1, "count": 0})
        with database.client.start_session() as session, session.start_transaction():
            database.counters.update_one({}, {"$inc": {"count": 1}}, session=session)
            feed = Feed(reader)
        with pytest.raises(OperationFailure, match="did not record its changes"):
            reader.watch(start_at_operation_time=Timestamp(1, 1))

        def list_shards() -> set[str]:
            return {shard["id"] for shard in client.admin.command("describeRegion", "us-east")["shards"]}

        def create_on_a_new_shard() -> bool:
            created = cluster.create_database()
            created.entries.insert_one({})
            created_names.append(created.name)
            return client.admin.command("describeDatabase", created.name)["shard"] not in old_shards

        old_shards, created_names = list_shards(), list[str]()
        client.admin.command("configureRegion", "us-east", minShards=len(old_shards) + 4)
        wait_until(create_on_a_new_shard, "a new shard has a database")

        is_finished = threading.Event()

        def increment_counter() -> None:
            while not is_finished.wait(0.005):
                database.counters.update_one({}, {"$inc": {"count": 1}})

        with ThreadPoolExecutor() as executor:
            writer = executor.submit(increment_counter)
            try:
                time.sleep(0.2)
                cluster.kill_nodes(find_leader(database))
                database.counters.update_one({}, {"$inc": {"count": 1}})
            finally:
                is_finished.set()
            writer.result()
        events = feed.read_events()
        (counter,) = database.counters.find()
        updates = [event["updateDescription"] for event in events if event["ns"]["db"] == database.name]
        assert [update["updatedFields"]["count"] for update in updates] == list(range(1, counter["count"] + 1))
        assert all(list_kinds(events, name) == ["insert"] for name in created_names)


def test_confine_the_cost_of_a_feed_to_the_databases_of_its_user() -> None:
    settings = ["--set", "front.max_user_feed_reads_per_second=20"]
    with run_cluster(["us-east"], settings) as cluster:
        own, other, name = cluster.create_database(), cluster.create_database(), generate_name()
        admin = own.client.admin
        admin.command("createUser", name, pwd="password", roles=[{"role": "read", "db": own.name}])
        tenant = cluster.connect_client(front_index=0, username=name, password="password")
        stream = tenant.watch()
        for database in (other, own):
            database.entries.insert_one({})
        assert [event["ns"]["db"] for event in take_events(stream, 1)] == [own.name]

        # The other database's insert was not recorded, so a user who may read it cannot resume before it.
        first_token = tenant.watch(batch_size=0).resume_token
        other.entries.insert_one({})
        with pytest.raises(OperationFailure, match="no consumer could read the same databases"):
            other.client.watch(resume_after=first_token)

        def open_feed(client: Client) -> str:
            stage = {"$changeStream": {"allChangesForCluster": True}}
            return str(client.admin.command("aggregate", 1, pipeline=[stage], cursor={}, check=False).get("errmsg"))

        with ThreadPoolExecutor(80) as executor:
            messages = executor.map(open_feed, [tenant] * 80)
            assert {open_feed(other.client) for _ in range(80)} == {"None"}
            assert any("exceed max_user_feed_reads_per_second=20" in message for message in messages)


def test_erase_and_bound_the_events() -> None:
    settings = ["storage.erasure_deadline_seconds=10", f"limits.max_shard_feed_bytes={2 << 20}"]
    with run_cluster(["us-east"], [argument for setting in settings for argument in ("--set", setting)]) as cluster:
        dropped, compacted, kept = (cluster.create_database() for _ in range(3))
        feed, marker = Feed(cluster.connect_client(front_index=0)), generate_name("marker").encode()
        first_token = feed.token
        for database in (dropped, compacted):
            database.entries.insert_one({"secret": marker})
            database.entries.insert_many({"secret": marker if index == 0 else None} for index in range(5000))
        kept.entries.insert_one({})
        assert count_files_with_marker(cluster.directory, marker)
        compacted.entries.delete_many({"secret": marker})
        compacted.command("compact", "entries")
        dropped.client.drop_database(dropped)
        wait_until(lambda: not count_files_with_marker(cluster.directory, marker), "no file has the marker")

        def has_only_notices() -> bool:
            feed.token = first_token
            events = feed.read_events()
            return [list_kinds(events, database.name) for database in (dropped, compacted, kept)] == [
                ["historyLost", "historyLost", "dropDatabase"],
                ["historyLost"] * 3,
                ["insert"],
            ]

        wait_until(has_only_notices, "notices have replaced the erased commits")

        def is_history_lost() -> bool:
            kept.entries.replace_one({}, {"text": "x" * 500_000})
            try:
                kept.client.watch(resume_after=first_token).close()
            except OperationFailure as error:
                assert error.code == 286 and "max_shard_feed_bytes" in str(error)
                return True
            return False

        wait_until(is_history_lost, "the shard has deleted its oldest events")
