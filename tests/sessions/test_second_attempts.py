"""Checks the reported outcome of a retry after its front has stopped."""

import asyncio
import itertools
import signal
import time

import pytest

from faults.fronts import build_uri, connect_to_port, signal_nodes, start_second_front
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from harness import Cluster, assert_promise
from scenarios.equal_writes import PROXY_PORT_OFFSET, increment_count


@pytest.mark.parametrize(
    "signal_number",
    [
        pytest.param(
            signal.SIGTERM,
            id="trigger",
            marks=pytest.mark.known_issue(
                "An asynchronous driver's retry reports an unknown outcome if its front stops after a lost reply",
                is_deterministic=False,
            ),
        ),
        pytest.param(signal.SIGKILL, id="control", marks=pytest.mark.slow),
    ],
)
def test_retry_after_front_stop(small_cluster: Cluster, signal_number: int) -> None:
    """Asynchronous PyMongo's retry succeeds if the first front gets SIGTERM directly after the lost reply.

    A proxy drops a reply, signals the front, and closes the connection 100 ms later.

    Control: the same with SIGKILL.
    """
    small_cluster.create_named_database()
    actions, ports = iter([DROP_REPLY]), start_second_front(small_cluster)
    entries = connect_to_port(small_cluster, ports[1]).user_a.entries

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "update" in command else FORWARD

    def stop_front() -> None:
        proxy.target_ports = itertools.cycle(ports[1:])
        signal_nodes(small_cluster, ["us-east-front-0"], signal_number)
        time.sleep(0.1)

    proxy = Proxy(small_cluster.base_port + PROXY_PORT_OFFSET, ports[:1], select_action, stop_front)
    small_cluster.cleanup.callback(proxy.close)

    status, counts = asyncio.run(increment_count(build_uri(small_cluster, proxy.port))), entries.distinct("count")
    assert_promise(status == "ok" and counts == [1], f"{status=}, {counts=}")
