# mypy: disable-error-code="index"
"""Checks the concurrent writes of one Node.js session."""

import pytest

from harness import Cluster
from scenarios.driver_programs import run_node_script


@pytest.mark.parametrize(
    "has_idle_timeout", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_write_pairs_after_idle_timeout(small_cluster: Cluster, has_idle_timeout: bool) -> None:
    """If a session repeats concurrent increments in two databases, at most one pair fails after `maxIdleTimeMS`.

    Control: the same if no connection is idle for `maxIdleTimeMS`.
    """
    small_cluster.create_named_database("user_b")
    small_cluster.create_named_database()
    error_codes = run_node_script("write_pairs.js", small_cluster.get_uri(), hasIdleTimeout=has_idle_timeout)
    counts = [small_cluster.client[name].counters.find_one()["count"] for name in ("user_a", "user_b")]
    assert len(error_codes) <= 2 and sum(counts) + len(error_codes) == 40, f"{error_codes=}, {counts=}"
