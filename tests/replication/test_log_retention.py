# mypy: disable-error-code="arg-type, no-any-return, union-attr"
"""Checks of log segments that expire, of TTLs that a dump or a clock overrides, and of slow links.

Needs `cc`, `unshare`, `mongodump` and `mongorestore` on PATH, x86-64, and TMPDIR on a tmpfs.
Environment: SEED, DURATION_S.
"""

import errno
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from typing import Any
from urllib.parse import urlsplit

import pytest

from documents import count_files_with_marker, get_time
from dumps import restore_dump, write_dump
from faults.disk_faults import ManagedNode, RateLimitedLink, list_stores, wait_until_ready
from faults.machines import Machine, kill_machines, start_machines
from harness import Cluster, poll_until, require_condition
from outcomes import capture_status
from scenarios.mixed_faults import run_raised_ttl_during_outage
from scenarios.power_losses import DURATION_S, GENERATOR

SHORT_DEADLINE = ("--set", "storage.erasure_deadline_seconds=2")
LOG_ERRORS = ("the log does not continue", "the log is corrupt", "panicked")


class InsertLoad:
    """Inserts into several databases, and remembers the acknowledged ids."""

    def __init__(self, cluster: Cluster, body_sizes: tuple[int, ...] = (10, 10, 3000, 3000, 100_000)) -> None:
        self.collections = [cluster.create_named_database(f"user_{index}").notes for index in range(6)]
        self.acknowledged_ids: list[set[int]] = [set() for _ in self.collections]
        self.body_sizes, self.ids, self.stop_event = body_sizes, itertools.count(), threading.Event()
        cluster.cleanup.callback(self.stop_event.set)
        for index in range(18):
            threading.Thread(target=self.insert_documents, args=[index % 6], daemon=True).start()

    def insert_documents(self, index: int) -> None:
        while not self.stop_event.wait(random.uniform(0, 0.2)):
            document_id, body = next(self.ids), os.urandom(random.choice(self.body_sizes))
            if capture_status(self.collections[index].insert_one, {"_id": document_id, "body": body}) == "ok":
                self.acknowledged_ids[index].add(document_id)

    def evaluate_stores(self, stores: list[Any], counts: Counter[str]) -> tuple[bool, str]:
        self.stop_event.set()
        is_ready, lost_count = wait_until_ready(stores, 45), 0
        for collection, ids in zip(self.collections, self.acknowledged_ids, strict=True):
            if is_ready:
                lost_count += len(set(ids) - {document["_id"] for document in collection.find({}, {"_id": 1})})
        errors = [line for store in stores for text in LOG_ERRORS for line in store.find_log_lines(text)]
        states = [(store.process.poll(), store.fetch_endpoint("/ready")) for store in stores]
        is_correct = is_ready and not lost_count and not errors
        if not is_correct and "LOG_DIRECTORY" in os.environ:
            shutil.copytree(stores[0].log_path.parent, os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
        write_count = sum(map(len, self.acknowledged_ids))
        return is_correct, f"{write_count=}, {lost_count=}, {states=}, errors={errors[:3]}, {dict(counts)}"


def cycle_power(machines: list[Machine]) -> None:
    kill_machines(machines)
    for machine in machines:
        machine.discard_unsynced_writes(GENERATOR)
        machine.start()


def cycle_power_at_sync(machine: Machine, timeout_s: float) -> bool:
    """Return whether the power failed at a sync, and not after `timeout_s`."""
    percent, pattern = GENERATOR.choice([(30, "*/log"), (30, "*.log"), (10, "*")])
    machine.set_trigger(GENERATOR.choice(["before", "after"]), percent, pattern)
    is_triggered = poll_until(lambda: machine.process.poll() is not None, timeout_s, 0.002)
    cycle_power([machine])
    return is_triggered


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=SHORT_DEADLINE)
@pytest.mark.own_process
def test_repeated_power_loss_without_quorum(small_cluster: Cluster) -> None:
    """A store that repeatedly loses power while it has no quorum keeps its log, and no acknowledged write is lost."""
    stores, counts = start_machines(small_cluster, ["store"]), Counter[Any]()
    require_condition(wait_until_ready(stores), "the stores are ready")
    load, deadline = InsertLoad(small_cluster), time.monotonic() + DURATION_S
    while time.monotonic() < deadline and wait_until_ready(stores, 45):
        time.sleep(GENERATOR.uniform(0.5, 2))
        survivor, *others = GENERATOR.sample(stores, 3)
        for store in others:
            store.process.send_signal(signal.SIGSTOP)
            time.sleep(GENERATOR.choice([0, 0, 0.5]))
        time.sleep(GENERATOR.uniform(1, 2))
        for _ in range(GENERATOR.randint(1, 3)):
            counts["power losses at a sync"] += cycle_power_at_sync(survivor, 2)
            time.sleep(GENERATOR.uniform(0, 0.8))
        cycle_power(GENERATOR.choice([stores, others]))
        counts["rounds"] += 1
    is_correct, description = load.evaluate_stores(stores, counts)
    print(description)
    assert is_correct, description


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=(*SHORT_DEADLINE, "--stores", "1"))
@pytest.mark.own_process
def test_sole_voter_loses_power_at_rotation(small_cluster: Cluster) -> None:
    """A sole voter starts with all acknowledged writes after a power loss at any sync of a log rotation."""
    stores, counts = start_machines(small_cluster, ["store"]), Counter[Any]()
    require_condition(wait_until_ready(stores), "the store is ready")
    load, deadline = InsertLoad(small_cluster), time.monotonic() + DURATION_S
    while time.monotonic() < deadline and (GENERATOR.random() < 0.3 or wait_until_ready(stores, 30)):
        time.sleep(GENERATOR.choice([0, 0.3, 1]))
        counts["power losses at a sync"] += cycle_power_at_sync(stores[0], 2)
    is_correct, description = load.evaluate_stores(stores, counts)
    print(description)
    assert is_correct, description


