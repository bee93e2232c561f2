"""Starts local clusters of real processes for tests, and injects faults into them."""

import contextlib
import functools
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

from memory_cap import MemoryCap
from outcomes import Failure

Document = dict[str, Any]
Client = MongoClient[Document]
Database = GenericDatabase[Document]
T = TypeVar("T")

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures"
PROGRAM_DIRECTORY = REPOSITORY_DIRECTORY / "tests/support/programs"
# Lets a child process import the modules of `tests/support`.
PYTHON_ENVIRONMENT = {**os.environ, "PYTHONPATH": str(REPOSITORY_DIRECTORY / "tests/support")}
BINARY_PATH = Path(os.environ.get("HEARTHDB_BINARY", REPOSITORY_DIRECTORY / "target/quick/hearthdb")).resolve()
REGIONS = ("us-east", "eu-west", "ap-south")
PASSWORD = "test-password"
DEFAULT_MEMORY_CAP_MIB = 3072
# The socket timeout exceeds front.request_timeout_ms, so that the front's error arrives first.
SMALL_CLUSTER_CLIENT_OPTIONS = {"socketTimeoutMS": 45_000, "serverSelectionTimeoutMS": 10_000, "maxPoolSize": 200}
# A cluster of at most 50 nodes uses three blocks above its base port, so four clusters fit into 1,000 ports.
PORT_OFFSETS = [block_offset + index for block_offset in (0, 100, 600) for index in range(50)]
FIRST_EPHEMERAL_PORT = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
END_PORT = min(max(FIRST_EPHEMERAL_PORT, 14000), 32000)
# These lie below Linux's ephemeral ports, so an outgoing connection cannot take the port of a stopped node.
PORT_RANGE_STARTS = range(max(END_PORT - 22000, 2000), END_PORT - 999, 1000)
CLUSTER_OFFSETS = [0, 50, 200, 250]
# Clusters fill the first ranges, so that the last ones remain whole for `run_small_cluster`.
BASE_PORTS = [port + offset for port in PORT_RANGE_STARTS for offset in CLUSTER_OFFSETS]


class BrokenPromiseError(Exception):
    """A test completed its setup and observed a wrong outcome. Only this counts as an expected failure."""


def assert_promise(is_kept: object, description: str) -> None:
    """Replaces `assert` in a test with the marker `known_issue`, which must not expect an assertion of its setup."""
    __tracebackhide__ = True
    if not is_kept:
        raise BrokenPromiseError(description)


def require_condition(is_met: object, description: str) -> None:
    """Fails the test if its setup has not reached the state that `description` names."""
    __tracebackhide__ = True
    if not is_met:
        raise RuntimeError(f"precondition not met: {description}")


