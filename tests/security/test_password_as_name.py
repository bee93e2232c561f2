"""The audit log names the user of a failed command only if that is known to be no password."""

import json
from pathlib import Path

import pytest

from audit_log import list_audit_records
from harness import Cluster, Document, assert_promise, generate_name, require_condition, wait_until


@pytest.mark.parametrize("role", ["backup", "root"], ids=["trigger", "control"])
def test_password_as_the_name_in_a_failed_command(cluster: Cluster, role: str) -> None:
    """The command fails with 13. In the control, it fails because the user does not exist."""
    user, secret = generate_name("operator"), generate_name("secret")
    cluster.create_user(user, role, "admin").admin.command("dropUser", secret, check=False)
    records = list_audit_records(cluster, user=user)
    require_condition(records, "the command is logged")
    assert_promise(secret not in str(records), f"the password is logged: {records}")


def test_refused_command_names_a_known_user(cluster: Cluster) -> None:
    user = generate_name("operator")
    cluster.create_user(user, "backup", "admin").admin.command("dropUser", user, check=False)
    (record,) = list_audit_records(cluster, user=user)
    assert (record["outcome"], record["arguments"]) == ("Unauthorized", f'{{dropUser: "{user}"}}')


def test_catalog_logs_only_existing_users(cluster: Cluster) -> None:
    user, secret, admin = generate_name("operator"), generate_name("secret"), cluster.client.admin
    cluster.create_user(user, "backup", "admin")
    admin.command("dropUser", secret, check=False)
    admin.command("dropUser", user)

    def list_catalog_records(name: str) -> list[Document]:
        texts = [Path(node.log_file).read_text() for node in cluster.list_nodes("catalog")]
        lines = [line for text in texts for line in text.splitlines(keepends=True) if line.endswith("\n")]
        return [json.loads(line) for line in lines if name in line]

    record = wait_until(lambda: list_catalog_records(user), "the catalog logs the drop")[0]
    assert [record[field] for field in ("message", "user", "changed_user")] == ["changing a user", "root", user]
    assert not list_catalog_records(secret)


@pytest.mark.slow
def test_password_as_the_name_in_a_command_with_an_unknown_outcome(small_cluster: Cluster) -> None:
    user, secret = generate_name("operator"), generate_name("secret")
    admin = small_cluster.create_user(user, "root", "admin").admin
    admin.command("createDatabase", "user_a", region="us-east")
    for node in small_cluster.list_nodes("catalog"):
        small_cluster.pause_node(node.name)
    admin.command("dropUser", secret, check=False)
    records = list_audit_records(small_cluster, user=user, command="dropUser")
    require_condition(records, "the command is logged")
    assert_promise(secret not in str(records), f"the password is logged: {records}")
