"""The memory of stores and the pauses of writes beside slow disks. Needs `cc` and 4 GB in TMPDIR."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faults.disk_faults import ManagedNode, list_stores, wait_until_ready
from harness import REGIONS, Cluster, assert_promise, poll_until, require_condition
from loops import run_loops
from markers import with_trigger
from outcomes import capture_status

BUDGET_MIB = 256
DATABASE_COUNT, DOCUMENT_BYTES = 96, 100_000
MISSED_LOG_BYTES = 700 << 20
NAMES = [f"user_{index}" for index in range(DATABASE_COUNT)]
ARGUMENTS = (f"--set=storage.memory_budget_bytes={BUDGET_MIB << 20}", "--set=placement.min_shard_count=16")

pytestmark = [pytest.mark.slow, pytest.mark.cluster_settings(arguments=ARGUMENTS)]


def start_stores(cluster: Cluster) -> list[ManagedNode]:
    stores = list_stores(cluster, has_fault_shim=True)
    for store in stores:
        store.kill()
        store.start()
    require_condition(wait_until_ready(stores), "the stores restart")
    cluster.client.admin.command("createDatabases", NAMES, region="us-east")
    return stores


def read_peak_rss_mib(store: ManagedNode) -> int:
    assert store.process
    lines = Path(f"/proc/{store.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) // 1024


def fail_store_during_catch_up(cluster: Cluster, has_lag: bool, sync_delay_ms: int) -> tuple[float, int]:
    """Returns the longest write after the second failure, and the peak memory of the store that has caught up."""
    _, failed_store, lagging_store = start_stores(cluster)

    def write_document(index: int) -> float:
        entries, start_time = cluster.client[NAMES[index % DATABASE_COUNT]].entries, time.monotonic()
        entries.replace_one({"_id": index % 1280}, {"body": os.urandom(DOCUMENT_BYTES)}, upsert=True)
        return time.monotonic() - start_time

    assert lagging_store.process
    if has_lag:
        lagging_store.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_document, range(MISSED_LOG_BYTES // DOCUMENT_BYTES)))
    lagging_store.set_fault("sync", -sync_delay_ms, "/")
    lagging_store.process.send_signal(signal.SIGCONT)
    time.sleep(0.7)
    failed_store.kill()
    with ThreadPoolExecutor(DATABASE_COUNT) as executor:
        pause_s = max(executor.map(write_document, range(DATABASE_COUNT)))
    return pause_s, read_peak_rss_mib(lagging_store)


@pytest.mark.known_issue("Writes wait for a catch-up if another store fails", is_deterministic=False)
@with_trigger
def test_write_pause_at_a_failure_during_a_catch_up(small_cluster: Cluster, is_triggered: bool) -> None:
    """One store fails, and another has syncs of 100 ms. That one lacks 700 MiB of log, except in the control."""
    pause_s, _ = fail_store_during_catch_up(small_cluster, is_triggered, sync_delay_ms=100)
    assert_promise(pause_s < 3, f"a write waited for {pause_s=:.1f}")


@pytest.mark.known_issue("A follower exceeds a small budget while commits wait for it", is_deterministic=False)
@pytest.mark.cluster_settings(arguments=(*ARGUMENTS, "--store-threads=2"))
@with_trigger
def test_memory_at_a_failure_during_a_catch_up(small_cluster: Cluster, is_triggered: bool) -> None:
    """A store with syncs of 40 ms stays within 1.25 times its budget while another fails. Control: it lacks no log."""
    _, peak_mib = fail_store_during_catch_up(small_cluster, is_triggered, sync_delay_ms=40)
    assert_promise(peak_mib < 1.25 * BUDGET_MIB, f"{peak_mib=} with {BUDGET_MIB=}")


@pytest.mark.known_issue("A leader exceeds a small budget beside two slow disks", is_deterministic=False)
@with_trigger
def test_memory_beside_two_slow_disks(small_cluster: Cluster, is_triggered: bool) -> None:
    """100 clients write up to 50 MB/s for 40 s, with a timeout of 500 ms. The checkpoints of two stores stall.

    Control: no disk is slow.
    """
    leader, *followers = start_stores(small_cluster)
    client = small_cluster.connect_client(socketTimeoutMS=500, retryWrites=False)
    document = {"body": os.urandom(DOCUMENT_BYTES)}

    def write_document() -> None:
        entries = client[random.choice(NAMES)].entries
        capture_status(entries.replace_one, {"_id": 0}, document | {"version": random.random()}, upsert=True)

    with run_loops([write_document] * 100, interval_s=0.2):
        for follower in followers if is_triggered else []:
            follower.set_fault("sync", 0, ".segment")
        time.sleep(40)
    peak_mib = read_peak_rss_mib(leader)
    assert_promise(peak_mib < 1.25 * BUDGET_MIB, f"{peak_mib=} with {BUDGET_MIB=}")


@pytest.mark.known_issue(
    "A store that throttles all writes holds a moving database's for over 3 s", is_deterministic=False
)
@pytest.mark.cluster_settings(region_count=2, arguments=["--set=storage.memory_budget_bytes=67108864"])
@with_trigger
def test_write_pause_of_a_move_beside_a_bulk_load(small_cluster: Cluster, is_triggered: bool) -> None:
    """No write to a moving database waits for over 3 s. Each sync of a checkpoint takes 8 s.

    Control: no bulk load fills the memory between two checkpoints.
    """
    for store in start_stores(small_cluster):
        store.set_fault("sync", -8000, ".segment")
    admin, counters = small_cluster.client.admin, small_cluster.create_named_database("moving").counters
    start_times: list[float] = []
    durations_s: list[float] = []

    def load_documents() -> None:
        capture_status(small_cluster.client[random.choice(NAMES)].entries.insert_one, {"body": os.urandom(30_000)})

    def increment_counter() -> None:
        start_times.append(time.monotonic())
        counters.update_one({}, {"$inc": {"count": 1}}, upsert=True)
        durations_s.append(time.monotonic() - start_times[-1])

    with run_loops([increment_counter, *[load_documents] * (32 if is_triggered else 0)]):
        is_held = poll_until(lambda: time.monotonic() - start_times[-1] > 0.5, 60 if is_triggered else 15)
        require_condition(is_held or not is_triggered, "the store holds a write")
        admin.command("moveDatabase", "moving", toRegion=REGIONS[1])
    assert_promise(max(durations_s) <= 3, f"a write waited for {max(durations_s):.1f} s")
