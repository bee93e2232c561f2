"""The local cluster's launcher, TLS, and nodes that are started one by one from a configuration file."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from pymongo.errors import ServerSelectionTimeoutError

from bootstrap import UNAVAILABLE, run_init
from harness import (
    BINARY_PATH,
    REPOSITORY_DIRECTORY,
    open_cluster,
    reserve_ports,
    run_cluster,
    run_hearthdb,
    wait_until,
)
from journal_writers import run_writers


def read_process_field(pid: int, field: str) -> str | None:
    """Returns the first word of a field in the process's status, or None if there is no such process."""
    try:
        return str(re.findall(rf"(?m)^{field}:\s+(\S+)", Path(f"/proc/{pid}/status").read_text())[0])
    except (FileNotFoundError, ProcessLookupError):
        return None


def test_tls_serves_clients_and_nodes_and_secrets_stay_private() -> None:
    with run_cluster(["us-east"], ["--tls", "--set", "log_level=debug"]) as cluster:
        database, document = cluster.create_database(), {"_id": 1, "data": bytes(range(256)) * 20_000}
        database.photos.insert_one(document)
        assert database.photos.find_one() == document
        assert database.name in run_hearthdb("list-databases", "--dir", cluster.directory).stdout
        plaintext_uri = cluster.get_uri().partition("&tls")[0]
        assert run_hearthdb("status", "--uri", plaintext_uri, check=False).returncode != 0

        other_directory = cluster.directory / "other-authority"
        run_hearthdb("generate-certificate", "other", "--dir", other_directory, "--hosts", "127.0.0.1")
        distrusting = cluster.connect_client(tlsCAFile=str(other_directory / "ca.pem"), serverSelectionTimeoutMS=3000)
        with pytest.raises(ServerSelectionTimeoutError, match="CERTIFICATE_VERIFY_FAILED"):
            distrusting.admin.command("ping")

        secret_paths = [cluster.directory / "config" / name for name in ("cluster.secret", "root.password")]
        for path in [*secret_paths, *cluster.directory.glob("config/*key*"), cluster.directory / "cluster.json"]:
            assert path.stat().st_mode & 0o777 == 0o600, path
        for node in cluster.list_nodes():
            log, command_line = Path(node.log_file).read_text(), Path(f"/proc/{node.pid}/cmdline").read_text()
            assert all("message" in json.loads(line) for line in log.splitlines())
            assert not any(path.read_text().strip() in log + command_line for path in secret_paths)


def test_cluster_reopens_on_other_ports_and_nodes_die_with_the_launcher() -> None:
    with run_cluster(["us-east"]) as cluster, reserve_ports() as other_port:
        database = cluster.create_database()
        database.profile.insert_one({"_id": 1})
        start_arguments = ["cluster", "start", "--dir", cluster.directory, "--base-port", other_port]
        assert "in use by another process" in run_hearthdb(*start_arguments, check=False).stderr
        cluster.stop_nodes()
        assert "--stores 3" in run_hearthdb(*start_arguments, "--stores", 5, check=False).stderr
        with socket.create_server(("127.0.0.1", other_port)):
            assert f"cannot listen on 127.0.0.1:{other_port}" in run_hearthdb(*start_arguments, check=False).stderr

        with open_cluster(cluster.directory, cluster.regions) as reopened:
            assert reopened.connect_client()[database.name].profile.find_one() == {"_id": 1}
            reopened.close_clients()
            nodes = reopened.list_nodes()
            reopened.pause_node(nodes[0].name)
            os.kill(int(read_process_field(nodes[0].pid, "PPid") or ""), signal.SIGKILL)
            wait_until(lambda: all(read_process_field(node.pid, "State") in (None, "Z") for node in nodes), "all exit")


def test_added_store_and_region_serve_and_survive_reopening() -> None:
    with run_cluster(["us-east"]) as cluster:
        database = cluster.create_database()
        with run_writers([database]) as writers:
            store = run_hearthdb("cluster", "add-store", "us-east", "--dir", cluster.directory).stdout.strip()
            uri = run_hearthdb("cluster", "add-region", "eu-west", "--dir", cluster.directory).stdout.strip()
            assert uri == cluster.get_uri("eu-west")
            run_hearthdb("move-database", database.name, "--to-region", "eu-west", "--uri", uri)
            writers.wait_for_commits(2)
        expected_profile = database.profile.find_one()
        cluster.stop_nodes()
        cluster.start_nodes()
        assert store in run_hearthdb("describe-region", "us-east", "--uri", uri).stdout
        assert cluster.connect_client("eu-west")[database.name].profile.find_one() == expected_profile


