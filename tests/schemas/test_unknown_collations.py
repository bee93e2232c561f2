# mypy: disable-error-code="arg-type"
"""Checks the collations and longer TTLs of declared indexes after an upgrade or a restore.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import subprocess
from typing import Any

import pytest
from pymongo.collection import Collection

from documents import get_time
from dumps import restore_dump, write_dump
from faults.deployment import Deployment
from harness import Cluster, Document, poll_until, require_condition
from outcomes import capture_status
from scenarios.dumped_collations import CASE_INSENSITIVE
from scenarios.failed_adoptions import DAY_S, UNIQUE_INDEX, upgrade_deployment
from scenarios.operations import create_deployment
from scenarios.two_regions import DRAFT_TTL, apply_schema, count_after_expiry


def restore_collated_dump(cluster: Cluster, first_binary: str) -> None:
    """Dump a collated collection into a database that adopted the same schema version under `first_binary`."""
    deployment = create_deployment(cluster, first_binary)
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    source = cluster.create_named_database("user_a", schema="journal").create_collection(
        "entries", collation=CASE_INSENSITIVE
    )
    source.insert_one({"state": "published", "at": get_time()})
    apply_schema(cluster, entries=[DRAFT_TTL])
    target = cluster.create_named_database("user_b", schema="journal").entries
    require_condition("ttl" in target.index_information(), "the target adopts the index")
    upgrade_deployment(cluster, deployment)
    result = restore_dump(
        deployment.get_uri(), write_dump(deployment.get_uri(), deployment.directory), "user_b", "--drop"
    )
    document_count = target.count_documents({})
    assert (result.returncode, document_count) == (0, 1), f"{result.returncode=}, {document_count=}, {result.stderr=}"


@pytest.mark.slow
def test_collated_dump_into_upgraded_database(small_cluster: Cluster) -> None:
    """mongorestore restores a collated collection into a database that last adopted its schema under 6d89d5c."""
    restore_collated_dump(small_cluster, os.environ["HEARTHDB_6D89D5C"])


@pytest.mark.slow
def test_collated_dump_into_upgraded_database_control(small_cluster: Cluster) -> None:
    """The same holds if the database adopted its schema under this release."""
    restore_collated_dump(small_cluster, small_cluster.binary)


@pytest.mark.parametrize(
    "is_restored", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_drop_in_restored_database_with_failed_adoption(small_cluster: Cluster, is_restored: bool) -> None:
    """A drop keeps the declared TTL and the inherited collation, in a restored database with a schemaError.

    Drop a collated collection while duplicates in another collection keep its database from adopting a version.

    Control: the same holds without the restore.
    """
    apply_schema(small_cluster)
    database, path = small_cluster.create_named_database(schema="journal"), small_cluster.temporary_directory / "backup"
    entries = database.create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(small_cluster, entries=[DRAFT_TTL, UNIQUE_INDEX])
    database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    apply_schema(small_cluster, entries=[DRAFT_TTL, UNIQUE_INDEX], tags=[UNIQUE_INDEX])
    if is_restored:
        small_cluster.run_cli("backup", "--all", "--output", path)
        small_cluster.run_cli("restore", "--drop", "--input", path)
    entries.drop()
    indexes = entries.index_information()
    ttl_seconds, has_collation = indexes["ttl"].get("expireAfterSeconds"), "collation" in indexes["name"]
    is_correct = ttl_seconds == DRAFT_TTL["expireAfterSeconds"] and has_collation and "collation" in entries.options()
    description = f"options={entries.options()}, {ttl_seconds=}, the unique index {has_collation=}"
    assert is_correct, description


def create_longer_ttl(
    cluster: Cluster, collation: dict[str, Any] | None, indexes: list[dict[str, Any]], is_dropped: bool
) -> tuple[Deployment, Collection[Document]]:
    """Under 6d89d5c, declare `indexes`, and insert 100 documents that only a TTL of a day from collMod keeps."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    entries = cluster.create_named_database(schema="journal").create_collection("entries", collation=collation)
    apply_schema(cluster, entries=indexes)
    if is_dropped:
        entries.drop()
    entries.database.command("collMod", "entries", index={"name": "ttl", "expireAfterSeconds": DAY_S})
    entries.insert_many({"state": "draft", "at": get_time(-7200)} for _ in range(100))
    return deployment, entries


