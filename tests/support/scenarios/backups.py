"""Writes and restores backups, and compares their contents."""

import json
from pathlib import Path

import bson

from harness import Cluster, Database, Document, generate_name, run_hearthdb

UNIQUE_TITLE = {"key": {"title": 1}, "name": "by_title", "unique": True}


def read_contents(database: Database) -> Document:
    """Returns the options, indexes and encoded documents of each collection."""
    return {
        collection["name"]: (
            collection["options"],
            database[collection["name"]].index_information(),
            [bson.encode(document) for document in database[collection["name"]].find().sort("_id")],
        )
        for collection in database.list_collections()
    }


def write_backup(cluster: Cluster, directory: Path, *databases: Database) -> Path:
    path = directory / generate_name("backup")
    run_hearthdb("backup", *(database.name for database in databases), "--output", path, "--dir", cluster.directory)
    return path


def restore_backup(cluster: Cluster, path: Path, *arguments: object, check: bool = True) -> list[Document]:
    """Returns the failures, followed by the summary."""
    result = run_hearthdb("restore", "--input", path, *arguments, "--dir", cluster.directory, "--json", check=check)
    assert check or result.returncode != 0, result.stdout
    return [json.loads(line) for line in result.stdout.splitlines()]


def assert_round_trip(cluster: Cluster, directory: Path, database: Database) -> None:
    expected_contents, path = read_contents(database), write_backup(cluster, directory, database)
    database.client.drop_database(database.name)
    restore_backup(cluster, path, "--backup-regions")
    assert read_contents(database) == expected_contents
