#!/usr/bin/env python3
"""Measures failures and stress scenarios at 70% of --peak-rate on a new cluster, and compares each with its goals.

Prints one line per run, in which `!` marks a missed goal. The exit status is 1 after a missed goal or a wrong answer.
"""

import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

LATENCY_LIMIT_MS = 25
LOAD_FRACTION = 0.7
WARMUP_S = 2
EVENT_START_S = 3
FAULT_DURATION_S = 6
BURST_DURATION_S = 20
RECOVERY_DURATION_S = 10
READY_TIMEOUT_S = 120
MOVES_PER_MINUTE = 5000
MOVE_OPTIONS = f"--moves-per-minute {MOVES_PER_MINUTE} --move-to eu-west"
FRONT_ISOLATION_DURATION_S = 15
ROLLING_RESTART_DURATION_S = 60
DEAD_STORE_DURATION_S = 20
# A shard suspends the replica of a store that has exited after 1.5 s.
SUSPENSION_DELAY_S = 3
CHECKPOINT_DELAY_S = 7
PROGRAM_DIRECTORY = Path(__file__).resolve().parent.parent / "tests/support/programs"

Report = dict[str, Any]


@dataclass(frozen=True)
class Figure:
    name: str
    value: float
    minimum: float = -math.inf
    maximum: float = math.inf

    def is_goal_met(self) -> bool:
        return self.minimum <= self.value <= self.maximum

    def __str__(self) -> str:
        return f"{self.name}={round(self.value, 1):g}{'' if self.is_goal_met() else '!'}"


@dataclass(frozen=True)
class Benchmark:
    arguments: argparse.Namespace
    directory: str

    def build_command(self, options: str) -> list[str]:
        command = ["taskset", "-c", self.arguments.generator_cpus, self.arguments.binary, "bench", "--json"]
        return [*command, "--dir", self.directory, "--region", "us-east", *options.split()]

    def load_databases(self, options: str) -> None:
        subprocess.run(self.build_command(f"load {options}"), stdout=subprocess.DEVNULL, check=True)

    def search_peak_rate(self) -> int:
        """Short steps tend to find a higher rate than a confirmed search."""
        command = self.build_command("search --step-seconds 3 --seconds 3 --warmup-seconds 1 --confirmations 1")
        output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
        peak_rate: int | None = json.loads(output)["peak_rate"]
        if peak_rate is None:
            raise SystemExit(f"no rate has a p99 of at most {LATENCY_LIMIT_MS} ms; pass --peak-rate")
        print(f"peak_rate={peak_rate}", flush=True)
        return peak_rate

    def get_rate(self) -> int:
        return int(self.arguments.peak_rate * LOAD_FRACTION)

    def run_load(self, options: str, inject_fault: Callable[[], None] = lambda: None) -> Report:
        """Calls `inject_fault` while the generator runs."""
        command = self.build_command(f"run --warmup-seconds {WARMUP_S} {options}")
        with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
            inject_fault()
            output, _ = generator.communicate()
        if generator.returncode != 0:
            raise SystemExit(f"`hearthdb bench run {options}` exited with status {generator.returncode}")
        report: Report = json.loads(output)
        if self.arguments.timeline and "steady" in report["series"]:
            print("  p99_ms by second:", *(f"{p99_ms:.0f}" for p99_ms in list_latencies_by_second(report, "p99_ms")))
        return report

    def run_steady_load(self, options: str) -> Report:
        return self.run_load(f"--rate {self.get_rate()} --seconds {self.arguments.seconds} {options}")

    def run_event(self, duration_s: int, options: str, observe_load: Callable[[], None] = lambda: None) -> Report:
        options += f" --event-at-seconds {EVENT_START_S} --event-seconds {duration_s}"
        return self.run_load(
            f"--rate {self.get_rate()} --seconds {EVENT_START_S + duration_s + RECOVERY_DURATION_S} {options}",
            observe_load,
        )


@contextlib.contextmanager
def run_cluster_in(
    directory: str, arguments: argparse.Namespace, regions: str = "us-east", options: str = ""
) -> Iterator[None]:
    """Starts a new cluster in `directory`, or restarts the one that it holds."""
    command = [arguments.binary, "cluster", "start", "--dir", directory, "--regions", regions]
    command += ["--cpus", arguments.server_cpus, *options.split(), *arguments.cluster_arguments.split()]
    Path(directory, "cluster.json").unlink(missing_ok=True)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
        try:
            while not Path(directory, "cluster.json").exists():
                if launcher.poll() is not None:
                    raise SystemExit(f"`hearthdb cluster start` exited with status {launcher.returncode}")
                time.sleep(0.1)
            yield
        finally:
            launcher.terminate()


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace, regions: str = "us-east", options: str = "") -> Iterator[str]:
    with (
        tempfile.TemporaryDirectory(prefix="hearthdb-scenarios-") as directory,
        run_cluster_in(directory, arguments, regions, options),
    ):
        yield directory


