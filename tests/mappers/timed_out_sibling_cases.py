"""Checks a Mongoose rerun whose first read is lost, and whose second read has `maxTimeMS`."""

import json
import subprocess

import pytest

from faults.harness import PROGRAM_DIRECTORY, Cluster, Verdict, define_case, require_condition
from transactions.history_cases import build_uri, list_front_ports
from transactions.lost_statement_cases import RequestDroppingProxy


def run_save(cluster: Cluster, max_time_ms: int) -> Verdict:
    cluster.create_database()
    proxy = RequestDroppingProxy(cluster, list_front_ports(cluster))
    command = [
        "node",
        str(PROGRAM_DIRECTORY / "timed_out_siblings.js"),
        build_uri(cluster, proxy.port),
        str(max_time_ms),
    ]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(client.kill)
    require_condition(client.stdout and client.stdout.readline() == "waiting\n", "the first attempt conflicts")
    proxy.marker = b"startTransaction"
    outcome, stored_value, read_codes = json.loads(client.communicate("", timeout=60)[0])
    require_condition(read_codes[1][0] == "MongoNetworkError", f"the rerun's first read is lost, but {read_codes=}")
    return stored_value == (1 if outcome == "ok" else 0), f"{outcome=}, {stored_value=}, {read_codes=}"


@pytest.mark.slow
@pytest.mark.known_issue("A Mongoose rerun omits a save after a lost read and a timed-out one", is_deterministic=False)
@define_case()
def check_rerun_after_timed_out_sibling(cluster: Cluster) -> Verdict:
    """A transaction does not succeed without its save after a rerun's first read is lost and its second gets 50."""
    return run_save(cluster, max_time_ms=100)


@pytest.mark.slow
@define_case()
def check_rerun_after_timed_out_sibling_control(cluster: Cluster) -> Verdict:
    """The same if `maxTimeMS` exceeds the front's wait for the first read."""
    return run_save(cluster, max_time_ms=20_000)
