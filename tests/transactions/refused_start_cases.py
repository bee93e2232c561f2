"""Checks transactions whose first statement follows a rolling restart."""

import asyncio
import json
import subprocess
import time

import pytest
from pymongo.uri_parser import parse_uri

from faults.harness import (
    PASSWORD,
    PROGRAM_DIRECTORY,
    REGIONS,
    Cluster,
    Verdict,
    define_case,
    require_condition,
)
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from sessions.session_registry_cases import STORE_WARMUP_S

TRANSFER_COUNT = 10
SIDES = ("debit", "credit")


def run_transfers_after_restarts(cluster: Cluster, store_count: int) -> Verdict:
    accounts = cluster.create_database().accounts
    accounts.insert_many(
        {"transfer_id": index, "side": side, "amount": 0} for index in range(TRANSFER_COUNT) for side in SIDES
    )
    time.sleep(STORE_WARMUP_S)
    command = ["node", PROGRAM_DIRECTORY / "refused_starts.js", cluster.get_uri()]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(client.kill)
    require_condition(client.stdout.readline(), "the Node.js clients connect")
    for index in range(store_count):
        cluster.run_cli("cluster", "restart", f"us-east-store-{index}")
        time.sleep(STORE_WARMUP_S)
    report = json.loads(client.communicate(timeout=60)[0])
    amounts = [
        [accounts.find_one({"transfer_id": index, "side": side})["amount"] for side in SIDES]
        for index in range(TRANSFER_COUNT)
    ]
    return amounts == [[int(status == "ok")] * 2 for status in report["statuses"]], f"{report}, {amounts=}"


@pytest.mark.slow
@define_case()
def check_concurrent_statements_after_rolling_restart(cluster: Cluster) -> Verdict:
    """A Promise.all transaction that starts after a completed rolling restart applies each update once."""
    return run_transfers_after_restarts(cluster, store_count=3)


@pytest.mark.slow
@define_case()
def check_concurrent_statements_after_rolling_restart_control(cluster: Cluster) -> Verdict:
    """The same if only one store has restarted."""
    return run_transfers_after_restarts(cluster, store_count=1)


def run_split_after_restarts(
    cluster: Cluster, store_count: int, is_simultaneous: bool = False, commit_delay_s: float = 0
) -> Verdict:
    databases = [cluster.create_database("user_a", REGIONS[0]), cluster.create_database("user_b", REGIONS[1])]
    cluster.create_user("alice", "readWrite", "user_*")
    time.sleep(STORE_WARMUP_S)
    ports = [parse_uri(cluster.get_uri(region))["nodelist"][0][1] for region in REGIONS[:2]]
    session_id = create_session_id()

    async def commit_inserts(number: int, region_count: int) -> int:
        connections = [Connection(port, "alice", PASSWORD) for port in ports[:region_count]]
        fields = build_transaction_fields(session_id, number)
        insert = {"insert": "entries", "documents": [{"_id": number}], "startTransaction": True, **fields}
        for connection, database in zip(connections, databases, strict=False):
            await connection.run_command(database.name, insert)
        await asyncio.sleep(commit_delay_s)
        reply = await connections[0].run_command("admin", {"commitTransaction": 1, **fields})
        for connection in connections:
            connection.close()
        return get_code(reply)

    require_condition(asyncio.run(commit_inserts(1, region_count=1)) == 0, "the first transaction commits")
    time.sleep(1)
    store_names = [f"eu-west-store-{index}" for index in range(store_count)]
    if is_simultaneous:
        cluster.kill_nodes(*store_names)
    for name in store_names:
        cluster.run_cli("cluster", "restart", name)
        time.sleep(STORE_WARMUP_S)
    commit_code = asyncio.run(commit_inserts(2, region_count=2))
    stored_counts = [database.entries.count_documents({"_id": 2}) for database in databases]
    return stored_counts == [int(commit_code == 0)] * 2, f"{commit_code=}, {stored_counts=}"


@pytest.mark.slow
@pytest.mark.known_issue(
    "A new session's transaction through fronts of two regions can commit in part", is_deterministic=False
)
@define_case(region_count=2)
def check_split_transaction_after_remote_restart(cluster: Cluster) -> Verdict:
    """A used session's transaction through two regions stores both inserts or none after the second one's restart."""
    return run_split_after_restarts(cluster, store_count=3)


@pytest.mark.slow
@define_case(region_count=2)
def check_split_transaction_after_remote_restart_control(cluster: Cluster) -> Verdict:
    """The same if only one store has restarted."""
    return run_split_after_restarts(cluster, store_count=1)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=["--rtt-ms", "60-60"])
def check_split_transaction_within_lease_after_notice_loss(cluster: Cluster) -> Verdict:
    """The same if all have restarted at once, and the commit follows the second region's notice within the lease."""
    return run_split_after_restarts(cluster, store_count=3, is_simultaneous=True, commit_delay_s=0.15)
