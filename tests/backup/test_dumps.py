"""`mongorestore` never writes under a schema, and the commands that its error names restore every document."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from control import expect_error
from dumps import restore_dump, run_dump_tool, write_dump
from harness import Cluster, Database, Document, generate_name, run_cluster, run_hearthdb, wait_until
from scenarios.backups import read_contents
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index

DOCUMENT_COUNT = 100
DAY_INDEX: Document = {"key": {"day": 1}, "name": "by_day"}
CODE_INDEX: Document = {"key": {"code": 1}, "name": "by_code", "unique": True}
CASE_INSENSITIVE = {"locale": "en", "strength": 2}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def dump_before_change(
    cluster: Cluster, directory: Path, old_declaration: Document, new_declaration: Document
) -> tuple[Database, str, Path]:
    """Returns a database, its schema and its dump. Since the dump it has lost its entries and got a new version."""
    admin, schema = cluster.connect_client().admin, generate_name("schema")
    admin.command("applySchema", schema, collections={"entries": old_declaration})
    database = cluster.create_database(schema=schema)
    database.entries.create_index("serial", unique=True)
    database.entries.insert_many(
        {"serial": index, "day": index % 10, "code": f"{'aA'[index % 2]}{index // 2}", **build_entry(2 * HOUR_S)}
        for index in range(DOCUMENT_COUNT)
    )
    database.undeclared.insert_one({})
    path = write_dump(cluster.get_uri(), directory, database.name)
    database.entries.delete_many({})
    database.undeclared.insert_one({})
    admin.command("applySchema", schema, collections={"entries": new_declaration})
    database.entries.find_one()
    return database, schema, path


def count_entries(database: Database) -> int:
    database.command("compact", "entries")
    return database.entries.count_documents({})


@pytest.mark.parametrize(
    "options", [[], ["--drop"], ["--drop", "--noIndexRestore"], ["--drop", "--preserveUUID"], ["--noOptionsRestore"]]
)
def test_mongorestore_changes_nothing_under_a_schema(cluster: Cluster, tmp_path: Path, options: list[str]) -> None:
    database, schema, path = dump_before_change(cluster, tmp_path, {}, {"indexes": [build_ttl_index(HOUR_S)]})
    expected_contents = read_contents(database)
    result = run_dump_tool("mongorestore", cluster.get_uri() + "&appName=other", path, *options)
    assert (result.returncode, read_contents(database)) == (1, expected_contents)
    assert f"--as {database.name} --drop --schema {schema}" in result.stderr


@pytest.mark.parametrize(
    ("old_declaration", "new_declaration", "can_adopt"),
    [
        ({}, {"indexes": [DAY_INDEX | {"unique": True}]}, False),
        ({"indexes": [CODE_INDEX]}, {"indexes": [CODE_INDEX | {"collation": CASE_INSENSITIVE}]}, False),
        ({"validator": {"day": {"$gte": 0}}}, {"validator": {"day": 0}}, True),
        ({"indexes": [build_ttl_index(YEAR_S)]}, {"indexes": [build_ttl_index(HOUR_S)]}, True),
        (
            {"indexes": [build_ttl_index(YEAR_S)]},
            {"indexes": [build_ttl_index(HOUR_S) | {"key": {"created_at": -1}, "name": "descending"}]},
            True,
        ),
    ],
    ids=["unique_index", "collation", "validator", "shorter_ttl", "shorter_ttl_under_another_name"],
)
def test_dump_keeps_the_documents_that_a_later_version_excludes(
    cluster: Cluster, tmp_path: Path, old_declaration: Document, new_declaration: Document, can_adopt: bool
) -> None:
    database, schema, path = dump_before_change(cluster, tmp_path, old_declaration, new_declaration)
    result = restore_dump(cluster.get_uri(), path, database.name, "--drop")
    assert (result.returncode, count_entries(database)) == (0, DOCUMENT_COUNT), result.stderr
    description = database.client.admin.command("describeDatabase", database.name)
    assert (description["schema"], not description.get("schemaError")) == (schema, can_adopt)
    assert ("until it can adopt its schema" not in result.stderr) == can_adopt
    assert database.undeclared.count_documents({}) == 1
    with expect_error(11000, "serial_1"):
        database.entries.insert_one({"serial": 0, "day": 0})


@pytest.mark.parametrize(
    "old_indexes",
    [
        [],
        [{"key": {"created_at": 1}, "name": "retention"}],
        [build_ttl_index(HOUR_S) | {"key": {"updated_at": 1}}],
        [build_ttl_index(HOUR_S) | {"partialFilterExpression": {"day": 10}}],
    ],
)
def test_ttl_that_the_dump_lacks_needs_the_consent_of_the_operator(
    cluster: Cluster, tmp_path: Path, old_indexes: list[Document]
) -> None:
    new_declaration = {"indexes": [build_ttl_index(HOUR_S)]}
    database, _, path = dump_before_change(cluster, tmp_path, {"indexes": old_indexes}, new_declaration)
    expected_contents = read_contents(database)
    result = restore_dump(cluster.get_uri(), path, database.name, "--drop")
    assert (result.returncode, read_contents(database)) == (1, expected_contents)
    assert "--accept-ttl" in result.stderr
    result = restore_dump(cluster.get_uri(), path, database.name, "--drop", restore_options=("--accept-ttl",))
    assert (result.returncode, count_entries(database), database.undeclared.count_documents({})) == (0, 0, 1)


@pytest.mark.parametrize(
    ("old_index", "new_index"),
    [
        (build_ttl_index(YEAR_S), build_ttl_index(YEAR_S)),
        (build_ttl_index(YEAR_S), build_ttl_index(YEAR_S) | {"name": "renamed"}),
        (DAY_INDEX, DAY_INDEX | {"key": {"day": 1, "hour": 1}}),
        (CODE_INDEX, CODE_INDEX | {"name": "renamed"}),
        (CODE_INDEX, {"key": {"code": 1}, "name": "by_code"}),
    ],
)
def test_schema_takes_over_the_dumped_definitions_that_it_declares(
    cluster: Cluster, tmp_path: Path, old_index: Document, new_index: Document
) -> None:
    old_declaration = {"indexes": [old_index], "validator": {"day": {"$gte": 0}}}
    new_declaration = {"indexes": [new_index], "validator": {"day": {"$lt": 10}}}
    database, schema, path = dump_before_change(cluster, tmp_path, old_declaration, new_declaration)
    expected_definitions = database.entries.options(), database.entries.index_information()
    assert restore_dump(cluster.get_uri(), path, database.name, "--drop").returncode == 0
    assert (database.entries.options(), database.entries.index_information()) == expected_definitions
    apply_indexes(database.client, schema)
    assert (database.entries.options(), set(database.entries.index_information())) == ({}, {"_id_", "serial_1"})
    assert count_entries(database) == DOCUMENT_COUNT


@pytest.mark.parametrize(
    "new_index", [build_ttl_index(YEAR_S) | {"name": "renamed"}, {"key": {"created_at": 1}, "name": "retention"}]
)
def test_shorter_ttl_of_a_dump_loses_no_document_that_the_schema_keeps(
    cluster: Cluster, tmp_path: Path, new_index: Document
) -> None:
    admin, schema, uri = cluster.connect_client().admin, generate_name("schema"), cluster.get_uri()
    apply_indexes(admin.client, schema, build_ttl_index(3))
    database = cluster.create_database(schema=schema)
    database.entries.insert_one(build_entry(0))
    path = write_dump(uri, tmp_path, database.name)
    wait_until(lambda: not count_entries(database), "the dumped document expires")
    apply_indexes(admin.client, schema, new_index)
    database.entries.insert_many([build_entry(0), build_entry(0)])
    result = restore_dump(uri, path, database.name, "--drop")
    assert (result.returncode, count_entries(database), "--noIndexRestore" in result.stderr) == (1, 2, True)
    result = restore_dump(uri, path, database.name, "--drop", "--noIndexRestore", restore_options=("--accept-ttl",))
    assert (result.returncode, count_entries(database)) == (0, 1)
    assert set(database.entries.index_information()) == {"_id_", new_index["name"]}


def test_dump_keeps_the_documents_that_predate_its_validator(cluster: Cluster, tmp_path: Path) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema)
    database = cluster.create_database(schema=schema)
    database.entries.insert_many([{"day": 1}, {}])
    apply_indexes(client, schema, validator={"day": {"$exists": True}})
    assert database.entries.options()
    result = restore_dump(cluster.get_uri(), write_dump(cluster.get_uri(), tmp_path, database.name), database.name)
    assert (result.returncode, count_entries(database)) == (0, 2)


def test_backup_without_a_schema_removes_no_schema_without_an_option(cluster: Cluster, tmp_path: Path) -> None:
    client, schema, path = cluster.connect_client(), generate_name("schema"), tmp_path / "backup"
    apply_indexes(client, schema, CODE_INDEX)
    source, target = cluster.create_database(), cluster.create_database(schema=schema)
    run_hearthdb("backup", source.name, "-o", path, "--dir", cluster.directory)
    arguments = ["restore", "-i", path, "--as", target.name, "--drop", "--dir", cluster.directory]
    result = run_hearthdb(*arguments, check=False)
    assert (result.returncode, f"--schema {schema}" in result.stderr) == (1, True)
    assert client.admin.command("describeDatabase", target.name)["schema"] == schema
    run_hearthdb(*arguments, "--without-schemas")
    assert client.admin.command("describeDatabase", target.name).get("schema") is None


def test_restore_follows_a_unique_index_that_has_lost_its_collation(cluster: Cluster, tmp_path: Path) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema, CODE_INDEX | {"collation": CASE_INSENSITIVE})
    database = cluster.create_database(schema=schema)
    database.entries.insert_one({"code": "a"})
    run_hearthdb("backup", database.name, "-o", tmp_path / "backup", "--dir", cluster.directory)
    apply_indexes(client, schema)
    apply_indexes(client, schema, CODE_INDEX)
    run_hearthdb("restore", "-i", tmp_path / "backup", "--drop", "--dir", cluster.directory)
    assert database.entries.insert_one({"code": "A"}).acknowledged


def test_one_collection_is_restored_beside_the_others(cluster: Cluster, tmp_path: Path) -> None:
    declaration = {"indexes": [CODE_INDEX, build_ttl_index(YEAR_S)]}
    database, schema, path = dump_before_change(cluster, tmp_path, declaration, declaration)
    uri, name, temporary_name = cluster.get_uri(), database.name, generate_name()
    run_hearthdb("backup", name, "-o", tmp_path / "live", "--uri", uri)
    run_hearthdb("restore", "-i", tmp_path / "live", "--as", temporary_name, "--without-schemas", "--uri", uri)
    assert restore_dump(uri, path, temporary_name, "--drop", f"--nsInclude={name}.entries").returncode == 0
    run_hearthdb("backup", temporary_name, "-o", tmp_path / "merged", "--uri", uri)
    run_hearthdb("restore", "-i", tmp_path / "merged", "--as", name, "--drop", "--schema", schema, "--uri", uri)
    assert (count_entries(database), database.undeclared.count_documents({})) == (DOCUMENT_COUNT, 2)
    apply_indexes(database.client, schema)
    assert set(database.entries.index_information()) == {"_id_", "serial_1"}


def test_restore_replaces_one_schema_with_another(cluster: Cluster, tmp_path: Path) -> None:
    declaration, uri = {"indexes": [CODE_INDEX, build_ttl_index(YEAR_S)]}, cluster.get_uri()
    database, _, _ = dump_before_change(cluster, tmp_path, declaration, declaration)
    database.entries.insert_one(build_entry(2 * HOUR_S))
    schema = generate_name("schema")
    apply_indexes(database.client, schema, DAY_INDEX, build_ttl_index(HOUR_S))
    run_hearthdb("backup", database.name, "-o", tmp_path / "backup", "--uri", uri)
    run_hearthdb("restore", "-i", tmp_path / "backup", "--drop", "--schema", schema, "--uri", uri)
    assert database.client.admin.command("describeDatabase", database.name)["schema"] == schema
    assert set(database.entries.index_information()) == {"_id_", "serial_1", "by_code", "by_day", "retention"}
    assert count_entries(database) == 1


def test_restore_rejects_a_schema_that_does_not_exist(cluster: Cluster, tmp_path: Path) -> None:
    database, path = cluster.create_database(), tmp_path / "backup"
    run_hearthdb("backup", database.name, "--output", path, "--dir", cluster.directory)
    result = run_hearthdb("restore", "-i", path, "--drop", "--schema", "typo", "--dir", cluster.directory, check=False)
    assert (result.returncode, 'there is no schema "typo"' in result.stderr) == (1, True)


def test_mongorestore_writes_to_a_name_that_has_lost_its_schema() -> None:
    with run_cluster(["us-east", "eu-west"]) as cluster:
        client, name = cluster.connect_client(), generate_name()
        tool_database = cluster.connect_client("eu-west", appname="mongorestore")[name]
        apply_indexes(client, "journal")
        client.admin.command("createDatabase", name, region="us-east", schema="journal")
        assert tool_database.entries.find_one() is None
        with expect_error(20, "mongorestore cannot write"):
            tool_database.entries.insert_one({})
        client.drop_database(name)
        client.admin.command("createDatabase", name, region="us-east")
        assert tool_database.entries.insert_one({}).acknowledged


def test_owner_lengthens_no_ttl_of_the_schema_with_the_commands_of_mongorestore(cluster: Cluster) -> None:
    schema = generate_name("schema")
    apply_indexes(cluster.connect_client(), schema, build_ttl_index(1))
    database = cluster.create_database(schema=schema)
    database.command("create", "entries", idIndex={"key": {"_id": 1}, "name": "_id_"})
    database.entries.insert_one(build_entry(HOUR_S))
    assert count_entries(database) == 0
    with expect_error(85):
        database.command("createIndexes", "entries", indexes=[build_ttl_index(10**9)], ignoreUnknownIndexOptions=True)
    assert database.entries.index_information()["retention"]["expireAfterSeconds"] == 1
