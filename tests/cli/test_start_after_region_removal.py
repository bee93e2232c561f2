"""`cluster start` reopens a local cluster from which a region has been removed."""

import signal
import subprocess
import time

import pytest

from harness import BINARY_PATH, Cluster, assert_promise, poll_until, require_condition, run_cluster

START_TIMEOUT_S = 30


def start_launcher(cluster: Cluster) -> str | None:
    """Runs `cluster start` until it serves, and stops it. Returns the end of its output if it does not serve."""
    log_path = cluster.temporary_directory / "second-start.log"
    command = [BINARY_PATH, "cluster", "start", "--dir", cluster.directory, "--base-port", cluster.base_port]
    with log_path.open("w") as log, subprocess.Popen(list(map(str, command)), stdout=log, stderr=log) as launcher:
        poll_until(lambda: "is serving" in log_path.read_text() or launcher.poll() is not None, START_TIMEOUT_S)
        launcher.send_signal(signal.SIGTERM)
    output = log_path.read_text()
    return None if "is serving" in output else output[-300:]


@pytest.mark.slow
@pytest.mark.parametrize("is_catalog_node_dead", [True, False], ids=["trigger", "control"])
def test_start_after_removal_beside_dead_catalog_node(is_catalog_node_dead: bool) -> None:
    """ap-south is removed while the catalog node of eu-west is dead. Control: that node runs."""
    with run_cluster(arguments=["--fronts", 1, "--rtt-ms", "20-40"]) as cluster:
        cluster.create_named_database().entries.insert_one({})
        cluster.run_cli("configure-region", "ap-south", "--draining", "true")
        if is_catalog_node_dead:
            cluster.kill_nodes("eu-west-catalog-0")
        time.sleep(5)
        if cluster.run_cli("remove-region", "ap-south", check=False) == "ok":
            has_exited = poll_until(lambda: "ap-south" not in cluster.read_cluster_file()["regions"], 30)
            require_condition(has_exited, "the launcher has recorded the removal")
        else:
            assert is_catalog_node_dead
        time.sleep(3)
        cluster.stop_nodes()

        failure = start_launcher(cluster)

        assert_promise(failure is None, f"the cluster serves again, but the launcher printed {failure!r}")
