# mypy: disable-error-code="assignment, misc, union-attr"
"""Checks storage and replication under long keys, full disks, stalled disks and missing files.

Needs `cc`, `prlimit` and `unshare` on PATH. The tests with long index keys or a slow link run only when named. Those
with long index keys need about 8 GiB of memory and 6 GiB in TMPDIR, and raise the memory cap of a node to 8 GiB.
"""

import contextlib
import errno
import os
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pymongo
import pytest
from pymongo.collection import Collection

from faults.disk_faults import (
    ManagedNode,
    RateLimitedLink,
    describe_region,
    list_stores,
    mount_small_disk,
    wait_until_ready,
)
from harness import REGIONS, Cluster, Document, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_rejection
from scenarios.journals import (
    create_journals,
    list_log_frames,
    restart_stores,
    start_with_fault_shim,
)

OUT_OF_DISK_SPACE = 14031
FREQUENT_CHECKPOINTS = ("--set", "storage.erasure_deadline_seconds=15")
SHORT_DEAD_STORE_TIMEOUT = ("--set", "placement.dead_store_timeout_ms=4000")
MANY_SEGMENTS = (*FREQUENT_CHECKPOINTS, "--set", "placement.min_shard_count=400")
# These only bound the memory of the test: each store then writes the large database in one checkpoint.
SINGLE_CHECKPOINT = (
    "--set",
    f"storage.memory_budget_bytes={4 << 30}",
    "--set",
    f"raft_log.checkpoint_log_bytes={1 << 30}",
)


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=SINGLE_CHECKPOINT)
@pytest.mark.parametrize("text_bytes", [8300, 1000], ids=["trigger", "control"])
def test_restart_after_long_index_keys(small_cluster: Cluster, text_bytes: int) -> None:
    """Every database is readable after a restart, although one has 550 MB of index keys of 8,300 bytes.

    Store 550 MB of index entries that have `text_bytes` each, let every store checkpoint them, and restart all.

    Control: every database is readable after a restart, although one has 550 MB of index keys of 1,000 bytes.
    """
    small_cluster.memory_cap.limit_mib = 8192
    stores = list_stores(small_cluster)
    restart_stores(stores)
    require_condition(wait_until_ready(stores), "the stores are ready")
    journals = create_journals(small_cluster, 12)
    notes = small_cluster.create_named_database("indexed").notes
    notes.create_index([("text", 1), ("tags", 1)])
    for index in range(550):
        document = {
            "_id": index,
            "text": f"{index:05}".ljust(text_bytes, "a"),
            "tags": list(range(10**6 // text_bytes)),
        }
        status = capture_status(notes.insert_one, document)
        if is_rejection(status):
            break
        require_condition(status == "ok", f"insert {index} succeeds or is refused, but {status=}")
    # One store runs at a time, because each needs several GiB for the checkpoint.
    for store in stores:
        store.process.send_signal(signal.SIGSTOP)
    for store in stores:
        store.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        is_written = poll_until(
            lambda store=store: store.read_metric("hearthdb_storage_unwritten_bytes") < 1 << 20, 120, 1
        )
        require_condition(is_written, f"{store.name} has written its checkpoint")
    require_condition(wait_until_ready(stores), "the stores are ready after the checkpoints")
    require_condition(all(journal.find_one() for journal in journals), "all databases are readable before the restart")
    time.sleep(3)
    for store in stores:
        store.process.terminate()
    for store in stores:
        store.process.wait(30)
    restart_stores(stores)
    is_ready = wait_until_ready(stores, 30)
    outcomes = [capture_outcome(journal.find_one, max_time_ms=3000) for journal in journals]
    unreadable = [outcome for outcome in outcomes if outcome != {"_id": "first"}]
    reasons = [line[-170:] for store in stores for line in store.find_log_lines("a replica is damaged")[:1]]
    print(
        f"{len(unreadable)} of 12 other databases are unreadable: {unreadable[:1]}, "
        f"/ready={stores[0].fetch_endpoint('/ready')}, {reasons=}, peak_rss_mib={small_cluster.memory_cap.peak_rss_mib}"
    )
    assert is_ready and not unreadable


def start_on_small_disks(cluster: Cluster, sizes_mib: Sequence[int]) -> list[ManagedNode]:
    stores = list_stores(cluster)
    for store, size_mib in zip(stores, sizes_mib, strict=False):
        store.kill()
        store.move_to_disk(mount_small_disk(cluster, store.name, size_mib))
        store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")
    return stores


def list_free_mib(stores: Sequence[ManagedNode]) -> list[int]:
    statistics = [os.statvfs(store.data_directory) for store in stores]
    return [entry.f_bavail * entry.f_frsize >> 20 for entry in statistics]


def insert_megabytes(journals: Sequence[Collection[Document]], max_megabytes: int) -> str | Failure:
    """Insert about 20 MB/s until `max_megabytes`, a failure other than a rejection, or 10 s of rejections."""
    inserted_count, last_success_time = 0, time.monotonic()
    while inserted_count < max_megabytes * 4:
        status = capture_status(journals[inserted_count % len(journals)].insert_one, {"body": os.urandom(250_000)})
        if status == "ok":
            inserted_count, last_success_time = inserted_count + 1, time.monotonic()
        elif status.code != OUT_OF_DISK_SPACE or time.monotonic() - last_success_time > 10:
            return status
        time.sleep(0.01)
    return "ok"


@pytest.mark.slow
@pytest.mark.parametrize("sizes_mib", [[450, 500, 1500], [500, 500, 500]], ids=["trigger", "control"])
def test_drop_on_unequal_full_disks(small_cluster: Cluster, sizes_mib: Sequence[int]) -> None:
    """When inserts fill disks of 450, 500 and 1,500 MiB, writes are rejected, dropDatabase works and writes resume.

    Insert until the region takes no more, drop the large databases, and wait for a write to succeed.

    Control: when inserts fill three disks of 500 MiB, writes are rejected, dropDatabase works and writes resume.
    """
    stores = start_on_small_disks(small_cluster, sizes_mib)
    journals = create_journals(small_cluster, 7)
    fill_status = insert_megabytes(journals[:6], 2000)
    full_free_mib, ready_count = list_free_mib(stores), sum(store.is_ready() for store in stores)
    read_statuses = Counter(
        str(capture_status(journal.find_one, {"_id": "first"}, max_time_ms=3000)) for journal in journals
    )
    drop_status: str | Failure = "ok"
    for journal in journals[:6]:
        if drop_status == "ok":
            drop_status = capture_status(small_cluster.client.drop_database, journal.database.name)
    has_resumed = poll_until(lambda: capture_status(journals[6].insert_one, {}) == "ok", 60, 1)
    is_correct = is_rejection(fill_status, "disk") and drop_status == "ok" and has_resumed
    description = (
        f"{fill_status=}, {full_free_mib=}, {ready_count=}, reads={dict(read_statuses)}, {drop_status=}, "
        f"{has_resumed=}, "
        f"final_free_mib={list_free_mib(stores)}"
    )
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.parametrize("first_size_mib", [450, 2000], ids=["trigger", "control"])
def test_one_full_disk_recovers_after_drop(small_cluster: Cluster, first_size_mib: int) -> None:
    """A store whose disk of 450 MiB was filled by inserts recovers after the drops, and a rolling restart is safe.

    Insert 500 MB, drop it all, wait 60 s, and restart another store once all stores report that they are ready.

    Control: with a disk of 2,000 MiB, a rolling restart after the same inserts and drops is safe.
    """
    stores = start_on_small_disks(small_cluster, [first_size_mib])
    journals = create_journals(small_cluster, 12)
    fill_status = insert_megabytes(journals[:6], 500)
    for journal in journals[:6]:
        small_cluster.client.drop_database(journal.database.name)
    time.sleep(3)
    has_space = poll_until(lambda: not stores[0].read_metric("hearthdb_store_disk_full"), 60, 1)
    replicas = [replica for shard in describe_region(small_cluster)["shards"] for replica in shard["replicas"]]
    states = [(replica["state"], replica["lagEntries"]) for replica in replicas if replica["node"] == stores[0].name]
    actual = f"{fill_status=}, {has_space=}, free_mib={list_free_mib(stores[:1])}, {states=}"
    if not wait_until_ready(stores, 10):
        pytest.fail(f"{actual}, the stores are not ready")
    restart_status = small_cluster.run_cli("cluster", "restart", stores[1].name, check=False)
    write_status = capture_status(journals[6].insert_one, {})
    assert has_space and write_status == "ok", f"{actual}, all ready, then {restart_status=}, {write_status=}"


@pytest.mark.slow
@pytest.mark.parametrize("free_mib", [0, 100], ids=["trigger", "control"])
def test_drop_after_deletes_without_free_space(small_cluster: Cluster, free_mib: int) -> None:
    """On disks without a free byte, dropDatabase works after clients have tried to delete documents.

    Let another file take all but `free_mib` of each disk, delete up to 2,000 documents, and drop a database.

    Control: on disks with 100 MiB free, dropDatabase works after clients have deleted documents.
    """
    stores = start_on_small_disks(small_cluster, [300] * 3)
    journals = create_journals(small_cluster, 2)
    journals[0].insert_many({"_id": index} for index in range(2000))
    for store in stores:
        with contextlib.suppress(OSError), (store.data_directory / "ballast").open("wb", buffering=0) as ballast:
            while list_free_mib([store])[0] >= free_mib:
                ballast.write(bytes(1 << 20))
    time.sleep(3)
    deleted_count, delete_status = 0, "ok"
    while deleted_count < 2000 and delete_status == "ok":
        with pymongo.timeout(10):
            delete_status = capture_status(journals[0].delete_one, {"_id": deleted_count})
        deleted_count += delete_status == "ok"
    with pymongo.timeout(20):
        drop_status = capture_status(small_cluster.client.drop_database, journals[1].database.name)
    assert drop_status == "ok", f"{deleted_count=}, {delete_status=}, {drop_status=}"


def assert_disk_reserve(cluster: Cluster) -> None:
    """Insert into 48 databases on three disks of 900 MiB until writes are rejected, and measure the free space."""
    stores = start_on_small_disks(cluster, [900] * 3)
    fill_status = insert_megabytes(create_journals(cluster, 48), 2000)
    free_mib = list_free_mib(stores)
    failure_counts = [len(store.find_log_lines("a checkpoint failed")) for store in stores]
    assert min(free_mib) >= 128, f"{fill_status=}, {free_mib=}, failed checkpoints: {failure_counts}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--store-threads", "8"))
