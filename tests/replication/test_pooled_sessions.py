"""Runs the transactions of PyMongo and Node.js while a system shard has no quorum."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest

from faults.disk_faults import describe_region
from harness import Cluster, Database, assert_promise, require_condition
from outcomes import Failure, capture_status
from scenarios.driver_programs import run_node_script

NAMES = [f"user_{index}" for index in range(16)]
CLIENT_COUNT = 24
# About one new session in five has its claims on the dead stores.
TRANSACTION_COUNT = 12


def is_readable(database: Database) -> bool:
    with pymongo.timeout(4):
        return capture_status(database.entries.find_one) == "ok"


def run_transactions(database: Database) -> list[str | Failure]:
    """Run each transaction in a new session object, which takes the session that ended last from the pool."""
    statuses = []
    for _ in range(TRANSACTION_COUNT):
        with database.client.start_session() as session:
            statuses.append(
                capture_status(
                    session.with_transaction, lambda session: database.entries.insert_one({}, session=session)
                )
            )
    return statuses


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=("--stores", "7", "--set", "placement.replica_count=3"))
@pytest.mark.parametrize(
    ("driver", "is_triggered"),
    [
        ("pymongo", True),
        ("pymongo", False),
        pytest.param(
            "node",
            True,
            marks=pytest.mark.known_issue("Node.js reuses the pooled session whose claims have no majority"),
        ),
        ("node", False),
    ],
)
def test_new_session_objects_without_directory(small_cluster: Cluster, driver: str, is_triggered: bool) -> None:
    """Two replicas of the directory are dead, and each client uses a database with a quorum. The control kills one."""
    small_cluster.client.admin.command("createDatabases", NAMES, region="us-east")
    clients = [small_cluster.connect_client() for _ in range(CLIENT_COUNT)]
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        databases = [small_cluster.client[name] for name in NAMES]
        require_condition(all(executor.map(is_readable, databases)), "all databases serve before the fault")
        time.sleep(3)
        replicas = describe_region(small_cluster)["shards"][0]["replicas"]
        small_cluster.kill_running_nodes(*(replica["node"] for replica in replicas[: 1 + is_triggered]))
        names = [name for name, is_ok in zip(NAMES, executor.map(is_readable, databases), strict=True) if is_ok]
        require_condition(names, "some data shard keeps its quorum")
        options = {"database": names[0], "clientCount": CLIENT_COUNT, "transactionCount": TRANSACTION_COUNT}
        if driver == "pymongo":
            client_statuses = list(executor.map(run_transactions, (client[names[0]] for client in clients)))
        else:
            client_statuses = run_node_script("pooled_sessions.js", small_cluster.get_uri(), timeout_s=120, **options)
    counts = Counter(tuple(statuses) for statuses in client_statuses)
    assert_promise(all("ok" in statuses for statuses in counts), f"a client has committed nothing: {dict(counts)}")
    assert_promise(all(statuses[-1] == "ok" for statuses in counts), f"a client fails again: {dict(counts)}")
