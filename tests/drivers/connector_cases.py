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

from drivers.driver_cases import build_uri, start_proxy, start_second_front
from faults.harness import (
    PASSWORD,
    REGIONS,
    Cluster,
    Failure,
    Verdict,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)
from faults.tcp_proxy import DROP_REPLY, FORWARD


def run_concurrent_increments(cluster: Cluster, create_client: Callable[[str], Any]) -> Verdict:
    cluster.create_database().habits.insert_one({"_id": "run", "streak": 0})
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
    return not error_counts, f"{error_counts.total()} of 200 transactions failed, by code: {dict(error_counts)}"


@define_case()
def check_motor_conflict(cluster: Cluster) -> Verdict:
    """Motor's with_transaction hides the conflicts of two sessions that read and then write one document."""
    return run_concurrent_increments(cluster, importlib.import_module("motor.motor_asyncio").AsyncIOMotorClient)


@pytest.mark.slow
@define_case()
def check_motor_conflict_control(cluster: Cluster) -> Verdict:
    """The same with PyMongo's AsyncMongoClient."""
    return run_concurrent_increments(cluster, pymongo.AsyncMongoClient)


def create_wrapped_client(cluster: Cluster) -> MongoClient:
    """Return a client with the handshake of Flask-PyMongo 3, which keeps no state of documents."""
    return cluster.create_client(driver=DriverInfo("Flask-PyMongo", "3.0.1"))


def run_job_claims(cluster: Cluster, client: MongoClient) -> Verdict:
    cluster.create_database().jobs.insert_many([{"_id": index, "status": "pending"} for index in range(200)])
    jobs = client.user_a.jobs

    def claim_job(session: ClientSession) -> None:
        job = jobs.find_one({"status": "pending"}, session=session)
        jobs.update_one({"_id": job["_id"]}, {"$set": {"status": "claimed"}}, session=session)

    def run_transaction(_: int) -> str | Failure:
        with client.start_session() as session:
            return capture_status(session.with_transaction, claim_job)

    with ThreadPoolExecutor(2) as executor:
        failures = [status for status in executor.map(run_transaction, range(200)) if status != "ok"]
    return not failures, f"{len(failures)} of 200 transactions failed: {failures[:1]}"


@pytest.mark.slow
@define_case()
def check_stateless_library_conflict(cluster: Cluster) -> Verdict:
    """Two threads claim all jobs in with_transaction, although the handshake names a library that is no mapper."""
    return run_job_claims(cluster, create_wrapped_client(cluster))


@pytest.mark.slow
@define_case()
def check_stateless_library_conflict_control(cluster: Cluster) -> Verdict:
    """The same without the library's name."""
    return run_job_claims(cluster, cluster.create_client())


def run_insert_during_move(cluster: Cluster, client: MongoClient) -> Verdict:
    entries = cluster.create_database().entries

    def insert_entry(session: ClientSession) -> None:
        client.user_a.entries.insert_one({}, session=session)
        cluster.client.admin.command("moveDatabase", "user_a", toRegion=REGIONS[1])

    with client.start_session() as session:
        status = capture_status(session.with_transaction, insert_entry)
    stored_count = entries.count_documents({})
    return (status, stored_count) == ("ok", 1), f"{status=}, {stored_count=}"


@pytest.mark.slow
@define_case(region_count=2)
def check_stateless_library_move(cluster: Cluster) -> Verdict:
    """with_transaction hides a move, although the handshake names a library that is no mapper."""
    return run_insert_during_move(cluster, create_wrapped_client(cluster))


@pytest.mark.slow
@define_case(region_count=2)
def check_stateless_library_move_control(cluster: Cluster) -> Verdict:
    """The same without the library's name."""
    return run_insert_during_move(cluster, cluster.create_client())


