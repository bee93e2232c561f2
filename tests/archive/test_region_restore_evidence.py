"""A region restore does not succeed without documents or databases because of unrelated objects in an archive."""

import shutil
import time
from datetime import timedelta
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, mark_time, wait_for_archive
from harness import assert_promise, require_condition, run_cluster, wait_until
from markers import with_trigger
from scenarios.archived_regions import (
    HOME,
    NEAR_REGIONS,
    OTHER_REGION,
    SMALL_CLUSTER,
    ArchiveDirectory,
    run_region_restore,
)
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use

DOCUMENT_COUNT = 100
EXPIRY_DELAY_S = 15
THIRD_REGION = "ap-south"
pytestmark = pytest.mark.slow


@pytest.mark.parametrize("ttl_origin", ["command", "schema"])
@with_trigger
def test_region_restore_keeps_documents_after_the_target_has_uploaded(
    tmp_path: Path, is_triggered: bool, ttl_origin: str
) -> None:
    """The source's last schema version has removed a TTL of an idle database. The control's target has no archive.

    With a TTL from `createIndexes`, a first restore creates the schema. Otherwise the target has version 1.
    """
    archive, is_own_ttl = ArchiveDirectory(tmp_path), ttl_origin == "command"
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source:
        archive.configure_region(source)
        apply_indexes(source.client, "journal", *([] if is_own_ttl else [build_ttl_index(HOUR_S)]))
        database, marker = source.create_named_database(schema="journal"), source.create_named_database("marker")
        if is_own_ttl:
            database.entries.create_index("created_at", name="retention", expireAfterSeconds=HOUR_S)
        expiry_time = time.monotonic() + EXPIRY_DELAY_S
        database.entries.insert_many(build_entry(HOUR_S - EXPIRY_DELAY_S) for _ in range(DOCUMENT_COUNT))
        if is_own_ttl:
            apply_indexes(source.client, "journal", build_ttl_index(YEAR_S))
        apply_indexes(source.client, "journal")
        wait_for_archive(marker, mark_time() + timedelta(seconds=2))
        require_condition(time.monotonic() < expiry_time, "the TTL was removed before the documents were due")
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]) as target:
        if is_own_ttl:
            exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "marker")
            require_condition(exit_status == 0, f"the first restore succeeds: {output}")
        else:
            apply_indexes(target.client, "journal", build_ttl_index(HOUR_S))
        if is_triggered:
            archive.configure_region(target)
        time.sleep(max(4, expiry_time + 1 - time.monotonic()))
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "user_a")
        if exit_status != 0:
            require_condition("--accept-ttl" in output, f"the TTL is the cause of the failure: {output}")
            return
        wait_until(lambda: describe_after_use(target.client.user_a)["schemaVersion"] == 1, "the schema is adopted")
        document_count = target.client.user_a.entries.count_documents({})
        assert_promise(document_count == DOCUMENT_COUNT, f"{document_count=} after {output}")


@with_trigger
def test_region_restore_reports_a_departed_database_after_an_unrelated_expiry(
    tmp_path: Path, is_triggered: bool
) -> None:
    """Another database is dropped in a third region, and expires from its archive. The control does not drop it."""
    archive, third_archive = ArchiveDirectory(tmp_path), ArchiveDirectory(tmp_path, THIRD_REGION)
    with run_cluster([HOME, OTHER_REGION, THIRD_REGION], [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archive.configure_region(source)
        third_archive.configure_region(source, THIRD_REGION, retentionSeconds=6)
        database = source.create_named_database()
        source.client.admin.command("createDatabase", "unrelated", region=THIRD_REGION)
        for archived_database in (database, source.client.unrelated):
            archived_database.entries.insert_one({})
            wait_for_archive(archived_database, mark_time())
        source.client.admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
        time.sleep(1)
        if is_triggered:
            source.client.drop_database("unrelated")
            wait_until(lambda: not list_objects(third_archive.objects, "*.key"), "the dropped database has expired")
        time.sleep(2)
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archive.url, key_path)
        assert_promise(exit_status == 1 and "--omit-departed" in output, f"{exit_status=}: {output}")
