"""A store whose disk names it as the only voter serves no data that lacks acknowledged commits."""

import os
import shutil
import subprocess
from pathlib import Path

import pymongo
import pytest
from pymongo.errors import PyMongoError

from harness import BINARY_PATH, Cluster, Database, Node, run_hearthdb, wait_until
from node_status import UNAVAILABLE, get_unreadiness, read_log, wait_until_serving
from region_helpers import REGION, list_replica_nodes, list_stores, run_region, wait_for_members, wait_until_ready
from scenarios.lost_disks import restore_disk

pytestmark = pytest.mark.real_disk

FIRST_SEGMENT_BYTES = 256 << 10
BLOCKED_REASON = "cannot tell whether its disk is an old copy"
OVERRIDE_WAIT_MESSAGE = "the quorum override waits for nodes"


def check_unavailable(database: Database) -> None:
    with pytest.raises(PyMongoError) as failure, pymongo.timeout(2):
        database.entries.find_one()
    assert failure.value.timeout or getattr(failure.value, "code", None) == UNAVAILABLE


def check_rejection(cluster: Cluster, store: Node, database: Database, reason: str) -> None:
    def is_decided() -> bool:
        unreadiness = get_unreadiness(cluster, store.name)
        assert unreadiness is not None, f"{store.name} serves a disk without the latest commits"
        return reason in unreadiness

    wait_until(is_decided, f"{store.name} reports {reason!r}")
    check_unavailable(database)


def create_sole_voter(cluster: Cluster) -> tuple[Node, list[str]]:
    """Returns the survivor of a quorum override in a region of three stores, and the stopped stores."""
    store, *peers = cluster.list_nodes("store")
    cluster.wait_for_replicas(REGION)
    cluster.kill_nodes(*(peer.name for peer in peers))
    accept_disk(cluster, store)
    return store, [peer.name for peer in peers]


def copy_disk(cluster: Cluster, store: Node, copy_directory: Path) -> None:
    cluster.pause_node(store.name)
    shutil.copytree(store.data_dir, copy_directory)
    cluster.resume_node(store.name)


def accept_disk(cluster: Cluster, store: Node) -> None:
    lost_nodes = ",".join(name for name in list_stores(cluster) if name != store.name)
    run_hearthdb("cluster", "restart", store.name, "--dir", cluster.directory, "--lost-nodes", lost_nodes)
    wait_until_ready(cluster, store.name)
    wait_until_serving(cluster)


def wait_for_learners(cluster: Cluster, stores: list[str]) -> None:
    """Until a shard has added the removed `stores` again, they delete their replicas of it when they return."""
    admin = cluster.connect_client().admin

    def has_learners() -> bool:
        shards = admin.command("describeRegion", REGION)["shards"]
        return all(set(stores) <= set(list_replica_nodes(shard)) for shard in shards)

    wait_until(has_learners, f"every shard has {stores} as learners")


