#!/usr/bin/env python3
"""Measures storage on a new cluster: load, warm and cold transactions, moves and a restart.

Each series is printed as: commits per second, attempts per commit, mean and p99 latency in milliseconds.
A cold run keeps the stores' files out of the page cache, so their memory is their resident set and nothing else.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmark_scenarios import format_ms, run_cluster

EVICTION_INTERVAL_S = 0.25
RESTART_TIMEOUT_S = 60
MOVE_ARGUMENTS = "--rate 0 --move-to eu-west --moves-per-minute 1200 --moving-databases 100 --write-interval-ms 1000"


def format_report(report: dict[str, Any]) -> str:
    parts = []
    for name, series in report["series"].items():
        text = f"{name} {series['commits_per_second']:.0f}/s x{series['attempts_per_commit']}"
        text += f" {format_ms(series['mean_ms'])}/{format_ms(series['p99_ms'])}"
        if series["failures"]:
            text += f" {series['failures']}"
        if "phases" in series:
            seconds = (
                f"{second['commits_per_second']:.0f}/{format_ms(second['p99_ms'])}" for second in series["timeline"]
            )
            text += f" (commits/p99 by second: {' '.join(seconds)})"
        parts.append(text)
    if starved_count := report["counters"].get("family_writers_without_commit"):
        parts.append(f"{starved_count} starved writers")
    cores = "+".join(f"{report['processes'][role]['cores']:.1f}" for role in ("front", "store"))
    return "; ".join([*parts, f"{cores} cores, {report['server_cpu_us_per_commit']} us"])


def list_stores(directory: str) -> list[dict[str, Any]]:
    nodes = json.loads(Path(directory, "cluster.json").read_text())["nodes"]
    return [node for node in nodes if node["name"].startswith("us-east-store")]


def read_counter(pid: int, file_name: str, counter_name: str) -> int:
    lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{counter_name}:"))


def read_usage_mb(store: dict[str, Any]) -> dict[str, float]:
    with urllib.request.urlopen(store["metrics_url"]) as response:
        lines = response.read().decode().splitlines()
    usage = {
        name: sum(float(line.split()[-1]) for line in lines if line.startswith(f"hearthdb_storage_{name}_bytes"))
        for name in ("applied", "disk")
    }
    usage |= {name: read_counter(store["pid"], "io", f"{name}_bytes") for name in ("read", "write")}
    usage["resident"] = read_counter(store["pid"], "status", "VmRSS") * 1024
    return {name: value / 1e6 for name, value in usage.items()}


@contextlib.contextmanager
def report_usage(store: dict[str, Any]) -> Iterator[None]:
    start_time, before = time.monotonic(), read_usage_mb(store)
    yield
    after = read_usage_mb(store)
    after |= {name: after[name] - before[name] for name in ("applied", "read", "write")}
    figures = " ".join(f"{name}_mb={value:.0f}" for name, value in after.items())
    print(f"  one store in {time.monotonic() - start_time:.1f} s, log included: {figures}", flush=True)


@contextlib.contextmanager
def evict_page_cache(stores: list[dict[str, Any]], name_suffix: str = "") -> Iterator[None]:
    def evict_until_stopped() -> None:
        while not stop_event.wait(EVICTION_INTERVAL_S):
            listings = (listing for store in stores for listing in os.walk(store["data_dir"]))
            for path in (
                Path(root, name) for root, _, names in listings for name in names if name.endswith(name_suffix)
            ):
                with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    stop_event = threading.Event()
    thread = threading.Thread(target=evict_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def restart_store(binary: str, directory: str, store: dict[str, Any]) -> float:
    """Kills the store, and returns the seconds until it is ready again."""
    os.kill(store["pid"], signal.SIGKILL)
    while Path(f"/proc/{store['pid']}").exists():
        time.sleep(0.01)
    start_time = time.monotonic()
    subprocess.run(
        [binary, "cluster", "restart", store["name"], "--dir", directory], stdout=subprocess.DEVNULL, check=True
    )
    while time.monotonic() - start_time < RESTART_TIMEOUT_S:
        with contextlib.suppress(OSError), urllib.request.urlopen(store["metrics_url"].replace("/metrics", "/ready")):
            return time.monotonic() - start_time
        time.sleep(0.01)
    raise SystemExit(f"{store['name']} is not ready after {RESTART_TIMEOUT_S} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "steps",
        nargs="+",
        help="'warm ARGUMENTS' or 'cold ARGUMENTS' of `hearthdb bench run`, 'restart', or 'moves', which needs "
        "--cluster-arguments='--regions eu-west'",
    )
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--server-cpus", default="0-8")
    parser.add_argument("--generator-cpus", default="10-29")
    parser.add_argument("--load-arguments", default="--databases 1000")
    parser.add_argument("--cluster-arguments", default="", help="for example '--store-threads 2'")
    arguments = parser.parse_args()
    with run_cluster(arguments) as directory:
        bench = ["taskset", "-c", arguments.generator_cpus, arguments.binary, "bench", "--dir", directory, "--json"]
        print(f"load {arguments.load_arguments}:")
        with report_usage(list_stores(directory)[0]):
            subprocess.run([*bench, "load", *arguments.load_arguments.split()], stdout=subprocess.DEVNULL, check=True)
        for step in arguments.steps:
            stores = list_stores(directory)
            if step == "restart":
                with evict_page_cache(stores):
                    durations_s = [restart_store(arguments.binary, directory, store) for store in stores]
                print("restart:", ", ".join(f"{duration_s:.2f} s" for duration_s in durations_s), flush=True)
                continue
            command = [*bench, "run", *(MOVE_ARGUMENTS.split() if step.startswith("moves") else []), *step.split()[1:]]
            with report_usage(stores[0]), evict_page_cache(stores if step.startswith("cold") else []):
                report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
                print(f"{step}: {format_report(report)}")


if __name__ == "__main__":
    main()
