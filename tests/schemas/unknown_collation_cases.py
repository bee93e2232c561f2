"""Checks the collations and longer TTLs of declared indexes after an upgrade or a restore.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import subprocess
from typing import Any

import pytest
from pymongo.collection import Collection

from cli.admin_tool_cases import CASE_INSENSITIVE, DRAFT_TTL, apply_schema, count_after_expiry
from cli.administration_cases import create_deployment
from dumps import restore_dump, write_dump
from faults.deployment import Deployment
from faults.harness import (
    Cluster,
    Verdict,
    capture_status,
    define_case,
    get_time,
    require_condition,
    wait_until,
)

DAY_S = 86_400
UNIQUE_INDEX = {"key": {"name": 1}, "name": "name", "unique": True}


def upgrade_deployment(cluster: Cluster, deployment: Deployment) -> None:
    deployment.stop_nodes()
    deployment.binary = cluster.options.binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after its restart")


def restore_collated_dump(cluster: Cluster, first_binary: str) -> Verdict:
    """Dump a collated collection into a database that adopted the same schema version under `first_binary`."""
    deployment = create_deployment(cluster, first_binary)
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    source = cluster.create_database("user_a", schema="journal").create_collection(
        "entries", collation=CASE_INSENSITIVE
    )
    source.insert_one({"state": "published", "at": get_time()})
    apply_schema(cluster, entries=[DRAFT_TTL])
    target = cluster.create_database("user_b", schema="journal").entries
    require_condition("ttl" in target.index_information(), "the target adopts the index")
    upgrade_deployment(cluster, deployment)
    result = restore_dump(
        deployment.get_uri(), write_dump(deployment.get_uri(), deployment.directory), "user_b", "--drop"
    )
    document_count = target.count_documents({})
    return (result.returncode, document_count) == (0, 1), f"{result.returncode=}, {document_count=}, {result.stderr=}"


@pytest.mark.slow
@define_case()
def check_collated_dump_into_upgraded_database(cluster: Cluster) -> Verdict:
    """mongorestore restores a collated collection into a database that last adopted its schema under 6d89d5c."""
    return restore_collated_dump(cluster, os.environ["HEARTHDB_6D89D5C"])


@pytest.mark.slow
@define_case()
def check_collated_dump_into_upgraded_database_control(cluster: Cluster) -> Verdict:
    """The same holds if the database adopted its schema under this release."""
    return restore_collated_dump(cluster, cluster.options.binary)


def drop_after_failed_adoption(cluster: Cluster, is_restored: bool) -> Verdict:
    """Drop a collated collection while duplicates in another collection keep its database from adopting a version."""
    apply_schema(cluster)
    database, path = cluster.create_database(schema="journal"), cluster.temporary_directory / "backup"
    entries = database.create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(cluster, entries=[DRAFT_TTL, UNIQUE_INDEX])
    database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    apply_schema(cluster, entries=[DRAFT_TTL, UNIQUE_INDEX], tags=[UNIQUE_INDEX])
    if is_restored:
        cluster.run_cli("backup", "--all", "--output", path)
        cluster.run_cli("restore", "--drop", "--input", path)
    entries.drop()
    indexes = entries.index_information()
    ttl_seconds, has_collation = indexes["ttl"].get("expireAfterSeconds"), "collation" in indexes["name"]
    is_correct = ttl_seconds == DRAFT_TTL["expireAfterSeconds"] and has_collation and "collation" in entries.options()
    return is_correct, f"options={entries.options()}, {ttl_seconds=}, the unique index {has_collation=}"


@define_case()
def check_drop_in_restored_database_with_failed_adoption(cluster: Cluster) -> Verdict:
    """A drop keeps the declared TTL and the inherited collation, in a restored database with a schemaError."""
    return drop_after_failed_adoption(cluster, is_restored=True)


@pytest.mark.slow
@define_case()
def check_drop_in_restored_database_with_failed_adoption_control(cluster: Cluster) -> Verdict:
    """The same holds without the restore."""
    return drop_after_failed_adoption(cluster, is_restored=False)


def create_longer_ttl(
    cluster: Cluster, collation: dict[str, Any] | None, indexes: list[dict[str, Any]], is_dropped: bool
) -> tuple[Deployment, Collection]:
    """Under 6d89d5c, declare `indexes`, and insert 100 documents that only a TTL of a day from collMod keeps."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    entries = cluster.create_database(schema="journal").create_collection("entries", collation=collation)
    apply_schema(cluster, entries=indexes)
    if is_dropped:
        entries.drop()
    entries.database.command("collMod", "entries", index={"name": "ttl", "expireAfterSeconds": DAY_S})
    entries.insert_many({"state": "draft", "at": get_time(-7200)} for _ in range(100))
    return deployment, entries


