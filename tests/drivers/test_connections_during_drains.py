"""Checks the connections that a driver opens to a front during its drain."""

import itertools
import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from pymongo import InsertOne, MongoClient, UpdateOne
from pymongo.server_description import ServerDescription

from faults.fronts import build_uri, connect_to_port, extend_drain, signal_nodes, start_second_front
from faults.tcp_proxy import Proxy
from harness import PROGRAM_DIRECTORY, Client, Cluster, assert_promise, require_condition, wait_until
from markers import with_trigger
from outcomes import capture_status

FRONT_NAME = "us-east-front-0"
WRITER_COUNT = 8


def start_drain(cluster: Cluster) -> None:
    """Sends SIGTERM to the first front, and waits until its drain has begun."""
    front = cluster.get_node(FRONT_NAME)
    extend_drain(cluster, cluster.base_port)
    signal_nodes(cluster, [FRONT_NAME], signal.SIGTERM)

    def is_draining() -> bool:
        try:
            front.fetch_endpoint("/ready")
        except OSError:
            return True
        return False

    wait_until(is_draining, "the front is not ready", interval_s=0.01)


def connect_preferring_first_front(cluster: Cluster, **options: Any) -> tuple[Client, Client]:
    """Starts a second front. Returns a client that selects it only in place of the first, and a client of it alone."""
    ports = start_second_front(cluster)

    def select_first_front(servers: list[ServerDescription]) -> list[ServerDescription]:
        return [server for server in servers if server.address[1] == ports[0]] or servers

    client: Client = MongoClient(build_uri(cluster, *ports), server_selector=select_first_front, **options)
    cluster.cleanup.enter_context(client)
    wait_until(lambda: len(client.nodes) == 2, "the client knows both fronts")
    return client, connect_to_port(cluster, ports[1])


def run_mixed_bulk_write(client: Client, habit_id: int) -> object:
    requests = [InsertOne({"_id": habit_id}), UpdateOne({"_id": habit_id}, {"$set": {"is_updated": True}})]
    return capture_status(client.user_a.habits.bulk_write, requests)


@with_trigger
def test_bulk_write_on_a_new_connection(small_cluster: Cluster, is_triggered: bool) -> None:
    """A mixed bulk write is complete, although its driver opens a connection to a draining front for it.

    In the control that front keeps running.
    """
    small_cluster.create_named_database().entries.insert_one({})
    client, observer = connect_preferring_first_front(small_cluster)
    if is_triggered:
        start_drain(small_cluster)
    status, stored = run_mixed_bulk_write(client, 1), observer.user_a.habits.find_one()
    assert_promise((status, stored) == ("ok", {"_id": 1, "is_updated": True}), f"{status=}, {stored=}")


@with_trigger
def test_bulk_writes_in_a_full_pool(small_cluster: Cluster, is_triggered: bool) -> None:
    """Mixed bulk writes are complete, although they await the connection of a request that a draining front holds.

    In the control that front keeps running.
    """
    small_cluster.create_named_database().entries.insert_one({})
    client, observer = connect_preferring_first_front(small_cluster, maxPoolSize=1)
    client.user_a.entries.find_one()
    if is_triggered:
        start_drain(small_cluster)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        statuses = set(executor.map(run_mixed_bulk_write, [client] * WRITER_COUNT, range(WRITER_COUNT)))
    complete_count = observer.user_a.habits.count_documents({"is_updated": True})
    assert_promise((statuses, complete_count) == ({"ok"}, WRITER_COUNT), f"{statuses=}, {complete_count=}")


@with_trigger
def test_node_transactions_in_a_full_pool(small_cluster: Cluster, is_triggered: bool) -> None:
    """Node.js transactions commit, although they await the connection of a request that a draining front holds.

    In the control that front keeps running.
    """
    small_cluster.create_named_database().entries.insert_one({})
    uri = build_uri(small_cluster, *start_second_front(small_cluster))
    command = ["node", str(PROGRAM_DIRECTORY / "full_pool.mjs"), uri]
    program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    small_cluster.cleanup.callback(program.kill)
    require_condition(program.stdout and program.stdout.readline() == "connected\n", "the client has connected")
    if is_triggered:
        start_drain(small_cluster)
    statuses = json.loads(program.communicate("\n", timeout=90)[0])
    assert_promise(set(statuses) == {"ok"}, f"{statuses=}")


def test_open_transaction_on_new_connections(small_cluster: Cluster) -> None:
    """A draining front finishes an open transaction whose driver has no idle connection."""
    small_cluster.create_named_database().entries.insert_one({})
    first_port, second_port = start_second_front(small_cluster)
    client = connect_to_port(small_cluster, first_port, maxIdleTimeMS=0.001, serverSelectionTimeoutMS=5000)
    with client.start_session() as session, session.start_transaction():
        client.user_a.habits.insert_one({"_id": 1}, session=session)
        start_drain(small_cluster)
        client.user_a.habits.insert_one({"_id": 2}, session=session)
    assert connect_to_port(small_cluster, second_port).user_a.habits.distinct("_id") == [1, 2]


def test_new_client_avoids_a_draining_front(small_cluster: Cluster) -> None:
    """A client that starts during a drain discovers only the other front."""
    small_cluster.create_named_database().entries.insert_one({})
    ports = start_second_front(small_cluster)
    start_drain(small_cluster)
    client: Client = small_cluster.cleanup.enter_context(MongoClient(build_uri(small_cluster, *ports)))

    def have_all_checks_ended() -> bool:
        servers = client.topology_description.server_descriptions().values()
        return all(server.is_server_type_known or server.error for server in servers)

    wait_until(have_all_checks_ended, "the client has checked both fronts")
    assert client.nodes == {("127.0.0.1", ports[1])}


@pytest.mark.known_issue("Behind a load balancer, a retry returns to a stopping front", is_deterministic=False)
@with_trigger
def test_retry_behind_a_load_balancer(small_cluster: Cluster, is_triggered: bool) -> None:
    """A write succeeds, although its driver has a connection to a draining front, which the load balancer now omits.

    In the control that front keeps running.
    """
    small_cluster.create_named_database().entries.insert_one({})
    first_port, second_port = start_second_front(small_cluster)
    balancer = Proxy(small_cluster.base_port + 900, [first_port])
    small_cluster.cleanup.callback(balancer.close)
    client = connect_to_port(small_cluster, balancer.port, serverMonitoringMode="poll")
    client.user_a.entries.find_one()
    balancer.target_ports = itertools.cycle([second_port])
    if is_triggered:
        start_drain(small_cluster)
    status = capture_status(client.user_a.habits.insert_one, {"_id": 1})
    assert_promise(status == "ok", f"{status=}")
