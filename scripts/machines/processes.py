"""Starts, kills and samples the nodes of this machine. They outlive the step that starts them."""

import os
import select
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from machines.deployment import BenchmarkError, Deployment, Node

READY_TIMEOUT_S = 120

# The default follows the machine, which would make runs on different machines incomparable.
BUDGET_SETTING = f"storage.memory_budget_bytes={2 << 30}"


def read_start_ticks(process_id: int) -> str:
    """Returns the start time, which tells a process from a later one with the same id."""
    return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[19]


@dataclass(frozen=True)
class Processes:
    binary: str
    deployment: Deployment
    data_directory: Path
    listen_ip: str

    def start_node(self, node: Node, settings: list[str]) -> None:
        command = [self.binary, node.role, *self.deployment.list_configuration_options(node.machine)]
        command += ["--name", node.name, "--listen", f"{self.listen_ip}:{node.port}"]
        command += ["--metrics-listen", f"{self._get_metrics_ip()}:{node.port + 1}"]
        if node.role == "front":
            command += ["--region", node.machine.region]
        else:
            command += ["--data-dir", str(self.data_directory / node.name)]
        command += node.machine.list_thread_options(node.role)
        command += [f"--set={setting}" for setting in (BUDGET_SETTING, *settings)]
        with (self.data_directory / f"{node.name}.log").open("a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.data_directory / f"{node.name}.pid").write_text(f"{process.pid} {read_start_ticks(process.pid)}")

    def kill_nodes(self, name_pattern: str = "*") -> None:
        for path in self.data_directory.glob(f"{name_pattern}.pid"):
            process_id, start_ticks = path.read_text().split()
            try:
                with os.fdopen(os.pidfd_open(int(process_id))) as descriptor:
                    if read_start_ticks(int(process_id)) == start_ticks:
                        signal.pidfd_send_signal(descriptor.fileno(), signal.SIGKILL)
                        select.select([descriptor], [], [])
            except (ProcessLookupError, FileNotFoundError):
                pass
            path.unlink()

    def wait_until_ready(self, node: Node) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_S
        while self._fetch_endpoint(node, "ready") is None:
            if time.monotonic() > deadline:
                log_path = self.data_directory / f"{node.name}.log"
                raise BenchmarkError(f"{node.name} is not ready after {READY_TIMEOUT_S} s; see {log_path}")
            time.sleep(0.1)

    def sample_counters(self, node: Node) -> Counter[str]:
        """Sums each counter over its labels. A dead node has none."""
        counters = Counter[str]()
        for line in (self._fetch_endpoint(node, "metrics") or "").splitlines():
            series, _, value = line.rpartition(" ")
            name = series.partition("{")[0]
            if name.startswith("hearthdb_") and name.endswith("_total"):
                counters[name.removeprefix("hearthdb_").removesuffix("_total")] += int(float(value))
        return counters

    def _get_metrics_ip(self) -> str:
        return "127.0.0.1" if self.listen_ip == "0.0.0.0" else self.listen_ip

    def _fetch_endpoint(self, node: Node, path: str) -> str | None:
        try:
            with urllib.request.urlopen(f"http://{self._get_metrics_ip()}:{node.port + 1}/{path}", timeout=2) as reply:
                return str(reply.read().decode())
        except OSError:
            return None
