"""Runs Mongoose transactions that are rerun after a save which no front has recognized."""

import pytest

from faults.tcp_proxy import DROP_REQUEST, FORWARD, Command
from harness import Cluster, Document, assert_promise, require_condition
from markers import with_trigger
from scenarios.driver_programs import build_uri, run_node_scenario, start_proxy

PROGRAM_NAME = "unseen_saves.js"


def run_with_reset(cluster: Cluster, scenario: str, is_triggered: bool) -> Document:
    """Reset the connection that carries the first update of the collection `orders`."""
    dropped_commands: list[Command] = []

    def select_action(command: Command) -> str:
        if command.get("update") != "orders" or dropped_commands:
            return FORWARD
        dropped_commands.append(command)
        return DROP_REQUEST

    uri = build_uri(cluster, [start_proxy(cluster, [cluster.base_port], select_action=select_action)])
    options = {"isTrigger": is_triggered, "observerUri": cluster.get_uri()}
    outcome = run_node_scenario(PROGRAM_NAME, cluster, uri, scenario, **options)
    require_condition(dropped_commands, "the proxy has reset one connection")
    return dict(outcome)


def check_atomicity(outcome: Document) -> None:
    """Accept a success with both writes, and an error with neither."""
    expected = ("paid", True) if outcome["status"] == "ok" else ("open", False)
    actual = (outcome["orderStatus"], outcome["hasReceipt"])
    assert_promise(actual == expected, f"expected (orderStatus, hasReceipt)={expected}, but {outcome=}")


@pytest.mark.known_issue("A network error on a bulk save that is the first write loses that save")
@with_trigger
def test_reset_at_first_bulk_save(small_cluster: Cluster, is_triggered: bool) -> None:
    """The control calls `save` instead of `bulkSave`."""
    check_atomicity(run_with_reset(small_cluster, "firstBulkSave", is_triggered))


@with_trigger
def test_reset_at_bulk_save_after_update_many(small_cluster: Cluster, is_triggered: bool) -> None:
    """The earlier write of the control selects its document by `_id`."""
    check_atomicity(run_with_reset(small_cluster, "laterBulkSave", is_triggered))


@with_trigger
def test_reset_at_increment_after_update_many(small_cluster: Cluster, is_triggered: bool) -> None:
    """The earlier write of the control selects its document by `_id`."""
    outcome = run_with_reset(small_cluster, "laterIncrement", is_triggered)
    expected_total = 5 if outcome["status"] == "ok" else 0
    assert_promise(outcome["total"] == expected_total, f"{expected_total=}, but {outcome=}")


@pytest.mark.known_issue("Mongoose with `setClient` is recognized only once a reply contains `__v`")
@with_trigger
def test_set_client_without_version_key(small_cluster: Cluster, is_triggered: bool) -> None:
    """Another client changes a document that the callback has read. Only the control's order has `__v`."""
    uri = small_cluster.get_uri()
    outcome = run_node_scenario(PROGRAM_NAME, small_cluster, uri, "setClient", isTrigger=is_triggered)
    require_condition(outcome["attemptCount"] > 1 or outcome["status"] != "ok", f"a conflict occurs, but {outcome=}")
    check_atomicity(outcome)
