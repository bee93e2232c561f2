"""A region restore to a time that a shard has not uploaded does not succeed without that shard's new databases."""

import os
import shutil
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, mark_time
from harness import BINARY_PATH, Cluster, assert_promise, require_condition, run_cluster, run_hearthdb, wait_until
from markers import with_trigger
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore


@with_trigger
def test_region_restore_has_the_databases_of_its_time_or_fails(tmp_path: Path, is_triggered: bool) -> None:
    """The region is lost during an outage of its archive, in which it has created a database. The control has none."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source, run_cluster([HOME], SMALL_CLUSTER) as target:
        archive.configure_region(source)
        flush_archives(source)
        if is_triggered:
            archive.replace_link(archive.regular_file)
        source.create_named_database().entries.insert_one({})
        at_time = mark_time()
        if not is_triggered:
            flush_archives(source)
        source.close_clients()
        source.kill_running_nodes()
        archive.replace_link(archive.objects)
        key_path = source.directory / "archive.key"
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--at", at_time.isoformat())
        if is_triggered:
            assert_promise(exit_status == 1 and "has no commits after" in output, output)
        else:
            assert (exit_status, target.client.user_a.entries.count_documents({})) == (0, 1), output


@pytest.mark.slow
@with_trigger
def test_region_restore_beside_the_logs_of_a_successor(tmp_path: Path, is_triggered: bool) -> None:
    """The same outage, and the new cluster archives at that URL before its restore. The control does not."""
    archive, key_path = ArchiveDirectory(tmp_path), tmp_path / "archive.key"
    run_hearthdb("generate-secret", key_path)
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    with run_cluster([HOME], arguments) as source, run_cluster([HOME], arguments) as target:
        archive.configure_region(source)
        flush_archives(source)
        archive.replace_link(archive.regular_file)
        source.create_named_database().entries.insert_one({})
        at_time = mark_time()
        source.close_clients()
        source.kill_running_nodes()
        archive.replace_link(archive.objects)
        if is_triggered:
            archive.configure_region(target)
            flush_archives(target)
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--at", at_time.isoformat())
        assert_promise(exit_status == 1 and "has no commits after" in output, f"{exit_status=}, {output=}")


@pytest.mark.parametrize("has_head", [True, False])
def test_region_restore_reports_one_shard_without_uploads(tmp_path: Path, has_head: bool) -> None:
    """One log has an earlier head, as after its leader's credentials have expired, or none. The others are current."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source, run_cluster([HOME], SMALL_CLUSTER) as target:
        archive.configure_region(source)
        flush_archives(source)
        schemas_path = wait_until(lambda: list_objects(archive.objects, "schemas"), "the schemas are uploaded")[0]
        head_path = next(path for path in list_objects(archive.objects, "head") if path.parent != schemas_path.parent)
        earlier_head, at_time = head_path.read_bytes(), mark_time()
        flush_archives(source)
        copy_directory, key_path = tmp_path / "copy", source.directory / "archive.key"

        def restore_new_copy(*flags: str) -> tuple[int, str]:
            for name in ("manifest", "schemas", "head"):
                for path in list_objects(archive.objects, name):
                    if has_head or path != head_path:
                        copy_path = copy_directory / path.relative_to(archive.objects)
                        copy_path.parent.mkdir(parents=True, exist_ok=True)
                        copy_path.write_bytes(earlier_head if path == head_path else path.read_bytes())
            return run_region_restore(target, f"file://{copy_directory}", key_path, HOME, *flags)

        # The first shard of a new region learns of the others with its next heartbeat.
        message = "has no commits after" if has_head else "shards have uploaded"
        wait_until(lambda: message in restore_new_copy("--at", at_time.isoformat())[1], "the restore fails")
        assert restore_new_copy()[0] == (0 if has_head else 1)


def has_shard_count(cluster: Cluster, archive: ArchiveDirectory, key_path: Path) -> bool:
    """Returns whether the recorded number of shards is that of the logs. Restoring a copy without heads prints it."""
    copy_directory = archive.objects.with_name("copy")
    for path in list_objects(archive.objects, "manifest") + list_objects(archive.objects, "schemas"):
        copy_path = copy_directory / path.relative_to(archive.objects)
        copy_path.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, copy_path)
    shard_count = len(list_objects(archive.objects, "head"))
    return f"the region's {shard_count} shards" in run_region_restore(cluster, f"file://{copy_directory}", key_path)[1]


@pytest.mark.slow
@pytest.mark.parametrize("case", ["successor", "previous_release", "control"])
def test_region_restore_reports_a_hidden_shard_without_uploads(tmp_path: Path, case: str) -> None:
    """The archive lacks one shard's uploads from before its first database on. HEARTHDB_0_4_0 names that release."""
    archive, key_path = ArchiveDirectory(tmp_path), tmp_path / "archive.key"
    run_hearthdb("generate-secret", key_path)
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    is_previous = case == "previous_release"
    with run_cluster([HOME], arguments, binary=os.environ["HEARTHDB_0_4_0"] if is_previous else BINARY_PATH) as source:
        archive.configure_region(source)
        flush_archives(source)
        wait_until(lambda: is_previous or has_shard_count(source, archive, key_path), "all shards are counted")
        earlier_heads = {path: path.read_bytes() for path in list_objects(archive.objects, "head")}
        source.create_named_database().entries.insert_one({})
        at_time = mark_time()
        flush_archives(source)
        source.close_clients()
        source.kill_running_nodes()
    [stream_key_path] = list_objects(archive.objects, "*.key")
    [head_path] = (path for path in earlier_heads if stream_key_path.name.startswith(path.parent.name))
    head_path.write_bytes(earlier_heads[head_path])
    shutil.rmtree(stream_key_path.parent)
    with run_cluster([HOME], arguments) as target:
        if case == "successor":
            archive.configure_region(target, takeOver=True, retentionSeconds=3600)
            flush_archives(target)
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--at", at_time.isoformat())
        require_condition(not target.client.list_database_names(), "the archive lacks the database")
        assert_promise(exit_status == 1 and "has no commits after" in output, output)
