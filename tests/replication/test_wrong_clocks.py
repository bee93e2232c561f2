"""Checks restores, TTL indexes and change streams beside one store whose wall clock is wrong.

Needs `cc` on PATH, x86-64, and TMPDIR on a tmpfs. Some tests need release 0.4.0 in HEARTHDB_0_4_0.
"""

import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from bson import Timestamp
from pymongo.errors import OperationFailure

from archives import mark_time, restore_copy
from faults.disk_faults import wait_until_ready
from harness import (
    REGIONS,
    Cluster,
    Document,
    assert_promise,
    poll_until,
    require_condition,
    run_cluster,
    wait_until,
)
from markers import with_trigger
from outcomes import Failure, capture_outcome, capture_status
from scenarios.wrong_clocks import (
    DATABASE_COUNT,
    DAY_S,
    count_restored_entries,
    create_databases,
    read_event_ids,
    restart_beside_dead_store,
    select_led_databases,
    start_stores,
    upgrade_stores,
)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--archive",))
@with_trigger
def test_restore_after_a_corrected_clock(small_cluster: Cluster, is_triggered: bool) -> None:
    """A restore to the present has all commits, although a store's clock was a day ahead before."""
    stores, databases = start_stores(small_cluster), create_databases(small_cluster)
    with restart_beside_dead_store(small_cluster, stores, databases, DAY_S * is_triggered) as (database, *_):
        database.entries.insert_one({})
    time.sleep(5)
    restored_count = count_restored_entries(database)
    description = small_cluster.client.admin.command("describeDatabase", database.name)
    assert_promise(
        restored_count == 100,
        f"the restored copy has {restored_count} of 100 earlier documents; now={datetime.now(UTC)} "
        f"latestRestoreTime={description.get('latestRestoreTime')} "
        f"status={small_cluster.run_cli('status', '--check', check=False)}",
    )


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--archive", "--rtt-ms", "2-4"))
@with_trigger
def test_restore_in_another_region_after_a_move(small_cluster: Cluster, is_triggered: bool) -> None:
    """The databases of a region whose clocks were always correct stay restorable after another one has arrived."""
    stores, databases = start_stores(small_cluster), create_databases(small_cluster)
    admin = small_cluster.client.admin
    neighbours = [small_cluster.create_named_database(f"other_{index}", REGIONS[1]) for index in range(DATABASE_COUNT)]
    with restart_beside_dead_store(small_cluster, stores, databases, DAY_S * is_triggered) as (database, *_):
        database.entries.insert_one({})
    admin.command("moveDatabase", database.name, toRegion=REGIONS[1])
    restored_counts = [count_restored_entries(neighbour) for neighbour in neighbours]
    assert_promise(set(restored_counts) == {100}, f"of 100 earlier documents, {restored_counts=}")


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--archive",))
@with_trigger
def test_restore_to_the_time_before_a_delete(small_cluster: Cluster, is_triggered: bool) -> None:
    """A restore to 5 s before a delete has the documents or fails, although the leader's clock was a day behind."""
    stores, databases = start_stores(small_cluster), create_databases(small_cluster)
    for database in databases:
        database.entries.insert_many({} for _ in range(100))
    with restart_beside_dead_store(small_cluster, stores, databases, -DAY_S * is_triggered) as (database, *_):
        at_time = mark_time()
        time.sleep(5)
        capture_status(database.entries.delete_many, {})
    copy = capture_outcome(restore_copy, database, at_time)
    require_condition(is_triggered or not isinstance(copy, Failure), f"the restore succeeds: {copy}")
    document_count = None if isinstance(copy, Failure) else copy.entries.count_documents({})
    assert_promise(document_count in (100, None), f"the restored copy has {document_count} of 100 documents")


