"""Shards that a region adds after a quorum override cost no more memory than any others."""

import time

import pytest

from harness import Cluster, assert_promise, poll_until, require_condition, run_hearthdb, run_small_cluster

THREAD_COUNT = 8
MEMORY_BUDGET_MIB = 256
SHARD_COUNT = 60
MAX_GROWTH_MIB = 100


def list_rss_mib(cluster: Cluster) -> dict[str, int]:
    nodes = cluster.list_nodes("store") + cluster.list_nodes("front")
    return {node.name: cluster.read_rss_mib(node.pid) or 0 for node in nodes}


def is_ready(cluster: Cluster, name: str) -> bool:
    try:
        cluster.get_node(name).fetch_endpoint("/ready")
    except OSError:
        return False
    return True


def wait_for_health(cluster: Cluster) -> None:
    is_healthy = poll_until(lambda: cluster.run_cli("status", "--check", check=False) == "ok", 90, 0.5)
    require_condition(is_healthy, "the cluster is healthy")


@pytest.mark.slow
@pytest.mark.parametrize("is_overridden", [True, False], ids=["trigger", "control"])
def test_memory_of_shards_added_after_override(is_overridden: bool) -> None:
    """The region holds one document. Control: the same stores restart without an override."""
    budget = f"storage.memory_budget_bytes={MEMORY_BUDGET_MIB << 20}"
    with run_small_cluster(1, ["--store-threads", THREAD_COUNT, "--set", budget]) as cluster:
        database = cluster.create_named_database()
        database.entries.insert_one({})
        survivor, *other_names = (node.name for node in cluster.list_nodes("store"))
        cluster.kill_nodes(survivor, *other_names)
        if is_overridden:
            loss = ("--lost-nodes", ",".join(other_names))
            run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, *loss)
            require_condition(poll_until(lambda: is_ready(cluster, survivor), 60), "the survivor is ready")
            cluster.restart_nodes(*other_names)
        else:
            cluster.restart_nodes(survivor, *other_names)
        wait_for_health(cluster)
        initial_rss_mib = list_rss_mib(cluster)

        cluster.run_cli("configure-region", "us-east", "--min-shards", SHARD_COUNT)
        admin = cluster.client.admin
        has_grown = poll_until(lambda: len(admin.command("describeRegion", "us-east")["shards"]) > SHARD_COUNT, 60)
        require_condition(has_grown, f"the region has {SHARD_COUNT} data shards")
        wait_for_health(cluster)
        with cluster.client.start_session() as session:
            session.with_transaction(lambda session: database.entries.insert_one({}, session=session))
        time.sleep(10)

        rss_mib = list_rss_mib(cluster)
        growth_mib = max(rss_mib[name] - initial_rss_mib[name] for name in rss_mib)
        assert_promise(growth_mib < MAX_GROWTH_MIB, f"empty shards need little memory: {initial_rss_mib=}, {rss_mib=}")
