"""A region restore to a time that a shard has not uploaded does not succeed without that shard's new databases."""

from pathlib import Path

import pytest

from archives import FAST_UPLOADS, mark_time
from harness import assert_promise, run_cluster
from markers import with_trigger
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore


@with_trigger
@pytest.mark.known_issue("A region restore to a time after a log's head omits that log's later databases")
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
        source.kill_running_nodes()
        archive.replace_link(archive.objects)
        key_path = source.directory / "archive.key"
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--at", at_time.isoformat())
        if is_triggered:
            assert_promise(exit_status == 1 and "has no commits after" in output, output)
        else:
            assert (exit_status, target.client.user_a.entries.count_documents({})) == (0, 1), output
