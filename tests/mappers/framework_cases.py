"""Checks application frameworks, which `package.json` and `tests/requirements.txt` install."""

import json
import subprocess
import sys

import pytest

from faults.harness import (
    PROGRAM_DIRECTORY,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)


def run_payment(cluster: Cluster, scenario: str, has_conflict: bool) -> Verdict:
    script = PROGRAM_DIRECTORY / "applications.js"
    command = ["node", str(script), cluster.get_uri(), cluster.create_database().name, scenario]
    result = subprocess.run(
        [*command, json.dumps(has_conflict)], capture_output=True, text=True, timeout=60, check=False
    )
    require_condition(result.returncode == 0, f"{script.name} succeeds, but it printed {result.stderr[-300:]!r}")
    outcome = json.loads(result.stdout)
    return outcome["error"] is None and outcome["status"] == "paid", str(outcome)


@define_case()
def check_mikro_orm_retry(cluster: Cluster) -> Verdict:
    """After a conflict, a repeated `transactional` stores the change of an entity that its callback loads."""
    return run_payment(cluster, "mikroOrmAnyError", has_conflict=True)


@pytest.mark.slow
@define_case()
def check_mikro_orm_retry_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_payment(cluster, "mikroOrmAnyError", has_conflict=False)


@define_case()
def check_mikro_orm_conflict_label(cluster: Cluster) -> Verdict:
    """`transactional` reports a conflict with TransientTransactionError, and its retry commits."""
    return run_payment(cluster, "mikroOrmTransientError", has_conflict=True)


@pytest.mark.slow
@define_case()
def check_mikro_orm_conflict_label_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_payment(cluster, "mikroOrmTransientError", has_conflict=False)


@pytest.mark.known_issue("An abort after a failed commit hides the conflict in Node.js")
@define_case()
def check_abort_handler_after_conflict(cluster: Cluster) -> Verdict:
    """A Node.js program that aborts in its error handler sees TransientTransactionError, and its retry commits."""
    return run_payment(cluster, "coreApi", has_conflict=True)


@pytest.mark.slow
@define_case()
def check_abort_handler_after_conflict_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_payment(cluster, "coreApi", has_conflict=False)


def run_django_requests(cluster: Cluster, has_conflict: bool) -> Verdict:
    script = PROGRAM_DIRECTORY / "applications_django.py"
    command = [sys.executable, str(script), cluster.get_uri(), cluster.create_database().name, json.dumps(has_conflict)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    require_condition(result.returncode == 0, f"{script.name} succeeds, but it printed {result.stderr[-300:]!r}")
    outcome = json.loads(result.stdout)
    return outcome["statuses"][1:] == ["ValueError", "ok"] and outcome["balances"][1:] == [100, 50], str(outcome)


@define_case()
def check_django_atomic_after_conflict(cluster: Cluster) -> Verdict:
    """After a request with a conflict, a failing `atomic` block writes nothing and a correct one commits."""
    return run_django_requests(cluster, has_conflict=True)


@pytest.mark.slow
@define_case()
def check_django_atomic_after_conflict_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_django_requests(cluster, has_conflict=False)


def run_bulk_user_creation(cluster: Cluster, item: object) -> Verdict:
    status = capture_status(cluster.client.admin.command, "createUsers", [item])

    def list_audit_records() -> list[str]:
        lines = [line for path in cluster.directory.rglob("*front*.log") for line in path.read_text().splitlines()]
        return [line for line in lines if '"createUsers"' in line]

    require_condition(wait_until(list_audit_records, 10), "the front logs createUsers")
    arguments = json.loads(list_audit_records()[0])["arguments"]
    return "audit-password" not in arguments, f"status={status}, arguments={arguments}"


@pytest.mark.slow
@define_case()
def check_password_in_malformed_item(cluster: Cluster) -> Verdict:
    """The audit log omits the password of a createUsers item that is a (user, password) pair."""
    return run_bulk_user_creation(cluster, ("ada", "audit-password"))


@pytest.mark.slow
@define_case()
def check_password_in_malformed_item_control(cluster: Cluster) -> Verdict:
    """The same for an item that is a document."""
    return run_bulk_user_creation(cluster, {"user": "ada", "pwd": "audit-password", "roles": []})
