"""Checks control commands and the recovery of the catalog."""

import contextlib
import os
import shutil
import signal
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo import MongoClient

from faults.deployment import start_deployment
from faults.harness import (
    REGIONS,
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)

SHORT_RTT = ("--rtt-ms", "10-20")
NINE_STORES = (*SHORT_RTT, "--stores", "9", "--set", "placement.replica_count=3")


def relay_bytes(source: socket.socket, target: socket.socket, delay_data: Callable[[bytes], object]) -> None:
    """Call `delay_data` before each write to `target`. The end of the connection is not relayed."""
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            delay_data(data)
            target.sendall(data)


def start_proxy(cluster: Cluster, delay_request: Callable[[bytes], object]) -> str:
    """Return the connection string of a proxy to the first region's front."""
    user_info, _, location = cluster.get_uri().rpartition("@")
    host, _, port = location.partition("/")[0].rpartition(":")
    listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", cluster.options.base_port + 49)))
    cluster.cleanup.callback(listener.shutdown, socket.SHUT_RDWR)

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                downstream = cluster.cleanup.enter_context(listener.accept()[0])
                upstream = cluster.cleanup.enter_context(socket.create_connection((host, int(port))))
                for arguments in [(downstream, upstream, delay_request), (upstream, downstream, len)]:
                    threading.Thread(target=relay_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"{user_info}@127.0.0.1:{listener.getsockname()[1]}/"


def run_move_on_slow_link(cluster: Cluster, round_trip_s: float) -> Verdict:
    uri = start_proxy(cluster, lambda _: time.sleep(round_trip_s))
    slow_client: MongoClient = cluster.cleanup.enter_context(MongoClient(uri))
    slow_client.admin.command("ping")
    cluster.create_database()
    with ThreadPoolExecutor(1) as executor:
        move = executor.submit(capture_status, slow_client.admin.command, "moveDatabase", "user_a", toRegion="eu-west")
        while not move.done():
            capture_status(cluster.create_database)
            time.sleep(0.2)
    return move.result() == "ok", f"moveDatabase: {move.result()}"


@pytest.mark.slow
@pytest.mark.known_issue("A slow client's control command is refused while another client repeats commands on its name")
@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_move_on_slow_link(cluster: Cluster) -> Verdict:
    """A client with a round trip of 900 ms moves a database for which another client repeats createDatabase."""
    return run_move_on_slow_link(cluster, round_trip_s=0.9)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_move_on_slow_link_control(cluster: Cluster) -> Verdict:
    """The same with a round trip of 50 ms."""
    return run_move_on_slow_link(cluster, round_trip_s=0.05)


def run_catalog_address_changes(cluster: Cluster, restarts_front: bool) -> Verdict:
    cluster.kill_nodes()
    with start_deployment(cluster.options.binary, cluster.options.base_port + 300) as deployment:
        for name in deployment.list_nodes("catalog"):
            deployment.stop_nodes([name], signal.SIGTERM)
            deployment.ports[name] += 30
            deployment.write_configuration()
            deployment.start_node(name)
            require_condition(deployment.wait_until_ready(name), f"{name} is ready at its new address")
            time.sleep(3)
        if restarts_front:
            deployment.stop_nodes(["us-east-front-0"])
            deployment.start_node("us-east-front-0")
        admin = deployment.create_client(timeoutMS=5000).admin
        command = {"createDatabase": "user_a", "region": "us-east"}
        is_served = wait_until(lambda: capture_status(admin.command, command) == "ok", 30)
        return is_served, f"createDatabase: {capture_status(admin.command, command)}"


@pytest.mark.slow
@define_case()
def check_catalog_address_changes(cluster: Cluster) -> Verdict:
    """A running front reaches the catalog after its nodes have moved to new addresses one at a time."""
    return run_catalog_address_changes(cluster, restarts_front=False)


@pytest.mark.slow
@define_case()
def check_catalog_address_changes_control(cluster: Cluster) -> Verdict:
    """The same for a front that restarts with the new addresses."""
    return run_catalog_address_changes(cluster, restarts_front=True)


def run_commands_during_catalog_restarts(cluster: Cluster, restarts_catalog: bool) -> Verdict:
    clients, stop_event = [cluster.create_client(region) for region in REGIONS[:2]], threading.Event()

    def repeat_creation(name: str) -> Counter[str]:
        counts: Counter[str] = Counter()
        while not stop_event.is_set():
            for client in clients:
                counts[str(capture_status(client.admin.command, "createDatabase", name, region="us-east"))] += 1
        return counts

    with ThreadPoolExecutor(20) as executor:
        results = executor.map(repeat_creation, [f"user_{index}" for index in range(20)])
        try:
            for region in REGIONS:
                time.sleep(3)
                if restarts_catalog:
                    cluster.run_cli("cluster", "restart", f"{region}-catalog-0")
        finally:
            stop_event.set()
    counts = sum(results, Counter[str]())
    return not any(status.startswith("error 391") for status in counts), str(dict(counts))


@pytest.mark.slow
@define_case(region_count=3)
def check_commands_during_catalog_restarts(cluster: Cluster) -> Verdict:
    """Two clients that repeat createDatabase in turn get no error 391 during a rolling restart of the catalog."""
    return run_commands_during_catalog_restarts(cluster, restarts_catalog=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_commands_during_catalog_restarts_control(cluster: Cluster) -> Verdict:
    """The same without the restarts."""
    return run_commands_during_catalog_restarts(cluster, restarts_catalog=False)


def override_catalog(cluster: Cluster) -> None:
    lost_names = set(list_catalog_names(cluster)) - {"us-east-catalog-0"}
    cluster.kill_nodes(*lost_names)
    cluster.run_cli("cluster", "restart", "us-east-catalog-0", "--lost-nodes", ",".join(lost_names))
    is_serving = wait_until(lambda: capture_status(cluster.create_database, "probe") == "ok", 30)
    require_condition(is_serving, "the catalog serves")


def list_shard_stores(cluster: Cluster) -> dict[str, set[str]]:
    shards = cluster.client.admin.command("describeRegion", "eu-west")["shards"]
    return {shard["id"]: {replica["node"] for replica in shard["replicas"]} for shard in shards}


def run_override_beside_lost_shard(cluster: Cluster, is_catalog_lost: bool) -> Verdict:
    def is_balanced() -> bool:
        stores = list_shard_stores(cluster).values()
        return all(len(names) == 3 for names in stores) and len(set().union(*stores)) == 9

    require_condition(wait_until(is_balanced, 60), "all 9 stores have replicas, and each shard has 3")
    names = [f"user_{index}" for index in range(20)]
    for name in names:
        cluster.create_database(name, "eu-west").entries.insert_one({})
    shard_stores = list_shard_stores(cluster)
    database_stores = {
        name: shard_stores[cluster.client.admin.command("describeDatabase", name)["shard"]] for name in names
    }
    # The first two shards are the region's placement shard and its directory.
    system_stores = list(shard_stores.values())[:2]
    # One data shard loses every replica, and the shard of `name` all but `survivor`. No system shard needs another one.
    candidates = [
        (name, survivor, lost_names)
        for name, stores in database_stores.items()
        for unrecoverable_stores in database_stores.values()
        for survivor in sorted(stores - unrecoverable_stores)
        for lost_names in [unrecoverable_stores | (stores - {survivor})]
        if all(survivor in other or len(other - lost_names) >= 2 for other in system_stores)
    ]
    require_condition(candidates, f"a data shard can be lost without a system shard, but shard_stores={shard_stores}")
    name, survivor, lost_names = candidates[0]
    time.sleep(1)
    cluster.kill_nodes(*lost_names)
    if is_catalog_lost:
        override_catalog(cluster)
    cluster.run_cli("cluster", "restart", survivor, "--lost-nodes", ",".join(lost_names))
    entries = cluster.client[name].entries
    is_served = wait_until(lambda: isinstance(capture_outcome(entries.find_one, max_time_ms=3000), dict), 40)
    return is_served, f"find on a shard with a survivor: {capture_status(entries.find_one, max_time_ms=3000)}"


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=NINE_STORES)
def check_override_beside_lost_shard(cluster: Cluster) -> Verdict:
    """After overrides of the catalog and a region, a shard without a survivor does not keep the others from serving."""
    return run_override_beside_lost_shard(cluster, is_catalog_lost=True)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=NINE_STORES)
