"""The contents of `tests/fixtures/ttl*`. As a program, writes those of a release up to 6d89d5c:

HEARTHDB_BINARY=PATH PYTHONPATH=tests python tests/support/ttl_fixture.py RELEASE
"""

import sys
from pathlib import Path

from control import PASSWORD
from data_fixture import write_cluster_archive
from harness import FIXTURE_DIRECTORY, Cluster, run_cluster, run_hearthdb
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, get_adopted_version

TTL_FIXTURE_DIRECTORY = FIXTURE_DIRECTORY / "ttl"
TTL_BACKUP_DIRECTORY = FIXTURE_DIRECTORY / "ttl_backups"
BACKUP_FILE_NAME = "modified.backup"
RAISED_TTL_S = 60 * YEAR_S
# Each has a schema of its name, and `ENTRY_COUNT` entries that version 1 expires shortly after the archive is written.
DATABASE_NAMES = ["raised", "removed", "unchanged", "violated", "modified"]
ENTRY_COUNT = 2


def fill_cluster(cluster: Cluster) -> None:
    client = cluster.connect_client()
    for name in DATABASE_NAMES:
        apply_indexes(client, name, build_ttl_index(HOUR_S))
        client.admin.command("createDatabase", name, region="us-east", schema=name)
        client[name].entries.insert_many({"day": 1, **build_entry(HOUR_S - 40)} for _ in range(ENTRY_COUNT))
    client.modified.command("collMod", "entries", index={"name": "retention", "expireAfterSeconds": RAISED_TTL_S})
    run_hearthdb("backup", "modified", "--output", cluster.directory / BACKUP_FILE_NAME, "--dir", cluster.directory)
    apply_indexes(client, "raised", build_ttl_index(RAISED_TTL_S))
    apply_indexes(client, "removed")
    apply_indexes(client, "unchanged", build_ttl_index(HOUR_S), {"key": {"day": 1}})
    apply_indexes(client, "violated", build_ttl_index(RAISED_TTL_S), {"key": {"day": 1}, "unique": True})
    assert client.violated.entries.index_information()["retention"]["expireAfterSeconds"] == HOUR_S
    assert client.admin.command("describeDatabase", "violated")["schemaError"]
    assert all(get_adopted_version(client[name]) == 1 for name in DATABASE_NAMES)
    client.admin.command("updateUser", "root", pwd=PASSWORD)


def write_fixture(release_name: str) -> Path:
    return write_cluster_archive(TTL_FIXTURE_DIRECTORY / f"{release_name}.tar.xz", fill_cluster, BACKUP_FILE_NAME)


def write_unadopted_backup(release_name: str) -> Path:
    """No database can adopt version 2, which raises or removes the TTL of `entries`, and may add one to `notes`."""
    path = TTL_BACKUP_DIRECTORY / f"{release_name}.backup"
    with run_cluster(["us-east"]) as cluster:
        client = cluster.connect_client()
        for change, indexes in [("raised", [build_ttl_index(RAISED_TTL_S)]), ("removed", [])]:
            for name, note_indexes in [(change, []), (f"{change}_beside_added", [build_ttl_index(HOUR_S)])]:
                apply_indexes(client, name, build_ttl_index(HOUR_S))
                client.admin.command("createDatabase", name, region="us-east", schema=name)
                client[name].entries.insert_many({"day": 1, **build_entry(HOUR_S - 10)} for _ in range(ENTRY_COUNT))
                client[name].notes.insert_one(build_entry(HOUR_S - 10))
                entries = {"indexes": [*indexes, {"key": {"day": 1}, "unique": True}]}
                collections = {"entries": entries, "notes": {"indexes": note_indexes}}
                client.admin.command("applySchema", name, collections=collections)
        run_hearthdb("backup", "--region", "us-east", "--output", path, "--dir", cluster.directory)
    return path


if __name__ == "__main__":
    print(write_fixture(sys.argv[1]), write_unadopted_backup(sys.argv[1]))