def test_disk_reserve_with_eight_threads(small_cluster: Cluster) -> None:
    """Stores with eight threads reject writes early enough to keep half of min_free_disk_bytes."""
    assert_disk_reserve(small_cluster)


@pytest.mark.slow
def test_disk_reserve_with_eight_threads_control(small_cluster: Cluster) -> None:
    """Stores with one thread reject writes early enough to keep half of min_free_disk_bytes."""
    assert_disk_reserve(small_cluster)


def stall_store(store: ManagedNode, is_disk_stalled: bool) -> None:
    """Block the syncs of `store`, or else pause its whole process."""
    if is_disk_stalled:
        store.set_fault("sync", 0, "worker-")
    else:
        store.process.send_signal(signal.SIGSTOP)


def insert_with_timeout(journal: Collection[Document], timeout_s: float) -> str | Failure:
    with pymongo.timeout(timeout_s):
        return capture_status(journal.insert_one, {})


@pytest.mark.slow
@pytest.mark.parametrize("is_disk_stalled", [True, False], ids=["trigger", "control"])
def test_stalled_leader_hands_over(small_cluster: Cluster, is_disk_stalled: bool) -> None:
    """All databases are writable 10 s after the syncs of one store have begun to block.

    Write to 12 databases continuously, and list those without an acknowledgement 10 to 25 s after the stall.

    Control: all databases are writable 10 s after one store was paused.
    """
    stores = start_with_fault_shim(small_cluster)
    journals = create_journals(small_cluster, 12)
    stall_time, writable_names = time.monotonic() + 2, set()

    def run_client(journal: Collection[Document]) -> None:
        while time.monotonic() < stall_time + 25:
            if insert_with_timeout(journal, 3) == "ok" and time.monotonic() > stall_time + 10:
                writable_names.add(journal.database.name)
            time.sleep(random.uniform(0, 0.1))

    with ThreadPoolExecutor(len(journals)) as executor:
        results = executor.map(run_client, journals)
        time.sleep(2)
        stall_store(stores[0], is_disk_stalled)
        list(results)
    led_shards = [
        shard["id"] for shard in describe_region(small_cluster)["shards"] if shard["leader"] == stores[0].name
    ]
    description = (
        f"{len(writable_names)} of 12 databases are writable, the store has {led_shards=}, "
        f"is_ready={stores[0].is_ready()}, status --check: {small_cluster.run_cli('status', '--check', check=False)}"
    )
    assert len(writable_names) == len(journals), description


