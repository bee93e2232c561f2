"""Checks that one tenant's requests do not disturb the others. Run this group on an otherwise idle machine.

Each test runs beside bystander.py, which has one database on each shard. It passes if there is no election, no
bystander error, a maximum bystander latency under 250 ms, no node above the memory cap, and if each of its own requests
completes or is rejected. A timeout of the client, or an error that reports an outage, is no rejection.
"""

import base64
import hashlib
import hmac
import itertools
import json
import os
import socket
import struct
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import bson
import pytest
from pymongo import UpdateOne
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

from faults.elections import count_elections
from faults.tcp_proxy import OP_MSG
from harness import PROGRAM_DIRECTORY, PYTHON_ENVIRONMENT, Client, Cluster, Document, poll_until, require_condition
from outcomes import Failure, capture_status, is_rejection

pytestmark = pytest.mark.own_process

MAX_LATENCY_MS = 250
Statuses = Iterable[str | Failure]


def count_statuses(statuses: Statuses) -> dict[str, int]:
    return dict(Counter(f"error {status.code}" if isinstance(status, Failure) else status for status in statuses))


def evaluate_beside_bystander(
    cluster: Cluster, send_requests: Callable[[], Statuses], padding_bytes: int = 0
) -> tuple[bool, str]:
    """Run `send_requests` beside the bystander, whose requests have `padding_bytes` of additional data."""

    def is_stable() -> bool:
        previous_counts = count_elections(cluster)
        time.sleep(2)
        return previous_counts.total() > 0 and count_elections(cluster) == previous_counts

    names_by_shard = {
        cluster.client.admin.command("createDatabase", name, region="us-east")["shard"]: name
        for name in (f"bystander_{index}" for index in range(40))
    }
    require_condition(poll_until(is_stable, 30), "elections_won_total is positive and constant for 2 s")
    command = [sys.executable, str(PROGRAM_DIRECTORY / "bystander.py"), cluster.get_uri(), str(padding_bytes)]
    command += names_by_shard.values()
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=PYTHON_ENVIRONMENT
    ) as bystander:
        try:
            require_condition(bystander.stdout and bystander.stdout.readline() == "ready\n", "the bystander is ready")
            initial_counts = count_elections(cluster)
            statuses = list(send_requests())
            # Followers apply a commit, and elect leaders, after its reply.
            time.sleep(3)
        finally:
            output = bystander.communicate()[0]
    max_latency_ms, errors = (json.loads(output)[key] for key in ("max_latency_ms", "errors"))
    election_count = (count_elections(cluster) - initial_counts).total()
    is_answered = all(status == "ok" or is_rejection(status) for status in statuses)
    actual = (
        f"{election_count=}, {max_latency_ms=}, {len(errors)} bystander errors {errors[:1]}, "
        f"peak_rss_mib={cluster.memory_cap.peak_rss_mib}, own requests: {count_statuses(statuses)}"
    )
    return is_answered and not election_count and not errors and max_latency_ms < MAX_LATENCY_MS, actual


def repeat_request(send_request: Callable[[], object], thread_count: int, duration_s: int, pause_s: float) -> Statuses:
    """Call `send_request` from `thread_count` threads for `duration_s`, with `pause_s` between a thread's calls."""

    def repeat_until(deadline: float) -> list[str | Failure]:
        statuses = []
        while time.monotonic() < deadline:
            statuses.append(capture_status(send_request))
            time.sleep(pause_s)
        return statuses

    with ThreadPoolExecutor(thread_count) as pool:
        results = pool.map(repeat_until, [time.monotonic() + duration_s] * thread_count)
        return [status for statuses in results for status in statuses]


def send_concurrently(send_request: Callable[[Any], object], arguments: Iterable[Any], thread_count: int) -> Statuses:
    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(lambda argument: capture_status(send_request, argument), arguments))


def search_text(notes: Collection[Document], pattern: str, **options: Any) -> None:
    """Send one find as a plain command, which the driver does not retry after an outage."""
    notes.database.command("find", notes.name, filter={"text": {"$regex": pattern}}, **options)


