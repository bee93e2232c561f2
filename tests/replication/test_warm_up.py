"""A planned leader transfer first makes the successor load the working sets of the databases in use."""

import functools
import os

import pytest

from harness import Cluster, Database, wait_until
from loops import run_loops
from node_status import get_unreadiness
from region_helpers import REGION, count_data_leaders, create_databases, list_stores, run_region

DATABASE_COUNT = 60
# Six writers of ten documents a second write 6 MB/s.
LOAD_DOCUMENT_BYTES = 100_000


def read_metric(cluster: Cluster, store: str, name: str) -> float:
    lines = cluster.get_node(store).fetch_endpoint("/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def count_working_set_loads(cluster: Cluster, store: str) -> float:
    return read_metric(cluster, store, "hearthdb_storage_working_set_loads_total")


def read_documents(databases: list[Database]) -> None:
    for database in databases:
        assert database.items.find_one({"_id": 1}) == {"_id": 1, "name": database.name}


def test_restarted_store_has_working_sets_before_it_serves_a_request() -> None:
    with run_region() as cluster:
        cluster.wait_for_replicas(REGION)
        store, admin = list_stores(cluster)[0], cluster.client.admin

        def list_led_shards() -> list[object]:
            shards = admin.command("describeRegion", REGION)["shards"]
            return [shard["id"] for shard in shards if shard.get("leader") == store]

        led_shards = list_led_shards()
        databases = [cluster.create_database(REGION) for _ in range(DATABASE_COUNT)]
        databases = [db for db in databases if admin.command("describeDatabase", db.name)["shard"] in led_shards]
        assert len(databases) >= 10
        for database in databases:
            database.items.insert_one({"_id": 1, "name": database.name})
        cluster.kill_nodes(store)
        read_documents(databases)

        cluster.restart_node(store)
        wait_until(lambda: list_led_shards() == led_shards, f"{store} leads its shards again")
        initial_load_count = count_working_set_loads(cluster, store)
        read_documents(databases)
        # Without a warm-up, each database loads one.
        assert count_working_set_loads(cluster, store) - initial_load_count < len(databases) / 2


@pytest.mark.slow
def test_store_under_load_is_ready_only_with_its_leaders() -> None:
    """Otherwise the next step of a rolling restart would leave most leaders on the third store."""
    with run_region() as cluster:
        cluster.wait_for_replicas(REGION)
        stores = list_stores(cluster)
        store, shards = stores[0], cluster.client.admin.command("describeRegion", REGION)["shards"]

        def write_document(database: Database) -> None:
            database.items.replace_one({"_id": 1}, {"data": os.urandom(LOAD_DOCUMENT_BYTES)}, upsert=True)

        with run_loops([functools.partial(write_document, database) for database in create_databases(cluster)], 0.1):
            cluster.kill_nodes(store)
            cluster.restart_node(store)
            wait_until(lambda: get_unreadiness(cluster, store) is None, f"{store} is ready")
            leader_count = read_metric(cluster, store, "hearthdb_store_leaders")
        assert leader_count >= count_data_leaders(shards).total() // len(stores) > 0
