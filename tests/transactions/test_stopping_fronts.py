"""Checks the transactions of which a stopping front, or a revoked connection, rejects a first statement."""

import asyncio
import itertools
import json
import signal
import subprocess
import time
from collections.abc import Callable

import pytest

from faults.fronts import (
    Proxy,
    build_uri,
    connect_to_port,
    list_front_ports,
    read_root_password,
    signal_nodes,
    start_second_front,
)
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import PASSWORD, PROGRAM_DIRECTORY, Cluster, assert_promise, require_condition

SIDES = ("debit", "credit")

RETRY_TIMEOUT_OUTCOME = "withTransaction still retries after 90 s, and has stored nothing"


def start_drain(cluster: Cluster) -> None:
    """Send SIGTERM to the first front. Another client's open transaction makes its drain last 2 s."""
    session = cluster.client.start_session()
    session.start_transaction()
    cluster.client.user_a.accounts.find_one(session=session)
    signal_nodes(cluster, ["us-east-front-0"], signal.SIGTERM)
    time.sleep(0.2)


def run_node_transfer(cluster: Cluster, uri: str, trigger: Callable[[], object], read_port: int) -> tuple[bool, str]:
    """Call `trigger` once the client has one connection, and then run the transaction."""
    command = ["node", str(PROGRAM_DIRECTORY / "stopping_fronts.js"), uri]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(client.kill)
    require_condition(client.stdout and client.stdout.readline(), "the Node.js client connects")
    trigger()
    try:
        outcome, statement_codes = json.loads(client.communicate("\n", timeout=90)[0])
    except subprocess.TimeoutExpired:
        stored_ids = connect_to_port(cluster, read_port).user_a.accounts.distinct("_id")
        require_condition(not stored_ids, f"an unfinished transaction stores nothing, but {stored_ids=}")
        return False, RETRY_TIMEOUT_OUTCOME
    stored_ids = connect_to_port(cluster, read_port).user_a.accounts.distinct("_id")
    return len(stored_ids) == (2 if outcome == "ok" else 0), f"{outcome=}, {statement_codes=}, {stored_ids=}"


def run_transfer(cluster: Cluster, is_front_stopped: bool) -> tuple[bool, str]:
    """A load balancer keeps the client's connection to the first front, and sends its new ones to the second."""
    cluster.create_named_database()
    ports = start_second_front(cluster)
    proxy = Proxy(cluster, ports[:1])

    def switch_front() -> None:
        proxy.target_ports = itertools.cycle(ports[1:])
        if is_front_stopped:
            start_drain(cluster)

    return run_node_transfer(cluster, build_uri(cluster, proxy.port), switch_front, ports[1])


@pytest.mark.slow
def test_caught_rejection_of_stopping_front(small_cluster: Cluster) -> None:
    """A statement that a stopping front rejects aborts its transaction, even if the callback catches the error."""
    is_correct, description = run_transfer(small_cluster, is_front_stopped=True)
    assert is_correct, description


@pytest.mark.slow
def test_caught_rejection_of_stopping_front_control(small_cluster: Cluster) -> None:
    """The same callback stores both documents or none while both fronts run."""
    is_correct, outcome = run_transfer(small_cluster, is_front_stopped=False)
    assert_promise(is_correct, outcome)


async def commit_after_rejection(cluster: Cluster, is_front_stopped: bool) -> None:
    cluster.create_named_database()
    other, own = (Connection(port, "root", read_root_password(cluster)) for port in start_second_front(cluster))
    fields = build_transaction_fields(create_session_id(), 1)
    debit, credit = ({"insert": "accounts", "documents": [{"_id": side}], "startTransaction": True} for side in SIDES)
    replies = [await other.run_command("admin", {"ping": 1}), await own.run_command("user_a", debit | fields)]
    require_condition(not any(map(get_code, replies)), f"the first statement succeeds, but {replies=}")
    if is_front_stopped:
        start_drain(cluster)
    reply = await other.run_command("user_a", credit | fields)
    require_condition("TransientTransactionError" in reply.get("errorLabels", ()), f"a transient error, but {reply=}")
    commit_code = get_code(await own.run_command("admin", {"commitTransaction": 1} | fields))
    stored_ids = (await own.run_command("user_a", {"distinct": "accounts", "key": "_id"}))["values"]
    description = f"statement_code={get_code(reply)}, {commit_code=}, {stored_ids=}"
    assert commit_code != 0 and not stored_ids, description


