"""The transactions of Beanie and Django store all their writes or none."""

import json
import subprocess
import sys
from collections.abc import Callable

import pytest

from harness import PROGRAM_DIRECTORY, Cluster, assert_promise, require_condition
from markers import with_trigger


def build_command(cluster: Cluster, program_name: str, *arguments: str) -> list[str]:
    program_path = str(PROGRAM_DIRECTORY / program_name)
    return [sys.executable, program_path, cluster.get_uri(), cluster.create_named_database().name, *arguments]


def check_beanie_scenario(cluster: Cluster, scenario: str, is_triggered: bool) -> None:
    """Accepts a success with both writes, and an error with neither."""
    command = build_command(cluster, "beanie_reruns.py", scenario, json.dumps(is_triggered))
    result = subprocess.run(command, capture_output=True, text=True, timeout=100, check=False)
    require_condition(result.returncode == 0, f"the program succeeds, but it printed {result.stderr[-300:]!r}")
    outcome = json.loads(result.stdout)
    expected = ("paid", True) if outcome["status"] == "ok" else ("open", False)
    actual = (outcome["order_status"], outcome["has_receipt"])
    assert_promise(actual == expected, f"expected (order_status, has_receipt)={expected}, but {outcome=}")


@with_trigger
def test_beanie_wait_queue_timeout(small_cluster: Cluster, is_triggered: bool) -> None:
    """Other requests use the whole pool for 600 ms after the first write. The control has no waitQueueTimeoutMS."""
    check_beanie_scenario(small_cluster, "wait_queue", is_triggered)


@pytest.mark.known_issue("A timeout of the pool loses an application's first bulk save", is_deterministic=False)
@with_trigger
def test_beanie_wait_queue_timeout_at_first_bulk_save(small_cluster: Cluster, is_triggered: bool) -> None:
    """The same after a read, and before a BulkWriter."""
    check_beanie_scenario(small_cluster, "queued_bulk_writer", is_triggered)


@with_trigger
def test_beanie_wait_queue_timeout_at_later_bulk_save(small_cluster: Cluster, is_triggered: bool) -> None:
    """The same after an earlier transaction with a BulkWriter."""
    check_beanie_scenario(small_cluster, "later_bulk_writer", is_triggered)


@with_trigger
def test_beanie_bulk_writer_with_conflict(small_cluster: Cluster, is_triggered: bool) -> None:
    """Another client changes a document that the callback has read, before a BulkWriter. The control has none."""
    check_beanie_scenario(small_cluster, "bulk_writer", is_triggered)


@pytest.mark.known_issue("The rerun of a mapper that sends no name loses a save")
def test_unnamed_mapper_with_conflict(small_cluster: Cluster) -> None:
    """The same conflict before `save_changes`, on a client that lacks the mapper's name, as with Bunnet."""
    check_beanie_scenario(small_cluster, "unnamed", True)


def check_django_atomicity(cluster: Cluster, action: str, interrupt_block: Callable[[], object]) -> None:
    """Calls `interrupt_block` during a thread's first `atomic` block, and checks that its second one rolls back."""
    command = build_command(cluster, "django_requests.py", action)
    program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(program.kill)
    require_condition(program.stdout and program.stdout.readline() == "open\n", "the first atomic block has started")
    interrupt_block()
    statuses = json.loads(program.communicate("\n", timeout=90)[0])
    balance = cluster.connect_client().user_a.bank_account.distinct("balance", {"id": 1})
    assert_promise(balance == [100], f"an atomic block that raised has left {balance=} instead of [100]; {statuses=}")


@with_trigger
def test_django_after_failed_read_only_commit(small_cluster: Cluster, is_triggered: bool) -> None:
    """A failing `atomic` block writes nothing after the front has restarted during an earlier block of the thread.

    The earlier block only reads. In the control it also writes.
    """

    def restart_front() -> None:
        small_cluster.kill_nodes("us-east-front-0")
        small_cluster.restart_node("us-east-front-0")

    check_django_atomicity(small_cluster, "read" if is_triggered else "write_before", restart_front)


@with_trigger
def test_django_after_caught_conflict(small_cluster: Cluster, is_triggered: bool) -> None:
    """The same if the earlier block catches the conflict of its first write. The control has no conflict."""
    accounts = small_cluster.client.user_a.bank_account
    check_django_atomicity(
        small_cluster, "write_after", lambda: is_triggered and accounts.update_one({"id": 0}, {"$inc": {"balance": 5}})
    )
