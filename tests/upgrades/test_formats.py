"""This version opens the data directories and the backup that each release wrote."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from bson import Int64

from control import PASSWORD, expect_error
from data_fixture import BACKUP_FILE_NAME, ENTRIES, FIXTURE_REGIONS, KEY_VALUES, SCHEMA_COLLECTIONS
from harness import FIXTURE_DIRECTORY, Client, Cluster, Database, open_cluster, replace_credentials, run_hearthdb


@pytest.fixture(params=sorted(FIXTURE_DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def cluster(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    shutil.unpack_archive(request.param, tmp_path / "cluster")
    with open_cluster(tmp_path / "cluster", FIXTURE_REGIONS) as running_cluster:
        yield running_cluster
        for metric in ("hearthdb_store_damaged_replicas_total", "hearthdb_log_corruptions_total"):
            assert running_cluster.sum_metric(metric) == 0


@pytest.fixture
def client(cluster: Cluster) -> Client:
    return cluster.connect_client(username="root", password=PASSWORD)


def check_journal(database: Database) -> None:
    entries = database.entries
    assert list(entries.find().sort("_id")) == ENTRIES
    assert set(entries.index_information()) == {"_id_", "by_day", "by_tag"}
    assert list(entries.find({"day": {"$lt": 3}}, hint="by_day").sort("day")) == ENTRIES[:3]
    assert list(entries.find({"tags": 3}, hint="by_tag").sort("day")) == ENTRIES[3::7]
    with expect_error(11000, "by_day"):
        entries.insert_one({"day": 5})
    with expect_error(121, "day"):
        entries.insert_one({})


def test_read_documents_and_indexes(client: Client) -> None:
    check_journal(client.user_home)
    check_journal(client.user_moved)
    assert [key["value"] for key in client.types.keys.find(hint="value_1").sort("value")] == KEY_VALUES
    for index, value in enumerate(KEY_VALUES):
        assert list(client.types.keys.find({"value": value}, hint="value_1")) == [{"_id": index, "value": value}]
    assert client.types.names.find_one({"_id": "ZOE"}) == {"_id": "Zo\u00eb"}


def test_cover_queries_with_older_and_newer_index_entries(client: Client) -> None:
    entries = client.user_home.entries
    entries.update_one({"_id": 1}, {"$set": {"day": Int64(1)}})
    query = entries.find({"day": {"$lt": 3}}, {"day": True}, hint="by_day").sort("day")
    assert [(entry["day"], type(entry["day"])) for entry in query] == [(0, int), (1, Int64), (2, int)]
    assert query.explain()["executionStats"]["totalDocsExamined"] <= 2


def test_read_routes_schemas_and_users(cluster: Cluster, client: Client) -> None:
    homes = {database["name"]: (database["region"], database["epoch"]) for database in client.list_databases()}
    assert homes == {"types": ("eu-west", 1), "user_home": ("us-east", 1), "user_moved": ("eu-west", 2)}
    [schema] = client.admin.command("listSchemas")["schemas"]
    assert schema == {"name": "journal", "version": 2, "collections": SCHEMA_COLLECTIONS}
    for region in FIXTURE_REGIONS:
        user_client = cluster.connect_client(region, username="app", password=PASSWORD)
        assert user_client.list_database_names() == ["user_home", "user_moved"]
        with expect_error(18):
            cluster.connect_client(region, username="revoked", password=PASSWORD).admin.command("ping")


def test_move_create_and_restore_databases(cluster: Cluster, client: Client) -> None:
    assert client.admin.command("moveDatabase", "user_moved", toRegion="us-east")["epoch"] == 3
    check_journal(client.user_moved)
    client.admin.command("createDatabase", "user_dropped", region="us-east")
    assert client.user_dropped.list_collection_names() == []
    client.drop_database("user_moved")
    uri = replace_credentials(cluster.get_uri(), "root", PASSWORD)
    run_hearthdb("restore", "--input", cluster.directory / BACKUP_FILE_NAME, "--backup-regions", "--uri", uri)
    check_journal(client.user_moved)
