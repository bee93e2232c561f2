"""Indexes and locations that worked under release 0.4.0, whose binary HEARTHDB_0_4_0 names, after an upgrade."""

import os

import pytest
from pymongo.errors import OperationFailure

from faults.deployment import Deployment
from harness import BINARY_PATH, REGIONS, Client, assert_promise, require_condition
from markers import with_trigger
from scenarios.schema_versions import HOUR_S, apply_indexes, build_entry
from scenarios.separate_nodes import bootstrap_deployment, define_deployment

pytestmark = pytest.mark.slow


def upgrade_nodes(deployment: Deployment) -> Client:
    deployment.stop_nodes()
    deployment.binary = str(BINARY_PATH)
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the upgraded deployment is healthy")
    return deployment.create_client()


def count_after_expiry(client: Client) -> int:
    client.user.entries.insert_one(build_entry(2 * HOUR_S))
    client.user.command("compact", "entries")
    return client.user.entries.count_documents({})


def build_ring(west: float, width: float) -> list[list[float]]:
    east = west + width
    return [[west, west], [east, west], [east, east], [west, east], [west, west]]


@with_trigger
def test_own_ttl_survives_the_upgrade(is_triggered: bool) -> None:
    """The schema declares a plain index on the key of the database's own TTL index, or in the control on another."""
    with define_deployment(binary=os.environ["HEARTHDB_0_4_0"]) as deployment:
        bootstrap_deployment(deployment)
        client = deployment.create_client()
        apply_indexes(client, "journal")
        client.admin.command("createDatabase", "user", region=REGIONS[0], schema="journal")
        client.user.entries.create_index("created_at", expireAfterSeconds=HOUR_S)
        apply_indexes(client, "journal", {"key": {"created_at" if is_triggered else "day": 1}, "name": "by_time"})
        require_condition(count_after_expiry(client) == 0, "the own TTL deletes under 0.4.0")

        client = upgrade_nodes(deployment)

        names = list(client.user.entries.index_information())
        assert_promise(count_after_expiry(client) == 0, f"the own TTL still deletes, but the indexes are {names}")


@with_trigger
def test_stored_polygon_matches_after_the_upgrade(is_triggered: bool) -> None:
    """Release 0.4.0 indexed and matched a polygon with its rings in either order."""
    with define_deployment(binary=os.environ["HEARTHDB_0_4_0"]) as deployment:
        bootstrap_deployment(deployment)
        client = deployment.create_client()
        client.admin.command("createDatabase", "user", region=REGIONS[0])
        shell, hole = build_ring(0, 10), build_ring(4, 2)
        client.user.areas.create_index({"area": "2dsphere"})
        rings = [hole, shell] if is_triggered else [shell, hole]
        client.user.areas.insert_one({"area": {"type": "Polygon", "coordinates": rings}})
        query = {"area": {"$geoIntersects": {"$geometry": {"type": "Point", "coordinates": [1, 1]}}}}
        require_condition(client.user.areas.count_documents(query) == 1, "the polygon matches under 0.4.0")

        client = upgrade_nodes(deployment)

        match_count = client.user.areas.count_documents(query)
        assert_promise(match_count == 1, f"the stored polygon still matches, but match_count={match_count}")


def test_unchanged_definition_with_equivalent_indexes_is_accepted() -> None:
    indexes = [{"key": {"created_at": 1}, "name": name} for name in ("by_time", "by_date")]
    with define_deployment(binary=os.environ["HEARTHDB_0_4_0"]) as deployment:
        bootstrap_deployment(deployment)
        apply_indexes(deployment.create_client(), "journal", *indexes)

        client = upgrade_nodes(deployment)

        apply_indexes(client, "journal", *indexes)
        for schema in ("journal", "missing"):
            with pytest.raises(OperationFailure, match="an equivalent index exists"):
                apply_indexes(client, schema, *reversed(indexes))
