"""Libraries that mishandle a failed commit get their conflicts at a statement, also while both writers are open."""

import asyncio
import importlib
import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from pymongo.errors import OperationFailure

from harness import REGIONS, Cluster, Database, run_cluster

PROGRAM_DIRECTORY = Path(__file__).parents[1] / "support" / "programs"


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(REGIONS[:1]) as running_cluster:
        yield running_cluster


def run_program(cluster: Cluster, database: Database, name: str, *arguments: object) -> Any:
    interpreter = "node" if name.endswith(".js") else sys.executable
    command = [interpreter, PROGRAM_DIRECTORY / name, cluster.get_uri(), database.name, *arguments]
    return json.loads(subprocess.check_output([str(part) for part in command], timeout=60))


def test_fail_second_motor_writer_at_its_statement(cluster: Cluster, database: Database) -> None:
    database.counters.insert_one({"_id": 0, "count": 0})

    async def run_writers() -> None:
        client = importlib.import_module("motor.motor_asyncio").AsyncIOMotorClient(cluster.get_uri())
        counters = client[database.name].counters
        first, second = await client.start_session(), await client.start_session()
        for session in (first, second):
            session.start_transaction()
            await counters.find_one({"_id": 0}, session=session)
        await counters.update_one({"_id": 0}, {"$set": {"count": 1}}, session=first)
        with pytest.raises(OperationFailure, match='collection="counters" _id=0') as failure:
            await counters.update_one({"_id": 0}, {"$set": {"count": 2}}, session=second)
        assert (failure.value.code, failure.value.has_error_label("TransientTransactionError")) == (112, True)
        await first.commit_transaction()
        client.close()

    asyncio.run(run_writers())
    assert database.counters.distinct("count") == [1]


def test_keep_transactions_of_contending_django_threads(cluster: Cluster, database: Database) -> None:
    outcome = run_program(cluster, database, "contending_django.py")
    assert outcome["conflictCount"] > 0
    assert outcome["brokenThreadCount"] == 0
    assert database.bank_account.distinct("balance") == [outcome["commitCount"]]


@pytest.mark.parametrize("pattern", ["append", "rmw", "insertAndRmw"])
def test_fail_no_mapper_after_its_first_write(cluster: Cluster, database: Database, pattern: str) -> None:
    database.counters.insert_one({"_id": 0, "count": 0})
    totals = run_program(cluster, database, "contending_writers.js", pattern, 4, 4, 500)
    early, plain = totals["early"], totals["plain"]
    assert (early["laterStatementErrorCount"], early["commitErrorCount"]) == (0, 0)
    assert pattern == "rmw" or early["attemptCount"] == early["commitCount"]
    assert database.counters.distinct("count") == [early["commitCount"] + plain["commitCount"]]
