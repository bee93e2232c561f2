"""Erasure meets its deadline after a backward clock step. Needs `cc` on PATH and x86-64."""

import os
import time

import pytest

from faults.disk_faults import wait_until_ready
from faults.machines import start_machines
from harness import (
    Cluster,
    assert_promise,
    poll_until,
    require_condition,
)
from markers import with_trigger
from scenarios.empty_restarts import has_marker

ERASURE_DEADLINE_S = 40


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--set", f"storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}"))
@with_trigger
def test_erasure_after_a_backward_step_and_a_restart(small_cluster: Cluster, is_triggered: bool) -> None:
    """A dropped database leaves a store that restarts with a clock 20 s behind, and keeps its log for a dead peer."""
    store, _, dead_store = stores = start_machines(small_cluster, ["store"])
    require_condition(wait_until_ready([*stores]), "the stores are ready")
    database, body = small_cluster.create_named_database(), os.urandom(2000)
    dead_store.kill()
    # The segment that gets the insert starts after the suspension.
    time.sleep(6)
    database.entries.insert_one({"body": body})
    small_cluster.client.drop_database(database.name)
    drop_time = time.monotonic()
    time.sleep(22)
    require_condition(has_marker(store.data_directory, body[1000:1032]), "the log still has the document")
    store.kill()
    store.set_wall_clock_offset(-20 * is_triggered)
    store.start()
    poll_until(lambda: not has_marker(store.data_directory, body[1000:1032]), 2 * ERASURE_DEADLINE_S, 0.5)
    duration_s = time.monotonic() - drop_time
    assert_promise(
        duration_s < ERASURE_DEADLINE_S,
        f"the erasure has taken {duration_s:.1f} s; erasure_deadline_seconds={ERASURE_DEADLINE_S}",
    )
