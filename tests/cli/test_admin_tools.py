"""Checks restores of collated collections, restores into several regions, and store names in two regions.

Needs `mongodump`, `mongorestore` and `unshare` on PATH.
"""

import shutil
import signal
import time
from typing import Any

import pytest
from pymongo.collection import Collection

from documents import get_time
from dumps import restore_dump, write_dump
from faults.deployment import Deployment
from harness import REGIONS, Cluster, Document, poll_until, require_condition
from outcomes import capture_status, is_rejection
from scenarios.administration import create_databases, insert_document
from scenarios.dumped_collations import CASE_INSENSITIVE
from scenarios.operations import create_deployment, require_success
from scenarios.small_disks import fill_databases, limit_region_bandwidth, move_to_small_disks
from scenarios.two_regions import (
    DRAFT_TTL,
    FIRST_STORE,
    apply_schema,
    count_after_expiry,
    create_two_regions,
    start_second_store,
)

DOCUMENT_COUNT = 100


def create_collated_entries(cluster: Cluster, has_collation: bool) -> Collection[Document]:
    """Return a collection with old documents that the schema's TTL matches only under CASE_INSENSITIVE."""
    apply_schema(cluster, entries=[DRAFT_TTL])
    database = cluster.create_named_database(schema="journal")
    if has_collation:
        status = capture_status(database.command, "create", "entries", collation=CASE_INSENSITIVE)
        require_condition(status == "ok" or is_rejection(status), f"create succeeds or is refused, but status={status}")
    database.entries.insert_many({"state": "Draft", "at": get_time(-7200)} for _ in range(DOCUMENT_COUNT))
    return database.entries


@pytest.mark.slow
@pytest.mark.parametrize("has_collation", [True, False], ids=["trigger", "control"])
def test_restore_with_later_collation(small_cluster: Cluster, has_collation: bool) -> None:
    """A restore keeps the documents of a collection that got its collation after the schema's partial TTL index.

    Control: the same holds without a collation.
    """
    entries, path = create_collated_entries(small_cluster, has_collation), small_cluster.temporary_directory / "backup"
    previous_count = count_after_expiry(entries)
    small_cluster.run_cli("backup", "--all", "--output", path)
    small_cluster.run_cli("restore", "--drop", "--input", path)
    count = count_after_expiry(entries)
    assert count == previous_count, f"{count} of {previous_count} documents remain after exit code 0"


@pytest.mark.slow
@pytest.mark.parametrize("has_collation", [True, False], ids=["trigger", "control"])
def test_unrelated_version_with_later_collation(small_cluster: Cluster, has_collation: bool) -> None:
    """A schema version that only adds another collection deletes no document of a collated collection.

    Control: the same holds without a collation.
    """
    entries = create_collated_entries(small_cluster, has_collation)
    previous_count = count_after_expiry(entries)
    apply_schema(small_cluster, entries=[DRAFT_TTL], tags=[{"key": {"name": 1}}])
    count = count_after_expiry(entries)
    assert count == previous_count, f"{count} of {previous_count} documents remain"


def create_unique_entries(
    cluster: Cluster, collection_options: dict[str, Any], **index_options: Any
) -> Collection[Document]:
    apply_schema(cluster, tags=[])
    database = cluster.create_named_database(schema="journal")
    database.command("create", "entries", **collection_options)
    database.entries.insert_many({"token": f"token-{index}"} for index in range(DOCUMENT_COUNT))
    apply_schema(cluster, tags=[], entries=[{"key": {"token": 1}, "name": "token", "unique": True, **index_options}])
    require_condition(poll_until(lambda: "token" in database.entries.index_information(), 10), "the index exists")
    return database.entries


def assert_dump_restore(
    cluster: Cluster, source: Collection[Document], target: Collection[Document], *options: str
) -> None:
    path = write_dump(cluster.get_uri(), cluster.temporary_directory, source.database.name)
    result = restore_dump(cluster.get_uri(), path, target.database.name, *options)
    count = target.count_documents({})
    assert count == DOCUMENT_COUNT, (
        f"exit {result.returncode} with {count} of {DOCUMENT_COUNT} documents: {result.stderr}"
    )


