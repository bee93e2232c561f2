# mypy: disable-error-code="arg-type, index, misc, no-any-return, union-attr"
"""Checks outcomes of the transaction core: sessions, atomicity, cursors, repair, TTL expiry and interruption.

The tests `concurrent_statements_*` and `retry_beside_*` need `node` on PATH, and NODE_PATH set to a `node_modules`
directory with the package `mongodb` 7.10.
"""

import contextlib
import itertools
import json
import os
import re
import socket
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from pymongo import MongoClient, monitoring
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

from documents import get_time
from harness import PASSWORD, PROGRAM_DIRECTORY, Cluster, Document, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_rejection


def replace_port(uri: str, port: int) -> str:
    return re.sub(r"@[^/]*/", f"@127.0.0.1:{port}/", uri)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def start_front(cluster: Cluster) -> tuple[subprocess.Popen[bytes], int]:
    """Start a front with the configuration of the cluster's own one. Return its process and its port."""
    arguments = Path(f"/proc/{cluster.get_node('us-east-front-0').pid}/cmdline").read_text().split("\0")
    index = len(cluster.processes)
    port = cluster.base_port + 900 + 2 * index
    process = cluster.start_process(
        "front",
        "--config",
        arguments[arguments.index("--config") + 1],
        "--name",
        f"us-east-front-{index}",
        "--threads",
        3,
        "--listen",
        f"127.0.0.1:{port}",
        "--metrics-listen",
        f"127.0.0.1:{port + 1}",
    )
    require_condition(
        poll_until(lambda: is_listening(port), 10), f"the new front listens: {cluster.read_output(index)}"
    )
    with MongoClient[Document](replace_port(cluster.get_uri(), port)) as client:
        is_serving = poll_until(lambda: capture_status(client.list_database_names) == "ok", 20)
    require_condition(is_serving, "the new front serves")
    return process, port


class LoadBalancer:
    """Assigns TCP connections to `target_ports` round-robin, and pauses for `delay_s` after each 64 KiB."""

    def __init__(self, cluster: Cluster, target_ports: list[int], delay_s: float = 0) -> None:
        self.delay_s = delay_s
        self.drops_replies = False
        self.port = cluster.base_port + 910
        self.target_ports = itertools.cycle(target_ports)
        self.listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", self.port)))
        cluster.cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                incoming = self.listener.accept()[0]
                outgoing = socket.create_connection(("127.0.0.1", next(self.target_ports)))
                for source, destination in ((incoming, outgoing), (outgoing, incoming)):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(
                        target=self.copy_stream, args=(source, destination, source is outgoing), daemon=True
                    ).start()

    def copy_stream(self, source: socket.socket, destination: socket.socket, is_reply: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not (is_reply and self.drops_replies):
                    destination.sendall(data)
                time.sleep(self.delay_s)
            destination.shutdown(socket.SHUT_WR)


def run_node_transactions(cluster: Cluster, uri: str, workload: str, mode: str) -> dict[str, int]:
    name = cluster.create_named_database(f"user_{workload}").name
    command = ["node", str(PROGRAM_DIRECTORY / "transactions_concurrent.js"), name, workload, mode]
    environment = {**os.environ, "HEARTHDB_URI": uri}
    return json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE, timeout=300, check=True).stdout)


@pytest.mark.slow
@pytest.mark.parametrize("front_count", [2, 1], ids=["trigger", "control"])
def test_concurrent_statements_through_two_fronts(small_cluster: Cluster, front_count: int) -> None:
    """A Promise.all whose statements reach two fronts fails, or commits all of them and returns each its own reply.

    Control: the same, with one front behind the load balancer.
    """
    ports = [small_cluster.base_port, start_front(small_cluster)[1]][:front_count]
    uri = replace_port(small_cluster.get_uri(), LoadBalancer(small_cluster, ports).port)
    counts = {
        workload: run_node_transactions(small_cluster, uri, workload, "concurrent") for workload in ("transfer", "read")
    }
    assert not any(outcome.startswith("wrong") for outcomes in counts.values() for outcome in outcomes), str(counts)


