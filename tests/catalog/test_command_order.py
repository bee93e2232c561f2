"""Checks the order and the rejections of control commands, and a front's saved addresses."""

import signal
import threading
import time
from collections import Counter
from typing import Any

import pytest
from pymongo import MongoClient, WriteConcern

from documents import get_time
from faults.deployment import start_deployment
from harness import PASSWORD, Client, Cluster, assert_promise, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.catalog_nodes import SHORT_RTT, list_catalog_names, start_proxy

ROLES = [{"role": "readWrite", "db": "user_a"}]


def connect_other_driver(cluster: Cluster, uri: str, **options: Any) -> Client:
    """Return a client that has the Go driver's name and, like that driver, no retries after overload errors."""
    client: Client = MongoClient(uri, connect=False, maxAdaptiveRetries=0, **options)
    attribute_name = "_PoolOptions__metadata"
    getattr(client.options.pool_options, attribute_name)["driver"] = {"name": "mongo-go-driver", "version": "1.17.0"}
    cluster.cleanup.enter_context(client).admin.command("ping")
    return client


def restart_catalog_nodes(cluster: Cluster) -> None:
    for name in list_catalog_names(cluster):
        cluster.run_cli("cluster", "restart", name)
        time.sleep(1)
    is_serving = poll_until(lambda: capture_status(cluster.client.admin.command, "listMoves") == "ok", 30)
    require_condition(is_serving, "the catalog serves")
    time.sleep(2)


class RequestDelay:
    """Holds a proxy's requests from the first chunk that contains `marker` until `release_event` is set."""

    def __init__(self) -> None:
        self.marker: bytes | None = None
        self.release_event = threading.Event()

    def delay_request(self, data: bytes) -> None:
        if self.release_event.is_set():
            # The proxy's chunks of 64 KiB arrive as over a link of 100 Mbit/s.
            time.sleep(0.005)
        elif self.marker is not None and self.marker in data:
            self.release_event.wait(30)


def run_delayed_move(cluster: Cluster, previous_request: str) -> None:
    delay, admin = RequestDelay(), cluster.client.admin
    client = connect_other_driver(cluster, start_proxy(cluster, delay.delay_request), socketTimeoutMS=3000)
    cluster.create_named_database()
    command = {"moveDatabase": "user_a", "toRegion": "eu-west"}
    if previous_request == "refused move":
        time.sleep(1.5)
        if capture_status(client.admin.command, command) == "ok":
            client.admin.command("moveDatabase", "user_a", toRegion="us-east")
        time.sleep(5)
    client.user_a.entries.find_one()
    delay.marker = b"user_a"
    if previous_request == "unacknowledged write":
        client.user_a.get_collection("events", write_concern=WriteConcern(w=0)).insert_one({})
    status = capture_status(client.admin.command, command)
    require_condition("timed out" in str(status), f"the delayed move times out, but status={status}")
    admin.command("moveDatabase", "user_a", toRegion="us-east")
    delay.release_event.set()
    time.sleep(3)
    region = admin.command("describeDatabase", "user_a")["region"]
    assert region == "us-east", f"after the later move to us-east, the home is {region}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_delayed_move_after_unacknowledged_write(small_cluster: Cluster) -> None:
    """A move that is delayed for 3 s behind a write with w: 0 does not take effect after a later move."""
    run_delayed_move(small_cluster, "unacknowledged write")


@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_delayed_move_after_rejection(small_cluster: Cluster) -> None:
    """A move that is sent again 5 s after error 133, and delayed for 3 s, does not take effect after a later move."""
    run_delayed_move(small_cluster, "refused move")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_delayed_move_control(small_cluster: Cluster) -> None:
    """The same without the write and without the rejection."""
    run_delayed_move(small_cluster, "none")


@pytest.mark.parametrize(
    "description_bytes", [pytest.param(70_000, id="trigger"), pytest.param(100, id="control", marks=pytest.mark.slow)]
)
def test_delayed_schema_in_two_segments(small_cluster: Cluster, description_bytes: int) -> None:
    """An applySchema that is delayed for 5 s, and arrives in two parts, does not take effect after a later one.

    Control: the same for a request that arrives in one part.
    """

    def build_command(ttl_s: int) -> dict[str, Any]:
        validator = {"$jsonSchema": {"description": "x" * description_bytes}}
        indexes = [{"key": {"time": 1}, "name": "ttl", "expireAfterSeconds": ttl_s}]
        return {"applySchema": "journal", "collections": {"entries": {"validator": validator, "indexes": indexes}}}

    delay, admin = RequestDelay(), small_cluster.client.admin
    admin.command(build_command(86_400))
    entries = small_cluster.create_named_database(schema="journal").entries
    client = connect_other_driver(small_cluster, start_proxy(small_cluster, delay.delay_request), socketTimeoutMS=5000)
    delay.marker = b"applySchema"
    status = capture_status(client.admin.command, build_command(60))
    require_condition("timed out" in str(status), f"the delayed applySchema times out, but status={status}")
    admin.command(build_command(86_400))
    entries.insert_one({"time": get_time(-3600)})
    delay.release_event.set()
    time.sleep(3)
    entries.find_one()
    time.sleep(1)
    document_count, ttl_s = entries.count_documents({}), entries.index_information()["ttl"]["expireAfterSeconds"]
    assert (document_count, ttl_s) == (1, 86_400), f"expireAfterSeconds={ttl_s}; {document_count} of 1 documents"


