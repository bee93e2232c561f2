"""A declared collection keeps its collation, and so does an index until a declaration names another."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from control import expect_error
from dumps import restore_dump, write_dump
from harness import Cluster, Database, generate_name, run_cluster
from scenarios.schema_versions import HOUR_S, apply_indexes, build_entry, build_ttl_index

TTL_INDEX = build_ttl_index(HOUR_S) | {"partialFilterExpression": {"state": "draft"}}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def create_collated_database(cluster: Cluster, schema: str) -> Database:
    cluster.connect_client().admin.command("applySchema", schema, collections={})
    database = cluster.create_database(schema=schema)
    database.create_collection("entries", collation={"locale": "en", "strength": 2})
    apply_indexes(database.client, schema, TTL_INDEX)
    assert "collation" in database.entries.index_information()["retention"]
    return database


def list_unexpired_states(database: Database) -> list[str]:
    database.entries.delete_many({})
    database.entries.insert_many({"state": state, **build_entry(2 * HOUR_S)} for state in ("draft", "Draft"))
    return [entry["state"] for entry in database.entries.find()]


def test_drop_keeps_the_collation_of_a_declared_collection(cluster: Cluster) -> None:
    database = create_collated_database(cluster, generate_name("schema"))
    options = database.entries.options()
    database.entries.drop()
    assert (database.entries.options(), list_unexpired_states(database)) == (options, [])
    with expect_error(48):
        database.command("create", "entries", collation={"locale": "de"})


def test_version_removes_a_collation_only_by_naming_the_simple_one(cluster: Cluster) -> None:
    schema = generate_name("schema")
    apply_indexes(cluster.connect_client(), schema, TTL_INDEX | {"collation": {"locale": "en", "strength": 2}})
    database = cluster.create_database(schema=schema)
    with expect_error(72, "simple"):
        apply_indexes(database.client, schema, TTL_INDEX)
    assert list_unexpired_states(database) == []
    apply_indexes(database.client, schema, TTL_INDEX | {"collation": {"locale": "simple"}})
    assert list_unexpired_states(database) == ["Draft"]


def test_new_database_gets_the_collation_of_a_dump(cluster: Cluster, tmp_path: Path) -> None:
    schema = generate_name("schema")
    source, target = create_collated_database(cluster, schema), cluster.create_database(schema=schema)
    path = write_dump(cluster.get_uri(), tmp_path, source.name)
    assert restore_dump(cluster.get_uri(), path, target.name, "--drop").returncode == 0
    assert target.entries.index_information() == source.entries.index_information()
