"""Checks that the exit code of mongorestore tells whether a collated index of the schema has cost documents.

Needs `mongodump` and `mongorestore` on PATH.
"""

import pytest

from cli.admin_tool_cases import DRAFT_TTL, apply_schema, count_after_expiry
from faults.harness import Cluster, Verdict, define_case, require_condition
from schemas.dumped_collation_cases import DOCUMENT_COUNT, build_old_documents
from schemas.suspended_ttl_cases import run_dump_tool
from schemas.unadopted_collation_cases import EXPLICIT_COLLATION, require_schema_error
from schemas.unknown_collation_cases import UNIQUE_INDEX

DUMP_COMMAND = ("mongodump", "--db", "user_a", "--collection", "entries")
RESTORE_COMMAND = ("mongorestore", "--nsFrom=user_a.*", "--nsTo=user_b.*")


def restore_into_older_definition(cluster: Cluster, has_schema_error: bool) -> Verdict:
    """Copy documents that the source's newest version keeps to a database with the definition before that version."""
    older_collections = {"entries": {"indexes": [DRAFT_TTL | EXPLICIT_COLLATION]}}
    for name in ("journal", "older_journal"):
        cluster.client.admin.command("applySchema", name, collections=older_collections)
    source = cluster.create_database(schema="journal")
    source.tags.insert_many([{"name": "work"}, {"name": "work" if has_schema_error else "home"}])
    apply_schema(cluster, entries=[DRAFT_TTL], tags=[UNIQUE_INDEX])
    if has_schema_error:
        require_schema_error(cluster, source)
    source.entries.insert_many(build_old_documents("Draft"))
    require_condition(run_dump_tool(cluster, *DUMP_COMMAND)[0] == 0, "the dump succeeds")
    target = cluster.create_database("user_b", schema="older_journal").entries
    exit_code, errors = run_dump_tool(cluster, *RESTORE_COMMAND, "--drop")
    document_count = count_after_expiry(target)
    require_condition(source.entries.count_documents({}) == DOCUMENT_COUNT, "the source keeps its documents")
    return document_count == DOCUMENT_COUNT, f"{exit_code=}, {document_count=}, {errors=}"


@pytest.mark.slow
@define_case()
def check_suspended_dump_into_older_definition(cluster: Cluster) -> Verdict:
    """mongorestore keeps the documents of a suspended TTL, if the target has the collation that the source removes."""
    return restore_into_older_definition(cluster, has_schema_error=True)


@pytest.mark.slow
@define_case()
def check_suspended_dump_into_older_definition_control(cluster: Cluster) -> Verdict:
    """The same holds if the source has adopted the removal."""
    return restore_into_older_definition(cluster, has_schema_error=False)


def restore_corrected_dump(cluster: Cluster, has_earlier_refusal: bool) -> Verdict:
    """Restore a dump without duplicates into an empty collection, whose declared unique index has another collation."""
    apply_schema(cluster, entries=[UNIQUE_INDEX | EXPLICIT_COLLATION])
    source, target = cluster.create_database().entries, cluster.create_database("user_b", schema="journal").entries
    source.database.command("createIndexes", "entries", indexes=[UNIQUE_INDEX])
    source.insert_many([{"_id": 1, "name": "work"}, {"_id": 2, "name": "Work" if has_earlier_refusal else "play"}])
    require_condition(run_dump_tool(cluster, *DUMP_COMMAND)[0] == 0, "the first dump succeeds")
    run_dump_tool(cluster, *RESTORE_COMMAND)
    source.update_one({"_id": 2}, {"$set": {"name": "home"}})
    target.delete_many({})
    require_condition(run_dump_tool(cluster, *DUMP_COMMAND)[0] == 0, "the second dump succeeds")
    exit_code, errors = run_dump_tool(cluster, *RESTORE_COMMAND)
    document_count = target.count_documents({})
    return (exit_code, document_count) == (0, 2), f"{exit_code=}, {document_count=}, {errors=}"


@pytest.mark.slow
@define_case()
def check_complete_restore_after_refusal(cluster: Cluster) -> Verdict:
    """A mongorestore that inserts every document succeeds, also if the index refused a document of an earlier one."""
    return restore_corrected_dump(cluster, has_earlier_refusal=True)


@pytest.mark.slow
@define_case()
def check_complete_restore_after_refusal_control(cluster: Cluster) -> Verdict:
    """The same holds if the earlier restore was complete."""
    return restore_corrected_dump(cluster, has_earlier_refusal=False)