def run_transaction_once(client: Client, run_statements: Callable[[ClientSession], object]) -> None:
    with client.start_session() as session, session.start_transaction():
        run_statements(session)


def insert_small_documents(collection: Collection[Document], document_count: int) -> None:
    for start in range(0, document_count, 10_000):
        collection.insert_many({"_id": index, "day": index * 7919 % 10007} for index in range(start, start + 10_000))


def open_authenticated_connection(cluster: Cluster) -> socket.socket:
    """Return a socket to the cluster's front, on which root has logged in with SCRAM-SHA-256."""

    def run_command(**command: Any) -> dict[str, Any]:
        body = bytes(5) + bson.encode({**command, "$db": "admin"})
        connection.sendall(struct.pack("<4i", 16 + len(body), 1, 0, OP_MSG) + body)
        (length,) = struct.unpack("<i", reader.read(4))
        return bson.decode(reader.read(length - 4)[17:])

    uri = urllib.parse.urlparse(cluster.get_uri())
    connection = cluster.cleanup.enter_context(socket.create_connection(("127.0.0.1", uri.port or 0), timeout=10))
    reader, first_message = cluster.cleanup.enter_context(connection.makefile("rb")), f"n=root,r={os.urandom(16).hex()}"
    reply = run_command(
        saslStart=1,
        mechanism="SCRAM-SHA-256",
        payload=f"n,,{first_message}".encode(),
        options={"skipEmptyExchange": True},
    )
    challenge = reply["payload"].decode()
    fields = dict(field.split("=", 1) for field in challenge.split(","))
    salt, final_message = base64.b64decode(fields["s"]), f"c=biws,r={fields['r']}"
    salted_password = hashlib.pbkdf2_hmac("sha256", str(uri.password).encode(), salt, int(fields["i"]))
    key = hmac.digest(salted_password, b"Client Key", "sha256")
    transcript = f"{first_message},{challenge},{final_message}".encode()
    signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
    proof = base64.b64encode(bytes(left ^ right for left, right in zip(key, signature, strict=False))).decode()
    payload = f"{final_message},p={proof}".encode()
    reply = run_command(saslContinue=1, conversationId=reply["conversationId"], payload=payload)
    require_condition(reply.get("done"), f"the login succeeds, but {reply=}")
    return connection


