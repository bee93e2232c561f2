"""Schemas beside an application that declares its own indexes, as Mongoose's `autoIndex` does, and beside the tools."""

import subprocess
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from dumps import run_dump_tool, write_dump
from harness import (
    Cluster,
    Database,
    Document,
    assert_promise,
    generate_name,
    poll_until,
    require_condition,
)
from markers import with_trigger


def create_schema_database(cluster: Cluster, entries: Document) -> tuple[Database, str]:
    """Returns a new database and the name of its new schema, which declares the collection `entries`."""
    schema = generate_name("schema")
    cluster.client.admin.command("applySchema", schema, collections={"entries": entries})
    return cluster.create_database(schema=schema), schema


def apply_schema(database: Database, schema: str, entries: Document) -> Document:
    """Applies a version, makes `database` attempt its adoption, and returns the reply of `describeDatabase`."""
    version = database.client.admin.command("applySchema", schema, collections={"entries": entries})["version"]

    def has_attempted_adoption() -> bool:
        database.entries.find_one()
        description = database.client.admin.command("describeDatabase", database.name)
        return description["schemaVersion"] == version or f"version {version}" in description.get("schemaError", "")

    require_condition(poll_until(has_attempted_adoption, 45), f"the database has attempted version {version}")
    return database.client.admin.command("describeDatabase", database.name)


def insert_expired_entry(database: Database) -> bool:
    """Inserts an entry whose `deleted_at` is one day old, and returns whether it still exists after 3 s."""
    database.entries.insert_one({"_id": "old", "deleted_at": datetime.now(UTC) - timedelta(days=1)})
    time.sleep(3)
    return database.entries.count_documents({"_id": "old"}) == 1


@pytest.mark.slow
@with_trigger
def test_import_with_drop_keeps_the_exported_documents(cluster: Cluster, tmp_path: Path, is_triggered: bool) -> None:
    """`mongoimport --drop` of a collection's own export loses nothing. MongoDB 7.0 has all 10 documents afterwards.

    A refusal before the drop also passes. The control has the same validator from `collMod`.
    """
    validator = {"$jsonSchema": {"required": ["mood"]}}
    database, schema = create_schema_database(cluster, {}) if is_triggered else (cluster.create_database(), "")
    database.entries.insert_many({"_id": index, **({"mood": 3} if index % 2 else {})} for index in range(10))
    if is_triggered:
        apply_schema(database, schema, {"validator": validator})
    else:
        database.command("collMod", "entries", validator=validator)
    arguments = ["--uri", cluster.get_uri(), "--db", database.name, "--collection", "entries"]
    path = str(tmp_path / "entries.json")
    subprocess.run(["mongoexport", *arguments, "--out", path], capture_output=True, timeout=60, check=True)
    result = subprocess.run(["mongoimport", *arguments, "--drop", path], capture_output=True, timeout=60, check=False)
    document_count = database.entries.count_documents({})
    assert_promise(document_count == 10, f"mongoimport exited with {result.returncode} and left {document_count} of 10")


@pytest.mark.slow
@with_trigger
def test_removed_ttl_stops_after_its_repetition(cluster: Cluster, is_triggered: bool) -> None:
    """A repetition of a schema's TTL index does not survive a version without it, also after a failed adoption."""
    database, schema = create_schema_database(cluster, {})
    database.entries.insert_many([{"slug": "a"}, {"slug": "a" if is_triggered else "b"}])
    ttl_index = {"key": {"deleted_at": 1}, "name": "deleted_at_1", "expireAfterSeconds": 3600}
    unique_index = {"key": {"slug": 1}, "name": "slug_1", "unique": True, "sparse": True}
    description = apply_schema(database, schema, {"indexes": [ttl_index, unique_index]})
    require_condition(("schemaError" in description) == is_triggered, "only the trigger fails to adopt version 2")
    with suppress(OperationFailure):
        database.entries.create_index("deleted_at", expireAfterSeconds=3600)
    description = apply_schema(database, schema, {})
    require_condition("schemaError" not in description, "the database has adopted version 3")
    assert_promise(insert_expired_entry(database), "the TTL that version 3 has removed deleted a document")


