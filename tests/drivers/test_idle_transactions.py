"""Checks a transaction that sends no request while its front reaches no store."""

import pytest

from harness import Cluster, assert_promise
from markers import with_trigger
from scenarios.driver_programs import run_node_scenario

PAUSE_MS = 3000


@pytest.mark.cluster_settings(region_count=1)
@with_trigger
def test_statement_after_pause_of_all_stores(small_cluster: Cluster, is_triggered: bool) -> None:
    """The second statement follows 2 s after the stores have resumed. The control's monitor polls."""
    options = {
        "storePids": [node.pid for node in small_cluster.list_nodes("store")],
        "pauseMs": PAUSE_MS,
        "serverMonitoringMode": "auto" if is_triggered else "poll",
    }
    outcome = run_node_scenario("idle_transaction.js", small_cluster, small_cluster.get_uri(), "", **options)
    assert_promise(outcome["status"] == "ok", f"withTransaction must commit, but {outcome=}")
