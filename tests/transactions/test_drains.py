"""A move, and the graceful stop of a store or a front, let a transaction that has written finish."""

import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REGIONS, Cluster, Database, run_cluster, wait_until


def commit_during_event(database: Database, run_event: Callable[[], object]) -> None:
    """Starts `run_event` when the transaction is over 1 s old, and commits 400 ms later."""
    with database.client.start_session() as session, ThreadPoolExecutor(1) as executor:
        session.start_transaction()
        database.entries.insert_one({"_id": 1}, session=session)
        time.sleep(1.1)
        event = executor.submit(run_event)
        time.sleep(0.4)
        database.entries.insert_one({"_id": 2}, session=session)
        session.commit_transaction()
        event.result()


def test_commit_during_move() -> None:
    with run_cluster(REGIONS[:2]) as cluster:
        database = cluster.create_database()
        admin = cluster.connect_client().admin
        commit_during_event(database, lambda: admin.command("moveDatabase", database.name, toRegion=cluster.regions[1]))
        assert admin.command("describeDatabase", database.name)["region"] == cluster.regions[1]
        assert database.entries.distinct("_id") == [1, 2]


def find_leader_name(cluster: Cluster, database: Database) -> str:
    admin = database.client.admin
    shard_id = admin.command("describeDatabase", database.name)["shard"]
    shards = admin.command("describeRegion", cluster.regions[0])["shards"]
    return str(next(shard["leader"] for shard in shards if shard["id"] == shard_id))


@pytest.mark.parametrize("role", ["store", "front"])
def test_commit_during_graceful_stop(role: str) -> None:
    with run_cluster(REGIONS[:1]) as cluster:
        cluster.wait_for_replicas(cluster.regions[0])
        database = cluster.connect_client(front_index=0)[cluster.create_database().name]
        name = find_leader_name(cluster, database) if role == "store" else cluster.list_nodes("front")[0].name
        process_id = cluster.get_node(name).pid
        commit_during_event(database, lambda: os.kill(process_id, signal.SIGTERM))
        wait_until(lambda: cluster.get_node(name).state == "exited", f"node {name} has exited")
        cluster.restart_node(name)
        assert database.entries.distinct("_id") == [1, 2]
