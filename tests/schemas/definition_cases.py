"""Checks schema definitions across versions and restores.

The cases named `previous_*` need the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import signal
import time
from pathlib import Path
from typing import Any

import pytest
from pymongo import MongoClient
from pymongo.collection import Collection

from dumps import restore_dump, write_dump
from faults.deployment import Deployment, start_deployment
from faults.harness import (
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    get_time,
    is_refusal,
    require_condition,
    wait_until,
)

HOUR_S = 3600
YEAR_S = 365 * 86_400
EVENT_COUNT = 100
# Covers two retries of a failed adoption.
ADOPTION_TIMEOUT_S = 12
CASE_INSENSITIVE = {"locale": "en", "strength": 2}
EMAIL_INDEX = {"key": {"email": 1}, "name": "email_1"}


def apply_schema(client: MongoClient, **collections: dict[str, Any]) -> int:
    return client.admin.command("applySchema", "app", collections=collections)["version"]


def declare_ttl(seconds: int) -> dict[str, Any]:
    return {"indexes": [{"key": {"at": 1}, "name": "at_1", "expireAfterSeconds": seconds}]}


def insert_events(events: Collection, age_s: float = 2 * HOUR_S) -> None:
    events.insert_many([{"at": get_time(-age_s)} for _ in range(EVENT_COUNT)])
    require_condition(events.count_documents({}) == EVENT_COUNT, "the live database keeps the events")


def wait_for_adoption(client: MongoClient, version: int) -> Verdict:
    def describe_database() -> dict[str, Any]:
        client.user_a.list_collection_names()
        return client.admin.command("describeDatabase", "user_a")

    has_adopted = wait_until(lambda: describe_database().get("schemaVersion") == version, ADOPTION_TIMEOUT_S)
    return has_adopted, f"has_adopted={has_adopted}; schemaError={describe_database().get('schemaError')!r}"


def start_source(cluster: Cluster, binary: str) -> Deployment:
    return cluster.cleanup.enter_context(start_deployment(os.path.abspath(binary), cluster.options.base_port + 500))


def write_backup(source: Deployment, name: str) -> Path:
    path = source.directory / f"{name}.backup"
    result = source.run_cli("backup", name, "--output", path)
    require_condition(result.returncode == 0, f"the backup succeeds, but it printed {result.stderr!r}")
    return path


def restore_and_count(cluster: Cluster, path: Path, name: str) -> Verdict:
    status = cluster.run_cli("restore", "--input", path, check=False)
    document_count = cluster.client[name].events.count_documents({}) if status == "ok" else None
    return status != "ok" or document_count == EVENT_COUNT, f"restore: {status}; document_count={document_count}"


def restore_two_files(cluster: Cluster, is_older_first: bool) -> Verdict:
    source = start_source(cluster, cluster.options.binary)
    client, paths = source.create_client(), []
    for name, seconds, age_s in (("user_a", HOUR_S, 0), ("user_b", YEAR_S, 2 * HOUR_S)):
        apply_schema(client, events=declare_ttl(seconds))
        client.admin.command("createDatabase", name, region=REGIONS[0], schema="app")
        insert_events(client[name].events, age_s)
        paths.append(write_backup(source, name))
    if is_older_first:
        cluster.run_cli("restore", "--input", paths[0])
    return restore_and_count(cluster, paths[1], "user_b")


@pytest.mark.slow
@define_case()
def check_restore_after_older_file(cluster: Cluster) -> Verdict:
    """A restore that succeeds keeps its documents, although an older file has created the schema with a shorter TTL."""
    return restore_two_files(cluster, is_older_first=True)


@pytest.mark.slow
@define_case()
def check_restore_after_older_file_control(cluster: Cluster) -> Verdict:
    """The same holds without the older file."""
    return restore_two_files(cluster, is_older_first=False)


def restore_previous_backup(cluster: Cluster, is_applied_during_backup: bool) -> Verdict:
    source = start_source(cluster, os.environ["HEARTHDB_6D89D5C"])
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
    wait_until(lambda: get_written_bytes() > 1_000_000, 10, 0.001)
    backup.send_signal(signal.SIGSTOP)
    require_condition(1_000_000 < get_written_bytes() < 30_000_000, "the backup is paused before user_a")
    if is_applied_during_backup:
        raise_ttl()
    backup.send_signal(signal.SIGCONT)
    require_condition(backup.wait(60) == 0, "the backup succeeds")
    return restore_and_count(cluster, path, "user_a")


@pytest.mark.slow
@define_case()
def check_previous_backup_with_two_schema_copies(cluster: Cluster) -> Verdict:
    """A file of format version 2 whose schema entry is older than the database's copy restores all documents."""
    return restore_previous_backup(cluster, is_applied_during_backup=True)


