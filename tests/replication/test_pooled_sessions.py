"""Runs the transactions of PyMongo and Node.js while a system shard has no quorum."""

import itertools
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest

from faults.disk_faults import describe_region
from faults.tcp_proxy import Proxy
from harness import Cluster, Database, Document, assert_promise, require_condition, wait_until
from markers import with_trigger
from outcomes import Failure, capture_status
from scenarios.driver_programs import build_uri, run_node_script, start_second_front

NAMES = [f"user_{index}" for index in range(16)]
CLIENT_COUNT = 24
# About one new session in five has its claims on the dead stores.
TRANSACTION_COUNT = 12


def is_readable(database: Database) -> bool:
    with pymongo.timeout(4):
        return capture_status(database.entries.find_one) == "ok"


def kill_directory_replicas(cluster: Cluster, replica_count: int) -> list[str]:
    """Return those of `NAMES` that still serve."""
    with ThreadPoolExecutor(len(NAMES)) as executor:
        databases = [cluster.client[name] for name in NAMES]
        require_condition(all(executor.map(is_readable, databases)), "all databases serve before the fault")
        time.sleep(3)
        replicas = describe_region(cluster)["shards"][0]["replicas"]
        cluster.kill_running_nodes(*(replica["node"] for replica in replicas[:replica_count]))
        names = [name for name, is_ok in zip(NAMES, executor.map(is_readable, databases), strict=True) if is_ok]
    require_condition(names, "some data shard keeps its quorum")
    return names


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
        names = kill_directory_replicas(small_cluster, 1 + is_triggered)
        options = {"database": names[0], "clientCount": CLIENT_COUNT, "transactionCount": TRANSACTION_COUNT}
        if driver == "pymongo":
            client_statuses = list(executor.map(run_transactions, (client[names[0]] for client in clients)))
        else:
            client_statuses = run_node_script("pooled_sessions.js", small_cluster.get_uri(), timeout_s=120, **options)
    counts = Counter(tuple(statuses) for statuses in client_statuses)
    assert_promise(all("ok" in statuses for statuses in counts), f"a client has committed nothing: {dict(counts)}")
    assert_promise(all(statuses[-1] == "ok" for statuses in counts), f"a client fails again: {dict(counts)}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=("--stores", "7", "--set", "placement.replica_count=3"))
@with_trigger
def test_discarded_session_behind_a_load_balancer(small_cluster: Cluster, is_triggered: bool) -> None:
    """The monitor's connection reaches another front than the requests. In the control it reaches the same one."""
    small_cluster.client.admin.command("createDatabases", NAMES, region="us-east")
    ports = start_second_front(small_cluster)
    proxy = Proxy(small_cluster.base_port + 900, [ports[is_triggered]])
    small_cluster.cleanup.callback(proxy.close)
    with pymongo.MongoClient[Document](build_uri(small_cluster, [proxy.port]), heartbeatFrequencyMS=600_000) as client:
        wait_until(lambda: client.nodes, "the monitor has connected")
        proxy.target_ports = itertools.cycle(ports[:1])
        entries = client[kill_directory_replicas(small_cluster, 2)[0]].entries
        # Each open session object has another `lsid`.
        sessions = [client.start_session() for _ in range(100)]
        statuses = (
            capture_status(session.with_transaction, lambda session: entries.insert_one({}, session=session))
            for session in sessions
        )
        require_condition(any(status != "ok" for status in statuses), "a session's claims have no majority")
        assert_promise(client.nodes, "the driver knows no server")
