"""Checks SIGTERM while a store restarts itself with the threads that its region needs."""

import random
import time
from pathlib import Path

import pytest

from harness import REGIONS, Cluster, assert_promise, poll_until, require_condition, wait_until
from outcomes import capture_outcome
from scenarios.operations import create_deployment

ATTEMPT_COUNT = 100


@pytest.mark.slow
def test_sigterm_beside_the_restart_with_more_threads(small_cluster: Cluster) -> None:
    """The store exits whenever the signal arrives. The attempts spread it over the time until the restart."""
    deployment = create_deployment(small_cluster)
    admin, stores = deployment.create_client().admin, deployment.list_nodes("store")
    map_path = deployment.directory / stores[-1] / "worker-0" / "cluster-view"

    def count_shards() -> int:
        status = capture_outcome(admin.command, "describeRegion", REGIONS[0])
        return len(status["shards"]) if isinstance(status, dict) else 0

    def restart_store(name: str, thread_count: int, cached_map: bytes | None = None) -> None:
        deployment.stop_nodes([name])
        if cached_map:
            map_path.write_bytes(cached_map)
        arguments = deployment.arguments[name]
        arguments[arguments.index("--threads") + 1] = thread_count
        deployment.start_node(name)

    def has_store_exited() -> bool:
        return deployment.processes[stores[-1]].poll() is not None

    shard_count = wait_until(count_shards, "the region lists its shards")
    wait_until(map_path.exists, "the store has cached its map")
    previous_map = map_path.read_bytes()
    for name in stores:
        require_condition(deployment.wait_until_healthy(), f"the region is healthy before the restart of {name}")
        restart_store(name, 2)
    wait_until(lambda: count_shards() > shard_count, "the new threads have shards")

    restart_store(stores[-1], 1, previous_map)
    start_time, command_path = time.monotonic(), Path(f"/proc/{deployment.processes[stores[-1]].pid}/cmdline")
    wait_until(lambda: b"--required-threads" in command_path.read_bytes(), "the store restarts", interval_s=0.001)
    max_delay_s, generator = min(1.2 * (time.monotonic() - start_time), 0.6), random.Random(0)

    for attempt in range(ATTEMPT_COUNT):
        restart_store(stores[-1], 1, previous_map)
        time.sleep(generator.uniform(0, max_delay_s))
        deployment.processes[stores[-1]].terminate()
        assert_promise(poll_until(has_store_exited, 60, 0.01), f"the store ignores SIGTERM: {attempt=}")
