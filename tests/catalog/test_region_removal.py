"""Regions are drained and removed, and catalog nodes replaced, while the cluster serves."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from control import PASSWORD, create_user, expect_error, wait_for_moves
from counter_writers import run_counter_writers
from faults.deployment import Deployment, start_deployment
from harness import BINARY_PATH, REPOSITORY_DIRECTORY, Cluster, generate_name, reserve_ports, run_hearthdb, wait_until


@pytest.fixture
def deployment() -> Iterator[Deployment]:
    with (
        reserve_ports(is_whole_range=True) as base_port,
        start_deployment(str(BINARY_PATH), base_port, region_count=2) as running_deployment,
    ):
        yield running_deployment


def run_cli(deployment: Deployment, *arguments: object) -> str:
    result = deployment.run_cli(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def wait_for_check(cluster: Cluster, region: str) -> None:
    arguments = ("status", "--check", "--uri", cluster.get_uri(region))
    wait_until(lambda: run_hearthdb(*arguments, check=False).returncode == 0, "the cluster is healthy")


def test_remove_a_region_without_a_failed_request(private_cluster: Cluster) -> None:
    cluster = private_cluster
    first, second, removed = cluster.regions
    client, idle_client = cluster.connect_client(first), cluster.connect_client(second)
    admin, names = client.admin, [generate_name() for _ in range(2)]
    admin.command("createDatabases", names, region=removed)
    idle_client[names[1]].entries.insert_one({"_id": 1})
    admin.command("createUser", "importer", pwd=PASSWORD, roles=[], autoCreateRegion=removed)
    with run_counter_writers([client[names[0]], cluster.create_database(second)]):
        with expect_error(20, "not draining"):
            admin.command("removeRegion", removed)
        for is_draining in (True, False, True):
            run_hearthdb(
                "configure-region", removed, "--draining", str(is_draining).lower(), "--dir", cluster.directory
            )
            assert [region["isDraining"] for region in admin.command("describeCatalog")["regions"]][2] == is_draining
        with expect_error(20, "is draining"):
            admin.command("createDatabase", generate_name(), region=removed)
        with expect_error(20, "is the home of database"):
            admin.command("removeRegion", removed)
        admin.command("moveDatabases", names, toRegion=first)
        with expect_error(20, "is draining"):
            admin.command("moveDatabase", names[0], toRegion=removed)
        with expect_error(20, 'autoCreateRegion of user "importer"'):
            admin.command("removeRegion", removed)
        admin.command("updateUser", "importer", autoCreateRegion=first)
        run_hearthdb("remove-region", removed, "--dir", cluster.directory)
        admin.command("removeRegion", removed)

        def list_running_roles() -> list[str]:
            return [node.role for node in cluster.list_nodes(region=removed) if node.state == "running"]

        wait_until(lambda: list_running_roles() == ["catalog"], "the region's stores and fronts have exited")
        wait_for_check(cluster, first)
        cluster.kill_nodes(f"{removed}-catalog-0")
        assert idle_client[names[1]].entries.find_one() == {"_id": 1}
        wait_for_check(cluster, first)

    def count_connect_failures() -> float:
        return sum(cluster.sum_metric("hearthdb_peer_connect_failures_total", region=name) for name in (first, second))

    def has_stopped_connecting() -> bool:
        failure_count = count_connect_failures()
        time.sleep(2)
        return count_connect_failures() == failure_count

    wait_until(has_stopped_connecting, "no node connects to the removed region", timeout_s=40)
    cluster.stop_nodes()
    cluster.start_nodes()
    assert {node.region for node in cluster.list_nodes()} == {first, second}
    run_hearthdb("cluster", "add-region", "sa-east", "--dir", cluster.directory)
    admin.command("moveDatabase", names[1], toRegion="sa-east")
    wait_for_moves(client)
    assert cluster.connect_client("sa-east")[names[1]].entries.find_one() == {"_id": 1}


@pytest.mark.slow
def test_serve_after_the_removal_of_one_region_and_the_outage_of_another(private_cluster: Cluster) -> None:
    cluster, database = private_cluster, private_cluster.create_database()
    _, second, removed = cluster.regions
    database.client.admin.command("configureRegion", removed, draining=True)
    database.client.admin.command("removeRegion", removed)
    cluster.isolate_target(removed)
    cluster.isolate_target(second)
    with run_counter_writers([database]):
        # Longer than a revocation proof lasts.
        time.sleep(12)


def test_move_all_catalog_nodes_to_one_region_and_remove_the_first(deployment: Deployment) -> None:
    kept, removed = "eu-west", "us-east"
    client = deployment.create_client(kept)
    client.admin.command("createDatabase", "user_1", region=kept)
    user = create_user(client, "read", "user_1")
    run_cli(deployment, "configure-region", removed, "--draining", "true")
    with expect_error(20, "catalog nodes would remain"):
        client.admin.command("removeRegion", removed)
    for fields, message in [
        ({"region": removed}, "is draining"),
        ({"replaces": "missing"}, "no catalog node"),
        ({"address": "host"}, "HOST:PORT"),
        ({"addCatalogNode": "eu-west-store-0"}, "has that name"),
    ]:
        with expect_error(2, message):
            client.admin.command({"addCatalogNode": "new", "region": kept, "address": "127.0.0.1:1", **fields})

    view_path = deployment.directory / f"{removed}-store-1/worker-0/cluster-view"
    old_view = view_path.read_bytes()
    with run_counter_writers([client.user_1]):
        # The first is dead. One of the others leads the catalog.
        deployment.stop_nodes(["catalog-0"])
        for index in range(3):
            old_name, new_name = f"catalog-{index}", deployment.define_node(f"catalog-{index + 3}", "catalog")
            del deployment.catalog_regions[old_name]
            deployment.catalog_regions[new_name] = kept
            deployment.write_configuration()
            deployment.start_node(new_name)
            arguments = ["--region", kept, "--address", f"127.0.0.1:{deployment.ports[new_name]}"]
            run_cli(deployment, "add-catalog-node", new_name, *arguments, "--replaces", old_name)
            assert deployment.wait_until_healthy(), deployment.run_cli("status").stdout
            deployment.stop_nodes([old_name])
        replicas = json.loads(run_cli(deployment, "status", "--json"))["catalog"]["replicas"]
        assert [replica["node"] for replica in replicas] == list(deployment.catalog_regions)

        catalog_names = list(deployment.catalog_regions)
        deployment.stop_nodes(catalog_names)
        for name in catalog_names:
            shutil.copytree(deployment.directory / name, deployment.directory / f"{name}.old")
        deployment.start_nodes(catalog_names)
        assert deployment.wait_until_healthy()

        client.admin.command("removeRegion", removed)
        for name in deployment.list_nodes(removed):
            assert deployment.processes[name].wait(30) == 1
            assert "has been removed from the cluster" in deployment.read_log(name)[-1]
        deployment.stop_nodes(["catalog-3"])
        client.admin.command("dropUser", user)

    # The configuration still lists the removed region.
    names = [*catalog_names, *deployment.list_nodes(kept)]
    deployment.stop_nodes(names, signal.SIGTERM)
    deployment.start_nodes(names)
    assert all(deployment.wait_until_ready(name) for name in names)
    client = deployment.create_client(kept)
    client.admin.command("createDatabase", "user_2", region=kept)
    assert client.admin.command("usersInfo", user)["users"] == []
    assert deployment.start_node(f"{removed}-store-0").wait(30) == 1
    # This store knows only catalog nodes that have been replaced.
    view_path.write_bytes(old_view)
    assert deployment.start_node(f"{removed}-store-1").wait(20) == 1

    # On these disks, the removed region alone is the majority.
    deployment.stop_nodes(catalog_names)
    deployment.erase_disks(catalog_names)
    for name in catalog_names:
        (deployment.directory / f"{name}.old").rename(deployment.directory / name)
    deployment.start_nodes(catalog_names)
    assert all(deployment.wait_until_ready(name) for name in catalog_names)
    client.admin.command("createDatabase", "user_3", region=kept)
    assert client.admin.command("usersInfo", user)["users"] == []
    assert client.admin.command("describeCatalog")["removedRegions"] == [removed]


@pytest.mark.slow
def test_keep_all_promises_through_a_removal(tmp_path: Path) -> None:
    command = [str(REPOSITORY_DIRECTORY / "scripts/check-promises"), "run", str(tmp_path), "--load-rate=100"]
    result = subprocess.run([*command, "--remove-region"], env={**os.environ, "HEARTHDB_BINARY": str(BINARY_PATH)})
    assert result.returncode == 0, f"the record and the nodes' logs are in {tmp_path}"