def create_users(client: Client, prefix: str, user_count: int) -> Counter[int]:
    """Return the number of failed items for each error code."""
    users = [{"user": f"{prefix}_{index}", "pwd": PASSWORD, "roles": ROLES} for index in range(user_count)]
    return Counter(error["code"] for error in client.admin.command("createUsers", users)["errors"])


@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize(
    "restarts_catalog", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_bulk_users_after_election(small_cluster: Cluster, restarts_catalog: bool) -> None:
    """PyMongo's createUsers creates all new users after a rolling restart of the catalog has ended.

    Control: the same without the restart.
    """
    clients = [small_cluster.connect_client() for _ in range(8)]
    for client in clients:
        client.admin.command("listMoves")
    if restarts_catalog:
        restart_catalog_nodes(small_cluster)
    start_time = time.monotonic()
    create_users(small_cluster.client, "calibration", 1000)
    users_per_second = 1000 / (time.monotonic() - start_time)
    # The commands take 1.1 to 2.2 s, which includes the 1.5 s for which a reserved position is kept.
    user_counts = [int(users_per_second * (1.1 + 0.15 * index)) for index in range(len(clients))]
    errors = {
        user_count: dict(create_users(client, f"app_{user_count}", user_count))
        for client, user_count in zip(clients, user_counts, strict=True)
    }
    assert not any(errors.values()), f"errors by the number of users: {errors}"


@pytest.mark.parametrize(
    "retry_delay_s", [pytest.param(0, id="trigger"), pytest.param(2, id="control", marks=pytest.mark.slow)]
)
def test_delayed_drop_after_resent_creation(small_cluster: Cluster, retry_delay_s: float) -> None:
    """A drop that has timed out does not take effect after a later createDatabase that follows error 133.

    Control: the same if the createDatabase is sent 2 s later.
    """
    delay, creator = RequestDelay(), connect_other_driver(small_cluster, small_cluster.get_uri())
    uri = start_proxy(small_cluster, delay.delay_request)
    delayed_client: Client = small_cluster.cleanup.enter_context(MongoClient(uri, socketTimeoutMS=500))
    entries, command = small_cluster.create_named_database().entries, {"createDatabase": "user_a", "region": "us-east"}
    time.sleep(1.5)
    first_status = capture_status(creator.admin.command, command)
    time.sleep(0.4)
    delayed_client.admin.command("ping")
    delay.marker = b"dropDatabase"
    status = capture_status(delayed_client.drop_database, "user_a")
    require_condition("timed out" in str(status), f"the delayed drop times out, but status={status}")
    time.sleep(retry_delay_s)
    creator.admin.command(command)
    entries.insert_one({})
    time.sleep(3)
    delay.release_event.set()
    time.sleep(2)
    document_count = capture_outcome(entries.count_documents, {})
    assert document_count == 1, f"first createDatabase: {first_status}; final count: {document_count}"


@pytest.mark.parametrize(
    "connection_count", [pytest.param(2, id="trigger"), pytest.param(1, id="control", marks=pytest.mark.slow)]
)
def test_retries_on_alternating_connections(small_cluster: Cluster, connection_count: int) -> None:
    """A rejected dropUser that is sent again once a second, on two connections in turn, succeeds at its first retry.

    Control: the same on one connection.
    """
    clients = [connect_other_driver(small_cluster, small_cluster.get_uri()) for _ in range(connection_count)]
    small_cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=ROLES)
    time.sleep(2)
    for attempt_index in range(20):
        status = capture_status(clients[attempt_index % connection_count].admin.command, "dropUser", "app")
        if status == "ok":
            break
        time.sleep(1)
        for client in clients:
            client.admin.command("ping")
    assert status == "ok" and attempt_index <= 1, f"attempt {attempt_index + 1} of dropUser: {status}"


@pytest.mark.slow
@pytest.mark.parametrize("round_trip_s", [0.51, 0.1], ids=["trigger", "control"])
def test_uncontended_drop_on_slow_link(small_cluster: Cluster, round_trip_s: float) -> None:
    """PyMongo without overload retries, at a round trip of 510 ms, drops databases that another client has created.

    Control: the same with a round trip of 100 ms.
    """
    uri = start_proxy(small_cluster, lambda _: time.sleep(round_trip_s))
    slow_client: Client = small_cluster.cleanup.enter_context(MongoClient(uri, maxAdaptiveRetries=0))
    slow_client.admin.command("ping")
    counts: Counter[str] = Counter()
    for index in range(6):
        small_cluster.create_named_database(f"user_{index}")
        counts[str(capture_status(slow_client.drop_database, f"user_{index}"))] += 1
    assert set(counts) == {"ok"}, str(dict(counts))


