"""Checks changes to a cluster's addresses, threads, store names and catalog disks."""

import shutil
import signal
import time
from pathlib import Path

import pytest

from bootstrap import find_config_path, run_init
from control import find_catalog_leader
from faults.network import ProxiedNetwork
from harness import PASSWORD, REGIONS, Cluster, assert_promise, poll_until, require_condition, run_hearthdb, wait_until
from markers import with_trigger
from node_status import get_unreadiness, wait_until_serving
from outcomes import capture_outcome, capture_status, is_rejection
from region_helpers import wait_until_ready
from scenarios.administration import assign_new_addresses, insert_document
from scenarios.catalog_nodes import ADDED_REGIONS, SHORT_RTT
from scenarios.operations import create_databases, create_deployment, require_success
from scenarios.two_regions import FIRST_STORE, SECOND_STORE, create_two_regions, start_second_store

pytestmark = [pytest.mark.slow, with_trigger]

LEADER_BALANCING_S = 5
# Longer than the delay after which a store has written its cached map.
MAP_WRITE_S = 5
# The logs release their entries after 70% of this.
ERASURE_DEADLINE_S = 4


def test_running_front_after_all_addresses_change(small_cluster: Cluster, is_triggered: bool) -> None:
    """A running front serves after all other nodes have restarted at the new addresses in its configuration file.

    Control: the front restarts too.
    """
    deployment = create_deployment(small_cluster)
    client = deployment.create_client()
    create_databases(client, ["user_a"])
    nodes = deployment.list_nodes("catalog") + deployment.list_nodes("store")
    restarted_nodes = nodes if is_triggered else nodes + deployment.list_nodes("front")
    deployment.stop_nodes(restarted_nodes)
    assign_new_addresses(deployment, nodes)
    deployment.start_nodes(restarted_nodes)
    require_condition(all(deployment.wait_until_ready(name, 60) for name in nodes), "the moved nodes are ready")
    is_serving = poll_until(lambda: capture_status(client.user_a.entries.find_one) == "ok", 30)
    assert_promise(is_serving, f"a read gives {capture_status(client.user_a.entries.find_one)}")


def test_former_thread_count_right_after_growth(small_cluster: Cluster, is_triggered: bool) -> None:
    """A store that restarts with fewer threads than its region uses runs as many as its shards need.

    It stops before it has stored the map with the new shards. Control: it stops `MAP_WRITE_S` after the growth.
    """
    deployment = create_deployment(small_cluster)
    admin, stores = deployment.create_client().admin, deployment.list_nodes("store")

    map_path = deployment.directory / stores[-1] / "worker-0" / "cluster-view"

    def count_shards() -> int:
        status = capture_outcome(admin.command, "describeRegion", REGIONS[0])
        return len(status["shards"]) if isinstance(status, dict) else 0

    def restart_store(name: str, thread_count: int, cached_map: bytes | None = None) -> None:
        deployment.stop_nodes([name])
        if cached_map:
            map_path.write_bytes(cached_map)
        arguments = deployment.arguments[name]
        arguments[arguments.index("--threads") + 1] = thread_count
        deployment.start_node(name)

    shard_count = wait_until(count_shards, "the region lists its shards")
    wait_until(map_path.exists, "the store has cached its map")
    previous_map = map_path.read_bytes()
    for name in stores:
        require_condition(deployment.wait_until_healthy(), f"the region is healthy before the restart of {name}")
        restart_store(name, 2)
    wait_until(lambda: count_shards() > shard_count, "the new threads have shards", interval_s=0.001)
    time.sleep(0 if is_triggered else MAP_WRITE_S)
    restart_store(stores[-1], 1, previous_map if is_triggered else None)
    process = deployment.processes[stores[-1]]
    poll_until(process.poll, 10)
    assert_promise(process.poll() is None, f"exit_code={process.poll()}: {deployment.read_log(stores[-1])[-1][:300]}")
    assert deployment.wait_until_ready(stores[-1], 60) and deployment.wait_until_healthy()


