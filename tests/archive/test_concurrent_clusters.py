"""A region restore from objects to which two clusters have uploaded at the same time."""

from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, mark_time
from harness import assert_promise, require_condition, run_cluster, run_hearthdb, wait_until
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore


@pytest.mark.slow
@pytest.mark.parametrize(
    "case",
    [
        "before_outage",
        pytest.param(
            "during_outage",
            marks=pytest.mark.known_issue("A cluster that starts to use the URL during an outage hides that outage"),
        ),
        "control",
    ],
)
def test_region_restore_beside_the_logs_of_a_concurrent_cluster(tmp_path: Path, case: str) -> None:
    """Another cluster uploads to the same objects during the outage in which the source creates a database.

    `case` is the time of its first upload. Control: that cluster has no archive.
    """
    archive, key_path = ArchiveDirectory(tmp_path), tmp_path / "archive.key"
    run_hearthdb("generate-secret", key_path)
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]
    with run_cluster([HOME], arguments) as source, run_cluster([HOME], arguments) as target:
        archive.configure_region(source)
        wait_until(lambda: list_objects(archive.objects, "schemas"), "the source has uploaded its number of shards")
        flush_archives(source)
        if case == "before_outage":
            target.client.admin.command("configureRegion", HOME, archive={"url": f"file://{archive.objects}"})
            flush_archives(target)
            flush_archives(source)
        archive.replace_link(archive.regular_file)
        if case == "during_outage":
            target.client.admin.command("configureRegion", HOME, archive={"url": f"file://{archive.objects}"})
            flush_archives(target)
        source.create_named_database().entries.insert_one({})
        at_time = mark_time()
        source.close_clients()
        source.kill_running_nodes()
        flush_archives(target)
        archive.replace_link(archive.objects)
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--at", at_time.isoformat())
        require_condition(not target.client.list_database_names(), "the archive lacks the database")
        require_condition(exit_status == 0 or "has no commits after" in output, f"no other error occurs: {output}")
        assert_promise(exit_status == 1, f"the restore succeeds without the database: {output}")
