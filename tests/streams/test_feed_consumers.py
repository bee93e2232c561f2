"""Region feeds that skip events, stall without an error, or return erased documents."""

import datetime
import importlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

import pytest
from pymongo.errors import OperationFailure

from harness import (
    REPOSITORY_DIRECTORY,
    Client,
    Cluster,
    assert_promise,
    require_condition,
    run_hearthdb,
    wait_until,
)
from scenarios.feed_consumers import (
    list_region_databases,
    open_region_feed,
    read_events_until_idle,
)

HISTORY_LOST = 286


def get_shard(client: Client, database_name: str) -> str:
    return str(client.admin.command("describeDatabase", database_name)["shard"])


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=["--set", "placement.min_shard_count=160"])
@pytest.mark.parametrize("has_backlog", [True, False], ids=["trigger", "control"])
def test_granted_role_applies_from_the_next_get_more(small_cluster: Cluster, has_backlog: bool) -> None:
    """After a grant and one `getMore`, the feed has every write to those databases. A round reads 128 shards."""
    client, names = small_cluster.client, [f"team_{index}" for index in range(320)]
    client.admin.command("createDatabases", ["orders", *names], region="us-east")
    require_condition(len({get_shard(client, name) for name in names}) > 128, "over 128 shards have a database")
    reader = small_cluster.create_user("indexer", "read", "orders")
    # PyMongo's cursors request at least two events, so a `try_next` need not send a `getMore`.
    with reader.start_session() as session:
        pipeline = [{"$changeStream": {"allChangesForCluster": True}}]
        cursor_id = reader.admin.command("aggregate", pipeline=pipeline, cursor={}, session=session)["cursor"]["id"]

        def read_event() -> Any:
            options: Any = {"collection": "$cmd.aggregate", "batchSize": 1, "maxTimeMS": 1000, "session": session}
            return next(iter(reader.admin.command("getMore", cursor_id, **options)["cursor"]["nextBatch"]), None)

        if has_backlog:
            client.orders.entries.insert_many({} for _ in range(100))
            read_event()
        client.admin.command("grantRolesToUser", "indexer", roles=[{"role": "read", "db": "team_*"}])
        read_event()
        for name in names:
            client[name].entries.insert_one({})
        events = read_events_until_idle(SimpleNamespace(try_next=read_event), 3)
    missing_names = set(names) - {event["ns"]["db"] for event in events}
    assert_promise(not missing_names, f"the feed lacks the insert into {len(missing_names)} of {len(names)} databases")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=["--rtt-ms", "10-20"])
@pytest.mark.parametrize("has_removal", [True, False], ids=["trigger", "control"])
def test_start_time_before_the_removal_of_a_region(small_cluster: Cluster, has_removal: bool) -> None:
    """A feed of all regions that starts before a region's removal returns every later commit, or fails with 286."""
    client, removed_region = small_cluster.client, "ap-south"
    database = small_cluster.create_named_database("user_a", removed_region)
    with client.watch(max_await_time_ms=100) as previous_feed:
        database.entries.insert_one({"_id": "start"})
        start_time = wait_until(previous_feed.try_next, "the first feed has the insert")["clusterTime"]
    database.entries.insert_one({"_id": "before_the_move"})
    client.admin.command("configureRegion", removed_region, draining=True)
    client.admin.command("moveDatabase", database.name, toRegion="us-east")
    if has_removal:
        run_hearthdb("remove-region", removed_region, "--dir", small_cluster.directory)
        time.sleep(3)
    database.entries.insert_one({"_id": "after_the_move"})
    try:
        with client.watch(max_await_time_ms=100, start_at_operation_time=start_time) as feed:
            events = read_events_until_idle(feed, 20 if has_removal else 3)
    except OperationFailure as error:
        require_condition(error.code == HISTORY_LOST, f"the feed fails with 286 only, but it failed with {error}")
        return
    kinds = [event.get("documentKey", {}).get("_id", event["operationType"]) for event in events]
    assert_promise(
        "historyLost" in kinds or kinds == ["start", "before_the_move", "after_the_move"],
        f"the feed returned {kinds} and no error",
    )


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("is_opened_during_move", [True, False], ids=["trigger", "control"])
def test_copy_of_a_region_has_a_database_that_arrives(small_cluster: Cluster, is_opened_during_move: bool) -> None:
    """After opening a feed and then listing its region, each database of the region is listed or has an event."""
    client, name, consumer_count = small_cluster.client, "user_a", 60
    small_cluster.create_named_database(name, "ap-south").entries.insert_one({})
    is_moved = threading.Event()

    def copy_region(delay_s: float) -> bool:
        """Returns whether the consumer has learned of the database."""
        time.sleep(delay_s)
        with open_region_feed(client, "us-east") as feed:
            is_listed = name in list_region_databases(client, "us-east")
            is_moved.wait(60)
            return is_listed or bool(read_events_until_idle(feed, 2))

    with ThreadPoolExecutor(consumer_count) as executor:
        # This opens the pool's connections, so that no consumer waits for a login.
        list(executor.map(lambda _: list_region_databases(client, "us-east"), range(consumer_count)))
        if not is_opened_during_move:
            client.admin.command("moveDatabase", name, toRegion="us-east")
        outcomes = executor.map(copy_region, [0.02 * index for index in range(consumer_count)])
        client.admin.command("moveDatabase", name, toRegion="us-east")
        is_moved.set()
        missed_delays_ms = [20 * index for index, has_learned in enumerate(outcomes) if not has_learned]
    assert_promise(not missed_delays_ms, f"the consumers that started after {missed_delays_ms} ms lack the database")


