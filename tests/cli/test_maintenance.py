"""Checks restores under new schema versions, upgrades, node names, address changes and missing files.

The upgrades need a build of 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import signal
import time
from pathlib import Path

import pytest
from pymongo.collection import Collection

from documents import get_time
from harness import REGIONS, Cluster, Document, poll_until, require_condition
from scenarios.administration import create_databases, insert_document
from scenarios.operations import create_deployment, replace_initial_stores, require_success


@pytest.mark.slow
@pytest.mark.parametrize("is_before_upgrade", [True, False], ids=["trigger", "control"])
def test_region_registered_before_upgrade(small_cluster: Cluster, is_before_upgrade: bool) -> None:
    """A region that was registered before the upgrade serves once its nodes start for the first time after it.

    Control: the same holds for a region that is registered after the upgrade.
    """
    deployment = create_deployment(small_cluster, os.environ["HEARTHDB_6D89D5C"], region_count=2)
    existing_nodes, new_nodes = list(deployment.arguments), deployment.define_region(REGIONS[2])
    command = ("add-region", REGIONS[2], "--config", deployment.configuration_path)
    if is_before_upgrade:
        deployment.write_configuration()
        require_success(deployment, *command)
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = small_cluster.binary
    deployment.start_nodes(existing_nodes)
    if not is_before_upgrade:
        require_condition(deployment.wait_until_healthy(), "the upgraded cluster is healthy")
        deployment.write_configuration()
    deployment.start_nodes(new_nodes)
    if is_before_upgrade:
        deployment.run_init("--region", REGIONS[2])
    else:
        require_success(deployment, *command)
    is_correct = deployment.wait_until_ready(new_nodes[0])
    description = f"/ready of a new store: {deployment.get_readiness(new_nodes[0])}"
    assert is_correct, description


def test_region_registered_before_restart(small_cluster: Cluster) -> None:
    """After `init`, a region serves that was registered before its first start, as earlier releases did."""
    deployment, region = create_deployment(small_cluster), REGIONS[1]
    client = deployment.create_client()
    [name] = create_databases(client, 1)
    new_nodes = deployment.define_region(region)
    deployment.write_configuration()
    deployment.register_region(region)
    client.admin.command("moveDatabase", name, toRegion=region, wait=False)
    deployment.stop_nodes()
    deployment.start_nodes()
    result = deployment.run_init("--region", region, check=False)
    if result.returncode != 0:
        pytest.fail(f"init has failed: {result.stderr}")
    if unready_nodes := [node for node in new_nodes if not deployment.wait_until_ready(node)]:
        pytest.fail(f"/ready of {unready_nodes[0]}: {deployment.get_readiness(unready_nodes[0])}")
    client = deployment.create_client(region)
    has_moved = poll_until(lambda: client.admin.command("describeDatabase", name)["region"] == region, 30)
    document_ids = client[name].entries.distinct("_id")
    assert has_moved and document_ids == [name], f"{has_moved=}, {document_ids=}"


@pytest.mark.parametrize(
    "second_name",
    [pytest.param("store-3", id="trigger"), pytest.param("store-4", id="control", marks=pytest.mark.slow)],
)
def test_store_name_of_another_region(small_cluster: Cluster, second_name: str) -> None:
    """A store that joins under the name of another region's store does not disturb that region.

    Control: the same holds for an unused name.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    names = create_databases(deployment.create_client(), 12)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], "store-3"))
    has_joined = poll_until(lambda: "store-3" in deployment.get_store_states(), 30)
    time.sleep(5)
    require_condition(has_joined and deployment.wait_until_healthy(), "the first added store is healthy")
    arguments = deployment.arguments[deployment.define_joining_store(REGIONS[1], "second-store")]
    arguments[arguments.index("--name") + 1] = second_name
    deployment.start_node("second-store")
    time.sleep(15)
    clients = [deployment.create_client(region) for region in REGIONS[:2]]
    statuses = [insert_document(client, name) for client in clients for name in names]
    failures = [status for status in statuses if status != "ok"]
    readiness = deployment.get_readiness("store-3")
    assert not failures and readiness[0] == 200, f"{len(failures)} of 24 inserts failed {failures[:1]}; {readiness}"


