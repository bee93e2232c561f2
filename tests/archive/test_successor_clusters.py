"""A cluster has restored a region from the archive of a lost one, and continues that archive."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, list_shard_states, mark_time, wait_for_archive
from harness import PASSWORD, Cluster, assert_promise, require_condition, run_cluster, run_hearthdb, wait_until
from markers import with_trigger
from outcomes import capture_status
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore
from scenarios.empty_restarts import restart_on_empty_disks


@dataclass
class Successor:
    cluster: Cluster
    former_archive: ArchiveDirectory
    key_path: Path

    def restore_region(self, archive: ArchiveDirectory, *flags: str) -> None:
        exit_status, output = run_region_restore(self.cluster, archive.url, self.key_path, HOME, *flags)
        require_condition(exit_status == 0, f"the restore succeeds: {output}")


@pytest.fixture
def successor(tmp_path: Path) -> Iterator[Successor]:
    """The lost cluster has had the databases `user_a` and `user_b`, and the user `ada`."""
    archive, key_path = ArchiveDirectory(tmp_path), tmp_path / "archive.key"
    run_hearthdb("generate-secret", key_path)
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    with run_cluster([HOME], arguments) as source:
        source.create_user("ada", "read", "user_a")
        archive.configure_region(source)
        for name in ("user_a", "user_b"):
            source.create_named_database(name).entries.insert_one({"_id": "source"})
            wait_for_archive(source.client[name], mark_time())
        wait_until(lambda: list_objects(archive.objects, "catalog"), "the source has uploaded its users")
        wait_until(lambda: list_shard_states(source.client) == {"healthy"}, "every shard has uploaded its databases")
        flush_archives(source)
        source.kill_running_nodes()
    with run_cluster([HOME], arguments) as target:
        yield Successor(target, archive, key_path)


@pytest.mark.slow
@with_trigger
def test_dropped_database_expires_after_a_takeover(successor: Successor, tmp_path: Path, is_triggered: bool) -> None:
    """The control archives to a new URL."""
    cluster = successor.cluster
    archive = successor.former_archive if is_triggered else ArchiveDirectory(tmp_path, "new")
    successor.restore_region(successor.former_archive, "user_a")
    former_key_paths = set(list_objects(archive.objects, "*.key"))
    archive.configure_region(cluster, retentionSeconds=3, takeOver=True)
    wait_for_archive(cluster.client.user_a, mark_time())
    [key_path] = set(list_objects(archive.objects, "*.key")) - former_key_paths
    cluster.client.drop_database("user_a")
    wait_until(lambda: not key_path.exists(), "the successor's key has expired")

    successor.restore_region(archive)
    names = cluster.client.list_database_names()
    assert_promise("user_a" not in names, "the region restore has returned the dropped database")
    assert_promise(not list_objects(key_path.parent), "the archive keeps objects of the dropped database")
    # The lost cluster's copy is the only one of a database that its successor has not restored.
    assert names == (["user_b"] if is_triggered else [])


@pytest.mark.slow
@with_trigger
def test_region_restore_omits_the_users_of_a_former_cluster(
    successor: Successor, tmp_path: Path, is_triggered: bool
) -> None:
    """The successor drops a user, and later loses the region's disks. The control archives to a new URL."""
    cluster, admin = successor.cluster, successor.cluster.client.admin
    archive = successor.former_archive if is_triggered else ArchiveDirectory(tmp_path, "new")
    successor.restore_region(successor.former_archive, "--with-users")
    admin.command("dropUser", "ada")
    former_paths = set(list_objects(archive.objects, "catalog"))
    archive.configure_region(cluster, retentionSeconds=3600, takeOver=True)
    cluster.client.user_a.entries.insert_one({"_id": "target"})
    for name in ("user_a", "user_b"):
        wait_for_archive(cluster.client[name], mark_time())
    wait_until(lambda: set(list_objects(archive.objects, "catalog")) - former_paths, "the users are uploaded")
    wait_until(lambda: list_shard_states(cluster.client) == {"healthy"}, "every shard has uploaded its databases")
    flush_archives(cluster)

    stores = cluster.list_nodes("store")
    cluster.kill_nodes(*(store.name for store in stores))
    restart_on_empty_disks(cluster, stores, "--region", HOME)
    wait_until(lambda: capture_status(cluster.client.drop_database, "user_a") == "ok", "user_a is dropped")
    wait_until(lambda: capture_status(cluster.client.drop_database, "user_b") == "ok", "user_b is dropped")
    successor.restore_region(archive, "--with-users")
    assert cluster.client.user_a.entries.distinct("_id") == ["source", "target"]
    status = capture_status(cluster.connect_client(username="ada", password=PASSWORD).user_a.entries.find_one)
    assert_promise(status != "ok", "the dropped user reads user_a with its former password")


