"""Checks drops and restores in databases whose declared indexes lack the collation of the schema's newest version.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
from typing import Any, Literal

import pytest
from pymongo.collection import Collection
from pymongo.database import Database

from cli.admin_tool_cases import CASE_INSENSITIVE, DRAFT_TTL, apply_schema, count_after_expiry
from cli.administration_cases import create_deployment, require_success
from faults.deployment import Deployment
from faults.harness import Cluster, Verdict, capture_status, define_case, require_condition
from schemas.dumped_collation_cases import DOCUMENT_COUNT, RANGE_FILTER, build_old_documents, judge_dump_and_restore
from schemas.unknown_collation_cases import UNIQUE_INDEX, upgrade_deployment

EXPLICIT_COLLATION = {"collation": CASE_INSENSITIVE}
# These filters match "Published" only under the simple collation.
RANGE_TTL = DRAFT_TTL | RANGE_FILTER
RANGE_UNIQUE_INDEX = UNIQUE_INDEX | RANGE_FILTER

Migration = Literal["upgrade", "restore", None]


def require_schema_error(cluster: Cluster, database: Database) -> None:
    database.tags.find_one()
    description = cluster.client.admin.command("describeDatabase", database.name)
    require_condition(description.get("schemaError"), "the adoption fails")


def create_failed_adoption(
    cluster: Cluster,
    adopted_index: dict[str, Any],
    pending_index: dict[str, Any],
    migration: Migration,
    is_collated: bool = True,
) -> tuple[str, Collection]:
    """Return the URI and a collection with `adopted_index`. Duplicate tags block the version with `pending_index`."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"]) if migration == "upgrade" else None
    if deployment:
        cluster.client = deployment.create_client()
    apply_schema(cluster)
    database = cluster.create_database(schema="journal")
    entries = database.create_collection("entries", collation=CASE_INSENSITIVE if is_collated else None)
    apply_schema(cluster, entries=[adopted_index])
    database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    apply_schema(cluster, entries=[pending_index], tags=[UNIQUE_INDEX])
    if deployment:
        upgrade_deployment(cluster, deployment)
    elif migration == "restore":
        path = cluster.temporary_directory / "backup"
        cluster.run_cli("backup", "--all", "--output", path)
        cluster.run_cli("restore", "--drop", "--input", path)
    require_schema_error(cluster, database)
    return (deployment or cluster).get_uri(), entries


def insert_after_drop(
    cluster: Cluster, adopted_index: dict[str, Any], pending_index: dict[str, Any], migration: Migration, state: str
) -> Verdict:
    """Drop the collated collection, and insert old documents with `state`."""
    _, entries = create_failed_adoption(cluster, adopted_index, pending_index, migration)
    entries.drop()
    entries.insert_many(build_old_documents(state))
    document_count = count_after_expiry(entries)
    has_collation = "collation" in entries.index_information()["ttl"]
    return document_count == DOCUMENT_COUNT, f"{document_count=}, the index {has_collation=}"


@pytest.mark.slow
@define_case()
def check_early_collation_removal_after_upgrade(cluster: Cluster) -> Verdict:
    """A drop in an upgraded database does not widen a TTL whose collation only an unadopted version removes."""
    return insert_after_drop(cluster, RANGE_TTL | EXPLICIT_COLLATION, RANGE_TTL, "upgrade", "Published")


@pytest.mark.slow
@define_case()
def check_early_collation_removal_after_upgrade_control(cluster: Cluster) -> Verdict:
    """The same holds if the unadopted version keeps the collation."""
    index = RANGE_TTL | EXPLICIT_COLLATION
    return insert_after_drop(cluster, index, index, "upgrade", "Published")


def restore_uncollated_collection(cluster: Cluster) -> Verdict:
    """Restore the dump of an uncollated collection that has exactly the adopted index of the target."""
    index = RANGE_UNIQUE_INDEX | EXPLICIT_COLLATION
    uri, target = create_failed_adoption(cluster, index, RANGE_UNIQUE_INDEX, "upgrade")
    source = cluster.create_database("user_b").entries
    source.database.command("createIndexes", "entries", indexes=[index])
    source.insert_many(build_old_documents("Published"))
    return judge_dump_and_restore(cluster, uri, source, target)


@pytest.mark.slow
@define_case()
def check_ttl_after_drop_with_pending_collation(cluster: Cluster) -> Verdict:
    """After a drop, a TTL deletes nothing that the unadopted version keeps by declaring the dropped collation."""
    return insert_after_drop(cluster, RANGE_TTL, RANGE_TTL | EXPLICIT_COLLATION, None, "Published")


@pytest.mark.slow
@define_case()
def check_ttl_after_drop_with_pending_collation_control(cluster: Cluster) -> Verdict:
    """The same holds if that version declares another collation than the dropped one."""
    return insert_after_drop(cluster, RANGE_TTL, RANGE_TTL | {"collation": {"locale": "fr"}}, None, "Published")


@pytest.mark.slow
@define_case()
def check_ttl_after_drop_with_pending_removal(cluster: Cluster) -> Verdict:
    """After a drop, a TTL deletes nothing that the unadopted version keeps by declaring the simple collation."""
    pending_index = DRAFT_TTL | {"collation": {"locale": "simple"}}
    return insert_after_drop(cluster, DRAFT_TTL | EXPLICIT_COLLATION, pending_index, None, "Draft")