def assert_shed_statements(cluster: Cluster, front_count: int, client_count: int) -> None:
    ports = [start_front(cluster)[1] for _ in range(front_count)]
    uri = re.sub(r"@[^/]*/", "@" + ",".join(f"127.0.0.1:{port}" for port in ports) + "/", cluster.get_uri())
    command = ["node", str(PROGRAM_DIRECTORY / "transactions_overload.js"), "user_a", str(client_count)]
    result = subprocess.run(
        command, env={**os.environ, "HEARTHDB_URI": uri}, stdout=subprocess.PIPE, timeout=300, check=True
    )
    counts = json.loads(result.stdout)
    require_condition(counts.get("correct"), f"some transactions commit, but counts={counts}")
    assert not any(outcome.startswith("wrong") for outcome in counts), str(counts)


@pytest.mark.slow
@pytest.mark.parametrize("front_count", [2, 1], ids=["trigger", "control"])
def test_concurrent_statements_under_overload(small_cluster: Cluster, front_count: int) -> None:
    """With two fronts in the connection string and 400 clients, a committed Promise.all has stored both its writes.

    Control: the same with one front in the connection string.
    """
    assert_shed_statements(small_cluster, front_count, 400)


@pytest.mark.slow
def test_concurrent_statements_at_start(small_cluster: Cluster) -> None:
    """Every transaction whose callback starts with a Promise.all of two updates commits."""
    counts = run_node_transactions(small_cluster, small_cluster.get_uri(), "transfer", "concurrent")
    assert set(counts) == {"correct"}, str(counts)


@pytest.mark.slow
def test_concurrent_statements_at_start_control(small_cluster: Cluster) -> None:
    """The same, with one statement at a time."""
    counts = run_node_transactions(small_cluster, small_cluster.get_uri(), "transfer", "sequential")
    assert set(counts) == {"correct"}, str(counts)


@pytest.mark.slow
@pytest.mark.parametrize("lowest_balance", [5, 50], ids=["trigger", "control"])
def test_failed_update_many(small_cluster: Cluster, lowest_balance: int) -> None:
    """An updateMany is one transaction: if it fails on one document, it modifies none.

    Control: without a failing document it modifies all.
    """
    accounts = small_cluster.create_named_database().create_collection("accounts", validator={"balance": {"$gte": 0}})
    accounts.insert_many({"_id": index, "balance": lowest_balance if index == 5 else 100} for index in range(10))
    update = {"q": {}, "u": {"$inc": {"balance": -10}, "$set": {"is_charged": True}}, "multi": True}
    reply = accounts.database.command("update", "accounts", updates=[update])
    charged_count = accounts.count_documents({"is_charged": True})
    codes = [error["code"] for error in reply.get("writeErrors", [])]
    actual = f"writeErrors={codes} nModified={reply['nModified']}; {charged_count} of 10 documents are modified"
    assert charged_count == reply["nModified"] == (0 if codes else 10), actual


@pytest.mark.slow
@pytest.mark.parametrize("is_used_after_change", [False, True], ids=["trigger", "control"])
def test_removed_ttl_in_idle_database(small_cluster: Cluster, is_used_after_change: bool) -> None:
    """A TTL index that applySchema removed 10 s before the documents' expiry deletes none of them.

    Control: the same, with one read after applySchema.
    """

    def apply_schema(indexes: list[dict[Any, Any]]) -> None:
        small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})

    apply_schema([{"key": {"created_at": 1}, "name": "expiry", "expireAfterSeconds": 10}])
    entries = small_cluster.create_named_database(schema="journal").entries
    entries.insert_many({"created_at": get_time()} for _ in range(100))
    apply_schema([])
    if is_used_after_change:
        entries.find_one()
    time.sleep(20)
    index_names, document_count = list(entries.index_information()), entries.count_documents({})
    assert document_count == 100, f"{document_count} of 100 documents remain; indexes={index_names}"


