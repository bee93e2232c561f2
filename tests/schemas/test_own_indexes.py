"""A database's own indexes and views beside versions that declare the same keys and names."""

from pathlib import Path

from pymongo.errors import OperationFailure

from harness import Cluster, Database, assert_promise, generate_name, require_condition, wait_until
from markers import with_trigger
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use

UNIQUE_CODE_INDEX = {"key": {"code": 1}, "name": "by_code", "unique": True}


def create_adopted_database(cluster: Cluster) -> tuple[Database, str]:
    """Returns a database that has adopted version 1 of a new schema without indexes, and the name of that schema."""
    schema = generate_name("schema")
    apply_indexes(cluster.client, schema)
    database = cluster.create_database(schema=schema)
    wait_for_adoption(database, 1)
    return database, schema


def wait_for_adoption(database: Database, version: int) -> None:
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == version, f"version {version} is adopted", 20)


def wait_for_schema_error(database: Database) -> None:
    wait_until(lambda: "schemaError" in describe_after_use(database), "the adoption has failed", 20)


def list_index_keys(database: Database) -> list[str]:
    return [field for index in database.entries.list_indexes() for field in index["key"]]


@with_trigger
def test_skipped_declaration_without_ttl_stops_own_ttl(small_cluster: Cluster, is_triggered: bool) -> None:
    """Version 2 declares the key of an own TTL index without a TTL, and version 3 removes it. The trigger skips 2."""
    database, schema = create_adopted_database(small_cluster)
    database.entries.create_index("created_at", expireAfterSeconds=HOUR_S)
    apply_indexes(database.client, schema, {"key": {"created_at": 1}, "name": "created_at_1"})
    if not is_triggered:
        wait_for_adoption(database, 2)
    apply_indexes(database.client, schema)
    wait_for_adoption(database, 3)

    database.entries.insert_one(build_entry(2 * HOUR_S))
    database.command("compact", "entries")

    indexes = database.entries.index_information()
    assert_promise(database.entries.count_documents({}) == 1, f"no TTL deletes the entry, but indexes are {indexes}")


@with_trigger
def test_own_index_outlasts_a_declared_ttl(small_cluster: Cluster, is_triggered: bool) -> None:
    """Version 2 declares the key of an own plain index, with a TTL in the trigger, and version 3 withdraws it."""
    database, schema = create_adopted_database(small_cluster)
    database.entries.create_index("created_at")
    plain_index = {"key": {"created_at": 1}, "name": "retention"}
    apply_indexes(database.client, schema, build_ttl_index(YEAR_S) if is_triggered else plain_index)
    wait_for_adoption(database, 2)
    apply_indexes(database.client, schema)
    wait_for_adoption(database, 3)

    keys = list_index_keys(database)
    assert_promise("created_at" in keys, f"the index of createIndexes survives new versions, but the keys are {keys}")


def test_superseded_own_index_survives_a_backup(small_cluster: Cluster, tmp_path: Path) -> None:
    database, schema = create_adopted_database(small_cluster)
    database.entries.create_index("created_at")
    apply_indexes(database.client, schema, build_ttl_index(YEAR_S))
    wait_for_adoption(database, 2)
    copy = database.client[generate_name("copy")]
    small_cluster.run_cli("backup", database.name, "--output", tmp_path / "backup")
    small_cluster.run_cli("restore", "--input", tmp_path / "backup", "--as", copy.name)
    wait_for_adoption(copy, 2)
    assert list(copy.entries.index_information()) == ["_id_", "retention"]

    apply_indexes(database.client, schema)
    wait_for_adoption(copy, 3)

    assert list(copy.entries.index_information()) == ["_id_", "created_at_1"]


@with_trigger
def test_own_ttl_created_after_the_removal_stays(small_cluster: Cluster, is_triggered: bool) -> None:
    """Version 3 removes the TTL of the skipped version 2 and fails. Only then the application creates its own TTL.

    In the control, version 2 has no TTL.
    """
    database, schema = create_adopted_database(small_cluster)
    database.entries.insert_many([{"_id": 1, "code": 7}, {"_id": 2, "code": 7}])
    second_index = build_ttl_index(YEAR_S) if is_triggered else {"key": {"day": 1}, "name": "by_day"}
    apply_indexes(database.client, schema, second_index)
    apply_indexes(database.client, schema, UNIQUE_CODE_INDEX)
    wait_for_schema_error(database)
    database.entries.create_index("created_at", expireAfterSeconds=HOUR_S)
    require_condition("created_at" in list_index_keys(database), "the own index exists")

    database.entries.delete_one({"_id": 2})
    wait_for_adoption(database, 3)

    keys = list_index_keys(database)
    assert_promise("created_at" in keys, f"the index of createIndexes survives the adoption, but the keys are {keys}")


@with_trigger
def test_validator_applies_after_the_drop_of_a_view(small_cluster: Cluster, is_triggered: bool) -> None:
    """The version has failed for a view of the declared name, or in the control for a duplicate key elsewhere."""
    database, schema = create_adopted_database(small_cluster)
    if is_triggered:
        database.command("create", "summaries", viewOn="entries", pipeline=[])
    else:
        database.entries.insert_many([{"code": 7}, {"code": 7}])
    collections = {"entries": {"indexes": [UNIQUE_CODE_INDEX]}, "summaries": {"validator": {"day": {"$type": "date"}}}}
    database.client.admin.command("applySchema", schema, collections=collections)
    wait_for_schema_error(database)

    database.drop_collection("summaries")
    try:
        database.summaries.insert_one({"day": "today"})
    except OperationFailure as error:
        assert error.code in (20, 121)

    stored = database.summaries.find().to_list()
    assert_promise(stored == [], f"the validator of the newest version refuses the document, but found {stored}")
