"""Configured stores that start on empty disks do not create a region that exists on other stores."""

import shutil
import time

import pytest

from harness import Cluster, Database, run_hearthdb, wait_until
from journal_writers import check_entries, write_entry
from node_status import get_unreadiness, read_log, wait_until_serving
from region_helpers import REGION, add_store, list_stores, run_region, wait_for_members, wait_until_ready

FOUNDING_MESSAGE = "creating the group"
# The catalog asks each region for its stores every 2 s.
STORE_LIST_DELAY_S = 4


def replace_founders(cluster: Cluster, database: Database) -> tuple[list[str], list[str]]:
    """Moves the region to three new stores, kills all stores and wipes the founders. Returns both lists of names."""
    founders, members = list_stores(cluster), [add_store(cluster) for _ in range(3)]
    for member in members:
        wait_until_ready(cluster, member)
    for founder in founders:
        database.client.admin.command("decommissionStore", founder, region=REGION)
    wait_for_members(cluster, members)
    time.sleep(STORE_LIST_DELAY_S)
    cluster.kill_nodes(*founders, *members)
    for founder in founders:
        shutil.rmtree(cluster.get_node(founder).data_dir)
    return founders, members


def count_foundings(cluster: Cluster, store: str) -> int:
    return read_log(cluster, store).count(FOUNDING_MESSAGE)


@pytest.mark.parametrize("founder_count", [1, 3])
def test_empty_founders_wait_for_the_stores_that_replaced_them(founder_count: int) -> None:
    with run_region(store_count=founder_count) as cluster:
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        founders, members = replace_founders(cluster, database)
        for founder in founders:
            cluster.restart_node(founder)
        wait_until(
            lambda: (
                members[0] in (get_unreadiness(cluster, founders[-1]) or "")
                or count_foundings(cluster, founders[-1]) > 1
            ),
            "the last founder waits or creates the region",
        )
        for member in members:
            cluster.restart_node(member)
        assert [count_foundings(cluster, founder) for founder in founders] == [1] * founder_count
        for store in [*members, *founders]:
            wait_until_ready(cluster, store)
        assert [count_foundings(cluster, founder) for founder in founders] == [1] * founder_count
        wait_until_serving(cluster)
        check_entries(database, acknowledged)


def test_founders_create_the_region_again_if_its_stores_are_declared_lost() -> None:
    with run_region() as cluster:
        founders, members = replace_founders(cluster, cluster.create_database())
        for founder in founders:
            run_hearthdb("cluster", "restart", founder, "--dir", cluster.directory, "--lost-nodes", ",".join(members))
        for founder in founders:
            wait_until_ready(cluster, founder)
        # A restart makes the front obtain its proof from the new directory.
        cluster.restart_node(cluster.list_nodes("front")[0].name)
        wait_until_serving(cluster)
        wait_for_members(cluster, founders)
        assert count_foundings(cluster, founders[0]) == 2
