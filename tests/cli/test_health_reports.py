"""`status --check` and `/ready` report every condition under which another failure would stop a group."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator

from harness import BINARY_PATH, Cluster, run_hearthdb, wait_until
from node_status import get_unreadiness
from region_helpers import REGION, list_stores, run_region, wait_for_members


def is_healthy(cluster: Cluster) -> bool:
    return run_hearthdb("status", "--check", "--dir", cluster.directory, check=False).returncode == 0


@contextlib.contextmanager
def run_with_full_disk(cluster: Cluster, name: str) -> Iterator[None]:
    cluster.kill_nodes(name)
    command = [str(BINARY_PATH), cluster.get_node(name).role, "--config", f"{cluster.directory}/config/{name}.toml"]
    with subprocess.Popen([*command, f"--set=storage.min_free_disk_bytes={10**15}"]) as process:
        try:
            yield
        finally:
            process.kill()


def test_status_reports_a_dead_catalog_node() -> None:
    with run_region() as cluster:
        wait_until(lambda: is_healthy(cluster), "the cluster is healthy")
        name = cluster.list_nodes("catalog")[-1].name
        cluster.kill_nodes(name)
        wait_until(
            lambda: f"{name} (down" in run_hearthdb("status", "--dir", cluster.directory, check=False).stdout,
            "the status names the node",
        )
        assert not is_healthy(cluster)
        cluster.restart_node(name)
        wait_until(lambda: is_healthy(cluster), "the cluster is healthy again")


def test_full_disk_is_unhealthy() -> None:
    with run_region() as cluster:
        wait_until(lambda: is_healthy(cluster), "the cluster is healthy")
        store = list_stores(cluster)[-1]
        admin = cluster.connect_client().admin

        def is_settled() -> bool:
            region = admin.command("describeRegion", REGION)
            return "free disk space" in json.dumps(region["stores"]) and not any(
                shard["waitingFor"] for shard in region["shards"]
            )

        with run_with_full_disk(cluster, store):
            wait_until(is_settled, "only the store waits")
            assert not is_healthy(cluster)
            wait_until(lambda: "disk is full" in (get_unreadiness(cluster, store) or ""), "/ready names the full disk")


def test_full_disk_of_a_catalog_node_is_unhealthy() -> None:
    with run_region() as cluster:
        wait_until(lambda: is_healthy(cluster), "the cluster is healthy")
        name, admin = cluster.list_nodes("catalog")[-1].name, cluster.connect_client().admin

        def is_settled() -> bool:
            catalog = admin.command("describeCatalog")
            is_recovered = all(replica["state"] == "healthy" for replica in catalog["replicas"])
            return is_recovered and catalog["waitingFor"] == f"{name} to have free disk space"

        with run_with_full_disk(cluster, name):
            wait_until(is_settled, "the catalog waits only for disk space")
            assert not is_healthy(cluster)


def test_decommissioned_voter_without_a_leader_is_not_ready() -> None:
    with run_region("placement.max_copies_per_store=100", store_count=4) as cluster:
        wait_until(lambda: is_healthy(cluster), "the cluster is healthy")
        admin = cluster.connect_client().admin
        *stores, spare_store = list_stores(cluster)
        admin.command("decommissionStore", spare_store, region=REGION)
        wait_for_members(cluster, stores)
        # Placement still counts the paused store as live, and assigns it the replicas, which it cannot receive.
        cluster.pause_node(spare_store)
        admin.command("decommissionStore", spare_store, region=REGION, cancel=True)
        admin.command("decommissionStore", stores[0], region=REGION)
        time.sleep(3)
        cluster.kill_nodes(spare_store, *stores[1:])
        wait_until(lambda: get_unreadiness(cluster, stores[0]), "the store is not ready", timeout_s=20)
