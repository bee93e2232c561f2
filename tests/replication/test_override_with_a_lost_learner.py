"""Transactions after a quorum override of shards that were adding a replica."""

import time

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, Database, assert_promise, require_condition, run_cluster, run_hearthdb, wait_until
from markers import with_trigger
from region_helpers import REGION, add_store, list_stores, wait_until_ready

SESSION_COUNT = 16


def has_learner(cluster: Cluster) -> bool:
    shards = cluster.client.admin.command("describeRegion", REGION)["shards"]
    return any(replica["state"] == "learner" for shard in shards for replica in shard["replicas"])


def list_transaction_errors(cluster: Cluster, database: Database) -> list[str]:
    """Runs one transaction in each of `SESSION_COUNT` sessions. An open session keeps its id out of the pool."""
    messages = []
    for _ in range(SESSION_COUNT):
        session = cluster.cleanup.enter_context(database.client.start_session())
        try:
            with session.start_transaction():
                database.entries.insert_one({}, session=session)
        except OperationFailure as error:
            messages.append(f"{error.code}: {(error.details or {}).get('errmsg')}")
    return messages


@pytest.mark.slow
@with_trigger
def test_transactions_start_after_an_override(is_triggered: bool) -> None:
    """After an override that names every lost store, each session runs transactions."""
    with run_cluster([REGION], ["--fronts", 1, "--set", "front.request_timeout_ms=3000"]) as cluster:
        database = cluster.create_database()
        database.entries.insert_one({})
        *lost_stores, survivor = list_stores(cluster)
        if is_triggered:
            new_store = add_store(cluster)
            cluster.kill_nodes(new_store)
            cluster.client.admin.command("decommissionStore", lost_stores[0], region=REGION)
            wait_until(lambda: has_learner(cluster), "a shard has a learner on the dead store")
            lost_stores.append(new_store)
        time.sleep(2)
        cluster.kill_running_nodes(*lost_stores, survivor)
        wait_until(lambda: cluster.get_node(survivor).state == "exited", "the survivor has exited")
        run_hearthdb("cluster", "restart", survivor, "--dir", cluster.directory, "--lost-nodes", ",".join(lost_stores))
        wait_until_ready(cluster, cluster.list_nodes("front")[0].name)
        time.sleep(15)
        require_condition(database.entries.insert_one({}).acknowledged, "the database accepts writes")
        messages = list_transaction_errors(cluster, database)
    assert_promise(not messages, f"{len(messages)} of {SESSION_COUNT} transactions failed: {messages[:1]}")
