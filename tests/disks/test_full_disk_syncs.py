"""Checks stores whose file systems report a full disk at the sync. Needs `cc` on PATH."""

import errno
import os
import time

import pymongo
import pytest

from faults.disk_faults import list_stores, wait_until_ready
from harness import Cluster, assert_promise, poll_until, require_condition, wait_until
from outcomes import capture_outcome

ERASURE_DEADLINE_S = 60
DOCUMENT_COUNT = 500
DROP_COUNT = 6


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--set", f"storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}"))
@pytest.mark.parametrize("has_drops", [True, False], ids=["trigger", "control"])
def test_full_disks_at_the_sync(small_cluster: Cluster, has_drops: bool) -> None:
    """All databases serve once the stores' syncs no longer fail with ENOSPC. The control writes instead of dropping."""
    stores, step_s = list_stores(small_cluster, has_fault_shim=True), ERASURE_DEADLINE_S / 10
    for store in stores:
        store.kill()
    for store in stores:
        store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")
    databases = [small_cluster.create_named_database(f"user_{index}") for index in range(48)]
    for database in databases:
        database.entries.insert_many({"body": os.urandom(2000)} for _ in range(DOCUMENT_COUNT))
    # A checkpoint follows each change within `step_s`, and the erasure of a drop follows that within `step_s`.
    time.sleep(step_s + 2)
    metric = "hearthdb_storage_checkpoints_total"
    checkpoint_counts = {store: store.read_metric(metric) for store in stores}
    for database in databases[-DROP_COUNT:]:
        if has_drops:
            small_cluster.client.drop_database(database.name)
        else:
            database.entries.insert_one({})
    wait_until(
        lambda: all(store.read_metric(metric) > count for store, count in checkpoint_counts.items()),
        "every store has written a checkpoint",
    )
    time.sleep(2)
    for store in stores:
        store.set_fault("sync", errno.ENOSPC, "worker-")
    time.sleep(2 * step_s)
    for store in stores:
        store.clear_fault()

    def count_documents(index: int) -> object:
        with pymongo.timeout(0.5):
            return capture_outcome(databases[index].entries.count_documents, {})

    def list_failures() -> list[object]:
        return [
            outcome for outcome in map(count_documents, range(len(databases) - DROP_COUNT)) if outcome != DOCUMENT_COUNT
        ]

    is_serving = poll_until(lambda: not list_failures(), 30, 1)
    failures = list_failures()
    assert_promise(
        is_serving,
        f"30 s after the disks have space again, {len(failures)} databases fail: {failures[:1]}; "
        f"damaged replicas: {[store.read_metric('hearthdb_store_damaged_replicas_total') for store in stores]}",
    )
