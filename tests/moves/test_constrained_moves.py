# mypy: disable-error-code="union-attr"
"""Checks moves onto a paused follower and over a slow link. Needs `unshare` on PATH."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from faults.disk_faults import ManagedNode, RateLimitedLink, mount_small_disk, wait_until_ready
from harness import REGIONS, Client, Cluster, assert_promise, poll_until, require_condition
from scenarios.lost_shards import list_stores, wait_until_settled
from scenarios.operations import create_deployment

TARGET_REGION, SOURCE_REGION = REGIONS[:2]
DOCUMENT_BYTES = 100_000
SMALL_MARGIN_ARGUMENTS = (
    "--rtt-ms=2-4",
    f"--set=storage.min_free_disk_bytes={16 << 20}",
    f"--set=raft_log.max_segment_bytes={1 << 20}",
)
# 12 MiB above twice storage.min_free_disk_bytes, below which moves wait.
FOLLOWER_FREE_BYTES = 44 << 20


def create_source_databases(client: Client, database_count: int, document_count: int) -> list[str]:
    names = [f"user_{index}" for index in range(database_count)]
    client.admin.command("createDatabases", names, region=SOURCE_REGION)
    for name in names:
        client[name].entries.insert_many({"body": os.urandom(DOCUMENT_BYTES)} for _ in range(document_count))
    return names


def start_moves(client: Client, names: list[str]) -> None:
    for name in names:
        client.admin.command("moveDatabase", name, toRegion=TARGET_REGION, wait=False)


def count_moved_databases(client: Client, names: list[str]) -> int:
    return sum(client.admin.command("describeDatabase", name)["region"] == TARGET_REGION for name in names)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SMALL_MARGIN_ARGUMENTS)
@pytest.mark.parametrize(
    "pause_s",
    [
        pytest.param(2, id="trigger"),
        pytest.param(0, id="control"),
        pytest.param(62, id="long_pause", marks=pytest.mark.known_issue("Moves fill a store that is absent for 60 s")),
    ],
)
def test_moves_onto_paused_follower(small_cluster: Cluster, pause_s: int) -> None:
    """Moves do not fill the disk of a follower that is paused while they run.

    Move 60 MB into a region in which one store has FOLLOWER_FREE_BYTES.

    Control: the same holds without the pause.
    """
    client, store = (
        small_cluster.connect_client(SOURCE_REGION),
        ManagedNode(small_cluster, list_stores(small_cluster)[0]),
    )
    names = create_source_databases(client, database_count=20, document_count=30)
    disk = mount_small_disk(small_cluster, store.name, 128)
    store.kill()
    store.move_to_disk(disk)
    (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - FOLLOWER_FREE_BYTES))
    store.start()
    require_condition(wait_until_ready([store]), f"{store.name} is ready on the small disk")
    wait_until_settled(small_cluster)
    require_condition(not store.find_log_lines("disk space changed"), "the disk is not full before the moves")
    if pause_s:
        store.process.send_signal(signal.SIGSTOP)
        # The other stores elect leaders for the shards that the paused store led.
        time.sleep(pause_s)
    start_moves(client, names)
    poll_until(lambda: count_moved_databases(client, names) == len(names), 8, 0.5)
    # The kernel resumes a stopped process whose process group becomes orphaned.
    process_state = Path(f"/proc/{store.process.pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
    require_condition(not pause_s or process_state == "T", f"{store.name} is still paused, but {process_state=}")
    store.process.send_signal(signal.SIGCONT)
    free_byte_samples = []

    def has_reported_full_disk() -> bool:
        free_byte_samples.append(shutil.disk_usage(disk).free)
        return bool(store.find_log_lines("disk space changed"))

    is_disk_full = poll_until(has_reported_full_disk, 15)
    min_free_bytes, moved_count = min(free_byte_samples), count_moved_databases(client, names)
    has_received_parts = min_free_bytes < FOLLOWER_FREE_BYTES - (4 << 20)
    require_condition(is_disk_full or has_received_parts, f"{store.name} has received parts, but {min_free_bytes=}")
    assert_promise(not is_disk_full, f"{is_disk_full=}, {min_free_bytes=}, {moved_count=}")


@pytest.mark.slow
@pytest.mark.parametrize("bytes_per_second", [100_000, 1_000_000], ids=["trigger", "control"])
def test_concurrent_moves_at_low_bandwidth(small_cluster: Cluster, bytes_per_second: int) -> None:
    """20 concurrent moves of 1 MB over a link of 100 kB/s finish before it has carried 40 MB.

    Move 20 databases of 1 MB at once, and wait until they have moved or the link has carried twice their size.

    Control: the same holds at 1 MB/s.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    link, overrides = RateLimitedLink(bytes_per_second), []
    for name in deployment.initial_members[TARGET_REGION]:
        port = deployment.ports[name]
        link.forward_port(small_cluster, port + 100, port)
        overrides.append(f"--set=peer_addresses.{name}=127.0.0.1:{port + 100}")
    deployment.stop_nodes(deployment.initial_members[SOURCE_REGION])
    for name in deployment.initial_members[SOURCE_REGION]:
        deployment.start_node(name, *overrides)
    require_condition(deployment.wait_until_healthy(), "the source's stores have restarted")
    client, document_count = deployment.create_client(SOURCE_REGION), 10
    names = create_source_databases(client, database_count=20, document_count=document_count)
    max_forwarded_bytes = 2 * len(names) * document_count * DOCUMENT_BYTES
    start_moves(client, names)

    def has_outcome() -> bool:
        return count_moved_databases(client, names) == len(names) or link.forwarded_bytes > max_forwarded_bytes

    has_ended = poll_until(has_outcome, 500, 2)
    moved_count = count_moved_databases(client, names)
    require_condition(link.forwarded_bytes > max_forwarded_bytes / 4, "the moves use the link")
    assert moved_count == len(names), f"{moved_count=}, {link.forwarded_bytes=}, has_timed_out={not has_ended}"
