"""Checks a transaction that uses connections from before and after its user was dropped and created again."""

import asyncio

import pytest

from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import PASSWORD, Cluster, require_condition


async def open_connection(cluster: Cluster, driver: dict[str, str]) -> Connection:
    connection = Connection(cluster.base_port, "app", PASSWORD)
    reply = await connection.run_command("admin", {"hello": 1, "client": {"driver": driver, "os": {"type": "linux"}}})
    require_condition(get_code(reply) == 0, f"the login succeeds, but {reply=}")
    return connection


async def commit_after_rejection(cluster: Cluster, driver: dict[str, str]) -> None:
    accounts = cluster.create_named_database().accounts
    cluster.create_user("app", "readWrite", "user_a")
    revoked = await open_connection(cluster, driver)
    cluster.client.admin.command("dropUser", "app")
    cluster.create_user("app", "readWrite", "user_a")
    active = await open_connection(cluster, driver)
    fields = build_transaction_fields(create_session_id(), 1)
    debit, credit = ({"insert": "accounts", "documents": [{"_id": side}]} | fields for side in ("debit", "credit"))
    codes = [
        get_code(await active.run_command("user_a", debit | {"startTransaction": True})),
        get_code(await revoked.run_command("user_a", credit)),
    ]
    require_condition(codes == [0, 13], f"only the revoked connection refuses its statement, but {codes=}")
    commit_code = get_code(await active.run_command("admin", {"commitTransaction": 1} | fields))
    stored_ids = accounts.distinct("_id")
    assert commit_code != 0 and not stored_ids, f"{commit_code=}, {stored_ids=}"


@pytest.mark.parametrize(
    "driver",
    [
        pytest.param({"name": "mongo-rust-driver", "version": "3.2.0"}, id="trigger"),
        pytest.param({"name": "PyMongo|c", "version": "4.8.0"}, id="control", marks=pytest.mark.slow),
    ],
)
def test_rust_statement_of_dropped_user(small_cluster: Cluster, driver: dict[str, str]) -> None:
    """With the Rust driver's handshake, a transaction does not commit after one of its statements got 13.

    Control: the same with PyMongo's handshake.
    """
    asyncio.run(commit_after_rejection(small_cluster, driver))