@pytest.mark.slow
@define_case()
def check_previous_backup_with_two_schema_copies_control(cluster: Cluster) -> Verdict:
    """The same holds if the TTL was raised before the backup."""
    return restore_previous_backup(cluster, is_applied_during_backup=False)


def restore_modified_ttl(cluster: Cluster, has_earlier_version: bool) -> Verdict:
    source = start_source(cluster, os.environ["HEARTHDB_6D89D5C"])
    source_client = source.create_client()
    for client in (source_client, cluster.client):
        if has_earlier_version:
            apply_schema(client, events={})
        apply_schema(client, events=declare_ttl(HOUR_S))
    source_client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="app")
    source_client.user_a.command("collMod", "events", index={"name": "at_1", "expireAfterSeconds": YEAR_S})
    insert_events(source_client.user_a.events)
    return restore_and_count(cluster, write_backup(source, "user_a"), "user_a")


@pytest.mark.slow
@define_case()
def check_previous_modified_ttl_under_second_version(cluster: Cluster) -> Verdict:
    """A TTL that collMod raised survives a restore into a cluster whose equal schema got that TTL in version 2."""
    return restore_modified_ttl(cluster, has_earlier_version=True)


@pytest.mark.slow
@define_case()
def check_previous_modified_ttl_under_second_version_control(cluster: Cluster) -> Verdict:
    """The same holds if it got that TTL in version 1."""
    return restore_modified_ttl(cluster, has_earlier_version=False)


def restore_own_validator(cluster: Cluster, declaration: dict[str, Any]) -> Verdict:
    source = start_source(cluster, os.environ["HEARTHDB_6D89D5C"])
    client = source.create_client()
    apply_schema(client, events={})
    client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="app")
    client.user_a.create_collection("contacts", validator={"email": {"$type": "string"}})
    apply_schema(client, events={}, contacts=declaration)
    client.user_a.contacts.insert_one({"email": "ada"})
    cluster.run_cli("restore", "--input", write_backup(source, "user_a"))
    schema = cluster.client.admin.command("describeDatabase", "user_a").get("schema")
    status = capture_status(cluster.client.user_a.contacts.insert_one, {"email": 1})
    return schema == "app" and is_refusal(status), f"schema={schema}; invalid insert: {status}"


@pytest.mark.slow
@define_case()
def check_previous_backup_with_validation_level(cluster: Cluster) -> Verdict:
    """A database whose schema declares only validationLevel is restored with its schema and its own validator."""
    return restore_own_validator(cluster, {"validationLevel": "moderate"})


@pytest.mark.slow
@define_case()
def check_previous_backup_with_validation_level_control(cluster: Cluster) -> Verdict:
    """The same holds without validationLevel."""
    return restore_own_validator(cluster, {})


def restore_before_adoption(cluster: Cluster, events: dict[str, Any]) -> Verdict:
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
    return schema == "app", f"schema={schema}"


@pytest.mark.slow
@define_case()
def check_previous_backup_before_adoption(cluster: Cluster) -> Verdict:
    """A database that had not adopted a new TTL index keeps its schema, once the newest definition is applied."""
    return restore_before_adoption(cluster, declare_ttl(YEAR_S))


@pytest.mark.slow
@define_case()
def check_previous_backup_before_adoption_control(cluster: Cluster) -> Verdict:
    """The same holds without the TTL index."""
    return restore_before_adoption(cluster, {})


