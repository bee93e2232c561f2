"""Checks equal writes and retries of asynchronous PyMongo while the first attempt's front is paused or stopped."""

import asyncio
import contextlib
import itertools
import signal
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

import pytest
from pymongo import AsyncMongoClient
from pymongo.errors import PyMongoError

from faults.fronts import Proxy, build_uri, list_front_ports, signal_nodes, start_second_front
from harness import Cluster, Document
from scenarios.equal_writes import assert_counts, send_equal_writes

SESSION_COUNT = 20


@contextlib.asynccontextmanager
async def connect_client(
    cluster: Cluster, ports: list[int], next_ports: Iterator[int], **options: Any
) -> AsyncIterator[AsyncMongoClient[Document]]:
    """Each request goes to the next of `next_ports`."""

    def select_front(servers: list[Any]) -> list[Any]:
        port = next(next_ports)
        return [server for server in servers if server.address[1] == port] or servers

    async with AsyncMongoClient(build_uri(cluster, *ports), server_selector=select_front, **options) as client:
        await client.aconnect()
        while len(client.nodes) < len(ports):
            await asyncio.sleep(0.05)
        yield client


def pause_front(cluster: Cluster, name: str, duration_s: float) -> None:
    signal_nodes(cluster, [name], signal.SIGSTOP)
    time.sleep(duration_s)
    signal_nodes(cluster, [name], signal.SIGCONT)


async def run_equal_writes(cluster: Cluster, delay_s: float, inject_fault: Callable[[], object]) -> None:
    """Sessions begin with two equal writes through two fronts. `inject_fault` runs `delay_s` later."""
    cluster.create_named_database()
    first_port, second_port = start_second_front(cluster)
    # The delay makes the write through us-east-front-0 the first attempt.
    proxy = Proxy(cluster, [second_port])
    proxy.request_delay_s, ports = 0.1, [first_port, proxy.port]
    async with connect_client(cluster, ports, itertools.cycle(ports)) as client:
        entries = client.user_a.entries

        async def run_session(entry_id: int) -> tuple[int, int]:
            async with client.start_session() as session:
                return await send_equal_writes(entries, session, entry_id)

        timer = threading.Timer(delay_s, inject_fault)
        timer.start()
        counts = await asyncio.gather(*map(run_session, range(SESSION_COUNT)))
        timer.join()
    assert_counts(counts)


@pytest.mark.slow
def test_equal_writes_with_paused_front(small_cluster: Cluster) -> None:
    """Two equal writes are both acknowledged only if both are stored, although one front pauses for 1.5 s."""
    asyncio.run(run_equal_writes(small_cluster, 1.5, lambda: pause_front(small_cluster, "us-east-front-0", 1.5)))


def test_equal_writes_with_stopping_front(small_cluster: Cluster) -> None:
    """The same if one front gets SIGTERM 1 s after the writes."""
    asyncio.run(
        run_equal_writes(small_cluster, 1, lambda: signal_nodes(small_cluster, ["us-east-front-0"], signal.SIGTERM))
    )


@pytest.mark.slow
def test_equal_writes_with_paused_front_control(small_cluster: Cluster) -> None:
    """The same without a fault."""
    asyncio.run(run_equal_writes(small_cluster, 0, lambda: None))


async def run_retry(cluster: Cluster, pause_duration_s: float) -> None:
    """The front of eu-west pauses during a write. After socketTimeoutMS, the retry goes through us-east."""
    entries, ports = cluster.create_named_database().entries, list_front_ports(cluster)
    entries.insert_one({"_id": 0, "count": 0})
    next_ports = itertools.chain([ports[0], *[ports[1]] * 3], itertools.repeat(ports[0]))
    async with connect_client(cluster, ports, next_ports, socketTimeoutMS=3000) as client:
        for _ in range(3):
            await client.user_a.entries.insert_one({})
        timer = threading.Timer(0.03, pause_front, [cluster, "eu-west-front-0", pause_duration_s])
        timer.start()
        start_time, status = time.monotonic(), "ok"
        try:
            await client.user_a.entries.update_one({"_id": 0}, {"$inc": {"count": 1}})
        except PyMongoError as error:
            status = str(error)[:150]
        duration_s = time.monotonic() - start_time
        timer.join()
    counts = entries.distinct("count")
    assert status == "ok" and counts == [1], f"{status=}, {counts=}, {duration_s=:.1f}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("pause_duration_s", [4, 7], ids=["trigger", "control"])
def test_retry_after_pause_of_front(small_cluster: Cluster, pause_duration_s: float) -> None:
    """A single write's retry succeeds if the first attempt's front resumes 1 s after the client's timeout.

    Control: the same if the front resumes after the retry has ended.
    """
    asyncio.run(run_retry(small_cluster, pause_duration_s))
