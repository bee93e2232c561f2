"""Nodes find a region through a configuration that lists only stores that have left it."""

import shutil

from harness import Cluster
from journal_writers import check_entries, write_entry
from region_helpers import REGION, add_store, list_stores, run_region, wait_for_members, wait_until_ready


def wipe_store(cluster: Cluster, store: str) -> None:
    cluster.kill_nodes(store)
    shutil.rmtree(cluster.get_node(store).data_dir)
    cluster.restart_node(store)
    wait_until_ready(cluster, store)


def test_nodes_find_a_region_whose_initial_members_were_replaced() -> None:
    with run_region() as cluster:
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        initial_members = list_stores(cluster)
        members = list(initial_members)
        for store in initial_members:
            if store == initial_members[-1]:
                wipe_store(cluster, store)
            members = [*members[1:], add_store(cluster)]
            wait_until_ready(cluster, members[-1])
            database.client.admin.command("decommissionStore", store, region=REGION)
            wait_for_members(cluster, members)
            cluster.kill_nodes(store)

        wipe_store(cluster, members[0])
        wait_until_ready(cluster, add_store(cluster))
        front = cluster.list_nodes("front")[0].name
        cluster.restart_node(front)
        wait_until_ready(cluster, front)
        check_entries(cluster.connect_client()[database.name], acknowledged)
