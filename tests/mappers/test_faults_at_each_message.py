"""With a fault at any one message, a mapper's transaction stores all its writes once, or fails and stores none."""

import json
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Any

import pytest

from faults.tcp_proxy import DROP_REPLY, DROP_REQUEST, FORWARD, Command
from harness import PROGRAM_DIRECTORY, Cluster
from scenarios.driver_programs import build_uri, start_proxy

SOCKET_TIMEOUT_MS = 1000
REFUSAL_DURATION_S = 0.3
# Each transaction reads, saves a document from outside its callback, inserts and commits.
MESSAGE_COUNT = 4
FAULTS = ("lost_request", "lost_reply", "refused_connections", "socket_timeout")


class FaultInjector:
    """Applies `fault` to the request with `index` among those that belong to a transaction."""

    def __init__(self) -> None:
        self.fault, self.index, self.request_count, self.refusal_end_time = "", -1, 0, 0.0

    def select_action(self, command: Command) -> str:
        if time.monotonic() < self.refusal_end_time:
            return DROP_REQUEST
        if "autocommit" not in command:
            return FORWARD
        self.request_count += 1
        if self.request_count != self.index + 1:
            return FORWARD
        if self.fault == "refused_connections":
            self.refusal_end_time = time.monotonic() + REFUSAL_DURATION_S
        elif self.fault == "socket_timeout":
            time.sleep(3 * SOCKET_TIMEOUT_MS / 1000)
        return DROP_REPLY if self.fault == "lost_reply" else DROP_REQUEST


def run_program(*command: object) -> Any:
    return json.loads(subprocess.run(list(map(str, command)), capture_output=True, timeout=100, check=True).stdout)


def run_mongoose(cluster: Cluster, uri: str, level: str = "") -> tuple[str, str, bool]:
    name = cluster.create_database().name
    outcome = run_program("node", PROGRAM_DIRECTORY / "mongoose_resets.mjs", uri, cluster.get_uri(), name, level)
    return outcome["status"], outcome["orderStatus"], outcome["hasReceipt"]


def run_beanie(cluster: Cluster, uri: str) -> tuple[str, str, bool]:
    name = cluster.create_database().name
    outcome = run_program(sys.executable, PROGRAM_DIRECTORY / "beanie_reruns.py", uri, name, "no_conflict", "false")
    return outcome["status"], outcome["order_status"], outcome["has_receipt"]


RUNNERS: dict[str, Callable[[Cluster, str], tuple[str, str, bool]]] = {
    "mongoose": run_mongoose,
    "mongoose_with_level": lambda cluster, uri: run_mongoose(cluster, uri, "majority"),
    "beanie": run_beanie,
}


@pytest.mark.parametrize("mapper", RUNNERS)
@pytest.mark.parametrize(
    "fault", [pytest.param(fault, marks=[] if fault == "socket_timeout" else [pytest.mark.slow]) for fault in FAULTS]
)
def test_transaction_is_atomic(small_cluster: Cluster, mapper: str, fault: str) -> None:
    injector = FaultInjector()
    port = start_proxy(small_cluster, [small_cluster.base_port], select_action=injector.select_action)
    uri = f"{build_uri(small_cluster, [port])}&socketTimeoutMS={SOCKET_TIMEOUT_MS}&minPoolSize=3"
    for index in range(MESSAGE_COUNT):
        injector.fault, injector.index, injector.request_count = fault, index, 0
        status, *stored = RUNNERS[mapper](small_cluster, uri)
        assert injector.request_count > index
        assert stored == (["paid", True] if status == "ok" else ["open", False]), f"{index=}, {status=}"
