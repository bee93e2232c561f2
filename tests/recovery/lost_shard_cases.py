"""Checks drops, restores and moves of databases whose shard its region no longer lists."""

import os
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import pytest

from faults.harness import (
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    count_files_with_marker,
    define_case,
    require_condition,
    wait_until,
)

REGION = "us-east"
SETTINGS = (
    "--set=placement.dead_store_timeout_ms=5000",
    "--set=placement.replica_count=3",
    "--set=storage.erasure_deadline_seconds=4",
    "--store-threads=1",
)
FOUR_STORES = ("--stores=4", "--zones=4", *SETTINGS)
ERASURE_TIMEOUT_S = 40
# Exceeds the 10 s for which the catalog resends one request to a shard.
STEP_EXPIRY_S = 12


def describe_region(cluster: Cluster) -> dict[str, Any]:
    status = capture_outcome(cluster.client.admin.command, "describeRegion", REGION)
    return status if isinstance(status, dict) else {"shards": [], "stores": []}


def map_replica_nodes(cluster: Cluster) -> dict[str, set[str]]:
    shards = describe_region(cluster)["shards"]
    return {shard["id"]: {replica["node"] for replica in shard["replicas"]} for shard in shards}


def wait_until_settled(cluster: Cluster) -> None:
    def is_settled() -> bool:
        status = describe_region(cluster)
        states = {store["state"] for store in status["stores"]}
        return states - {"decommissioned"} == {"up"} and not any(shard.get("waitingFor") for shard in status["shards"])

    for _ in range(2):
        time.sleep(2)
        require_condition(wait_until(is_settled, 60, 0.5), f"the region is settled: {describe_region(cluster)}")


def list_stores(cluster: Cluster) -> list[str]:
    return [node["name"] for node in cluster.list_nodes() if node["name"].startswith(f"{REGION}-store")]


def list_nodes_with_marker(cluster: Cluster, marker: bytes) -> list[str]:
    names = [node["name"] for node in cluster.list_nodes()]
    return [name for name in names if count_files_with_marker(cluster.directory / name, marker)]


def insert_marker(cluster: Cluster, name: str) -> bytes:
    marker = os.urandom(32)
    cluster.client[name].entries.insert_one({"_id": 1, "body": os.urandom(64) + marker + os.urandom(64)})
    require_condition(wait_until(lambda: list_nodes_with_marker(cluster, marker), 5), "a file has the marker")
    return marker


def create_databases(cluster: Cluster) -> dict[str, str]:
    """Return the name of one new database for each shard."""
    names = [f"user_{index}" for index in range(40)]
    return {cluster.client.admin.command("createDatabase", name, region=REGION)["shard"]: name for name in names}


@dataclass
class Layout:
    """`survivor` has replicas of the directory and the placement shard, but none of `shard`, the home of `name`."""

    survivor: str
    lost_stores: list[str]
    shard: str
    name: str


def choose_layout(cluster: Cluster) -> Layout:
    wait_until_settled(cluster)
    nodes, names = map_replica_nodes(cluster), create_databases(cluster)
    pairs = [(store, shard) for store in nodes["1-0"] & nodes["1-1"] for shard in names if store not in nodes[shard]]
    require_condition(pairs, f"a store lacks only a data shard: {nodes}")
    survivor, shard = min(pairs)
    return Layout(survivor, [store for store in list_stores(cluster) if store != survivor], shard, names[shard])


def replace_lost_stores(cluster: Cluster, layout: Layout) -> list[str]:
    cluster.kill_nodes(*layout.lost_stores)
    cluster.run_cli("cluster", "restart", layout.survivor, "--lost-nodes", ",".join(layout.lost_stores))
    require_condition(wait_until(lambda: describe_region(cluster)["stores"], 40), "the placement shard has a leader")
    for _ in range(2):
        cluster.run_cli("cluster", "add-store", REGION)

    def decommission_stores() -> bool:
        command = cluster.client.admin.command
        return all(
            capture_status(command, "decommissionStore", store, region=REGION) == "ok" for store in layout.lost_stores
        )

    require_condition(wait_until(decommission_stores, 30, 0.5), "the lost stores are decommissioned")
    wait_until(lambda: layout.shard not in map_replica_nodes(cluster), 10)
    time.sleep(5)
    return layout.lost_stores


def restart_stores(cluster: Cluster, stores: list[str], shard: str) -> None:
    for store in stores:
        cluster.run_cli("cluster", "restart", store)
    require_condition(wait_until(lambda: shard in map_replica_nodes(cluster), 40), "the region lists the shard again")
    wait_until_settled(cluster)


