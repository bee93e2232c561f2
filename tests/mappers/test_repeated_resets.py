"""Checks Mongoose's reruns after repeated connection resets."""

import json
import subprocess

from faults.tcp_proxy import DROP_REQUEST, FORWARD, Command
from harness import PROGRAM_DIRECTORY, Cluster, assert_promise, require_condition
from markers import with_trigger
from scenarios.driver_programs import build_uri, start_proxy

RESET_COUNT = 9


@with_trigger
def test_rerun_after_repeated_resets(small_cluster: Cluster, is_triggered: bool) -> None:
    """Resets end an attempt after its save, and the next 8 at their starts. The control has no `readConcernLevel`."""
    dropped_commands: list[Command] = []

    def select_action(command: Command) -> str:
        is_selected = command.get("startTransaction") if dropped_commands else command.get("insert") == "receipts"
        if not is_selected or len(dropped_commands) == RESET_COUNT:
            return FORWARD
        dropped_commands.append(command)
        return DROP_REQUEST

    port = start_proxy(small_cluster, [small_cluster.base_port], select_action=select_action)
    arguments = [build_uri(small_cluster, [port]), small_cluster.get_uri(), small_cluster.create_named_database().name]
    command = ["node", str(PROGRAM_DIRECTORY / "mongoose_resets.mjs"), *arguments, "majority" * is_triggered]
    outcome = json.loads(subprocess.run(command, capture_output=True, text=True, timeout=100, check=True).stdout)
    require_condition(len(dropped_commands) == RESET_COUNT, f"the proxy has reset {RESET_COUNT} connections")
    expected = ("paid", True) if outcome["status"] == "ok" else ("open", False)
    actual = (outcome["orderStatus"], outcome["hasReceipt"])
    assert_promise(actual == expected, f"expected (orderStatus, hasReceipt)={expected}, but {outcome=}")
