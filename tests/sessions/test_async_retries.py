"""Checks that asynchronous PyMongo's retries succeed, and that its equal writes are told apart during an election."""

import asyncio
import itertools
import signal
import time
from collections.abc import Callable
from typing import Any

import pytest
from pymongo import AsyncMongoClient

from faults.fronts import build_uri, find_leader, list_front_ports, signal_nodes
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from harness import Cluster, Document, require_condition
from scenarios.equal_writes import assert_counts, increment_count, send_equal_writes

ELECTION_COUNT = 4


def run_retry(cluster: Cluster, before_close: Callable[[], object]) -> None:
    """A proxy to the front of eu-west drops a reply. The retry goes through the front of us-east."""
    entries, actions, ports = cluster.create_named_database().entries, iter([DROP_REPLY]), list_front_ports(cluster)

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "update" in command else FORWARD

    def switch_front() -> None:
        proxy.target_ports = itertools.cycle(ports[:1])
        before_close()

    proxy = Proxy(cluster.base_port + 900, ports[1:2], select_action, switch_front)
    cluster.cleanup.callback(proxy.close)

    status, counts = asyncio.run(increment_count(build_uri(cluster, proxy.port))), entries.distinct("count")
    require_condition(next(actions, None) is None, "the proxy has dropped a reply")
    assert status == "ok" and counts == [1], f"{status=}, {counts=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_retry_after_reset(small_cluster: Cluster) -> None:
    """A write whose connection is reset succeeds through another region."""
    run_retry(small_cluster, lambda: None)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_retry_after_late_reset(small_cluster: Cluster) -> None:
    """The same if the reset comes 3 s after the lost reply, as after a timeout."""
    run_retry(small_cluster, lambda: time.sleep(3))


@pytest.mark.cluster_settings(region_count=2)
def test_retry_after_front_crash(small_cluster: Cluster) -> None:
    """The same if the first front crashes."""
    run_retry(small_cluster, lambda: small_cluster.kill_running_nodes("eu-west-front-0"))


async def run_elections(cluster: Cluster) -> None:
    cluster.create_named_database()
    ports, counts = list_front_ports(cluster), []
    next_ports = itertools.cycle(ports)

    def select_front(servers: list[Any]) -> list[Any]:
        port = next(next_ports)
        return [server for server in servers if server.address[1] == port] or servers

    async with AsyncMongoClient[Document](build_uri(cluster, *ports), server_selector=select_front) as client:

        async def run_session(entry_id: int) -> tuple[int, int]:
            await asyncio.sleep(entry_id % 20 * 0.05)
            async with client.start_session() as session:
                return await send_equal_writes(client.user_a.entries, session, entry_id)

        await asyncio.gather(*(client.user_a.entries.find_one() for _ in range(30)))
        for index in range(ELECTION_COUNT):
            leader = find_leader(cluster, "user_a")
            signal_nodes(cluster, [leader], signal.SIGSTOP)
            counts += await asyncio.gather(*(run_session(20 * index + offset) for offset in range(20)))
            signal_nodes(cluster, [leader], signal.SIGCONT)
            await asyncio.sleep(3)
    assert_counts(counts)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
def test_equal_writes_during_election(small_cluster: Cluster) -> None:
    """Two equal writes through two regions are both acknowledged only if both are stored, despite an election."""
    asyncio.run(run_elections(small_cluster))
