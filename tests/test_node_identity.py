"""A second instance of a node, a wrong order of `regions` and a quorum override never mix up data."""

import contextlib
import shutil
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure, PyMongoError

from harness import BINARY_PATH, Cluster, Database, Node, run_cluster, run_hearthdb, wait_until
from journal_writers import check_entries, write_entry

HOME, OTHER_REGION = "us-east", "eu-west"
NAMESPACE_NOT_FOUND, OPERATION_FAILED = 26, 96


@pytest.fixture
def two_region_cluster() -> Iterator[Cluster]:
    with run_cluster([HOME, OTHER_REGION], ["--rtt-ms", "2-4"]) as cluster:
        cluster.wait_for_replicas(HOME)
        yield cluster


def get_config_path(cluster: Cluster, node: Node) -> Path:
    return cluster.directory / "config" / f"{node.name}.toml"


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def is_ready(node: Node) -> bool:
    try:
        node.fetch_endpoint("/ready")
    except OSError:
        return False
    return True


@contextlib.contextmanager
def run_second_instance(cluster: Cluster, node: Node, data_directory: Path) -> Iterator[Node]:
    """Runs `node` again on other ports. Its peers reach it through the connections that it opens."""
    metrics_address = find_free_address()
    command = [str(BINARY_PATH), node.role, "--config", str(get_config_path(cluster, node))]
    command += ["--data-dir", str(data_directory), "--listen", find_free_address(), "--metrics-listen", metrics_address]
    with subprocess.Popen(command) as process:
        try:
            yield replace(node, pid=process.pid, metrics_url=f"http://{metrics_address}/metrics")
        finally:
            process.kill()


@pytest.mark.parametrize("role", ["store", "catalog"])
def test_resumed_node_exits_after_its_replacement(role: str, tmp_path: Path) -> None:
    with run_cluster(arguments=["--rtt-ms", "2-4"]) if role == "catalog" else run_cluster([HOME]) as cluster:
        node = cluster.list_nodes(role)[1]
        wait_until(lambda: is_ready(node), "the first instance has recovered")
        database = cluster.create_database()
        acknowledged = [write_entry(database)]
        cluster.pause_node(node.name)
        shutil.copytree(node.data_dir, tmp_path / "copy")
        with run_second_instance(cluster, node, tmp_path / "copy") as second_instance:
            wait_until(lambda: is_ready(second_instance), "the second instance has recovered")
            acknowledged.append(write_entry(database))
        cluster.resume_node(node.name)
        wait_until(lambda: cluster.get_node(node.name).state == "exited", "the first instance has exited")
        assert "has superseded this one" in Path(node.log_file).read_text()

        cluster.restart_node(node.name)
        wait_until(lambda: is_ready(cluster.get_node(node.name)), "the node has recovered on its old disk")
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


def wait_for_answer(database: Database) -> int | None:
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

    assert wait_for_answer(dropped) == NAMESPACE_NOT_FOUND
    for database in (kept, moved_out):
        assert wait_for_answer(database) is None
        acknowledged[database.name] += [write_entry(database), write_entry(admin.client[database.name])]
        check_entries(database, acknowledged[database.name])
    assert wait_for_answer(created) == OPERATION_FAILED
    admin.client.drop_database(created.name)
    admin.command("createDatabase", created.name, region=HOME)
    check_entries(created, [write_entry(created)])
    # The source serves it again if it had not deleted its copy yet.
    if wait_for_answer(moved_in) != OPERATION_FAILED:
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
