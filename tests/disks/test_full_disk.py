"""Disks that fill up while the stores run, so that their writes fail with ENOSPC."""

import errno
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from harness import Document, wait_until
from region_helpers import REGION, run_region
from scenarios.node_disks import OUT_OF_DISK_SPACE, generate_document, mount_small_disk
from store_outage import StoreOutage


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    with mount_small_disk(tmp_path) as path:
        yield path


# Without a reserve, only ENOSPC itself tells a store that its disk is full.
@pytest.mark.parametrize("min_free_disk_bytes", [0, 16 << 20])
def test_writes_are_rejected_and_resume_without_a_restart(small_disk: Path, min_free_disk_bytes: int) -> None:
    settings = [f"raft_log.{key}={1 << 20}" for key in ("max_segment_bytes", "checkpoint_log_bytes")]
    with run_region(f"storage.min_free_disk_bytes={min_free_disk_bytes}", *settings) as cluster:
        outage = StoreOutage(cluster)
        outage.kill_stores()
        for store in cluster.list_nodes("store"):
            Path(store.data_dir).symlink_to(shutil.move(store.data_dir, small_disk / store.name))
        outage.restart_stores_sequentially()
        documents = outage.retry_on_expired_proof(cluster.create_database).documents
        acknowledged: list[Document] = []

        def insert_next_document() -> bool:
            """Reuses the `_id` of a rejected insert, so the next call fails if that one was applied."""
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
        outage.kill_stores()
        outage.restart_stores_sequentially()
        outage.retry_on_expired_proof(lambda: cluster.wait_for_replicas(REGION))
        assert outage.retry_on_expired_proof(lambda: documents.find().to_list()) == acknowledged
