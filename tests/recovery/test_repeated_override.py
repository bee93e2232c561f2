"""`hearthdb override-quorum` applies to one start of a survivor, and checks its arguments."""

import shutil
import time
from pathlib import Path

import pytest

from bootstrap import INVALID_USAGE
from harness import Cluster, run_hearthdb, wait_until
from journal_writers import check_entries, write_entry
from node_status import get_unreadiness, read_log, wait_until_serving
from region_helpers import REGION, list_stores, run_region, wait_for_members, wait_until_ready
from scenarios.lost_disks import restart_with_lost_nodes

# An override starts after 3 s of uptime.
OVERRIDE_DURATION_S = 7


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


def test_later_start_of_the_survivor_loses_no_commit() -> None:
    with run_region() as cluster:
        survivor, *other_stores = list_stores(cluster)
        override_and_rebuild(cluster)
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        cluster.kill_nodes(survivor)
        acknowledged.append(write_entry(database))
        cluster.kill_nodes(*other_stores)
        config_path = cluster.directory / "config" / f"{survivor}.toml"
        result = run_hearthdb("store", "--config", config_path, "--lost-nodes", ",".join(other_stores), check=False)
        assert result.returncode == INVALID_USAGE and "hearthdb override-quorum" in result.stderr
        cluster.restart_node(survivor)
        time.sleep(OVERRIDE_DURATION_S)
        assert get_unreadiness(cluster, survivor) is not None
        for store in other_stores:
            cluster.restart_node(store)
        wait_until_ready(cluster, survivor)
        wait_until_serving(cluster)
        check_entries(database, acknowledged)


def test_override_rejects_a_running_node_and_unknown_names(tmp_path: Path) -> None:
    with run_region() as cluster:
        survivor, *other_stores = list_stores(cluster)
        data_directory, lost_nodes = Path(cluster.get_node(survivor).data_dir), ",".join(other_stores)

        def check_rejection(directory: Path, message: str, *arguments: str) -> None:
            result = run_hearthdb("override-quorum", "--data-dir", directory, *arguments, check=False)
            assert result.returncode != 0 and message in result.stderr, result.stderr
            assert not list(directory.glob("*/quorum-override"))

        check_rejection(data_directory, "must be stopped", "--lost-nodes", lost_nodes)
        cluster.kill_nodes(survivor, *other_stores)
        for name in ("us-east-stroe-1", "", "us-east-catalog-0"):
            check_rejection(data_directory, f'--lost-nodes has "{name}"', "--lost-nodes", f"{lost_nodes},{name}")
        check_rejection(data_directory, "only to a catalog node", "--lost-nodes", lost_nodes, "--lost-regions", REGION)
        check_rejection(data_directory, "--lost-nodes <NAMES>")
        check_rejection(tmp_path, "not the data directory", "--lost-nodes", lost_nodes)
        check_rejection(tmp_path / "missing", "cannot open", "--lost-nodes", lost_nodes)
        assert not list(tmp_path.iterdir())
        run_hearthdb("override-quorum", "--data-dir", data_directory, "--lost-nodes", lost_nodes)
        cluster.restart_node(survivor)
        wait_until_ready(cluster, survivor)


def test_same_nodes_can_be_declared_lost_a_second_time() -> None:
    with run_region() as cluster:
        survivor, *other_stores = list_stores(cluster)
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        time.sleep(1)
        override_and_rebuild(cluster)
        cluster.kill_nodes(*other_stores)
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


def test_repeated_override_applies_to_a_shard_that_recovered_without_an_override() -> None:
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
