"""Checks `createDatabase` right after the loss of every replica of a data shard."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, assert_promise, require_condition
from markers import with_trigger
from outcomes import capture_status
from scenarios.lost_shards import REGION, SETTINGS, create_databases, map_replica_nodes, wait_until_settled

# The directory and the placement shard.
SYSTEM_SHARDS = ("1-0", "1-1")
# Longer than an election, the lifetime of a leader's report and the catalog's next request for the open shards.
DETECTION_DELAY_S = 15


@pytest.mark.slow
@pytest.mark.known_issue("`createDatabase` chooses a shard that has just lost all replicas", is_deterministic=False)
@pytest.mark.cluster_settings(arguments=("--stores=9", "--zones=9", *SETTINGS))
@with_trigger
def test_creation_right_after_the_loss_of_a_shard(small_cluster: Cluster, is_triggered: bool) -> None:
    """Every creation succeeds, because the region has other data shards with a majority.

    Control: the creations start `DETECTION_DELAY_S` after the loss.
    """
    wait_until_settled(small_cluster)
    nodes, data_shards = map_replica_nodes(small_cluster), create_databases(small_cluster)
    candidates = [
        shard for shard in data_shards if all(len(nodes[other] - nodes[shard]) >= 2 for other in SYSTEM_SHARDS)
    ]
    require_condition(candidates, f"the system shards keep a majority without some data shard's stores: {nodes}")
    small_cluster.kill_running_nodes(*nodes[candidates[0]])
    time.sleep(0 if is_triggered else DETECTION_DELAY_S)

    def create_database(index: int) -> object:
        command = small_cluster.client.admin.command
        return capture_status(command, "createDatabase", f"new_{index}", region=REGION, maxTimeMS=20_000)

    database_count = 2 * len(nodes)
    with ThreadPoolExecutor(database_count) as executor:
        failures = [status for status in executor.map(create_database, range(database_count)) if status != "ok"]
    assert_promise(not failures, f"{len(failures)} of {database_count} creations fail: {failures[:1]}")