@pytest.mark.slow
@with_trigger
def test_ttl_after_a_restart_with_a_slow_clock(small_cluster: Cluster, is_triggered: bool) -> None:
    """Documents that `$currentDate` has renewed outlive a TTL of 1 hour, although one clock was a day behind."""
    stores, databases = start_stores(small_cluster), create_databases(small_cluster)
    for database in databases:
        database.sessions.create_index("used_at", expireAfterSeconds=3600)
        database.sessions.insert_many({"used_at": datetime.now(UTC)} for _ in range(10))
    with restart_beside_dead_store(small_cluster, stores, databases, -DAY_S * is_triggered) as (database, *_):
        outcome = capture_outcome(database.sessions.update_many, {}, {"$currentDate": {"used_at": True}})
        require_condition(is_triggered or not isinstance(outcome, Failure), "the update succeeds")
        stored_date = database.sessions.find().next()["used_at"]
    time.sleep(3)
    document_count = database.sessions.count_documents({})
    assert_promise(document_count == 10, f"{document_count} of 10 documents; {stored_date=} now={datetime.now(UTC)}")


@pytest.mark.slow
@with_trigger
def test_stream_from_hello_after_a_restart_with_a_slow_clock(small_cluster: Cluster, is_triggered: bool) -> None:
    """A stream that starts at the time of `hello` has a later commit of a leader whose clock is 60 s behind."""
    stores, databases = start_stores(small_cluster), create_databases(small_cluster)
    for database in databases:
        database.create_collection("entries", changeStreamRetentionSeconds=3600)
    # The time of `hello` has whole seconds, and must follow the shards' last commits.
    time.sleep(3)
    start_time = small_cluster.client.admin.command("hello")["operationTime"]
    with restart_beside_dead_store(small_cluster, stores, databases, -60 * is_triggered) as (database, *_):
        database.entries.insert_one({"_id": 1})
    database.entries.insert_one({"_id": 2})
    event_ids = read_event_ids(database, start_time)
    require_condition(is_triggered or event_ids is not None, "the stream opens")
    assert_promise(event_ids in ([1, 2], None), f"the inserts 1 and 2 have given {event_ids=}")


@pytest.mark.slow
@pytest.mark.parametrize(
    "offset_s",
    [
        0,
        5,
        pytest.param(0.9, marks=pytest.mark.known_issue("A stream from the time of another database skips a commit")),
    ],
)
def test_stream_from_the_time_of_another_database(small_cluster: Cluster, offset_s: float) -> None:
    """A stream that starts at the time of another database, whose leader is ahead, has all later commits."""
    (store, *_), databases = start_stores(small_cluster), create_databases(small_cluster)
    for database in databases:
        database.create_collection("entries", changeStreamRetentionSeconds=3600)
    # Leadership is balanced after the restart.
    time.sleep(5)
    led_databases = wait_until(lambda: select_led_databases(small_cluster, store, databases), "the store leads a shard")
    database = next(database for database in databases if database not in led_databases)
    store.set_wall_clock_offset(offset_s)
    start_time = led_databases[0].command("insert", "entries", documents=[{}])["operationTime"]
    time.sleep(0.2)
    database.entries.insert_one({"_id": 1})
    time.sleep(6)
    database.entries.insert_one({"_id": 2})
    event_ids = read_event_ids(database, start_time)
    assert_promise(event_ids == [1, 2], f"the inserts 1 and 2 have given {event_ids=}")


@pytest.mark.slow
@with_trigger
def test_expiry_beside_a_slow_follower_and_a_dead_store(small_cluster: Cluster, is_triggered: bool) -> None:
    """No read returns a document 15 s after its date, while one store is down and the clock of a second is behind."""
    (store, _, dead_store), databases = start_stores(small_cluster), create_databases(small_cluster)
    dead_store.kill()
    store.set_wall_clock_offset(-DAY_S * is_triggered)
    # Readings of the dead store's clock count for 5 s.
    time.sleep(7)
    for database in databases:
        database.sessions.create_index("expires_at", expireAfterSeconds=0)
        database.sessions.insert_one({"expires_at": datetime.now(UTC) + timedelta(seconds=1)})

    def count_documents() -> int:
        outcomes = (capture_outcome(database.sessions.count_documents, {}) for database in databases)
        return sum(outcome for outcome in outcomes if not isinstance(outcome, Failure))

    is_expired = poll_until(lambda: count_documents() == 0, 16, 1)
    assert_promise(is_expired, f"{count_documents()} of {DATABASE_COUNT} expired documents are returned")


