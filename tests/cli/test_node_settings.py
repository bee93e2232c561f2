"""Invalid values, changed addresses and a stalled log reader."""

import contextlib
import itertools
import re
import subprocess
import threading
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from control import expect_error
from harness import BINARY_PATH, reserve_ports, run_cluster, run_hearthdb, wait_until
from region_helpers import REGION, add_store, list_stores, run_region, wait_for_members, wait_until_ready
from scenarios.node_addresses import get_config_path

INVALID_USAGE, OPERATION_FAILED = 2, 96


@pytest.mark.parametrize(
    "key",
    [
        "storage.memory_budget_bytes",
        "storage.max_open_files",
        "storage.purge_period_seconds",
        "storage.erasure_deadline_seconds",
        "raft_log.max_segment_bytes",
    ],
)
def test_invalid_value_exits_with_2(tmp_path: Path, key: str) -> None:
    run_hearthdb("generate-secret", tmp_path / "secret")
    with reserve_ports() as port:
        (tmp_path / "store.toml").write_text(f"""
            cluster_id = "test"
            name = "store"
            data_dir = "data"
            secret_file = "secret"
            catalog_nodes = [{{name = "catalog", region = "us-east", address = "127.0.0.1:{port}"}}]
            regions = [{{name = "us-east", stores = [{{name = "store", address = "127.0.0.1:{port + 1}"}}]}}]
            {key} = 0
        """)
        command = [str(BINARY_PATH), "store", "--config", str(tmp_path / "store.toml")]
        result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert result.returncode == INVALID_USAGE and f"key `{key}`" in result.stderr


def test_unresolved_address_permits_a_restart(tmp_path: Path) -> None:
    run_hearthdb("generate-secret", tmp_path / "secret")
    # The resolver rejects a name with an empty label without sending a query.
    (tmp_path / "store.toml").write_text("""
        cluster_id = "test"
        name = "store"
        data_dir = "data"
        secret_file = "secret"
        catalog_nodes = [{name = "catalog", region = "us-east", address = "catalog..invalid:7000"}]
        regions = [{name = "us-east", stores = [{name = "store", address = "store..invalid:7000"}]}]
    """)
    result = run_hearthdb("store", "--config", tmp_path / "store.toml", check=False)
    assert result.returncode == 1 and "does not resolve" in result.stderr


def test_invalid_schema_file_exits_with_2(tmp_path: Path) -> None:
    (tmp_path / "schema.json").write_text("{")
    with run_cluster([REGION]) as cluster:
        arguments = ["--file", tmp_path / "schema.json", "--dir", cluster.directory]
        result = run_hearthdb("apply-schema", "journal", *arguments, check=False)
    assert result.returncode == INVALID_USAGE and "cannot read" in result.stderr


def test_nodes_restart_at_new_addresses() -> None:
    with run_cluster([REGION]) as cluster, contextlib.ExitStack() as cleanup:
        database = cluster.create_database()
        database.entries.insert_one({"_id": 1})
        nodes = cluster.list_nodes()
        peers = [node for node in nodes if node.role != "front"]
        cluster.kill_nodes(*(node.name for node in nodes))
        for node in nodes:
            # The launcher's `peer_addresses` would override the recorded addresses.
            text = re.sub(r"(?m)^\[peer_addresses\]\n(.+\n)+", "", get_config_path(cluster, node).read_text())
            for peer in peers:
                text = text.replace(f'"{peer.address}"', f'"{peer.address.replace("127.0.0.1", "127.0.0.2")}"')
            get_config_path(cluster, node).write_text(text)
            command = [str(BINARY_PATH), node.role, "--config", str(get_config_path(cluster, node))]
            cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
        for node in nodes:
            wait_until_ready(cluster, node.name)
        assert cluster.connect_client()[database.name].entries.distinct("_id") == [1]
        cluster.create_database()


def test_front_that_remembers_or_lists_a_current_store_starts_without_the_catalog() -> None:
    with run_region() as cluster:
        database = cluster.create_database()
        database.entries.insert_one({"_id": 1})
        initial_members = list_stores(cluster)
        members = [add_store(cluster) for _ in initial_members]
        for member, initial_member in zip(members, initial_members, strict=True):
            wait_until_ready(cluster, member)
            database.client.admin.command("decommissionStore", initial_member, region=REGION)
        wait_for_members(cluster, members)
        front = cluster.list_nodes("front")[0]
        cache_path = Path(front.data_dir) / "stores.json"
        wait_until(cache_path.exists, "the front has saved the address of a new store")
        cluster.kill_nodes(front.name, *initial_members, *(node.name for node in cluster.list_nodes("catalog")))
        cluster.restart_node(front.name)
        wait_until_ready(cluster, front.name)
        assert cluster.connect_client(front_index=0)[database.name].entries.distinct("_id") == [1]
        cluster.kill_nodes(front.name)
        cache_path.write_text("damaged")

        store = f'{{name = "{members[0]}", address = "{cluster.get_node(members[0]).address}"}}'
        command = [str(BINARY_PATH), "front", "--config", str(get_config_path(cluster, front))]
        with subprocess.Popen([*command, "--set", f'regions=[{{name = "{REGION}", stores = [{store}]}}]']) as process:
            try:
                wait_until_ready(cluster, front.name)
                assert cluster.connect_client(front_index=0)[database.name].entries.distinct("_id") == [1]
            finally:
                process.kill()


def test_front_with_the_name_of_a_joined_store_is_rejected() -> None:
    with run_region() as cluster:
        store, front = add_store(cluster), cluster.list_nodes("front")[0]
        wait_until((Path(front.data_dir) / "stores.json").exists, "the topology lists the new store")
        log_paths = list((cluster.directory / "logs").iterdir())
        cluster.kill_nodes(front.name)
        command = [str(BINARY_PATH), "front", "--config", str(get_config_path(cluster, front)), "--name", store]
        with subprocess.Popen(command) as process:
            try:
                wait_until(
                    lambda: sum(path.read_text().count("refused a front") for path in log_paths) >= 10,
                    "the stores have refused the front repeatedly",
                )
                wait_until_ready(cluster, store)
            finally:
                process.kill()


def test_front_serves_while_its_log_is_not_read() -> None:
    with run_cluster([REGION]) as cluster:
        front, command_count = cluster.list_nodes("front")[0], 1000
        cluster.kill_nodes(front.name)
        command = [str(BINARY_PATH), "front", "--config", str(get_config_path(cluster, front))]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                wait_until_ready(cluster, front.name)
                admin = cluster.connect_client(front_index=0, socketTimeoutMS=20_000).admin
                database = admin.client[cluster.create_database().name]
                for _ in range(command_count):
                    admin.command("listSchemas")
                # Each of these is rejected, and leaves a record of 1 MiB.
                with expect_error(OPERATION_FAILED, "log is full"):
                    for _ in range(100):
                        with pytest.raises(OperationFailure):
                            admin.command("createDatabases", ["x" * 250] * 4000)
                        admin.command("listMoves")
                assert database.entries.distinct("_id") == []

                assert process.stderr is not None
                records = (line for line in process.stderr if "listSchemas" in line)
                assert len(list(itertools.islice(records, command_count))) == command_count
                threading.Thread(target=process.stderr.read, daemon=True).start()
                wait_until(
                    lambda: admin.command("listMoves", check=False)["ok"], "the front runs control commands again"
                )
            finally:
                process.kill()
