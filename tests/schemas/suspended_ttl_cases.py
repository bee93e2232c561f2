"""Checks dumps and backups of databases whose declared TTL is suspended for an ambiguous collation.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import subprocess

import pytest
from pymongo.collection import Collection

from cli.admin_tool_cases import CASE_INSENSITIVE, DRAFT_TTL, apply_schema, count_after_expiry
from cli.administration_cases import require_success
from faults.harness import Cluster, Verdict, define_case, require_condition, wait_until
from schemas.dumped_collation_cases import DOCUMENT_COUNT, build_old_documents
from schemas.unadopted_collation_cases import (
    EXPLICIT_COLLATION,
    RANGE_TTL,
    create_failed_adoption,
    require_schema_error,
    upgrade_collated_databases,
)
from schemas.unknown_collation_cases import DAY_S, UNIQUE_INDEX


def run_dump_tool(cluster: Cluster, *arguments: str) -> tuple[int, list[str]]:
    """Return the exit code and the errors."""
    command = [*arguments, "--uri", cluster.get_uri(), f"--archive={cluster.temporary_directory / 'dump'}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    return result.returncode, [line.split("\t")[-1][:200] for line in result.stderr.splitlines() if "Failed" in line]


def restore_second_dump(cluster: Cluster, has_schema_error: bool, has_longer_ttl: bool) -> Verdict:
    """Restore a dump, take a second one, and restore that after the adoption. No version declares a collation."""
    dump, restore = ("mongodump", "--db", "user_a", "--collection", "entries"), ("mongorestore", "--drop")
    apply_schema(cluster)
    database = cluster.create_database(schema="journal")
    entries = database.create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(cluster, entries=[DRAFT_TTL | {"expireAfterSeconds": DAY_S} if has_longer_ttl else DRAFT_TTL])
    entries.insert_many(build_old_documents("draft" if has_longer_ttl else "published"))
    database.tags.insert_many([{"name": "work"}, {"name": "work" if has_schema_error else "home"}])
    require_condition(run_dump_tool(cluster, *dump)[0] == 0, "the first dump succeeds")
    apply_schema(cluster, entries=[DRAFT_TTL], tags=[UNIQUE_INDEX])
    if has_schema_error:
        require_schema_error(cluster, database)
    require_condition(run_dump_tool(cluster, *restore)[0] == 0, "the first restore succeeds")
    require_condition(run_dump_tool(cluster, *dump)[0] == 0, "the second dump succeeds")
    database.tags.delete_one({})
    require_condition(wait_until(lambda: "name" in database.tags.index_information(), 15), "the adoption succeeds")
    require_condition(count_after_expiry(entries) == DOCUMENT_COUNT, "the adoption keeps the documents")
    if has_longer_ttl:
        cluster.client.drop_database(database)
        cluster.create_database(schema="journal")
    exit_code, errors = run_dump_tool(cluster, *restore)
    if has_schema_error:
        if "suspendedExpireAfterSeconds" not in entries.index_information()["ttl"]:
            return False, f"the TTL is not suspended; {exit_code=}, {errors=}"
        # The next version must resume the TTL, with a duration that keeps the documents.
        apply_schema(cluster, entries=[DRAFT_TTL])
    document_count, ttl_seconds = count_after_expiry(entries), entries.index_information()["ttl"]["expireAfterSeconds"]
    is_correct = (exit_code, document_count) == (0, DOCUMENT_COUNT)
    return is_correct, f"{exit_code=}, {document_count=}, {ttl_seconds=}, {errors=}"


@pytest.mark.slow
@define_case()
def check_dump_of_suspended_ttl(cluster: Cluster) -> Verdict:
    """A database restores its own dump, taken after a mongorestore beside a schemaError of another collection."""
    return restore_second_dump(cluster, has_schema_error=True, has_longer_ttl=False)


@pytest.mark.slow
@define_case()
def check_dump_of_suspended_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds without the schemaError."""
    return restore_second_dump(cluster, has_schema_error=False, has_longer_ttl=False)


@pytest.mark.slow
@define_case()
def check_dump_of_suspended_longer_ttl(cluster: Cluster) -> Verdict:
    """Such a dump gives a recreated database its longer TTL, and the documents that only this TTL keeps."""
    return restore_second_dump(cluster, has_schema_error=True, has_longer_ttl=True)


