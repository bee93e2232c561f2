"""Runs journal contention, a wave of moves and slow clients together, while a store is killed and restarted.

Run it with `.venv/bin/python`. It starts a new cluster of two regions, and kills a node whose resident memory exceeds
1.25 times --budget-mib. The figures come last, and `!` marks a missed limit, after which the exit status is 1.
docs/operations/benchmark.md describes the load and the limits.
"""

import argparse
import contextlib
import itertools
import json
import math
import multiprocessing
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from benchmark_background_clients import ClientGroup, run_client_group, send_bulk_commands
from benchmark_isolation import MEMORY_POLL_INTERVAL_S, enforce_memory_cap
from benchmark_main_job import run_generator
from benchmark_scenarios import (
    READY_TIMEOUT_S,
    Figure,
    Report,
    format_ms,
    get_longest_write_pause,
    list_nodes,
    open_url,
    run_cluster_in,
)

HOME_REGION, OTHER_REGION = "us-east", "eu-west"
MAX_BUDGET_PERCENT = 125
MAX_OUTAGE_S = 20
STATUS_INTERVAL_S = 1
# A current replica lags by the entries that are in flight, which are fewer than this.
MIN_LAG_ENTRIES = 1000
MAX_LAG_GROWTH_S = 30
MAX_RECOVERY_S = 120
# A journal reaches the database size limit after about 500,000 appends, so each has its writers only for this long.
JOURNAL_DURATION_S = 15
JOURNAL_VARIANTS = ["rmw", "append", "read_append"]
CLIENTS_PER_PROCESS = 5000
TIMELINE_INTERVAL_S = 10
GAUGE_PATTERN = re.compile(
    r"^hearthdb_(\w+(?:_bytes|_moves|_cursors|_transactions|_connections))(?:{.*})? (\S+)$", re.M
)


@dataclass(frozen=True)
class Dimensions:
    # Open cursors. As many slow transactions start every 5 s, and each stays open for 6 s on average.
    snapshots: int = 1000
    # Of empty databases, all queued at once, beside the moves of full ones.
    queued_moves: int = 10_000
    streams: int = 1000
    connections: int = 3000
    # In each region.
    stores: int = 3


@dataclass
class LagTracker:
    """Measures the longest time for which a lag stays at or above the value that it had at the start of that time."""

    longest_growth_s: float = 0
    peak_lag: int = 0
    # The time and the lag at the start of each current period.
    starts: dict[str, tuple[float, int]] = field(default_factory=dict)

    def record_lags(self, now_s: float, lags: dict[str, int]) -> None:
        """A replica that `lags` omits has left its shard, or its node is down."""
        previous_starts, self.starts = self.starts, {}
        for name, lag in lags.items():
            self.peak_lag = max(self.peak_lag, lag)
            if lag >= MIN_LAG_ENTRIES:
                start = previous_starts.get(name)
                self.starts[name] = start if start and lag >= start[1] else (now_s, lag)
                self.longest_growth_s = max(self.longest_growth_s, now_s - self.starts[name][0])


def list_lags(status: Report, running_names: set[str]) -> Iterator[tuple[str, int]]:
    shards = [shard for region in status["regions"] for shard in region.get("shards", [])]
    for shard in [*shards, {"id": "catalog", **status["catalog"]}]:
        for replica in shard.get("replicas", []):
            if replica["node"] in running_names:
                yield f"{shard['id']}/{replica['node']}", replica.get("lagEntries") or 0
    for region in status["catalog"].get("regions", []):
        yield from ((f"{region['name']}/{feed}", lag or 0) for feed, lag in (region.get("lag") or {}).items())


def read_gauges(node: dict[str, Any]) -> Counter[str]:
    gauges = Counter[str]()
    with open_url(node["metrics_url"]) as response:
        for name, value in GAUGE_PATTERN.findall(response.read().decode()):
            gauges[name] += int(float(value))
    return gauges


