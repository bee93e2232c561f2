"""How the definitions of a schema combine with those that a database's own commands have made."""

from collections.abc import Iterator
from typing import Any

import pytest
from bson import Binary
from pymongo.errors import OperationFailure

from control import PASSWORD, create_user, expect_error
from harness import BrokenPromiseError, Cluster, Database, Document, generate_name, run_cluster, wait_until
from schemas.test_schema_ttl import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, get_adopted_version
from schemas.test_schemas import describe_after_use

DAY_INDEX: Document = {"key": {"day": 1}, "name": "by_day"}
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


@pytest.mark.parametrize("index_options", [{}, {"collation": {"locale": "simple"}}], ids=["inherited", "simple"])
@pytest.mark.parametrize("uses_new_database", [False, True], ids=["same_database", "new_database"])
def test_dump_restores_its_collation_beside_a_declared_unique_index(
    cluster: Cluster, database: Database, schema: str, index_options: Document, uses_new_database: bool
) -> None:
    database.create_collection("entries", collation={"locale": "en", "strength": 2})
    declared_index = DAY_INDEX | {"unique": True} | index_options
    apply_indexes(database.client, schema, declared_index)
    [id_index, dumped_index], options = database.entries.list_indexes(), database.entries.options()
    target = cluster.create_database(schema=schema) if uses_new_database else database
    target.entries.drop()
    target.command("create", "entries", idIndex=id_index, **options)
    target.entries.insert_one({"day": "monday"})
    target.command(
        "createIndexes", "entries", indexes=[{**dumped_index, **index_options}], ignoreUnknownIndexOptions=True
    )
    for version in (2, 3):
        assert (target.entries.options(), get_adopted_version(target)) == (options, version)
        reply = target.command("insert", "entries", documents=[{"day": "Monday"}])
        assert reply["n"] == len(index_options)
        apply_indexes(database.client, schema, declared_index, {"key": {"code": 1}})
        target.entries.delete_many({"day": "Monday"}, collation={"locale": "simple"})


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


def dump_indexes_before_change(database: Database, schema: str, old_index: Document, new_index: Document) -> Document:
    """Drops the collection after the change, and returns the `createIndexes` command that `mongorestore` sends."""
    apply_indexes(database.client, schema, old_index)
    database.entries.create_index("code", unique=True)
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == 2, "the database adopts the old index")
    indexes = [index for index in database.entries.list_indexes() if index["name"] != "_id_"]
    apply_indexes(database.client, schema, new_index)
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == 3, "the database adopts the new index")
    database.entries.drop()
    database.entries.insert_one({"code": 1, "day": 1})
    return {"createIndexes": "entries", "indexes": indexes, "ignoreUnknownIndexOptions": True}


@pytest.mark.parametrize(
    ("old_index", "new_index", "conflict_code"),
    [
        (build_ttl_index(HOUR_S), build_ttl_index(YEAR_S), 85),
        (DAY_INDEX, DAY_INDEX | {"unique": True}, 86),
        (DAY_INDEX, DAY_INDEX | {"key": {"day": 1, "hour": 1}}, 86),
        (DAY_INDEX | {"unique": True}, DAY_INDEX | {"unique": True, "name": "renamed"}, 85),
    ],
)
def test_dump_is_restored_after_the_schema_has_changed_an_index(
    database: Database, schema: str, old_index: Document, new_index: Document, conflict_code: int
) -> None:
    command = dump_indexes_before_change(database, schema, old_index, new_index)
    with expect_error(conflict_code):
        database.command(command | {"ignoreUnknownIndexOptions": False})
    database.command(command)
    own_index = {"key": {"code": 1}, "name": "code_1", "unique": True}
    assert list(database.entries.list_indexes())[1:] == [{"v": 2, **new_index}, {"v": 2, **own_index}]
    with expect_error(11000):
        database.entries.insert_one({"code": 1, "day": 2})
    with expect_error(86):
        database.command(command | {"indexes": [own_index | {"unique": False}]})


