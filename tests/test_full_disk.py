"""Disks that fill up while the stores run, so that their writes fail with ENOSPC."""

import errno
import random
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from harness import Document, wait_until
from region_helpers import REGION, list_stores, run_region, wait_for_suspension, wait_until_ready

OUT_OF_DISK_SPACE = 14031
UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--mount"]


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    """A tmpfs in the mount namespace of a child process. A user namespace lets any user mount it."""
    script = 'mount -t tmpfs -o size=128m tmpfs "$0" && dd if=/dev/null of="$0/probe" oflag=direct && echo && read line'
    command = [*UNSHARE_COMMAND, "sh", "-c", script, str(tmp_path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        if not (child.stdout and child.stdout.readline()):
            pytest.skip("needs user namespaces, and a tmpfs with O_DIRECT (Linux 6.6)")
        yield Path(f"/proc/{child.pid}/root{tmp_path}")


def generate_document(id: int) -> Document:
    return {"_id": id, "data": random.Random(id).randbytes(100_000)}


# Without a reserve, only ENOSPC itself tells a store that its disk is full.
@pytest.mark.parametrize("min_free_disk_bytes", [0, 16 << 20])
def test_writes_are_refused_and_resume_without_a_restart(small_disk: Path, min_free_disk_bytes: int) -> None:
    settings = [f"raft_log.{key}={1 << 20}" for key in ("max_segment_bytes", "checkpoint_log_bytes")]
    with run_region(f"storage.min_free_disk_bytes={min_free_disk_bytes}", *settings) as cluster:
        cluster.kill_nodes(*list_stores(cluster))
        for store in cluster.list_nodes("store"):
            Path(store.data_dir).symlink_to(shutil.move(store.data_dir, small_disk / store.name))
            cluster.restart_node(store.name)
        documents = cluster.create_database().documents
        acknowledged: list[Document] = []

        def insert_next_document() -> bool:
            """Reuses the `_id` of a refused insert, so the next call fails if that one was applied."""
            document = generate_document(len(acknowledged))
            try:
                documents.insert_one(document)
            except OperationFailure as error:
                assert error.code == OUT_OF_DISK_SPACE and "disk" in str(error)
                return False
            acknowledged.append(document)
            return True

        assert all(insert_next_document() for _ in range(30))
        stores = cluster.list_nodes("store")
        with pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"):
            (small_disk / "ballast").write_bytes(bytes(128 << 20))
        assert not all(insert_next_document() for _ in range(500))
        assert documents.find().to_list() == acknowledged

        (small_disk / "ballast").unlink()
        for _ in range(30):
            wait_until(insert_next_document, "writes resume")
        cluster.wait_for_replicas(REGION)
        assert cluster.list_nodes("store") == stores
        cluster.kill_nodes(*list_stores(cluster))
        for store in stores:
            cluster.restart_node(store.name)
        cluster.wait_for_replicas(REGION)
        assert documents.find().to_list() == acknowledged


def test_store_with_space_for_one_shard_is_rebuilt_while_leaders_change(small_disk: Path) -> None:
    settings = [f"raft_log.{key}={1 << 20}" for key in ("max_segment_bytes", "checkpoint_log_bytes")]
    settings += ["raft_log.max_retained_log_bytes=1", "placement.shards_per_store_thread=1"]
    with run_region(f"storage.min_free_disk_bytes={4 << 20}", *settings) as cluster:
        admin, databases = cluster.connect_client().admin, {}
        while len(databases) < 3:
            database = cluster.create_database()
            databases[admin.command("describeDatabase", database.name)["shard"]] = database
        documents = [generate_document(id) for id in range(200)]
        for database in databases.values():
            database.documents.insert_many(documents[:170])
        cluster.wait_for_replicas(REGION)
        store, *other_stores = cluster.list_nodes("store")

        def measure_engine_bytes() -> int:
            return sum(path.stat().st_size for path in Path(store.data_dir).rglob("*.segment"))

        # Each shard has 17 MB on the store, and needs a snapshot of 20 MB. The disk has room for one.
        wait_until(lambda: measure_engine_bytes() > 50e6, "the store has written its checkpoints")
        cluster.kill_nodes(store.name)
        for document in documents[170:]:
            for database in databases.values():
                database.documents.insert_one(document)
        wait_for_suspension(cluster, store.name)
        Path(store.data_dir).symlink_to(shutil.move(store.data_dir, small_disk / store.name))
        (small_disk / "ballast").write_bytes(bytes(shutil.disk_usage(small_disk).free - (32 << 20)))
        cluster.restart_node(store.name)

        def sum_store_metric(name: str) -> float:
            lines = store.fetch_endpoint("/metrics").splitlines()
            return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

        wait_until(lambda: sum_store_metric("hearthdb_store_snapshot_requests_queued_total"), "an import waits")
        for other_store in other_stores:
            cluster.kill_nodes(other_store.name)
            cluster.restart_node(other_store.name)
            wait_until_ready(cluster, other_store.name)
        wait_until_ready(cluster, store.name)
        assert sum_store_metric("hearthdb_store_snapshots_installed_total") >= 3
        assert "the disk is full" not in Path(store.log_file).read_text()

        cluster.kill_nodes(other_stores[0].name)
        for database in databases.values():
            database.documents.update_one({"_id": 0}, {"$set": {"data": documents[0]["data"]}})
            assert database.documents.find().to_list() == documents
