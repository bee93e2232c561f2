#!/usr/bin/env python3
"""Runs expensive tenants beside the steady load on a new one-region cluster, and reports the effect on bystanders.

A node whose resident memory exceeds --memory-cap-mib is killed. The exit status is 1 after a killed or crashed node, an
election, a bystander error, or a bystander p99 above 25 ms. Unknown arguments go to `hearthdb bench run`.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

from benchmark_scenarios import format_ms, list_nodes, open_url, run_cluster

MEMORY_POLL_INTERVAL_S = 0.02
SHOWN_SECOND_COUNT = 8


def count_elections(directory: str) -> Counter[str]:
    """Returns the number of elections that each running node has won."""
    counts: Counter[str] = Counter()
    for node in list_nodes(directory):
        if node["state"] == "running":
            with open_url(node["metrics_url"]) as response:
                values = re.findall(r"^hearthdb_elections_won_total\S* (\d+)", response.read().decode(), re.MULTILINE)
            counts[node["name"]] = sum(map(int, values))
    return counts


def wait_for_stable_leaders(directory: str) -> Counter[str]:
    """Returns the election counts once placement has stopped transferring leaders."""
    counts = count_elections(directory)
    while True:
        time.sleep(2)
        previous_counts, counts = counts, count_elections(directory)
        if counts == previous_counts:
            return counts


def enforce_memory_cap(directory: str, cap_mib: int, peaks_mib: dict[str, int]) -> None:
    """Updates `peaks_mib` from the kernel's high-water mark of each node, and kills the nodes above `cap_mib`."""
    for node in list_nodes(directory):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status = Path(f"/proc/{node['pid']}/status").read_text() if node["state"] == "running" else ""
            if match := re.search(r"^VmHWM:\s+(\d+) kB", status, re.MULTILINE):
                peaks_mib[node["name"]] = max(int(match[1]) >> 10, peaks_mib.get(node["name"], 0))
                if peaks_mib[node["name"]] > cap_mib:
                    os.kill(node["pid"], signal.SIGKILL)


def print_report(report: dict[str, Any]) -> None:
    for name, series in report["series"].items():
        latencies = ", ".join(f"{key} {format_ms(series[f'{key}_ms'])}" for key in ("p50", "p99", "max"))
        rate = series["commits_per_second"]
        print(f"{name}: {rate:.1f}/s, ms: {latencies}, retries {series['retries']}, failures {series['failures']}")
    print("Outcomes:", {name: count for name, count in report["counters"].items() if name.startswith("expensive_")})
    timeline = report["series"]["steady"]["timeline"]
    slowest = sorted(enumerate(timeline), key=lambda item: -(item[1]["max_ms"] or float("inf")))[:SHOWN_SECOND_COUNT]
    print("Slowest bystander by second:", ", ".join(f"{second}: {format_ms(row['max_ms'])}" for second, row in slowest))
    print(f"Scheduling lag of the generator: p99 {format_ms(report['durations']['scheduling_lag']['p99_ms'])} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--seconds", default="600")
    parser.add_argument("--rate", default="2000", help="transactions per second of the bystanders")
    parser.add_argument("--expensive-tenants", default="6")
    parser.add_argument("--memory-cap-mib", type=int, default=3072, help="the resident memory limit of each node")
    parser.add_argument("--server-cpus", default="0-11")
    parser.add_argument("--generator-cpus", default="12-15")
    parser.add_argument("--load-arguments", default="--databases 1000 --database-kb 100")
    parser.add_argument("--cluster-arguments", default="", help="for example '--store-threads 2'")
    arguments, run_arguments = parser.parse_known_args()
    run_arguments += ["--seconds", arguments.seconds, "--rate", arguments.rate]
    run_arguments += ["--expensive-tenants", arguments.expensive_tenants]
    peaks_mib: dict[str, int] = {}
    with run_cluster(arguments) as directory:
        bench = ["taskset", "-c", arguments.generator_cpus, arguments.binary, "bench", "--dir", directory, "--json"]
        subprocess.run([*bench, "load", *arguments.load_arguments.split()], stdout=subprocess.DEVNULL, check=True)
        initial_counts = wait_for_stable_leaders(directory)
        report_path = Path(directory, "report.json")
        with report_path.open("w") as output, subprocess.Popen([*bench, "run", *run_arguments], stdout=output) as run:
            while run.poll() is None:
                enforce_memory_cap(directory, arguments.memory_cap_mib, peaks_mib)
                time.sleep(MEMORY_POLL_INTERVAL_S)
        election_count = (count_elections(directory) - initial_counts).total()
        problems = [f"node {node['name']} has exited" for node in list_nodes(directory) if node["state"] != "running"]
        report = json.loads(report_path.read_text()) if run.returncode == 0 else None
    if report is None:
        problems.append(f"`hearthdb bench run` exited with status {run.returncode}")
    else:
        print_report(report)
        if failure_count := report["series"]["steady"]["failure_count"]:
            problems.append(f"{failure_count} bystander errors")
        if not report["p99_within_limit"]:
            problems.append("the bystanders' p99 exceeds 25 ms")
    print(f"Elections: {election_count}")
    print(f"Peak resident MiB, of {arguments.memory_cap_mib}:", peaks_mib)
    if election_count:
        problems.append(f"{election_count} elections")
    if problems:
        raise SystemExit(f"Failed: {'; '.join(problems)}")


if __name__ == "__main__":
    main()
