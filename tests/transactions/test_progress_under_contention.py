# mypy: disable-error-code="arg-type, index"
"""Checks progress under contention, the use of query threads, and the outcomes of retries. Two tests need Node.js."""

import contextlib
import json
import random
import select
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any
from urllib.parse import urlparse

import pymongo
import pytest
from bson import Int64
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

from documents import SMALL_DATABASE_LIMIT
from harness import PASSWORD, Cluster, Document, require_condition
from outcomes import capture_status

THINK_TIME_S = 0.01
CONTENDED_DOCUMENT_COUNT = 6
SLOW_WRITE_COUNT = 24
# The documented number of query threads that one database can use.
MAX_RUNNING_STATEMENT_COUNT = 2


@contextlib.contextmanager
def repeat_concurrently(functions: Sequence[Callable[[], object]]) -> Iterator[None]:
    """Call each of `functions` in a loop on its own thread until the block ends."""
    stop_event = threading.Event()

    def repeat_function(function: Callable[[], object]) -> None:
        while not stop_event.is_set():
            function()

    with ThreadPoolExecutor(len(functions)) as pool:
        futures = [pool.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def create_counters(cluster: Cluster, document_count: int, database_name: str = "user_a") -> Collection[Document]:
    counters = cluster.create_named_database(database_name).counters
    counters.insert_many({"_id": number, "count": 0} for number in range(document_count))
    return counters


def run_read_modify_write(counters: Collection[Document], document_id: int) -> None:
    def increment_count(session: ClientSession) -> None:
        count = counters.find_one({"_id": document_id}, session=session)["count"]
        time.sleep(THINK_TIME_S)
        counters.update_one({"_id": document_id}, {"$set": {"count": count + 1}}, session=session)

    with counters.database.client.start_session() as session:
        session.with_transaction(increment_count)


def run_update_many(cluster: Cluster, clients_per_document: int, in_transaction: bool = False) -> None:
    counters = create_counters(cluster, CONTENDED_DOCUMENT_COUNT)
    clients = [partial(run_read_modify_write, counters, number) for number in range(CONTENDED_DOCUMENT_COUNT)]

    def increment_revisions(session: ClientSession) -> None:
        counters.update_many({}, {"$inc": {"revision": 1}}, session=session)

    def update_all() -> None:
        with pymongo.timeout(3), cluster.client.start_session() as session:
            if in_transaction:
                session.with_transaction(increment_revisions)
            else:
                increment_revisions(session)

    with repeat_concurrently(clients * clients_per_document):
        time.sleep(1)
        statuses = [capture_status(update_all) for _ in range(3)]
    assert statuses == ["ok"] * 3, f"statuses={statuses}"


@pytest.mark.slow
@pytest.mark.parametrize("clients_per_document", [4, 1], ids=["trigger", "control"])
def test_write_to_several_contended_documents(small_cluster: Cluster, clients_per_document: int) -> None:
    """An updateMany of six documents ends within 3 s while four read-modify-write clients contend for each.

    Control: the same updateMany ends within 3 s while each document has one client.
    """
    run_update_many(small_cluster, clients_per_document)


@pytest.mark.slow
@pytest.mark.parametrize("clients_per_document", [4, 1], ids=["trigger", "control"])
def test_commit_to_several_contended_documents(small_cluster: Cluster, clients_per_document: int) -> None:
    """A transaction with an updateMany of six contended documents commits within 3 s.

    Control: the same transaction commits within 3 s while each document has one client.
    """
    run_update_many(small_cluster, clients_per_document, in_transaction=True)


@pytest.mark.slow
@pytest.mark.parametrize("index_name", ["group_1", "_id_"], ids=["trigger", "control"])
def test_indexed_read_beside_single_writes(small_cluster: Cluster, index_name: str) -> None:
    """A transaction that sums 200 documents through a secondary index commits within 20 s beside three writers.

    Control: the same transaction commits if it scans the collection.
    """
    document_count, attempt_count = 200, 0
    counters = create_counters(small_cluster, document_count)
    counters.update_many({}, {"$set": {"group": 1}})
    counters.create_index("group")
    counters.database.totals.insert_one({})

    def increment_random_counter() -> None:
        counters.update_one({"_id": random.randrange(document_count)}, {"$inc": {"count": 1}})

    def store_total(session: ClientSession) -> None:
        nonlocal attempt_count
        attempt_count += 1
        documents = counters.find({"group": 1}, hint=index_name, batch_size=1000, session=session)
        total = sum(document["count"] for document in documents)
        time.sleep(THINK_TIME_S / 2)
        counters.database.totals.update_one({}, {"$set": {"total": total}}, session=session)

    with repeat_concurrently([increment_random_counter] * 3), small_cluster.client.start_session() as session:
        time.sleep(0.5)
        with pymongo.timeout(20):
            status = capture_status(session.with_transaction, store_total)
    assert status == "ok", f"{attempt_count=}, {status=}"


def build_slow_filter(step_count: int) -> dict[str, Any]:
    """Return a filter that matches every counter after `step_count` additions."""
    numbers = {"$range": [0, {"$add": [step_count, "$count"]}]}
    return {"$expr": {"$reduce": {"input": numbers, "initialValue": 1, "in": {"$add": ["$$value", "$$this"]}}}}


def run_collated_comparison(cluster: Cluster, text: str, collation: dict[str, Any]) -> None:
    counters = create_counters(cluster, 10)
    notes = counters.database.notes
    notes.insert_one({"text": text + "2"})
    find_note = partial(notes.find_one, {"text": text + "1"}, collation=collation, max_time_ms=500)
    statuses = [capture_status(find_note) for _ in range(MAX_RUNNING_STATEMENT_COUNT)]
    status = capture_status(counters.count_documents, build_slow_filter(5000), maxTimeMS=8000)
    assert status == "ok", f"collated queries: {statuses}; later query: {status}"


@pytest.mark.slow
def test_collated_common_prefix(small_cluster: Cluster) -> None:
    """maxTimeMS frees the thread that compares two strings with a common prefix of 500,000 decomposed letters."""
    run_collated_comparison(small_cluster, "a\u0301" * 500_000, {"locale": "en"})


@pytest.mark.slow
def test_collated_common_digits(small_cluster: Cluster) -> None:
    """The same holds for a common prefix of 1,000,000 digits under numericOrdering."""
    run_collated_comparison(small_cluster, "1" * 1_000_000, {"locale": "en", "numericOrdering": True})


@pytest.mark.slow
def test_collated_common_contraction_starters(small_cluster: Cluster) -> None:
    """The same holds for a common prefix of 1,000,000 ASCII letters that start a contraction in the locale."""
    run_collated_comparison(small_cluster, "c" * 1_000_000, {"locale": "cs"})


@pytest.mark.slow
def test_collated_common_prefix_control(small_cluster: Cluster) -> None:
    """The same holds for a common prefix of 1,000,000 letters that start no contraction."""
    run_collated_comparison(small_cluster, "c" * 1_000_000, {"locale": "en"})


def count_running_statements(cluster: Cluster, database_name: str) -> int:
    operations = cluster.client.admin.command("currentOp")["inprog"]
    return sum(entry["ns"].split(".")[0] == database_name and entry.get("state") == "running" for entry in operations)


@pytest.mark.slow
@pytest.mark.parametrize("has_conflict", [True, False], ids=["trigger", "control"])
def test_second_runs_within_thread_limit(small_cluster: Cluster, has_conflict: bool) -> None:
    """Slow writes that conflict at the same time run on at most two query threads, plus one for the write priority.

    Control: the same writes stay within that limit without a conflict.
    """
    counters = create_counters(small_cluster, SLOW_WRITE_COUNT)
    slow_filter, increment = build_slow_filter(500_000), {"$inc": {"revision": 1}}
    start_time = time.monotonic()
    counters.update_many(slow_filter, increment)
    duration_s = time.monotonic() - start_time
    running_counts = [0]

    def record_running_count() -> None:
        running_counts.append(count_running_statements(small_cluster, counters.database.name))
        time.sleep(0.02)

    with repeat_concurrently([record_running_count]), ThreadPoolExecutor(SLOW_WRITE_COUNT + 1) as pool:
        futures = [pool.submit(counters.update_many, slow_filter, increment)]
        time.sleep(duration_s / 4)
        if has_conflict:
            counters.update_one({"_id": 0}, increment)
            # The updateMany is then in its second run.
            time.sleep(duration_s)
        else:
            futures[0].result()
        for number in range(SLOW_WRITE_COUNT):
            futures.append(pool.submit(counters.update_one, {"_id": number, **slow_filter}, increment))
        for future in futures:
            future.result()
    require_condition(max(running_counts) > 0, "currentOp lists a running statement")
    assert max(running_counts) <= MAX_RUNNING_STATEMENT_COUNT + 1, f"max_running_count={max(running_counts)}"


@pytest.mark.slow
@pytest.mark.parametrize("client_count", [100, 4], ids=["trigger", "control"])
def test_slow_write_beside_many_retries(small_cluster: Cluster, client_count: int) -> None:
    """A slow updateMany of a document with 100 read-modify-write clients does not block another collection.

    Control: the same holds with four clients.
    """
    counters = create_counters(small_cluster, 100)
    update_all = partial(counters.update_many, build_slow_filter(20_000), {"$inc": {"revision": 1}})
    counters.database.notes.insert_one({})
    start_time = time.monotonic()
    update_all()
    duration_s, latencies_s = time.monotonic() - start_time, []

    def insert_note() -> None:
        insert_time = time.monotonic()
        counters.database.notes.insert_one({})
        latencies_s.append(time.monotonic() - insert_time)
        time.sleep(0.01)

    with repeat_concurrently([insert_note, *[partial(run_read_modify_write, counters, 0)] * client_count]):
        for _ in range(4):
            time.sleep(1)
            update_all()
    blocked_count = sum(latency_s > duration_s / 2 for latency_s in latencies_s)
    assert blocked_count < 2, f"{blocked_count=}, max_latency_s={max(latencies_s):.2f}, {duration_s=:.2f}"


@pytest.mark.slow
@pytest.mark.parametrize("drops_collection", [True, False], ids=["trigger", "control"])
def test_cursor_after_collection_drop(small_cluster: Cluster, drops_collection: bool) -> None:
    """A cursor that is opened after the drop of another collection of 360 MB has returned is alive 5 s later.

    Control: the same holds without the drop.
    """
    counters = create_counters(small_cluster, 10)
    for _ in range(30):
        counters.database.photos.insert_many({"body": bytes(2400)} for _ in range(5000))
    if drops_collection:
        counters.database.photos.drop()
    cursor = counters.find(batch_size=2)
    next(cursor)
    time.sleep(5)
    status = capture_status(list, cursor)
    assert status == "ok", f"getMore: {status}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_DATABASE_LIMIT)
@pytest.mark.parametrize("session_count", [55, 45], ids=["trigger", "control"])
def test_stored_replies_below_limit(small_cluster: Cluster, session_count: int) -> None:
    """55 reused sessions with replies of 2 MB, which need 105 of the documented 128 MiB, are not rejected.

    Control: the same holds for 45 sessions.
    """
    photos = small_cluster.create_named_database().photos
    photos.insert_one({"body": bytes(2_000_000)})
    sessions = [small_cluster.cleanup.enter_context(small_cluster.client.start_session()) for _ in range(session_count)]
    update_photo = partial(photos.find_one_and_update, {}, {"$inc": {"revision": 1}})
    statuses = [capture_status(update_photo, session=session) for session in sessions * 3]
    failures = [status for status in statuses if status != "ok"]
    assert not failures, f"{len(failures)} of {len(statuses)} writes failed: {failures[:1]}"


@pytest.mark.slow
@pytest.mark.parametrize("restarts_stores", [True, False], ids=["trigger", "control"])
def test_retry_after_restarts_and_restore(small_cluster: Cluster, restarts_stores: bool) -> None:
    """A retry does not run again in a restored database that has its write, after the stores restarted in turn.

    Control: the same holds without the restarts.
    """
    counters, backup_path = create_counters(small_cluster, 1), small_cluster.temporary_directory / "backup"
    command = {"update": counters.name, "updates": [{"q": {}, "u": {"$inc": {"count": 1}}}], "txnNumber": Int64(100)}
    with small_cluster.client.start_session() as session:
        counters.database.command(command, session=session)
        small_cluster.run_cli("backup", "user_a", "--output", backup_path)
        for store_index in range(3 if restarts_stores else 0):
            small_cluster.kill_running_nodes(f"us-east-store-{store_index}")
            small_cluster.run_cli("cluster", "restart", f"us-east-store-{store_index}")
            time.sleep(2)
        small_cluster.run_cli("restore", "user_a", "--input", backup_path, "--drop")
        status = capture_status(counters.database.command, command, session=session)
    count = counters.find_one()["count"]
    assert count == 1, f"retry: {status}; {count=}"


COMMIT_SCRIPT = """
const client = new (require("mongodb").MongoClient)(process.argv[1]);
const counters = client.db("user_a").collection("counters");
client.startSession().withTransaction((session) => counters.updateOne({}, { $inc: { count: 1 } }, { session }))
  .then(() => ({ labels: [] }), (error) => ({ code: error.code, labels: error.errorLabels }))
  .then((outcome) => { console.log(JSON.stringify(outcome)); process.exit(0); });
"""


def start_commit_proxy(cluster: Cluster, handle_lost_reply: Callable[[], object]) -> int:
    """Return the port of a proxy that calls `handle_lost_reply` and disconnects at the first commit's reply."""
    pending_handlers, port = [handle_lost_reply], cluster.base_port + 990

    def forward_connection(client: socket.socket, *_: object) -> None:
        address, is_committing = ("127.0.0.1", urlparse(cluster.get_uri()).port), False
        with contextlib.suppress(OSError), socket.create_connection(address) as front:
            while data := (source := select.select([client, front], [], [])[0][0]).recv(1 << 16):
                if source is front and is_committing and pending_handlers:
                    pending_handlers.pop()()
                    time.sleep(0.5)
                    return
                is_committing = b"commitTransaction" in data
                (front if source is client else client).sendall(data)

    class ProxyServer(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    server = cluster.cleanup.enter_context(ProxyServer(("127.0.0.1", port), forward_connection))
    threading.Thread(target=server.serve_forever).start()
    cluster.cleanup.callback(server.shutdown)
    return port


@pytest.mark.slow
@pytest.mark.parametrize("changes_password", [True, False], ids=["trigger", "control"])
def test_commit_retry_after_password_change(small_cluster: Cluster, changes_password: bool) -> None:
    """Node.js does not report an applied commit with NoWritesPerformed if the login of its retry fails.

    Control: the same holds if the login succeeds.
    """
    counters = create_counters(small_cluster, 1)
    small_cluster.create_user("app", "readWrite", "user_a")
    command = {"updateUser": "app", "pwd": "new-password"} if changes_password else {"ping": 1}
    port = start_commit_proxy(small_cluster, partial(small_cluster.client.admin.command, command))
    uri = f"mongodb://app:{PASSWORD}@127.0.0.1:{port}/?directConnection=true"
    outcome = json.loads(subprocess.check_output(["node", "-e", COMMIT_SCRIPT, uri], timeout=150))
    count = counters.find_one()["count"]
    require_condition(count > 0, "the commit is applied")
    assert count == 1 and "NoWritesPerformed" not in outcome["labels"], f"{outcome=}, {count=}"
