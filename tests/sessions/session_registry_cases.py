"""Checks what the session registry costs correct programs, and what it misses.

Some cases need `node`.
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

from drivers.driver_cases import build_uri, run_node_script, start_load_balancer, start_proxy, start_second_front
from faults.disk_faults import list_stores
from faults.harness import (
    PASSWORD,
    PROGRAM_DIRECTORY,
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    require_condition,
)
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from recovery.restore_and_override_cases import SLOW_FILTER

# A store counts for a new connection's transaction only after it has run for 1 s.
STORE_WARMUP_S = 2


async def commit_insert(client: AsyncMongoClient, timeout_s: float) -> str:
    try:
        with pymongo.timeout(timeout_s):
            async with client.start_session() as session:
                await session.with_transaction(lambda session: client.user_a.entries.insert_one({}, session=session))
    except PyMongoError as error:
        return type(error).__name__
    return "ok"


def run_local_transactions(cluster: Cluster, is_isolated: bool) -> Verdict:
    cluster.create_database()
    time.sleep(STORE_WARMUP_S)

    async def run_transactions() -> list[str]:
        async with AsyncMongoClient(cluster.get_uri()) as client:
            await asyncio.gather(*(client.user_a.entries.find_one() for _ in range(10)))
            require_condition(await commit_insert(client, 5) == "ok", "a transaction commits")
            if is_isolated:
                cluster.run_cli("cluster", "isolate", REGIONS[2])
            await asyncio.sleep(0.5)
            return await asyncio.gather(*(commit_insert(client, 0.5) for _ in range(10)))

    statuses = asyncio.run(run_transactions())
    return set(statuses) == {"ok"}, f"{statuses=}"


@pytest.mark.slow
@define_case(region_count=3)
def check_transactions_beside_isolated_region(cluster: Cluster) -> Verdict:
    """Local transactions commit within 500 ms just after an unrelated region was cut off."""
    return run_local_transactions(cluster, is_isolated=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_transactions_beside_isolated_region_control(cluster: Cluster) -> Verdict:
    """The same if all regions are connected."""
    return run_local_transactions(cluster, is_isolated=False)


def run_retry_after_restarts(cluster: Cluster, store_count: int) -> Verdict:
    entries, actions = cluster.create_database().entries, iter([FORWARD, DROP_REPLY])

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "insert" in command else FORWARD

    port = start_proxy(cluster, [cluster.options.base_port], select_action=select_action)

    async def insert_entries() -> str:
        async with AsyncMongoClient(build_uri(cluster, [port])) as client:
            await client.user_a.entries.insert_one({})
            for index in range(store_count):
                cluster.run_cli("cluster", "restart", f"us-east-store-{index}")
                await asyncio.sleep(STORE_WARMUP_S)
            try:
                await client.user_a.entries.insert_one({})
            except PyMongoError as error:
                return str(error)[:150]
            return "ok"

    status = asyncio.run(insert_entries())
    document_count = entries.count_documents({})
    return status == "ok" and document_count == 2, f"insert: {status}; {document_count=}"


@pytest.mark.slow
@define_case()
def check_retry_after_rolling_restart(cluster: Cluster) -> Verdict:
    """The retry of a write that was first sent after a completed rolling restart returns its outcome."""
    return run_retry_after_restarts(cluster, store_count=3)


@pytest.mark.slow
@define_case()
def check_retry_after_rolling_restart_control(cluster: Cluster) -> Verdict:
    """The same if only one store has restarted."""
    return run_retry_after_restarts(cluster, store_count=1)


def run_split_after_isolation(cluster: Cluster, is_isolated: bool) -> Verdict:
    databases = [cluster.create_database("user_a", REGIONS[0]), cluster.create_database("user_b", REGIONS[1])]
    cluster.create_user("alice", "readWrite", "user_*")
    time.sleep(STORE_WARMUP_S)
    ports = [pymongo.uri_parser.parse_uri(cluster.get_uri(region))["nodelist"][0][1] for region in REGIONS[:2]]

    async def run_transaction() -> list[int]:
        connections = [Connection(port, "alice", PASSWORD) for port in ports]

        async def send_commands(*commands: Command) -> list[int]:
            requests = zip(connections, databases, commands, strict=True)
            replies = (connection.run_command(database.name, command) for connection, database, command in requests)
            return [get_code(reply) for reply in await asyncio.gather(*replies)]

        find = {"find": "entries"}
        require_condition(await send_commands(find, find) == [0, 0], "both fronts serve")
        if is_isolated:
            cluster.run_cli("cluster", "isolate", REGIONS[1])
        await asyncio.sleep(0.5)
        await send_commands(*(find | build_transaction_fields(create_session_id(), 1, True) for _ in ports))
        await asyncio.sleep(2)
        cluster.run_cli("cluster", "heal")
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
    return stored_counts == [int(commit_code == 0)] * 2, f"{insert_codes=}, {commit_code=}, {stored_counts=}"


@pytest.mark.slow
@pytest.mark.known_issue(
    "A new session's transaction through fronts of two regions can commit in part", is_deterministic=False
)
@define_case(region_count=2)
def check_split_transaction_after_healed_isolation(cluster: Cluster) -> Verdict:
    """A transaction through two regions stores both inserts or none, 10 s after a short isolation has ended."""
    return run_split_after_isolation(cluster, is_isolated=True)


@pytest.mark.slow
@pytest.mark.known_issue(
    "A new session's transaction through fronts of two regions can commit in part", is_deterministic=False
)
@define_case(region_count=2)
def check_split_transaction_after_healed_isolation_control(cluster: Cluster) -> Verdict:
    """The same without the isolation."""
    return run_split_after_isolation(cluster, is_isolated=False)


def run_commit_beside_sessions(cluster: Cluster, reuses_sessions: bool) -> Verdict:
    entries = cluster.create_database().entries
    cluster.create_database("user_b")
    cluster.create_user("bob", "readWrite", "user_b")
    time.sleep(STORE_WARMUP_S)
    updates = [{"q": {"_id": 0}, "u": {"$set": {f"field_{index}": 1 for index in range(256)}}}]

    async def commit_transactions() -> None:
        connection, session_id = Connection(cluster.options.base_port, "bob", PASSWORD), create_session_id()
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

    with cluster.client.start_session() as session:
        session.start_transaction()
        entries.insert_one({}, session=session)
        start_time = time.monotonic()
        asyncio.run(run_connections())
        duration_s = time.monotonic() - start_time
        require_condition(duration_s < 50, f"the transaction is within its time limit, but {duration_s=}")
        status = capture_status(session.commit_transaction)
    return status == "ok", f"commit after {duration_s:.1f} s: {status}"


@pytest.mark.slow
@define_case()
def check_commit_beside_new_sessions(cluster: Cluster) -> Verdict:
    """An open transaction commits after another user has used 7,200 Mongoose sessions on another database."""
    return run_commit_beside_sessions(cluster, reuses_sessions=False)


@pytest.mark.slow
@define_case()
def check_commit_beside_new_sessions_control(cluster: Cluster) -> Verdict:
    """The same if that user's transactions share four sessions."""
    return run_commit_beside_sessions(cluster, reuses_sessions=True)


