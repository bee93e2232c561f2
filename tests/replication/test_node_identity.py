"""A second instance of a node, a wrong order of `regions` and a quorum override never mix up data."""

import contextlib
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure, PyMongoError

from harness import (
    BINARY_PATH,
    REPOSITORY_DIRECTORY,
    Cluster,
    Database,
    Node,
    is_process_stopped,
    run_cluster,
    run_hearthdb,
    wait_until,
)
from journal_writers import check_entries, write_entry
from scenarios.node_addresses import AddressSwitch, find_free_address, get_config_path, is_ready

HOME, OTHER_REGION = "us-east", "eu-west"
NAMESPACE_NOT_FOUND, OPERATION_FAILED = 26, 96
UNIT_PATH = REPOSITORY_DIRECTORY / "packaging/hearthdb@.service"


@pytest.fixture
def two_region_cluster() -> Iterator[Cluster]:
    with run_cluster([HOME, OTHER_REGION], ["--rtt-ms", "2-4"]) as cluster:
        cluster.wait_for_replicas(HOME)
        yield cluster


@contextlib.contextmanager
def take_over_address(node: Node) -> Iterator[AddressSwitch]:
    with AddressSwitch(node.address) as switch:
        threading.Thread(target=switch.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield switch
        finally:
            switch.shutdown()


@contextlib.contextmanager
def run_instance(
    cluster: Cluster, node: Node, switch: AddressSwitch, directory: Path
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `node` behind `switch` on `directory`, logs next to that, and waits until it has recovered."""
    switch.destination, metrics_address = find_free_address(), find_free_address()
    command = [str(BINARY_PATH), node.role, "--config", str(get_config_path(cluster, node))]
    command += ["--data-dir", str(directory), "--listen", switch.destination, "--metrics-listen", metrics_address]
    with directory.with_suffix(".log").open("w") as log_file, subprocess.Popen(command, stderr=log_file) as process:
        try:
            instance = replace(node, metrics_url=f"http://{metrics_address}/metrics")
            wait_until(lambda: is_ready(instance), f"the instance on {directory.name} has recovered")
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("is_replacement_killed", [False, True])
@pytest.mark.parametrize("role", ["store", "catalog"])
def test_resumed_node_exits_after_its_replacement(role: str, is_replacement_killed: bool, tmp_path: Path) -> None:
    with run_cluster(arguments=["--rtt-ms", "2-4"]) if role == "catalog" else run_cluster([HOME]) as cluster:
        wait_until(lambda: all(map(is_ready, cluster.list_nodes(role))), "the nodes have recovered")
        node = cluster.list_nodes(role)[1]
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        cluster.kill_nodes(node.name)
        shutil.copytree(node.data_dir, tmp_path / "first")
        with take_over_address(node) as switch, run_instance(cluster, node, switch, tmp_path / "first") as first:
            first.send_signal(signal.SIGSTOP)
            wait_until(lambda: is_process_stopped(first.pid), "the first instance has stopped")
            shutil.copytree(tmp_path / "first", tmp_path / "second")
            switch.disconnect_instance()
            with run_instance(cluster, node, switch, tmp_path / "second") as second:
                acknowledged.append(write_entry(database))
                if is_replacement_killed:
                    second.kill()
                    second.wait()
                first.send_signal(signal.SIGCONT)
                assert first.wait(timeout=60) == 7
                assert "\nRestartPreventExitStatus=2 7\n" in UNIT_PATH.read_text()
                assert "has superseded this one" in (tmp_path / "first.log").read_text()
                acknowledged.append(write_entry(database))
                check_entries(database, acknowledged)
                assert is_replacement_killed or second.poll() is None
            # The superseded instance has left a disk on which the node recovers.
            with run_instance(cluster, node, switch, tmp_path / "first"):
                check_entries(database, [*acknowledged, write_entry(database)])


def test_node_with_swapped_regions_exits(two_region_cluster: Cluster, tmp_path: Path) -> None:
    cluster = two_region_cluster
    database = cluster.create_database(OTHER_REGION)
    acknowledged = [write_entry(database)]
    store, front = cluster.list_nodes("store", HOME)[0], cluster.list_nodes("front", HOME)[0]
    cluster.kill_nodes(store.name, front.name)
    empty_directory = tmp_path / "empty"
    for node, arguments in [(store, []), (store, ["--data-dir", str(empty_directory)]), (front, [])]:
        preamble, *entries = get_config_path(cluster, node).read_text().split("[[regions]]")
        swapped_path = get_config_path(cluster, node).with_name("swapped.toml")
        swapped_path.write_text("\n[[regions]]".join([preamble, *reversed(entries)]))
        command = [str(BINARY_PATH), node.role, "--config", str(swapped_path), *arguments]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 1
        assert "position 2" in result.stderr and "`regions`" in result.stderr, result.stderr

    # The start on the empty directory has stored nothing that prevents a correct one.
    shutil.rmtree(store.data_dir)
    shutil.copytree(empty_directory, store.data_dir)
    cluster.restart_node(store.name)
    cluster.restart_node(front.name)
    cluster.wait_for_replicas(HOME)
    check_entries(database, acknowledged)


def wait_for_response(database: Database) -> int | None:
    """Returns the code of the first lasting error of a read, or `None` once it succeeds."""

    def try_read() -> list[int | None]:
        try:
            database.profile.find_one()
        except PyMongoError as error:
            code = error.code if isinstance(error, OperationFailure) else None
            return [code] if code in (NAMESPACE_NOT_FOUND, OPERATION_FAILED) else []
        return [None]

    return wait_until(try_read, f"{database.name} answers")[0]


def test_overridden_shards_follow_the_catalog(two_region_cluster: Cluster) -> None:
    cluster = two_region_cluster
    *lost_stores, survivor = (store.name for store in cluster.list_nodes("store", HOME))
    kept, moved_out, dropped = (cluster.create_database(HOME) for _ in range(3))
    moved_in = cluster.create_database(OTHER_REGION)
    acknowledged = {database.name: [write_entry(database)] for database in (kept, moved_out, dropped, moved_in)}
    admin = cluster.connect_client(OTHER_REGION).admin

    def has_survivor_caught_up() -> bool:
        shards = admin.command("describeRegion", HOME)["shards"]
        return all(replica["lagEntries"] == 0 for shard in shards for replica in shard["replicas"])

    wait_until(has_survivor_caught_up, "the survivor holds every commit")
    cluster.isolate_target(survivor)
    admin.command("moveDatabase", moved_out.name, toRegion=OTHER_REGION)
    admin.command("moveDatabase", moved_in.name, toRegion=HOME)
    admin.client.drop_database(dropped.name)
    created = cluster.create_database(HOME)
    cluster.kill_nodes(*lost_stores)
    cluster.heal_network()
    run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(lost_stores))

    assert wait_for_response(dropped) == NAMESPACE_NOT_FOUND
    for database in (kept, moved_out):
        assert wait_for_response(database) is None
        acknowledged[database.name] += [write_entry(database), write_entry(admin.client[database.name])]
        check_entries(database, acknowledged[database.name])
    assert wait_for_response(created) == OPERATION_FAILED
    admin.client.drop_database(created.name)
    admin.command("createDatabase", created.name, region=HOME)
    check_entries(created, [write_entry(created)])
    # The source serves it again if it had not deleted its copy yet.
    if wait_for_response(moved_in) != OPERATION_FAILED:
        check_entries(moved_in, acknowledged[moved_in.name])

    for store in lost_stores:
        cluster.restart_node(store)
    wait_until(lambda: all(map(is_ready, cluster.list_nodes("store", HOME))), "the lost stores are rebuilt")
    cluster.wait_for_replicas(HOME)
    for database in (kept, moved_out):
        check_entries(database, acknowledged[database.name])


def test_lost_catalog_nodes_vote_again_when_they_return() -> None:
    with run_cluster(arguments=["--rtt-ms", "2-4"]) as cluster:
        *lost_nodes, survivor = (node.name for node in cluster.list_nodes("catalog"))
        wait_until(lambda: all(map(is_ready, cluster.list_nodes("catalog"))), "the catalog nodes have recovered")
        cluster.kill_nodes(*lost_nodes)
        run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(lost_nodes))
        wait_until(lambda: is_ready(cluster.get_node(survivor)), "the survivor leads")
        for name in lost_nodes:
            cluster.restart_node(name)
        log_path = Path(cluster.get_node(survivor).log_file)
        wait_until(lambda: log_path.read_text().count("PromoteLearner") == 2, "both nodes are promoted")
        database = cluster.create_database()
        cluster.kill_nodes(survivor)
        assert database.client.admin.command("describeDatabase", database.name)["region"] == HOME
