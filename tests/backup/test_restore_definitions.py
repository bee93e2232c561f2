"""A restore gives a database the definitions that it had, each with its owner: the database or its schema."""

import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from bson import Timestamp

from control import expect_error
from harness import (
    BINARY_PATH,
    Cluster,
    Database,
    Document,
    generate_name,
    replace_credentials,
    run_cluster,
    run_hearthdb,
    wait_until,
)
from scenarios.backups import UNIQUE_TITLE, assert_round_trip, read_contents, restore_backup, write_backup
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east", "eu-west"], ["--rtt-ms", "20-20"]) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def target() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def create_from_commands(cluster: Cluster, *commands: Document, **fields: str) -> Database:
    """Returns a new database with state that only a restore or an earlier release can create."""
    client, name = cluster.connect_client(), generate_name()
    staged = client.admin.command({"stageDatabase": name, "region": "us-east", **fields})
    for command in commands:
        client[staged["stagedNameWithoutSchema"]].command(command)
    client.admin.command("commitStagedDatabase", staged["stagedName"])
    return client[name]


def test_extended_ttl_lasts_until_a_version_changes_it(cluster: Cluster, tmp_path: Path) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema, build_ttl_index(HOUR_S))
    indexes = [{"specification": build_ttl_index(YEAR_S), "isFromSchema": True}]
    command = {"restoreCollection": "entries", "options": {}, "indexes": indexes}
    database = create_from_commands(cluster, command, schema=schema)
    database.entries.insert_one(build_entry(3 * HOUR_S))
    assert_round_trip(cluster, tmp_path, database)
    apply_indexes(client, schema, UNIQUE_TITLE, build_ttl_index(HOUR_S))
    assert database.entries.count_documents({}, hint="by_title") == 1
    apply_indexes(client, schema, build_ttl_index(2 * HOUR_S))
    assert database.entries.count_documents({}) == 0


def test_schema_changes_during_the_backup(cluster: Cluster, target: Cluster, tmp_path: Path) -> None:
    client, schema, prefix = cluster.connect_client("eu-west"), generate_name("schema"), generate_name()
    apply_indexes(client, schema, build_ttl_index(HOUR_S))
    names, path = [f"{prefix}_{index:02}" for index in range(20)], tmp_path / "backup"
    client.admin.command("createDatabases", names, region="eu-west", schema=schema)
    command = [BINARY_PATH, "backup", *names, "--concurrency", 1, "--output", path, "--uri", cluster.get_uri()]
    with subprocess.Popen(list(map(str, command))) as backup:
        wait_until(lambda: client.admin.command("describeDatabase", names[1])["schemaVersion"], "the backup reads")
        backup.send_signal(signal.SIGSTOP)
        try:
            apply_indexes(client, schema, UNIQUE_TITLE, validator={"created_at": {"$exists": True}})
            client[names[-1]].entries.insert_one(build_entry(2 * HOUR_S))
        finally:
            backup.send_signal(signal.SIGCONT)
    assert restore_backup(target, path, "--region", "us-east")[0]["documents"] == 1
    restored = target.connect_client()
    assert read_contents(restored[names[-1]]) == read_contents(client[names[-1]])
    assert restored.admin.command("describeDatabase", names[-1])["schema"] == schema


def test_database_that_cannot_adopt_keeps_its_unique_index(cluster: Cluster, tmp_path: Path) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema, UNIQUE_TITLE)
    database = cluster.create_database(schema=schema)
    database.entries.create_index("day")
    database.entries.insert_one({"title": "same"})
    apply_indexes(client, schema, UNIQUE_TITLE, {"key": {"day": 1}, "sparse": True})
    assert_round_trip(cluster, tmp_path, database)
    with expect_error(11000):
        database.entries.insert_one({"title": "same"})


