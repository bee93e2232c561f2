"""`check-stop` beside a disk whose syncs each take seconds."""

import os
import signal
import time

import pymongo
import pytest

from faults.disk_faults import list_stores, wait_until_ready
from harness import Cluster, assert_promise, poll_until, require_condition, wait_until
from markers import with_trigger
from outcomes import capture_status

# Far above the 750 ms after which a log write counts as stalled, and below the delay of a suspension (6 s).
SYNC_DELAY_MS = 5000
# The time in which the stores balance their leaders after a restart.
LEADER_BALANCING_S = 5


@pytest.mark.slow
@with_trigger
def test_poll_check_stop_beside_slow_disk(small_cluster: Cluster, is_triggered: bool) -> None:
    """If polling `check-stop` ends with an approval, an insert takes under 3 s without the stopped store.

    Control: no sync is delayed.
    """
    slow_store, stopped_store, _ = stores = list_stores(small_cluster, has_fault_shim=True)
    slow_store.kill()
    slow_store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")
    entries = small_cluster.create_named_database().entries
    time.sleep(LEADER_BALANCING_S)
    if is_triggered:
        slow_store.set_fault("sync", -SYNC_DELAY_MS, "worker-")
    for _ in range(40):
        entries.insert_one({})
        time.sleep(0.25)

    def is_stop_approved() -> bool:
        entries.insert_one({})
        return small_cluster.run_cli("check-stop", stopped_store.name, check=False) == "ok"

    if not poll_until(is_stop_approved, 40):
        require_condition(is_triggered, "check-stop succeeds without a fault")
        return
    os.kill(small_cluster.get_node(stopped_store.name).pid, signal.SIGTERM)
    wait_until(lambda: small_cluster.get_node(stopped_store.name).state == "exited", "the store has exited")
    statuses = []
    for _ in range(4):
        with pymongo.timeout(3):
            statuses.append(capture_status(entries.insert_one, {}))
    assert_promise("ok" in statuses, f"check-stop allowed the stop, and then {statuses=}")
