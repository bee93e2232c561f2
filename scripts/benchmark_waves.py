#!/usr/bin/env python3
"""Measures migration waves between two regions of a local cluster, and prints a few lines per step.

| Step | What runs |
| --- | --- |
| steady | The transaction mix at --rate on `wide`: the control |
| wave | The same, beside as many moves of 4 MB as the cluster admits |
| kill, pause, isolate | The same, while each store of the loaded region in turn fails and returns |
| idle | Moves of 4 MB with no other load, and the disk's limit |
| small | 40,000 moves a minute of 64 KB beside the mix, with revocations |
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmark_scenarios import format_ms, run_cluster
from benchmark_storage import list_stores

Document = dict[str, Any]
FAULTS = ("kill", "pause", "isolate")
LARGE_DATABASE_COUNT = 64
IDLE_DATABASE_COUNT = 400
SMALL_DATABASE_COUNT = 4000
# The generator keeps some databases for the transaction mix, even at a rate of 0.
SPARE_DATABASE_COUNT = 2
WARMUP_S = 2
SETUP_S = 3
FAULT_S = 4
FAULT_INTERVAL_S = 10
SAMPLE_INTERVAL_S = 0.2
DISK_TEST_MIB = 1024
LAG_METRIC = "hearthdb_store_follower_lag_bytes"
DIRECTORY_LAG_METRIC = "hearthdb_directory_lag_changes"


def read_metric(node: Document, name: str) -> dict[str, float]:
    """Returns the metric's value for each set of labels, or nothing if the node does not answer."""
    try:
        with urllib.request.urlopen(node["metrics_url"], timeout=SAMPLE_INTERVAL_S) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    return {line.split()[0]: float(line.split()[-1]) for line in lines if line.startswith(f"{name}{{")}


def format_series(report: Document, name: str) -> str:
    series = report["series"][name]
    latencies = " ".join(f"{label}={format_ms(series[f'{label}_ms'])}" for label in ("p50", "p99", "max"))
    return f"{name} {series['commits_per_second']:.0f}/s {latencies} retries={series['retries']} {series['failures']}"


def measure_disk_mb_per_s(directory: str) -> float:
    """Returns the rate of three parallel writers, one per replica, that bypass the page cache."""
    paths, start_time = [Path(directory, f"disk-test-{index}") for index in range(3)], time.monotonic()
    options = ["if=/dev/zero", "bs=4M", f"count={DISK_TEST_MIB // 4}", "oflag=direct", "conv=fsync", "status=none"]
    for writer in [subprocess.Popen(["dd", f"of={path}", *options]) for path in paths]:
        writer.wait()
    rate = len(paths) * (DISK_TEST_MIB << 20) / 1e6 / (time.monotonic() - start_time)
    for path in paths:
        path.unlink()
    return rate


