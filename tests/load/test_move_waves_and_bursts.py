# mypy: disable-error-code="no-untyped-call"
"""Memory, move waves, recovery and bursts under load, on one machine. Needs 16 GB of memory.

The load is `hearthdb bench`, and stress_proxy.py emulates the network interfaces. The rates suit 8 cores.
"""

import functools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from faults.disk_faults import ManagedNode
from faults.stress import (
    is_node_ready,
    limit_bandwidth,
    list_exited_nodes,
    list_node_names,
    read_metric,
    run_bystanders,
)
from harness import REGIONS, Cluster, Database, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status

pytestmark = pytest.mark.own_process


def start_bench(cluster: Cluster, arguments: str) -> Callable[[], dict[str, Any]]:
    """Start `hearthdb bench`. Return a function that waits for its report, which is empty if a node passed the cap."""
    command = [cluster.binary, "bench", "--dir", str(cluster.directory), "--json", "--threads", "2"]
    path = cluster.temporary_directory / "bench.json"
    with path.open("w") as output:
        process = subprocess.Popen([*command, "--region", "us-east", *arguments.split()], stdout=output)
    cluster.cleanup.callback(process.wait)
    cluster.cleanup.callback(process.kill)

    def wait_for_report() -> dict[str, Any]:
        poll_until(lambda: process.poll() is not None or cluster.memory_cap.violations, 900)
        require_condition(process.returncode == 0 or cluster.memory_cap.violations, f"bench {arguments} succeeds")
        return {} if cluster.memory_cap.violations else json.loads(path.read_text())

    return wait_for_report


@pytest.mark.manual
@pytest.mark.exclusive
@pytest.mark.parametrize(
    "arguments", ["--seconds 600 --expensive-tenants 6", "--seconds 240"], ids=["trigger", "control"]
)
def test_memory_of_expensive_tenants(small_cluster: Cluster, arguments: str) -> None:
    """Stores with a budget of 2 GiB stay under the cap beside six expensive tenants for 600 s.

    Control: the steady load alone, for 240 s.
    """
    start_bench(small_cluster, "load --databases 1000 --database-kb 100")()
    start_time = time.monotonic()
    start_bench(small_cluster, f"run --rate 2000 {arguments}")()
    print(f"peak_rss_mib={small_cluster.memory_cap.peak_rss_mib} after {time.monotonic() - start_time:.0f} s")


def run_move_wave(cluster: Cluster, slow_store_rate: float, kills_store: bool) -> dict[str, Any]:
    """Move 4 MB databases between two regions. In us-east one store has `slow_store_rate`, and another is killed."""
    start_bench(cluster, "load --databases 120 --database-kb 4000 --connections 8")()
    limit_bandwidth(cluster, {"us-east-store-2": slow_store_rate})
    with run_bystanders(cluster) as bystanders:
        wait_for_report = start_bench(
            cluster, "run --rate 300 --seconds 50 --moves-per-minute 1800 --move-to eu-west --moving-databases 80"
        )
        time.sleep(35)
        if kills_store:
            cluster.kill_running_nodes("us-east-store-0")
        report = wait_for_report()
    return {
        **bystanders,
        "write_pause": report["durations"]["write_pause"],
        "failures": report["series"]["steady"]["failures"],
    }


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("slow_store_rate", [20e6, 10e9], ids=["trigger", "control"])
def test_kill_during_move_wave(small_cluster: Cluster, slow_store_rate: float) -> None:
    """No shard stalls for 5 s when a store is killed during a move wave, although another store has only 20 MB/s.

    Control: the same through the proxy without an effective limit.
    """
    outcome = run_move_wave(small_cluster, slow_store_rate, kills_store=True)
    print(outcome)
    assert outcome["max_gap_ms"] < 5000


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("kills_store", [True, False], ids=["trigger", "control"])
def test_write_pause_of_moves(small_cluster: Cluster, kills_store: bool) -> None:
    """No write to a moving database takes over 3 s when a store is killed, and another has only 20 MB/s.

    Control: the same without the kill.
    """
    outcome = run_move_wave(small_cluster, 20e6, kills_store)
    print(outcome)
    assert (outcome["write_pause"]["max_ms"] or float("inf")) <= 3000


