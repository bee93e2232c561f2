"""Starts local clusters of real processes for tests, and injects faults into them."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from pymongo import MongoClient
from pymongo.database import Database as GenericDatabase

Document = dict[str, Any]
Client = MongoClient[Document]
Database = GenericDatabase[Document]
T = TypeVar("T")

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures"
BINARY_PATH = Path(os.environ.get("HEARTHDB_BINARY", REPOSITORY_DIRECTORY / "target/quick/hearthdb")).resolve()
REGIONS = ("us-east", "eu-west", "ap-south")
# A cluster of at most 50 nodes uses three blocks above its base port, so four clusters fit into 1,000 ports.
PORT_OFFSETS = [block_offset + index for block_offset in (0, 100, 600) for index in range(50)]
FIRST_EPHEMERAL_PORT = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
END_PORT = min(max(FIRST_EPHEMERAL_PORT, 14000), 32000)
# These lie below Linux's ephemeral ports, so an outgoing connection cannot take the port of a stopped node.
PORT_RANGE_STARTS = range(max(END_PORT - 22000, 2000), END_PORT - 999, 1000)
CLUSTER_OFFSETS = [0, 50, 200, 250]
# Clusters fill the first ranges, so that the last ones remain whole for fault cases.
BASE_PORTS = [port + offset for port in PORT_RANGE_STARTS for offset in CLUSTER_OFFSETS]


class BrokenPromiseError(Exception):
    """A test completed its setup and observed a wrong outcome. Only this counts as an expected failure."""


def wait_until(
    condition: Callable[[], T | None], description: str, timeout_s: float = 60, interval_s: float = 0.05
) -> T:
    """Polls `condition` until it returns a truthy value, and returns that value."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_s} s waiting until {description}")
        time.sleep(interval_s)
    return result


def is_process_stopped(process_id: int) -> bool:
    """Returns whether every thread is stopped or has exited."""
    try:
        stats = [path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):
        return False
    return all(stat.rpartition(")")[2].split()[0] in "TZ" for stat in stats)


