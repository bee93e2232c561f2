"""The cluster version of one build: its report, its file, and the conversion of a directory without one."""

import json
import signal

from control import PASSWORD, create_user, expect_error
from faults.deployment import start_deployment
from harness import BINARY_PATH, reserve_ports, run_cluster, run_hearthdb, wait_until


def test_report_all_nodes_and_finalize_only_with_all_stores() -> None:
    with run_cluster(["us-east", "eu-west"]) as cluster:
        client = cluster.connect_client()
        status = json.loads(run_hearthdb("upgrade", "status", "--json", "--dir", cluster.directory).stdout)
        version, release = status["clusterVersion"], run_hearthdb("--version").stdout.split()[1]
        nodes = {(node["node"], node["role"], node["release"], node["clusterVersion"]) for node in status["nodes"]}
        assert nodes == {(node.name, node.role, release, version) for node in cluster.list_nodes()}
        assert "eu-west-front-1" in run_hearthdb("upgrade", "status", "--dir", cluster.directory).stdout
        assert {node["maxVersion"] for node in status["nodes"]} == {version}, "a new cluster has the newest version"

        # The state of a cluster that the previous release has created.
        cluster.stop_nodes()
        for path in list(cluster.directory.glob("*/cluster-version-*")):
            path.rename(path.with_name(f"cluster-version-{version - 1}"))
        cluster.start_nodes()
        client = cluster.connect_client()
        assert client.admin.command("describeNodes")["clusterVersion"] == version - 1

        monitor_name = create_user(client, "clusterMonitor", "admin")
        monitor = cluster.connect_client(username=monitor_name, password=PASSWORD).admin
        with expect_error(13):
            monitor.command("finalizeUpgrade")
        store = "eu-west-store-1"
        cluster.kill_nodes(store)
        wait_until(lambda: monitor.command("describeNodes")["unreachableNodes"] == [store], f"{store} is unreachable")
        with expect_error(20, f"unreachable: {store}"):
            client.admin.command("finalizeUpgrade")
        assert list(cluster.directory.glob("*/cluster-version-*.finalized")) == []

        cluster.restart_node(store)
        wait_until(lambda: not monitor.command("describeNodes")["unreachableNodes"], f"{store} is reachable")
        assert f"clusterVersion: {version}" in run_hearthdb("upgrade", "finalize", "--dir", cluster.directory).stdout
        paths = [
            cluster.directory / node.name / f"cluster-version-{version}.finalized"
            for node in cluster.list_nodes()
            if node.role != "front"
        ]
        wait_until(lambda: all(path.exists() for path in paths), "every store and catalog node has the finalization")

        # The state after a crash of all nodes during a finalization that has reached one store.
        cluster.stop_nodes()
        for path in paths:
            if path.parent.name != store:
                path.rename(path.with_suffix(""))
        cluster.start_nodes()
        wait_until(lambda: all(path.exists() for path in paths), "the finalization has spread from one store")


def test_reject_a_newer_directory_and_convert_an_older_one_only_with_a_majority() -> None:
    with reserve_ports(is_whole_range=True) as base_port, start_deployment(str(BINARY_PATH), base_port) as deployment:
        deployment.stop_nodes()
        store = "us-east-store-0"
        [path] = (deployment.directory / store).glob("cluster-version-*")
        newer_path = path.rename(path.with_name("cluster-version-999.finalized"))
        assert deployment.start_node(store).wait(30) == 2
        assert "has cluster version 999" in deployment.read_log(store)[-1]

        newer_path.unlink()
        process = deployment.start_node(store)
        wait_until(lambda: "only 1 of the 6" in deployment.get_readiness(store)[1], "the store waits")
        deployment.start_nodes(["us-east-store-1", "us-east-store-2"])
        wait_until(lambda: "only 3 of the 6" in deployment.get_readiness(store)[1], "the store still waits")
        process.send_signal(signal.SIGTERM)
        assert (process.wait(30), path.exists()) == (0, False)
        deployment.start_nodes([store, "catalog-0"])
        wait_until(path.exists, "the store has converted its directory")
        deployment.start_nodes(["catalog-1", "catalog-2", "us-east-front-0"])
        assert deployment.wait_until_healthy()
