"""Kills each node whose resident memory exceeds a limit, so that a leak fails one test instead of the machine."""

import contextlib
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from harness import Cluster

POLL_INTERVAL_S = 0.02


class MemoryCap:
    """`violations` has the names of the killed processes, and `peak_rss_mib` the largest RSS of any process."""

    def __init__(self, cluster: "Cluster", limit_mib: int) -> None:
        self.limit_mib = limit_mib
        self.peak_rss_mib = 0
        self.violations: list[str] = []
        self._cluster = cluster

    @contextlib.contextmanager
    def enforce_limit(self) -> Iterator[None]:
        stop_event = threading.Event()
        monitor = threading.Thread(target=self._poll_processes, args=[stop_event])
        monitor.start()
        try:
            yield
        finally:
            stop_event.set()
            monitor.join()

    def _poll_processes(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(POLL_INTERVAL_S):
            processes = filter(None, [self._cluster.launcher, *self._cluster.processes])
            names_by_pid = {process.pid: f"pid={process.pid}" for process in processes}
            names_by_pid |= {node.pid: node.name for node in self._cluster.list_nodes()}
            for pid, name in names_by_pid.items():
                rss_mib = self._cluster.read_rss_mib(pid) or 0
                self.peak_rss_mib = max(self.peak_rss_mib, rss_mib)
                if rss_mib > self.limit_mib and name not in self.violations:
                    self.violations.append(name)
                    self._cluster.kill_process(pid)