def format_ms(latency_ms: float | None) -> str:
    return "failed" if latency_ms is None else f"{latency_ms:.1f}"


def list_nodes(directory: str) -> list[dict[str, Any]]:
    nodes: list[dict[str, Any]] = json.loads(Path(directory, "cluster.json").read_text())["nodes"]
    return nodes


def open_url(url: str) -> Any:
    """Ignores the proxy variables, because the nodes are local."""
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30)


def get_latency_ms(row: Report, key: str) -> float:
    """A percentile that falls on a failed transaction is infinite."""
    return math.inf if row[key] is None else float(row[key])


def list_latencies_by_second(report: Report, key: str) -> list[float]:
    """Returns the worse figure of the databases that a failed store has led, and of the others."""
    timelines = [report["series"][name]["timeline"] for name in ("steady", "failed_over") if name in report["series"]]
    return [max(get_latency_ms(row, key) for row in rows) for rows in zip(*timelines, strict=True)]


def compute_recovery_s(p99_by_second: list[float]) -> int:
    """Returns the end of the last second above the latency limit."""
    return max((index + 1 for index, p99_ms in enumerate(p99_by_second) if p99_ms > LATENCY_LIMIT_MS), default=0)


def count_failures(report: Report, maximum: float = 0) -> Figure:
    return Figure("failures", sum(series["failure_count"] for series in report["series"].values()), maximum=maximum)


def get_steady_p99(report: Report) -> Figure:
    return Figure("steady_p99_ms", get_latency_ms(report["series"]["steady"], "p99_ms"), maximum=LATENCY_LIMIT_MS)


def measure_steady_load(benchmark: Benchmark) -> list[Figure]:
    report = benchmark.run_steady_load("")
    worst_p99 = Figure("worst_second_p99_ms", max(list_latencies_by_second(report, "p99_ms")))
    return [count_failures(report), get_steady_p99(report), worst_p99]


def measure_store_fault(fault: str, benchmark: Benchmark) -> list[Figure]:
    report = benchmark.run_event(FAULT_DURATION_S, f"--failover {fault}")
    p99_by_second, is_kill = list_latencies_by_second(report, "p99_ms")[EVENT_START_S:], fault == "kill"
    stall_ms = max(list_latencies_by_second(report, "max_ms"))
    return [
        count_failures(report, maximum=0 if is_kill else math.inf),
        Figure("worst_second_p99_ms", max(p99_by_second), maximum=150 if is_kill else math.inf),
        Figure("longest_stall_ms", stall_ms, maximum=math.inf if is_kill else 1000),
        Figure("recovery_s", compute_recovery_s(p99_by_second[:FAULT_DURATION_S]), maximum=3),
        Figure(
            "recovery_after_return_s", compute_recovery_s(p99_by_second[FAULT_DURATION_S:]), maximum=3 * (not is_kill)
        ),
    ]


