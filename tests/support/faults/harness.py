"""Starts one local cluster per case, and limits the memory of its nodes. Linux only."""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from pymongo import MongoClient
from pymongo.collection import Collection
from pymongo.database import Database
from pymongo.errors import BulkWriteError, OperationFailure, PyMongoError

from bootstrap import find_config_path, start_init

PROGRAM_DIRECTORY = Path(__file__).resolve().parent.parent / "programs"
REGIONS = ("us-east", "eu-west", "ap-south")
PASSWORD = "test-password"
SMALL_DATABASE_LIMIT = ("--set", "limits.max_database_bytes=20000000")
# Exceeds front.request_timeout_ms, so that the front's error arrives first.
SOCKET_TIMEOUT_MS = 45_000
# HostUnreachable, FailedToSatisfyReadPreference and NoSuchTransaction report an outage and not a refusal.
OUTAGE_CODES = (6, 133, 251)

# Whether the outcome is correct, and a description of the outcome.
Verdict = tuple[bool, str]


@dataclass(frozen=True)
class Failure:
    """The error of a request. `code` is None if no server replied."""

    code: int | None
    message: str

    def __repr__(self) -> str:
        return f"error {self.code} ({self.message[:100]})"


def capture_outcome(function: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    """Return the result of `function`, or a Failure if it raises a driver error."""
    try:
        return function(*arguments, **options)
    except OperationFailure as error:
        details = error.details or {}
        if isinstance(error, BulkWriteError):
            details = (details["writeErrors"] or details["writeConcernErrors"])[0]
        return Failure(details.get("code"), details.get("errmsg", str(error)))
    except PyMongoError as error:
        return Failure(None, str(error))


def capture_status(function: Callable[..., Any], *arguments: Any, **options: Any) -> str | Failure:
    """Return "ok", or a Failure if `function` raises a driver error."""
    outcome = capture_outcome(function, *arguments, **options)
    return outcome if isinstance(outcome, Failure) else "ok"


def is_server_error(outcome: object) -> bool:
    return isinstance(outcome, Failure) and outcome.code is not None


def is_refusal(outcome: object, message_pattern: str = "") -> bool:
    """Return whether `outcome` is a server error that reports no outage and whose message has `message_pattern`."""
    if not isinstance(outcome, Failure) or outcome.code is None or outcome.code in OUTAGE_CODES:
        return False
    return re.search(message_pattern, outcome.message, re.IGNORECASE) is not None


def require_condition(is_met: object, description: str) -> None:
    """End the case with ERROR if its setup did not reach the state that `description` names."""
    if not is_met:
        raise RuntimeError(f"precondition not met: {description}")


def wait_until(condition: Callable[[], object], timeout_s: float, interval_s: float = 0.1) -> bool:
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def get_time(offset_s: float = 0) -> datetime:
    return datetime.now(UTC) + timedelta(seconds=offset_s)


def fill_to_size_limit(collection: Collection, **fields: Any) -> int:
    """Insert documents with `fields` until max_database_bytes refuses one of 100 bytes. Return their number."""
    for body_bytes, batch_size in ((500_000, 1), (10_000, 1), (100, 20), (100, 1)):
        status: str | Failure = "ok"
        while status == "ok":
            documents = [{"body": bytes(body_bytes), **fields} for _ in range(batch_size)]
            status = capture_status(collection.insert_many, documents)
        require_condition(is_refusal(status, "max_database_bytes"), f"the database is full, but status={status}")
    return collection.count_documents({})


def count_files_with_marker(directory: Path, marker: bytes) -> int:
    file_count = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            file_count += path.is_file() and marker in path.read_bytes()
    return file_count


class Cluster:
    """A running `hearthdb cluster start`, with the clients and processes of one case."""

    def __init__(self, options: argparse.Namespace, temporary_directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.options = options
        self.temporary_directory = temporary_directory
        self.directory = temporary_directory / "cluster"
        self.cleanup = cleanup
        self.processes: list[subprocess.Popen[bytes]] = []
        self.peak_rss_mib = 0
        self.memory_violations: list[str] = []

    def start_nodes(self, region_count: int, arguments: Sequence[str]) -> None:
        launcher = self.start_process(
            "cluster",
            "start",
            "--dir",
            self.directory,
            "--base-port",
            self.options.base_port,
            "--regions",
            ",".join(REGIONS[:region_count]),
            "--fronts",
            1,
            "--front-threads",
            1,
            *arguments,
        )
        state_path = self.directory / "cluster.json"
        wait_until(lambda: state_path.exists() or launcher.poll() is not None, 60)
        require_condition(state_path.exists(), f"the cluster serves; its output is {self.read_output(0)!r}")
        stop_event = threading.Event()
        monitor = threading.Thread(target=self.enforce_memory_cap, args=[stop_event])
        monitor.start()
        self.cleanup.callback(self.kill_nodes)
        self.cleanup.callback(monitor.join)
        self.cleanup.callback(stop_event.set)
        self.client = self.create_client()

    def start_process(self, *arguments: object) -> subprocess.Popen[bytes]:
        """Start the binary with `arguments`. The process is killed when the case ends."""
        with (self.temporary_directory / f"process-{len(self.processes)}.log").open("wb") as log:
            process = subprocess.Popen([self.options.binary, *map(str, arguments)], stdout=log, stderr=log)
        self.processes.append(process)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def read_output(self, process_index: int) -> str:
        return (self.temporary_directory / f"process-{process_index}.log").read_text().strip()[-200:]

    def run_cli(self, *arguments: object, check: bool = True) -> str | Failure:
        """Run a subcommand on this cluster. Return "ok", or a Failure with the exit code if `check` is false."""
        command = [self.options.binary, *map(str, arguments), "--dir", str(self.directory)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        message = " ".join(result.stderr.split()).removeprefix("error: ")
        require_condition(result.returncode == 0 or not check, f"{command[1:3]} succeeds, but it printed {message!r}")
        return "ok" if result.returncode == 0 else Failure(result.returncode, message)

    def start_init(self, *arguments: object) -> subprocess.Popen[bytes]:
        """Run `hearthdb init` in the background."""
        return start_init(self.cleanup, find_config_path(self.directory), *arguments, binary=self.options.binary)

    def read_state(self) -> dict[str, Any]:
        return json.loads((self.directory / "cluster.json").read_text())

    def list_nodes(self) -> list[dict[str, Any]]:
        return self.read_state()["nodes"]

    def get_node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.list_nodes() if node["name"] == name)

    def read_rss_mib(self, pid: int) -> int | None:
        """Return None unless `pid` is a child of the launcher or of this process, so that a reused id is ignored."""
        try:
            status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
        except OSError:
            return None
        is_child = int(status["PPid"]) in (self.processes[0].pid, os.getpid())
        return int(status.get("VmRSS", "0").split()[0]) // 1024 if is_child else None

    def kill_process(self, pid: int) -> None:
        if self.read_rss_mib(pid) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def kill_nodes(self, *names: str) -> None:
        """Send SIGKILL to the nodes in `names`, or to all nodes, and wait until they have exited."""
        pids = [node["pid"] for node in self.list_nodes() if node["name"] in names or not names]
        for pid in pids:
            self.kill_process(pid)
        wait_until(lambda: all(self.read_rss_mib(pid) is None for pid in pids), 10, 0.02)

    def enforce_memory_cap(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.02):
            names_by_pid = {process.pid: f"pid={process.pid}" for process in self.processes}
            names_by_pid |= {node["pid"]: node["name"] for node in self.list_nodes()}
            for pid, name in names_by_pid.items():
                rss_mib = self.read_rss_mib(pid) or 0
                self.peak_rss_mib = max(self.peak_rss_mib, rss_mib)
                if rss_mib > self.options.memory_cap_mib and name not in self.memory_violations:
                    self.memory_violations.append(name)
                    self.kill_process(pid)

    def get_uri(self, region: str = REGIONS[0]) -> str:
        return self.read_state()["regions"][region]["uri"]

    def create_client(self, region: str = REGIONS[0], **options: Any) -> MongoClient:
        """Return a client that logs in as root, unless `options` has a username and a password."""
        defaults = {"socketTimeoutMS": SOCKET_TIMEOUT_MS, "serverSelectionTimeoutMS": 10_000, "maxPoolSize": 200}
        return self.cleanup.enter_context(MongoClient(self.get_uri(region), **{**defaults, **options}))

    def create_user(self, name: str, role: str, database_pattern: str) -> MongoClient:
        """Create a user, and return a client that logs in as that user."""
        self.client.admin.command("createUser", name, pwd=PASSWORD, roles=[{"role": role, "db": database_pattern}])
        return self.create_client(username=name, password=PASSWORD)

    def create_database(self, name: str = "user_a", region: str = REGIONS[0], **options: Any) -> Database:
        self.client.admin.command("createDatabase", name, region=region, **options)
        return self.client[name]


CaseFunction = Callable[[Cluster], Verdict]


@dataclass(frozen=True)
class ClusterSettings:
    region_count: int
    arguments: Sequence[str]


def define_case(region_count: int = 1, cluster_arguments: Sequence[str] = ()) -> Callable[[CaseFunction], CaseFunction]:
    """Declare a `check_*` function as a fault case on a new cluster. Its docstring states the expected behaviour."""

    def attach_settings(function: CaseFunction) -> CaseFunction:
        vars(function)["cluster_settings"] = ClusterSettings(region_count, cluster_arguments)
        return function

    return attach_settings


def run_case(options: argparse.Namespace, function: CaseFunction) -> Verdict:
    """Run one case on a new cluster. A node that exceeded `options.memory_cap_mib` makes the outcome incorrect."""
    settings: ClusterSettings = vars(function)["cluster_settings"]
    with tempfile.TemporaryDirectory(prefix="hearthdb-") as directory, contextlib.ExitStack() as cleanup:
        cluster = Cluster(options, Path(directory), cleanup)
        cluster.start_nodes(settings.region_count, settings.arguments)
        is_correct, actual = function(cluster)
    if cluster.memory_violations:
        return False, f"{actual}; killed above {options.memory_cap_mib} MiB: {', '.join(cluster.memory_violations)}"
    return bool(is_correct), str(actual)
