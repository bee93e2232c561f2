"""Erasure meets its deadline beside damaged replicas and outages."""

import os
import time
from pathlib import Path

import pytest

from faults.disk_faults import ManagedNode, list_stores, wait_until_ready
from harness import (
    REGIONS,
    Cluster,
    Database,
    assert_promise,
    poll_until,
    require_condition,
    wait_until,
)

ERASURE_DEADLINE_S = 20
ERASURE_ARGUMENTS = ("--set", f"storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}")


def list_marked_paths(store: ManagedNode, marker: bytes) -> list[str]:
    """Returns the files of `store` that contain `marker`, relative to its data directory."""
    paths = []
    for path in store.data_directory.rglob("*"):
        try:
            if path.is_file() and marker in path.read_bytes():
                paths.append(str(path.relative_to(store.data_directory)))
        except FileNotFoundError:
            return list_marked_paths(store, marker)
    return paths


def insert_marker(database: Database, document_count: int = 1) -> bytes:
    """Inserts incompressible documents of 100 kB, and returns 32 bytes of the first one."""
    bodies = [os.urandom(100_000) for _ in range(document_count)]
    database.entries.insert_many({"body": body} for body in bodies)
    return bodies[0][1000:1032]


def is_suspended(cluster: Cluster, region: str, store: ManagedNode) -> bool:
    shards = cluster.client.admin.command("describeRegion", region)["shards"]
    replicas = [replica for shard in shards for replica in shard["replicas"] if replica["node"] == store.name]
    return bool(replicas) and all(replica.get("isSuspended") for replica in replicas)


def find_segment_paths(store: ManagedNode, marker: bytes) -> list[Path]:
    return [store.data_directory / path for path in list_marked_paths(store, marker) if path.endswith(".segment")]


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--store-threads", 1, *ERASURE_ARGUMENTS))
@pytest.mark.parametrize("has_corruption", [True, False], ids=["trigger", "control"])
def test_erasure_beside_damaged_replica(small_cluster: Cluster, has_corruption: bool) -> None:
    """A dropped database of an intact shard leaves a store whose replica of another shard is damaged."""
    store, _, dead_store = list_stores(small_cluster)
    databases = [small_cluster.create_named_database(f"user_{index}") for index in range(8)]
    markers = [insert_marker(database) for database in databases]
    wait_until(lambda: all(find_segment_paths(store, marker) for marker in markers), "checkpoints have the markers")
    shard_directories = [find_segment_paths(store, marker)[0].parent for marker in markers]
    other_indexes = [index for index, path in enumerate(shard_directories) if path != shard_directories[0]]
    require_condition(other_indexes, "the databases are in two shards")
    dead_store.kill()
    wait_until(lambda: is_suspended(small_cluster, REGIONS[0], dead_store), "the dead store is suspended")
    store.kill()
    if has_corruption:
        [segment_path] = find_segment_paths(store, markers[0])
        contents = bytearray(segment_path.read_bytes())
        contents[contents.index(markers[0])] ^= 1
        segment_path.write_bytes(contents)
    store.start()
    if has_corruption:
        wait_until(lambda: store.read_metric("hearthdb_store_damaged_replicas_total") == 1, "the scrub finds the bit")
    else:
        require_condition(wait_until_ready([store]), "the restarted store is ready")
    databases[0].entries.insert_one({})
    dropped_database = databases[other_indexes[0]]
    dropped_marker = insert_marker(dropped_database)
    small_cluster.client.drop_database(dropped_database.name)
    is_erased = poll_until(lambda: not list_marked_paths(store, dropped_marker), 3 * ERASURE_DEADLINE_S, 1)
    assert_promise(
        is_erased,
        f"{3 * ERASURE_DEADLINE_S} s after dropDatabase, {store.name} has a document of {dropped_database.name} in "
        f"{list_marked_paths(store, dropped_marker)}; erasure_deadline_seconds={ERASURE_DEADLINE_S}",
    )


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--store-threads", 1, *ERASURE_ARGUMENTS))
@pytest.mark.parametrize("has_move", [True, False], ids=["trigger", "control"])
def test_erasure_of_received_segment_without_leader(small_cluster: Cluster, has_move: bool) -> None:
    """A dropped database that had arrived by a move leaves the files of a restarted store without a quorum."""
    *stores, dead_store = [store for store in list_stores(small_cluster) if store.name.startswith(REGIONS[1])]
    database = small_cluster.create_named_database("user_a", REGIONS[0 if has_move else 1])
    dead_store.kill()
    marker = insert_marker(database, document_count=15)
    if has_move:
        small_cluster.client.admin.command("moveDatabase", database.name, toRegion=REGIONS[1])
    small_cluster.client.drop_database(database.name)
    # A checkpoint follows each change within a tenth of the deadline.
    time.sleep(ERASURE_DEADLINE_S / 4)
    for store in stores:
        store.kill()
    for store in stores:
        store.start()

    def list_remaining_paths() -> list[str]:
        return [f"{store.name}/{path}" for store in stores for path in list_marked_paths(store, marker)]

    is_erased = poll_until(lambda: not list_remaining_paths(), 3 * ERASURE_DEADLINE_S, 1)
    require_condition(all(store.process and store.process.poll() is None for store in stores), "both stores run")
    assert_promise(
        is_erased,
        f"{3 * ERASURE_DEADLINE_S} s after dropDatabase, its document is in {list_remaining_paths()}; "
        f"erasure_deadline_seconds={ERASURE_DEADLINE_S}",
    )


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--rtt-ms", "300-300", *ERASURE_ARGUMENTS))
@pytest.mark.parametrize("stops_during_move", [True, False], ids=["trigger", "control"])
def test_erasure_at_source_during_catalog_outage(small_cluster: Cluster, stops_during_move: bool) -> None:
    """A document that is deleted and compacted at a database's new home leaves the files of the old region."""
    stores = list_stores(small_cluster)
    target_store = next(store for store in stores if store.name.startswith(REGIONS[1]))
    database = small_cluster.create_named_database()
    marker = insert_marker(database, document_count=100)
    small_cluster.client.admin.command("moveDatabase", database.name, toRegion=REGIONS[1], wait=not stops_during_move)
    wait_until(lambda: list_marked_paths(target_store, marker), "the target has received the first chunk")
    time.sleep(0 if stops_during_move else 3)
    small_cluster.kill_nodes(*[node.name for node in small_cluster.list_nodes("catalog")])
    has_moved = poll_until(lambda: database.command("count", "entries").get("homeRegion") == REGIONS[1], 20)
    require_condition(has_moved, "the target serves the database")
    database.entries.delete_many({})
    database.command("compact", "entries")

    def list_remaining_paths() -> list[str]:
        return [f"{store.name}/{path}" for store in stores for path in list_marked_paths(store, marker)]

    is_erased = poll_until(lambda: not list_remaining_paths(), 3 * ERASURE_DEADLINE_S, 1)
    assert_promise(
        is_erased,
        f"{3 * ERASURE_DEADLINE_S} s after the move and compact, the deleted document is in {list_remaining_paths()}; "
        f"erasure_deadline_seconds={ERASURE_DEADLINE_S}",
    )
