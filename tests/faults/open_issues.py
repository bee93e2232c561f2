"""Checks known issues of --lost-nodes, of moves and of the sign of a NaN. Needs `unshare` on PATH."""

import math
import os
import shutil
import signal
import sys
import time

from bson import Decimal128
from pymongo import MongoClient

from administration import create_deployment
from durability_support import Node, RateLimitedLink, mount_small_disk, wait_until_ready
from harness import (
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    require_condition,
    run_cases,
    wait_until,
)
from lost_shards import SETTINGS, create_databases, list_stores, map_replica_nodes, wait_until_settled
from operator_limits import start_empty_founders

GROUP = "open_issues"
TARGET_REGION, SOURCE_REGION = REGIONS[:2]
PLACEMENT_SHARD = "1-1"
DOCUMENT_BYTES = 100_000
SMALL_MARGIN_ARGUMENTS = (
    "--rtt-ms=2-4",
    f"--set=storage.min_free_disk_bytes={16 << 20}",
    f"--set=raft_log.max_segment_bytes={1 << 20}",
)
# 12 MiB above twice storage.min_free_disk_bytes, below which moves wait.
FOLLOWER_FREE_BYTES = 44 << 20
SIX_STORES = ("--stores=6", "--zones=6", *SETTINGS)


@define_case(GROUP)
def check_misspelled_lost_node(cluster: Cluster) -> Verdict:
    """Founders on empty disks do not create a region that has held data again if --lost-nodes has an unknown name."""
    return start_empty_founders(cluster, "--lost-nodes=us-east-stroe-0")


@define_case(GROUP)
def check_misspelled_lost_node_control(cluster: Cluster) -> Verdict:
    """The same holds without the flag."""
    return start_empty_founders(cluster)


def create_source_databases(client: MongoClient, database_count: int, document_count: int) -> list[str]:
    names = [f"user_{index}" for index in range(database_count)]
    client.admin.command("createDatabases", names, region=SOURCE_REGION)
    for name in names:
        client[name].entries.insert_many({"body": os.urandom(DOCUMENT_BYTES)} for _ in range(document_count))
    return names


def start_moves(client: MongoClient, names: list[str]) -> None:
    for name in names:
        client.admin.command("moveDatabase", name, toRegion=TARGET_REGION, wait=False)


def count_moved_databases(client: MongoClient, names: list[str]) -> int:
    return sum(client.admin.command("describeDatabase", name)["region"] == TARGET_REGION for name in names)


def move_onto_small_disk(cluster: Cluster, pauses_follower: bool) -> Verdict:
    """Move 60 MB into a region in which one store has FOLLOWER_FREE_BYTES."""
    client, store = cluster.create_client(SOURCE_REGION), Node(cluster, list_stores(cluster)[0])
    names = create_source_databases(client, database_count=20, document_count=30)
    disk = mount_small_disk(cluster, store.name, 128)
    store.kill()
    store.move_to_disk(disk)
    (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - FOLLOWER_FREE_BYTES))
    store.start()
    require_condition(wait_until_ready([store]), f"{store.name} is ready on the small disk")
    wait_until_settled(cluster)
    require_condition(not store.find_log_lines("disk space changed"), "the disk is not full before the moves")
    if pauses_follower:
        store.process.send_signal(signal.SIGSTOP)
        # The other stores elect leaders for the shards that the paused store led.
        time.sleep(2)
    start_moves(client, names)
    wait_until(lambda: count_moved_databases(client, names) == len(names), 8, 0.5)
    store.process.send_signal(signal.SIGCONT)
    free_byte_samples = []

    def has_reported_full_disk() -> bool:
        free_byte_samples.append(shutil.disk_usage(disk).free)
        return bool(store.find_log_lines("disk space changed"))

    is_disk_full = wait_until(has_reported_full_disk, 15)
    min_free_bytes, moved_count = min(free_byte_samples), count_moved_databases(client, names)
    has_received_parts = min_free_bytes < FOLLOWER_FREE_BYTES - (4 << 20)
    require_condition(is_disk_full or has_received_parts, f"{store.name} has received parts, but {min_free_bytes=}")
    return not is_disk_full, f"{is_disk_full=}, {min_free_bytes=}, {moved_count=}"


@define_case(GROUP, region_count=2, cluster_arguments=SMALL_MARGIN_ARGUMENTS)
def check_moves_onto_paused_follower(cluster: Cluster) -> Verdict:
    """Moves do not fill the disk of a follower that is paused while they run."""
    return move_onto_small_disk(cluster, pauses_follower=True)


@define_case(GROUP, region_count=2, cluster_arguments=SMALL_MARGIN_ARGUMENTS)
def check_moves_onto_paused_follower_control(cluster: Cluster) -> Verdict:
    """The same holds without the pause."""
    return move_onto_small_disk(cluster, pauses_follower=False)