@pytest.mark.slow
@pytest.mark.parametrize("document_count", [150, 100], ids=["trigger", "control"])
def test_cursor_with_own_updates(small_cluster: Cluster, document_count: int) -> None:
    """A cursor in a transaction returns each of 150 documents once, although the loop updates the indexed field.

    Control: the same with 100 documents, which fit in the first batch.
    """
    products = small_cluster.create_named_database().products
    products.create_index("price")
    products.insert_many({"_id": index, "price": index, "update_count": 0} for index in range(document_count))

    def raise_prices(session: ClientSession) -> int:
        returned_count = 0
        for product in products.find({"price": {"$lt": 10_000}}, session=session):
            products.update_one({"_id": product["_id"]}, {"$inc": {"price": 500, "update_count": 1}}, session=session)
            returned_count += 1
        return returned_count

    with small_cluster.client.start_session() as session:
        returned_count = session.with_transaction(raise_prices)
    repeated_count = products.count_documents({"update_count": {"$gt": 1}})
    actual = f"the cursor returned {returned_count} of {document_count} documents; {repeated_count} were updated twice"
    assert returned_count == document_count, actual


@pytest.mark.slow
@pytest.mark.parametrize("document_bytes", [1_100_000, 1_000_000], ids=["trigger", "control"])
def test_cursor_beside_updates_of_one_key(small_cluster: Cluster, document_bytes: int) -> None:
    """A cursor survives 400 updates of one document of 1.1 MB, because it retains one old version per key.

    Control: the same with a document of 1.0 MB, whose commits are not staged.
    """
    database = small_cluster.create_named_database()
    database.entries.insert_many({"_id": index} for index in range(200))
    database.journals.insert_one({"_id": 0, "body": bytes(document_bytes), "count": 0})
    cursor = database.entries.find()
    next(cursor)
    for _ in range(400):
        database.journals.update_one({"_id": 0}, {"$inc": {"count": 1}})
    outcome = capture_outcome(lambda: 1 + len(list(cursor)))
    assert outcome == 200, f"the cursor over 200 documents gave {outcome}"


@pytest.mark.slow
@pytest.mark.parametrize("document_bytes", [270_000, 250_000], ids=["trigger", "control"])
def test_repair_of_two_updates(small_cluster: Cluster, document_bytes: int) -> None:
    """A contended $push and $inc on one document of 270 kB, under 1 kB of commands, commit on the first attempt.

    Control: the same with a document of 250 kB.
    """
    journals = small_cluster.create_named_database().journals
    journals.insert_one({"_id": 0, "body": bytes(document_bytes), "count": 0, "entries": []})
    statuses = Counter[Any]()
    for index in range(20):
        with small_cluster.client.start_session() as session:
            session.start_transaction()
            journals.update_one({"_id": 0}, {"$push": {"entries": index}}, session=session)
            journals.update_one({"_id": 0}, {"$inc": {"count": 1}}, session=session)
            journals.update_one({"_id": 0}, {"$inc": {"count": 1}})
            status = capture_status(session.commit_transaction)
            statuses[status if status == "ok" else status.code] += 1
    assert set(statuses) == {"ok"}, f"first attempts: {dict(statuses)}"


