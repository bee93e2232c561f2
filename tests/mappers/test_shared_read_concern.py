"""Runs the Node.js driver 6, whose sessions share their marks with `readConcernLevel`."""

import pytest

from faults.tcp_proxy import DROP_REQUEST, FORWARD, Command
from harness import Cluster, Document, assert_promise, require_condition
from scenarios.driver_programs import build_uri, run_node_scenario, start_proxy


def run_scenario(cluster: Cluster, uri: str, scenario: str) -> Document:
    outcome = run_node_scenario("shared_read_concern.js", cluster, uri, scenario, observerUri=cluster.get_uri())
    require_condition(outcome["version"].startswith("6."), f"the driver has version 6, but {outcome=}")
    return dict(outcome)


@pytest.mark.parametrize("reset_count", [1, 9, pytest.param(20, marks=pytest.mark.slow)])
def test_rerun_after_repeated_resets(small_cluster: Cluster, reset_count: int) -> None:
    """Resets end an attempt after its save, and the next ones at their starts."""
    dropped_commands: list[Command] = []

    def select_action(command: Command) -> str:
        is_selected = command.get("startTransaction") if dropped_commands else command.get("insert") == "receipts"
        if not is_selected or len(dropped_commands) == reset_count:
            return FORWARD
        dropped_commands.append(command)
        return DROP_REQUEST

    port = start_proxy(small_cluster, [small_cluster.base_port], select_action=select_action)
    outcome = run_scenario(small_cluster, build_uri(small_cluster, [port]), "save")
    require_condition(len(dropped_commands) == reset_count, f"the proxy has reset {reset_count} connections")
    actual = (outcome["status"], outcome["orderStatus"], outcome["hasReceipt"])
    assert_promise(actual == (112, "open", False), f"the rerun must be refused, but {outcome=}")


def test_new_sessions_after_a_refused_one(small_cluster: Cluster) -> None:
    """A session is used again after its own abort of a write. The next session objects have its `lsid`."""
    reuse_status, *statuses = run_scenario(small_cluster, small_cluster.get_uri(), "reuse")["statuses"]
    assert reuse_status == 112
    assert_promise(set(statuses) == {"ok"}, f"every new session must commit, but {statuses=}")