@pytest.mark.slow
@with_trigger
def test_removed_ttl_stops_after_a_slow_adoption(cluster: Cluster, is_triggered: bool) -> None:
    """The same holds for a repetition during an adoption of over 1 s. Only the trigger has 13 MB of text to index."""
    database, schema = create_schema_database(cluster, {})
    database.entries.insert_many(
        {"body": " ".join(f"w{(index * position) % 9001}" for position in range(150))}
        for index in range(16_000 if is_triggered else 10)
    )
    entries = {"indexes": [{"key": {"deleted_at": 1}, "expireAfterSeconds": 3600}, {"key": {"body": "text"}}]}
    database.client.admin.command("applySchema", schema, collections={"entries": entries})
    with suppress(OperationFailure):
        database.entries.create_index("deleted_at", expireAfterSeconds=3600)
    require_condition("schemaError" not in apply_schema(database, schema, entries), "the database has version 2")
    require_condition("schemaError" not in apply_schema(database, schema, {}), "the database has version 3")
    assert_promise(insert_expired_entry(database), "the TTL that version 3 has removed deleted a document")


@pytest.mark.slow
@with_trigger
def test_longer_ttl_replaces_an_equivalent_index(cluster: Cluster, is_triggered: bool) -> None:
    """A schema's longer TTL on the key of an existing TTL index takes effect, or the database reports the conflict.

    MongoDB 7.0 refuses the second index with 85. The control's schema uses the name of the existing index.
    """
    database, schema = create_schema_database(cluster, {})
    database.entries.create_index("deleted_at", expireAfterSeconds=3600)
    index = {"key": {"deleted_at": 1}, "name": "trash_expiry" if is_triggered else "deleted_at_1"}
    apply_schema(database, schema, {"indexes": [{**index, "expireAfterSeconds": 3600}]})
    description = apply_schema(database, schema, {"indexes": [{**index, "expireAfterSeconds": 90 * 86_400}]})
    assert_promise(
        insert_expired_entry(database) or "schemaError" in description,
        "a document of 1 day was deleted under a schema's TTL of 90 days, without a schemaError",
    )


@pytest.mark.slow
@with_trigger
def test_dump_restores_after_a_schema_renames_an_index(cluster: Cluster, tmp_path: Path, is_triggered: bool) -> None:
    """A database's dump restores with its unique index, as every dump of MongoDB 7.0 with these indexes does."""
    index = {"key": {"created_at": -1}, "name": "created_at_-1"}
    database, schema = create_schema_database(cluster, {"indexes": [index]})
    database.entries.insert_one({"created_at": 1, "slug": "a"})
    database.entries.create_index("slug", unique=True)
    if is_triggered:
        database.entries.create_index([("created_at", -1)])
    apply_schema(database, schema, {"indexes": [{**index, "name": "by_time"}]})
    path, target = write_dump(cluster.get_uri(), tmp_path, database.name), cluster.create_database()
    namespaces = [f"--nsFrom={database.name}.*", f"--nsTo={target.name}.*"]
    result = run_dump_tool("mongorestore", cluster.get_uri(), path, *namespaces, "--stopOnError")
    index_names = list(target.entries.index_information())
    assert_promise(
        result.returncode == 0 and "slug_1" in index_names,
        f"mongorestore exited with {result.returncode} and built {index_names}: {result.stderr[-330:]}",
    )


@pytest.mark.slow
@with_trigger
def test_schema_adds_a_field_to_a_repeated_text_index(cluster: Cluster, is_triggered: bool) -> None:
    """A new version changes the text index, at the latest after `dropIndexes` of the old one, as on MongoDB 7.0."""
    database, schema = create_schema_database(cluster, {"indexes": [{"key": {"title": "text"}}]})
    database.entries.insert_one({"_id": 1, "title": "Sunday", "body": "A picnic at the lake"})
    if is_triggered:
        database.entries.create_index([("title", "text")])
    apply_schema(database, schema, {"indexes": [{"key": {"title": "text", "body": "text"}}]})
    with suppress(OperationFailure):
        database.entries.drop_index("title_text")

    def has_match() -> bool:
        with suppress(OperationFailure):
            return database.entries.count_documents({"$text": {"$search": "picnic"}}) == 1
        return False

    is_found = poll_until(has_match, 12, interval_s=0.5)
    schema_error = database.client.admin.command("describeDatabase", database.name).get("schemaError")
    assert_promise(is_found, f"the search of the new field has no match after 12 s; schemaError={schema_error!r}")