@pytest.mark.slow
@pytest.mark.exclusive
def test_recursive_regex(small_cluster: Cluster) -> None:
    """One find whose pattern has three recursive calls, on a text of two bytes, disturbs no other tenant."""
    notes = small_cluster.create_named_database().notes
    notes.insert_one({"text": "ab"})
    is_correct, description = evaluate_beside_bystander(
        small_cluster, lambda: [capture_status(search_text, notes, r"(a\g<1>?\g<1>?\g<1>?)b")]
    )
    print(description)
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.exclusive
def test_upserts_after_delete_many(small_cluster: Cluster) -> None:
    """A transaction that deletes 100,000 documents and upserts 100 by an unindexed field disturbs no other tenant."""
    items = small_cluster.create_named_database().items
    insert_small_documents(items, 100_000)

    def replace_items(session: ClientSession) -> None:
        items.delete_many({}, session=session)
        upserts = [UpdateOne({"day": day}, {"$set": {"price": day}}, upsert=True) for day in range(100)]
        items.bulk_write(upserts, session=session)

    is_correct, description = evaluate_beside_bystander(
        small_cluster, lambda: [capture_status(run_transaction_once, small_cluster.client, replace_items)]
    )
    print(description)
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.exclusive
def test_lookahead_regex(small_cluster: Cluster) -> None:
    """Eight threads that search a text of 20 kB for (?=.*foo)(?=.*bar) disturb no other tenant."""
    notes = small_cluster.create_named_database().notes
    notes.insert_one({"text": "lorem ipsum dolor sit amet " * 740})
    is_correct, description = evaluate_beside_bystander(
        small_cluster,
        lambda: repeat_request(lambda: search_text(notes, "(?=.*foo)(?=.*bar)", maxTimeMS=2000), 8, 10, 0.05),
    )
    print(description)
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.exclusive
def test_concurrent_large_reads(small_cluster: Cluster) -> None:
    """100 threads that read one document of 15 MB three times disturb no other tenant."""
    files = small_cluster.create_named_database().files
    files.insert_one({"_id": 1, "body": os.urandom(15_000_000)})
    is_correct, description = evaluate_beside_bystander(
        small_cluster, lambda: send_concurrently(files.find_one, [1] * 300, 100)
    )
    print(description)
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.exclusive
def test_large_commits(small_cluster: Cluster) -> None:
    """An updateMany and a deleteMany of 1,000,000 small documents disturb no other tenant."""
    checkins = small_cluster.create_named_database().checkins
    checkins.create_index("day")
    insert_small_documents(checkins, 1_000_000)
    is_correct, description = evaluate_beside_bystander(
        small_cluster,
        lambda: [
            capture_status(checkins.update_many, {}, {"$set": {"done": True}}),
            capture_status(checkins.delete_many, {}),
        ],
    )
    print(description)
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.exclusive
def test_abandoned_cursors(small_cluster: Cluster) -> None:
    """One thread that abandons sorted cursors of 60 MB for 15 s disturbs no other tenant and gets none rejected."""
    # Without retries the driver neither hides error 462 nor backs off.
    client, other_client = (small_cluster.connect_client(retryReads=False, retryWrites=False) for _ in range(2))
    database = client[small_cluster.create_named_database().name]
    for _ in range(30):
        database.entries.insert_many({"rank": index * 7919 % 10007, "body": os.urandom(2000)} for index in range(1000))
    other_notes = itertools.cycle(
        [other_client[small_cluster.create_named_database(f"other_{index}").name].notes for index in range(16)]
    )
    other_statuses: list[str | Failure] = []

    def run_other_transaction() -> None:
        run_transaction_once(other_client, lambda session: next(other_notes).insert_one({}, session=session))

    def open_cursors() -> Statuses:
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(repeat_request, run_other_transaction, 8, 15, 0.01)
            statuses = repeat_request(
                lambda: database.command("find", "entries", sort={"rank": 1}, batchSize=1), 1, 15, 0.02
            )
        other_statuses.extend(future.result())
        return statuses

    is_correct, actual = evaluate_beside_bystander(small_cluster, open_cursors)
    print(f"{actual}, other tenants: {count_statuses(other_statuses)}")
    assert is_correct and set(other_statuses) == {"ok"}


@pytest.mark.slow
@pytest.mark.exclusive
def test_total_statement_memory(small_cluster: Cluster) -> None:
    """48 concurrent statements of 24 tenants, each just under the limit of 100 MiB, disturb no other tenant."""
    databases = [small_cluster.create_named_database(f"user_{index}") for index in range(24)]
    for database in databases:
        database.entries.insert_one({})
    pipeline = [{"$project": {"count": {"$size": {"$reverseArray": {"$range": [0, 4_000_000]}}}}}]
    is_correct, description = evaluate_beside_bystander(
        small_cluster,
        lambda: send_concurrently(
            lambda database: database.command("aggregate", "entries", pipeline=pipeline, cursor={}), databases * 4, 48
        ),
    )
    print(description)
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.exclusive
def test_stalled_uploads(small_cluster: Cluster) -> None:
    """33 connections that send only the header of a large message do not delay other tenants' writes of 20 kB."""
    lengths = [48_000_000] * 11 + [2**23 >> index // 2 for index in range(18)] + [16_500] * 4
    connections = [open_authenticated_connection(small_cluster) for _ in lengths]

    def send_headers() -> Statuses:
        for connection, length in zip(connections, lengths, strict=False):
            connection.sendall(struct.pack("<4i", length, 1, 0, OP_MSG))
            time.sleep(0.01)
        return []

    is_correct, description = evaluate_beside_bystander(small_cluster, send_headers, padding_bytes=20_000)
    print(description)
    assert is_correct, description
