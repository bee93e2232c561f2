"""The concurrent statements of a transaction each run once, and the commit waits for all that the front has begun."""

import asyncio
import struct
from collections.abc import Iterator

import bson
import pytest
from pymongo.uri_parser import parse_uri

from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import Cluster, run_cluster, wait_until

CONFLICTING_OPERATION = 117
TRANSACTION_COMMITTED = 256


@pytest.fixture(scope="module")
def two_thread_cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--front-threads", 2]) as cluster:
        yield cluster


def send_unacknowledged_inserts(connection: Connection, database_name: str, count: int) -> None:
    assert connection.writer
    body = bson.encode({"insert": "log", "documents": [{}], "writeConcern": {"w": 0}, "$db": database_name})
    connection.writer.write((struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, 2, 0) + body) * count)


@pytest.mark.parametrize("padding_bytes", [0, 40_000, 70_000])
@pytest.mark.parametrize(
    ("commit_time", "insert_count"),
    [
        ("after_replies", 0),
        ("after_replies", 1),
        ("after_replies", 20),
        ("after_delivery", 0),
        ("at_once", 0),
        ("at_once", 20),
    ],
)
def test_commit_has_each_acknowledged_statement_once(
    two_thread_cluster: Cluster, insert_count: int, padding_bytes: int, commit_time: str
) -> None:
    """Each statement follows `insert_count` writes with `w: 0`. A commit may overtake one that has not begun."""
    cluster = two_thread_cluster
    database, uri, front = cluster.create_database(), parse_uri(cluster.get_uri()), cluster.list_nodes("front")[0]
    *connections, last = [Connection(uri["nodelist"][0][1], uri["username"], uri["password"]) for _ in range(13)]
    session_id, paused_names = create_session_id(), [front.name]
    fields = build_transaction_fields(session_id, 1)
    database.log.insert_one({})
    if commit_time == "after_delivery":
        # The front begins every statement, and none of them ends.
        paused_names = [node.name for node in cluster.list_nodes("store")]

    async def run_transaction() -> list[int]:
        # A large request opens the TCP window, so that the paused front's kernel receives whole statements.
        for connection in [*connections, last]:
            assert get_code(await connection.run_command("admin", {"ping": 1, "padding": bytes(400_000)})) == 0
        assert (
            get_code(await last.run_command(database.name, {"find": "entries", "startTransaction": True, **fields}))
            == 0
        )
        for name in paused_names:
            cluster.pause_node(name)
        for index, connection in enumerate(connections):
            send_unacknowledged_inserts(connection, database.name, insert_count)
            change = {"$push": {"indexes": index}, "$set": {"padding": bytes(padding_bytes if index % 3 == 0 else 0)}}
            update = {"update": "entries", "updates": [{"q": {}, "u": change, "upsert": True}]}
            connection.send_request(database.name, update | fields)
        if commit_time == "after_delivery":
            await asyncio.sleep(0.3)
        if commit_time != "after_replies":
            last.send_request("admin", {"commitTransaction": 1, **fields})
        for name in paused_names:
            cluster.resume_node(name)
        codes = [get_code(await connection.receive_reply()) for connection in connections]
        if commit_time == "after_replies":
            last.send_request("admin", {"commitTransaction": 1, **fields})
        assert get_code(await last.receive_reply()) == 0
        for connection in [*connections, last]:
            connection.close()
        return codes

    codes = asyncio.run(run_transaction())
    assert set(codes) <= ({0, CONFLICTING_OPERATION, TRANSACTION_COMMITTED} if commit_time == "at_once" else {0})
    stored_indexes = sorted(index for entry in database.entries.find() for index in entry["indexes"])
    assert stored_indexes == [index for index, code in enumerate(codes) if code == 0]
    assert database.log.count_documents({}) == 1 + len(connections) * insert_count


@pytest.mark.parametrize("insert_count", [50, 1500])
def test_unacknowledged_writes_run_after_a_disconnect(two_thread_cluster: Cluster, insert_count: int) -> None:
    database, uri = two_thread_cluster.create_database(), parse_uri(two_thread_cluster.get_uri())
    connection = Connection(uri["nodelist"][0][1], uri["username"], uri["password"])

    async def send_and_disconnect() -> None:
        assert get_code(await connection.run_command("admin", {"ping": 1})) == 0
        send_unacknowledged_inserts(connection, database.name, insert_count)
        assert connection.writer
        connection.writer.close()
        await connection.writer.wait_closed()

    asyncio.run(send_and_disconnect())
    wait_until(lambda: database.log.count_documents({}) == insert_count, "every insert has run")
