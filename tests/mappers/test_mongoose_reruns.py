"""Runs Mongoose transactions beside conflicts and connection resets."""

from typing import Any

from faults.tcp_proxy import DROP_REQUEST, FORWARD, Command
from harness import Cluster, assert_promise, require_condition
from markers import with_trigger
from scenarios.driver_programs import build_uri, start_proxy
from scenarios.mongoose_programs import run_scenario


def check_atomicity(outcome: dict[str, Any]) -> None:
    """Accepts a success with both writes, and an error with neither."""
    expected = ("paid", True) if outcome["status"] == "ok" else ("open", False)
    actual = (outcome["orderStatus"], outcome["hasReceipt"])
    assert_promise(actual == expected, f"expected (orderStatus, hasReceipt)={expected}, but {outcome=}")


@with_trigger
def test_reset_beside_open_cursor(small_cluster: Cluster, is_triggered: bool) -> None:
    """A connection is reset after the first write, while `for await` iterates a cursor of 150 documents.

    The control reads the same documents into an array, so the driver sends no killCursors before its abort.
    """
    dropped_commands: list[Command] = []

    def select_action(command: Command) -> str:
        if command.get("update") != "items" or dropped_commands:
            return FORWARD
        dropped_commands.append(command)
        return DROP_REQUEST

    port = start_proxy(small_cluster, [small_cluster.base_port], select_action=select_action)
    outcome = run_scenario(small_cluster, build_uri(small_cluster, [port]), "cursor", is_triggered)
    require_condition(dropped_commands, "the proxy has reset one connection")
    check_atomicity(outcome)


@with_trigger
def test_bulk_save_with_conflict(small_cluster: Cluster, is_triggered: bool) -> None:
    """Another client changes a document that the callback has read, before `bulkSave`. The control calls `save`."""
    check_atomicity(run_scenario(small_cluster, small_cluster.get_uri(), "bulkSave", is_triggered))


@with_trigger
def test_set_client_with_conflict(small_cluster: Cluster, is_triggered: bool) -> None:
    """The same conflict with `save`, on a connection from `setClient`. The control passes the URI to Mongoose."""
    check_atomicity(run_scenario(small_cluster, small_cluster.get_uri(), "setClient", is_triggered))


@with_trigger
def test_new_sessions_with_read_concern_level(small_cluster: Cluster, is_triggered: bool) -> None:
    """With `readConcernLevel=majority`, uncontended transactions in new sessions commit after an earlier conflict.

    The control has no `readConcernLevel`.
    """
    outcome = run_scenario(small_cluster, small_cluster.get_uri(), "", is_triggered, "mongoose_read_concern.mjs")
    errors = [status for status in outcome["statuses"] if status != "ok"]
    assert_promise(not errors, f"{len(errors)} of {len(outcome['statuses'])} transactions failed with {set(errors)}")