def route_first_store(cluster: Cluster, link: RateLimitedLink) -> list[str]:
    """Return the arguments that put the first store, which must be stopped, behind `link`."""
    (store, *peers), listen_port = list_stores(cluster), cluster.base_port + 606
    arguments = ["--listen", f"127.0.0.1:{listen_port}"]
    link.forward_port(cluster, store.port, listen_port)
    for port, peer in enumerate(peers, listen_port + 1):
        link.forward_port(cluster, port, peer.port)
        arguments += ["--set", f"peer_addresses.{peer.name}=127.0.0.1:{port}"]
    return arguments


def assert_rebuild_over_link(cluster: Cluster, bytes_per_second: float) -> None:
    for index in range(6):
        cluster.create_named_database(f"user_{index}").notes.insert_many(
            {"body": os.urandom(100_000)} for _ in range(40)
        )
    store, link = list_stores(cluster)[0], RateLimitedLink(bytes_per_second)
    store.kill()
    shutil.rmtree(store.data_directory)
    store.start(*route_first_store(cluster, link))
    is_ready = wait_until_ready([store], 90)
    closed_count = sum(len(node.find_log_lines("does not acknowledge segments")) for node in list_stores(cluster))
    assert is_ready, f"{is_ready=}, transferred_mb={link.forwarded_bytes // 10**6}, {closed_count=}"


@pytest.mark.cluster_settings(arguments=("--store-threads", "4"))
def test_rebuild_beside_link_probes(small_cluster: Cluster) -> None:
    """A store with 4 threads receives 24 MB over a link of 20 Mbit/s within 90 s."""
    assert_rebuild_over_link(small_cluster, 2.5e6)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--store-threads", "1"))
def test_rebuild_beside_link_probes_control(small_cluster: Cluster) -> None:
    """The same with 1 thread, which sends a quarter of the probes."""
    assert_rebuild_over_link(small_cluster, 2.5e6)


