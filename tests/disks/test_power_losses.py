# mypy: disable-error-code="arg-type, operator, union-attr"
"""Power losses, steps of the wall clock, and assumptions about the kernel.

Needs `cc` on PATH, x86-64, and TMPDIR on a tmpfs.
"""

import contextlib
import json
import os
import random
import resource
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from datetime import timedelta
from typing import Any

import pytest
from pymongo import MongoClient

from documents import count_files_with_marker, get_time
from faults.disk_faults import ManagedNode, list_stores, wait_until_ready
from faults.machines import Machine, build_shim, kill_machines, start_machines
from harness import REGIONS, Client, Cluster, Database, Document, poll_until, require_condition
from outcomes import capture_outcome, capture_status

READER_COUNT = 24
PURGE_PERIOD_S = 80
MEMORY_BUDGET_MIB = 256


def start_stores(cluster: Cluster) -> list[Machine]:
    stores = start_machines(cluster, ["store"])
    require_condition(wait_until_ready(stores), "the stores are ready")
    # Leadership is balanced after the restart.
    time.sleep(3)
    return stores


def write_log_bytes(database: Database, byte_count: int) -> None:
    for offset in range(0, byte_count, 1 << 19):
        database.filler.replace_one({"_id": 0}, {"body": os.urandom(min(byte_count - offset, 1 << 19))}, upsert=True)


def insert_notes(database: Database, stores: list[ManagedNode], segment_bytes: int) -> int:
    """Insert notes across 25 log segments, or until 10 in a row are in no log file of `stores`. Return their number."""
    note_count = unlogged_count = 0
    while note_count < 25 * 8 and unlogged_count < 10:
        if not unlogged_count:
            write_log_bytes(database, segment_bytes // 8)
        marker = os.urandom(32)
        database.notes.insert_one({"body": marker})
        note_count += 1
        is_logged = any(count_files_with_marker(store.data_directory / "worker-0" / "log", marker) for store in stores)
        unlogged_count = 0 if is_logged else unlogged_count + 1
    return note_count


def assert_notes_after_crash(database: Database, stores: list[ManagedNode], acknowledged_count: int) -> None:
    kill_machines(stores)
    for store in stores:
        store.start()
    is_ready = wait_until_ready(stores)
    stored_count = capture_outcome(database.notes.count_documents, {})
    error_count = sum(len(store.find_log_lines('"level":"ERROR"')) for store in stores)
    assert stored_count == acknowledged_count, f"{acknowledged_count=}, {stored_count=}, {is_ready=}, {error_count=}"


# The log keeps this much, and one more segment, as spares.
SPARE_SEGMENT_ARGUMENTS = ("--set", f"raft_log.checkpoint_log_bytes={256 << 20}")


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SPARE_SEGMENT_ARGUMENTS)
@pytest.mark.parametrize("should_fail_sync", [True, False], ids=["trigger", "control"])
def test_failed_sync_of_log_directory(small_cluster: Cluster, should_fail_sync: bool) -> None:
    """Acknowledged writes survive SIGKILL of all stores, each of which had one failed directory sync much earlier.

    Control: Acknowledged writes survive SIGKILL of all stores.
    """
    stores, database, segment_bytes = start_stores(small_cluster), small_cluster.create_named_database(), 16 << 20

    def has_small_segment() -> bool:
        with contextlib.suppress(FileNotFoundError):
            return any(
                path.stat().st_size < segment_bytes for store in stores for path in store.data_directory.rglob("*.log")
            )
        return True

    write_log_bytes(database, 2 * segment_bytes)
    require_condition(poll_until(lambda: not has_small_segment(), 60), "the first, smaller segments are released")
    for store in stores:
        store.set_trigger("fail-once", 100 * should_fail_sync, "*/log")
    remaining_stores = list(stores)
    # A paused store makes the other stores' logs grow beyond the 17 segments that are kept as spares. Its own log may
    # release too few at a time, so a second round can follow.
    for paused_store in (stores[2], stores[0]):
        paused_store.process.send_signal(signal.SIGSTOP)
        write_log_bytes(database, 22 * segment_bytes)
        paused_store.process.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + (180 if should_fail_sync else 45)
        while set(remaining_stores) - {paused_store} and time.monotonic() < deadline:
            if failed_stores := [store for store in remaining_stores if store.find_log_lines("Input/output error")]:
                remaining_stores = [store for store in remaining_stores if store not in failed_stores]
                write_log_bytes(database, segment_bytes)
            time.sleep(0.01)
        if not remaining_stores or not should_fail_sync:
            break
    require_condition(not remaining_stores or not should_fail_sync, "a sync has failed on every store")
    require_condition(wait_until_ready(stores), "the stores are ready")
    assert_notes_after_crash(database, stores, insert_notes(database, stores, segment_bytes))


