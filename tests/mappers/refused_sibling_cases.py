"""Checks a Mongoose rerun after two statements of an attempt that no front has started have failed."""

import itertools
import json
import signal
import subprocess
import time

import pytest

from faults.harness import PROGRAM_DIRECTORY, Cluster, Verdict, define_case, require_condition
from transactions.history_cases import build_uri, signal_nodes, start_second_front
from transactions.lost_statement_cases import RequestDroppingProxy

# Exceeds the 2 s for which a stopping front defers new transactions.
DRAIN_DURATION_S = 2.3


def extend_drain(cluster: Cluster) -> None:
    """Send SIGTERM to the first front. Return while it refuses new transactions and waits for an open one."""
    session = cluster.client.start_session()
    session.start_transaction()
    cluster.client.user_a.events.insert_one({}, session=session)
    signal_nodes(cluster, ["us-east-front-0"], signal.SIGTERM)
    deadline = time.monotonic() + DRAIN_DURATION_S
    while time.monotonic() < deadline:
        time.sleep(0.1)
        cluster.client.user_a.events.insert_one({}, session=session)


def run_save(cluster: Cluster, read_count: int, is_front_stopped: bool) -> Verdict:
    """The first read of the second attempt is refused or lost. The proxy sends new connections to the second front."""
    cluster.create_database()
    ports = start_second_front(cluster)
    proxy = RequestDroppingProxy(cluster, ports[:1])
    command = ["node", str(PROGRAM_DIRECTORY / "refused_siblings.js"), build_uri(cluster, proxy.port), str(read_count)]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(client.kill)
    require_condition(client.stdout and client.stdout.readline() == "waiting\n", "the first attempt conflicts")
    proxy.target_ports = itertools.cycle(ports[1:])
    if is_front_stopped:
        extend_drain(cluster)
    else:
        proxy.marker = b"startTransaction"
    outcome, stored_value, read_codes = json.loads(client.communicate("", timeout=60)[0])
    expected_code = 91 if is_front_stopped else "MongoNetworkError"
    require_condition(read_codes[1][0] == expected_code, f"the rerun gets {expected_code}, but {read_codes=}")
    return stored_value == (1 if outcome == "ok" else 0), f"{outcome=}, {stored_value=}, {read_codes=}"


@pytest.mark.slow
@define_case()
def check_rerun_after_refused_sibling(cluster: Cluster) -> Verdict:
    """A transaction does not succeed without its save after a stopping front has refused two reads of a rerun."""
    return run_save(cluster, read_count=2, is_front_stopped=True)


@pytest.mark.slow
@define_case()
def check_rerun_after_refused_sibling_control(cluster: Cluster) -> Verdict:
    """The same with one read."""
    return run_save(cluster, read_count=1, is_front_stopped=True)


@pytest.mark.slow
@define_case()
def check_rerun_after_lost_sibling(cluster: Cluster) -> Verdict:
    """A transaction does not succeed without its save after a rerun's first read is lost and its second gets 251."""
    return run_save(cluster, read_count=2, is_front_stopped=False)


@pytest.mark.slow
@define_case()
def check_rerun_after_lost_sibling_control(cluster: Cluster) -> Verdict:
    """The same with one read."""
    return run_save(cluster, read_count=1, is_front_stopped=False)
