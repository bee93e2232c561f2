"""Checks the order and the refusals of control commands, and a front's saved addresses."""

import signal
import threading
import time
from collections import Counter
from typing import Any

import pytest
from pymongo import MongoClient, WriteConcern

from catalog.control_command_cases import SHORT_RTT, list_catalog_names, start_proxy
from faults.deployment import start_deployment
from faults.harness import (
    PASSWORD,
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    get_time,
    require_condition,
    wait_until,
)

ROLES = [{"role": "readWrite", "db": "user_a"}]


def connect_other_driver(cluster: Cluster, uri: str, **options: Any) -> MongoClient:
    """Return a client that has the Go driver's name and, like that driver, no retries after overload errors."""
    client: MongoClient = MongoClient(uri, connect=False, maxAdaptiveRetries=0, **options)
    attribute_name = "_PoolOptions__metadata"
    getattr(client.options.pool_options, attribute_name)["driver"] = {"name": "mongo-go-driver", "version": "1.17.0"}
    cluster.cleanup.enter_context(client).admin.command("ping")
    return client


def restart_catalog_nodes(cluster: Cluster) -> None:
    for name in list_catalog_names(cluster):
        cluster.run_cli("cluster", "restart", name)
        time.sleep(1)
    is_serving = wait_until(lambda: capture_status(cluster.client.admin.command, "listMoves") == "ok", 30)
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


def run_delayed_move(cluster: Cluster, previous_request: str) -> Verdict:
    delay, admin = RequestDelay(), cluster.client.admin
    client = connect_other_driver(cluster, start_proxy(cluster, delay.delay_request), socketTimeoutMS=3000)
    cluster.create_database()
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
    return region == "us-east", f"after the later move to us-east, the home is {region}"


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_delayed_move_after_unacknowledged_write(cluster: Cluster) -> Verdict:
    """A move that is delayed for 3 s behind a write with w: 0 does not take effect after a later move."""
    return run_delayed_move(cluster, "unacknowledged write")


@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_delayed_move_after_refusal(cluster: Cluster) -> Verdict:
    """A move that is sent again 5 s after error 133, and delayed for 3 s, does not take effect after a later move."""
    return run_delayed_move(cluster, "refused move")


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=SHORT_RTT)
def check_delayed_move_control(cluster: Cluster) -> Verdict:
    """The same without the write and without the refusal."""
    return run_delayed_move(cluster, "none")


def run_delayed_schema(cluster: Cluster, description_bytes: int) -> Verdict:
    def build_command(ttl_s: int) -> dict[str, Any]:
        validator = {"$jsonSchema": {"description": "x" * description_bytes}}
        indexes = [{"key": {"time": 1}, "name": "ttl", "expireAfterSeconds": ttl_s}]
        return {"applySchema": "journal", "collections": {"entries": {"validator": validator, "indexes": indexes}}}

    delay, admin = RequestDelay(), cluster.client.admin
    admin.command(build_command(86_400))
    entries = cluster.create_database(schema="journal").entries
    client = connect_other_driver(cluster, start_proxy(cluster, delay.delay_request), socketTimeoutMS=5000)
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
    return (document_count, ttl_s) == (1, 86_400), f"expireAfterSeconds={ttl_s}; {document_count} of 1 documents"


@define_case()
def check_delayed_schema_in_two_segments(cluster: Cluster) -> Verdict:
    """An applySchema that is delayed for 5 s, and arrives in two parts, does not take effect after a later one."""
    return run_delayed_schema(cluster, description_bytes=70_000)


@pytest.mark.slow
@define_case()
def check_delayed_schema_in_two_segments_control(cluster: Cluster) -> Verdict:
    """The same for a request that arrives in one part."""
    return run_delayed_schema(cluster, description_bytes=100)


def create_users(client: MongoClient, prefix: str, user_count: int) -> Counter[int]:
    """Return the number of failed items for each error code."""
    users = [{"user": f"{prefix}_{index}", "pwd": PASSWORD, "roles": ROLES} for index in range(user_count)]
    return Counter(error["code"] for error in client.admin.command("createUsers", users)["errors"])


def run_bulk_user_creation(cluster: Cluster, restarts_catalog: bool) -> Verdict:
    clients = [cluster.create_client() for _ in range(8)]
    for client in clients:
        client.admin.command("listMoves")
    if restarts_catalog:
        restart_catalog_nodes(cluster)
    start_time = time.monotonic()
    create_users(cluster.client, "calibration", 1000)
    users_per_second = 1000 / (time.monotonic() - start_time)
    # The commands take 1.1 to 2.2 s, which includes the 1.5 s for which a reserved position is kept.
    user_counts = [int(users_per_second * (1.1 + 0.15 * index)) for index in range(len(clients))]
    errors = {
        user_count: dict(create_users(client, f"app_{user_count}", user_count))
        for client, user_count in zip(clients, user_counts, strict=True)
    }
    return not any(errors.values()), f"errors by the number of users: {errors}"