@pytest.mark.parametrize(
    "restarts_catalog",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue("Another driver's control command is refused once after a catalog election"),
        ),
        pytest.param(False, id="control", marks=pytest.mark.slow),
    ],
)
def test_new_names_after_election(small_cluster: Cluster, restarts_catalog: bool) -> None:
    """Another driver creates new databases on a connection that was idle during a rolling restart of the catalog.

    Control: the same without the restart.
    """
    client = connect_other_driver(small_cluster, small_cluster.get_uri())
    client.admin.command("createDatabase", "user_a", region="us-east")
    if restarts_catalog:
        restart_catalog_nodes(small_cluster)
    time.sleep(2)
    reply = client.admin.command("createDatabases", ["user_b", "user_c"], region="us-east")
    assert_promise(reply["n"] == 2, f"n={reply['n']}; error codes: {[error['code'] for error in reply['errors']]}")


@pytest.mark.parametrize(
    "is_delivered", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_delayed_switch(small_cluster: Cluster, is_delivered: bool) -> None:
    """PyMongo's commitStagedDatabase that is delayed for 3 s does not take effect after a later createDatabase.

    Control: the same if the request is lost.
    """
    delay, entries = RequestDelay(), small_cluster.create_named_database().entries
    uri = start_proxy(small_cluster, delay.delay_request)
    client: Client = small_cluster.cleanup.enter_context(MongoClient(uri, socketTimeoutMS=3000))
    staged_name = client.admin.command("stageDatabase", "user_a", replace=True)["stagedName"]
    delay.marker = b"commitStagedDatabase"
    status = capture_status(client.admin.command, "commitStagedDatabase", staged_name)
    require_condition("timed out" in str(status), f"the delayed switch times out, but status={status}")
    small_cluster.create_named_database()
    entries.insert_one({})
    if is_delivered:
        delay.release_event.set()
    time.sleep(2)
    document_count = entries.count_documents({})
    assert document_count == 1, f"{document_count} of 1 documents"


@pytest.mark.parametrize(
    "changes_catalog_address",
    [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)],
)
def test_saved_stores_after_configuration_change(small_cluster: Cluster, changes_catalog_address: bool) -> None:
    """A front starts from its saved stores while the catalog is down, although a catalog node's address has changed.

    Control: the same with an unchanged configuration.
    """
    small_cluster.kill_running_nodes()
    with start_deployment(small_cluster.binary, small_cluster.base_port + 200) as deployment:
        front_name, old_names = "us-east-front-0", deployment.list_nodes("store")
        deployment.start_nodes([deployment.define_joining_store("us-east", f"new-{index}") for index in range(3)])
        require_condition(poll_until(lambda: len(deployment.get_store_states()) == 6, 20), "the new stores join")
        for name in old_names:
            deployment.run_cli("decommission-store", name, "--region", "us-east")
        is_replaced = poll_until(lambda: list(deployment.get_store_states().values()).count("decommissioned") == 3, 90)
        require_condition(is_replaced, "the founding stores are decommissioned")
        deployment.stop_nodes([*old_names, *deployment.list_nodes("catalog"), front_name])
        if changes_catalog_address:
            deployment.ports["catalog-2"] += 40
            deployment.write_configuration()
        deployment.start_node(front_name)
        is_correct = deployment.wait_until_ready(front_name, 15)
        description = f"/ready: {deployment.get_readiness(front_name)}"
        assert is_correct, description


@pytest.mark.slow
@pytest.mark.parametrize("min_free_disk_bytes", [1 << 50, 256 << 20], ids=["trigger", "control"])
def test_creation_beside_full_region(small_cluster: Cluster, min_free_disk_bytes: int) -> None:
    """The second of two regions creates a database while the first one's stores are below min_free_disk_bytes.

    Control: the same with enough free space.
    """
    small_cluster.kill_running_nodes()
    with start_deployment(small_cluster.binary, small_cluster.base_port + 200, region_count=2) as deployment:
        client = deployment.create_client("eu-west")
        client.admin.command("createDatabase", "user_a", region="eu-west")
        for name in deployment.list_nodes("us-east-store"):
            deployment.stop_nodes([name], signal.SIGTERM)
            deployment.start_node(name, "--set", f"storage.min_free_disk_bytes={min_free_disk_bytes}")
            time.sleep(3)
        time.sleep(10)
        client.user_a.entries.insert_one({})
        status = capture_status(client.admin.command, "createDatabase", "user_b", region="eu-west")
        write_status = capture_status(client.user_a.entries.insert_one, {})
        assert status == write_status == "ok", f"createDatabase: {status}; insert into user_a: {write_status}"
