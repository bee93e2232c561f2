"""Runs PyMongo's `bulk_write` of mixed request types in a transaction, after a front has stopped.

PyMongo retries a failed connection attempt inside a transaction too, and then sends only the first run of requests.
"""

import pytest
from pymongo import DeleteOne, InsertOne, MongoClient
from pymongo.client_session import ClientSession

from drivers.connector_cases import build_uri, start_second_front
from faults.harness import Cluster, Verdict, capture_status, define_case, require_condition, wait_until

CLIENT_COUNT = 20


def replace_entry(client: MongoClient, index: int) -> None:
    def run_bulk_write(session: ClientSession) -> None:
        client.user_a.entries.bulk_write([DeleteOne({"client": index}), InsertOne({"client": index})], session=session)

    with client.start_session() as session:
        session.with_transaction(run_bulk_write)


def judge_transactions(cluster: Cluster, stops_front: bool, max_adaptive_retries: int = 2) -> Verdict:
    """Each client has discovered both fronts, and opens its first pooled connection for the transaction."""
    entries = cluster.create_database().entries
    entries.insert_many([{"client": index} for index in range(CLIENT_COUNT)])
    uri = build_uri(cluster, start_second_front(cluster))
    clients = [
        cluster.cleanup.enter_context(MongoClient(uri, localThresholdMS=1000, maxAdaptiveRetries=max_adaptive_retries))
        for _ in range(CLIENT_COUNT)
    ]
    require_condition(wait_until(lambda: all(len(client.nodes) == 2 for client in clients), 10), "2 fronts are known")
    if stops_front:
        cluster.processes[-1].terminate()
        cluster.processes[-1].wait(30)
    statuses = [capture_status(replace_entry, client, index) for index, client in enumerate(clients)]
    require_condition("ok" in statuses, f"a transaction commits, but {statuses=}")
    stored_count = entries.count_documents({})
    return stored_count == CLIENT_COUNT, f"{statuses.count('ok')} commits left {stored_count} of {CLIENT_COUNT} entries"


@pytest.mark.slow
@pytest.mark.known_issue(
    "PyMongo's bulk_write skips requests after a failed connection attempt", is_deterministic=False
)
@define_case()
def check_transactional_bulk_write_after_front_stop(cluster: Cluster) -> Verdict:
    """A transaction that deletes and inserts an entry keeps one, although its first connection attempt was refused."""
    return judge_transactions(cluster, stops_front=True)


@pytest.mark.slow
@define_case()
def check_transactional_bulk_write_after_front_stop_control(cluster: Cluster) -> Verdict:
    """The same if both fronts keep running."""
    return judge_transactions(cluster, stops_front=False)


@pytest.mark.slow
@define_case()
def check_transactional_bulk_write_without_adaptive_retries(cluster: Cluster) -> Verdict:
    """The same if a front stops and the clients have `maxAdaptiveRetries=0`."""
    return judge_transactions(cluster, stops_front=True, max_adaptive_retries=0)
