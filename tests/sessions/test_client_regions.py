"""Runs the concurrent first statements of stock drivers through a load balancer that mixes two regions."""

import asyncio

import pymongo
import pytest

from harness import Cluster, Document, assert_promise
from scenarios.driver_programs import build_uri, run_node_script, start_proxy

REGIONS = ("us-east", "eu-west")
NAMES = ["user_a", "user_b"]

pytestmark = pytest.mark.cluster_settings(region_count=3)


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
    """Node.js marks each statement as the first until it has a reply, and PyMongo only one."""
    for name, region in zip(NAMES, REGIONS, strict=True):
        small_cluster.create_named_database(name, region)
    ports = [pymongo.uri_parser.parse_uri(small_cluster.get_uri(region))["nodelist"][0][1] for region in REGIONS]
    uri = build_uri(small_cluster, [start_proxy(small_cluster, ports)]) + "&serverMonitoringMode=poll"
    if driver == "node":
        results = run_node_script("two_regions.js", uri)
    else:
        results = [asyncio.run(send_first_statements(uri, names)) for names in [NAMES, NAMES[::-1]] * 3]
    assert_promise(not any(results), f"both regions have acknowledged a first statement: {results=}")