@pytest.mark.slow
@pytest.mark.parametrize("thread_count", [30, 8], ids=["trigger", "control"])
@pytest.mark.own_process
def test_last_batch_at_reply_limit(small_cluster: Cluster, thread_count: int) -> None:
    """Without a move or a failover, none of 30 concurrent cursors over 15 MB, each read at 6 MB/s, fails with 43.

    Control: the same with 8 cursors at a time, whose replies fit in the database's share.
    """
    photos = small_cluster.create_named_database().photos
    photos.insert_many({"_id": index, "body": bytes(10_000)} for index in range(1500))
    balancer = LoadBalancer(small_cluster, [small_cluster.base_port], delay_s=0.01)
    client = small_cluster.cleanup.enter_context(
        MongoClient[Document](replace_port(small_cluster.get_uri(), balancer.port))
    )

    def read_photos(_: int) -> object:
        outcome = capture_outcome(lambda: sum(1 for _ in client.user_a.photos.find()))
        return f"error {outcome.code}" if isinstance(outcome, Failure) else outcome

    with ThreadPoolExecutor(thread_count) as executor:
        outcomes = Counter(executor.map(read_photos, range(30)))
    assert "error 43" not in outcomes, f"outcomes of 30 cursors: {dict(outcomes)}"


class CommitListener(monitoring.CommandListener):
    """Records the result of each commitTransaction that the driver sends."""

    def __init__(self) -> None:
        self.results: list[object] = []

    def started(self, event: monitoring.CommandStartedEvent) -> None:
        pass

    def succeeded(self, event: monitoring.CommandSucceededEvent) -> None:
        if event.command_name == "commitTransaction":
            self.results.append("ok")

    def failed(self, event: monitoring.CommandFailedEvent) -> None:
        if event.command_name == "commitTransaction":
            self.results.append(event.failure.get("code", "timeout"))


@pytest.mark.slow
@pytest.mark.parametrize("is_user_recreated", [True, False], ids=["trigger", "control"])
def test_commit_retry_of_recreated_user(small_cluster: Cluster, is_user_recreated: bool) -> None:
    """A deposit of 10 whose reply is lost is applied once, also if its user is dropped and created before the retry.

    Control: the same with updateUser.
    """
    accounts = small_cluster.create_named_database().accounts
    accounts.insert_one({"_id": 0, "balance": 0})
    small_cluster.create_user("app", "readWrite", "user_*")
    listener, proxy = CommitListener(), LoadBalancer(small_cluster, [small_cluster.base_port])
    options = {"username": "app", "password": PASSWORD, "event_listeners": [listener], "socketTimeoutMS": 3000}
    client = small_cluster.cleanup.enter_context(
        MongoClient[Document](replace_port(small_cluster.get_uri(), proxy.port), **options)
    )

    def add_deposit(session: ClientSession) -> None:
        client.user_a.accounts.update_one({"_id": 0}, {"$inc": {"balance": 10}}, session=session)
        proxy.drops_replies = not listener.results

    with client.start_session() as session, ThreadPoolExecutor(1) as executor:
        future = executor.submit(capture_status, session.with_transaction, add_deposit)
        require_condition(poll_until(lambda: accounts.find_one()["balance"], 2), "the first commit is applied")
        proxy.drops_replies = False
        if is_user_recreated:
            small_cluster.client.admin.command("dropUser", "app")
            small_cluster.create_user("app", "readWrite", "user_*")
        else:
            small_cluster.client.admin.command("updateUser", "app", pwd=PASSWORD)
        status = future.result()
    balance = accounts.find_one()["balance"]
    assert balance == 10, f"withTransaction gave {status}; the commits gave {listener.results}; balance={balance}"


@pytest.mark.slow
@pytest.mark.parametrize("has_new_version", [True, False], ids=["trigger", "control"])
def test_ttl_override_of_schema_index(small_cluster: Cluster, has_new_version: bool) -> None:
    """A collMod that lengthens the TTL of a schema's index is rejected, or survives a version that adds a collection.

    Control: the same without a new version.
    """
    collections = {"entries": {"indexes": [{"key": {"created_at": 1}, "name": "expiry", "expireAfterSeconds": 3600}]}}
    small_cluster.client.admin.command("applySchema", "journal", collections=collections)
    database = small_cluster.create_named_database(schema="journal")
    status = capture_status(
        database.command, "collMod", "entries", index={"name": "expiry", "expireAfterSeconds": 10**8}
    )
    if is_rejection(status):
        print(f"collMod gave {status}")
        return
    database.entries.insert_many({"created_at": get_time(-7200)} for _ in range(100))
    require_condition(database.entries.count_documents({}) == 100, "the longer TTL is in effect")
    if has_new_version:
        small_cluster.client.admin.command("applySchema", "journal", collections={**collections, "habits": {}})
    document_count = database.entries.count_documents({})
    assert document_count == 100, f"collMod gave {status}; {document_count} of 100 documents remain"


