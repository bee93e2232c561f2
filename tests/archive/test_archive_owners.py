"""Two clusters that both have one archive URL configured tell their objects apart."""

import os
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, mark_time, restore_copy, wait_for_archive
from harness import (
    BINARY_PATH,
    Cluster,
    Database,
    assert_promise,
    require_condition,
    run_cluster,
    run_hearthdb,
    wait_until,
)
from outcomes import capture_status
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use

TOMBSTONE_BYTES = 30
DOCUMENT_COUNT = 100
EXPIRY_DELAY_S = 15


@pytest.fixture
def archive(tmp_path: Path) -> ArchiveDirectory:
    return ArchiveDirectory(tmp_path)


@pytest.fixture
def key_path(tmp_path: Path) -> Path:
    run_hearthdb("generate-secret", tmp_path / "archive.key")
    return tmp_path / "archive.key"


@pytest.fixture
def clusters(key_path: Path) -> Iterator[tuple[Cluster, Cluster]]:
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    with run_cluster([HOME], arguments) as first, run_cluster([HOME], arguments) as second:
        yield first, second


def create_archived_database(cluster: Cluster, archive: ArchiveDirectory, entry_id: str, **options: int) -> Database:
    archive.configure_region(cluster, HOME, **options)
    database = cluster.create_named_database()
    database.entries.insert_one({"_id": entry_id})
    wait_for_archive(database, mark_time())
    return database


def count_live_keys(archive: ArchiveDirectory) -> int:
    return sum(path.stat().st_size > TOMBSTONE_BYTES for path in list_objects(archive.objects, "*.key"))


def test_each_cluster_restores_and_erases_only_its_own_database(
    clusters: tuple[Cluster, Cluster], archive: ArchiveDirectory
) -> None:
    databases = [create_archived_database(cluster, archive, str(index)) for index, cluster in enumerate(clusters)]
    wait_until(lambda: count_live_keys(archive) == 2, "both keys are uploaded")
    at_time = mark_time()
    for index, database in enumerate(databases):
        copy = restore_copy(database, at_time)
        assert copy.entries.distinct("_id") == [str(index)]
        database.client.admin.command("eraseDatabase", copy.name, check=False)
    reply = clusters[0].client.admin.command("eraseDatabase", databases[0].name, check=False)
    assert count_live_keys(archive) == 1
    assert reply["code"] == 20 and "takeOver" in reply["errmsg"] and archive.url in reply["errmsg"]
    assert restore_copy(databases[1], at_time).entries.distinct("_id") == ["1"]


def test_successor_restores_and_erases_after_a_takeover(
    clusters: tuple[Cluster, Cluster], archive: ArchiveDirectory, key_path: Path
) -> None:
    """The successor archives to the URL before it restores the region and its users from there."""
    source, target = clusters
    source.create_user("ada", "read", "user_a")
    name, at_time = create_archived_database(source, archive, "source").name, mark_time()
    flush_archives(source)
    wait_until(lambda: list_objects(archive.objects, "catalog"), "the source has uploaded its users")
    source.client.admin.command("configureRegion", HOME, archive=False)
    archive.configure_region(target)
    wait_until(lambda: len(list_objects(archive.objects, "catalog")) == 2, "the target has uploaded its users")
    exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--with-users")
    assert exit_status == 0, output
    admin, database = target.client.admin, target.client[name]
    assert [user["user"] for user in admin.command("usersInfo", "ada")["users"]] == ["ada"]
    database.entries.insert_one({"_id": "target"})
    assert restore_copy(database, mark_time()).entries.distinct("_id") == ["source", "target"]
    assert restore_copy(database, at_time).entries.distinct("_id") == ["source"]

    assert admin.command("eraseDatabase", name, check=False)["code"] == 20
    target.run_cli("configure-region", HOME, "--archive", archive.url, "--take-over", "--retention-seconds", YEAR_S)
    admin.command("eraseDatabase", name)
    assert admin.command("restoreDatabase", name, atTime=at_time, check=False)["code"] == 26


@pytest.mark.slow
def test_erasure_keeps_the_key_of_release_0_4_0(archive: ArchiveDirectory, key_path: Path) -> None:
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    with (
        run_cluster([HOME], arguments) as cluster,
        run_cluster([HOME], arguments, binary=os.environ["HEARTHDB_0_4_0"]) as old_cluster,
    ):
        name = create_archived_database(old_cluster, archive, "old").name
        archive.configure_region(cluster)
        cluster.client.admin.command("eraseDatabase", name, check=False)
        assert_promise(count_live_keys(archive) == 1, "the other cluster's key is destroyed")


@pytest.mark.slow
def test_expiry_keeps_the_dropped_database_of_release_0_4_0(archive: ArchiveDirectory, key_path: Path) -> None:
    """The cluster of that release has a retention of 14 days, and the other of 2 s."""
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    with (
        run_cluster([HOME], arguments) as cluster,
        run_cluster([HOME], arguments, binary=os.environ["HEARTHDB_0_4_0"]) as old_cluster,
    ):
        old_cluster.client.drop_database(create_archived_database(old_cluster, archive, "old").name)
        archive.configure_region(cluster, retentionSeconds=2)
        marker = cluster.create_named_database("marker")
        wait_until(lambda: count_live_keys(archive) == 2, "the key of the marker is uploaded")
        cluster.client.drop_database(marker.name)
        wait_until(lambda: count_live_keys(archive) < 2, "the marker has expired")
        time.sleep(5)
        assert_promise(count_live_keys(archive) == 1, "the other cluster's key has expired")


