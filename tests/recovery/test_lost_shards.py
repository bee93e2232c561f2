"""Shards that have no survivor after `--lost-nodes`."""

import contextlib
import time
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from control import PASSWORD, create_user, expect_error
from harness import Cluster, Document, generate_name, run_cluster, run_hearthdb, wait_until
from node_status import UNAVAILABLE, read_log, wait_until_serving
from region_helpers import (
    REGION,
    add_store,
    list_replica_nodes,
    list_stores,
    wait_for_layout,
    wait_until_ready,
)

DIRECTORY, PLACEMENT = "1-0", "1-1"
NAMESPACE_NOT_FOUND = 26
SETTINGS = ["--set=placement.dead_store_timeout_ms=3000", "--set=placement.replica_count=3"]
ARGUMENTS = ["--stores=4", "--zones=4", "--fronts=1", *SETTINGS]


def map_replica_nodes(cluster: Cluster) -> dict[str, set[str]]:
    """Waits until each store lacks a replica of some data shard."""

    def is_balanced(shards: list[Document]) -> bool:
        return not set.intersection(*(set(list_replica_nodes(shard)) for shard in shards[2:]))

    shards = wait_for_layout(cluster, is_balanced, "the replicas are balanced")["shards"]
    return {shard["id"]: set(list_replica_nodes(shard)) for shard in shards}


def declare_other_stores_lost(cluster: Cluster, survivor: str) -> list[str]:
    lost_stores = [store for store in list_stores(cluster) if store != survivor]
    cluster.kill_nodes(*lost_stores)
    run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(lost_stores))
    return lost_stores


def replace_other_stores(cluster: Cluster, survivor: str) -> None:
    lost_stores = declare_other_stores_lost(cluster, survivor)
    wait_until_ready(cluster, survivor)
    for _ in range(2):
        wait_until_ready(cluster, add_store(cluster))
    for store in lost_stores:
        cluster.connect_client().admin.command("decommissionStore", store, region=REGION)


def create_database_without_survivor(cluster: Cluster) -> tuple[str, str]:
    """Returns a store that has the system shards, and the name of a database whose shard it lacks."""
    client, nodes = cluster.connect_client(), map_replica_nodes(cluster)
    names = {
        client.admin.command("createDatabase", name, region=REGION)["shard"]: name
        for name in [generate_name() for _ in nodes]
    }
    candidates = sorted(nodes[DIRECTORY] & nodes[PLACEMENT])
    return next((store, names[shard]) for store in candidates for shard in names if store not in nodes[shard])


def test_cached_route_to_a_returned_shard_serves_no_dropped_database() -> None:
    with run_cluster([REGION], ["--stores=4", "--zones=4", "--fronts=2", "--front-threads=1", *SETTINGS]) as cluster:
        survivor, name = create_database_without_survivor(cluster)
        lost_stores = [store for store in list_stores(cluster) if store != survivor]
        entries = cluster.connect_client(front_index=1)[name].entries
        entries.insert_one({"_id": "dropped"})
        client = cluster.connect_client(front_index=0)
        catalog_nodes = [node.name for node in cluster.list_nodes("catalog")]
        shard_id = client.admin.command("describeDatabase", name)["shard"]
        replace_other_stores(cluster, survivor)
        client[name].command("dropDatabase")
        # An acknowledged drop must not depend on a later request of the catalog.
        cluster.kill_nodes(*catalog_nodes)
        cluster.restart_nodes(*lost_stores)

        def has_shard_returned() -> bool:
            shards = client.admin.command("describeRegion", REGION)["shards"]
            return any(shard["id"] == shard_id and shard.get("leader") for shard in shards)

        def try_read() -> bool:
            reply = entries.database.command("find", entries.name, check=False)
            assert reply.get("code") in (UNAVAILABLE, NAMESPACE_NOT_FOUND), reply
            return bool(reply["code"] == NAMESPACE_NOT_FOUND)

        wait_until(has_shard_returned, "the shard has a leader")
        # Only the catalog can confirm that a name is unused, so these reads may fail.
        for _ in range(3):
            try_read()
        cluster.restart_nodes(*catalog_nodes)
        wait_until(try_read, "the front answers")


def test_database_on_a_shard_without_a_survivor_can_be_created_again() -> None:
    with run_cluster([REGION], ARGUMENTS) as cluster:
        client, (survivor, name) = cluster.connect_client(), create_database_without_survivor(cluster)
        replace_other_stores(cluster, survivor)
        client[name].command("dropDatabase")
        client.admin.command("createDatabase", name, region=REGION)
        client[name].entries.insert_one({"_id": 1})
        assert client[name].entries.distinct("_id") == [1]