def judge_corrected_database(cluster: Cluster, entries: Collection) -> Verdict:
    def has_adopted() -> bool:
        entries.find_one()
        return not cluster.client.admin.command("describeDatabase", entries.database.name).get("schemaError")

    require_condition(wait_until(has_adopted, 15), "the adoption succeeds")
    document_count, ttl_seconds = count_after_expiry(entries), entries.index_information()["ttl"]["expireAfterSeconds"]
    return document_count >= 100, f"{document_count=}, {ttl_seconds=}"


def upgrade_with_violated_version(cluster: Cluster, collation: dict[str, Any] | None, is_stale: bool) -> Verdict:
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
    return judge_corrected_database(cluster, entries)


@pytest.mark.slow
@define_case()
def check_longer_ttl_with_stale_collation(cluster: Cluster) -> Verdict:
    """A failed adoption keeps a TTL that collMod lengthened after the drop of a collated collection."""
    return upgrade_with_violated_version(cluster, CASE_INSENSITIVE, is_stale=True)


@pytest.mark.slow
@define_case()
def check_longer_ttl_with_stale_collation_control(cluster: Cluster) -> Verdict:
    """The same holds if the dropped collection had no collation."""
    return upgrade_with_violated_version(cluster, None, is_stale=True)


@pytest.mark.slow
@define_case()
def check_longer_ttl_in_collated_dump(cluster: Cluster) -> Verdict:
    """mongorestore --drop keeps a collated collection's longer TTL in an upgraded database with a schemaError."""
    return upgrade_with_violated_version(cluster, CASE_INSENSITIVE, is_stale=False)


@pytest.mark.slow
@define_case()
def check_longer_ttl_in_collated_dump_control(cluster: Cluster) -> Verdict:
    """The same holds without the collation."""
    return upgrade_with_violated_version(cluster, None, is_stale=False)


def upgrade_with_partial_unique_index(cluster: Cluster, states: list[str]) -> Verdict:
    """The unique index's filter matches "Published" only under the simple collation, and "published" under neither."""
    unique_index = UNIQUE_INDEX | {"partialFilterExpression": {"state": {"$lt": "b"}}}
    deployment, entries = create_longer_ttl(cluster, CASE_INSENSITIVE, [DRAFT_TTL, unique_index], is_dropped=True)
    entries.insert_many({"name": "work", "state": state} for state in states)
    upgrade_deployment(cluster, deployment)
    require_condition(count_after_expiry(entries) == 102, "the upgrade keeps the documents")
    entries.delete_one({"name": "work"})
    return judge_corrected_database(cluster, entries)


@pytest.mark.slow
@define_case()
def check_longer_ttl_after_failed_readoption(cluster: Cluster) -> Verdict:
    """A longer TTL survives an upgrade after which the documents violate the rebuilt index of the same version."""
    return upgrade_with_partial_unique_index(cluster, ["Published", "Published"])


@pytest.mark.slow
@define_case()
def check_longer_ttl_after_failed_readoption_control(cluster: Cluster) -> Verdict:
    """The same holds if they do not violate it."""
    return upgrade_with_partial_unique_index(cluster, ["published", "published"])


def upgrade_with_added_ttl(cluster: Cluster, collation: dict[str, Any] | None) -> Verdict:
    deployment, entries = create_longer_ttl(cluster, collation, [{"key": {"at": 1}, "name": "ttl"}], is_dropped=False)
    upgrade_deployment(cluster, deployment)
    ttl_seconds = entries.index_information()["ttl"].get("expireAfterSeconds")
    return ttl_seconds == DAY_S, f"{ttl_seconds=}"


@pytest.mark.slow
@define_case()
def check_added_ttl_after_upgrade(cluster: Cluster) -> Verdict:
    """An upgrade keeps the TTL that collMod has added to a declared index of a collated collection."""
    return upgrade_with_added_ttl(cluster, CASE_INSENSITIVE)


