"""A takeover, which the manual and error 20 of `eraseDatabase` recommend, does not shorten a region's retention."""

from pathlib import Path

import pytest

from harness import Cluster, assert_promise
from markers import with_trigger
from scenarios.archived_regions import HOME, ArchiveDirectory

RETENTION_S = 90 * 24 * 3600


@with_trigger
@pytest.mark.known_issue("A takeover resets the retention to 14 days")
def test_takeover_keeps_the_retention(small_cluster: Cluster, tmp_path: Path, is_triggered: bool) -> None:
    """The control repeats the retention."""
    archive, flags = ArchiveDirectory(tmp_path), [] if is_triggered else ["--retention-seconds", RETENTION_S]
    archive.configure_region(small_cluster, retentionSeconds=RETENTION_S)
    small_cluster.run_cli("configure-region", HOME, "--archive", archive.url, "--take-over", *flags)
    retention_s = small_cluster.client.admin.command("describeArchives")["archives"][0]["retentionSeconds"]
    assert_promise(retention_s == RETENTION_S, f"{retention_s=}")
