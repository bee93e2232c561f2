"""A restore keeps documents and options, whatever schema the target has."""

import shutil
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from archives import mark_time, wait_for_archive
from harness import (
    Database,
    Document,
    assert_promise,
    require_condition,
    run_cluster,
    run_hearthdb,
    wait_until,
)
from markers import with_trigger
from scenarios.archived_regions import HOME, SMALL_CLUSTER, UPLOAD_DELAY_S, ArchiveDirectory, run_region_restore


def build_entries_schema(ttl_seconds: int | None) -> Document:
    ttl_option = {} if ttl_seconds is None else {"expireAfterSeconds": ttl_seconds}
    return {"entries": {"indexes": [{"key": {"at": 1}, "name": "by_time", **ttl_option}]}}


def insert_old_entries(database: Database) -> None:
    database.entries.insert_many({"_id": index, "at": datetime.now(UTC) - timedelta(days=60)} for index in range(100))


@with_trigger
def test_region_restore_keeps_documents_under_an_older_schema_of_the_target(tmp_path: Path, is_triggered: bool) -> None:
    """The target cluster has version 1 of the schema, with a TTL that version 2 has removed."""
    archive, first_version = ArchiveDirectory(tmp_path), build_entries_schema(30 * 86400)
    with run_cluster([HOME], SMALL_CLUSTER) as source:
        archive.configure_region(source)
        source.client.admin.command("applySchema", "journal", collections=first_version)
        database = source.create_named_database(schema="journal")
        source.client.admin.command("applySchema", "journal", collections=build_entries_schema(None))
        insert_old_entries(database)
        wait_for_archive(database, mark_time() + timedelta(seconds=UPLOAD_DELAY_S))
        require_condition(database.entries.count_documents({}) == 100, "the source keeps the documents")
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        if is_triggered:
            target.client.admin.command("applySchema", "journal", collections=first_version)
        exit_status, output = run_region_restore(target, archive.url, key_path)
        require_condition(is_triggered or exit_status == 0, f"the restore succeeds: {output}")
        if exit_status == 0:
            target.client.user_a.entries.find_one()
            time.sleep(2)
            document_count = target.client.user_a.entries.count_documents({})
            assert_promise(document_count == 100, f"{document_count} of 100 documents after exit status 0: {output}")


@pytest.mark.slow
@with_trigger
def test_region_restore_keeps_documents_under_a_lagging_archived_schema(tmp_path: Path, is_triggered: bool) -> None:
    """With 20,000 users the archive copies the schemas every 20 s, so its commits can follow a later version."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], SMALL_CLUSTER) as source:
        admin = source.client.admin
        source.create_user("template", "readWrite", "user_*")
        credentials = admin.command("usersInfo", "template", showCredentials=True)["users"][0]["credentials"]
        for first_index in range(0, 20_000, 5000):
            names = (f"login_{index}" for index in range(first_index, first_index + 5000))
            users = [{"user": name, "credentials": credentials, "roles": []} for name in names]
            require_condition(not admin.command("createUsers", users).get("errors"), "the users are created")
        admin.command("applySchema", "journal", collections=build_entries_schema(30 * 86400))
        database = source.create_named_database(schema="journal")
        archive.configure_region(source)
        wait_until(lambda: list(archive.objects.glob("*/logs/*/catalog")), "the archive has the schemas")
        admin.command("applySchema", "journal", collections=build_entries_schema(None))
        insert_old_entries(database)
        wait_for_archive(database, mark_time() + timedelta(seconds=UPLOAD_DELAY_S if is_triggered else 45))
        require_condition(database.entries.count_documents({}) == 100, "the source keeps the documents")
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
        source.kill_running_nodes()
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archive.url, key_path)
        require_condition(is_triggered or exit_status == 0, f"the restore succeeds: {output}")
        if exit_status == 0:
            target.client.user_a.entries.find_one()
            time.sleep(2)
            document_count = target.client.user_a.entries.count_documents({})
            assert_promise(document_count == 100, f"{document_count} of 100 documents after exit status 0: {output}")


@with_trigger
def test_restore_keeps_documents_whose_own_ttl_the_schema_has_lengthened(tmp_path: Path, is_triggered: bool) -> None:
    """The TTL index comes from `createIndexes`. In the control, it comes from version 1 of the schema."""
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        admin = cluster.client.admin
        ArchiveDirectory(tmp_path).configure_region(cluster)
        admin.command("applySchema", "journal", collections={"habits": {}} if is_triggered else build_entries_schema(5))
        database = cluster.create_named_database(schema="journal")
        if is_triggered:
            database.entries.create_index("at", name="by_time", expireAfterSeconds=5)
        database.entries.insert_many({"_id": index, "at": datetime.now(UTC)} for index in range(100))
        at_time = mark_time()
        admin.command("applySchema", "journal", collections=build_entries_schema(86400))
        time.sleep(7)
        require_condition(database.entries.count_documents({}) == 100, "the live database keeps the documents")
        admin.command("restoreDatabase", database.name, atTime=at_time, replace=True)
        time.sleep(5)
        document_count = database.entries.count_documents({})
        ttl_seconds = database.entries.index_information()["by_time"]["expireAfterSeconds"]
        assert_promise(document_count == 100, f"{document_count} of 100 documents, with a TTL of {ttl_seconds} s")


@pytest.mark.slow
@pytest.mark.parametrize("has_outage", [False, True], ids=["no_fault", "outage"])
@with_trigger
def test_undrop_keeps_the_schema(tmp_path: Path, is_triggered: bool, has_outage: bool) -> None:
    """The database is dropped before its key is uploaded."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        admin = cluster.client.admin
        archive.configure_region(cluster)
        admin.command("applySchema", "journal", collections=build_entries_schema(3))
        with archive.run_outage(cluster, has_outage and is_triggered):
            database = cluster.create_named_database(schema="journal")
            database.entries.insert_one({"_id": "permanent"})
            time.sleep(2 * UPLOAD_DELAY_S if has_outage or not is_triggered else 0)
            cluster.client.drop_database(database)
        schema = admin.command("undropDatabase", database.name).get("schema")
        database.entries.insert_one({"_id": "expiring", "at": datetime.now(UTC)})
        time.sleep(6)
        outcome = (schema, database.entries.distinct("_id"))
        assert_promise(outcome == ("journal", ["permanent"]), f"the schema and the documents are {outcome}")


