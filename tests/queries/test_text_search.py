"""Text indexes in transactions, schemas, moves, backups and dumps, through a stock driver."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from pymongo.client_session import ClientSession

from control import expect_error
from dumps import restore_dump, write_dump
from harness import Cluster, Database, Document, generate_name, run_cluster, run_hearthdb

SCORE = {"$meta": "textScore"}
ENTRIES = [
    {"_id": 1, "title": "Rain", "text": "Walked to the café."},
    {"_id": 2, "title": "A long walk", "text": "No rain today."},
    {"_id": 3, "title": "Häuser", "text": "Alte Häuser", "language": "german"},
]
INDEX: Document = {"key": {"title": "text", "text": "text"}, "weights": {"title": 5}}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east", "eu-west"]) as running_cluster:
        yield running_cluster


def search_ids(database: Database, search: str, session: ClientSession | None = None) -> list[int]:
    entries = database.entries.find({"$text": {"$search": search}}, sort=[("score", SCORE)], session=session)
    return [entry["_id"] for entry in entries]


def check_searches(database: Database) -> None:
    assert [search_ids(database, search) for search in ("walking", "rain -cafe", "haus")] == [[2, 1], [2], [3]]


def fill_entries(database: Database) -> None:
    database.entries.insert_many(ENTRIES)
    database.command("createIndexes", "entries", indexes=[INDEX])


def test_search_sees_own_writes_and_conflicts_with_a_new_match(database: Database) -> None:
    fill_entries(database)
    with database.client.start_session() as session:
        session.start_transaction()
        assert search_ids(database, "snow", session) == []
        database.entries.insert_one({"_id": 4, "text": "Sunny"}, session=session)
        assert (search_ids(database, "sunny", session), search_ids(database, "sunny")) == ([4], [])
        database.entries.insert_one({"_id": 5, "text": "Snowing"})
        with expect_error(112):
            session.commit_transaction()


@pytest.mark.parametrize(
    ("limit", "text", "has_conflict"), [(0, "snow x y z", True), (5, "snow x y z", False), (5, "snow", True)]
)
def test_search_conflicts_with_the_entries_that_it_has_read(
    database: Database, limit: int, text: str, has_conflict: bool
) -> None:
    """The term has several batches of entries, of which a longer text is the last."""
    entries = database.entries
    entries.create_index([("text", "text")])
    entries.insert_many({"_id": index, "text": "snow x"} for index in range(600))
    with database.client.start_session() as session:
        session.start_transaction()
        assert len(entries.find({"$text": {"$search": "snow"}}, limit=limit, session=session).to_list()) == (
            limit or 600
        )
        database.others.insert_one({}, session=session)
        entries.insert_one({"_id": -1, "text": text})
        with expect_error(112) if has_conflict else contextlib.nullcontext():
            session.commit_transaction()


def test_index_of_a_schema_survives_a_move_and_a_restore(cluster: Cluster, tmp_path: Path) -> None:
    schema, client = generate_name("schema"), cluster.connect_client()
    client.admin.command("applySchema", schema, collections={"entries": {"indexes": [INDEX]}})
    database = cluster.create_database(schema=schema)
    database.entries.insert_many(ENTRIES)
    indexes = database.entries.index_information()
    client.admin.command("moveDatabase", database.name, toRegion="eu-west")
    check_searches(database)
    run_hearthdb("backup", database.name, "--output", tmp_path / "backup", "--dir", cluster.directory)
    database.entries.delete_many({})
    arguments = ["--drop", "--region", "us-east", "--dir", cluster.directory]
    run_hearthdb("restore", "--input", tmp_path / "backup", *arguments)
    assert client.admin.command("describeDatabase", database.name)["schema"] == schema
    assert database.entries.index_information() == indexes
    check_searches(database)


@pytest.mark.skipif(shutil.which("mongodump") is None, reason="mongodump is not on PATH")
def test_dump_restores_the_index(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    fill_entries(database)
    target = cluster.create_database()
    result = restore_dump(cluster.get_uri(), write_dump(cluster.get_uri(), tmp_path, database.name), target.name)
    assert result.returncode == 0, result.stderr
    assert target.entries.index_information() == database.entries.index_information()
    check_searches(target)
