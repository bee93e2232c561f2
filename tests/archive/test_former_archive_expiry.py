"""A database that is dropped, and not erased, stays in an archive that has been stopped."""

from pathlib import Path

import pytest

from archives import list_objects, mark_time, wait_for_archive
from harness import Cluster, assert_promise, poll_until
from markers import with_trigger
from scenarios.archived_regions import HOME, ArchiveDirectory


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