def run_hearthdb(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    """Runs the `hearthdb` command. With `check`, a nonzero exit status fails the test and shows the output."""
    result = subprocess.run([BINARY_PATH, *map(str, arguments)], capture_output=True, text=True)
    assert not check or result.returncode == 0, f"exit status {result.returncode}: {result.stdout}{result.stderr}"
    return result


def generate_name(prefix: str = "user") -> str:
    """Returns a database, user or schema name that no other test uses."""
    return f"{prefix}_{uuid.uuid4().hex[:12]}"


def replace_credentials(uri: str, user: str, password: str) -> str:
    return f"mongodb://{user}:{password}@{uri.rpartition('@')[2]}"


def is_port_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


@contextlib.contextmanager
def reserve_ports(is_whole_range: bool = False) -> Iterator[int]:
    """Yields a base port whose `PORT_OFFSETS` are free, or with `is_whole_range` the first of 1,000 free ports.

    Abstract sockets exclude other test processes.
    """
    base_ports = PORT_RANGE_STARTS[::-1] if is_whole_range else BASE_PORTS
    cluster_offsets = CLUSTER_OFFSETS if is_whole_range else [0]
    port_offsets = range(1000) if is_whole_range else PORT_OFFSETS
    with contextlib.ExitStack() as reservation:

        def try_each_range() -> int | None:
            for base_port in base_ports:
                with contextlib.suppress(OSError):
                    for offset in cluster_offsets:
                        lock_name = f"\0hearthdb-test-{base_port + offset}"
                        reservation.enter_context(socket.socket(socket.AF_UNIX)).bind(lock_name)
                    if all(is_port_free(base_port + offset) for offset in port_offsets):
                        return base_port
                reservation.close()
            return None

        yield wait_until(try_each_range, "a port range is free", timeout_s=500)


@dataclass(frozen=True)
class Node:
    """One entry of `cluster.json`. A restart changes `pid`."""

    name: str
    role: str
    region: str
    pid: int
    state: str
    address: str
    data_dir: str
    log_file: str
    metrics_url: str

    def fetch_endpoint(self, path: str) -> str:
        """Returns the body of one of the node's HTTP endpoints. Raises `OSError` unless the status is 200."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.metrics_url.replace("/metrics", path), timeout=30) as response:
            return str(response.read().decode())


class Cluster:
    """One `hearthdb cluster start` process and its nodes."""

    def __init__(
        self, directory: Path, regions: Sequence[str], arguments: Sequence[object], environment: Mapping[str, str]
    ) -> None:
        self.directory = directory
        self.regions = tuple(regions)
        self.log_path = directory.with_suffix(".log")
        self._arguments = ["--dir", directory, "--regions", ",".join(regions), *arguments]
        self._environment = {**os.environ, **environment}
        self._launcher: subprocess.Popen[bytes] | None = None
        self._clients: list[Client] = []

    def start_nodes(self) -> None:
        """Starts all nodes on the contents of `directory`, and waits until they serve."""
        cluster_file = self.directory / "cluster.json"
        with self.log_path.open("a") as log_file:
            command = [str(BINARY_PATH), "cluster", "start", *map(str, self._arguments)]
            launcher = subprocess.Popen(command, stdout=log_file, stderr=log_file, env=self._environment)
        self._launcher = launcher

        def is_serving() -> bool:
            assert launcher.poll() is None, f"`hearthdb cluster start` exited: {self.log_path.read_text()}"
            return cluster_file.exists()

        wait_until(is_serving, "the cluster serves", timeout_s=120)

    def stop_nodes(self) -> None:
        """Stops the launcher and all nodes, and keeps their data. Clients stay open."""
        if self._launcher is None:
            return
        self._launcher.terminate()
        self._launcher.wait(timeout=60)
        self._launcher = None

    def close_clients(self) -> None:
        while self._clients:
            self._clients.pop().close()

    def read_cluster_file(self) -> Document:
        contents: Document = json.loads((self.directory / "cluster.json").read_text())
        return contents

    def get_uri(self, region: str | None = None) -> str:
        """Returns the root user's connection string for `region`, by default the first."""
        return str(self.read_cluster_file()["regions"][region or self.regions[0]]["uri"])

    def connect_client(self, region: str | None = None, front_index: int | None = None, **options: Any) -> Client:
        """Returns a new client of the region's fronts, or of only one of them, which is closed with the cluster.

        `options` go to `MongoClient`. The user is root unless they contain `username` and `password`.
        """
        user_info, _, address = self.get_uri(region).rpartition("@")
        host_list, _, suffix = address.partition("/")
        hosts = host_list if front_index is None else host_list.split(",")[front_index]
        self._clients.append(MongoClient(f"{user_info}@{hosts}/{suffix}", **options))
        return self._clients[-1]

    def create_database(self, region: str | None = None, **fields: Any) -> Database:
        """Creates a database with a new name in `region`, and returns it on a new client of that region."""
        client, name = self.connect_client(region), generate_name()
        client.admin.command("createDatabase", name, region=region or self.regions[0], **fields)
        return client[name]

    def list_nodes(self, role: str | None = None, region: str | None = None) -> list[Node]:
        entries = self.read_cluster_file()["nodes"]
        nodes = [Node(**{field: entry[field] for field in Node.__dataclass_fields__}) for entry in entries]
        return [node for node in nodes if role in (None, node.role) and region in (None, node.region)]

    def get_node(self, name: str) -> Node:
        return {node.name: node for node in self.list_nodes()}[name]

    def _signal_node(self, name: str, signal_number: int) -> None:
        node = self.get_node(name)
        assert node.state == "running", f"node {name} is not running"
        os.kill(node.pid, signal_number)

    def kill_nodes(self, *names: str) -> None:
        """Sends SIGKILL to all `names` at once, and waits until the processes have exited."""
        for name in names:
            self._signal_node(name, signal.SIGKILL)
        wait_until(lambda: all(self.get_node(name).state == "exited" for name in names), f"nodes {names} have exited")

    def pause_node(self, name: str) -> None:
        """Sends SIGSTOP, and waits until it has stopped all threads, which takes milliseconds on a busy machine."""
        process_id = self.get_node(name).pid
        self._signal_node(name, signal.SIGSTOP)
        wait_until(lambda: is_process_stopped(process_id), f"node {name} has stopped", interval_s=0.001)

    def resume_node(self, name: str) -> None:
        self._signal_node(name, signal.SIGCONT)

    def restart_node(self, name: str, binary: str | Path | None = None) -> None:
        """Starts a dead node on the current contents of its data directory."""
        run_hearthdb("cluster", "restart", name, "--dir", self.directory, *(["--binary", binary] if binary else []))

    def restart_nodes(self, *names: str, interval_s: float = 0) -> None:
        """Starts dead nodes `interval_s` apart, without waiting for the readiness of the earlier ones.

        `restart_node` waits 3 s for a node that lacks a quorum, so a loop can outlast the revocation proof of 8 s.
        """

        def restart_after_delay(index: int) -> None:
            time.sleep(index * interval_s)
            self.restart_node(names[index])

        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(restart_after_delay, range(len(names))))

    def isolate_target(self, node_or_region: str) -> None:
        run_hearthdb("cluster", "isolate", node_or_region, "--dir", self.directory)

    def heal_network(self) -> None:
        run_hearthdb("cluster", "heal", "--dir", self.directory)

    def wait_for_replicas(self, region: str) -> None:
        """Waits until every replica in `region` is healthy, so that the region tolerates another failure."""
        admin = self.connect_client(region).admin

        def is_healthy() -> bool:
            shards = admin.command("describeRegion", region)["shards"]
            states = {replica["state"] for shard in shards for replica in shard["replicas"]}
            return states == {"healthy"} and all(shard.get("leader") for shard in shards)

        wait_until(is_healthy, f"all replicas in {region} are healthy")

    def sum_metric(self, metric: str, role: str | None = None, region: str | None = None) -> float:
        """Returns the sum of a Prometheus metric over all its labels and the matching nodes, which must be running."""
        total = 0.0
        for node in self.list_nodes(role, region):
            lines = node.fetch_endpoint("/metrics").splitlines()
            total += sum(float(line.split()[-1]) for line in lines if line.startswith((f"{metric} ", f"{metric}{{")))
        return total

    def format_log_tails(self, line_count: int = 15) -> str:
        paths = [self.log_path, *sorted(self.directory.glob("logs/*.log"))]
        tails = ([f"== {path.name}", *path.read_text(errors="replace").splitlines()[-line_count:]] for path in paths)
        return "\n".join(line for tail in tails for line in tail)


@contextlib.contextmanager
def open_cluster(
    directory: Path,
    regions: Sequence[str],
    arguments: Sequence[object] = (),
    environment: Mapping[str, str] | None = None,
) -> Iterator[Cluster]:
    """Runs a cluster in `directory` on free ports, with `arguments` appended to `hearthdb cluster start`."""
    with reserve_ports() as base_port, contextlib.ExitStack() as cleanup:
        cluster = Cluster(directory, regions, ["--base-port", base_port, *arguments], environment or {})
        cleanup.callback(cluster.stop_nodes)
        cleanup.callback(cluster.close_clients)
        # pytest shows this output only for a failed test.
        cleanup.callback(lambda: print(cluster.format_log_tails()))
        cluster.start_nodes()
        yield cluster


@contextlib.contextmanager
def run_cluster(
    regions: Sequence[str] = REGIONS, arguments: Sequence[object] = (), environment: Mapping[str, str] | None = None
) -> Iterator[Cluster]:
    """Runs a new cluster in a temporary directory."""
    with (
        tempfile.TemporaryDirectory(prefix="hearthdb-test-") as directory,
        open_cluster(Path(directory, "cluster"), regions, arguments, environment) as cluster,
    ):
        yield cluster
