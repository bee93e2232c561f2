"""Checks that a password file with an invisible character does not lock its user out."""

import pytest

from harness import PASSWORD, Cluster
from outcomes import Failure, capture_status


@pytest.mark.parametrize(
    "suffix", [pytest.param("\u200b", id="trigger"), pytest.param("", id="control", marks=pytest.mark.slow)]
)
def test_password_with_zero_width_space(small_cluster: Cluster, suffix: str) -> None:
    """A password file that ends with U+200B is rejected, or its visible text is the password.

    Control: without that character, the file's text is the password.
    """
    path = small_cluster.temporary_directory / "root.password"
    path.write_text(f"{PASSWORD}{suffix}\n", encoding="utf-8")
    status = small_cluster.run_cli("update-user", "root", "--password-file", path, check=False)
    old_login = capture_status(small_cluster.connect_client().list_database_names)
    new_login = capture_status(small_cluster.connect_client(username="root", password=PASSWORD).list_database_names)
    is_correct = bool(suffix) and old_login == "ok" if isinstance(status, Failure) else new_login == "ok"
    assert is_correct, f"update-user: {status}; old password: {old_login}; visible text of the file: {new_login}"
