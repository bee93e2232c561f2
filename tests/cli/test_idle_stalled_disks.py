"""`check-stop` beside a stalled disk that no log write has reached yet."""

import os
import signal
import time

import pymongo
import pytest

from faults.disk_faults import ManagedNode, wait_until_ready
from harness import REGIONS, Cluster, assert_promise, generate_name, poll_until, require_condition, wait_until
from markers import with_trigger
from outcomes import capture_status

# Exceeds the age of the reports (2 s) and the delay of a suspension in the catalog (12 s).
STALL_DURATION_S = 15
# The time in which the nodes balance their leaders after a restart.
LEADER_BALANCING_S = 6


@pytest.mark.slow
@pytest.mark.parametrize("role", ["store", "catalog"])
@with_trigger
def test_check_stop_beside_idle_stalled_disk(small_cluster: Cluster, role: str, is_triggered: bool) -> None:
    """If `check-stop` allows the restart of a node, writes succeed after that restart.

    Control: one write follows the start of the stall.
    """
    nodes = [ManagedNode(small_cluster, node.name, has_fault_shim=True) for node in small_cluster.list_nodes(role)]
    stalled_node, restarted_node, _ = nodes
    stalled_node.kill()
    stalled_node.start()
    require_condition(wait_until_ready(nodes), "the nodes are ready")
    entries, admin = small_cluster.create_named_database().entries, small_cluster.client.admin

    def run_write() -> object:
        with pymongo.timeout(5):
            if role == "store":
                return capture_status(entries.insert_one, {})
            return capture_status(admin.command, "createDatabase", generate_name(), region=REGIONS[0])

    require_condition(run_write() == "ok", "a write succeeds without a fault")
    time.sleep(LEADER_BALANCING_S)
    stalled_node.set_fault("sync", 0, "worker-")
    if not is_triggered:
        run_write()
    time.sleep(STALL_DURATION_S)
    if small_cluster.run_cli("check-stop", restarted_node.name, check=False) != "ok":
        return
    os.kill(small_cluster.get_node(restarted_node.name).pid, signal.SIGTERM)
    wait_until(lambda: small_cluster.get_node(restarted_node.name).state == "exited", "the node has exited")
    restarted_node.start()
    is_writable = poll_until(lambda: run_write() == "ok", 20)
    description = f"check-stop allowed the restart, and 20 s after it: {restarted_node.fetch_endpoint('/ready')}"
    assert_promise(is_writable, description)