FAULT_DURATION_S = 4
FAULT_INTERVAL_S = 9


def inject_fault(cluster: Cluster, name: str, fault: str, start_node: Callable[[str], object]) -> None:
    """Apply `fault` to the node `name` for longer than the limit of a write pause, and repair it."""
    pid = cluster.get_node(name).pid
    start_fault, end_fault = {
        "kill": (lambda: cluster.kill_process(pid), lambda: start_node(name)),
        "pause": (lambda: os.kill(pid, signal.SIGSTOP), lambda: os.kill(pid, signal.SIGCONT)),
        "isolate": (lambda: cluster.run_cli("cluster", "isolate", name), lambda: cluster.run_cli("cluster", "heal")),
    }[fault]
    start_fault()
    time.sleep(FAULT_DURATION_S)
    end_fault()


def run_fault_matrix(cluster: Cluster, has_slow_store: bool) -> None:
    """Kill, pause and isolate each store of two regions in turn, while 4 MB databases move in both directions.

    The wave offers more moves than the slow store's 20 MB/s can take. A fault starts when all stores are ready.
    """
    start_bench(cluster, "load --databases 120 --database-kb 4000 --connections 8")()
    start_node: Callable[[str], object] = functools.partial(cluster.run_cli, "cluster", "restart")
    if has_slow_store:
        start_node = limit_bandwidth(cluster, {"us-east-store-2": 20e6})
    names = [name for region in REGIONS[:2] for name in list_node_names(cluster, "store", region)]
    faults = [(fault, name) for fault in ("kill", "pause", "isolate") for name in names]
    duration_s = (len(faults) + 2) * FAULT_INTERVAL_S
    with run_bystanders(cluster) as us_bystanders, run_bystanders(cluster, REGIONS[1]) as eu_bystanders:
        start_time = time.monotonic()
        wait_for_report = start_bench(
            cluster,
            f"run --rate 300 --seconds {duration_s} --moves-per-minute 1800 --move-to eu-west --moving-databases 80",
        )
        for index, (fault, name) in enumerate(faults, 1):
            time.sleep(max(0, start_time + index * FAULT_INTERVAL_S - time.monotonic()))
            is_ready = poll_until(lambda: all(is_node_ready(cluster, store) for store in names), 60)
            output = cluster.read_output(len(cluster.processes) - 1) if cluster.processes else ""
            state = f"exited={list_exited_nodes(cluster)}, {output=}"
            require_condition(is_ready, f"all stores are ready before {fault=} of {name}, but {state}")
            print(f"{time.monotonic() - start_time:.0f} s: {fault} {name}", file=sys.stderr)
            inject_fault(cluster, name, fault, start_node)
        require_condition(time.monotonic() - start_time < duration_s, "the last fault ends during the wave")
        report = wait_for_report()
    moves, writes, steady = (report["series"][name] for name in ("moves", "writes_during_moves", "steady"))
    require_condition(moves["commits_per_second"] >= 1, f"the wave runs, but {moves['commits_per_second']=}")
    write_pause = report["durations"]["write_pause"]
    slow_seconds = {
        second: row["max_ms"] for second, row in enumerate(writes["timeline"]) if (row["max_ms"] or 0) > 2000
    }
    is_correct = (
        (writes["max_ms"] or float("inf")) <= 3000
        and not writes["failure_count"]
        and all(outcome["max_gap_ms"] <= 3000 and not outcome["errors"] for outcome in (us_bystanders, eu_bystanders))
    )
    print(
        f"{write_pause=}, {slow_seconds=}, write_failures={writes['failures']}, {us_bystanders=}, {eu_bystanders=}, "
        f"moves_per_second={moves['commits_per_second']}, move_failures={moves['failures']}, "
        f"steady_failures={steady['failures']}"
    )
    assert is_correct


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.cluster_settings(region_count=2)
def test_each_store_fails_during_move_wave(small_cluster: Cluster) -> None:
    """No write fails or pauses for over 3 s in a wave of 4 MB moves, while each store is killed, paused and cut off."""
    run_fault_matrix(small_cluster, has_slow_store=False)


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.cluster_settings(region_count=2)
def test_each_store_fails_during_move_wave_with_slow_store(small_cluster: Cluster) -> None:
    """The same, although one store has only 20 MB/s."""
    run_fault_matrix(small_cluster, has_slow_store=True)


