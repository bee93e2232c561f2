"""Region restores from complete archives succeed, and keep the schemas, although databases have moved."""

import os
import shutil
import time
from datetime import UTC, datetime, timedelta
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
UNIX_EPOCH = datetime.fromtimestamp(0, UTC)
pytestmark = pytest.mark.slow


def configure_archives(cluster: Cluster, parent: Path) -> dict[str, ArchiveDirectory]:
    archives = {region: ArchiveDirectory(parent, region) for region in REGIONS}
    for region, archive in archives.items():
        archive.configure_region(cluster, region)
    return archives


def parse_object_time_ms(path: Path) -> int:
    """Returns the Unix time of the commit time in the name of a stream's end or base image."""
    seconds, low_bits = divmod(int(path.suffix.split("-")[1], 16), 1 << 32)
    return seconds * 1000 + (low_bits >> 22)


def copy_master_key(cluster: Cluster, directory: Path) -> Path:
    return Path(shutil.copy(cluster.directory / "archive.key", directory))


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


def test_region_restores_have_a_database_once_at_each_time_of_its_move(tmp_path: Path) -> None:
    """The times include the pause between the end at the source and the start at the target."""
    with run_cluster(REGIONS, NEAR_REGIONS) as source:
        archives = configure_archives(source, tmp_path)
        database = source.create_named_database()
        database.entries.insert_one({"_id": "before"})
        source.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        wait_for_archive(database, mark_time() + timedelta(seconds=UPLOAD_DELAY_S))
        key_path = copy_master_key(source, tmp_path)
    [end], [base] = (
        list_objects(archives[HOME].objects, "*.end-*"),
        list_objects(archives[OTHER_REGION].objects, "*.base-*"),
    )
    end_ms, start_ms = parse_object_time_ms(end), parse_object_time_ms(base)
    require_condition(end_ms < start_ms, f"the move has a pause: {end_ms=} {start_ms=}")
    with run_cluster(REGIONS, NEAR_REGIONS) as target:
        for time_ms in (end_ms - 1, end_ms, start_ms - 1, start_ms):
            flags = ["--at", (UNIX_EPOCH + timedelta(milliseconds=time_ms)).isoformat()]
            for region in REGIONS * 2:
                exit_status, output = run_region_restore(target, archives[region].url, key_path, region, *flags)
                assert_promise(exit_status == 0, f"{time_ms=} {end_ms=} {start_ms=} {region=}: {output}")
            assert target.client.user_a.entries.distinct("_id") == ["before"]
            home = target.client.admin.command("describeDatabase", "user_a")["region"]
            assert home == (HOME if time_ms < start_ms else OTHER_REGION)
            target.client.drop_database("user_a")


def test_restore_to_a_time_before_a_move_to_a_region_without_an_archive(tmp_path: Path) -> None:
    with run_cluster(REGIONS, NEAR_REGIONS) as cluster:
        archive = ArchiveDirectory(tmp_path)
        archive.configure_region(cluster)
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": "before"})
        wait_for_archive(database, mark_time() + timedelta(seconds=UPLOAD_DELAY_S))
        at_time = mark_time()
        cluster.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        time.sleep(UPLOAD_DELAY_S)
        assert restore_copy(database, at_time).entries.distinct("_id") == ["before"]
        cluster.client.drop_database(database)
        location = (cluster, archive.url, cluster.directory / "archive.key", HOME)
        exit_status, output = run_region_restore(*location)
        assert exit_status == 1 and "--omit-departed" in output, output
        exit_status, output = run_region_restore(*location, "--omit-departed")
        assert exit_status == 0 and database.name not in cluster.client.list_database_names(), output


@pytest.mark.parametrize("source_archive", ["present", "absent", "previous_release"])
@with_trigger
def test_region_restore_keeps_the_schema_of_a_moved_database(
    tmp_path: Path, is_triggered: bool, source_archive: str
) -> None:
    """The drop precedes the target's next upload. In the control, it follows that upload."""
    is_previous = source_archive == "previous_release"
    with run_cluster(
        REGIONS, NEAR_REGIONS, binary=os.environ["HEARTHDB_0_4_0"] if is_previous else BINARY_PATH
    ) as source:
        archives = configure_archives(source, tmp_path)
        if source_archive == "absent":
            source.client.admin.command("configureRegion", HOME, archive=False)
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
        flags += ["--other-archive", f"{HOME}={archives[HOME].url}"] if is_previous else []
        exit_status, output = run_region_restore(target, url, key_path, OTHER_REGION, *flags)
        require_condition(exit_status == 0, f"the restore succeeds: {output}")
        schema = describe_after_use(target.client.user_a)["schema"]
        assert_promise(schema == "journal", f"schema={schema} after {output}")


@pytest.mark.parametrize("cause", ["previous_release", "expiry"])
@with_trigger
def test_region_restore_omits_a_moved_and_dropped_database(tmp_path: Path, is_triggered: bool, cause: str) -> None:
    """Each region has its own URL. Either 0.4.0 has written the archives, or the drop has expired from the target's.

    In the control, the database is not dropped. An archive of 0.4.0 does not list the others, so an option must.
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
        flags = ["--with-users"]
        if is_triggered and cause == "previous_release":
            exit_status, output = run_region_restore(target, archives[HOME].url, key_path, HOME)
            assert exit_status == 1 and "--other-archive" in output, output
            flags += ["--other-archive", f"{OTHER_REGION}={archives[OTHER_REGION].url}"]
        elif is_triggered:
            # An expired drop leaves the same objects as a move to a region without an archive.
            exit_status, output = run_region_restore(target, archives[HOME].url, key_path, HOME)
            assert exit_status == 1 and "--omit-departed" in output, output
            flags += ["--omit-departed"]
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path, HOME, *flags)
        region = target.client.admin.command("usersInfo", "app")["users"][0].get("autoCreateRegion")
        assert_promise((exit_status, region) == (0, HOME), f"{exit_status=} autoCreateRegion={region}: {output}")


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
