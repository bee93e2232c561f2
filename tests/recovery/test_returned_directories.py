"""Checks a directory that is created again, and the disk reserve on a shared disk. Needs `unshare` on PATH."""

import json
import os
import shutil
import subprocess
import time

import pytest
from pymongo import MongoClient

from faults.disk_faults import mount_small_disk
from harness import PASSWORD, Cluster, Document, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.lost_shards import (
    FOUR_STORES,
    REGION,
    Layout,
    create_databases,
    map_replica_nodes,
    replace_lost_stores,
    wait_until_settled,
)

LONG_DEAD_STORE_TIMEOUT = (*FOUR_STORES, "--set=placement.dead_store_timeout_ms=15000")


def choose_layout_without_directory(cluster: Cluster) -> Layout:
    """`survivor` has a replica of the placement shard, but none of the directory or of `shard`."""
    wait_until_settled(cluster)
    nodes, names = map_replica_nodes(cluster), create_databases(cluster)
    require_condition(nodes["1-1"] != nodes["1-0"], f"a store of the placement shard lacks the directory: {nodes}")
    survivor = min(nodes["1-1"] - nodes["1-0"])
    shard = min(shard for shard in names if survivor not in nodes[shard])
    return Layout(survivor, sorted(nodes["1-0"]), shard, names[shard])


@pytest.mark.cluster_settings(arguments=FOUR_STORES)
@pytest.mark.parametrize(
    "starts_catalog_first",
    [pytest.param(False, id="trigger"), pytest.param(True, id="control", marks=pytest.mark.slow)],
)
def test_former_directory_starts_first(small_cluster: Cluster, starts_catalog_first: bool) -> None:
    """If the lost stores and a front start first after a power loss, no dropped user or database returns.

    Control: the same if the catalog starts with them.
    """
    layout = choose_layout_without_directory(small_cluster)
    small_cluster.client[layout.name].entries.insert_one({"_id": "dropped"})
    small_cluster.create_user("alice", "root", "admin")
    replace_lost_stores(small_cluster, layout)
    require_condition(
        poll_until(lambda: capture_status(small_cluster.client.list_database_names) == "ok", 30), "it serves"
    )
    small_cluster.client.admin.command("dropUser", "alice")
    small_cluster.client.drop_database(layout.name)
    small_cluster.create_named_database(layout.name).entries.insert_one({"_id": "new"})
    time.sleep(10)
    names = [node.name for node in small_cluster.list_nodes()]
    first_names = [
        name
        for name in names
        if name in layout.lost_stores or "front" in name or (starts_catalog_first and "catalog" in name)
    ]
    small_cluster.kill_running_nodes()
    small_cluster.restart_nodes(*first_names)
    time.sleep(10)
    entries = small_cluster.connect_client(timeoutMS=5000)[layout.name].entries
    user_client = small_cluster.connect_client(username="alice", password=PASSWORD, timeoutMS=5000)
    login_status, ids = capture_status(user_client.admin.command, "ping"), capture_outcome(entries.distinct, "_id")
    insert_status = capture_status(entries.insert_one, {"_id": "later"})
    small_cluster.restart_nodes(*[name for name in names if name not in first_names])
    poll_until(lambda: capture_outcome(entries.count_documents, {"_id": "new"}) == 1, 40, 1)
    final_ids = capture_outcome(entries.distinct, "_id")
    is_correct = login_status != "ok" and ids != ["dropped"] and isinstance(final_ids, list) and "new" in final_ids
    actual = f"dropped user: {login_status}; read: {ids}; insert: {insert_status}; with all nodes up: {final_ids}"
    assert is_correct and (insert_status != "ok" or "later" in final_ids), actual


@pytest.mark.cluster_settings(arguments=FOUR_STORES)
def test_restart_without_placement(small_cluster: Cluster) -> None:
    """After a power loss, transactions continue although the placement shard lacks a store and so a leader."""
    layout = choose_layout_without_directory(small_cluster)
    small_cluster.client[layout.name].entries.insert_one({"_id": "earlier"})
    names = [node.name for node in small_cluster.list_nodes() if node.name != layout.survivor]
    small_cluster.kill_running_nodes()
    small_cluster.restart_nodes(*names)
    entries = small_cluster.connect_client(timeoutMS=5000)[layout.name].entries
    poll_until(lambda: capture_outcome(entries.distinct, "_id") == ["earlier"], 30, 0.5)
    # Exceeds the lifetime of a revocation proof.
    time.sleep(10)
    status = capture_status(entries.insert_one, {"_id": "later"})
    assert status == "ok", f"insert: {status}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=LONG_DEAD_STORE_TIMEOUT)
@pytest.mark.parametrize("start_count", [2, 1], ids=["trigger", "control"])
def test_survivor_restarts_before_new_directory(small_cluster: Cluster, start_count: int) -> None:
    """A lost directory is created again although the survivor restarts, with the same flag, before the timeout.

    Control: the same if it starts once.
    """
    layout = choose_layout_without_directory(small_cluster)
    small_cluster.kill_running_nodes(*layout.lost_stores)
    for _ in range(start_count):
        small_cluster.run_cli("cluster", "restart", layout.survivor, "--lost-nodes", ",".join(layout.lost_stores))
        time.sleep(6)
    for _ in range(2):
        small_cluster.run_cli("cluster", "add-store", REGION)
    command = small_cluster.client.admin.command
    poll_until(lambda: capture_status(command, "createDatabase", "user_new", region=REGION) == "ok", 45, 1)
    status = capture_status(command, "createDatabase", "user_new", region=REGION)
    assert status == "ok", f"createDatabase: {status}"


@pytest.mark.parametrize(
    "free_mib", [pytest.param(100, id="trigger"), pytest.param(500, id="control", marks=pytest.mark.slow)]
)
def test_start_on_shared_disk(small_cluster: Cluster, free_mib: int) -> None:
    """A local cluster starts on a disk with 100 MiB free, and leaves 16 MiB for other programs.

    Uses a second cluster, because the harness needs the `cluster.json` of its own.

    Control: the same with 500 MiB free, which exceeds the reserves of its six nodes.
    """
    disk = mount_small_disk(small_cluster, "shared", 1400)
    state_path = disk / "cluster" / "cluster.json"
    arguments = ("--dir", state_path.parent, "--base-port", small_cluster.base_port + 10, "--regions", REGION)

    def start_launcher() -> subprocess.Popen[bytes]:
        launcher = small_cluster.start_process("cluster", "start", *arguments, "--fronts=1", "--front-threads=1")
        small_cluster.cleanup.callback(launcher.wait)
        small_cluster.cleanup.callback(launcher.terminate)
        poll_until(lambda: state_path.exists() or launcher.poll() is not None, 60)
        return launcher

    launcher = start_launcher()
    with MongoClient[Document](json.loads(state_path.read_text())["regions"][REGION]["uri"]) as client:
        client.admin.command("createDatabase", "user_a", region=REGION)
        for _ in range(70):
            client.user_a.entries.insert_one({"body": os.urandom(1 << 20)})
    launcher.terminate()
    launcher.wait()
    with (disk / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (free_mib << 20))
    exit_code = start_launcher().poll()
    time.sleep(2)
    actual_free_mib = shutil.disk_usage(disk).free >> 20
    actual = f"{exit_code=}; {actual_free_mib} MiB free" + (f"; {small_cluster.read_output(1)}" if exit_code else "")
    assert exit_code is None and actual_free_mib >= 16, actual
