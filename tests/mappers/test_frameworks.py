"""Checks application frameworks, which `package.json` and `tests/requirements.txt` install."""

import json
import subprocess
import sys

import pytest

from harness import PROGRAM_DIRECTORY, Cluster, assert_promise, poll_until, require_condition
from outcomes import capture_status


def run_payment(cluster: Cluster, scenario: str, has_conflict: bool) -> None:
    script = PROGRAM_DIRECTORY / "applications.js"
    command = ["node", str(script), cluster.get_uri(), cluster.create_named_database().name, scenario]
    result = subprocess.run(
        [*command, json.dumps(has_conflict)], capture_output=True, text=True, timeout=60, check=False
    )
    require_condition(result.returncode == 0, f"{script.name} succeeds, but it printed {result.stderr[-300:]!r}")
    outcome = json.loads(result.stdout)
    is_paid_once = outcome["status"] == "paid" and outcome.get("paymentCount", 1) == 1
    assert_promise(outcome["error"] is None and is_paid_once, str(outcome))


@pytest.mark.parametrize(
    "has_conflict", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_mikro_orm_retry(small_cluster: Cluster, has_conflict: bool) -> None:
    """After a conflict, a repeated `transactional` stores the change of an entity that its callback loads.

    Control: the same without a conflict.
    """
    run_payment(small_cluster, "mikroOrmAnyError", has_conflict)


@pytest.mark.parametrize(
    "has_conflict", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_mikro_orm_conflict_label(small_cluster: Cluster, has_conflict: bool) -> None:
    """`transactional` reports a conflict with TransientTransactionError, and its retry commits.

    Control: the same without a conflict.
    """
    run_payment(small_cluster, "mikroOrmTransientError", has_conflict)


@pytest.mark.parametrize(
    "has_conflict",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue(
                "MikroORM's repetition loses its writes after the transaction has lost its priority"
            ),
        ),
        pytest.param(False, id="control", marks=pytest.mark.slow),
    ],
)
def test_mikro_orm_retry_after_stall(small_cluster: Cluster, has_conflict: bool) -> None:
    """A repeated `transactional` stores its change if the conflict arises in a pause between a flush and the commit.

    Control: the same without a conflict.
    """
    run_payment(small_cluster, "mikroOrmStall", has_conflict)


@pytest.mark.parametrize(
    "has_conflict",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue(
                "A Mongoose rerun repeats an unsaved change of a document from outside its callback"
            ),
        ),
        pytest.param(False, id="control", marks=pytest.mark.slow),
    ],
)
def test_mongoose_increment_before_conflict(small_cluster: Cluster, has_conflict: bool) -> None:
    """An increment of a document from outside is stored once if another document's earlier save has a conflict.

    Control: the same without a conflict.
    """
    run_payment(small_cluster, "mongooseIncrement", has_conflict)


@pytest.mark.parametrize(
    "has_conflict",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue("An abort after a failed commit hides the conflict in Node.js"),
        ),
        pytest.param(False, id="control", marks=pytest.mark.slow),
    ],
)
def test_abort_handler_after_conflict(small_cluster: Cluster, has_conflict: bool) -> None:
    """A Node.js program that aborts in its error handler sees TransientTransactionError, and its retry commits.

    Control: the same without a conflict.
    """
    run_payment(small_cluster, "coreApi", has_conflict)


@pytest.mark.parametrize(
    "has_conflict", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_django_atomic_after_conflict(small_cluster: Cluster, has_conflict: bool) -> None:
    """After a request with a conflict, a failing `atomic` block writes nothing and a correct one commits.

    Control: the same without a conflict.
    """
    script = PROGRAM_DIRECTORY / "applications_django.py"
    command = [
        sys.executable,
        str(script),
        small_cluster.get_uri(),
        small_cluster.create_named_database().name,
        json.dumps(has_conflict),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    require_condition(result.returncode == 0, f"{script.name} succeeds, but it printed {result.stderr[-300:]!r}")
    outcome = json.loads(result.stdout)
    assert outcome["statuses"][1:] == ["ValueError", "ok"] and outcome["balances"][1:] == [100, 50], str(outcome)


@pytest.mark.slow
@pytest.mark.parametrize(
    "item",
    [("ada", "audit-password"), {"user": "ada", "pwd": "audit-password", "roles": []}],
    ids=["trigger", "control"],
)
def test_password_in_malformed_item(small_cluster: Cluster, item: object) -> None:
    """The audit log omits the password of a createUsers item that is a (user, password) pair.

    Control: the same for an item that is a document.
    """
    status = capture_status(small_cluster.client.admin.command, "createUsers", [item])

    def list_audit_records() -> list[str]:
        lines = [
            line for path in small_cluster.directory.rglob("*front*.log") for line in path.read_text().splitlines()
        ]
        return [line for line in lines if '"createUsers"' in line]

    require_condition(poll_until(list_audit_records, 10), "the front logs createUsers")
    arguments = json.loads(list_audit_records()[0])["arguments"]
    assert "audit-password" not in arguments, f"status={status}, arguments={arguments}"
