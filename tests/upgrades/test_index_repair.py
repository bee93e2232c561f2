"""`status --check` reports, and its remedy repairs, an index that a failed `deleteMany` of release 6d89d5c has corrupt.

As a program, with HEARTHDB_BINARY naming that release, this file writes the archive of the corrupt cluster.
"""

import shutil
import tarfile
import tempfile
from pathlib import Path

from control import PASSWORD, expect_error
from data_fixture import FIXTURE_REGIONS, build_topology_arguments, clear_file_metadata
from harness import FIXTURE_DIRECTORY, Database, open_cluster, replace_credentials, run_hearthdb, wait_until

ARCHIVE_PATH = FIXTURE_DIRECTORY / "damaged_index/6d89d5c.tar.xz"


def count_index_entries(database: Database) -> list[int]:
    return [database.items.count_documents({}, hint=name) for name in ("_id_", "code_1")]


def test_backup_and_restore_rebuild_a_corrupt_index(tmp_path: Path) -> None:
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path / "cluster")
    with open_cluster(tmp_path / "cluster", FIXTURE_REGIONS, ["--set", "storage.purge_period_seconds=4"]) as cluster:
        client = cluster.connect_client(username="root", password=PASSWORD)
        uri = replace_credentials(cluster.get_uri(), "root", PASSWORD)

        def rebuild_indexes(database: Database, file_name: str) -> str | None:
            """Returns the output of a restore that has failed."""
            run_hearthdb("backup", database.name, "--output", tmp_path / file_name, "--uri", uri)
            arguments = ["--input", tmp_path / file_name, "--drop", "--uri", uri]
            result = run_hearthdb("restore", database.name, *arguments, check=False)
            return result.stdout + result.stderr if result.returncode else None

        wait_until(
            lambda: len(client.admin.command("listSchemaFailures")["failures"]) == 2, "the sweep has reported", 30
        )
        result = run_hearthdb("status", "--check", "--uri", uri, check=False)
        assert result.returncode == 1
        assert all(text in result.stdout for text in ("user_missing", "user_duplicate", "code_1", "hearthdb restore"))

        # The missing entry lets an application store a duplicate.
        client.user_duplicate.items.insert_one({"_id": "duplicate", "code": 7})
        assert "duplicate key" in (rebuild_indexes(client.user_duplicate, "first") or "")
        assert len(client.user_duplicate.items.find({"code": 7}, hint="_id_").to_list()) == 2
        client.user_duplicate.items.delete_one({"_id": "duplicate"})

        for database in (client.user_missing, client.user_duplicate):
            expected = database.items.find().to_list()
            assert len(expected) == 1
            assert database.items.find({"code": 7}).to_list() == expected
            with expect_error(20, "lacks a document"):
                count_index_entries(database)
            assert rebuild_indexes(database, database.name) is None
            assert database.items.find({"code": 7}, hint="code_1").to_list() == expected
            with expect_error(11000, "code_1"):
                database.items.insert_one({"code": 7})
        assert client.admin.command("listSchemaFailures")["failures"] == []
        wait_until(
            lambda: not run_hearthdb("status", "--check", "--uri", uri, check=False).returncode, "all is healthy"
        )


def corruption_index(database: Database) -> None:
    """Shrinks a variable until the deletion reaches its memory limit between the two indexes."""
    database.items.create_index("code", unique=True)
    database.items.create_index([("text", 1), ("tags", 1)])
    database.items.insert_one({"_id": "damaged", "code": 7, "text": "x" * 10_000, "tags": list(range(400))})
    for element_count in range(10_000_000, 0, -100_000):
        entry = {"q": {}, "limit": 0}
        command = {"delete": "items", "deletes": [entry], "let": {"padding": {"$range": [0, element_count]}}}
        database.command(command, check=False)
        if count_index_entries(database) != [1, 1]:
            break
    assert count_index_entries(database) == [1, 0]


def write_archive() -> None:
    with tempfile.TemporaryDirectory() as directory:
        with open_cluster(Path(directory, "cluster"), FIXTURE_REGIONS, build_topology_arguments()) as cluster:
            client = cluster.connect_client()
            for name in ("user_missing", "user_duplicate"):
                client.admin.command("createDatabase", name, region=FIXTURE_REGIONS[0])
                corruption_index(client[name])
            client.admin.command("updateUser", "root", pwd=PASSWORD)
            names = [node.name for node in cluster.list_nodes() if node.role != "front"]
            cluster.kill_nodes(*names)
        with tarfile.open(ARCHIVE_PATH, "x:xz") as archive:
            for name in ("layout.json", *names):
                archive.add(cluster.directory / name, name, filter=clear_file_metadata)


if __name__ == "__main__":
    write_archive()
