"""The monitors of PyMongo and Node.js learn of a front's exit at once, and recover after its isolation."""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from harness import PROGRAM_DIRECTORY, Cluster, Document, run_cluster, wait_until

with_both_drivers = pytest.mark.parametrize("program", ["monitored_client.js", "monitored_client.py"])
# A driver that polls, or that ignores a request for a check, needs up to 10 s.
MAX_RECOVERY_S = 5


class MonitoredClient:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def run_transaction(self) -> Document:
        """Returns its `status`, and the client's counts of successful awaited heartbeats and of failed heartbeats."""
        assert self.process.stdout is not None
        print(file=self.process.stdin, flush=True)
        return dict(json.loads(self.process.stdout.readline()))


@contextmanager
def start_client(cluster: Cluster, program: str, **options: object) -> Iterator[MonitoredClient]:
    uri = cluster.get_uri() + "".join(f"&{name}={value}" for name, value in options.items())
    interpreter = "node" if program.endswith(".js") else sys.executable
    command = [interpreter, str(PROGRAM_DIRECTORY / program), uri, cluster.create_database().name]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            client = MonitoredClient(process)
            assert client.run_transaction()["status"] == "ok"
            yield client
        finally:
            process.kill()


@with_both_drivers
def test_idle_client_has_no_failed_heartbeat(cluster: Cluster, program: str) -> None:
    with start_client(cluster, program, heartbeatFrequencyMS=500) as client:
        wait_until(lambda: client.run_transaction()["awaited_count"] >= 8, "the monitors stream", timeout_s=15)
        assert client.run_transaction()["failed_count"] == 0


@with_both_drivers
def test_client_leaves_a_killed_front(program: str) -> None:
    with run_cluster(["us-east"], ["--fronts", 2]) as cluster, start_client(cluster, program) as client:
        time.sleep(0.5)
        cluster.kill_nodes(cluster.list_nodes("front")[0].name)
        time.sleep(0.5)
        assert client.run_transaction()["failed_count"] > 0
        assert [client.run_transaction()["status"] for _ in range(20)] == ["ok"] * 20


@pytest.mark.slow
@with_both_drivers
@pytest.mark.parametrize("isolation_s", [2, 6])
def test_client_of_one_front_continues_after_its_isolation(program: str, isolation_s: int) -> None:
    """The first transaction gets ShutdownInProgress, after which a streaming monitor would not check the front."""
    with run_cluster(["us-east"], ["--fronts", 1]) as cluster, start_client(cluster, program) as client:
        cluster.isolate_target(cluster.list_nodes("front")[0].name)
        print(file=client.process.stdin, flush=True)
        time.sleep(isolation_s)
        cluster.heal_network()
        start_time = time.monotonic()
        wait_until(lambda: client.run_transaction()["status"] == "ok", "a transaction commits")
        assert time.monotonic() - start_time < MAX_RECOVERY_S
