"""Erasure and expiry reach every object of an archive."""

import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from archives import list_objects, mark_time, wait_for_archive
from harness import (
    REPOSITORY_DIRECTORY,
    assert_promise,
    poll_until,
    run_cluster,
)
from markers import with_trigger
from scenarios.archived_regions import HOME, NEAR_REGIONS, OTHER_REGION, SMALL_CLUSTER, UPLOAD_DELAY_S, ArchiveDirectory

TOMBSTONE_BYTES = 30


@pytest.mark.slow
@with_trigger
def test_moved_database_expires_from_the_archive_of_a_removed_region(tmp_path: Path, is_triggered: bool) -> None:
    """The retention is 10 s. In the control, the drained region is not removed."""
    archive, removed_region = ArchiveDirectory(tmp_path), "ap-south"
    with run_cluster([HOME, OTHER_REGION, removed_region], NEAR_REGIONS) as cluster:
        for region in cluster.regions:
            archive.configure_region(cluster, region, retentionSeconds=10)
        database = cluster.create_named_database(region=removed_region)
        database.entries.insert_one({"_id": 1})
        wait_for_archive(database, mark_time())
        cluster.run_cli("configure-region", removed_region, "--draining", "true")
        cluster.client.admin.command("moveDatabase", database.name, toRegion=HOME)
        time.sleep(UPLOAD_DELAY_S)
        if is_triggered:
            cluster.run_cli("remove-region", removed_region)
        has_expired = poll_until(lambda: not list_objects(archive.objects / removed_region, "*.key"), 40)
        assert_promise(has_expired, "the key of the moved database remains 44 s after the move")


@pytest.mark.slow
def test_open_stream_expires_from_the_archive_of_a_removed_region(tmp_path: Path) -> None:
    """The region cannot upload the move before its removal, so the retention of 10 s starts with the removal."""
    archive, removed_region = ArchiveDirectory(tmp_path), "ap-south"
    with run_cluster([HOME, OTHER_REGION, removed_region], NEAR_REGIONS) as cluster:
        archive.configure_region(cluster, removed_region, retentionSeconds=10)
        database = cluster.create_named_database(region=removed_region)
        database.entries.insert_one({"_id": 1})
        wait_for_archive(database, mark_time())
        archive.replace_link(archive.regular_file)
        cluster.run_cli("configure-region", removed_region, "--draining", "true")
        cluster.client.admin.command("moveDatabase", database.name, toRegion=HOME)
        cluster.run_cli("remove-region", removed_region)
        cluster.kill_running_nodes(
            *(node.name for node in cluster.list_nodes("store") if node.region == removed_region)
        )
        time.sleep(10)
        archive.replace_link(archive.objects)
        time.sleep(5)
        assert list_objects(archive.objects, "*.key") and not list_objects(archive.objects, "*.end-*")
        assert_promise(poll_until(lambda: not list_objects(archive.objects, "*.key"), 40), "the key remains")


def test_erasure_and_expiry_delete_partial_uploads(tmp_path: Path) -> None:
    """The files are those that a store of any release leaves if it is killed during an upload."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        archive.configure_region(cluster)
        wait_for_archive(cluster.create_named_database("user_a"), mark_time())
        [key_path] = list_objects(archive.objects, "*.key")
        partial_key_path = Path(shutil.copy(key_path, f"{key_path}#1"))
        cluster.client.admin.command("eraseDatabase", "user_a")
        assert_promise(not partial_key_path.exists(), "the partial upload of the key remains")

        [log_directory, *_] = (archive.objects / HOME / "logs").iterdir()
        old_paths, recent_path = [partial_key_path, log_directory / "head#7"], log_directory / "head#8"
        for path in [*old_paths, recent_path]:
            path.write_bytes(bytes(100))
        for path in old_paths:
            os.utime(path, (0, 0))
        archive.configure_region(cluster, retentionSeconds=60)
        assert_promise(poll_until(lambda: not any(map(Path.exists, old_paths)), 20), "an old partial upload remains")
        assert recent_path.exists()


def test_erasure_reaches_former_archives(tmp_path: Path) -> None:
    """The first archive is replaced, the second inaccessible, and the third stopped."""
    archives = [ArchiveDirectory(tmp_path, name) for name in ("first", "second", "third")]
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        admin, database = cluster.client.admin, cluster.create_named_database("user_a")
        for archive in archives:
            archive.configure_region(cluster)
            wait_for_archive(database, mark_time())
        admin.command("configureRegion", HOME, archive=False)
        archives[1].replace_link(archives[1].regular_file)
        reply = admin.command("eraseDatabase", database.name)
        key_sizes = [[path.stat().st_size for path in list_objects(archive.objects, "*.key")] for archive in archives]
        assert_promise(key_sizes[0] == key_sizes[2] == [TOMBSTONE_BYTES], f"a former archive has a key: {key_sizes}")
        assert reply["erasedKeyCount"] == 2
        assert [failure["url"] for failure in reply["unerasedFormerArchives"]] == [archives[1].url]


@pytest.fixture
def disk_path() -> Iterator[Path]:
    """A temporary directory that is not on tmpfs, so that a sync takes time."""
    (REPOSITORY_DIRECTORY / "target").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=REPOSITORY_DIRECTORY / "target") as directory:
        yield Path(directory)


@pytest.mark.slow
@with_trigger
def test_erase_leaves_no_key_in_a_directory_after_a_crash(disk_path: Path, is_triggered: bool) -> None:
    """A store is killed while it uploads keys. In the control, it is killed after the upload."""
    archive, names = ArchiveDirectory(disk_path), list[str]()

    def list_key_files(marker: str) -> list[Path]:
        paths = (Path(parent, name) for parent, _, file_names in os.walk(archive.objects) for name in file_names)
        return [path for path in paths if marker in path.name]

    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        archive.configure_region(cluster)
        for attempt, store in enumerate(cluster.list_nodes("store") * 2):
            batch = [f"user_{attempt}_{index}" for index in range(500)]
            names += batch
            cluster.client.admin.command("createDatabases", batch, region=HOME)
            if is_triggered:
                poll_until(lambda: list_key_files(".key#"), UPLOAD_DELAY_S, 0.001)
            else:
                time.sleep(UPLOAD_DELAY_S)
            cluster.kill_running_nodes(store.name)
            cluster.restart_node(store.name)
            cluster.wait_for_replicas(HOME)
            time.sleep(UPLOAD_DELAY_S)
            if not is_triggered or any(path.stat().st_size for path in list_key_files(".key#")):
                break
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda name: cluster.client.admin.command("eraseDatabase", name), names))
        # A sealed key has 32 bytes more than the 30 of a tombstone.
        key_names = [path.name for path in list_key_files(".key") if path.stat().st_size >= 62]
        assert_promise(not key_names, f"{len(key_names)} keys remain after all erasures, such as {key_names[:2]}")
