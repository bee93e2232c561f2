"""A front whose map placement has lost must still claim transactions, in a new region or in one on old disks."""

import shutil
from contextlib import ExitStack
from pathlib import Path

import pymongo
import pytest

from bootstrap import start_cluster_init
from harness import REGIONS, Cluster, Database, assert_promise, poll_until, require_condition, wait_until
from outcomes import capture_status
from region_helpers import wait_until_ready

pytestmark = [pytest.mark.slow, pytest.mark.cluster_settings(region_count=2)]
LOST_REGION = REGIONS[1]
SESSION_COUNT = 12
# Each election of placement raises the versions of the map, which start again in the new region.
ELECTION_COUNT = 2


def restart_placement_leader(cluster: Cluster) -> None:
    shards = cluster.client.admin.command("describeRegion", LOST_REGION)["shards"]
    leader = next(shard["leader"] for shard in shards if shard["id"].split("-")[1] == "1")
    cluster.restart_node(leader)
    wait_until_ready(cluster, leader)
    cluster.wait_for_replicas(LOST_REGION)


def recreate_region(cluster: Cluster) -> None:
    stores = [node.name for node in cluster.list_nodes("store", LOST_REGION)]
    cluster.kill_nodes(*stores)
    for store in stores:
        shutil.rmtree(cluster.directory / store)
    cluster.restart_nodes(*stores)
    require_condition(start_cluster_init(cluster, "--region", LOST_REGION).wait(60) == 0, "the region is created again")


def commit_inserts(database: Database) -> None:
    """The sessions stay open, so that they have different ids and reach different shards."""
    with ExitStack() as cleanup:
        for _ in range(SESSION_COUNT):
            session = cleanup.enter_context(database.client.start_session())
            with pymongo.timeout(5):
                session.with_transaction(lambda session: database.entries.insert_one({}, session=session))


def wait_for_commits(database: Database) -> bool:
    return poll_until(lambda: capture_status(commit_inserts, database) == "ok", 30)


def assert_commits_after_recreation(cluster: Cluster) -> None:
    cluster.create_named_database("user_a", LOST_REGION)
    for _ in range(ELECTION_COUNT):
        restart_placement_leader(cluster)
    clients = {region: cluster.connect_client(region) for region in cluster.regions}
    require_condition(all(wait_for_commits(client.user_a) for client in clients.values()), "transactions commit")

    recreate_region(cluster)
    wait_until(lambda: capture_status(cluster.create_named_database, "user_b", LOST_REGION) == "ok", "user_b exists")
    for region, client in clients.items():
        assert_promise(wait_for_commits(client.user_b), f"transactions fail through the front of {region}")


def test_commit_after_the_recreation_of_a_region(small_cluster: Cluster) -> None:
    assert_commits_after_recreation(small_cluster)


def test_commit_after_the_recreation_of_a_grown_region(small_cluster: Cluster) -> None:
    admin = small_cluster.client.admin
    admin.command("configureRegion", LOST_REGION, minShards=24)
    wait_until(lambda: len(admin.command("describeRegion", LOST_REGION)["shards"]) >= 24, "the region has 24 shards")
    small_cluster.wait_for_replicas(LOST_REGION)
    assert_commits_after_recreation(small_cluster)


def test_commit_after_the_restore_of_all_disks_of_a_region(small_cluster: Cluster, tmp_path: Path) -> None:
    cluster = small_cluster
    cluster.create_named_database("user_a", LOST_REGION)
    cluster.wait_for_replicas(LOST_REGION)
    stores = [node.name for node in cluster.list_nodes("store", LOST_REGION)]
    cluster.kill_nodes(*stores)
    for store in stores:
        shutil.copytree(cluster.directory / store, tmp_path / store)
    cluster.restart_nodes(*stores)
    for store in stores:
        wait_until_ready(cluster, store)
    for _ in range(ELECTION_COUNT):
        restart_placement_leader(cluster)
    # A front that has also seen the map of the old disks counts the voters that have it.
    for front in cluster.list_nodes("front"):
        cluster.restart_node(front.name)
    clients = {region: cluster.connect_client(region) for region in cluster.regions}
    require_condition(all(wait_for_commits(client.user_a) for client in clients.values()), "transactions commit")

    cluster.kill_nodes(*stores)
    for store in stores:
        shutil.rmtree(cluster.directory / store)
        shutil.move(tmp_path / store, cluster.directory / store)
    cluster.restart_nodes(*stores)
    for region, client in clients.items():
        assert_promise(wait_for_commits(client.user_a), f"transactions fail through the front of {region}")
