"""Checks the reported outcomes of reruns and retries. Needs `node` and `mongoose`.

MONGOOSE_PACKAGE selects another version of Mongoose, such as the alias mongoose7@npm:mongoose@7.
"""

import asyncio
import itertools
import os
import signal
import time

import pytest
from pymongo import AsyncMongoClient
from pymongo.errors import PyMongoError

from drivers.driver_cases import run_node_script
from faults.harness import Cluster, Verdict, define_case, require_condition
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from sessions.repeated_write_cases import PROXY_PORT_OFFSET
from transactions.history_cases import build_uri, connect_to_port, signal_nodes, start_second_front

INITIAL_HISTORY = ["created", "paid"]


def run_transaction(cluster: Cluster, scenario: str, has_conflict: bool, expected_history: list[str]) -> Verdict:
    cluster.create_database()
    package_name = os.environ.get("MONGOOSE_PACKAGE", "mongoose")
    options = {"scenario": scenario, "hasConflict": has_conflict, "packageName": package_name}
    report = run_node_script("second_attempts.js", cluster.get_uri(), **options)
    require_condition(report["attemptCount"] == 1 + has_conflict, f"the conflict causes one rerun, but {report=}")
    if report["errorCode"] is not None:
        return has_conflict and report["history"] == INITIAL_HISTORY, str(report)
    return report["history"] == expected_history, str(report)


@pytest.mark.slow
@define_case()
def check_push_after_read(cluster: Cluster) -> Verdict:
    """A rerun of `connection.transaction()` whose query returns an outside document stores a push once, or fails."""
    return run_transaction(cluster, "pushAfterRead", True, [*INITIAL_HISTORY, "reserved"])


@pytest.mark.slow
@define_case()
def check_push_after_read_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "pushAfterRead", False, [*INITIAL_HISTORY, "reserved"])


@pytest.mark.slow
@define_case()
def check_pop_before_save(cluster: Cluster) -> Verdict:
    """A rerun of `connection.transaction()` with `pop()` on an outside document removes one element, or fails."""
    return run_transaction(cluster, "popBeforeSave", True, ["created"])


@pytest.mark.slow
@define_case()
def check_pop_before_save_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "popBeforeSave", False, ["created"])


@pytest.mark.slow
@define_case()
def check_pop_before_bulk_save(cluster: Cluster) -> Verdict:
    """A rerun with `pop()` and `bulkSave()` removes one element, or fails. Mongoose 7.8 ignores an unmatched update."""
    return run_transaction(cluster, "popBeforeBulkSave", True, ["created"])


@pytest.mark.slow
@define_case()
def check_pop_before_bulk_save_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "popBeforeBulkSave", False, ["created"])


@pytest.mark.known_issue("Mongoose's connection.transaction() can double changes that keep an array's length")
@define_case()
def check_pop_and_unshift(cluster: Cluster) -> Verdict:
    """A rerun whose `pop()` and `unshift()` keep the length of an outside array applies them once, or fails."""
    return run_transaction(cluster, "popAndUnshift", True, ["reserved", "created"])


@pytest.mark.slow
@define_case()
def check_pop_and_unshift_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "popAndUnshift", False, ["reserved", "created"])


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