def assert_corrected_database(cluster: Cluster, entries: Collection[Document]) -> None:
    def has_adopted() -> bool:
        entries.find_one()
        return not cluster.client.admin.command("describeDatabase", entries.database.name).get("schemaError")

    require_condition(poll_until(has_adopted, 15), "the adoption succeeds")
    document_count, ttl_seconds = count_after_expiry(entries), entries.index_information()["ttl"]["expireAfterSeconds"]
    assert document_count >= 100, f"{document_count=}, {ttl_seconds=}"


def upgrade_with_violated_version(cluster: Cluster, collation: dict[str, Any] | None, is_stale: bool) -> None:
    """Drop the collection before the upgrade if `is_stale`, and otherwise restore its dump after the upgrade."""
    deployment, entries = create_longer_ttl(cluster, collation, [DRAFT_TTL], is_dropped=is_stale)
    entries.database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    apply_schema(cluster, entries=[DRAFT_TTL], tags=[UNIQUE_INDEX])
    upgrade_deployment(cluster, deployment)
    if not is_stale:
        path = write_dump(deployment.get_uri(), deployment.directory)
        require_condition(restore_dump(deployment.get_uri(), path, "user_a", "--drop").returncode == 0, "it succeeds")
    require_condition(count_after_expiry(entries) == 100, "the documents remain until the adoption")
    entries.database.tags.delete_one({})
    assert_corrected_database(cluster, entries)


@pytest.mark.slow
@pytest.mark.parametrize("collation", [CASE_INSENSITIVE, None], ids=["trigger", "control"])
def test_longer_ttl_with_stale_collation(small_cluster: Cluster, collation: dict[str, Any] | None) -> None:
    """A failed adoption keeps a TTL that collMod lengthened after the drop of a collated collection.

    Control: the same holds if the dropped collection had no collation.
    """
    upgrade_with_violated_version(small_cluster, collation, is_stale=True)


@pytest.mark.slow
@pytest.mark.parametrize("collation", [CASE_INSENSITIVE, None], ids=["trigger", "control"])
def test_longer_ttl_in_collated_dump(small_cluster: Cluster, collation: dict[str, Any] | None) -> None:
    """mongorestore --drop keeps a collated collection's longer TTL in an upgraded database with a schemaError.

    Control: the same holds without the collation.
    """
    upgrade_with_violated_version(small_cluster, collation, is_stale=False)


@pytest.mark.slow
@pytest.mark.parametrize("states", [["Published", "Published"], ["published", "published"]], ids=["trigger", "control"])
def test_longer_ttl_after_failed_readoption(small_cluster: Cluster, states: list[str]) -> None:
    """A longer TTL survives an upgrade after which the documents violate the rebuilt index of the same version.

    The unique index's filter matches "Published" only under the simple collation, and "published" under neither.

    Control: the same holds if they do not violate it.
    """
    unique_index = UNIQUE_INDEX | {"partialFilterExpression": {"state": {"$lt": "b"}}}
    deployment, entries = create_longer_ttl(small_cluster, CASE_INSENSITIVE, [DRAFT_TTL, unique_index], is_dropped=True)
    entries.insert_many({"name": "work", "state": state} for state in states)
    upgrade_deployment(small_cluster, deployment)
    require_condition(count_after_expiry(entries) == 102, "the upgrade keeps the documents")
    entries.delete_one({"name": "work"})
    assert_corrected_database(small_cluster, entries)


@pytest.mark.slow
@pytest.mark.parametrize("collation", [CASE_INSENSITIVE, None], ids=["trigger", "control"])
def test_added_ttl_after_upgrade(small_cluster: Cluster, collation: dict[str, Any] | None) -> None:
    """An upgrade keeps the TTL that collMod has added to a declared index of a collated collection.

    Control: the same holds without the collation.
    """
    deployment, entries = create_longer_ttl(
        small_cluster, collation, [{"key": {"at": 1}, "name": "ttl"}], is_dropped=False
    )
    upgrade_deployment(small_cluster, deployment)
    ttl_seconds = entries.index_information()["ttl"].get("expireAfterSeconds")
    assert ttl_seconds == DAY_S, f"{ttl_seconds=}"


