"""Checks that a restore keeps the documents whose TTL a schema version has raised since the backup.

The cases named `previous_*` need the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import time
from typing import Any

import pytest

from cli.admin_tool_cases import apply_schema, count_after_expiry
from cli.administration_cases import create_deployment, require_success
from faults.harness import Cluster, Verdict, define_case, get_time, require_condition

DOCUMENT_COUNT = 5000
HOUR_S, YEAR_S = 3600, 365 * 86_400
REMAINING_LIFETIME_S = 6


def build_ttl_index(seconds: int) -> dict[str, Any]:
    return {"key": {"at": 1}, "name": "retention", "expireAfterSeconds": seconds}


def restore_raised_own_ttl(cluster: Cluster, token_indexes: list[dict[str, Any]]) -> Verdict:
    apply_schema(cluster, tokens=[])
    entries, path = cluster.create_database(schema="journal").entries, cluster.temporary_directory / "backup"
    entries.database.command("createIndexes", "entries", indexes=[build_ttl_index(HOUR_S)])
    entries.database.tokens.insert_one({})
    date = get_time(REMAINING_LIFETIME_S - HOUR_S)
    entries.insert_many({"at": date, "body": bytes(800)} for _ in range(DOCUMENT_COUNT))
    cluster.run_cli("backup", "--all", "--output", path)
    apply_schema(cluster, entries=[build_ttl_index(YEAR_S)], tokens=token_indexes)
    time.sleep(REMAINING_LIFETIME_S)
    require_condition(count_after_expiry(entries) == DOCUMENT_COUNT, "the live database keeps its documents")
    cluster.run_cli("restore", "--drop", "--input", path)
    count, seconds = count_after_expiry(entries), entries.index_information()["retention"]["expireAfterSeconds"]
    return count == DOCUMENT_COUNT, f"exit code 0 with {count} of {DOCUMENT_COUNT} documents and a TTL of {seconds} s"


@pytest.mark.slow
@define_case()
def check_restore_of_raised_own_ttl(cluster: Cluster) -> Verdict:
    """A restore keeps all documents if the schema has since raised the database's own TTL, and added another TTL."""
    return restore_raised_own_ttl(cluster, [build_ttl_index(HOUR_S)])


@pytest.mark.slow
@define_case()
def check_restore_of_raised_own_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds without the other TTL."""
    return restore_raised_own_ttl(cluster, [])


def raise_own_ttl_of_idle_database(cluster: Cluster, is_restored: bool) -> Verdict:
    apply_schema(cluster, tokens=[])
    database, path = cluster.create_database(schema="journal"), cluster.temporary_directory / "backup"
    database.command("createIndexes", "entries", indexes=[build_ttl_index(HOUR_S)])
    database.tokens.insert_many([{"value": 1}, {"value": 1}])
    apply_schema(cluster, tokens=[{"key": {"value": 1}, "name": "value", "unique": True}])
    if is_restored:
        cluster.run_cli("backup", "--all", "--output", path)
        cluster.run_cli("restore", "--drop", "--input", path)
    date = get_time(REMAINING_LIFETIME_S - HOUR_S)
    database.entries.insert_many({"at": date} for _ in range(DOCUMENT_COUNT))
    apply_schema(cluster, entries=[build_ttl_index(YEAR_S)], tokens=[])
    time.sleep(2 * REMAINING_LIFETIME_S)
    count = count_after_expiry(database.entries)
    return count == DOCUMENT_COUNT, f"{count} of {DOCUMENT_COUNT} documents remain"


@pytest.mark.slow
@define_case()
def check_raised_own_ttl_before_first_adoption(cluster: Cluster) -> Verdict:
    """An idle database that was restored without an adoption keeps its documents after a version raises its own TTL."""
    return raise_own_ttl_of_idle_database(cluster, is_restored=True)


@pytest.mark.slow
@define_case()
def check_raised_own_ttl_before_first_adoption_control(cluster: Cluster) -> Verdict:
    """The same holds without the restore."""
    return raise_own_ttl_of_idle_database(cluster, is_restored=False)


def restore_previous_backup(cluster: Cluster, token_indexes: list[dict[str, Any]]) -> Verdict:
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client, path = deployment.create_client(), deployment.directory / "backup"
    apply_schema(cluster, tokens=[])
    database = cluster.create_database(schema="journal")
    database.command("createIndexes", "entries", indexes=[build_ttl_index(HOUR_S)])
    database.tokens.insert_one({})
    due_time, date = time.monotonic() + 15, get_time(15 - HOUR_S)
    database.entries.insert_many({"at": date} for _ in range(DOCUMENT_COUNT))
    require_success(deployment, "backup", "--all", "--output", path)
    deployment.stop_nodes()
    deployment.binary = cluster.options.binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after the upgrade")
    apply_schema(cluster, entries=[build_ttl_index(YEAR_S)], tokens=token_indexes)
    time.sleep(max(0, due_time - time.monotonic()))
    require_condition(count_after_expiry(database.entries) == DOCUMENT_COUNT, "the live database keeps its documents")
    require_success(deployment, "restore", "--drop", "--accept-ttl", "--input", path)
    count = count_after_expiry(database.entries)
    return count == DOCUMENT_COUNT, f"exit code 0 with {count} of {DOCUMENT_COUNT} documents"


@pytest.mark.slow
@define_case()
def check_previous_backup_with_raised_own_ttl(cluster: Cluster) -> Verdict:
    """A backup of 6d89d5c keeps its documents if the schema has since raised the database's own TTL, and added one."""
    return restore_previous_backup(cluster, [build_ttl_index(HOUR_S)])


@pytest.mark.slow
@define_case()
def check_previous_backup_with_raised_own_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds without the added TTL."""
    return restore_previous_backup(cluster, [])