@pytest.mark.slow
@pytest.mark.parametrize("is_disk_stalled", [True, False], ids=["trigger", "control"])
def test_leadership_stays_off_stalled_store(small_cluster: Cluster, is_disk_stalled: bool) -> None:
    """Once a store with blocked syncs has handed over a shard, the shard keeps its leader and cursors complete.

    Stall the leader of the only active database. After its handover, write and read cursors for 30 s.

    Control: Once a shard has replaced its paused leader, it keeps the new one and cursors complete.
    """
    stores = start_with_fault_shim(small_cluster)
    journal = create_journals(small_cluster, 1)[0]
    journal.insert_many({"body": bytes(50_000)} for _ in range(10))
    time.sleep(2)
    leader_name = max(describe_region(small_cluster)["shards"], key=lambda shard: shard["sizeBytes"])["leader"]
    stall_store(next(store for store in stores if store.name == leader_name), is_disk_stalled)
    require_condition(insert_with_timeout(journal, 10) == "ok", "the first handover succeeds")
    time.sleep(10)

    def count_elections() -> float:
        return sum(store.read_metric("hearthdb_elections_won_total") for store in stores if store.name != leader_name)

    initial_election_count, deadline, cursor_counts, latencies_s = (
        count_elections(),
        time.monotonic() + 30,
        Counter[Any](),
        [],
    )
    while (open_time := time.monotonic()) < deadline:
        cursor = journal.find().batch_size(2).limit(10)
        capture_status(cursor.next)
        while (write_time := time.monotonic()) < open_time + 4:
            insert_with_timeout(journal, 3)
            latencies_s.append(time.monotonic() - write_time)
            time.sleep(0.02)
        status = capture_status(list, cursor)
        cursor_counts[status if status == "ok" else status.code] += 1
    election_count = count_elections() - initial_election_count
    assert election_count <= 3 and cursor_counts["ok"] >= cursor_counts.total() - 1, (
        f"{election_count=}, cursors={dict(cursor_counts)}, {sum(latency > 0.1 for latency in latencies_s)} of "
        f"{len(latencies_s)} writes took over 100 ms, max={max(latencies_s):.2f} s"
    )


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=MANY_SEGMENTS)
@pytest.mark.parametrize("descriptor_limit", [1024, 8192], ids=["trigger", "control"])
def test_writes_at_descriptor_limit(small_cluster: Cluster, descriptor_limit: int) -> None:
    """Stores with a hard limit of 1,024 file descriptors keep accepting writes once they have more segments than that.

    Write small documents to 400 shards for 90 s, or until writes have been rejected for 30 s.

    Control: Stores with a hard limit of 8,192 file descriptors keep accepting the same writes.
    """
    stores = list_stores(small_cluster)
    for store in stores:
        store.command_prefix = ["prlimit", f"--nofile={descriptor_limit}"]
    restart_stores(stores)
    require_condition(wait_until_ready(stores), "the stores are ready")
    journals, start_time, failures = create_journals(small_cluster, 400), time.monotonic(), list[Any]()
    status: str | Failure = "ok"
    while (elapsed_s := time.monotonic() - start_time) < (failures[0][0] + 30 if failures else 90):
        if (status := insert_with_timeout(random.choice(journals), 10)) != "ok":
            failures.append((round(elapsed_s), status))
        time.sleep(0.005)
    descriptor_counts = [len(os.listdir(f"/proc/{store.process.pid}/fd")) for store in stores]
    final_statuses = Counter(getattr(insert_with_timeout(journal, 3), "code", "ok") for journal in journals[:20])
    is_correct = set(final_statuses) == {"ok"} and not any(is_rejection(failure) for _, failure in failures)
    description = (
        f"{len(failures)} inserts failed, first (time_s, error): {failures[:1]}, "
        f"final_statuses={dict(final_statuses)}, "
        f"{descriptor_counts=}, free_mib={list_free_mib(stores[:1])}, "
        f"damaged replicas: {[len(store.find_log_lines('a replica is damaged')) for store in stores]}"
    )
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=FREQUENT_CHECKPOINTS)
@pytest.mark.parametrize("pattern", ["manifest", "*.segment"], ids=["trigger", "control"])
def test_scrub_finds_missing_manifest(small_cluster: Cluster, pattern: str) -> None:
    """A replica whose manifest is missing is repaired within two passes of the scrub.

    Delete the files that match `pattern` from one replica of an idle shard, and wait for two passes of the scrub.

    Control: a replica whose segments are missing is repaired within two passes of the scrub.
    """
    store = list_stores(small_cluster)[0]
    create_journals(small_cluster, 1)[0].insert_one({"body": os.urandom(500_000)})
    time.sleep(10)
    shard_id = max(describe_region(small_cluster)["shards"], key=lambda shard: shard["sizeBytes"])["id"]

    def list_files() -> list[Path]:
        return list(store.data_directory.glob(f"worker-0/engine/{shard_id}-*/{pattern}"))

    require_condition(list_files(), f"the replica has a file that matches {pattern}")
    for path in list_files():
        path.unlink()
    is_repaired = poll_until(list_files, 140, 1)
    corrupt_count = store.read_metric("hearthdb_store_damaged_replicas_total")
    description = f"{is_repaired=}, {corrupt_count=}, is_ready={store.is_ready()}"
    assert is_repaired, description


