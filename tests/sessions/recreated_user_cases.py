"""Checks a transaction that uses connections from before and after its user was dropped and created again."""

import asyncio

import pytest

from faults.harness import PASSWORD, Cluster, Verdict, define_case, require_condition
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code


async def open_connection(cluster: Cluster, driver: dict[str, str]) -> Connection:
    connection = Connection(cluster.options.base_port, "app", PASSWORD)
    reply = await connection.run_command("admin", {"hello": 1, "client": {"driver": driver, "os": {"type": "linux"}}})
    require_condition(get_code(reply) == 0, f"the login succeeds, but {reply=}")
    return connection


async def commit_after_refusal(cluster: Cluster, driver: dict[str, str]) -> Verdict:
    accounts = cluster.create_database().accounts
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
    return commit_code != 0 and not stored_ids, f"{commit_code=}, {stored_ids=}"


@define_case()
def check_rust_statement_of_dropped_user(cluster: Cluster) -> Verdict:
    """With the Rust driver's handshake, a transaction does not commit after one of its statements got 13."""
    return asyncio.run(commit_after_refusal(cluster, {"name": "mongo-rust-driver", "version": "3.2.0"}))


@pytest.mark.slow
@define_case()
def check_rust_statement_of_dropped_user_control(cluster: Cluster) -> Verdict:
    """The same with PyMongo's handshake."""
    return asyncio.run(commit_after_refusal(cluster, {"name": "PyMongo|c", "version": "4.8.0"}))
