"""Loses all replicas of a shard, and replaces their stores."""

import time
from dataclasses import dataclass
from typing import Any

from harness import Cluster, poll_until, require_condition
from outcomes import capture_outcome, capture_status

REGION = "us-east"
SETTINGS = (
    "--set=placement.dead_store_timeout_ms=5000",
    "--set=placement.replica_count=3",
    "--set=storage.erasure_deadline_seconds=4",
    "--store-threads=1",
)
FOUR_STORES = ("--stores=4", "--zones=4", *SETTINGS)


def describe_region(cluster: Cluster) -> dict[str, Any]:
    status = capture_outcome(cluster.client.admin.command, "describeRegion", REGION)
    return status if isinstance(status, dict) else {"shards": [], "stores": []}


def map_replica_nodes(cluster: Cluster) -> dict[str, set[str]]:
    shards = describe_region(cluster)["shards"]
    return {shard["id"]: {replica["node"] for replica in shard["replicas"]} for shard in shards}


def wait_until_settled(cluster: Cluster) -> None:
    def is_settled() -> bool:
        status = describe_region(cluster)
        states = {store["state"] for store in status["stores"]}
        return states - {"decommissioned"} == {"up"} and not any(shard.get("waitingFor") for shard in status["shards"])

    for _ in range(2):
        time.sleep(2)
        require_condition(poll_until(is_settled, 60, 0.5), f"the region is settled: {describe_region(cluster)}")


def list_stores(cluster: Cluster) -> list[str]:
    return [node.name for node in cluster.list_nodes() if node.name.startswith(f"{REGION}-store")]


def create_databases(cluster: Cluster) -> dict[str, str]:
    """Return the name of one new database for each shard."""
    names = [f"user_{index}" for index in range(40)]
    return {cluster.client.admin.command("createDatabase", name, region=REGION)["shard"]: name for name in names}


@dataclass
class Layout:
    """`survivor` has replicas of the directory and the placement shard, but none of `shard`, the home of `name`."""

    survivor: str
    lost_stores: list[str]
    shard: str
    name: str


def replace_lost_stores(cluster: Cluster, layout: Layout) -> list[str]:
    cluster.kill_running_nodes(*layout.lost_stores)
    cluster.run_cli("cluster", "restart", layout.survivor, "--lost-nodes", ",".join(layout.lost_stores))
    require_condition(poll_until(lambda: describe_region(cluster)["stores"], 40), "the placement shard has a leader")
    for _ in range(2):
        cluster.run_cli("cluster", "add-store", REGION)

    def decommission_stores() -> bool:
        command = cluster.client.admin.command
        return all(
            capture_status(command, "decommissionStore", store, region=REGION) == "ok" for store in layout.lost_stores
        )

    require_condition(poll_until(decommission_stores, 30, 0.5), "the lost stores are decommissioned")
    poll_until(lambda: layout.shard not in map_replica_nodes(cluster), 10)
    time.sleep(5)
    return layout.lost_stores
