"""Checks the round trips of a write through another region."""

import statistics
import time
from collections.abc import Callable

import pytest

from faults.harness import (
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)


def measure_median_ms(function: Callable[[], object]) -> int:
    durations_s = []
    for _ in range(15):
        start_time = time.monotonic()
        function()
        durations_s.append(time.monotonic() - start_time)
    return round(1000 * statistics.median(durations_s))


def run_remote_writes(cluster: Cluster, retries_writes: bool) -> Verdict:
    cluster.create_database()
    entries = cluster.create_client(REGIONS[1], retryWrites=retries_writes).user_a.entries
    require_condition(wait_until(lambda: capture_status(entries.find_one) == "ok", 20), "the remote front serves")
    read_ms, write_ms = measure_median_ms(entries.find_one), measure_median_ms(lambda: entries.insert_one({}))
    return write_ms < 1.5 * read_ms, f"{read_ms=}, {write_ms=}"


@define_case(region_count=2, cluster_arguments=("--rtt-ms", "150-150"))
def check_remote_write_latency(cluster: Cluster) -> Verdict:
    """A retryable write through another region's front takes one round trip between the regions, like a read."""
    return run_remote_writes(cluster, retries_writes=True)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=("--rtt-ms", "150-150"))
def check_remote_write_latency_control(cluster: Cluster) -> Verdict:
    """The same with retryWrites false."""
    return run_remote_writes(cluster, retries_writes=False)
