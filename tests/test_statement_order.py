"""The statements of a transaction run in the order of their arrival, whichever connection the front reads first."""

import asyncio
from collections.abc import Iterator

import pytest
from pymongo.uri_parser import parse_uri

from faults.history_wire import Connection, build_transaction_fields, create_session_id, get_code
from harness import Cluster, run_cluster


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
