"""Only `hearthdb init` creates a cluster, a region or a catalog. A node with an empty disk joins its group or waits."""

import contextlib
import shutil
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

import pytest

from bootstrap import (
    ALREADY_EXISTS,
    CREATION_MESSAGE,
    EMPTY_NODE_REASON,
    INVALID_USAGE,
    UNAVAILABLE,
    find_config_path,
    run_init,
)
from harness import BINARY_PATH, Cluster, Database, open_cluster, reserve_ports, run_cluster, run_hearthdb, wait_until
from journal_writers import check_entries, write_entry
from node_status import get_unreadiness, read_log, wait_until_serving
from region_helpers import REGION, add_store, list_stores, run_region, wait_for_members, wait_until_ready
from scenarios.lost_disks import erase_disks, list_names

# The catalog asks each region for its stores every 2 s.
STORE_LIST_DELAY_S = 4


def replace_initial_members(cluster: Cluster, database: Database) -> tuple[list[str], list[str]]:
    """Moves the region to three new stores, kills all stores and wipes the initial ones. Returns both lists."""
    initial_members, members = list_stores(cluster), [add_store(cluster) for _ in range(3)]
    for member in members:
        wait_until_ready(cluster, member)
    for store in initial_members:
        database.client.admin.command("decommissionStore", store, region=REGION)
    wait_for_members(cluster, members)
    time.sleep(STORE_LIST_DELAY_S)
    cluster.kill_nodes(*initial_members, *members)
    erase_disks(cluster, initial_members)
    return initial_members, members


def check_waiting_nodes(cluster: Cluster, names: Sequence[str]) -> None:
    """Checks nodes that `restart_nodes` has given 3 s to become ready."""
    for name in names:
        assert read_log(cluster, name).count(CREATION_MESSAGE) == 1, f"{name} has created its group again"
        assert EMPTY_NODE_REASON in (get_unreadiness(cluster, name) or "")
        assert EMPTY_NODE_REASON in read_log(cluster, name).rpartition('"starting"')[2]


def check_rejection(cluster: Cluster, arguments: Sequence[str], exit_code: int, message: str) -> None:
    timeout = ["--timeout-seconds=3"] if exit_code == UNAVAILABLE else []
    result = run_init(find_config_path(cluster.directory), *arguments, *timeout, check=False)
    assert (result.returncode, message in result.stderr) == (exit_code, True), result.stderr


@pytest.mark.parametrize("store_count", [1, 3])
def test_empty_initial_members_join_the_stores_that_replaced_them(store_count: int) -> None:
    with run_region(store_count=store_count) as cluster:
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        initial_members, members = replace_initial_members(cluster, database)
        cluster.restart_nodes(*initial_members)
        check_rejection(cluster, ["--region", REGION], UNAVAILABLE, members[0])
        check_waiting_nodes(cluster, initial_members)
        cluster.restart_nodes(*members)
        for store in [*members, *initial_members]:
            wait_until_ready(cluster, store)
        assert [read_log(cluster, store).count(CREATION_MESSAGE) for store in initial_members] == [1] * store_count
        wait_until_serving(cluster)
        check_entries(database, acknowledged)


@pytest.mark.parametrize("are_initial_members_replaced", [False, True])
def test_region_is_created_again_without_waiting_for_stores_that_are_declared_lost(
    are_initial_members_replaced: bool,
) -> None:
    with run_region("placement.dead_store_timeout_ms=3600000") as cluster:
        if are_initial_members_replaced:
            initial_members, members = replace_initial_members(cluster, cluster.create_database())
        else:
            initial_members, members = list_stores(cluster), [add_store(cluster)]
            time.sleep(STORE_LIST_DELAY_S)
            cluster.kill_nodes(*initial_members, *members)
            erase_disks(cluster, initial_members)
        cluster.close_clients()
        cluster.restart_nodes(*initial_members)
        misspelled_names = ",".join([*members, "us-east-stroe-0"])
        check_rejection(
            cluster, ["--region", REGION, "--lost-nodes", misspelled_names], INVALID_USAGE, "us-east-stroe-0"
        )
        check_waiting_nodes(cluster, initial_members)
        run_init(find_config_path(cluster.directory), "--region", REGION, "--lost-nodes", ",".join(members))
        # A restart makes the front obtain its proof from the new directory.
        cluster.restart_node(list_names(cluster, "front")[0])
        wait_until_serving(cluster)
        wait_for_members(cluster, initial_members)


