# mypy: disable-error-code="arg-type, union-attr"
"""Checks what the session registry costs correct programs, and what it misses.

Some tests need `node`.
"""

import asyncio
import json
import signal
import subprocess
import time
from typing import Any

import pymongo
import pytest
from bson import Int64
from pymongo import AsyncMongoClient
from pymongo.errors import PyMongoError

from faults.disk_faults import list_stores
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import PASSWORD, PROGRAM_DIRECTORY, REGIONS, Cluster, Document, assert_promise, require_condition
from outcomes import capture_status
from scenarios.driver_programs import build_uri, run_node_script, start_load_balancer, start_proxy, start_second_front
from scenarios.overrides import SLOW_FILTER
from scenarios.session_eviction import STORE_WARMUP_S


async def commit_insert(client: AsyncMongoClient[Document], timeout_s: float) -> str:
    try:
        with pymongo.timeout(timeout_s):
            async with client.start_session() as session:
                await session.with_transaction(lambda session: client.user_a.entries.insert_one({}, session=session))
    except PyMongoError as error:
        return type(error).__name__
    return "ok"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("is_isolated", [True, False], ids=["trigger", "control"])
def test_transactions_beside_isolated_region(small_cluster: Cluster, is_isolated: bool) -> None:
    """Local transactions commit within 500 ms just after an unrelated region was cut off.

    Control: the same if all regions are connected.
    """
    small_cluster.create_named_database()
    time.sleep(STORE_WARMUP_S)

    async def run_transactions() -> list[str]:
        async with AsyncMongoClient[Document](small_cluster.get_uri()) as client:
            await asyncio.gather(*(client.user_a.entries.find_one() for _ in range(10)))
            require_condition(await commit_insert(client, 5) == "ok", "a transaction commits")
            if is_isolated:
                small_cluster.run_cli("cluster", "isolate", REGIONS[2])
            await asyncio.sleep(0.5)
            return await asyncio.gather(*(commit_insert(client, 0.5) for _ in range(10)))

    statuses = asyncio.run(run_transactions())
    assert set(statuses) == {"ok"}, f"{statuses=}"


@pytest.mark.slow
@pytest.mark.parametrize("store_count", [3, 1], ids=["trigger", "control"])
def test_retry_after_rolling_restart(small_cluster: Cluster, store_count: int) -> None:
    """The retry of a write that was first sent after a completed rolling restart returns its outcome.

    Control: the same if only one store has restarted.
    """
    entries, actions = small_cluster.create_named_database().entries, iter([FORWARD, DROP_REPLY])

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "insert" in command else FORWARD

    port = start_proxy(small_cluster, [small_cluster.base_port], select_action=select_action)

    async def insert_entries() -> str:
        async with AsyncMongoClient[Document](build_uri(small_cluster, [port])) as client:
            await client.user_a.entries.insert_one({})
            for index in range(store_count):
                small_cluster.run_cli("cluster", "restart", f"us-east-store-{index}")
                await asyncio.sleep(STORE_WARMUP_S)
            try:
                await client.user_a.entries.insert_one({})
            except PyMongoError as error:
                return str(error)[:150]
            return "ok"

    status = asyncio.run(insert_entries())
    document_count = entries.count_documents({})
    assert status == "ok" and document_count == 2, f"insert: {status}; {document_count=}"