@pytest.mark.slow
@with_trigger
def test_region_restore_reports_a_name_that_was_created_again(
    successor: Successor, tmp_path: Path, is_triggered: bool
) -> None:
    """The successor archives a new, empty `user_a` before the restore. The control archives it to a new URL."""
    cluster, archive = successor.cluster, successor.former_archive
    (archive if is_triggered else ArchiveDirectory(tmp_path, "new")).configure_region(
        cluster, retentionSeconds=3600, takeOver=True
    )
    wait_for_archive(cluster.create_named_database(), mark_time())
    exit_status, output = run_region_restore(cluster, archive.url, successor.key_path)
    assert_promise(exit_status == 1 and '"user_a"' in output, f"the restore succeeds without user_a: {output}")
    assert cluster.client.user_b.entries.distinct("_id") == ["source"]

    cluster.client.drop_database("user_a")
    flush_archives(cluster)
    exit_status, output = run_region_restore(cluster, archive.url, successor.key_path)
    if is_triggered:
        hint = re.search(r"--at (\S+)", output)
        assert exit_status == 1 and hint, output
        successor.restore_region(archive, "--at", hint[1], "user_a")
    assert cluster.client.user_a.entries.distinct("_id") == ["source"]
    wait_for_archive(cluster.client.user_a, mark_time())
    successor.restore_region(archive)


@pytest.mark.slow
@with_trigger
def test_region_restore_reports_a_name_that_was_created_before_the_archive(
    successor: Successor, is_triggered: bool
) -> None:
    """The successor creates `user_a`, starts its archive, and drops the name. The control restores `user_a` instead."""
    cluster, archive = successor.cluster, successor.former_archive
    if is_triggered:
        cluster.create_named_database()
    else:
        successor.restore_region(archive, "user_a")
    archive.configure_region(cluster, retentionSeconds=3600, takeOver=True)
    wait_for_archive(cluster.client.user_a, mark_time())
    cluster.client.drop_database("user_a")
    flush_archives(cluster)
    exit_status, output = run_region_restore(cluster, archive.url, successor.key_path)
    assert_promise(exit_status == int(is_triggered), f"{exit_status=}: {output}")
    assert cluster.client.list_database_names() == ["user_b"]
    if hint := re.search(r"--at (\S+)", output):
        successor.restore_region(archive, "--at", hint[1], "user_a")
        assert cluster.client.user_a.entries.distinct("_id") == ["source"]
    assert bool(hint) == is_triggered


@pytest.mark.slow
def test_region_restore_without_a_loss_omits_the_users_of_a_former_cluster(successor: Successor) -> None:
    """The successor drops a user, and repeats the restore once the archive has its own copies of the databases."""
    cluster, archive, admin = successor.cluster, successor.former_archive, successor.cluster.client.admin
    successor.restore_region(archive, "--with-users")
    archive.configure_region(cluster, retentionSeconds=3600, takeOver=True)
    for name in ("user_a", "user_b"):
        wait_for_archive(cluster.client[name], mark_time())
    successor.restore_region(archive, "--with-users")

    admin.command("dropUser", "ada")
    exit_status, output = run_region_restore(cluster, archive.url, successor.key_path, HOME, "--with-users")
    assert_promise(not admin.command("usersInfo", "ada")["users"], "the restore has created the dropped user")
    hint = re.search(r"--at (\S+)", output)
    assert exit_status == 1 and hint, output
    successor.restore_region(archive, "--with-users", "--at", hint[1])
    assert admin.command("usersInfo", "ada")["users"]
