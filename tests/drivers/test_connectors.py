# mypy: disable-error-code="index"
"""Checks Motor, libraries around PyMongo, drivers' retries and Pulsewell. The `motor_*` cases need Motor 3.7."""

import asyncio
import importlib
import runpy
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from pathlib import Path
from typing import Any

import pymongo
import pytest
from bson import Int64, ObjectId
from pymongo import DeleteOne, InsertOne, MongoClient
from pymongo.client_session import ClientSession
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure, PyMongoError

from faults.tcp_proxy import DROP_REPLY, FORWARD
from harness import PASSWORD, REGIONS, Client, Cluster, Document, assert_promise, poll_until, require_condition
from outcomes import Failure, capture_status
from scenarios.driver_programs import build_uri, start_proxy, start_second_front


def run_concurrent_increments(cluster: Cluster, create_client: Callable[[str], Any]) -> None:
    cluster.create_named_database().habits.insert_one({"_id": "run", "streak": 0})
    error_counts: Counter[int | None] = Counter()

    async def run_session(client: Any) -> None:
        habits = client.user_a.habits

        async def increment_streak(session: Any) -> None:
            habit = await habits.find_one({"_id": "run"}, session=session)
            await habits.update_one({"_id": "run"}, {"$set": {"streak": habit["streak"] + 1}}, session=session)

        session = client.start_session()
        async with session if isinstance(client, pymongo.AsyncMongoClient) else await session as session:
            for _ in range(100):
                try:
                    await session.with_transaction(increment_streak)
                except OperationFailure as error:
                    error_counts[error.code] += 1

    async def run_sessions() -> None:
        client = create_client(cluster.get_uri())
        await asyncio.gather(run_session(client), run_session(client))
        if awaitable := client.close():
            await awaitable

    asyncio.run(run_sessions())
    assert not error_counts, f"{error_counts.total()} of 200 transactions failed, by code: {dict(error_counts)}"


def test_motor_conflict(small_cluster: Cluster) -> None:
    """Motor's with_transaction hides the conflicts of two sessions that read and then write one document."""
    run_concurrent_increments(small_cluster, importlib.import_module("motor.motor_asyncio").AsyncIOMotorClient)


@pytest.mark.slow
def test_motor_conflict_control(small_cluster: Cluster) -> None:
    """The same with PyMongo's AsyncMongoClient."""
    run_concurrent_increments(small_cluster, pymongo.AsyncMongoClient)


def create_wrapped_client(cluster: Cluster) -> Client:
    """Return a client with the handshake of Flask-PyMongo 3, which keeps no state of documents."""
    return cluster.connect_client(driver=DriverInfo("Flask-PyMongo", "3.0.1"))


def run_job_claims(cluster: Cluster, client: Client) -> None:
    cluster.create_named_database().jobs.insert_many([{"_id": index, "status": "pending"} for index in range(200)])
    jobs = client.user_a.jobs

    def claim_job(session: ClientSession) -> None:
        job = jobs.find_one({"status": "pending"}, session=session)
        jobs.update_one({"_id": job["_id"]}, {"$set": {"status": "claimed"}}, session=session)

    def run_transaction(_: int) -> str | Failure:
        with client.start_session() as session:
            return capture_status(session.with_transaction, claim_job)

    with ThreadPoolExecutor(2) as executor:
        failures = [status for status in executor.map(run_transaction, range(200)) if status != "ok"]
    assert not failures, f"{len(failures)} of 200 transactions failed: {failures[:1]}"


@pytest.mark.slow
def test_stateless_library_conflict(small_cluster: Cluster) -> None:
    """Two threads claim all jobs in with_transaction, although the handshake names a library that is no mapper."""
    run_job_claims(small_cluster, create_wrapped_client(small_cluster))


@pytest.mark.slow
def test_stateless_library_conflict_control(small_cluster: Cluster) -> None:
    """The same without the library's name."""
    run_job_claims(small_cluster, small_cluster.connect_client())


