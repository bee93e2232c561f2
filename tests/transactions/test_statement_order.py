# mypy: disable-error-code="func-returns-value, union-attr"
"""Checks a transaction's concurrent statements and the refresh of its registry record, and their costs."""

import asyncio
import fcntl
import os
import signal
import struct
import termios
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import pytest
from pymongo import AsyncMongoClient, MongoClient

from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import Cluster, Document, require_condition
from outcomes import capture_status
from scenarios.driver_programs import build_uri, start_second_front
from scenarios.session_eviction import (
    EVICTING_SESSION_COUNT,
    LONG_TRANSACTIONS,
    RETAINING_SESSION_COUNT,
    STORE_WARMUP_S,
    create_connection,
    run_other_sessions,
    start_transactions,
)

TRANSACTION_COUNT = 6
FRONT_NAME = "us-east-front-0"

Action = Callable[[], Awaitable[None]]


async def wait_for_delivery(connection: Connection) -> None:
    """Return once the front's kernel has acknowledged all output of `connection`."""
    assert connection.writer
    descriptor, deadline = connection.writer.get_extra_info("socket").fileno(), time.monotonic() + 5
    while connection.writer.transport.get_write_buffer_size() or any(
        fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4))
    ):
        require_condition(time.monotonic() < deadline, "the front's kernel receives the whole statement")
        await asyncio.sleep(0.001)


async def assert_statements(cluster: Cluster, port: int, padding_bytes: int, before: Action, after: Action) -> None:
    """Send an insert of `padding_bytes` and, once the front's kernel has all of it, an increment."""
    first, second = create_connection(cluster, port), create_connection(cluster, port)
    await second.run_command("admin", {"ping": 1})
    # Large requests open the TCP window.
    for _ in range(20):
        await first.run_command("admin", {"ping": 1, "padding": bytes(16_000_000)})
    session_id = create_session_id()
    increment = {"q": {}, "u": {"$inc": {"count": 1}}, "upsert": True}
    for number in range(1, TRANSACTION_COUNT + 1):
        fields = build_transaction_fields(session_id, number)
        reply = await first.run_command("user_a", {"find": "other", "startTransaction": True, **fields})
        require_condition(get_code(reply) == 0, f"the transaction starts, but {reply=}")
        await before()
        document = {"_id": number, "padding": bytes(padding_bytes)}
        first.send_request("user_a", {"insert": "items", "documents": [document], **fields})
        await wait_for_delivery(first)
        second.send_request("user_a", {"update": "counters", "updates": [increment], **fields})
        await after()
        replies = [await first.receive_reply(), await second.receive_reply()]
        replies.append(await first.run_command("admin", {"commitTransaction": 1, **fields}))
        require_condition(not any(map(get_code, replies)), f"the transaction commits, but {replies=}")
    first.close(), second.close()
    database = cluster.client.user_a
    counts = [database.items.count_documents({"_id": {"$gt": 0}}), *database.counters.distinct("count")]
    assert counts == [TRANSACTION_COUNT] * 2, f"inserts and increments: {counts}"