@pytest.mark.manual
@pytest.mark.parametrize("document_bytes", [15_000_000, 500_000], ids=["trigger", "control"])
def test_rebuild_of_large_documents_over_slow_link(small_cluster: Cluster, document_bytes: int) -> None:
    """A rebuild of documents of 15 MB, for which the link needs 58 s, finishes within 240 s.

    Store 360 MB in each of two shards, and start one store on an empty disk behind a link of 100 Mbit/s.

    Control: a rebuild of documents of 500 kB, for which the link needs 58 s, finishes within 240 s.
    """
    for journal in create_journals(small_cluster, 2):
        for _ in range(360_000_000 // document_bytes):
            journal.insert_one({"body": os.urandom(document_bytes)})
    store, listen_port = list_stores(small_cluster)[0], small_cluster.base_port + 900
    store.kill()
    shutil.rmtree(store.data_directory)
    link, arguments = RateLimitedLink(12.5e6), ["--listen", f"127.0.0.1:{listen_port}"]
    link.forward_port(small_cluster, store.port, listen_port)
    for port, peer in enumerate(list_stores(small_cluster)[1:], listen_port + 1):
        link.forward_port(small_cluster, port, peer.port)
        arguments += ["--set", f"peer_addresses.{peer.name}=127.0.0.1:{port}"]
    start_time = time.monotonic()
    store.start(*arguments)
    is_ready = wait_until_ready([store], 240)
    stored_mb = sum(path.stat().st_size for path in store.data_directory.rglob("*.segment")) // 10**6
    stored_mb += int(store.read_metric("hearthdb_storage_unwritten_bytes")) // 10**6
    print(
        f"{is_ready=} after {time.monotonic() - start_time:.0f} s, transferred_mb={link.forwarded_bytes // 10**6}, "
        f"{stored_mb=}, "
        f"failed transfers: {sum(len(node.find_log_lines('transfer failed')) for node in list_stores(small_cluster))}"
    )
    assert is_ready


@pytest.mark.slow
@pytest.mark.parametrize("frame_index", [0, -2], ids=["trigger", "control"])
def test_sole_voter_with_corrupt_first_frame(small_cluster: Cluster, frame_index: int) -> None:
    """A sole voter whose first retained log frame is corrupt rejects to serve, or has every acknowledged write.

    Write for 100 s to a store that --lost-nodes made the only voter, kill it, flip one bit of its log, start it.

    Control: a sole voter whose second last log frame is corrupt rejects to serve, or has every acknowledged write.
    """
    *lost_stores, store = list_stores(small_cluster)
    journal = create_journals(small_cluster, 1)[0]
    time.sleep(1)
    small_cluster.kill_running_nodes(*(node.name for node in list_stores(small_cluster)))
    store.start_as_survivor(lost_stores)
    require_condition(wait_until_ready([store]), "the survivor is ready")
    deadline, acknowledged_count = time.monotonic() + 100, 1
    while time.monotonic() < deadline:
        journal.insert_one({})
        acknowledged_count += 1
        time.sleep(0.1)
    store.kill()
    path, offset = list_log_frames(store)[frame_index]
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset + 36)[0] ^ 1]), offset + 36)
    store.start_as_survivor(lost_stores)
    poll_until(lambda: store.process.poll() is not None or store.is_ready(), 30)
    if store.process.poll() is not None:
        print(f"exit_code={store.process.poll()}: {store.log_path.read_text()[-260:]}")
        return
    document_count = capture_outcome(journal.count_documents, {}, maxTimeMS=5000)
    assert isinstance(document_count, Failure) or document_count == acknowledged_count, (
        f"the store started, {acknowledged_count=}, {document_count=}"
    )


