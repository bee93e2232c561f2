"""A region uses the threads that its stores gain, and moves existing databases to them while they serve."""

import collections
import json
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, open_cluster, run_hearthdb, wait_until
from journal_writers import run_writers
from region_helpers import REGION, create_databases, wait_for_layout


def count_databases_by_shard(cluster: Cluster) -> collections.Counter[str]:
    return collections.Counter(database["shard"] for database in cluster.connect_client().list_databases())


def test_databases_spread_over_added_threads(tmp_path: Path) -> None:
    with open_cluster(tmp_path / "cluster", [REGION], ["--fronts", 1, "--store-threads", 1]) as cluster:
        names = [database.name for database in create_databases(cluster, 12)]
        client = cluster.connect_client()
        for name in names:
            client[name].owners.insert_one({"_id": name})
        assert list(count_databases_by_shard(cluster).values()) == [2] * 6

    with open_cluster(tmp_path / "cluster", [REGION], ["--store-threads", 2]) as cluster:
        client = cluster.connect_client()
        command = ["rebalance-region", REGION, "--dir", cluster.directory, "--json"]
        with run_writers([client[name] for name in names]) as writers:
            wait_for_layout(cluster, lambda shards: len(shards) == 2 + 12, "the second threads have shards")
            # The catalog learns of the new shards within 2 s.
            wait_until(lambda: run_hearthdb(*command, check=False).returncode == 0, "the region is rebalanced")
            writers.wait_for_commits()
        assert list(count_databases_by_shard(cluster).values()) == [1] * 12
        assert json.loads(run_hearthdb(*command).stdout) == {"moved": 0, "failed": 0}
        assert [client[name].owners.find_one() for name in names] == [{"_id": name} for name in names]
        for node in cluster.list_nodes("store"):
            assert 'hearthdb_store_replicas{worker="1"} 6\n' in node.fetch_endpoint("/metrics")


def test_move_to_a_shard_refuses_bad_arguments(cluster: Cluster) -> None:
    admin, name = cluster.connect_client().admin, cluster.create_database(REGION).name
    home = admin.command("describeDatabase", name)
    assert admin.command("moveDatabase", name, toShard=home["shard"])["epoch"] == home["epoch"]
    for options, expected_message in [
        ({"toShard": "1-1"}, "takes no new databases"),
        ({"toShard": "1-9999"}, "takes no new databases"),
        ({"toShard": "2-2"}, "another region"),
        ({"toShard": "first"}, "toShard must be"),
        ({"toShard": "1-2", "toRegion": REGION}, "toRegion"),
    ]:
        with pytest.raises(OperationFailure, match=expected_message):
            admin.command({"moveDatabase": name, **options})
