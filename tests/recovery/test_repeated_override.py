"""`--lost-nodes` acts once, even if it stays among a store's arguments."""

import shutil
import time
from pathlib import Path

import pytest

from harness import Cluster, run_hearthdb, wait_until
from journal_writers import check_entries, write_entry
from node_status import get_unreadiness, read_log, wait_until_serving
from region_helpers import REGION, list_stores, run_region, wait_for_members, wait_until_ready

# An override starts after 3 s of uptime.
OVERRIDE_DURATION_S = 7


def restart_with_lost_nodes(cluster: Cluster) -> None:
    survivor, *other_stores = list_stores(cluster)
    run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(other_stores))


def override_and_rebuild(cluster: Cluster) -> None:
    survivor, *other_stores = list_stores(cluster)
    cluster.wait_for_replicas(REGION)
    cluster.kill_nodes(*other_stores)
    restart_with_lost_nodes(cluster)
    wait_until_ready(cluster, survivor)
    for store in other_stores:
        cluster.restart_node(store)
    wait_until_serving(cluster)
    wait_for_members(cluster, list_stores(cluster))
    cluster.wait_for_replicas(REGION)


@pytest.mark.parametrize("has_record", [True, False], ids=["current_release", "previous_release"])
def test_flag_that_stays_in_the_arguments_loses_no_commit(has_record: bool) -> None:
    with run_region() as cluster:
        survivor, *other_stores = list_stores(cluster)
        # Release 0.1.0 left no trace of an override.
        if has_record:
            override_and_rebuild(cluster)
        cluster.wait_for_replicas(REGION)
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        cluster.kill_nodes(survivor)
        acknowledged.append(write_entry(database))
        cluster.kill_nodes(*other_stores)
        if not has_record:
            for path in Path(cluster.get_node(survivor).data_dir).glob("*/lost-nodes"):
                path.unlink()
        restart_with_lost_nodes(cluster)
        time.sleep(OVERRIDE_DURATION_S)
        reason = get_unreadiness(cluster, survivor)
        for store in other_stores:
            cluster.restart_node(store)
        wait_until_ready(cluster, survivor)
        wait_until_serving(cluster)
        check_entries(database, acknowledged)
        assert "--lost-nodes is ignored" in (reason or "")


def test_same_nodes_can_be_declared_lost_after_a_start_without_the_flag() -> None:
    with run_region() as cluster:
        survivor, *other_stores = list_stores(cluster)
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        time.sleep(1)
        override_and_rebuild(cluster)
        cluster.kill_nodes(*other_stores)
        cluster.restart_node(survivor)
        wait_until(lambda: "shard" in (get_unreadiness(cluster, survivor) or ""), "the survivor has opened its data")
        restart_with_lost_nodes(cluster)
        wait_until_ready(cluster, survivor)
        wait_until_serving(cluster)
        check_entries(database, acknowledged)


@pytest.mark.parametrize("survivor_index", [0, 1])
def test_override_proceeds_after_the_preferred_survivor_has_lost_its_data(survivor_index: int) -> None:
    with run_region(store_count=5) as cluster:
        stores = list_stores(cluster)
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(*stores)
        for store in stores[:2]:
            run_hearthdb("cluster", "restart", store, "--dir", cluster.directory, "--lost-nodes", ",".join(stores[3:]))
        wait_until(lambda: "override waits" in read_log(cluster, stores[1]), "the survivors wait for the third store")
        cluster.kill_nodes(stores[1 - survivor_index])
        for store in (stores[1 - survivor_index], stores[2]):
            shutil.rmtree(cluster.get_node(store).data_dir)
            cluster.restart_node(store)
        wait_until_ready(cluster, stores[survivor_index])


def test_flag_still_applies_to_a_shard_that_recovered_without_an_override() -> None:
    with run_region(store_count=5) as cluster:
        survivor, other_store, *_, lost_store = list_stores(cluster)
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(lost_store)
        arguments = ["cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", lost_store]
        run_hearthdb(*arguments)
        wait_until_ready(cluster, survivor)
        time.sleep(1)
        cluster.kill_nodes(survivor, other_store)
        cluster.restart_node(other_store)
        run_hearthdb(*arguments)
        wait_until_ready(cluster, survivor)