@pytest.mark.cluster_settings(arguments=FREQUENT_CHECKPOINTS)
@pytest.mark.parametrize(
    "path_substring",
    [pytest.param("/engine/", id="trigger"), pytest.param(".segment", id="control", marks=pytest.mark.slow)],
)
def test_descriptor_shortage_is_no_corruption(small_cluster: Cluster, path_substring: str) -> None:
    """Intermittent EMFILE on the engine's files and directories marks no replica as corrupt.

    Fail 20% of all stores' `open` calls on `path_substring` with EMFILE for 20 s of writes, then wait for 20 s.

    Control: Intermittent EMFILE on the segments alone marks no replica as corrupt.
    """
    stores = start_with_fault_shim(small_cluster)
    journals, deadline = create_journals(small_cluster, 6), time.monotonic() + 20
    for store in stores:
        store.set_fault("open", errno.EMFILE, path_substring, percent=20)
    while time.monotonic() < deadline:
        insert_with_timeout(random.choice(journals), 0.2)
        time.sleep(0.02)
    for store in stores:
        store.clear_fault()
    is_ready = wait_until_ready(stores, 20)
    reads = Counter(getattr(capture_status(journal.find_one, max_time_ms=2000), "code", "ok") for journal in journals)
    corruption_lines = [line for store in stores for line in store.find_log_lines("a replica is damaged")]
    assert is_ready and not corruption_lines, (
        f"{len(corruption_lines)} replicas were marked as damaged {[line[-110:-36] for line in corruption_lines[:1]]}, "
        f"{is_ready=}, reads={dict(reads)}"
    )


