"""Checks the drop of a collated collection in a database that has an unadopted schema version.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os

import pytest

from dumps import restore_dump, write_dump
from harness import Cluster, require_condition
from outcomes import capture_status
from scenarios.dumped_collations import CASE_INSENSITIVE
from scenarios.failed_adoptions import UNIQUE_INDEX, Migration, create_failed_adoption, upgrade_deployment
from scenarios.operations import create_deployment
from scenarios.two_regions import apply_schema

NOTE_COUNT = 20_000
TAG_COUNT = 100_000


@pytest.mark.slow
@pytest.mark.parametrize("migration", ["restore", None], ids=["trigger", "control"])
def test_own_dump_beside_schema_error(small_cluster: Cluster, migration: Migration) -> None:
    """mongorestore --drop of its own dump leaves a restored database with a schemaError all of its documents.

    Restore a database from its own dump. The restore may fail, but must not empty the uncollated collection.

    Control: the same holds in a database that was not restored.
    """
    uri, entries = create_failed_adoption(small_cluster, UNIQUE_INDEX, UNIQUE_INDEX, migration)
    notes = entries.database.notes
    entries.insert_one({"name": "work"})
    notes.insert_many({"_id": index} for index in range(NOTE_COUNT))
    result = restore_dump(uri, write_dump(uri, small_cluster.temporary_directory), "user_a", "--drop")
    note_count = notes.count_documents({})
    assert note_count == NOTE_COUNT, f"{result.returncode=}, {note_count=}, {result.stderr=}"


def drop_during_adoption(cluster: Cluster, first_binary: str) -> None:
    """Drop a collated collection while a valid version builds indexes of another collection for over 1 s."""
    deployment = create_deployment(cluster, first_binary)
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    database = cluster.create_named_database(schema="journal")
    entries = database.create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(cluster, entries=[UNIQUE_INDEX])
    database.tags.insert_many({"_id": index} for index in range(TAG_COUNT))
    upgrade_deployment(cluster, deployment)
    entries.find_one()
    previous_version = cluster.client.admin.command("describeDatabase", database.name)["schemaVersion"]
    indexes = [{"key": {f"field_{index}": 1}, "name": f"field_{index}"} for index in range(20)]
    apply_schema(cluster, entries=[UNIQUE_INDEX], tags=indexes)
    status = capture_status(entries.drop)
    description = cluster.client.admin.command("describeDatabase", database.name)
    require_condition(description["schemaVersion"] == previous_version, "the adoption is still running")
    assert status == "ok", f"drop: {status}, schemaError={description.get('schemaError')}"


@pytest.mark.slow
def test_drop_during_adoption(small_cluster: Cluster) -> None:
    """An upgraded database without a schemaError drops a collated collection during an adoption."""
    drop_during_adoption(small_cluster, os.environ["HEARTHDB_6D89D5C"])


@pytest.mark.slow
def test_drop_during_adoption_control(small_cluster: Cluster) -> None:
    """The same holds if the database adopted the previous version under this release."""
    drop_during_adoption(small_cluster, small_cluster.binary)
