"""The Node.js driver writes to a socket that a front's exit has just destroyed. Needs `node`."""

import pytest

from harness import Cluster, assert_promise
from markers import with_trigger
from scenarios.driver_programs import run_node_script


@pytest.mark.slow
@pytest.mark.known_issue("A call of Node.js never returns if it writes to a destroyed socket", is_deterministic=False)
@with_trigger
def test_reads_directly_after_the_exit_of_a_front(small_cluster: Cluster, is_triggered: bool) -> None:
    """Each read fails within the driver's timeouts. In the control, the driver has 500 ms to close its sockets."""
    small_cluster.create_named_database()
    [front] = small_cluster.list_nodes("front")
    statuses = run_node_script(
        "busy_event_loop.js", small_cluster.get_uri(), isTrigger=is_triggered, processId=front.pid
    )
    assert_promise("pending" not in statuses, f"8 s after their start, reads with timeouts of 1 s have {statuses=}")
