"""For random histories of a schema, a restore into another cluster keeps every unexpired document, or fails."""

import random
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, mark_time, wait_for_archive
from harness import Cluster, Document, run_cluster, run_hearthdb
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, run_region_restore

DAY_SECONDS = 86400
AGES_DAYS = [0, 20, 40, 60]
TTLS_DAYS = [None, 10, 30, 50]
HISTORY_COUNT = 24


@dataclass
class SchemaHistory:
    """The source has the second of `versions`, and the target has `target_version`."""

    name: str
    versions: list[Document]
    target_version: Document
    own_ttl_days: int | None


def generate_version(generator: random.Random) -> Document:
    ttl_days = generator.choice(TTLS_DAYS)
    ttl_option = {} if ttl_days is None else {"expireAfterSeconds": ttl_days * DAY_SECONDS}
    return {"entries": {"indexes": [{"key": {"at": 1}, **ttl_option}]}} if generator.random() < 0.8 else {"habits": {}}


def generate_history(generator: random.Random, name: str) -> SchemaHistory:
    versions = [generate_version(generator) for _ in range(3)]
    own_ttl_days = None if "entries" in versions[1] else generator.choice(TTLS_DAYS)
    return SchemaHistory(name, versions, generator.choice(versions), own_ttl_days)


def create_source_database(cluster: Cluster, history: SchemaHistory) -> list[int]:
    """Returns the ages of the documents that the database keeps."""
    for version in history.versions[:2]:
        cluster.client.admin.command("applySchema", history.name, collections=version)
    database = cluster.create_named_database(history.name, schema=history.name)
    database.command("create", "entries", changeStreamRetentionSeconds=60)
    if history.own_ttl_days is not None:
        database.entries.create_index("at", expireAfterSeconds=history.own_ttl_days * DAY_SECONDS)
    database.entries.insert_many({"_id": age, "at": datetime.now(UTC) - timedelta(days=age)} for age in AGES_DAYS)
    return database.entries.distinct("_id")


@pytest.mark.parametrize("uses_archive", [True, False], ids=["archive", "file"])
def test_restore_under_an_older_equal_or_newer_schema(tmp_path: Path, uses_archive: bool) -> None:
    generator, archive, backup_path = random.Random(1), ArchiveDirectory(tmp_path), tmp_path / "backup"
    histories = [generate_history(generator, f"user_{index}") for index in range(HISTORY_COUNT)]
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source, run_cluster([HOME], SMALL_CLUSTER) as target:
        archive.configure_region(source)
        expected_ages = {history.name: create_source_database(source, history) for history in histories}
        at_time = mark_time()
        for history in histories:
            wait_for_archive(source.client[history.name], at_time)
            target.client.admin.command("applySchema", history.name, collections=history.target_version)
        source.run_cli("backup", "--all", "--output", backup_path)

        def restore_databases(*arguments: str) -> str:
            if uses_archive:
                return run_region_restore(target, archive.url, source.directory / "archive.key", HOME, *arguments)[1]
            options = ["--input", backup_path, "--dir", target.directory]
            return run_hearthdb("restore", *options, *arguments, check=False).stderr

        output = restore_databases()
        # A database that is still active deletes its due documents once per second, without any request.
        time.sleep(2)
        restored_names = set(target.client.list_database_names())
        for history in histories:
            if history.name in restored_names:
                collection = target.client[history.name].entries
                assert collection.distinct("_id") == expected_ages[history.name], history
                assert collection.options()["changeStreamRetentionSeconds"] == 60, history
            else:
                assert history.target_version != history.versions[1], output
                assert f'"{history.name}"' in output
        refused_names = expected_ages.keys() - restored_names
        assert refused_names
        restore_databases("--accept-ttl", *refused_names)
        assert set(target.client.list_database_names()) == expected_ages.keys()