def test_sole_voter_without_its_newest_log_segment_serves_no_old_data() -> None:
    with run_region(store_count=1) as cluster:
        [store], database, document_id = cluster.list_nodes("store"), cluster.create_database(), os.urandom(16)
        for _ in range(10):
            database.entries.insert_one({"padding": os.urandom(FIRST_SEGMENT_BYTES // 8)})
        database.entries.insert_one({"_id": document_id})
        cluster.kill_nodes(store.name)
        [segment] = [path for path in Path(store.data_dir).glob("*/log/*.log") if document_id in path.read_bytes()]
        assert segment != min(segment.parent.glob("*.log"))
        segment.unlink()
        run_hearthdb("cluster", "restart", store.name, "--dir", cluster.directory, check=False)
        wait_until(lambda: "its newest segment is missing" in read_log(cluster, store.name), "the store refuses")
        check_unavailable(database)


def test_unaligned_segment_size_is_rounded_and_an_unaligned_segment_opens() -> None:
    with run_region("raft_log.max_segment_bytes=100000", store_count=1) as cluster:
        [store], database = cluster.list_nodes("store"), cluster.create_database()
        for _ in range(20):
            database.entries.insert_one({"padding": os.urandom(10_000)})
        cluster.kill_nodes(store.name)
        markers = list(Path(store.data_dir).glob("*/log/newest-*"))
        assert markers
        for marker in markers:
            number, marked_bytes = (int(field, 16) for field in marker.name.split("-")[1:])
            assert marked_bytes % 4096 == 0
            for segment in marker.parent.glob(f"{number:016x}-*.log"):
                unaligned_bytes = segment.stat().st_size + 1000
                os.truncate(segment, unaligned_bytes)
                marker.rename(marker.with_name(f"newest-{number:x}-{unaligned_bytes:x}"))
        cluster.restart_node(store.name)
        wait_until_serving(cluster)
        assert database.entries.count_documents({}) == 20
        assert "the log is corrupt" not in read_log(cluster, store.name)


def test_former_sole_voter_on_an_old_disk_serves_no_old_data(tmp_path: Path) -> None:
    with run_region() as cluster:
        database = cluster.create_database()
        store, peers = create_sole_voter(cluster)
        database.entries.insert_one({"_id": "before_copy"})
        copy_disk(cluster, store, tmp_path / store.name)
        cluster.restart_nodes(*peers)
        wait_for_members(cluster, [store.name, *peers])
        cluster.wait_for_replicas(REGION)
        database.entries.insert_one({"_id": "after_copy"})
        cluster.kill_nodes(store.name, *peers)
        restore_disk(store, tmp_path / store.name)
        cluster.restart_node(store.name)
        check_rejection(cluster, store, database, BLOCKED_REASON)

        cluster.restart_nodes(*peers)
        wait_until_ready(cluster, store.name)
        wait_until_serving(cluster)
        assert sorted(database.entries.distinct("_id")) == ["after_copy", "before_copy"]


def test_sole_voter_serves_a_disk_copy_only_after_an_override(tmp_path: Path) -> None:
    """No other node can know of the last commit, because the catalog is down."""
    with run_region() as cluster:
        database, catalog_nodes = cluster.create_database(), [node.name for node in cluster.list_nodes("catalog")]
        store, _ = create_sole_voter(cluster)
        database.entries.insert_one({"_id": "before_copy"})
        cluster.kill_nodes(*catalog_nodes)
        copy_disk(cluster, store, tmp_path / store.name)
        database.entries.insert_one({"_id": "after_copy"})
        cluster.kill_nodes(store.name)
        restore_disk(store, tmp_path / store.name)
        cluster.restart_nodes(store.name, *catalog_nodes)
        check_rejection(cluster, store, database, BLOCKED_REASON)

        accept_disk(cluster, store)
        database.entries.insert_one({"_id": "after_override"})
        assert sorted(database.entries.distinct("_id")) == ["after_override", "before_copy"]


def test_sole_voter_without_a_log_continues_from_its_checkpoint_after_naming_itself_as_lost() -> None:
    with run_region("storage.erasure_deadline_seconds=3", store_count=1) as cluster:
        [store], database, document_id = cluster.list_nodes("store"), cluster.create_database(), os.urandom(16)
        database.entries.insert_one({"_id": document_id})
        [segment] = [path for path in Path(store.data_dir).glob("*/log/*.log") if document_id in path.read_bytes()]
        wait_until(lambda: not segment.exists(), "a checkpoint covers the first insert")
        database.entries.insert_one({"_id": "after_checkpoint"})
        cluster.kill_nodes(store.name)
        shutil.rmtree(segment.parent)
        config_path = cluster.directory / "config" / f"{store.name}.toml"
        command = [str(BINARY_PATH), "store", "--config", str(config_path), "--set=allow_sole_voters=false"]
        with subprocess.Popen(command) as process:
            try:
                check_rejection(cluster, store, database, BLOCKED_REASON)
            finally:
                process.kill()
        run_hearthdb("override-quorum", "--data-dir", store.data_dir, "--lost-nodes", store.name)
        with subprocess.Popen(command) as process:
            try:
                wait_until_ready(cluster, store.name)
                wait_until_serving(cluster)
                assert database.entries.find_one({"_id": document_id})
            finally:
                process.kill()


def test_commits_survive_the_removal_of_a_running_log() -> None:
    with run_region(store_count=1) as cluster:
        [store], database = cluster.list_nodes("store"), cluster.create_database()
        for index in range(40):
            if index == 10:
                for path in Path(store.data_dir).glob("*/log/*"):
                    path.unlink(missing_ok=True)
            database.entries.insert_one({"padding": os.urandom(FIRST_SEGMENT_BYTES // 8)})
        cluster.kill_nodes(store.name)
        cluster.restart_node(store.name)
        wait_until_ready(cluster, store.name)
        wait_until_serving(cluster)
        assert database.entries.count_documents({}) == 40


def test_replica_with_an_earlier_log_does_not_override_in_place_of_a_sole_voter() -> None:
    """Only the first peer receives the sole voter's position. The second one has the later log of the two peers."""
    with run_region() as cluster:
        database = cluster.create_database()
        store, first_peer, second_peer = cluster.list_nodes("store")
        cluster.wait_for_replicas(REGION)
        cluster.kill_nodes(first_peer.name)
        database.entries.insert_one({"_id": "two_replicas"})
        cluster.kill_nodes(second_peer.name)
        accept_disk(cluster, store)
        wait_for_learners(cluster, [first_peer.name, second_peer.name])
        database.entries.insert_one({"_id": "one_replica"})

        cluster.kill_nodes(store.name)
        run_hearthdb("override-quorum", "--data-dir", store.data_dir, "--lost-nodes", store.name)
        cluster.restart_nodes(store.name, first_peer.name)
        wait_until(lambda: OVERRIDE_WAIT_MESSAGE in read_log(cluster, first_peer.name), "the first peer has a query")
        cluster.pause_node(store.name)
        cluster.restart_node(second_peer.name)
        check_unavailable(database)
        cluster.resume_node(store.name)
        wait_until_ready(cluster, store.name)
        wait_until_serving(cluster)
        assert sorted(database.entries.distinct("_id")) == ["one_replica", "two_replicas"]
