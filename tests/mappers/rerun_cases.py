"""Checks which transactions count as reruns, remote writes and mongorestore. reruns.js needs `mongoose`."""

import asyncio
import json
import statistics
import subprocess
import time
from collections.abc import Callable
from typing import Any

import pytest
from pymongo import AsyncMongoClient
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure

from drivers.driver_cases import build_uri, start_proxy
from faults.harness import (
    PROGRAM_DIRECTORY,
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    get_time,
    require_condition,
    wait_until,
)
from faults.tcp_proxy import DROP_REPLY, DROP_REQUEST, FORWARD, Command


def run_scenario(cluster: Cluster, uri: str, scenario: str, **options: Any) -> dict[str, Any]:
    cluster.create_database()
    command = ["node", str(PROGRAM_DIRECTORY / "reruns.js"), uri, json.dumps({"scenario": scenario, **options})]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    require_condition(result.returncode == 0, f"{scenario} succeeds, but it printed {result.stderr[-300:]!r}")
    return json.loads(result.stdout)


def run_interrupted_rerun(cluster: Cluster, action: str) -> Verdict:
    actions = iter([FORWARD, action])

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "startTransaction" in command else FORWARD

    port = start_proxy(cluster, [cluster.options.base_port], select_action=select_action)
    report = run_scenario(cluster, build_uri(cluster, [port]), "saveOuterDocument")
    require_condition(report["errors"] or report["attemptCount"] >= 3, f"the callback runs 3 times, but {report=}")
    return report["storedCount"] >= report["acknowledgedCount"], str(report)


@pytest.mark.slow
@define_case()
def check_save_after_undelivered_rerun(cluster: Cluster) -> Verdict:
    """An acknowledged third attempt stores the first one's save, although no statement of the second was delivered."""
    return run_interrupted_rerun(cluster, DROP_REQUEST)


@pytest.mark.slow
@define_case()
def check_save_after_undelivered_rerun_control(cluster: Cluster) -> Verdict:
    """The same if the second attempt loses its first reply instead."""
    return run_interrupted_rerun(cluster, DROP_REPLY)


def run_correct_program(cluster: Cluster, scenario: str, **options: Any) -> Verdict:
    report = run_scenario(cluster, cluster.get_uri(), scenario, **options)
    return not report["errors"] and report["storedCount"] == 1, str(report)


@pytest.mark.slow
@define_case()
def check_transaction_after_rollback(cluster: Cluster) -> Verdict:
    """A session's transaction commits after the application aborted the previous one, during which the pool grew."""
    return run_correct_program(cluster, "saveAfterRollback", concurrentReadCount=20)


@pytest.mark.slow
@define_case()
def check_transaction_after_rollback_control(cluster: Cluster) -> Verdict:
    """The same if the pool keeps one connection."""
    return run_correct_program(cluster, "saveAfterRollback", concurrentReadCount=1)


@pytest.mark.known_issue("Some correct transactions of an object mapper fail without a retry")
@define_case()
def check_read_after_abandoned_conflict(cluster: Cluster) -> Verdict:
    """A new session's read-only transaction commits, although an ended session had a conflict after the same read."""
    return run_correct_program(cluster, "claimAfterConflict", hasConflict=True)


@pytest.mark.slow
@define_case()
def check_read_after_abandoned_conflict_control(cluster: Cluster) -> Verdict:
    """The same without the conflict."""
    return run_correct_program(cluster, "claimAfterConflict", hasConflict=False)


def measure_median_ms(function: Callable[[], object]) -> int:
    durations_s = []
    for _ in range(15):
        start_time = time.monotonic()
        function()
        durations_s.append(time.monotonic() - start_time)
    return round(1000 * statistics.median(durations_s))


def run_remote_writes(cluster: Cluster, retries_writes: bool) -> Verdict:
    cluster.create_database()
    entries = cluster.create_client(REGIONS[1], retryWrites=retries_writes).user_a.entries
    require_condition(wait_until(lambda: capture_status(entries.find_one) == "ok", 20), "the remote front serves")
    read_ms, write_ms = measure_median_ms(entries.find_one), measure_median_ms(lambda: entries.insert_one({}))
    return write_ms < 1.5 * read_ms, f"{read_ms=}, {write_ms=}"