def run_insert_attempts(cluster: Cluster, driver_name: str, documents: list[dict[str, Any]]) -> Verdict:
    """Send each of `documents` as an attempt of one retryable insert, on a connection of `driver_name`."""
    entries = cluster.create_database().entries
    client = cluster.create_client(maxPoolSize=1)
    client.admin.command("hello", client={"driver": {"name": driver_name, "version": "1"}, "os": {"type": "Linux"}})
    with client.start_session() as session:
        commands = [{"insert": "entries", "documents": [document], "txnNumber": Int64(1)} for document in documents]
        first_status, retry_status = (
            capture_status(client.user_a.command, command, session=session) for command in commands
        )
    require_condition(first_status == "ok", f"the first attempt succeeds, but {first_status=}")
    stored_count = entries.count_documents({})
    return (retry_status, stored_count) == ("ok", 1), f"{retry_status=}, {stored_count=}"


@pytest.mark.known_issue("A retry with a rebuilt command reports an unknown outcome")
@define_case()
def check_retry_with_regenerated_id(cluster: Cluster) -> Verdict:
    """The retry of an applied insert succeeds, although the Rust driver generates the _id again for each attempt."""
    return run_insert_attempts(cluster, "mongo-rust-driver", [{"_id": ObjectId(), "text": "a"} for _ in range(2)])


@pytest.mark.slow
@define_case()
def check_retry_with_regenerated_id_control(cluster: Cluster) -> Verdict:
    """The same if the application supplies the _id."""
    return run_insert_attempts(cluster, "mongo-rust-driver", [{"_id": ObjectId(), "text": "a"}] * 2)


def run_mixed_bulk_writes(cluster: Cluster, stops_front: bool) -> Verdict:
    """Each client has discovered both fronts, and opens its first pooled connection for the bulk write."""
    entries = cluster.create_database().entries
    uri = build_uri(cluster, start_second_front(cluster))
    clients = [cluster.cleanup.enter_context(MongoClient(uri, localThresholdMS=1000)) for _ in range(20)]
    require_condition(wait_until(lambda: all(len(client.nodes) == 2 for client in clients), 10), "2 fronts are known")
    if stops_front:
        cluster.processes[-1].terminate()
        cluster.processes[-1].wait(30)
    stored_counts = []
    for index, client in enumerate(clients):
        requests = [DeleteOne({"client": index}), InsertOne({"client": index})]
        if capture_status(client.user_a.entries.bulk_write, requests) == "ok":
            stored_counts.append(entries.count_documents({"client": index}))
    return all(stored_counts), f"{sum(stored_counts)} of {len(stored_counts)} acknowledged inserts are stored"


@pytest.mark.known_issue(
    "PyMongo's bulk_write skips requests after a failed connection attempt", is_deterministic=False
)
@define_case()
def check_mixed_bulk_write_after_front_stop(cluster: Cluster) -> Verdict:
    """A successful bulk_write has run all its requests, although its first connection attempt was refused."""
    return run_mixed_bulk_writes(cluster, stops_front=True)


@pytest.mark.slow
@define_case()
def check_mixed_bulk_write_after_front_stop_control(cluster: Cluster) -> Verdict:
    """The same if both fronts keep running."""
    return run_mixed_bulk_writes(cluster, stops_front=False)


def run_commit_with_lost_reply(cluster: Cluster, changes_password: bool) -> Verdict:
    entries = cluster.create_database().entries
    cluster.create_user("app", "readWrite", "user_*")
    actions = iter([DROP_REPLY])
    port = start_proxy(
        cluster,
        [cluster.options.base_port],
        select_action=lambda command: next(actions, FORWARD) if "commitTransaction" in command else FORWARD,
        before_close=lambda: changes_password and cluster.client.admin.command("updateUser", "app", pwd="new-password"),
    )
    with MongoClient("127.0.0.1", port, username="app", password=PASSWORD) as client, client.start_session() as session:
        try:
            session.with_transaction(lambda session: client.user_a.entries.insert_one({}, session=session))
        except PyMongoError as error:
            require_condition(entries.count_documents({}) == 1, f"the commit is applied, but {error=}")
            return not error.has_error_label("NoWritesPerformed"), f"PyMongo {pymongo.version}: {error}"[:240]
    return entries.count_documents({}) == 1, "the commit was acknowledged"


