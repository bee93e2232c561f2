"""Checks the concurrent writes of one Node.js session."""

import pytest

from drivers.driver_cases import run_node_script
from faults.harness import Cluster, Verdict, define_case


def run_write_pairs(cluster: Cluster, has_idle_timeout: bool) -> Verdict:
    cluster.create_database("user_b")
    cluster.create_database()
    error_codes = run_node_script("write_pairs.js", cluster.get_uri(), hasIdleTimeout=has_idle_timeout)
    counts = [cluster.client[name].counters.find_one()["count"] for name in ("user_a", "user_b")]
    return len(error_codes) <= 2 and sum(counts) + len(error_codes) == 40, f"{error_codes=}, {counts=}"


@define_case()
def check_write_pairs_after_idle_timeout(cluster: Cluster) -> Verdict:
    """If a session repeats concurrent increments in two databases, at most one pair fails after `maxIdleTimeMS`."""
    return run_write_pairs(cluster, True)


@pytest.mark.slow
@define_case()
def check_write_pairs_after_idle_timeout_control(cluster: Cluster) -> Verdict:
    """The same if no connection is idle for `maxIdleTimeMS`."""
    return run_write_pairs(cluster, False)
