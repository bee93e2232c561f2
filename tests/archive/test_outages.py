"""The outage of an archive leaves no gap, and delays no other region."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from archives import BUCKET, list_shard_states, mark_time, restore_copy, run_s3_server, wait_for_archive
from harness import (
    REGIONS,
    assert_promise,
    poll_until,
    require_condition,
    run_cluster,
    wait_until,
)
from markers import with_trigger
from outcomes import capture_status
from scenarios.archived_regions import HOME, NEAR_REGIONS, OTHER_REGION, UPLOAD_DELAY_S, ArchiveDirectory


@pytest.mark.slow
@with_trigger
def test_restore_the_times_after_a_move_during_an_outage(tmp_path: Path, is_triggered: bool) -> None:
    """The database arrives just after the target's archive has failed. In the control, the failure is already known."""
    with run_cluster([HOME, OTHER_REGION], NEAR_REGIONS) as cluster:
        archives = {region: ArchiveDirectory(tmp_path, region) for region in cluster.regions}
        for region, archive in archives.items():
            archive.configure_region(cluster, region)
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": "before_move"})
        wait_for_archive(database, mark_time())
        with archives[OTHER_REGION].run_outage(cluster):
            time.sleep(0 if is_triggered else 2 * UPLOAD_DELAY_S)
            cluster.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
            database.entries.insert_one({"_id": "after_move"})
            time.sleep(15)
            at_time = mark_time()
            require_condition(list_shard_states(cluster.client) == {"healthy", "failing"}, "the state is `failing`")
            database.entries.delete_many({})
        wait_for_archive(database, mark_time())
        try:
            outcome: object = restore_copy(database, at_time).entries.distinct("_id")
        except OperationFailure as error:
            outcome = (error.code, (error.details or {})["errmsg"])
        assert_promise(outcome == ["after_move", "before_move"], f"the restore to 15 s after the move gave {outcome}")


@pytest.mark.slow
@with_trigger
def test_uploads_continue_while_the_archive_of_another_region_hangs(tmp_path: Path, is_triggered: bool) -> None:
    """`hearthdb backup` describes 300 databases while the other region's S3 server is paused. The control omits it."""
    with (
        run_s3_server() as server,
        run_cluster([HOME, OTHER_REGION], NEAR_REGIONS, server.build_environment()) as cluster,
    ):
        admin = cluster.client.admin
        ArchiveDirectory(tmp_path).configure_region(cluster)
        admin.command("configureRegion", OTHER_REGION, archive={"url": f"s3://{BUCKET}"})
        admin.command("createDatabases", [f"user_{index}" for index in range(300)], region=HOME)
        time.sleep(UPLOAD_DELAY_S)
        with server.pause_server():
            if is_triggered:
                cluster.run_cli("backup", "--region", HOME, "--output", tmp_path / "region.backup")
            time.sleep(15)
            archives = admin.command("describeArchives")["archives"]
        shards = next(archive["shards"] for archive in archives if archive["region"] == HOME)
        statuses = [(shard["state"], shard["lagSeconds"]) for shard in shards]
        assert_promise(all(lag_s < 10 for _, lag_s in statuses), f"the states and lags in {HOME} are {statuses}")


@pytest.mark.slow
def test_uploads_continue_while_the_directory_of_another_region_hangs(tmp_path: Path) -> None:
    """The other region's manifest is a FIFO, so each read of it blocks as on a hanging NFS mount."""
    with run_cluster([HOME, OTHER_REGION], NEAR_REGIONS) as cluster:
        archives = {region: ArchiveDirectory(tmp_path, region) for region in cluster.regions}
        for region, archive in archives.items():
            archive.configure_region(cluster, region)
        database, admin = cluster.create_named_database(), cluster.client.admin
        wait_for_archive(database, mark_time())
        manifest_path = archives[OTHER_REGION].objects / OTHER_REGION / "manifest"
        os.mkfifo(tmp_path / "fifo")
        (tmp_path / "fifo").replace(manifest_path)
        with ThreadPoolExecutor(50) as executor:
            replies = list(executor.map(lambda _: admin.command("describeDatabase", database.name), range(100)))
        require_condition(all("archiveError" in reply for reply in replies), "the descriptions wait for the archive")
        home_paths = set(archives[HOME].objects.rglob("*.key"))
        admin.command("createDatabases", [f"new_{index}" for index in range(50)], region=HOME)
        wait_until(lambda: len(set(archives[HOME].objects.rglob("*.key")) - home_paths) == 50, "all keys are uploaded")


@pytest.mark.slow
def test_commands_stop_waiting_for_the_hanging_archive_of_another_region(tmp_path: Path) -> None:
    """Once a request to the paused S3 server has timed out, the restore times come from the region's own archive."""
    with (
        run_s3_server() as server,
        run_cluster([HOME, OTHER_REGION], NEAR_REGIONS, server.build_environment()) as cluster,
    ):
        admin = cluster.client.admin
        ArchiveDirectory(tmp_path).configure_region(cluster)
        admin.command("configureRegion", OTHER_REGION, archive={"url": f"s3://{BUCKET}"})
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": 1})
        at_time = mark_time()
        wait_for_archive(database, at_time)
        with server.pause_server():
            has_times = poll_until(lambda: "latestRestoreTime" in admin.command("describeDatabase", database.name), 90)
            assert_promise(has_times, "describeDatabase still waits for the other region's archive")
            assert restore_copy(database, at_time).entries.distinct("_id") == [1]
        wait_until(lambda: list_shard_states(cluster.client) == {"healthy"}, "the uploads resume")
        wait_until(
            lambda: capture_status(admin.command, "eraseDatabase", database.name) == "ok", "the erasure succeeds"
        )


@pytest.mark.slow
def test_restore_outlasts_the_timeouts_at_the_archives_of_other_regions(tmp_path: Path) -> None:
    """No store of the database's region has sent a request to the paused S3 server, which has two regions' archives."""
    with run_s3_server() as server, run_cluster(REGIONS, NEAR_REGIONS, server.build_environment()) as cluster:
        ArchiveDirectory(tmp_path).configure_region(cluster)
        for region in set(REGIONS) - {HOME}:
            cluster.client.admin.command("configureRegion", region, archive={"url": f"s3://{BUCKET}"})
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": 1})
        at_time = mark_time()
        wait_for_archive(database, at_time)
        with server.pause_server():
            assert restore_copy(database, at_time).entries.distinct("_id") == [1]