def poll_until(condition: Callable[[], object], timeout_s: float, interval_s: float = 0.1) -> bool:
    """Returns whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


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
    """One `hearthdb cluster start` process and its nodes, with the clients and further processes of a test.

    `cleanup` is closed before the nodes stop. `client_options` are the defaults of `connect_client`.
    """

    def __init__(
        self, directory: Path, regions: Sequence[str], arguments: Sequence[object], environment: Mapping[str, str]
    ) -> None:
        self.directory = directory
        self.regions = tuple(regions)
        self.log_path = directory.with_suffix(".log")
        self.temporary_directory = directory.parent
        self.binary = str(BINARY_PATH)
        self.cleanup = contextlib.ExitStack()
        self.client_options: Mapping[str, Any] = {}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.memory_cap = MemoryCap(self, DEFAULT_MEMORY_CAP_MIB)
        self._arguments = ["--dir", directory, "--regions", ",".join(regions), *arguments]
        self._environment = {**os.environ, **environment}
        self.launcher: subprocess.Popen[bytes] | None = None
        self._clients: list[Client] = []

    @property
    def base_port(self) -> int:
        """The port of the first region's first front."""
        return int(str(self._arguments[self._arguments.index("--base-port") + 1]))

    @functools.cached_property
    def client(self) -> Client:
        """A root client of the first region."""
        return self.connect_client()

    def start_nodes(self) -> None:
        """Starts all nodes on the contents of `directory`, and waits until they serve."""
        cluster_file = self.directory / "cluster.json"
        with self.log_path.open("a") as log_file:
            command = [self.binary, "cluster", "start", *map(str, self._arguments)]
            launcher = subprocess.Popen(command, stdout=log_file, stderr=log_file, env=self._environment)
        self.launcher = launcher

        def is_serving() -> bool:
            assert launcher.poll() is None, f"`hearthdb cluster start` exited: {self.log_path.read_text()}"
            return cluster_file.exists()

        wait_until(is_serving, "the cluster serves", timeout_s=120)

    def stop_nodes(self) -> None:
        """Stops the launcher and all nodes, and keeps their data. Clients stay open."""
        if self.launcher is None:
            return
        self.launcher.terminate()
        self.launcher.wait(timeout=60)
        self.launcher = None

    def start_process(self, *arguments: object) -> subprocess.Popen[bytes]:
        """Starts the binary with `arguments`, and appends it to `processes`. `cleanup` kills it."""
        with (self.temporary_directory / f"process-{len(self.processes)}.log").open("wb") as log_file:
            process = subprocess.Popen([self.binary, *map(str, arguments)], stdout=log_file, stderr=log_file)
        self.processes.append(process)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def read_output(self, process_index: int) -> str:
        """Returns the end of the output of `processes[process_index]`."""
        return (self.temporary_directory / f"process-{process_index}.log").read_text().strip()[-200:]

    def run_cli(self, *arguments: object, check: bool = True) -> str | Failure:
        """Runs a subcommand on this cluster. Returns "ok", or without `check` a Failure with the exit status."""
        command = [self.binary, *map(str, arguments), "--dir", str(self.directory)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        message = " ".join(result.stderr.split()).removeprefix("error: ")
        require_condition(result.returncode == 0 or not check, f"{command[1:3]} succeeds, but it printed {message!r}")
        return "ok" if result.returncode == 0 else Failure(result.returncode, message)

    def close_clients(self) -> None:
        vars(self).pop("client", None)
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
        client: Client = MongoClient(f"{user_info}@{hosts}/{suffix}", **{**self.client_options, **options})
        self._clients.append(client)
        self.cleanup.callback(client.close)
        return client

    def create_user(self, name: str, role: str, database_pattern: str) -> Client:
        """Creates a user with `PASSWORD`, and returns a client that logs in as that user."""
        self.client.admin.command("createUser", name, pwd=PASSWORD, roles=[{"role": role, "db": database_pattern}])
        return self.connect_client(username=name, password=PASSWORD)

    def create_named_database(self, name: str = "user_a", region: str | None = None, **fields: Any) -> Database:
        """Creates the database `name` in `region`, and returns it on `client`."""
        self.client.admin.command("createDatabase", name, region=region or self.regions[0], **fields)
        return self.client[name]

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

    def read_rss_mib(self, pid: int) -> int | None:
        """Returns None unless `pid` is a child of the launcher or of this process, so that a reused id is ignored."""
        try:
            status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
        except OSError:
            return None
        is_child = int(status["PPid"]) in (self.launcher and self.launcher.pid, os.getpid())
        return int(status.get("VmRSS", "0").split()[0]) // 1024 if is_child else None

    def kill_process(self, pid: int) -> None:
        if self.read_rss_mib(pid) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def kill_running_nodes(self, *names: str) -> None:
        """Kills those of `names`, or of all nodes, that still run. `kill_nodes` fails for a node that has exited."""
        pids = [node.pid for node in self.list_nodes() if node.name in names or not names]
        for pid in pids:
            self.kill_process(pid)
        poll_until(lambda: all(self.read_rss_mib(pid) is None for pid in pids), 10, 0.02)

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
    is_whole_port_range: bool = False,
    binary: str | Path = BINARY_PATH,
) -> Iterator[Cluster]:
    """Runs a cluster in `directory` on free ports, with `arguments` appended to `hearthdb cluster start`."""
    with reserve_ports(is_whole_port_range) as base_port, contextlib.ExitStack() as cleanup:
        cluster = Cluster(directory, regions, ["--base-port", base_port, *arguments], environment or {})
        cluster.binary = str(binary)
        cleanup.callback(cluster.stop_nodes)
        cleanup.push(cluster.cleanup)
        # pytest shows this output only for a failed test.
        cleanup.callback(lambda: print(cluster.format_log_tails()))
        cluster.start_nodes()
        yield cluster


@contextlib.contextmanager
def run_cluster(
    regions: Sequence[str] = REGIONS,
    arguments: Sequence[object] = (),
    environment: Mapping[str, str] | None = None,
    binary: str | Path = BINARY_PATH,
) -> Iterator[Cluster]:
    """Runs a new cluster in a temporary directory."""
    with (
        tempfile.TemporaryDirectory(prefix="hearthdb-test-") as directory,
        open_cluster(Path(directory, "cluster"), regions, arguments, environment, binary=binary) as cluster,
    ):
        yield cluster


@contextlib.contextmanager
def run_small_cluster(
    region_count: int = 1, arguments: Sequence[object] = (), memory_cap_mib: int = DEFAULT_MEMORY_CAP_MIB
) -> Iterator[Cluster]:
    """Runs a new cluster with one single-threaded front per region, and fails if a node exceeds `memory_cap_mib`.

    The 1,000 ports from `base_port` are reserved, so the test can start proxies and further nodes on them.
    """
    arguments = ["--fronts", 1, "--front-threads", 1, *arguments]
    with (
        tempfile.TemporaryDirectory(prefix="hearthdb-") as directory,
        open_cluster(Path(directory, "cluster"), REGIONS[:region_count], arguments, None, True) as cluster,
    ):
        # A graceful stop would wait for the nodes that the test has paused or cut off.
        cluster.cleanup.callback(cluster.kill_running_nodes)
        cluster.memory_cap.limit_mib = memory_cap_mib
        cluster.cleanup.enter_context(cluster.memory_cap.enforce_limit())
        cluster.client_options = SMALL_CLUSTER_CLIENT_OPTIONS
        cluster.client = cluster.connect_client()
        yield cluster
    memory_cap = cluster.memory_cap
    assert not memory_cap.violations, f"killed above {memory_cap.limit_mib} MiB: {', '.join(memory_cap.violations)}"
