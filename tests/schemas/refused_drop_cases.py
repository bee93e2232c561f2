"""Checks the drop of a collated collection in a database that has an unadopted schema version.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os

import pytest

from cli.admin_tool_cases import CASE_INSENSITIVE, apply_schema
from cli.administration_cases import create_deployment
from dumps import restore_dump, write_dump
from faults.harness import Cluster, Verdict, capture_status, define_case, require_condition
from schemas.unadopted_collation_cases import Migration, create_failed_adoption
from schemas.unknown_collation_cases import UNIQUE_INDEX, upgrade_deployment

NOTE_COUNT = 20_000
TAG_COUNT = 100_000


def restore_own_dump(cluster: Cluster, migration: Migration) -> Verdict:
    """Restore a database from its own dump. The restore may fail, but must not empty the uncollated collection."""
    uri, entries = create_failed_adoption(cluster, UNIQUE_INDEX, UNIQUE_INDEX, migration)
    notes = entries.database.notes
    entries.insert_one({"name": "work"})
    notes.insert_many({"_id": index} for index in range(NOTE_COUNT))
    result = restore_dump(uri, write_dump(uri, cluster.temporary_directory), "user_a", "--drop")
    note_count = notes.count_documents({})
    return note_count == NOTE_COUNT, f"{result.returncode=}, {note_count=}, {result.stderr=}"


@pytest.mark.slow
@define_case()
def check_own_dump_beside_schema_error(cluster: Cluster) -> Verdict:
    """mongorestore --drop of its own dump leaves a restored database with a schemaError all of its documents."""
    return restore_own_dump(cluster, "restore")


@pytest.mark.slow
@define_case()
def check_own_dump_beside_schema_error_control(cluster: Cluster) -> Verdict:
    """The same holds in a database that was not restored."""
    return restore_own_dump(cluster, None)


def drop_during_adoption(cluster: Cluster, first_binary: str) -> Verdict:
    """Drop a collated collection while a valid version builds indexes of another collection for over 1 s."""
    deployment = create_deployment(cluster, first_binary)
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    database = cluster.create_database(schema="journal")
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
    return status == "ok", f"drop: {status}, schemaError={description.get('schemaError')}"


@pytest.mark.slow
@define_case()
def check_drop_during_adoption(cluster: Cluster) -> Verdict:
    """An upgraded database without a schemaError drops a collated collection during an adoption."""
    return drop_during_adoption(cluster, os.environ["HEARTHDB_6D89D5C"])


@pytest.mark.slow
@define_case()
def check_drop_during_adoption_control(cluster: Cluster) -> Verdict:
    """The same holds if the database adopted the previous version under this release."""
    return drop_during_adoption(cluster, cluster.options.binary)