@pytest.mark.slow
@pytest.mark.known_issue(
    "A new session's transaction through fronts of two regions can commit in part", is_deterministic=False
)
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("is_isolated", [True, False], ids=["isolated", "connected"])
def test_split_transaction_after_healed_isolation(small_cluster: Cluster, is_isolated: bool) -> None:
    """A transaction through two regions stores both inserts or none, 10 s after a short isolation has ended.

    Control: the same without the isolation.
    """
    databases = [
        small_cluster.create_named_database("user_a", REGIONS[0]),
        small_cluster.create_named_database("user_b", REGIONS[1]),
    ]
    small_cluster.create_user("alice", "readWrite", "user_*")
    time.sleep(STORE_WARMUP_S)
    ports = [pymongo.uri_parser.parse_uri(small_cluster.get_uri(region))["nodelist"][0][1] for region in REGIONS[:2]]

    async def run_transaction() -> list[int]:
        connections = [Connection(port, "alice", PASSWORD) for port in ports]

        async def send_commands(*commands: Command) -> list[int]:
            requests = zip(connections, databases, commands, strict=True)
            replies = (connection.run_command(database.name, command) for connection, database, command in requests)
            return [get_code(reply) for reply in await asyncio.gather(*replies)]

        find = {"find": "entries"}
        require_condition(await send_commands(find, find) == [0, 0], "both fronts serve")
        if is_isolated:
            small_cluster.run_cli("cluster", "isolate", REGIONS[1])
        await asyncio.sleep(0.5)
        await send_commands(*(find | build_transaction_fields(create_session_id(), 1, True) for _ in ports))
        await asyncio.sleep(2)
        small_cluster.run_cli("cluster", "heal")
        await asyncio.sleep(10)
        fields = build_transaction_fields(create_session_id(), 1)
        insert = {"insert": "entries", "documents": [{"_id": 0}], "startTransaction": True, **fields}
        codes = await send_commands(insert, insert)
        codes.append(get_code(await connections[0].run_command("admin", {"commitTransaction": 1, **fields})))
        for connection in connections:
            connection.close()
        return codes

    *insert_codes, commit_code = asyncio.run(run_transaction())
    stored_counts = [database.entries.count_documents({}) for database in databases]
    assert_promise(stored_counts == [int(commit_code == 0)] * 2, f"{insert_codes=}, {commit_code=}, {stored_counts=}")


@pytest.mark.slow
@pytest.mark.parametrize("reuses_sessions", [False, True], ids=["trigger", "control"])
def test_commit_beside_new_sessions(small_cluster: Cluster, reuses_sessions: bool) -> None:
    """An open transaction commits after another user has used 7,200 Mongoose sessions on another database.

    Control: the same if that user's transactions share four sessions.
    """
    entries = small_cluster.create_named_database().entries
    small_cluster.create_named_database("user_b")
    small_cluster.create_user("bob", "readWrite", "user_b")
    time.sleep(STORE_WARMUP_S)
    updates = [{"q": {"_id": 0}, "u": {"$set": {f"field_{index}": 1 for index in range(256)}}}]

    async def commit_transactions() -> None:
        connection, session_id = Connection(small_cluster.base_port, "bob", PASSWORD), create_session_id()
        await connection.run_command("admin", {"hello": 1, "client": {"driver": {"name": "nodejs|Mongoose"}}})
        for number in range(1, 1801):
            fields = build_transaction_fields(session_id if reuses_sessions else create_session_id(), number)
            update = {"update": "entries", "updates": updates, "startTransaction": True, **fields}
            await connection.run_command("user_b", update)
            reply = await connection.run_command("admin", {"commitTransaction": 1, **fields})
            require_condition(get_code(reply) == 0, f"the commit succeeds, but {reply=}")
        connection.close()

    async def run_connections() -> None:
        await asyncio.gather(*(commit_transactions() for _ in range(4)))

    with small_cluster.client.start_session() as session:
        session.start_transaction()
        entries.insert_one({}, session=session)
        start_time = time.monotonic()
        asyncio.run(run_connections())
        duration_s = time.monotonic() - start_time
        require_condition(duration_s < 50, f"the transaction is within its time limit, but {duration_s=}")
        status = capture_status(session.commit_transaction)
    assert status == "ok", f"commit after {duration_s:.1f} s: {status}"


def run_scenario(cluster: Cluster, scenario: str, **client_options: Any) -> Any:
    cluster.create_named_database()
    time.sleep(STORE_WARMUP_S)
    return run_node_script("session_registry.js", cluster.get_uri(), scenario=scenario, **client_options)


def run_inserts_with_socket_timeout(cluster: Cluster) -> None:
    statuses = run_scenario(cluster, "commitInserts", socketTimeoutMS=100)
    assert statuses[-1] == "ok", f"{statuses=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
def test_local_commit_with_short_socket_timeout(small_cluster: Cluster) -> None:
    """With socketTimeoutMS 100, at least the last of 10 local transactions commits."""
    run_inserts_with_socket_timeout(small_cluster)


