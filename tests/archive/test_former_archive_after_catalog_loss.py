"""`eraseDatabase` reaches a former archive after the catalog has lost its disks."""

from pathlib import Path

import pytest

from archives import list_shard_states, mark_time, wait_for_archive
from harness import Cluster, assert_promise, wait_until
from markers import with_trigger
from outcomes import capture_status
from scenarios.archived_regions import ArchiveDirectory, run_region_restore
from scenarios.empty_restarts import restart_on_empty_disks


@pytest.mark.slow
@with_trigger
def test_erasure_of_former_archive_after_catalog_loss(
    small_cluster: Cluster, tmp_path: Path, is_triggered: bool
) -> None:
    """The control restarts the catalog nodes on their disks."""
    former_archive, current_archive = (ArchiveDirectory(tmp_path, name) for name in ("former", "current"))
    admin, database = small_cluster.client.admin, small_cluster.create_named_database()
    database.entries.insert_one({})
    for archive in (former_archive, current_archive):
        archive.configure_region(small_cluster)
        wait_until(lambda: list_shard_states(small_cluster.client) == {"healthy"}, "every shard uploads")
        wait_for_archive(database, mark_time())
    nodes = small_cluster.list_nodes("catalog")
    small_cluster.kill_nodes(*(node.name for node in nodes))
    if is_triggered:
        restart_on_empty_disks(small_cluster, nodes, "--catalog")
    else:
        small_cluster.restart_nodes(*(node.name for node in nodes))
    wait_until(lambda: capture_status(admin.command, "listDatabases") == "ok", "the catalog serves")
    reply = admin.command("eraseDatabase", database.name)
    run_region_restore(small_cluster, former_archive.url, small_cluster.directory / "archive.key")
    is_restored = database.name in small_cluster.client.list_database_names()
    assert_promise(not is_restored, f"user_a was restored after the reply {reply}")
    assert "unerasedFormerArchives" not in reply