@pytest.mark.slow
@pytest.mark.known_issue("An erasure under 0.4.0 destroys the key of another cluster")
def test_release_0_4_0_keeps_the_key_of_another_cluster(archive: ArchiveDirectory, key_path: Path) -> None:
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    with (
        run_cluster([HOME], arguments) as cluster,
        run_cluster([HOME], arguments, binary=os.environ["HEARTHDB_0_4_0"]) as old_cluster,
    ):
        name = create_archived_database(cluster, archive, "new").name
        archive.configure_region(old_cluster)
        old_cluster.client.admin.command("eraseDatabase", name, check=False)
        assert_promise(count_live_keys(archive) == 1, "the other cluster's key is destroyed")


@pytest.mark.slow
def test_erasure_before_the_finalization_keeps_the_key_of_another_cluster(
    archive: ArchiveDirectory, key_path: Path
) -> None:
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    with (
        run_cluster([HOME], arguments) as cluster,
        run_cluster([HOME], arguments, binary=os.environ["HEARTHDB_0_4_0"]) as upgraded_cluster,
    ):
        database, at_time = create_archived_database(cluster, archive, "new"), mark_time()
        create_archived_database(upgraded_cluster, archive, "old")
        wait_for_archive(upgraded_cluster.create_named_database("unshared"), mark_time())
        upgraded_cluster.close_clients()
        upgraded_cluster.stop_nodes()
        upgraded_cluster.binary = str(BINARY_PATH)
        upgraded_cluster.start_nodes()
        admin = upgraded_cluster.client.admin
        wait_until(lambda: count_live_keys(archive) == 3, "all keys are uploaded")

        assert admin.command("eraseDatabase", "unshared")["erasedKeyCount"] == 1
        reply = admin.command("eraseDatabase", database.name, check=False)
        assert count_live_keys(archive) == 1
        assert reply["code"] == 20 and archive.url in reply["errmsg"]
        assert restore_copy(database, at_time).entries.distinct("_id") == ["new"]


@pytest.mark.slow
def test_expiry_keeps_the_dropped_database_of_another_cluster(
    clusters: tuple[Cluster, Cluster], archive: ArchiveDirectory
) -> None:
    """The first cluster has a retention of 14 days, and the second of 2 s."""
    database = create_archived_database(clusters[0], archive, "first")
    clusters[0].client.drop_database(database.name)
    archive.configure_region(clusters[1], retentionSeconds=2)
    marker = clusters[1].create_named_database("marker")
    wait_until(lambda: count_live_keys(archive) == 2, "the key of the marker is uploaded")
    clusters[1].client.drop_database(marker.name)
    wait_until(lambda: count_live_keys(archive) < 2, "the marker has expired")
    time.sleep(2)
    assert capture_status(clusters[0].client.admin.command, "undropDatabase", database.name) == "ok"
    assert database.entries.distinct("_id") == ["first"]


@pytest.mark.slow
@pytest.mark.parametrize("takes_over", [False, True])
def test_region_restore_follows_the_schema_of_the_source(
    clusters: tuple[Cluster, Cluster], archive: ArchiveDirectory, key_path: Path, takes_over: bool
) -> None:
    """The source has removed a TTL of an idle database. The target still declares it, and has removed another."""
    source, target = clusters
    apply_indexes(source.client, "journal", build_ttl_index(HOUR_S))
    database = source.create_named_database(schema="journal")
    expiry_time = time.monotonic() + EXPIRY_DELAY_S
    database.entries.insert_many(build_entry(HOUR_S - EXPIRY_DELAY_S) for _ in range(DOCUMENT_COUNT))
    apply_indexes(source.client, "journal")
    archive.configure_region(source)
    wait_until(lambda: list_objects(archive.objects, "schemas"), "the source has uploaded its schemas")
    flush_archives(source)
    source.client.admin.command("configureRegion", HOME, archive=False)
    require_condition(time.monotonic() < expiry_time, "the TTL was removed before the documents were due")

    other_ttl = {"key": {"seen_at": 1}, "name": "seen", "expireAfterSeconds": YEAR_S}
    apply_indexes(target.client, "journal", build_ttl_index(HOUR_S), other_ttl)
    apply_indexes(target.client, "journal", build_ttl_index(HOUR_S))
    archive.configure_region(target, HOME, **({"takeOver": True, "retentionSeconds": YEAR_S} if takes_over else {}))
    wait_until(lambda: len(list_objects(archive.objects, "schemas")) == 2, "the target has uploaded its schemas")
    time.sleep(max(0, expiry_time + 1 - time.monotonic()))
    exit_status, output = run_region_restore(target, archive.url, key_path, HOME, database.name)
    if exit_status == 0:
        wait_until(lambda: describe_after_use(target.client.user_a)["schemaVersion"] == 2, "the schema is adopted")
        output = f"document_count={target.client.user_a.entries.count_documents({})}"
    assert_promise(exit_status == 1 and "--accept-ttl" in output, f"the restore is not refused for its TTL: {output}")
