"""The contents of the archives in `tests/fixtures`. As a program, writes the archive of the current version."""

import datetime
import itertools
import sys
import tarfile
import tempfile
from collections.abc import Callable
from pathlib import Path

from bson import Decimal128, Int64, ObjectId

from control import PASSWORD, wait_for_moves
from harness import FIXTURE_DIRECTORY, REGIONS, Client, Cluster, open_cluster, run_hearthdb, wait_until

FIXTURE_REGIONS = REGIONS[:2]
BACKUP_FILE_NAME = "user_moved.backup"
USER_ROLES = [{"role": "readWrite", "db": "user_*"}]
SCHEMA_COLLECTIONS = {
    "entries": {
        "validator": {"$jsonSchema": {"required": ["day"]}},
        "indexes": [{"key": {"day": -1}, "name": "by_day", "unique": True}],
    }
}
ENTRIES = [{"_id": day, "day": day, "tags": ["all", day % 7], "text": f"entry {day} " * 10} for day in range(200)]
# In ascending order. A lookup of each in an index fails if the encoding of its type has changed.
KEY_VALUES = [
    *(None, -1.5, 2, Decimal128("2.50"), Int64(1 << 60), "", "text \u00e9", {"field": 1}, b"binary"),
    *(ObjectId("0123456789abcdef01234567"), True, datetime.datetime(2020, 1, 2)),
]


def write_checkpointed_data(client: Client) -> None:
    client.admin.command("applySchema", "journal", collections={})
    client.admin.command("applySchema", "journal", collections=SCHEMA_COLLECTIONS)
    for name in ("user_home", "user_moved", "user_dropped"):
        client.admin.command("createDatabase", name, region="us-east", schema="journal")
        client[name].entries.insert_many([*ENTRIES[:-1], {"_id": "deleted", "day": -1}])
        client[name].entries.create_index([("tags", 1), ("day", -1)], name="by_tag")
    client.admin.command("moveDatabase", "user_moved", toRegion="eu-west")
    client.admin.command("createDatabase", "types", region="eu-west")
    client.types.keys.insert_many({"_id": index, "value": value} for index, value in enumerate(KEY_VALUES))
    client.types.keys.create_index("value")
    client.types.create_collection("names", collation={"locale": "fr", "strength": 1}).insert_one({"_id": "Zo\u00eb"})
    for user in ("app", "revoked"):
        client.admin.command("createUser", user, pwd=PASSWORD, roles=USER_ROLES)


def write_logged_data(client: Client) -> None:
    """Makes the changes that are only in the Raft logs."""
    for name in ("user_home", "user_moved"):
        client[name].entries.insert_one(ENTRIES[-1])
        client[name].entries.delete_one({"_id": "deleted"})
    client.drop_database("user_dropped")
    client.admin.command("dropUser", "revoked")
    wait_for_moves(client)


def fill_cluster(cluster: Cluster) -> None:
    client = cluster.connect_client()
    write_checkpointed_data(client)
    wait_until(lambda: cluster.sum_metric("hearthdb_storage_unwritten_bytes") > 0, "the changes are reported")
    wait_until(lambda: cluster.sum_metric("hearthdb_storage_unwritten_bytes") == 0, "all shards are checkpointed", 120)
    write_logged_data(client)
    run_hearthdb("backup", "user_moved", "--output", cluster.directory / BACKUP_FILE_NAME, "--dir", cluster.directory)
    client.admin.command("updateUser", "root", pwd=PASSWORD)


def build_topology_arguments() -> list[str]:
    """Makes the nodes record addresses with port 0. They connect through the launcher's `peer_addresses`."""
    addresses = (f'address = "127.0.0.{index}:0"' for index in itertools.count(1))
    regions = [
        f'{{name = "{region}", stores = ['
        + ", ".join(
            f'{{name = "{region}-store-{index}", zone = "zone-{index}", {next(addresses)}}}' for index in range(3)
        )
        + "]}"
        for region in FIXTURE_REGIONS
    ]
    catalog_nodes = [
        f'{{name = "{region}-catalog-{index}", region = "{region}", {next(addresses)}}}'
        for region, index in [("us-east", 0), ("eu-west", 0), ("us-east", 1)]
    ]
    return ["--fronts=1", f"--set=regions=[{', '.join(regions)}]", f"--set=catalog_nodes=[{', '.join(catalog_nodes)}]"]


def clear_file_metadata(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def write_cluster_archive(path: Path, fill: Callable[[Cluster], None], *file_names: str) -> Path:
    """Archives the data directories without the secrets, logs and node configurations, which a start generates."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        with open_cluster(Path(temporary_directory, "cluster"), FIXTURE_REGIONS, build_topology_arguments()) as cluster:
            fill(cluster)
            names = [node.name for node in cluster.list_nodes() if node.role != "front"]
            cluster.kill_nodes(*names)
        with tarfile.open(path, "x:xz") as archive:
            for name in ("layout.json", *file_names, *names):
                archive.add(cluster.directory / name, name, filter=clear_file_metadata)
    return path


def write_fixture(release_name: str) -> Path:
    return write_cluster_archive(FIXTURE_DIRECTORY / f"{release_name}.tar.xz", fill_cluster, BACKUP_FILE_NAME)


if __name__ == "__main__":
    print(write_fixture(sys.argv[1]))
