"""Names in arguments, as other programs write them."""

from datetime import UTC, datetime
from pathlib import Path

import pytest

from harness import Cluster, Database, assert_promise, require_condition, run_hearthdb
from markers import with_trigger


@pytest.mark.slow
@pytest.mark.parametrize("template", ["\ufeff{}", "{}\u00a0", "{},user_other"], ids=["bom", "nbsp", "comma"])
@with_trigger
def test_erasure_fails_or_erases(cluster: Cluster, database: Database, is_triggered: bool, template: str) -> None:
    """`erase-database` does not exit with 0 for an argument that looks like the name of a database that remains."""
    database.entries.insert_one({"text": "private"})
    argument = template.format(database.name) if is_triggered else database.name
    result = run_hearthdb("erase-database", argument, "--dir", cluster.directory, check=False)
    is_present = database.name in cluster.client.list_database_names()
    require_condition(is_triggered or result.returncode == 0, f"the control succeeds, but printed {result.stderr!r}")
    assert_promise(result.returncode != 0 or not is_present, f"exit code 0 for {argument!r}, and the database remains")


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=["--archive"])
@with_trigger
def test_restore_database_rejects_a_comma_in_as(small_cluster: Cluster, is_triggered: bool) -> None:
    """`--as` rejects `,`, as docs/reference/cli.md says."""
    small_cluster.create_named_database("user_a").entries.insert_one({})
    new_name = "user_b,user_c" if is_triggered else "user_b"
    arguments = ["user_a", "--at", datetime.now(UTC).isoformat(), "--as", new_name]
    small_cluster.run_cli("restore-database", *arguments, check=not is_triggered)
    names = small_cluster.client.list_database_names()
    assert_promise(not any("," in name for name in names), f"the databases are {names}")


@pytest.mark.parametrize(
    "arguments",
    [
        "erase-database {}",
        "drop-database {}",
        "undrop-database {}",
        "cancel-move {}",
        "restore-database {} --at 2027-01-01T00:00:00Z",
        "restore-database user_a --at 2027-01-01T00:00:00Z --as {}",
        "apply-schema {} --file {schema_path}",
        "create-user {}",
        "create-user ada --roles read@{}",
        "revoke-roles root --roles read@{}",
        "drop-user {}",
        "list-databases --prefix {}",
    ],
)
def test_reject_an_invisible_character_in_any_name(cluster: Cluster, tmp_path: Path, arguments: str) -> None:
    schema_path = tmp_path / "schema.json"
    schema_path.write_text("{}")
    words = [word.format("user_a\u00a0", schema_path=schema_path) for word in arguments.split()]
    result = run_hearthdb(*words, "--dir", cluster.directory, check=False)
    assert result.returncode == 2
    assert "U+00A0" in result.stderr


def test_erase_an_unusual_name_verbatim(cluster: Cluster) -> None:
    cluster.create_named_database("user_a,b")
    arguments = ("erase-database", "--dir", cluster.directory, "--verbatim")
    assert "nothing was erased" in run_hearthdb(*arguments, "User_a,b").stderr
    assert not run_hearthdb(*arguments, "user_a,b").stderr
    assert "user_a,b" not in cluster.client.list_database_names()


def test_refuse_a_misspelled_tls_option(cluster: Cluster) -> None:
    result = run_hearthdb("list-users", "--uri", f"{cluster.get_uri()}&tsl=true", check=False)
    assert (result.returncode, result.stdout) == (2, "")
