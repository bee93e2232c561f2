"""The number of replicas follows the number of stores, unless the operator has chosen it."""

import time

import pymongo
import pytest
from pymongo.errors import OperationFailure, PyMongoError

from harness import BrokenPromiseError
from journal_writers import check_entries, write_entry
from region_helpers import REGION, add_store, create_databases, list_stores, run_region, wait_for_members


def test_region_that_grows_to_five_stores_survives_the_loss_of_two() -> None:
    with run_region() as cluster:
        databases = create_databases(cluster)
        acknowledged = [[write_entry(database)] for database in databases]
        for _ in range(2):
            add_store(cluster)
        stores = list_stores(cluster)
        wait_for_members(cluster, stores)
        cluster.kill_nodes(*stores[:2])
        for database, entries in zip(databases, acknowledged, strict=True):
            check_entries(database, [*entries, write_entry(database)])

        for store in stores[:2]:
            cluster.connect_client().admin.command("decommissionStore", store, region=REGION)
        assert wait_for_members(cluster, stores[2:])["replicaCount"] == 3


def test_chosen_replica_count_stays() -> None:
    with run_region() as cluster:
        admin = cluster.connect_client().admin
        admin.command("configureRegion", REGION, replicas=3)
        for _ in range(2):
            add_store(cluster)
        time.sleep(2)
        assert admin.command("describeRegion", REGION)["replicaCount"] == 3


def test_region_of_seven_stores_survives_the_loss_of_three() -> None:
    with run_region(store_count=7) as cluster:
        database = cluster.create_database()
        acknowledged, admin = [write_entry(database)], database.client.admin
        cluster.wait_for_replicas(REGION)
        shard_id = admin.command("describeDatabase", database.name)["shard"]
        [shard] = [shard for shard in admin.command("describeRegion", REGION)["shards"] if shard["id"] == shard_id]
        lost_stores = [replica["node"] for replica in shard["replicas"][:3]]
        cluster.kill_nodes(*lost_stores)
        try:
            with pymongo.timeout(5):
                acknowledged.append(write_entry(database))
        except PyMongoError as error:
            raise BrokenPromiseError(f"shard {shard_id} is unavailable without {lost_stores}: {error}") from error
        check_entries(database, acknowledged)


def test_region_of_five_stores_gets_seven_replicas_and_returns_to_five() -> None:
    with run_region(store_count=5) as cluster:
        database = cluster.create_database()
        acknowledged, admin = [write_entry(database)], database.client.admin
        for _ in range(2):
            add_store(cluster)
        stores = list_stores(cluster)
        wait_for_members(cluster, stores)
        cluster.kill_nodes(*stores[:3])
        check_entries(database, [*acknowledged, write_entry(database)])

        for store in stores[:3]:
            cluster.restart_node(store)
        wait_for_members(cluster, stores)
        for store in stores[:2]:
            admin.command("decommissionStore", store, region=REGION)
        assert wait_for_members(cluster, stores[2:])["replicaCount"] == 5
        with pytest.raises(OperationFailure, match="4 stores cannot hold 5 replicas"):
            admin.command("decommissionStore", stores[2], region=REGION)
