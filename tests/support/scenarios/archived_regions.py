"""Configures archives, and restores regions from them."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from archives import list_shard_states
from harness import (
    Cluster,
    require_condition,
    run_hearthdb,
    wait_until,
)

HOME, OTHER_REGION = "us-east", "eu-west"
SMALL_CLUSTER = ["--fronts", 1, "--front-threads", 1]
NEAR_REGIONS = [*SMALL_CLUSTER, "--rtt-ms", "2-4"]
# Exceeds the default archive.upload_interval_ms.
UPLOAD_DELAY_S = 4


class ArchiveDirectory:
    """A `file://` archive behind a symbolic link. During an outage the link names a regular file, so requests fail."""

    def __init__(self, parent: Path, name: str = "archive") -> None:
        self.link, self.objects, self.regular_file = (parent / f"{name}-{kind}" for kind in ("link", "objects", "file"))
        self.objects.mkdir()
        self.regular_file.touch()
        self.replace_link(self.objects)
        self.url = f"file://{self.link}"

    def replace_link(self, target: Path) -> None:
        self.link.with_suffix(".new").symlink_to(target)
        self.link.with_suffix(".new").replace(self.link)

    def configure_region(self, cluster: Cluster, region: str = HOME, **options: int) -> None:
        cluster.client.admin.command("configureRegion", region, archive={"url": self.url, **options})

    @contextlib.contextmanager
    def run_outage(self, cluster: Cluster, is_enabled: bool = True, allows_gap: bool = False) -> Iterator[None]:
        if is_enabled:
            self.replace_link(self.regular_file)
        yield
        require_condition(allows_gap or "gap" not in list_shard_states(cluster.client), "no spool has overflowed")
        self.replace_link(self.objects)
        wait_until(lambda: list_shard_states(cluster.client) == {"healthy"}, "every shard uploads")


def flush_archives(cluster: Cluster) -> None:
    """Returns once every shard has uploaded a new head, which an erasure waits for."""
    cluster.client.admin.command("eraseDatabase", "absent")


def run_region_restore(cluster: Cluster, url: str, key_path: Path, region: str = HOME, *flags: str) -> tuple[int, str]:
    """Returns the exit status and the output of `hearthdb restore --archive`."""
    options = ["--archive", url, "--key-file", key_path, "--region", region, "--dir", cluster.directory]
    result = run_hearthdb("restore", *options, *flags, check=False)
    return result.returncode, " ".join((result.stdout + result.stderr).split())
