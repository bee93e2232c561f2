"""A backup is restorable whatever has happened to the views that other views read."""

from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, Database, assert_promise, generate_name, run_hearthdb
from scenarios.backups import write_backup

CASE_INSENSITIVE = {"locale": "en", "strength": 2}
DOCUMENT_COUNT = 100


def recreate_with_collation(database: Database) -> None:
    database.drop_collection("active")
    database.command("create", "active", viewOn="entries", pipeline=[], collation=CASE_INSENSITIVE)


def add_first_stage(database: Database) -> None:
    database.command("collMod", "active", viewOn="entries", pipeline=[{"$match": {"is_deleted": None}}])


@pytest.mark.parametrize(
    ("change", "dependent_name"),
    [
        pytest.param("collation", "nearby", id="collation"),
        pytest.param("first_stage", "nearby", id="first_stage"),
        pytest.param("none", "nearby", id="control_without_change"),
        pytest.param("collation", "a_nearby", id="control_with_earlier_name"),
    ],
)
def test_restore_after_change_of_source_view(
    small_cluster: Cluster, tmp_path: Path, change: str, dependent_name: str
) -> None:
    """The view `dependent_name` reads the view `active`, which then changes. A restore creates views in name order."""
    database = small_cluster.create_database()
    database.entries.create_index({"location": "2dsphere"})
    database.entries.insert_many({"_id": index, "location": [1, 2]} for index in range(DOCUMENT_COUNT))
    database.command("create", "active", viewOn="entries", pipeline=[])
    geo_near = {"$geoNear": {"near": {"type": "Point", "coordinates": [1, 2]}, "distanceField": "distance"}}
    pipeline = [geo_near if change == "first_stage" else {"$limit": 10}]
    database.command("create", dependent_name, viewOn="active", pipeline=pipeline)
    try:
        {"collation": recreate_with_collation, "first_stage": add_first_stage}.get(change, lambda _: None)(database)
    except OperationFailure:
        # A refusal of the change keeps the backup restorable too.
        assert change != "none"

    path, copy_name = write_backup(small_cluster, tmp_path, database), generate_name()
    arguments = ("--input", path, "--as", copy_name, "--dir", small_cluster.directory)
    result = run_hearthdb("restore", *arguments, check=False)

    assert_promise(result.returncode == 0, f"the backup is restored, but restore printed {result.stderr!r}")
    assert small_cluster.client[copy_name].entries.count_documents({}) == DOCUMENT_COUNT
