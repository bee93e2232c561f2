"""`dropDatabase` frees disks that have no byte left."""

import contextlib
import re
import shutil
import time
from functools import partial
from pathlib import Path

import pymongo
import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, Database, wait_until
from node_status import read_log
from region_helpers import REGION, list_stores, run_region, wait_until_ready
from scenarios.node_disks import OUT_OF_DISK_SPACE, SETTINGS, generate_document, mount_small_disk, move_to_disk


def count_leadership_events(log: str, shard: str, event: str) -> int:
    """Counts the lines of `log` in which the service of `shard` has `started` or `ended`."""
    return len(re.findall(f'"leadership {event}","shard":"{shard}".*"hearthdb_store::leaders"', log))


def fill_follower_disk(cluster: Cluster, store: str, database: Database) -> None:
    """Inserts 160 MB, and raises any error except a rejection from a time when `store` led the shard of `database`.

    A checkpoint can free space on the full `store`. Balancing may then make it the leader of any shard, and a leader
    whose disk fills rejects writes until it has transferred its leadership.
    """
    shard = database.client.admin.command("describeDatabase", database.name)["shard"]

    def read_process_log() -> str:
        return read_log(cluster, store).rpartition('"message":"starting"')[2]

    def insert_batch(first_id: int) -> bool:
        ended_count = count_leadership_events(read_process_log(), shard, "ended")
        try:
            database.documents.insert_many(map(generate_document, range(first_id, first_id + 20)))
        except OperationFailure as error:
            was_leader = count_leadership_events(read_process_log(), shard, "started") > ended_count
            if error.code != OUT_OF_DISK_SPACE or not was_leader:
                raise
            return False
        return True

    for first_id in range(0, 1600, 20):
        wait_until(partial(insert_batch, first_id), f"{store} has transferred shard {shard}", timeout_s=10)


def test_full_follower_recovers_after_a_drop(tmp_path: Path) -> None:
    with mount_small_disk(tmp_path) as disk, run_region(*SETTINGS) as cluster:
        store, other_store, _ = list_stores(cluster)
        move_to_disk(cluster, [store], disk)
        database, kept_database = cluster.create_database(), cluster.create_database()
        fill_follower_disk(cluster, store, database)
        wait_until(lambda: "log write failed" in read_log(cluster, store), "the store's disk has no byte left")
        database.client.drop_database(database.name)
        wait_until(lambda: shutil.disk_usage(disk).free > 16 << 20, "the store has freed space", timeout_s=100)
        wait_until_ready(cluster, store)
        cluster.kill_nodes(other_store)
        kept_database.documents.insert_one({})


def test_deletes_leave_room_for_a_drop(tmp_path: Path) -> None:
    with mount_small_disk(tmp_path) as disk, run_region(*SETTINGS) as cluster:
        move_to_disk(cluster, list_stores(cluster), disk)
        database = cluster.create_database()
        database.documents.insert_many({"_id": id} for id in range(2000))
        # A reserve would let checkpoints recycle the log. Stores that start on a nearly full disk allocate none.
        cluster.kill_nodes(*list_stores(cluster))
        (disk / "initial_ballast").write_bytes(bytes(shutil.disk_usage(disk).free - (6 << 20)))
        cluster.restart_nodes(*list_stores(cluster))
        cluster.wait_for_replicas(REGION)
        assert database.documents.count_documents({}) == 2000
        with contextlib.suppress(OSError):
            (disk / "ballast").write_bytes(bytes(128 << 20))
        with pytest.raises(OperationFailure) as failure, pymongo.timeout(30):
            for id in range(2000):
                database.documents.delete_one({"_id": id})
        assert failure.value.code == OUT_OF_DISK_SPACE
        database.client.drop_database(database.name)


def test_outdated_replicas_are_replaced_on_a_disk_without_room_for_two_copies(tmp_path: Path) -> None:
    log_settings = [f"raft_log.{key}={1 << 20}" for key in ("checkpoint_log_bytes", "max_retained_log_bytes")]
    with mount_small_disk(tmp_path) as disk, run_region(*SETTINGS, *log_settings) as cluster:
        store, other_store, _ = list_stores(cluster)
        move_to_disk(cluster, [store], disk)
        documents = cluster.create_database().documents
        for first_id in range(0, 800, 10):
            if first_id == 650:
                wait_until_ready(cluster, store)
                cluster.kill_nodes(store)
            documents.insert_many(map(generate_document, range(first_id, first_id + 10)))
            time.sleep(0.05)
        cluster.restart_node(store)
        wait_until_ready(cluster, store)
        cluster.kill_nodes(other_store)
        documents.insert_one({})
        assert documents.count_documents({}) == 801


def wait_for_spare_segments(log_directory: Path) -> list[Path]:
    """Waits until the log has released its closed segments, and returns those that follow the active one."""

    def get_number(path: Path) -> int:
        return int(path.name[:16], 16)

    markers = wait_until(lambda: list(log_directory.glob("newest-*")), "the log has marked its newest segment")
    active_number = max(int(marker.name.split("-")[1], 16) for marker in markers)
    used_segments = [path for path in log_directory.glob("*.log") if get_number(path) < active_number]
    wait_until(lambda: not any(map(Path.exists, used_segments)), "the log has released its segments")
    return [path for path in log_directory.glob("*.log") if get_number(path) > active_number]


def read_segment(path: Path) -> bytes:
    """Returns no bytes if the log has released the segment."""
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def test_full_store_removes_its_recycled_log_segments(tmp_path: Path) -> None:
    log_settings = [f"raft_log.checkpoint_log_bytes={32 << 20}", "storage.erasure_deadline_seconds=8"]
    with mount_small_disk(tmp_path) as disk, run_region(*SETTINGS, *log_settings) as cluster:
        store = list_stores(cluster)[0]
        move_to_disk(cluster, [store], disk)
        documents, log_directory = cluster.create_database().documents, disk / store / "worker-0" / "log"
        for id in range(160):
            documents.replace_one({"_id": 0}, generate_document(id) | {"_id": 0}, upsert=True)
        spare_segments = wait_for_spare_segments(log_directory)
        # An idle log need not use its spares, but a busy one must, before it has written as much again.
        for id in range(160, 320):
            documents.replace_one({"_id": 0}, generate_document(id) | {"_id": 0}, upsert=True)
            # The store may be a follower that is still writing the latest entries.
            prefixes = [generate_document(recent_id)["data"][:64] for recent_id in range(160, id + 1)]
            if any(prefix in contents for contents in map(read_segment, spare_segments) for prefix in prefixes):
                break
        else:
            pytest.fail(f"the log has written to none of {spare_segments}")
        wait_for_spare_segments(log_directory)
        assert len(list(log_directory.glob("*.log"))) > 4
        with contextlib.suppress(OSError):
            (disk / "ballast").write_bytes(bytes(128 << 20))
        wait_until(lambda: len(list(log_directory.glob("*.log"))) <= 4, "the store has removed its spare segments")