def list_unrepaired_shards(cluster: Cluster) -> list[tuple[str, list[str]]]:
    shards = describe_region(cluster)["shards"]
    require_condition(shards, "describeRegion succeeds")
    return [
        (shard["id"], [f"{replica['node']}: {replica['state']}" for replica in shard["replicas"]])
        for shard in shards
        if sum(replica["state"] == "healthy" for replica in shard["replicas"]) < 3
    ]


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SHORT_DEAD_STORE_TIMEOUT)
@pytest.mark.parametrize("spare_size_mib", [300, 2000], ids=["trigger", "control"])
def test_repair_leaves_spare_without_space(small_cluster: Cluster, spare_size_mib: int) -> None:
    """Replicas that do not fit on the first spare store go to a second one.

    Store 360 MB, lose a store, add a store with `spare_size_mib`, and 10 s later one with ample space.

    Control: two spare stores with ample space take over the replicas of a dead store.
    """
    require_condition(insert_megabytes(create_journals(small_cluster, 6), 360) == "ok", "the inserts succeed")
    lost_store, port = list_stores(small_cluster)[0], small_cluster.base_port + 700
    lost_store.kill()
    small_cluster.start_process(
        "store",
        "--config",
        small_cluster.directory / "config" / f"{lost_store.name}.toml",
        "--name",
        "first-spare",
        "--address",
        f"127.0.0.1:{port}",
        "--listen",
        f"127.0.0.1:{port}",
        "--metrics-listen",
        f"127.0.0.1:{port + 1}",
        "--data-dir",
        mount_small_disk(small_cluster, "first-spare", spare_size_mib) / "data",
    )
    time.sleep(10)
    require_condition(len(describe_region(small_cluster)["stores"]) == 4, "the first spare has joined")
    add_status = small_cluster.run_cli("cluster", "add-store", REGIONS[0], check=False)
    is_repaired = poll_until(lambda: not list_unrepaired_shards(small_cluster), 90, 1)
    shards = list_unrepaired_shards(small_cluster)
    assert is_repaired, f"{add_status=}, {len(shards)} shards have fewer than three healthy replicas: {shards[:1]}"


