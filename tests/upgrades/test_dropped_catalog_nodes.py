"""Catalog nodes that `--lost-nodes` dropped on release 0.1.0 vote again after the upgrade.

Running this file with `HEARTHDB_BINARY` set to a build of 0.1.0 writes the archive.
"""

import shutil
import tarfile
import tempfile
from pathlib import Path

from control import PASSWORD
from data_fixture import FIXTURE_REGIONS, build_topology_arguments, clear_file_metadata
from harness import FIXTURE_DIRECTORY, open_cluster, run_hearthdb, wait_until
from region_helpers import wait_until_ready

ARCHIVE_PATH = FIXTURE_DIRECTORY / "override/0.1.0.tar.xz"


def test_dropped_catalog_nodes_vote_again(tmp_path: Path) -> None:
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path / "cluster")
    with open_cluster(tmp_path / "cluster", FIXTURE_REGIONS) as cluster:
        admin = cluster.connect_client(username="root", password=PASSWORD).admin
        wait_until(
            lambda: [replica["state"] for replica in admin.command("describeCatalog")["replicas"]] == ["healthy"] * 3,
            "all three catalog nodes vote",
        )


def write_archive(directory: Path) -> None:
    with open_cluster(directory, FIXTURE_REGIONS, build_topology_arguments()) as cluster:
        cluster.connect_client().admin.command("updateUser", "root", pwd=PASSWORD)
        cluster.close_clients()
        survivor, *lost_nodes = (node.name for node in cluster.list_nodes("catalog"))
        cluster.kill_nodes(survivor, *lost_nodes)
        run_hearthdb("cluster", "restart", survivor, "--dir", directory, "--lost-nodes", ",".join(lost_nodes))
        wait_until_ready(cluster, survivor)
        names = [survivor, *(node.name for node in cluster.list_nodes("store"))]
        cluster.kill_nodes(*names)
    with tarfile.open(ARCHIVE_PATH, "x:xz") as archive:
        for name in ("layout.json", *names):
            archive.add(directory / name, name, filter=clear_file_metadata)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory, "cluster"))
