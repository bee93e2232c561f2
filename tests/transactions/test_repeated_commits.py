"""Checks the reply to a repeated commit of a transaction without changes."""

from typing import Any

import pytest
from bson import Int64
from pymongo import MongoClient

from harness import Client, Cluster, assert_promise, poll_until, require_condition
from outcomes import Failure, capture_status
from scenarios.lost_regions import FIRST_REGION
from scenarios.operations import create_deployment

SETUP_TIMEOUT_S = 60


def has_error_code(outcome: object, *codes: int | None) -> bool:
    return isinstance(outcome, Failure) and outcome.code in codes


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            {"find": "entries"},
            id="trigger",
            marks=pytest.mark.known_issue(
                "A repeated commit without changes can get error 50940", is_deterministic=False
            ),
        ),
        pytest.param({"insert": "entries", "documents": [{}]}, id="control", marks=pytest.mark.slow),
    ],
)
def test_repeated_commit_without_changes(small_cluster: Cluster, statement: dict[str, Any]) -> None:
    """A successful read-only commit succeeds again through another front, after a restart of all stores.

    Commit `statement`, restart all stores to empty the session registry, and commit through another front.

    Control: the same holds for a commit with an insert.
    """
    deployment = create_deployment(small_cluster, front_count=2)
    credentials = {"username": "root", "password": (deployment.directory / "root.password").read_text().strip()}
    options: dict[str, Any] = {"host": "127.0.0.1", **credentials}
    clients: list[Client] = [
        MongoClient(port=deployment.ports[name], **options) for name in deployment.list_nodes("front")
    ]
    first_client, second_client = (small_cluster.cleanup.enter_context(client) for client in clients)
    first_client.admin.command("createDatabase", "user_a", region=FIRST_REGION)
    first_client.user_a.entries.insert_one({"_id": 1})
    # PyMongo takes `lsid` from the session object, so both clients' sessions get the same id.
    first_session, second_session = (small_cluster.cleanup.enter_context(client.start_session()) for client in clients)
    second_session_id: Any = second_session.session_id
    second_session_id.update(first_session.session_id)
    fields: dict[str, Any] = {"txnNumber": Int64(100), "autocommit": False}

    def run_transaction() -> None:
        fields["txnNumber"] = Int64(fields["txnNumber"] + 1)
        fields.pop("recoveryToken", None)
        reply = first_client.user_a.command(statement | fields | {"startTransaction": True}, session=first_session)
        fields["recoveryToken"] = reply["recoveryToken"]
        first_client.admin.command({"commitTransaction": 1} | fields, session=first_session)

    is_committed = poll_until(lambda: capture_status(run_transaction) == "ok", SETUP_TIMEOUT_S)
    require_condition(is_committed, "the first commit succeeds")
    deployment.stop_nodes(deployment.list_nodes("store"))
    deployment.start_nodes(deployment.list_nodes("store"))
    statuses = []

    def repeat_commit() -> bool:
        command = {"commitTransaction": 1} | fields
        statuses.append(capture_status(second_client.admin.command, command, session=second_session))
        return not has_error_code(statuses[-1], None, 6, 133, 262)

    poll_until(repeat_commit, SETUP_TIMEOUT_S)
    assert_promise(statuses[-1] == "ok", f"repeated commit: {statuses[-1]}")
