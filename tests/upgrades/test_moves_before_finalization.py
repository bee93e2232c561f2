"""Moves in a cluster that has not finalized its upgrade from 0.4.0. Needs that release in HEARTHDB_0_4_0."""

import os
import time

import pytest

from harness import assert_promise, run_cluster
from markers import with_trigger
from region_helpers import count_data_leaders, list_stores, wait_for_layout
from scenarios.archived_regions import HOME, NEAR_REGIONS, OTHER_REGION
from scenarios.upgraded_clusters import finalize_upgrade, restart_with_current_binary

# Exceeds the elections, and is less than half of the wait for a suspension.
SILENCE_S = 2.5


@pytest.mark.slow
@pytest.mark.known_issue("Before the finalization, moves wait for a silent leader's suspension", is_deterministic=False)
@with_trigger
def test_moves_after_a_leader_has_fallen_silent(is_triggered: bool) -> None:
    """Once the target's shards have new leaders, small moves take under 2 s. Control: the upgrade is finalized."""
    with run_cluster([HOME, OTHER_REGION], NEAR_REGIONS, binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        cluster.cleanup.callback(cluster.kill_running_nodes)
        restart_with_current_binary(cluster)
        if not is_triggered:
            finalize_upgrade(cluster)
        wait_for_layout(cluster, lambda shards: len(count_data_leaders(shards)) == 3, "each store leads a data shard")
        names = [cluster.create_named_database(f"user_{index}", OTHER_REGION).name for index in range(24)]
        for name in names:
            cluster.client[name].entries.insert_one({})
        time.sleep(3)
        cluster.pause_node(list_stores(cluster)[0])
        time.sleep(SILENCE_S)
        start_time = time.monotonic()
        reply = cluster.client.admin.command("moveDatabases", names, toRegion=HOME)
        duration_s = time.monotonic() - start_time
        assert reply["n"] == len(names), reply
        assert_promise(duration_s < 2, f"the moves took {duration_s=:.1f}")
