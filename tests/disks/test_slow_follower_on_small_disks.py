"""A follower that receives data more slowly than it is written, beside small disks. Needs `unshare`."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.disk_faults import ManagedNode, RateLimitedLink, list_stores, mount_small_disk, wait_until_ready
from faults.network import PROXY_PORT_OFFSET
from harness import Cluster, assert_promise, poll_until, require_condition, wait_until
from markers import with_trigger
from outcomes import Failure, capture_status
from region_helpers import wait_for_suspension
from scenarios.full_disks import ARGUMENTS, DISK_MIB
from scenarios.node_disks import OUT_OF_DISK_SPACE

DOCUMENT_BYTES = 200_000
FAST_BYTES_PER_SECOND = 1e9
SETTINGS = (*ARGUMENTS, "--set=raft_log.max_segment_bytes=4194304", "--set=raft_log.checkpoint_log_bytes=16777216")

pytestmark = pytest.mark.slow


def restart_stores(cluster: Cluster, disk_mib: int, link: RateLimitedLink) -> list[ManagedNode]:
    """Restarts the first two stores on disks of `disk_mib`, and connects them to the third through `link`."""
    *sources, follower = stores = list_stores(cluster)
    for store in stores:
        link.forward_port(cluster, store.port + PROXY_PORT_OFFSET, store.port)
        store.kill()
    for store in sources:
        store.move_to_disk(mount_small_disk(cluster, store.name, disk_mib))
        start_behind_link(store, [follower])
    start_behind_link(follower, sources)
    require_condition(wait_until_ready(stores), "the stores restart")
    return stores


def start_behind_link(store: ManagedNode, peers: list[ManagedNode]) -> None:
    store.start(*(f"--set=peer_addresses.{peer.name}=127.0.0.1:{peer.port + PROXY_PORT_OFFSET}" for peer in peers))


@pytest.mark.known_issue("The log for a slow follower fills the other stores' disks", is_deterministic=False)
@pytest.mark.cluster_settings(arguments=SETTINGS)
@with_trigger
def test_log_for_a_slow_follower_leaves_space_for_writes(small_cluster: Cluster, is_triggered: bool) -> None:
    """Beside a follower that catches up at 2 MB/s, 16 documents can be overwritten with more bytes than the disks hold.

    A catch-up delays a commit by at most 500 ms, so these writers outrun it. Control: that store stays down.
    """
    link = RateLimitedLink(FAST_BYTES_PER_SECOND)
    *sources, follower = restart_stores(small_cluster, DISK_MIB, link)
    entries = small_cluster.create_named_database().entries
    follower.kill()
    wait_for_suspension(small_cluster, follower.name)

    def write_document(index: int) -> bool:
        status = capture_status(entries.replace_one, {"_id": index % 16}, {"body": os.urandom(1 << 20)}, upsert=True)
        require_condition(not isinstance(status, Failure) or status.code == OUT_OF_DISK_SPACE, f"no outage: {status}")
        return status == "ok"

    def repeat_until_accepted(index: int) -> None:
        # Limits the load to about 50 MB/s, which the measurement of free space can follow.
        time.sleep(0.3)
        is_accepted = poll_until(lambda: write_document(index), 2)
        assert_promise(is_accepted, f"write {index} got error {OUT_OF_DISK_SPACE} for 2 s")

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(repeat_until_accepted, range(100)))
        if is_triggered:
            link.bytes_per_second = 2e6
            start_behind_link(follower, sources)
            time.sleep(2)
        list(executor.map(repeat_until_accepted, range(2 * DISK_MIB)))


@pytest.mark.known_issue(
    "A replica's copy starts again if its source's disk lacks space for the log", is_deterministic=False
)
@pytest.mark.cluster_settings(arguments=(*SETTINGS, "--set=raft_log.max_retained_log_bytes=8388608"))
@pytest.mark.parametrize("disk_mib", [DISK_MIB, 1500], ids=["trigger", "control"])
def test_replica_is_copied_once_beside_writes(small_cluster: Cluster, disk_mib: int) -> None:
    """A store that has missed its log receives a shard of 40 MB at 2 MB/s, while 400 MB are written.

    Control: the disks hold that log.
    """
    link = RateLimitedLink(FAST_BYTES_PER_SECOND)
    *sources, follower = restart_stores(small_cluster, disk_mib, link)
    database = small_cluster.create_named_database()
    database.entries.insert_many({"body": os.urandom(DOCUMENT_BYTES)} for _ in range(200))
    shard = small_cluster.client.admin.command("describeDatabase", database.name)["shard"]
    follower.kill()
    wait_for_suspension(small_cluster, follower.name)

    def write_draft() -> bool:
        return capture_status(database.drafts.replace_one, {}, {"body": os.urandom(DOCUMENT_BYTES)}, True) == "ok"

    def write_documents(total_bytes: int) -> None:
        for _ in range(total_bytes // DOCUMENT_BYTES):
            wait_until(write_draft, "a write is accepted")

    def count_copies() -> int:
        return sum(f'"{shard}"' in line for store in sources for line in store.find_log_lines("sending a snapshot"))

    write_documents(100_000_000)
    link.bytes_per_second = 2e6
    start_behind_link(follower, sources)
    wait_until(count_copies, "the copy starts")
    write_documents(400_000_000)
    link.bytes_per_second = FAST_BYTES_PER_SECOND
    small_cluster.wait_for_replicas("us-east")
    assert_promise(count_copies() == 1, f"shard {shard} was sent {count_copies()} times")
