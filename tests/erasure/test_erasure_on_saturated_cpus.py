"""`compact` erases a deleted document in time, also in a busy database on saturated CPUs."""

import base64
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, assert_promise, require_condition, run_small_cluster

DEADLINE_S = 20
DOCUMENT_BYTES = 20_000
BATCH_SIZE = 100
DOCUMENT_COUNT = 15_000
MARKER_COUNT = 8
SETTINGS = (f"storage.erasure_deadline_seconds={DEADLINE_S}", "storage.memory_budget_bytes=67108864")


def list_stored_markers(cluster: Cluster, markers: list[str]) -> set[str]:
    directories = [node.data_dir for node in cluster.list_nodes("store")]
    command = ["grep", "-rahoF", "-e", "\n".join(markers), *directories]
    return set(subprocess.run(command, capture_output=True, text=True, check=False).stdout.split())


def start_busy_processes(cluster: Cluster) -> None:
    """Occupies each CPU of this process at normal priority until the cluster stops."""
    for _ in os.sched_getaffinity(0):
        process = subprocess.Popen(["sh", "-c", "while :; do :; done"])
        cluster.cleanup.callback(process.wait)
        cluster.cleanup.callback(process.kill)


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize(
    ("is_saturated", "is_repeated"),
    [
        pytest.param(True, True, id="repeated_compact"),
        pytest.param(True, False, id="single_compact"),
        pytest.param(False, True, id="control"),
    ],
)
def test_erasure_on_saturated_cpus(is_saturated: bool, is_repeated: bool) -> None:
    """A database of 300 MB gets up to 20 MB/s of updates. With `is_repeated`, a `compact` follows each batch."""
    arguments = ["--stores", 1, *(argument for setting in SETTINGS for argument in ("--set", setting))]
    with run_small_cluster(1, arguments) as cluster:
        database, stop_event = cluster.create_named_database(), threading.Event()

        def write_documents(indexes: list[int]) -> None:
            updates = [
                {"q": {"_id": index}, "u": {"body": os.urandom(DOCUMENT_BYTES)}, "upsert": True} for index in indexes
            ]
            database.command("update", "entries", updates=updates)

        def update_documents() -> None:
            while not stop_event.wait(0.1):
                write_documents(random.sample(range(DOCUMENT_COUNT), BATCH_SIZE))
                if is_repeated:
                    database.command("compact", "entries")

        for start in range(0, DOCUMENT_COUNT, BATCH_SIZE):
            write_documents(list(range(start, start + BATCH_SIZE)))
        markers = [base64.b32encode(os.urandom(15)).decode() for _ in range(MARKER_COUNT)]
        with ThreadPoolExecutor() as executor:
            if is_saturated:
                start_busy_processes(cluster)
            load = executor.submit(update_documents)
            try:
                for index, marker in enumerate(markers):
                    database.notes.insert_one(
                        {"_id": index, "text": os.urandom(6).hex() + marker + os.urandom(6).hex()}
                    )
                    time.sleep(2)
                require_condition(list_stored_markers(cluster, markers), "the files have a marker")
                database.notes.delete_many({})
                database.command("compact", "notes")
                time.sleep(1.5 * DEADLINE_S)
                stored_markers = list_stored_markers(cluster, markers)
                lag_s = cluster.sum_metric("hearthdb_storage_erasure_lag_seconds", "store")
            finally:
                stop_event.set()
            load.result()

        description = f"no file has a deleted document after 1.5 deadlines: {len(stored_markers)=}, {lag_s=}"
        assert_promise(not stored_markers, description)
