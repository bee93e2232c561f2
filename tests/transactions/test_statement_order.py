"""The statements of a transaction run in the order of their arrival, whichever connection the front reads first."""

import asyncio
import struct
from collections.abc import Iterator

import bson
import pytest
from pymongo.uri_parser import parse_uri

from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import Cluster, run_cluster, wait_until


@pytest.fixture(scope="module")
def two_thread_cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--front-threads", 2]) as cluster:
        yield cluster


@pytest.mark.parametrize("padding_bytes", [0, 40_000, 70_000])
def test_paused_front_runs_statements_in_arrival_order(two_thread_cluster: Cluster, padding_bytes: int) -> None:
    cluster = two_thread_cluster
    database, uri, front = cluster.create_database(), parse_uri(cluster.get_uri()), cluster.list_nodes("front")[0]
    connections = [Connection(uri["nodelist"][0][1], uri["username"], uri["password"]) for _ in range(13)]
    session_id, indexes = create_session_id(), list(range(len(connections) - 1))
    fields = build_transaction_fields(session_id, 1)

    async def run_transaction() -> None:
        # A large request opens the TCP window, so that the paused front's kernel receives whole statements.
        for connection in connections:
            assert get_code(await connection.run_command("admin", {"ping": 1, "padding": bytes(400_000)})) == 0
        first_statement = {"find": "entries", **build_transaction_fields(session_id, 1, True)}
        assert get_code(await connections[0].run_command(database.name, first_statement)) == 0
        cluster.pause_node(front.name)
        for index in indexes:
            change = {"$push": {"indexes": index}, "$set": {"padding": bytes(padding_bytes if index % 3 == 0 else 0)}}
            update = {"update": "entries", "updates": [{"q": {}, "u": change, "upsert": True}]}
            connections[index].send_request(database.name, update | fields)
        connections[-1].send_request("admin", {"commitTransaction": 1, **fields})
        cluster.resume_node(front.name)
        codes = [get_code(await connection.receive_reply()) for connection in connections]
        for connection in connections:
            connection.close()
        assert set(codes) == {0}

    asyncio.run(run_transaction())
    assert [entry["indexes"] for entry in database.entries.find()] == [indexes]


def send_unacknowledged_inserts(connection: Connection, database_name: str, count: int) -> None:
    assert connection.writer
    body = bson.encode({"insert": "log", "documents": [{}], "writeConcern": {"w": 0}, "$db": database_name})
    connection.writer.write((struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, 2, 0) + body) * count)


@pytest.mark.parametrize(("insert_count", "padding_bytes"), [(1, 0), (20, 0), (20, 70_000)])
@pytest.mark.parametrize("is_paused", [False, True])
def test_statements_behind_unacknowledged_writes_run_in_arrival_order(
    two_thread_cluster: Cluster, insert_count: int, padding_bytes: int, is_paused: bool
) -> None:
    cluster = two_thread_cluster
    database, uri, front = cluster.create_database(), parse_uri(cluster.get_uri()), cluster.list_nodes("front")[0]
    connections = [Connection(uri["nodelist"][0][1], uri["username"], uri["password"]) for _ in range(7)]
    session_id, indexes = create_session_id(), list(range(len(connections) - 1))
    fields = build_transaction_fields(session_id, 1)
    database.log.insert_one({})

    async def run_transaction() -> None:
        for connection in connections:
            assert get_code(await connection.run_command("admin", {"ping": 1, "padding": bytes(400_000)})) == 0
        first_statement = {"find": "entries", **build_transaction_fields(session_id, 1, True)}
        assert get_code(await connections[0].run_command(database.name, first_statement)) == 0
        if is_paused:
            cluster.pause_node(front.name)
        # The order of these writes is the reverse of that of the statements behind them.
        for index in [4, 2, 1, 0]:
            send_unacknowledged_inserts(connections[index], database.name, insert_count)
        for index in indexes:
            change = {"$push": {"indexes": index}, "$set": {"padding": bytes(padding_bytes)}}
            update = {"update": "entries", "updates": [{"q": {}, "u": change, "upsert": True}]}
            connections[index].send_request(database.name, update | fields)
        connections[-1].send_request("admin", {"commitTransaction": 1, **fields})
        if is_paused:
            cluster.resume_node(front.name)
        codes = [get_code(await connection.receive_reply()) for connection in connections]
        for connection in connections:
            connection.close()
        assert set(codes) == {0}

    asyncio.run(run_transaction())
    assert [entry["indexes"] for entry in database.entries.find()] == [indexes]
    assert database.log.count_documents({}) == 1 + 4 * insert_count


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