def test_rolling_restart_of_every_node_fails_no_transaction() -> None:
    with run_cluster(["us-east"]) as cluster, run_writers([cluster.create_database() for _ in range(3)]) as writers:
        for node in cluster.list_nodes():
            cluster.restart_node(node.name)
            assert cluster.get_node(node.name).pid != node.pid
            writers.wait_for_commits()
            assert f"{node.name} exited (exit status: 0)" in cluster.log_path.read_text()


def test_nodes_start_one_by_one_from_the_sample_configuration(tmp_path: Path) -> None:
    with reserve_ports() as base_port, contextlib.ExitStack() as cleanup:
        ports = iter(range(base_port + 2, base_port + 50, 2))
        sample = (REPOSITORY_DIRECTORY / "packaging/hearthdb.toml").read_text()
        config_path = tmp_path / "hearthdb.toml"
        config_path.write_text(re.sub(r'address = "[^"]*"', lambda _: f'address = "localhost:{next(ports)}"', sample))
        run_hearthdb("generate-secret", tmp_path / "cluster.secret")
        run_hearthdb("generate-secret", tmp_path / "root.password")
        run_hearthdb("generate-certificate", "node", "--dir", tmp_path, "--hosts", "localhost,127.0.0.1")

        commands = [["front", "--region", "us-east", "--listen", f"127.0.0.1:{base_port}"]]
        for name, role in re.findall(r'name = "([\w-]+-(store|catalog)-\d)"', sample):
            commands.append([role, "--name", name, "--data-dir", str(tmp_path / name)])

        def start_node(command: list[str]) -> None:
            process = subprocess.Popen([BINARY_PATH, *command, "--config", config_path, "--threads", "2"])
            cleanup.callback(process.wait)
            cleanup.callback(process.kill)

        for command in commands[:-1]:
            start_node(command)
        result = run_init(config_path, "--timeout-seconds=1", check=False)
        assert result.returncode == UNAVAILABLE and commands[-1][2] in result.stderr
        start_node(commands[-1])
        run_init(config_path)

        password = (tmp_path / "root.password").read_text().strip()
        uri = f"mongodb://root:{password}@127.0.0.1:{base_port}/?tls=true&tlsCAFile={tmp_path}/ca.pem"
        arguments = ["create-database", "user_1", "--region", "ap-south", "--uri", uri]
        wait_until(lambda: run_hearthdb(*arguments, check=False).returncode == 0, "a database is created")

        names = [f"new-{index}" for index in range(3)]
        stores = ", ".join(f'{{name = "{name}", address = "localhost:{next(ports)}"}}' for name in names)
        with config_path.open("a") as file:
            file.write(f'[[regions]]\nname = "new"\nstores = [{stores}]')
        for name in names:
            start_node(["store", "--name", name, "--data-dir", str(tmp_path / name)])
        assert run_hearthdb("add-region", "other", "--config", config_path, "--uri", uri, check=False).returncode == 2
        for _ in range(2):
            run_hearthdb("add-region", "new", "--config", config_path, "--uri", uri)
        run_hearthdb("create-database", "user_2", "--region", "new", "--uri", uri)


def test_configuration_mistake_names_the_file_and_the_key(tmp_path: Path) -> None:
    config_path = tmp_path / "front.toml"
    with reserve_ports() as port:
        topology = f"""
            region = "us-east"
            catalog_nodes = [{{name = "catalog", region = "us-east", address = "127.0.0.1:{port + 2}"}}]
            regions = [{{name = "us-east", stores = [{{name = "store", address = "127.0.0.1:{port + 3}"}}]}}]
        """
        loopback = f'listen = "127.0.0.1:{port}"\n'
        for lines, key, expected_text in [
            (f'listen = "0.0.0.0:{port}"', "listen", "--insecure-no-tls"),
            (f'{loopback}metrics_listen = "0.0.0.0:{port + 1}"', "metrics_listen", "--insecure-no-tls"),
            (f'{loopback}secret_file = "missing"', "secret_file", str(tmp_path / "missing")),
            (f"{loopback}front.max_conections = 1", "front.max_conections", "max_connections"),
        ]:
            config_path.write_text(topology + lines)
            result = run_hearthdb("front", "--config", config_path, check=False)
            assert result.returncode == 2
            assert f"{config_path}: key `{key}`" in result.stderr
            assert expected_text in result.stderr
