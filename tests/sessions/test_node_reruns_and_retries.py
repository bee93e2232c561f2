"""Checks the reruns of Mongoose transactions and the retries of Node.js writes. Needs `node` and `mongoose`."""

import asyncio
import functools
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from pymongo import AsyncMongoClient

from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import PASSWORD, REGIONS, Cluster, Document, require_condition
from outcomes import capture_status
from scenarios.driver_programs import build_uri, run_node_scenario, start_proxy, start_second_front

run_scenario = functools.partial(run_node_scenario, "sessions.js")


def assert_losses(report: dict[str, Any]) -> None:
    assert not report["lostCount"] and not report.get("repeatedCount"), str(report)


def assert_errors(report: dict[str, Any]) -> None:
    assert not report["errors"] and report.get("storedValue", 1) == 1, str(report)


@pytest.mark.slow
@pytest.mark.parametrize("delay_s", [0.06, 0], ids=["trigger", "control"])
def test_equal_writes_of_remote_client(small_cluster: Cluster, delay_s: float) -> None:
    """At a round trip of 120 ms, each acknowledged one of two equal, concurrent writes of a session is stored.

    Control: the same without a delay.
    """
    uri = build_uri(small_cluster, [start_proxy(small_cluster, [small_cluster.base_port], delay_s=delay_s)])
    assert_losses(run_scenario(small_cluster, uri, "incrementInOneSession", writeCount=2))


@pytest.mark.parametrize(
    "close_delay_s", [pytest.param(1, id="trigger"), pytest.param(0, id="control", marks=pytest.mark.slow)]
)
def test_retry_after_one_sided_reset(small_cluster: Cluster, close_delay_s: float) -> None:
    """A retry returns the write's outcome, although the front sees the disconnect 1 s after the client.

    Close the client's connection instead of replying, and the front's connection `close_delay_s` later.

    Control: the same if both see it at once.
    """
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
        ResettingProxy(small_cluster.base_port + 900 + index, [port], select_action, close_client)
        for index, port in enumerate(start_second_front(small_cluster))
    ]
    for proxy in proxies:
        small_cluster.cleanup.callback(proxy.close)
    report = run_scenario(
        small_cluster,
        build_uri(small_cluster, [proxy.port for proxy in proxies]),
        "incrementInOneSession",
        writeCount=1,
    )
    require_condition(next(actions, None) is None, "the proxy has dropped a reply")
    assert_errors(report)


@pytest.mark.slow
@pytest.mark.parametrize("tick_increment", [1, 0], ids=["trigger", "control"])
def test_retry_of_changed_object(small_cluster: Cluster, tick_increment: int) -> None:
    """An applied write is not reported as rejected, although its argument changed before the driver's retry.

    Control: the same with a constant argument.
    """
    actions = iter([DROP_REPLY])
    port = start_proxy(
        small_cluster,
        [small_cluster.base_port],
        before_close=lambda: time.sleep(0.05),
        select_action=lambda command: next(actions, FORWARD) if "update" in command else FORWARD,
    )
    report = run_scenario(
        small_cluster, build_uri(small_cluster, [port]), "storeLiveObject", tickIncrement=tick_increment
    )
    require_condition(next(actions, None) is None, "the proxy has dropped a reply")
    assert set(report["errors"]) <= {"6"} and report["storedValue"] == 1, str(report)


@pytest.mark.slow
@pytest.mark.parametrize("shares_session", [True, False], ids=["trigger", "control"])
def test_equal_async_writes(small_cluster: Cluster, shares_session: bool) -> None:
    """Each acknowledged one of three equal, concurrent writes of an async PyMongo session is stored.

    Control: the same with implicit sessions.
    """
    entries = small_cluster.create_named_database().entries
    entries.insert_one({"_id": 0, "value": 0})

    async def count_acknowledgements() -> int:
        async with AsyncMongoClient[Document](small_cluster.get_uri()) as client, client.start_session() as session:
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
    assert stored_count >= acknowledged_count, f"{acknowledged_count=}, {stored_count=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("overlaps_switch", [True, False], ids=["trigger", "control"])
def test_staged_write_in_flight(small_cluster: Cluster, overlaps_switch: bool) -> None:
    """A deletion on a staged name never removes a document that was inserted after the switch returned.

    Control: the same if the deletions end before the switch.
    """
    small_cluster.create_user("restorer", "restore", "admin")
    restorer = small_cluster.connect_client(REGIONS[2], username="restorer", password=PASSWORD)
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
        small_cluster.client.admin.command("commitStagedDatabase", staged_name)
        small_cluster.client.user_a.entries.insert_one({"_id": "live"})
        stop_event.set()
    ids = small_cluster.client.user_a.entries.distinct("_id")
    assert ids == ["live"], f"user_a has {ids}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_cached_routes", [True, False], ids=["trigger", "control"])
def test_write_to_recreated_database(small_cluster: Cluster, has_cached_routes: bool) -> None:
    """A write that starts 6 s after another front recreated its remote database succeeds.

    Control: the same through a front that did not know the previous database.
    """
    administrator = small_cluster.connect_client(REGIONS[1])
    names = [f"user_{index}" for index in range(60)]

    def recreate_database(name: str) -> None:
        administrator.admin.command("createDatabase", name, region=REGIONS[2])
        (small_cluster.client if has_cached_routes else administrator)[name].entries.insert_one({})
        administrator.drop_database(name)
        administrator.admin.command("createDatabase", name, region=REGIONS[2])

    def insert_entry(index: int) -> str:
        time.sleep(index * 0.037)
        return str(getattr(capture_status(small_cluster.client[names[index]].entries.insert_one, {}), "code", "ok"))

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(recreate_database, names))
        # Exceeds the 5 s for which a new database may be rejected.
        time.sleep(6)
        counts = Counter(executor.map(insert_entry, range(len(names))))
    assert set(counts) == {"ok"}, f"outcomes: {dict(counts)}"


@pytest.mark.slow
@pytest.mark.parametrize("driver_name", ["nodejs|Mongoose", "nodejs"], ids=["trigger", "control"])
def test_finished_session_memory(small_cluster: Cluster, driver_name: str) -> None:
    """20,000 Mongoose sessions whose transactions have committed take less than 64 MiB of a front.

    Control: the same with the plain Node.js driver's name.
    """
    small_cluster.create_named_database()
    small_cluster.create_user("writer", "readWrite", "user_a")
    pid = small_cluster.get_node("us-east-front-0").pid
    initial_mib = small_cluster.read_rss_mib(pid) or 0
    updates = [{"q": {"_id": 0}, "u": {"$set": {f"field_{index}": 1 for index in range(256)}}}]

    async def commit_transactions() -> None:
        connection = Connection(small_cluster.base_port, "writer", PASSWORD)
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
    growth_mib = (small_cluster.read_rss_mib(pid) or 0) - initial_mib
    assert growth_mib < 64, f"{growth_mib=}"