SLOW_FILTER = {
    "$expr": {"$gte": [{"$sum": {"$map": {"input": {"$range": [0, "$size"]}, "in": {"$mod": ["$$this", 7]}}}}, 0]}
}


def fill_for_scan_duration(collection: Collection[Document], duration_s: float) -> None:
    """Insert as many documents as SLOW_FILTER scans in `duration_s`."""
    collection.insert_many({"_id": index, "size": 20_000} for index in range(300))
    start_time = time.monotonic()
    collection.count_documents(SLOW_FILTER)
    document_count = int(300 * duration_s / (time.monotonic() - start_time))
    collection.insert_many({"_id": index, "size": 20_000} for index in range(300, max(document_count, 301)))


@pytest.mark.slow
@pytest.mark.parametrize("has_conflict", [True, False], ids=["trigger", "control"])
def test_commits_beside_slow_update(small_cluster: Cluster, has_conflict: bool) -> None:
    """An updateMany of 6 s, one of whose documents is edited meanwhile, delays neither other collections nor expiry.

    Control: the same without the edit.
    """
    database = small_cluster.create_named_database()
    database.other.insert_one({})
    database.tokens.create_index("time", expireAfterSeconds=0)
    fill_for_scan_duration(database.entries, 6)
    database.tokens.insert_many({"time": get_time(offset_s)} for offset_s in range(30))
    durations_s, overdue_s = list[Any](), 0.0

    def insert_documents() -> None:
        while not update.done():
            start_time = time.monotonic()
            database.other.insert_one({})
            durations_s.append(time.monotonic() - start_time)
            time.sleep(0.05)

    with ThreadPoolExecutor(2) as executor:
        update = executor.submit(database.entries.update_many, SLOW_FILTER, {"$set": {"is_migrated": True}})
        executor.submit(insert_documents)
        time.sleep(0.5)
        if has_conflict:
            database.entries.update_one({"_id": 0}, {"$set": {"title": "edited"}})
        while not update.done():
            now = get_time().replace(tzinfo=None)
            overdue_s = max(overdue_s, (now - database.tokens.find_one(sort=[("time", 1)])["time"]).total_seconds())
            time.sleep(0.1)
    actual = f"the slowest insert took {max(durations_s):.2f} s; a token was visible {overdue_s:.1f} s after its expiry"
    assert max(durations_s) < 1 and overdue_s < 2, actual


@pytest.mark.slow
@pytest.mark.parametrize("document_bytes", [1_100_000, 1_000_000], ids=["trigger", "control"])
def test_updates_beside_slow_read(small_cluster: Cluster, document_bytes: int) -> None:
    """A read of 18 s does not block the updates of one document of 1.1 MB.

    Control: the same with a document of 1.0 MB.
    """
    database, durations_s = small_cluster.create_named_database(), list[Any]()
    fill_for_scan_duration(database.entries, 18)
    database.journals.insert_one({"_id": 0, "body": bytes(document_bytes), "count": 0})
    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(capture_status, database.entries.count_documents, SLOW_FILTER)
        while not read.done() and len(durations_s) < 800:
            start_time = time.monotonic()
            capture_status(database.journals.update_one, {"_id": 0}, {"$inc": {"count": 1}})
            durations_s.append(time.monotonic() - start_time)
    actual = (
        f"the slowest of {len(durations_s)} updates took {max(durations_s):.1f} s; "
        f"peak_rss_mib={small_cluster.memory_cap.peak_rss_mib}"
    )
    assert max(durations_s) < 2, actual


