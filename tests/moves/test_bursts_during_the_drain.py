"""Checks a move over a link that needs longer for one burst of writes than the freeze may last."""

import os
import time

import pytest
from pymongo import ReplaceOne
from pymongo.client_session import ClientSession

from faults.disk_faults import ManagedNode, RateLimitedLink, wait_until_ready
from faults.network import PROXY_PORT_OFFSET
from harness import REGIONS, Cluster, Database, assert_promise, require_condition
from loops import run_loops
from outcomes import Failure, capture_status

SOURCE_REGION, TARGET_REGION = REGIONS[:2]
LINK_BYTES_PER_SECOND = 4e6
DOCUMENT_BYTES, BURST_DOCUMENT_COUNT = 100_000, 80
# The link needs 2 s for a burst, so the next one arrives during a drain that starts when the link falls idle.
BURST_INTERVAL_S = 3


def limit_link_to_target(cluster: Cluster) -> None:
    link, arguments = RateLimitedLink(LINK_BYTES_PER_SECOND), []
    for store in (ManagedNode(cluster, node.name) for node in cluster.list_nodes("store", TARGET_REGION)):
        link.forward_port(cluster, store.port + PROXY_PORT_OFFSET, store.port)
        arguments.append(f"--set=peer_addresses.{store.name}=127.0.0.1:{store.port + PROXY_PORT_OFFSET}")
    stores = [ManagedNode(cluster, node.name) for node in cluster.list_nodes("store", SOURCE_REGION)]
    for store in stores:
        store.kill()
    for store in stores:
        store.start(*arguments)
    require_condition(wait_until_ready(stores), "the source's stores have restarted")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize(
    ("has_slow_transaction", "commit_delay_s"),
    [(True, None), (True, 1), (False, None)],
    ids=["trigger", "transactions", "control"],
)
def test_move_beside_bursts_and_an_open_transaction(
    small_cluster: Cluster, has_slow_transaction: bool, commit_delay_s: float | None
) -> None:
    """A move succeeds if the database's writes need two thirds of the link, and a transaction that has written is open.

    With `commit_delay_s`, each burst is a transaction. Control: no transaction is open, so the move does not drain.
    """
    limit_link_to_target(small_cluster)
    database = small_cluster.create_named_database()
    database.drafts.insert_one({})
    database.entries.insert_many({"body": os.urandom(DOCUMENT_BYTES)} for _ in range(20))
    bodies: list[bytes] = []

    def replace_attachments(session: ClientSession | None) -> None:
        bodies[:] = (os.urandom(DOCUMENT_BYTES) for _ in range(BURST_DOCUMENT_COUNT))
        requests = [ReplaceOne({"_id": index}, {"body": body}, upsert=True) for index, body in enumerate(bodies)]
        database.attachments.bulk_write(requests, session=session)
        time.sleep(commit_delay_s or 0)

    def write_burst() -> None:
        if commit_delay_s is None:
            replace_attachments(None)
        else:
            with database.client.start_session() as session:
                session.with_transaction(replace_attachments)

    interval_s = BURST_INTERVAL_S - (commit_delay_s or 0)
    with database.client.start_session() as slow_session, run_loops([write_burst], interval_s):
        if has_slow_transaction:
            slow_session.start_transaction()
            database.drafts.insert_one({}, session=slow_session)
        status = capture_status(database.client.admin.command, "moveDatabase", database.name, toRegion=TARGET_REGION)
    assert_promise(status == "ok", f"the move failed with {status}")
    assert [document["body"] for document in database.attachments.find().sort("_id")] == bodies


@pytest.mark.slow
@pytest.mark.known_issue("A move fails beside transactions that use 70% of its link in bursts", is_deterministic=False)
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("interval_s", [1.5, 6], ids=["trigger", "control"])
def test_moves_beside_bursts_of_transactions(small_cluster: Cluster, interval_s: float) -> None:
    """Six moves succeed if transactions write in bursts at about 70% of the link's speed, or in the control at 30%."""
    limit_link_to_target(small_cluster)

    def move_beside_bursts(database: Database) -> str | Failure:
        def replace_attachments(session: ClientSession) -> None:
            bodies = (os.urandom(DOCUMENT_BYTES) for _ in range(BURST_DOCUMENT_COUNT))
            requests = [ReplaceOne({"_id": index}, {"body": body}, upsert=True) for index, body in enumerate(bodies)]
            database.attachments.bulk_write(requests, session=session)
            time.sleep(1)

        with (
            database.client.start_session() as session,
            run_loops([lambda: session.with_transaction(replace_attachments)], interval_s),
        ):
            return capture_status(admin.command, "moveDatabase", database.name, toRegion=TARGET_REGION)

    admin = small_cluster.connect_client(socketTimeoutMS=None).admin
    for index in range(6):
        status = move_beside_bursts(small_cluster.create_named_database(f"user_{index}"))
        require_condition(status == "ok" or getattr(status, "code", None) == 117, f"the only error is 117: {status}")
        assert_promise(status == "ok", f"move {index} failed with {status}")
