"""Region restores from complete archives succeed, and keep the schemas, although databases have moved."""

import os
import shutil
import time
from datetime import timedelta
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, mark_time, restore_copy, wait_for_archive
from harness import BINARY_PATH, PASSWORD, Cluster, assert_promise, require_condition, run_cluster, wait_until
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
from scenarios.schema_versions import HOUR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use

REGIONS = [HOME, OTHER_REGION]
pytestmark = pytest.mark.slow


def configure_archives(cluster: Cluster, parent: Path) -> dict[str, ArchiveDirectory]:
    archives = {region: ArchiveDirectory(parent, region) for region in REGIONS}
    for region, archive in archives.items():
        archive.configure_region(cluster, region)
    return archives


def copy_master_key(cluster: Cluster, directory: Path) -> Path:
    return Path(shutil.copy(cluster.directory / "archive.key", directory))


@pytest.mark.known_issue("A region restore to a time shortly before a move omits the database")
@with_trigger
def test_region_restore_to_a_time_before_a_move(tmp_path: Path, is_triggered: bool) -> None:
    """The move is requested after `--at`. In the control, the database has a commit between the two."""
    with run_cluster(REGIONS, NEAR_REGIONS) as source:
        archives = configure_archives(source, tmp_path)
        databases = [source.create_named_database(f"user_{index}") for index in range(3)]
        for database in databases:
            database.entries.insert_one({"_id": "before"})
        wait_for_archive(databases[0], mark_time() + timedelta(seconds=UPLOAD_DELAY_S))
        at_time = mark_time()
        for database in databases:
            if not is_triggered:
                database.entries.insert_one({"_id": "after"})
            source.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        time.sleep(UPLOAD_DELAY_S)
        copied_ids = restore_copy(databases[0], at_time).entries.distinct("_id")
        require_condition(copied_ids == ["before"], "restoreDatabase restores at_time")
        key_path = copy_master_key(source, tmp_path)
    with run_cluster(REGIONS, NEAR_REGIONS) as target:
        flags = ["--at", at_time.isoformat()]
        results = [run_region_restore(target, archives[region].url, key_path, region, *flags) for region in REGIONS * 2]
        names = target.client.list_database_names()
        assert_promise(len(names) == len(databases), f"restored {names}; the repeated commands returned {results[2:]}")


@pytest.mark.known_issue("A region restore loses the schema of a database that was dropped just after its move")
@with_trigger
def test_region_restore_keeps_the_schema_of_a_moved_database(tmp_path: Path, is_triggered: bool) -> None:
    """The drop precedes the target's next upload. In the control, it follows that upload."""
    with run_cluster(REGIONS, NEAR_REGIONS) as source:
        archives = configure_archives(source, tmp_path)
        apply_indexes(source.client, "journal", build_ttl_index(HOUR_S))
        database = source.create_named_database(schema="journal")
        database.entries.insert_one(build_entry(0))
        time.sleep(UPLOAD_DELAY_S)
        source.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        database.entries.insert_one(build_entry(0))
        at_time = mark_time()
        time.sleep(0 if is_triggered else UPLOAD_DELAY_S)
        source.client.drop_database(database)
        time.sleep(UPLOAD_DELAY_S)
        key_path = copy_master_key(source, tmp_path)
    with run_cluster(REGIONS, NEAR_REGIONS) as target:
        url, flags = archives[OTHER_REGION].url, ["--at", at_time.isoformat()]
        exit_status, output = run_region_restore(target, url, key_path, OTHER_REGION, *flags)
        require_condition(exit_status == 0, f"the restore succeeds: {output}")
        schema = describe_after_use(target.client.user_a)["schema"]
        assert_promise(schema == "journal", f"schema={schema} after {output}")


@pytest.mark.known_issue("A region restore fails for a database that was dropped after its move")
@pytest.mark.parametrize("cause", ["previous_release", "expiry"])
@with_trigger
def test_region_restore_omits_a_moved_and_dropped_database(tmp_path: Path, is_triggered: bool, cause: str) -> None:
    """Each region has its own URL. Either 0.4.0 has written the archives, or the drop has expired from the target's.

    In the control, the database is not dropped.
    """
    binary = os.environ["HEARTHDB_0_4_0"] if cause == "previous_release" else BINARY_PATH
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS], binary=binary) as source:
        archives = configure_archives(source, tmp_path)
        if cause == "expiry":
            archives[OTHER_REGION].configure_region(source, OTHER_REGION, retentionSeconds=6)
        roles = [{"role": "readWrite", "db": "user_*"}]
        source.client.admin.command("createUser", "app", pwd=PASSWORD, roles=roles, autoCreateRegion=HOME)
        database = source.create_named_database()
        database.entries.insert_one({"_id": 1})
        source.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        wait_for_archive(database, mark_time() + timedelta(seconds=1))
        if is_triggered:
            source.client.drop_database(database)
        time.sleep(2)
        if is_triggered and cause == "expiry":
            wait_until(lambda: not list_objects(archives[OTHER_REGION].objects, "*.key"), "the database has expired")
        key_path = copy_master_key(source, tmp_path)
    with run_cluster(REGIONS, NEAR_REGIONS) as target:
        exit_status, output = run_region_restore(target, archives[OTHER_REGION].url, key_path, OTHER_REGION)
        require_condition(exit_status == 0, f"the restore of {OTHER_REGION} succeeds: {output}")
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path, HOME, "--with-users")
        region = target.client.admin.command("usersInfo", "app")["users"][0].get("autoCreateRegion")
        assert_promise((exit_status, region) == (0, HOME), f"{exit_status=} autoCreateRegion={region}: {output}")


@pytest.mark.known_issue("A dropped database returns after the archive's objects have got another URL")
@with_trigger
def test_dropped_database_expires_after_a_change_of_the_url(tmp_path: Path, is_triggered: bool) -> None:
    """The new URL names the same objects, as after a change of the mount point. The control keeps the URL."""
    archive, retention_s = ArchiveDirectory(tmp_path), 6
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as cluster:
        archive.configure_region(cluster, retentionSeconds=retention_s)
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": 1})
        wait_for_archive(database, mark_time() + timedelta(seconds=1))
        url = f"file://{archive.objects}" if is_triggered else archive.url
        cluster.client.admin.command("configureRegion", HOME, archive={"url": url, "retentionSeconds": retention_s})
        wait_for_archive(database, mark_time() + timedelta(seconds=1))
        cluster.client.drop_database(database)
        time.sleep(4 * retention_s)
        exit_status, output = run_region_restore(cluster, url, cluster.directory / "archive.key")
        names = cluster.client.list_database_names()
        assert_promise(not names, f"the dropped database has returned, with {exit_status=}: {output}")