@pytest.mark.slow
@pytest.mark.parametrize(("duration_s", "has_conflict"), [(7.5, True), (15, False)], ids=["trigger", "control"])
def test_restarted_write_of_lost_front(small_cluster: Cluster, duration_s: float, has_conflict: bool) -> None:
    """An update of 7.5 s that starts again after a conflict is interrupted within 11 s of the loss of its front.

    Control: the same for an update of 15 s without a conflict.
    """
    entries = small_cluster.create_named_database().entries
    fill_for_scan_duration(entries, duration_s)
    front, port = start_front(small_cluster)
    client = small_cluster.cleanup.enter_context(MongoClient[Document](replace_port(small_cluster.get_uri(), port)))
    client.admin.command("ping")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(capture_status, client.user_a.entries.update_many, SLOW_FILTER, {"$set": {"is_migrated": True}})
        time.sleep(0.3)
        front.kill()
    kill_time = time.monotonic()
    if has_conflict:
        entries.update_one({"_id": 0}, {"$set": {"title": "edited"}})
    if not poll_until(lambda: entries.find_one({"_id": 1, "is_migrated": True}), 25):
        print("the update wrote nothing")
        return
    delay_s = time.monotonic() - kill_time
    assert delay_s <= 11.5, f"the update committed {delay_s:.1f} s after its front was killed"


@pytest.mark.slow
@pytest.mark.parametrize("has_duplicate", [True, False], ids=["trigger", "control"])
def test_transaction_beside_failed_schema(small_cluster: Cluster, has_duplicate: bool) -> None:
    """The only writer of a database that cannot adopt its schema commits a transaction of 6 s that reads 150 documents.

    Control: the same if the database can adopt the schema.
    """
    admin = small_cluster.client.admin
    admin.command("applySchema", "journal", collections={"users": {}})
    database = small_cluster.create_named_database(schema="journal")
    database.users.insert_many([{"email": "a"}, {"email": "a" if has_duplicate else "b"}])
    database.entries.insert_many({"_id": index} for index in range(150))
    admin.command("applySchema", "journal", collections={"users": {"indexes": [{"key": {"email": 1}, "unique": True}]}})
    database.users.find_one()
    statuses = []
    for _ in range(4):
        with small_cluster.client.start_session() as session:
            session.start_transaction()
            entry_count = len(list(database.entries.find(session=session)))
            for _ in range(12):
                database.users.find_one()
                time.sleep(0.5)
            database.entries.update_one({"_id": 0}, {"$inc": {"total": entry_count}}, session=session)
            statuses.append(capture_status(session.commit_transaction))
    assert "ok" in statuses, f"{statuses.count('ok')} of 4 attempts committed; the last gave {statuses[-1]}"


class ContendedTransaction(NamedTuple):
    duration_s: float
    attempt_count: int
    # The commits of the writers between the snapshots on which the previous transaction and this one have committed.
    concurrent_commit_count: int


