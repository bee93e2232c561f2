"""Checks drops and restores in databases whose declared indexes lack the collation of the schema's newest version.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
from typing import Any

import pytest
from pymongo.collection import Collection

from faults.deployment import Deployment
from harness import Cluster, Document, require_condition
from outcomes import capture_status
from scenarios.dumped_collations import (
    CASE_INSENSITIVE,
    DOCUMENT_COUNT,
    RANGE_FILTER,
    assert_dump_and_restore,
    build_old_documents,
)
from scenarios.failed_adoptions import (
    UNIQUE_INDEX,
    Migration,
    create_failed_adoption,
    upgrade_deployment,
)
from scenarios.operations import create_deployment, require_success
from scenarios.two_regions import DRAFT_TTL, apply_schema, count_after_expiry

EXPLICIT_COLLATION = {"collation": CASE_INSENSITIVE}
# These filters match "Published" only under the simple collation.
RANGE_TTL = DRAFT_TTL | RANGE_FILTER
RANGE_UNIQUE_INDEX = UNIQUE_INDEX | RANGE_FILTER


def insert_after_drop(
    cluster: Cluster, adopted_index: dict[str, Any], pending_index: dict[str, Any], migration: Migration, state: str
) -> None:
    """Drop the collated collection, and insert old documents with `state`."""
    _, entries = create_failed_adoption(cluster, adopted_index, pending_index, migration)
    entries.drop()
    entries.insert_many(build_old_documents(state))
    document_count = count_after_expiry(entries)
    has_collation = "collation" in entries.index_information()["ttl"]
    assert document_count == DOCUMENT_COUNT, f"{document_count=}, the index {has_collation=}"


@pytest.mark.slow
def test_early_collation_removal_after_upgrade(small_cluster: Cluster) -> None:
    """A drop in an upgraded database does not widen a TTL whose collation only an unadopted version removes."""
    insert_after_drop(small_cluster, RANGE_TTL | EXPLICIT_COLLATION, RANGE_TTL, "upgrade", "Published")


@pytest.mark.slow
def test_early_collation_removal_after_upgrade_control(small_cluster: Cluster) -> None:
    """The same holds if the unadopted version keeps the collation."""
    index = RANGE_TTL | EXPLICIT_COLLATION
    insert_after_drop(small_cluster, index, index, "upgrade", "Published")


def restore_uncollated_collection(cluster: Cluster) -> None:
    """Restore the dump of an uncollated collection that has exactly the adopted index of the target."""
    index = RANGE_UNIQUE_INDEX | EXPLICIT_COLLATION
    uri, target = create_failed_adoption(cluster, index, RANGE_UNIQUE_INDEX, "upgrade")
    source = cluster.create_named_database("user_b").entries
    source.database.command("createIndexes", "entries", indexes=[index])
    source.insert_many(build_old_documents("Published"))
    assert_dump_and_restore(cluster, uri, source, target)


@pytest.mark.slow
@pytest.mark.parametrize(
    "pending_index",
    [RANGE_TTL | EXPLICIT_COLLATION, RANGE_TTL | {"collation": {"locale": "fr"}}],
    ids=["trigger", "control"],
)
def test_ttl_after_drop_with_pending_collation(small_cluster: Cluster, pending_index: dict[str, Any]) -> None:
    """After a drop, a TTL deletes nothing that the unadopted version keeps by declaring the dropped collation.

    Control: the same holds if that version declares another collation than the dropped one.
    """
    insert_after_drop(small_cluster, RANGE_TTL, pending_index, None, "Published")


@pytest.mark.slow
def test_ttl_after_drop_with_pending_removal(small_cluster: Cluster) -> None:
    """After a drop, a TTL deletes nothing that the unadopted version keeps by declaring the simple collation."""
    pending_index = DRAFT_TTL | {"collation": {"locale": "simple"}}
    insert_after_drop(small_cluster, DRAFT_TTL | EXPLICIT_COLLATION, pending_index, None, "Draft")


def restore_collated_collection(cluster: Cluster, migration: Migration) -> None:
    """Restore the dump of a collated collection into an uncollated one whose index inherits in every version."""
    uri, target = create_failed_adoption(cluster, RANGE_UNIQUE_INDEX, RANGE_UNIQUE_INDEX, migration, is_collated=False)
    source = cluster.create_named_database("user_b").create_collection("entries", collation=CASE_INSENSITIVE)
    source.database.command("createIndexes", "entries", indexes=[RANGE_UNIQUE_INDEX])
    source.insert_many(build_old_documents("Published"))
    assert_dump_and_restore(cluster, uri, source, target)


@pytest.mark.slow
@pytest.mark.parametrize("migration", ["restore", None], ids=["trigger", "control"])
def test_collated_dump_beside_schema_error(small_cluster: Cluster, migration: Migration) -> None:
    """An inheriting unique index of a restored database with a schemaError rejects no document of a collated dump.

    Control: the same holds in a database that was not restored.
    """
    restore_collated_collection(small_cluster, migration)


def upgrade_collated_databases(
    cluster: Cluster, index: dict[str, Any], is_stale: bool
) -> tuple[Deployment, Collection[Document], Collection[Document]]:
    """Upgrade two collated collections with `index`. The first has documents, and was dropped before if `is_stale`."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    source, target = (
        cluster.create_named_database(name, schema="journal").create_collection("entries", collation=CASE_INSENSITIVE)
        for name in ("user_a", "user_b")
    )
    apply_schema(cluster, entries=[index])
    require_condition(index["name"] in target.index_information(), "the target adopts the index")
    if is_stale:
        source.drop()
    source.insert_many(build_old_documents("Published"))
    upgrade_deployment(cluster, deployment)
    return deployment, source, target


