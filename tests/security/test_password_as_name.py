"""The audit log cannot tell a password from the name of a user that a refused command has."""

import pytest

from audit_log import list_audit_records
from harness import Cluster, assert_promise, generate_name, require_condition


@pytest.mark.known_issue("A password that is the name in a refused command is in the audit log")
@pytest.mark.parametrize("role", ["backup", "root"], ids=["trigger", "control"])
def test_password_as_the_name_in_a_failed_command(cluster: Cluster, role: str) -> None:
    """The command fails with 13. In the control, it fails because the user does not exist."""
    user, secret = generate_name("operator"), generate_name("secret")
    cluster.create_user(user, role, "admin").admin.command("dropUser", secret, check=False)
    records = list_audit_records(cluster, user=user)
    require_condition(records, "the command is logged")
    assert_promise(secret not in str(records), f"the password is logged: {records}")
