# mypy: disable-error-code="misc"
"""Checks control commands and the recovery of the catalog."""

import os
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo import MongoClient

from bootstrap import start_cluster_init
from faults.deployment import start_deployment
from harness import REGIONS, Client, Cluster, assert_promise, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.catalog_nodes import SHORT_RTT, list_catalog_names, start_proxy, stop_catalog_during_move

NINE_STORES = (*SHORT_RTT, "--stores", "9", "--set", "placement.replica_count=3")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
@pytest.mark.parametrize(
    "round_trip_s",
    [
        pytest.param(0.9, id="trigger"),
        pytest.param(0.05, id="control"),
        pytest.param(
            2,
            id="very_slow",
            marks=pytest.mark.known_issue("A very slow client cannot change a name on which another repeats commands"),
        ),
    ],
)
def test_move_on_slow_link(small_cluster: Cluster, round_trip_s: float) -> None:
    """A client with a round trip of 900 ms moves a database for which another client repeats createDatabase.

    Control: the same with a round trip of 50 ms.
    """
    uri = start_proxy(small_cluster, lambda _: time.sleep(round_trip_s))
    slow_client: Client = small_cluster.cleanup.enter_context(MongoClient(uri))
    slow_client.admin.command("ping")
    small_cluster.create_named_database()
    with ThreadPoolExecutor(1) as executor:
        move = executor.submit(capture_status, slow_client.admin.command, "moveDatabase", "user_a", toRegion="eu-west")
        while not move.done():
            capture_status(small_cluster.create_named_database)
            time.sleep(0.2)
    assert_promise(move.result() == "ok", f"moveDatabase: {move.result()}")


@pytest.mark.slow
@pytest.mark.parametrize("restarts_front", [False, True], ids=["trigger", "control"])
def test_catalog_address_changes(small_cluster: Cluster, restarts_front: bool) -> None:
    """A running front reaches the catalog after its nodes have moved to new addresses one at a time.

    Control: the same for a front that restarts with the new addresses.
    """
    small_cluster.kill_running_nodes()
    with start_deployment(small_cluster.binary, small_cluster.base_port + 300) as deployment:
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
        is_served = poll_until(lambda: capture_status(admin.command, command) == "ok", 30)
        description = f"createDatabase: {capture_status(admin.command, command)}"
        assert is_served, description


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("restarts_catalog", [True, False], ids=["trigger", "control"])
def test_commands_during_catalog_restarts(small_cluster: Cluster, restarts_catalog: bool) -> None:
    """Two clients that repeat createDatabase in turn get no error 391 during a rolling restart of the catalog.

    Control: the same without the restarts.
    """
    clients, stop_event = [small_cluster.connect_client(region) for region in REGIONS[:2]], threading.Event()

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
                    small_cluster.run_cli("cluster", "restart", f"{region}-catalog-0")
        finally:
            stop_event.set()
    counts = sum(results, Counter[str]())
    assert not any(status.startswith("error 391") for status in counts), str(dict(counts))


def override_catalog(cluster: Cluster) -> None:
    lost_names = set(list_catalog_names(cluster)) - {"us-east-catalog-0"}
    cluster.kill_running_nodes(*lost_names)
    cluster.run_cli("cluster", "restart", "us-east-catalog-0", "--lost-nodes", ",".join(lost_names))
    is_serving = poll_until(lambda: capture_status(cluster.create_named_database, "probe") == "ok", 30)
    require_condition(is_serving, "the catalog serves")


