# mypy: disable-error-code="arg-type, index, union-attr"
"""Checks transactions whose first statement follows a rolling restart."""

import asyncio
import json
import subprocess
import time

import pytest
from pymongo.uri_parser import parse_uri

from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import PASSWORD, PROGRAM_DIRECTORY, REGIONS, Cluster, assert_promise, require_condition
from scenarios.session_eviction import STORE_WARMUP_S

TRANSFER_COUNT = 10
SIDES = ("debit", "credit")


@pytest.mark.slow
@pytest.mark.parametrize("store_count", [3, 1], ids=["trigger", "control"])
def test_concurrent_statements_after_rolling_restart(small_cluster: Cluster, store_count: int) -> None:
    """A Promise.all transaction that starts after a completed rolling restart applies each update once.

    Control: the same if only one store has restarted.
    """
    accounts = small_cluster.create_named_database().accounts
    accounts.insert_many(
        {"transfer_id": index, "side": side, "amount": 0} for index in range(TRANSFER_COUNT) for side in SIDES
    )
    time.sleep(STORE_WARMUP_S)
    command = ["node", PROGRAM_DIRECTORY / "rejected_starts.js", small_cluster.get_uri()]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    small_cluster.cleanup.callback(client.kill)
    require_condition(client.stdout.readline(), "the Node.js clients connect")
    for index in range(store_count):
        small_cluster.run_cli("cluster", "restart", f"us-east-store-{index}")
        time.sleep(STORE_WARMUP_S)
    report = json.loads(client.communicate(timeout=60)[0])
    amounts = [
        [accounts.find_one({"transfer_id": index, "side": side})["amount"] for side in SIDES]
        for index in range(TRANSFER_COUNT)
    ]
    assert amounts == [[int(status == "ok")] * 2 for status in report["statuses"]], f"{report}, {amounts=}"


def run_split_after_restarts(
    cluster: Cluster, store_count: int, is_simultaneous: bool = False, commit_delay_s: float = 0
) -> None:
    databases = [
        cluster.create_named_database("user_a", REGIONS[0]),
        cluster.create_named_database("user_b", REGIONS[1]),
    ]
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
        cluster.kill_running_nodes(*store_names)
    for name in store_names:
        cluster.run_cli("cluster", "restart", name)
        time.sleep(STORE_WARMUP_S)
    commit_code = asyncio.run(commit_inserts(2, region_count=2))
    stored_counts = [database.entries.count_documents({"_id": 2}) for database in databases]
    assert_promise(stored_counts == [int(commit_code == 0)] * 2, f"{commit_code=}, {stored_counts=}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize(
    "store_count",
    [
        pytest.param(
            3,
            id="trigger",
            marks=pytest.mark.known_issue(
                "A new session's transaction through fronts of two regions can commit in part", is_deterministic=False
            ),
        ),
        pytest.param(1, id="control"),
    ],
)
def test_split_transaction_after_remote_restart(small_cluster: Cluster, store_count: int) -> None:
    """A used session's transaction through two regions stores both inserts or none after the second one's restart.

    Control: the same if only one store has restarted.
    """
    run_split_after_restarts(small_cluster, store_count)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=["--rtt-ms", "60-60"])
def test_split_transaction_within_lease_after_notice_loss(small_cluster: Cluster) -> None:
    """The same if all have restarted at once, and the commit follows the second region's notice within the lease."""
    run_split_after_restarts(small_cluster, store_count=3, is_simultaneous=True, commit_delay_s=0.15)