@pytest.mark.slow
@define_case()
def check_added_ttl_after_upgrade_control(cluster: Cluster) -> Verdict:
    """The same holds without the collation."""
    return upgrade_with_added_ttl(cluster, None)


def restore_after_failed_adoption(cluster: Cluster, collation: dict[str, Any] | None) -> Verdict:
    deployment, entries = create_longer_ttl(cluster, collation, [DRAFT_TTL], is_dropped=True)
    entries.database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    upgrade_deployment(cluster, deployment)
    apply_schema(cluster, entries=[DRAFT_TTL], tags=[UNIQUE_INDEX])
    require_condition(count_after_expiry(entries) == 100, "the failed adoption keeps the documents")
    path, environment = deployment.directory / "backup", {**os.environ, "HEARTHDB_URI": deployment.get_uri()}
    for arguments in (["backup", "--all", "--output"], ["restore", "--drop", "--input"]):
        command = [cluster.options.binary, *arguments, path]
        subprocess.run(command, env=environment, capture_output=True, check=True, timeout=120)
    entries.database.tags.delete_one({})
    return judge_corrected_database(cluster, entries)


@pytest.mark.slow
@define_case()
def check_longer_ttl_in_backup_after_failed_adoption(cluster: Cluster) -> Verdict:
    """A backup has the longer TTL of an index with a stale collation, although an adoption has failed to rebuild it."""
    return restore_after_failed_adoption(cluster, CASE_INSENSITIVE)


@pytest.mark.slow
@define_case()
def check_longer_ttl_in_backup_after_failed_adoption_control(cluster: Cluster) -> Verdict:
    """The same holds if the dropped collection had no collation."""
    return restore_after_failed_adoption(cluster, None)


def insert_after_upgrade(cluster: Cluster, index_options: dict[str, Any], drops_before_upgrade: bool) -> Verdict:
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
    return (states, names) == ([], ["work"]), f"{states=}, {names=}, insert: {status}"


@pytest.mark.slow
@define_case()
def check_drop_after_upgrade(cluster: Cluster) -> Verdict:
    """A drop keeps the inherited collation in a database that last adopted its schema under 6d89d5c."""
    return insert_after_upgrade(cluster, {}, drops_before_upgrade=False)


@pytest.mark.slow
@define_case()
def check_drop_after_upgrade_control(cluster: Cluster) -> Verdict:
    """It keeps a collation that the indexes declare."""
    return insert_after_upgrade(cluster, {"collation": CASE_INSENSITIVE}, drops_before_upgrade=False)


@pytest.mark.slow
@define_case()
def check_drop_before_upgrade(cluster: Cluster) -> Verdict:
    """An upgrade keeps the inherited collation that a drop under 6d89d5c has left."""
    return insert_after_upgrade(cluster, {}, drops_before_upgrade=True)


@pytest.mark.slow
@define_case()
def check_drop_before_upgrade_control(cluster: Cluster) -> Verdict:
    """It keeps a collation that the indexes declare."""
    return insert_after_upgrade(cluster, {"collation": CASE_INSENSITIVE}, drops_before_upgrade=True)


def restore_dump_after_earlier_drop(cluster: Cluster, collation: dict[str, Any] | None) -> Verdict:
    deployment, entries = create_longer_ttl(cluster, collation, [DRAFT_TTL], is_dropped=True)
    upgrade_deployment(cluster, deployment)
    path = write_dump(deployment.get_uri(), deployment.directory)
    exit_code = restore_dump(deployment.get_uri(), path, "user_a", "--drop").returncode
    document_count = count_after_expiry(entries)
    return (exit_code, document_count) == (0, 100), f"{exit_code=}, {document_count=}"


@pytest.mark.slow
@define_case()
def check_dump_with_stale_collation(cluster: Cluster) -> Verdict:
    """mongorestore --drop restores a dump whose TTL index has the collation of a collection that 6d89d5c dropped."""
    return restore_dump_after_earlier_drop(cluster, CASE_INSENSITIVE)


@pytest.mark.slow
@define_case()
def check_dump_with_stale_collation_control(cluster: Cluster) -> Verdict:
    """The same holds if the dropped collection had no collation."""
    return restore_dump_after_earlier_drop(cluster, None)
