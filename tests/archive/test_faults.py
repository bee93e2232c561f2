"""The archive under failovers, restarts and outages, and its retention."""

import os
import time
from datetime import timedelta
from pathlib import Path

from archives import (
    FAST_UPLOADS,
    list_objects,
    list_shard_states,
    mark_time,
    read_state,
    restore_copy,
    wait_for_archive,
)
from control import expect_error
from harness import Cluster, Database, run_cluster, run_hearthdb, wait_until

REGION = "us-east"


def find_leader(database: Database) -> str:
    shard_id = database.client.admin.command("describeDatabase", database.name)["shard"]
    shards = database.client.admin.command("describeRegion", REGION)["shards"]
    return next(str(shard["leader"]) for shard in shards if shard["id"] == shard_id)


def replace_link(link: Path, target: Path) -> None:
    link.with_suffix(".new").symlink_to(target)
    link.with_suffix(".new").replace(link)


def start_archive(cluster: Cluster, directory: Path, **options: int) -> None:
    archive = {"url": f"file://{directory}", **options}
    cluster.connect_client().admin.command("configureRegion", REGION, archive=archive)


def test_keep_unuploaded_commits_across_failovers_and_restarts(tmp_path: Path) -> None:
    with run_cluster([REGION], ["--set", "archive.upload_interval_ms=600000"]) as cluster:
        database = cluster.create_database()
        database.entries.insert_one({"_id": 0})
        unarchived_time = mark_time()
        start_archive(cluster, tmp_path)
        database.entries.insert_one({"_id": 1})
        first_time, leader = mark_time(), find_leader(database)
        cluster.kill_nodes(leader)
        database.entries.insert_one({"_id": 2})
        cluster.restart_node(leader)
        cluster.wait_for_replicas(REGION)
        database.entries.insert_one({"_id": 3})
        second_time = mark_time()
        cluster.stop_nodes()
        cluster.start_nodes()
        database = cluster.connect_client()[database.name]
        assert restore_copy(database, first_time).entries.distinct("_id") == [0, 1]
        assert restore_copy(database, second_time).entries.distinct("_id") == [0, 1, 2, 3]
        with expect_error(246, "earliestRestoreTime is"):
            restore_copy(database, unarchived_time)


def test_bridge_a_short_outage_and_reject_the_gap_of_a_long_one(tmp_path: Path) -> None:
    link, directory, obstacle = tmp_path / "link", tmp_path / "objects", tmp_path / "file"
    directory.mkdir()
    obstacle.touch()
    replace_link(link, directory)
    with run_cluster([REGION], [*FAST_UPLOADS, "--set", "archive.max_spool_bytes=1000000"]) as cluster:
        start_archive(cluster, link)
        database = cluster.create_database()
        wait_for_archive(database, mark_time())

        replace_link(link, obstacle)
        database.entries.insert_one({"_id": 1})
        outage_time = mark_time()
        wait_until(lambda: list_shard_states(database.client) == {"failing"}, "the uploads fail")
        status = run_hearthdb("status", "--check", "--dir", cluster.directory, check=False)
        assert status.returncode == 1
        assert "failing" in status.stdout
        assert "archiveError" in database.client.admin.command("describeDatabase", database.name)
        wait_until(lambda: cluster.sum_metric("hearthdb_archive_lag_seconds", "store") > 3, "the lag grows")
        replace_link(link, directory)
        wait_for_archive(database, outage_time)

        replace_link(link, obstacle)
        database.entries.insert_one({"_id": 2, "data": os.urandom(2_000_000)})
        wait_until(lambda: "gap" in list_shard_states(database.client), "the spool overflows")
        database.entries.insert_one({"_id": 3})
        gap_time = mark_time()
        replace_link(link, directory)
        wait_until(lambda: list_shard_states(database.client) == {"healthy"}, "the archive recovers")
        database.entries.insert_one({"_id": 4})
        recovered_time = mark_time()
        wait_for_archive(database, recovered_time)
        assert cluster.sum_metric("hearthdb_archive_gaps_total", "store") == 1
        assert restore_copy(database, outage_time).entries.distinct("_id") == [1]
        assert restore_copy(database, recovered_time).entries.distinct("_id") == [1, 2, 3, 4]
        with expect_error(246, "in a gap"):
            restore_copy(database, gap_time)


def test_start_a_new_log_after_the_loss_of_its_objects(tmp_path: Path) -> None:
    with run_cluster([REGION], ["--set", "archive.upload_interval_ms=50"]) as cluster:
        start_archive(cluster, tmp_path)
        database = cluster.create_database()
        database.entries.insert_one({})
        wait_for_archive(database, mark_time())
        for path in list_objects(tmp_path, "0/*"):
            path.unlink()

        def write_and_check_gap() -> bool:
            database.entries.insert_one({})
            return cluster.sum_metric("hearthdb_archive_gaps_total", "store") > 0

        wait_until(write_and_check_gap, "a shard has noticed the loss", interval_s=0.05)
        wait_for_archive(database, mark_time())
        assert read_state(restore_copy(database, mark_time())) == read_state(database)


