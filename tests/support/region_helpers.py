"""Helpers for tests that change or damage the stores of one region."""

import collections
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager

from harness import Cluster, Database, Document, run_cluster, run_hearthdb, wait_until

REGION = "us-east"


def run_region(*settings: str, store_count: int = 3) -> AbstractContextManager[Cluster]:
    return run_cluster([REGION], ["--stores", store_count, "--fronts", 1, *(f"--set={value}" for value in settings)])


def create_databases(cluster: Cluster, database_count: int = 6) -> list[Database]:
    return [cluster.create_database() for _ in range(database_count)]


def list_stores(cluster: Cluster) -> list[str]:
    return [node.name for node in cluster.list_nodes("store", REGION)]


def add_store(cluster: Cluster) -> str:
    run_hearthdb("cluster", "add-store", REGION, "--dir", cluster.directory)
    return list_stores(cluster)[-1]


def list_replica_nodes(shard: Document) -> list[str]:
    return sorted(replica["node"] for replica in shard["replicas"])


def count_data_leaders(shards: Sequence[Document]) -> collections.Counter[str]:
    return collections.Counter(shard["leader"] for shard in shards if int(shard["id"].split("-")[1]) >= 2)


def wait_for_layout(cluster: Cluster, is_expected: Callable[[list[Document]], bool], description: str) -> Document:
    """Waits until no shard waits for anything and `is_expected(shards)`, and returns the region's description."""
    admin = cluster.connect_client().admin

    def get_settled_status() -> Document | None:
        status = admin.command("describeRegion", REGION)
        is_settled = not any(shard.get("waitingFor") for shard in status["shards"])
        return status if is_settled and is_expected(status["shards"]) else None

    return wait_until(get_settled_status, description, timeout_s=120)


def wait_for_members(cluster: Cluster, stores: Sequence[str]) -> Document:
    return wait_for_layout(
        cluster,
        lambda shards: all(list_replica_nodes(shard) == sorted(stores) for shard in shards),
        f"every shard is on {stores}",
    )


def wait_until_ready(cluster: Cluster, node_name: str) -> None:
    """Waits until each replica of the node has a leader and counts towards a majority."""

    def is_ready() -> bool:
        try:
            cluster.get_node(node_name).fetch_endpoint("/ready")
        except OSError:
            return False
        return True

    wait_until(is_ready, f"node {node_name} is ready")


def wait_for_suspension(cluster: Cluster, store: str) -> None:
    """Waits until every shard has suspended its replica on `store`, so that another store may restart."""
    admin = cluster.connect_client().admin

    def is_suspended() -> bool:
        shards = admin.command("describeRegion", REGION)["shards"]
        return all(each["isSuspended"] for shard in shards for each in shard["replicas"] if each["node"] == store)

    wait_until(is_suspended, f"store {store} is suspended")
