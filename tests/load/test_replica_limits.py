"""A restarted store under sustained writes, and the addition of many shards. Needs `cc` and 10 GB in TMPDIR."""

import multiprocessing
import os
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import pymongo
import pytest

from faults.stress import WireConnection, encode_command, is_node_ready
from harness import (
    PROGRAM_DIRECTORY,
    REGIONS,
    Cluster,
    assert_promise,
    poll_until,
    require_condition,
    run_cluster,
    run_small_cluster,
)
from outcomes import Failure, capture_outcome, capture_status

pytestmark = pytest.mark.own_process

SYNC_DELAY_MS = 5
WRITE_BYTES_PER_SECOND = 100 << 20
DOCUMENT_BYTES, BATCH_DOCUMENT_COUNT, WRITER_DATABASE_COUNT = 20_000, 5, 64
WRITE_TIMEOUT_S = 10
RESTARTED_STORE, SECOND_STORE = "us-east-store-1", "us-east-store-2"


@pytest.fixture
def slow_disk_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Two regions in which every sync of every node takes SYNC_DELAY_MS."""
    library, fault_path = tmp_path / "fault_shim.so", tmp_path / "fault"
    source = PROGRAM_DIRECTORY / "durability_fault_shim.c"
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", library, source], check=True)
    fault_path.write_text(f"sync -{SYNC_DELAY_MS} 100 /\n")
    environment = {"LD_PRELOAD": str(library), "DISK_FAULT_FILE": str(fault_path)}
    with run_cluster(REGIONS[:2], ["--fronts", 1, "--front-threads", 1], environment) as cluster:
        cluster.cleanup.callback(cluster.kill_running_nodes)
        yield cluster


def write_documents(cluster: Cluster, written_bytes: "Synchronized[int]") -> None:
    """Overwrite 2 MB in each database at up to WRITE_BYTES_PER_SECOND, for at most 150 s."""

    def encode_update(database_index: int) -> bytes:
        updates = [
            {"q": {"_id": id_}, "u": {"$set": {"body": os.urandom(DOCUMENT_BYTES)}, "$inc": {"n": 1}}, "upsert": True}
            for id_ in random.sample(range(100), BATCH_DOCUMENT_COUNT)
        ]
        return encode_command(f"user_{database_index}", {"update": "entries", "updates": updates})

    connections = [WireConnection(cluster) for _ in range(WRITER_DATABASE_COUNT)]
    messages = [[encode_update(index) for _ in range(10)] for index in range(WRITER_DATABASE_COUNT)]
    batch_bytes = DOCUMENT_BYTES * BATCH_DOCUMENT_COUNT
    send_time, deadline = time.monotonic(), time.monotonic() + 150
    for connection, choices in zip(connections, messages, strict=True):
        connection.socket.sendall(choices[0])
    while time.monotonic() < deadline:
        for connection, choices in zip(connections, messages, strict=True):
            written_bytes.value += batch_bytes * int(connection.receive_reply()["ok"])
            send_time = max(send_time + batch_bytes / WRITE_BYTES_PER_SECOND, time.monotonic() - 0.01)
            time.sleep(max(0.0, send_time - time.monotonic()))
            connection.socket.sendall(random.choice(choices))


def describe_replicas(cluster: Cluster, store: str) -> tuple[int, set[str]]:
    """Return the sum of the store's `lagEntries`, and the states of its replicas."""
    shards = cluster.client.admin.command("describeRegion", REGIONS[0])["shards"]
    replicas = [replica for shard in shards for replica in shard["replicas"] if replica["node"] == store]
    return sum(replica["lagEntries"] for replica in replicas), {replica["state"] for replica in replicas}


@pytest.mark.slow
@pytest.mark.parametrize("has_restart", [True, False], ids=["trigger", "control"])
def test_restarted_store_catches_up_under_sustained_writes(slow_disk_cluster: Cluster, has_restart: bool) -> None:
    """30 s after an outage of 3 s, a move succeeds, and a second store may fail if `/ready` and `check-stop` pass."""
    cluster, admin = slow_disk_cluster, slow_disk_cluster.client.admin
    admin.command("createDatabases", [f"user_{index}" for index in range(WRITER_DATABASE_COUNT)], region=REGIONS[0])
    probes = [cluster.create_named_database(f"probe_{index}").counters for index in range(12)]
    moving_database = cluster.create_named_database("moving", REGIONS[1])
    moving_database.entries.insert_many({"body": os.urandom(2000)} for _ in range(2000))
    context = multiprocessing.get_context("fork")
    written_bytes = context.Value("q", 0)
    writer = context.Process(target=write_documents, args=(cluster, written_bytes), daemon=True)
    writer.start()
    cluster.cleanup.callback(writer.kill)
    require_condition(poll_until(lambda: written_bytes.value > 100 << 20, 30), "the writer has started")
    if has_restart:
        cluster.kill_nodes(RESTARTED_STORE)
        time.sleep(3)
        cluster.restart_node(RESTARTED_STORE)

    start_time, start_bytes, lags = time.monotonic(), written_bytes.value, []
    for _ in range(3):
        time.sleep(10)
        lags.append(describe_replicas(cluster, RESTARTED_STORE)[0])
    rate_mib = round((written_bytes.value - start_bytes) / (time.monotonic() - start_time)) >> 20
    move_status = capture_status(admin.command, "moveDatabase", moving_database.name, toRegion=REGIONS[0])
    states, is_ready = describe_replicas(cluster, RESTARTED_STORE)[1], is_node_ready(cluster, RESTARTED_STORE)
    check_stop_status = cluster.run_cli("check-stop", SECOND_STORE, check=False)

    def measure_write_s(probe_index: int) -> float:
        write_start_time = time.monotonic()
        with pymongo.timeout(WRITE_TIMEOUT_S):
            capture_outcome(probes[probe_index].insert_one, {})
        return time.monotonic() - write_start_time

    write_pause_s = 0.0
    if is_ready and check_stop_status == "ok":
        cluster.kill_nodes(SECOND_STORE)
        with ThreadPoolExecutor(len(probes)) as executor:
            write_pause_s = round(max(executor.map(measure_write_s, range(len(probes)))), 1)
    figures = f"{rate_mib=} {lags=} {states=} {is_ready=} {check_stop_status=} {move_status=} {write_pause_s=}"
    print(figures)
    assert_promise(move_status == "ok" and write_pause_s <= 3, f"the restarted store has not caught up: {figures}")


@pytest.mark.slow
@pytest.mark.parametrize("shard_count", [10_000, 1000], ids=["trigger", "control"])
def test_region_serves_after_adding_shards(shard_count: int) -> None:
    """A region serves within 45 s of a `configureRegion` with `minShards` that it has accepted."""
    with run_small_cluster(memory_cap_mib=6000) as cluster:
        entries = cluster.create_named_database().entries
        entries.insert_one({})
        admin = cluster.client.admin
        command_status = capture_status(admin.command, "configureRegion", REGIONS[0], minShards=shard_count)
        if isinstance(command_status, Failure):
            assert capture_status(entries.insert_one, {}) == "ok"
            return
        time.sleep(15)
        is_serving = poll_until(lambda: capture_status(entries.insert_one, {}) == "ok", 30, 1)
        figures = f"status={capture_status(entries.insert_one, {})} peak_rss_mib={cluster.memory_cap.peak_rss_mib}"
        print(figures)
    assert_promise(is_serving, f"an idle region is down 45 s after minShards={shard_count}: {figures}")
