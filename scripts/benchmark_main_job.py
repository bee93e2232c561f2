#!/usr/bin/env python3
"""Measures the transaction mix on each data shape, in a new one-region cluster per shape, and prints one line per run.

Each shape first takes a saturated load, so that checkpoints and merges are in their steady state. Every reply is
checked, and the counters are reconciled with the documents at the end. docs/operations/benchmark.md describes the
shapes and the output.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from benchmark_costs import Costs, sample_counters
from benchmark_scenarios import format_ms, run_cluster_in
from benchmark_storage import evict_page_cache, list_stores

STANDARD_BUDGET_BYTES = 2 << 30
# At 20,000 transactions/s and one use in 7 s, three stores with the standard budget have 140,000 active databases.
REAL_BUDGET_BYTES = STANDARD_BUDGET_BYTES * 2000 // 140_000
# Each run of the generator brings new sessions, as an application's processes do over time.
PRELOAD_RUN_SECONDS = 15
WARMUP_SECONDS = 2


@dataclass(frozen=True)
class Shape:
    database_count: int
    database_kb: int
    memory_budget_bytes: int
    is_cold: bool = False
    is_uniform: bool = False
    cluster_options: str = ""
    connection_count: int | None = None
    # The size of the sliding window of databases that are in use, unless all are.
    active_count: int | None = None

    def scale_counts(self, factor: float) -> "Shape":
        return replace(
            self,
            database_count=round(self.database_count * factor),
            memory_budget_bytes=round(self.memory_budget_bytes * factor),
            connection_count=self.connection_count and round(self.connection_count * min(factor, 1)),
            active_count=self.active_count and round(self.active_count * factor),
        )

    def format_run_options(self) -> str:
        options = [
            self.is_uniform and "--zipf-exponent 0",
            self.connection_count and f"--connections {self.connection_count}",
            self.active_count and f"--active-databases {self.active_count}",
        ]
        return " ".join(option for option in options if isinstance(option, str))


# Without the scrubber, all disk reads are those of transactions and merges.
REAL_SHAPE = Shape(
    2000,
    4000,
    REAL_BUDGET_BYTES,
    is_uniform=True,
    cluster_options="--set storage.scrub_bytes_per_second=0",
    connection_count=400,
)
SHAPES = {
    "real": REAL_SHAPE,
    "visits": replace(REAL_SHAPE, database_count=8000, database_kb=1000, active_count=2000),
    "wide": Shape(100_000, 64, STANDARD_BUDGET_BYTES),
    "cold": Shape(100_000, 64, 640_000_000, is_cold=True),
    "warm": Shape(1000, 4000, STANDARD_BUDGET_BYTES),
}


@dataclass(frozen=True)
class Step:
    text: str
    # None is saturation.
    rate: int | None
    seconds: int | None
    is_evicted: bool


def parse_steps(text: str) -> list[Step]:
    steps = []
    for item in text.split(","):
        if not (match := re.fullmatch(r"(?:max|(\d+))(?::(\d+))?(:evicted)?", item)):
            raise argparse.ArgumentTypeError(f"expected RATE[:SECONDS][:evicted], found {item!r}")
        rate, seconds = (int(number) if number else None for number in match.group(1, 2))
        steps.append(Step(item, rate, seconds, bool(match[3])))
    return steps


def run_generator(arguments: argparse.Namespace, directory: str, options: str) -> Any:
    command = ["taskset", "-c", arguments.generator_cpus, arguments.generator_binary or arguments.binary, "bench"]
    result = subprocess.run([*command, "--dir", directory, "--json", *options.split()], stdout=subprocess.PIPE)
    if result.returncode != 0:
        raise SystemExit(f"`hearthdb bench {options}` exited with status {result.returncode}")
    return json.loads(result.stdout)


def measure_step(arguments: argparse.Namespace, directory: str, run_options: str, step: Step) -> str:
    seconds = step.seconds or arguments.seconds
    options = f"{run_options} --no-reconcile --seconds {seconds} --warmup-seconds {WARMUP_SECONDS}"
    before = sample_counters(directory)
    with evict_page_cache(list_stores(directory) if step.is_evicted else [], ".segment"):
        report = run_generator(arguments, directory, options if step.rate is None else f"{options} --rate {step.rate}")
    series = report["series"]["steady"]
    rate = series["commits_per_second"]
    costs = Costs(before, sample_counters(directory), rate * (seconds + WARMUP_SECONDS))
    cpu_us = "+".join(f"{report['processes'][role]['cores'] / max(rate, 1) * 1e6:.0f}" for role in ("store", "front"))
    return (
        f"{rate:.0f}/s {format_ms(series['p50_ms'])}/{format_ms(series['p99_ms'])} ms "
        f"cpu={cpu_us} {costs.format_summary()}"
        + (f" failures={series['failures']}" if series["failures"] else "")
        + (f"\n{costs.format_details()}" if arguments.details else "")
    )


def measure_shape(arguments: argparse.Namespace, name: str, directory: str) -> None:
    shape = SHAPES[name].scale_counts(arguments.scale)
    run_options = f"run {shape.format_run_options()} {arguments.run_arguments}"

    def start_cluster(budget_bytes: int) -> contextlib.AbstractContextManager[None]:
        options = f"--set storage.memory_budget_bytes={budget_bytes} {shape.cluster_options}"
        return run_cluster_in(directory, arguments, options=options)

    if not Path(directory, "bench-us-east.model").exists():
        # The budget sets the size of tables and segments, so the loaded data gets that of a production store.
        with start_cluster(STANDARD_BUDGET_BYTES):
            database_kb = arguments.database_kb or shape.database_kb
            run_generator(arguments, directory, f"load --databases {shape.database_count} --database-kb {database_kb}")
    with (
        start_cluster(shape.memory_budget_bytes),
        evict_page_cache(list_stores(directory) if shape.is_cold else []),
    ):
        for start_s in range(0, arguments.preload_seconds, PRELOAD_RUN_SECONDS):
            seconds = min(PRELOAD_RUN_SECONDS, arguments.preload_seconds - start_s)
            run_generator(arguments, directory, f"{run_options} --no-reconcile --warmup-seconds 0 --seconds {seconds}")
        for step in arguments.rates * arguments.runs:
            print(f"{name} {step.text}: {measure_step(arguments, directory, run_options, step)}", flush=True)
        run_generator(arguments, directory, "run --rate 0 --warmup-seconds 0 --seconds 1")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="+", choices=list(SHAPES))
    parser.add_argument(
        "--rates",
        type=parse_steps,
        default="max",
        help="RATE[:SECONDS][:evicted], separated by commas. RATE is transactions/s, or max for saturation. "
        "`evicted` drops the stores' segments from the page cache four times a second.",
    )
    parser.add_argument("--runs", type=int, default=3, help="repetitions of --rates")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--preload-seconds", type=int, default=60)
    parser.add_argument("--details", action="store_true", help="also print the time by thread and step, and the I/O")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the number of databases and the budget")
    parser.add_argument("--database-kb", type=int, help="overrides the size of the shape's databases")
    parser.add_argument("--dir", type=Path, help="keeps each shape's cluster, and loads only one that has no data")
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--generator-binary", help="to compare two servers under one generator")
    parser.add_argument("--server-cpus", default="0-8")
    parser.add_argument("--generator-cpus", default="9-15")
    parser.add_argument("--cluster-arguments", default="", help="for example '--store-threads 2'")
    parser.add_argument("--run-arguments", default="", help="for `hearthdb bench run`")
    arguments = parser.parse_args()
    for name in arguments.shapes:
        with tempfile.TemporaryDirectory(prefix="hearthdb-main-job-") as temporary_directory:
            measure_shape(arguments, name, str(arguments.dir / name) if arguments.dir else temporary_directory)


if __name__ == "__main__":
    main()