@pytest.mark.parametrize("has_duplicate", [True, False])
@pytest.mark.parametrize("is_backup_older", [True, False])
def test_new_ttl_applies_only_if_the_restored_database_adopts_its_version(
    cluster: Cluster, tmp_path: Path, has_duplicate: bool, is_backup_older: bool
) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema)
    database = cluster.create_database(schema=schema)
    # The first and the last document are in different batches of the restore.
    titles = [*range(39), 0 if has_duplicate else 39]
    database.entries.insert_many({"title": title, "text": "x" * 10**6, **build_entry(2 * HOUR_S)} for title in titles)
    path = write_backup(cluster, tmp_path, database) if is_backup_older else None
    apply_indexes(client, schema, build_ttl_index(HOUR_S), UNIQUE_TITLE)
    path = path or write_backup(cluster, tmp_path, database)
    warnings = run_hearthdb("restore", "--input", path, "--drop", "--dir", cluster.directory).stderr
    database.command("compact", "entries")
    assert database.entries.count_documents({}) == (len(titles) if has_duplicate else 0)
    assert ("by_title" in database.entries.index_information()) != has_duplicate
    assert ("until it can adopt its schema" in warnings) == has_duplicate


@pytest.mark.parametrize("can_adopt", [True, False])
def test_own_ttl_waits_for_the_adoption_that_follows_the_documents(
    cluster: Cluster, tmp_path: Path, can_adopt: bool
) -> None:
    client, schema, lifetime_s = cluster.connect_client(), generate_name("schema"), 6
    client.admin.command("applySchema", schema, collections={})
    database = cluster.create_database(schema=schema)
    database.tokens.insert_many({"title": title} for title in (0, int(can_adopt)))
    database.entries.insert_many({"text": "x" * 200_000} for _ in range(20))
    for name in ("entries", "sessions"):
        database.command("createIndexes", name, indexes=[build_ttl_index(HOUR_S)])
    database.entries.update_many({}, {"$set": build_entry(HOUR_S - lifetime_s)})
    database.sessions.insert_one(build_entry(HOUR_S - lifetime_s))
    expiry_time, path = time.monotonic() + lifetime_s, write_backup(cluster, tmp_path, database)
    indexes = {"entries": [build_ttl_index(YEAR_S)], "tokens": [build_ttl_index(HOUR_S), UNIQUE_TITLE]}
    client.admin.command("applySchema", schema, collections={name: {"indexes": indexes[name]} for name in indexes})
    time.sleep(max(0, expiry_time - time.monotonic()))
    assert database.entries.count_documents({}) == 20
    restore_backup(cluster, path, "--drop")
    wait_until(lambda: not database.sessions.find_one(), "the TTL that the schema does not declare applies")
    assert database.entries.count_documents({}) == 20
    assert database.entries.index_information()["retention"]["expireAfterSeconds"] == YEAR_S


def test_shorter_ttl_waits_for_the_adoption_after_a_restore(cluster: Cluster, tmp_path: Path) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema, build_ttl_index(YEAR_S))
    database = cluster.create_database(schema=schema)
    database.entries.insert_many({"title": "same", **build_entry(age_s)} for age_s in (0, 0, 2 * HOUR_S))
    path = write_backup(cluster, tmp_path, database)
    apply_indexes(client, schema, build_ttl_index(HOUR_S), UNIQUE_TITLE)
    assert database.entries.count_documents({}) == 3
    restore_backup(cluster, path, "--drop")
    database.command("compact", "entries")
    assert database.entries.count_documents({}) == 3
    database.entries.update_one({}, {"$set": {"title": "other"}})
    database.entries.update_one({"title": "same"}, {"$set": {"title": "third"}})
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == 2, "the database adopts version 2")
    assert database.entries.count_documents({}) == 2


def test_previous_version_does_not_outlast_the_adoption(cluster: Cluster, tmp_path: Path) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema, build_ttl_index(HOUR_S), validator={"title": {"$exists": True}})
    database = cluster.create_database(schema=schema)
    database.entries.insert_many([{"title": "same"}, {"title": "same"}])
    path = write_backup(cluster, tmp_path, database)
    apply_indexes(client, schema, UNIQUE_TITLE)
    restore_backup(cluster, path, "--drop")
    database.entries.insert_one(build_entry(2 * HOUR_S))
    database.entries.delete_one({"title": "same"})
    wait_until(lambda: "by_title" in database.entries.index_information(), "the database adopts the schema")
    assert (set(database.entries.index_information()), database.entries.count_documents({})) == (
        {"_id_", "by_title"},
        2,
    )


