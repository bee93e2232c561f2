"""A restart that `check-stop` has approved stops no shard."""

import time

import pymongo
import pytest

from faults.disk_faults import describe_region, list_stores, wait_until_ready
from harness import Cluster, assert_promise, poll_until, require_condition
from outcomes import capture_status


@pytest.mark.slow
@pytest.mark.parametrize("is_disk_stalled", [True, False], ids=["trigger", "control"])
def test_check_stop_beside_stalled_disk(small_cluster: Cluster, is_disk_stalled: bool) -> None:
    """If `check-stop` allows the restart of a store, writes succeed after that restart."""
    stalled_store, restarted_store, _ = stores = list_stores(small_cluster, has_fault_shim=True)
    stalled_store.kill()
    stalled_store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")
    entries = small_cluster.create_named_database().entries
    if is_disk_stalled:
        stalled_store.set_fault("sync", 0, "worker-")
    # This exceeds the age of the reports (2 s) and the delay of a suspension (6 s).
    for _ in range(12):
        entries.insert_one({})
        time.sleep(1)
    if small_cluster.run_cli("check-stop", restarted_store.name, check=False) != "ok":
        require_condition(is_disk_stalled, "check-stop succeeds without a fault")
        return
    small_cluster.restart_node(restarted_store.name)

    def insert_document() -> object:
        with pymongo.timeout(5):
            return capture_status(entries.insert_one, {})

    is_writable = poll_until(lambda: insert_document() == "ok", 30)
    description = f"check-stop allowed the restart, and 30 s after it: {restarted_store.fetch_endpoint('/ready')}"
    assert_promise(is_writable, description)


def test_crash_beside_stalled_disk(small_cluster: Cluster) -> None:
    """A voter with a stalled log is suspended, so a second store can crash and restart without it."""
    stalled_store, crashed_store, _ = stores = list_stores(small_cluster, has_fault_shim=True)
    stalled_store.kill()
    stalled_store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")
    entries = small_cluster.create_named_database().entries
    shard_id = small_cluster.client.admin.command("describeDatabase", "user_a")["shard"]
    stalled_store.set_fault("sync", 0, "worker-")

    def is_suspended() -> bool:
        entries.insert_one({})
        [shard] = (shard for shard in describe_region(small_cluster)["shards"] if shard["id"] == shard_id)
        return any(replica["node"] == stalled_store.name and replica["isSuspended"] for replica in shard["replicas"])

    assert_promise(poll_until(is_suspended, 30), "the stalled voter is not suspended")
    assert small_cluster.run_cli("check-stop", crashed_store.name, check=False) != "ok"
    crashed_store.kill()
    crashed_store.start()
    is_writable = poll_until(lambda: capture_status(entries.insert_one, {}) == "ok", 60)
    assert_promise(is_writable, f"the shard waits: {crashed_store.fetch_endpoint('/ready')}")