def configure_archive(cluster: Cluster, region: str, directory: Path) -> None:
    cluster.client.admin.command("configureRegion", region, archive={"url": f"file://{directory}"})


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--rtt-ms", "100-100"))
@with_trigger
def test_restore_after_a_move_to_an_unarchived_region(
    small_cluster: Cluster, tmp_path: Path, is_triggered: bool
) -> None:
    """A restore to the `operationTime` of the first commit at the target has it or fails. The source is 3 s ahead."""
    (store, *_), databases = start_stores(small_cluster), create_databases(small_cluster)
    configure_archive(small_cluster, REGIONS[0], tmp_path)
    # Leadership is balanced after the restart.
    time.sleep(5)
    database, *_ = wait_until(lambda: select_led_databases(small_cluster, store, databases), "the store leads a shard")
    store.set_wall_clock_offset(3 * is_triggered)
    small_cluster.client.admin.command("moveDatabase", database.name, toRegion=REGIONS[1])
    commit_time = database.command("insert", "entries", documents=[{}])["operationTime"]
    # The upper 10 bits of the increment are the millisecond.
    at_time = commit_time.as_datetime() + timedelta(milliseconds=(commit_time.inc >> 22) + 1)
    time.sleep(5)
    copy = capture_outcome(restore_copy, database, at_time)
    document_count = None if isinstance(copy, Failure) else copy.entries.count_documents({})
    assert_promise(document_count in (1, None), f"the restore to {at_time} has {document_count} of 1 documents")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--rtt-ms", "300-300"))
@with_trigger
def test_restore_after_enabling_the_archive_during_moves(
    small_cluster: Cluster, tmp_path: Path, is_triggered: bool
) -> None:
    """Moved databases are restorable, although their source, with one clock 3 s ahead, got its archive meanwhile."""
    (store, *_), admin = start_stores(small_cluster), small_cluster.client.admin
    names = [f"user_{index}" for index in range(240)]
    configure_archive(small_cluster, REGIONS[1], tmp_path)
    admin.command("createDatabases", names, region=REGIONS[0])
    # Leadership is balanced after the restart.
    time.sleep(5)
    databases = select_led_databases(small_cluster, store, [small_cluster.client[name] for name in names])
    require_condition(databases, "the store leads a shard")
    store.set_wall_clock_offset(3)

    def move_database(index: int) -> None:
        time.sleep(4 * index / len(databases))
        admin.command("moveDatabase", databases[index].name, toRegion=REGIONS[1])

    if not is_triggered:
        configure_archive(small_cluster, REGIONS[0], tmp_path)
    with ThreadPoolExecutor(len(databases)) as executor:
        moves = executor.map(move_database, range(len(databases)))
        time.sleep(1.5)
        configure_archive(small_cluster, REGIONS[0], tmp_path)
        list(moves)
    store.set_wall_clock_offset(0)
    time.sleep(5)
    at_time = mark_time()
    time.sleep(4)
    with ThreadPoolExecutor(16) as executor:
        outcomes = executor.map(lambda database: capture_status(restore_copy, database, at_time), databases)
        failures = [outcome for outcome in outcomes if outcome != "ok"]
    assert_promise(not failures, f"{len(failures)} of {len(databases)} restores have failed: {failures[:2]}")


def is_cluster_healthy(cluster: Cluster) -> bool:
    return cluster.run_cli("status", "--check", check=False) == "ok"


