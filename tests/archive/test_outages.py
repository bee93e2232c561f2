"""The outage of an archive leaves no gap, and delays no other region."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from archives import BUCKET, list_objects, list_shard_states, mark_time, restore_copy, run_s3_server, wait_for_archive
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
from scenarios.archived_regions import (
    HOME,
    NEAR_REGIONS,
    OTHER_REGION,
    SMALL_CLUSTER,
    UPLOAD_DELAY_S,
    ArchiveDirectory,
    flush_archives,
)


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
@pytest.mark.known_issue("A failover during an archive's outage loses the first copies of the arrived databases")
@with_trigger
def test_restore_the_times_after_a_move_and_a_failover_during_an_outage(tmp_path: Path, is_triggered: bool) -> None:
    """The target's stores restart one at a time, 15 s after the move. In the control, the move precedes the outage."""
    with run_cluster([HOME, OTHER_REGION], NEAR_REGIONS) as cluster:
        archives = {region: ArchiveDirectory(tmp_path, region) for region in cluster.regions}
        for region, archive in archives.items():
            archive.configure_region(cluster, region)
        database, admin = cluster.create_named_database(), cluster.client.admin
        if not is_triggered:
            admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        wait_for_archive(database, mark_time())
        with archives[OTHER_REGION].run_outage(cluster, allows_gap=True):
            admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
            database.entries.insert_one({"_id": 1})
            time.sleep(15)
            for store in cluster.list_nodes("store", OTHER_REGION):
                cluster.restart_node(store.name)
                cluster.wait_for_replicas(OTHER_REGION)
            at_time = mark_time()
            database.entries.delete_many({})
        wait_for_archive(database, mark_time())
        try:
            outcome: object = restore_copy(database, at_time).entries.distinct("_id")
        except OperationFailure as error:
            outcome = (error.code, (error.details or {})["errmsg"])
        assert_promise(outcome == [1], f"the restore gave {outcome}")


@pytest.mark.slow
@with_trigger
def test_failover_during_an_outage_reports_the_gap_of_an_arrival(tmp_path: Path, is_triggered: bool) -> None:
    """A database arrives during an outage, and its leader restarts. In the control, the leader keeps its snapshot."""
    with run_cluster([HOME, OTHER_REGION], NEAR_REGIONS) as cluster:
        archive = ArchiveDirectory(tmp_path, OTHER_REGION)
        archive.configure_region(cluster, OTHER_REGION)
        database = cluster.create_named_database()
        flush_archives(cluster)
        with archive.run_outage(cluster, allows_gap=True):
            cluster.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
            for store in cluster.list_nodes("store", OTHER_REGION) if is_triggered else []:
                cluster.restart_node(store.name)
                cluster.wait_for_replicas(OTHER_REGION)
            has_gap = poll_until(lambda: "gap" in list_shard_states(cluster.client), 30 if is_triggered else 8)
            assert_promise(has_gap == is_triggered, f"the states are {list_shard_states(cluster.client)}")


@with_trigger
def test_restore_selects_the_latest_home_or_fails(tmp_path: Path, is_triggered: bool) -> None:
    """The database has moved and was dropped. The archive of its last region fails, except in the control."""
    with run_cluster([HOME, OTHER_REGION], NEAR_REGIONS) as cluster:
        archives = {region: ArchiveDirectory(tmp_path, region) for region in cluster.regions}
        for region, archive in archives.items():
            archive.configure_region(cluster, region)
        database, admin = cluster.create_named_database(), cluster.client.admin
        at_time = mark_time()
        admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        cluster.client.drop_database(database.name)
        flush_archives(cluster)
        if is_triggered:
            archives[OTHER_REGION].replace_link(archives[OTHER_REGION].regular_file)
        try:
            outcome: object = admin.command("restoreDatabase", database.name, atTime=at_time)["region"]
        except OperationFailure as error:
            outcome = error.code
        assert_promise(outcome == (6 if is_triggered else OTHER_REGION), f"the restore gave {outcome}")
        if is_triggered:
            assert admin.command("restoreDatabase", database.name, atTime=at_time, region=HOME)["region"] == HOME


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
@pytest.mark.parametrize("shard_count", [6, 120])
def test_new_archive_replaces_a_hanging_directory(tmp_path: Path, shard_count: int) -> None:
    """Images and users wait for a manifest that is a FIFO. The uploads of 120 shards exceed the threads."""
    with run_cluster([HOME, OTHER_REGION], [*NEAR_REGIONS, "--store-threads", 1]) as cluster:
        cluster.cleanup.callback(cluster.kill_running_nodes)
        hanging_archive, new_archive = (ArchiveDirectory(tmp_path, name) for name in ("hanging", "new"))
        admin, names = cluster.client.admin, [f"user_{index}" for index in range(2 * shard_count)]
        cluster.run_cli("configure-region", HOME, "--min-shards", shard_count)
        hanging_archive.configure_region(cluster)
        wait_until(lambda: len(list_objects(hanging_archive.objects, "head")) >= shard_count, "every shard uploads")
        admin.command("createDatabases", names, region=OTHER_REGION)
        os.mkfifo(tmp_path / "fifo")
        (tmp_path / "fifo").replace(hanging_archive.objects / HOME / "manifest")
        cluster.create_user("ada", "read", "user_0")
        for name in names:
            admin.command("moveDatabase", name, toRegion=HOME)
        time.sleep(UPLOAD_DELAY_S)
        new_archive.configure_region(cluster)

        def has_all_copies() -> bool:
            image_count = len(list_objects(new_archive.objects, "*.base-*"))
            return image_count == len(names) and bool(list_objects(new_archive.objects, "catalog"))

        assert_promise(poll_until(has_all_copies, 90), "the new archive lacks databases or the users")


@pytest.mark.slow
@with_trigger
def test_restores_continue_after_erasures_in_a_hanging_former_directory(tmp_path: Path, is_triggered: bool) -> None:
    """The former archive's manifest is a FIFO, for which more erasures wait than the stores have threads."""
    with run_cluster([HOME], [*SMALL_CLUSTER, "--store-threads", 1]) as cluster:
        cluster.cleanup.callback(cluster.kill_running_nodes)
        former_archive, archive = (ArchiveDirectory(tmp_path, name) for name in ("former", "current"))
        former_archive.configure_region(cluster)
        archive.configure_region(cluster)
        database, admin = cluster.create_named_database(), cluster.connect_client(maxPoolSize=200).admin
        database.entries.insert_one({"_id": 1})
        at_time = mark_time()
        wait_for_archive(database, at_time)
        if is_triggered:
            os.mkfifo(tmp_path / "fifo")
            (tmp_path / "fifo").replace(former_archive.objects / HOME / "manifest")
        with ThreadPoolExecutor(200) as executor:
            list(executor.map(lambda index: capture_status(admin.command, "eraseDatabase", f"a_{index}"), range(200)))
        status = capture_status(restore_copy, database, at_time)
        assert_promise(status == "ok", f"the restore gave {status}")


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
