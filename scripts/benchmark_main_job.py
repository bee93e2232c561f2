#!/usr/bin/env python3
"""Measures the transaction mix on each data shape, in a new one-region cluster per shape, and prints one line per run.

Each shape first takes a saturated load, so that checkpoints and merges are in their steady state. A `cold` store has a
tenth of the data as its memory budget, and its files are kept out of the page cache.
"""

import argparse
import json
import subprocess
from dataclasses import dataclass
from typing import Any

from benchmark_scenarios import format_ms, run_cluster
from benchmark_storage import evict_page_cache, list_stores, read_counter


@dataclass(frozen=True)
class Shape:
    database_count: int
    database_kb: int
    memory_budget_bytes: int
    is_cold: bool = False
    run_arguments: str = ""


SHAPES = {
    "wide": Shape(100_000, 64, 2 << 30),
    "cold": Shape(100_000, 64, 640_000_000, is_cold=True),
    "warm": Shape(1000, 4000, 2 << 30),
    # Shows whether a gain on `wide` depends on its small databases.
    "large": Shape(5000, 4000, 256 << 20, run_arguments="--zipf-exponent 0"),
}
IO_COUNTERS = ("read_bytes", "write_bytes")


def sum_store_io(stores: list[dict[str, Any]]) -> list[int]:
    return [sum(read_counter(store["pid"], "io", name) for store in stores) for name in IO_COUNTERS]


def format_run(report: dict[str, Any], io_bytes_per_commit: list[float]) -> str:
    series, processes = report["series"]["steady"], report["processes"]
    rate = series["commits_per_second"]
    latencies = " ".join(f"{name}={format_ms(series[f'{name}_ms'])}" for name in ("p50", "p99", "max"))
    costs = " ".join(f"{role}={processes[role]['cores'] / rate * 1e6:.0f}" for role in ("front", "store"))
    io = " ".join(f"{name}={count:.0f}" for name, count in zip(IO_COUNTERS, io_bytes_per_commit, strict=True))
    return (
        f"{rate:.0f}/s, {latencies} ms, {report['server_cpu_us_per_commit']} us ({costs}), {io}, "
        f"generator_cores={processes['generator']['cores']:.1f}, failures={series['failures']}"
    )


def measure_shape(arguments: argparse.Namespace, name: str) -> None:
    shape = SHAPES[name]
    budget = f"--set storage.memory_budget_bytes={shape.memory_budget_bytes}"
    options = argparse.Namespace(**vars(arguments) | {"cluster_arguments": f"{budget} {arguments.cluster_arguments}"})
    with run_cluster(options) as directory:
        stores, generator = list_stores(directory), arguments.generator_binary or arguments.binary

        def run_generator(command: str) -> Any:
            prefix = ["taskset", "-c", arguments.generator_cpus, generator, "bench", "--dir", directory, "--json"]
            return json.loads(subprocess.run([*prefix, *command.split()], stdout=subprocess.PIPE, check=True).stdout)

        run_generator(f"load --databases {shape.database_count} --database-kb {shape.database_kb}")
        # Reconciling scans every used database, which would replace the working sets between two runs.
        run = f"run --no-reconcile {shape.run_arguments} {arguments.run_arguments}"
        with evict_page_cache(stores if shape.is_cold else []):
            run_generator(f"{run} --seconds {arguments.preload_seconds}")
            for rate in arguments.rates.split(",") * arguments.runs:
                initial_io = sum_store_io(stores)
                rate_argument = "" if rate == "max" else f"--rate {rate}"
                report = run_generator(f"{run} --seconds {arguments.seconds} --warmup-seconds 2 {rate_argument}")
                commit_count = report["series"]["steady"]["commits_per_second"] * (arguments.seconds + 2)
                io = [(new - old) / commit_count for new, old in zip(sum_store_io(stores), initial_io, strict=True)]
                print(f"{name} at {rate}: {format_run(report, io)}", flush=True)
        print(f"{name}: verified {run_generator('verify')['count']} databases", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="+", choices=list(SHAPES))
    parser.add_argument("--rates", default="max", help="transactions/s, separated by commas; max is saturation")
    parser.add_argument("--runs", type=int, default=3, help="repetitions of each rate")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--preload-seconds", type=int, default=60)
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--generator-binary", help="to compare two servers under one generator")
    parser.add_argument("--server-cpus", default="0-8")
    parser.add_argument("--generator-cpus", default="9-15")
    parser.add_argument("--cluster-arguments", default="", help="for example '--store-threads 2'")
    parser.add_argument("--run-arguments", default="", help="for `hearthdb bench run`")
    arguments = parser.parse_args()
    for name in arguments.shapes:
        measure_shape(arguments, name)


if __name__ == "__main__":
    main()
