"""Checks that a database gets all documents back from its own dump, if a declared index has an outdated collation.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
from typing import Any

import pytest
from pymongo.collection import Collection

from harness import Cluster, Document, require_condition
from scenarios.dumped_collations import (
    CASE_INSENSITIVE,
    DOCUMENT_COUNT,
    RANGE_FILTER,
    assert_dump_and_restore,
    build_old_documents,
)
from scenarios.failed_adoptions import DAY_S, UNIQUE_INDEX, upgrade_deployment
from scenarios.operations import create_deployment
from scenarios.two_regions import DRAFT_TTL, apply_schema, count_after_expiry


def restore_stale_index(cluster: Cluster, index: dict[str, Any], documents: list[dict[str, Any]]) -> None:
    """Restore a dump after a drop under 6d89d5c has left `index` its inherited collation."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    entries = cluster.create_named_database(schema="journal").create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(cluster, entries=[index])
    entries.drop()
    entries.insert_many(documents)
    upgrade_deployment(cluster, deployment)
    assert_dump_and_restore(cluster, deployment.get_uri(), entries, entries)


@pytest.mark.slow
@pytest.mark.parametrize("index", [DRAFT_TTL | RANGE_FILTER, DRAFT_TTL], ids=["trigger", "control"])
def test_range_ttl_with_stale_collation(small_cluster: Cluster, index: dict[str, Any]) -> None:
    """mongorestore --drop keeps the documents that a TTL's string range excludes only under its stale collation.

    Control: it keeps them if the filter is an equality.
    """
    restore_stale_index(small_cluster, index, build_old_documents("Published"))


@pytest.mark.slow
def test_range_unique_index_with_stale_collation(small_cluster: Cluster) -> None:
    """mongorestore --drop restores duplicates that a unique index's range excludes only under its stale collation."""
    restore_stale_index(small_cluster, UNIQUE_INDEX | RANGE_FILTER, build_old_documents("Published"))


@pytest.mark.slow
def test_range_unique_index_with_stale_collation_control(small_cluster: Cluster) -> None:
    """The same holds if the range excludes them under both collations."""
    restore_stale_index(small_cluster, UNIQUE_INDEX | RANGE_FILTER, build_old_documents("published"))


def restore_with_violated_collation(cluster: Cluster, first_binary: str, collation_options: dict[str, Any]) -> None:
    """Under `first_binary`, give a unique index a collation under which the documents are duplicates."""
    deployment = create_deployment(cluster, first_binary)
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    entries = cluster.create_named_database(schema="journal").create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(cluster, entries=[UNIQUE_INDEX | {"collation": {"locale": "simple"}}])
    entries.insert_many({"name": f"{prefix}{index}"} for index in range(DOCUMENT_COUNT // 2) for prefix in "aA")
    apply_schema(cluster, entries=[UNIQUE_INDEX | collation_options])
    upgrade_deployment(cluster, deployment)
    assert_dump_and_restore(cluster, deployment.get_uri(), entries, entries)


@pytest.mark.slow
def test_dump_with_violated_collation(small_cluster: Cluster) -> None:
    """mongorestore --drop restores all documents of an upgraded database that cannot adopt a stricter unique index."""
    restore_with_violated_collation(small_cluster, os.environ["HEARTHDB_6D89D5C"], {})


@pytest.mark.slow
def test_dump_with_violated_collation_control(small_cluster: Cluster) -> None:
    """The same holds if the database adopted the previous version under this release."""
    restore_with_violated_collation(small_cluster, small_cluster.binary, {"collation": CASE_INSENSITIVE})


def fail_ttl_extension(cluster: Cluster, index_options: dict[str, Any]) -> Collection[Document]:
    """Fail to adopt a version that replaces a TTL of an hour by one of a day with `index_options`."""
    apply_schema(cluster, entries=[DRAFT_TTL])
    database = cluster.create_named_database(schema="journal")
    database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    longer_ttl = DRAFT_TTL | {"name": "ttl_day", "expireAfterSeconds": DAY_S} | index_options
    apply_schema(cluster, entries=[longer_ttl], tags=[UNIQUE_INDEX])
    database.entries.insert_many(build_old_documents("draft"))
    return database.entries


@pytest.mark.slow
@pytest.mark.parametrize("index_options", [{"collation": CASE_INSENSITIVE}, {}], ids=["trigger", "control"])
def test_dump_of_suspended_ttl(small_cluster: Cluster, index_options: dict[str, Any]) -> None:
    """A TTL that a failed version with another collation has removed deletes nothing in a restored dump.

    Control: the same holds if that version keeps the collation.
    """
    source = fail_ttl_extension(small_cluster, index_options)
    target = small_cluster.create_named_database("user_b", schema="journal").entries
    assert_dump_and_restore(small_cluster, small_cluster.get_uri(), source, target, "--accept-ttl")


@pytest.mark.slow
@pytest.mark.parametrize("is_violated", [True, False], ids=["trigger", "control"])
def test_removal_of_suspended_ttl(small_cluster: Cluster, is_violated: bool) -> None:
    """A version without any TTL deletes no documents, although the adoption of the previous version has failed.

    Remove the collation of a TTL index that createIndexes made first, and then remove the index from the schema.

    Control: the same holds if that adoption has succeeded.
    """
    collated_ttl = DRAFT_TTL | {"collation": CASE_INSENSITIVE}
    apply_schema(small_cluster)
    database = small_cluster.create_named_database(schema="journal")
    database.command("createIndexes", "entries", indexes=[collated_ttl])
    apply_schema(small_cluster, entries=[collated_ttl])
    database.tags.insert_many([{"name": "work"}, {"name": "work" if is_violated else "home"}])
    apply_schema(small_cluster, entries=[DRAFT_TTL | {"collation": {"locale": "simple"}}], tags=[UNIQUE_INDEX])
    database.entries.insert_many(build_old_documents("Draft"))
    require_condition(count_after_expiry(database.entries) == DOCUMENT_COUNT, "the uncollated TTL keeps the documents")
    apply_schema(small_cluster, entries=[])
    document_count = count_after_expiry(database.entries)
    assert document_count == DOCUMENT_COUNT, f"{document_count=}"
