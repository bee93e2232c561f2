"""The first statements of a client that uses fronts of two regions meet in the region of its `$clusterTime`."""

import asyncio
from unittest import mock

import pymongo
import pytest
from bson import Timestamp
from pymongo.driver_info import DriverInfo

from control import send_command
from harness import Cluster, Database, Document, assert_promise, require_condition
from outcomes import capture_status
from scenarios.driver_programs import build_uri, run_node_script, start_proxy
from scenarios.session_commands import FIRST, build_insert, commit_transaction, generate_transaction_fields

REGIONS = ("us-east", "eu-west")
NAMES = ["user_a", "user_b"]

pytestmark = pytest.mark.cluster_settings(region_count=3)


def connect_local_databases(cluster: Cluster) -> list[Database]:
    """Returns `user_a` and `user_b`, each through a front of its own region, as an asynchronous driver."""
    databases = []
    for name, region in zip(NAMES, REGIONS, strict=True):
        cluster.create_named_database(name, region)
        databases.append(cluster.connect_client(region, driver=DriverInfo("async"))[name])
        databases[-1].entries.find_one()
    return databases


def read_cluster_time(database: Database) -> Document:
    cluster_time: Document = database.command("ping")["$clusterTime"]
    return cluster_time


@pytest.mark.parametrize("is_isolated", [False, True], ids=["connected", "isolated"])
def test_first_statements_with_one_cluster_time(small_cluster: Cluster, is_isolated: bool) -> None:
    """Each client stands for one connection of a driver. The session is new."""
    databases, fields = connect_local_databases(small_cluster), generate_transaction_fields()
    cluster_time = read_cluster_time(databases[0])
    if is_isolated:
        small_cluster.isolate_target(REGIONS[1])
    statuses = []
    for database in databases:
        with mock.patch.object(database.client._topology, "max_cluster_time", return_value=cluster_time):
            statuses.append(capture_status(send_command, database, build_insert(1) | fields | FIRST))
    require_condition(statuses[0] == "ok", f"the first insert succeeds, but {statuses=}")
    assert_promise(statuses[1] != "ok", "both regions have acknowledged a first statement")
    if not is_isolated:
        assert capture_status(commit_transaction, databases[0].client, fields) != "ok"


async def send_first_statements(uri: str, names: list[str]) -> bool:
    """Returns whether both of a new client's concurrent first statements have succeeded."""
    async with pymongo.AsyncMongoClient[Document](uri, maxPoolSize=2) as client, client.start_session() as session:
        await asyncio.gather(client.user_a.entries.find_one(), client.user_b.entries.find_one())
        await session.start_transaction()
        inserts = (client[name].entries.insert_one({}, session=session) for name in names)
        results = await asyncio.gather(*inserts, return_exceptions=True)
    return not any(isinstance(result, Exception) for result in results)


@pytest.mark.parametrize(
    "driver",
    [
        "pymongo",
        pytest.param(
            "node",
            marks=pytest.mark.known_issue(
                "A new session's transaction through fronts of two regions can commit in part", is_deterministic=False
            ),
        ),
    ],
)
def test_one_part_starts_through_a_load_balancer_of_two_regions(small_cluster: Cluster, driver: str) -> None:
    """Node.js keeps a `$clusterTime` for each connection, and PyMongo one for the client."""
    connect_local_databases(small_cluster)
    ports = [pymongo.uri_parser.parse_uri(small_cluster.get_uri(region))["nodelist"][0][1] for region in REGIONS]
    uri = build_uri(small_cluster, [start_proxy(small_cluster, ports)]) + "&serverMonitoringMode=poll"
    if driver == "node":
        results = run_node_script("two_regions.js", uri)
    else:
        results = [asyncio.run(send_first_statements(uri, names)) for names in [NAMES, NAMES[::-1]] * 3]
    assert_promise(not any(results), f"both regions have acknowledged a first statement: {results=}")


def test_transaction_commits_after_the_loss_of_the_clients_former_region(small_cluster: Cluster) -> None:
    local, remote = connect_local_databases(small_cluster)
    cluster_time = read_cluster_time(remote)
    cluster_time["clusterTime"] = Timestamp(cluster_time["clusterTime"].time + 2, 0)
    small_cluster.isolate_target(REGIONS[1])
    with local.client.start_session() as session:
        session.advance_cluster_time(cluster_time)
        session.with_transaction(lambda session: local.entries.insert_one({}, session=session))
    assert local.entries.count_documents({}) == 1