@pytest.mark.slow
@pytest.mark.parametrize("has_other_consumer", [True, False], ids=["trigger", "control"])
def test_new_owner_of_a_name_reads_nothing_of_the_dropped_database(
    small_cluster: Cluster, has_other_consumer: bool
) -> None:
    """A user that is created after `dropDatabase` has returned reads no document of the dropped database."""
    client, database = small_cluster.client, small_cluster.create_named_database("user_kim")
    if has_other_consumer:
        small_cluster.create_user("indexer", "read", "user_*").watch().close()
    time.sleep(2.5)
    start_time = client.admin.command("ping")["operationTime"]
    database.entries.insert_one({"diary": "private text of the first owner"})
    client.drop_database(database.name)
    small_cluster.create_named_database(database.name)
    second_owner = small_cluster.create_user("second_kim", "readWrite", database.name)
    try:
        with second_owner.watch(start_at_operation_time=start_time, max_await_time_ms=100) as feed:
            documents = [event["fullDocument"] for event in read_events_until_idle(feed, 1) if "fullDocument" in event]
    except OperationFailure as error:
        require_condition(error.code == HISTORY_LOST, f"the feed fails with 286 only, but it failed with {error}")
        return
    assert_promise(not documents, f"the second owner has read {documents}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("has_move", [True, False], ids=["trigger", "control"])
def test_compact_erases_the_events_before_a_move(small_cluster: Cluster, has_move: bool) -> None:
    """Once `compact` has returned, the feed has no deleted document of its database."""
    client, database = small_cluster.client, small_cluster.create_named_database()
    with client.watch(batch_size=0) as feed:
        token = feed.resume_token
    database.entries.insert_one({"diary": "deleted text"})
    if has_move:
        client.admin.command("moveDatabase", database.name, toRegion="eu-west")
    database.entries.delete_many({})
    database.command("compact", "entries")
    with client.watch(resume_after=token, max_await_time_ms=100) as feed:
        documents = [event["fullDocument"] for event in read_events_until_idle(feed, 2) if "fullDocument" in event]
    assert_promise(not documents, f"the feed returned {documents} after compact")


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=["--set", "placement.min_shard_count=24"])
@pytest.mark.parametrize("has_many_shards", [True, False], ids=["trigger", "control"])
def test_resumed_feed_repeats_about_two_seconds(small_cluster: Cluster, has_many_shards: bool) -> None:
    """A lagging feed that resumes from its latest token repeats about 2 s of events, if all shards are available."""
    client, names = small_cluster.client, [f"user_{index}" for index in range(120)]
    client.admin.command("createDatabases", names, region="us-east")
    names = list({get_shard(client, name): name for name in names}.values())
    require_condition(len(names) > 18, "over 18 shards have a database")
    names = names if has_many_shards else names[:12]
    with client.watch(batch_size=0) as feed:
        token = feed.resume_token
    for _ in range(15):
        for name in names:
            client[name].entries.insert_one({})
        time.sleep(1)
    delivered_times: dict[Any, Any] = {}
    last_time = None
    with client.watch(resume_after=token, batch_size=1000, max_await_time_ms=100) as feed:
        while len(delivered_times) < 10 * len(names):
            event = feed.next()
            delivered_times[event["documentKey"]["_id"]] = last_time = event["wallTime"]
        token = feed.resume_token
    with client.watch(resume_after=token, max_await_time_ms=100) as feed:
        event_ids = [event["documentKey"]["_id"] for event in read_events_until_idle(feed, 1)]
    ages_s = [(last_time - delivered_times[key]).total_seconds() for key in event_ids if key in delivered_times]
    assert_promise(max(ages_s, default=0) < 5, f"{len(ages_s)} repeated events span {max(ages_s, default=0)} s")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("is_following", [True, False], ids=["trigger", "control"])
def test_example_queue_has_the_databases_that_arrive(
    small_cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_following: bool
) -> None:
    """The reminder queue of the Pulsewell example has the reminders of each database that has moved to its region."""
    monkeypatch.syspath_prepend(REPOSITORY_DIRECTORY / "examples/pulsewell")
    client, names = small_cluster.client, [f"user_{index}" for index in range(25)]
    queue, due_time = (
        importlib.import_module("reminder_queue").ReminderQueue(client, "us-east"),
        datetime.datetime.now(),
    )
    client.admin.command("createDatabases", names, region="ap-south")
    for name in names:
        client[name].reminders.insert_one({"_id": "swim", "due_at": due_time})
    steps = queue.follow_changes()
    next(steps)

    def move_databases() -> None:
        for name in names:
            client.admin.command("moveDatabase", name, toRegion="us-east")

    with ThreadPoolExecutor(1) as executor:
        moves = executor.submit(move_databases)
        while is_following and not moves.done():
            next(steps)
        moves.result()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        next(steps)
    reminder_count = len(queue.list_due_reminders(due_time))
    assert_promise(reminder_count == len(names), f"the queue has {reminder_count} of {len(names)} reminders")
