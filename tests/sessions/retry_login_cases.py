"""Checks the retry of an applied write whose new connection cannot log in."""

import pytest
from pymongo import MongoClient

from drivers.driver_cases import start_proxy
from faults.harness import PASSWORD, Cluster, Failure, Verdict, capture_status, define_case, require_condition
from faults.tcp_proxy import DROP_REPLY, FORWARD

UNKNOWN_OUTCOME = 6
AUTHENTICATION_FAILED = 18


def judge_write_with_lost_reply(cluster: Cluster, changes_password: bool) -> Verdict:
    entries, admin = cluster.create_database().entries, cluster.client.admin
    cluster.create_user("app", "readWrite", "user_*")
    actions = iter([DROP_REPLY])
    port = start_proxy(
        cluster,
        [cluster.options.base_port],
        select_action=lambda command: next(actions, FORWARD) if "insert" in command else FORWARD,
        before_close=lambda: changes_password and admin.command("updateUser", "app", pwd="new-password"),
    )
    with MongoClient("127.0.0.1", port, username="app", password=PASSWORD) as client:
        status = capture_status(client.user_a.entries.insert_one, {})
    require_condition(entries.count_documents({}) == 1, f"the write is applied once, but {status=}")
    code = status.code if isinstance(status, Failure) else 0
    require_condition(code in (0, UNKNOWN_OUTCOME, AUTHENTICATION_FAILED), f"the retry is answered, but {status=}")
    return code != AUTHENTICATION_FAILED, f"{status=}"


@pytest.mark.known_issue("An applied write gets error 18 if the password changes before its retry")
@define_case()
def check_write_retry_after_password_change(cluster: Cluster) -> Verdict:
    """An applied write is acknowledged or has an unknown outcome, although the password changes before its retry."""
    return judge_write_with_lost_reply(cluster, changes_password=True)


@pytest.mark.slow
@define_case()
def check_write_retry_after_password_change_control(cluster: Cluster) -> Verdict:
    """The same if the password stays valid."""
    return judge_write_with_lost_reply(cluster, changes_password=False)
