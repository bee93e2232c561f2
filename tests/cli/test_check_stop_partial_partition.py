"""`check-stop` beside two voters that reach their leader, but not each other."""

import time

import pymongo
import pytest

from faults.disk_faults import ManagedNode
from faults.network import ProxiedNetwork
from harness import REGIONS, Cluster, assert_promise, generate_name, poll_until, require_condition
from markers import with_trigger
from outcomes import capture_status

# Exceeds the age of the reports (2 s) and the delay of a suspension in the catalog (12 s).
PARTITION_DURATION_S = 15
# The time in which the nodes balance their leaders after a restart.
LEADER_BALANCING_S = 6


@pytest.mark.slow
@with_trigger
def test_check_stop_of_catalog_leader_beside_cut_link(small_cluster: Cluster, is_triggered: bool) -> None:
    """If `check-stop` allows the stop of the catalog's leader, control commands succeed without it.

    Control: the link between the two followers is not cut.
    """
    network, admin = ProxiedNetwork(small_cluster), small_cluster.client.admin
    time.sleep(LEADER_BALANCING_S)

    def create_database() -> object:
        with pymongo.timeout(5):
            return capture_status(admin.command, "createDatabase", generate_name(), region=REGIONS[0])

    nodes = [ManagedNode(small_cluster, node.name) for node in small_cluster.list_nodes("catalog")]
    [leader_name] = (node.name for node in nodes if node.read_metric("hearthdb_catalog_users"))
    follower_names = {node.name for node in nodes} - {leader_name}
    network.is_cut = lambda sender, receiver: is_triggered and {sender, receiver} == follower_names
    for _ in range(PARTITION_DURATION_S):
        require_condition(create_database() == "ok", "createDatabase succeeds while the leader runs")
        time.sleep(1)
    if small_cluster.run_cli("check-stop", leader_name, check=False) != "ok":
        require_condition(is_triggered, "check-stop succeeds without a fault")
        return
    status_result = small_cluster.run_cli("status", "--check", check=False)
    network.processes[leader_name].terminate()
    network.processes[leader_name].wait(timeout=60)
    is_writable = poll_until(lambda: create_database() == "ok", 20)
    assert_promise(is_writable, f"check-stop allowed the stop, and createDatabase fails for 20 s; {status_result=}")
