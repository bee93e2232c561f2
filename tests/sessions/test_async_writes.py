# mypy: disable-error-code="call-overload"
"""Checks writes of asynchronous PyMongo in new sessions and on stale routes, and late or repeated commands."""

import asyncio
import itertools
import shutil
import signal
import threading
import time
from typing import Any

import pytest
from pymongo import AsyncMongoClient
from pymongo.errors import NotPrimaryError

from faults.disk_faults import ManagedNode, wait_until_ready
from faults.fronts import Proxy, build_uri, connect_to_port, find_leader, list_front_ports, signal_nodes
from harness import Cluster, Document, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.equal_writes import assert_counts, send_equal_writes

DATABASE_COUNT = 10
SESSION_COUNT = 10
REQUEST_DELAY_S = 12


async def run_busy_client(cluster: Cluster, has_earlier_read: bool) -> None:
    """Other tasks occupy the client's connections, so that both writes wait for one."""
    cluster.create_named_database()
    async with AsyncMongoClient[Document](cluster.get_uri(), maxPoolSize=4) as client:
        entries, counts = client.user_a.entries, []
        for entry_id in range(SESSION_COUNT):
            async with client.start_session() as session:
                await entries.find_one(session=session if has_earlier_read else None)
                reads = asyncio.gather(*(entries.find_one() for _ in range(8)))
                counts.append(await send_equal_writes(entries, session, entry_id))
                await reads
    assert_counts(counts)


@pytest.mark.slow
@pytest.mark.parametrize("has_earlier_read", [False, True], ids=["trigger", "control"])
def test_equal_writes_in_new_session(small_cluster: Cluster, has_earlier_read: bool) -> None:
    """Two equal, concurrent writes that begin a session are both acknowledged only if both are stored.

    Control: the same if a read has begun the session.
    """
    asyncio.run(run_busy_client(small_cluster, has_earlier_read))


async def run_equal_writes(cluster: Cluster, has_stale_route: bool) -> None:
    """Each database has moved from us-east to eu-west. The client alternates between the fronts of both."""
    names, ports = [f"user_{index}" for index in range(DATABASE_COUNT)], list_front_ports(cluster)[:2]
    admin_client, next_ports = cluster.connect_client("ap-south"), itertools.cycle(ports)
    for name in names:
        cluster.create_named_database(name).entries.insert_one({"_id": 0, "count": 0})
        admin_client.admin.command("moveDatabase", name, toRegion="eu-west")
        if not has_stale_route:
            cluster.client[name].entries.find_one()
    time.sleep(12)

    def select_front(servers: list[Any]) -> list[Any]:
        port = next(next_ports)
        return [server for server in servers if server.address[1] == port] or servers

    counts = []
    for name in names:
        async with (
            AsyncMongoClient[Document](build_uri(cluster, *ports), server_selector=select_front) as client,
            client.start_session() as session,
        ):
            while len(client.nodes) < len(ports):
                await client.admin.command("ping", session=session)
            # Reading session_id allocates the server session, so that each write increments its txnNumber.
            require_condition(session.session_id, "the session has an id")
            counts.append(await send_equal_writes(client[name].entries, session, 0))
    assert_counts(counts)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_stale_route", [True, False], ids=["trigger", "control"])
def test_equal_writes_with_stale_route(small_cluster: Cluster, has_stale_route: bool) -> None:
    """Two equal, concurrent writes of a session are both acknowledged only if both are stored, also after a move.

    Control: the same after a read has refreshed the route.
    """
    asyncio.run(run_equal_writes(small_cluster, has_stale_route))


async def run_write_after_move(cluster: Cluster, has_stale_route: bool) -> None:
    """The database moves from eu-west to the client's region. Then the followers of its former shard are killed."""
    cluster.create_named_database(region="eu-west")
    leader = find_leader(cluster, "user_a")
    async with AsyncMongoClient[Document](cluster.get_uri("us-east")) as client:
        await client.user_a.entries.insert_one({})
        cluster.connect_client("ap-south").admin.command("moveDatabase", "user_a", toRegion="us-east")
        if not has_stale_route:
            await client.user_a.entries.find_one()
        cluster.kill_running_nodes(*({f"eu-west-store-{index}" for index in range(3)} - {leader}))
        start_time = time.monotonic()
        await client.user_a.entries.insert_one({})
        duration_s = time.monotonic() - start_time
    assert duration_s < 3, f"the insert returns after {duration_s=:.1f}"