class WaveBenchmark:
    def __init__(self, arguments: argparse.Namespace, directory: str) -> None:
        self.arguments, self.directory = arguments, directory
        # The other region has machines of its own in production.
        for node in self.list_nodes():
            if node["region"] != "us-east" and arguments.remote_cpus:
                command = ["taskset", "--all-tasks", "--cpu-list", "--pid", arguments.remote_cpus, str(node["pid"])]
                subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def list_nodes(self) -> list[Document]:
        return list(json.loads(Path(self.directory, "cluster.json").read_text())["nodes"])

    def run_generator(self, dataset: str, command: str) -> Any:
        prefix = ["taskset", "-c", self.arguments.generator_cpus, self.arguments.binary, "bench", "--json"]
        prefix += ["--dir", self.directory, "--region", "us-east", "--model-file", f"{self.directory}/{dataset}.model"]
        return json.loads(subprocess.run([*prefix, *command.split()], stdout=subprocess.PIPE, check=True).stdout)

    def load_dataset(self, dataset: str, database_count: int, database_kb: int) -> None:
        if not Path(self.directory, f"{dataset}.model").exists():
            options = f"--prefix {dataset}_ --databases {database_count} --database-kb {database_kb}"
            self.run_generator(dataset, f"load {options}")

    def run_cluster_command(self, *arguments: str) -> None:
        command = [self.arguments.binary, "cluster", *arguments, "--dir", self.directory]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def run_control_benchmark(self, *arguments: str) -> None:
        script = Path(__file__).with_name("benchmark_control.py")
        subprocess.run([sys.executable, script, *arguments, "--dir", self.directory], check=True)

    def inject_faults(self, fault: str, start_time: float) -> None:
        for index, store in enumerate(list_stores(self.directory)):
            time.sleep(max(0, start_time + 1 + index * FAULT_INTERVAL_S - time.time()))
            if fault == "isolate":
                self.run_cluster_command("isolate", store["name"])
            else:
                os.kill(store["pid"], signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            time.sleep(FAULT_S)
            if fault == "pause":
                os.kill(store["pid"], signal.SIGCONT)
            else:
                self.run_cluster_command(*(["restart", store["name"]] if fault == "kill" else ["heal"]))

    def sample_maxima(self, metric: str, labels: list[str], start_time: float, seconds: int) -> dict[str, list[float]]:
        """Returns, for each of `labels`, each second's highest sum over the stores of the values with that label."""
        stores = [node for node in self.list_nodes() if node["role"] == "store"]
        maxima = {label: [0.0] * seconds for label in labels}
        time.sleep(max(0, start_time - time.time()))
        while (second := int(time.time() - start_time)) < seconds:
            samples = [sample for store in stores for sample in read_metric(store, metric).items()]
            for label, values in maxima.items():
                values[second] = max(values[second], sum(value for key, value in samples if f'"{label}"' in key))
            time.sleep(SAMPLE_INTERVAL_S)
        return maxima

    def measure_load(self, step: str) -> None:
        seconds, dataset, moves = self.arguments.seconds, "large", "--moves-per-minute 60000 --write-interval-ms 100"
        if step == "small":
            seconds, dataset, moves = self.arguments.small_seconds, "small", "--moves-per-minute 40000"
            moves += f" --moving-databases {SMALL_DATABASE_COUNT} --write-interval-ms 100"
            self.load_dataset(dataset, SMALL_DATABASE_COUNT + SPARE_DATABASE_COUNT, 64)
        elif step != "steady":
            seconds = 3 * FAULT_INTERVAL_S if step in FAULTS else seconds
            moves += f" --moving-databases {LARGE_DATABASE_COUNT}"
            self.load_dataset(dataset, LARGE_DATABASE_COUNT + SPARE_DATABASE_COUNT, 4000)
        start_time = int(time.time()) + SETUP_S + WARMUP_S
        run = f"run --seconds {seconds} --warmup-seconds {WARMUP_S} --start-at {start_time - WARMUP_S} --no-reconcile"
        metric, labels, unit = LAG_METRIC, [store["name"] for store in list_stores(self.directory)], 1e6
        if step == "small":
            metric, labels, unit = DIRECTORY_LAG_METRIC, ["control", "names"], 1
        with ThreadPoolExecutor() as executor:
            lags = executor.submit(self.sample_maxima, metric, labels, start_time, seconds)
            tasks = [executor.submit(self.inject_faults, step, start_time)] if step in FAULTS else []
            if step == "small":
                tasks.append(executor.submit(self.run_control_benchmark, "revocations", "--rounds", str(seconds // 5)))
            wave_command = f"{run} --rate 0 --move-to eu-west {moves} --threads 2"
            wave = None if step == "steady" else executor.submit(self.run_generator, dataset, wave_command)
            report = self.run_generator("wide", f"{run} --rate {self.arguments.rate}")
            for task in tasks:
                task.result()
        print(f"{step}: {format_series(report, 'steady')}, {report['processes']['store']['cores']} store cores")
        timeline = report["series"]["steady"]["timeline"][: 3 * FAULT_INTERVAL_S]
        for name in ("p99_ms", "max_ms"):
            print(f"  {name} by second:", *(format_ms(second[name]).partition(".")[0] for second in timeline))
        for label, values in lags.result().items():
            by_second = " ".join(f"{value / unit:.0f}" for value in values) if step in FAULTS else ""
            print(f"  lag of {label} in {'changes' if unit == 1 else 'MB'}: max={max(values) / unit:.0f} {by_second}")
        if wave:
            report = wave.result()
            print(*(f"  {format_series(report, name)}" for name in ("moves", "writes_during_moves")), sep="\n")
            print(f"  write_pause: {report['durations'].get('write_pause')}", flush=True)

    def measure_idle_moves(self) -> None:
        self.load_dataset("idle", IDLE_DATABASE_COUNT, 4000)
        self.run_control_benchmark("moves", "--prefix", "idle_")
        print(f"disk: {measure_disk_mb_per_s(self.directory):.0f} MB/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=["steady", "wave", *FAULTS, "idle", "small"])
    parser.add_argument("--rate", type=int, required=True, help="transactions/s, for example 70%% of the peak")
    parser.add_argument("--databases", type=int, default=100_000, help="of the transaction mix")
    parser.add_argument("--seconds", type=int, default=20, help="of the steps steady and wave")
    parser.add_argument("--preload-seconds", type=int, default=15, help="of saturated load, which fills the caches")
    parser.add_argument("--small-seconds", type=int, default=300)
    parser.add_argument("--dir", help="of a running cluster with us-east and eu-west, instead of a new one")
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--server-cpus", default="0-8")
    parser.add_argument("--generator-cpus", default="9-12")
    parser.add_argument("--remote-cpus", default="13-15", help="of the second region; empty for --server-cpus")
    parser.add_argument("--cluster-arguments", default="--store-threads 2")
    arguments = parser.parse_args()
    arguments.cluster_arguments += " --regions eu-west"
    with contextlib.nullcontext(arguments.dir) if arguments.dir else run_cluster(arguments) as directory:
        benchmark = WaveBenchmark(arguments, directory)
        if arguments.steps != ["idle"]:
            benchmark.load_dataset("wide", arguments.databases, 64)
            benchmark.run_generator("wide", f"run --seconds {arguments.preload_seconds} --no-reconcile")
        for step in arguments.steps:
            if step == "idle":
                benchmark.measure_idle_moves()
            else:
                benchmark.measure_load(step)


if __name__ == "__main__":
    main()
