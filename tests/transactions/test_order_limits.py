# mypy: disable-error-code="arg-type, func-returns-value"
"""Checks a transaction's time and atomicity beside unacknowledged writes, full request memory and a full registry."""

import asyncio
import signal
import time

import pytest
from pymongo import AsyncMongoClient, MongoClient

from harness import REGIONS, Cluster, Document, poll_until, require_condition
from outcomes import capture_status, is_rejection
from scenarios.driver_programs import build_uri, run_node_script, start_proxy, start_second_front
from scenarios.session_eviction import EVICTING_SESSION_COUNT, LONG_TRANSACTIONS, STORE_WARMUP_S, run_other_sessions


def test_statements_behind_unacknowledged_backlog(small_cluster: Cluster) -> None:
    """Two concurrent increments of a transaction each run once after 20 writes of 20 KB with `w: 0`."""
    items = small_cluster.create_named_database().items
    transaction_count = run_node_script("order_limits.js", small_cluster.get_uri())
    stored_count = items.count_documents({"value": 3})
    assert stored_count == transaction_count, f"{stored_count} of {transaction_count} documents have both increments"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=["--tls"])
@pytest.mark.parametrize("flushes_socket", [False, True], ids=["trigger", "control"])
def test_unacknowledged_writes_before_tls_close(small_cluster: Cluster, flushes_socket: bool) -> None:
    """Every write with `w: 0` that Node.js has passed to the kernel before it closes its TLS connection is stored.

    Control: all of them are stored if Node.js flushes its socket first.
    """
    log, insert_counts = small_cluster.create_named_database().log, (5, 50, 1500)
    discarded_counts = [
        run_node_script("order_disconnect.js", small_cluster.get_uri(), insertCount=count, flushesSocket=flushes_socket)
        for count in insert_counts
    ]
    require_condition(not flushes_socket or not any(discarded_counts), f"all are sent, but {discarded_counts=}")
    is_stored = poll_until(lambda: log.count_documents({}) == sum(insert_counts) - sum(discarded_counts), 30)
    description = f"{insert_counts=}, {discarded_counts=}, {log.count_documents({})} stored"
    assert is_stored, description


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=LONG_TRANSACTIONS)
@pytest.mark.parametrize("reuses_sessions", [False, True], ids=["trigger", "control"])
def test_rejected_statement_after_eviction(small_cluster: Cluster, reuses_sessions: bool) -> None:
    """A transaction does not commit after another front has rejected a statement, and 440,000 sessions have followed.

    Control: the same if 50 sessions send those requests.
    """
    items = small_cluster.create_named_database().items
    small_cluster.create_named_database("user_b")
    first_port, second_port = start_second_front(small_cluster)
    front = small_cluster.processes[-1]
    # Each statement opens a connection, and the load balancer alternates. The first connection is the monitor's.
    port = start_proxy(small_cluster, [first_port, second_port])
    options = {"maxIdleTimeMS": 100, "heartbeatFrequencyMS": 600_000}
    client = small_cluster.cleanup.enter_context(MongoClient[Document](build_uri(small_cluster, [port]), **options))
    idle_client = small_cluster.cleanup.enter_context(MongoClient[Document](build_uri(small_cluster, [second_port])))
    time.sleep(STORE_WARMUP_S)
    with client.start_session() as session, idle_client.start_session() as idle_session:
        session.start_transaction()
        client.user_a.items.insert_one({"_id": "first"}, session=session)
        time.sleep(0.3)
        command = {"insert": "items", "documents": [{"_id": "second"}], "writeConcern": {"w": 1}}
        rejection = capture_status(client.user_a.command, command, session=session)
        require_condition(is_rejection(rejection), f"the second statement fails, but {rejection=}")
        idle_session.start_transaction()
        idle_client.user_a.others.insert_one({}, session=idle_session)
        front.send_signal(signal.SIGSTOP)
        run_other_sessions(small_cluster, EVICTING_SESSION_COUNT, reuses_sessions)
        front.send_signal(signal.SIGCONT)
        time.sleep(1)
        status = capture_status(session.commit_transaction)
        idle_status = capture_status(idle_session.commit_transaction)
    is_expected = getattr(idle_status, "code", idle_status) == ("ok" if reuses_sessions else 251)
    require_condition(is_expected, f"only new sessions evict a later claim, but {reuses_sessions=}, {idle_status=}")
    stored_ids = items.distinct("_id")
    print(f"second statement: {rejection}; commit: {status}; {stored_ids=}")
    assert status != "ok" and not stored_ids


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("writer_count", [250, 100], ids=["trigger", "control"])
def test_transactions_beside_remote_uploads(small_cluster: Cluster, writer_count: int) -> None:
    """Local transactions take under 1.5 s while 250 writers of their user send 1.5 MB each to another region.

    Control: the same with 100 writers, whose requests fit in the user's share of the request memory.
    """
    small_cluster.create_named_database().items.insert_one({})
    small_cluster.create_named_database("user_b", REGIONS[2]).items.insert_one({})
    time.sleep(STORE_WARMUP_S)

    async def run_clients() -> None:
        client, uploader = (
            AsyncMongoClient[Document](small_cluster.get_uri()),
            AsyncMongoClient[Document](small_cluster.get_uri(), maxPoolSize=300),
        )
        deadline, update = time.monotonic() + 15, {"$set": {"padding": bytes(1_500_000)}}

        async def run_writer() -> None:
            while time.monotonic() < deadline:
                await uploader.user_b.items.update_one({"_id": "missing"}, update)

        writers = asyncio.gather(*(run_writer() for _ in range(writer_count)))
        durations_s = []
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            async with client.start_session() as session, await session.start_transaction():
                for _ in range(3):
                    await client.user_a.items.insert_one({}, session=session)
            durations_s.append(round(time.monotonic() - start_time, 2))
        await writers
        await client.close(), await uploader.close()
        assert max(durations_s) < 1.5, f"{len(durations_s)} transactions: {max(durations_s)=}"

    asyncio.run(run_clients())


def run_node_remote_uploads(cluster: Cluster) -> None:
    cluster.create_named_database().items.insert_one({})
    cluster.create_named_database("user_b", REGIONS[2]).items.insert_one({})
    time.sleep(STORE_WARMUP_S)
    result = run_node_script("order_uploads.js", cluster.get_uri(), writerCount=250)
    assert result["maxDurationMs"] < 1500, f"transactions: {result}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
def test_node_transactions_beside_remote_uploads(small_cluster: Cluster) -> None:
    """The same with 250 writers of Node.js, which sends a write's session fields after its documents."""
    run_node_remote_uploads(small_cluster)


SMALL_REQUEST_MEMORY = ["--set", "front.max_request_memory_bytes=96000000"]


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=["--tls", *SMALL_REQUEST_MEMORY])
def test_node_transactions_beside_remote_tls_uploads(small_cluster: Cluster) -> None:
    """The same with TLS, and 96 MB of request memory, so that the slower client fills its share."""
    run_node_remote_uploads(small_cluster)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SMALL_REQUEST_MEMORY)
def test_node_transactions_beside_remote_tls_uploads_control(small_cluster: Cluster) -> None:
    """The same without TLS."""
    run_node_remote_uploads(small_cluster)
