"""Checks the confirmed time on stores whose shards have different voters.

Needs `cc` on PATH, x86-64, and TMPDIR on a tmpfs.
"""

import time
from datetime import UTC, datetime, timedelta

import pytest

from faults.disk_faults import describe_region
from harness import REGIONS, Cluster, Database, assert_promise
from markers import with_trigger
from outcomes import capture_outcome
from scenarios.wrong_clocks import DAY_S, start_stores


def create_shard_databases(cluster: Cluster) -> dict[str, Database]:
    """Returns one database per data shard, by shard id."""
    names = [f"user_{index}" for index in range(60)]
    cluster.client.admin.command("createDatabases", names, region=REGIONS[0])
    return {cluster.client.admin.command("describeDatabase", name)["shard"]: cluster.client[name] for name in names}


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--stores", "5", "--zones", "5", "--set", "placement.replica_count=3"))
@with_trigger
def test_expiry_beside_the_wrong_majority_of_another_shard(small_cluster: Cluster, is_triggered: bool) -> None:
    """A shard with one wrong clock and one dead voter keeps its documents. The trigger is a wrong clock outside it."""
    stores = {store.name: store for store in start_stores(small_cluster)}
    databases = create_shard_databases(small_cluster)
    # Leadership is balanced after the restart.
    time.sleep(8)
    shards = describe_region(small_cluster)["shards"]
    voters = {shard["id"]: {replica["node"] for replica in shard["replicas"]} for shard in shards}
    leaders = {shard["id"]: shard["leader"] for shard in shards}
    shard_id, outside_name, dead_name = next(
        (shard_id, outside_name, dead_name)
        for shard_id in databases
        for other_id in databases
        if leaders[shard_id] in voters[other_id]
        for outside_name in sorted(voters[other_id] - voters[shard_id])
        if leaders[other_id] in (leaders[shard_id], outside_name)
        for dead_name in sorted(voters[shard_id] - {leaders[shard_id]})
    )
    database = databases[shard_id]
    database.sessions.create_index("expires_at", expireAfterSeconds=0)
    database.sessions.insert_many({"expires_at": datetime.now(UTC) + timedelta(hours=1)} for _ in range(10))
    stores[dead_name].kill()
    # Readings of the dead store's clock count for 5 s.
    time.sleep(6)
    stores[leaders[shard_id]].set_wall_clock_offset(DAY_S)
    stores[outside_name].set_wall_clock_offset(DAY_S * is_triggered)
    for _ in range(50):
        capture_outcome(database.sessions.count_documents, {})
        capture_outcome(database.entries.insert_one, {})
        time.sleep(0.1)
    for store in stores.values():
        store.set_wall_clock_offset(0)
    time.sleep(3)
    document_count = database.sessions.count_documents({})
    assert_promise(
        document_count == 10,
        f"{document_count} of 10 documents that expire in 1 hour remain; voters={voters[shard_id]} "
        f"leader={leaders[shard_id]} {dead_name=} {outside_name=}",
    )