def restore_collated_collection(cluster: Cluster, migration: Migration) -> Verdict:
    """Restore the dump of a collated collection into an uncollated one whose index inherits in every version."""
    uri, target = create_failed_adoption(cluster, RANGE_UNIQUE_INDEX, RANGE_UNIQUE_INDEX, migration, is_collated=False)
    source = cluster.create_database("user_b").create_collection("entries", collation=CASE_INSENSITIVE)
    source.database.command("createIndexes", "entries", indexes=[RANGE_UNIQUE_INDEX])
    source.insert_many(build_old_documents("Published"))
    return judge_dump_and_restore(cluster, uri, source, target)


@pytest.mark.slow
@define_case()
def check_collated_dump_beside_schema_error(cluster: Cluster) -> Verdict:
    """An inheriting unique index of a restored database with a schemaError refuses no document of a collated dump."""
    return restore_collated_collection(cluster, "restore")


@pytest.mark.slow
@define_case()
def check_collated_dump_beside_schema_error_control(cluster: Cluster) -> Verdict:
    """The same holds in a database that was not restored."""
    return restore_collated_collection(cluster, None)


def upgrade_collated_databases(
    cluster: Cluster, index: dict[str, Any], is_stale: bool
) -> tuple[Deployment, Collection, Collection]:
    """Upgrade two collated collections with `index`. The first has documents, and was dropped before if `is_stale`."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    source, target = (
        cluster.create_database(name, schema="journal").create_collection("entries", collation=CASE_INSENSITIVE)
        for name in ("user_a", "user_b")
    )
    apply_schema(cluster, entries=[index])
    require_condition(index["name"] in target.index_information(), "the target adopts the index")
    if is_stale:
        source.drop()
    source.insert_many(build_old_documents("Published"))
    upgrade_deployment(cluster, deployment)
    return deployment, source, target


def copy_between_upgraded_databases(cluster: Cluster, is_stale: bool) -> Verdict:
    deployment, source, target = upgrade_collated_databases(cluster, RANGE_UNIQUE_INDEX, is_stale)
    return judge_dump_and_restore(cluster, deployment.get_uri(), source, target)


@pytest.mark.slow
@define_case()
def check_stale_dump_into_collated_collection(cluster: Cluster) -> Verdict:
    """mongorestore --drop copies all documents under a stale unique index to another database of the same schema."""
    return copy_between_upgraded_databases(cluster, is_stale=True)


@pytest.mark.slow
@define_case()
def check_stale_dump_into_collated_collection_control(cluster: Cluster) -> Verdict:
    """The same holds if the source was never dropped."""
    return copy_between_upgraded_databases(cluster, is_stale=False)


def restore_upgraded_backup(cluster: Cluster, is_stale: bool) -> Verdict:
    deployment, entries, _ = upgrade_collated_databases(cluster, RANGE_TTL, is_stale)
    require_condition(count_after_expiry(entries) == DOCUMENT_COUNT, "the upgrade keeps the documents")
    path = deployment.directory / "backup"
    require_success(deployment, "backup", "--all", "--output", path)
    require_success(deployment, "restore", "--drop", "--input", path)
    document_count = count_after_expiry(entries)
    return document_count == DOCUMENT_COUNT, f"{document_count=}"


@pytest.mark.slow
@define_case()
def check_backup_of_stale_range_ttl(cluster: Cluster) -> Verdict:
    """A restored backup keeps the documents that a TTL's string range excludes only under its stale collation."""
    return restore_upgraded_backup(cluster, is_stale=True)


@pytest.mark.slow
@define_case()
def check_backup_of_stale_range_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds if the collection was never dropped."""
    return restore_upgraded_backup(cluster, is_stale=False)


@pytest.mark.slow
@define_case()
def check_dump_after_early_collation_removal_and_upgrade(cluster: Cluster) -> Verdict:
    """mongorestore --drop into an upgraded database keeps the documents that its adopted unique index permits."""
    return restore_uncollated_collection(cluster)


@pytest.mark.slow
@define_case()
def check_collated_dump_beside_schema_error_after_upgrade(cluster: Cluster) -> Verdict:
    """An inheriting unique index of an upgraded database with a schemaError refuses no document of a collated dump."""
    return restore_collated_collection(cluster, "upgrade")


@pytest.mark.slow
@define_case()
def check_collated_drop_beside_schema_error_after_upgrade(cluster: Cluster) -> Verdict:
    """An upgraded database drops a collated collection whose unique index the unadopted version lacks."""
    _, entries = create_failed_adoption(cluster, UNIQUE_INDEX, {"key": {"state": 1}, "name": "state"}, "upgrade")
    entries.insert_one({"name": "work"})
    status, document_count = capture_status(entries.drop), entries.count_documents({})
    return (status, document_count) == ("ok", 0), f"drop: {status}, {document_count=}"


@pytest.mark.slow
@define_case()
def check_large_backup_of_stale_range_ttl(cluster: Cluster) -> Verdict:
    """A restored backup keeps what a stale collation excludes, also if the adoption's index build has many steps."""
    deployment, entries, _ = upgrade_collated_databases(cluster, RANGE_TTL, is_stale=True)
    entries.insert_many(document for _ in range(499) for document in build_old_documents("Published"))
    path = deployment.directory / "backup"
    require_success(deployment, "backup", "--all", "--output", path)
    require_success(deployment, "restore", "--drop", "--input", path)
    document_count = count_after_expiry(entries)
    return document_count == 500 * DOCUMENT_COUNT, f"{document_count=}"
