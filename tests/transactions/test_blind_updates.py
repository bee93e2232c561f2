"""Transactions of blind updates commit on their first attempt (docs/guide/transactions.md, "Contended documents")."""

import asyncio
import json
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Any

import pytest
from motor.motor_asyncio import AsyncIOMotorClient
from pymongo.client_session import ClientSession
from pymongo.database import Database
from pymongo.errors import OperationFailure

from harness import PROGRAM_DIRECTORY, Cluster, assert_promise
from markers import with_trigger


def commit_in_reverse_order(database: Database[Any], write: Callable[[ClientSession, int], object]) -> int | None:
    """Runs `write` in transactions 0 and 1, commits 1 and then 0, and returns the error code of the last commit."""
    with database.client.start_session() as first, database.client.start_session() as second:
        for number, session in enumerate([first, second]):
            session.start_transaction()
            write(session, number)
        time.sleep(0.01)
        second.commit_transaction()
        try:
            first.commit_transaction()
        except OperationFailure as error:
            return error.code
    return None


@pytest.mark.parametrize(
    ("scores", "expected_code"), [([20, 10], None), ([10, 20], 112)], ids=["modifies", "is_exceeded"]
)
def test_contended_max_commits_if_it_still_modifies(
    cluster: Cluster, scores: list[int], expected_code: int | None
) -> None:
    """Both replies have `nModified: 1`, which is wrong for a score that commits after a higher one."""
    database = cluster.create_database()
    database.scores.insert_one({"_id": 1, "best": 0, "count": 0})

    def write(session: ClientSession, number: int) -> None:
        result = database.scores.update_one({"_id": 1}, {"$max": {"best": scores[number]}}, session=session)
        assert result.modified_count == 1

    assert commit_in_reverse_order(database, write) == expected_code
    assert database.scores.find().next()["best"] == 20


@with_trigger
def test_upsert_with_current_date_commits_on_first_attempt(small_cluster: Cluster, is_triggered: bool) -> None:
    """Each transaction increments a shared counter, and upserts a document of its own. The control sets no date."""
    database = small_cluster.create_database()
    database.totals.insert_one({"_id": 1, "count": 0})
    database.members.create_index("member")
    update = {"$inc": {"count": 1}, **({"$currentDate": {"updated_at": True}} if is_triggered else {})}

    def write(session: ClientSession, number: int) -> None:
        database.totals.update_one({"_id": 1}, {"$inc": {"count": 1}}, session=session)
        database.members.update_one({"member": number}, update, upsert=True, session=session)

    error_code = commit_in_reverse_order(database, write)
    assert_promise(error_code is None, f"a transaction of $inc and an upsert failed with error_code={error_code}")
    assert (database.totals.find().next()["count"], database.members.count_documents({})) == (2, 2)


@pytest.mark.slow
@with_trigger
def test_motor_upsert_with_current_date_commits(small_cluster: Cluster, is_triggered: bool) -> None:
    """The same upsert in Motor's `with_transaction`, beside one single `$inc`, within the 250 ms of its priority."""
    database = small_cluster.create_database()
    database.totals.insert_one({"_id": 1, "count": 0})
    database.members.create_index("member")
    update = {"$inc": {"count": 1}, **({"$currentDate": {"updated_at": True}} if is_triggered else {})}
    attempts: list[None] = []
    increment = threading.Thread(target=database.totals.update_one, args=({"_id": 1}, {"$inc": {"count": 1}}))

    async def run_transaction() -> OperationFailure | None:
        client: Any = AsyncIOMotorClient(small_cluster.get_uri())

        async def write(session: Any) -> None:
            attempts.append(None)
            await client[database.name].totals.update_one({"_id": 1}, {"$inc": {"count": 1}}, session=session)
            await client[database.name].members.update_one({"member": 1}, update, upsert=True, session=session)
            if len(attempts) == 1:
                # The callback does not await the increment, which the server may delay until the commit.
                increment.start()
                await asyncio.sleep(0.05)

        try:
            async with await client.start_session() as session:
                await session.with_transaction(write)
        except OperationFailure as error:
            return error
        finally:
            client.close()
        return None

    error = asyncio.run(run_transaction())
    increment.join()
    assert_promise(error is None, f"with_transaction raised an error after {len(attempts)} attempts: {error}")
    assert (database.totals.find().next()["count"], database.members.count_documents({})) == (2, 1)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("variant", "is_triggered"),
    [
        ("find_and_modify", True),
        ("find_and_modify", False),
        ("upsert", True),
        ("upsert", False),
    ],
)
def test_mongoose_current_date_commits(small_cluster: Cluster, variant: str, is_triggered: bool) -> None:
    """Mongoose increments a counter, and then gets a reply that depends on `$currentDate`, except in the control."""
    database = small_cluster.create_database()
    database.totals.insert_one({"_id": 1, "count": 0})
    database.members.create_index("member")
    program = PROGRAM_DIRECTORY / "mongoose_current_date.mjs"
    command = ["node", str(program), small_cluster.get_uri(), database.name, variant, str(int(is_triggered))]
    outcome = json.loads(subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stdout)
    assert_promise("message" not in outcome, f"the transaction failed: {outcome}")
    assert database.totals.find().next()["count"] == 2