@pytest.mark.slow
@define_case()
def check_dump_of_suspended_longer_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds without the schemaError."""
    return restore_second_dump(cluster, has_schema_error=False, has_longer_ttl=True)


def copy_restored_database(cluster: Cluster, is_restored: bool) -> Verdict:
    """Copy a database whose TTL has lost its declared collation, by a version that is newer than its backup."""
    apply_schema(cluster, entries=[RANGE_TTL | EXPLICIT_COLLATION])
    entries, path = cluster.create_database(schema="journal").entries, cluster.temporary_directory / "backup"
    entries.insert_many(build_old_documents("published"))
    cluster.run_cli("backup", "--all", "--output", path)
    apply_schema(cluster, entries=[RANGE_TTL])
    if is_restored:
        cluster.run_cli("restore", "--drop", "--input", path, "user_a")
    require_condition(run_dump_tool(cluster, "mongodump", "--db", "user_a")[0] == 0, "the dump succeeds")
    cluster.create_database("user_b", schema="journal")
    exit_code, errors = run_dump_tool(cluster, "mongorestore", "--drop", "--nsFrom=user_a.*", "--nsTo=user_b.*")
    return exit_code == 0, f"{exit_code=}, {errors=}"


@pytest.mark.slow
@define_case()
def check_dump_after_restore_of_older_collation(cluster: Cluster) -> Verdict:
    """mongorestore copies a restored database to another that has adopted the same version."""
    return copy_restored_database(cluster, is_restored=True)


@pytest.mark.slow
@define_case()
def check_dump_after_restore_of_older_collation_control(cluster: Cluster) -> Verdict:
    """The same holds if the source was not restored."""
    return copy_restored_database(cluster, is_restored=False)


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


def suspend_ttl_by_restore(cluster: Cluster) -> Collection:
    """Return a collection whose documents only a suspension keeps, in a database without a schemaError."""
    apply_schema(cluster, entries=[RANGE_TTL | EXPLICIT_COLLATION])
    entries, path = cluster.create_database(schema="journal").entries, cluster.temporary_directory / "first_backup"
    entries.insert_many(build_old_documents("Published"))
    cluster.run_cli("backup", "--all", "--output", path)
    apply_schema(cluster, entries=[RANGE_TTL])
    cluster.run_cli("restore", "--drop", "--input", path, "user_a")
    require_condition(count_after_expiry(entries) == DOCUMENT_COUNT, "the first restore suspends the TTL")
    return entries


def count_after_backup_and_restore(cluster: Cluster, entries: Collection, *options: str) -> int:
    path = cluster.temporary_directory / "backup"
    cluster.run_cli("backup", "--all", "--output", path)
    entries.delete_many({})
    cluster.run_cli("restore", "--drop", *options, "--input", path, "user_a")
    return count_after_expiry(entries)


@pytest.mark.slow
@define_case()
def check_backup_of_suspended_ttl(cluster: Cluster) -> Verdict:
    """A suspended TTL stays suspended in a restored backup, until the next version."""
    entries = suspend_ttl_by_restore(cluster)
    restored_count = count_after_backup_and_restore(cluster, entries)
    apply_schema(cluster, entries=[RANGE_TTL], tags=[UNIQUE_INDEX])
    final_count = count_after_expiry(entries)
    return (restored_count, final_count) == (DOCUMENT_COUNT, 0), f"{restored_count=}, {final_count=}"


@pytest.mark.slow
@define_case()
def check_backup_of_suspended_ttl_control(cluster: Cluster) -> Verdict:
    """A TTL that a version has resumed before the backup is active after the restore."""
    entries = suspend_ttl_by_restore(cluster)
    apply_schema(cluster, entries=[RANGE_TTL], tags=[UNIQUE_INDEX])
    entries.insert_many(build_old_documents("published"))
    restored_count = count_after_backup_and_restore(cluster, entries)
    entries.insert_many(build_old_documents("Published"))
    final_count = count_after_expiry(entries)
    return restored_count == final_count == DOCUMENT_COUNT, f"{restored_count=}, {final_count=}"


@define_case()
def check_backup_of_suspended_ttl_without_schema(cluster: Cluster) -> Verdict:
    """A suspended TTL deletes nothing in a database that is restored without its schema."""
    document_count = count_after_backup_and_restore(cluster, suspend_ttl_by_restore(cluster), "--without-schemas")
    return document_count == DOCUMENT_COUNT, f"{document_count=}"


@pytest.mark.slow
@define_case()
def check_backup_of_suspended_ttl_beside_schema_error(cluster: Cluster) -> Verdict:
    """A TTL that a drop has suspended beside a schemaError stays suspended in a restored backup."""
    _, entries = create_failed_adoption(cluster, RANGE_TTL, RANGE_TTL | EXPLICIT_COLLATION, None)
    entries.drop()
    apply_schema(cluster, entries=[RANGE_TTL], tags=[UNIQUE_INDEX])
    entries.insert_many(build_old_documents("Published"))
    require_condition(count_after_expiry(entries) == DOCUMENT_COUNT, "the drop suspends the TTL")
    document_count = count_after_backup_and_restore(cluster, entries)
    return document_count == DOCUMENT_COUNT, f"{document_count=}"


@pytest.mark.slow
@define_case()
def check_dump_of_suspended_range_ttl(cluster: Cluster) -> Verdict:
    """A copy by mongorestore keeps the documents that its restored source keeps, until the next version."""
    suspend_ttl_by_restore(cluster)
    require_condition(run_dump_tool(cluster, "mongodump", "--db", "user_a")[0] == 0, "the dump succeeds")
    target = cluster.create_database("user_b", schema="journal").entries
    exit_code, errors = run_dump_tool(cluster, "mongorestore", "--drop", "--nsFrom=user_a.*", "--nsTo=user_b.*")
    restored_count = count_after_expiry(target)
    apply_schema(cluster, entries=[RANGE_TTL], tags=[UNIQUE_INDEX])
    final_count = count_after_expiry(target)
    is_correct = (exit_code, restored_count, final_count) == (0, DOCUMENT_COUNT, 0)
    return is_correct, f"{exit_code=}, {restored_count=}, {final_count=}, {errors=}"
