"""A restore reports a key object that the archive has lost, and the losses that an archive of 0.4.0 shows."""

import os
import shutil
import time
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, mark_time, restore_copy, wait_for_archive
from harness import assert_promise, require_condition, run_cluster, wait_until
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore

ARGUMENTS = [*SMALL_CLUSTER, *FAST_UPLOADS]


@pytest.mark.parametrize("has_receipt_from_upload", [True, False])
def test_restores_report_a_missing_key(tmp_path: Path, has_receipt_from_upload: bool) -> None:
    """Without the receipt of its upload, the key resembles one of release 0.4.0, and gets a receipt from the expiry."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], ARGUMENTS) as cluster:
        archive.configure_region(cluster)
        database, admin = cluster.create_named_database(), cluster.client.admin
        database.entries.insert_one({"_id": 1})
        at_time = mark_time()
        wait_for_archive(database, at_time)
        [key_path] = list_objects(archive.objects, "*.key")
        if not has_receipt_from_upload:
            key_path.with_suffix(".published").unlink()
            archive.configure_region(cluster, retentionSeconds=60)
            wait_until(key_path.with_suffix(".published").exists, "the expiry has added the receipt")
            archive.configure_region(cluster)
        wait_for_archive(cluster.create_named_database("intact"), mark_time())
        flush_archives(cluster)
        key_path.rename(tmp_path / "lost.key")

        for names in ([], [database.name]):
            exit_status, output = run_region_restore(
                cluster, archive.url, cluster.directory / "archive.key", HOME, *names
            )
            assert exit_status == 1 and f"{key_path.name} is damaged: it is missing" in output, output
            assert "failed: 1" in output and f"skipped: {0 if names else 1}" in output, output
        reply = admin.command({"restoreDatabase": database.name, "atTime": at_time, "as": "copy"}, check=False)
        assert reply["code"] == 96 and key_path.name in reply["errmsg"]

        (tmp_path / "lost.key").rename(key_path)
        assert restore_copy(database, mark_time()).entries.distinct("_id") == [1]


@pytest.mark.slow
def test_region_restore_beyond_the_retention_of_release_0_4_0(tmp_path: Path) -> None:
    """The only database that existed at the time has been dropped, and has expired."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], ARGUMENTS, binary=os.environ["HEARTHDB_0_4_0"]) as source:
        archive.configure_region(source, retentionSeconds=2)
        database, at_time = source.create_named_database(), mark_time()
        wait_until(lambda: list_objects(archive.objects, "*.key"), "the key is uploaded")
        [expiring_key_path] = list_objects(archive.objects, "*.key")
        source.client.drop_database(database.name)
        later_database = source.create_named_database("later")
        segment_path = None

        def has_deleted_later_segment() -> bool:
            nonlocal segment_path
            later_database.entries.insert_one({})
            segment_path = segment_path or next(iter(list_objects(archive.objects, "0/*")), None)
            return segment_path is not None and not segment_path.exists() and not expiring_key_path.exists()

        wait_until(has_deleted_later_segment, "the database and a segment have expired")
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--at", at_time.isoformat())
        assert exit_status == 1 and "expired from the archive" in output, output


@pytest.mark.slow
@pytest.mark.parametrize(
    "lost_object",
    [
        "key",
        pytest.param("end", marks=pytest.mark.known_issue("An archive of 0.4.0 does not show that it has lost an end")),
        pytest.param("base", marks=pytest.mark.known_issue("An archive of 0.4.0 does not show a lost base image")),
        "control",
    ],
)
def test_region_restore_without_an_object_of_release_0_4_0(tmp_path: Path, lost_object: str) -> None:
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], ARGUMENTS, binary=os.environ["HEARTHDB_0_4_0"]) as source:
        archive.configure_region(source, HOME, **({"retentionSeconds": 10} if lost_object == "base" else {}))
        database = source.create_named_database()
        database.entries.insert_one({})
        wait_for_archive(database, mark_time())
        flush_archives(source)
        if lost_object == "end":
            source.client.drop_database(database.name)
            end_paths = wait_until(lambda: list_objects(archive.objects, "*.end-*"), "the end is uploaded")
            end_paths[0].unlink()
        elif lost_object == "base":
            wait_until(lambda: len(list_objects(archive.objects, "*.base-*")) > 1, "there is a second base image")
            list_objects(archive.objects, "*.base-*")[-1].unlink()
            # The segments that precede the second base image expire.
            time.sleep(25)
        elif lost_object == "key":
            list_objects(archive.objects, "*.key")[0].unlink()
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archive.url, key_path)
        require_condition(lost_object != "control" or exit_status == 0, f"the restore succeeds: {output}")
        counts = [target.client[name].entries.count_documents({}) for name in target.client.list_database_names()]
        assert_promise(exit_status != 0 or counts == ([] if lost_object == "end" else [1]), f"{counts=}: {output}")


@pytest.mark.slow
@pytest.mark.parametrize("is_name_reused", [False, True])
def test_region_restore_reports_the_missing_key_of_a_dropped_database_of_release_0_4_0(
    tmp_path: Path, is_name_reused: bool
) -> None:
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], ARGUMENTS, binary=os.environ["HEARTHDB_0_4_0"]) as source:
        archive.configure_region(source)
        database, time_before_drop = source.create_named_database(), mark_time()
        [lost_key_path] = wait_until(lambda: list_objects(archive.objects, "*.key"), "the key is uploaded")
        source.client.drop_database(database.name)
        wait_until(lambda: list_objects(archive.objects, "*.end-*"), "the end is uploaded")
        time_after_drop = mark_time()
        wait_for_archive(source.create_named_database(database.name if is_name_reused else "later"), mark_time())
        flush_archives(source)
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    lost_key_path.unlink()
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(
            target, archive.url, key_path, HOME, "--at", time_before_drop.isoformat()
        )
        assert exit_status == 1 and lost_key_path.name in output, output
        for options in (["--at", time_after_drop.isoformat()], []):
            exit_status, output = run_region_restore(target, archive.url, key_path, HOME, *options)
            assert exit_status == 0, output
