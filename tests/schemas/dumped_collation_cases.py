"""Checks that a database gets all documents back from its own dump, if a declared index has an outdated collation.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
from typing import Any

import pytest
from pymongo.collection import Collection

from cli.admin_tool_cases import CASE_INSENSITIVE, DRAFT_TTL, apply_schema, count_after_expiry
from cli.administration_cases import create_deployment
from dumps import restore_dump, write_dump
from faults.harness import Cluster, Verdict, define_case, get_time, require_condition
from schemas.unknown_collation_cases import DAY_S, UNIQUE_INDEX, upgrade_deployment

DOCUMENT_COUNT = 100
RANGE_FILTER = {"partialFilterExpression": {"state": {"$lt": "b"}}}


def build_old_documents(state: str) -> list[dict[str, Any]]:
    return [{"state": state, "at": get_time(-7200)} for _ in range(DOCUMENT_COUNT)]


def judge_dump_and_restore(
    cluster: Cluster, uri: str, source: Collection, target: Collection, *options: str
) -> Verdict:
    require_condition(count_after_expiry(source) == DOCUMENT_COUNT, "the source keeps its documents")
    path = write_dump(uri, cluster.temporary_directory, source.database.name)
    result = restore_dump(uri, path, target.database.name, "--drop", restore_options=options)
    document_count = count_after_expiry(target)
    is_correct = (result.returncode, document_count) == (0, DOCUMENT_COUNT)
    return is_correct, f"{result.returncode=}, {document_count=}, {result.stderr=}"


def restore_stale_index(cluster: Cluster, index: dict[str, Any], documents: list[dict[str, Any]]) -> Verdict:
    """Restore a dump after a drop under 6d89d5c has left `index` its inherited collation."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    entries = cluster.create_database(schema="journal").create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(cluster, entries=[index])
    entries.drop()
    entries.insert_many(documents)
    upgrade_deployment(cluster, deployment)
    return judge_dump_and_restore(cluster, deployment.get_uri(), entries, entries)


@pytest.mark.slow
@define_case()
def check_range_ttl_with_stale_collation(cluster: Cluster) -> Verdict:
    """mongorestore --drop keeps the documents that a TTL's string range excludes only under its stale collation."""
    return restore_stale_index(cluster, DRAFT_TTL | RANGE_FILTER, build_old_documents("Published"))


@pytest.mark.slow
@define_case()
def check_range_ttl_with_stale_collation_control(cluster: Cluster) -> Verdict:
    """It keeps them if the filter is an equality."""
    return restore_stale_index(cluster, DRAFT_TTL, build_old_documents("Published"))


@pytest.mark.slow
@define_case()
def check_range_unique_index_with_stale_collation(cluster: Cluster) -> Verdict:
    """mongorestore --drop restores duplicates that a unique index's range excludes only under its stale collation."""
    return restore_stale_index(cluster, UNIQUE_INDEX | RANGE_FILTER, build_old_documents("Published"))


@pytest.mark.slow
@define_case()
def check_range_unique_index_with_stale_collation_control(cluster: Cluster) -> Verdict:
    """The same holds if the range excludes them under both collations."""
    return restore_stale_index(cluster, UNIQUE_INDEX | RANGE_FILTER, build_old_documents("published"))


def restore_with_violated_collation(cluster: Cluster, first_binary: str, collation_options: dict[str, Any]) -> Verdict:
    """Under `first_binary`, give a unique index a collation under which the documents are duplicates."""
    deployment = create_deployment(cluster, first_binary)
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    entries = cluster.create_database(schema="journal").create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(cluster, entries=[UNIQUE_INDEX | {"collation": {"locale": "simple"}}])
    entries.insert_many({"name": f"{prefix}{index}"} for index in range(DOCUMENT_COUNT // 2) for prefix in "aA")
    apply_schema(cluster, entries=[UNIQUE_INDEX | collation_options])
    upgrade_deployment(cluster, deployment)
    return judge_dump_and_restore(cluster, deployment.get_uri(), entries, entries)


@pytest.mark.slow
@define_case()
def check_dump_with_violated_collation(cluster: Cluster) -> Verdict:
    """mongorestore --drop restores all documents of an upgraded database that cannot adopt a stricter unique index."""
    return restore_with_violated_collation(cluster, os.environ["HEARTHDB_6D89D5C"], {})


@pytest.mark.slow
@define_case()
def check_dump_with_violated_collation_control(cluster: Cluster) -> Verdict:
    """The same holds if the database adopted the previous version under this release."""
    return restore_with_violated_collation(cluster, cluster.options.binary, {"collation": CASE_INSENSITIVE})


def fail_ttl_extension(cluster: Cluster, index_options: dict[str, Any]) -> Collection:
    """Fail to adopt a version that replaces a TTL of an hour by one of a day with `index_options`."""
    apply_schema(cluster, entries=[DRAFT_TTL])
    database = cluster.create_database(schema="journal")
    database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    longer_ttl = DRAFT_TTL | {"name": "ttl_day", "expireAfterSeconds": DAY_S} | index_options
    apply_schema(cluster, entries=[longer_ttl], tags=[UNIQUE_INDEX])
    database.entries.insert_many(build_old_documents("draft"))
    return database.entries


def copy_after_failed_adoption(cluster: Cluster, index_options: dict[str, Any]) -> Verdict:
    source = fail_ttl_extension(cluster, index_options)
    target = cluster.create_database("user_b", schema="journal").entries
    return judge_dump_and_restore(cluster, cluster.get_uri(), source, target, "--accept-ttl")


@pytest.mark.slow
@define_case()
def check_dump_of_suspended_ttl(cluster: Cluster) -> Verdict:
    """A TTL that a failed version with another collation has removed deletes nothing in a restored dump."""
    return copy_after_failed_adoption(cluster, {"collation": CASE_INSENSITIVE})


@pytest.mark.slow
@define_case()
def check_dump_of_suspended_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds if that version keeps the collation."""
    return copy_after_failed_adoption(cluster, {})


def remove_shared_ttl(cluster: Cluster, is_violated: bool) -> Verdict:
    """Remove the collation of a TTL index that createIndexes made first, and then remove the index from the schema."""
    collated_ttl = DRAFT_TTL | {"collation": CASE_INSENSITIVE}
    apply_schema(cluster)
    database = cluster.create_database(schema="journal")
    database.command("createIndexes", "entries", indexes=[collated_ttl])
    apply_schema(cluster, entries=[collated_ttl])
    database.tags.insert_many([{"name": "work"}, {"name": "work" if is_violated else "home"}])
    apply_schema(cluster, entries=[DRAFT_TTL | {"collation": {"locale": "simple"}}], tags=[UNIQUE_INDEX])
    database.entries.insert_many(build_old_documents("Draft"))
    require_condition(count_after_expiry(database.entries) == DOCUMENT_COUNT, "the uncollated TTL keeps the documents")
    apply_schema(cluster, entries=[])
    document_count = count_after_expiry(database.entries)
    return document_count == DOCUMENT_COUNT, f"{document_count=}"


@pytest.mark.slow
@define_case()
def check_removal_of_suspended_ttl(cluster: Cluster) -> Verdict:
    """A version without any TTL deletes no documents, although the adoption of the previous version has failed."""
    return remove_shared_ttl(cluster, is_violated=True)


@pytest.mark.slow
@define_case()
def check_removal_of_suspended_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds if that adoption has succeeded."""
    return remove_shared_ttl(cluster, is_violated=False)
