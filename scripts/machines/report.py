"""Merges what the machines have measured in one run, and prints it."""

import json
import subprocess
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

# A machine's `host`, `region` and `busy_percent`, its generators' `histograms`, and the `counters` of each node's role.
Sample = dict[str, Any]
Report = dict[str, Any]

COSTS = {
    "CPU us": "process_cpu_microseconds",
    "messages": "peer_messages_sent",
    "socket writes": "peer_writes",
    "syncs": "log_syncs",
}


def merge_histograms(binary: str, samples: list[Sample]) -> Report:
    with tempfile.TemporaryDirectory() as directory:
        for index, histogram in enumerate(histogram for sample in samples for histogram in sample["histograms"]):
            Path(directory, f"{index}.json").write_text(histogram)
        command = [binary, "bench", "--json", "merge", *map(str, Path(directory).iterdir())]
        report: Report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
        return report


def format_latency(milliseconds: float | None) -> str:
    return "failed" if milliseconds is None else f"{milliseconds:.1f}"


def format_latencies(summary: Report) -> str:
    return "p50/p99/max " + "/".join(format_latency(summary[key]) for key in ("p50_ms", "p99_ms", "max_ms")) + " ms"


def print_series(label: str, report: Report) -> None:
    for name, series in report["series"].items():
        errors = f"failures {series['failures']}, retries {series['retries']}"
        print(f"  {label} {name}: {series['commits_per_second']:.0f}/s, {format_latencies(series)}, {errors}")
    if pause := report["durations"].get("write_pause"):
        print(f"  {label} write pause: {format_latencies(pause)}")


def print_costs(samples: list[Sample], commit_count: float) -> None:
    for role in ("store", "front"):
        hosts = [sample for sample in samples if role in sample["counters"]]
        total = sum((Counter(sample["counters"][role]) for sample in hosts), Counter[str]())
        costs = ", ".join(f"{label} {total[name] / commit_count:.2f}" for label, name in COSTS.items() if total[name])
        percents = [sample["busy_percent"] for sample in hosts]
        print(f"  {role}s, per transaction: {costs}; machines {min(percents)} to {max(percents)}% busy")


def report_run(binary: str, samples: list[Sample], output_file: Path | None) -> bool:
    """Prints the run, appends it to `output_file`, and returns whether its p99 was within 25 ms."""
    total = merge_histograms(binary, samples)
    steady = total["series"]["steady"]
    print(f"offered {total['offered_rate'] or 'closed loop'}, {total['connections']} connections, {total['seconds']} s")
    print_series("all", total)
    print("  p99 ms by second:", *(format_latency(second["p99_ms"]) for second in steady["timeline"]))
    print_costs(samples, max(1, steady["commits_per_second"] * total["seconds"]))
    names = sorted({sample["region"] for sample in samples if sample["histograms"]})
    regions = {name: merge_histograms(binary, [s for s in samples if s["region"] == name]) for name in names}
    for name in names if len(names) > 1 else []:
        print_series(name, regions[name])
    if output_file:
        machines = [{key: value for key, value in sample.items() if key != "histograms"} for sample in samples]
        with output_file.open("a") as output:
            print(json.dumps({"total": total, "regions": regions, "machines": machines}), file=output)
    return bool(total["p99_within_limit"])
