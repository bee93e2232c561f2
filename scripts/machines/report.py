"""Merges what the machines have measured in one run, and prints it."""

import argparse
import json
import math
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from machines.deployment import BenchmarkError

# What one machine has measured: its `usage`, and in a run the `histograms` and `counters` of each of its roles.
Sample = dict[str, Any]
Report = dict[str, Any]

COSTS = {
    "CPU us": "process_cpu_microseconds",
    "messages": "peer_messages_sent",
    "socket writes": "peer_writes",
    "syncs": "log_syncs",
}


def merge_histograms(histograms: list[str], arguments: argparse.Namespace) -> Report:
    with tempfile.TemporaryDirectory() as directory:
        for index, histogram in enumerate(histograms):
            Path(directory, f"{index}.json").write_text(histogram)
        command = [arguments.binary, "bench", "--json", "merge", *map(str, Path(directory).iterdir())]
        command += [f"--phase-starts={second}" for second in arguments.phase_starts]
        report: Report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
        return report


def format_latency(milliseconds: float | None) -> str:
    return "failed" if milliseconds is None else f"{milliseconds:.1f}"


def format_latencies(summary: Report) -> str:
    return "p50/p99/max " + "/".join(format_latency(summary[key]) for key in ("p50_ms", "p99_ms", "max_ms")) + " ms"


def format_summary(summary: Report) -> str:
    return f"{summary['commits_per_second']:.0f}/s, {format_latencies(summary)}"


def print_series(label: str, report: Report, phase_starts: list[int]) -> None:
    for name, series in report["series"].items():
        print(f"  {label} {name}: {format_summary(series)}, failures {series['failures']}, retries {series['retries']}")
        for second, phase in zip([0, *phase_starts], series["phases"], strict=True) if phase_starts else []:
            print(f"    from second {second}: {format_summary(phase)}, {phase['failure_count']} failures")
    if pause := report["durations"].get("write_pause"):
        print(f"  {label} write pause: {format_latencies(pause)}")


def print_costs(samples: list[Sample], commit_count: float) -> None:
    for role in ("store", "front"):
        total = sum((Counter(sample["counters"].get(role, {})) for sample in samples), Counter[str]())
        costs = ", ".join(f"{label} {total[name] / commit_count:.2f}" for label, name in COSTS.items() if total[name])
        print(f"  {role}s, per transaction: {costs}")


def format_distribution(values: list[float]) -> str:
    """Formats the median, the 90th percentile and the maximum."""
    values = sorted(values)
    return "/".join(f"{values[math.ceil(len(values) * rank) - 1]:.0f}" for rank in (0.5, 0.9, 1))


def print_usage(samples: list[Sample]) -> None:
    for roles in sorted({sample["roles"] for sample in samples}):
        usages = [sample["usage"] for sample in samples if sample["roles"] == roles]
        figures = [f"{name} {format_distribution([usage[name] for usage in usages])}" for name in usages[0]]
        print(f"  {roles} machines, p50/p90/max: {', '.join(figures)}")


def report_step(samples: list[Sample]) -> None:
    """Prints when the machines finished each part of a step, and their usage during all of it."""
    for label in sorted({label for sample in samples for label in sample["durations"]}):
        durations = {sample["host"]: sample["durations"][label] for sample in samples if label in sample["durations"]}
        last_host = max(durations, key=durations.__getitem__)
        print(f"  {label}, p50/p90/max: {format_distribution(list(durations.values()))} s; {last_host} was last")
    print_usage(samples)


def select_histograms(samples: list[Sample], excluded_region: str | None = None) -> list[str]:
    """Omits the generators in `excluded_region`, and the movers whose databases are there for half of the time."""
    return [
        histogram
        for sample in samples
        for role, histogram in sample["histograms"].items()
        if excluded_region not in (sample["region"], *([sample["target_region"]] if role == "mover" else []))
    ]


def report_run(samples: list[Sample], arguments: argparse.Namespace) -> bool:
    """Prints the run, appends it to `--output-file`, and returns whether its p99 was within 25 ms.

    If a generator has failed, this reports the others, and then raises an error.
    """
    groups = {"all": select_histograms(samples)}
    if arguments.cut_off_region:
        groups[f"outside {arguments.cut_off_region}"] = select_histograms(samples, arguments.cut_off_region)
    regions = sorted({sample["region"] for sample in samples if sample["histograms"]})
    groups |= {name: select_histograms([sample for sample in samples if sample["region"] == name]) for name in regions}
    with ThreadPoolExecutor() as executor:
        merges = {
            label: executor.submit(merge_histograms, group, arguments) for label, group in groups.items() if group
        }
    reports = {label: merge.result() for label, merge in merges.items()}
    if total := reports.get("all"):
        print_reports(reports, regions, samples, arguments.phase_starts)
    if arguments.output_file:
        machines = [{key: value for key, value in sample.items() if key != "histograms"} for sample in samples]
        result = {"total": total, "regions": {name: reports[name] for name in regions}, "machines": machines}
        with arguments.output_file.open("a") as output:
            print(json.dumps(result | {"outside": reports.get(f"outside {arguments.cut_off_region}")}), file=output)
    if failures := [f"the {role} on {sample['host']}" for sample in samples for role in sample["failed_roles"]]:
        raise BenchmarkError(f"the report omits generators that have failed: {', '.join(failures)}")
    return bool(total and total["p99_within_limit"])


def print_reports(
    reports: dict[str, Report], regions: list[str], samples: list[Sample], phase_starts: list[int]
) -> None:
    total = reports["all"]
    print(f"offered {total['offered_rate'] or 'closed loop'}, {total['connections']} connections, {total['seconds']} s")
    for label, report in reports.items():
        if label not in regions:
            print_series(label, report, phase_starts)
        elif len(regions) > 1:
            print_series(label, report, [])
    if steady := total["series"].get("steady"):
        print("  p99 ms by second:", *(format_latency(second["p99_ms"]) for second in steady["timeline"]))
        print_costs(samples, max(1, steady["commits_per_second"] * total["seconds"]))
    print_usage(samples)