def test_empty_initial_member_and_empty_catalog_wait_for_stopped_stores() -> None:
    with run_region(store_count=1) as cluster:
        database, catalog_nodes = cluster.create_database(), list_names(cluster, "catalog")
        acknowledged, [front] = [write_entry(database)], list_names(cluster, "front")
        initial_members, members = replace_initial_members(cluster, database)
        cluster.kill_nodes(*catalog_nodes, front)
        erase_disks(cluster, catalog_nodes)
        cluster.restart_nodes(*initial_members, *catalog_nodes)
        check_waiting_nodes(cluster, initial_members + catalog_nodes)
        check_rejection(cluster, ["--catalog", "--region", REGION], INVALID_USAGE, "nothing to recover from")
        cluster.restart_nodes(*members, front)
        check_rejection(cluster, [], ALREADY_EXISTS, "already initialized")
        run_init(find_config_path(cluster.directory), "--catalog")
        wait_until_ready(cluster, front)
        check_entries(database, acknowledged)


def test_empty_stores_wait_for_their_volumes(tmp_path: Path) -> None:
    with run_region() as cluster:
        database, stores = cluster.create_database(), list_stores(cluster)
        acknowledged = [write_entry(database)]
        for arguments, message in [
            ([], "already initialized"),
            (["--catalog"], "exists"),
            (["--region", REGION], "exists"),
        ]:
            check_rejection(cluster, arguments, ALREADY_EXISTS, message)
        cluster.kill_nodes(*stores)
        for store in stores:
            shutil.move(cluster.get_node(store).data_dir, tmp_path / store)
        cluster.restart_nodes(*stores)
        check_rejection(cluster, [], ALREADY_EXISTS, "already initialized")
        check_rejection(cluster, ["--region", "us-west"], INVALID_USAGE, "us-west")
        check_waiting_nodes(cluster, stores)
        cluster.kill_nodes(*stores)
        erase_disks(cluster, stores)
        for store in stores:
            shutil.move(tmp_path / store, cluster.get_node(store).data_dir)
        cluster.restart_nodes(*stores)
        wait_until_serving(cluster)
        check_entries(database, acknowledged)


