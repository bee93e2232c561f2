"""A region restore skips only a database that it can prove to be the archived one."""

import json
import re
import shutil
from datetime import timedelta
from pathlib import Path

from archives import FAST_UPLOADS, mark_time, wait_for_archive
from harness import Cluster, Document, run_cluster, run_hearthdb, wait_until
from scenarios.archived_regions import HOME, NEAR_REGIONS, OTHER_REGION, SMALL_CLUSTER, ArchiveDirectory


def restore_region(cluster: Cluster, url: str, key_path: Path, region: str, *flags: str) -> tuple[Document, str]:
    """Returns the nonzero counts of the summary, and the reported failures."""
    options = ["--archive", url, "--key-file", key_path, "--region", region, "--dir", cluster.directory]
    result = run_hearthdb("restore", "--json", *options, *flags, check=False)
    summary = json.loads(result.stdout)
    assert result.returncode == min(summary["failed"], 1), result.stderr
    return {name: count for name, count in summary.items() if count}, result.stderr


def test_restore_two_regions_with_a_moved_database(tmp_path: Path) -> None:
    regions = [HOME, OTHER_REGION]
    archives = {region: ArchiveDirectory(tmp_path, region) for region in regions}
    with run_cluster(regions, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        for region, archive in archives.items():
            archive.configure_region(source, region)
        moved, resident = source.create_named_database("moved"), source.create_named_database("resident")
        moved.entries.insert_one({"_id": "before_move"})
        source.client.admin.command("moveDatabase", moved.name, toRegion=OTHER_REGION)
        wait_until(lambda: list(archives[HOME].objects.rglob("*.end-*")), "the source's archive has the move")
        for database in (moved, resident):
            wait_for_archive(database, mark_time())
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    home_url, other_url = (archives[region].url for region in regions)
    with run_cluster(regions, NEAR_REGIONS) as target:
        archives[OTHER_REGION].replace_link(archives[OTHER_REGION].regular_file)
        summary, failures = restore_region(target, home_url, key_path, HOME)
        assert (summary, "has moved away" in failures) == ({"databases": 1, "failed": 1}, True)
        archives[OTHER_REGION].replace_link(archives[OTHER_REGION].objects)
        assert restore_region(target, home_url, key_path, HOME)[0] == {"skipped": 1}
        assert restore_region(target, other_url, key_path, OTHER_REGION)[0] == {"databases": 1}

        target.client.admin.command("moveDatabase", "resident", toRegion=OTHER_REGION)
        archives[OTHER_REGION].replace_link(archives[OTHER_REGION].regular_file)
        assert restore_region(target, home_url, key_path, HOME)[0] == {"skipped": 2}
        assert target.client.moved.entries.distinct("_id") == ["before_move"]


def test_omit_the_stale_copies_in_an_archive_that_failed_before_their_moves(tmp_path: Path) -> None:
    regions = [HOME, OTHER_REGION]
    archives = {region: ArchiveDirectory(tmp_path, region) for region in regions}
    with run_cluster(regions, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        for region, archive in archives.items():
            archive.configure_region(source, region)
        dropped, moved = source.create_named_database("dropped"), source.create_named_database("moved")
        for database in (dropped, moved):
            wait_for_archive(database, mark_time() + timedelta(seconds=1))
        archives[HOME].replace_link(archives[HOME].regular_file)
        source.client.admin.command("moveDatabases", [dropped.name, moved.name], toRegion=OTHER_REGION)
        wait_until(lambda: not source.client.admin.command("listMoves")["moves"], "the moves have ended")
        moved.entries.insert_one({"_id": "after_move"})
        source.client.drop_database(dropped)
        wait_until(lambda: list(archives[OTHER_REGION].objects.rglob("*.end-*")), "the target's archive has the drop")
        wait_for_archive(moved, mark_time())
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    archives[HOME].replace_link(archives[HOME].objects)
    with run_cluster(regions, NEAR_REGIONS) as target:
        summaries = [restore_region(target, archives[region].url, key_path, region)[0] for region in regions]
        assert summaries == [{}, {"databases": 1}]
        assert target.client.moved.entries.distinct("_id") == ["after_move"]


def test_skip_only_a_database_with_the_archived_commits(tmp_path: Path) -> None:
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source, run_cluster([HOME], SMALL_CLUSTER) as target:
        archive.configure_region(source)
        key_path = source.directory / "archive.key"
        databases = [source.create_named_database(name) for name in ("changed", "idle", "taken")]
        first_time = mark_time()
        for database in databases:
            # A head shows that its shard's first copies are complete one upload after configureRegion has returned.
            wait_for_archive(database, first_time + timedelta(seconds=1))
        assert restore_region(source, archive.url, key_path, HOME)[0] == {"skipped": 3}

        target.create_named_database("taken")
        summary, failures = restore_region(target, archive.url, key_path, HOME, "--at", first_time.isoformat())
        assert summary == {"databases": 2, "failed": 1}
        assert '"taken": another database has its name' in failures

        source.client.changed.entries.insert_one({"_id": 1})
        for database in databases:
            wait_for_archive(database, mark_time())
        target.client.drop_database("taken")
        summary, failures = restore_region(target, archive.url, key_path, HOME)
        assert summary == {"databases": 1, "skipped": 1, "failed": 1}
        assert re.search(r'"changed": it was restored with its state of \S+Z,', failures), failures
