"""A client whose contending transactions outnumber its connections."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.client_session import ClientSession

from harness import Client, Cluster, assert_promise

WRITER_COUNT, DURATION_S = 40, 15


@pytest.mark.slow
@pytest.mark.known_issue("A client with a small pool starves beside a second client", is_deterministic=False)
@pytest.mark.parametrize("pool_size", [5, 100], ids=["trigger", "control"])
def test_small_pool_beside_a_second_client(small_cluster: Cluster, pool_size: int) -> None:
    """Two clients with 40 writers each increment one document. The first gets at least 5% of the commits."""
    small_cluster.create_named_database().counters.insert_one({"_id": 0, "value": 0})

    def build_writer(client: Client) -> Callable[[], None]:
        def increment_counter(session: ClientSession) -> None:
            [counter] = client.user_a.counters.find({"_id": 0}, session=session)
            time.sleep(0.02)
            client.user_a.counters.update_one({"_id": 0}, {"$set": {"value": counter["value"] + 1}}, session=session)

        def run_transaction() -> None:
            with client.start_session() as session:
                session.with_transaction(increment_counter)

        return run_transaction

    writers = [build_writer(small_cluster.connect_client(maxPoolSize=size)) for size in (pool_size, 100)]
    deadline = time.monotonic() + DURATION_S

    def count_commits(run_transaction: Callable[[], None]) -> int:
        commit_count = 0
        while time.monotonic() < deadline:
            run_transaction()
            commit_count += time.monotonic() < deadline
        return commit_count

    with ThreadPoolExecutor(2 * WRITER_COUNT) as executor:
        counts = list(executor.map(count_commits, writers * WRITER_COUNT))
    first_count, second_count = sum(counts[::2]), sum(counts[1::2])
    assert_promise(20 * first_count >= first_count + second_count, f"{first_count=}, {second_count=}")
