"""Checks `--lost-nodes` with a misspelled name, and without a survivor of the placement shard."""

import pytest

from cli.operator_limit_cases import start_empty_initial_members
from faults.harness import (
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)
from recovery.lost_shard_cases import SETTINGS, create_databases, list_stores, map_replica_nodes, wait_until_settled

TARGET_REGION, SOURCE_REGION = REGIONS[:2]
PLACEMENT_SHARD = "1-1"
SIX_STORES = ("--stores=6", "--zones=6", *SETTINGS)


@pytest.mark.slow
@define_case()
def check_misspelled_lost_node(cluster: Cluster) -> Verdict:
    """Stores on empty disks do not create a region that has held data again if --lost-nodes has an unknown name."""
    return start_empty_initial_members(cluster, "--lost-nodes=us-east-stroe-0")


@pytest.mark.slow
@define_case()
def check_misspelled_lost_node_control(cluster: Cluster) -> Verdict:
    """The same holds without `hearthdb init`."""
    return start_empty_initial_members(cluster)


def drop_database_on_lost_shard(cluster: Cluster, loses_placement_shard: bool) -> Verdict:
    """Lose every replica of one data shard, follow docs/operations/recovery.md, and drop a database."""
    wait_until_settled(cluster)
    nodes, names = map_replica_nodes(cluster), create_databases(cluster)
    additional_stores = nodes[PLACEMENT_SHARD] if loses_placement_shard else set()
    lost_stores_by_shard = {shard: nodes[shard] | additional_stores for shard in names}
    candidates = [
        (len(stores), shard)
        for shard, stores in lost_stores_by_shard.items()
        if len(stores) < len(list_stores(cluster)) and (loses_placement_shard or nodes[PLACEMENT_SHARD] - stores)
    ]
    require_condition(candidates, f"a data shard can be lost with {loses_placement_shard=}: {nodes}")
    _, shard = min(candidates)
    lost_stores = sorted(lost_stores_by_shard[shard])
    cluster.client[names[shard]].entries.insert_one({})
    cluster.kill_nodes(*lost_stores)
    for store in sorted(set(list_stores(cluster)) - set(lost_stores)):
        cluster.run_cli("cluster", "restart", store, "--lost-nodes", ",".join(lost_stores))

    def decommission_stores() -> bool:
        command = cluster.client.admin.command
        return all(
            capture_status(command, "decommissionStore", store, region=REGIONS[0]) == "ok" for store in lost_stores
        )

    is_decommissioned = wait_until(decommission_stores, 30, 0.5)
    statuses = []
    while len(statuses) < 3 and "ok" not in statuses:
        statuses.append(capture_status(cluster.client.drop_database, names[shard]))
    code = getattr(statuses[-1], "code", statuses[-1])
    require_condition(code in ("ok", 262), f"the drop succeeds or times out, but {statuses=}")
    return code == "ok", f"{lost_stores=}, {is_decommissioned=}, {statuses=}"


@pytest.mark.slow
@pytest.mark.known_issue("A database cannot be dropped if neither its shard nor the placement shard has a survivor")
@define_case(cluster_arguments=SIX_STORES)
def check_drop_without_placement_shard(cluster: Cluster) -> Verdict:
    """A database can be dropped although neither its shard nor the placement shard has a survivor."""
    return drop_database_on_lost_shard(cluster, loses_placement_shard=True)


@pytest.mark.slow
@define_case(cluster_arguments=SIX_STORES)
def check_drop_without_placement_shard_control(cluster: Cluster) -> Verdict:
    """The same holds if the placement shard has a survivor."""
    return drop_database_on_lost_shard(cluster, loses_placement_shard=False)