def run_insert_during_move(cluster: Cluster, client: Client) -> None:
    entries = cluster.create_named_database().entries

    def insert_entry(session: ClientSession) -> None:
        client.user_a.entries.insert_one({}, session=session)
        cluster.client.admin.command("moveDatabase", "user_a", toRegion=REGIONS[1])

    with client.start_session() as session:
        status = capture_status(session.with_transaction, insert_entry)
    stored_count = entries.count_documents({})
    assert (status, stored_count) == ("ok", 1), f"{status=}, {stored_count=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_stateless_library_move(small_cluster: Cluster) -> None:
    """with_transaction hides a move, although the handshake names a library that is no mapper."""
    run_insert_during_move(small_cluster, create_wrapped_client(small_cluster))


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_stateless_library_move_control(small_cluster: Cluster) -> None:
    """The same without the library's name."""
    run_insert_during_move(small_cluster, small_cluster.connect_client())


def run_insert_attempts(cluster: Cluster, driver_name: str, documents: list[dict[str, Any]]) -> None:
    """Send each of `documents` as an attempt of one retryable insert, on a connection of `driver_name`."""
    entries = cluster.create_named_database().entries
    client = cluster.connect_client(maxPoolSize=1)
    client.admin.command("hello", client={"driver": {"name": driver_name, "version": "1"}, "os": {"type": "Linux"}})
    with client.start_session() as session:
        commands = [{"insert": "entries", "documents": [document], "txnNumber": Int64(1)} for document in documents]
        first_status, retry_status = (
            capture_status(client.user_a.command, command, session=session) for command in commands
        )
    require_condition(first_status == "ok", f"the first attempt succeeds, but {first_status=}")
    stored_count = entries.count_documents({})
    assert_promise((retry_status, stored_count) == ("ok", 1), f"{retry_status=}, {stored_count=}")


@pytest.mark.known_issue("A retry with a rebuilt command reports an unknown outcome")
def test_retry_with_regenerated_id(small_cluster: Cluster) -> None:
    """The retry of an applied insert succeeds, although the Rust driver generates the _id again for each attempt."""
    run_insert_attempts(small_cluster, "mongo-rust-driver", [{"_id": ObjectId(), "text": "a"} for _ in range(2)])


@pytest.mark.slow
def test_retry_with_regenerated_id_control(small_cluster: Cluster) -> None:
    """The same if the application supplies the _id."""
    run_insert_attempts(small_cluster, "mongo-rust-driver", [{"_id": ObjectId(), "text": "a"}] * 2)


@pytest.mark.parametrize(
    "stops_front",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue(
                "PyMongo's bulk_write skips requests after a failed connection attempt", is_deterministic=False
            ),
        ),
        pytest.param(False, id="control", marks=pytest.mark.slow),
    ],
)
def test_mixed_bulk_write_after_front_stop(small_cluster: Cluster, stops_front: bool) -> None:
    """A successful bulk_write has run all its requests, although its first connection attempt was rejected.

    Each client has discovered both fronts, and opens its first pooled connection for the bulk write.

    Control: the same if both fronts keep running.
    """
    entries = small_cluster.create_named_database().entries
    uri = build_uri(small_cluster, start_second_front(small_cluster))
    clients = [
        small_cluster.cleanup.enter_context(MongoClient[Document](uri, localThresholdMS=1000)) for _ in range(20)
    ]
    require_condition(poll_until(lambda: all(len(client.nodes) == 2 for client in clients), 10), "2 fronts are known")
    if stops_front:
        small_cluster.processes[-1].terminate()
        small_cluster.processes[-1].wait(30)
    stored_counts = []
    for index, client in enumerate(clients):
        requests = [DeleteOne({"client": index}), InsertOne({"client": index})]
        if capture_status(client.user_a.entries.bulk_write, requests) == "ok":
            stored_counts.append(entries.count_documents({"client": index}))
    assert_promise(all(stored_counts), f"{sum(stored_counts)} of {len(stored_counts)} acknowledged inserts are stored")


