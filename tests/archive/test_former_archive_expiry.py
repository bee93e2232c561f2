"""A database that is dropped, and not erased, stays in an archive that has been stopped."""

import time
from pathlib import Path

import pytest

from archives import list_objects, mark_time, wait_for_archive
from harness import Cluster, assert_promise, poll_until
from markers import with_trigger
from scenarios.archived_regions import HOME, ArchiveDirectory, run_region_restore


@pytest.mark.slow
@pytest.mark.known_issue("A stopped archive never expires")
@with_trigger
def test_dropped_database_leaves_a_stopped_archive(small_cluster: Cluster, tmp_path: Path, is_triggered: bool) -> None:
    """The control keeps the archive running."""
    archive = ArchiveDirectory(tmp_path)
    archive.configure_region(small_cluster, retentionSeconds=5)
    database = small_cluster.create_named_database()
    wait_for_archive(database, mark_time())
    if is_triggered:
        small_cluster.client.admin.command("configureRegion", HOME, archive=False)
    small_cluster.client.drop_database(database.name)
    assert_promise(poll_until(lambda: not list_objects(archive.objects, "*.key"), 30), "the key remains")


@pytest.mark.slow
def test_stopped_archive_keeps_a_backup_beyond_the_retention(small_cluster: Cluster, tmp_path: Path) -> None:
    """The manual of 0.4.0 promises this. Up to the restore, the commands are those of the test above."""
    archive = ArchiveDirectory(tmp_path)
    archive.configure_region(small_cluster, retentionSeconds=5)
    database = small_cluster.create_named_database()
    wait_for_archive(database, mark_time())
    small_cluster.client.admin.command("configureRegion", HOME, archive=False)
    small_cluster.client.drop_database(database.name)
    time.sleep(30)
    key_path = small_cluster.directory / "archive.key"
    exit_status, output = run_region_restore(small_cluster, archive.url, key_path, HOME, database.name)
    assert exit_status == 0, output
    assert small_cluster.client.list_database_names() == [database.name]