@pytest.mark.slow
@pytest.mark.parametrize("offset_s", [DAY_S, -5])
def test_confirmed_time_outlasts_restarts(small_cluster: Cluster, offset_s: int) -> None:
    """The store with the right clock restarts too, so neither has itself seen a majority agree."""
    stores, databases = start_stores(small_cluster), create_databases(small_cluster)
    with restart_beside_dead_store(small_cluster, stores, databases, offset_s):
        stores[1].kill()
        stores[1].start()
        require_condition(wait_until_ready([stores[1]]), "the restarted store is ready")
        for database in databases:
            database.entries.update_one({}, {"$currentDate": {"at": True}}, upsert=True)
            (document,) = database.entries.find()
            assert abs(document["at"].replace(tzinfo=UTC) - datetime.now(UTC)) < timedelta(seconds=3)


@pytest.fixture
def old_cluster() -> Iterator[Cluster]:
    with run_cluster(REGIONS[:1], ["--archive", "--fronts", 1], binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        yield cluster


@pytest.mark.slow
def test_refuse_the_lead_that_release_0_4_0_has_left(old_cluster: Cluster) -> None:
    stores, databases = start_stores(old_cluster), create_databases(old_cluster)
    with restart_beside_dead_store(old_cluster, stores, databases, DAY_S) as (database, *_):
        database.entries.insert_one({})
    upgrade_stores(stores)
    old_cluster.wait_for_replicas(REGIONS[0])
    with pytest.raises(OperationFailure, match="wrong clock"):
        restore_copy(database, mark_time())
    assert not is_cluster_healthy(old_cluster)


@pytest.mark.slow
@pytest.mark.parametrize("offset_s", [DAY_S, -DAY_S, -5])
def test_disputed_time_refuses_only_dates(old_cluster: Cluster, offset_s: int) -> None:
    """Before `upgrade finalize`, no peer tells a restarted leader which of two clocks is right."""
    stores, databases = start_stores(old_cluster), create_databases(old_cluster)
    upgrade_stores(stores)
    for database in databases:
        database.create_collection("entries", changeStreamRetentionSeconds=3600)
        database.entries.insert_one({"_id": 0})
    time.sleep(3)
    earlier_time = mark_time()
    time.sleep(4)
    with restart_beside_dead_store(old_cluster, stores, databases, offset_s) as (database, *_):
        start_time, disputed_time = Timestamp(int(time.time()) - 1, 1), mark_time()
        updates: list[Document | list[Document]] = [{"$currentDate": {"at": True}}, [{"$set": {"at": "$$NOW"}}]]
        for update in updates:
            with pytest.raises(OperationFailure, match="clocks of the shard's voters disagree"):
                database.entries.update_one({"_id": 0}, update)
        commit_time = database.command("insert", "entries", documents=[{"_id": 1}])["operationTime"]
        database.entries.insert_one({"_id": 2})
        assert read_event_ids(database, commit_time) == [1, 2]
    wait_until(lambda: is_cluster_healthy(old_cluster), "the archive has resumed")
    database.entries.insert_one({"_id": 3})
    assert read_event_ids(database, start_time) in ([1, 2, 3], None)
    with pytest.raises(OperationFailure, match="in a gap"):
        restore_copy(database, disputed_time)
    assert restore_copy(database, earlier_time).entries.distinct("_id") == [0]
    assert count_restored_entries(database) == 100


@pytest.mark.slow
@pytest.mark.parametrize("offset_s", [-DAY_S, DAY_S])
def test_expiry_at_a_disputed_time(old_cluster: Cluster, offset_s: int) -> None:
    """A document that has expired by only one of the two clocks is neither returned nor deleted."""
    stores, databases = start_stores(old_cluster), create_databases(old_cluster)
    upgrade_stores(stores)
    with restart_beside_dead_store(old_cluster, stores, databases, offset_s) as (database, *_):
        for collection, delay_s in [(database.sessions, offset_s / 2), (database.tokens, 2 * DAY_S)]:
            collection.create_index("expires_at", expireAfterSeconds=0)
            collection.insert_one({"_id": 0, "expires_at": datetime.now(UTC) + timedelta(seconds=delay_s)})
        database.entries.insert_one({"session": 0})
        lookup = {"$lookup": {"from": "sessions", "localField": "session", "foreignField": "_id", "as": "sessions"}}
        requests: list[Callable[[], object]] = [
            lambda: database.sessions.count_documents({}),
            lambda: database.sessions.estimated_document_count(),
            lambda: database.sessions.find_one({"_id": 0}),
            lambda: database.sessions.distinct("_id"),
            lambda: database.sessions.update_one({"_id": 0}, {"$unset": {"expires_at": True}}),
            lambda: database.sessions.find_one_and_delete({"_id": 0}),
            lambda: list(database.entries.aggregate([lookup])),
        ]
        for request in requests:
            with pytest.raises(OperationFailure, match="unknown whether documents") as error:
                request()
            assert error.value.code == 96
        assert database.tokens.count_documents({}) == 1
    assert database.sessions.count_documents({}) == int(offset_s > 0)


@pytest.mark.slow
def test_validators_and_feeds_at_a_disputed_time(old_cluster: Cluster) -> None:
    stores, databases = start_stores(old_cluster), create_databases(old_cluster)
    upgrade_stores(stores)
    for database in databases:
        database.create_collection("visits", validator={"$expr": {"$lte": ["$at", "$$NOW"]}})
    with restart_beside_dead_store(old_cluster, stores, databases, DAY_S) as (database, *_):
        with pytest.raises(OperationFailure, match="current date is unknown") as error:
            database.visits.insert_one({"at": datetime(2000, 1, 1, tzinfo=UTC)})
        assert error.value.code == 96
        with old_cluster.client.watch([{"$set": {"read_at": "$$NOW"}}]) as feed:
            database.entries.insert_one({})
            with pytest.raises(OperationFailure, match="current date is unknown"):
                wait_until(feed.try_next, "the feed has the insert")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--archive", "--rtt-ms", "2-4"))
def test_commit_times_that_lead_are_refused(small_cluster: Cluster) -> None:
    """All clocks of a region were ahead, which leaves the commit times that one wrong clock could in release 0.4.0."""
    stores, database = start_stores(small_cluster), small_cluster.create_named_database()
    database.entries.insert_one({"_id": 0})
    earlier_time = mark_time()
    database.entries.insert_one({"_id": 1})
    time.sleep(4)
    for offset_s in [30, 0]:
        for store in stores:
            store.set_wall_clock_offset(offset_s)
        time.sleep(2)
        database.entries.insert_one({"offset_s": offset_s})
    undated_time = mark_time()
    with pytest.raises(OperationFailure, match="wrong clock"):
        restore_copy(database, undated_time)
    with pytest.raises(OperationFailure, match="wrong clock"):
        small_cluster.client.admin.command("moveDatabase", database.name, toRegion=REGIONS[1])
    assert not is_cluster_healthy(small_cluster)
    assert restore_copy(database, earlier_time).entries.distinct("_id") == [0]

    time.sleep(30)
    assert is_cluster_healthy(small_cluster)
    with pytest.raises(OperationFailure, match="wrong clock"):
        restore_copy(database, undated_time)
    assert count_restored_entries(database) == 100
    small_cluster.client.admin.command("moveDatabase", database.name, toRegion=REGIONS[1])


def test_status_reports_a_lead_without_an_archive(small_cluster: Cluster) -> None:
    stores, database = start_stores(small_cluster), small_cluster.create_named_database()
    wait_until(lambda: is_cluster_healthy(small_cluster), "the restarted stores are healthy")
    for offset_s in [DAY_S, 0]:
        for store in stores:
            store.set_wall_clock_offset(offset_s)
        time.sleep(1.5)
        database.entries.insert_one({})
    assert not is_cluster_healthy(small_cluster)
    errors = small_cluster.client.admin.command("describeArchives", clockErrors=True)["clockErrors"]
    assert errors and all("wrong clock" in error["error"] for error in errors), errors
