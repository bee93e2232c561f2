"""Moves and restores leave the last free space of a disk to the clients' writes."""

import contextlib
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness import BINARY_PATH, Cluster, Database, assert_promise, run_cluster, run_hearthdb, wait_until
from journal_writers import run_writers
from node_status import read_log
from region_helpers import REGION, create_databases, run_region
from scenarios.node_disks import SETTINGS, mount_small_disk

OTHER_REGION = "eu-west"
DOCUMENT_COUNT = 30
# 12 MiB above twice the reserve.
FREE_BYTES = 44 << 20


def fill_databases(cluster: Cluster, region: str) -> list[Database]:
    """Creates 12 databases of 3 MB."""
    databases, generator = [cluster.create_database(region) for _ in range(12)], random.Random(1)
    for database in databases:
        database.documents.insert_many({"data": generator.randbytes(100_000)} for _ in range(DOCUMENT_COUNT))
    return databases


def restart_beside_ballast(cluster: Cluster, disk: Path, free_bytes: int) -> str:
    """Restarts one store on `disk` with `free_bytes`, and returns its name."""
    store = cluster.list_nodes("store", REGION)[0]
    wait_until(lambda: len(list(Path(store.data_dir).rglob("*.log"))) < 8, "checkpoints cover most of the log")
    cluster.wait_for_replicas(REGION)
    cluster.kill_nodes(store.name)
    Path(store.data_dir).symlink_to(shutil.move(store.data_dir, disk / store.name))
    (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - free_bytes))
    cluster.restart_node(store.name)
    cluster.wait_for_replicas(REGION)
    return store.name


@contextlib.contextmanager
def check_writes_beside_ballast(cluster: Cluster, disk: Path) -> Iterator[None]:
    """Restarts one store on `disk` with `FREE_BYTES`. Fails if a write is rejected, or that store finds it full."""
    store_name = restart_beside_ballast(cluster, disk, FREE_BYTES)
    with run_writers(create_databases(cluster, 2)) as writers:
        yield
        writers.wait_for_commits()
    assert_promise("disk space changed" not in read_log(cluster, store_name), f"{store_name} has found its disk full")
    (disk / "ballast").unlink()


def test_moves_wait_for_space_on_the_smallest_disk(tmp_path: Path) -> None:
    arguments = ["--fronts", 1, "--rtt-ms", "2-4", *(f"--set={value}" for value in SETTINGS)]
    with mount_small_disk(tmp_path) as disk, run_cluster([REGION, OTHER_REGION], arguments) as cluster:
        admin, databases = cluster.connect_client().admin, fill_databases(cluster, OTHER_REGION)
        names = [database.name for database in databases]
        with check_writes_beside_ballast(cluster, disk):
            run_hearthdb("move-database", *names, "--to-region", REGION, "--no-wait", "--uri", cluster.get_uri())
            wait_until(lambda: shutil.disk_usage(disk).free < FREE_BYTES - (4 << 20), "the moves have started")
            time.sleep(3)
            assert admin.command("listMoves")["moves"]
        wait_until(lambda: not admin.command("listMoves")["moves"], "the moves have finished")
        assert {admin.command("describeDatabase", name)["region"] for name in names} == {REGION}
        assert {database.documents.count_documents({}) for database in databases} == {DOCUMENT_COUNT}


def test_restore_replaces_more_databases_than_the_free_space_holds(tmp_path: Path) -> None:
    settings = [*SETTINGS, f"raft_log.checkpoint_log_bytes={1 << 20}", "storage.erasure_deadline_seconds=8"]
    with mount_small_disk(tmp_path) as disk, run_region(*settings) as cluster:
        databases, path = fill_databases(cluster, REGION), tmp_path / "backup"
        run_hearthdb("backup", "--all", "--output", path, "--uri", cluster.get_uri())
        for database in databases:
            database.documents.insert_one({})
        with check_writes_beside_ballast(cluster, disk):
            run_hearthdb("restore", "--drop", "--input", path, "--uri", cluster.get_uri())
        assert {database.documents.count_documents({}) for database in databases} == {DOCUMENT_COUNT}


def test_region_without_space_delays_no_restore_into_another(tmp_path: Path) -> None:
    arguments, path = ["--fronts", 1, "--rtt-ms", "2-4", *(f"--set={value}" for value in SETTINGS)], tmp_path / "backup"
    with mount_small_disk(tmp_path) as disk, run_cluster([REGION, OTHER_REGION], arguments) as cluster:
        client, uri = cluster.connect_client(), cluster.get_uri()
        regions = {"a_before": OTHER_REGION, "b_refused": REGION, "c_after": OTHER_REGION}
        for name, region in regions.items():
            client.admin.command("createDatabase", name, region=region)
            client[name].documents.insert_one({})
        run_hearthdb("backup", *regions, "--concurrency", 1, "--output", path, "--uri", uri)
        for name in regions:
            client[name].documents.insert_one({})
        restart_beside_ballast(cluster, disk, free_bytes=28 << 20)
        options = ["--drop", "--concurrency", "1", "--input", str(path), "--uri", uri]
        result = subprocess.run([BINARY_PATH, "restore", *options], capture_output=True, timeout=60, check=False)
        assert (result.returncode, b"the disk of its store is full" in result.stderr) == (1, True)
        assert [client[name].documents.count_documents({}) for name in regions] == [1, 2, 1]
