"""Release 0.4.0 leaves its logs open in an archive whose URL it replaces, also if it later returns to that URL."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, mark_time, wait_for_archive
from harness import Cluster, assert_promise, run_cluster
from markers import with_trigger
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore
from scenarios.upgraded_clusters import finalize_upgrade, restart_with_current_binary

DEFAULT_RETENTION_S = 14 * 24 * 3600
pytestmark = [pytest.mark.slow, with_trigger]


@pytest.fixture
def archive(tmp_path: Path) -> ArchiveDirectory:
    return ArchiveDirectory(tmp_path)


@pytest.fixture
def cluster(tmp_path: Path, archive: ArchiveDirectory, is_triggered: bool) -> Iterator[Cluster]:
    """Runs the current binary, without a finalization. The control has kept its URL."""
    archives = [archive, ArchiveDirectory(tmp_path, "other"), archive] if is_triggered else [archive]
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS], binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        database = cluster.create_named_database()
        for configured_archive in archives:
            configured_archive.configure_region(cluster)
            wait_for_archive(database, mark_time())
            flush_archives(cluster)
        restart_with_current_binary(cluster)
        cluster.wait_for_replicas(HOME)
        yield cluster


@pytest.mark.known_issue("A region restore fails after 0.4.0 has returned to an earlier archive URL")
def test_region_restore_after_a_return_to_a_url(cluster: Cluster, archive: ArchiveDirectory) -> None:
    at_time = mark_time()
    flush_archives(cluster)
    key_path = cluster.directory / "archive.key"
    exit_status, output = run_region_restore(cluster, archive.url, key_path, HOME, "--at", at_time.isoformat())
    assert_promise(exit_status == 0, output)


@pytest.mark.known_issue("An erasure needs a takeover after 0.4.0 has returned to an earlier archive URL")
def test_erasure_after_a_return_to_a_url(cluster: Cluster, archive: ArchiveDirectory) -> None:
    finalize_upgrade(cluster)
    reply = cluster.client.admin.command("eraseDatabase", "user_a", check=False)
    archive.configure_region(cluster, takeOver=True, retentionSeconds=DEFAULT_RETENTION_S)
    cluster.client.admin.command("eraseDatabase", "user_a")
    assert_promise(reply["ok"] == 1, f"{reply=}")