def check_override_beside_lost_shard_control(cluster: Cluster) -> Verdict:
    """The same without an override of the catalog."""
    return run_override_beside_lost_shard(cluster, is_catalog_lost=False)


def list_catalog_names(cluster: Cluster) -> list[str]:
    return [node["name"] for node in cluster.list_nodes() if node["role"] == "catalog"]


def restart_nodes(cluster: Cluster, names: list[str]) -> None:
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(lambda name: cluster.run_cli("cluster", "restart", name), names))


def copy_catalog_disks(cluster: Cluster) -> None:
    time.sleep(1)
    for name in list_catalog_names(cluster):
        pid = cluster.get_node(name)["pid"]
        os.kill(pid, signal.SIGSTOP)
        shutil.copytree(cluster.directory / name, cluster.temporary_directory / name)
        os.kill(pid, signal.SIGCONT)


def replace_catalog_disks(cluster: Cluster, has_old_disks: bool) -> None:
    for name in list_catalog_names(cluster):
        shutil.rmtree(cluster.directory / name)
        if has_old_disks:
            shutil.copytree(cluster.temporary_directory / name, cluster.directory / name)


def run_move_back(cluster: Cluster, has_old_disks: bool) -> Verdict:
    database, admin = cluster.create_database(), cluster.client.admin
    database.entries.insert_one({})
    copy_catalog_disks(cluster)
    target_pids = [cluster.get_node(f"eu-west-store-{index}")["pid"] for index in range(3)]
    # The pause only ensures that the source decides the move after the catalog has stopped.
    for pid in target_pids:
        os.kill(pid, signal.SIGSTOP)
    admin.command("moveDatabase", "user_a", toRegion="eu-west", wait=False)
    time.sleep(0.6)
    cluster.kill_nodes(*list_catalog_names(cluster))
    for pid in target_pids:
        os.kill(pid, signal.SIGCONT)
    is_decided = wait_until(lambda: "homeRegion" in database.command("find", "entries"), 10)
    require_condition(is_decided, "the move is decided")
    replace_catalog_disks(cluster, has_old_disks)
    restart_nodes(cluster, list_catalog_names(cluster))
    if not has_old_disks:
        cluster.start_init("--catalog")
    require_condition(wait_until(lambda: capture_status(admin.command, "listMoves") == "ok", 30), "the catalog serves")
    status = capture_status(admin.command, "moveDatabase", "user_a", toRegion="us-east")
    time.sleep(15)
    home = database.command("find", "entries").get("homeRegion", "us-east")
    return status != "ok" or home == "us-east", f"moveDatabase to us-east: {status}; 15 s later the home is {home}"