def run_scenario(cluster: Cluster, scenario: str, **client_options: Any) -> Any:
    cluster.create_database()
    time.sleep(STORE_WARMUP_S)
    return run_node_script("session_registry.js", cluster.get_uri(), scenario=scenario, **client_options)


def run_inserts_with_socket_timeout(cluster: Cluster) -> Verdict:
    statuses = run_scenario(cluster, "commitInserts", socketTimeoutMS=100)
    return statuses[-1] == "ok", f"{statuses=}"


@pytest.mark.slow
@define_case(region_count=3)
def check_local_commit_with_short_socket_timeout(cluster: Cluster) -> Verdict:
    """With socketTimeoutMS 100, at least the last of 10 local transactions commits."""
    return run_inserts_with_socket_timeout(cluster)


@pytest.mark.slow
@define_case()
def check_local_commit_with_short_socket_timeout_control(cluster: Cluster) -> Verdict:
    """The same in a cluster without other regions."""
    return run_inserts_with_socket_timeout(cluster)


def run_split_transfers(cluster: Cluster) -> Verdict:
    entries, uri = cluster.create_database().create_collection("entries"), start_load_balancer(cluster)
    front, stores = cluster.processes[1], list_stores(cluster)[:3]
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
            return (
                False,
                f"{round_index=}: {len(partial_ids)} of {len(committed_ids)} committed transfers lack an insert",
            )
    return True, "every committed transfer has both inserts"


@pytest.mark.slow
@define_case(region_count=3)
def check_split_transaction_across_restart_with_regions(cluster: Cluster) -> Verdict:
    """Behind a load balancer, Promise.all commits both inserts, also if one region's stores are down for 0.7 s."""
    return run_split_transfers(cluster)


@pytest.mark.slow
@define_case()
def check_split_transaction_across_restart_with_regions_control(cluster: Cluster) -> Verdict:
    """The same in a cluster without other regions."""
    return run_split_transfers(cluster)


def run_equal_writes(cluster: Cluster, has_later_write: bool) -> Verdict:
    database = cluster.create_database()
    database.texts.insert_many([{"length": 2000} for _ in range(2000)])
    cluster.create_user("alice", "readWrite", "user_a")
    ports, session_id = start_second_front(cluster), create_session_id()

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
    return values == [codes.count(0)], f"{codes=}, {values=}"


@pytest.mark.slow
@define_case()
def check_equal_writes_beside_later_write(cluster: Cluster) -> Verdict:
    """Each acknowledged write with txnNumber 2 is stored, although txnNumber 3 times out on another front."""
    return run_equal_writes(cluster, has_later_write=True)


@pytest.mark.slow
@define_case()
def check_equal_writes_beside_later_write_control(cluster: Cluster) -> Verdict:
    """The same if a read times out instead."""
    return run_equal_writes(cluster, has_later_write=False)
