"""A store that can open connections, but accepts none at its address, is not ready and leads no shard."""

import contextlib
import resource
import socket
import subprocess
import time

import pytest

from harness import BINARY_PATH, REGIONS, assert_promise, poll_until, run_cluster, wait_until
from journal_writers import check_entries, write_entry
from node_status import get_unreadiness
from region_helpers import REGION, create_databases, run_region
from scenarios.node_addresses import find_free_address, get_config_path

# Exceeds the time after which a recovered store gets its leaders back.
LEADER_RETURN_DELAY_S = 6


def test_store_without_inbound_connections_gets_no_leader() -> None:
    with run_region() as cluster, contextlib.ExitStack() as cleanup:
        store, databases = cluster.list_nodes("store")[0], create_databases(cluster)
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(store.name)
        arguments = ["--config", str(get_config_path(cluster, store)), "--listen", find_free_address()]
        process = cleanup.enter_context(subprocess.Popen([str(BINARY_PATH), "store", *arguments]))
        cleanup.callback(process.kill)

        def is_reported_unreachable() -> bool:
            reason = get_unreadiness(cluster, store.name)
            assert reason is not None, f"{store.name} is ready"
            return f"no other node has been able to connect to {store.address}" in reason

        wait_until(is_reported_unreachable, "the store reports that it is unreachable")
        time.sleep(LEADER_RETURN_DELAY_S)
        shards = databases[0].client.admin.command("describeRegion", REGION)["shards"]
        assert store.name not in [shard["leader"] for shard in shards]
        for database in databases:
            check_entries(database, [write_entry(database)])


def test_store_without_descriptors_hands_over_its_leaders() -> None:
    with run_region() as cluster:
        store, admin = cluster.list_nodes("store")[0], cluster.connect_client().admin

        def is_leader() -> bool:
            return store.name in [shard.get("leader") for shard in admin.command("describeRegion", REGION)["shards"]]

        cluster.wait_for_replicas(REGION)
        wait_until(is_leader, "the store leads a shard")
        resource.prlimit(store.pid, resource.RLIMIT_NOFILE, (3, 3))
        host, port = store.address.rsplit(":", 1)
        with socket.create_connection((host, int(port))):
            wait_until(lambda: not is_leader(), "the store has handed over its leaders", timeout_s=30)


def test_store_that_fronts_cannot_reach_hands_over_its_leaders() -> None:
    with run_region() as cluster:
        store, databases = cluster.list_nodes("store")[0], create_databases(cluster)
        cluster.wait_for_replicas(REGION)
        (front,) = cluster.list_nodes("front")
        cluster.kill_nodes(front.name)
        override = f"--set=peer_addresses.{store.name}={find_free_address()}"
        process = cluster.start_process("front", "--config", get_config_path(cluster, front), override)

        def is_reported_unreachable() -> bool:
            return f"none reaches {store.address}" in (get_unreadiness(cluster, store.name) or "")

        wait_until(is_reported_unreachable, "the store reports that no front reaches it", timeout_s=20)
        for database in databases:
            check_entries(database, [write_entry(database)])
        process.kill()
        process.wait()
        cluster.restart_node(front.name)
        wait_until(lambda: get_unreadiness(cluster, store.name) is None, "the store is ready again")


@pytest.mark.slow
def test_store_that_one_front_cannot_reach_hands_over_its_leaders() -> None:
    """The store stays ready, and its leaders return once that front has exited."""
    with run_cluster([REGION], ["--fronts", 2]) as cluster:
        store, databases = cluster.list_nodes("store")[0], create_databases(cluster)
        cluster.wait_for_replicas(REGION)
        front, admin = cluster.list_nodes("front")[0], cluster.connect_client(front_index=1).admin

        def is_leader() -> bool:
            return store.name in [shard.get("leader") for shard in admin.command("describeRegion", REGION)["shards"]]

        wait_until(is_leader, "the store leads a shard")
        cluster.kill_nodes(front.name)
        override = f"--set=peer_addresses.{store.name}={find_free_address()}"
        process = cluster.start_process("front", "--config", get_config_path(cluster, front), override)
        wait_until(lambda: not is_leader(), "the store has handed over its leaders", timeout_s=30)
        client = cluster.connect_client(front_index=0)
        for database in databases:
            check_entries(client[database.name], [write_entry(client[database.name])])
        assert get_unreadiness(cluster, store.name) is None
        client.close()
        process.kill()
        wait_until(is_leader, "the store leads a shard again", timeout_s=30)


@pytest.mark.slow
@pytest.mark.known_issue("A store that only other regions cannot reach keeps its leaders")
def test_store_that_another_region_cannot_reach_hands_over_its_leaders() -> None:
    with run_cluster(REGIONS[:2], ["--fronts", 1]) as cluster:
        store, admin = cluster.list_nodes("store", REGION)[0], cluster.connect_client(REGION).admin
        (front,) = cluster.list_nodes("front", REGIONS[1])

        def is_leader() -> bool:
            return store.name in [shard.get("leader") for shard in admin.command("describeRegion", REGION)["shards"]]

        cluster.wait_for_replicas(REGION)
        wait_until(is_leader, "the store leads a shard")
        cluster.kill_nodes(front.name)
        override = f"--set=peer_addresses.{store.name}={find_free_address()}"
        cluster.start_process("front", "--config", get_config_path(cluster, front), override)
        assert_promise(poll_until(lambda: not is_leader(), 15), f"{front.name} cannot reach the leader {store.name}")
