"""Samples the counters of a local cluster's nodes, and formats what a run has cost per transaction."""

import contextlib
import os
import re
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from benchmark_scenarios import list_nodes, open_url

MICROSECONDS_PER_TICK = 1e6 / os.sysconf("SC_CLK_TCK")
# Threads and steps of the event loop that take less per transaction are not printed.
MIN_COST_US = 2

Counters = defaultdict[str, float]


def add_metrics(counters: Counters, role: str, metrics_url: str) -> None:
    with open_url(metrics_url) as response:
        text = response.read().decode()
    for name, labels, value in re.findall(r"^hearthdb_(\w+)(\S*) (\S+)$", text, re.MULTILINE):
        counters[f"{role}.{name}"] += float(value)
        if name == "loop_step_microseconds_total":
            counters[f"step.{role}." + re.findall(r'step="([^"]*)"', labels)[0]] += float(value)


def add_threads(counters: Counters, role: str, pid: int) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            kind = f"{role}.{(task / 'comm').read_text().strip().rstrip('0123456789-')}"
            cpu_ns, queued_ns, _ = map(int, (task / "schedstat").read_text().split())
            system_ticks = int((task / "stat").read_text().rsplit(") ", 1)[1].split()[12])
            counters[f"cpu.{kind}"] += cpu_ns / 1000
            counters[f"kernel.{kind}"] += system_ticks * MICROSECONDS_PER_TICK
            counters[f"queued.{kind}"] += queued_ns / 1000


def sample_counters(directory: str) -> Counters:
    """Returns sums by role of the metrics, of /proc/PID/io and of the threads' times, and the disk's counters."""
    counters: Counters = defaultdict(float, time_s=time.monotonic())
    for node in list_nodes(directory):
        if (role := node["role"]) in ("store", "front"):
            add_metrics(counters, role, node["metrics_url"])
            add_threads(counters, role, node["pid"])
            for name, value in re.findall(r"(\w+): (\d+)", Path(f"/proc/{node['pid']}/io").read_text()):
                counters[f"{role}.{name}"] += int(value)
    device = Path(directory).stat().st_dev
    with contextlib.suppress(FileNotFoundError):
        fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
        counters["disk.reads"], counters["disk.read_us"] = int(fields[0]), int(fields[3]) * 1000
    return counters


@dataclass(frozen=True)
class Costs:
    before: Counters
    after: Counters
    commit_count: float

    def get_cost(self, name: str) -> float:
        return (self.after[name] - self.before[name]) / max(self.commit_count, 1)

    def list_costs_us(self, prefix: str) -> list[tuple[str, float]]:
        names = [name for name in self.after if name.startswith(prefix)]
        return [(name.removeprefix(prefix), cost) for name in names if (cost := self.get_cost(name)) >= MIN_COST_US]

    def format_summary(self) -> str:
        return (
            f"busy={self.get_cost('store.loop_busy_microseconds_total'):.0f} "
            f"loads={self.get_cost('store.storage_working_set_loads_total'):.2f} "
            f"blocks={self.get_cost('store.storage_cache_misses_total'):.1f} "
            f"read_kb={self.get_cost('store.read_bytes') / 1e3:.0f} "
            f"write_kb={self.get_cost('store.write_bytes') / 1e3:.0f}"
        )

    def format_details(self) -> str:
        threads = " ".join(
            f"{kind}={cpu_us:.0f}/{self.get_cost(f'kernel.{kind}'):.0f}/{self.get_cost(f'queued.{kind}'):.0f}"
            for kind, cpu_us in self.list_costs_us("cpu.")
        )
        steps = " ".join(f"{step}={cost_us:.0f}" for step, cost_us in self.list_costs_us("step.store."))
        read_count, sync_count = self.get_cost("disk.reads"), self.get_cost("store.log_syncs_total")
        return (
            f"  us cpu/kernel/queued: {threads}\n"
            f"  us: {steps} front_busy={self.get_cost('front.loop_busy_microseconds_total'):.0f}\n"
            f"  syncs={sync_count:.2f} in {self.get_cost('store.log_sync_microseconds_total'):.0f} us "
            f"reads={read_count:.1f} in {self.get_cost('disk.read_us'):.0f} us "
            f"misses={self.get_cost('store.storage_working_set_misses_total'):.2f} "
            f"applied_kb={self.get_cost('store.storage_applied_bytes_total') / 1e3:.1f} "
            f"segment_kb={self.get_cost('store.storage_written_bytes_total') / 1e3:.1f} "
            f"sets={self.after['store.storage_working_sets']:.0f} "
            f"in {self.after['store.storage_working_set_bytes'] / 1e6:.0f} MB"
        )
