"""A password that an operator passes to `createUser` as the name."""

import pytest

from audit_log import list_audit_records
from harness import Cluster, assert_promise, generate_name, require_condition


@pytest.mark.known_issue("A password that is the name in `createUser` is in the audit log")
@pytest.mark.parametrize("is_swapped", [True, False], ids=["trigger", "control"])
def test_password_as_the_name_of_a_new_user(cluster: Cluster, is_swapped: bool) -> None:
    """The operator swaps the name and the password, except in the control."""
    user, new_user, secret = generate_name("operator"), generate_name(), generate_name("secret")
    name, password = (secret, new_user) if is_swapped else (new_user, secret)
    cluster.create_user(user, "root", "admin").admin.command("createUser", name, pwd=password, roles=[])
    records = list_audit_records(cluster, user=user, command="createUser")
    require_condition(records, "the command is logged")
    assert_promise(secret not in str(records), f"the password is logged: {records}")
