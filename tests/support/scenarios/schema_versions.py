"""Applies schema versions with TTL indexes, and waits for their adoption."""

from datetime import UTC, datetime, timedelta

from harness import Client, Database, Document

HOUR_S = 3600
YEAR_S = 365 * 86_400


def build_ttl_index(seconds: int) -> Document:
    return {"key": {"created_at": 1}, "name": "retention", "expireAfterSeconds": seconds}


def build_entry(age_s: float) -> Document:
    return {"created_at": datetime.now(UTC) - timedelta(seconds=age_s)}


def apply_indexes(client: Client, schema: str, *indexes: Document, **options: object) -> None:
    client.admin.command("applySchema", schema, collections={"entries": {"indexes": list(indexes), **options}})


def get_adopted_version(database: Database) -> int:
    """Announces no schema version to the database."""
    return int(database.client.admin.command("describeDatabase", database.name)["schemaVersion"])


def describe_after_use(database: Database) -> Document:
    database.entries.find_one()
    return database.client.admin.command("describeDatabase", database.name)
