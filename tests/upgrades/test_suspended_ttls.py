"""No TTL that release abacb91 has suspended deletes a document after an upgrade or a restore.

As a program, with HEARTHDB_BINARY naming that release, this file writes the archive of such a cluster and its backup.
"""

import shutil
from pathlib import Path

import pytest

from control import PASSWORD
from data_fixture import FIXTURE_REGIONS, write_cluster_archive
from harness import FIXTURE_DIRECTORY, Client, Cluster, Document, open_cluster, run_cluster, run_hearthdb, wait_until
from scenarios.schema_versions import HOUR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use

ARCHIVE_PATH = FIXTURE_DIRECTORY / "suspended_ttls/abacb91.tar.xz"
BACKUP_FILE_NAME = "suspended.backup"
UNLIMITED_TTL_S = 2**31 - 1
# The filter matches "Published" only under the simple collation.
TTL_INDEX = build_ttl_index(HOUR_S) | {"partialFilterExpression": {"state": {"$lt": "b"}}}
COLLATION: Document = {"collation": {"locale": "en", "strength": 2}}
UNIQUE_INDEX: Document = {"key": {"state": 1}, "unique": True}
# Each has a schema of its name. A restore, mongorestore and a failed adoption have suspended their TTLs.
DATABASE_NAMES = ["restored", "held", "failed"]


def count_entries(client: Client) -> list[int]:
    for name in DATABASE_NAMES:
        client[name].command("compact", "entries")
    return [client[name].entries.count_documents({}) for name in DATABASE_NAMES]


def check_suspensions(client: Client) -> None:
    assert count_entries(client) == [2, 2, 2]
    for name in ("restored", "held"):
        apply_indexes(client, name, TTL_INDEX, {"key": {"day": 1}})
        assert client[name].entries.index_information()["retention"]["expireAfterSeconds"] == UNLIMITED_TTL_S
    assert count_entries(client) == [2, 2, 2]
    for name in DATABASE_NAMES:
        apply_indexes(client, name, TTL_INDEX | {"expireAfterSeconds": HOUR_S + 1})
    wait_until(lambda: count_entries(client) == [0, 0, 0], "a changed TTL applies")


def test_upgrade_keeps_a_ttl_inactive_until_a_version_changes_it(tmp_path: Path) -> None:
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path / "cluster")
    with open_cluster(tmp_path / "cluster", FIXTURE_REGIONS) as cluster:
        check_suspensions(cluster.connect_client(username="root", password=PASSWORD))


@pytest.mark.parametrize("flags", [[], ["--without-schemas"]], ids=str)
def test_restore_keeps_a_ttl_inactive(tmp_path: Path, flags: list[str]) -> None:
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path)
    with run_cluster(["us-east"]) as cluster:
        client = cluster.connect_client()
        result = run_hearthdb("restore", "--input", tmp_path / BACKUP_FILE_NAME, "--dir", cluster.directory, *flags)
        assert result.stderr.count("was suspended") == len(DATABASE_NAMES)
        # A backup of this release keeps the state too.
        run_hearthdb("backup", "--all", "--output", tmp_path / "second", "--dir", cluster.directory)
        run_hearthdb("restore", "--input", tmp_path / "second", "--drop", "--dir", cluster.directory)
        assert count_entries(client) == [2, 2, 2]
        if not flags:
            check_suspensions(client)


def fill_cluster(cluster: Cluster) -> None:
    client, tool_client = cluster.connect_client(), cluster.connect_client(appname="mongorestore")
    for name in DATABASE_NAMES:
        apply_indexes(client, name, TTL_INDEX if name == "held" else TTL_INDEX | COLLATION)
        client.admin.command("createDatabase", name, region="us-east", schema=name)
        writer = tool_client if name == "held" else client
        writer[name].entries.insert_many({"state": "Published", **build_entry(2 * HOUR_S)} for _ in range(2))
    run_hearthdb("backup", "restored", "--output", cluster.directory / "first", "--dir", cluster.directory)
    apply_indexes(client, "restored", TTL_INDEX)
    run_hearthdb("restore", "--input", cluster.directory / "first", "--drop", "--dir", cluster.directory)
    apply_indexes(client, "failed", TTL_INDEX, UNIQUE_INDEX)
    wait_until(lambda: describe_after_use(client.failed).get("schemaError"), "the adoption has failed")
    assert count_entries(client) == [2, 2, 2]
    run_hearthdb("backup", *DATABASE_NAMES, "-o", cluster.directory / BACKUP_FILE_NAME, "--dir", cluster.directory)
    client.admin.command("updateUser", "root", pwd=PASSWORD)


if __name__ == "__main__":
    write_cluster_archive(ARCHIVE_PATH, fill_cluster, BACKUP_FILE_NAME)