@pytest.mark.parametrize(
    "old_index",
    [
        build_ttl_index(YEAR_S),
        {"key": {"created_at": 1}, "name": "retention"},
        build_ttl_index(HOUR_S) | {"key": {"updated_at": 1}},
        build_ttl_index(HOUR_S) | {"partialFilterExpression": {"day": 2}},
    ],
)
def test_restore_of_a_dump_fails_if_the_schema_expires_more(
    database: Database, schema: str, old_index: Document
) -> None:
    command = dump_indexes_before_change(database, schema, old_index, build_ttl_index(HOUR_S))
    with pytest.raises(OperationFailure, match="index exists with"):
        database.command(command)
    assert database.entries.index_information()["code_1"]["unique"]


def test_dump_keeps_its_documents_and_its_longer_ttl(database: Database, schema: str) -> None:
    command = dump_indexes_before_change(database, schema, build_ttl_index(YEAR_S), build_ttl_index(HOUR_S))
    database.entries.drop()
    database.command("create", "entries", idIndex=ID_INDEX)
    database.entries.insert_many({"code": age_s, **build_entry(age_s)} for age_s in (2 * HOUR_S, 2 * YEAR_S))
    database.command("compact", "entries")
    assert database.entries.count_documents({}) == 2
    for _ in range(2):
        database.command(command)
        assert database.entries.distinct("code") == [2 * HOUR_S]
    assert database.entries.index_information()["code_1"]["unique"]
    apply_indexes(database.client, schema, build_ttl_index(HOUR_S + 1))
    assert database.entries.count_documents({}) == 0


def test_dump_commands_change_no_ttl_without_db_owner(cluster: Cluster, database: Database, schema: str) -> None:
    command = dump_indexes_before_change(database, schema, build_ttl_index(YEAR_S), build_ttl_index(HOUR_S))
    user = create_user(database.client, "readWrite", database.name)
    user_database = cluster.connect_client(username=user, password=PASSWORD)[database.name]
    for creator, expected_count in [(user_database, 0), (database, 1)]:
        user_database.entries.drop()
        creator.command("create", "entries", idIndex=ID_INDEX)
        user_database.entries.insert_one(build_entry(2 * HOUR_S))
        assert database.entries.count_documents({}) == expected_count
        with expect_error(85, "TTL deletes documents"):
            user_database.command(command)


def test_dump_keeps_its_documents_beside_a_writer(database: Database, schema: str) -> None:
    command = dump_indexes_before_change(database, schema, build_ttl_index(YEAR_S), build_ttl_index(HOUR_S))
    database.entries.drop()
    database.entries.insert_one({"code": 1, **build_entry(0)})
    database.command("create", "entries", idIndex=ID_INDEX)
    database.entries.insert_one({"code": 2, **build_entry(2 * HOUR_S)})
    database.command(command)
    assert database.entries.count_documents({}) == 2


def test_dump_keeps_its_ttl_if_an_earlier_version_is_adopted_later(database: Database, schema: str) -> None:
    apply_indexes(database.client, schema, build_ttl_index(YEAR_S))
    database.entries.insert_many([{"day": 1}, {"day": 1}])
    version, unique_index = get_adopted_version(database), DAY_INDEX | {"unique": True}
    apply_indexes(database.client, schema, build_ttl_index(HOUR_S), unique_index)
    database.command("create", "entries", idIndex=ID_INDEX)
    database.entries.insert_one({**build_entry(2 * HOUR_S), "day": 2})
    database.command("createIndexes", "entries", indexes=[build_ttl_index(YEAR_S)], ignoreUnknownIndexOptions=True)
    assert get_adopted_version(database) == version
    database.entries.delete_many({"day": 1})

    def is_adopted() -> bool:
        database.entries.find_one()
        return get_adopted_version(database) > version

    wait_until(is_adopted, "the database adopts the version")
    assert database.entries.count_documents({}) == 1
    apply_indexes(database.client, schema, build_ttl_index(HOUR_S + 1), unique_index)
    assert database.entries.count_documents({}) == 0


def connect_as_mongorestore(cluster: Cluster, database: Database, **options: Any) -> Database:
    return cluster.connect_client(appname="mongorestore", **options)[database.name]


