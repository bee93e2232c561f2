#!/usr/bin/env python3
"""Measures groups of stress scenarios on a new one-region cluster, and prints one line per run.

Each series is printed as: commits per second, attempts per commit, mean and p99 latency in milliseconds.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# Of each store, so that results and memory caps do not depend on the machine.
MEMORY_BUDGET_BYTES = 2 << 30


def list_runs(peak_rate: int, saturation_rate: int) -> dict[str, list[str]]:
    """Returns the arguments of `hearthdb bench run` for each run of each group."""
    steady = f"--rate {peak_rate // 2}"
    overload = f"{steady} --burst-rate {peak_rate * 3} --connections 12000 --queue-timeout-ms 100"
    overload += " --seconds 9 --event-at-seconds 1 --event-seconds 5"
    burst = f"--burst-rate {saturation_rate * 3 // 2} --seconds 6 --event-at-seconds 3 --event-seconds 0.3"
    return {
        "steady": ["--rate 200", steady, f"--rate {peak_rate}", "--connections 512", "--connections 1024"],
        "append": [
            f"{load} --family {variant}" for load in ("--rate 0", steady) for variant in ("append", "read_append")
        ],
        "rmw": [
            f"{steady} --family rmw {options}"
            for options in ("--writers 1", "", "--immediate-retry", "--stalled-writers 2 --readers 2 --seconds 12")
        ],
        "journals": [f"{steady} --family {variant} --journals 100" for variant in ("rmw", "append")],
        "retries": [
            f"{steady} --family {variant} {retry}"
            for variant in ("append", "rmw")
            for retry in ("", "--immediate-retry")
        ],
        "slow": [
            f"{load} --slow-rate {rate // 20} --warmup-seconds 8"
            for load, rate in ((steady, peak_rate // 2), ("--connections 1024", peak_rate))
        ],
        "overload": [overload, f"{overload} --immediate-retry", f"{steady} --abusive-connections 500"],
        "burst": [f"--rate {peak_rate * 4 // 5} {burst} {retry}" for retry in ("", "--immediate-retry")],
    }


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace) -> Iterator[str]:
    with tempfile.TemporaryDirectory(prefix="hearthdb-scenarios-") as directory:
        command = [arguments.binary, "cluster", "start", "--dir", directory, "--regions", "us-east"]
        command += ["--set", f"storage.memory_budget_bytes={MEMORY_BUDGET_BYTES}"]
        command += ["--cpus", arguments.server_cpus, *arguments.cluster_arguments.split()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
            try:
                while not Path(directory, "cluster.json").exists():
                    if launcher.poll() is not None:
                        raise SystemExit(f"`hearthdb cluster start` exited with status {launcher.returncode}")
                    time.sleep(0.1)
                yield directory
            finally:
                launcher.terminate()


def format_ms(latency_ms: float | None) -> str:
    return "failed" if latency_ms is None else f"{latency_ms:.1f}"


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="+", choices=list(list_runs(0, 0)))
    parser.add_argument("--peak-rate", type=int, required=True, help="the result of `hearthdb bench search`")
    parser.add_argument(
        "--saturation-rate", type=int, default=45_000, help="that of `hearthdb bench run` without --rate"
    )
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--server-cpus", default="0-8")
    parser.add_argument("--generator-cpus", default="10-29")
    parser.add_argument("--seconds", default="6", help="duration of the runs that need no particular one")
    parser.add_argument("--load-arguments", default="--databases 20000 --database-kb 64")
    parser.add_argument("--cluster-arguments", default="", help="for example '--set limits.enable_repair=false'")
    arguments = parser.parse_args()
    with run_cluster(arguments) as directory:
        bench = ["taskset", "-c", arguments.generator_cpus, arguments.binary, "bench", "--dir", directory, "--json"]
        subprocess.run([*bench, "load", *arguments.load_arguments.split()], stdout=subprocess.DEVNULL, check=True)
        for group in arguments.groups:
            for run in map(str.split, list_runs(arguments.peak_rate, arguments.saturation_rate)[group]):
                duration = [] if "--seconds" in run else ["--seconds", arguments.seconds]
                result = subprocess.run([*bench, "run", *run, *duration], stdout=subprocess.PIPE)
                if result.returncode != 0:
                    raise SystemExit(f"`hearthdb bench run {' '.join(run)}` exited with status {result.returncode}")
                print(f"{' '.join(run)}: {format_report(json.loads(result.stdout))}", flush=True)


if __name__ == "__main__":
    main()
