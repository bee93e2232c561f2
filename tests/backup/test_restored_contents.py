# mypy: disable-error-code="no-any-return"
"""Checks that a restore brings back what the backup holds, and that a failed restore or drop destroys nothing."""

import os
import time
from pathlib import Path
from typing import Any

import pytest
from pymongo.collection import Collection

from documents import SMALL_DATABASE_LIMIT, fill_to_size_limit
from harness import Cluster, Document, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_rejection

UNIQUE_INDEX_SCHEMA = {"entries": {"indexes": [{"key": {"key": 1}, "name": "key", "unique": True}]}}


def write_backup(cluster: Cluster) -> Path:
    path = cluster.temporary_directory / "all.backup"
    cluster.run_cli("backup", "--all", "--output", path)
    return path


def restore_backup(cluster: Cluster, path: Path, *arguments: str) -> str | Failure:
    return cluster.run_cli("restore", "--input", path, *arguments, check=False)


def count_documents(collection: Collection[Document]) -> int | Failure:
    """Unlike PyMongo's count methods, return the error and not 0 for a missing database."""
    return capture_outcome(lambda: collection.database.command("count", collection.name)["n"])


def assert_replacement(
    status: str | Failure, entries: Collection[Document], backup_ids: list[Any], live_ids: list[Any]
) -> None:
    """Check that `entries` has `backup_ids` after a restore whose `status` is "ok", and `live_ids` otherwise."""
    ids = capture_outcome(lambda: sorted(entries.distinct("_id")))
    assert ids == (backup_ids if status == "ok" else live_ids), f"restore: {status}, {ids=}"


@pytest.mark.slow
def test_restore_after_new_unique_index(small_cluster: Cluster) -> None:
    """restore --drop of data that violates a newer unique index succeeds, or leaves the live database unchanged."""
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {}})
    entries = small_cluster.create_named_database(schema="journal").entries
    entries.insert_many([{"_id": 1, "key": 1}, {"_id": 2, "key": 1}])
    path = write_backup(small_cluster)
    entries.delete_one({"_id": 2})
    entries.insert_one({"_id": 3, "key": 3})
    small_cluster.client.admin.command("applySchema", "journal", collections=UNIQUE_INDEX_SCHEMA)
    assert_replacement(restore_backup(small_cluster, path, "--drop"), entries, [1, 2], [1, 3])


@pytest.mark.slow
def test_restore_beside_application(small_cluster: Cluster) -> None:
    """During restore --drop an application that writes reads all 20,000 entries or an error, and afterwards all."""
    database = small_cluster.create_named_database()
    database.entries.insert_many({"body": os.urandom(1000)} for _ in range(20_000))
    database.profile.insert_one({"_id": "me"})
    restore = small_cluster.start_process(
        "restore", "--input", write_backup(small_cluster), "--drop", "--dir", small_cluster.directory
    )
    partial_counts, deadline = set(), time.monotonic() + 120
    while restore.poll() is None and time.monotonic() < deadline:
        capture_status(database.profile.update_one, {"_id": "me"}, {"$inc": {"visit_count": 1}}, upsert=True)
        count = count_documents(database.entries)
        if not isinstance(count, Failure) and count != 20_000:
            partial_counts.add(count)
        time.sleep(0.02)
    final_count = count_documents(database.entries)
    actual = f"exit_code={restore.poll()}, {len(partial_counts)} partial counts were read, {final_count=}"
    assert restore.poll() is not None and not partial_counts and final_count == 20_000, actual


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
def test_restore_with_unreachable_region(small_cluster: Cluster) -> None:
    """restore --drop while the backup's region is unreachable succeeds, or leaves the live database unchanged."""
    entries = small_cluster.create_named_database(region="ap-south").entries
    entries.insert_one({"_id": 1})
    path = write_backup(small_cluster)
    small_cluster.client.admin.command("moveDatabase", "user_a", toRegion="us-east")
    entries.insert_one({"_id": 2})
    small_cluster.run_cli("cluster", "isolate", "ap-south")
    time.sleep(10)
    status = restore_backup(small_cluster, path, "--drop")
    small_cluster.run_cli("cluster", "heal")
    assert_replacement(status, entries, [1], [1, 2])


