"""The contents of the archives in `tests/fixtures/history`. As a program, writes the archive of the current version.

Each has the data directories, the continuous backup and a file backup of a cluster that has used the features of 0.4.0.
"""

import sys
from datetime import datetime
from pathlib import Path

from archives import mark_time, wait_for_archive
from control import PASSWORD, wait_for_moves
from data_fixture import FIXTURE_REGIONS, USER_ROLES, write_cluster_archive
from harness import FIXTURE_DIRECTORY, Client, Cluster, Document, run_hearthdb, wait_until

HISTORY_FIXTURE_DIRECTORY = FIXTURE_DIRECTORY / "history"
ARCHIVE_DIRECTORY_NAME, KEY_FILE_NAME = "archive", "archive.key"
BACKUP_FILE_NAME, TIME_FILE_NAME = "all.backup", "restore_time.txt"
RETIRED_TTL_INDEX = {"key": {"created": 1}, "name": "retention", "expireAfterSeconds": 3600}
SCHEMA_COLLECTIONS = {"notes": {"indexes": [{"key": {"text": "text"}, "name": "search"}]}}
# `RETIRED_TTL_INDEX` would delete them all.
NOTES = [
    {"_id": index, "text": text, "created": datetime(2020, 1, 2), "location": [index, index]}
    for index, text in enumerate(["morning runs", "evening swims", "running late"])
]
RECENT_NOTE_VIEW: Document = {"viewOn": "notes", "pipeline": [{"$match": {"_id": {"$gte": 2}}}]}
# The homes at the end, and at the time in `TIME_FILE_NAME`, when the databases have all notes but the last.
FINAL_HOMES = {"user_home": "us-east", "user_moved": "eu-west", "user_replaced": "us-east", "user_undropped": "eu-west"}
EARLIER_NAMES = sorted([*FINAL_HOMES, "user_dropped"])


def create_databases(client: Client) -> None:
    ttl_collections = {"notes": {"indexes": [*SCHEMA_COLLECTIONS["notes"]["indexes"], RETIRED_TTL_INDEX]}}
    client.admin.command("applySchema", "notes", collections=ttl_collections)
    for name in EARLIER_NAMES:
        client.admin.command("createDatabase", name, region="us-east", schema="notes")
        client[name].notes.create_index([("location", "2dsphere")], name="by_location")
    client.admin.command("applySchema", "notes", collections=SCHEMA_COLLECTIONS)
    wait_until(
        lambda: all("retention" not in client[name].notes.index_information() for name in EARLIER_NAMES),
        "all databases adopt version 2",
    )
    for name in EARLIER_NAMES:
        client[name].command("create", "recent_notes", **RECENT_NOTE_VIEW)
        client[name].notes.insert_many(NOTES[:-1])


def wait_for_archives(client: Client, names: list[str]) -> datetime:
    at_time = mark_time()
    for name in names:
        wait_for_archive(client[name], at_time)
    return at_time


def replace_databases(cluster: Cluster, client: Client) -> None:
    """Gives a name to a staged database in both ways, and moves and drops others."""
    path = cluster.directory / "user_replaced.backup"
    run_hearthdb("backup", "user_replaced", "--output", path, "--dir", cluster.directory)
    run_hearthdb("restore", "--input", path, "--drop", "--dir", cluster.directory)
    for name in ("user_undropped", "user_dropped"):
        client.drop_database(name)
    client.admin.command("undropDatabase", "user_undropped")
    for name in ("user_moved", "user_undropped"):
        client.admin.command("moveDatabase", name, toRegion="eu-west")
    wait_for_moves(client)


def fill_cluster(cluster: Cluster) -> None:
    client, directory = cluster.connect_client(), cluster.directory
    for region in FIXTURE_REGIONS:
        archive = {"url": f"file://{directory / ARCHIVE_DIRECTORY_NAME}"}
        client.admin.command("configureRegion", region, archive=archive)
    client.admin.command("createUser", "app", pwd=PASSWORD, roles=USER_ROLES)
    create_databases(client)
    # The feed makes the shards record their commits.
    with cluster.connect_client(username="app", password=PASSWORD).watch():
        (directory / TIME_FILE_NAME).write_text(wait_for_archives(client, EARLIER_NAMES).isoformat())
        replace_databases(cluster, client)
        for name in FINAL_HOMES:
            client[name].notes.insert_one(NOTES[-1])
    wait_for_archives(client, list(FINAL_HOMES))
    run_hearthdb("backup", "--all", "--output", directory / BACKUP_FILE_NAME, "--dir", directory)
    # A cluster that opens the data directories must not write to this temporary directory.
    for region in FIXTURE_REGIONS:
        client.admin.command("configureRegion", region, archive=False)
    wait_until(lambda: cluster.sum_metric("hearthdb_storage_unwritten_bytes") == 0, "all shards are checkpointed", 120)
    client.admin.command("updateUser", "root", pwd=PASSWORD)


def write_fixture(release_name: str) -> Path:
    file_names = (ARCHIVE_DIRECTORY_NAME, KEY_FILE_NAME, BACKUP_FILE_NAME, TIME_FILE_NAME)
    return write_cluster_archive(HISTORY_FIXTURE_DIRECTORY / f"{release_name}.tar.xz", fill_cluster, *file_names)


if __name__ == "__main__":
    print(write_fixture(sys.argv[1]))
