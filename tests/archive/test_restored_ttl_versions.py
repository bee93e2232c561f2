"""A database that is restored from the archive deletes nothing through a TTL that its schema has removed."""

import shutil
import time
from datetime import timedelta
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, mark_time, wait_for_archive
from harness import Database, assert_promise, require_condition, run_cluster, wait_until
from markers import with_trigger
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, run_region_restore
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use

DOCUMENT_COUNT = 100
EXPIRY_DELAY_S = 4


def wait_for_version(database: Database, version: int) -> None:
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == version, f"version {version} is adopted")


def get_ttl_seconds(database: Database) -> object:
    return database.entries.index_information().get("retention", {}).get("expireAfterSeconds")


@with_trigger
def test_restore_keeps_documents_whose_own_ttl_the_schema_has_removed(tmp_path: Path, is_triggered: bool) -> None:
    """Version 2 lengthens a TTL from `createIndexes`, and version 3 removes it. The control omits version 3."""
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as cluster:
        ArchiveDirectory(tmp_path).configure_region(cluster)
        apply_indexes(cluster.client, "journal")
        database = cluster.create_named_database(schema="journal")
        database.entries.create_index("created_at", name="retention", expireAfterSeconds=HOUR_S)
        database.entries.insert_many(build_entry(HOUR_S - EXPIRY_DELAY_S) for _ in range(DOCUMENT_COUNT))
        at_time = mark_time()
        apply_indexes(cluster.client, "journal", build_ttl_index(YEAR_S))
        if is_triggered:
            apply_indexes(cluster.client, "journal")
        time.sleep(EXPIRY_DELAY_S + 1)
        wait_for_version(database, 2 + is_triggered)
        require_condition(database.entries.count_documents({}) == DOCUMENT_COUNT, "the original keeps its documents")

        cluster.client.admin.command("restoreDatabase", database.name, atTime=at_time, replace=True)
        wait_for_version(database, 2 + is_triggered)
        document_count, ttl_seconds = database.entries.count_documents({}), get_ttl_seconds(database)
        assert_promise(document_count == DOCUMENT_COUNT, f"document_count={document_count} ttl_seconds={ttl_seconds}")


def test_restores_keep_an_own_ttl_that_was_created_after_the_schema_removed_it(tmp_path: Path) -> None:
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as cluster:
        archive.configure_region(cluster)
        apply_indexes(cluster.client, "journal", build_ttl_index(YEAR_S))
        database = cluster.create_named_database(schema="journal")
        wait_for_version(database, 1)
        apply_indexes(cluster.client, "journal")
        wait_for_version(database, 2)
        database.entries.create_index("created_at", name="retention", expireAfterSeconds=HOUR_S)

        at_time = mark_time()
        cluster.client.admin.command("restoreDatabase", database.name, atTime=at_time, replace=True)
        wait_for_version(database, 2)
        assert get_ttl_seconds(database) == HOUR_S

        cluster.client.drop_database(database)
        key_path, flags = cluster.directory / "archive.key", ["--at", at_time.isoformat()]
        exit_status, output = run_region_restore(cluster, archive.url, key_path, HOME, *flags)
        assert exit_status == 0, output
        wait_for_version(database, 2)
        assert get_ttl_seconds(database) == HOUR_S


@pytest.mark.slow
@with_trigger
def test_region_restore_removes_an_own_ttl_that_the_schema_has_removed(tmp_path: Path, is_triggered: bool) -> None:
    """Version 2 lengthens a TTL from `createIndexes`, and version 3 removes it. The control adopts version 3."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source:
        archive.configure_region(source)
        apply_indexes(source.client, "journal")
        database, marker = source.create_named_database(schema="journal"), source.create_named_database("marker")
        database.entries.create_index("created_at", name="retention", expireAfterSeconds=HOUR_S)
        apply_indexes(source.client, "journal", build_ttl_index(YEAR_S))
        apply_indexes(source.client, "journal")
        if not is_triggered:
            wait_for_version(database, 3)
        wait_for_archive(marker, mark_time() + timedelta(seconds=2))
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archive.url, key_path)
        require_condition(exit_status == 0, f"the restore succeeds: {output}")
        wait_for_version(target.client.user_a, 1)
        ttl_seconds = get_ttl_seconds(target.client.user_a)
        assert_promise(ttl_seconds is None, f"{ttl_seconds=}")


@pytest.mark.slow
@with_trigger
def test_region_restore_keeps_the_documents_of_an_idle_database(tmp_path: Path, is_triggered: bool) -> None:
    """The target has version 1, with a TTL that version 2 has removed. In the control, the database has adopted 2."""
    archive, expiry_delay_s = ArchiveDirectory(tmp_path), 20
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source:
        archive.configure_region(source)
        apply_indexes(source.client, "journal", build_ttl_index(HOUR_S))
        database, marker = source.create_named_database(schema="journal"), source.create_named_database("marker")
        database.entries.insert_many(build_entry(HOUR_S - expiry_delay_s) for _ in range(DOCUMENT_COUNT))
        expiry_time = time.monotonic() + expiry_delay_s
        apply_indexes(source.client, "journal")
        if not is_triggered:
            wait_for_version(database, 2)
        wait_for_archive(marker, mark_time() + timedelta(seconds=2))
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        apply_indexes(target.client, "journal", build_ttl_index(HOUR_S))
        time.sleep(max(0, expiry_time + 1 - time.monotonic()))
        exit_status, output = run_region_restore(target, archive.url, key_path)
        if exit_status != 0:
            require_condition("--accept-ttl" in output, f"the TTL is the cause of the failure: {output}")
            return
        wait_for_version(target.client.user_a, 1)
        document_count = target.client.user_a.entries.count_documents({})
        assert_promise(document_count == DOCUMENT_COUNT, f"document_count={document_count} after {output}")
