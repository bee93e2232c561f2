"""An archive is `healthy` again soon after an outage."""

import time
from pathlib import Path

import pytest

from archives import list_shard_states
from harness import Cluster, assert_promise, poll_until, wait_until
from markers import with_trigger
from scenarios.archived_regions import ArchiveDirectory

RECOVERY_TIMEOUT_S = 20


@pytest.mark.slow
@with_trigger
def test_archive_is_healthy_after_an_outage(small_cluster: Cluster, tmp_path: Path, is_triggered: bool) -> None:
    """The outage lasts 55 s, and 5 s in the control. With this retention, an expiry job is due every second."""
    archive = ArchiveDirectory(tmp_path)
    archive.configure_region(small_cluster, retentionSeconds=3600)
    wait_until(lambda: list_shard_states(small_cluster.client) == {"healthy"}, "every shard uploads")
    archive.replace_link(archive.regular_file)
    time.sleep(55 if is_triggered else 5)
    archive.replace_link(archive.objects)
    is_healthy = poll_until(lambda: small_cluster.run_cli("status", "--check", check=False) == "ok", RECOVERY_TIMEOUT_S)
    states = list_shard_states(small_cluster.client)
    assert_promise(is_healthy, f"status --check fails {RECOVERY_TIMEOUT_S} s after the outage; shards: {states}")