def raise_ttl_of_created_index(cluster: Cluster, is_idle: bool) -> Verdict:
    apply_schema(cluster.client, contacts={})
    events = cluster.create_database(schema="app").events
    events.create_index("at", expireAfterSeconds=HOUR_S)
    insert_events(events, HOUR_S - 4)
    apply_schema(cluster.client, events=declare_ttl(HOUR_S))
    if not is_idle:
        events.find_one()
    version = apply_schema(cluster.client, events=declare_ttl(YEAR_S))
    time.sleep(5)
    has_adopted, adoption = wait_for_adoption(cluster.client, version)
    document_count = events.count_documents({})
    return has_adopted and document_count == EVENT_COUNT, f"document_count={document_count}; {adoption}"


@pytest.mark.slow
@define_case()
def check_created_index_after_skipped_version(cluster: Cluster) -> Verdict:
    """Version 3 raises the TTL of an index from createIndexes that version 2 declared while the database was idle."""
    return raise_ttl_of_created_index(cluster, is_idle=True)


@pytest.mark.slow
@define_case()
def check_created_index_after_skipped_version_control(cluster: Cluster) -> Verdict:
    """The same holds if the database was read under version 2."""
    return raise_ttl_of_created_index(cluster, is_idle=False)


def restore_repeated_index(cluster: Cluster, is_repeated: bool, has_failed_adoption: bool) -> Verdict:
    index = EMAIL_INDEX if has_failed_adoption else {**EMAIL_INDEX, "collation": CASE_INSENSITIVE}
    next_declaration, path = {"indexes": [{**index, "unique": True}]}, cluster.temporary_directory / "user_a.backup"
    apply_schema(cluster.client, contacts={"indexes": [index]})
    database = cluster.create_database(schema="app")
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
    return has_adopted and is_refusal(status), f"duplicate insert: {status}; {adoption}"


@pytest.mark.slow
@define_case()
def check_restore_of_repeated_collated_index(cluster: Cluster) -> Verdict:
    """A restored database adopts a version that changes a collated index of the schema that createIndexes repeated."""
    return restore_repeated_index(cluster, is_repeated=True, has_failed_adoption=False)


@pytest.mark.slow
@define_case()
def check_restore_of_repeated_collated_index_control(cluster: Cluster) -> Verdict:
    """The same holds without createIndexes."""
    return restore_repeated_index(cluster, is_repeated=False, has_failed_adoption=False)


@pytest.mark.slow
@define_case()
def check_restore_of_repeated_index_after_failure(cluster: Cluster) -> Verdict:
    """After its duplicate is deleted, a restored database makes unique a schema's index that createIndexes repeated."""
    return restore_repeated_index(cluster, is_repeated=True, has_failed_adoption=True)


@pytest.mark.slow
@define_case()
def check_restore_of_repeated_index_after_failure_control(cluster: Cluster) -> Verdict:
    """The same holds without createIndexes."""
    return restore_repeated_index(cluster, is_repeated=False, has_failed_adoption=True)


def run_mongorestore_under_ttl(cluster: Cluster, seconds: int) -> Verdict:
    apply_schema(cluster.client, events=declare_ttl(HOUR_S))
    events = cluster.create_database(schema="app").events
    events.create_index("code", unique=True)
    events.insert_one({"code": 1})
    path = write_dump(cluster.get_uri(), cluster.temporary_directory)
    apply_schema(cluster.client, events=declare_ttl(seconds))
    exit_code = restore_dump(cluster.get_uri(), path, "user_a", "--drop").returncode
    status = capture_status(events.insert_one, {"code": 1})
    return is_refusal(status), f"mongorestore exits with {exit_code}; duplicate insert: {status}"


@pytest.mark.slow
@define_case()
def check_mongorestore_after_index_change(cluster: Cluster) -> Verdict:
    """A collection keeps its own unique index in mongorestore --drop, if its schema raised a TTL since the dump."""
    return run_mongorestore_under_ttl(cluster, YEAR_S)


