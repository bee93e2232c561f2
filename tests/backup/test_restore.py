"""`hearthdb restore` replaces a database in one step, continues after a failure, and restores whatever was stored."""

import json
import random
import signal
import subprocess
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import bson
import pytest
from pymongo.errors import DuplicateKeyError, OperationFailure, PyMongoError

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

MAX_DATABASE_BYTES = 40 << 20
MAX_DOCUMENT_BYTES = 16 << 20


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    arguments = ["--rtt-ms", "10-10", "--set", f"limits.max_database_bytes={MAX_DATABASE_BYTES}"]
    with run_cluster(arguments=arguments) as running_cluster:
        yield running_cluster


def get_home(database: Database) -> str:
    return str(database.client.admin.command("describeDatabase", database.name)["region"])


def test_readers_see_the_live_or_the_restored_database(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    database.notes.insert_many({"text": "x" * 2000} for _ in range(8000))
    path = write_backup(cluster, tmp_path, database)
    database.notes.insert_one({})
    command = [BINARY_PATH, "restore", "--input", path, "--drop", "--dir", cluster.directory]

    def count_writes() -> float:
        return cluster.sum_metric("hearthdb_commits_total", "store", "us-east")

    initial_count = count_writes()
    with subprocess.Popen(command) as restore:  # type: ignore[arg-type]
        wait_until(lambda: count_writes() > initial_count, "the restore has started to write", interval_s=0.001)
        restore.send_signal(signal.SIGKILL)
    # On a fast machine the switch may precede the signal.
    assert database.notes.count_documents({}) in (8000, 8001)

    database.notes.update_one({"_id": "live"}, {"$set": {"text": ""}}, upsert=True)
    live_count, counts = database.notes.count_documents({}), set()
    with subprocess.Popen(command) as restore:  # type: ignore[arg-type]
        while restore.poll() is None:
            database.visits.insert_one({})
            counts.add(database.notes.count_documents({}))
    assert (restore.returncode, database.notes.count_documents({})) == (0, 8000)
    assert live_count in counts and counts <= {live_count, 8000}


def test_backup_reads_the_replacement_of_a_database(cluster: Cluster, tmp_path: Path) -> None:
    remote_database = cluster.create_database("eu-west")
    remote_database.notes.insert_one({})
    small_path, path = write_backup(cluster, tmp_path, remote_database), tmp_path / "interrupted"
    # Each collection takes the backup two round trips between regions.
    for index in range(100):
        remote_database.create_collection(f"collection_{index}")
    command = [BINARY_PATH, "backup", remote_database.name, "--output", path, "--dir", cluster.directory, "--json"]

    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as backup:
        wait_until(lambda: cluster.sum_metric("hearthdb_open_transactions", "store", "eu-west"), "the backup reads")
        backup.send_signal(signal.SIGSTOP)
        try:
            restore_backup(cluster, small_path, "--drop")
            remote_database.notes.insert_many([{}, {}, {}])
        finally:
            backup.send_signal(signal.SIGCONT)
        assert json.loads(backup.communicate()[0])["documents"] == 4


def test_restore_keeps_the_current_home(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    database.notes.insert_one({"_id": "old"})
    path, copy = write_backup(cluster, tmp_path, database), database.client[generate_name()]
    database.client.admin.command("moveDatabase", database.name, toRegion="eu-west")
    database.notes.insert_one({"_id": "new"})
    restore_backup(cluster, path, "--as", copy.name)
    assert (get_home(copy), copy.notes.distinct("_id")) == ("eu-west", ["old"])
    assert database.notes.count_documents({}) == 2
    assert "already exists" in restore_backup(cluster, path, database.name, "--as", copy.name, check=False)[0]["errmsg"]
    restore_backup(cluster, path, "--drop")
    assert (get_home(database), database.notes.distinct("_id")) == ("eu-west", ["old"])
    restore_backup(cluster, path, "--drop", "--region", "ap-south")
    assert (get_home(database), database.notes.distinct("_id")) == ("ap-south", ["old"])


def test_dropped_database_gets_no_region_without_an_option(
    cluster: Cluster, database: Database, tmp_path: Path
) -> None:
    client, other_database = database.client, cluster.create_database("ap-south")
    path = write_backup(cluster, tmp_path, database, other_database)
    client.admin.command("moveDatabase", database.name, toRegion="eu-west")
    client.drop_database(database.name)
    for arguments in (["--drop"], [database.name, "--as", generate_name()]):
        [failure, _] = restore_backup(cluster, path, *arguments, check=False)
        assert failure["name"] == database.name
        assert all(text in failure["errmsg"] for text in ("us-east", "--region", "--backup-regions"))
        assert database.name not in client.list_database_names()
    restore_backup(cluster, path, database.name, "--region", "eu-west")
    client.drop_database(other_database.name)
    restore_backup(cluster, path, "--drop", "--backup-regions")
    assert (get_home(database), get_home(other_database)) == ("eu-west", "ap-south")


def test_dropped_user_returns_only_with_an_option(tmp_path: Path) -> None:
    with run_cluster(["us-east", "eu-west"]) as cluster:
        database, path = cluster.create_database(), tmp_path / "backup"
        admin = database.client.admin
        admin.command("createUser", "gone", pwd="password", roles=[], autoCreateRegion="eu-west")
        run_hearthdb("backup", "--all", "--output", path, "--dir", cluster.directory)
        admin.command("dropUser", "gone")
        assert "--with-users" in run_hearthdb("restore", "--input", path, "--drop", "--dir", cluster.directory).stderr
        database.client.drop_database(database.name)
        restore_backup(cluster, path, "--with-users", check=False)
        assert admin.command("usersInfo", "gone")["users"] == []
        restore_backup(cluster, path, "--with-users", "--backup-regions")
        assert admin.command("usersInfo", "gone")["users"][0]["autoCreateRegion"] == "eu-west"


def test_corrupt_entries_are_listed_and_the_others_restored(cluster: Cluster, tmp_path: Path) -> None:
    databases = {database.name: database for database in (cluster.create_database() for _ in range(6))}
    bodies = {name: random.Random(name).randbytes(3000) for name in databases}
    for name, database in databases.items():
        database.files.insert_one({"body": bodies[name]})
    path = write_backup(cluster, tmp_path, *databases.values())
    for database in databases.values():
        database.files.insert_one({"body": b"live"})
    contents = bytearray(path.read_bytes())
    names = sorted(databases, key=lambda name: contents.index(bodies[name][1000:1020]))
    # The first occurrence of a name is in the header of its entry.
    contents[contents.index(names[1].encode()) - 10] ^= 0x10
    contents[contents.index(bodies[names[3]][1000:1020])] ^= 0x10
    path.write_bytes(contents)
    *failures, summary = restore_backup(cluster, path, "--drop", check=False)
    assert {failure["name"] for failure in failures} == {names[1], names[3]}
    assert (summary["databases"], summary["failed"]) == (4, 2)
    assert [databases[name].files.count_documents({}) for name in names] == [1, 2, 1, 2, 1, 1]

    path.write_bytes(contents[: contents.index(bodies[names[5]][1000:1020])])
    assert restore_backup(cluster, path, names[4], "--drop")[0]["databases"] == 1
    assert restore_backup(cluster, path, "--drop", check=False)[-1]["databases"] == 3


def test_data_that_violates_a_newer_schema_is_restored(cluster: Cluster, tmp_path: Path) -> None:
    schema, admin = generate_name("schema"), cluster.connect_client().admin
    admin.command("applySchema", schema, collections={"notes": {"indexes": [{"key": {"day": 1}, "name": "by_day"}]}})
    violating, conforming = (cluster.create_database(schema=schema) for _ in range(2))
    violating.notes.insert_many([{"title": "same"}, {"title": "same"}])
    conforming.notes.insert_one({"title": "same"})
    expected_contents, path = read_contents(violating), write_backup(cluster, tmp_path, violating, conforming)
    violating.notes.delete_many({})
    admin.command("applySchema", schema, collections={"notes": {"indexes": [UNIQUE_TITLE]}})
    result = run_hearthdb("restore", "--input", path, "--drop", "--dir", cluster.directory)
    assert violating.name in result.stderr and conforming.name not in result.stderr
    assert read_contents(violating) == expected_contents
    assert "by_title" in admin.command("describeDatabase", violating.name)["schemaError"]
    with pytest.raises(DuplicateKeyError):
        conforming.notes.insert_one({"title": "same"})


def test_options_and_unusual_documents_survive(cluster: Cluster, tmp_path: Path) -> None:
    schema, admin = generate_name("schema"), cluster.connect_client().admin
    admin.command("applySchema", schema, collections={})
    database = cluster.create_database(schema=schema)
    labels = database.create_collection("labels", collation={"locale": "de", "strength": 1})
    labels.create_index("code", unique=True, collation={"locale": "simple"})
    labels.create_index("color", sparse=False, collation={"locale": "sv", "numericOrdering": True})
    labels.create_index([("day", -1), ("code", 1)], partialFilterExpression={"day": {"$gt": 3}})
    labels.insert_many([{"code": "ü", "title": 1}, {"code": "U", "title": 2}])
    database.command("collMod", "labels", validator={"day": {"$exists": True}}, validationLevel="moderate")
    admin.command("applySchema", schema, collections={"labels": {"indexes": [UNIQUE_TITLE]}})
    database.sessions.create_index("seen_at", expireAfterSeconds=3600)
    database.sessions.insert_many([{"seen_at": datetime.now(UTC)}, {"seen_at": datetime(2001, 1, 1)}])
    nested: Document = {"leaf": 1}
    for _ in range(99):
        nested = {"child": nested}
    largest = {"_id": 1, "body": bytes(MAX_DOCUMENT_BYTES - len(bson.encode({"_id": 1, "body": b""})))}
    database.files.insert_many([{"_id": 0}, largest, nested, {"_id": 2, "a.b": {"$c": 1}}])
    database.files.update_one({"_id": 0}, [{"$set": {"version": {"$literal": bson.Timestamp(0, 0)}}}])
    database.series.create_index("values")
    database.series.insert_one({"_id": "x" * 100, "values": []})
    for start in range(0, 40_000, 10_000):
        database.series.update_one({}, {"$push": {"values": {"$each": list(range(start, start + 10_000))}}})
    assert_round_trip(cluster, tmp_path, database)


def test_database_at_the_size_limit_is_restored(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    database.photos.create_index("album")
    for body_bytes in (1 << 20, 1 << 16, 1 << 12, 1 << 8, 0):
        with pytest.raises(OperationFailure, match="max_database_bytes"):
            for _ in range(100):
                database.photos.insert_one({"album": body_bytes, "body": bytes(body_bytes)})
    assert_round_trip(cluster, tmp_path, database)


def test_cluster_is_restored_without_the_root_role(tmp_path: Path) -> None:
    def create_operator(cluster: Cluster, role: str) -> str:
        password = run_hearthdb("create-user", role, "--roles", role, "--dir", cluster.directory, "--json").stdout
        return replace_credentials(cluster.get_uri(), role, json.loads(password)["password"])

    path, roles = tmp_path / "backup", [{"role": "readWrite", "db": "user_*"}]
    with run_cluster(["us-east"]) as source:
        admin = source.connect_client().admin
        for schema in ("unused", "used"):
            admin.command("applySchema", schema, collections={schema: {"indexes": [UNIQUE_TITLE]}})
        admin.command("createUser", "app", pwd="original", roles=roles, autoCreateRegion="us-east")
        admin.command("createUser", "changed", pwd="revoked", roles=roles)
        database = source.create_database(schema="used")
        database.used.insert_one({"title": "kept"})
        database.command("collMod", "used", validator={"title": "other"})
        expected_contents, expected_schemas = read_contents(database), admin.command("listSchemas")["schemas"]
        run_hearthdb("backup", "--all", "--output", path, "--uri", create_operator(source, "backup"))
    with run_cluster(["eu-west"]) as target:
        admin = target.connect_client().admin
        admin.command("createUser", "changed", pwd="current", roles=[])
        arguments = ["--input", path, "--region", "eu-west", "--uri", create_operator(target, "restore"), "--json"]
        summary = json.loads(run_hearthdb("restore", *arguments, "--with-users").stdout)
        assert summary == {"databases": 1, "documents": 1, "schemas": 2, "users": 2, "failed": 0}
        assert admin.command("listSchemas")["schemas"] == expected_schemas
        assert (
            read_contents(target.connect_client(username="app", password="original")[database.name])
            == expected_contents
        )
        assert admin.command("usersInfo", "app")["users"][0]["autoCreateRegion"] == "eu-west"
        with pytest.raises(PyMongoError, match="Authentication"):
            target.connect_client(username="changed", password="revoked").admin.command("ping")


def test_restore_into_a_partitioned_region_changes_nothing(private_cluster: Cluster, tmp_path: Path) -> None:
    database = private_cluster.create_database()
    path = write_backup(private_cluster, tmp_path, database)
    database.notes.insert_one({"_id": "live"})
    private_cluster.isolate_target("ap-south")
    admin = database.client.admin
    wait_until(lambda: not admin.command("describeCatalog")["regions"][2]["isReachable"], "the catalog has noticed")
    [failure, _] = restore_backup(private_cluster, path, "--drop", "--region", "ap-south", check=False)
    assert "ap-south" in failure["errmsg"]
    private_cluster.heal_network()
    assert (get_home(database), database.notes.distinct("_id")) == ("us-east", ["live"])


def test_document_with_more_index_entries_than_one_insert_may_add(tmp_path: Path) -> None:
    with run_cluster(["us-east"]) as cluster:
        database = cluster.create_database()
        # Each entry contains the _id, so each index holds 40 MB for this document.
        database.series.insert_one({"_id": "x" * 4000, "values": list(range(10_000))})
        for field in ("first", "second", "third"):
            database.series.create_index([("values", 1), (field, 1)])
        assert_round_trip(cluster, tmp_path, database)


def test_backup_may_outlast_the_transaction_timeout(tmp_path: Path) -> None:
    arguments = ["--rtt-ms", "150-150", "--set", "limits.max_transaction_duration_ms=3000"]
    with run_cluster(["us-east", "eu-west"], arguments) as cluster:
        database = cluster.create_database("eu-west")
        # Each collection takes two round trips from us-east, so the snapshot is open for more than 4 s.
        for index in range(14):
            database[f"notes_{index}"].insert_one({})
        result = run_hearthdb("backup", "--all", "--output", tmp_path / "backup", "--uri", cluster.get_uri(), "--json")
        assert json.loads(result.stdout)["documents"] == 14