@pytest.mark.parametrize(
    "changes_addresses", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_joined_stores_at_new_addresses(small_cluster: Cluster, changes_addresses: bool) -> None:
    """The stores that have replaced a region's initial members serve after they restart together at new addresses.

    Control: the same holds at their previous addresses.
    """
    deployment = create_deployment(small_cluster)
    replace_initial_stores(deployment)
    stores = [name for name in deployment.list_nodes("store") if name not in deployment.initial_members[REGIONS[0]]]
    time.sleep(2)
    deployment.stop_nodes(deployment.list_nodes("store"), signal.SIGTERM)
    for name in stores if changes_addresses else []:
        deployment.define_joining_store(REGIONS[0], name)
    deployment.start_nodes(stores)
    is_correct = deployment.wait_until_ready(stores[0], 40)
    description = f"/ready: {deployment.get_readiness(stores[0])}"
    assert is_correct, description


@pytest.mark.parametrize(
    "file_name",
    [pytest.param("founding-id", id="trigger"), pytest.param("cluster-view", id="control", marks=pytest.mark.slow)],
)
def test_missing_bootstrap_id_file(small_cluster: Cluster, file_name: str) -> None:
    """All stores are ready after one has restarted without its file `founding-id`.

    Control: the same holds for the file `cluster-view`.
    """
    deployment = create_deployment(small_cluster)
    create_databases(deployment.create_client(), 6)
    stores = deployment.list_nodes("store")
    time.sleep(2)
    deployment.stop_nodes(stores[:1], signal.SIGTERM)
    (deployment.directory / stores[0] / "worker-0" / file_name).unlink()
    deployment.start_node(stores[0])
    is_ready = poll_until(lambda: all(deployment.get_readiness(name)[0] == 200 for name in stores), 30)
    responses = [deployment.get_readiness(name) for name in stores]
    assert is_ready, f"/ready: {[(status, reason[:50]) for status, reason in responses]}"


def apply_schema(cluster: Cluster, ttl_seconds: int | None, has_unique_index: bool) -> None:
    ttl_index = {"key": {"created_at": 1}, "name": "by_time", "expireAfterSeconds": ttl_seconds}
    unique_index = {"key": {"day": 1}, "name": "by_day", "unique": True}
    indexes = [ttl_index] * (ttl_seconds is not None) + [unique_index] * has_unique_index
    cluster.client.admin.command("applySchema", "app", collections={"entries": {"indexes": indexes}})


def insert_entries(cluster: Cluster, age_s: int) -> Collection[Document]:
    """Create a database with 200 documents and 40 MB, of which the first and the last have the same `day`."""
    entries = cluster.create_named_database(schema="app").entries
    entries.insert_many(
        {"_id": index, "created_at": get_time(-age_s), "day": index % 199, "body": os.urandom(200_000)}
        for index in range(200)
    )
    return entries


def assert_restore(cluster: Cluster, entries: Collection[Document], backup_path: Path) -> None:
    require_condition(entries.count_documents({}) == 200, "the live database has all documents")
    cluster.run_cli("restore", "--input", backup_path, "--drop")
    time.sleep(2)
    document_count = entries.count_documents({})
    ttls = {name: index.get("expireAfterSeconds") for name, index in entries.index_information().items()}
    assert document_count == 200, f"{document_count} of 200 documents, with the indexes and TTLs {ttls}"


@pytest.mark.slow
@pytest.mark.parametrize("has_unique_index", [True, False], ids=["trigger", "control"])
def test_restore_after_raised_ttl_and_violated_index(small_cluster: Cluster, has_unique_index: bool) -> None:
    """A restore applies a TTL that was raised after the backup, also if the data violates a newer unique index.

    Control: the same holds without the unique index.
    """
    apply_schema(small_cluster, 100, has_unique_index=False)
    entries, backup_path = insert_entries(small_cluster, age_s=90), small_cluster.temporary_directory / "user_a.backup"
    small_cluster.run_cli("backup", "user_a", "--output", backup_path)
    apply_schema(small_cluster, 86_400, has_unique_index=False)
    entries.find_one()
    apply_schema(small_cluster, 86_400, has_unique_index)
    time.sleep(11)
    assert_restore(small_cluster, entries, backup_path)


@pytest.mark.parametrize(
    "ttl_seconds", [pytest.param(100, id="trigger"), pytest.param(None, id="control", marks=pytest.mark.slow)]
)
def test_restore_with_unadopted_ttl(small_cluster: Cluster, ttl_seconds: int | None) -> None:
    """A database that cannot adopt a version with a new TTL keeps its documents through a backup and restore.

    Control: the same holds for a version without a TTL.
    """
    apply_schema(small_cluster, None, has_unique_index=False)
    entries, backup_path = (
        insert_entries(small_cluster, age_s=1000),
        small_cluster.temporary_directory / "user_a.backup",
    )
    apply_schema(small_cluster, ttl_seconds, has_unique_index=True)
    entries.find_one()
    small_cluster.run_cli("backup", "user_a", "--output", backup_path)
    assert_restore(small_cluster, entries, backup_path)
