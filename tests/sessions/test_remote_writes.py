"""Checks the round trips of a write through another region."""

import statistics
import time
from collections.abc import Callable

import pytest

from harness import REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_status


def measure_median_ms(function: Callable[[], object]) -> int:
    durations_s = []
    for _ in range(15):
        start_time = time.monotonic()
        function()
        durations_s.append(time.monotonic() - start_time)
    return round(1000 * statistics.median(durations_s))


@pytest.mark.cluster_settings(region_count=2, arguments=("--rtt-ms", "150-150"))
@pytest.mark.parametrize(
    "retries_writes", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_remote_write_latency(small_cluster: Cluster, retries_writes: bool) -> None:
    """A retryable write through another region's front takes one round trip between the regions, like a read.

    Control: the same with retryWrites false.
    """
    small_cluster.create_named_database()
    entries = small_cluster.connect_client(REGIONS[1], retryWrites=retries_writes).user_a.entries
    require_condition(poll_until(lambda: capture_status(entries.find_one) == "ok", 20), "the remote front serves")
    read_ms, write_ms = measure_median_ms(entries.find_one), measure_median_ms(lambda: entries.insert_one({}))
    assert write_ms < 1.5 * read_ms, f"{read_ms=}, {write_ms=}"
