"""`/ready` of a store that lacks committed entries and receives none. Needs `cc` on PATH."""

import os
import signal
import time

import pytest

from faults.disk_faults import describe_region, list_stores, wait_until_ready
from harness import Cluster, Document, assert_promise, poll_until, require_condition
from markers import with_trigger

CLUSTER_ARGUMENTS = (
    *("--set", "raft_log.checkpoint_log_bytes=1048576"),
    *("--set", "raft_log.max_segment_bytes=1048576"),
    *("--set", "raft_log.max_retained_log_bytes=1048576"),
)
WRITE_COUNT, DOCUMENT_BYTES = 300, 100_000
# Longer than a ready store may be behind.
OBSERVATION_S = 5


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=CLUSTER_ARGUMENTS)
@with_trigger
def test_store_that_waits_for_a_snapshot_is_not_ready(small_cluster: Cluster, is_triggered: bool) -> None:
    """A store that has missed more than the retained log during a pause is not ready until it has installed a snapshot.

    Control: the same without writes during the pause.
    """
    store = list_stores(small_cluster, has_fault_shim=True)[2]
    store.kill()
    store.start()
    require_condition(wait_until_ready([store]), "the store is ready")
    entries = small_cluster.create_named_database().entries
    assert store.process
    store.process.send_signal(signal.SIGSTOP)

    def list_replicas() -> list[Document]:
        shards = describe_region(small_cluster)["shards"]
        return [replica for shard in shards for replica in shard["replicas"] if replica["node"] == store.name]

    for _ in range(WRITE_COUNT if is_triggered else 0):
        entries.replace_one({"_id": 0}, {"body": os.urandom(DOCUMENT_BYTES)}, upsert=True)
    time.sleep(OBSERVATION_S)
    store.set_fault("sync", 0, ".segment")
    store.process.send_signal(signal.SIGCONT)
    expected_states = {"healthy", "blocked"} if is_triggered else {"healthy"}
    is_resumed = poll_until(lambda: {replica["state"] for replica in list_replicas()} == expected_states, 60)
    require_condition(is_resumed, f"the replicas are {expected_states}: {list_replicas()}")
    time.sleep(OBSERVATION_S)
    expected_reason = "catching up with their leaders" if is_triggered else "ok"
    has_expected_reason = poll_until(lambda: expected_reason in store.fetch_endpoint("/ready")[1], 10)
    assert_promise(has_expected_reason, f"{store.fetch_endpoint('/ready')} with {list_replicas()}")
    store.clear_fault()
    assert wait_until_ready([store])
