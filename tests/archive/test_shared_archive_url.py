"""A cluster deletes no objects of another cluster that has the same archive URL and master key."""

import time
from pathlib import Path

import pytest

from archives import list_objects, list_shard_states, mark_time, restore_copy, wait_for_archive
from harness import Cluster, assert_promise, run_cluster, run_hearthdb
from markers import with_trigger
from outcomes import capture_status
from scenarios.archived_regions import (
    HOME,
    NEAR_REGIONS,
    OTHER_REGION,
    SMALL_CLUSTER,
    UPLOAD_DELAY_S,
    ArchiveDirectory,
    run_region_restore,
)

REMOVED_REGION = "ap-south"
THREE_REGIONS = [HOME, OTHER_REGION, REMOVED_REGION]
RETENTION_S = 10
TOMBSTONE_BYTES = 30
pytestmark = pytest.mark.slow


@pytest.fixture
def key_arguments(tmp_path: Path) -> list[str]:
    run_hearthdb("generate-secret", tmp_path / "archive.key")
    return ["--set", f"archive.key_file={tmp_path / 'archive.key'}"]


def drain_region(cluster: Cluster, archive: ArchiveDirectory, should_remove: bool) -> None:
    archive.configure_region(cluster, REMOVED_REGION, retentionSeconds=RETENTION_S)
    cluster.run_cli("configure-region", REMOVED_REGION, "--draining", "true")
    if should_remove:
        cluster.run_cli("remove-region", REMOVED_REGION)


@with_trigger
def test_removed_region_keeps_objects_of_an_earlier_cluster(
    tmp_path: Path, key_arguments: list[str], is_triggered: bool
) -> None:
    """The objects of an earlier cluster at the same URL do not expire. The control does not remove the region."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([REMOVED_REGION], [*SMALL_CLUSTER, *key_arguments]) as earlier_cluster:
        archive.configure_region(earlier_cluster, REMOVED_REGION)
        database = earlier_cluster.create_named_database()
        database.entries.insert_one({})
        wait_for_archive(database, mark_time())
    with run_cluster(THREE_REGIONS, [*NEAR_REGIONS, *key_arguments]) as cluster:
        drain_region(cluster, archive, is_triggered)
        time.sleep(2 * RETENTION_S)
        key_path = tmp_path / "archive.key"
        result = run_region_restore(cluster, archive.url, key_path, REMOVED_REGION, "--to-region", HOME)
        assert_promise(cluster.client.list_database_names() == ["user_a"], f"user_a was not restored: {result}")


@with_trigger
def test_removed_region_keeps_objects_of_its_successor(
    tmp_path: Path, key_arguments: list[str], is_triggered: bool
) -> None:
    """A region becomes a cluster of its own, with a retention of 14 days. The control does not remove the region."""
    archive = ArchiveDirectory(tmp_path)
    with (
        run_cluster(THREE_REGIONS, [*NEAR_REGIONS, *key_arguments]) as cluster,
        run_cluster([REMOVED_REGION], [*SMALL_CLUSTER, *key_arguments]) as successor,
    ):
        drain_region(cluster, archive, is_triggered)
        archive.configure_region(successor, REMOVED_REGION)
        database = successor.create_named_database()
        for _ in range(2 * RETENTION_S):
            database.entries.insert_one({})
            time.sleep(1)
        status = capture_status(restore_copy, database, mark_time())
        assert_promise(status == "ok", f"restoreDatabase: {status}; shards: {list_shard_states(successor.client)}")


@with_trigger
def test_erasure_keeps_the_key_of_a_successor(tmp_path: Path, key_arguments: list[str], is_triggered: bool) -> None:
    """A cluster stops its archive, and erases a name that its successor archives there. The control drops the name."""
    archive, arguments = ArchiveDirectory(tmp_path), [*SMALL_CLUSTER, *key_arguments]
    with run_cluster([HOME], arguments) as cluster, run_cluster([HOME], arguments) as successor:
        archive.configure_region(cluster)
        wait_for_archive(cluster.create_named_database(), mark_time())
        cluster.client.admin.command("configureRegion", HOME, archive=False)
        archive.configure_region(successor)
        database = successor.create_named_database()
        wait_for_archive(database, mark_time())
        command_name = "eraseDatabase" if is_triggered else "dropDatabase"
        reply = cluster.client["admin" if is_triggered else database.name].command(
            command_name, database.name if is_triggered else 1
        )
        time.sleep(2 * UPLOAD_DELAY_S)
        key_sizes = {path.stat().st_size for path in list_objects(archive.objects, "*.key")}
        description = successor.client.admin.command("describeDatabase", database.name)
        assert_promise(key_sizes != {TOMBSTONE_BYTES}, f"the live database has no key: {description}")
        if is_triggered:
            assert TOMBSTONE_BYTES in key_sizes, "the cluster's own key remains"
            [failure] = reply["unerasedFormerArchives"]
            assert failure["url"] == archive.url and "another cluster" in failure["error"]
