"""A restore returns the newest copy of the requested database, or fails."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from archives import mark_time, restore_copy, wait_for_archive
from harness import (
    PASSWORD,
    Database,
    assert_promise,
    require_condition,
    run_cluster,
)
from markers import with_trigger
from scenarios.archived_regions import (
    HOME,
    NEAR_REGIONS,
    OTHER_REGION,
    SMALL_CLUSTER,
    UPLOAD_DELAY_S,
    ArchiveDirectory,
    run_region_restore,
)


def undrop_database(database: Database) -> list[object] | None:
    """Returns the `_id` values of the restored `entries`, or None if `undropDatabase` fails."""
    try:
        database.client.admin.command("undropDatabase", database.name)
    except OperationFailure:
        return None
    return database.entries.distinct("_id")


@pytest.mark.slow
@pytest.mark.parametrize("has_outage", [False, True], ids=["no_fault", "outage"])
@with_trigger
def test_undrop_returns_the_database_of_the_latest_drop(tmp_path: Path, is_triggered: bool, has_outage: bool) -> None:
    """`hearthdb restore --drop` replaces the database, and the replacement is dropped before its key is uploaded."""
    archive, backup_path = ArchiveDirectory(tmp_path), tmp_path / "user_a.backup"
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        archive.configure_region(cluster)
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": "in_backup"})
        cluster.run_cli("backup", database.name, "--output", backup_path)
        database.entries.insert_one({"_id": "replaced"})
        wait_for_archive(database, mark_time())
        with archive.run_outage(cluster, has_outage and is_triggered):
            cluster.run_cli("restore", "--input", backup_path, "--drop")
            database.entries.insert_one({"_id": "latest"})
            time.sleep(2 * UPLOAD_DELAY_S if has_outage or not is_triggered else 0)
            cluster.client.drop_database(database)
        restored_ids, expected_ids = undrop_database(database), ["in_backup", "latest"]
        require_condition(is_triggered or restored_ids, "undropDatabase succeeds")
        assert_promise(restored_ids in (None, expected_ids), f"restored {restored_ids}, expected {expected_ids}")


@with_trigger
def test_undrop_does_not_return_a_predecessor_of_an_unarchived_database(tmp_path: Path, is_triggered: bool) -> None:
    """The name's second database lives in a region without an archive."""
    with run_cluster([HOME, OTHER_REGION], NEAR_REGIONS) as cluster:
        archive = ArchiveDirectory(tmp_path)
        for region in [HOME] if is_triggered else [HOME, OTHER_REGION]:
            archive.configure_region(cluster, region)
        for region in (HOME, OTHER_REGION):
            database = cluster.create_named_database(region=region)
            database.entries.insert_one({"_id": region})
            time.sleep(UPLOAD_DELAY_S)
            cluster.client.drop_database(database)
        restored_ids = undrop_database(database)
        require_condition(is_triggered or restored_ids, "undropDatabase succeeds")
        assert_promise(restored_ids in (None, [OTHER_REGION]), f"restored the documents of {restored_ids}")


@with_trigger
def test_erased_database_does_not_return_through_a_concurrent_restore(tmp_path: Path, is_triggered: bool) -> None:
    """`restoreDatabase` starts while `eraseDatabase` runs. In the control, it starts after that has returned."""
    with run_cluster([HOME, OTHER_REGION], SMALL_CLUSTER) as cluster, ThreadPoolExecutor(1) as executor:
        for region in cluster.regions:
            ArchiveDirectory(tmp_path, region).configure_region(cluster, region)
        remote_admin, readable_databases = cluster.connect_client(OTHER_REGION).admin, []
        for delay_ms in range(0, 400, 40):
            database = cluster.create_named_database(f"user_{delay_ms}")
            database.entries.insert_one({"_id": "secret"})
            at_time = mark_time()
            wait_for_archive(database, at_time)
            erasure = executor.submit(remote_admin.command, "eraseDatabase", database.name)
            if is_triggered:
                time.sleep(delay_ms / 1000)
            else:
                erasure.result()
            with contextlib.suppress(OperationFailure):
                cluster.client.admin.command("restoreDatabase", database.name, atTime=at_time)
            if erasure.exception() is None and database.name in cluster.client.list_database_names():
                reply, restored_ids = erasure.result(), restore_copy(database, mark_time()).entries.distinct("_id")
                readable_databases.append((delay_ms, reply["wasDropped"], reply["erasedKeyCount"], restored_ids))
        description = f"(delay_ms, wasDropped, erasedKeyCount, result of a later restore): {readable_databases}"
        assert_promise(not readable_databases, description)


@pytest.mark.slow
@with_trigger
def test_region_restore_omits_a_database_dropped_under_another_url(tmp_path: Path, is_triggered: bool) -> None:
    """The archive changes to a second URL and back. In the control, it is stopped and started again."""
    first, second = ArchiveDirectory(tmp_path, "first"), ArchiveDirectory(tmp_path, "second")
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        first.configure_region(cluster)
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": 1})
        wait_for_archive(database, mark_time() + timedelta(seconds=UPLOAD_DELAY_S))
        if is_triggered:
            second.configure_region(cluster)
        else:
            cluster.client.admin.command("configureRegion", HOME, archive=False)
        cluster.client.drop_database(database)
        time.sleep(UPLOAD_DELAY_S)
        first.configure_region(cluster)
        time.sleep(UPLOAD_DELAY_S)
        _, output = run_region_restore(cluster, first.url, cluster.directory / "archive.key")
        assert_promise(not cluster.client.list_database_names(), f"the dropped database has returned: {output}")


