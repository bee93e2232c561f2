"""Checks the retry of an applied write whose new connection cannot log in."""

import pytest
from pymongo import MongoClient

from faults.tcp_proxy import DROP_REPLY, FORWARD
from harness import PASSWORD, Cluster, Document, assert_promise, require_condition
from outcomes import Failure, capture_status
from scenarios.driver_programs import start_proxy

UNKNOWN_OUTCOME = 6
AUTHENTICATION_FAILED = 18


@pytest.mark.parametrize(
    "changes_password",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue("An applied write gets error 18 if the password changes before its retry"),
        ),
        pytest.param(False, id="control", marks=pytest.mark.slow),
    ],
)
def test_write_retry_after_password_change(small_cluster: Cluster, changes_password: bool) -> None:
    """An applied write is acknowledged or has an unknown outcome, although the password changes before its retry.

    Control: the same if the password stays valid.
    """
    entries, admin = small_cluster.create_named_database().entries, small_cluster.client.admin
    small_cluster.create_user("app", "readWrite", "user_*")
    actions = iter([DROP_REPLY])
    port = start_proxy(
        small_cluster,
        [small_cluster.base_port],
        select_action=lambda command: next(actions, FORWARD) if "insert" in command else FORWARD,
        before_close=lambda: changes_password and admin.command("updateUser", "app", pwd="new-password"),
    )
    with MongoClient[Document]("127.0.0.1", port, username="app", password=PASSWORD) as client:
        status = capture_status(client.user_a.entries.insert_one, {})
    require_condition(entries.count_documents({}) == 1, f"the write is applied once, but {status=}")
    code = status.code if isinstance(status, Failure) else 0
    require_condition(code in (0, UNKNOWN_OUTCOME, AUTHENTICATION_FAILED), f"the retry is answered, but {status=}")
    assert_promise(code != AUTHENTICATION_FAILED, f"{status=}")
