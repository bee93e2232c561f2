"""Checks restores under new schema versions, upgrades, node names, address changes and missing files.

The upgrades need a build of 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import signal
import time
from pathlib import Path

import pytest
from pymongo.collection import Collection

from cli.administration_cases import create_databases, create_deployment, insert_document, require_success
from cli.operation_cases import replace_founding_stores
from faults.harness import (
    REGIONS,
    Cluster,
    Verdict,
    define_case,
    get_time,
    require_condition,
    wait_until,
)


def add_region_around_upgrade(cluster: Cluster, is_before_upgrade: bool) -> Verdict:
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"], region_count=2)
    existing_nodes, new_nodes = list(deployment.arguments), deployment.define_region(REGIONS[2])
    command = ("add-region", REGIONS[2], "--config", deployment.configuration_path)
    if is_before_upgrade:
        deployment.write_configuration()
        require_success(deployment, *command)
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = cluster.options.binary
    deployment.start_nodes(existing_nodes)
    if not is_before_upgrade:
        require_condition(deployment.wait_until_healthy(), "the upgraded cluster is healthy")
        deployment.write_configuration()
    deployment.start_nodes(new_nodes)
    if is_before_upgrade:
        deployment.run_init("--region", REGIONS[2])
    else:
        require_success(deployment, *command)
    return deployment.wait_until_ready(new_nodes[0]), f"/ready of a new store: {deployment.get_readiness(new_nodes[0])}"


@pytest.mark.slow
@define_case()
def check_region_registered_before_upgrade(cluster: Cluster) -> Verdict:
    """A region that was registered before the upgrade serves once its nodes start for the first time after it."""
    return add_region_around_upgrade(cluster, is_before_upgrade=True)


@pytest.mark.slow
@define_case()
def check_region_registered_before_upgrade_control(cluster: Cluster) -> Verdict:
    """The same holds for a region that is registered after the upgrade."""
    return add_region_around_upgrade(cluster, is_before_upgrade=False)


@define_case()
def check_region_registered_before_restart(cluster: Cluster) -> Verdict:
    """After `init`, a region serves that was registered before its first start, as earlier releases did."""
    deployment, region = create_deployment(cluster), REGIONS[1]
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
        return False, f"init has failed: {result.stderr}"
    if unready_nodes := [node for node in new_nodes if not deployment.wait_until_ready(node)]:
        return False, f"/ready of {unready_nodes[0]}: {deployment.get_readiness(unready_nodes[0])}"
    client = deployment.create_client(region)
    has_moved = wait_until(lambda: client.admin.command("describeDatabase", name)["region"] == region, 30)
    document_ids = client[name].entries.distinct("_id")
    return has_moved and document_ids == [name], f"{has_moved=}, {document_ids=}"


def add_store_to_each_region(cluster: Cluster, second_name: str) -> Verdict:
    deployment = create_deployment(cluster, region_count=2)
    names = create_databases(deployment.create_client(), 12)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], "store-3"))
    has_joined = wait_until(lambda: "store-3" in deployment.get_store_states(), 30)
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
    return not failures and readiness[0] == 200, f"{len(failures)} of 24 inserts failed {failures[:1]}; {readiness}"


@define_case()
def check_store_name_of_another_region(cluster: Cluster) -> Verdict:
    """A store that joins under the name of another region's store does not disturb that region."""
    return add_store_to_each_region(cluster, second_name="store-3")


@pytest.mark.slow
@define_case()
def check_store_name_of_another_region_control(cluster: Cluster) -> Verdict:
    """The same holds for an unused name."""
    return add_store_to_each_region(cluster, second_name="store-4")


def restart_joined_stores(cluster: Cluster, changes_addresses: bool) -> Verdict:
    deployment = create_deployment(cluster)
    replace_founding_stores(deployment)
    stores = [name for name in deployment.list_nodes("store") if name not in deployment.initial_members[REGIONS[0]]]
    time.sleep(2)
    deployment.stop_nodes(deployment.list_nodes("store"), signal.SIGTERM)
    for name in stores if changes_addresses else []:
        deployment.define_joining_store(REGIONS[0], name)
    deployment.start_nodes(stores)
    return deployment.wait_until_ready(stores[0], 40), f"/ready: {deployment.get_readiness(stores[0])}"


@define_case()
def check_joined_stores_at_new_addresses(cluster: Cluster) -> Verdict:
    """The stores that have replaced a region's founders serve after they restart together at new addresses."""
    return restart_joined_stores(cluster, changes_addresses=True)


@pytest.mark.slow
@define_case()
def check_joined_stores_at_new_addresses_control(cluster: Cluster) -> Verdict:
    """The same holds at their previous addresses."""
    return restart_joined_stores(cluster, changes_addresses=False)