def list_shard_stores(cluster: Cluster) -> dict[str, set[str]]:
    shards = cluster.client.admin.command("describeRegion", "eu-west")["shards"]
    return {shard["id"]: {replica["node"] for replica in shard["replicas"]} for shard in shards}


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=NINE_STORES)
@pytest.mark.parametrize("is_catalog_lost", [True, False], ids=["trigger", "control"])
def test_override_beside_lost_shard(small_cluster: Cluster, is_catalog_lost: bool) -> None:
    """After overrides of the catalog and a region, a shard without a survivor does not keep the others from serving.

    Control: the same without an override of the catalog.
    """

    def is_balanced() -> bool:
        stores = list_shard_stores(small_cluster).values()
        return all(len(names) == 3 for names in stores) and len(set().union(*stores)) == 9

    require_condition(poll_until(is_balanced, 60), "all 9 stores have replicas, and each shard has 3")
    names = [f"user_{index}" for index in range(20)]
    for name in names:
        small_cluster.create_named_database(name, "eu-west").entries.insert_one({})
    shard_stores = list_shard_stores(small_cluster)
    database_stores = {
        name: shard_stores[small_cluster.client.admin.command("describeDatabase", name)["shard"]] for name in names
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
    small_cluster.kill_running_nodes(*lost_names)
    if is_catalog_lost:
        override_catalog(small_cluster)
    small_cluster.run_cli("cluster", "restart", survivor, "--lost-nodes", ",".join(lost_names))
    entries = small_cluster.client[name].entries
    is_served = poll_until(lambda: isinstance(capture_outcome(entries.find_one, max_time_ms=3000), dict), 40)
    description = f"find on a shard with a survivor: {capture_status(entries.find_one, max_time_ms=3000)}"
    assert is_served, description


def copy_catalog_disks(cluster: Cluster) -> None:
    time.sleep(1)
    for name in list_catalog_names(cluster):
        pid = cluster.get_node(name).pid
        os.kill(pid, signal.SIGSTOP)
        shutil.copytree(cluster.directory / name, cluster.temporary_directory / name)
        os.kill(pid, signal.SIGCONT)


def replace_catalog_disks(cluster: Cluster, has_old_disks: bool) -> None:
    for name in list_catalog_names(cluster):
        shutil.rmtree(cluster.directory / name)
        if has_old_disks:
            shutil.copytree(cluster.temporary_directory / name, cluster.directory / name)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("has_old_disks", [True, False], ids=["trigger", "control"])
def test_move_back_with_old_catalog_disks(small_cluster: Cluster, has_old_disks: bool) -> None:
    """A catalog on old disks that lack a decided move acknowledges the move back only if it takes place.

    Control: the same for a catalog on empty disks.
    """
    small_cluster.create_named_database("probe", "eu-west")
    database, admin = small_cluster.create_named_database(), small_cluster.client.admin
    database.entries.insert_one({})
    copy_catalog_disks(small_cluster)
    stop_catalog_during_move(small_cluster, "us-east", "eu-west")
    is_decided = poll_until(lambda: "homeRegion" in database.command("find", "entries"), 10)
    require_condition(is_decided, "the move is decided")
    replace_catalog_disks(small_cluster, has_old_disks)
    small_cluster.restart_nodes(*list_catalog_names(small_cluster))
    if not has_old_disks:
        start_cluster_init(small_cluster, "--catalog")
    require_condition(poll_until(lambda: capture_status(admin.command, "listMoves") == "ok", 30), "the catalog serves")
    status = capture_status(admin.command, "moveDatabase", "user_a", toRegion="us-east")
    time.sleep(15)
    home = database.command("find", "entries").get("homeRegion", "us-east")
    assert status != "ok" or home == "us-east", f"moveDatabase to us-east: {status}; 15 s later the home is {home}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("has_old_disks", [True, False], ids=["trigger", "control"])
def test_move_lost_with_old_catalog_disks(small_cluster: Cluster, has_old_disks: bool) -> None:
    """A database keeps one home if a catalog on old disks and an overridden source have lost the same move.

    Control: the same for a catalog on empty disks.
    """
    catalog_names, lost_names = list_catalog_names(small_cluster), ["us-east-store-0", "us-east-store-1"]
    small_cluster.create_named_database().entries.insert_one({"_id": "first"})
    copy_catalog_disks(small_cluster)
    small_cluster.kill_running_nodes("us-east-store-2")
    small_cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    target_entries = small_cluster.connect_client("eu-west").user_a.entries
    target_entries.insert_one({"_id": "moved"})
    small_cluster.kill_running_nodes(*catalog_names, *lost_names)
    replace_catalog_disks(small_cluster, has_old_disks)
    for index in range(3):
        small_cluster.run_cli("cluster", "isolate", f"eu-west-store-{index}")
    small_cluster.run_cli("cluster", "restart", "us-east-store-2", "--lost-nodes", ",".join(lost_names))
    time.sleep(3)
    small_cluster.restart_nodes(*catalog_names)
    if not has_old_disks:
        start_cluster_init(small_cluster, "--catalog", "--lost-regions", "eu-west")
    small_cluster.run_cli("cluster", "restart", "us-east-front-0")
    source_entries = small_cluster.connect_client(timeoutMS=5000).user_a.entries
    capture_status(source_entries.find_one)
    small_cluster.run_cli("cluster", "heal")
    time.sleep(5)
    collections = [source_entries, target_entries]
    for entries in collections:
        is_serving = poll_until(lambda entries=entries: capture_status(entries.find_one) == "ok", 40)
        require_condition(is_serving, "both fronts serve the database")
    source_entries.insert_one({"_id": "us-east"})
    target_entries.insert_one({"_id": "eu-west"})
    ids = [sorted(entries.distinct("_id")) for entries in collections]
    assert ids == [["eu-west", "first", "moved", "us-east"]] * 2, f"the fronts of us-east and eu-west read {ids}"


def run_request_across_rebuild(cluster: Cluster, send_request: Callable[[Client], object]) -> None:
    old_entries = cluster.create_named_database("user_a").entries
    old_entries.insert_one({})
    first_front, second_front = (cluster.get_node(f"{region}-front-0") for region in REGIONS[:2])
    user_info = cluster.get_uri().rpartition("@")[0]
    old_client: Client = cluster.cleanup.enter_context(
        MongoClient(f"{user_info}@{first_front.address}", retryWrites=False, timeoutMS=20_000)
    )
    old_client.user_a.entries.find_one()
    names = [node.name for node in cluster.list_nodes() if node.name != first_front.name]
    cluster.kill_running_nodes(*names)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(capture_status, send_request, old_client)
        time.sleep(0.3)
        os.kill(first_front.pid, signal.SIGSTOP)
        for name in names:
            shutil.rmtree(cluster.directory / name, ignore_errors=True)
        cluster.restart_nodes(*names)
        start_cluster_init(cluster)
        new_client: Client = cluster.cleanup.enter_context(MongoClient(f"{user_info}@{second_front.address}"))
        command = {"createDatabase": "user_b", "region": "us-east"}
        is_serving = poll_until(lambda: capture_status(new_client.admin.command, command) == "ok", 30)
        require_condition(is_serving, "the new cluster serves")
        new_client.user_b.entries.insert_many([{} for _ in range(10)])
        os.kill(first_front.pid, signal.SIGCONT)
        time.sleep(4)
    document_count = new_client.user_b.entries.count_documents({})
    assert document_count == 10, f"the new cluster's user_b has {document_count} of 10 documents"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_request_across_rebuild(small_cluster: Cluster) -> None:
    """A delete for user_a that waits in a paused front spares user_b of a cluster rebuilt under the same id."""
    run_request_across_rebuild(small_cluster, lambda client: client.user_a.entries.delete_many({}))


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_request_across_rebuild_control(small_cluster: Cluster) -> None:
    """The same without the delete."""
    run_request_across_rebuild(small_cluster, lambda _: None)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_drop_across_rebuild(small_cluster: Cluster) -> None:
    """A dropDatabase that waits in a paused front spares that name's database in a rebuilt cluster."""
    run_request_across_rebuild(small_cluster, lambda client: client.drop_database("user_b"))


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_drop_across_rebuild_control(small_cluster: Cluster) -> None:
    """The same for a waiting listDatabases."""
    run_request_across_rebuild(small_cluster, lambda client: client.list_database_names())
