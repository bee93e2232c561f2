"""Checks the reported outcome of a retry after its front has stopped."""

import asyncio
import itertools
import signal
import time

import pytest
from pymongo import AsyncMongoClient
from pymongo.errors import PyMongoError

from faults.harness import Cluster, Verdict, define_case
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from sessions.repeated_write_cases import PROXY_PORT_OFFSET
from transactions.history_cases import build_uri, connect_to_port, signal_nodes, start_second_front


def run_retry(cluster: Cluster, signal_number: int) -> Verdict:
    """A proxy drops a reply, signals the front, and closes the connection 100 ms later."""
    cluster.create_database()
    actions, ports = iter([DROP_REPLY]), start_second_front(cluster)
    entries = connect_to_port(cluster, ports[1]).user_a.entries

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "update" in command else FORWARD

    def stop_front() -> None:
        proxy.target_ports = itertools.cycle(ports[1:])
        signal_nodes(cluster, ["us-east-front-0"], signal_number)
        time.sleep(0.1)

    proxy = Proxy(cluster.options.base_port + PROXY_PORT_OFFSET, ports[:1], select_action, stop_front)
    cluster.cleanup.callback(proxy.close)

    async def increment_count() -> str:
        async with AsyncMongoClient(build_uri(cluster, proxy.port)) as client:
            try:
                await client.user_a.entries.update_one({"_id": 0}, {"$inc": {"count": 1}}, upsert=True)
            except PyMongoError as error:
                return str(error)[:150]
            return "ok"

    status, counts = asyncio.run(increment_count()), entries.distinct("count")
    return status == "ok" and counts == [1], f"{status=}, {counts=}"


@pytest.mark.known_issue(
    "An asynchronous driver's retry reports an unknown outcome if its front stops after a lost reply",
    is_deterministic=False,
)
@define_case()
def check_retry_after_front_stop(cluster: Cluster) -> Verdict:
    """Asynchronous PyMongo's retry succeeds if the first front gets SIGTERM directly after the lost reply."""
    return run_retry(cluster, signal.SIGTERM)


@pytest.mark.slow
@define_case()
def check_retry_after_front_stop_control(cluster: Cluster) -> Verdict:
    """The same with SIGKILL."""
    return run_retry(cluster, signal.SIGKILL)