def restart_front_and_catalog(cluster: Cluster) -> None:
    for role in ("catalog", "front"):
        for name in [node.name for node in cluster.list_nodes() if node.role == role]:
            cluster.run_cli("cluster", "restart", name, check=False)
    time.sleep(5)


@pytest.mark.slow
@pytest.mark.parametrize("are_disks_empty", [True, False], ids=["trigger", "control"])
def test_decommissioned_initial_members_on_empty_disks(small_cluster: Cluster, are_disks_empty: bool) -> None:
    """Decommissioned stores that start on empty disks hide no database and cause no loss of a write.

    Replace the three first stores, start them again, write to a new database, and switch them off.

    Control: Decommissioned stores that start on their own disks hide no database and cause no loss of a write.
    """
    initial_members, old_journal = list_stores(small_cluster), create_journals(small_cluster, 1)[0]
    for _ in initial_members:
        small_cluster.run_cli("cluster", "add-store", REGIONS[0])
    for store in initial_members:
        small_cluster.client.admin.command("decommissionStore", store.name, region=REGIONS[0])

    def count_decommissioned() -> int:
        return sum(store["state"] == "decommissioned" for store in describe_region(small_cluster)["stores"])

    require_condition(poll_until(lambda: count_decommissioned() == 3, 60, 1), "the first stores are decommissioned")
    time.sleep(10)
    for store in initial_members:
        store.kill()
        if are_disks_empty:
            shutil.rmtree(store.data_directory)
    restart_stores(initial_members)
    time.sleep(5)
    replica_counts = [store.read_metric("hearthdb_store_replicas") for store in initial_members]
    restart_front_and_catalog(small_cluster)
    old_document = capture_outcome(old_journal.find_one, max_time_ms=5000)
    write_status = capture_status(
        lambda: small_cluster.create_named_database("user_new").journal.insert_one({"_id": "first"})
    )
    for store in initial_members:
        store.kill()
    restart_front_and_catalog(small_cluster)
    final_documents = [
        capture_outcome(journal.find_one, max_time_ms=5000)
        for journal in (old_journal, small_cluster.client.user_new.journal)
    ]
    is_correct = all(document == {"_id": "first"} for document in (old_document, *final_documents))
    assert is_correct, f"{replica_counts=}, {old_document=}, {write_status=}, after the switch-off: {final_documents}"