@define_case(region_count=2, cluster_arguments=("--rtt-ms", "150-150"))
def check_remote_write_latency(cluster: Cluster) -> Verdict:
    """A retryable write through another region's front takes one round trip between the regions, like a read."""
    return run_remote_writes(cluster, retries_writes=True)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=("--rtt-ms", "150-150"))
def check_remote_write_latency_control(cluster: Cluster) -> Verdict:
    """The same with retryWrites false."""
    return run_remote_writes(cluster, retries_writes=False)


def run_mongorestore_under_ttl(cluster: Cluster, schema_ttl_s: int) -> Verdict:
    events, directory = cluster.create_database().events, cluster.temporary_directory / "dump"
    events.create_index("at", expireAfterSeconds=86_400)
    events.insert_many([{"at": get_time(-7200)} for _ in range(100)])
    index = {"key": {"at": 1}, "name": "at_1", "expireAfterSeconds": schema_ttl_s}
    cluster.client.admin.command("applySchema", "app", collections={"events": {"indexes": [index]}})
    restored_events = cluster.create_database("user_b", schema="app").events

    def run_tool(*arguments: object) -> int:
        command = [*map(str, arguments), "--uri", cluster.get_uri()]
        return subprocess.run(command, capture_output=True, timeout=60, check=False).returncode

    require_condition(run_tool("mongodump", "--db", "user_a", "--out", directory) == 0, "mongodump succeeds")
    exit_code = run_tool("mongorestore", "--db", "user_b", "--dir", directory / "user_a")
    has_loss = wait_until(lambda: restored_events.count_documents({}) < 100, 4)
    return (
        exit_code != 0 or not has_loss,
        f"{exit_code=}; {restored_events.count_documents({})} of 100 documents remain",
    )


@pytest.mark.slow
@define_case()
def check_mongorestore_under_shorter_ttl(cluster: Cluster) -> Verdict:
    """A successful mongorestore keeps its documents, although the target's schema has a shorter TTL than the dump."""
    return run_mongorestore_under_ttl(cluster, schema_ttl_s=3600)


@pytest.mark.slow
@define_case()
def check_mongorestore_under_shorter_ttl_control(cluster: Cluster) -> Verdict:
    """The same with equal TTLs."""
    return run_mongorestore_under_ttl(cluster, schema_ttl_s=86_400)


def run_sessions_of_mapper(cluster: Cluster, connects_first: bool) -> Verdict:
    cluster.create_database().entries.insert_many([{"_id": index} for index in range(800)])
    ids, codes = iter(range(800)), []

    async def run_session(client: AsyncMongoClient) -> None:
        async def save_entry(session: AsyncClientSession) -> None:
            await client.user_a.entries.find_one(query, session=session)
            await client.user_a.entries.update_one(query, {"$set": {"value": 1}}, session=session)
            await asyncio.sleep(0.002)

        async with client.start_session() as session:
            for entry_id in ids:
                query = {"_id": entry_id}
                try:
                    await session.with_transaction(save_entry)
                except OperationFailure as error:
                    codes.append(error.code)

    async def run_sessions() -> None:
        async with AsyncMongoClient(cluster.get_uri()) as client:
            if connects_first:
                await client.admin.command("ping")
            client.append_metadata(DriverInfo("beanie"))
            await asyncio.gather(*(run_session(client) for _ in range(8)))

    asyncio.run(run_sessions())
    return not codes, f"{len(codes)} of 800 transactions failed, with the codes {set(codes)}"


@pytest.mark.slow
@define_case()
def check_ping_before_mapper(cluster: Cluster) -> Verdict:
    """A session's unrelated transactions commit, although one connection predates the mapper's metadata."""
    return run_sessions_of_mapper(cluster, connects_first=True)


@pytest.mark.slow
@define_case()
def check_ping_before_mapper_control(cluster: Cluster) -> Verdict:
    """The same if every connection names the mapper."""
    return run_sessions_of_mapper(cluster, connects_first=False)
