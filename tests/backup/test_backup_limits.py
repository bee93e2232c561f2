"""Backups beside a slow link, few file descriptors, and definitions at the depth limit."""

import contextlib
import os
import select
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from socketserver import BaseRequestHandler, ThreadingTCPServer
from typing import Any

import pytest

from harness import BINARY_PATH, Cluster, generate_name
from region_helpers import REGION, run_region
from scenarios.backups import assert_round_trip
from scenarios.node_addresses import parse_address

LINK_BYTES_PER_SECOND = 1_500_000


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_region(store_count=1) as running_cluster:
        yield running_cluster


class SharedLink(ThreadingTCPServer):
    """A proxy whose connections share `LINK_BYTES_PER_SECOND`."""

    daemon_threads, request_queue_size = True, 128

    def __init__(self, destination: str) -> None:
        super().__init__(("127.0.0.1", 0), BaseRequestHandler)
        self.destination, self.idle_time, self.lock = destination, 0.0, threading.Lock()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with contextlib.suppress(OSError), socket.create_connection(parse_address(self.destination)) as upstream:
            while data := (source := select.select([request, upstream], [], [])[0][0]).recv(16384):
                with self.lock:
                    self.idle_time = max(self.idle_time, time.monotonic()) + len(data) / LINK_BYTES_PER_SECOND
                    delay_s = self.idle_time - time.monotonic()
                time.sleep(max(delay_s, 0))
                (upstream if source is request else request).sendall(data)


def test_backup_over_a_link_on_which_concurrent_transactions_expire(tmp_path: Path) -> None:
    with run_region("limits.max_transaction_duration_ms=3000", store_count=1) as cluster:
        for _ in range(16):
            cluster.create_database().entries.insert_one({"data": os.urandom(LINK_BYTES_PER_SECOND // 2)})
        credentials, _, location = cluster.get_uri().rpartition("@")
        with SharedLink(location.split("/")[0].split(",")[0]) as link:
            threading.Thread(target=link.serve_forever).start()
            try:
                uri = f"{credentials}@127.0.0.1:{link.server_address[1]}/"
                command = [BINARY_PATH, "backup", "--all", "--output", tmp_path / "backup", "--uri", uri]
                subprocess.run(list(map(str, command)), check=True, timeout=90)
            finally:
                link.shutdown()
    assert (tmp_path / "backup").stat().st_size > 8 * LINK_BYTES_PER_SECOND


def test_backup_with_fewer_descriptors_than_its_concurrency(cluster: Cluster, tmp_path: Path) -> None:
    prefix = generate_name()
    names = [f"{prefix}_{index}" for index in range(300)]
    cluster.connect_client().admin.command("createDatabases", names, region=REGION)
    arguments = ["backup", "--prefix", prefix, "--output", tmp_path / "backup", "--dir", cluster.directory, "--json"]
    command = ["sh", "-c", 'ulimit -n 128 && exec "$@"', "sh", BINARY_PATH, *arguments]
    assert '"databases":300' in subprocess.check_output(list(map(str, command)), text=True, timeout=60)


def test_restore_of_definitions_at_the_depth_limit(cluster: Cluster, tmp_path: Path) -> None:
    def build_filter(depth: int) -> Any:
        return {"field": build_filter(depth - 1)} if depth else 1

    database = cluster.create_database()
    database.command("create", "entries", validator=build_filter(199))
    database.entries.create_index("day", partialFilterExpression=build_filter(197))
    assert_round_trip(cluster, tmp_path, database)
