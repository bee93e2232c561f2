"""The log that stores retain for a failed replica, on disks with less spare space. Needs `cc` and `unshare`."""

import os
import shutil

import pytest

from faults.disk_faults import list_stores, mount_small_disk, wait_until_ready
from harness import Cluster, assert_promise, poll_until, require_condition
from outcomes import capture_status
from scenarios.full_disks import ARGUMENTS, DISK_MIB

DOCUMENT_BYTES = 200_000
WRITE_COUNT = 2 * (DISK_MIB << 20) // DOCUMENT_BYTES


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=(*ARGUMENTS, "--set", "raft_log.max_segment_bytes=4194304"))
@pytest.mark.parametrize("fault", ["dead", "full_disk", "stalled_checkpoints", "control"])
def test_log_for_a_failed_store_leaves_space_for_writes(small_cluster: Cluster, fault: str) -> None:
    """Beside a failed store, one document can be overwritten with more bytes than the disks hold.

    Control: the same without a fault.
    """
    stores = list_stores(small_cluster, has_fault_shim=True)
    for store in stores:
        store.kill()
    for store in stores:
        store.move_to_disk(mount_small_disk(small_cluster, store.name, DISK_MIB))
        store.start()
    require_condition(wait_until_ready(stores), "the stores restart")
    entries = small_cluster.create_named_database().entries
    failed_store = stores[2]
    padding_path = failed_store.data_directory / "../padding"
    if fault == "dead":
        failed_store.kill()
    elif fault == "stalled_checkpoints":
        failed_store.set_fault("sync", 0, ".segment")
    elif fault == "full_disk":
        with padding_path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(padding_path).free - (1 << 20))

    def write_document() -> str:
        return str(capture_status(entries.replace_one, {"_id": 0}, {"body": os.urandom(DOCUMENT_BYTES)}, upsert=True))

    for index in range(WRITE_COUNT):
        # Checkpoints and the measurement of free space may be late. The log's entries expire only after 180 s.
        is_accepted = poll_until(lambda: write_document() == "ok", 20)
        assert_promise(is_accepted, f"write {index} was refused for 20 s: {write_document()}")
    failed_store.clear_fault()
    padding_path.unlink(missing_ok=True)
    if fault == "dead":
        failed_store.start()
    assert wait_until_ready(stores)
    small_cluster.wait_for_replicas("us-east")
