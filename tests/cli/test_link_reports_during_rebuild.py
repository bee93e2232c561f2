"""The states of intact replicas while a store with an empty disk receives its first copies."""

import os
import shutil
import time

import pytest

from faults.disk_faults import RateLimitedLink, describe_region, list_stores
from harness import Cluster, assert_promise
from markers import with_trigger

DATABASE_COUNT = 12
LINK_BYTES_PER_SECOND = 1e6
# Exceeds the 3 s after which a member counts as silent, and the age of the reports (2 s).
SETTLING_DURATION_S = 6
SAMPLE_COUNT = 10


@pytest.mark.slow
@pytest.mark.cluster_settings(
    region_count=1, arguments=("--store-threads", "2", "--set", "placement.shards_per_store_thread=1")
)
@with_trigger
def test_intact_replicas_during_rebuild(small_cluster: Cluster, is_triggered: bool) -> None:
    """One store restarts on an empty disk behind a slow link, and no link is cut. The control keeps its disk."""
    for _ in range(DATABASE_COUNT):
        small_cluster.create_database().entries.insert_many({"padding": os.urandom(100_000)} for _ in range(80))
    store = list_stores(small_cluster)[-1]
    store.kill()
    if is_triggered:
        shutil.rmtree(store.data_directory)
    listen_port = small_cluster.base_port + 900
    RateLimitedLink(LINK_BYTES_PER_SECOND).forward_port(small_cluster, store.port, listen_port)
    store.start("--listen", f"127.0.0.1:{listen_port}")
    time.sleep(SETTLING_DURATION_S)

    blocked_counts = []
    for _ in range(SAMPLE_COUNT):
        replicas = [replica for shard in describe_region(small_cluster)["shards"] for replica in shard["replicas"]]
        blocked_counts.append(
            sum(replica["state"] == "blocked" for replica in replicas if replica["node"] != store.name)
        )
        time.sleep(0.5)
    stop_result = small_cluster.run_cli("check-stop", store.name, check=False)
    assert_promise(not any(blocked_counts), f"intact replicas are blocked: {blocked_counts=}, {stop_result=}")
