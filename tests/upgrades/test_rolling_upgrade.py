"""Upgrades between real builds.

Needs the releases abacb91 and 0.4.0 in HEARTHDB_ABACB91 and HEARTHDB_0_4_0, and the output of
scripts/build_next_version.py in HEARTHDB_NEXT_VERSION.
"""

import os
import signal
import subprocess
from datetime import datetime
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, mark_time, read_state, restore_copy, wait_for_archive
from control import expect_error
from counter_writers import run_counter_writers
from faults.deployment import start_deployment
from harness import (
    BINARY_PATH,
    REPOSITORY_DIRECTORY,
    Cluster,
    Document,
    generate_name,
    reserve_ports,
    run_cluster,
    run_hearthdb,
    wait_until,
)

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]
NEW_MESSAGE_METRIC = "hearthdb_next_version_messages_total"


def replace_binaries(cluster: Cluster, names: list[str], binary: str | Path) -> None:
    for name in names:
        cluster.restart_node(name, binary)
        cluster.get_node(name).fetch_endpoint("/ready")


def read_files(directory: Path) -> dict[Path, tuple[int, int]]:
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in directory.rglob("*")}


def test_upgrade_roll_back_and_finalize_without_a_failed_request() -> None:
    next_binary = os.environ["HEARTHDB_NEXT_VERSION"]
    with run_cluster(["us-east", "eu-west"]) as cluster:
        admin, names = cluster.connect_client().admin, [node.name for node in cluster.list_nodes()]
        version = admin.command("describeNodes")["clusterVersion"]
        with run_counter_writers([cluster.create_database(region) for region in cluster.regions]):
            replace_binaries(cluster, names, next_binary)
            assert admin.command("describeNodes")["clusterVersion"] == version
            replace_binaries(cluster, names[::-1], BINARY_PATH)
            last_name = "eu-west-front-1"
            replace_binaries(cluster, [name for name in names if name != last_name], next_binary)
            with expect_error(20, f"without cluster version {version + 1}: {last_name}, full error"):
                admin.command("finalizeUpgrade")
            replace_binaries(cluster, [last_name], next_binary)
            assert cluster.sum_metric(NEW_MESSAGE_METRIC) == 0

            run_hearthdb("upgrade", "finalize", "--dir", cluster.directory)
            wait_until(
                lambda: {node["clusterVersion"] for node in admin.command("describeNodes")["nodes"]} == {version + 1},
                "all nodes have the new version",
            )
            wait_until(lambda: cluster.sum_metric(NEW_MESSAGE_METRIC, "front", "eu-west"), "the new message is sent")
            result = run_hearthdb("cluster", "restart", "us-east-store-0", "--dir", cluster.directory, check=False)
            assert f"has cluster version {version + 1}" in result.stderr
            result = run_hearthdb("cluster", "restart", last_name, "--dir", cluster.directory, check=False)
            assert "exit status: 2" in result.stderr and f"the cluster has version {version + 1}" in result.stderr
            replace_binaries(cluster, ["us-east-store-0", last_name, "eu-west-store-0"], next_binary)
        assert cluster.sum_metric("hearthdb_store_damaged_replicas_total") == 0