@pytest.mark.known_issue(
    "Stores of one name join two regions, of which the later needs its own", is_deterministic=False
)
def test_equal_store_names_in_small_regions(small_cluster: Cluster, is_triggered: bool) -> None:
    """Both regions become healthy after each has added a store during a pause of the catalog.

    Control: the stores have different names.
    """
    deployment, names = create_two_regions(small_cluster)
    clients = {region: deployment.create_client(region) for region in REGIONS[:2]}
    catalog_processes = [deployment.processes[name] for name in deployment.list_nodes("catalog")]
    for process in catalog_processes:
        process.send_signal(signal.SIGSTOP)
    start_second_store(deployment, FIRST_STORE)
    require_condition(deployment.wait_until_ready(SECOND_STORE), "the second region has four stores")
    require_success(deployment, "decommission-store", deployment.initial_members[REGIONS[1]][0], "--region", REGIONS[1])
    deployment.start_node(deployment.define_joining_store(REGIONS[0], FIRST_STORE if is_triggered else "store-4"))
    time.sleep(3)
    for process in catalog_processes:
        process.send_signal(signal.SIGCONT)
    time.sleep(10)
    is_healthy = deployment.wait_until_healthy(30)
    statuses = [insert_document(client, name) for client in clients.values() for name in names]
    failures = [status for status in statuses if status != "ok"]
    assert_promise(is_healthy and not failures, f"{is_healthy=}, and {len(failures)} inserts failed: {failures[:1]}")


@pytest.mark.known_issue("The catalog's leader reaches a majority only with a region that has no quorum")
@pytest.mark.cluster_settings(region_count=3, arguments=SHORT_RTT)
def test_catalog_leader_beside_a_region_without_quorum(small_cluster: Cluster, is_triggered: bool) -> None:
    """Four working regions of five acknowledge dropUser, although the catalog's leader reaches only two of them.

    Control: the fifth region, which the leader also reaches, has lost all its stores instead of two.
    """
    for region in ADDED_REGIONS:
        small_cluster.run_cli("cluster", "add-region", region)
    network, failed_region = ProxiedNetwork(small_cluster), ADDED_REGIONS[0]
    small_cluster.client.admin.command("createUser", "ada", pwd=PASSWORD, roles=[])
    time.sleep(LEADER_BALANCING_S)
    leader_region = network.get_region(find_catalog_leader(small_cluster))
    neighbor_region = next(region for region in REGIONS if region != leader_region)
    stores = [node.name for node in small_cluster.list_nodes("store", failed_region)]
    for name in stores[:2] if is_triggered else stores:
        network.processes[name].kill()

    def is_link_cut(sender: str, receiver: str) -> bool:
        regions = {network.get_region(sender), network.get_region(receiver)}
        return leader_region in regions and not regions <= {leader_region, neighbor_region, failed_region}

    admin = small_cluster.connect_client(neighbor_region, socketTimeoutMS=5000).admin
    network.is_cut = is_link_cut
    statuses = []

    def drop_user() -> bool:
        statuses.append(capture_status(admin.command, "dropUser", "ada"))
        return statuses[-1] == "ok" or is_rejection(statuses[-1], "not found")

    assert_promise(poll_until(drop_user, 40), f"dropUser gives {statuses[-1]}")


@pytest.mark.cluster_settings(arguments=(f"--set=storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}",))
def test_old_catalog_disk_with_a_truncated_restart(small_cluster: Cluster, is_triggered: bool, tmp_path: Path) -> None:
    """A catalog node on its disk from before `init --catalog` exits, and does not replace the state of the other two.

    Control: that disk's last restart precedes its commands, so the current nodes' commits follow it.
    """
    cluster, nodes = small_cluster, small_cluster.list_nodes("catalog")
    names = [node.name for node in nodes]

    def restart_catalog() -> None:
        for _ in range(3):
            cluster.kill_nodes(*names)
            cluster.restart_nodes(*names)
            for name in names:
                wait_until_ready(cluster, name)
        wait_until_serving(cluster)

    def run_commands() -> None:
        create_databases(cluster.client, [f"user_{index}" for index in range(200)])

    for run_step in (run_commands, restart_catalog) if is_triggered else (restart_catalog, run_commands):
        run_step()
    cluster.client.user_0.command("dropDatabase")
    time.sleep(3 * ERASURE_DEADLINE_S)
    cluster.kill_nodes(*names)
    for node in nodes:
        shutil.move(node.data_dir, tmp_path / node.name)
    cluster.restart_nodes(*names)
    run_init(find_config_path(cluster.directory), "--catalog")
    wait_until_serving(cluster)
    create_databases(cluster.client, [f"later_{index}" for index in range(50)])
    time.sleep(ERASURE_DEADLINE_S)

    cluster.kill_nodes(*names)
    shutil.rmtree(nodes[-1].data_dir)
    shutil.move(tmp_path / names[-1], nodes[-1].data_dir)
    for name in [names[-1], *names[:-1]]:
        run_hearthdb("cluster", "restart", name, "--dir", cluster.directory, check=False)

    def list_exited_nodes() -> list[str]:
        return [name for name in names if cluster.get_node(name).state != "running"]

    poll_until(lambda: list_exited_nodes() or all(get_unreadiness(cluster, name) is None for name in names), 30)
    exited_nodes = list_exited_nodes()
    assert_promise(exited_nodes == names[-1:], f"the node with the old disk must exit, but {exited_nodes=}")