@pytest.mark.slow
@define_case()
def check_commit_retry_with_refused_login(cluster: Cluster) -> Verdict:
    """An applied commit is not reported with NoWritesPerformed."""
    return run_commit_with_lost_reply(cluster, changes_password=True)


@pytest.mark.slow
@define_case()
def check_commit_retry_with_refused_login_control(cluster: Cluster) -> Verdict:
    """The same if the password stays valid."""
    return run_commit_with_lost_reply(cluster, changes_password=False)


def run_equal_replacement(cluster: Cluster, replacement: dict[str, int], expected_count: int) -> Verdict:
    habits = cluster.create_database().habits
    habits.insert_one({"_id": 1, "streak": 10})
    modified_count = habits.replace_one({"_id": 1}, replacement).modified_count
    return modified_count == expected_count, f"{modified_count=}"


@pytest.mark.slow
@define_case()
def check_equal_replacement_without_id(cluster: Cluster) -> Verdict:
    """As in MongoDB 7, a replacement that omits _id and is otherwise equal has a modified_count of 1."""
    return run_equal_replacement(cluster, {"streak": 10}, expected_count=1)


@pytest.mark.slow
@define_case()
def check_equal_replacement_without_id_control(cluster: Cluster) -> Verdict:
    """With the _id, modified_count is 0."""
    return run_equal_replacement(cluster, {"_id": 1, "streak": 10}, expected_count=0)


def create_pulsewell(cluster: Cluster) -> Any:
    path = Path(__file__).resolve().parents[2] / "examples" / "pulsewell" / "pulsewell.py"
    application = runpy.run_path(str(path))["Pulsewell"](cluster.client)
    application.apply_schemas()
    return application


def run_joins_and_deletions(cluster: Cluster, thread_count: int) -> Verdict:
    application = create_pulsewell(cluster)
    application.create_family("a", REGIONS[0])
    for user_id in map(str, range(30)):
        application.create_account(user_id, "Ada", REGIONS[0])
        with ThreadPoolExecutor(thread_count) as executor:
            deletion = executor.submit(application.delete_account, user_id)
            executor.submit(capture_status, application.join_family, user_id, "a").result()
            deletion.result()
    member_count = len(application.get_family_database("a").journal.distinct("members"))
    return member_count == 0, f"{member_count} of 30 deleted users are members"


@pytest.mark.slow
@define_case()
def check_pulsewell_join_during_deletion(cluster: Cluster) -> Verdict:
    """delete_account misses no family, although join_family runs concurrently."""
    return run_joins_and_deletions(cluster, thread_count=2)


@pytest.mark.slow
@define_case()
def check_pulsewell_join_during_deletion_control(cluster: Cluster) -> Verdict:
    """The same if join_family runs afterwards."""
    return run_joins_and_deletions(cluster, thread_count=1)


def run_check_ins(cluster: Cluster, days: list[int]) -> Verdict:
    application = create_pulsewell(cluster)
    application.create_account("a", "Ada", REGIONS[0])
    streaks = [application.record_check_in("a", "swim", date(2026, 1, day)) for day in days]
    return streaks[-1] == len(days), f"{streaks=}"


@pytest.mark.slow
@define_case()
def check_pulsewell_late_check_in(cluster: Cluster) -> Verdict:
    """The fourth consecutive day has a streak of 4, although day 2 was recorded after day 3."""
    return run_check_ins(cluster, [1, 3, 2, 4])


@pytest.mark.slow
@define_case()
def check_pulsewell_late_check_in_control(cluster: Cluster) -> Verdict:
    """The same with the days in order."""
    return run_check_ins(cluster, [1, 2, 3, 4])
