"""Measures the local nodes' share of the CPUs and the disks, so that stalls which they cause count against them."""

import contextlib
import os
import re
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster
from promises.history import NodeUsage, append_record

SAMPLE_INTERVAL_S = 0.5
# The nodes' few log lines do not stall a disk, even if nothing else writes to it.
MIN_WRITTEN_BYTES = 2**20


def read_counter(path: str, name: str) -> int:
    (value,) = re.findall(rf"^{name}:? (\d+)$", Path(path).read_text(), re.MULTILINE)
    return int(value)


def read_process_counters(cluster: Cluster) -> dict[int, tuple[float, int]]:
    """Returns the CPU seconds and the bytes written to disk of each running node, by process id."""
    counters = {}
    for node in cluster.list_nodes():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            ticks = sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
            if node.state == "running":
                written_bytes = read_counter(f"/proc/{node.pid}/io", "write_bytes")
                counters[node.pid] = ticks / os.sysconf("SC_CLK_TCK"), written_bytes
    return counters


def sample_node_usage(cluster: Cluster, directory: Path, stop_event: threading.Event) -> None:
    def read_counters() -> tuple[float, int, dict[int, tuple[float, int]]]:
        return time.monotonic(), 1024 * read_counter("/proc/vmstat", "pgpgout"), read_process_counters(cluster)

    previous = read_counters()
    while not stop_event.wait(SAMPLE_INTERVAL_S):
        (start_s, start_bytes, before), (end_s, end_bytes, after) = previous, (previous := read_counters())
        cpu_s, written_bytes = (sum(after[pid][i] - before.get(pid, (0, 0))[i] for pid in after) for i in range(2))
        cpu_share = cpu_s / ((end_s - start_s) * len(os.sched_getaffinity(0)))
        disk_share = written_bytes / max(end_bytes - start_bytes, MIN_WRITTEN_BYTES)
        append_record(directory, NodeUsage(start_s, end_s, {"cpu": cpu_share, "disk": disk_share}))


@contextlib.contextmanager
def record_node_usage(cluster: Cluster, directory: Path) -> Iterator[None]:
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        sampler = pool.submit(sample_node_usage, cluster, directory, stop_event)
        try:
            yield
        finally:
            stop_event.set()
    sampler.result()