@pytest.mark.cluster_settings(region_count=2)
def test_moves_to_leader_with_slow_disk(small_cluster: Cluster) -> None:
    """Moves succeed although a store that leads some of their busy target shards starts to need 600 ms per sync."""

    def move_database(name: str) -> str | Failure:
        return capture_status(small_cluster.client.admin.command, "moveDatabase", name, toRegion=REGIONS[0])

    store, names = (
        ManagedNode(small_cluster, "us-east-store-0", has_fault_shim=True),
        [f"moved_{index}" for index in range(24)],
    )
    store.kill()
    store.start()
    with run_bystanders(small_cluster), ThreadPoolExecutor(len(names)) as executor:
        list(
            executor.map(
                lambda name: small_cluster.create_named_database(name, REGIONS[1]).entries.insert_one({}), names
            )
        )
        has_leaders = poll_until(lambda: read_metric(small_cluster, "store_leaders").get("us-east-store-0", 0) >= 2, 30)
        require_condition(has_leaders, "the store leads shards")
        store.set_fault("sync", -600, ".log")
        failures = [status for status in executor.map(move_database, names) if status != "ok"]
    assert not failures, f"{len(failures)} of {len(names)} moves failed: {failures[:1]}"


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("waits_until_ready", [False, True], ids=["trigger", "control"])
def test_second_fault_during_recovery(small_cluster: Cluster, waits_until_ready: bool) -> None:
    """No shard stalls for 5 s if one store is paused 4 s after another has restarted under load.

    Under load one store is down for 25 s. 4 s after its restart, or once it is ready, another is paused for 15 s.

    Control: the same, with the pause after the restarted store is ready.
    """
    start_bench(small_cluster, "load --databases 1000 --database-kb 100")()
    start_node = limit_bandwidth(small_cluster, {"us-east-store-2": 20e6})
    with run_bystanders(small_cluster) as bystanders:
        start_bench(small_cluster, "run --rate 6000 --seconds 120 --no-reconcile")
        time.sleep(4)
        small_cluster.kill_running_nodes("us-east-store-2")
        time.sleep(25)
        start_node("us-east-store-2")
        start_time = time.monotonic()
        is_ready = poll_until(lambda: is_node_ready(small_cluster, "us-east-store-2"), 60 if waits_until_ready else 4)
        wait_s = round(time.monotonic() - start_time, 1)
        os.kill(small_cluster.get_node("us-east-store-0").pid, signal.SIGSTOP)
        time.sleep(15)
        os.kill(small_cluster.get_node("us-east-store-0").pid, signal.SIGCONT)
        time.sleep(5)
    print(f"{is_ready=} after {wait_s} s, {bystanders=}")
    assert bystanders["max_gap_ms"] < 5000


def test_second_fault_after_short_outage(small_cluster: Cluster) -> None:
    """Known bug 35 at a fifth of the bandwidth, with an outage of 8 s and a load that needs one core."""

    def replace_documents(database: Database) -> None:
        while not stop_event.wait(0.05):
            capture_outcome(database.entries.replace_one, {"_id": 1}, {"body": os.urandom(20_000)}, upsert=True)

    start_node = limit_bandwidth(small_cluster, {"us-east-store-2": 4e6})
    databases, stop_event = (
        [small_cluster.create_named_database(f"user_{index}") for index in range(8)],
        threading.Event(),
    )
    with run_bystanders(small_cluster) as bystanders, ThreadPoolExecutor(len(databases)) as executor:
        try:
            # The stores measure their links in this time.
            time.sleep(8)
            small_cluster.kill_process(small_cluster.get_node("us-east-store-2").pid)
            executor.map(replace_documents, databases)
            time.sleep(8)
            start_node("us-east-store-2")
            is_ready = poll_until(lambda: is_node_ready(small_cluster, "us-east-store-2"), 4)
            os.kill(small_cluster.get_node("us-east-store-0").pid, signal.SIGSTOP)
        finally:
            stop_event.set()
        time.sleep(6)
        os.kill(small_cluster.get_node("us-east-store-0").pid, signal.SIGCONT)
    assert bystanders["max_gap_ms"] < 5000, f"{is_ready=}, {bystanders=}"