def judge_erasure(cluster: Cluster, marker: bytes) -> Verdict:
    is_erased = wait_until(lambda: not list_nodes_with_marker(cluster, marker), ERASURE_TIMEOUT_S, 2)
    return is_erased, f"nodes with the dropped document: {list_nodes_with_marker(cluster, marker)}"


def run_drop_and_return(cluster: Cluster, drops_before_return: bool) -> Verdict:
    layout = choose_layout(cluster)
    marker = insert_marker(cluster, layout.name)
    replace_lost_stores(cluster, layout)
    if drops_before_return:
        status = capture_status(cluster.client.drop_database, layout.name)
        require_condition(
            getattr(status, "code", status) in ("ok", 262), f"the drop succeeds or times out, but {status=}"
        )
    time.sleep(STEP_EXPIRY_S)
    restart_stores(cluster, layout.lost_stores, layout.shard)
    if not drops_before_return:
        if (ids := capture_outcome(cluster.client[layout.name].entries.distinct, "_id")) != [1]:
            return False, f"after the return, {ids=}"
        cluster.client.drop_database(layout.name)
    return judge_erasure(cluster, marker)


@pytest.mark.slow
@define_case(cluster_arguments=FOUR_STORES)
def check_drop_before_lost_shard_returns(cluster: Cluster) -> Verdict:
    """A database that was dropped while its stores were declared lost is erased after they return."""
    return run_drop_and_return(cluster, drops_before_return=True)


@pytest.mark.slow
@define_case(cluster_arguments=FOUR_STORES)
def check_drop_before_lost_shard_returns_control(cluster: Cluster) -> Verdict:
    """The database serves after their return, and a later drop erases it."""
    return run_drop_and_return(cluster, drops_before_return=False)


def create_database_unknown_to_first_store(cluster: Cluster) -> Layout:
    """Stop the first store, add four, and create a database on a new shard that only those hold."""
    survivor, *_ = initial_members = list_stores(cluster)
    wait_until_settled(cluster)
    old_shards = set(map_replica_nodes(cluster))
    cluster.kill_nodes(survivor)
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
    cluster.kill_nodes(*layout.lost_stores, *new_stores)
    cluster.run_cli("cluster", "restart", layout.survivor, "--lost-nodes", ",".join(layout.lost_stores))
    require_condition(wait_until(lambda: describe_region(cluster)["stores"], 40), "the placement shard has a leader")
    for store in layout.lost_stores:
        shutil.rmtree(cluster.directory / store)
        cluster.run_cli("cluster", "restart", store)
    wait_until_settled(cluster)
    return new_stores


def run_drop_on_forgotten_shard(cluster: Cluster, drops_before_return: bool) -> Verdict:
    layout = create_database_unknown_to_first_store(cluster)
    name, marker = layout.name, insert_marker(cluster, layout.name)
    new_stores = override_without_new_stores(cluster, layout)
    statuses = [capture_status(cluster.client.drop_database, name)] if drops_before_return else []
    time.sleep(STEP_EXPIRY_S)
    for store in new_stores:
        cluster.run_cli("cluster", "restart", store)
    require_condition(wait_until(lambda: layout.shard in map_replica_nodes(cluster), 40), "the region lists the shard")
    statuses.append(capture_status(cluster.client.drop_database, name))
    is_erased, actual = judge_erasure(cluster, marker)
    return is_erased, f"drops: {statuses}; {actual}"


@pytest.mark.slow
@define_case(cluster_arguments=SETTINGS)
def check_drop_on_forgotten_shard(cluster: Cluster) -> Verdict:
    """A drop erases a database whose stores were only down, and unknown to the survivor of an override."""
    return run_drop_on_forgotten_shard(cluster, drops_before_return=True)


@pytest.mark.slow
@define_case(cluster_arguments=SETTINGS)
def check_drop_on_forgotten_shard_control(cluster: Cluster) -> Verdict:
    """The same if the drop follows their return."""
    return run_drop_on_forgotten_shard(cluster, drops_before_return=False)


