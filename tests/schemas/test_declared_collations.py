"""A schema's index that declares no collation follows that of its collection."""

from collections.abc import Iterator

import pytest

from harness import Cluster, Database, generate_name, run_cluster
from schemas.test_schema_ttl import HOUR_S, apply_indexes, build_entry, build_ttl_index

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


def test_drop_removes_the_inherited_collation_of_a_ttl_index(cluster: Cluster) -> None:
    entries = create_collated_database(cluster, generate_name("schema")).entries
    entries.drop()
    entries.insert_many({"state": state, **build_entry(2 * HOUR_S)} for state in ("draft", "Draft"))
    assert (entries.options(), [entry["state"] for entry in entries.find()]) == ({}, ["Draft"])


def test_ttl_index_of_a_new_database_inherits_the_collation_of_a_dump(cluster: Cluster) -> None:
    schema = generate_name("schema")
    source = create_collated_database(cluster, schema).entries
    [id_index, dumped_index], target = source.list_indexes(), cluster.create_database(schema=schema)
    target.command("create", "entries", idIndex=id_index, **source.options())
    target.command("createIndexes", "entries", indexes=[dumped_index], ignoreUnknownIndexOptions=True)
    assert target.entries.index_information() == source.index_information()