@with_trigger
def test_region_restores_return_the_newest_archived_copy_of_a_moved_database(
    tmp_path: Path, is_triggered: bool
) -> None:
    """The source's archive fails before a move, and then the cluster is lost. The control restores the target first."""
    regions = [HOME, OTHER_REGION]
    archives = {region: ArchiveDirectory(tmp_path, region) for region in regions}
    with run_cluster(regions, NEAR_REGIONS) as source:
        for region, archive in archives.items():
            archive.configure_region(source, region)
        database = source.create_named_database()
        database.entries.insert_one({"_id": "before_move"})
        wait_for_archive(database, mark_time() + timedelta(seconds=UPLOAD_DELAY_S))
        archives[HOME].replace_link(archives[HOME].regular_file)
        source.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        database.entries.insert_one({"_id": "after_move"})
        wait_for_archive(database, mark_time())
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
        source.kill_running_nodes()
    archives[HOME].replace_link(archives[HOME].objects)
    with run_cluster(regions, NEAR_REGIONS) as target:
        order = regions if is_triggered else regions[::-1]
        results = [run_region_restore(target, archives[region].url, key_path, region) for region in order]
        is_silent = all(exit_status == 0 and "warning" not in output for exit_status, output in results)
        restored_ids = target.client.user_a.entries.distinct("_id")
        assert_promise("after_move" in restored_ids or not is_silent, f"restored {restored_ids} after {results}")


@pytest.mark.slow
@with_trigger
def test_region_restores_report_a_database_that_moved_into_a_failing_archive(
    tmp_path: Path, is_triggered: bool
) -> None:
    """The target's archive fails before a move, and the cluster is lost 15 s later. The control has no outage."""
    regions = [HOME, OTHER_REGION]
    archives = {region: ArchiveDirectory(tmp_path, region) for region in regions}
    with run_cluster(regions, NEAR_REGIONS) as source:
        for region, archive in archives.items():
            archive.configure_region(source, region)
        database = source.create_named_database()
        database.entries.insert_one({"_id": "before_move"})
        wait_for_archive(database, mark_time() + timedelta(seconds=UPLOAD_DELAY_S))
        if is_triggered:
            archives[OTHER_REGION].replace_link(archives[OTHER_REGION].regular_file)
        source.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        time.sleep(15)
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
        source.kill_running_nodes()
    archives[OTHER_REGION].replace_link(archives[OTHER_REGION].objects)
    with run_cluster(regions, NEAR_REGIONS) as target:
        results = [run_region_restore(target, archives[region].url, key_path, region) for region in regions]
        is_silent = all(exit_status == 0 and "warning" not in output for exit_status, output in results)
        assert_promise(target.client.list_database_names() or not is_silent, f"no database after {results}")


@pytest.mark.slow
@with_trigger
def test_restored_user_does_not_take_the_name_of_a_database_of_another_region(
    tmp_path: Path, is_triggered: bool
) -> None:
    """An application writes between the restores of two regions. In the control, only the last has `--with-users`."""
    regions, archive = [HOME, OTHER_REGION], ArchiveDirectory(tmp_path)
    with run_cluster(regions, NEAR_REGIONS) as source:
        roles = [{"role": "readWrite", "db": "user_a"}]
        source.client.admin.command("createUser", "app", pwd=PASSWORD, roles=roles, autoCreateRegion=OTHER_REGION)
        for region in regions:
            archive.configure_region(source, region)
        database = source.create_named_database(region=OTHER_REGION)
        database.entries.insert_one({"_id": "archived"})
        wait_for_archive(database, mark_time() + timedelta(seconds=2 * UPLOAD_DELAY_S))
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster(regions, NEAR_REGIONS) as target:
        results = [run_region_restore(target, archive.url, key_path, HOME, *["--with-users"] * is_triggered)]
        with contextlib.suppress(OperationFailure):
            target.connect_client(username="app", password=PASSWORD).user_a.entries.insert_one({"_id": "new"})
        results.append(run_region_restore(target, archive.url, key_path, OTHER_REGION, "--with-users"))
        is_silent = all(exit_status == 0 and "warning" not in output for exit_status, output in results)
        restored_ids = target.client.user_a.entries.distinct("_id")
        assert_promise("archived" in restored_ids or not is_silent, f"the database has {restored_ids} after {results}")


@pytest.mark.slow
@with_trigger
def test_region_restore_to_an_expired_time_is_complete_or_fails(tmp_path: Path, is_triggered: bool) -> None:
    """The retention is 20 s, and `--at` precedes a drop that is 25 s old. In the control, the drop is 5 s old."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], SMALL_CLUSTER) as source:
        archive.configure_region(source, retentionSeconds=20)
        databases = [source.create_named_database(name) for name in ("dropped", "kept")]
        for database in databases:
            database.entries.insert_one({"_id": 1})
        time.sleep(25)
        at_time = mark_time()
        source.client.drop_database("dropped")
        time.sleep(25 if is_triggered else 5)
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--at", at_time.isoformat())
        require_condition(is_triggered or exit_status == 0, f"the restore succeeds: {output}")
        names = target.client.list_database_names()
        is_reported = exit_status != 0 or "warning" in output
        assert_promise(is_reported or names == ["dropped", "kept"], f"restored only {names}: {output}")