def test_restore_many_batches_of_changes(tmp_path: Path) -> None:
    # Without uploads, no base image has the changes.
    with run_cluster([REGION], ["--set", "archive.upload_interval_ms=600000"]) as cluster:
        database = cluster.create_database()
        database.entries.create_index("round")
        database.entries.insert_many({"_id": index, "round": 0} for index in range(3000))
        start_archive(cluster, tmp_path)
        for number in range(1, 5):
            database.entries.update_many({}, {"$set": {"round": number, "data": os.urandom(4000)}})
            database.entries.delete_many({"_id": {"$mod": [10, number]}})
            database.entries.insert_one({"_id": number - 1 + 10_000, "round": number})
        at_time, state = mark_time(), read_state(database)
        database.entries.delete_many({})
        copy = restore_copy(database, at_time)
        assert read_state(copy) == state
        assert copy.entries.count_documents({"round": {"$gte": 0}}, hint="round_1") == len(state["entries"][2])


def test_restore_files_beside_a_dead_store_and_across_restarts(tmp_path: Path) -> None:
    with run_cluster([REGION], FAST_UPLOADS) as cluster:
        database = cluster.create_database()
        database.entries.insert_many({"_id": index, "data": os.urandom(1000)} for index in range(14_000))
        start_archive(cluster, tmp_path)
        at_time, state = mark_time(), read_state(database)
        first_store, second_store, _ = (node.name for node in cluster.list_nodes("store"))
        cluster.kill_nodes(first_store)
        copy = restore_copy(database, at_time)
        cluster.restart_node(first_store)
        assert cluster.sum_metric("hearthdb_store_replicated_segments_total", "store") == 3
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(second_store)
        assert read_state(restore_copy(copy, mark_time())) == state
        cluster.stop_nodes()
        cluster.start_nodes()
        assert read_state(cluster.connect_client()[copy.name]) == state
        assert cluster.sum_metric("hearthdb_store_damaged_replicas_total", "store") == 0


def test_reject_the_times_while_the_archive_was_stopped(tmp_path: Path) -> None:
    with run_cluster([REGION], FAST_UPLOADS) as cluster:
        kept, dropped = cluster.create_database(), cluster.create_database()
        start_archive(cluster, tmp_path)
        first_time = mark_time()
        wait_for_archive(kept, first_time)
        wait_for_archive(dropped, first_time)
        run_hearthdb("configure-region", REGION, "--no-archive", "--dir", cluster.directory)
        with expect_error(20, "no region has an archive"):
            restore_copy(kept, first_time)
        kept.entries.insert_one({"_id": 1})
        dropped.command("dropDatabase")
        stopped_time = mark_time()
        run_hearthdb("configure-region", REGION, "--archive", f"file://{tmp_path}", "--dir", cluster.directory)
        with expect_error(246, "in a gap"):
            restore_copy(kept, stopped_time)
        assert restore_copy(kept, mark_time()).entries.distinct("_id") == [1]
        options = ["--key-file", cluster.directory / "archive.key", "--region", REGION, "--dir", cluster.directory]
        result = run_hearthdb("restore", "--archive", f"file://{tmp_path}", *options, check=False)
        assert f'database "{dropped.name}": its archive ends at a gap' in result.stderr


def test_delete_expired_objects_and_keep_idle_databases(tmp_path: Path) -> None:
    with run_cluster([REGION], ["--set", "archive.upload_interval_ms=50"]) as cluster:
        start_archive(cluster, tmp_path, retentionSeconds=3)
        idle, busy, dropped = (cluster.create_database() for _ in range(3))
        for database in (idle, dropped):
            database.entries.insert_one({"_id": 1})
        first_time = mark_time()
        wait_for_archive(dropped, first_time)
        wait_for_archive(idle, first_time)
        # On a slow machine, `idle` may already have its second base image, which must stay.
        first_bases = {path.parent: path for path in reversed(list_objects(tmp_path, "*.base-*"))}
        first_paths = [*list_objects(tmp_path, "0/*"), *first_bases.values()]
        dropped.command("dropDatabase")

        def write_and_check_expiry() -> bool:
            busy.entries.insert_one({})
            return not any(path.exists() for path in first_paths) and len(list_objects(tmp_path, "*.key")) == 2

        wait_until(write_and_check_expiry, "the first objects have expired", interval_s=0.02)
        recent_time, state = mark_time(), read_state(busy)
        time.sleep(0.5)
        busy.entries.delete_many({})
        assert read_state(restore_copy(busy, recent_time)) == state
        assert restore_copy(idle, mark_time() - timedelta(seconds=1)).entries.distinct("_id") == [1]
        with expect_error(246, "earliestRestoreTime is"):
            restore_copy(idle, first_time)
        with expect_error(26):
            idle.client.admin.command("undropDatabase", dropped.name)
