"""While one store is dead, the others restart in turn, on any disk, and need no operator."""

import json
import shutil
from pathlib import Path

from harness import Cluster, Document, run_hearthdb, wait_until
from journal_writers import run_writers
from region_helpers import REGION, create_databases, list_stores, run_region, wait_for_suspension, wait_until_ready


def check_stop(cluster: Cluster, node_name: str) -> list[Document]:
    """Returns the shards that `hearthdb check-stop` names."""
    result = run_hearthdb("check-stop", node_name, "--json", "--dir", cluster.directory, check=False)
    shards: list[Document] = json.loads(result.stdout)["shards"]
    assert result.returncode == (1 if shards else 0), result.stderr
    return shards


def test_stores_restart_in_turn_while_another_is_dead(tmp_path: Path) -> None:
    with run_region() as cluster, run_writers(create_databases(cluster)) as writers:
        dead_store, *live_stores = list_stores(cluster)
        data_directory = cluster.get_node(live_stores[0]).data_dir
        cluster.kill_nodes(live_stores[0])
        shutil.copytree(data_directory, tmp_path / "old")
        cluster.restart_node(live_stores[0])
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(dead_store)
        wait_for_suspension(cluster, dead_store)

        def restart_store(store: str) -> None:
            cluster.restart_node(store)
            wait_until_ready(cluster, store)
            writers.wait_for_commits()

        # A running node stops gracefully.
        restart_store(live_stores[0])
        cluster.kill_nodes(live_stores[1])
        restart_store(live_stores[1])

        # This copy precedes the suspension, and lacks every commit since.
        cluster.kill_nodes(live_stores[0])
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "old", data_directory)
        restart_store(live_stores[0])

        cluster.kill_nodes(live_stores[1])
        shutil.rmtree(cluster.get_node(live_stores[1]).data_dir)
        restart_store(live_stores[1])

        restart_store(dead_store)
        cluster.kill_nodes(live_stores[0])
        writers.wait_for_commits()


def test_check_stop_names_the_shards_that_would_lose_their_quorum() -> None:
    with run_region() as cluster:
        cluster.wait_for_replicas(REGION)
        dead_store, live_store, _ = list_stores(cluster)
        dead_catalog_node, live_catalog_node, _ = (node.name for node in cluster.list_nodes("catalog"))
        assert check_stop(cluster, live_store) == []
        wait_until(lambda: not check_stop(cluster, live_catalog_node), "the catalog nodes are healthy")
        result = run_hearthdb("check-stop", "unknown-store", "--dir", cluster.directory, check=False)
        assert result.returncode == 2 and "no store or catalog node is named unknown-store" in result.stderr

        cluster.kill_nodes(dead_store, dead_catalog_node)
        wait_for_suspension(cluster, dead_store)
        shard_ids = [
            shard["id"] for shard in cluster.connect_client().admin.command("describeRegion", REGION)["shards"]
        ]
        shards = check_stop(cluster, live_store)
        assert [shard["id"] for shard in shards] == shard_ids
        assert all(f"the suspended {dead_store}" in shard["reason"] for shard in shards)
        assert check_stop(cluster, dead_store) == []
        assert [shard["id"] for shard in check_stop(cluster, live_catalog_node)] == ["catalog"]
        assert "(down, suspended" in run_hearthdb("status", "--dir", cluster.directory).stdout

        cluster.restart_node(dead_store)
        wait_until(lambda: not check_stop(cluster, live_store), "the store is resumed")
