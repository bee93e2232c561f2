"""A client whose contending transactions outnumber its connections, or exceed the timeout of their slots."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.client_session import ClientSession

from harness import Client, Cluster, assert_promise

WRITER_COUNT, DURATION_S = 40, 15
SAMPLE_INTERVAL_S, SAMPLE_COUNT, WINDOW_SAMPLE_COUNT = 0.05, 500, 20


def build_writer(client: Client, delay_s: float = 0.02) -> Callable[[], int]:
    """Returns a function that commits one increment, and returns its number of attempts."""

    def run_transaction() -> int:
        attempt_count = 0

        def increment_counter(session: ClientSession) -> None:
            nonlocal attempt_count
            attempt_count += 1
            [counter] = client.user_a.counters.find({"_id": 0}, session=session)
            time.sleep(delay_s)
            client.user_a.counters.update_one({"_id": 0}, {"$set": {"value": counter["value"] + 1}}, session=session)

        with client.start_session() as session:
            session.with_transaction(increment_counter)
        return attempt_count

    return run_transaction


@pytest.mark.slow
@pytest.mark.known_issue("A client with a small pool starves beside a second client", is_deterministic=False)
@pytest.mark.parametrize("pool_size", [5, 100], ids=["trigger", "control"])
def test_small_pool_beside_a_second_client(small_cluster: Cluster, pool_size: int) -> None:
    """Two clients with 40 writers each increment one document. The first gets at least 5% of the commits."""
    small_cluster.create_named_database().counters.insert_one({"_id": 0, "value": 0})
    writers = [build_writer(small_cluster.connect_client(maxPoolSize=size)) for size in (pool_size, 100)]
    deadline = time.monotonic() + DURATION_S

    def count_commits(run_transaction: Callable[[], int]) -> int:
        commit_count = 0
        while time.monotonic() < deadline:
            run_transaction()
            commit_count += time.monotonic() < deadline
        return commit_count

    with ThreadPoolExecutor(2 * WRITER_COUNT) as executor:
        counts = list(executor.map(count_commits, writers * WRITER_COUNT))
    first_count, second_count = sum(counts[::2]), sum(counts[1::2])
    assert_promise(20 * first_count >= first_count + second_count, f"{first_count=}, {second_count=}")


@pytest.mark.slow
@pytest.mark.known_issue("A client with more writers than connections stalls for 2 s", is_deterministic=False)
@pytest.mark.parametrize("pool_size", [10, 100], ids=["trigger", "control"])
def test_continuous_commits_with_a_small_pool(small_cluster: Cluster, pool_size: int) -> None:
    """40 writers of one client increment one document. They commit at least 5 times in any 20 samples of it.

    Each sample follows a write to another database, so a stall of the machine delays the samples too.
    """
    counters = small_cluster.create_named_database().counters
    counters.insert_one({"_id": 0, "value": 0})
    other_entries = small_cluster.create_named_database("user_b").entries
    run_transaction, stop_event = build_writer(small_cluster.connect_client(maxPoolSize=pool_size)), threading.Event()

    def run_writer() -> None:
        while not stop_event.is_set():
            run_transaction()

    def sample_counter() -> int:
        time.sleep(SAMPLE_INTERVAL_S)
        other_entries.insert_one({})
        [counter] = counters.find()
        return int(counter["value"])

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(run_writer) for _ in range(WRITER_COUNT)]
        try:
            values = [sample_counter() for _ in range(SAMPLE_COUNT)]
        finally:
            stop_event.set()
    for writer in writers:
        writer.result()
    commit_counts = [last - first for first, last in zip(values, values[WINDOW_SAMPLE_COUNT:], strict=False)]
    assert_promise(min(commit_counts) >= 5, f"{commit_counts[::WINDOW_SAMPLE_COUNT]=}")


@pytest.mark.slow
@pytest.mark.known_issue("The retries of writers that take over 250 ms have no order", is_deterministic=False)
@pytest.mark.parametrize("delay_s", [0.4, 0.02], ids=["trigger", "control"])
def test_attempts_of_slow_writers(small_cluster: Cluster, delay_s: float) -> None:
    """Ten writers increment one document, each within about `delay_s`. A commit takes at most 4 attempts on average."""
    small_cluster.create_named_database().counters.insert_one({"_id": 0, "value": 0})
    run_transaction = build_writer(small_cluster.connect_client(), delay_s)
    with ThreadPoolExecutor(10) as executor:
        attempt_counts = list(executor.map(lambda _: run_transaction(), range(50)))
    assert_promise(sum(attempt_counts) <= 4 * len(attempt_counts), f"{attempt_counts=}")
