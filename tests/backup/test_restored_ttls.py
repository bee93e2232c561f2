"""Checks that a restore keeps the documents whose TTL a schema version has raised since the backup.

The tests named `previous_*` need the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import time
from typing import Any

import pytest

from documents import get_time
from harness import Cluster, require_condition
from scenarios.operations import create_deployment, require_success
from scenarios.two_regions import apply_schema, count_after_expiry

DOCUMENT_COUNT = 5000
HOUR_S, YEAR_S = 3600, 365 * 86_400
REMAINING_LIFETIME_S = 6


def build_ttl_index(seconds: int) -> dict[str, Any]:
    return {"key": {"at": 1}, "name": "retention", "expireAfterSeconds": seconds}


def restore_raised_own_ttl(cluster: Cluster, token_indexes: list[dict[str, Any]]) -> None:
    apply_schema(cluster, tokens=[])
    entries, path = cluster.create_named_database(schema="journal").entries, cluster.temporary_directory / "backup"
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
    assert count == DOCUMENT_COUNT, f"exit code 0 with {count} of {DOCUMENT_COUNT} documents and a TTL of {seconds} s"


@pytest.mark.slow
def test_restore_of_raised_own_ttl(small_cluster: Cluster) -> None:
    """A restore keeps all documents if the schema has since raised the database's own TTL, and added another TTL."""
    restore_raised_own_ttl(small_cluster, [build_ttl_index(HOUR_S)])


@pytest.mark.slow
def test_restore_of_raised_own_ttl_control(small_cluster: Cluster) -> None:
    """The same holds without the other TTL."""
    restore_raised_own_ttl(small_cluster, [])


@pytest.mark.slow
@pytest.mark.parametrize("is_restored", [True, False], ids=["trigger", "control"])
def test_raised_own_ttl_before_first_adoption(small_cluster: Cluster, is_restored: bool) -> None:
    """An idle database that was restored without an adoption keeps its documents after a version raises its own TTL.

    Control: the same holds without the restore.
    """
    apply_schema(small_cluster, tokens=[])
    database, path = small_cluster.create_named_database(schema="journal"), small_cluster.temporary_directory / "backup"
    database.command("createIndexes", "entries", indexes=[build_ttl_index(HOUR_S)])
    database.tokens.insert_many([{"value": 1}, {"value": 1}])
    apply_schema(small_cluster, tokens=[{"key": {"value": 1}, "name": "value", "unique": True}])
    if is_restored:
        small_cluster.run_cli("backup", "--all", "--output", path)
        small_cluster.run_cli("restore", "--drop", "--input", path)
    date = get_time(REMAINING_LIFETIME_S - HOUR_S)
    database.entries.insert_many({"at": date} for _ in range(DOCUMENT_COUNT))
    apply_schema(small_cluster, entries=[build_ttl_index(YEAR_S)], tokens=[])
    time.sleep(2 * REMAINING_LIFETIME_S)
    count = count_after_expiry(database.entries)
    assert count == DOCUMENT_COUNT, f"{count} of {DOCUMENT_COUNT} documents remain"


def restore_previous_backup(cluster: Cluster, token_indexes: list[dict[str, Any]]) -> None:
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client, path = deployment.create_client(), deployment.directory / "backup"
    apply_schema(cluster, tokens=[])
    database = cluster.create_named_database(schema="journal")
    database.command("createIndexes", "entries", indexes=[build_ttl_index(HOUR_S)])
    database.tokens.insert_one({})
    due_time, date = time.monotonic() + 15, get_time(15 - HOUR_S)
    database.entries.insert_many({"at": date} for _ in range(DOCUMENT_COUNT))
    require_success(deployment, "backup", "--all", "--output", path)
    deployment.stop_nodes()
    deployment.binary = cluster.binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after the upgrade")
    apply_schema(cluster, entries=[build_ttl_index(YEAR_S)], tokens=token_indexes)
    time.sleep(max(0, due_time - time.monotonic()))
    require_condition(count_after_expiry(database.entries) == DOCUMENT_COUNT, "the live database keeps its documents")
    require_success(deployment, "restore", "--drop", "--accept-ttl", "--input", path)
    count = count_after_expiry(database.entries)
    assert count == DOCUMENT_COUNT, f"exit code 0 with {count} of {DOCUMENT_COUNT} documents"


@pytest.mark.slow
def test_previous_backup_with_raised_own_ttl(small_cluster: Cluster) -> None:
    """A backup of 6d89d5c keeps its documents if the schema has since raised the database's own TTL, and added one."""
    restore_previous_backup(small_cluster, [build_ttl_index(HOUR_S)])


@pytest.mark.slow
def test_previous_backup_with_raised_own_ttl_control(small_cluster: Cluster) -> None:
    """The same holds without the added TTL."""
    restore_previous_backup(small_cluster, [])