@pytest.mark.slow
@pytest.mark.parametrize("changes_password", [True, False], ids=["trigger", "control"])
def test_commit_retry_with_rejected_login(small_cluster: Cluster, changes_password: bool) -> None:
    """An applied commit is not reported with NoWritesPerformed.

    Control: the same if the password stays valid.
    """
    entries = small_cluster.create_named_database().entries
    small_cluster.create_user("app", "readWrite", "user_*")
    actions = iter([DROP_REPLY])
    port = start_proxy(
        small_cluster,
        [small_cluster.base_port],
        select_action=lambda command: next(actions, FORWARD) if "commitTransaction" in command else FORWARD,
        before_close=lambda: (
            changes_password and small_cluster.client.admin.command("updateUser", "app", pwd="new-password")
        ),
    )
    with (
        MongoClient[Document]("127.0.0.1", port, username="app", password=PASSWORD) as client,
        client.start_session() as session,
    ):
        try:
            session.with_transaction(lambda session: client.user_a.entries.insert_one({}, session=session))
        except PyMongoError as error:
            require_condition(entries.count_documents({}) == 1, f"the commit is applied, but {error=}")
            assert not error.has_error_label("NoWritesPerformed"), f"PyMongo {pymongo.version}: {error}"[:240]
            return
    assert entries.count_documents({}) == 1, "the commit was acknowledged"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("replacement", "expected_count"), [({"streak": 10}, 1), ({"_id": 1, "streak": 10}, 0)], ids=["trigger", "control"]
)
def test_equal_replacement_without_id(small_cluster: Cluster, replacement: dict[str, int], expected_count: int) -> None:
    """As in MongoDB 7, a replacement that omits _id and is otherwise equal has a modified_count of 1.

    Control: with the _id, modified_count is 0.
    """
    habits = small_cluster.create_named_database().habits
    habits.insert_one({"_id": 1, "streak": 10})
    modified_count = habits.replace_one({"_id": 1}, replacement).modified_count
    assert modified_count == expected_count, f"{modified_count=}"


def create_pulsewell(cluster: Cluster) -> Any:
    path = Path(__file__).resolve().parents[2] / "examples" / "pulsewell" / "pulsewell.py"
    application = runpy.run_path(str(path))["Pulsewell"](cluster.client)
    application.apply_schemas()
    return application


@pytest.mark.slow
@pytest.mark.parametrize("thread_count", [2, 1], ids=["trigger", "control"])
def test_pulsewell_join_during_deletion(small_cluster: Cluster, thread_count: int) -> None:
    """delete_account misses no family, although join_family runs concurrently.

    Control: the same if join_family runs afterwards.
    """
    application = create_pulsewell(small_cluster)
    application.create_family("a", REGIONS[0])
    for user_id in map(str, range(30)):
        application.create_account(user_id, "Ada", REGIONS[0])
        with ThreadPoolExecutor(thread_count) as executor:
            deletion = executor.submit(application.delete_account, user_id)
            executor.submit(capture_status, application.join_family, user_id, "a").result()
            deletion.result()
    member_count = len(application.get_family_database("a").journal.distinct("members"))
    assert member_count == 0, f"{member_count} of 30 deleted users are members"


@pytest.mark.slow
@pytest.mark.parametrize("days", [[1, 3, 2, 4], [1, 2, 3, 4]], ids=["trigger", "control"])
def test_pulsewell_late_check_in(small_cluster: Cluster, days: list[int]) -> None:
    """The fourth consecutive day has a streak of 4, although day 2 was recorded after day 3.

    Control: the same with the days in order.
    """
    application = create_pulsewell(small_cluster)
    application.create_account("a", "Ada", REGIONS[0])
    streaks = [application.record_check_in("a", "swim", date(2026, 1, day)) for day in days]
    assert streaks[-1] == len(days), f"{streaks=}"
