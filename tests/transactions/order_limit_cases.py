"""Checks a transaction's time and atomicity beside unacknowledged writes, full request memory and a full registry."""

import asyncio
import signal
import time

import pytest
from pymongo import AsyncMongoClient, MongoClient

from drivers.driver_cases import build_uri, run_node_script, start_proxy, start_second_front
from faults.harness import (
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    is_refusal,
    require_condition,
    wait_until,
)
from transactions.concurrent_statement_cases import (
    EVICTING_SESSION_COUNT,
    LONG_TRANSACTIONS,
    STORE_WARMUP_S,
    run_other_sessions,
)


@define_case()
def check_statements_behind_unacknowledged_backlog(cluster: Cluster) -> Verdict:
    """Two concurrent increments of a transaction each run once after 20 writes of 20 KB with `w: 0`."""
    items = cluster.create_database().items
    transaction_count = run_node_script("order_limits.js", cluster.get_uri())
    stored_count = items.count_documents({"value": 3})
    return stored_count == transaction_count, f"{stored_count} of {transaction_count} documents have both increments"


def run_disconnects(cluster: Cluster, flushes_socket: bool) -> Verdict:
    log, insert_counts = cluster.create_database().log, (5, 50, 1500)
    discarded_counts = [
        run_node_script("order_disconnect.js", cluster.get_uri(), insertCount=count, flushesSocket=flushes_socket)
        for count in insert_counts
    ]
    require_condition(not flushes_socket or not any(discarded_counts), f"all are sent, but {discarded_counts=}")
    is_stored = wait_until(lambda: log.count_documents({}) == sum(insert_counts) - sum(discarded_counts), 30)
    return is_stored, f"{insert_counts=}, {discarded_counts=}, {log.count_documents({})} stored"


@pytest.mark.slow
@define_case(cluster_arguments=["--tls"])
def check_unacknowledged_writes_before_tls_close(cluster: Cluster) -> Verdict:
    """Every write with `w: 0` that Node.js has passed to the kernel before it closes its TLS connection is stored."""
    return run_disconnects(cluster, flushes_socket=False)


@pytest.mark.slow
@define_case(cluster_arguments=["--tls"])
def check_unacknowledged_writes_before_tls_close_control(cluster: Cluster) -> Verdict:
    """All of them are stored if Node.js flushes its socket first."""
    return run_disconnects(cluster, flushes_socket=True)


def run_refused_statement(cluster: Cluster, reuses_sessions: bool) -> Verdict:
    items = cluster.create_database().items
    cluster.create_database("user_b")
    first_port, second_port = start_second_front(cluster)
    front = cluster.processes[-1]
    # Each statement opens a connection, and the load balancer alternates. The first connection is the monitor's.
    port = start_proxy(cluster, [first_port, second_port])
    options = {"maxIdleTimeMS": 100, "heartbeatFrequencyMS": 600_000}
    client = cluster.cleanup.enter_context(MongoClient(build_uri(cluster, [port]), **options))
    idle_client = cluster.cleanup.enter_context(MongoClient(build_uri(cluster, [second_port])))
    time.sleep(STORE_WARMUP_S)
    with client.start_session() as session, idle_client.start_session() as idle_session:
        session.start_transaction()
        client.user_a.items.insert_one({"_id": "first"}, session=session)
        time.sleep(0.3)
        command = {"insert": "items", "documents": [{"_id": "second"}], "writeConcern": {"w": 1}}
        refusal = capture_status(client.user_a.command, command, session=session)
        require_condition(is_refusal(refusal), f"the second statement fails, but {refusal=}")
        idle_session.start_transaction()
        idle_client.user_a.others.insert_one({}, session=idle_session)
        front.send_signal(signal.SIGSTOP)
        run_other_sessions(cluster, EVICTING_SESSION_COUNT, reuses_sessions)
        front.send_signal(signal.SIGCONT)
        time.sleep(1)
        status = capture_status(session.commit_transaction)
        idle_status = capture_status(idle_session.commit_transaction)
    is_expected = getattr(idle_status, "code", idle_status) == ("ok" if reuses_sessions else 251)
    require_condition(is_expected, f"only new sessions evict a later claim, but {reuses_sessions=}, {idle_status=}")
    stored_ids = items.distinct("_id")
    return status != "ok" and not stored_ids, f"second statement: {refusal}; commit: {status}; {stored_ids=}"


@pytest.mark.manual
@define_case(cluster_arguments=LONG_TRANSACTIONS)
def check_refused_statement_after_eviction(cluster: Cluster) -> Verdict:
    """A transaction does not commit after another front has refused a statement, and 440,000 sessions have followed."""
    return run_refused_statement(cluster, reuses_sessions=False)


@pytest.mark.manual
@define_case(cluster_arguments=LONG_TRANSACTIONS)
def check_refused_statement_after_eviction_control(cluster: Cluster) -> Verdict:
    """The same if 50 sessions send those requests."""
    return run_refused_statement(cluster, reuses_sessions=True)


def run_remote_uploads(cluster: Cluster, writer_count: int) -> Verdict:
    cluster.create_database().items.insert_one({})
    cluster.create_database("user_b", REGIONS[2]).items.insert_one({})
    time.sleep(STORE_WARMUP_S)

    async def run_clients() -> Verdict:
        client, uploader = AsyncMongoClient(cluster.get_uri()), AsyncMongoClient(cluster.get_uri(), maxPoolSize=300)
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
        return max(durations_s) < 1.5, f"{len(durations_s)} transactions: {max(durations_s)=}"

    return asyncio.run(run_clients())


@pytest.mark.slow
@define_case(region_count=3)
def check_transactions_beside_remote_uploads(cluster: Cluster) -> Verdict:
    """Local transactions take under 1.5 s while 250 writers of their user send 1.5 MB each to another region."""
    return run_remote_uploads(cluster, writer_count=250)


@pytest.mark.slow
@define_case(region_count=3)
def check_transactions_beside_remote_uploads_control(cluster: Cluster) -> Verdict:
    """The same with 100 writers, whose requests fit in the user's share of the request memory."""
    return run_remote_uploads(cluster, writer_count=100)


def run_node_remote_uploads(cluster: Cluster) -> Verdict:
    cluster.create_database().items.insert_one({})
    cluster.create_database("user_b", REGIONS[2]).items.insert_one({})
    time.sleep(STORE_WARMUP_S)
    result = run_node_script("order_uploads.js", cluster.get_uri(), writerCount=250)
    return result["maxDurationMs"] < 1500, f"transactions: {result}"


@pytest.mark.slow
@define_case(region_count=3)
def check_node_transactions_beside_remote_uploads(cluster: Cluster) -> Verdict:
    """The same with 250 writers of Node.js, which sends a write's session fields after its documents."""
    return run_node_remote_uploads(cluster)


SMALL_REQUEST_MEMORY = ["--set", "front.max_request_memory_bytes=96000000"]


@pytest.mark.slow
@define_case(region_count=3, cluster_arguments=["--tls", *SMALL_REQUEST_MEMORY])
def check_node_transactions_beside_remote_tls_uploads(cluster: Cluster) -> Verdict:
    """The same with TLS, and 96 MB of request memory, so that the slower client fills its share."""
    return run_node_remote_uploads(cluster)


@pytest.mark.slow
@define_case(region_count=3, cluster_arguments=SMALL_REQUEST_MEMORY)
def check_node_transactions_beside_remote_tls_uploads_control(cluster: Cluster) -> Verdict:
    """The same without TLS."""
    return run_node_remote_uploads(cluster)