@define_case(region_count=3)
def check_bulk_users_after_election(cluster: Cluster) -> Verdict:
    """PyMongo's createUsers creates all new users after a rolling restart of the catalog has ended."""
    return run_bulk_user_creation(cluster, restarts_catalog=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_bulk_users_after_election_control(cluster: Cluster) -> Verdict:
    """The same without the restart."""
    return run_bulk_user_creation(cluster, restarts_catalog=False)


def run_drop_beside_resent_creation(cluster: Cluster, retry_delay_s: float) -> Verdict:
    delay, creator = RequestDelay(), connect_other_driver(cluster, cluster.get_uri())
    uri = start_proxy(cluster, delay.delay_request)
    delayed_client: MongoClient = cluster.cleanup.enter_context(MongoClient(uri, socketTimeoutMS=500))
    entries, command = cluster.create_database().entries, {"createDatabase": "user_a", "region": "us-east"}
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
    return document_count == 1, f"first createDatabase: {first_status}; final count: {document_count}"


@define_case()
def check_delayed_drop_after_resent_creation(cluster: Cluster) -> Verdict:
    """A drop that has timed out does not take effect after a later createDatabase that follows error 133."""
    return run_drop_beside_resent_creation(cluster, retry_delay_s=0)


@pytest.mark.slow
@define_case()
def check_delayed_drop_after_resent_creation_control(cluster: Cluster) -> Verdict:
    """The same if the createDatabase is sent 2 s later."""
    return run_drop_beside_resent_creation(cluster, retry_delay_s=2)


def run_revocation_retries(cluster: Cluster, connection_count: int) -> Verdict:
    clients = [connect_other_driver(cluster, cluster.get_uri()) for _ in range(connection_count)]
    cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=ROLES)
    time.sleep(2)
    for attempt_index in range(20):
        status = capture_status(clients[attempt_index % connection_count].admin.command, "dropUser", "app")
        if status == "ok":
            break
        time.sleep(1)
        for client in clients:
            client.admin.command("ping")
    return status == "ok" and attempt_index <= 1, f"attempt {attempt_index + 1} of dropUser: {status}"


@define_case()
def check_retries_on_alternating_connections(cluster: Cluster) -> Verdict:
    """A refused dropUser that is sent again once a second, on two connections in turn, succeeds at its first retry."""
    return run_revocation_retries(cluster, connection_count=2)


@pytest.mark.slow
@define_case()
def check_retries_on_alternating_connections_control(cluster: Cluster) -> Verdict:
    """The same on one connection."""
    return run_revocation_retries(cluster, connection_count=1)


def run_drops_on_slow_link(cluster: Cluster, round_trip_s: float) -> Verdict:
    uri = start_proxy(cluster, lambda _: time.sleep(round_trip_s))
    slow_client: MongoClient = cluster.cleanup.enter_context(MongoClient(uri, maxAdaptiveRetries=0))
    slow_client.admin.command("ping")
    counts: Counter[str] = Counter()
    for index in range(6):
        cluster.create_database(f"user_{index}")
        counts[str(capture_status(slow_client.drop_database, f"user_{index}"))] += 1
    return set(counts) == {"ok"}, str(dict(counts))


@pytest.mark.slow
@define_case()
def check_uncontended_drop_on_slow_link(cluster: Cluster) -> Verdict:
    """PyMongo without overload retries, at a round trip of 510 ms, drops databases that another client has created."""
    return run_drops_on_slow_link(cluster, round_trip_s=0.51)


@pytest.mark.slow
@define_case()
def check_uncontended_drop_on_slow_link_control(cluster: Cluster) -> Verdict:
    """The same with a round trip of 100 ms."""
    return run_drops_on_slow_link(cluster, round_trip_s=0.1)


def run_creation_after_election(cluster: Cluster, restarts_catalog: bool) -> Verdict:
    client = connect_other_driver(cluster, cluster.get_uri())
    client.admin.command("createDatabase", "user_a", region="us-east")
    if restarts_catalog:
        restart_catalog_nodes(cluster)
    time.sleep(2)
    reply = client.admin.command("createDatabases", ["user_b", "user_c"], region="us-east")
    return reply["n"] == 2, f"n={reply['n']}; error codes: {[error['code'] for error in reply['errors']]}"


