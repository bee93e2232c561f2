"""A takeover, which the manual and error 20 of `eraseDatabase` recommend, does not shorten a region's retention."""

from pathlib import Path

from harness import Cluster, assert_promise
from markers import with_trigger
from scenarios.archived_regions import HOME, ArchiveDirectory

RETENTION_S = 90 * 24 * 3600


@with_trigger
def test_takeover_keeps_the_retention(small_cluster: Cluster, tmp_path: Path, is_triggered: bool) -> None:
    """The control repeats the retention."""
    archive, flags = ArchiveDirectory(tmp_path), [] if is_triggered else ["--retention-seconds", RETENTION_S]
    archive.configure_region(small_cluster, retentionSeconds=RETENTION_S)
    small_cluster.run_cli(
        "configure-region", HOME, "--archive", archive.url, "--take-over", *flags, check=not is_triggered
    )
    options = {"url": archive.url, "takeOver": True}
    reply = small_cluster.client.admin.command("configureRegion", HOME, archive=options, check=False)
    assert reply.get("code") == 2 and "retentionSeconds" in reply["errmsg"]
    retention_s = small_cluster.client.admin.command("describeArchives")["archives"][0]["retentionSeconds"]
    assert_promise(retention_s == RETENTION_S, f"{retention_s=}")