def count_unread_sockets(port: int) -> int:
    """Return the number of established connections to `port` whose input the front has not read."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return sum(row[1].endswith(f":{port:04X}") and row[3] == "01" and int(row[4][9:], 16) > 0 for row in rows)


def run_paused_front(cluster: Cluster, pause_s: float) -> None:
    cluster.create_named_database().items.insert_one({})
    time.sleep(STORE_WARMUP_S)
    pid, port = cluster.get_node(FRONT_NAME).pid, cluster.base_port
    # A signal to a thread's id stops the whole process, without waiting until the main thread is scheduled.
    names = Path(f"/proc/{pid}/task").glob("*/comm")
    worker_id = next(int(path.parent.name) for path in names if path.read_text() == "worker-0\n")

    async def pause_front() -> None:
        os.kill(worker_id, signal.SIGSTOP)
        await asyncio.sleep(0.02)

    async def interrupt_reading() -> None:
        # The front runs in short intervals until it has read the small statement, and is then paused for `pause_s`.
        while count_unread_sockets(port) > 1:
            os.kill(pid, signal.SIGCONT)
            deadline = time.monotonic() + 0.0002
            while time.monotonic() < deadline:
                pass
            await pause_front()
        await asyncio.sleep(pause_s)
        os.kill(pid, signal.SIGCONT)

    # On a shared CPU the front would preempt this process, and read both statements before the next SIGSTOP.
    cpus = sorted(os.sched_getaffinity(0))
    require_condition(len(cpus) > 1, f"two CPUs are available, but {cpus=}")
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread_id), cpus[:1])
    os.sched_setaffinity(0, cpus[1:])
    cluster.cleanup.callback(os.sched_setaffinity, 0, cpus)
    asyncio.run(assert_statements(cluster, port, 4_000_000, pause_front, interrupt_reading))


@pytest.mark.slow
@pytest.mark.own_process
def test_statements_across_front_pause(small_cluster: Cluster) -> None:
    """An insert of 4 MB and an increment each run once if the front is paused for 1.2 s while it reads both."""
    run_paused_front(small_cluster, pause_s=1.2)


@pytest.mark.slow
@pytest.mark.parametrize("upload_count", [180, 1], ids=["trigger", "control"])
def test_statements_at_request_memory_limit(small_cluster: Cluster, upload_count: int) -> None:
    """An insert of 1.5 MB and an increment each run once while the user's other uploads fill its memory share.

    Control: the same beside one upload.
    """
    small_cluster.create_named_database().items.insert_one({})
    time.sleep(STORE_WARMUP_S)
    port = small_cluster.base_port
    uploads: list[Connection] = []

    async def start_uploads() -> None:
        # Each connection sends all but the last 1,000 bytes of a message of 1.5 MB.
        for _ in range(upload_count):
            uploads.append(connection := create_connection(small_cluster, port))
            await connection.run_command("admin", {"ping": 1})
            connection.writer.write(struct.pack("<iiii", 1_500_000, 1, 0, 2013) + bytes(1_498_984))
        await asyncio.sleep(0.5)

    async def close_uploads() -> None:
        await asyncio.sleep(0.1)
        while uploads:
            uploads.pop().close()

    asyncio.run(assert_statements(small_cluster, port, 1_500_000, start_uploads, close_uploads))


@pytest.mark.cluster_settings(arguments=["--tls"])
@pytest.mark.parametrize(
    "withheld_bytes", [pytest.param(100, id="trigger"), pytest.param(0, id="control", marks=pytest.mark.slow)]
)
def test_transactions_beside_stalled_upload(small_cluster: Cluster, withheld_bytes: int) -> None:
    """Transactions take under 1 s while the end of another client's TLS request to another database is delayed.

    Control: the same if that request arrives in full.
    """
    small_cluster.create_named_database().items.insert_one({})
    small_cluster.create_named_database("user_b").items.insert_one({})
    time.sleep(STORE_WARMUP_S)
    is_armed, stalled = False, asyncio.Event()

    async def copy_replies(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while data := await reader.read(1 << 20):
            writer.write(data)

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        front_reader, front_writer = await asyncio.open_connection("127.0.0.1", small_cluster.base_port)
        reply_task = asyncio.create_task(copy_replies(front_reader, writer))
        while data := await reader.read(1 << 20):
            if is_armed and len(data) > 10_000:
                await asyncio.sleep(0.1)
                while len(data) < 65_000:
                    data += await reader.read(1 << 20)
                data = data[: len(data) - withheld_bytes]
                stalled.set()
            front_writer.write(data)
        reply_task.cancel(), front_writer.close(), writer.close()

    async def measure_transaction_s(client: AsyncMongoClient[Document]) -> float:
        start_time = time.monotonic()
        async with client.start_session() as session, await session.start_transaction():
            for _ in range(3):
                await client.user_a.items.insert_one({}, session=session)
        return round(time.monotonic() - start_time, 3)

    async def run_clients() -> None:
        nonlocal is_armed
        proxy = await asyncio.start_server(forward_connection, "127.0.0.1", small_cluster.base_port + 900)
        uploader = AsyncMongoClient[Document](build_uri(small_cluster, [small_cluster.base_port + 900]))
        client = AsyncMongoClient[Document](small_cluster.get_uri())
        for _ in range(10):
            await uploader.user_b.items.insert_one({"padding": bytes(1_000_000)})
        await measure_transaction_s(client)
        is_armed = True
        upload = asyncio.create_task(uploader.user_b.items.insert_one({"padding": bytes(65_300)}))
        await stalled.wait()
        await asyncio.sleep(0.2)
        durations_s = [await measure_transaction_s(client) for _ in range(3)]
        upload.cancel(), proxy.close()
        await uploader.close(), await client.close()
        await asyncio.sleep(0.2)
        assert max(durations_s) < 1, f"transactions of three inserts: {durations_s=}"

    asyncio.run(run_clients())


def read_cpu_time_s(cluster: Cluster) -> float:
    rows = [Path(f"/proc/{node.pid}/stat").read_text().split() for node in cluster.list_nodes()]
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")


@pytest.mark.manual
@pytest.mark.parametrize("is_ended", [False, True], ids=["trigger", "control"])
def test_idle_load_of_abandoned_transactions(small_cluster: Cluster, is_ended: bool) -> None:
    """The nodes use under a quarter of a core for 50,000 open transactions whose clients have disconnected.

    Control: the same if those transactions have ended.
    """
    items = small_cluster.create_named_database().items
    small_cluster.create_named_database("user_b")
    time.sleep(STORE_WARMUP_S)
    start_transactions(small_cluster, 50_000, is_failing=is_ended)
    time.sleep(1)
    start_cpu_time_s = read_cpu_time_s(small_cluster)
    time.sleep(3)
    core_count = (read_cpu_time_s(small_cluster) - start_cpu_time_s) / 3
    durations_ms = []
    with small_cluster.client.start_session() as session:
        for _ in range(300):
            start_time = time.monotonic()
            session.with_transaction(lambda session: items.insert_one({}, session=session))
            durations_ms.append((time.monotonic() - start_time) * 1000)
    p99_ms = sorted(durations_ms)[296]
    print(f"without requests {core_count=:.2f}; transactions of another database: {p99_ms=:.0f}")
    assert core_count < 0.25


def run_eviction(cluster: Cluster, session_count: int, reuses_sessions: bool, is_evicted: bool) -> None:
    items = cluster.create_named_database().items
    cluster.create_named_database("user_b")
    client = cluster.cleanup.enter_context(MongoClient[Document](build_uri(cluster, start_second_front(cluster)[1:])))
    front = cluster.processes[-1]
    time.sleep(STORE_WARMUP_S)
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.items.insert_one({}, session=session)
        front.send_signal(signal.SIGSTOP)
        run_other_sessions(cluster, session_count, reuses_sessions)
        front.send_signal(signal.SIGCONT)
        status = capture_status(session.commit_transaction)
    outcome = (getattr(status, "code", status), items.count_documents({}))
    print(f"{status=}, (code, stored documents)={outcome}")
    assert outcome == ((251, 0) if is_evicted else ("ok", 1))


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=LONG_TRANSACTIONS)
@pytest.mark.parametrize(("reuses_sessions", "is_evicted"), [(False, True), (True, False)], ids=["trigger", "control"])
def test_commit_after_eviction(small_cluster: Cluster, reuses_sessions: bool, is_evicted: bool) -> None:
    """A commit gets 251 and stores nothing if 440,000 other sessions evict its claim while its front is paused.

    Control: it succeeds if 50 sessions send those requests.
    """
    run_eviction(small_cluster, EVICTING_SESSION_COUNT, reuses_sessions, is_evicted)


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=LONG_TRANSACTIONS)
def test_commit_below_eviction_limit(small_cluster: Cluster) -> None:
    """It succeeds after 180,000 other sessions."""
    run_eviction(small_cluster, RETAINING_SESSION_COUNT, reuses_sessions=False, is_evicted=False)