def count_detached_segments(store: ManagedNode) -> int:
    listing = subprocess.run(["ls", "-l", f"/proc/{store.process.pid}/fd"], capture_output=True, text=True, check=False)
    return listing.stdout.count(".log (deleted)")


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=SHORT_DEADLINE)
@pytest.mark.own_process
def test_power_loss_with_detached_segments(small_cluster: Cluster) -> None:
    """The senders of a slow replica copy keep their logs after a power loss, and close detached segments after it."""
    stores, counts = start_machines(small_cluster, ["store"]), Counter[Any]()
    require_condition(wait_until_ready(stores), "the stores are ready")
    load, deadline = InsertLoad(small_cluster, (10, 1000)), time.monotonic() + DURATION_S
    for collection in load.collections:
        collection.database.files.insert_many({"body": os.urandom(100_000)} for _ in range(40))
    receiver, *senders = stores
    receiver.kill()
    receiver.arguments = route_first_store(small_cluster, RateLimitedLink(5e6))
    while time.monotonic() < deadline:
        receiver.kill()
        shutil.rmtree(receiver.data_directory)
        receiver.mark_all_durable()
        receiver.start()
        counts["detachments"] += poll_until(lambda: max(map(count_detached_segments, senders)) > 2, 15)
        time.sleep(GENERATOR.uniform(0, 3))
        if counts["rounds"] % 3 != 2:
            counts["power losses at a sync"] += cycle_power_at_sync(max(senders, key=count_detached_segments), 2)
        if counts["rounds"] % 3 == 1:
            cycle_power(stores)
        counts["rounds"] += 1
        if not wait_until_ready(stores, 60):
            pytest.fail(f"the stores are not ready, {dict(counts)}")
    require_condition(counts["detachments"], "a sender has detached segments")
    is_correct, actual = load.evaluate_stores(stores, counts)
    are_closed = poll_until(lambda: not any(map(count_detached_segments, senders)), 40)
    print(f"{actual}, {are_closed=}")
    assert is_correct and are_closed


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=(*SHORT_DEADLINE, "--set", "storage.min_free_disk_bytes=8000000"))
@pytest.mark.own_process
def test_log_rewrite_with_disk_errors(small_cluster: Cluster) -> None:
    """A lack of space or descriptors during rotations and rewrites, followed by crashes, loses no write."""
    stores, counts = list_stores(small_cluster, has_fault_shim=True), Counter[Any]()
    for store in stores:
        store.kill()
        store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")
    load, deadline = InsertLoad(small_cluster), time.monotonic() + DURATION_S
    faults = [
        ("open", errno.ENOSPC, "newest"),
        ("open", errno.EMFILE, "/log"),
        ("write", errno.ENOSPC, "/log"),
        ("sync", errno.ENOSPC, "/log"),
        ("sync", -700, "/log"),
        ("write", errno.ENOSPC, ".segment"),
    ]
    while time.monotonic() < deadline and wait_until_ready(stores, 45):
        time.sleep(1)
        survivor, *others = GENERATOR.sample(stores, 3)
        for store in others[: GENERATOR.choice([0, 2, 2])]:
            store.process.send_signal(signal.SIGSTOP)
        time.sleep(GENERATOR.uniform(0, 1.3))
        survivor.set_fault(*GENERATOR.choice(faults), GENERATOR.choice([50, 100]))
        time.sleep(GENERATOR.uniform(1, 2.5))
        for store in others:
            store.process.send_signal(signal.SIGCONT)
        time.sleep(GENERATOR.choice([0, 1.5]))
        survivor.clear_fault()
        if any(store.process.poll() is not None for store in stores):
            break
        for store in GENERATOR.choice([[], [survivor], stores]):
            store.kill()
            store.start()
        counts["rounds"] += 1
    is_correct, description = load.evaluate_stores(stores, counts)
    print(description)
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--set", "storage.erasure_deadline_seconds=60"))
@pytest.mark.parametrize("should_restart", [True, False], ids=["trigger", "control"])
def test_erasure_after_restart_without_quorum(small_cluster: Cluster, should_restart: bool) -> None:
    """A store that has applied a drop erases the database, also if it restarts while its peers are down.

    Control: the same without the restart.
    """
    marker, (survivor, *others) = os.urandom(32), list_stores(small_cluster)
    InsertLoad(small_cluster, (10,))
    for index in range(6):
        small_cluster.create_named_database(f"dropped_{index}").notes.insert_one({"body": os.urandom(200) + marker})
    require_condition(count_files_with_marker(survivor.data_directory, marker), "the store has the marker")
    for index in range(6):
        small_cluster.client.drop_database(f"dropped_{index}")
    time.sleep(1)
    small_cluster.kill_running_nodes(*[store.name for store in others])
    if should_restart:
        survivor.kill()
        survivor.start()
    is_erased = poll_until(lambda: not count_files_with_marker(survivor.data_directory, marker), 130, 1)
    description = f"file_count={count_files_with_marker(survivor.data_directory, marker)}"
    assert is_erased, description


