"""Bad input is rejected in bounded memory, while all nodes keep running and another database keeps committing."""

import base64
import contextlib
import hashlib
import hmac
import random
import select
import socket
import struct
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import bson
import pytest
from pymongo.errors import OperationFailure
from pymongo.uri_parser import parse_uri

from control import expect_error
from harness import Cluster, Database, Document, run_cluster, wait_until
from journal_writers import run_writers

MAX_CONNECTIONS = 400
MAX_NODE_MEMORY_BYTES = 1 << 30
OP_MSG = 2013


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    settings = [f"front.max_connections={MAX_CONNECTIONS}", "front.message_timeout_ms=5000"]
    # The limit on unsent replies applies per thread, so the thread count must not depend on the machine.
    arguments = ["--fronts=1", "--front-threads=1", *(f"--set={setting}" for setting in settings)]
    with run_cluster(["us-east"], arguments) as running_cluster:
        yield running_cluster


@pytest.fixture(autouse=True)
def check_bystander(cluster: Cluster) -> Iterator[None]:
    with run_writers([cluster.create_database()]) as writers:
        yield
        writers.wait_for_commits()
    assert {node.state for node in cluster.list_nodes()} == {"running"}
    check_memory(cluster)
    cluster.close_clients()


def check_memory(cluster: Cluster) -> None:
    for role in ("front", "store"):
        limit = MAX_NODE_MEMORY_BYTES * len(cluster.list_nodes(role))
        assert 0 < cluster.sum_metric("hearthdb_process_resident_bytes", role) < limit


def encode_header(length: int, opcode: int = OP_MSG) -> bytes:
    return struct.pack("<iiii", length, 1, 0, opcode)


def encode_message(body: bytes, flags: int = 0, sequence: bytes | None = None) -> bytes:
    payload = struct.pack("<IB", flags, 0) + body
    if sequence is not None:
        payload += struct.pack("<Bi", 1, len(sequence) + 14) + b"documents\0" + sequence
    return encode_header(len(payload) + 16) + payload


def encode_nested_document(depth: int) -> bytes:
    prefixes = (struct.pack("<i", 5 + 8 * level) + b"\x03a\0" for level in range(depth - 1, 0, -1))
    return b"".join(prefixes) + bson.encode({}) + bytes(depth - 1)


class RawConnection(socket.socket):
    """A connection to the cluster's front, for messages that a driver would not send."""

    def __init__(self, cluster: Cluster, should_authenticate: bool = True) -> None:
        super().__init__()
        uri = parse_uri(cluster.get_uri())
        self.settimeout(60)
        self.connect(uri["nodelist"][0])
        if should_authenticate:
            self._authenticate_user(uri["username"], uri["password"])

    def _authenticate_user(self, name: str, password: str) -> None:
        client_first = f"n={name},r=nonce".encode()
        start = {"saslStart": 1, "mechanism": "SCRAM-SHA-256", "options": {"skipEmptyExchange": True}}
        server_first = self.run_command({**start, "payload": b"n,," + client_first})["payload"]
        nonce, salt, iteration_count = (attribute[2:] for attribute in server_first.split(b","))
        salted_password = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), int(iteration_count))
        key, response = hmac.digest(salted_password, b"Client Key", "sha256"), b"c=biws,r=" + nonce
        signature = hmac.digest(
            hashlib.sha256(key).digest(), b",".join([client_first, server_first, response]), "sha256"
        )
        proof = bytes(left ^ right for left, right in zip(key, signature, strict=True))
        assert self.run_command({"saslContinue": 1, "payload": response + b",p=" + base64.b64encode(proof)})["done"]

    def run_command(self, command: Document) -> Document:
        self.sendall(encode_message(bson.encode(command | {"$db": "admin"})))
        return self.read_reply()

    def read_reply(self) -> Document:
        """Raises `ConnectionError` if the front has closed the connection."""
        with self.makefile("rb") as stream:
            if not (length_bytes := stream.read(4)):
                raise ConnectionError("the front closed the connection")
            return bson.decode(stream.read(int.from_bytes(length_bytes, "little") - 4)[17:])


def test_reject_malformed_message_and_keep_connection(cluster: Cluster, database: Database) -> None:
    insert = bson.encode({"insert": "entries", "$db": database.name})
    messages = [
        (encode_message(insert, flags=4), 17),
        (encode_message(insert[:-3]), 17),
        (encode_message(insert + b"\0" + insert), 17),
        (encode_message(insert.replace(b"\x02insert", b"\x33insert")), 22),
        (encode_message(insert.replace(b"entries", b"entr\xffes")), 22),
        (encode_message(bson.encode({})), 40571),
        (encode_message(encode_nested_document(100_000)), 15),
        (encode_message(insert, sequence=encode_nested_document(100_000)), 15),
        (encode_message(insert, sequence=encode_nested_document(101)), 15),
        (encode_message(insert, sequence=b"\xff\xff\xff\x7f\0"), 17),
        (encode_message(insert, sequence=bson.encode({}) * 1_000_000), 16),
        (encode_message(insert, sequence=bson.encode({"text": "x" * (17 << 20)})), 10334),
    ]
    with RawConnection(cluster) as connection:
        for message, expected_code in messages:
            connection.sendall(message)
            reply = connection.read_reply()
            assert reply.get("writeErrors", [reply])[0].get("code") == expected_code, reply
    assert database.entries.find_one() is None