def test_restored_database_survives_the_return_of_its_former_shard(tmp_path: Path) -> None:
    with run_cluster([REGION], ["--stores=4", "--zones=4", "--fronts=2", "--front-threads=1", *SETTINGS]) as cluster:
        admin, (survivor, name) = cluster.connect_client().admin, create_database_without_survivor(cluster)
        shard = admin.command("describeDatabase", name)["shard"]
        other_name = generate_name()
        while admin.command("createDatabase", other_name, region=REGION)["shard"] != shard:
            other_name = generate_name()
        client = cluster.connect_client(front_index=1)
        client[name].entries.insert_one({"_id": "backed up"})
        run_hearthdb("backup", name, "--output", tmp_path / "backup", "--dir", cluster.directory)
        for database_name in (name, other_name):
            client[database_name].entries.insert_one({"_id": "later"})
        lost_stores = [store for store in list_stores(cluster) if store != survivor]
        replace_other_stores(cluster, survivor)
        run_hearthdb("restore", "--input", tmp_path / "backup", "--drop", "--dir", cluster.directory)
        with expect_error(UNAVAILABLE, "is unavailable"):
            client[other_name].entries.insert_one({"_id": "refused"})
        cluster.restart_nodes(*lost_stores)
        assert client[name].entries.distinct("_id") == ["backed up"]

        def read_other_database() -> list[str]:
            with contextlib.suppress(OperationFailure):
                return client[other_name].entries.distinct("_id")
            return []

        assert wait_until(read_other_database, "the returned shard serves") == ["later"]
        assert client[name].entries.distinct("_id") == ["backed up"]


@pytest.mark.parametrize(("region_count", "should_add_stores"), [(1, True), (1, False), (3, True)])
def test_region_creates_databases_after_its_directory_had_no_survivor(
    region_count: int, should_add_stores: bool
) -> None:
    with run_cluster([REGION, "eu-west", "ap-south"][:region_count], [*ARGUMENTS, "--rtt-ms=10-20"]) as cluster:
        nodes = map_replica_nodes(cluster)
        if nodes[PLACEMENT] == nodes[DIRECTORY]:
            pytest.skip("the placement shard would have no survivor either")
        survivor, user = (
            min(nodes[PLACEMENT] - nodes[DIRECTORY]),
            create_user(cluster.connect_client(), "root", "admin"),
        )
        if should_add_stores:
            replace_other_stores(cluster, survivor)
        else:
            lost_nodes = ",".join(declare_other_stores_lost(cluster, survivor))
            wait_until(lambda: "creating it again" in read_log(cluster, survivor), "the directory is created again")
            cluster.kill_nodes(survivor)
            run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", lost_nodes)

        def try_creation() -> bool:
            with contextlib.suppress(OperationFailure):
                return cluster.create_database(REGION) is not None
            return False

        wait_until(try_creation, "the region creates a database", timeout_s=10 if should_add_stores else 60)
        cluster.connect_client().admin.command("dropUser", user)
        cluster.restart_nodes(*nodes[DIRECTORY])
        with pytest.raises(OperationFailure, match="uthentication"):
            cluster.connect_client(username=user, password=PASSWORD).admin.command("ping")
        wait_until(try_creation, "the region creates a database after the former replicas have returned")

        def has_three_replicas(shards: list[Document]) -> bool:
            return [replica["state"] for replica in shards[0]["replicas"]] == ["healthy"] * 3

        wait_for_layout(cluster, has_three_replicas, "the directory has three healthy replicas")


def choose_survivor_without_directory(cluster: Cluster) -> str:
    nodes = map_replica_nodes(cluster)
    if nodes[PLACEMENT] == nodes[DIRECTORY]:
        pytest.skip("the placement shard would have no survivor either")
    return min(nodes[PLACEMENT] - nodes[DIRECTORY])


def test_creations_after_an_election_of_placement_avoid_the_shards_without_a_survivor() -> None:
    with run_cluster([REGION], ARGUMENTS) as cluster:
        survivor, _ = create_database_without_survivor(cluster)
        declare_other_stores_lost(cluster, survivor)
        wait_until_ready(cluster, survivor)
        wait_until_serving(cluster)
        # The catalog has asked the new leader for the open shards by now, and keeps the answer for 2 s.
        time.sleep(0.5)
        for _ in range(20):
            assert cluster.create_database(REGION).entries.insert_one({}).acknowledged


def test_directory_is_created_again_after_a_second_start_with_the_same_lost_nodes() -> None:
    with run_cluster([REGION], [*ARGUMENTS, "--set=placement.dead_store_timeout_ms=8000"]) as cluster:
        survivor = choose_survivor_without_directory(cluster)
        lost_stores = declare_other_stores_lost(cluster, survivor)
        time.sleep(2)
        assert "creating it again" not in read_log(cluster, survivor)
        cluster.kill_nodes(survivor)
        run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(lost_stores))
        wait_until(lambda: "creating it again" in read_log(cluster, survivor), "the directory is created again")
