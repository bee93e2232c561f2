"""The number of replicas follows the number of stores, unless the operator has chosen it."""

import time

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