def wait_until(is_true: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + READY_TIMEOUT_S
    while not is_true():
        if time.monotonic() > deadline:
            raise SystemExit(f"timed out after {READY_TIMEOUT_S} s, waiting until {description}")
        time.sleep(0.05)


def is_node_ready(node: dict[str, Any]) -> bool:
    try:
        with open_url(node["metrics_url"].replace("/metrics", "/ready")):
            return True
    except OSError:
        return False


def list_stores(benchmark: Benchmark) -> list[dict[str, Any]]:
    return [node for node in list_nodes(benchmark.directory) if node["role"] == "store"]


def can_stop_node(benchmark: Benchmark, node: dict[str, Any]) -> bool:
    command = [benchmark.arguments.binary, "check-stop", node["name"], "--dir", benchmark.directory]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def stop_node(benchmark: Benchmark, name: str, signal_number: int) -> None:
    pid = next(node["pid"] for node in list_nodes(benchmark.directory) if node["name"] == name)
    os.kill(pid, signal_number)
    wait_until(lambda: not Path(f"/proc/{pid}").exists(), f"{name} has exited")


def start_node(benchmark: Benchmark, node: dict[str, Any]) -> None:
    command = [benchmark.arguments.binary, "cluster", "restart", node["name"], "--dir", benchmark.directory]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    wait_until(partial(is_node_ready, node), f"{node['name']} is ready")


def run_restarts(benchmark: Benchmark, duration_s: int, restart_stores: Callable[[], None]) -> tuple[Report, Figure]:
    """Also returns the duration of `restart_stores`, which is measured only if it ends before the load."""
    start_time, durations_s = math.ceil(time.time()) + 3, []

    def inject_fault() -> None:
        time.sleep(start_time + WARMUP_S + EVENT_START_S - time.time())
        restart_stores()
        durations_s.append(time.time() - start_time - WARMUP_S - EVENT_START_S)

    options = f"--rate {benchmark.get_rate()} --seconds {duration_s} --start-at {start_time}"
    report = benchmark.run_load(options, inject_fault)
    return report, Figure("restarts_s", durations_s[0], maximum=duration_s - 2 * EVENT_START_S)


def measure_rolling_restart(benchmark: Benchmark) -> list[Figure]:
    def restart_stores() -> None:
        for store in list_stores(benchmark):
            wait_until(partial(can_stop_node, benchmark, store), f"{store['name']} can stop")
            start_time = time.monotonic()
            stop_node(benchmark, store["name"], signal.SIGTERM)
            stop_s = time.monotonic() - start_time
            start_node(benchmark, store)
            if benchmark.arguments.timeline:
                print(f"  {store['name']}: stop_s={stop_s:.1f} ready_s={time.monotonic() - start_time - stop_s:.1f}")

    report, restart_duration = run_restarts(benchmark, ROLLING_RESTART_DURATION_S, restart_stores)
    worst_p99 = Figure("worst_second_p99_ms", max(list_latencies_by_second(report, "p99_ms")), maximum=50)
    return [count_failures(report), worst_p99, restart_duration]


def measure_restart_beside_dead_store(benchmark: Benchmark) -> list[Figure]:
    """A second store restarts on its own disk, and then on a copy from before the run. All data is verified."""
    dead_store, store, _ = list_stores(benchmark)
    data_directory, old_copy = Path(store["data_dir"]), Path(benchmark.directory, "old-copy")
    stop_node(benchmark, store["name"], signal.SIGKILL)
    shutil.copytree(data_directory, old_copy)
    start_node(benchmark, store)
    replaced_directory, outages = Path(benchmark.directory, "replaced"), []

    def restart_stores() -> None:
        stop_node(benchmark, dead_store["name"], signal.SIGKILL)
        for disk_name in ("own_disk", "old_disk"):
            time.sleep(SUSPENSION_DELAY_S)
            start_time = time.monotonic()
            stop_node(benchmark, store["name"], signal.SIGKILL)
            if disk_name == "old_disk":
                data_directory.rename(replaced_directory)
                old_copy.rename(data_directory)
            start_node(benchmark, store)
            outages.append(Figure(f"outage_on_{disk_name}_s", time.monotonic() - start_time))

    report, restart_duration = run_restarts(benchmark, DEAD_STORE_DURATION_S, restart_stores)
    shutil.rmtree(replaced_directory)
    start_node(benchmark, dead_store)
    last_p99 = Figure("last_second_p99_ms", list_latencies_by_second(report, "p99_ms")[-1], maximum=1000)
    return [*outages, restart_duration, last_p99, count_failures(report, maximum=math.inf)]


def measure_front_isolation(program: list[str], benchmark: Benchmark) -> list[Figure]:
    """`program` starts a stock driver, because the generator does not select fronts as one does."""
    binary, directory, database_name = benchmark.arguments.binary, benchmark.directory, f"isolation_{time.time_ns()}"
    uri = json.loads(Path(directory, "cluster.json").read_text())["regions"]["us-east"]["uri"]
    front_name = next(node["name"] for node in list_nodes(directory) if node["role"] == "front")
    run_command = partial(subprocess.run, stdout=subprocess.DEVNULL, check=True)
    run_command([binary, "create-database", database_name, "--region", "us-east", "--uri", uri])
    with subprocess.Popen([*program, uri, database_name], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as driver:
        if driver.stdout is None or not driver.stdout.readline():
            raise SystemExit(f"`{' '.join(program)}` exited with status {driver.wait()}")
        run_command([binary, "cluster", "isolate", front_name, "--dir", directory])
        time.sleep(FRONT_ISOLATION_DURATION_S)
        outcome_counts: dict[str, int] = json.loads(driver.communicate()[0])
    run_command([binary, "cluster", "heal", "--dir", directory])
    wait_until(lambda: all(map(is_node_ready, list_nodes(directory))), "all nodes are ready")
    failed_fraction = 1 - outcome_counts.get("ok", 0) / sum(outcome_counts.values())
    return [Figure("failed_percent", 100 * failed_fraction, maximum=1)]


def sum_metrics(node: dict[str, Any], *prefixes: str) -> float:
    with open_url(node["metrics_url"]) as response:
        lines = response.read().decode().splitlines()
    names = tuple(f"hearthdb_{prefix}" for prefix in prefixes)
    return sum(float(line.split()[-1]) for line in lines if line.startswith(names))


def count_admission_waiters(node: dict[str, Any]) -> float:
    return sum_metrics(node, f"{node['role']}_admission_waiters")


def measure_overload(benchmark: Benchmark) -> list[Figure]:
    saturation = benchmark.run_load(f"--seconds {benchmark.arguments.seconds}")["series"]["steady"][
        "commits_per_second"
    ]
    options = f"--burst-rate {round(2 * saturation)} --queue-timeout-ms 100"
    waiter_counts: list[float] = []

    def sample_waiter_counts() -> None:
        """Skips the first half of the burst, in which the nodes still queue it as a short one."""
        time.sleep(WARMUP_S + EVENT_START_S + BURST_DURATION_S // 2)
        for _ in range(BURST_DURATION_S // 2):
            waiter_counts.append(sum(map(count_admission_waiters, list_nodes(benchmark.directory))))
            time.sleep(1)

    report = benchmark.run_event(BURST_DURATION_S, options, sample_waiter_counts)
    _, burst, _ = report["series"]["steady"]["phases"]
    p99_by_second = list_latencies_by_second(report, "p99_ms")[EVENT_START_S + BURST_DURATION_S :]
    return [
        Figure("saturation", saturation),
        Figure("goodput_percent", 100 * burst["commits_per_second"] / saturation, minimum=90),
        Figure("recovery_s", compute_recovery_s(p99_by_second), maximum=2),
        Figure("max_admission_waiters", max(waiter_counts)),
        Figure("attempts_per_commit", report["series"]["steady"]["attempts_per_commit"]),
    ]


def measure_journal(variant: str, benchmark: Benchmark) -> list[Figure]:
    report = benchmark.run_steady_load(f"--family {variant}")
    writers = report["series"]["family_writers"]
    return [
        count_failures(report),
        get_steady_p99(report),
        Figure("starved_writers", report["counters"]["family_writers_without_commit"], maximum=0),
        Figure("commits_per_s", writers["commits_per_second"]),
        Figure("attempts_per_commit", writers["attempts_per_commit"]),
    ]


def measure_journal_alone(benchmark: Benchmark) -> list[Figure]:
    # A journal reaches the database size limit after about 500,000 commits.
    report = benchmark.run_load("--rate 0 --seconds 6 --family append")
    rate = report["series"]["family_writers"]["commits_per_second"]
    return [count_failures(report), Figure("commits_per_s", rate, minimum=24_000)]


def measure_slow_clients(benchmark: Benchmark) -> list[Figure]:
    report = benchmark.run_steady_load(f"--slow-rate {max(1, benchmark.get_rate() // 20)}")
    return [count_failures(report), get_steady_p99(report)]


def get_longest_write_pause(report: Report) -> Figure:
    return Figure("longest_write_pause_ms", get_latency_ms(report["durations"]["write_pause"], "max_ms"), maximum=3000)


def measure_moves(benchmark: Benchmark) -> list[Figure]:
    report = benchmark.run_steady_load(MOVE_OPTIONS)
    move_rate = 60 * report["series"]["moves"]["commits_per_second"]
    return [
        count_failures(report),
        get_steady_p99(report),
        Figure("moves_per_minute", move_rate, minimum=0.95 * MOVES_PER_MINUTE),
        get_longest_write_pause(report),
    ]


def measure_moves_with_kill(benchmark: Benchmark) -> list[Figure]:
    report = benchmark.run_event(FAULT_DURATION_S, f"--failover kill {MOVE_OPTIONS}")
    return [count_failures(report), get_longest_write_pause(report)]


def sum_cpu_seconds(directory: str) -> float:
    """Returns the user and system time of all nodes, which are fields 14 and 15 in proc(5)."""
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rsplit(") ")[-1].split() for node in list_nodes(directory)]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def measure_move_cost(benchmark: Benchmark) -> list[Figure]:
    """Counts all work of both regions until their checkpoints have ended, including the writes to moving databases."""

    def sample_totals() -> list[float]:
        time.sleep(CHECKPOINT_DELAY_S)
        nodes = list_nodes(benchmark.directory)
        move_count = sum(sum_metrics(node, "catalog_moves_total") for node in nodes)
        written_bytes = sum(sum_metrics(node, "log_written_bytes", "storage_written_bytes") for node in nodes)
        return [move_count, sum_cpu_seconds(benchmark.directory), written_bytes]

    initial_totals = sample_totals()
    benchmark.run_load(f"--rate 0 --seconds {benchmark.arguments.seconds} --no-reconcile {MOVE_OPTIONS}")
    move_count, cpu_s, written_bytes = (new - old for new, old in zip(sample_totals(), initial_totals, strict=True))
    return [
        Figure("cpu_ms_per_move", 1000 * cpu_s / move_count, maximum=15),
        Figure("written_mb_per_move", written_bytes / move_count / 1e6, maximum=9),
    ]


Scenario = Callable[[Benchmark], list[Figure]]


@dataclass(frozen=True)
class Layout:
    """One cluster, and the scenarios that run on it in turn."""

    scenarios: dict[str, Scenario]
    regions: str = "us-east"
    cluster_arguments: str = ""
    # The command-line argument that has the options of `hearthdb bench load`.
    load_argument_name: str = "load_arguments"


LAYOUTS = [
    Layout(
        {
            "steady": measure_steady_load,
            **{fault: partial(measure_store_fault, fault) for fault in ("kill", "pause", "isolate")},
            "rolling_restart": measure_rolling_restart,
            "isolate_front_node": partial(measure_front_isolation, ["node", f"{PROGRAM_DIRECTORY}/paced_requests.js"]),
            "isolate_front_pymongo": partial(
                measure_front_isolation, [sys.executable, f"{PROGRAM_DIRECTORY}/paced_requests.py"]
            ),
            "overload": measure_overload,
            **{variant: partial(measure_journal, variant) for variant in ("append", "read_append", "rmw")},
            "append_alone": measure_journal_alone,
            "slow": measure_slow_clients,
        }
    ),
    Layout({"dead_and_restart": measure_restart_beside_dead_store}, load_argument_name="small_load_arguments"),
    Layout(
        {"overload_192_shards": measure_overload},
        cluster_arguments="--set placement.shards_per_store_thread=64",
        load_argument_name="small_load_arguments",
    ),
    Layout(
        {"overload_32_fronts": measure_overload},
        cluster_arguments="--fronts 32",
        load_argument_name="small_load_arguments",
    ),
    Layout(
        {"move_cost": measure_move_cost, "moves": measure_moves, "moves_and_kill": measure_moves_with_kill},
        regions="us-east,eu-west",
        load_argument_name="move_load_arguments",
    ),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    all_names = [name for layout in LAYOUTS for name in layout.scenarios]
    parser.add_argument("--scenarios", nargs="+", choices=all_names, default=all_names)
    parser.add_argument(
        "--peak-rate", type=int, help="the result of `hearthdb bench search`; by default a search of 30 s estimates it"
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--server-cpus", default="0-8")
    parser.add_argument("--generator-cpus", default="10-29")
    parser.add_argument("--seconds", type=int, default=15, help="duration of the runs that need no particular one")
    parser.add_argument("--load-arguments", default="--databases 100000 --database-kb 64")
    parser.add_argument(
        "--small-load-arguments", default="--databases 15000 --database-kb 64", help="for the other layouts of a region"
    )
    parser.add_argument("--move-load-arguments", default="--databases 1000", help="half of these databases move")
    parser.add_argument("--cluster-arguments", default="", help="for example '--set limits.enable_repair=false'")
    parser.add_argument("--timeline", action="store_true", help="also print the p99 of every second")
    arguments = parser.parse_args()
    missed_count = 0
    for layout in LAYOUTS:
        names = [name for name in arguments.scenarios if name in layout.scenarios]
        if not names:
            continue
        with run_cluster(arguments, layout.regions, layout.cluster_arguments) as directory:
            benchmark = Benchmark(arguments, directory)
            benchmark.load_databases(getattr(arguments, layout.load_argument_name))
            arguments.peak_rate = arguments.peak_rate or benchmark.search_peak_rate()
            for name in names * arguments.repeats:
                figures = layout.scenarios[name](benchmark)
                missed_count += sum(not figure.is_goal_met() for figure in figures)
                print(f"{name}:", *figures, flush=True)
    if missed_count:
        raise SystemExit(f"Missed goals: {missed_count}")


if __name__ == "__main__":
    main()
