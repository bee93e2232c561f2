# mypy: disable-error-code="arg-type"
"""Runs the stores of a harness cluster as direct children, with disk faults or on small file systems.

Needs `cc` and `unshare` on PATH.
"""

import contextlib
import os
import shutil
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Sequence
from pathlib import Path

from bootstrap import declare_lost_nodes
from harness import PROGRAM_DIRECTORY, REGIONS, Cluster, poll_until, require_condition
from outcomes import Failure, capture_outcome

UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--mount"]


def build_fault_shim(cluster: Cluster) -> Path:
    library = cluster.temporary_directory / "fault_shim.so"
    if not library.exists():
        source = PROGRAM_DIRECTORY / "durability_fault_shim.c"
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


def mount_small_disk(cluster: Cluster, name: str, size_mib: int) -> Path:
    """Return a tmpfs of `size_mib` in the mount namespace of a child process."""
    path = cluster.temporary_directory / f"disk-{name}"
    path.mkdir()
    script = f'mount -t tmpfs -o size={size_mib}m tmpfs "$0" && echo && read line'
    child = cluster.cleanup.enter_context(
        subprocess.Popen([*UNSHARE_COMMAND, "sh", "-c", script, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    )
    require_condition(child.stdout and child.stdout.readline(), "a user namespace can mount a tmpfs")
    return Path(f"/proc/{child.pid}/root{path}")


class RateLimitedLink:
    """Forwards TCP ports. All connections share `bytes_per_second`."""

    def __init__(self, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self.forwarded_bytes, self.next_send_time, self.lock = 0, 0.0, threading.Lock()

    def forward_port(self, cluster: Cluster, port: int, target_port: int) -> None:
        listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", port)))
        cluster.cleanup.callback(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept_connections, args=(listener, target_port), daemon=True).start()

    def accept_connections(self, listener: socket.socket, target_port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                incoming = listener.accept()[0]
                try:
                    outgoing = socket.create_connection(("127.0.0.1", target_port))
                except OSError:
                    incoming.close()
                    continue
                for arguments in ((incoming, outgoing), (outgoing, incoming)):
                    threading.Thread(target=self.copy_stream, args=arguments, daemon=True).start()

    def copy_stream(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                with self.lock:
                    self.forwarded_bytes += len(data)
                    start_time = max(self.next_send_time, time.monotonic() - 0.01)
                    send_time = self.next_send_time = start_time + len(data) / self.bytes_per_second
                time.sleep(max(0.0, send_time - time.monotonic()))
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class ManagedNode:
    """A store or catalog node. `start` replaces the launcher's process by a child of this process."""

    def __init__(self, cluster: Cluster, name: str, has_fault_shim: bool = False) -> None:
        state = cluster.get_node(name)
        self.cluster, self.name, self.role, self.has_fault_shim = cluster, name, state.role, has_fault_shim
        self.data_directory = Path(state.data_dir)
        self.port = int(state.address.split(":")[1])
        self.log_path = Path(state.log_file)
        self.base_url = state.metrics_url.removesuffix("/metrics")
        self.fault_path = cluster.temporary_directory / f"{name}.fault"
        self.command_prefix: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
        else:
            self.cluster.kill_running_nodes(self.name)

    def start(self, *arguments: str) -> None:
        environment = dict(os.environ)
        if self.has_fault_shim:
            environment |= {"LD_PRELOAD": str(build_fault_shim(self.cluster)), "DISK_FAULT_FILE": str(self.fault_path)}
        config_path = self.cluster.directory / "config" / f"{self.name}.toml"
        command = [*self.command_prefix, self.cluster.binary, self.role, "--config", config_path, *arguments]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        self.cluster.processes.append(self.process)
        self.cluster.cleanup.callback(self.process.wait)
        self.cluster.cleanup.callback(self.process.kill)

    def start_as_survivor(self, lost_nodes: Sequence["ManagedNode"]) -> None:
        lost_names = [node.name for node in lost_nodes]
        self.start(*declare_lost_nodes(self.cluster.binary, self.data_directory, lost_names))

    def move_to_disk(self, disk: Path) -> None:
        """The node must be stopped."""
        self.data_directory.symlink_to(shutil.move(self.data_directory, disk / "data"))

    def set_fault(self, operation: str, error_number: int, path_substring: str, percent: int = 100) -> None:
        self.fault_path.write_text(f"{operation} {error_number} {percent} {path_substring}\n")

    def clear_fault(self) -> None:
        self.fault_path.unlink(missing_ok=True)

    def fetch_endpoint(self, path: str) -> tuple[int | None, str]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(self.base_url + path, timeout=2) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return None, str(error)

    def is_ready(self) -> bool:
        return self.fetch_endpoint("/ready")[0] == 200

    def read_metric(self, name: str) -> float:
        lines = self.fetch_endpoint("/metrics")[1].splitlines()
        return sum(float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith((f"{name} ", f"{name}{{")))

    def find_log_lines(self, substring: str) -> list[str]:
        return [line for line in self.log_path.read_text(errors="replace").splitlines() if substring in line]


def list_stores(cluster: Cluster, has_fault_shim: bool = False) -> list[ManagedNode]:
    return [ManagedNode(cluster, node.name, has_fault_shim) for node in cluster.list_nodes() if node.role == "store"]


def wait_until_ready(nodes: Sequence[ManagedNode], timeout_s: float = 60) -> bool:
    return poll_until(lambda: all(node.is_ready() for node in nodes), timeout_s)


def describe_region(cluster: Cluster) -> dict:
    description = capture_outcome(cluster.client.admin.command, "describeRegion", REGIONS[0])
    return {"stores": [], "shards": []} if isinstance(description, Failure) else description