def test_upgrade_release_0_4_0_with_its_archives_and_backups(tmp_path: Path) -> None:
    """Each stage moves, replaces and restores databases under load, with what all earlier stages have stored."""
    old_binary = os.environ["HEARTHDB_0_4_0"]
    with run_cluster(["us-east", "eu-west"], ["--archive", *FAST_UPLOADS], binary=old_binary) as cluster:
        admin, names = cluster.connect_client().admin, [node.name for node in cluster.list_nodes()]
        journal = cluster.create_database()
        journal.entries.create_index({"text": "text"})
        stages: list[tuple[datetime, Path, Document]] = []

        def check_stage(tool_binary: str | Path) -> None:
            journal.entries.insert_one({"text": f"stage{len(stages)}"})
            admin.command("moveDatabase", journal.name, toRegion=cluster.regions[(len(stages) + 1) % 2])
            path = tmp_path / f"stage-{len(stages)}.backup"
            subprocess.run(
                [tool_binary, "backup", journal.name, "--output", path, "--dir", cluster.directory], check=True
            )
            stages.append((mark_time(), path, read_state(journal)))
            for index, (at_time, backup_path, expected) in enumerate(stages):
                assert journal.entries.count_documents({"$text": {"$search": f"stage{index}"}}) == 1
                assert read_state(restore_copy(journal, at_time)) == expected
                name = generate_name()
                command = [tool_binary, "restore", "--input", backup_path, "--as", name, "--dir", cluster.directory]
                subprocess.run(list(map(str, command)), check=True)
                assert read_state(journal.client[name]) == expected
                wait_for_archive(journal.client[name], mark_time())
                journal.client.drop_database(name)
                admin.command("undropDatabase", name)
                assert read_state(journal.client[name]) == expected

        with run_counter_writers([cluster.create_database(region) for region in cluster.regions]):
            check_stage(old_binary)
            replace_binaries(cluster, names[::2], BINARY_PATH)
            check_stage(old_binary)
            replace_binaries(cluster, names[1::2], BINARY_PATH)
            check_stage(BINARY_PATH)
            assert admin.command("describeNodes")["clusterVersion"] == 4
            replace_binaries(cluster, names[::-1], old_binary)
            check_stage(old_binary)
            replace_binaries(cluster, names, BINARY_PATH)
            assert run_hearthdb("upgrade", "finalize", "--dir", cluster.directory).stdout == "clusterVersion: 5\n"
            check_stage(BINARY_PATH)
            replace_binaries(cluster, names, BINARY_PATH)
            check_stage(BINARY_PATH)
        assert cluster.sum_metric("hearthdb_store_damaged_replicas_total") == 0


def test_keep_all_promises_through_an_upgrade(tmp_path: Path) -> None:
    command = [str(REPOSITORY_DIRECTORY / "scripts/check-promises"), "run", str(tmp_path), "--load-rate=100"]
    command += ["--upgrade-to", os.environ["HEARTHDB_NEXT_VERSION"]]
    result = subprocess.run(command, env={**os.environ, "HEARTHDB_BINARY": str(BINARY_PATH)})
    assert result.returncode == 0, f"the record and the nodes' logs are in {tmp_path}"


def test_leave_the_directory_to_abacb91_until_all_nodes_have_stopped() -> None:
    old_binary, trial_stores = os.environ["HEARTHDB_ABACB91"], ["us-east-store-0", "us-east-store-1"]
    with reserve_ports(is_whole_range=True) as base_port, start_deployment(old_binary, base_port) as deployment:
        client = deployment.create_client()
        client.admin.command("createDatabase", "user_1", region="us-east")
        client.user_1.entries.insert_one({"_id": 1})
        deployment.stop_nodes(trial_stores, signal.SIGTERM)
        files = [read_files(deployment.directory / name) for name in trial_stores]
        deployment.binary = str(BINARY_PATH)
        deployment.start_nodes(trial_stores)
        wait_until(
            lambda: all("up to abacb91" in deployment.get_readiness(name)[1] for name in trial_stores),
            "the stores wait for the old nodes",
        )
        deployment.stop_nodes(trial_stores, signal.SIGTERM)
        assert [read_files(deployment.directory / name) for name in trial_stores] == files
        deployment.binary = old_binary
        deployment.start_nodes(trial_stores)
        assert deployment.wait_until_healthy()

        deployment.stop_nodes(signal_number=signal.SIGTERM)
        deployment.binary = str(BINARY_PATH)
        deployment.start_nodes()
        assert deployment.wait_until_healthy()
        assert list(deployment.create_client().user_1.entries.find()) == [{"_id": 1}]
        deployment.stop_nodes(trial_stores[:1])
        deployment.binary = old_binary
        assert deployment.start_node(trial_stores[0]).wait(30) != 0
        assert "the format version is 3" in deployment.read_log(trial_stores[0])[-1]