DAY_S = 86_400


def apply_indexes(cluster: Cluster, *indexes: dict[str, Any]) -> None:
    cluster.client.admin.command("applySchema", "app", collections={"notes": {"indexes": list(indexes)}})


def build_ttl_index(seconds: int, **options: Any) -> dict[str, Any]:
    return {"key": {"at": 1}, "name": "by_time", "expireAfterSeconds": seconds, **options}


def dump_before_shorter_ttl(cluster: Cluster, region: str = "us-east") -> Any:
    """Dump 100 documents that are a day old under a TTL of 30 days, then shorten the schema's TTL to an hour."""
    apply_indexes(cluster, build_ttl_index(30 * DAY_S))
    notes = cluster.create_named_database(region=region, schema="app").notes
    notes.insert_many({"at": get_time(-DAY_S), "is_dumped": True} for _ in range(100))
    write_dump(cluster.get_uri(), cluster.temporary_directory)
    apply_indexes(cluster, build_ttl_index(3600))
    require_condition(poll_until(lambda: not notes.count_documents({}), 10), "the shorter TTL applies")
    return notes


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("written_collection", ["notes", "other"], ids=["trigger", "control"])
def test_dump_with_longer_ttl_beside_writer(small_cluster: Cluster, written_collection: str) -> None:
    """`mongorestore --drop` keeps the documents of a dump with a longer TTL while an application inserts.

    Control: `mongorestore --drop` keeps them while an application inserts into another collection.
    """
    notes, stop_event = dump_before_shorter_ttl(small_cluster, "eu-west"), threading.Event()
    collection = small_cluster.connect_client("eu-west").user_a[written_collection]
    collection.insert_one({"at": get_time(), "is_live": True})

    def insert_documents() -> None:
        while not stop_event.wait(0.02):
            capture_status(collection.insert_one, {"at": get_time(), "is_live": True})

    small_cluster.cleanup.callback(stop_event.set)
    threading.Thread(target=insert_documents, daemon=True).start()
    result = restore_dump(small_cluster.get_uri(), small_cluster.temporary_directory / "user_a", "user_a", "--drop")
    document_count = notes.count_documents({"is_dumped": True})
    assert document_count == 100, f"{document_count=}, exit_code={result.returncode}, {result.stderr[-330:]!r}"


@pytest.mark.slow
@pytest.mark.parametrize("has_duplicates", [True, False], ids=["trigger", "control"])
def test_dump_with_longer_ttl_after_failed_adoption(small_cluster: Cluster, has_duplicates: bool) -> None:
    """`mongorestore --drop` keeps the dump's longer TTL if the version that shortened it has not been adopted.

    Control: `mongorestore --drop` keeps the dump's longer TTL if that version has been adopted.
    """
    apply_indexes(small_cluster, build_ttl_index(30 * DAY_S))
    notes = small_cluster.create_named_database(schema="app").notes
    notes.insert_many({"at": get_time(-DAY_S), "number": number} for number in range(100))
    write_dump(small_cluster.get_uri(), small_cluster.temporary_directory)
    notes.insert_one({"at": get_time(), "number": 0 if has_duplicates else 100})
    apply_indexes(small_cluster, build_ttl_index(3600), {"key": {"number": 1}, "name": "by_number", "unique": True})
    notes.find_one()
    result = restore_dump(small_cluster.get_uri(), small_cluster.temporary_directory / "user_a", "user_a", "--drop")
    poll_until(lambda: not notes.count_documents({}), 15)
    document_count = notes.count_documents({})
    assert document_count == 100, f"{document_count=}, exit_code={result.returncode}"