@pytest.mark.parametrize(
    ("key", "document"),
    [({"place": "2dsphere"}, {"place": "home"}), ({"text": "text"}, {"text": "note", "language": "ja"})],
    ids=["geo", "text"],
)
@with_trigger
def test_restore_a_file_of_a_database_that_cannot_adopt_an_index(
    tmp_path: Path, is_triggered: bool, key: Document, document: Document
) -> None:
    """The documents violate a geospatial or text index of the schema. In the control, they violate a unique one."""
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        admin, backup_path = cluster.client.admin, tmp_path / "user_a.backup"
        admin.command("applySchema", "journal", collections={"entries": {}})
        database = cluster.create_named_database(schema="journal")
        database.entries.insert_many([dict(document), dict(document)])
        index = {"key": key} if is_triggered else {"key": dict.fromkeys(key, 1), "unique": True}
        admin.command("applySchema", "journal", collections={"entries": {"indexes": [index]}})
        database.entries.find_one()
        wait_until(lambda: "schemaError" in admin.command("describeDatabase", database.name), "the adoption has failed")
        cluster.run_cli("backup", database.name, "--output", backup_path)
        result = run_hearthdb("restore", "--input", backup_path, "--drop", "--dir", cluster.directory, check=False)
        assert_promise(result.returncode == 0, f"the restore has failed: {result.stderr}")
        assert database.entries.count_documents({}) == 2


@with_trigger
def test_restored_database_records_its_change_history(tmp_path: Path, is_triggered: bool) -> None:
    """The schema has `changeStreamRetentionSeconds`. The control restores from a file instead of the archive."""
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        admin, backup_path = cluster.client.admin, tmp_path / "user_a.backup"
        ArchiveDirectory(tmp_path).configure_region(cluster)
        admin.command("applySchema", "synced", collections={"entries": {"changeStreamRetentionSeconds": 604_800}})
        database = cluster.create_named_database(schema="synced")
        database.entries.insert_one({"_id": "before_restore"})
        if is_triggered:
            admin.command("restoreDatabase", database.name, atTime=mark_time(), replace=True)
        else:
            cluster.run_cli("backup", database.name, "--output", backup_path)
            cluster.run_cli("restore", "--input", backup_path, "--drop")
        database.entries.find_one()
        time.sleep(2)
        start_time = database.command("find", "entries")["operationTime"]
        database.entries.insert_one({"_id": "after_restore"})
        try:
            with database.watch(start_at_operation_time=start_time) as stream:
                outcome = next(stream)["documentKey"]
        except OperationFailure as error:
            outcome = (error.code, (error.details or {})["errmsg"])
        assert_promise(outcome == {"_id": "after_restore"}, f"the stream gave {outcome}")


@with_trigger
def test_restore_with_a_schema_keeps_the_change_stream_options(tmp_path: Path, is_triggered: bool) -> None:
    """The schema of `--schema` declares a validator for the collection. In the control, it declares an index."""
    options: Document = {"changeStreamRetentionSeconds": 604_800, "changeStreamPreAndPostImages": {"enabled": True}}
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        backup_path, database = tmp_path / "user_a.backup", cluster.create_named_database()
        database.command("create", "entries", **options)
        declaration = {"validator": {"day": {"$type": "int"}}} if is_triggered else {"indexes": [{"key": {"day": 1}}]}
        cluster.client.admin.command("applySchema", "journal", collections={"entries": declaration})
        cluster.run_cli("backup", database.name, "--output", backup_path)
        cluster.run_cli("restore", "--input", backup_path, "--drop", "--schema", "journal")
        restored_options = database.entries.options()
        assert_promise(options.keys() <= restored_options.keys(), f"the options are {restored_options}")
