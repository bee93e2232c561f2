"""Erasure and expiry reach every object of an archive."""

import os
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


@pytest.mark.slow
@pytest.mark.known_issue("A removed region's archive never expires")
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


@pytest.fixture
def disk_path() -> Iterator[Path]:
    """A temporary directory that is not on tmpfs, so that a sync takes time."""
    (REPOSITORY_DIRECTORY / "target").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=REPOSITORY_DIRECTORY / "target") as directory:
        yield Path(directory)


@pytest.mark.slow
@pytest.mark.known_issue("Partial uploads of keys survive eraseDatabase")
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
