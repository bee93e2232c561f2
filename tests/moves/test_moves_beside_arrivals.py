"""A move does not wait for the end of a wave that arrives from a store with a wrong clock.

Needs `cc` on PATH, x86-64, and TMPDIR on a tmpfs.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.disk_faults import wait_until_ready
from faults.machines import start_machines
from harness import Cluster, assert_promise, require_condition, run_cluster
from markers import with_trigger
from scenarios.archived_regions import HOME, NEAR_REGIONS, OTHER_REGION

CLOCK_OFFSET_S = 0.9
DATABASE_COUNT = 6000
MOVE_INTERVAL_S = 0.02
MAX_MOVE_DURATION_S = 20


def request_moves(cluster: Cluster, names: list[str], stop_event: threading.Event) -> None:
    start_time = time.monotonic()
    for index, name in enumerate(names):
        if stop_event.wait(max(0, start_time + index * MOVE_INTERVAL_S - time.monotonic())):
            return
        cluster.client.admin.command("moveDatabase", name, toRegion=HOME, wait=False)


@pytest.mark.slow
@with_trigger
def test_move_completes_during_a_wave_of_arrivals(is_triggered: bool) -> None:
    """50 moves per second arrive from one store, whose clock is `CLOCK_OFFSET_S` ahead. In the control, it is right."""
    with run_cluster([HOME, OTHER_REGION], NEAR_REGIONS) as cluster, ThreadPoolExecutor(16) as executor:
        stores, admin = start_machines(cluster, ["store"]), cluster.client.admin
        require_condition(wait_until_ready([*stores]), "the stores are ready")
        database, names = cluster.create_named_database(), [f"arrival_{index}" for index in range(DATABASE_COUNT)]
        list(executor.map(lambda name: admin.command("createDatabase", name, region=OTHER_REGION), names))
        shards = admin.command("describeRegion", OTHER_REGION)["shards"]
        store = next(store for store in stores if store.name == shards[-1]["leader"])
        shard_ids = {shard["id"] for shard in shards if shard["leader"] == store.name}
        names = [name for name in names if admin.command("describeDatabase", name)["shard"] in shard_ids]
        require_condition(len(names) * MOVE_INTERVAL_S > MAX_MOVE_DURATION_S + 5, "the wave outlasts the limit")
        store.set_wall_clock_offset(CLOCK_OFFSET_S * is_triggered)
        stop_event = threading.Event()
        wave = executor.submit(request_moves, cluster, names, stop_event)
        time.sleep(3)
        start_time = time.monotonic()
        try:
            admin.command("moveDatabase", database.name, toRegion=OTHER_REGION)
            duration_s = time.monotonic() - start_time
        finally:
            stop_event.set()
        wave.result()
        assert_promise(duration_s < MAX_MOVE_DURATION_S, f"the move of an empty database took {duration_s=:.1f}")
