"""Runs PyMongo's `bulk_write` of mixed request types in a transaction, after a front has stopped.

PyMongo retries a failed connection attempt inside a transaction too, and then sends only the first run of requests.
"""

import pytest
from pymongo import DeleteOne, InsertOne, MongoClient
from pymongo.client_session import ClientSession

from harness import Client, Cluster, Document, assert_promise, poll_until, require_condition
from outcomes import capture_status
from scenarios.driver_programs import build_uri, start_second_front

CLIENT_COUNT = 20


def replace_entry(client: Client, index: int) -> None:
    def run_bulk_write(session: ClientSession) -> None:
        client.user_a.entries.bulk_write([DeleteOne({"client": index}), InsertOne({"client": index})], session=session)

    with client.start_session() as session:
        session.with_transaction(run_bulk_write)


def assert_transactions(cluster: Cluster, stops_front: bool, max_adaptive_retries: int = 2) -> None:
    """Each client has discovered both fronts, and opens its first pooled connection for the transaction."""
    entries = cluster.create_named_database().entries
    entries.insert_many([{"client": index} for index in range(CLIENT_COUNT)])
    uri = build_uri(cluster, start_second_front(cluster))
    clients = [
        cluster.cleanup.enter_context(
            MongoClient[Document](uri, localThresholdMS=1000, maxAdaptiveRetries=max_adaptive_retries)
        )
        for _ in range(CLIENT_COUNT)
    ]
    require_condition(poll_until(lambda: all(len(client.nodes) == 2 for client in clients), 10), "2 fronts are known")
    if stops_front:
        cluster.processes[-1].terminate()
        cluster.processes[-1].wait(30)
    statuses = [capture_status(replace_entry, client, index) for index, client in enumerate(clients)]
    require_condition("ok" in statuses, f"a transaction commits, but {statuses=}")
    stored_count = entries.count_documents({})
    assert_promise(
        stored_count == CLIENT_COUNT, f"{statuses.count('ok')} commits left {stored_count} of {CLIENT_COUNT} entries"
    )


@pytest.mark.slow
@pytest.mark.parametrize(
    "stops_front",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue(
                "PyMongo's bulk_write skips requests after a failed connection attempt", is_deterministic=False
            ),
        ),
        pytest.param(False, id="control"),
    ],
)
def test_transactional_bulk_write_after_front_stop(small_cluster: Cluster, stops_front: bool) -> None:
    """A transaction that deletes and inserts an entry keeps one, although its first connection attempt was rejected.

    Control: the same if both fronts keep running.
    """
    assert_transactions(small_cluster, stops_front)


@pytest.mark.slow
def test_transactional_bulk_write_without_adaptive_retries(small_cluster: Cluster) -> None:
    """The same if a front stops and the clients have `maxAdaptiveRetries=0`."""
    assert_transactions(small_cluster, stops_front=True, max_adaptive_retries=0)
