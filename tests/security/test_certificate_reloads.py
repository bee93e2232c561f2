"""Certificate reloads and pending TLS handshakes leave a node available."""

import contextlib
import os
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest

from harness import (
    REGIONS,
    assert_promise,
    poll_until,
    run_cluster,
    run_hearthdb,
    wait_until,
)

CASES = ["trigger", "control"]


@pytest.mark.slow
@pytest.mark.parametrize("has_other_authority", [True, False], ids=CASES)
def test_reload_of_an_unverifiable_certificate_keeps_the_region_available(
    tmp_path: Path, has_other_authority: bool
) -> None:
    """The trigger's renewal runs in an empty `--dir`, and so creates another authority. Then the front restarts."""
    with run_cluster(REGIONS[:1], ["--tls", "--fronts", 1]) as cluster:
        directory, database = cluster.directory / "config", cluster.create_named_database()
        database.entries.insert_one({"_id": 1})
        previous_files = {name: (directory / name).read_bytes() for name in ("node.crt", "node.key")}
        for name in [] if has_other_authority else ["ca.pem", "ca-key.pem"]:
            shutil.copy(directory / name, tmp_path)
        run_hearthdb("generate-certificate", "node", "--dir", tmp_path, "--hosts", "127.0.0.1")
        for name in previous_files:
            shutil.copy(tmp_path / name, directory)
        stores = cluster.list_nodes("store")
        for store in stores:
            os.kill(store.pid, signal.SIGHUP)
        wait_until(lambda: all("the certificates" in Path(store.log_file).read_text() for store in stores), "reload")
        # All nodes of a local cluster share these files, and the front must keep its valid certificate.
        for name, contents in previous_files.items():
            (directory / name).write_bytes(contents)
        time.sleep(3)
        failed_count = cluster.sum_metric("hearthdb_certificate_reload_failed", "store")
        check_status = run_hearthdb("status", "--check", "--dir", cluster.directory, check=False).returncode
        cluster.run_cli("cluster", "restart", cluster.list_nodes("front")[0].name, check=False)

        def is_served() -> bool:
            arguments = ("describe-database", database.name, "--dir", cluster.directory)
            return run_hearthdb(*arguments, check=False).returncode == 0

        is_available = poll_until(is_served, 20, 1)
        cluster.cleanup.callback(cluster.kill_running_nodes)
        log_lines = Path(cluster.list_nodes("front")[0].log_file).read_text().splitlines()
        errors = [line[40:300] for line in log_lines if "certificate" in line]
        assert_promise(
            is_available,
            f"the restarted front does not serve, and logs {errors[-1:]}; before, "
            f"certificate_reload_failed was {failed_count:.0f} on the stores, "
            f"and `status --check` exited with {check_status}",
        )


@pytest.mark.slow
@pytest.mark.parametrize("arguments", [["--tls"], []], ids=CASES)
def test_silent_connections_give_way_to_a_login(arguments: list[str]) -> None:
    """200 connections that send nothing fill `front.max_connections`. The limit for them is then 250 ms."""
    settings = ["--fronts", 1, "--set", "front.max_connections=200", *arguments]
    with run_cluster(REGIONS[:1], settings) as cluster, contextlib.ExitStack() as sockets:
        for _ in range(200):
            sockets.enter_context(socket.create_connection(("127.0.0.1", cluster.base_port)))
        start_time = time.monotonic()
        cluster.connect_client(serverSelectionTimeoutMS=20_000).list_database_names()
        duration_s = time.monotonic() - start_time
        assert_promise(duration_s < 6, f"a new client was served after {duration_s:.1f} s")


@pytest.mark.slow
@pytest.mark.parametrize("arguments", [["--tls"], []], ids=CASES)
def test_connections_with_one_byte_give_way_to_a_login(arguments: list[str]) -> None:
    """An incomplete `ClientHello` gets the 250 ms of an incomplete first request, and not the 5 s of a login."""
    settings = ["--fronts", 1, "--set", "front.max_connections=200", *arguments]
    with run_cluster(REGIONS[:1], settings) as cluster, contextlib.ExitStack() as sockets:
        for _ in range(200):
            connection = sockets.enter_context(socket.create_connection(("127.0.0.1", cluster.base_port)))
            with contextlib.suppress(ConnectionError):
                connection.send(b"\x16")
        start_time = time.monotonic()
        cluster.connect_client(serverSelectionTimeoutMS=20_000).list_database_names()
        duration_s = time.monotonic() - start_time
        assert_promise(duration_s < 4, f"a new client was served after {duration_s:.1f} s")
