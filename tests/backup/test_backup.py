"""`hearthdb backup` and `hearthdb restore`."""

import random
from pathlib import Path

import bson
import pytest
from pymongo.errors import WriteError

from harness import Cluster, Database, generate_name, run_cluster, run_hearthdb, wait_until
from journal_writers import check_entries, run_writers
from scenarios.backups import read_contents


def test_region_is_restored_into_an_empty_cluster(cluster: Cluster, tmp_path: Path) -> None:
    schema, path = generate_name("schema"), tmp_path / "backup"
    validator = {"$jsonSchema": {"required": ["text"]}}
    collections = {"entries": {"validator": validator, "indexes": [{"key": {"day": -1}, "name": "by_day"}]}}
    cluster.connect_client().admin.command("applySchema", schema, collections=collections)
    sources = [cluster.create_database("eu-west", schema=schema), cluster.create_database("eu-west")]
    cluster.create_database("us-east").entries.insert_one({})
    source = sources[0]
    source.entries.insert_many({"text": f"entry {day}", "day": bson.Int64(day)} for day in range(3000))
    source.photos.insert_many({"data": random.Random(seed).randbytes(6 << 20)} for seed in range(3))
    source.habits.insert_one({"_id": {"b": 1, "a": bson.Decimal128("1.50")}, "name": "predates the validator"})
    source.habits.create_index([("name", 1), ("day", -1)], unique=True)
    source.command("collMod", "habits", validator=validator)
    source.create_collection("empty.collection")
    run_hearthdb("backup", "--region", "eu-west", "--output", path, "--uri", cluster.get_uri("eu-west"))
    assert path.stat().st_mode & 0o777 == 0o600

    with run_cluster(["eu-west"]) as target:
        run_hearthdb("restore", "--input", path, "--dir", target.directory)
        client = target.connect_client()
        assert client.list_database_names() == sorted(database.name for database in sources)
        for database in sources:
            assert read_contents(client[database.name]) == read_contents(database)
        assert client.admin.command("describeDatabase", source.name)["schema"] == schema
        with pytest.raises(WriteError):
            client[source.name].entries.insert_one({})


def test_backup_under_writes_and_a_move_is_one_snapshot(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    path = tmp_path / "backup"
    with run_writers([database]) as writers:
        earlier_entry_count = len(writers.acknowledged[database.name])
        database.client.admin.command("moveDatabase", database.name, toRegion="ap-south", wait=False)
        # From a third region, the writer commits between any two statements of the backup.
        run_hearthdb("backup", database.name, "--output", path, "--uri", cluster.get_uri("eu-west"))
        writers.wait_for_commits(2)
    run_hearthdb("restore", "--input", path, "--drop", "--region", "us-east", "--dir", cluster.directory)
    acknowledged, restored_count = writers.acknowledged[database.name], database.entries.count_documents({})
    assert earlier_entry_count <= restored_count < len(acknowledged)
    check_entries(database, acknowledged[:restored_count])


def test_failed_commands_change_nothing(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    path, corrupt_path = tmp_path / "backup", tmp_path / "damaged"
    run_hearthdb("backup", database.name, "--output", path, "--dir", cluster.directory)
    database.entries.insert_one({"_id": "after the backup"})
    corrupt_path.write_bytes(path.read_bytes().replace(b"user_", b"USER_"))
    for arguments, expected_text in [
        (["backup", database.name, "--output", path], "already exists"),
        (["backup", database.name, "missing", "--output", tmp_path / "new"], "missing"),
        (["backup", "--region", "mars", "--output", tmp_path / "new"], "mars"),
        (["backup", "--prefix", "user_\u200b", "--output", tmp_path / "new"], "U+200B"),
        (["restore", "--input", path, "--as", "copy\u200b"], "U+200B"),
        (["restore", "--input", path, "--as", "admin"], 'as "admin"'),
        (["restore", "--input", path], "--drop"),
        (["restore", "missing", "--input", path], "missing"),
        (["restore", "--input", path, "--drop", "--region", "mars"], "mars"),
        (["restore", "--input", corrupt_path, "--drop"], "corrupt"),
    ]:
        result = run_hearthdb(*arguments, "--dir", cluster.directory, check=False)
        assert result.returncode != 0
        assert expected_text in result.stderr
    assert sorted(tmp_path.iterdir()) == [path, corrupt_path]
    assert list(database.entries.find()) == [{"_id": "after the backup"}]


def test_restored_database_follows_its_schema(cluster: Cluster, tmp_path: Path) -> None:
    schema, path, admin = generate_name("schema"), tmp_path / "backup", cluster.connect_client().admin

    def apply_schema(field: str) -> None:
        entries = {
            "validator": {"$jsonSchema": {"required": [field]}},
            "indexes": [{"key": {field: 1}, "name": "main"}],
        }
        admin.command("applySchema", schema, collections={"entries": entries})

    apply_schema("first")
    database = cluster.create_database(schema=schema)
    database.entries.insert_one({"_id": 1, "first": 1})
    database.entries.create_index("own")
    # The idle database is still on the first version when the backup reads it.
    apply_schema("second")
    run_hearthdb("backup", database.name, "--output", path, "--dir", cluster.directory)
    run_hearthdb("restore", "--input", path, "--drop", "--dir", cluster.directory)
    apply_schema("third")
    reference = cluster.create_database(schema=schema)
    reference.entries.insert_one({"_id": 1, "first": 1}, bypass_document_validation=True)
    reference.entries.create_index("own")
    wait_until(lambda: read_contents(database) == read_contents(reference), "the third version is adopted")