@pytest.mark.slow
@define_case(region_count=2)
def check_move_back_with_old_catalog_disks(cluster: Cluster) -> Verdict:
    """A catalog on old disks that lack a decided move acknowledges the move back only if it takes place."""
    return run_move_back(cluster, has_old_disks=True)


@pytest.mark.slow
@define_case(region_count=2)
def check_move_back_with_old_catalog_disks_control(cluster: Cluster) -> Verdict:
    """The same for a catalog on empty disks."""
    return run_move_back(cluster, has_old_disks=False)


def run_move_lost_with_catalog_disks(cluster: Cluster, has_old_disks: bool) -> Verdict:
    catalog_names, lost_names = list_catalog_names(cluster), ["us-east-store-0", "us-east-store-1"]
    cluster.create_database().entries.insert_one({"_id": "first"})
    copy_catalog_disks(cluster)
    cluster.kill_nodes("us-east-store-2")
    cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    target_entries = cluster.create_client("eu-west").user_a.entries
    target_entries.insert_one({"_id": "moved"})
    cluster.kill_nodes(*catalog_names, *lost_names)
    replace_catalog_disks(cluster, has_old_disks)
    for index in range(3):
        cluster.run_cli("cluster", "isolate", f"eu-west-store-{index}")
    cluster.run_cli("cluster", "restart", "us-east-store-2", "--lost-nodes", ",".join(lost_names))
    time.sleep(3)
    restart_nodes(cluster, catalog_names)
    if not has_old_disks:
        cluster.start_init("--catalog", "--lost-regions", "eu-west")
    cluster.run_cli("cluster", "restart", "us-east-front-0")
    source_entries = cluster.create_client(timeoutMS=5000).user_a.entries
    capture_status(source_entries.find_one)
    cluster.run_cli("cluster", "heal")
    time.sleep(5)
    collections = [source_entries, target_entries]
    for entries in collections:
        is_serving = wait_until(lambda entries=entries: capture_status(entries.find_one) == "ok", 40)
        require_condition(is_serving, "both fronts serve the database")
    source_entries.insert_one({"_id": "us-east"})
    target_entries.insert_one({"_id": "eu-west"})
    ids = [sorted(entries.distinct("_id")) for entries in collections]
    return ids == [["eu-west", "first", "moved", "us-east"]] * 2, f"the fronts of us-east and eu-west read {ids}"


