"""A scan's memory is in proportion to its results."""

import threading
import time
from collections.abc import Callable

import pytest

from harness import Cluster, Database, assert_promise, require_condition
from markers import with_trigger

MEMORY_BUDGET_MIB = 128
# The whole budget of the store, the limit of 100 MiB on one statement, and a margin for the allocator.
MAX_GROWTH_MIB = MEMORY_BUDGET_MIB + 100 + 72
limit_memory_budget = pytest.mark.cluster_settings(
    arguments=("--set", f"storage.memory_budget_bytes={MEMORY_BUDGET_MIB << 20}")
)


def measure_store_growth_mib(cluster: Cluster, run_statement: Callable[[], None]) -> int:
    """Returns the largest increase of a store's RSS while `run_statement` runs."""
    process_ids = [node.pid for node in cluster.list_nodes("store")]
    initial_mib = {process_id: cluster.read_rss_mib(process_id) or 0 for process_id in process_ids}
    growth_samples_mib, stop_event = [0], threading.Event()

    def sample_growth() -> None:
        while not stop_event.wait(0.005):
            growth_samples_mib.extend((cluster.read_rss_mib(pid) or 0) - initial_mib[pid] for pid in process_ids)

    thread = threading.Thread(target=sample_growth)
    thread.start()
    try:
        run_statement()
    finally:
        stop_event.set()
        thread.join()
    return max(growth_samples_mib)


def insert_notes(database: Database, small_count: int, large_count: int, large_bytes: int) -> None:
    """Inserts small documents, and then large ones with higher ids."""
    database.notes.create_index("kind")
    database.notes.insert_many({"_id": index, "kind": "note"} for index in range(small_count))
    for index in range(large_count):
        database.notes.insert_one({"_id": 10_000 + index, "kind": "file", "data": f"{index:08}" * (large_bytes // 8)})
    time.sleep(5)


@pytest.mark.slow
@limit_memory_budget
@with_trigger
def test_find_of_small_documents_reads_no_large_neighbours(small_cluster: Cluster, is_triggered: bool) -> None:
    """A `find` that fetches 40 documents of 30 bytes through an index stays within the store's memory budget."""
    database = small_cluster.create_named_database()
    small_count = 40 if is_triggered else 30
    insert_notes(database, small_count, large_count=220, large_bytes=4_000_000)

    def find_notes() -> None:
        require_condition(len(list(database.notes.find({"kind": "note"}))) == small_count, "all notes are found")

    growth_mib = measure_store_growth_mib(small_cluster, find_notes)
    assert_promise(growth_mib <= MAX_GROWTH_MIB, f"a find of {small_count} small documents took {growth_mib} MiB")


@pytest.mark.slow
@limit_memory_budget
@with_trigger
def test_collection_scan_has_bounded_memory(small_cluster: Cluster, is_triggered: bool) -> None:
    """A count without an index stays within the store's memory budget, also if large documents follow small ones."""
    database = small_cluster.create_named_database()
    insert_notes(database, small_count=700 if is_triggered else 1, large_count=880, large_bytes=1_000_000)

    def count_notes() -> None:
        require_condition(database.notes.count_documents({"is_starred": True}) == 0, "no note matches")

    growth_mib = measure_store_growth_mib(small_cluster, count_notes)
    assert_promise(growth_mib <= MAX_GROWTH_MIB, f"a count without results took {growth_mib} MiB")
