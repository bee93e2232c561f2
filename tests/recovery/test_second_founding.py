"""Configured stores that start on empty disks do not create a region that exists on other stores."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BrokenPromiseError, Cluster, Database, run_hearthdb, wait_until
from journal_writers import check_entries, write_entry
from node_status import get_unreadiness, read_log, wait_until_serving
from region_helpers import REGION, add_store, list_stores, run_region, wait_for_members, wait_until_ready

FOUNDING_MESSAGE = "creating the group"
# The catalog asks each region for its stores every 2 s.
STORE_LIST_DELAY_S = 4
# After its start, a catalog node collects the stores' announcements for this long.
LISTENING_DURATION_S = 2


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


def restart_nodes(cluster: Cluster, *names: str) -> None:
    """Starts all `names` concurrently, because each restart waits a few seconds for its node to be ready."""
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(cluster.restart_node, names))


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


def test_catalog_on_old_disks_listens_for_stores_before_it_answers_founders(tmp_path: Path) -> None:
    with run_region(store_count=1) as cluster:
        database, catalog_nodes = cluster.create_database(), cluster.list_nodes("catalog")
        time.sleep(STORE_LIST_DELAY_S)
        cluster.kill_nodes(*(node.name for node in catalog_nodes))
        for node in catalog_nodes:
            shutil.copytree(node.data_dir, tmp_path / node.name)
        restart_nodes(cluster, *(node.name for node in catalog_nodes))
        wait_until_serving(cluster)
        [founder], _ = replace_founders(cluster, database)
        cluster.close_clients()
        cluster.kill_nodes(*(node.name for node in catalog_nodes + cluster.list_nodes("front")))
        for node in catalog_nodes:
            shutil.rmtree(node.data_dir)
            shutil.move(tmp_path / node.name, node.data_dir)

        deadline, founding_count = time.monotonic() + LISTENING_DURATION_S, count_foundings(cluster, founder)
        with ThreadPoolExecutor(1) as executor:
            restart = executor.submit(restart_nodes, cluster, founder, *(node.name for node in catalog_nodes))
            # Only a count that was read before the deadline is checked, so a slow machine cannot fail the test.
            while time.monotonic() < deadline:
                assert founding_count == 1
                time.sleep(0.05)
                founding_count = count_foundings(cluster, founder)
            restart.result()


@pytest.mark.xfail(reason="no running node knows the region's stores", raises=BrokenPromiseError, strict=True)
def test_empty_founder_and_empty_catalog_wait_for_stopped_stores() -> None:
    with run_region(store_count=1) as cluster:
        [founder], members = replace_founders(cluster, cluster.create_database())
        catalog_nodes = cluster.list_nodes("catalog")
        cluster.close_clients()
        cluster.kill_nodes(*(node.name for node in catalog_nodes + cluster.list_nodes("front")))
        for node in catalog_nodes:
            shutil.rmtree(node.data_dir)
        restart_nodes(cluster, founder, *(node.name for node in catalog_nodes))
        with pytest.raises(TimeoutError):
            wait_until(lambda: count_foundings(cluster, founder) > 1, "the founder creates the region", timeout_s=30)
            raise BrokenPromiseError(f"{founder} created the region again while {members} hold its data")


def test_second_founding_does_not_wait_for_the_timeout_of_lost_stores() -> None:
    with run_region("placement.dead_store_timeout_ms=3600000") as cluster:
        founders, members = replace_founders(cluster, cluster.create_database())
        cluster.close_clients()
        for founder in founders:
            run_hearthdb("cluster", "restart", founder, "--dir", cluster.directory, "--lost-nodes", ",".join(members))
        wait_until_ready(cluster, founders[0])
        assert count_foundings(cluster, founders[0]) == 2


def test_empty_founder_ignores_lost_nodes_with_which_it_has_run_before() -> None:
    with run_region(store_count=1) as cluster:
        [founder], peers = list_stores(cluster), [add_store(cluster) for _ in range(2)]
        catalog_nodes = [node.name for node in cluster.list_nodes("catalog")]
        restart_command = ("cluster", "restart", founder, "--dir", cluster.directory, "--lost-nodes", ",".join(peers))
        wait_for_members(cluster, [founder, *peers])
        run_hearthdb(*restart_command)
        wait_until_ready(cluster, founder)
        time.sleep(STORE_LIST_DELAY_S)
        cluster.close_clients()
        cluster.kill_nodes(founder, *peers, *catalog_nodes)
        shutil.rmtree(cluster.get_node(founder).data_dir)
        restart_nodes(cluster, *catalog_nodes)

        def is_waiting_for_peers() -> bool:
            assert count_foundings(cluster, founder) == 1
            reason = get_unreadiness(cluster, founder) or ""
            return peers[0] in reason and not any(node in reason for node in catalog_nodes)

        run_hearthdb(*restart_command)
        wait_until(is_waiting_for_peers, "the founder ignores the flag")
        assert "--lost-nodes is ignored" in (get_unreadiness(cluster, founder) or "")

        cluster.kill_nodes(founder)
        cluster.restart_node(founder)
        wait_until(is_waiting_for_peers, "the founder has run without the flag")
        cluster.kill_nodes(founder)
        run_hearthdb(*restart_command)
        wait_until(lambda: count_foundings(cluster, founder) == 2, "the founder accepts the new declaration")


@pytest.mark.parametrize("is_founder_replaced", [False, True])
def test_both_copies_of_a_region_that_was_created_twice_keep_their_data(
    is_founder_replaced: bool, tmp_path: Path
) -> None:
    """The data directories of the founder and the catalog are missing for one start, like unmounted volumes."""
    with run_region(store_count=1) as cluster:
        [founder], [front] = list_stores(cluster), [node.name for node in cluster.list_nodes("front")]
        configured_nodes = [founder, *(node.name for node in cluster.list_nodes("catalog"))]
        first_database = cluster.create_database()
        first_entries = [write_entry(first_database)]
        if is_founder_replaced:
            _, members = replace_founders(cluster, first_database)
            Path(cluster.get_node(founder).data_dir).mkdir()
        else:
            members = [add_store(cluster) for _ in range(2)]
            wait_for_members(cluster, [founder, *members])
            time.sleep(STORE_LIST_DELAY_S)
            cluster.kill_nodes(founder, *members)
        cluster.kill_nodes(front, *configured_nodes[1:])
        for name in configured_nodes:
            shutil.move(cluster.get_node(name).data_dir, tmp_path / name)
        restart_nodes(cluster, front, *configured_nodes)
        wait_until_ready(cluster, front)
        second_database = cluster.create_database()
        second_entries = [write_entry(second_database)]

        cluster.kill_nodes(front)
        restart_nodes(cluster, *members)
        time.sleep(STORE_LIST_DELAY_S)
        assert "deleting the replica's data" not in read_log(cluster, founder).rpartition(FOUNDING_MESSAGE)[2]
        if not is_founder_replaced:
            wait_until(lambda: "has been created twice" in read_log(cluster, founder), "the founder reports it")
        cluster.kill_nodes(*members)
        cluster.restart_node(front)
        wait_until_ready(cluster, front)
        check_entries(second_database, second_entries)

        cluster.kill_nodes(front, *configured_nodes)
        for name in configured_nodes:
            shutil.rmtree(cluster.get_node(name).data_dir)
            shutil.move(tmp_path / name, cluster.get_node(name).data_dir)
        restart_nodes(cluster, front, *configured_nodes, *members)
        wait_until_ready(cluster, front)
        check_entries(first_database, first_entries)


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_empty_stores_do_not_create_a_region_that_has_held_data(is_upgrade: bool, tmp_path: Path) -> None:
    with run_region() as cluster:
        database, stores = cluster.create_database(), list_stores(cluster)
        acknowledged = [write_entry(database)]
        time.sleep(LISTENING_DURATION_S)
        cluster.kill_nodes(*stores)
        for store in stores:
            shutil.move(cluster.get_node(store).data_dir, tmp_path / store)
        if is_upgrade:
            # Earlier releases wrote no `store-reports`.
            catalog_nodes = [node.name for node in cluster.list_nodes("catalog")]
            cluster.kill_nodes(*catalog_nodes)
            for name in catalog_nodes:
                Path(cluster.get_node(name).data_dir, "worker-0", "store-reports").unlink()
            restart_nodes(cluster, *catalog_nodes)
        restart_nodes(cluster, *stores)

        def is_refusing() -> bool:
            assert [count_foundings(cluster, store) for store in stores] == [1] * 3
            return "missing=[]; the region has held data" in (get_unreadiness(cluster, stores[0]) or "")

        wait_until(is_refusing, "every node has answered the founder")
        cluster.kill_nodes(*stores)
        for store in stores:
            shutil.rmtree(cluster.get_node(store).data_dir)
            shutil.move(tmp_path / store, cluster.get_node(store).data_dir)
        restart_nodes(cluster, *stores)
        wait_until_serving(cluster)
        check_entries(database, acknowledged)