def judge_recreation(
    cluster: Cluster, layout: Layout, cause_outage: Callable[[Cluster, Layout], list[str]], drops_before_return: bool
) -> Verdict:
    """`cause_outage` returns the stores that must return for the shard to serve."""
    remote_entries = cluster.create_client("eu-west")[layout.name].entries
    remote_entries.insert_one({"_id": "dropped"})
    stores = cause_outage(cluster, layout)
    status = capture_status(cluster.client.drop_database, layout.name) if drops_before_return else "not sent"
    time.sleep(STEP_EXPIRY_S)
    for store in stores:
        cluster.run_cli("cluster", "restart", store)
    require_condition(wait_until(lambda: layout.shard in map_replica_nodes(cluster), 40), "the region lists the shard")
    time.sleep(STEP_EXPIRY_S)
    capture_status(cluster.client.drop_database, layout.name)
    entries = cluster.create_database(layout.name).entries
    entries.insert_one({"_id": "us-east"})
    remote_entries.insert_one({"_id": "eu-west"})
    time.sleep(10)
    ids, remote_ids = entries.distinct("_id"), remote_entries.distinct("_id")
    actual = f"first drop: {status}; through us-east: {ids}; through eu-west: {remote_ids}"
    return ids == remote_ids == ["eu-west", "us-east"], actual


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=(*FOUR_STORES, "--rtt-ms=10-20"))
def check_cached_route_to_returned_shard(cluster: Cluster) -> Verdict:
    """A name that was dropped while its stores were declared lost has one home after they return."""
    return judge_recreation(cluster, choose_layout(cluster), replace_lost_stores, drops_before_return=True)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=(*FOUR_STORES, "--rtt-ms=10-20"))
def check_cached_route_to_returned_shard_control(cluster: Cluster) -> Verdict:
    """The same if the drop follows their return."""
    return judge_recreation(cluster, choose_layout(cluster), replace_lost_stores, drops_before_return=False)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=(*SETTINGS, "--rtt-ms=10-20"))
def check_cached_route_to_forgotten_shard(cluster: Cluster) -> Verdict:
    """A name that was dropped while its stores were down, and unknown to an override's survivor, has one home."""
    layout = create_database_unknown_to_first_store(cluster)
    return judge_recreation(cluster, layout, override_without_new_stores, drops_before_return=True)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=(*SETTINGS, "--rtt-ms=10-20"))
def check_cached_route_to_forgotten_shard_control(cluster: Cluster) -> Verdict:
    """The same if the drop follows their return."""
    layout = create_database_unknown_to_first_store(cluster)
    return judge_recreation(cluster, layout, override_without_new_stores, drops_before_return=False)


def run_return_to_recreated_region(cluster: Cluster, restarts_added_stores: bool) -> Verdict:
    initial_members, layout = list_stores(cluster), create_database_unknown_to_first_store(cluster)
    stores, remote_entries = list_stores(cluster), cluster.create_client("eu-west")[layout.name].entries
    remote_entries.insert_one({"_id": "dropped"})
    cluster.kill_nodes(*stores)
    for store in initial_members:
        shutil.rmtree(cluster.directory / store)
    added_stores = [store for store in stores if store not in initial_members]
    for store in initial_members:
        cluster.run_cli("cluster", "restart", store)
    exit_code = cluster.start_init("--region", REGION, "--lost-nodes", ",".join(added_stores)).wait(60)
    require_condition(exit_code == 0, "the region is created again")
    wait_until_settled(cluster)
    if (status := capture_status(cluster.client.drop_database, layout.name)) != "ok":
        require_condition(getattr(status, "code", None) == 262, f"the drop succeeds or times out, but {status=}")
        return True, "the drop waits for its shard, so the name gets no second home"
    entries = cluster.create_database(layout.name).entries
    entries.insert_one({"_id": "us-east"})
    time.sleep(STEP_EXPIRY_S)
    for store in added_stores if restarts_added_stores else []:
        cluster.run_cli("cluster", "restart", store, check=False)
    time.sleep(10)
    status = capture_status(remote_entries.insert_one, {"_id": "eu-west"})
    time.sleep(5)
    ids, remote_ids = capture_outcome(entries.distinct, "_id"), capture_outcome(remote_entries.distinct, "_id")
    actual = f"insert: {status}; through us-east: {ids}; through eu-west: {remote_ids}"
    return ids == remote_ids == (["eu-west", "us-east"] if status == "ok" else ["us-east"]), actual


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=(*SETTINGS, "--rtt-ms=10-20"))
def check_cached_route_in_recreated_region(cluster: Cluster) -> Verdict:
    """A name that was dropped after its region was created again has one home after former stores return."""
    return run_return_to_recreated_region(cluster, restarts_added_stores=True)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=(*SETTINGS, "--rtt-ms=10-20"))
def check_cached_route_in_recreated_region_control(cluster: Cluster) -> Verdict:
    """The same if they stay down."""
    return run_return_to_recreated_region(cluster, restarts_added_stores=False)
