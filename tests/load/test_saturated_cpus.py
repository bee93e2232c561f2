"""Statements of a store whose CPUs other processes saturate."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, assert_promise, poll_until
from markers import with_trigger
from outcomes import capture_status

PROCESSES_PER_CPU = 4
# A fair share of one CPU would multiply the duration by PROCESSES_PER_CPU + 1.
MAX_SLOWDOWN = 15

pytestmark = [pytest.mark.slow, pytest.mark.exclusive]


@contextlib.contextmanager
def run_busy_processes(processes_per_cpu: int) -> Iterator[None]:
    """Occupies each CPU of this process at normal priority."""
    with contextlib.ExitStack() as processes:
        for cpu in [*os.sched_getaffinity(0)] * processes_per_cpu:
            process = processes.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            processes.callback(process.kill)
            os.sched_setaffinity(process.pid, [cpu])
        yield


@pytest.mark.known_issue("A statement of over 3 ms starves on saturated CPUs", is_deterministic=False)
@with_trigger
def test_long_statement_beside_busy_processes(small_cluster: Cluster, is_triggered: bool) -> None:
    """A statement keeps its share of a CPU if busy processes of normal priority start. Control: none starts."""
    entries = small_cluster.create_named_database().entries
    entries.insert_many({"_id": index} for index in range(1000))
    total = {"$reduce": {"input": {"$range": [0, 3000]}, "initialValue": "$_id", "in": {"$add": ["$$value", 1]}}}

    def run_statement() -> None:
        entries.aggregate([{"$group": {"_id": None, "total": {"$sum": total}}}]).next()

    start_time = time.monotonic()
    run_statement()
    idle_duration_s = time.monotonic() - start_time
    with ThreadPoolExecutor() as executor, run_busy_processes(PROCESSES_PER_CPU if is_triggered else 0):
        statement = executor.submit(run_statement)
        is_done = poll_until(statement.done, MAX_SLOWDOWN * idle_duration_s)
    assert_promise(is_done, f"the statement took over {MAX_SLOWDOWN} times its {idle_duration_s=:.2f}")
    status = capture_status(statement.result)
    assert_promise(getattr(status, "code", None) != 133, f"the statement reached the request timeout: {status}")
    assert status == "ok"
