"""`compact` on a disk that needs longer than the erasure deadline to merge the database. Needs `cc`."""

import os
import time

import pytest

from documents import count_files_with_marker
from faults.disk_faults import list_stores, wait_until_ready
from harness import Cluster, assert_promise, require_condition
from markers import with_trigger

DEADLINE_S = 10
SETTINGS = (f"--set=storage.erasure_deadline_seconds={DEADLINE_S}", "--set=storage.memory_budget_bytes=67108864")


@pytest.mark.slow
@pytest.mark.known_issue("A purge on a slow disk misses the erasure deadline", is_deterministic=False)
@pytest.mark.cluster_settings(arguments=SETTINGS)
@with_trigger
def test_erasure_on_a_slow_disk(small_cluster: Cluster, is_triggered: bool) -> None:
    """A deleted document leaves a database of 200 MB in time.

    Each write to a segment takes 300 ms, except in the control.
    """
    store = list_stores(small_cluster, has_fault_shim=True)[0]
    store.kill()
    store.start()
    require_condition(wait_until_ready([store]), "the store restarts")
    database, marker = small_cluster.create_named_database(), os.urandom(16)
    database.entries.insert_one({"_id": 0, "body": os.urandom(500) + marker + os.urandom(500)})
    database.entries.insert_many({"_id": index, "body": os.urandom(100_000)} for index in range(1, 2000))
    time.sleep(DEADLINE_S)
    require_condition(count_files_with_marker(store.data_directory, marker), "a file has the marker")
    if is_triggered:
        store.set_fault("write", -300, ".segment")
    # A purge rewrites only the tables in whose key range a row was written.
    database.entries.delete_many({"_id": {"$in": list(range(0, 2000, 10))}})
    database.command("compact", "entries")
    time.sleep(1.5 * DEADLINE_S)
    file_count = count_files_with_marker(store.data_directory, marker)
    lag_s = store.read_metric("hearthdb_storage_erasure_lag_seconds")
    # The disk must be slow, and not stalled.
    require_condition(store.is_ready(), f"the store is ready: {store.fetch_endpoint('/ready')}")
    assert_promise(file_count == 0, f"after 1.5 deadlines, {file_count=} have the document, and {lag_s=}")