@pytest.mark.slow
@pytest.mark.parametrize("is_front_stopped", [True, False], ids=["trigger", "control"])
def test_commit_after_rejection_of_stopping_front(small_cluster: Cluster, is_front_stopped: bool) -> None:
    """A transaction does not commit after a stopping front has answered it with TransientTransactionError.

    Control: the same for a running front.
    """
    asyncio.run(commit_after_rejection(small_cluster, is_front_stopped))


async def commit_on_stopping_front(cluster: Cluster, has_start_flag: bool) -> None:
    """The drain lasts beyond 2 s, because the transaction keeps sending statements."""
    cluster.create_named_database()
    ports, password = start_second_front(cluster), read_root_password(cluster)
    first, second = (Connection(ports[0], "root", password) for _ in SIDES)
    fields, start_flag = build_transaction_fields(create_session_id(), 1), {"startTransaction": True}
    debit, credit = ({"insert": "accounts", "documents": [{"_id": side}]} | fields for side in SIDES)
    replies = [await second.run_command("admin", {"ping": 1}), await first.run_command("user_a", debit | start_flag)]
    require_condition(not any(map(get_code, replies)), f"the first statement succeeds, but {replies=}")
    start_drain(cluster)
    statement = asyncio.create_task(second.run_command("user_a", credit | (start_flag if has_start_flag else {})))
    await asyncio.sleep(1)
    await first.run_command("user_a", {"find": "accounts"} | fields)
    statement_code = get_code(await statement)
    commit_code = get_code(await first.run_command("admin", {"commitTransaction": 1} | fields))
    stored_ids = connect_to_port(cluster, ports[1]).user_a.accounts.distinct("_id")
    assert len(stored_ids) == (0 if commit_code else 2), f"{statement_code=}, {commit_code=}, {stored_ids=}"


@pytest.mark.slow
@pytest.mark.parametrize("has_start_flag", [True, False], ids=["trigger", "control"])
def test_second_start_on_stopping_front(small_cluster: Cluster, has_start_flag: bool) -> None:
    """One stopping front commits all statements of an open transaction or none, if two have startTransaction.

    Control: the same if only the first statement has startTransaction.
    """
    asyncio.run(commit_on_stopping_front(small_cluster, has_start_flag))


@pytest.mark.slow
@pytest.mark.parametrize("role_count", [1, 3], ids=["trigger", "control"])
def test_caught_rejection_of_revoked_connection(small_cluster: Cluster, role_count: int) -> None:
    """A statement that gets 13 after a role removal aborts its transaction, even if the callback catches the error.

    The user has 2 roles and then `role_count`, and keeps the one on the transaction's database.

    Control: the same callback stores both documents or none after a role is added.
    """
    small_cluster.create_named_database()
    admin, port = small_cluster.client.admin, list_front_ports(small_cluster)[0]
    roles = [{"role": "readWrite", "db": name} for name in ("user_a", "user_b", "user_c")]
    admin.command("createUser", "app", pwd=PASSWORD, roles=roles[:2])
    uri = f"mongodb://app:{PASSWORD}@127.0.0.1:{port}/?authSource=admin&minPoolSize=2"
    is_correct, description = run_node_transfer(
        small_cluster, uri, lambda: admin.command("updateUser", "app", roles=roles[:role_count]), port
    )
    assert is_correct, description