@pytest.mark.slow
def test_restore_of_simple_collation_index(small_cluster: Cluster) -> None:
    """A unique index with the simple collation in a case-insensitive collection is restored with its documents."""
    tags = small_cluster.create_named_database().create_collection("tags", collation={"locale": "en", "strength": 2})
    tags.create_index("code", unique=True, collation={"locale": "simple"})
    tags.insert_many([{"code": "a"}, {"code": "A"}])
    status = restore_backup(small_cluster, write_backup(small_cluster), "--drop")
    count = count_documents(tags)
    if status != "ok" or count != 2:
        pytest.fail(f"restore: {status}, {count=}")
    inserts = [capture_status(tags.insert_one, {"code": code}) for code in ("b", "B", "b")]
    assert inserts[:2] == ["ok", "ok"] and is_rejection(inserts[2], "E11000"), f"inserts of b, B and b: {inserts}"


@pytest.mark.slow
def test_restore_continues_after_failure(small_cluster: Cluster) -> None:
    """One database that violates its schema's unique index does not prevent the restore of the 199 others."""
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {}})
    databases = [small_cluster.create_named_database(f"user_{index:03}", schema="journal") for index in range(200)]
    for index, database in enumerate(databases):
        database.entries.insert_many([{"key": 0}, {"key": index}])
    small_cluster.client.admin.command("applySchema", "journal", collections=UNIQUE_INDEX_SCHEMA)
    path = write_backup(small_cluster)
    for database in databases:
        small_cluster.client.drop_database(database.name)
    status = restore_backup(small_cluster, path)
    restored_count = sum(count_documents(database.entries) == 2 for database in databases[1:])
    assert restored_count == 199, f"{restored_count} of 199 were restored; restore: {status}"


@pytest.mark.slow
def test_restore_with_flipped_bit(small_cluster: Cluster) -> None:
    """After one flipped bit in a backup of 20 databases, the 19 intact ones can be restored, and none is corrupt."""
    bodies = {f"user_{index:02}": os.urandom(100_000) for index in range(20)}
    for name, body in bodies.items():
        small_cluster.create_named_database(name).entries.insert_one({"body": body})
    path = write_backup(small_cluster)
    content = bytearray(path.read_bytes())
    # The middle of the fifth of 20 equal parts is document data.
    content[len(content) * 9 // 40] ^= 1
    path.write_bytes(content)
    intact_count, corrupt_count, status = 0, 0, None
    for name, body in bodies.items():
        small_cluster.client.drop_database(name)
        status = restore_backup(small_cluster, path, name)
        restored_bodies = capture_outcome(small_cluster.client[name].entries.distinct, "body")
        intact_count += restored_bodies == [body]
        corrupt_count += restored_bodies != [body] and not isinstance(restored_bodies, Failure)
    assert intact_count >= 19 and not corrupt_count, f"{intact_count=}, {corrupt_count=}, last restore: {status}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_restore_keeps_current_region(small_cluster: Cluster) -> None:
    """restore --drop without --region does not return a database that has moved to eu-west to its old region."""
    small_cluster.create_named_database().entries.insert_one({})
    path = write_backup(small_cluster)
    small_cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    status = restore_backup(small_cluster, path, "--drop")
    region = capture_outcome(lambda: small_cluster.client.admin.command("describeDatabase", "user_a")["region"])
    assert region == "eu-west", f"restore: {status}, {region=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_DATABASE_LIMIT)
def test_restore_at_size_limit(small_cluster: Cluster) -> None:
    """The backup of a database that is at max_database_bytes is restored with all documents."""
    photos = small_cluster.create_named_database().photos
    photos.create_index("album")
    expected_count = fill_to_size_limit(photos, album=1)
    status = restore_backup(small_cluster, write_backup(small_cluster), "--drop")
    count = count_documents(photos)
    assert status == "ok" and count == expected_count, f"restore: {status}, {expected_count=}, {count=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
def test_late_drop_of_recreated_database(small_cluster: Cluster) -> None:
    """A dropDatabase that timed out does not delete a database that is created under the same name afterwards."""
    small_cluster.create_named_database()
    remote_client = small_cluster.connect_client("ap-south")
    remote_client.admin.command("listSchemas")
    small_cluster.run_cli("cluster", "isolate", "ap-south-front-0")
    status = capture_status(remote_client.user_a.command, "dropDatabase", maxTimeMS=5)
    require_condition(status != "ok", "dropDatabase through the isolated front fails")
    small_cluster.client.drop_database("user_a")
    entries = small_cluster.create_named_database().entries
    entries.insert_one({"_id": 1})
    small_cluster.run_cli("cluster", "heal")
    time.sleep(10)
    ids = capture_outcome(entries.distinct, "_id")
    assert ids == [1], f"first drop: {status}, 10 s after the second drop, the create and an insert: {ids=}"
