#!/usr/bin/env python3
"""Runs an instrumented binary under several workloads, and merges what it records into `merged.profdata`.

`build-optimized` calls this with `tests/support` in `PYTHONPATH`. The compiler treats code that no workload reaches
as cold, so the workloads cover the common paths. Their sizes differ from those of the benchmarks.
"""

import argparse
import contextlib
import io
import os
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from training_statements import run_statements

from harness import REGIONS, Cluster, run_cluster, wait_until

# The clients' profiles are merged too, so that `hearthdb bench` stays fast, but the nodes decide what is hot.
NODE_PROFILE_WEIGHT = 10
DRIVER_THREAD_COUNT = 4
DRIVER_DURATION_S = 15


@dataclass(frozen=True)
class Workload:
    run_clients: Callable[[Cluster], None]
    region_count: int
    cluster_arguments: str


def run_generator(cluster: Cluster, options: str) -> None:
    # Threads contend for the instrumentation's counters, so more of them would not be faster.
    command = [cluster.binary, "bench", "--dir", str(cluster.directory), "--threads", "2", *options.split()]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def run_mix(cluster: Cluster, duration_s: int, options: str) -> None:
    run_generator(cluster, f"run --seconds {duration_s} --warmup-seconds 0 --no-reconcile {options}")


def run_small_databases(cluster: Cluster) -> None:
    run_generator(cluster, "load --databases 5000 --database-kb 40")
    run_mix(cluster, 15, "--connections 500 --zipf-exponent 0.7")
    run_mix(cluster, 4, "--connections 30 --share-connections --driver-name PyMongo")
    run_mix(cluster, 3, "--connections 100 --slow-rate 50 --slow-seconds 1")
    for variant in ("append", "read_append", "rmw"):
        run_mix(cluster, 2, f"--connections 100 --family {variant} --journals 2 --writers 40")


def evict_segments(cluster: Cluster) -> None:
    for path in cluster.directory.rglob("*.segment"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_aged_databases(cluster: Cluster) -> None:
    """Each run brings new sessions, and the small memory budget causes frequent checkpoints, merges and evictions."""
    run_generator(cluster, "load --databases 700 --database-kb 300 --schema training --connections 8")
    for _ in range(6):
        run_mix(cluster, 4, "--connections 250 --zipf-exponent 0.2")
        evict_segments(cluster)


def run_driver_statements(cluster: Cluster) -> None:
    databases = [cluster.create_database() for _ in range(DRIVER_THREAD_COUNT)]
    deadline = time.monotonic() + DRIVER_DURATION_S
    with ThreadPoolExecutor(len(databases)) as executor:
        list(executor.map(lambda database: run_statements(database, deadline), databases))


def run_moves(cluster: Cluster) -> None:
    run_generator(cluster, "load --databases 100 --database-kb 200")
    run_mix(cluster, 4, f"--connections 20 --moves-per-minute 1200 --move-to {REGIONS[1]}")


WORKLOADS = [
    Workload(run_small_databases, 1, "--set storage.memory_budget_bytes=150000000"),
    Workload(run_aged_databases, 1, "--set storage.memory_budget_bytes=20000000"),
    Workload(run_driver_statements, 1, "--tls --archive --store-threads 2"),
    Workload(run_moves, 2, "--rtt-ms 2-4"),
]


def stop_nodes_gracefully(cluster: Cluster) -> None:
    """The launcher would kill a node after 1 s, and a killed process writes no profile."""
    cluster.close_clients()
    for node in cluster.list_nodes():
        os.kill(node.pid, signal.SIGTERM)
    wait_until(lambda: all(node.state == "exited" for node in cluster.list_nodes()), "all nodes have exited")


def record_workload(workload: Workload, binary: Path, directory: Path) -> list[Path]:
    """Returns the profiles of the nodes."""
    start_time, log_tails = time.monotonic(), io.StringIO()
    regions, arguments = REGIONS[: workload.region_count], workload.cluster_arguments.split()
    try:
        with contextlib.redirect_stdout(log_tails), run_cluster(regions, arguments, binary=binary) as cluster:
            workload.run_clients(cluster)
            paths = {directory / f"{node.pid}.profraw": node.name for node in cluster.list_nodes()}
            stop_nodes_gracefully(cluster)
    except Exception:
        print(log_tails.getvalue())
        raise
    # The file is created at the start of the process, and written at its exit.
    if names := [name for path, name in paths.items() if not path.exists() or path.stat().st_size == 0]:
        raise SystemExit(f"error: {', '.join(names)} wrote no profile: {binary} is not instrumented, or was killed")
    print(f"{workload.run_clients.__name__}: {time.monotonic() - start_time:.0f} s", flush=True)
    return list(paths)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="built with -Cprofile-generate")
    parser.add_argument("--profdata", required=True, help="the llvm-profdata program")
    parser.add_argument("--profile-directory", type=Path, required=True, help="absent or empty")
    arguments = parser.parse_args()
    binary, directory = arguments.binary.resolve(), arguments.profile_directory.resolve()
    os.environ["LLVM_PROFILE_FILE"] = str(directory / "%p.profraw")
    node_paths = {path for workload in WORKLOADS for path in record_workload(workload, binary, directory)}
    paths = sorted(directory.glob("*.profraw"))
    inputs = [f"--weighted-input={NODE_PROFILE_WEIGHT if path in node_paths else 1},{path}" for path in paths]
    subprocess.run([arguments.profdata, "merge", "--output", directory / "merged.profdata", *inputs], check=True)
    for path in paths:
        path.unlink()


if __name__ == "__main__":
    main()
