"""Checks the reply to a repeated commit of a transaction without changes."""

from typing import Any

import pytest
from bson import Int64
from pymongo import MongoClient

from cli.administration_cases import create_deployment
from faults.harness import (
    Cluster,
    Failure,
    Verdict,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)
from recovery.lost_first_region_cases import FIRST_REGION

SETUP_TIMEOUT_S = 60


def has_error_code(outcome: object, *codes: int | None) -> bool:
    return isinstance(outcome, Failure) and outcome.code in codes


def repeat_commit_after_restart(cluster: Cluster, statement: dict[str, Any]) -> Verdict:
    """Commit `statement`, restart all stores to empty the session registry, and commit through another front."""
    deployment = create_deployment(cluster, front_count=2)
    credentials = {"username": "root", "password": (deployment.directory / "root.password").read_text().strip()}
    options: dict[str, Any] = {"host": "127.0.0.1", **credentials}
    clients: list[MongoClient] = [
        MongoClient(port=deployment.ports[name], **options) for name in deployment.list_nodes("front")
    ]
    first_client, second_client = (cluster.cleanup.enter_context(client) for client in clients)
    first_client.admin.command("createDatabase", "user_a", region=FIRST_REGION)
    first_client.user_a.entries.insert_one({"_id": 1})
    # PyMongo takes `lsid` from the session object, so both clients' sessions get the same id.
    first_session, second_session = (cluster.cleanup.enter_context(client.start_session()) for client in clients)
    second_session_id: Any = second_session.session_id
    second_session_id.update(first_session.session_id)
    fields: dict[str, Any] = {"txnNumber": Int64(100), "autocommit": False}

    def run_transaction() -> None:
        fields["txnNumber"] = Int64(fields["txnNumber"] + 1)
        fields.pop("recoveryToken", None)
        reply = first_client.user_a.command(statement | fields | {"startTransaction": True}, session=first_session)
        fields["recoveryToken"] = reply["recoveryToken"]
        first_client.admin.command({"commitTransaction": 1} | fields, session=first_session)

    is_committed = wait_until(lambda: capture_status(run_transaction) == "ok", SETUP_TIMEOUT_S)
    require_condition(is_committed, "the first commit succeeds")
    deployment.stop_nodes(deployment.list_nodes("store"))
    deployment.start_nodes(deployment.list_nodes("store"))
    statuses = []

    def repeat_commit() -> bool:
        command = {"commitTransaction": 1} | fields
        statuses.append(capture_status(second_client.admin.command, command, session=second_session))
        return not has_error_code(statuses[-1], None, 6, 133, 262)

    wait_until(repeat_commit, SETUP_TIMEOUT_S)
    return statuses[-1] == "ok", f"repeated commit: {statuses[-1]}"


@pytest.mark.known_issue("A repeated commit without changes can get error 50940", is_deterministic=False)
@define_case()
def check_repeated_commit_without_changes(cluster: Cluster) -> Verdict:
    """A successful read-only commit succeeds again through another front, after a restart of all stores."""
    return repeat_commit_after_restart(cluster, {"find": "entries"})


@pytest.mark.slow
@define_case()
def check_repeated_commit_without_changes_control(cluster: Cluster) -> Verdict:
    """The same holds for a commit with an insert."""
    return repeat_commit_after_restart(cluster, {"insert": "entries", "documents": [{}]})
