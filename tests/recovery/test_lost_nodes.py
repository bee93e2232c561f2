# mypy: disable-error-code="var-annotated"
"""Checks `--lost-nodes` with a misspelled name, and without a survivor of the placement shard."""

import pytest

from harness import REGIONS, Cluster, assert_promise, poll_until, require_condition
from outcomes import capture_status
from scenarios.administration import start_empty_initial_members
from scenarios.lost_shards import SETTINGS, create_databases, list_stores, map_replica_nodes, wait_until_settled

TARGET_REGION, SOURCE_REGION = REGIONS[:2]
PLACEMENT_SHARD = "1-1"
SIX_STORES = ("--stores=6", "--zones=6", *SETTINGS)


@pytest.mark.slow
def test_misspelled_lost_node(small_cluster: Cluster) -> None:
    """Stores on empty disks do not create a region that has held data again if --lost-nodes has an unknown name."""
    start_empty_initial_members(small_cluster, "--lost-nodes=us-east-stroe-0")


@pytest.mark.slow
def test_misspelled_lost_node_control(small_cluster: Cluster) -> None:
    """The same holds without `hearthdb init`."""
    start_empty_initial_members(small_cluster)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SIX_STORES)
@pytest.mark.parametrize(
    "loses_placement_shard",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue(
                "A database cannot be dropped if neither its shard nor the placement shard has a survivor"
            ),
        ),
        pytest.param(False, id="control"),
    ],
)
def test_drop_without_placement_shard(small_cluster: Cluster, loses_placement_shard: bool) -> None:
    """A database can be dropped although neither its shard nor the placement shard has a survivor.

    Lose every replica of one data shard, follow docs/operations/recovery.md, and drop a database.

    Control: the same holds if the placement shard has a survivor.
    """
    wait_until_settled(small_cluster)
    nodes, names = map_replica_nodes(small_cluster), create_databases(small_cluster)
    additional_stores = nodes[PLACEMENT_SHARD] if loses_placement_shard else set()
    lost_stores_by_shard = {shard: nodes[shard] | additional_stores for shard in names}
    candidates = [
        (len(stores), shard)
        for shard, stores in lost_stores_by_shard.items()
        if len(stores) < len(list_stores(small_cluster)) and (loses_placement_shard or nodes[PLACEMENT_SHARD] - stores)
    ]
    require_condition(candidates, f"a data shard can be lost with {loses_placement_shard=}: {nodes}")
    _, shard = min(candidates)
    lost_stores = sorted(lost_stores_by_shard[shard])
    small_cluster.client[names[shard]].entries.insert_one({})
    small_cluster.kill_running_nodes(*lost_stores)
    for store in sorted(set(list_stores(small_cluster)) - set(lost_stores)):
        small_cluster.run_cli("cluster", "restart", store, "--lost-nodes", ",".join(lost_stores))

    def decommission_stores() -> bool:
        command = small_cluster.client.admin.command
        return all(
            capture_status(command, "decommissionStore", store, region=REGIONS[0]) == "ok" for store in lost_stores
        )

    is_decommissioned = poll_until(decommission_stores, 30, 0.5)
    statuses = []
    while len(statuses) < 3 and "ok" not in statuses:
        statuses.append(capture_status(small_cluster.client.drop_database, names[shard]))
    code = getattr(statuses[-1], "code", statuses[-1])
    require_condition(code in ("ok", 262), f"the drop succeeds or times out, but {statuses=}")
    assert_promise(code == "ok", f"{lost_stores=}, {is_decommissioned=}, {statuses=}")
