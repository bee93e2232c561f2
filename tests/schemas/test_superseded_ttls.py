"""A database's own TTL index beside a declared one with another name."""

import time
from pathlib import Path

import pytest

from harness import Cluster, Database, assert_promise, generate_name, require_condition, wait_until
from markers import with_trigger
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use

DAY_S = 24 * HOUR_S


def wait_for_adoption(database: Database, version: int) -> None:
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == version, f"version {version} is adopted", 20)


@pytest.mark.parametrize("cause", ["long_build", "failure"])
@with_trigger
def test_own_ttl_outlasts_the_replacement_of_a_declared_index(
    small_cluster: Cluster, cause: str, is_triggered: bool
) -> None:
    """No version declares the own key with at least its TTL. In the control, version 3 is adopted in one step."""
    client, schema = small_cluster.client, generate_name("schema")
    apply_indexes(client, schema)
    database = small_cluster.create_database(schema=schema)
    database.entries.create_index("created_at", expireAfterSeconds=DAY_S)
    apply_indexes(client, schema, build_ttl_index(HOUR_S))
    wait_for_adoption(database, 2)
    entry_count = 20_000 if is_triggered and cause == "long_build" else 2
    database.entries.insert_many([build_entry(0) | {"_id": index, "code": index} for index in range(entry_count)])
    should_fail = is_triggered and cause == "failure"
    if should_fail:
        database.entries.insert_one({"_id": "duplicate", "code": 0})

    descending_index = {"key": {"created_at": -1}, "name": "newest_first", "expireAfterSeconds": YEAR_S}
    apply_indexes(client, schema, descending_index, {"key": {"code": 1}, "name": "by_code", "unique": True})
    if should_fail:
        wait_until(lambda: "schemaError" in describe_after_use(database), "the adoption has failed", 20)
        database.entries.delete_one({"_id": "duplicate"})
    wait_for_adoption(database, 3)

    database.entries.insert_one(build_entry(2 * DAY_S) | {"_id": "expired"})
    database.command("compact", "entries")
    names, is_kept = list(database.entries.index_information()), database.entries.find_one("expired") is not None
    assert_promise("created_at_1" in names and not is_kept, f"the own TTL index survives, but {names=} and {is_kept=}")


def check_restored_entry(
    cluster: Cluster, backup_path: Path, own_name: str, is_removed: bool, *restore_arguments: str
) -> None:
    """After the backup, version 2 takes over the own TTL index `own_name`. With `is_removed`, version 3 removes it."""
    client, schema, remaining_s = cluster.client, generate_name("schema"), 4
    apply_indexes(client, schema)
    database = cluster.create_database(schema=schema)
    database.entries.create_index("created_at", name=own_name, expireAfterSeconds=HOUR_S)
    database.entries.insert_one(build_entry(HOUR_S - remaining_s))
    cluster.run_cli("backup", database.name, "--output", backup_path)
    apply_indexes(client, schema, build_ttl_index(YEAR_S))
    wait_for_adoption(database, 2)
    if is_removed:
        apply_indexes(client, schema)
        wait_for_adoption(database, 3)
    time.sleep(remaining_s + 1)
    database.command("compact", "entries")
    require_condition(database.entries.count_documents({}) == 1, "the source keeps the entry")

    copy = client[generate_name("copy")]
    cluster.run_cli("restore", "--input", backup_path, "--as", copy.name, *restore_arguments)

    copy.command("compact", "entries")
    indexes = copy.entries.index_information()
    assert_promise(copy.entries.count_documents({}) == 1, f"the copy keeps the entry too, but has {indexes=}")


@with_trigger
def test_restore_without_the_schema_lengthens_an_own_ttl(
    small_cluster: Cluster, tmp_path: Path, is_triggered: bool
) -> None:
    """In the control, the own index has the name that version 2 declares."""
    own_name = "created_at_1" if is_triggered else "retention"
    check_restored_entry(small_cluster, tmp_path / "backup", own_name, False, "--without-schemas")


@with_trigger
def test_restore_of_a_file_removes_a_retired_own_ttl(
    small_cluster: Cluster, tmp_path: Path, is_triggered: bool
) -> None:
    """The control has no version 3."""
    check_restored_entry(small_cluster, tmp_path / "backup", "retention", is_triggered)


def test_restore_without_the_schema_removes_a_retired_own_ttl(small_cluster: Cluster, tmp_path: Path) -> None:
    check_restored_entry(small_cluster, tmp_path / "backup", "created_at_1", True, "--without-schemas")


@pytest.mark.parametrize("restore_arguments", [[], ["--without-schemas"]], ids=["with_schema", "without_schema"])
@pytest.mark.parametrize("is_created_later", [True, False], ids=["created_later", "idle_database"])
def test_restore_applies_an_earlier_retirement_once(
    small_cluster: Cluster, tmp_path: Path, is_created_later: bool, restore_arguments: list[str]
) -> None:
    """The own TTL stays only if it was created after version 3. Otherwise the backup is the first use of version 3."""
    client, schema = small_cluster.client, generate_name("schema")
    apply_indexes(client, schema)
    database = small_cluster.create_database(schema=schema)
    database.entries.insert_one(build_entry(0))
    if not is_created_later:
        database.entries.create_index("created_at", expireAfterSeconds=HOUR_S)
    apply_indexes(client, schema, build_ttl_index(YEAR_S))
    apply_indexes(client, schema)
    if is_created_later:
        wait_for_adoption(database, 3)
        database.entries.create_index("created_at", expireAfterSeconds=HOUR_S)
    small_cluster.run_cli("backup", database.name, "--output", tmp_path / "backup")

    copy = client[generate_name("copy")]
    small_cluster.run_cli("restore", "--input", tmp_path / "backup", "--as", copy.name, *restore_arguments)

    ttl_seconds = copy.entries.index_information().get("created_at_1", {}).get("expireAfterSeconds")
    assert ttl_seconds == (HOUR_S if is_created_later else None)
