"""This version opens the data directories, the continuous backup and the file backup of each release since 0.4.0."""

import shutil
from pathlib import Path

import pytest

from control import PASSWORD
from data_fixture import FIXTURE_REGIONS, USER_ROLES
from harness import Client, Cluster, open_cluster, run_cluster, run_hearthdb
from history_fixture import (
    ARCHIVE_DIRECTORY_NAME,
    BACKUP_FILE_NAME,
    EARLIER_NAMES,
    FINAL_HOMES,
    HISTORY_FIXTURE_DIRECTORY,
    KEY_FILE_NAME,
    NOTES,
    RETIRED_TTL_INDEX,
    SCHEMA_COLLECTIONS,
    TIME_FILE_NAME,
)

SMALL_CLUSTER = ["--fronts=1"]


@pytest.fixture(params=sorted(HISTORY_FIXTURE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def fixture_directory(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    shutil.unpack_archive(request.param, tmp_path / "fixture")
    return tmp_path / "fixture"


def check_databases(client: Client, expected_homes: dict[str, str], expected_notes: list[dict[str, object]]) -> None:
    assert {database["name"]: database["region"] for database in client.list_databases()} == expected_homes
    for name in expected_homes:
        notes = client[name].notes
        assert list(notes.find().sort("_id")) == expected_notes
        assert set(notes.index_information()) == {"_id_", "search", "by_location"}
        assert list(notes.find({"$text": {"$search": "run"}}).sort("_id")) == expected_notes[::2]
        assert list(notes.find({"location": {"$nearSphere": [3, 3]}})) == expected_notes[::-1]
        assert list(client[name].recent_notes.find()) == expected_notes[2:]
        assert client.admin.command("describeDatabase", name)["schema"] == "notes"
    [schema] = client.admin.command("listSchemas")["schemas"]
    assert schema["collections"] == SCHEMA_COLLECTIONS


def check_user(cluster: Cluster) -> None:
    client = cluster.connect_client(username="app", password=PASSWORD)
    [user] = client.admin.command("usersInfo", "app")["users"]
    assert user["roles"] == USER_ROLES
    assert client.list_database_names() == sorted(FINAL_HOMES)


def restore_region(cluster: Cluster, fixture_directory: Path, region: str, *arguments: str) -> None:
    url, key_path = f"file://{fixture_directory / ARCHIVE_DIRECTORY_NAME}", fixture_directory / KEY_FILE_NAME
    source_arguments = ["--archive", url, "--key-file", key_path, "--region", region]
    run_hearthdb("restore", *source_arguments, *arguments, "--dir", cluster.directory)


def test_open_and_finalize_the_data_directories(fixture_directory: Path) -> None:
    has_version_5_formats = not list(fixture_directory.glob("*/cluster-version-4*"))
    with open_cluster(fixture_directory, FIXTURE_REGIONS) as cluster:
        client = cluster.connect_client(username="root", password=PASSWORD)
        check_databases(client, FINAL_HOMES, NOTES)
        check_user(cluster)
        if has_version_5_formats:
            [schema] = client.admin.command("listSchemas", showHistories=True)["schemas"]
            assert schema["retiredTtls"] == [{"collection": "notes", "index": RETIRED_TTL_INDEX, "version": 2}]
            assert client.user_undropped.command("getRestoreSource")["source"] is not None
            assert client.user_home.command("getRestoreSource")["source"] is None

        client.admin.command("finalizeUpgrade")
        client.admin.command("moveDatabase", "user_undropped", toRegion="us-east")
        check_databases(client, {**FINAL_HOMES, "user_undropped": "us-east"}, NOTES)
        for metric in ("hearthdb_store_damaged_replicas_total", "hearthdb_log_corruptions_total"):
            assert cluster.sum_metric(metric) == 0


def test_restore_the_latest_state_from_the_archive(fixture_directory: Path) -> None:
    with run_cluster(FIXTURE_REGIONS, SMALL_CLUSTER) as cluster:
        restore_region(cluster, fixture_directory, "us-east")
        restore_region(cluster, fixture_directory, "eu-west", "--with-users")
        check_databases(cluster.client, FINAL_HOMES, NOTES)
        check_user(cluster)


def test_restore_an_earlier_time_from_the_archive(fixture_directory: Path) -> None:
    with run_cluster(["us-east"], SMALL_CLUSTER) as cluster:
        restore_region(cluster, fixture_directory, "us-east", "--at", (fixture_directory / TIME_FILE_NAME).read_text())
        check_databases(cluster.client, dict.fromkeys(EARLIER_NAMES, "us-east"), NOTES[:-1])


def test_restore_the_file_backup(fixture_directory: Path) -> None:
    with run_cluster(FIXTURE_REGIONS, SMALL_CLUSTER) as cluster:
        path = fixture_directory / BACKUP_FILE_NAME
        run_hearthdb("restore", "--input", path, "--backup-regions", "--with-users", "--dir", cluster.directory)
        check_databases(cluster.client, FINAL_HOMES, NOTES)
        check_user(cluster)
