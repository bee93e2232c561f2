"""A store sheds an overload that is spread over many fronts and shards, and loses no commit."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pymongo.errors import OperationFailure

from harness import run_cluster, run_hearthdb, wait_until

DATABASE_COUNT = 1000
WRITER_COUNT = 16
OVERLOAD_ERROR_CODE = 462
# Longer than the store's MAX_UNCONFIRMED_WAIT.
PAUSE_DURATION_S = 0.6
# Each front thread sees only a few requests per shard. The store's thread sees all of them.
CLUSTER_ARGUMENTS = (
    *("--stores", 1, "--zones", 1, "--fronts", 4, "--front-threads", 2, "--set", "placement.min_shard_count=48"),
    *("--set", "front.overload_target_delay_ms=1", "--set", "front.max_burst_wait_ms=0"),
)


def test_store_rejects_an_overload_and_empties_its_queue(tmp_path: Path) -> None:
    with run_cluster(["us-east"], CLUSTER_ARGUMENTS) as cluster:
        bench = ("bench", "--dir", cluster.directory, "--threads", 2, "--json", "--model-file", tmp_path / "model")
        run_hearthdb(*bench, "load", "--databases", DATABASE_COUNT, "--database-kb", 16)
        initial_rejection_count = cluster.sum_metric("hearthdb_store_admission_refusals_total", "store")

        def run_until_rejection() -> bool:
            # The generator checks every reply, and finally compares the documents with its acknowledged commits.
            report = json.loads(run_hearthdb(*bench, "run", "--warmup-seconds", 0, "--seconds", 2).stdout)
            assert report["series"]["steady"]["commits_per_second"] > 0
            return cluster.sum_metric("hearthdb_store_admission_refusals_total", "store") > initial_rejection_count

        wait_until(run_until_rejection, "the store refuses a transaction")
        wait_until(lambda: cluster.sum_metric("hearthdb_store_admission_waiters", "store") == 0, "no request waits")
        entries = cluster.create_database().entries
        entries.insert_one({"_id": 1})
        assert entries.count_documents({}) == 1


def test_requests_run_once_after_a_long_wait_for_admission(tmp_path: Path) -> None:
    """A pause of the store extends the waits, so that it returns the requests to their fronts when their turn comes."""
    with run_cluster(["us-east"], CLUSTER_ARGUMENTS) as cluster, ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        bench = ("bench", "--dir", cluster.directory, "--threads", 2, "--json", "--model-file", tmp_path / "model")
        run_hearthdb(*bench, "load", "--databases", DATABASE_COUNT, "--database-kb", 16)
        counters = cluster.create_database().counters
        counters.insert_one({"_id": 0, "count": 0})
        (store,) = cluster.list_nodes("store")
        is_finished = threading.Event()

        def run_transactions() -> None:
            while not is_finished.is_set():
                run_hearthdb(*bench, "run", "--warmup-seconds", 0, "--seconds", 3)

        def increment_counter() -> int:
            increment_count = 0
            while not is_finished.is_set():
                try:
                    counters.update_one({"_id": 0}, {"$inc": {"count": 1}})
                    increment_count += 1
                except OperationFailure as error:
                    assert error.code == OVERLOAD_ERROR_CODE and error.has_error_label("NoWritesPerformed"), error
            return increment_count

        def pause_store_with_waiters() -> bool:
            if cluster.sum_metric("hearthdb_store_admission_waiters", "store") > 0:
                cluster.pause_node(store.name)
                time.sleep(PAUSE_DURATION_S)
                cluster.resume_node(store.name)
                time.sleep(PAUSE_DURATION_S)
            return cluster.sum_metric("hearthdb_store_admission_resends_total", "store") > 0

        generator = executor.submit(run_transactions)
        writers = [executor.submit(increment_counter) for _ in range(WRITER_COUNT)]
        try:
            wait_until(pause_store_with_waiters, "the store returns a request to its front")
        finally:
            is_finished.set()
        generator.result()
        increment_count = sum(writer.result() for writer in writers)
        assert counters.find_one() == {"_id": 0, "count": increment_count}