@pytest.mark.slow
def test_local_commit_with_short_socket_timeout_control(small_cluster: Cluster) -> None:
    """The same in a cluster without other regions."""
    run_inserts_with_socket_timeout(small_cluster)


def run_split_transfers(cluster: Cluster) -> None:
    entries, uri = cluster.create_named_database().create_collection("entries"), start_load_balancer(cluster)
    front, stores = cluster.processes[0], list_stores(cluster)[:3]
    options = json.dumps({"scenario": "runTransfers", "driverInfo": {"name": "stateless-callbacks"}})
    for round_index in range(6):
        time.sleep(STORE_WARMUP_S)
        entries.delete_many({})
        command = ["node", PROGRAM_DIRECTORY / "session_registry.js", uri, options]
        client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.cleanup.callback(client.kill)
        require_condition(client.stdout.readline(), "the Node.js client connects")
        front.send_signal(signal.SIGSTOP)
        print(file=client.stdin, flush=True)
        time.sleep(0.3)
        for store in stores:
            store.kill()
        front.send_signal(signal.SIGCONT)
        # The front waits 400 ms for its own directory.
        time.sleep(0.7)
        for store in stores:
            store.start()
        committed_ids = json.loads(client.communicate(timeout=90)[0])
        partial_ids = [value for value in committed_ids if len(entries.distinct("side", {"transfer_id": value})) < 2]
        if partial_ids:
            pytest.fail(
                f"{round_index=}: {len(partial_ids)} of {len(committed_ids)} committed transfers lack an insert"
            )
    print("every committed transfer has both inserts")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
def test_split_transaction_across_restart_with_regions(small_cluster: Cluster) -> None:
    """Behind a load balancer, Promise.all commits both inserts, also if one region's stores are down for 0.7 s."""
    run_split_transfers(small_cluster)


@pytest.mark.slow
def test_split_transaction_across_restart_with_regions_control(small_cluster: Cluster) -> None:
    """The same in a cluster without other regions."""
    run_split_transfers(small_cluster)


@pytest.mark.slow
@pytest.mark.parametrize("has_later_write", [True, False], ids=["trigger", "control"])
def test_equal_writes_beside_later_write(small_cluster: Cluster, has_later_write: bool) -> None:
    """Each acknowledged write with txnNumber 2 is stored, although txnNumber 3 times out on another front.

    Control: the same if a read times out instead.
    """
    database = small_cluster.create_named_database()
    database.texts.insert_many([{"length": 2000} for _ in range(2000)])
    small_cluster.create_user("alice", "readWrite", "user_a")
    ports, session_id = start_second_front(small_cluster), create_session_id()

    def build_increment(collection_name: str, query: Command, number: int) -> Command:
        updates = [{"q": query, "u": {"$inc": {"value": 1}}}]
        return {"update": collection_name, "updates": updates, "lsid": session_id, "txnNumber": Int64(number)}

    async def send_writes() -> list[int]:
        connections = [Connection(port, "alice", PASSWORD) for port in (ports[0], *ports)]
        for connection in connections:
            await connection.run_command("admin", {"hello": 1, "client": {"driver": {"name": "nodejs"}}})
        increment = build_increment("entries", {"_id": 0}, 2)
        codes = [get_code(await connections[0].run_command("user_a", increment))]
        slow_query = {"$and": [SLOW_FILTER, {"$nor": [SLOW_FILTER]}]}
        command = (
            build_increment("texts", slow_query, 3) if has_later_write else {"find": "texts", "filter": slow_query}
        )
        reply = await connections[2].run_command("user_a", command | {"maxTimeMS": 20})
        require_condition(get_code(reply) == 50, f"the slow request times out, but {reply=}")
        codes.append(get_code(await connections[1].run_command("user_a", increment)))
        for connection in connections:
            connection.close()
        return codes

    database.entries.insert_one({"_id": 0, "value": 0})
    codes = asyncio.run(send_writes())
    values = database.entries.distinct("value")
    assert values == [codes.count(0)], f"{codes=}, {values=}"