@pytest.mark.slow
@define_case()
def check_mongorestore_after_index_change_control(cluster: Cluster) -> Verdict:
    """The same holds with an unchanged TTL."""
    return run_mongorestore_under_ttl(cluster, HOUR_S)


def remove_validator_after_mongorestore(cluster: Cluster, is_changed: bool) -> Verdict:
    apply_schema(cluster.client, contacts={"validator": {"email": {"$type": "string"}}})
    contacts = cluster.create_database(schema="app").contacts
    contacts.insert_one({"email": "ada"})
    path = write_dump(cluster.get_uri(), cluster.temporary_directory)
    if is_changed:
        apply_schema(cluster.client, contacts={"validator": {"email": {"$exists": True}}})
    require_condition(restore_dump(cluster.get_uri(), path, "user_a", "--drop").returncode == 0, "the restore succeeds")
    apply_schema(cluster.client, contacts={})
    status = capture_status(contacts.insert_one, {"email": 1})
    return status == "ok", f"insert: {status}; options={contacts.options()}"


@pytest.mark.slow
@define_case()
def check_removed_validator_after_mongorestore(cluster: Cluster) -> Verdict:
    """After mongorestore of a dump of version 1 under version 2, version 3 without a validator accepts any document."""
    return remove_validator_after_mongorestore(cluster, is_changed=True)


@pytest.mark.slow
@define_case()
def check_removed_validator_after_mongorestore_control(cluster: Cluster) -> Verdict:
    """The same holds if the dump is restored under version 1."""
    return remove_validator_after_mongorestore(cluster, is_changed=False)


def adopt_after_create(cluster: Cluster, **options: Any) -> Verdict:
    declaration = {"indexes": [{**EMAIL_INDEX, "unique": True}]}
    apply_schema(cluster.client, contacts=declaration)
    database = cluster.create_database(schema="app")
    statuses = [capture_status(database.command, "create", "contacts", **options)]
    statuses += [capture_status(database.contacts.insert_one, {"email": email}) for email in ("ada", "Ada")]
    has_adopted, adoption = wait_for_adoption(
        cluster.client, apply_schema(cluster.client, contacts=declaration, events={})
    )
    return has_adopted, f"create and two inserts: {statuses}; {adoption}"


@pytest.mark.slow
@define_case()
def check_collation_on_declared_collection(cluster: Cluster) -> Verdict:
    """After create with a collation on a declared collection, the database adopts an unrelated version."""
    return adopt_after_create(cluster, collation=CASE_INSENSITIVE)


@pytest.mark.slow
@define_case()
def check_collation_on_declared_collection_control(cluster: Cluster) -> Verdict:
    """The same holds without the collation."""
    return adopt_after_create(cluster)


def write_with_full_definitions(cluster: Cluster, adds_collection: bool) -> Verdict:
    apply_schema(cluster.client, contacts={})
    database, status = cluster.create_database(schema="app"), None
    for index, padding_bytes in enumerate([2**exponent for exponent in range(19, 0, -1)] + [0] * 10):
        validator = {"body": {"$ne": "x" * padding_bytes}} if padding_bytes else {}
        status = capture_status(database.command, "create", f"day_{index}", validator=validator)
    require_condition(is_refusal(status), f"the limit is reached, but status={status}")
    if adds_collection:
        apply_schema(cluster.client, contacts={}, notifications={"indexes": [EMAIL_INDEX]})
    status = capture_status(database.contacts.insert_one, {"email": "ada"})
    return status == "ok", f"insert: {getattr(status, 'message', status)}"


@pytest.mark.slow
@define_case()
def check_full_definitions_without_validators(cluster: Cluster) -> Verdict:
    """A database with no room for a new collection of its schema accepts inserts, if the schema has no validator."""
    return write_with_full_definitions(cluster, adds_collection=True)


@pytest.mark.slow
@define_case()
def check_full_definitions_without_validators_control(cluster: Cluster) -> Verdict:
    """The same holds without the new collection."""
    return write_with_full_definitions(cluster, adds_collection=False)