@pytest.mark.known_issue("Another driver's control command is refused once after a catalog election")
@define_case()
def check_new_names_after_election(cluster: Cluster) -> Verdict:
    """Another driver creates new databases on a connection that was idle during a rolling restart of the catalog."""
    return run_creation_after_election(cluster, restarts_catalog=True)


@pytest.mark.slow
@define_case()
def check_new_names_after_election_control(cluster: Cluster) -> Verdict:
    """The same without the restart."""
    return run_creation_after_election(cluster, restarts_catalog=False)


def run_delayed_switch(cluster: Cluster, is_delivered: bool) -> Verdict:
    delay, entries = RequestDelay(), cluster.create_database().entries
    uri = start_proxy(cluster, delay.delay_request)
    client: MongoClient = cluster.cleanup.enter_context(MongoClient(uri, socketTimeoutMS=3000))
    staged_name = client.admin.command("stageDatabase", "user_a", replace=True)["stagedName"]
    delay.marker = b"commitStagedDatabase"
    status = capture_status(client.admin.command, "commitStagedDatabase", staged_name)
    require_condition("timed out" in str(status), f"the delayed switch times out, but status={status}")
    cluster.create_database()
    entries.insert_one({})
    if is_delivered:
        delay.release_event.set()
    time.sleep(2)
    document_count = entries.count_documents({})
    return document_count == 1, f"{document_count} of 1 documents"


@define_case()
def check_delayed_switch(cluster: Cluster) -> Verdict:
    """PyMongo's commitStagedDatabase that is delayed for 3 s does not take effect after a later createDatabase."""
    return run_delayed_switch(cluster, is_delivered=True)


@pytest.mark.slow
@define_case()
def check_delayed_switch_control(cluster: Cluster) -> Verdict:
    """The same if the request is lost."""
    return run_delayed_switch(cluster, is_delivered=False)


def run_front_start_without_catalog(cluster: Cluster, changes_catalog_address: bool) -> Verdict:
    cluster.kill_nodes()
    with start_deployment(cluster.options.binary, cluster.options.base_port + 200) as deployment:
        front_name, old_names = "us-east-front-0", deployment.list_nodes("store")
        deployment.start_nodes([deployment.define_joining_store("us-east", f"new-{index}") for index in range(3)])
        require_condition(wait_until(lambda: len(deployment.get_store_states()) == 6, 20), "the new stores join")
        for name in old_names:
            deployment.run_cli("decommission-store", name, "--region", "us-east")
        is_replaced = wait_until(lambda: list(deployment.get_store_states().values()).count("decommissioned") == 3, 90)
        require_condition(is_replaced, "the founding stores are decommissioned")
        deployment.stop_nodes([*old_names, *deployment.list_nodes("catalog"), front_name])
        if changes_catalog_address:
            deployment.ports["catalog-2"] += 40
            deployment.write_configuration()
        deployment.start_node(front_name)
        return deployment.wait_until_ready(front_name, 15), f"/ready: {deployment.get_readiness(front_name)}"


@define_case()
def check_saved_stores_after_configuration_change(cluster: Cluster) -> Verdict:
    """A front starts from its saved stores while the catalog is down, although a catalog node's address has changed."""
    return run_front_start_without_catalog(cluster, changes_catalog_address=True)


@pytest.mark.slow
@define_case()
def check_saved_stores_after_configuration_change_control(cluster: Cluster) -> Verdict:
    """The same with an unchanged configuration."""
    return run_front_start_without_catalog(cluster, changes_catalog_address=False)


def run_creation_beside_full_region(cluster: Cluster, min_free_disk_bytes: int) -> Verdict:
    cluster.kill_nodes()
    with start_deployment(cluster.options.binary, cluster.options.base_port + 200, region_count=2) as deployment:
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
        return status == write_status == "ok", f"createDatabase: {status}; insert into user_a: {write_status}"


@pytest.mark.slow
@define_case()
def check_creation_beside_full_region(cluster: Cluster) -> Verdict:
    """The second of two regions creates a database while the first one's stores are below min_free_disk_bytes."""
    return run_creation_beside_full_region(cluster, min_free_disk_bytes=1 << 50)


@pytest.mark.slow
@define_case()
def check_creation_beside_full_region_control(cluster: Cluster) -> Verdict:
    """The same with enough free space."""
    return run_creation_beside_full_region(cluster, min_free_disk_bytes=256 << 20)