def count_spare_segments(store: ManagedNode) -> int:
    """A segment is in use if it starts with the salt in its name."""
    spare_count = 0
    for path in (store.data_directory / "worker-0" / "log").iterdir():
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            spare_count += int.from_bytes(file.read(8), "little") != int(path.stem.split("-")[1], 16)
    return spare_count


SMALL_LOG_ARGUMENTS = (
    "--set",
    "raft_log.max_segment_bytes=1048576",
    "--set",
    "raft_log.checkpoint_log_bytes=4194304",
    "--set",
    "storage.erasure_deadline_seconds=20",
)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_LOG_ARGUMENTS)
@pytest.mark.parametrize("should_exhaust_descriptors", [True, False], ids=["trigger", "control"])
def test_descriptor_exhaustion_during_log_release(small_cluster: Cluster, should_exhaust_descriptors: bool) -> None:
    """Acknowledged writes survive SIGKILL of stores that lacked file descriptors for 1 s some time before.

    Uses no shim.

    Control: Acknowledged writes survive SIGKILL of all stores.
    """
    stores, segment_bytes = list_stores(small_cluster), 1 << 20
    for store in stores:
        store.kill()
        store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")
    database, live_stores = small_cluster.create_named_database(), stores[:2]
    stores[2].kill()
    for _ in range(18):
        write_log_bytes(database, segment_bytes // 2)
        write_log_bytes(database, segment_bytes // 2 - 50_000)
        time.sleep(0.5)

    # The segments expire one by one. Five become spares, and the next one is removed.
    are_pools_full = poll_until(lambda: all(count_spare_segments(store) >= 5 for store in live_stores), 30, 0.01)
    require_condition(are_pools_full, "each log has five spare segments")
    time.sleep(0.1)
    limits = resource.prlimit(stores[0].process.pid, resource.RLIMIT_NOFILE)
    for store in live_stores:
        resource.prlimit(
            store.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]) if should_exhaust_descriptors else limits
        )
    time.sleep(1)
    capture_status(write_log_bytes, database, segment_bytes)
    for store in live_stores:
        resource.prlimit(store.process.pid, resource.RLIMIT_NOFILE, limits)
    time.sleep(3)
    assert_notes_after_crash(database, stores, insert_notes(database, stores, segment_bytes))