def move_over_limited_link(cluster: Cluster, bytes_per_second: int) -> Verdict:
    """Move 20 databases of 1 MB at once, and wait until they have moved or the link has carried twice their size."""
    deployment = create_deployment(cluster, region_count=2)
    link, overrides = RateLimitedLink(bytes_per_second), []
    for name in deployment.founding_stores[TARGET_REGION]:
        port = deployment.ports[name]
        link.forward_port(cluster, port + 100, port)
        overrides.append(f"--set=peer_addresses.{name}=127.0.0.1:{port + 100}")
    deployment.stop_nodes(deployment.founding_stores[SOURCE_REGION])
    for name in deployment.founding_stores[SOURCE_REGION]:
        deployment.start_node(name, *overrides)
    require_condition(deployment.wait_until_healthy(), "the source's stores have restarted")
    client, document_count = deployment.create_client(SOURCE_REGION), 10
    names = create_source_databases(client, database_count=20, document_count=document_count)
    max_forwarded_bytes = 2 * len(names) * document_count * DOCUMENT_BYTES
    start_moves(client, names)

    def has_outcome() -> bool:
        return count_moved_databases(client, names) == len(names) or link.forwarded_bytes > max_forwarded_bytes

    has_ended = wait_until(has_outcome, 500, 2)
    moved_count = count_moved_databases(client, names)
    require_condition(link.forwarded_bytes > max_forwarded_bytes / 4, "the moves use the link")
    return moved_count == len(names), f"{moved_count=}, {link.forwarded_bytes=}, has_timed_out={not has_ended}"


@define_case(GROUP)
def check_concurrent_moves_at_low_bandwidth(cluster: Cluster) -> Verdict:
    """20 concurrent moves of 1 MB over a link of 100 kB/s finish before it has carried 40 MB."""
    return move_over_limited_link(cluster, 100_000)


@define_case(GROUP)
def check_concurrent_moves_at_low_bandwidth_control(cluster: Cluster) -> Verdict:
    """The same holds at 1 MB/s."""
    return move_over_limited_link(cluster, 1_000_000)


def sum_with_negative_nan(cluster: Cluster, addend: float | Decimal128) -> Verdict:
    entries = cluster.create_database().entries
    entries.insert_many([{"_id": 0, "value": math.copysign(math.nan, -1)}, {"_id": 1, "value": addend}])
    require_condition(math.copysign(1, entries.find_one({"_id": 0})["value"]) < 0, "the stored NaN is negative")
    total = entries.aggregate([{"$group": {"_id": None, "total": {"$sum": "$value"}}}]).next()["total"]
    value = float(total.to_decimal()) if isinstance(total, Decimal128) else total
    is_negative = math.copysign(1, value) < 0
    return type(total) is type(addend) and math.isnan(value) and is_negative, f"{total=}, {is_negative=}"


@define_case(GROUP)
def check_sum_of_negative_nan_and_decimal(cluster: Cluster) -> Verdict:
    """$sum of a negative double NaN and a decimal is a negative NaN, as in MongoDB 7.0.34."""
    return sum_with_negative_nan(cluster, Decimal128("1"))


@define_case(GROUP)
def check_sum_of_negative_nan_and_decimal_control(cluster: Cluster) -> Verdict:
    """The same holds with a double instead of the decimal."""
    return sum_with_negative_nan(cluster, 1.0)


def drop_database_on_lost_shard(cluster: Cluster, loses_placement_shard: bool) -> Verdict:
    """Lose every replica of one data shard, follow docs/operations/recovery.md, and drop a database."""
    wait_until_settled(cluster)
    nodes, names = map_replica_nodes(cluster), create_databases(cluster)
    additional_stores = nodes[PLACEMENT_SHARD] if loses_placement_shard else set()
    lost_stores_by_shard = {shard: nodes[shard] | additional_stores for shard in names}
    candidates = [
        (len(stores), shard)
        for shard, stores in lost_stores_by_shard.items()
        if len(stores) < len(list_stores(cluster)) and (loses_placement_shard or nodes[PLACEMENT_SHARD] - stores)
    ]
    require_condition(candidates, f"a data shard can be lost with {loses_placement_shard=}: {nodes}")
    _, shard = min(candidates)
    lost_stores = sorted(lost_stores_by_shard[shard])
    cluster.client[names[shard]].entries.insert_one({})
    cluster.kill_nodes(*lost_stores)
    for store in sorted(set(list_stores(cluster)) - set(lost_stores)):
        cluster.run_cli("cluster", "restart", store, "--lost-nodes", ",".join(lost_stores))

    def decommission_stores() -> bool:
        command = cluster.client.admin.command
        return all(
            capture_status(command, "decommissionStore", store, region=REGIONS[0]) == "ok" for store in lost_stores
        )

    is_decommissioned = wait_until(decommission_stores, 30, 0.5)
    statuses = []
    while len(statuses) < 3 and "ok" not in statuses:
        statuses.append(capture_status(cluster.client.drop_database, names[shard]))
    code = getattr(statuses[-1], "code", statuses[-1])
    require_condition(code in ("ok", 262), f"the drop succeeds or times out, but {statuses=}")
    return code == "ok", f"{lost_stores=}, {is_decommissioned=}, {statuses=}"


@define_case(GROUP, cluster_arguments=SIX_STORES)
def check_drop_without_placement_shard(cluster: Cluster) -> Verdict:
    """A database can be dropped although neither its shard nor the placement shard has a survivor."""
    return drop_database_on_lost_shard(cluster, loses_placement_shard=True)


@define_case(GROUP, cluster_arguments=SIX_STORES)
def check_drop_without_placement_shard_control(cluster: Cluster) -> Verdict:
    """The same holds if the placement shard has a survivor."""
    return drop_database_on_lost_shard(cluster, loses_placement_shard=False)


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