@pytest.mark.slow
@pytest.mark.parametrize("is_stale", [True, False], ids=["trigger", "control"])
def test_stale_dump_into_collated_collection(small_cluster: Cluster, is_stale: bool) -> None:
    """mongorestore --drop copies all documents under a stale unique index to another database of the same schema.

    Control: the same holds if the source was never dropped.
    """
    deployment, source, target = upgrade_collated_databases(small_cluster, RANGE_UNIQUE_INDEX, is_stale)
    assert_dump_and_restore(small_cluster, deployment.get_uri(), source, target)


@pytest.mark.slow
@pytest.mark.parametrize("is_stale", [True, False], ids=["trigger", "control"])
def test_backup_of_stale_range_ttl(small_cluster: Cluster, is_stale: bool) -> None:
    """A restored backup keeps the documents that a TTL's string range excludes only under its stale collation.

    Control: the same holds if the collection was never dropped.
    """
    deployment, entries, _ = upgrade_collated_databases(small_cluster, RANGE_TTL, is_stale)
    require_condition(count_after_expiry(entries) == DOCUMENT_COUNT, "the upgrade keeps the documents")
    path = deployment.directory / "backup"
    require_success(deployment, "backup", "--all", "--output", path)
    require_success(deployment, "restore", "--drop", "--input", path)
    document_count = count_after_expiry(entries)
    assert document_count == DOCUMENT_COUNT, f"{document_count=}"


@pytest.mark.slow
def test_dump_after_early_collation_removal_and_upgrade(small_cluster: Cluster) -> None:
    """mongorestore --drop into an upgraded database keeps the documents that its adopted unique index permits."""
    restore_uncollated_collection(small_cluster)


@pytest.mark.slow
def test_collated_dump_beside_schema_error_after_upgrade(small_cluster: Cluster) -> None:
    """An inheriting unique index of an upgraded database with a schemaError rejects no document of a collated dump."""
    restore_collated_collection(small_cluster, "upgrade")


@pytest.mark.slow
def test_collated_drop_beside_schema_error_after_upgrade(small_cluster: Cluster) -> None:
    """An upgraded database drops a collated collection whose unique index the unadopted version lacks."""
    _, entries = create_failed_adoption(small_cluster, UNIQUE_INDEX, {"key": {"state": 1}, "name": "state"}, "upgrade")
    entries.insert_one({"name": "work"})
    status, document_count = capture_status(entries.drop), entries.count_documents({})
    assert (status, document_count) == ("ok", 0), f"drop: {status}, {document_count=}"


@pytest.mark.slow
def test_large_backup_of_stale_range_ttl(small_cluster: Cluster) -> None:
    """A restored backup keeps what a stale collation excludes, also if the adoption's index build has many steps."""
    deployment, entries, _ = upgrade_collated_databases(small_cluster, RANGE_TTL, is_stale=True)
    entries.insert_many(document for _ in range(499) for document in build_old_documents("Published"))
    path = deployment.directory / "backup"
    require_success(deployment, "backup", "--all", "--output", path)
    require_success(deployment, "restore", "--drop", "--input", path)
    document_count = count_after_expiry(entries)
    assert document_count == 500 * DOCUMENT_COUNT, f"{document_count=}"
