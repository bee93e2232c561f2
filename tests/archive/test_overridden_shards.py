"""The archive does not get a database again whose drop the survivor of a quorum override has missed."""

import time

import pytest
from pymongo.errors import OperationFailure

from archives import FAST_UPLOADS, list_shard_states, mark_time, restore_copy, wait_for_archive
from harness import assert_promise, run_cluster, wait_until
from region_helpers import list_stores, wait_for_suspension, wait_until_ready
from scenarios.archived_regions import HOME, SMALL_CLUSTER, flush_archives

NAMESPACE_NOT_FOUND = 26
# Lasts many upload intervals.
CATALOG_OUTAGE_S = 3


@pytest.mark.slow
def test_override_does_not_archive_dropped_databases_again() -> None:
    """The catalog is down at first, so the survivor's directory keeps the routes of the dropped databases."""
    with run_cluster([HOME], [*SMALL_CLUSTER, "--archive", *FAST_UPLOADS]) as cluster:
        admin = cluster.client.admin
        erased, dropped, live = databases = [cluster.create_named_database(name) for name in ("a", "b", "c")]
        for database in databases:
            database.entries.insert_one({"_id": 1})
            wait_for_archive(database, mark_time())
        survivor, *lost_stores = list_stores(cluster)
        catalog_nodes = [node.name for node in cluster.list_nodes("catalog")]
        cluster.kill_nodes(survivor)
        wait_for_suspension(cluster, survivor)
        dropped.entries.insert_one({"_id": 2})
        cluster.client.drop_database(dropped)
        admin.command("eraseDatabase", erased.name)

        cluster.kill_nodes(*lost_stores, *catalog_nodes)
        cluster.run_cli("cluster", "restart", survivor, "--lost-nodes", ",".join(lost_stores))
        time.sleep(CATALOG_OUTAGE_S)
        at_time = mark_time()
        cluster.restart_nodes(*catalog_nodes)
        wait_until_ready(cluster, survivor)
        cluster.restart_nodes(*lost_stores)
        wait_until(lambda: cluster.run_cli("status", "--check", check=False) == "ok", "the cluster is healthy")
        wait_until(lambda: list_shard_states(cluster.client) == {"healthy"}, "every shard has its first copies")
        flush_archives(cluster)

        with pytest.raises(OperationFailure) as failure:
            restore_copy(erased, at_time)
        assert failure.value.code == NAMESPACE_NOT_FOUND
        assert "was erased" in str(failure.value)
        admin.command("undropDatabase", dropped.name)
        ids = dropped.entries.distinct("_id")
        assert_promise(ids == [1, 2], f"undropDatabase restores the state at the drop, but {ids=}")
        assert restore_copy(live, mark_time()).entries.distinct("_id") == [1]
