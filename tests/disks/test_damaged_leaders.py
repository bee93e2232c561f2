"""A damaged replica that wins an election hands its shard to an intact one, which rebuilds it."""

import contextlib
import os

import pytest

from faults.disk_faults import ManagedNode, wait_until_ready
from harness import Cluster, Document, assert_promise, wait_until
from markers import with_trigger


def contains_marker(node: ManagedNode, marker: bytes) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(marker in path.read_bytes() for path in node.data_directory.rglob("*.segment"))
    return False


def corrupt_marker(node: ManagedNode, marker: bytes) -> None:
    for path in node.data_directory.rglob("*.segment"):
        path.write_bytes(path.read_bytes().replace(marker, marker[::-1]))


def read_catalog_replicas(cluster: Cluster) -> dict[str, Document]:
    return {replica["node"]: replica for replica in cluster.client.admin.command("describeCatalog")["replicas"]}


@pytest.mark.cluster_settings(arguments=("--set", "storage.erasure_deadline_seconds=15"))
@with_trigger
def test_elect_a_damaged_catalog_node(small_cluster: Cluster, is_triggered: bool) -> None:
    """The catalog serves again if its leader restarts while a damaged follower waits for a snapshot."""
    name = f"user_{os.urandom(16).hex()}"
    marker = name[-24:].encode()
    small_cluster.create_named_database(name).entries.insert_one({"_id": 1})
    nodes = [ManagedNode(small_cluster, node.name) for node in small_cluster.list_nodes("catalog")]
    wait_until(lambda: all(contains_marker(node, marker) for node in nodes), "checkpoints have the name")
    [leader] = wait_until(lambda: [node for node in nodes if node.read_metric("hearthdb_catalog_users")], "one leads")
    follower, dead_node = [node for node in nodes if node is not leader]
    dead_node.kill()
    wait_until(lambda: read_catalog_replicas(small_cluster)[dead_node.name].get("isSuspended"), "it is suspended")
    follower.kill()
    if is_triggered:
        corrupt_marker(follower, marker)
    follower.start()
    if is_triggered:
        wait_until(lambda: follower.read_metric("hearthdb_store_damaged_replicas_total"), "the damage is found")
    small_cluster.create_named_database("user_a")
    leader.kill()
    leader.start()
    dead_node.start()

    assert_promise(wait_until_ready(nodes), f"not ready: {[node.fetch_endpoint('/ready') for node in nodes]}")
    assert small_cluster.client.admin.command("listDatabases", nameOnly=True)["databases"] == [
        {"name": one} for one in sorted([name, "user_a"])
    ]