def restart_without_file(cluster: Cluster, file_name: str) -> Verdict:
    deployment = create_deployment(cluster)
    create_databases(deployment.create_client(), 6)
    stores = deployment.list_nodes("store")
    time.sleep(2)
    deployment.stop_nodes(stores[:1], signal.SIGTERM)
    (deployment.directory / stores[0] / "worker-0" / file_name).unlink()
    deployment.start_node(stores[0])
    is_ready = wait_until(lambda: all(deployment.get_readiness(name)[0] == 200 for name in stores), 30)
    answers = [deployment.get_readiness(name) for name in stores]
    return is_ready, f"/ready: {[(status, reason[:50]) for status, reason in answers]}"


@define_case()
def check_missing_founding_id_file(cluster: Cluster) -> Verdict:
    """All stores are ready after one has restarted without its file `founding-id`."""
    return restart_without_file(cluster, "founding-id")


@pytest.mark.slow
@define_case()
def check_missing_founding_id_file_control(cluster: Cluster) -> Verdict:
    """The same holds for the file `cluster-view`."""
    return restart_without_file(cluster, "cluster-view")


def apply_schema(cluster: Cluster, ttl_seconds: int | None, has_unique_index: bool) -> None:
    ttl_index = {"key": {"created_at": 1}, "name": "by_time", "expireAfterSeconds": ttl_seconds}
    unique_index = {"key": {"day": 1}, "name": "by_day", "unique": True}
    indexes = [ttl_index] * (ttl_seconds is not None) + [unique_index] * has_unique_index
    cluster.client.admin.command("applySchema", "app", collections={"entries": {"indexes": indexes}})


def insert_entries(cluster: Cluster, age_s: int) -> Collection:
    """Create a database with 200 documents and 40 MB, of which the first and the last have the same `day`."""
    entries = cluster.create_database(schema="app").entries
    entries.insert_many(
        {"_id": index, "created_at": get_time(-age_s), "day": index % 199, "body": os.urandom(200_000)}
        for index in range(200)
    )
    return entries


def judge_restore(cluster: Cluster, entries: Collection, backup_path: Path) -> Verdict:
    require_condition(entries.count_documents({}) == 200, "the live database has all documents")
    cluster.run_cli("restore", "--input", backup_path, "--drop")
    time.sleep(2)
    document_count = entries.count_documents({})
    ttls = {name: index.get("expireAfterSeconds") for name, index in entries.index_information().items()}
    return document_count == 200, f"{document_count} of 200 documents, with the indexes and TTLs {ttls}"


def restore_after_raised_ttl(cluster: Cluster, has_unique_index: bool) -> Verdict:
    apply_schema(cluster, 100, has_unique_index=False)
    entries, backup_path = insert_entries(cluster, age_s=90), cluster.temporary_directory / "user_a.backup"
    cluster.run_cli("backup", "user_a", "--output", backup_path)
    apply_schema(cluster, 86_400, has_unique_index=False)
    entries.find_one()
    apply_schema(cluster, 86_400, has_unique_index)
    time.sleep(11)
    return judge_restore(cluster, entries, backup_path)


@pytest.mark.slow
@define_case()
def check_restore_after_raised_ttl_and_violated_index(cluster: Cluster) -> Verdict:
    """A restore applies a TTL that was raised after the backup, also if the data violates a newer unique index."""
    return restore_after_raised_ttl(cluster, has_unique_index=True)


@pytest.mark.slow
@define_case()
def check_restore_after_raised_ttl_and_violated_index_control(cluster: Cluster) -> Verdict:
    """The same holds without the unique index."""
    return restore_after_raised_ttl(cluster, has_unique_index=False)


def restore_after_failed_adoption(cluster: Cluster, ttl_seconds: int | None) -> Verdict:
    apply_schema(cluster, None, has_unique_index=False)
    entries, backup_path = insert_entries(cluster, age_s=1000), cluster.temporary_directory / "user_a.backup"
    apply_schema(cluster, ttl_seconds, has_unique_index=True)
    entries.find_one()
    cluster.run_cli("backup", "user_a", "--output", backup_path)
    return judge_restore(cluster, entries, backup_path)


@define_case()
def check_restore_with_unadopted_ttl(cluster: Cluster) -> Verdict:
    """A database that cannot adopt a version with a new TTL keeps its documents through a backup and restore."""
    return restore_after_failed_adoption(cluster, ttl_seconds=100)


@pytest.mark.slow
@define_case()
def check_restore_with_unadopted_ttl_control(cluster: Cluster) -> Verdict:
    """The same holds for a version without a TTL."""
    return restore_after_failed_adoption(cluster, ttl_seconds=None)