@pytest.mark.parametrize(
    ("is_authenticated", "length", "expected_code"),
    [(True, 48_000_001, 17), (True, -1, 17), (True, 3, 17), (False, 100_000, 13)],
)
def test_reject_length_before_body(cluster: Cluster, is_authenticated: bool, length: int, expected_code: int) -> None:
    with RawConnection(cluster, is_authenticated) as connection:
        connection.sendall(encode_header(length))
        assert connection.read_reply()["code"] == expected_code
        assert connection.recv(1) == b""


@pytest.mark.parametrize("data", [encode_header(16, opcode=2012), encode_header(100)], ids=["opcode", "incomplete"])
def test_close_connection_without_reply(cluster: Cluster, data: bytes) -> None:
    with RawConnection(cluster) as connection:
        connection.sendall(data)
        assert connection.recv(1) == b""


def test_reject_command_before_authentication(cluster: Cluster) -> None:
    with RawConnection(cluster, should_authenticate=False) as connection:
        for name in ("find", "listDatabases", "commitTransaction", "killCursors", "getParameter"):
            assert connection.run_command({name: 1})["code"] == 13
        assert connection.run_command({"saslContinue": 1, "payload": b""})["code"] == 18


@pytest.mark.parametrize("pause_s", [0, pytest.param(6, marks=pytest.mark.slow)])
def test_reject_connections_over_limit(cluster: Cluster, pause_s: int) -> None:
    """A full front closes connections that have not logged in for 5 s, so only those that are still open count."""
    accepted_count, peak_open_count, closed_connections = 0, 0, select.poll()
    # This login counts toward the limit too. The bystander's driver closes its pool if the front evicts its monitor.
    with RawConnection(cluster), contextlib.ExitStack() as connections:
        for index in range(2 * MAX_CONNECTIONS):
            time.sleep(pause_s if index == MAX_CONNECTIONS else 0)
            with contextlib.suppress(ConnectionError):
                connection = connections.enter_context(RawConnection(cluster, should_authenticate=False))
                connection.run_command({"ping": 1})
                closed_connections.register(connection, select.POLLRDHUP)
                accepted_count += 1
                peak_open_count = max(peak_open_count, accepted_count - len(closed_connections.poll(0)))
    assert MAX_CONNECTIONS // 2 < peak_open_count < MAX_CONNECTIONS


def test_bound_memory_for_clients_that_never_read(cluster: Cluster, database: Database) -> None:
    database.entries.insert_many([{"text": "x" * (1 << 20)} for _ in range(12)])
    find = encode_message(bson.encode({"find": "entries", "$db": database.name}))
    eviction_count = cluster.sum_metric("hearthdb_client_evictions_total", "front")
    with contextlib.ExitStack() as connections:
        # The replies would total 120 GiB.
        for _ in range(100):
            connections.enter_context(RawConnection(cluster)).sendall(find * 100)
        wait_until(
            lambda: cluster.sum_metric("hearthdb_client_evictions_total", "front") > eviction_count + 30,
            "the front disconnects the clients",
        )
        check_memory(cluster)


def test_match_backtracking_regular_expression_in_bounded_time(database: Database) -> None:
    database.entries.insert_one({"text": "a" * 5000 + "!"})
    assert database.entries.find_one({"text": {"$regex": "^(a+)+$"}}) is None
    for pattern in (r"^(a+)+\1$", "((a{1000}){1000}){1000}"):
        with pytest.raises(OperationFailure, match=r"(?i)reg(ular )?ex"):
            database.entries.find_one({"text": {"$regex": pattern}})


@pytest.mark.parametrize(
    "pipeline",
    [
        [{"$project": {"values": {"$range": [0, 2_000_000_000]}}}],
        [{"$set": {"text": {"$concat": ["$text", "$text"]}}}] * 40,
        [{"$lookup": {"from": "entries", "pipeline": [], "as": "joined"}}, {"$unwind": "$joined"}] * 6,
    ],
    ids=["range", "doubling", "cross_join"],
)
def test_reject_expensive_aggregation(database: Database, pipeline: list[Document]) -> None:
    database.entries.insert_many([{"text": "text"} for _ in range(200)])

    def run_pipeline(_: int) -> None:
        with pytest.raises(OperationFailure, match="limit"):
            database.entries.aggregate([*pipeline, {"$sort": {"text": 1}}])

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_pipeline, range(4)))


def test_enforce_max_time(database: Database) -> None:
    database.entries.insert_many([{"count": 10_000} for _ in range(2000)])
    with expect_error(50, "maxTimeMS"):
        database.entries.find_one({"$expr": {"$lt": [{"$sum": {"$range": [0, "$count"]}}, 0]}}, max_time_ms=1)


def test_serve_large_writes_beside_stalled_uploads(cluster: Cluster, database: Database) -> None:
    with contextlib.ExitStack() as connections:
        stalled_connections = [connections.enter_context(RawConnection(cluster)) for _ in range(40)]
        for index, connection in enumerate(stalled_connections):
            connection.sendall(encode_header(48_000_000 >> index // 12) + bytes(1000))
        for length in (20_000, 15_000_000):
            database.entries.insert_one({"text": "x" * length})
        assert cluster.sum_metric("hearthdb_front_request_memory_bytes", "front") < 16_000_000


def test_send_concurrent_large_replies_without_loss(cluster: Cluster, database: Database) -> None:
    document = {"_id": 1, "body": random.Random(1).randbytes(12_000_000)}
    database.files.insert_one(document)
    metrics = ("hearthdb_peer_messages_dropped_total", "hearthdb_client_evictions_total")
    initial_counts = [cluster.sum_metric(metric) for metric in metrics]
    with ThreadPoolExecutor(60) as executor:
        assert all(executor.map(lambda _: database.files.find_one() == document, range(60)))
    assert [cluster.sum_metric(metric) for metric in metrics] == initial_counts
