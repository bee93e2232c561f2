"""Checks the traffic of moves into a region in which one store has a slower link."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.disk_faults import RateLimitedLink
from harness import REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_status
from scenarios.operations import create_deployment
from scenarios.small_disks import fill_databases

DATABASE_COUNT = 24
DOCUMENT_COUNT = 2000
DATA_BYTES = DATABASE_COUNT * DOCUMENT_COUNT * 2000
FAST_BYTES_PER_SECOND = 125_000_000


@pytest.mark.slow
@pytest.mark.parametrize("store_bytes_per_second", [12_500_000, FAST_BYTES_PER_SECOND], ids=["trigger", "control"])
def test_moves_beside_slow_follower(small_cluster: Cluster, store_bytes_per_second: int) -> None:
    """Moves send less than twice their data between the regions if one target store receives 100 Mbit/s.

    Control: the same if it receives 1 Gbit/s.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    names = fill_databases(deployment, DATABASE_COUNT, DOCUMENT_COUNT)
    region_link, store_link = RateLimitedLink(FAST_BYTES_PER_SECOND), RateLimitedLink(store_bytes_per_second)
    stores, ports = deployment.initial_members[REGIONS[1]], deployment.ports
    for store in stores:
        region_link.forward_port(small_cluster, ports[store] + 100, ports[store])
    store_link.forward_port(small_cluster, ports[stores[2]] + 101, ports[stores[2]])
    sources = deployment.initial_members[REGIONS[0]]
    deployment.stop_nodes([*sources, *stores])
    for name in sources:
        deployment.start_node(name, *(f"--set=peer_addresses.{peer}=127.0.0.1:{ports[peer] + 100}" for peer in stores))
    for name in stores:
        deployment.start_node(name, f"--set=peer_addresses.{stores[2]}=127.0.0.1:{ports[stores[2]] + 101}")
    require_condition(deployment.wait_until_healthy(), "the stores are connected through the links")
    client = deployment.create_client()

    def has_balanced_leaders() -> bool:
        leaders = [shard.get("leader") for shard in client.admin.command("describeRegion", REGIONS[1])["shards"]]
        return all(leaders.count(store) >= len(leaders) // len(stores) for store in stores)

    require_condition(poll_until(has_balanced_leaders, 40), "each target store leads its share of the shards")
    start_time = time.monotonic()
    statuses: list[object] = []
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(deployment.run_cli, "move-database", *names, "--to-region", REGIONS[1], timeout_s=120)
        while not future.done():
            statuses.append(capture_status(client[names[len(statuses) % DATABASE_COUNT]].entries.insert_one, {}))
            time.sleep(0.02)
    duration_s, result = round(time.monotonic() - start_time, 1), future.result()
    traffic_ratio = round(region_link.forwarded_bytes / DATA_BYTES, 1)
    stored_count = sum(client[name].entries.count_documents({}) - DOCUMENT_COUNT for name in names)
    is_correct = result.returncode == 0 and traffic_ratio < 2 and stored_count == statuses.count("ok") == len(statuses)
    assert is_correct, (
        f"{traffic_ratio=}, {duration_s=}, {stored_count} of {len(statuses)} inserts; {result.stderr[:150]}"
    )