def test_renamed_index_is_restored_once(cluster: Cluster, tmp_path: Path) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema)
    database = cluster.create_database(schema=schema)
    database.entries.create_index("day")
    apply_indexes(client, schema, {"key": {"day": 1}, "name": "by_day"})
    restore_backup(cluster, write_backup(cluster, tmp_path, database), "--drop", "--without-schemas")
    assert set(database.entries.index_information()) == {"_id_", "by_day"}


def test_definitions_of_an_earlier_release_are_restored(cluster: Cluster, target: Cluster, tmp_path: Path) -> None:
    admin, schema = cluster.connect_client().admin, generate_name("schema")
    options = {"validator": {"title": {"$regex": r"^[\w-.]+$"}}}
    collections = {"entries": {"indexes": [{**UNIQUE_TITLE, "collation": {"locale": "en_GB"}}], **options}}
    with expect_error(2):
        admin.command("applySchema", schema, collections=collections)
    admin.command("applySchema", schema, collections=collections, expectedVersion=0, isRestored=True)
    command = {"restoreCollection": "notes", "options": options, "indexes": []}
    database = create_from_commands(cluster, command, schema=schema)
    database.notes.insert_one({"title": "a.b"})
    run_hearthdb("restore", "--input", write_backup(cluster, tmp_path, database), "--dir", target.directory)
    assert read_contents(target.connect_client()[database.name]) == read_contents(database)


def test_timestamps_continue_above_those_of_the_backup(cluster: Cluster, tmp_path: Path) -> None:
    database = create_from_commands(cluster, {"restoreTimestamp": Timestamp(2**32 - 1000, 0)})
    update = {"$currentDate": {"revision": {"$type": "timestamp"}}}
    database.notes.update_one({"_id": 0}, update, upsert=True)
    assert_round_trip(cluster, tmp_path, database)
    database.notes.update_one({"_id": 1}, update, upsert=True)
    assert [note["revision"] for note in database.notes.find()] == [Timestamp(2**32 - 1000, count) for count in (1, 2)]


def test_databases_change_between_the_listing_and_their_snapshots(cluster: Cluster, tmp_path: Path) -> None:
    client, prefix, path = cluster.connect_client("eu-west"), generate_name(), tmp_path / "backup"
    old_schema, new_schema, user = (generate_name("other") for _ in range(3))
    apply_indexes(client, old_schema, build_ttl_index(HOUR_S))
    apply_indexes(client, new_schema, UNIQUE_TITLE)
    *_, dropped, replaced = names = [f"{prefix}_{index:02}" for index in range(20)]
    client.admin.command("createDatabases", names, region="eu-west", schema=old_schema)
    client.admin.command("createUser", user, pwd="password", roles=["root"], autoCreateRegion="us-east")
    uri = replace_credentials(cluster.get_uri(), user, "password")
    command = [BINARY_PATH, "backup", "--prefix", prefix, "--concurrency", 1, "--output", path, "--uri", uri]
    with subprocess.Popen(list(map(str, command))) as backup:
        wait_until(lambda: client.admin.command("describeDatabase", names[0])["schemaVersion"], "the backup reads")
        backup.send_signal(signal.SIGSTOP)
        try:
            client.drop_database(dropped)
            client.drop_database(replaced)
            client.admin.command("createDatabase", replaced, region="eu-west", schema=new_schema)
            client[replaced].entries.insert_one(build_entry(2 * HOUR_S))
        finally:
            backup.send_signal(signal.SIGCONT)
    expected_contents = read_contents(client[replaced])
    restore_backup(cluster, path, replaced, "--drop")
    assert read_contents(client[replaced]) == expected_contents
    assert dropped not in client.list_database_names()