@pytest.mark.slow
@pytest.mark.parametrize("collation", [CASE_INSENSITIVE, None], ids=["trigger", "control"])
def test_longer_ttl_in_backup_after_failed_adoption(small_cluster: Cluster, collation: dict[str, Any] | None) -> None:
    """A backup has the longer TTL of an index with a stale collation, although an adoption has failed to rebuild it.

    Control: the same holds if the dropped collection had no collation.
    """
    deployment, entries = create_longer_ttl(small_cluster, collation, [DRAFT_TTL], is_dropped=True)
    entries.database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    upgrade_deployment(small_cluster, deployment)
    apply_schema(small_cluster, entries=[DRAFT_TTL], tags=[UNIQUE_INDEX])
    require_condition(count_after_expiry(entries) == 100, "the failed adoption keeps the documents")
    path, environment = deployment.directory / "backup", {**os.environ, "HEARTHDB_URI": deployment.get_uri()}
    for arguments in (["backup", "--all", "--output"], ["restore", "--drop", "--input"]):
        command = [small_cluster.binary, *arguments, path]
        subprocess.run(command, env=environment, capture_output=True, check=True, timeout=120)
    entries.database.tags.delete_one({})
    assert_corrected_database(small_cluster, entries)


def insert_after_upgrade(cluster: Cluster, index_options: dict[str, Any], drops_before_upgrade: bool) -> None:
    """Drop a collated collection of 6d89d5c. Its indexes must still ignore case."""
    indexes = [DRAFT_TTL | index_options, UNIQUE_INDEX | {"sparse": True} | index_options]
    deployment, entries = create_longer_ttl(cluster, CASE_INSENSITIVE, indexes, is_dropped=drops_before_upgrade)
    upgrade_deployment(cluster, deployment)
    if not drops_before_upgrade:
        entries.drop()
    entries.insert_many({"state": state, "at": get_time(-2 * DAY_S), "is_old": True} for state in ("draft", "Draft"))
    status = capture_status(entries.insert_many, [{"name": "work"}, {"name": "Work"}])
    count_after_expiry(entries)
    states, names = entries.distinct("state", {"is_old": True}), sorted(entries.distinct("name"))
    assert (states, names) == ([], ["work"]), f"{states=}, {names=}, insert: {status}"


@pytest.mark.slow
@pytest.mark.parametrize("index_options", [{}, {"collation": CASE_INSENSITIVE}], ids=["trigger", "control"])
def test_drop_after_upgrade(small_cluster: Cluster, index_options: dict[str, Any]) -> None:
    """A drop keeps the inherited collation in a database that last adopted its schema under 6d89d5c.

    Control: it keeps a collation that the indexes declare.
    """
    insert_after_upgrade(small_cluster, index_options, drops_before_upgrade=False)


@pytest.mark.slow
@pytest.mark.parametrize("index_options", [{}, {"collation": CASE_INSENSITIVE}], ids=["trigger", "control"])
def test_drop_before_upgrade(small_cluster: Cluster, index_options: dict[str, Any]) -> None:
    """An upgrade keeps the inherited collation that a drop under 6d89d5c has left.

    Control: it keeps a collation that the indexes declare.
    """
    insert_after_upgrade(small_cluster, index_options, drops_before_upgrade=True)


@pytest.mark.slow
@pytest.mark.parametrize("collation", [CASE_INSENSITIVE, None], ids=["trigger", "control"])
def test_dump_with_stale_collation(small_cluster: Cluster, collation: dict[str, Any] | None) -> None:
    """mongorestore --drop restores a dump whose TTL index has the collation of a collection that 6d89d5c dropped.

    Control: the same holds if the dropped collection had no collation.
    """
    deployment, entries = create_longer_ttl(small_cluster, collation, [DRAFT_TTL], is_dropped=True)
    upgrade_deployment(small_cluster, deployment)
    path = write_dump(deployment.get_uri(), deployment.directory)
    exit_code = restore_dump(deployment.get_uri(), path, "user_a", "--drop").returncode
    document_count = count_after_expiry(entries)
    assert (exit_code, document_count) == (0, 100), f"{exit_code=}, {document_count=}"
