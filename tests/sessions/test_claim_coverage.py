"""Transactions whose claims have voters without the whole history."""

import time

import pytest

from control import send_command
from harness import Cluster, assert_promise, require_condition, wait_until
from markers import with_trigger
from node_status import wait_until_serving
from outcomes import Failure, capture_status
from region_helpers import REGION, add_store, list_stores, wait_for_suspension, wait_until_ready
from scenarios.lost_disks import restart_with_lost_nodes
from scenarios.session_commands import FIRST, commit_transaction, connect_named_driver, generate_transaction_fields

pytestmark = pytest.mark.slow


def check_statuses(statuses: list[str | Failure]) -> None:
    failures = [status for status in statuses if isinstance(status, Failure)]
    require_condition(all(failure.code == 251 for failure in failures), f"the only error is 251, but {failures=}")
    assert_promise(not failures, f"{len(failures)} of {len(statuses)} transactions failed, such as {failures[:1]}")


@pytest.mark.known_issue("A store that restarts beside a dead one lacks the history of claims", is_deterministic=False)
@with_trigger
def test_first_statement_after_a_restart_beside_a_dead_store(small_cluster: Cluster, is_triggered: bool) -> None:
    """Connections that were idle during a store's restart start transactions. Control: no store is dead."""
    name = small_cluster.create_named_database().name
    dead_store, restarted_store, _ = list_stores(small_cluster)
    if is_triggered:
        small_cluster.kill_nodes(dead_store)
        wait_for_suspension(small_cluster, dead_store)
    databases = [connect_named_driver(small_cluster, "nodejs")[name] for _ in range(8)]
    for database in databases:
        database.entries.find_one()
    small_cluster.kill_nodes(restarted_store)
    small_cluster.restart_node(restarted_store)
    wait_until_ready(small_cluster, restarted_store)
    time.sleep(5)
    first_statement = {"find": "entries"} | FIRST
    check_statuses(
        [capture_status(send_command, each, first_statement | generate_transaction_fields()) for each in databases]
    )


@with_trigger
def test_open_transactions_while_stores_join_beside_a_dead_one(small_cluster: Cluster, is_triggered: bool) -> None:
    """Read-only transactions stay open while four stores join. Control: no store is dead."""
    database = connect_named_driver(small_cluster, "nodejs")[small_cluster.create_named_database().name]
    admin = small_cluster.client.admin
    if is_triggered:
        small_cluster.kill_nodes(list_stores(small_cluster)[0])
        wait_for_suspension(small_cluster, list_stores(small_cluster)[0])
    # A transaction without writes commits at its front, so only a lost claim can abort it.
    transactions = [generate_transaction_fields() for _ in range(32)]
    for fields in transactions:
        send_command(database, {"find": "entries"} | fields | FIRST)
    new_stores = {add_store(small_cluster) for _ in range(4)}

    def list_voters() -> set[str]:
        shards = admin.command("describeRegion", REGION)["shards"][:8]
        return {replica["node"] for shard in shards for replica in shard["replicas"]}

    wait_until(lambda: list_voters() >= new_stores, "the new stores have joined the old shards", timeout_s=30)
    time.sleep(5)
    check_statuses([capture_status(commit_transaction, database.client, fields) for fields in transactions])


@pytest.mark.known_issue("A quorum override loses the history of claims", is_deterministic=False)
@with_trigger
def test_first_statement_after_a_quorum_override(small_cluster: Cluster, is_triggered: bool) -> None:
    """Connections that were idle during the override start transactions. Control: the survivor only restarts."""
    name = small_cluster.create_named_database().name
    databases = [connect_named_driver(small_cluster, "nodejs")[name] for _ in range(8)]
    for database in databases:
        database.entries.find_one()
    survivor, *lost_stores = list_stores(small_cluster)
    if is_triggered:
        small_cluster.kill_nodes(*lost_stores)
        restart_with_lost_nodes(small_cluster)
    else:
        small_cluster.restart_node(survivor)
    wait_until_ready(small_cluster, survivor)
    wait_until_serving(small_cluster)
    time.sleep(5)
    first_statement = {"find": "entries"} | FIRST
    check_statuses(
        [capture_status(send_command, each, first_statement | generate_transaction_fields()) for each in databases]
    )
