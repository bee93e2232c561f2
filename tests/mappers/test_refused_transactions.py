"""Shows correct transactions that get an error without a retry. Each callback loads the documents that it saves.

Unless a docstring says otherwise, the control opts out of the rules for object mappers.
"""

import asyncio
import importlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from pymongo import AsyncMongoClient, UpdateOne
from pymongo.client_session import ClientSession
from pymongo.driver_info import DriverInfo

from harness import Cluster, Database, assert_promise, require_condition
from markers import with_trigger
from outcomes import capture_status
from scenarios.driver_programs import run_node_scenario

pytestmark = pytest.mark.slow

INCREMENT = {"$inc": {"count": 1}}
# A transaction loses its priority after 250 ms.
STALL_S = 1


def connect_mapper(cluster: Cluster, is_triggered: bool) -> Database:
    cluster.create_named_database().entries.insert_many([{"_id": index, "count": 0} for index in range(2)])
    return cluster.connect_client(driver=DriverInfo("beanie" if is_triggered else "stateless-callbacks")).user_a


@pytest.mark.known_issue("A mapper's transaction is not rerun after a network error that follows a write")
@pytest.mark.cluster_settings(arguments=["--set", "front.enable_test_commands=true"])
@with_trigger
def test_network_error_after_a_write(small_cluster: Cluster, is_triggered: bool) -> None:
    database = connect_mapper(small_cluster, is_triggered)
    data = {"failCommands": ["distinct"], "closeConnection": True}
    database.client.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data=data)

    def insert_entry(session: ClientSession) -> None:
        database.entries.insert_one({}, session=session)
        database.entries.distinct("_id", session=session)

    with database.client.start_session() as session:
        status = capture_status(session.with_transaction, insert_entry)
    assert_promise(status == "ok", f"{status=}")


@pytest.mark.known_issue("A session is refused after a read-only abort once its application has sent a bulk save")
@pytest.mark.parametrize("scenario", ["bulkSaveOfTwo", "save"], ids=["trigger", "control"])
def test_session_reuse_after_a_read_only_abort(small_cluster: Cluster, scenario: str) -> None:
    """The control's earlier save is no bulk save."""
    statuses = run_node_scenario("aborted_reads.js", small_cluster, small_cluster.get_uri(), scenario)
    assert_promise(statuses == ["ok", "ok"], f"{statuses=}")


@pytest.mark.known_issue("A rerun of Beanie is refused if it rightly sets other fields than its failed BulkWriter")
@with_trigger
def test_bulk_write_that_depends_on_a_changed_document(small_cluster: Cluster, is_triggered: bool) -> None:
    database = connect_mapper(small_cluster, is_triggered)

    def set_status(session: ClientSession) -> None:
        [count] = database.entries.distinct("count", {"_id": 0}, session=session)
        if count == 0:
            small_cluster.client.user_a.entries.update_one({"_id": 0}, INCREMENT)
        requests = [UpdateOne({"_id": 1}, {"$set": {"is_full" if count else "is_empty": True}})]
        database.entries.bulk_write(requests, bypass_document_validation=False, session=session)

    with database.client.start_session() as session:
        status = capture_status(session.with_transaction, set_status)
    assert_promise(status == "ok", f"{status=}")


@pytest.mark.known_issue("A plain Node.js rerun that resembles an omitted save is refused")
@pytest.mark.parametrize("scenario", ["findsInstead", "same"], ids=["trigger", "control"])
def test_plain_rerun_with_finds_instead_of_updates(small_cluster: Cluster, scenario: str) -> None:
    """The control's rerun repeats its updates."""
    outcome = run_node_scenario("plain_reruns.js", small_cluster, small_cluster.get_uri(), scenario)
    assert_promise(outcome["status"] == "ok", f"{outcome=}")


@pytest.mark.known_issue("One of two deadlocked transactions of a mapper is not rerun")
@with_trigger
def test_deadlock_after_the_first_writes(small_cluster: Cluster, is_triggered: bool) -> None:
    database, write_events = connect_mapper(small_cluster, is_triggered), [threading.Event(), threading.Event()]

    def run_transaction(index: int) -> object:
        def increment_entries(session: ClientSession) -> None:
            for entry_id in (index, 1 - index):
                [count] = database.entries.distinct("count", {"_id": entry_id}, session=session)
                database.entries.update_one({"_id": entry_id}, {"$set": {"count": count + 1}}, session=session)
                write_events[index].set()
                require_condition(write_events[1 - index].wait(30), "both transactions have written")

        with database.client.start_session() as session:
            return capture_status(session.with_transaction, increment_entries)

    with ThreadPoolExecutor(2) as executor:
        statuses = list(executor.map(run_transaction, range(2)))
    assert_promise(statuses == ["ok", "ok"], f"{statuses=}")


@pytest.mark.known_issue("Motor does not rerun a transaction that has lost its priority and fails at its commit")
@with_trigger
def test_motor_conflict_after_a_stall(small_cluster: Cluster, is_triggered: bool) -> None:
    """The control uses `AsyncMongoClient`."""
    other_entries = small_cluster.create_named_database().entries
    other_entries.insert_one({"_id": 0, "count": 0})

    async def run_transaction() -> None:
        motor = importlib.import_module("motor.motor_asyncio")
        client: Any = (motor.AsyncIOMotorClient if is_triggered else AsyncMongoClient)(small_cluster.get_uri())

        async def copy_count(session: Any) -> None:
            [count] = await client.user_a.entries.distinct("count", {"_id": 0}, session=session)
            await client.user_a.copies.insert_one({"count": count}, session=session)
            if count == 0:
                time.sleep(STALL_S)
                other_entries.update_one({"_id": 0}, INCREMENT)

        try:
            async with await client.start_session() if is_triggered else client.start_session() as session:
                await session.with_transaction(copy_count)
        finally:
            client.close() if is_triggered else await client.close()

    status = capture_status(asyncio.run, run_transaction())
    assert_promise(status == "ok", f"{status=}")
