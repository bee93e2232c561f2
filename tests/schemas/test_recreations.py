# mypy: disable-error-code="call-overload"
"""Checks collections and databases that are dropped and created again. Needs `mongodump` and `mongorestore` on PATH."""

import os
import signal
import statistics
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from pymongo.collection import Collection

from documents import get_time
from dumps import restore_dump, write_dump
from harness import Cluster, Document, assert_promise, require_condition
from outcomes import capture_status
from scenarios.dumped_collations import CASE_INSENSITIVE

HOUR_S = 3600


def create_entries(cluster: Cluster, collation: dict[str, Any] | None, /, **index_options: Any) -> Collection[Document]:
    """Create a collection with `collation`, then declare a TTL of an hour for its documents with state="draft"."""
    cluster.client.admin.command("applySchema", "app", collections={})
    database = cluster.create_named_database(schema="app")
    database.command("create", "entries", **({"collation": collation} if collation else {}))
    index = {"key": {"at": 1}, "name": "drafts", "expireAfterSeconds": HOUR_S, **index_options}
    index["partialFilterExpression"] = {"state": "draft"}
    cluster.client.admin.command("applySchema", "app", collections={"entries": {"indexes": [index]}})
    require_condition("drafts" in database.entries.index_information(), "the database adopts the index")
    return database.entries


@pytest.mark.slow
@pytest.mark.parametrize("collation", [CASE_INSENSITIVE, None], ids=["trigger", "control"])
def test_ttl_after_drop_of_collated_collection(small_cluster: Cluster, collation: dict[str, Any] | None) -> None:
    """After a drop, a declared TTL matches documents by the collation that its collection has.

    Control: the same if the dropped collection had no collation.
    """
    entries = create_entries(small_cluster, collation)
    entries.drop()
    entries.insert_one({"state": "Draft", "at": get_time(-2 * HOUR_S)})
    options, document_count = entries.options(), entries.count_documents({})
    # A collection that kept its collation would rightly expire the document.
    assert document_count == ("collation" not in options), f"{options=}, {document_count=}"


def run_dump_and_restore(cluster: Cluster, restores_in_place: bool, **index_options: Any) -> None:
    entries = create_entries(cluster, CASE_INSENSITIVE, **index_options)
    entries.insert_many({"state": "published", "at": get_time()} for _ in range(100))
    path = write_dump(cluster.get_uri(), cluster.temporary_directory)
    if not restores_in_place:
        cluster.client.drop_database("user_a")
        cluster.create_named_database(schema="app")
    result = restore_dump(cluster.get_uri(), path, "user_a", "--drop")
    document_count = entries.count_documents({})
    assert (result.returncode, document_count) == (0, 100), f"{result.returncode=}, {document_count=}, {result.stderr=}"


@pytest.mark.slow
def test_mongorestore_with_simple_ttl_collation(small_cluster: Cluster) -> None:
    """mongorestore --drop restores the 100 documents of a collated collection whose TTL has the simple collation."""
    run_dump_and_restore(small_cluster, restores_in_place=True, collation={"locale": "simple"})


@pytest.mark.slow
def test_mongorestore_of_collated_collection_into_new_database(small_cluster: Cluster) -> None:
    """The same into a new database of the unchanged schema, if the index inherits the collation."""
    run_dump_and_restore(small_cluster, restores_in_place=False)


@pytest.mark.slow
def test_mongorestore_with_simple_ttl_collation_control(small_cluster: Cluster) -> None:
    """The same into the dumped database, if the index inherits the collation."""
    run_dump_and_restore(small_cluster, restores_in_place=True)


@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize(
    "has_stale_route",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue(
                "A write through a route from before a recreation has an unknown outcome if the former leader is silent"
            ),
        ),
        pytest.param(False, id="control", marks=pytest.mark.slow),
    ],
)
def test_insert_with_stale_route_at_paused_store(small_cluster: Cluster, has_stale_route: bool) -> None:
    """A store's pause fails no insert into a database that was dropped and created again before the insert began.

    Control: the same if the front has read the new database before the pause.
    """
    names, remote_client = [f"user_{index}" for index in range(24)], small_cluster.connect_client("eu-west")
    for name in names:
        small_cluster.create_named_database(name)
        remote_client[name].entries.insert_one({})
    for name in names:
        small_cluster.client.drop_database(name)
        small_cluster.create_named_database(name)
        if not has_stale_route:
            remote_client[name].entries.find_one()
    shards = small_cluster.client.admin.command("describeRegion", "us-east")["shards"]
    leader_name = statistics.mode(shard["leader"] for shard in shards)
    os.kill(small_cluster.get_node(leader_name).pid, signal.SIGSTOP)
    with ThreadPoolExecutor(len(names)) as executor:
        statuses = list(executor.map(lambda name: capture_status(remote_client[name].entries.insert_one, {}), names))
    failures = [status for status in statuses if status != "ok"]
    assert_promise(not failures, f"{len(failures)} of {len(names)} inserts fail: {failures[:1]}")