SHORT_LOG_RETENTION = ("--set", "storage.erasure_deadline_seconds=15")


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.cluster_settings(arguments=SHORT_LOG_RETENTION)
@pytest.mark.parametrize("changes_leaders", [True, False], ids=["trigger", "control"])
def test_copy_after_leader_change(small_cluster: Cluster, changes_leaders: bool) -> None:
    """A replica copy whose leaders change after 60% sends under 1.35 times the data.

    Rebuild 300 MB at 20 MB/s. After 60% of it, each other store is paused for 2 s, which ends its terms.

    Control: the same without a leader change.
    """

    def read_sent_bytes() -> float:
        return sum(read_metric(small_cluster, "store_snapshot_sent_bytes_total").values())

    data_bytes, (*other_names, name) = 300e6, list_node_names(small_cluster, "store")
    for index in range(75):
        small_cluster.create_named_database(f"user_{index}").entries.insert_many(
            {"body": os.urandom(4000)} for _ in range(1000)
        )
    time.sleep(20)
    start_node = limit_bandwidth(small_cluster, {name: 20e6})
    small_cluster.kill_running_nodes(name)
    shutil.rmtree(small_cluster.get_node(name).data_dir)
    start_node(name)
    start_time = time.monotonic()
    require_condition(poll_until(lambda: read_sent_bytes() > 0.6 * data_bytes, 60), "the store receives snapshots")
    for other_name in other_names if changes_leaders else []:
        os.kill(small_cluster.get_node(other_name).pid, signal.SIGSTOP)
        time.sleep(2)
        os.kill(small_cluster.get_node(other_name).pid, signal.SIGCONT)
    is_ready = poll_until(lambda: is_node_ready(small_cluster, name), 120)
    ratio = read_sent_bytes() / data_bytes
    print(f"{is_ready=} after {time.monotonic() - start_time:.0f} s; sent {ratio:.2f} times the data")
    assert is_ready and ratio < 1.35


def run_burst(cluster: Cluster) -> None:
    """Offer 50% of the measured saturation rate, and 140% of it for 2 s."""
    start_bench(cluster, "load --databases 12000 --database-kb 16")()
    peak_rate = start_bench(cluster, "run --seconds 4 --connections 300")()["series"]["steady"]["commits_per_second"]
    with run_bystanders(cluster) as bystanders:
        report = start_bench(
            cluster,
            f"run --rate {0.5 * peak_rate:.0f} --burst-rate {1.4 * peak_rate:.0f} --seconds 12 "
            "--event-seconds 2 --connections 8000 --queue-timeout-ms 10000",
        )()
    steady = report["series"]["steady"]
    actual = f"{peak_rate=:.0f}, " + ", ".join(
        f"{key}={steady[key]}" for key in ("failures", "retries", "p99_ms", "max_ms")
    )
    print(f"{actual}, {bystanders=}")
    assert not steady["failure_count"] and not bystanders["errors"]


@pytest.mark.slow
@pytest.mark.exclusive
def test_short_burst(small_cluster: Cluster) -> None:
    """No transaction or single write fails because of a burst of 2 s, at a mean load of two thirds of the capacity."""
    run_burst(small_cluster)


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.cluster_settings(arguments=("--set", "front.overload_target_delay_ms=0"))
def test_short_burst_control(small_cluster: Cluster) -> None:
    """The same without load shedding."""
    run_burst(small_cluster)