@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize(
    "has_stale_route", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_write_during_outage_of_former_home(small_cluster: Cluster, has_stale_route: bool) -> None:
    """A write to a database in the front's own region does not wait for the stores of its former home.

    Control: the same after a read has refreshed the route.
    """
    asyncio.run(run_write_after_move(small_cluster, has_stale_route))


@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize(
    "has_old_disks", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_delayed_drop_after_catalog_loss(small_cluster: Cluster, has_old_disks: bool) -> None:
    """A delayed drop does not follow a later createDatabase, also if the catalog nodes restart on older disks.

    The network delays a drop. Its client gives up and confirms the database, and then the catalog nodes restart.

    Control: the same if they restart on their current disks.
    """
    small_cluster.create_named_database()
    catalog_nodes = [
        ManagedNode(small_cluster, node.name) for node in small_cluster.list_nodes() if node.role == "catalog"
    ]
    names, proxy = [node.name for node in catalog_nodes], Proxy(small_cluster, list_front_ports(small_cluster)[:1])
    delayed_client = connect_to_port(small_cluster, proxy.port, socketTimeoutMS=1000)
    delayed_client.user_a.entries.insert_one({"_id": "old"})
    time.sleep(1)
    signal_nodes(small_cluster, names, signal.SIGSTOP)
    for node in catalog_nodes:
        shutil.copytree(node.data_directory, small_cluster.temporary_directory / node.name)
    signal_nodes(small_cluster, names, signal.SIGCONT)
    delayed_client.user_a.entries.find_one()
    proxy.request_delay_s, delivery_time = REQUEST_DELAY_S, time.monotonic() + REQUEST_DELAY_S
    require_condition(capture_status(delayed_client.drop_database, "user_a") != "ok", "the drop times out")
    time.sleep(0.1)
    proxy.request_delay_s = 0
    small_cluster.create_named_database().entries.insert_one({"_id": "new"})
    for node in catalog_nodes:
        node.kill()
    for node in catalog_nodes:
        if has_old_disks:
            shutil.rmtree(node.data_directory)
            shutil.move(small_cluster.temporary_directory / node.name, node.data_directory)
        node.start()
    require_condition(
        wait_until_ready(catalog_nodes) and time.monotonic() < delivery_time, "the catalog serves in time"
    )
    time.sleep(delivery_time + 4 - time.monotonic())
    stored_ids = capture_outcome(small_cluster.client.user_a.entries.distinct, "_id")
    assert stored_ids == ["new", "old"], f"{stored_ids=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_conflict", [True, False], ids=["trigger", "control"])
def test_bulk_creation_at_stopping_front(small_cluster: Cluster, has_conflict: bool) -> None:
    """A bulk command that fails with error 91 has created nothing.

    The front gets SIGTERM during createDatabases. With `has_conflict`, another client has just dropped one name.

    Control: the same if the client has had a reply since the drop.
    """
    small_cluster.create_named_database("user_0")
    small_cluster.create_named_database("other")
    client, names = small_cluster.connect_client(serverSelectionTimeoutMS=3000), [f"user_{index}" for index in range(3)]
    client.admin.command("ping")
    small_cluster.client.drop_database("user_0")
    if not has_conflict:
        client.admin.command("ping")
    with small_cluster.client.start_session() as session:
        # The open transaction keeps the front running for 2 s.
        session.start_transaction()
        small_cluster.client.other.entries.find_one(session=session)
        threading.Timer(0.05, signal_nodes, [small_cluster, ["us-east-front-0"], signal.SIGTERM]).start()
        try:
            code = client.admin.command("createDatabases", names, region="ap-south").get("code")
        except NotPrimaryError as error:
            code = error.details["code"]
    created_names = sorted(set(names) & set(small_cluster.connect_client("eu-west").list_database_names()))
    assert code is None or not created_names, f"{code=}, {created_names=}"