@dataclass
class Run:
    arguments: argparse.Namespace
    dimensions: Dimensions
    directory: str
    peaks_mib: dict[str, int] = field(default_factory=dict)
    lag_tracker: LagTracker = field(default_factory=LagTracker)
    # The wrong answers, and the clients and checks that have not finished.
    errors: list[str] = field(default_factory=list)
    has_ended: threading.Event = field(default_factory=threading.Event)

    def get_cap_mib(self) -> int:
        return int(self.arguments.budget_mib) * MAX_BUDGET_PERCENT // 100

    def get_uri(self, region: str) -> str:
        return str(json.loads(Path(self.directory, "cluster.json").read_text())["regions"][region]["uri"])

    def run_generator(self, options: str) -> Any:
        return run_generator(self.arguments, self.directory, f"--region {HOME_REGION} {options}")

    def run_command(self, *options: str) -> subprocess.CompletedProcess[str]:
        command = [self.arguments.binary, *options, "--dir", self.directory]
        return subprocess.run(command, capture_output=True, text=True, check=False, timeout=READY_TIMEOUT_S)

    def watch_memory(self) -> None:
        while not self.has_ended.wait(MEMORY_POLL_INTERVAL_S):
            enforce_memory_cap(self.directory, self.get_cap_mib(), self.peaks_mib)

    def watch_lags(self) -> None:
        while not self.has_ended.wait(STATUS_INTERVAL_S):
            if output := self.run_command("status", "--json").stdout:
                running_names = {node["name"] for node in list_nodes(self.directory) if node["state"] == "running"}
                self.lag_tracker.record_lags(time.monotonic(), dict(list_lags(json.loads(output), running_names)))

    def print_timeline(self) -> None:
        """Prints the gauges of each role's largest node, with sizes in MiB."""
        start_time = time.monotonic()
        while not self.has_ended.wait(TIMELINE_INTERVAL_S):
            gauges_by_role: dict[str, list[Counter[str]]] = {}
            for node in list_nodes(self.directory):
                with contextlib.suppress(OSError):
                    gauges_by_role.setdefault(node["role"], []).append(read_gauges(node))
            for role, rows in gauges_by_role.items():
                gauges = max(rows, key=lambda row: row["process_resident_bytes"])
                values = {name: value >> (20 * name.endswith("_bytes")) for name, value in gauges.items()}
                cells = (f"{name.removesuffix('_bytes')}={value}" for name, value in sorted(values.items()) if value)
                print(f"{time.monotonic() - start_time:.0f} s, {role}:", *cells, flush=True)

    def get_result(self, get_value: Callable[[], Any]) -> Any:
        """Returns `None` after an error, so that the other figures are still printed."""
        try:
            return get_value()
        except (Exception, SystemExit) as error:
            self.errors.append(f"{type(error).__name__}: {error}")
            return None

    def run_main_load(self) -> Report:
        arguments = self.arguments
        options = f"run --seconds {arguments.seconds} --rate {arguments.rate} --connections {arguments.databases // 2}"
        options += (
            f" --slow-rate {math.ceil(self.dimensions.snapshots / 5)} --moving-databases {arguments.databases // 3}"
        )
        options += f" --moves-per-minute {arguments.moves_per_minute} --move-to {OTHER_REGION} --failover kill"
        outage_s = min(MAX_OUTAGE_S, math.ceil(arguments.seconds / 6))
        report: Report = self.run_generator(
            f"{options} --event-at-seconds {arguments.seconds // 3} --event-seconds {outage_s}"
        )
        return report

    def run_journal_load(self, end_time: float) -> list[tuple[str, Report]]:
        reports, variants = [], itertools.cycle(JOURNAL_VARIANTS)
        while (seconds := min(JOURNAL_DURATION_S, int(end_time - time.time()))) > 0:
            variant = next(variants)
            options = f"--threads 1 run --rate 0 --warmup-seconds 0 --seconds {seconds} --family {variant}"
            reports.append((variant, self.run_generator(f"--model-file {self.directory}/journals.model {options}")))
        return reports

    def queue_moves(self, names: list[str]) -> list[str]:
        """Queues them shortly before the store is killed, and returns the names that the catalog has accepted."""
        time.sleep(self.arguments.seconds * 0.3)
        return send_bulk_commands(self.get_uri(HOME_REGION), "moveDatabases", names, toRegion=OTHER_REGION, wait=False)

    def is_healthy(self) -> bool:
        result = self.run_command("status", "--json", "--check")
        if result.returncode != 0 or any(node["state"] != "running" for node in list_nodes(self.directory)):
            return False
        catalog = json.loads(result.stdout)["catalog"]
        return not (catalog["queuedMoveCount"] or catalog["runningMoveCount"] or self.lag_tracker.starts)

    def measure_recovery_s(self) -> float:
        start_time = time.monotonic()
        while not self.is_healthy():
            if time.monotonic() - start_time > MAX_RECOVERY_S:
                print(self.run_command("status").stdout)
                return math.inf
            time.sleep(STATUS_INTERVAL_S)
        return time.monotonic() - start_time

    def verify_moved_databases(self, names: list[str]) -> None:
        rows = map(json.loads, self.run_command("list-databases", "--json").stdout.splitlines())
        if missing_names := set(names) - {row["name"] for row in rows if row["region"] == OTHER_REGION}:
            self.errors.append(f"{len(missing_names)} queued moves have not happened, such as {min(missing_names)}")

    def start_background_clients(self, executor: ProcessPoolExecutor, end_time: float) -> list[Future[Counter[str]]]:
        uris, dimensions = [self.get_uri(HOME_REGION), self.get_uri(OTHER_REGION)], self.dimensions
        names = [f"user_{index}" for index in range(self.arguments.databases - self.arguments.databases // 3)]
        counts = {"cursors": dimensions.snapshots, "streams": dimensions.streams, "connections": dimensions.connections}
        return [
            executor.submit(
                run_client_group,
                kind,
                ClientGroup(range(start, min(count, start + CLIENTS_PER_PROCESS)), uris, names, end_time),
            )
            for kind, count in counts.items()
            for start in range(0, count, CLIENTS_PER_PROCESS)
        ]

    def measure_figures(self, threads: ThreadPoolExecutor) -> list[Figure]:
        arguments = self.arguments
        self.run_generator(f"load --databases {arguments.databases} --database-kb {arguments.database_kb}")
        self.run_generator(f"--model-file {self.directory}/journals.model load --databases 1 --prefix unused_")
        names = [f"idle_{index}" for index in range(self.dimensions.queued_moves)]
        self.run_generator(f"create --databases {len(names)}")

        end_time = time.time() + arguments.seconds
        print(f"Running for {arguments.seconds} s: {self.dimensions}", flush=True)
        with ProcessPoolExecutor(64, multiprocessing.get_context("spawn")) as processes:
            groups = self.start_background_clients(processes, end_time)
            journals = threads.submit(self.run_journal_load, end_time)
            queued_moves = threads.submit(self.queue_moves, names)
            report = self.get_result(self.run_main_load)
            journal_reports = self.get_result(journals.result) or []
            queued_names = self.get_result(queued_moves.result) or []
            counts = sum((self.get_result(group.result) or Counter() for group in groups), Counter[str]())
        recovery_s = self.measure_recovery_s()
        self.get_result(lambda: self.verify_moved_databases(queued_names))
        self.get_result(lambda: self.run_generator("verify"))

        series = list(report["series"].items()) if report else []
        series += [(variant, report["series"]["family_writers"]) for variant, report in journal_reports]
        print_series(series)
        print("Background clients:", dict(sorted(counts.items())), f"queued moves: {len(queued_names)} of {len(names)}")
        completed_counts = [row["commits_per_second"] for _, row in series] + [len(queued_names)]
        completed_counts += [counts[name] for name in ("stream_events", "connection_reads", "completed_cursors")]
        return [
            *([get_longest_write_pause(report)] if report else []),
            Figure("loads_without_progress", completed_counts.count(0), maximum=0),
            Figure("recovery_s", recovery_s, maximum=MAX_RECOVERY_S),
        ]

    def list_node_figures(self) -> list[Figure]:
        roles = {node["name"]: node["role"] for node in list_nodes(self.directory)}
        peaks_mib = {roles[name]: peak_mib for name, peak_mib in sorted(self.peaks_mib.items(), key=lambda row: row[1])}
        return [
            *(Figure(f"peak_{role}_mib", peaks_mib[role], maximum=self.get_cap_mib()) for role in sorted(peaks_mib)),
            Figure("peak_lag_entries", self.lag_tracker.peak_lag),
            Figure("longest_lag_growth_s", self.lag_tracker.longest_growth_s, maximum=MAX_LAG_GROWTH_S),
            Figure("errors", len(self.errors), maximum=0),
        ]


def print_series(series: list[tuple[str, Report]]) -> None:
    """Prints the mean rate and the worst latencies of the series that have one name."""
    for name in dict(series):
        rows = [row for row_name, row in series if row_name == name]
        rate = sum(row["commits_per_second"] for row in rows) / len(rows)
        latencies = (max((row[key] for row in rows), key=lambda ms: ms or math.inf) for key in ("p50_ms", "p99_ms"))
        failures = sum((Counter(row["failures"]) for row in rows), Counter[str]())
        print(f"{name}: {rate:.1f}/s, p50/p99 {'/'.join(map(format_ms, latencies))} ms, failures {dict(failures)}")


def measure_cluster(arguments: argparse.Namespace, dimensions: Dimensions, directory: str) -> list[Figure]:
    options = f"--stores {dimensions.stores} --base-port {arguments.base_port} --set placement.replica_count=3"
    options += f" --set storage.memory_budget_bytes={arguments.budget_mib << 20}"
    run = Run(arguments, dimensions, directory)
    with (
        run_cluster_in(directory, arguments, f"{HOME_REGION},{OTHER_REGION}", options),
        ThreadPoolExecutor(5) as threads,
    ):
        watchers = [threads.submit(run.watch_memory), threads.submit(run.watch_lags)]
        if arguments.timeline:
            watchers.append(threads.submit(run.print_timeline))
        try:
            figures: list[Figure] = run.get_result(lambda: run.measure_figures(threads)) or []
        finally:
            run.has_ended.set()
        for watcher in watchers:
            run.get_result(watcher.result)
        for error in run.errors:
            print("Error:", error)
        print("Peak resident MiB:", run.peaks_mib)
        return [*figures, *run.list_node_figures()]


def main() -> None:
    all_cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--tenfold", choices=list(vars(Dimensions())), help="the dimension to multiply by 10")
    parser.add_argument("--budget-mib", type=int, default=1024, help="of each node")
    parser.add_argument("--databases", type=int, default=600, help="a third of them moves back and forth")
    parser.add_argument("--database-kb", type=int, default=4000)
    parser.add_argument("--rate", type=int, default=2000, help="transactions per second of the steady load")
    parser.add_argument("--moves-per-minute", type=int, default=1000)
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--server-cpus", default=all_cpus)
    parser.add_argument("--generator-cpus", default=all_cpus)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--cluster-arguments", default="", help="for example '--store-threads 2'")
    parser.add_argument("--log-directory", type=Path, help="receives a copy of the nodes' logs")
    parser.add_argument("--timeline", action="store_true", help="also print the largest nodes' gauges every 10 s")
    parser.set_defaults(generator_binary=None)
    arguments = parser.parse_args()
    dimensions = Dimensions()
    if arguments.tenfold:
        dimensions = replace(dimensions, **{arguments.tenfold: 10 * getattr(dimensions, arguments.tenfold)})
    with tempfile.TemporaryDirectory(prefix="hearthdb-limits-") as directory:
        figures = measure_cluster(arguments, dimensions, directory)
        if arguments.log_directory:
            shutil.copytree(Path(directory, "logs"), arguments.log_directory, dirs_exist_ok=True)
    has_passed = all(figure.is_goal_met() for figure in figures)
    print("Passed:" if has_passed else "Failed:", *figures)
    raise SystemExit(not has_passed)


if __name__ == "__main__":
    main()
