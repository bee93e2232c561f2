"""Checks the reruns of Mongoose transactions and the retries of Node.js writes. Needs `node` and `mongoose`."""

import asyncio
import json
import socket
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from pymongo import AsyncMongoClient

from drivers.driver_cases import build_uri, start_proxy, start_second_front
from faults.harness import (
    PASSWORD,
    PROGRAM_DIRECTORY,
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    require_condition,
)
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code


def run_scenario(cluster: Cluster, uri: str, scenario: str, **options: Any) -> dict[str, Any]:
    cluster.create_database()
    command = ["node", str(PROGRAM_DIRECTORY / "sessions.js"), uri, json.dumps({"scenario": scenario, **options})]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    require_condition(result.returncode == 0, f"{scenario} succeeds, but it printed {result.stderr[-300:]!r}")
    return json.loads(result.stdout)


def judge_losses(report: dict[str, Any]) -> Verdict:
    return not report["lostCount"] and not report.get("repeatedCount"), str(report)


def judge_errors(report: dict[str, Any]) -> Verdict:
    return not report["errors"] and report.get("storedValue", 1) == 1, str(report)


def run_with_lost_reply(cluster: Cluster, tick_increment: int) -> Verdict:
    actions = iter([DROP_REPLY])
    port = start_proxy(
        cluster,
        [cluster.options.base_port],
        before_close=lambda: time.sleep(0.05),
        select_action=lambda command: next(actions, FORWARD) if "update" in command else FORWARD,
    )
    report = run_scenario(cluster, build_uri(cluster, [port]), "storeLiveObject", tickIncrement=tick_increment)
    require_condition(next(actions, None) is None, "the proxy has dropped a reply")
    return set(report["errors"]) <= {"6"} and report["storedValue"] == 1, str(report)


def run_with_reset(cluster: Cluster, close_delay_s: float) -> Verdict:
    """Close the client's connection instead of replying, and the front's connection `close_delay_s` later."""
    actions, state = iter([DROP_REPLY]), threading.local()

    class ResettingProxy(Proxy):
        def forward_messages(self, client: socket.socket, target_port: int) -> None:
            state.client = client
            super().forward_messages(client, target_port)

    def close_client() -> None:
        state.client.shutdown(socket.SHUT_RDWR)
        time.sleep(close_delay_s)

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "update" in command else FORWARD

    proxies = [
        ResettingProxy(cluster.options.base_port + 900 + index, [port], select_action, close_client)
        for index, port in enumerate(start_second_front(cluster))
    ]
    for proxy in proxies:
        cluster.cleanup.callback(proxy.close)
    report = run_scenario(
        cluster, build_uri(cluster, [proxy.port for proxy in proxies]), "incrementInOneSession", writeCount=1
    )
    require_condition(next(actions, None) is None, "the proxy has dropped a reply")
    return judge_errors(report)


def run_equal_writes(cluster: Cluster, delay_s: float) -> Verdict:
    uri = build_uri(cluster, [start_proxy(cluster, [cluster.options.base_port], delay_s=delay_s)])
    return judge_losses(run_scenario(cluster, uri, "incrementInOneSession", writeCount=2))


def run_async_writes(cluster: Cluster, shares_session: bool) -> Verdict:
    entries = cluster.create_database().entries
    entries.insert_one({"_id": 0, "value": 0})

    async def count_acknowledgements() -> int:
        async with AsyncMongoClient(cluster.get_uri()) as client, client.start_session() as session:
            await client.admin.command("ping")
            writes = [
                client.user_a.entries.update_one(
                    {"_id": 0}, {"$inc": {"value": 1}}, session=session if shares_session else None
                )
                for _ in range(3)
            ]
            return sum(
                not isinstance(result, BaseException)
                for result in await asyncio.gather(*writes, return_exceptions=True)
            )

    acknowledged_count = sum(asyncio.run(count_acknowledgements()) for _ in range(10))
    (stored_count,) = entries.distinct("value")
    return stored_count >= acknowledged_count, f"{acknowledged_count=}, {stored_count=}"


def run_staged_deletions(cluster: Cluster, overlaps_switch: bool) -> Verdict:
    cluster.create_user("restorer", "restore", "admin")
    restorer = cluster.create_client(REGIONS[2], username="restorer", password=PASSWORD)
    staged_name = restorer.admin.command("stageDatabase", "user_a", region=REGIONS[0])["stagedName"]
    stop_event = threading.Event()

    def delete_entries(index: int) -> None:
        time.sleep(index * 0.02)
        for _ in range(50):
            if not stop_event.is_set():
                capture_status(restorer[staged_name].entries.delete_many, {})

    with ThreadPoolExecutor(20) as executor:
        results = executor.map(delete_entries, range(20))
        time.sleep(2)
        if not overlaps_switch:
            stop_event.set()
            list(results)
        cluster.client.admin.command("commitStagedDatabase", staged_name)
        cluster.client.user_a.entries.insert_one({"_id": "live"})
        stop_event.set()
    ids = cluster.client.user_a.entries.distinct("_id")
    return ids == ["live"], f"user_a has {ids}"