@pytest.mark.parametrize("loss", ["empty_disks", "override"])
def test_catalog_recovers_without_a_region_only_if_that_is_declared_lost(loss: str) -> None:
    with run_cluster(arguments=["--stores", 1, "--fronts", 1, "--rtt-ms", "2-4"]) as cluster:
        database, catalog_nodes = cluster.create_database(), list_names(cluster, "catalog")
        silent_region, config_path = cluster.regions[-1], find_config_path(cluster.directory)
        cluster.kill_nodes(*catalog_nodes, *list_names(cluster, "store", silent_region))
        if loss == "override":
            survivor, *lost_nodes = catalog_nodes
            restart = ["cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(lost_nodes)]
            run_hearthdb(*restart)
            wait_until_ready(cluster, survivor)
            check_rejection(cluster, ["--catalog"], UNAVAILABLE, silent_region)
            assert "has recovered its entries" not in read_log(cluster, survivor)
            run_hearthdb(*restart, "--lost-regions", silent_region)
        else:
            erase_disks(cluster, catalog_nodes)
            cluster.restart_nodes(*catalog_nodes)
            check_rejection(cluster, ["--catalog"], UNAVAILABLE, silent_region)
            check_rejection(cluster, ["--catalog", "--lost-regions", "ap-suoth"], INVALID_USAGE, "ap-suoth")
            check_waiting_nodes(cluster, catalog_nodes)
            run_init(config_path, "--catalog", "--lost-regions", silent_region)
        arguments = ("describe-database", database.name, "--dir", cluster.directory)
        wait_until(lambda: run_hearthdb(*arguments, check=False).returncode == 0, "the catalog knows the database")


@pytest.mark.parametrize("is_initial_member_replaced", [False, True])
def test_both_copies_of_a_region_that_was_created_twice_keep_their_data(
    is_initial_member_replaced: bool, tmp_path: Path
) -> None:
    """The operator runs `init` while the volumes of all configured nodes are unmounted, and the other stores down."""
    with run_region(store_count=1) as cluster:
        [store], [front] = list_stores(cluster), list_names(cluster, "front")
        configured_nodes = [store, *list_names(cluster, "catalog")]
        first_database = cluster.create_database()
        first_entries = [write_entry(first_database)]
        if is_initial_member_replaced:
            _, members = replace_initial_members(cluster, first_database)
            Path(cluster.get_node(store).data_dir).mkdir()
        else:
            members = [add_store(cluster) for _ in range(2)]
            wait_for_members(cluster, [store, *members])
            time.sleep(STORE_LIST_DELAY_S)
            cluster.kill_nodes(store, *members)
        cluster.kill_nodes(front, *configured_nodes[1:])
        for name in configured_nodes:
            shutil.move(cluster.get_node(name).data_dir, tmp_path / name)
        cluster.restart_nodes(front, *configured_nodes)
        run_init(find_config_path(cluster.directory))
        wait_until_ready(cluster, front)
        second_database = cluster.create_database()
        second_entries = [write_entry(second_database)]

        cluster.kill_nodes(front)
        cluster.restart_nodes(*members)
        time.sleep(STORE_LIST_DELAY_S)
        assert "deleting the replica's data" not in read_log(cluster, store).rpartition(CREATION_MESSAGE)[2]
        if not is_initial_member_replaced:
            wait_until(lambda: "has been created twice" in read_log(cluster, store), "the initial member reports it")
        cluster.kill_nodes(*members)
        cluster.restart_node(front)
        wait_until_ready(cluster, front)
        check_entries(second_database, second_entries)

        cluster.kill_nodes(front, *configured_nodes)
        erase_disks(cluster, configured_nodes)
        for name in configured_nodes:
            shutil.move(tmp_path / name, cluster.get_node(name).data_dir)
        cluster.restart_nodes(front, *configured_nodes, *members)
        wait_until_ready(cluster, front)
        check_entries(first_database, first_entries)


@pytest.mark.parametrize(
    ("node", "message"),
    [
        ("us-east-catalog-0", EMPTY_NODE_REASON),
        ("us-east-catalog-0", CREATION_MESSAGE),
        ("us-east-store-0", CREATION_MESSAGE),
        ("us-east-store-0", "leadership started"),
    ],
)
def test_cluster_start_continues_a_bootstrap_during_which_it_was_killed(
    node: str, message: str, tmp_path: Path
) -> None:
    directory, regions = tmp_path / "cluster", [REGION, "eu-west"]
    log_path = directory / "logs" / f"{node}.log"
    with reserve_ports() as base_port, contextlib.ExitStack() as cleanup:
        options = [f"--dir={directory}", f"--base-port={base_port}", f"--regions={','.join(regions)}", "--fronts=1"]
        launcher = cleanup.enter_context(subprocess.Popen([str(BINARY_PATH), "cluster", "start", *options]))
        cleanup.callback(launcher.kill)
        wait_until(lambda: log_path.exists() and message in log_path.read_text(), message, interval_s=0.002)
    with open_cluster(directory, regions) as cluster:
        for region in regions:
            write_entry(cluster.create_database(region))
        assert not (directory / "init-pending").exists()


def test_region_of_fewer_than_three_stores_needs_the_development_setting() -> None:
    with run_region(store_count=2) as cluster:
        check_rejection(cluster, ["--set", "allow_sole_voters=false"], INVALID_USAGE, "at least 3 stores")
        check_rejection(cluster, [], ALREADY_EXISTS, "already initialized")