@pytest.mark.slow
def test_dump_with_simple_unique_index(small_cluster: Cluster) -> None:
    """`mongorestore --drop` refills a collated collection whose schema has a unique index with the simple collation."""
    entries = create_unique_entries(small_cluster, {"collation": CASE_INSENSITIVE}, collation={"locale": "simple"})
    assert_dump_restore(small_cluster, entries, entries, "--drop")


@pytest.mark.slow
def test_dump_with_simple_unique_index_control(small_cluster: Cluster) -> None:
    """The same holds if the index inherits the collation."""
    entries = create_unique_entries(small_cluster, {"collation": CASE_INSENSITIVE})
    assert_dump_restore(small_cluster, entries, entries, "--drop")


@pytest.mark.slow
def test_collated_dump_into_new_database(small_cluster: Cluster) -> None:
    """The dump of a collated collection with a schema's unique index is restored into a new database of that schema."""
    entries = create_unique_entries(small_cluster, {"collation": CASE_INSENSITIVE})
    assert_dump_restore(
        small_cluster, entries, small_cluster.create_named_database("user_b", schema="journal").entries, "--drop"
    )


@pytest.mark.slow
def test_collated_dump_into_new_database_control(small_cluster: Cluster) -> None:
    """The same holds without a collation."""
    entries = create_unique_entries(small_cluster, {})
    assert_dump_restore(
        small_cluster, entries, small_cluster.create_named_database("user_b", schema="journal").entries, "--drop"
    )


def replace_from_dump(cluster: Cluster, *options: str) -> None:
    entries = cluster.create_named_database().entries
    entries.insert_many({} for _ in range(DOCUMENT_COUNT))
    assert_dump_restore(cluster, entries, entries, "--drop", *options)


@pytest.mark.slow
def test_dump_with_preserved_uuid(small_cluster: Cluster) -> None:
    """`mongorestore --drop --preserveUUID` restores the collection or leaves it unchanged."""
    replace_from_dump(small_cluster, "--preserveUUID")


@pytest.mark.slow
def test_dump_with_preserved_uuid_control(small_cluster: Cluster) -> None:
    """The same holds without `--preserveUUID`."""
    replace_from_dump(small_cluster)


@pytest.mark.slow
@pytest.mark.parametrize("disk_mib", [450, 2048], ids=["trigger", "control"])
def test_restore_beside_region_with_small_disk(small_cluster: Cluster, disk_mib: int) -> None:
    """A restore into one region finishes within 60 s, although a store of another has a disk of 450 MiB.

    Control: the same holds for a disk of 2 GiB.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    client, path = deployment.create_client(), deployment.directory / "backup"
    # The second region's databases come first in the file.
    create_databases(client, 4, region=REGIONS[1])
    names = create_databases(client, 1000, bytes(300_000))
    require_success(deployment, "backup", "--all", "--output", path)
    move_to_small_disks(small_cluster, deployment, deployment.initial_members[REGIONS[1]][-1:], disk_mib)
    for name in names:
        client[name].entries.insert_one({"_id": "new"})
    process = deployment.start_cli("restore", "--drop", "--input", path, "--concurrency", 16)
    poll_until(lambda: process.poll() is not None, 60)
    count = sum(client[name].entries.find_one({"_id": "new"}) is None for name in names)
    assert count == len(names), f"{count} of {len(names)} databases are restored; exit_code={process.poll()}"


@pytest.mark.manual
@pytest.mark.parametrize("includes_local_region", [True, False], ids=["trigger", "control"])
def test_restore_into_local_and_slow_region(small_cluster: Cluster, includes_local_region: bool) -> None:
    """A restore of 300 local databases, and of 6 of 4 MB behind a link of 3 Mbit/s, succeeds.

    Control: the same holds without the local databases.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    path, remote_names = deployment.directory / "backup", fill_databases(deployment, 6, 2000, REGIONS[1])
    local_names = create_databases(deployment.create_client(), 300, bytes(400_000))
    require_success(deployment, "backup", "--all", "--output", path)
    limit_region_bandwidth(small_cluster, deployment, 375_000)
    names = remote_names + (local_names if includes_local_region else [])
    result = deployment.run_cli("restore", *names, "--drop", "--input", path, timeout_s=600)
    print(f"exit {result.returncode}: {result.stderr[-300:]}")
    assert result.returncode == 0


