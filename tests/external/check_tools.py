"""Checks clients that `scripts/test` does not install. `docs/guide/drivers.md` says how to run this file."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from harness import Cluster, Database, generate_name

DOCUMENTS = [{"_id": index, "day": -index, "text": "text " * 200, "tags": ["a", index]} for index in range(20_000)]


def run_tool(*arguments: object, **environment: str) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True, env=os.environ | environment)


@pytest.fixture(scope="module")
def import_uri(cluster: Cluster) -> str:
    """The connection string of a user whose first write creates a database."""
    roles = [{"role": "dbOwner", "db": "user_*"}]
    cluster.connect_client().admin.command(
        "createUser", "importer", pwd="password", roles=roles, autoCreateRegion="us-east"
    )
    return f"mongodb://importer:password@{cluster.get_uri().rpartition('@')[2]}"


def test_dump_and_restore(database: Database, import_uri: str, tmp_path: Path) -> None:
    entries = database.create_collection("entries", validator={"$jsonSchema": {"required": ["day"]}})
    entries.create_index("day", unique=True)
    entries.insert_many(DOCUMENTS)
    copy = database.client[generate_name()].entries
    run_tool("mongodump", "--uri", import_uri, "--out", tmp_path)
    namespaces = ["--nsInclude", entries.full_name, "--nsFrom", entries.full_name, "--nsTo", copy.full_name]
    run_tool("mongorestore", "--uri", import_uri, "--drop", *namespaces, tmp_path)
    assert list(copy.find().sort("_id")) == DOCUMENTS
    assert (copy.index_information(), copy.options()) == (entries.index_information(), entries.options())


def test_export_and_import(database: Database, import_uri: str, tmp_path: Path) -> None:
    database.entries.insert_many(DOCUMENTS)
    copy, export_path = database.client[generate_name()], tmp_path / "entries.json"
    arguments = ["--uri", import_uri, "--collection", "entries"]
    run_tool("mongoexport", *arguments, "--db", database.name, "--out", export_path)
    run_tool("mongoimport", *arguments, "--db", copy.name, "--drop", export_path)
    run_tool("mongoimport", *arguments, "--db", copy.name, "--mode", "upsert", export_path)
    assert list(copy.entries.find().sort("_id")) == DOCUMENTS


def test_mongosh(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    configuration_path = tmp_path / ".mongodb/mongosh/config"
    configuration_path.parent.mkdir(parents=True)
    configuration_path.write_text(json.dumps({"enableTelemetry": False, "updateURL": "", "snippetIndexSourceURLs": ""}))
    script = f"""
        db = db.getSiblingDB("{database.name}");
        const session = db.getMongo().startSession();
        session.withTransaction(() => session.getDatabase(db.getName()).entries.insertMany([{{}}, {{}}]));
        print(db.entries.countDocuments(), db.stats().objects, db.entries.stats().count, db.getCollectionNames()[0],
              db.getMongo().getDBNames().includes(db.getName()), db.getSiblingDB("admin").getUser("root").user);
    """
    output = run_tool("mongosh", cluster.get_uri(), "--quiet", "--eval", script, HOME=str(tmp_path))
    assert output.split() == ["2", "2", "2", "entries", "true", "root"]


def test_rust_driver(cluster: Cluster, database: Database) -> None:
    manifest_path = Path(__file__).with_name("rust_driver") / "Cargo.toml"
    # An example, because a second binary in the repository would make `cargo install --git` ambiguous.
    options = ["--quiet", "--manifest-path", manifest_path, "--example", "check"]
    run_tool("cargo", "run", *options, "--", cluster.get_uri(), database.name)
    assert database.counters.find_one({"_id": 0}) == {"_id": 0, "value": 20}
