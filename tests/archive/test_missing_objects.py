"""Restores detect damaged and missing objects, and continue with the other databases."""

import os
import shutil
import time
from pathlib import Path

import pytest

from archives import (
    list_objects,
    mark_time,
    restore_copy,
    wait_for_archive,
)
from harness import (
    REGIONS,
    Cluster,
    assert_promise,
    poll_until,
    require_condition,
    run_cluster,
    run_hearthdb,
    wait_until,
)
from markers import with_trigger
from outcomes import Failure, capture_outcome
from scenarios.damaged_archives import HOME, configure_archive, flip_bit

SMALL_CLUSTER = ["--fronts", 1, "--front-threads", 1]
# Exceeds the default archive.upload_interval_ms.
UPLOAD_DELAY_S = 4


def run_region_restore(cluster: Cluster, directory: Path, key_path: Path) -> tuple[int, str]:
    """Returns the exit status and the output of `hearthdb restore --archive`."""
    options = ["--archive", f"file://{directory}", "--key-file", key_path, "--region", HOME, "--dir", cluster.directory]
    result = run_hearthdb("restore", *options, check=False)
    return result.returncode, " ".join((result.stdout + result.stderr).split())


@pytest.mark.parametrize("object_name", ["catalog", "head"])
@with_trigger
def test_region_restore_beside_a_damaged_object(tmp_path: Path, object_name: str, is_triggered: bool) -> None:
    """One damaged object of one shard's log does not stop the restore of the databases that do not need it."""
    directory, names = tmp_path / "archive", [f"user_{index}" for index in range(12)]
    with run_cluster([HOME], SMALL_CLUSTER) as source:
        configure_archive(source, f"file://{directory}")
        for name in names:
            source.create_named_database(name).entries.insert_one({})
        at_time = mark_time()
        for name in names:
            wait_for_archive(source.client[name], at_time)
        require_condition(len(list_objects(directory, "head")) > 1, "the region has several logs")
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
        source.kill_running_nodes()
    if is_triggered:
        flip_bit(list_objects(directory, object_name)[0])
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, directory, key_path)
        restored_count = len(set(names) & set(target.client.list_database_names()))
        require_condition(is_triggered or restored_count == len(names), f"the restore is complete: {output}")
        assert_promise(restored_count > 0, f"{restored_count} of {len(names)} databases; {exit_status=}: {output}")


@pytest.mark.slow
@with_trigger
def test_restore_without_the_newest_base_image(small_cluster: Cluster, tmp_path: Path, is_triggered: bool) -> None:
    """A restore has all commits or fails, although the archive has lost the database's newest base image."""
    configure_archive(small_cluster, f"file://{tmp_path}", retentionSeconds=10)
    database = small_cluster.create_named_database()
    database.entries.insert_many({"_id": index} for index in range(100))
    wait_until(lambda: len(list_objects(tmp_path, "*.base-*")) > 1, "the database has a second base image")
    if is_triggered:
        list_objects(tmp_path, "*.base-*")[-1].unlink()
    # The segments that precede the second base image expire.
    time.sleep(25)
    copy = capture_outcome(restore_copy, database, mark_time())
    require_condition(is_triggered or not isinstance(copy, Failure), f"the restore succeeds: {copy}")
    document_count = None if isinstance(copy, Failure) else copy.entries.count_documents({})
    assert_promise(document_count in (100, None), f"the restored copy has {document_count} of 100 documents")


def test_restore_from_the_predecessor_of_a_damaged_base_image(small_cluster: Cluster, tmp_path: Path) -> None:
    """Changes that exceed 4 MiB and the database's size cause another base image."""
    configure_archive(small_cluster, f"file://{tmp_path}")
    database = small_cluster.create_named_database()

    def update_and_list_receipts() -> list[Path]:
        database.entries.update_one({"_id": 0}, {"$set": {"data": os.urandom(1 << 18)}}, upsert=True)
        return list_objects(tmp_path, "*.receipt-*")

    receipt_path = wait_until(update_and_list_receipts, "there is a later base image")[-1]
    flip_bit(receipt_path.with_name(receipt_path.name.replace("receipt", "base") + "-0"))
    database.entries.insert_one({"_id": 1})
    assert list(restore_copy(database, mark_time()).entries.find()) == list(database.entries.find())


@pytest.mark.slow
def test_restore_fails_once_the_segments_before_a_damaged_base_image_have_expired(
    small_cluster: Cluster, tmp_path: Path
) -> None:
    """The first, empty image is still present. As in an archive of 0.4.0, the second has no receipt."""
    configure_archive(small_cluster, f"file://{tmp_path}", retentionSeconds=10)
    database = small_cluster.create_named_database()
    database.entries.insert_one({"_id": 1})
    [receipt_path] = wait_until(lambda: list_objects(tmp_path, "*.receipt-*"), "there is a second base image")
    first_path, second_path = list_objects(tmp_path, "*.base-*")
    first_image = first_path.read_bytes()
    receipt_path.unlink()
    flip_bit(second_path)
    # The segments that precede the second base image expire.
    time.sleep(25)
    first_path.write_bytes(first_image)
    copy = capture_outcome(restore_copy, database, mark_time())
    assert isinstance(copy, Failure) and second_path.name in copy.message, copy


@pytest.mark.slow
@with_trigger
def test_region_restore_of_a_replaced_database(tmp_path: Path, is_triggered: bool) -> None:
    """A database that `restore --drop` has replaced just before the cluster's loss is restored or reported."""
    directory, names = tmp_path / "archive", [f"user_{index}" for index in range(12)]
    with run_cluster(REGIONS, SMALL_CLUSTER) as source:
        configure_archive(source, f"file://{directory}")
        for name in names:
            source.create_named_database(name).entries.insert_one({})
        source.run_cli("backup", *names, "--output", tmp_path / "backup")
        time.sleep(UPLOAD_DELAY_S)
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))

        def has_end_without_successor() -> bool:
            return any(len(list_objects(path.parent, "*.key")) == 1 for path in list_objects(directory, "*.end-*"))

        for name in names:
            source.run_cli("restore", name, "--input", tmp_path / "backup", "--drop")
            if is_triggered and poll_until(has_end_without_successor, UPLOAD_DELAY_S, 0.01):
                break
        time.sleep(0 if is_triggered else 2 * UPLOAD_DELAY_S)
        source.kill_running_nodes()
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, directory, key_path)
        restored_names = target.client.list_database_names()
        omitted_names = [name for name in names if name not in restored_names and f'"{name}"' not in output]
        assert_promise(not omitted_names, f"{omitted_names=} {exit_status=}: {output}")
