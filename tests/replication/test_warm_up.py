"""A planned leader transfer first makes the successor load the working sets of the databases in use."""

from harness import Cluster, Database, wait_until
from region_helpers import REGION, list_stores, run_region

DATABASE_COUNT = 60


def count_working_set_loads(cluster: Cluster, store: str) -> float:
    lines = cluster.get_node(store).fetch_endpoint("/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("hearthdb_storage_working_set_loads_total"))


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
