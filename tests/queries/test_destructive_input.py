"""Input that does not clearly ask for a deletion deletes nothing."""

from pathlib import Path

import pytest

from control import expect_error
from harness import Database, run_hearthdb

BAD_VALUE = 2


@pytest.mark.parametrize("value", ["other_database", 0, False, None, 2, ["other_database"], {"name": "other_database"}])
def test_drop_database_rejects_another_value(database: Database, value: object) -> None:
    database.entries.insert_one({"_id": 1})
    with expect_error(BAD_VALUE, "dropDatabase"):
        database.command({"dropDatabase": value})
    assert database.entries.distinct("_id") == [1]


def generate_certificate(directory: Path, name: str) -> int:
    """Returns the exit code."""
    return run_hearthdb(
        "generate-certificate", name, "--dir", directory, "--hosts", "localhost", check=False
    ).returncode


@pytest.mark.parametrize("missing_file", ["ca.pem", "ca-key.pem"])
def test_incomplete_authority_is_not_replaced(tmp_path: Path, missing_file: str) -> None:
    assert generate_certificate(tmp_path, "store") == 0
    (tmp_path / missing_file).unlink()
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert generate_certificate(tmp_path, "store") != 0
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_invalid_host_does_not_replace_a_certificate(tmp_path: Path) -> None:
    arguments = ["generate-certificate", "store", "--dir", tmp_path, "--hosts"]
    run_hearthdb(*arguments, "localhost,store_0,*.example.com,127.0.0.1,::1")
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    for hosts in ["a.example.com, b.example.com", "a.example.com:7000", "127.0.0.1:7000", "[::1]", "localhost,", ""]:
        assert run_hearthdb(*arguments, hosts, check=False).returncode == 2, hosts
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_mismatched_authority_does_not_replace_a_certificate(tmp_path: Path) -> None:
    directory, other_directory = tmp_path / "first", tmp_path / "second"
    assert generate_certificate(directory, "store") == generate_certificate(other_directory, "store") == 0
    authority, other_authority = ((path / "ca.pem").read_text() for path in (directory, other_directory))
    (directory / "ca.pem").write_text(other_authority)
    contents = {path: path.read_bytes() for path in directory.iterdir()}
    assert generate_certificate(directory, "store") == 1
    assert {path: path.read_bytes() for path in directory.iterdir()} == contents
    (directory / "ca.pem").write_text(other_authority + authority)
    assert generate_certificate(directory, "store") == 0
