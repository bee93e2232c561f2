"""A region restore to a time in a gap fails, also if no archived database shows that gap."""

import os
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_shard_states, mark_time
from harness import assert_promise, run_cluster, wait_until
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore

MAX_SPOOL_BYTES = 1 << 20


@pytest.mark.slow
def test_region_restore_to_a_time_in_a_gap(tmp_path: Path) -> None:
    """The region's only database is created and dropped within the gap."""
    archive = ArchiveDirectory(tmp_path)
    arguments = [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.max_spool_bytes={MAX_SPOOL_BYTES}"]
    with run_cluster([HOME], arguments) as cluster:
        archive.configure_region(cluster)
        time_before = mark_time()
        flush_archives(cluster)
        archive.replace_link(archive.regular_file)
        wait_until(lambda: list_shard_states(cluster.client) == {"failing"}, "no shard uploads")
        database = cluster.create_named_database()
        database.entries.insert_one({"padding": os.urandom(2 * MAX_SPOOL_BYTES)})
        wait_until(lambda: "gap" in list_shard_states(cluster.client), "the spool is discarded")
        time_within = mark_time()
        cluster.client.drop_database(database)
        archive.replace_link(archive.objects)
        wait_until(lambda: list_shard_states(cluster.client) == {"healthy"}, "every shard uploads")
        time_after = mark_time()
        flush_archives(cluster)

        location = (cluster, archive.url, cluster.directory / "archive.key", HOME)
        for at_time in (time_before, time_after):
            exit_status, output = run_region_restore(*location, "--at", at_time.isoformat())
            assert exit_status == 0, output
        exit_status, output = run_region_restore(*location, "--at", time_within.isoformat())
        assert_promise(exit_status == 1 and "has a gap" in output, f"{exit_status=}: {output}")
