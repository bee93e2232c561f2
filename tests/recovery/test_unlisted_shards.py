"""Checks drops, restores and moves of databases whose shard its region no longer lists."""

import os
import shutil
import time
from collections.abc import Callable

import pytest

from bootstrap import start_cluster_init
from documents import count_files_with_marker
from harness import Cluster, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.lost_shards import (
    FOUR_STORES,
    REGION,
    SETTINGS,
    Layout,
    create_databases,
    describe_region,
    list_stores,
    map_replica_nodes,
    replace_lost_stores,
    wait_until_settled,
)

ERASURE_TIMEOUT_S = 40
# Exceeds the 10 s for which the catalog resends one request to a shard.
STEP_EXPIRY_S = 12


def list_nodes_with_marker(cluster: Cluster, marker: bytes) -> list[str]:
    names = [node.name for node in cluster.list_nodes()]
    return [name for name in names if count_files_with_marker(cluster.directory / name, marker)]


def insert_marker(cluster: Cluster, name: str) -> bytes:
    marker = os.urandom(32)
    cluster.client[name].entries.insert_one({"_id": 1, "body": os.urandom(64) + marker + os.urandom(64)})
    require_condition(poll_until(lambda: list_nodes_with_marker(cluster, marker), 5), "a file has the marker")
    return marker


def choose_layout(cluster: Cluster) -> Layout:
    wait_until_settled(cluster)
    nodes, names = map_replica_nodes(cluster), create_databases(cluster)
    pairs = [(store, shard) for store in nodes["1-0"] & nodes["1-1"] for shard in names if store not in nodes[shard]]
    require_condition(pairs, f"a store lacks only a data shard: {nodes}")
    survivor, shard = min(pairs)
    return Layout(survivor, [store for store in list_stores(cluster) if store != survivor], shard, names[shard])


def restart_stores(cluster: Cluster, stores: list[str], shard: str) -> None:
    for store in stores:
        cluster.run_cli("cluster", "restart", store)
    require_condition(poll_until(lambda: shard in map_replica_nodes(cluster), 40), "the region lists the shard again")
    wait_until_settled(cluster)


def evaluate_erasure(cluster: Cluster, marker: bytes) -> tuple[bool, str]:
    is_erased = poll_until(lambda: not list_nodes_with_marker(cluster, marker), ERASURE_TIMEOUT_S, 2)
    return is_erased, f"nodes with the dropped document: {list_nodes_with_marker(cluster, marker)}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=FOUR_STORES)
@pytest.mark.parametrize("drops_before_return", [True, False], ids=["trigger", "control"])
def test_drop_before_lost_shard_returns(small_cluster: Cluster, drops_before_return: bool) -> None:
    """A database that was dropped while its stores were declared lost is erased after they return.

    Control: the database serves after their return, and a later drop erases it.
    """
    layout = choose_layout(small_cluster)
    marker = insert_marker(small_cluster, layout.name)
    replace_lost_stores(small_cluster, layout)
    if drops_before_return:
        status = capture_status(small_cluster.client.drop_database, layout.name)
        require_condition(
            getattr(status, "code", status) in ("ok", 262), f"the drop succeeds or times out, but {status=}"
        )
    time.sleep(STEP_EXPIRY_S)
    restart_stores(small_cluster, layout.lost_stores, layout.shard)
    if not drops_before_return:
        if (ids := capture_outcome(small_cluster.client[layout.name].entries.distinct, "_id")) != [1]:
            pytest.fail(f"after the return, {ids=}")
        small_cluster.client.drop_database(layout.name)
    is_correct, description = evaluate_erasure(small_cluster, marker)
    assert is_correct, description


def create_database_unknown_to_first_store(cluster: Cluster) -> Layout:
    """Stop the first store, add four, and create a database on a new shard that only those hold."""
    survivor, *_ = initial_members = list_stores(cluster)
    wait_until_settled(cluster)
    old_shards = set(map_replica_nodes(cluster))
    cluster.kill_running_nodes(survivor)
    for _ in range(4):
        cluster.run_cli("cluster", "add-store", REGION)
    new_stores = [store for store in list_stores(cluster) if store not in initial_members]
    time.sleep(8)
    cluster.client.admin.command("configureRegion", REGION, minShards=30)
    time.sleep(12)
    nodes, names = map_replica_nodes(cluster), create_databases(cluster)
    shards = [shard for shard in names if shard not in old_shards and nodes[shard] <= set(new_stores)]
    require_condition(shards, "a new shard is on new stores only")
    return Layout(survivor, initial_members[1:], shards[0], names[shards[0]])


def override_without_new_stores(cluster: Cluster, layout: Layout) -> list[str]:
    """Return the added stores, which are down with intact disks, and are not declared lost."""
    new_stores = [store for store in list_stores(cluster) if store not in [layout.survivor, *layout.lost_stores]]
    cluster.kill_running_nodes(*layout.lost_stores, *new_stores)
    cluster.run_cli("cluster", "restart", layout.survivor, "--lost-nodes", ",".join(layout.lost_stores))
    require_condition(poll_until(lambda: describe_region(cluster)["stores"], 40), "the placement shard has a leader")
    for store in layout.lost_stores:
        shutil.rmtree(cluster.directory / store)
        cluster.run_cli("cluster", "restart", store)
    wait_until_settled(cluster)
    return new_stores


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SETTINGS)
@pytest.mark.parametrize("drops_before_return", [True, False], ids=["trigger", "control"])
def test_drop_on_forgotten_shard(small_cluster: Cluster, drops_before_return: bool) -> None:
    """A drop erases a database whose stores were only down, and unknown to the survivor of an override.

    Control: the same if the drop follows their return.
    """
    layout = create_database_unknown_to_first_store(small_cluster)
    name, marker = layout.name, insert_marker(small_cluster, layout.name)
    new_stores = override_without_new_stores(small_cluster, layout)
    statuses = [capture_status(small_cluster.client.drop_database, name)] if drops_before_return else []
    time.sleep(STEP_EXPIRY_S)
    for store in new_stores:
        small_cluster.run_cli("cluster", "restart", store)
    require_condition(
        poll_until(lambda: layout.shard in map_replica_nodes(small_cluster), 40), "the region lists the shard"
    )
    statuses.append(capture_status(small_cluster.client.drop_database, name))
    is_erased, actual = evaluate_erasure(small_cluster, marker)
    assert is_erased, f"drops: {statuses}; {actual}"


