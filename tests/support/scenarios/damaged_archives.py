"""Steps that the tests of damaged and full archives share."""

from pathlib import Path

from harness import (
    REGIONS,
    Cluster,
)

HOME, OTHER_REGION = REGIONS[:2]


def configure_archive(cluster: Cluster, url: str, region: str = HOME, **options: int) -> None:
    cluster.client.admin.command("configureRegion", region, archive={"url": url, **options})


def flip_bit(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
