"""Corrupt, stale, foreign and full disks cost time and never a right answer."""

import collections
import json
import random
import re
import shutil
from collections.abc import Sequence
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, Database, Document, open_cluster, run_hearthdb, wait_until
from journal_writers import run_writers
from region_helpers import (
    REGION,
    count_data_leaders,
    create_databases,
    list_stores,
    run_region,
    wait_for_layout,
    wait_until_ready,
)

pytestmark = pytest.mark.real_disk

# Makes stores checkpoint and truncate after a few documents.
SHORT_LOG_SETTINGS = [
    f"raft_log.{key}={256 << 10}" for key in ("checkpoint_log_bytes", "max_segment_bytes", "max_retained_log_bytes")
]


def generate_documents(database: Database) -> list[Document]:
    generator = random.Random(database.name)
    return [{"_id": index, "data": generator.randbytes(4000)} for index in range(200)]


def load_documents(databases: Sequence[Database]) -> None:
    for database in databases:
        database.documents.insert_many(generate_documents(database))


def check_documents_on_store(cluster: Cluster, store: str, databases: Sequence[Database]) -> None:
    """Destroys the other stores, so that only the replicas of `store` can supply the expected documents."""
    cluster.wait_for_replicas(REGION)
    other_stores = [name for name in list_stores(cluster) if name != store]
    cluster.kill_nodes(*other_stores)
    run_hearthdb("cluster", "restart", store, "--dir", cluster.directory, "--lost-nodes", ",".join(other_stores))
    for node in [store, cluster.list_nodes("front")[0].name]:
        wait_until_ready(cluster, node)
    for database in databases:
        assert list(database.documents.find().sort("_id")) == generate_documents(database)


def group_files_by_kind(data_directory: str) -> dict[str, list[Path]]:
    """Groups the non-empty files by their names without serial numbers."""
    groups = collections.defaultdict(list)
    for path in Path(data_directory).rglob("*"):
        if path.is_file() and path.stat().st_size > 0:
            groups[re.sub(r"[0-9a-f]{6,}|(?<![\w.])\d+", "N", path.name)].append(path)
    return groups


def flip_bit(path: Path) -> None:
    """Flips one bit among the first 100 bytes, which are in use in every kind of file."""
    contents = bytearray(path.read_bytes())
    contents[min(len(contents), 100) // 2] ^= 0x10
    path.write_bytes(contents)


def count_corruption_reports(cluster: Cluster, store: str) -> int:
    lines = Path(cluster.get_node(store).log_file).read_text().splitlines()
    return sum(bool(re.search("damaged|corrupt|unreadable", json.loads(line)["message"])) for line in lines)


def test_flipped_bit_in_each_kind_of_file_is_detected_and_repaired() -> None:
    with run_region(*SHORT_LOG_SETTINGS) as cluster:
        databases = create_databases(cluster)
        load_documents(databases)
        store = cluster.list_nodes("store")[0]
        tested_kinds: set[str] = set()
        with run_writers(databases) as writers:
            while True:
                cluster.kill_nodes(store.name)
                files = group_files_by_kind(store.data_dir)
                untested_kinds = sorted(kind for kind in files.keys() - tested_kinds if "tmp" not in kind)
                if not untested_kinds:
                    break
                tested_kinds.add(untested_kinds[0])
                for path in files[untested_kinds[0]]:
                    flip_bit(path)
                restart_and_wait_for_repair(cluster, store.name, untested_kinds[0])
                writers.wait_for_commits()
        assert len(tested_kinds) >= 6
        cluster.restart_node(store.name)
        wait_until_ready(cluster, store.name)
        check_documents_on_store(cluster, store.name, databases)


def restart_and_wait_for_repair(cluster: Cluster, store: str, file_kind: str) -> None:
    report_count = count_corruption_reports(cluster, store)
    cluster.restart_node(store)
    wait_until(lambda: count_corruption_reports(cluster, store) > report_count, f"damage to {file_kind} is detected")
    wait_until_ready(cluster, store)
    wait_for_layout(cluster, lambda shards: count_data_leaders(shards)[store] == 2, "the store leads again")


def test_restart_on_intact_files_reports_no_corruption() -> None:
    """Otherwise `restart_and_wait_for_repair` takes any restart for the detection of damage."""
    with run_region() as cluster:
        store = cluster.list_nodes("store")[0].name
        cluster.kill_nodes(store)
        cluster.restart_node(store)
        wait_until_ready(cluster, store)
        assert count_corruption_reports(cluster, store) == 0


def test_store_behind_the_truncated_log_receives_snapshots() -> None:
    with run_region(*SHORT_LOG_SETTINGS) as cluster:
        databases = create_databases(cluster)
        store = list_stores(cluster)[1]
        with run_writers(databases) as writers:
            cluster.kill_nodes(store)
            segments = [path for path in cluster.directory.glob("*-store-*/*/log/*.log") if store not in path.parts]
            assert segments
            load_documents(databases)
            wait_until(lambda: not any(map(Path.exists, segments)), "the other stores have truncated their logs")
            writers.wait_for_commits(100)
            cluster.restart_node(store)
            wait_until_ready(cluster, store)
        assert cluster.sum_metric("hearthdb_store_snapshots_installed_total", "store") > 0
        check_documents_on_store(cluster, store, databases)


def test_data_directory_of_another_node_is_rejected() -> None:
    with run_region() as cluster:
        store, other_store, _ = cluster.list_nodes("store")
        cluster.kill_nodes(store.name, other_store.name)
        shutil.rmtree(store.data_dir)
        shutil.copytree(other_store.data_dir, store.data_dir)
        run_hearthdb("cluster", "restart", store.name, "--dir", cluster.directory, check=False)
        wait_until(lambda: cluster.get_node(store.name).state == "exited", "the store has exited")
        assert re.search(
            f"belongs to node=.*{other_store.name}.*not to node=.*{store.name}", Path(store.log_file).read_text()
        )


def test_full_disks_reject_writes_until_space_returns() -> None:
    with run_region() as cluster:
        database, dropped_database = create_databases(cluster, 2)
        database.documents.insert_one({"_id": 0})
        cluster.stop_nodes()
        with open_cluster(
            cluster.directory, [REGION], [f"--set=storage.min_free_disk_bytes={1 << 60}"]
        ) as full_cluster:
            client = full_cluster.connect_client()
            with pytest.raises(OperationFailure, match="disk"):
                client[database.name].documents.insert_one({"_id": 1})
            assert list(client[database.name].documents.find()) == [{"_id": 0}]
            client.drop_database(dropped_database.name)
            stores = client.admin.command("describeRegion", REGION)["stores"]
            assert [store["waitingFor"] for store in stores] == ["free disk space"] * 3
        cluster.start_nodes()
        documents = cluster.connect_client()[database.name].documents
        documents.insert_one({"_id": 2})
        assert list(documents.find()) == [{"_id": 0}, {"_id": 2}]
