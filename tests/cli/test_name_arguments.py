"""Names in arguments, as other programs write them."""

from datetime import UTC, datetime

import pytest

from harness import Cluster, Database, assert_promise, require_condition, run_hearthdb
from markers import with_trigger


@pytest.mark.slow
@pytest.mark.known_issue("erase-database succeeds for a name with an invisible character or a comma")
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
@pytest.mark.known_issue("restore-database accepts a comma in --as")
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
