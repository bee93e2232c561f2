"""How the definitions of a schema combine with those that a database's own commands have made."""

from collections.abc import Iterator

import pytest
from bson import Binary

from control import PASSWORD, create_user, expect_error
from harness import Cluster, Database, Document, generate_name, run_cluster, wait_until
from scenarios.schema_versions import (
    HOUR_S,
    YEAR_S,
    apply_indexes,
    build_entry,
    build_ttl_index,
    describe_after_use,
    get_adopted_version,
)

ID_INDEX: Document = {"key": {"_id": 1}, "name": "_id_"}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


@pytest.fixture
def schema(cluster: Cluster) -> str:
    name = generate_name("schema")
    cluster.connect_client().admin.command("applySchema", name, collections={})
    return name


@pytest.fixture
def database(cluster: Cluster, schema: str) -> Database:
    return cluster.create_database(schema=schema)


def test_schema_changes_a_declared_index_that_a_command_made_first(database: Database, schema: str) -> None:
    database.command("createIndexes", "entries", indexes=[build_ttl_index(HOUR_S), {"key": {"day": 1}}])
    apply_indexes(database.client, schema, build_ttl_index(HOUR_S), {"key": {"day": 1}})
    database.entries.insert_one({"day": 1})
    apply_indexes(database.client, schema, build_ttl_index(YEAR_S), {"key": {"day": 1}, "unique": True})
    database.entries.insert_one(build_entry(2 * HOUR_S))
    assert (database.entries.count_documents({}), get_adopted_version(database)) == (2, 3)
    assert database.entries.index_information()["day_1"]["unique"]


def test_repeated_index_outlasts_its_declaration_unless_it_has_a_ttl(database: Database, schema: str) -> None:
    indexes = [build_ttl_index(HOUR_S), {"key": {"day": 1}, "unique": True}]
    apply_indexes(database.client, schema, *indexes)
    database.command("createIndexes", "entries", indexes=indexes)
    apply_indexes(database.client, schema)
    assert set(database.entries.index_information()) == {"_id_", "day_1"}
    database.entries.drop_index("day_1")


@pytest.mark.parametrize("option", [{"validationLevel": "strict"}, {"validationAction": "error"}])
def test_schema_without_a_validator_keeps_the_own_one(database: Database, schema: str, option: dict[str, str]) -> None:
    database.create_collection("entries", validator={"day": 1})
    apply_indexes(database.client, schema, **option)
    with expect_error(121):
        database.entries.insert_one({"day": 2})
    with expect_error(20):
        database.command("collMod", "entries", validationLevel="off", validationAction="warn")
    database.command("collMod", "entries", validator={"day": 2})
    assert database.entries.options() == {"validator": {"day": 2}, **option}


def test_dropped_collection_is_created_with_the_options_of_a_dump(database: Database, schema: str) -> None:
    database.create_collection("entries", collation={"locale": "de"})
    apply_indexes(database.client, schema, validator={"day": 1})
    create_command = {"create": "entries", **database.entries.options()}
    apply_indexes(database.client, schema, validator={"day": 2})
    database.entries.drop()
    database.command(create_command)
    assert database.entries.options()["collation"]["locale"] == "de"
    database.entries.insert_one({"day": 2})
    with expect_error(48):
        database.command("create", "entries", validator={"day": 3})


def test_dump_with_a_preserved_uuid_creates_its_collection(cluster: Cluster, database: Database) -> None:
    command = {"create": "entries", "validator": {"day": 1}, "idIndex": ID_INDEX}
    operation = {"op": "c", "ns": f"{database.name}.$cmd", "o": command, "ui": Binary(bytes(16), 4)}
    admin, reader = database.client.admin, create_user(database.client, "read", database.name)
    with expect_error(13):
        cluster.connect_client(username=reader, password=PASSWORD).admin.command("applyOps", [operation])
    for operations in ([], [operation] * 2, [operation | {"op": "i"}], [operation | {"o": {"drop": "entries"}}]):
        with expect_error(59):
            admin.command("applyOps", operations)
    with expect_error(59):
        admin.command("applyOps", [operation], preCondition=[])
    admin.command("applyOps", [operation])
    assert database.entries.options() == {"validator": {"day": 1}}


def test_full_definitions_do_not_disable_a_new_validator(database: Database, schema: str) -> None:
    database.create_collection("padding", validator={"text": "x" * ((1 << 20) - 250)})
    apply_indexes(database.client, schema, validator={"$jsonSchema": {"required": ["day"], "description": "x" * 400}})
    wait_until(lambda: describe_after_use(database).get("schemaError"), "the adoption has failed")
    with expect_error(20, "validators cannot be stored"):
        database.entries.insert_one({})
    database.padding.drop()
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == 2, "the database adopts the schema")
    with expect_error(121):
        database.entries.insert_one({})


def test_skipped_version_has_declared_an_own_ttl_index(database: Database, schema: str) -> None:
    database.command("createIndexes", "entries", indexes=[build_ttl_index(HOUR_S)])
    database.entries.insert_one(build_entry(HOUR_S - 3))
    for seconds in (HOUR_S, YEAR_S):
        apply_indexes(database.client, schema, build_ttl_index(seconds))
    wait_until(lambda: get_adopted_version(database) == 3, "expiry has adopted the schema", 30)
    assert database.entries.count_documents({}) == 1


def test_create_does_not_override_later_versions(database: Database, schema: str) -> None:
    apply_indexes(database.client, schema, {"key": {"day": 1}, "unique": True}, validator={"day": 2})
    with expect_error(48):
        database.command("create", "entries", collation={"locale": "en", "strength": 2})
    database.command("create", "entries", validator={"day": 1})
    apply_indexes(database.client, schema)
    assert database.entries.options() == {}


def test_full_definitions_reject_no_write_without_a_new_validator(database: Database, schema: str) -> None:
    database.create_collection("padding", validator={"text": {"$ne": "x" * ((1 << 20) - 250)}})
    database.client.admin.command("applySchema", schema, collections={"x" * 250: {}})
    wait_until(lambda: describe_after_use(database).get("schemaError"), "the adoption has failed")
    assert database.padding.insert_one({}).acknowledged