@pytest.mark.slow
@pytest.mark.parametrize("disk_mib", [700, 2048], ids=["trigger", "control"])
def test_repeated_moves_near_disk_margin(small_cluster: Cluster, disk_mib: int) -> None:
    """Databases of 32 MB in total move in and out of a region 8 times, in which one store has a disk of 700 MiB.

    Control: the same holds for a disk of 2 GiB.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    names = fill_databases(deployment, database_count=8, document_count=2000)
    [disk] = move_to_small_disks(small_cluster, deployment, deployment.initial_members[REGIONS[1]][-1:], disk_mib)
    for index in range(1, 17):
        result = deployment.run_cli("move-database", *names, "--to-region", REGIONS[index % 2])
        if result.returncode != 0:
            pytest.fail(f"move {index} with {shutil.disk_usage(disk).free >> 20} MiB free: {result.stderr[-200:]}")
    print("all moves succeeded")


def assert_regions(deployment: Deployment, names: list[str]) -> None:
    """Check the initial nodes, so that a rejection of a joining store is correct."""
    time.sleep(15)
    nodes, reasons = deployment.list_nodes("-store-") + deployment.list_nodes("-front-"), dict[Any, Any]()
    for _ in range(50):
        reasons |= {name: response[1] for name in nodes if (response := deployment.get_readiness(name))[0] != 200}
        time.sleep(0.2)
    clients = {region: deployment.create_client(region) for region in REGIONS[:2]}
    failures = [
        (region, name) for region in clients for name in names if insert_document(clients[region], name) != "ok"
    ]
    assert not failures and not reasons, f"failed inserts (front, database): {failures}; not ready: {reasons}"


@pytest.mark.parametrize(
    "second_name",
    [pytest.param(FIRST_STORE, id="trigger"), pytest.param("store-4", id="control", marks=pytest.mark.slow)],
)
def test_concurrent_stores_with_one_name(small_cluster: Cluster, second_name: str) -> None:
    """Both regions serve after a store with the same name has started in each during a catalog pause of 3 s.

    Control: the same holds for different names.
    """
    deployment, names = create_two_regions(small_cluster)
    catalog_processes = [deployment.processes[name] for name in deployment.list_nodes("catalog")]
    for process in catalog_processes:
        process.send_signal(signal.SIGSTOP)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], FIRST_STORE))
    start_second_store(deployment, second_name)
    time.sleep(3)
    for process in catalog_processes:
        process.send_signal(signal.SIGCONT)
    assert_regions(deployment, names)


@pytest.mark.slow
@pytest.mark.parametrize("second_name", [FIRST_STORE, "store-4"], ids=["trigger", "control"])
def test_decommissioned_store_with_reused_name(small_cluster: Cluster, second_name: str) -> None:
    """Both regions serve after a decommissioned store has restarted, whose name another region now uses.

    Control: the same holds if the other region uses a new name.
    """
    deployment, names = create_two_regions(small_cluster)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], FIRST_STORE))
    require_condition(deployment.wait_until_ready(FIRST_STORE), "the first store has joined")
    time.sleep(5)
    require_success(deployment, "decommission-store", FIRST_STORE, "--region", REGIONS[0])
    is_complete = poll_until(lambda: deployment.get_store_states().get(FIRST_STORE) == "decommissioned", 60)
    require_condition(is_complete, "the first store is decommissioned")
    deployment.stop_nodes([FIRST_STORE], signal.SIGTERM)
    time.sleep(3)
    start_second_store(deployment, second_name)
    time.sleep(10)
    deployment.start_node(FIRST_STORE)
    assert_regions(deployment, names)
