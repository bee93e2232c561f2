"""Checks that a restore keeps the documents whose TTL a schema version has raised since the backup."""

import sys
import time
from typing import Any

from admin_tools import apply_schema, count_after_expiry
from harness import Cluster, Verdict, define_case, get_time, require_condition, run_cases

GROUP = "restored_ttls"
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


@define_case(GROUP)
def check_restore_of_raised_own_ttl(cluster: Cluster) -> Verdict:
    """A restore keeps all documents if the schema has since raised the database's own TTL, and added another TTL."""
    return restore_raised_own_ttl(cluster, [build_ttl_index(HOUR_S)])


@define_case(GROUP)
def check_restore_of_raised_own_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds without the other TTL."""
    return restore_raised_own_ttl(cluster, [])


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