def test_database_that_its_schema_took_past_the_size_limit_is_restored(tmp_path: Path) -> None:
    with run_cluster(["us-east"], ["--set", "limits.max_database_bytes=4000000"]) as cluster:
        client, schema = cluster.connect_client(), generate_name("schema")
        apply_indexes(client, schema)
        database = cluster.create_database(schema=schema)
        database.entries.insert_many({"title": f"{index:01000}"} for index in range(2500))
        apply_indexes(client, schema, UNIQUE_TITLE)
        wait_until(lambda: "by_title" in database.entries.index_information(), "the database adopts the schema")
        assert_round_trip(cluster, tmp_path, database)


def restore_without_schema(cluster: Cluster, target: Cluster, directory: Path, database: Database) -> None:
    """The target's schema adds a TTL, so the restore must fail until the operator removes the schema."""
    path, client = write_backup(cluster, directory, database), target.connect_client()
    message = restore_backup(target, path, check=False)[0]["errmsg"]
    assert "--accept-ttl" in message and "--without-schemas" in message
    assert database.name not in client.list_database_names()
    restore_backup(target, path, "--without-schemas")
    assert client.admin.command("describeDatabase", database.name).get("schema") is None


def test_accepted_ttl_of_another_cluster_keeps_the_schema(cluster: Cluster, target: Cluster, tmp_path: Path) -> None:
    schema, client = generate_name("schema"), target.connect_client()
    apply_indexes(client, schema, build_ttl_index(HOUR_S))
    apply_indexes(cluster.connect_client(), schema)
    database = cluster.create_database(schema=schema)
    database.entries.insert_many(build_entry(age_s) for age_s in (0, 2 * HOUR_S))
    restore_backup(target, write_backup(cluster, tmp_path, database), "--accept-ttl")
    assert client[database.name].entries.count_documents({}) == 1
    apply_indexes(client, schema, validator={"day": 1})
    with expect_error(121):
        client[database.name].entries.insert_one({})


@pytest.mark.parametrize("indexes", [[build_ttl_index(YEAR_S)], []])
def test_older_schema_of_the_target_deletes_nothing(
    cluster: Cluster, target: Cluster, tmp_path: Path, indexes: list[Document]
) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    for schema_client in (client, target.connect_client()):
        apply_indexes(schema_client, schema)
        apply_indexes(schema_client, schema, build_ttl_index(HOUR_S))
    apply_indexes(client, schema, *indexes)
    database = cluster.create_database(schema=schema)
    database.entries.insert_one(build_entry(2 * HOUR_S))
    if indexes:
        restore_backup(target, write_backup(cluster, tmp_path, database))
    else:
        restore_without_schema(cluster, target, tmp_path, database)
    assert read_contents(target.connect_client()[database.name]) == read_contents(database)


@pytest.mark.parametrize("indexes", [[build_ttl_index(YEAR_S)], []])
def test_higher_version_of_another_cluster_deletes_nothing(
    cluster: Cluster, target: Cluster, tmp_path: Path, indexes: list[Document]
) -> None:
    schema = generate_name("schema")
    for version in range(3):
        apply_indexes(target.connect_client(), schema, build_ttl_index(HOUR_S + version))
    apply_indexes(cluster.connect_client(), schema, *indexes)
    database = cluster.create_database(schema=schema)
    database.entries.insert_one(build_entry(2 * HOUR_S))
    if indexes:
        restore_backup(target, write_backup(cluster, tmp_path, database))
    else:
        restore_without_schema(cluster, target, tmp_path, database)
    assert read_contents(target.connect_client()[database.name]) == read_contents(database)


def test_ttl_of_another_cluster_spares_a_database_that_cannot_adopt_it(
    cluster: Cluster, target: Cluster, tmp_path: Path
) -> None:
    schema = generate_name("schema")
    apply_indexes(target.connect_client(), schema, build_ttl_index(HOUR_S), UNIQUE_TITLE)
    apply_indexes(cluster.connect_client(), schema)
    database = cluster.create_database(schema=schema)
    database.entries.insert_many({"title": "same", **build_entry(2 * HOUR_S)} for _ in range(2))
    # With the schema, it would adopt the TTL once the duplicate is corrected.
    restore_without_schema(cluster, target, tmp_path, database)
    assert read_contents(target.connect_client()[database.name]) == read_contents(database)