@pytest.mark.slow
@define_case(region_count=2)
def check_move_lost_with_old_catalog_disks(cluster: Cluster) -> Verdict:
    """A database keeps one home if a catalog on old disks and an overridden source have lost the same move."""
    return run_move_lost_with_catalog_disks(cluster, has_old_disks=True)


@pytest.mark.slow
@define_case(region_count=2)
def check_move_lost_with_old_catalog_disks_control(cluster: Cluster) -> Verdict:
    """The same for a catalog on empty disks."""
    return run_move_lost_with_catalog_disks(cluster, has_old_disks=False)


def run_request_across_rebuild(cluster: Cluster, send_request: Callable[[MongoClient], object]) -> Verdict:
    old_entries = cluster.create_database("user_a").entries
    old_entries.insert_one({})
    first_front, second_front = (cluster.get_node(f"{region}-front-0") for region in REGIONS[:2])
    user_info = cluster.get_uri().rpartition("@")[0]
    old_client: MongoClient = cluster.cleanup.enter_context(
        MongoClient(f"{user_info}@{first_front['address']}", retryWrites=False, timeoutMS=20_000)
    )
    old_client.user_a.entries.find_one()
    names = [node["name"] for node in cluster.list_nodes() if node["name"] != first_front["name"]]
    cluster.kill_nodes(*names)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(capture_status, send_request, old_client)
        time.sleep(0.3)
        os.kill(first_front["pid"], signal.SIGSTOP)
        for name in names:
            shutil.rmtree(cluster.directory / name, ignore_errors=True)
        restart_nodes(cluster, names)
        cluster.start_init()
        new_client: MongoClient = cluster.cleanup.enter_context(MongoClient(f"{user_info}@{second_front['address']}"))
        command = {"createDatabase": "user_b", "region": "us-east"}
        is_serving = wait_until(lambda: capture_status(new_client.admin.command, command) == "ok", 30)
        require_condition(is_serving, "the new cluster serves")
        new_client.user_b.entries.insert_many([{} for _ in range(10)])
        os.kill(first_front["pid"], signal.SIGCONT)
        time.sleep(4)
    document_count = new_client.user_b.entries.count_documents({})
    return document_count == 10, f"the new cluster's user_b has {document_count} of 10 documents"


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_request_across_rebuild(cluster: Cluster) -> Verdict:
    """A delete for user_a that waits in a paused front spares user_b of a cluster rebuilt under the same id."""
    return run_request_across_rebuild(cluster, lambda client: client.user_a.entries.delete_many({}))


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_request_across_rebuild_control(cluster: Cluster) -> Verdict:
    """The same without the delete."""
    return run_request_across_rebuild(cluster, lambda _: None)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_drop_across_rebuild(cluster: Cluster) -> Verdict:
    """A dropDatabase that waits in a paused front spares that name's database in a rebuilt cluster."""
    return run_request_across_rebuild(cluster, lambda client: client.drop_database("user_b"))


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_drop_across_rebuild_control(cluster: Cluster) -> Verdict:
    """The same for a waiting listDatabases."""
    return run_request_across_rebuild(cluster, lambda client: client.list_database_names())