def assert_ttl_override_by_writer(cluster: Cluster, **create_options: Any) -> None:
    apply_indexes(cluster, build_ttl_index(3600))
    cluster.create_named_database(schema="app")
    database = cluster.create_user("writer", "readWrite", "user_a").user_a
    capture_status(database.command, "create", "notes", **create_options)
    indexes = [build_ttl_index(3650 * DAY_S)]
    status = capture_status(database.command, "createIndexes", "notes", indexes=indexes, ignoreUnknownIndexOptions=True)
    apply_indexes(cluster, build_ttl_index(3600), {"key": {"number": 1}, "name": "by_number"})
    ttl_s = database.notes.index_information()["by_time"]["expireAfterSeconds"]
    assert ttl_s == 3600, f"createIndexes: {status}, {ttl_s=}"


@pytest.mark.slow
def test_schema_ttl_with_read_write_role(small_cluster: Cluster) -> None:
    """A user with only `readWrite` cannot lengthen the schema's TTL with the commands of `mongorestore`."""
    assert_ttl_override_by_writer(small_cluster, idIndex={"key": {"_id": 1}, "name": "_id_"})


@pytest.mark.slow
def test_schema_ttl_with_read_write_role_control(small_cluster: Cluster) -> None:
    """The same without `idIndex`."""
    assert_ttl_override_by_writer(small_cluster)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("offset_s", [30, 0], ids=["trigger", "control"])
def test_held_read_with_front_clock_ahead(small_cluster: Cluster, offset_s: float) -> None:
    """A held read does not apply a TTL that applySchema has raised, if its front's clock is 30 s ahead.

    Control: the same with equal clocks.
    """
    fronts = start_machines(small_cluster, ["front"])
    require_condition(wait_until_ready(fronts), "the fronts are ready")
    next(front for front in fronts if front.region == "eu-west").set_wall_clock_offset(offset_s)
    run_raised_ttl_during_outage(small_cluster, has_earlier_reads=True)


@pytest.mark.slow
@pytest.mark.parametrize("replacement", [{}, {"_id": 1}], ids=["trigger", "control"])
def test_empty_replacement(small_cluster: Cluster, replacement: dict[str, Any]) -> None:
    """Replacing a document that has only `_id` by an empty one modifies nothing, as in MongoDB 7.

    Control: Replacing it by itself modifies nothing.
    """
    notes = small_cluster.create_named_database().notes
    notes.insert_one({"_id": 1})
    modified_count = notes.replace_one({"_id": 1}, replacement).modified_count
    assert modified_count == 0, f"{modified_count=}"


def assert_backup_over_link(cluster: Cluster, database_count: int, size_mb: int, bytes_per_second: float) -> None:
    for index in range(database_count):
        notes = cluster.create_named_database(f"user_{index}").notes
        notes.insert_many({"body": os.urandom(10_000)} for _ in range(size_mb * 100))
    uri, link, port = urlsplit(cluster.get_uri()), RateLimitedLink(bytes_per_second), cluster.base_port + 8
    link.forward_port(cluster, port, uri.port)
    proxy_uri = uri.geturl().replace(f":{uri.port}", f":{port}")
    backup = cluster.start_process(
        "backup", "--all", "--output", cluster.temporary_directory / "backup", "--uri", proxy_uri
    )
    poll_until(lambda: backup.poll() is not None, 600)
    transferred_mb = link.forwarded_bytes // 10**6
    require_condition(transferred_mb, "the backup uses the link")
    print(f"exit_code={backup.poll()}, {transferred_mb=}, {cluster.read_output(0)!r}")
    assert backup.poll() == 0


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=("--stores", "1"))
@pytest.mark.parametrize("bytes_per_second", [250_000, 500_000], ids=["trigger", "control"])
def test_backup_of_one_database_over_slow_link(small_cluster: Cluster, bytes_per_second: float) -> None:
    """A backup of one database of 20 MB succeeds at 2 Mbit/s.

    Control: it succeeds at 4 Mbit/s.
    """
    assert_backup_over_link(small_cluster, 1, 20, bytes_per_second)