def run_contended_retries(
    cluster: Cluster, writer_count: int, mode: str, document_bytes: int
) -> list[ContendedTransaction]:
    """Run read-modify-write transactions for 5 s beside `writer_count` clients that `$inc` the same
    document for 20 s."""
    journals, results = cluster.create_named_database().journals, []
    journals.insert_one({"_id": 0, "count": 0, "body": bytes(document_bytes)})
    command = ["node", str(PROGRAM_DIRECTORY / "transactions_writers.js"), str(writer_count), mode]
    writers = subprocess.Popen(command, env={**os.environ, "HEARTHDB_URI": cluster.get_uri()})
    cluster.cleanup.callback(writers.wait)
    cluster.cleanup.callback(writers.kill)
    time.sleep(3)
    require_condition(poll_until(lambda: journals.find_one()["count"] > 0, 10), "the writers commit")

    def copy_count(session: ClientSession) -> None:
        nonlocal attempt_count, count
        attempt_count += 1
        count = journals.find_one({"_id": 0}, ["count"], session=session)["count"]
        time.sleep(0.002)
        journals.update_one({"_id": 0}, {"$set": {"reported_count": count}}, session=session)

    end_time, count = time.monotonic() + 5, journals.find_one({"_id": 0}, ["count"])["count"]
    with cluster.client.start_session() as session:
        while time.monotonic() < end_time:
            attempt_count, start_time, previous_count = 0, time.monotonic(), count
            status = capture_status(session.with_transaction, copy_count)
            results.append(ContendedTransaction(time.monotonic() - start_time, attempt_count, count - previous_count))
            assert status == "ok", f"{status=} after {results[-1]}"
    return results


def assert_contended_retry(cluster: Cluster, writer_count: int, mode: str, document_bytes: int) -> None:
    slowest = max(run_contended_retries(cluster, writer_count, mode, document_bytes))
    assert slowest.duration_s < 2, slowest


def assert_retry_of_large_document(cluster: Cluster) -> None:
    """Each attempt waits for one commit of every writer, which takes up to 1.3 s on a busy machine. So the limit counts
    commits. After the first attempt, 13 late ones raise the timeout of a slot to its maximum, and the next commits.
    """
    writer_count, max_attempt_count = 20, 15
    results = run_contended_retries(cluster, writer_count, "transaction", 900_000)
    assert max(result.attempt_count for result in results) <= max_attempt_count, results
    assert max(result.concurrent_commit_count for result in results) <= max_attempt_count * writer_count, results


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["single", "transaction"], ids=["trigger", "control"])
def test_retry_beside_single_writes(small_cluster: Cluster, mode: str) -> None:
    """The retry of a read-modify-write commits beside 4 clients that `$inc` its document outside transactions.

    Control: the same if those clients use transactions.
    """
    assert_contended_retry(small_cluster, 4, mode, 0)


@pytest.mark.slow
@pytest.mark.parametrize("document_bytes", [200_000, 10_000], ids=["trigger", "control"])
def test_retry_beside_pipelined_commits(small_cluster: Cluster, document_bytes: int) -> None:
    """The retry of a read-modify-write starts beside 150 transactions that `$inc` its document of 200 kB.

    Control: the same with a document of 10 kB, whose replication has idle moments.
    """
    assert_contended_retry(small_cluster, 150, "transaction", document_bytes)


@pytest.mark.slow
def test_retry_beside_repair_jobs(small_cluster: Cluster) -> None:
    """The retry of a read-modify-write commits beside 20 transactions that `$inc` its document of 900 kB."""
    assert_retry_of_large_document(small_cluster)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--set", "limits.enable_repair=false"))
def test_retry_beside_repair_jobs_control(small_cluster: Cluster) -> None:
    """The same without repair."""
    assert_retry_of_large_document(small_cluster)


@pytest.mark.slow
@pytest.mark.parametrize("depth", [210, 150], ids=["trigger", "control"])
def test_caught_parse_error(small_cluster: Cluster, depth: int) -> None:
    """An insert that fails with 15 at depth 210 aborts its transaction.

    Control: the same at depth 150.
    """
    orders, document = small_cluster.create_named_database().orders, dict[Any, Any]()
    for _ in range(depth):
        document = {"child": document}
    with small_cluster.client.start_session() as session:
        session.start_transaction()
        orders.insert_one({"_id": 0}, session=session)
        statement_status = capture_status(orders.insert_one, document, session=session)
        commit_status = capture_status(session.commit_transaction)
    assert orders.count_documents({}) == 0, f"the statement gave {statement_status}; the commit gave {commit_status}"