@pytest.mark.parametrize("drops_collection", [False, True], ids=["without_drop", "no_options_restore"])
def test_dump_keeps_its_documents_in_an_existing_collection(
    cluster: Cluster, database: Database, schema: str, drops_collection: bool
) -> None:
    command = dump_indexes_before_change(database, schema, build_ttl_index(YEAR_S), build_ttl_index(HOUR_S))
    tool_database = connect_as_mongorestore(cluster, database)
    if drops_collection:
        tool_database.entries.drop()
        tool_database.command("create", "entries")
    tool_database.entries.insert_many([{"code": 2, **build_entry(2 * HOUR_S)}, {"code": 3, **build_entry(2 * YEAR_S)}])
    database.command("compact", "entries")
    tool_database.command(command)
    assert database.entries.distinct("code", {"code": {"$gt": 1}}) == [2]


def test_dump_without_db_owner_fails_for_a_shorter_ttl_under_another_name(
    cluster: Cluster, database: Database, schema: str
) -> None:
    new_index = build_ttl_index(HOUR_S) | {"key": {"created_at": -1}, "name": "descending"}
    command = dump_indexes_before_change(database, schema, build_ttl_index(YEAR_S), new_index)
    user = create_user(database.client, "readWrite", database.name)
    tool_database = connect_as_mongorestore(cluster, database, username=user, password=PASSWORD)
    tool_database.entries.insert_one({"code": 2, **build_entry(2 * HOUR_S)})
    with expect_error(85, "TTL deletes documents"):
        tool_database.command(command)
    assert database.entries.index_information()["descending"]["expireAfterSeconds"] == HOUR_S


@pytest.mark.xfail(reason="it equals a dump that predates the schema's TTL", raises=BrokenPromiseError, strict=True)
def test_dump_without_a_ttl_keeps_its_documents_or_fails(cluster: Cluster, database: Database, schema: str) -> None:
    command = dump_indexes_before_change(database, schema, DAY_INDEX, build_ttl_index(HOUR_S))
    tool_database = connect_as_mongorestore(cluster, database)
    tool_database.entries.insert_one({"code": 2, **build_entry(2 * HOUR_S)})
    if tool_database.command(command, check=False)["ok"] and not database.entries.find_one({"code": 2}):
        raise BrokenPromiseError("the schema's TTL has deleted a document of a dump without a TTL")


def test_drop_after_an_unfinished_restore_resumes_expiry(database: Database, schema: str) -> None:
    apply_indexes(database.client, schema, build_ttl_index(HOUR_S))
    database.command("create", "entries", idIndex=ID_INDEX)
    database.entries.drop()
    database.command("create", "entries")
    database.entries.insert_one(build_entry(2 * HOUR_S))
    assert database.entries.count_documents({}) == 0


@pytest.mark.parametrize("new_index", [DAY_INDEX, DAY_INDEX | {"unique": True, "key": {"day": 1, "code": 1}}])
def test_dump_is_restored_after_the_schema_has_removed_uniqueness(
    database: Database, schema: str, new_index: Document
) -> None:
    command = dump_indexes_before_change(database, schema, DAY_INDEX | {"unique": True}, new_index)
    for _ in range(2):
        database.command(command)
        assert set(database.entries.index_information()) == {"_id_", "by_day", "by_day_restored", "code_1"}
    with expect_error(11000, "by_day_restored"):
        database.entries.insert_one({"code": 2, "day": 1})
    database.entries.drop_index("by_day_restored")
    database.entries.insert_one({"code": 2, "day": 1})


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


def test_full_definitions_refuse_no_write_without_a_new_validator(database: Database, schema: str) -> None:
    database.create_collection("padding", validator={"text": {"$ne": "x" * ((1 << 20) - 250)}})
    database.client.admin.command("applySchema", schema, collections={"x" * 250: {}})
    wait_until(lambda: describe_after_use(database).get("schemaError"), "the adoption has failed")
    assert database.padding.insert_one({}).acknowledged
