"""Checks that a password file with an invisible character does not lock its user out."""

import pytest

from faults.harness import PASSWORD, Cluster, Failure, Verdict, capture_status, define_case


def change_root_password(cluster: Cluster, suffix: str) -> Verdict:
    path = cluster.temporary_directory / "root.password"
    path.write_text(f"{PASSWORD}{suffix}\n", encoding="utf-8")
    status = cluster.run_cli("update-user", "root", "--password-file", path, check=False)
    old_login = capture_status(cluster.create_client().list_database_names)
    new_login = capture_status(cluster.create_client(username="root", password=PASSWORD).list_database_names)
    is_correct = bool(suffix) and old_login == "ok" if isinstance(status, Failure) else new_login == "ok"
    return is_correct, f"update-user: {status}; old password: {old_login}; visible text of the file: {new_login}"


@define_case()
def check_password_with_zero_width_space(cluster: Cluster) -> Verdict:
    """A password file that ends with U+200B is rejected, or its visible text is the password."""
    return change_root_password(cluster, suffix="\u200b")


@pytest.mark.slow
@define_case()
def check_password_with_zero_width_space_control(cluster: Cluster) -> Verdict:
    """Without that character, the file's text is the password."""
    return change_root_password(cluster, suffix="")