@pytest.mark.parametrize("has_document", [True, False])
def test_ttl_of_another_cluster_does_not_override_an_own_one(
    cluster: Cluster, target: Cluster, tmp_path: Path, has_document: bool
) -> None:
    schema, client = generate_name("schema"), target.connect_client()
    apply_indexes(client, schema, build_ttl_index(HOUR_S))
    apply_indexes(cluster.connect_client(), schema)
    database = cluster.create_database(schema=schema)
    database.entries.create_index("created_at", expireAfterSeconds=YEAR_S)
    if has_document:
        database.entries.insert_one(build_entry(2 * HOUR_S))
        restore_without_schema(cluster, target, tmp_path, database)
    else:
        restore_backup(target, write_backup(cluster, tmp_path, database))
    assert client[database.name].entries.count_documents({}) == int(has_document)
    assert client.admin.command("describeDatabase", database.name).get("schema") == (None if has_document else schema)


def test_database_without_its_schema_gets_the_longer_ttl(cluster: Cluster, target: Cluster, tmp_path: Path) -> None:
    schema, client = generate_name("schema"), target.connect_client()
    collections = {"entries": {"indexes": [build_ttl_index(YEAR_S)]}, "notes": {"indexes": [build_ttl_index(HOUR_S)]}}
    client.admin.command("applySchema", schema, collections=collections)
    apply_indexes(cluster.connect_client(), schema, build_ttl_index(HOUR_S))
    database = cluster.create_database(schema=schema)
    database.notes.insert_one(build_entry(2 * HOUR_S))
    restore_without_schema(cluster, target, tmp_path, database)
    assert client[database.name].entries.index_information()["retention"]["expireAfterSeconds"] == YEAR_S


@pytest.mark.parametrize(
    ("declared_index", "expected_seconds"),
    [
        ({"key": {"created_at": 1}, "expireAfterSeconds": YEAR_S}, YEAR_S),
        ({"key": {"created_at": 1}, "name": "created_at_1"}, None),
        (build_ttl_index(YEAR_S), YEAR_S),
        (build_ttl_index(YEAR_S) | {"key": {"created_at": -1}}, HOUR_S),
    ],
    ids=["raised", "removed", "other_name", "other_key"],
)
def test_database_without_its_schema_gets_the_declared_ttl_of_an_own_index(
    cluster: Cluster, target: Cluster, tmp_path: Path, declared_index: Document, expected_seconds: int | None
) -> None:
    schema, client = generate_name("schema"), target.connect_client()
    collections = {"entries": {"indexes": [declared_index]}, "notes": {"indexes": [build_ttl_index(HOUR_S)]}}
    client.admin.command("applySchema", schema, collections=collections)
    apply_indexes(cluster.connect_client(), schema)
    database = cluster.create_database(schema=schema)
    database.entries.create_index("created_at", expireAfterSeconds=HOUR_S)
    database.notes.insert_one(build_entry(2 * HOUR_S))
    restore_without_schema(cluster, target, tmp_path, database)
    index = client[database.name].entries.index_information()["created_at_1"]
    assert index.get("expireAfterSeconds") == expected_seconds


def test_own_ttl_needs_a_current_version_after_a_failed_first_adoption(cluster: Cluster, tmp_path: Path) -> None:
    client, schema, lifetime_s = cluster.connect_client(), generate_name("schema"), 4
    client.admin.command("applySchema", schema, collections={})
    database = cluster.create_database(schema=schema)
    database.command("createIndexes", "entries", indexes=[build_ttl_index(HOUR_S)])
    database.tokens.insert_many({"title": "same"} for _ in range(2))
    client.admin.command("applySchema", schema, collections={"tokens": {"indexes": [UNIQUE_TITLE]}})
    restore_backup(cluster, write_backup(cluster, tmp_path, database), "--drop")
    database.entries.insert_one(build_entry(HOUR_S - lifetime_s))
    apply_indexes(client, schema, build_ttl_index(YEAR_S))
    time.sleep(lifetime_s + 8)
    assert database.entries.count_documents({}) == 1


