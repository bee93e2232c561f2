"""A schema's TTL index deletes only what the schema's current version expires."""

import time
from collections.abc import Iterator

import pytest
from pymongo import WriteConcern

from control import expect_error
from harness import Cluster, generate_name, run_cluster, wait_until
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, get_adopted_version


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def test_idle_databases_follow_the_current_ttl(cluster: Cluster) -> None:
    client, databases = cluster.connect_client(), []
    changes = [[build_ttl_index(YEAR_S)], [], [build_ttl_index(HOUR_S), {"key": {"day": 1}}]]
    for indexes in changes:
        schema = generate_name("schema")
        apply_indexes(client, schema, build_ttl_index(HOUR_S))
        databases.append(cluster.create_database(schema=schema))
        databases[-1].entries.insert_one(build_entry(HOUR_S - 6))
        apply_indexes(client, schema, *indexes)
    time.sleep(6)
    wait_until(lambda: all(get_adopted_version(database) == 2 for database in databases), "expiry has adopted", 30)
    assert [database.entries.count_documents({}) for database in databases] == [1, 1, 0]


def test_shorter_ttl_reaches_a_database_that_skips_versions(cluster: Cluster) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema, build_ttl_index(YEAR_S))
    database = cluster.create_database(schema=schema)
    database.entries.insert_one(build_entry(2 * HOUR_S))
    apply_indexes(client, schema, build_ttl_index(HOUR_S))
    indexes = [{"key": {"day": 1}}, build_ttl_index(HOUR_S)]
    for _repetition in range(2):
        apply_indexes(client, schema, *indexes)
    assert (database.entries.count_documents({}), get_adopted_version(database)) == (0, 3)
    [listed] = client.admin.command("listSchemas", prefix=schema)["schemas"]
    assert listed["collections"] == {"entries": {"indexes": indexes}}


def test_version_that_cannot_be_adopted_lengthens_the_ttl(cluster: Cluster) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema, build_ttl_index(HOUR_S))
    database = cluster.create_database(schema=schema)
    database.entries.insert_many([{"day": 1}, {"day": 1}])
    apply_indexes(client, schema, build_ttl_index(3 * HOUR_S), {"key": {"day": 1}, "unique": True})
    database.entries.insert_many([build_entry(2 * HOUR_S), build_entry(4 * HOUR_S)])
    assert (database.entries.count_documents({}), get_adopted_version(database)) == (3, 1)


def test_coll_mod_cannot_change_an_index_of_the_schema(cluster: Cluster) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_indexes(client, schema, build_ttl_index(HOUR_S), {"key": {"day": 1}})
    database = cluster.create_database(schema=schema)
    for name, seconds in [("retention", YEAR_S), ("retention", 1), ("day_1", 1)]:
        with expect_error(20, "applySchema"):
            database.command("collMod", "entries", index={"name": name, "expireAfterSeconds": seconds})
    database.command("collMod", "entries", index={"name": "retention", "expireAfterSeconds": HOUR_S})
    with expect_error(13, "staged"):
        database.command("restoreCollection", "entries", options={}, indexes=[])


def test_request_with_an_outdated_version_deletes_nothing() -> None:
    with run_cluster(["us-east"]) as cluster:
        client, schema = cluster.connect_client(front_index=0), generate_name("schema")
        apply_indexes(client, schema, build_ttl_index(HOUR_S))
        client.admin.command("createDatabase", "user_1", region="us-east", schema=schema)
        entries = cluster.connect_client(front_index=1).user_1.entries
        entries.insert_one(build_entry(HOUR_S - 5))
        front = cluster.list_nodes("front")[1].name
        cluster.pause_node(front)
        entries.with_options(write_concern=WriteConcern(w=0)).insert_one({})
        apply_indexes(client, schema, build_ttl_index(YEAR_S))
        time.sleep(5)
        cluster.resume_node(front)
        assert entries.count_documents({"created_at": {"$exists": True}}) == 1


def test_documents_expire_without_a_proof_of_the_directory() -> None:
    with run_cluster(["us-east", "eu-west"]) as cluster:
        client, schema = cluster.connect_client("eu-west"), generate_name("schema")
        apply_indexes(client, schema, build_ttl_index(HOUR_S))
        client.admin.command("createDatabase", "user_1", region="eu-west", schema=schema)
        client.user_1.entries.insert_many([build_entry(HOUR_S - 3), build_entry(0)])
        # A proof needs the first region. The front serves for 8 s without a new one.
        names = [node.name for node in cluster.list_nodes("store") if node.name.startswith("us-east")]
        for name in names:
            cluster.pause_node(name)
        try:
            time.sleep(3)
            assert client.user_1.entries.count_documents({}) == 1
        finally:
            for name in names:
                cluster.resume_node(name)


def test_coll_mod_rejects_a_ttl_of_nan(cluster: Cluster) -> None:
    database = cluster.create_database()
    database.command("createIndexes", "entries", indexes=[build_ttl_index(YEAR_S)])
    database.entries.insert_one(build_entry(HOUR_S))
    with expect_error(72, "NaN"):
        database.command("collMod", "entries", index={"name": "retention", "expireAfterSeconds": float("nan")})
    assert database.entries.count_documents({}) == 1