def assert_recreation(
    cluster: Cluster, layout: Layout, cause_outage: Callable[[Cluster, Layout], list[str]], drops_before_return: bool
) -> None:
    """`cause_outage` returns the stores that must return for the shard to serve."""
    remote_entries = cluster.connect_client("eu-west")[layout.name].entries
    remote_entries.insert_one({"_id": "dropped"})
    stores = cause_outage(cluster, layout)
    status = capture_status(cluster.client.drop_database, layout.name) if drops_before_return else "not sent"
    time.sleep(STEP_EXPIRY_S)
    for store in stores:
        cluster.run_cli("cluster", "restart", store)
    require_condition(poll_until(lambda: layout.shard in map_replica_nodes(cluster), 40), "the region lists the shard")
    time.sleep(STEP_EXPIRY_S)
    capture_status(cluster.client.drop_database, layout.name)
    entries = cluster.create_named_database(layout.name).entries
    entries.insert_one({"_id": "us-east"})
    remote_entries.insert_one({"_id": "eu-west"})
    time.sleep(10)
    ids, remote_ids = entries.distinct("_id"), remote_entries.distinct("_id")
    actual = f"first drop: {status}; through us-east: {ids}; through eu-west: {remote_ids}"
    assert ids == remote_ids == ["eu-west", "us-east"], actual


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=(*FOUR_STORES, "--rtt-ms=10-20"))
@pytest.mark.parametrize("drops_before_return", [True, False], ids=["trigger", "control"])
def test_cached_route_to_returned_shard(small_cluster: Cluster, drops_before_return: bool) -> None:
    """A name that was dropped while its stores were declared lost has one home after they return.

    Control: the same if the drop follows their return.
    """
    assert_recreation(small_cluster, choose_layout(small_cluster), replace_lost_stores, drops_before_return)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=(*SETTINGS, "--rtt-ms=10-20"))
def test_cached_route_to_forgotten_shard(small_cluster: Cluster) -> None:
    """A name that was dropped while its stores were down, and unknown to an override's survivor, has one home."""
    layout = create_database_unknown_to_first_store(small_cluster)
    assert_recreation(small_cluster, layout, override_without_new_stores, drops_before_return=True)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=(*SETTINGS, "--rtt-ms=10-20"))
def test_cached_route_to_forgotten_shard_control(small_cluster: Cluster) -> None:
    """The same if the drop follows their return."""
    layout = create_database_unknown_to_first_store(small_cluster)
    assert_recreation(small_cluster, layout, override_without_new_stores, drops_before_return=False)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=(*SETTINGS, "--rtt-ms=10-20"))
@pytest.mark.parametrize("restarts_added_stores", [True, False], ids=["trigger", "control"])
def test_cached_route_in_recreated_region(small_cluster: Cluster, restarts_added_stores: bool) -> None:
    """A name that was dropped after its region was created again has one home after former stores return.

    Control: the same if they stay down.
    """
    initial_members, layout = list_stores(small_cluster), create_database_unknown_to_first_store(small_cluster)
    stores, remote_entries = list_stores(small_cluster), small_cluster.connect_client("eu-west")[layout.name].entries
    remote_entries.insert_one({"_id": "dropped"})
    small_cluster.kill_running_nodes(*stores)
    for store in initial_members:
        shutil.rmtree(small_cluster.directory / store)
    added_stores = [store for store in stores if store not in initial_members]
    for store in initial_members:
        small_cluster.run_cli("cluster", "restart", store)
    exit_code = start_cluster_init(small_cluster, "--region", REGION, "--lost-nodes", ",".join(added_stores)).wait(60)
    require_condition(exit_code == 0, "the region is created again")
    wait_until_settled(small_cluster)
    if (status := capture_status(small_cluster.client.drop_database, layout.name)) != "ok":
        require_condition(getattr(status, "code", None) == 262, f"the drop succeeds or times out, but {status=}")
        print("the drop waits for its shard, so the name gets no second home")
        return
    entries = small_cluster.create_named_database(layout.name).entries
    entries.insert_one({"_id": "us-east"})
    time.sleep(STEP_EXPIRY_S)
    for store in added_stores if restarts_added_stores else []:
        small_cluster.run_cli("cluster", "restart", store, check=False)
    time.sleep(10)
    status = capture_status(remote_entries.insert_one, {"_id": "eu-west"})
    time.sleep(5)
    ids, remote_ids = capture_outcome(entries.distinct, "_id"), capture_outcome(remote_entries.distinct, "_id")
    actual = f"insert: {status}; through us-east: {ids}; through eu-west: {remote_ids}"
    assert ids == remote_ids == (["eu-west", "us-east"] if status == "ok" else ["us-east"]), actual