def test_create_gives_no_collation_to_a_declared_unique_index(cluster: Cluster) -> None:
    schema, collation = generate_name("schema"), {"locale": "en", "strength": 2}
    apply_indexes(cluster.connect_client(), schema, UNIQUE_TITLE, {"key": {"day": 1}, "collation": collation})
    with expect_error(48):
        cluster.create_database(schema=schema).command("create", "entries", collation=collation)


def test_create_changes_no_collation_of_a_declared_ttl_filter(cluster: Cluster) -> None:
    client, schema, collation = cluster.connect_client(), generate_name("schema"), {"locale": "en", "strength": 2}
    client.admin.command("applySchema", schema, collections={})
    database = cluster.create_database(schema=schema)
    database.command("create", "entries", collation={"locale": "de"})
    apply_indexes(client, schema, build_ttl_index(HOUR_S) | {"partialFilterExpression": {"state": "draft"}})
    database.entries.drop()
    for target_database in (cluster.create_database(schema=schema), database):
        with expect_error(48):
            target_database.command("create", "entries", collation=collation)
    database.command("create", "entries", collation={"locale": "de"})
    apply_indexes(client, schema, build_ttl_index(HOUR_S) | {"partialFilterExpression": {"state": 1}})
    with expect_error(48):
        cluster.create_database(schema=schema).command("create", "entries", collation=collation)


def test_schema_changes_a_repeated_index_after_the_restore(cluster: Cluster, tmp_path: Path) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    index = {"key": {"title": 1}, "name": "by_title", "collation": {"locale": "de"}}
    apply_indexes(client, schema, index, build_ttl_index(YEAR_S))
    database = cluster.create_database(schema=schema)
    database.command("createIndexes", "entries", indexes=[index])
    path = write_backup(cluster, tmp_path, database)
    apply_indexes(client, schema, {**index, "unique": True}, build_ttl_index(HOUR_S))
    restore_backup(cluster, path, "--drop")
    indexes = database.entries.index_information()
    assert (indexes["by_title"].get("unique"), indexes["retention"]["expireAfterSeconds"]) == (True, HOUR_S)


def restore_without_adoption(cluster: Cluster, directory: Path, schema: str) -> Database:
    """Returns a database with a TTL of a year, whose two entries violate version 2 of `schema`."""
    client = cluster.connect_client()
    apply_indexes(client, schema, build_ttl_index(YEAR_S))
    database = cluster.create_database(schema=schema)
    database.entries.insert_many({"title": "same", **build_entry(2 * HOUR_S)} for _ in range(2))
    path = write_backup(cluster, directory, database)
    apply_indexes(client, schema, build_ttl_index(YEAR_S), UNIQUE_TITLE)
    restore_backup(cluster, path, "--drop")
    return database


def test_later_version_shortens_the_ttl_after_a_failed_adoption(cluster: Cluster, tmp_path: Path) -> None:
    schema = generate_name("schema")
    database = restore_without_adoption(cluster, tmp_path, schema)
    apply_indexes(database.client, schema, build_ttl_index(HOUR_S))
    assert database.entries.count_documents({}) == 0


def test_failed_adoption_is_listed_after_the_restore(cluster: Cluster, tmp_path: Path) -> None:
    database = restore_without_adoption(cluster, tmp_path, generate_name("schema"))

    def is_listed() -> bool:
        assert database.entries.count_documents({}) == 2
        return bool(database.client.admin.command("listSchemaFailures", prefix=database.name)["failures"])

    wait_until(is_listed, "the database has reported its failure", 30)


def test_version_that_fails_first_shortens_the_ttl_after_a_restore(cluster: Cluster, tmp_path: Path) -> None:
    schema = generate_name("schema")
    database = restore_without_adoption(cluster, tmp_path, schema)
    apply_indexes(database.client, schema, build_ttl_index(HOUR_S), UNIQUE_TITLE)
    database.entries.delete_one({})
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == 3, "the database adopts version 3")
    assert database.entries.count_documents({}) == 0