def run_recreated_writes(cluster: Cluster, has_cached_routes: bool) -> Verdict:
    administrator = cluster.create_client(REGIONS[1])
    names = [f"user_{index}" for index in range(60)]

    def recreate_database(name: str) -> None:
        administrator.admin.command("createDatabase", name, region=REGIONS[2])
        (cluster.client if has_cached_routes else administrator)[name].entries.insert_one({})
        administrator.drop_database(name)
        administrator.admin.command("createDatabase", name, region=REGIONS[2])

    def insert_entry(index: int) -> str:
        time.sleep(index * 0.037)
        return str(getattr(capture_status(cluster.client[names[index]].entries.insert_one, {}), "code", "ok"))

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(recreate_database, names))
        # Exceeds the 5 s for which a new database may be refused.
        time.sleep(6)
        counts = Counter(executor.map(insert_entry, range(len(names))))
    return set(counts) == {"ok"}, f"outcomes: {dict(counts)}"


def run_finished_sessions(cluster: Cluster, driver_name: str) -> Verdict:
    cluster.create_database()
    cluster.create_user("writer", "readWrite", "user_a")
    pid = cluster.get_node("us-east-front-0")["pid"]
    initial_mib = cluster.read_rss_mib(pid) or 0
    updates = [{"q": {"_id": 0}, "u": {"$set": {f"field_{index}": 1 for index in range(256)}}}]

    async def commit_transactions() -> None:
        connection = Connection(cluster.options.base_port, "writer", PASSWORD)
        await connection.run_command("admin", {"hello": 1, "client": {"driver": {"name": driver_name}}})
        for _ in range(20_000):
            fields = build_transaction_fields(create_session_id(), 1)
            await connection.run_command(
                "user_a", {"update": "entries", "updates": updates, "startTransaction": True, **fields}
            )
            reply = await connection.run_command("admin", {"commitTransaction": 1, **fields})
            require_condition(get_code(reply) == 0, f"the commit succeeds, but {reply=}")
        connection.close()

    asyncio.run(commit_transactions())
    growth_mib = (cluster.read_rss_mib(pid) or 0) - initial_mib
    return growth_mib < 64, f"{growth_mib=}"


@pytest.mark.slow
@define_case()
def check_equal_writes_of_remote_client(cluster: Cluster) -> Verdict:
    """At a round trip of 120 ms, each acknowledged one of two equal, concurrent writes of a session is stored."""
    return run_equal_writes(cluster, delay_s=0.06)


@pytest.mark.slow
@define_case()
def check_equal_writes_of_remote_client_control(cluster: Cluster) -> Verdict:
    """The same without a delay."""
    return run_equal_writes(cluster, delay_s=0)


@define_case()
def check_retry_after_one_sided_reset(cluster: Cluster) -> Verdict:
    """A retry returns the write's outcome, although the front sees the disconnect 1 s after the client."""
    return run_with_reset(cluster, close_delay_s=1)


@pytest.mark.slow
@define_case()
def check_retry_after_one_sided_reset_control(cluster: Cluster) -> Verdict:
    """The same if both see it at once."""
    return run_with_reset(cluster, close_delay_s=0)


@pytest.mark.slow
@define_case()
def check_retry_of_changed_object(cluster: Cluster) -> Verdict:
    """An applied write is not reported as refused, although its argument changed before the driver's retry."""
    return run_with_lost_reply(cluster, tick_increment=1)


@pytest.mark.slow
@define_case()
def check_retry_of_changed_object_control(cluster: Cluster) -> Verdict:
    """The same with a constant argument."""
    return run_with_lost_reply(cluster, tick_increment=0)


@pytest.mark.slow
@define_case()
def check_equal_async_writes(cluster: Cluster) -> Verdict:
    """Each acknowledged one of three equal, concurrent writes of an async PyMongo session is stored."""
    return run_async_writes(cluster, shares_session=True)


@pytest.mark.slow
@define_case()
def check_equal_async_writes_control(cluster: Cluster) -> Verdict:
    """The same with implicit sessions."""
    return run_async_writes(cluster, shares_session=False)


@pytest.mark.slow
@define_case(region_count=3)
def check_staged_write_in_flight(cluster: Cluster) -> Verdict:
    """A deletion on a staged name never removes a document that was inserted after the switch returned."""
    return run_staged_deletions(cluster, overlaps_switch=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_staged_write_in_flight_control(cluster: Cluster) -> Verdict:
    """The same if the deletions end before the switch."""
    return run_staged_deletions(cluster, overlaps_switch=False)


@pytest.mark.slow
@define_case(region_count=3)
def check_write_to_recreated_database(cluster: Cluster) -> Verdict:
    """A write that starts 6 s after another front recreated its remote database succeeds."""
    return run_recreated_writes(cluster, has_cached_routes=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_write_to_recreated_database_control(cluster: Cluster) -> Verdict:
    """The same through a front that did not know the previous database."""
    return run_recreated_writes(cluster, has_cached_routes=False)


@pytest.mark.slow
@define_case()
def check_finished_session_memory(cluster: Cluster) -> Verdict:
    """20,000 Mongoose sessions whose transactions have committed take less than 64 MiB of a front."""
    return run_finished_sessions(cluster, "nodejs|Mongoose")


@pytest.mark.slow
@define_case()
def check_finished_session_memory_control(cluster: Cluster) -> Verdict:
    """The same with the plain Node.js driver's name."""
    return run_finished_sessions(cluster, "nodejs")