def step_clocks_during_reads(cluster: Cluster, **index_options: int) -> tuple[list[threading.Thread], list[Any]]:
    """Return the readers, which have been told to stop, and the list to which they append latencies and statuses."""
    stores, sessions = start_stores(cluster), cluster.create_named_database().sessions
    sessions.create_index("expires_at", **index_options)
    start_time = get_time(2)
    sessions.insert_many({"expires_at": start_time + timedelta(milliseconds=index)} for index in range(25_000))
    stop_event, request_times, results = threading.Event(), {}, []

    def read_sessions(index: int) -> None:
        while not stop_event.is_set():
            request_times[index] = time.monotonic()
            status = capture_status(sessions.find_one, {"_id": 0})
            results.append((time.monotonic() - request_times[index], status))

    cluster.cleanup.callback(stop_event.set)
    threads = [threading.Thread(target=read_sessions, args=[index], daemon=True) for index in range(READER_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(3)
    # A step has an effect only if a request is waiting for a deletion at that moment.
    for _ in range(8):
        for offset_s in (0, -600):
            for store in stores:
                store.set_wall_clock_offset(offset_s)
            time.sleep(1)
        if sum(time.monotonic() - request_time > 0.9 for request_time in request_times.values()) >= 3:
            break
    stop_event.set()
    return threads, results


def assert_waiting_reads(cluster: Cluster, **index_options: int) -> None:
    threads, results = step_clocks_during_reads(cluster, **index_options)
    for thread in threads:
        thread.join()
    max_latency_s = round(max(latency for latency, _ in results), 2)
    failures = [status for _, status in results if status != "ok"]
    assert max_latency_s < 5 and not failures, f"{max_latency_s=}, {len(failures)} reads failed: {failures[:1]}"


@pytest.mark.slow
def test_backward_clock_step_during_expiry(small_cluster: Cluster) -> None:
    """Reads succeed within 5 s if the stores' wall clocks go back by 10 minutes while a TTL index deletes documents."""
    assert_waiting_reads(small_cluster, expireAfterSeconds=0)


@pytest.mark.slow
def test_backward_clock_step_during_expiry_control(small_cluster: Cluster) -> None:
    """Reads succeed within 5 s if the stores' wall clocks go back by 10 minutes and the index has no TTL."""
    assert_waiting_reads(small_cluster)


def assert_later_requests(cluster: Cluster, **index_options: int) -> None:
    step_clocks_during_reads(cluster, **index_options)
    cluster.kill_running_nodes(f"{REGIONS[0]}-front-0")
    cluster.run_cli("cluster", "restart", f"{REGIONS[0]}-front-0")
    notes, start_time, failures = cluster.connect_client().user_a.notes, time.monotonic(), []
    while (elapsed_s := round(time.monotonic() - start_time)) < 75:
        if (status := capture_status(notes.find_one)) != "ok":
            failures.append((elapsed_s, status))
        time.sleep(1)
    description = f"{failures=}, status --check: {cluster.run_cli('status', '--check', check=False)}"
    assert not failures, description


@pytest.mark.slow
def test_backward_clock_step_and_front_crash(small_cluster: Cluster) -> None:
    """A database with a TTL index keeps serving after a backward clock step of 10 minutes and a crash of a front."""
    assert_later_requests(small_cluster, expireAfterSeconds=0)


@pytest.mark.slow
def test_backward_clock_step_and_front_crash_control(small_cluster: Cluster) -> None:
    """A database without a TTL index keeps serving after a backward clock step of 10 minutes and a crash of a front."""
    assert_later_requests(small_cluster)


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=("--set", f"storage.purge_period_seconds={PURGE_PERIOD_S}"))
@pytest.mark.parametrize("offset_s", [-55, 0], ids=["trigger", "control"])
def test_backward_clock_step_before_purge(small_cluster: Cluster, offset_s: float) -> None:
    """A deleted document leaves the files within purge_period_seconds=80 if the wall clocks go back by 55 s.

    Control: a deleted document leaves the files within purge_period_seconds=80.
    """
    stores, marker = start_stores(small_cluster), os.urandom(32)
    notes = small_cluster.create_named_database().notes
    notes.insert_many([{"_id": 0, "body": marker}, *({"body": os.urandom(1000)} for _ in range(2000))])
    directories = [store.data_directory for store in stores]
    engine_directories = [directory / "worker-0" / "engine" for directory in directories]
    is_stored = poll_until(lambda: all(count_files_with_marker(path, marker) for path in engine_directories), 40, 0.5)
    require_condition(is_stored, "a checkpoint holds the document")
    # The pass that the insert has caused ends first.
    time.sleep(PURGE_PERIOD_S / 2 + 8)
    notes.delete_one({"_id": 0})
    delete_time = time.monotonic()
    time.sleep(PURGE_PERIOD_S / 2 - 5)
    for store in stores:
        store.set_wall_clock_offset(offset_s)
    poll_until(lambda: not any(count_files_with_marker(path, marker) for path in directories), 2 * PURGE_PERIOD_S, 1)
    erasure_delay_s = round(time.monotonic() - delete_time)
    print(f"{erasure_delay_s=}")
    assert erasure_delay_s <= PURGE_PERIOD_S


MEMORY_ARGUMENTS = ("--stores", "1", "--set", f"storage.memory_budget_bytes={MEMORY_BUDGET_MIB << 20}")


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=MEMORY_ARGUMENTS)
@pytest.mark.parametrize("exhaustion_s", [0.2, 0], ids=["trigger", "control"])
def test_resident_memory_after_descriptor_exhaustion(small_cluster: Cluster, exhaustion_s: float) -> None:
    """A store that once lacked file descriptors for 0.2 s still returns freed memory above its budget.

    Control: a store returns freed memory above its budget.
    """
    notes = small_cluster.create_named_database().notes
    pid = small_cluster.get_node(f"{REGIONS[0]}-store-0").pid
    if exhaustion_s:
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        time.sleep(exhaustion_s)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    for body_bytes in (2000, 20_000, 200_000, 2_000_000, 8_000_000):
        for _ in range(12):
            notes.insert_many({"body": os.urandom(body_bytes)} for _ in range(16_000_000 // body_bytes))
            notes.delete_many({})
    time.sleep(10)
    rss_mib = small_cluster.read_rss_mib(pid)
    assert rss_mib < 1.15 * MEMORY_BUDGET_MIB, f"{rss_mib=}, peak_rss_mib={small_cluster.memory_cap.peak_rss_mib}"


@pytest.mark.parametrize(
    "keep_probability", [pytest.param(0, id="trigger"), pytest.param(1, id="control", marks=pytest.mark.slow)]
)
def test_local_cluster_after_power_loss(small_cluster: Cluster, keep_probability: float) -> None:
    """After a power loss that undoes unsynced directory entries, `cluster start` gives access to its data.

    Control: after a power loss that keeps unsynced directory entries, `cluster start` gives access to its data.
    """
    disk = Machine(small_cluster, f"{REGIONS[0]}-store-0")
    disk.data_directory = small_cluster.temporary_directory / "second-cluster"
    disk.mark_all_durable()
    environment = {"LD_PRELOAD": build_shim(small_cluster, "disk"), "POWER_STATE_DIRECTORY": str(disk.state_directory)}
    command = [
        small_cluster.binary,
        "cluster",
        "start",
        "--dir",
        disk.data_directory,
        "--regions",
        REGIONS[0],
        "--fronts",
        "1",
        "--base-port",
        str(small_cluster.base_port + 10),
    ]
    state_path = disk.data_directory / "cluster.json"

    @contextlib.contextmanager
    def run_launcher() -> Iterator[Client]:
        state_path.unlink(missing_ok=True)
        with subprocess.Popen(command, env=os.environ | environment, stdout=subprocess.DEVNULL) as launcher:
            try:
                require_condition(poll_until(state_path.exists, 30), "the second cluster serves")
                with MongoClient[Document](json.loads(state_path.read_text())["regions"][REGIONS[0]]["uri"]) as client:
                    yield client
            finally:
                launcher.kill()
        # The kernel kills the nodes when their launcher exits.
        time.sleep(1)

    with run_launcher() as client:
        client.admin.command("createDatabase", "user_a", region=REGIONS[0])
        client.user_a.notes.insert_one({"_id": 0})
    disk.discard_unsynced_writes(random.Random(), [keep_probability])
    with run_launcher() as client:
        document = capture_outcome(client.user_a.notes.find_one)
    assert document == {"_id": 0}, f"{document=}"
