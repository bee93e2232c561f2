# mypy: disable-error-code="no-any-return"
"""Checks schema definitions across versions and restores.

The tests named `previous_*` need the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import signal
import time
from pathlib import Path
from typing import Any

import pytest
from pymongo.collection import Collection

from documents import get_time
from dumps import restore_dump, write_dump
from faults.deployment import Deployment, start_deployment
from harness import REGIONS, Client, Cluster, Document, poll_until, require_condition
from outcomes import capture_status, is_rejection

HOUR_S = 3600
YEAR_S = 365 * 86_400
EVENT_COUNT = 100
# Covers two retries of a failed adoption.
ADOPTION_TIMEOUT_S = 12
CASE_INSENSITIVE = {"locale": "en", "strength": 2}
EMAIL_INDEX = {"key": {"email": 1}, "name": "email_1"}


def apply_schema(client: Client, **collections: dict[str, Any]) -> int:
    return client.admin.command("applySchema", "app", collections=collections)["version"]


def declare_ttl(seconds: int) -> dict[str, Any]:
    return {"indexes": [{"key": {"at": 1}, "name": "at_1", "expireAfterSeconds": seconds}]}


def insert_events(events: Collection[Document], age_s: float = 2 * HOUR_S) -> None:
    events.insert_many([{"at": get_time(-age_s)} for _ in range(EVENT_COUNT)])
    require_condition(events.count_documents({}) == EVENT_COUNT, "the live database keeps the events")


def wait_for_adoption(client: Client, version: int) -> tuple[bool, str]:
    def describe_database() -> dict[str, Any]:
        client.user_a.list_collection_names()
        return client.admin.command("describeDatabase", "user_a")

    has_adopted = poll_until(lambda: describe_database().get("schemaVersion") == version, ADOPTION_TIMEOUT_S)
    return has_adopted, f"has_adopted={has_adopted}; schemaError={describe_database().get('schemaError')!r}"


def start_source(cluster: Cluster, binary: str) -> Deployment:
    return cluster.cleanup.enter_context(start_deployment(os.path.abspath(binary), cluster.base_port + 500))


def write_backup(source: Deployment, name: str) -> Path:
    path = source.directory / f"{name}.backup"
    result = source.run_cli("backup", name, "--output", path)
    require_condition(result.returncode == 0, f"the backup succeeds, but it printed {result.stderr!r}")
    return path


def restore_and_count(cluster: Cluster, path: Path, name: str) -> None:
    status = cluster.run_cli("restore", "--input", path, check=False)
    document_count = cluster.client[name].events.count_documents({}) if status == "ok" else None
    assert status != "ok" or document_count == EVENT_COUNT, f"restore: {status}; document_count={document_count}"


@pytest.mark.slow
@pytest.mark.parametrize("is_older_first", [True, False], ids=["trigger", "control"])
def test_restore_after_older_file(small_cluster: Cluster, is_older_first: bool) -> None:
    """A restore that succeeds keeps its documents, although an older file has created the schema with a shorter TTL.

    Control: the same holds without the older file.
    """
    source = start_source(small_cluster, small_cluster.binary)
    client, paths = source.create_client(), []
    for name, seconds, age_s in (("user_a", HOUR_S, 0), ("user_b", YEAR_S, 2 * HOUR_S)):
        apply_schema(client, events=declare_ttl(seconds))
        client.admin.command("createDatabase", name, region=REGIONS[0], schema="app")
        insert_events(client[name].events, age_s)
        paths.append(write_backup(source, name))
    if is_older_first:
        small_cluster.run_cli("restore", "--input", paths[0])
    restore_and_count(small_cluster, paths[1], "user_b")


@pytest.mark.slow
@pytest.mark.parametrize("is_applied_during_backup", [True, False], ids=["trigger", "control"])
def test_previous_backup_with_two_schema_copies(small_cluster: Cluster, is_applied_during_backup: bool) -> None:
    """A file of format version 2 whose schema entry is older than the database's copy restores all documents.

    Control: the same holds if the TTL was raised before the backup.
    """
    source = start_source(small_cluster, os.environ["HEARTHDB_6D89D5C"])
    client, path = source.create_client(), source.directory / "all.backup"
    apply_schema(client, events=declare_ttl(HOUR_S))
    # The backup reads these databases, which have no schema, before user_a.
    for index in range(40):
        client.admin.command("createDatabase", f"other_{index}", region=REGIONS[0])
        client[f"other_{index}"].files.insert_one({"body": os.urandom(1_000_000)})
    client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="app")

    def raise_ttl() -> None:
        apply_schema(client, events=declare_ttl(YEAR_S))
        insert_events(client.user_a.events)

    def get_written_bytes() -> int:
        return sum(file.stat().st_size for file in source.directory.glob("incomplete-backup-*"))

    if not is_applied_during_backup:
        raise_ttl()
    backup = source.start_cli("backup", "--all", "--concurrency", 1, "--output", path)
    poll_until(lambda: get_written_bytes() > 1_000_000, 10, 0.001)
    backup.send_signal(signal.SIGSTOP)
    require_condition(1_000_000 < get_written_bytes() < 30_000_000, "the backup is paused before user_a")
    if is_applied_during_backup:
        raise_ttl()
    backup.send_signal(signal.SIGCONT)
    require_condition(backup.wait(60) == 0, "the backup succeeds")
    restore_and_count(small_cluster, path, "user_a")


@pytest.mark.slow
@pytest.mark.parametrize("has_earlier_version", [True, False], ids=["trigger", "control"])
def test_previous_modified_ttl_under_second_version(small_cluster: Cluster, has_earlier_version: bool) -> None:
    """A TTL that collMod raised survives a restore into a cluster whose equal schema got that TTL in version 2.

    Control: the same holds if it got that TTL in version 1.
    """
    source = start_source(small_cluster, os.environ["HEARTHDB_6D89D5C"])
    source_client = source.create_client()
    for client in (source_client, small_cluster.client):
        if has_earlier_version:
            apply_schema(client, events={})
        apply_schema(client, events=declare_ttl(HOUR_S))
    source_client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="app")
    source_client.user_a.command("collMod", "events", index={"name": "at_1", "expireAfterSeconds": YEAR_S})
    insert_events(source_client.user_a.events)
    restore_and_count(small_cluster, write_backup(source, "user_a"), "user_a")


@pytest.mark.slow
@pytest.mark.parametrize("declaration", [{"validationLevel": "moderate"}, {}], ids=["trigger", "control"])
def test_previous_backup_with_validation_level(small_cluster: Cluster, declaration: dict[str, Any]) -> None:
    """A database whose schema declares only validationLevel is restored with its schema and its own validator.

    Control: the same holds without validationLevel.
    """
    source = start_source(small_cluster, os.environ["HEARTHDB_6D89D5C"])
    client = source.create_client()
    apply_schema(client, events={})
    client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="app")
    client.user_a.create_collection("contacts", validator={"email": {"$type": "string"}})
    apply_schema(client, events={}, contacts=declaration)
    client.user_a.contacts.insert_one({"email": "ada"})
    small_cluster.run_cli("restore", "--input", write_backup(source, "user_a"))
    schema = small_cluster.client.admin.command("describeDatabase", "user_a").get("schema")
    status = capture_status(small_cluster.client.user_a.contacts.insert_one, {"email": 1})
    assert schema == "app" and is_rejection(status), f"schema={schema}; invalid insert: {status}"


def restore_before_adoption(cluster: Cluster, events: dict[str, Any]) -> None:
    source = start_source(cluster, os.environ["HEARTHDB_6D89D5C"])
    client = source.create_client()
    apply_schema(client, contacts={}, events={})
    client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="app")
    client.user_a.contacts.insert_many([{"email": "ada"}, {"email": "ada"}])
    collections = {"contacts": {"indexes": [{**EMAIL_INDEX, "unique": True}]}, "events": events}
    apply_schema(client, **collections)
    path = write_backup(source, "user_a")
    cluster.run_cli("restore", "--input", path, check=False)
    apply_schema(cluster.client, **collections)
    cluster.run_cli("restore", "--input", path, "--drop")
    schema = cluster.client.admin.command("describeDatabase", "user_a").get("schema")
    assert schema == "app", f"schema={schema}"


@pytest.mark.slow
def test_previous_backup_before_adoption(small_cluster: Cluster) -> None:
    """A database that had not adopted a new TTL index keeps its schema, once the newest definition is applied."""
    restore_before_adoption(small_cluster, declare_ttl(YEAR_S))


@pytest.mark.slow
def test_previous_backup_before_adoption_control(small_cluster: Cluster) -> None:
    """The same holds without the TTL index."""
    restore_before_adoption(small_cluster, {})


@pytest.mark.slow
@pytest.mark.parametrize("is_idle", [True, False], ids=["trigger", "control"])
def test_created_index_after_skipped_version(small_cluster: Cluster, is_idle: bool) -> None:
    """Version 3 raises the TTL of an index from createIndexes that version 2 declared while the database was idle.

    Control: the same holds if the database was read under version 2.
    """
    apply_schema(small_cluster.client, contacts={})
    events = small_cluster.create_named_database(schema="app").events
    events.create_index("at", expireAfterSeconds=HOUR_S)
    insert_events(events, HOUR_S - 4)
    apply_schema(small_cluster.client, events=declare_ttl(HOUR_S))
    if not is_idle:
        events.find_one()
    version = apply_schema(small_cluster.client, events=declare_ttl(YEAR_S))
    time.sleep(5)
    has_adopted, adoption = wait_for_adoption(small_cluster.client, version)
    document_count = events.count_documents({})
    assert has_adopted and document_count == EVENT_COUNT, f"document_count={document_count}; {adoption}"


def restore_repeated_index(cluster: Cluster, is_repeated: bool, has_failed_adoption: bool) -> None:
    index = EMAIL_INDEX if has_failed_adoption else {**EMAIL_INDEX, "collation": CASE_INSENSITIVE}
    next_declaration, path = {"indexes": [{**index, "unique": True}]}, cluster.temporary_directory / "user_a.backup"
    apply_schema(cluster.client, contacts={"indexes": [index]})
    database = cluster.create_named_database(schema="app")
    if is_repeated:
        database.command("createIndexes", "contacts", indexes=[index])
    database.contacts.insert_one({"_id": 1, "email": "ada"})
    if has_failed_adoption:
        database.contacts.insert_one({"_id": 2, "email": "ada"})
        apply_schema(cluster.client, contacts=next_declaration)
    cluster.run_cli("backup", "user_a", "--output", path)
    version = apply_schema(cluster.client, contacts=next_declaration)
    cluster.run_cli("restore", "--input", path, "--drop")
    database.contacts.delete_one({"_id": 2})
    has_adopted, adoption = wait_for_adoption(cluster.client, version)
    status = capture_status(database.contacts.insert_one, {"email": "ada"})
    assert has_adopted and is_rejection(status), f"duplicate insert: {status}; {adoption}"


@pytest.mark.slow
@pytest.mark.parametrize("is_repeated", [True, False], ids=["trigger", "control"])
def test_restore_of_repeated_collated_index(small_cluster: Cluster, is_repeated: bool) -> None:
    """A restored database adopts a version that changes a collated index of the schema that createIndexes repeated.

    Control: the same holds without createIndexes.
    """
    restore_repeated_index(small_cluster, is_repeated, has_failed_adoption=False)


@pytest.mark.slow
@pytest.mark.parametrize("is_repeated", [True, False], ids=["trigger", "control"])
def test_restore_of_repeated_index_after_failure(small_cluster: Cluster, is_repeated: bool) -> None:
    """After its duplicate is deleted, a restored database makes unique a schema's index that createIndexes repeated.

    Control: the same holds without createIndexes.
    """
    restore_repeated_index(small_cluster, is_repeated, has_failed_adoption=True)


@pytest.mark.slow
@pytest.mark.parametrize("seconds", [YEAR_S, HOUR_S], ids=["trigger", "control"])
def test_mongorestore_after_index_change(small_cluster: Cluster, seconds: int) -> None:
    """A collection keeps its own unique index in mongorestore --drop, if its schema raised a TTL since the dump.

    Control: the same holds with an unchanged TTL.
    """
    apply_schema(small_cluster.client, events=declare_ttl(HOUR_S))
    events = small_cluster.create_named_database(schema="app").events
    events.create_index("code", unique=True)
    events.insert_one({"code": 1})
    path = write_dump(small_cluster.get_uri(), small_cluster.temporary_directory)
    apply_schema(small_cluster.client, events=declare_ttl(seconds))
    exit_code = restore_dump(small_cluster.get_uri(), path, "user_a", "--drop").returncode
    status = capture_status(events.insert_one, {"code": 1})
    assert is_rejection(status), f"mongorestore exits with {exit_code}; duplicate insert: {status}"


@pytest.mark.slow
@pytest.mark.parametrize("is_changed", [True, False], ids=["trigger", "control"])
def test_removed_validator_after_mongorestore(small_cluster: Cluster, is_changed: bool) -> None:
    """After mongorestore of a dump of version 1 under version 2, version 3 without a validator accepts any document.

    Control: the same holds if the dump is restored under version 1.
    """
    apply_schema(small_cluster.client, contacts={"validator": {"email": {"$type": "string"}}})
    contacts = small_cluster.create_named_database(schema="app").contacts
    contacts.insert_one({"email": "ada"})
    path = write_dump(small_cluster.get_uri(), small_cluster.temporary_directory)
    if is_changed:
        apply_schema(small_cluster.client, contacts={"validator": {"email": {"$exists": True}}})
    require_condition(
        restore_dump(small_cluster.get_uri(), path, "user_a", "--drop").returncode == 0, "the restore succeeds"
    )
    apply_schema(small_cluster.client, contacts={})
    status = capture_status(contacts.insert_one, {"email": 1})
    description = f"insert: {status}; options={contacts.options()}"
    assert status == "ok", description


def adopt_after_create(cluster: Cluster, **options: Any) -> None:
    declaration = {"indexes": [{**EMAIL_INDEX, "unique": True}]}
    apply_schema(cluster.client, contacts=declaration)
    database = cluster.create_named_database(schema="app")
    statuses = [capture_status(database.command, "create", "contacts", **options)]
    statuses += [capture_status(database.contacts.insert_one, {"email": email}) for email in ("ada", "Ada")]
    has_adopted, adoption = wait_for_adoption(
        cluster.client, apply_schema(cluster.client, contacts=declaration, events={})
    )
    assert has_adopted, f"create and two inserts: {statuses}; {adoption}"


@pytest.mark.slow
def test_collation_on_declared_collection(small_cluster: Cluster) -> None:
    """After create with a collation on a declared collection, the database adopts an unrelated version."""
    adopt_after_create(small_cluster, collation=CASE_INSENSITIVE)


@pytest.mark.slow
def test_collation_on_declared_collection_control(small_cluster: Cluster) -> None:
    """The same holds without the collation."""
    adopt_after_create(small_cluster)


@pytest.mark.slow
@pytest.mark.parametrize("adds_collection", [True, False], ids=["trigger", "control"])
def test_full_definitions_without_validators(small_cluster: Cluster, adds_collection: bool) -> None:
    """A database with no room for a new collection of its schema accepts inserts, if the schema has no validator.

    Control: the same holds without the new collection.
    """
    apply_schema(small_cluster.client, contacts={})
    database, status = small_cluster.create_named_database(schema="app"), None
    for index, padding_bytes in enumerate([2**exponent for exponent in range(19, 0, -1)] + [0] * 10):
        validator = {"body": {"$ne": "x" * padding_bytes}} if padding_bytes else {}
        status = capture_status(database.command, "create", f"day_{index}", validator=validator)
    require_condition(is_rejection(status), f"the limit is reached, but status={status}")
    if adds_collection:
        apply_schema(small_cluster.client, contacts={}, notifications={"indexes": [EMAIL_INDEX]})
    status = capture_status(database.contacts.insert_one, {"email": "ada"})
    description = f"insert: {getattr(status, 'message', status)}"
    assert status == "ok", description
