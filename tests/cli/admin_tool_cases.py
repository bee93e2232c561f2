"""Checks restores of collated collections, restores into several regions, and store names in two regions.

Needs `mongodump`, `mongorestore` and `unshare` on PATH.
"""

import shutil
import signal
import time
from typing import Any

import pytest
from pymongo.collection import Collection

from cli.administration_cases import create_databases, create_deployment, insert_document, require_success
from cli.procedure_cases import fill_databases, limit_region_bandwidth, move_to_small_disks
from dumps import restore_dump, write_dump
from faults.deployment import Deployment
from faults.harness import (
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    get_time,
    is_refusal,
    require_condition,
    wait_until,
)

DOCUMENT_COUNT = 100
CASE_INSENSITIVE = {"locale": "en", "strength": 2}
DRAFT_TTL = {"key": {"at": 1}, "name": "ttl", "expireAfterSeconds": 3600, "partialFilterExpression": {"state": "draft"}}
FIRST_STORE, SECOND_STORE = "store-3", "second-store"


def apply_schema(cluster: Cluster, **indexes: list[dict[str, Any]]) -> None:
    collections = {name: {"indexes": specifications} for name, specifications in indexes.items()}
    cluster.client.admin.command("applySchema", "journal", collections=collections)


def count_after_expiry(entries: Collection) -> int:
    entries.find_one()
    time.sleep(2)
    return entries.count_documents({})


def create_collated_entries(cluster: Cluster, has_collation: bool) -> Collection:
    """Return a collection with old documents that the schema's TTL matches only under CASE_INSENSITIVE."""
    apply_schema(cluster, entries=[DRAFT_TTL])
    database = cluster.create_database(schema="journal")
    if has_collation:
        status = capture_status(database.command, "create", "entries", collation=CASE_INSENSITIVE)
        require_condition(status == "ok" or is_refusal(status), f"create succeeds or is refused, but status={status}")
    database.entries.insert_many({"state": "Draft", "at": get_time(-7200)} for _ in range(DOCUMENT_COUNT))
    return database.entries


def restore_collated_entries(cluster: Cluster, has_collation: bool) -> Verdict:
    entries, path = create_collated_entries(cluster, has_collation), cluster.temporary_directory / "backup"
    previous_count = count_after_expiry(entries)
    cluster.run_cli("backup", "--all", "--output", path)
    cluster.run_cli("restore", "--drop", "--input", path)
    count = count_after_expiry(entries)
    return count == previous_count, f"{count} of {previous_count} documents remain after exit code 0"


@pytest.mark.slow
@define_case()
def check_restore_with_later_collation(cluster: Cluster) -> Verdict:
    """A restore keeps the documents of a collection that got its collation after the schema's partial TTL index."""
    return restore_collated_entries(cluster, has_collation=True)


@pytest.mark.slow
@define_case()
def check_restore_with_later_collation_control(cluster: Cluster) -> Verdict:
    """The same holds without a collation."""
    return restore_collated_entries(cluster, has_collation=False)


def apply_unrelated_version(cluster: Cluster, has_collation: bool) -> Verdict:
    entries = create_collated_entries(cluster, has_collation)
    previous_count = count_after_expiry(entries)
    apply_schema(cluster, entries=[DRAFT_TTL], tags=[{"key": {"name": 1}}])
    count = count_after_expiry(entries)
    return count == previous_count, f"{count} of {previous_count} documents remain"


@pytest.mark.slow
@define_case()
def check_unrelated_version_with_later_collation(cluster: Cluster) -> Verdict:
    """A schema version that only adds another collection deletes no document of a collated collection."""
    return apply_unrelated_version(cluster, has_collation=True)


@pytest.mark.slow
@define_case()
def check_unrelated_version_with_later_collation_control(cluster: Cluster) -> Verdict:
    """The same holds without a collation."""
    return apply_unrelated_version(cluster, has_collation=False)


def create_unique_entries(cluster: Cluster, collection_options: dict[str, Any], **index_options: Any) -> Collection:
    apply_schema(cluster, tags=[])
    database = cluster.create_database(schema="journal")
    database.command("create", "entries", **collection_options)
    database.entries.insert_many({"token": f"token-{index}"} for index in range(DOCUMENT_COUNT))
    apply_schema(cluster, tags=[], entries=[{"key": {"token": 1}, "name": "token", "unique": True, **index_options}])
    require_condition(wait_until(lambda: "token" in database.entries.index_information(), 10), "the index exists")
    return database.entries


def judge_dump_restore(cluster: Cluster, source: Collection, target: Collection, *options: str) -> Verdict:
    path = write_dump(cluster.get_uri(), cluster.temporary_directory, source.database.name)
    result = restore_dump(cluster.get_uri(), path, target.database.name, *options)
    count = target.count_documents({})
    return (
        count == DOCUMENT_COUNT,
        f"exit {result.returncode} with {count} of {DOCUMENT_COUNT} documents: {result.stderr}",
    )


@pytest.mark.slow
@define_case()
def check_dump_with_simple_unique_index(cluster: Cluster) -> Verdict:
    """`mongorestore --drop` refills a collated collection whose schema has a unique index with the simple collation."""
    entries = create_unique_entries(cluster, {"collation": CASE_INSENSITIVE}, collation={"locale": "simple"})
    return judge_dump_restore(cluster, entries, entries, "--drop")


@pytest.mark.slow
@define_case()
def check_dump_with_simple_unique_index_control(cluster: Cluster) -> Verdict:
    """The same holds if the index inherits the collation."""
    entries = create_unique_entries(cluster, {"collation": CASE_INSENSITIVE})
    return judge_dump_restore(cluster, entries, entries, "--drop")


@pytest.mark.slow
@define_case()
def check_collated_dump_into_new_database(cluster: Cluster) -> Verdict:
    """The dump of a collated collection with a schema's unique index is restored into a new database of that schema."""
    entries = create_unique_entries(cluster, {"collation": CASE_INSENSITIVE})
    return judge_dump_restore(cluster, entries, cluster.create_database("user_b", schema="journal").entries, "--drop")


@pytest.mark.slow
@define_case()
def check_collated_dump_into_new_database_control(cluster: Cluster) -> Verdict:
    """The same holds without a collation."""
    entries = create_unique_entries(cluster, {})
    return judge_dump_restore(cluster, entries, cluster.create_database("user_b", schema="journal").entries, "--drop")


def replace_from_dump(cluster: Cluster, *options: str) -> Verdict:
    entries = cluster.create_database().entries
    entries.insert_many({} for _ in range(DOCUMENT_COUNT))
    return judge_dump_restore(cluster, entries, entries, "--drop", *options)


@pytest.mark.slow
@define_case()
def check_dump_with_preserved_uuid(cluster: Cluster) -> Verdict:
    """`mongorestore --drop --preserveUUID` restores the collection or leaves it unchanged."""
    return replace_from_dump(cluster, "--preserveUUID")


@pytest.mark.slow
@define_case()
def check_dump_with_preserved_uuid_control(cluster: Cluster) -> Verdict:
    """The same holds without `--preserveUUID`."""
    return replace_from_dump(cluster)


def restore_two_regions(cluster: Cluster, disk_mib: int) -> Verdict:
    deployment = create_deployment(cluster, region_count=2)
    client, path = deployment.create_client(), deployment.directory / "backup"
    # The second region's databases come first in the file.
    create_databases(client, 4, region=REGIONS[1])
    names = create_databases(client, 1000, bytes(300_000))
    require_success(deployment, "backup", "--all", "--output", path)
    move_to_small_disks(cluster, deployment, deployment.initial_members[REGIONS[1]][-1:], disk_mib)
    for name in names:
        client[name].entries.insert_one({"_id": "new"})
    process = deployment.start_cli("restore", "--drop", "--input", path, "--concurrency", 16)
    wait_until(lambda: process.poll() is not None, 60)
    count = sum(client[name].entries.find_one({"_id": "new"}) is None for name in names)
    return count == len(names), f"{count} of {len(names)} databases are restored; exit_code={process.poll()}"


@pytest.mark.slow
@define_case()
def check_restore_beside_region_with_small_disk(cluster: Cluster) -> Verdict:
    """A restore into one region finishes within 60 s, although a store of another has a disk of 450 MiB."""
    return restore_two_regions(cluster, disk_mib=450)


@pytest.mark.slow
@define_case()
def check_restore_beside_region_with_small_disk_control(cluster: Cluster) -> Verdict:
    """The same holds for a disk of 2 GiB."""
    return restore_two_regions(cluster, disk_mib=2048)


def restore_across_slow_link(cluster: Cluster, includes_local_region: bool) -> Verdict:
    deployment = create_deployment(cluster, region_count=2)
    path, remote_names = deployment.directory / "backup", fill_databases(deployment, 6, 2000, REGIONS[1])
    local_names = create_databases(deployment.create_client(), 300, bytes(400_000))
    require_success(deployment, "backup", "--all", "--output", path)
    limit_region_bandwidth(cluster, deployment, 375_000)
    names = remote_names + (local_names if includes_local_region else [])
    result = deployment.run_cli("restore", *names, "--drop", "--input", path, timeout_s=600)
    return result.returncode == 0, f"exit {result.returncode}: {result.stderr[-300:]}"


@pytest.mark.manual
@define_case()
def check_restore_into_local_and_slow_region(cluster: Cluster) -> Verdict:
    """A restore of 300 local databases, and of 6 of 4 MB behind a link of 3 Mbit/s, succeeds."""
    return restore_across_slow_link(cluster, includes_local_region=True)


@pytest.mark.manual
@define_case()
def check_restore_into_local_and_slow_region_control(cluster: Cluster) -> Verdict:
    """The same holds without the local databases."""
    return restore_across_slow_link(cluster, includes_local_region=False)


def move_back_and_forth(cluster: Cluster, disk_mib: int) -> Verdict:
    deployment = create_deployment(cluster, region_count=2)
    names = fill_databases(deployment, database_count=8, document_count=2000)
    [disk] = move_to_small_disks(cluster, deployment, deployment.initial_members[REGIONS[1]][-1:], disk_mib)
    for index in range(1, 17):
        result = deployment.run_cli("move-database", *names, "--to-region", REGIONS[index % 2])
        if result.returncode != 0:
            return False, f"move {index} with {shutil.disk_usage(disk).free >> 20} MiB free: {result.stderr[-200:]}"
    return True, "all moves succeeded"


@pytest.mark.slow
@define_case()
def check_repeated_moves_near_disk_margin(cluster: Cluster) -> Verdict:
    """Databases of 32 MB in total move in and out of a region 8 times, in which one store has a disk of 700 MiB."""
    return move_back_and_forth(cluster, disk_mib=700)


@pytest.mark.slow
@define_case()
def check_repeated_moves_near_disk_margin_control(cluster: Cluster) -> Verdict:
    """The same holds for a disk of 2 GiB."""
    return move_back_and_forth(cluster, disk_mib=2048)


def create_two_regions(cluster: Cluster) -> tuple[Deployment, list[str]]:
    deployment = create_deployment(cluster, region_count=2)
    for region in REGIONS[:2]:
        require_success(deployment, "configure-region", region, "--min-shards", 8)
    time.sleep(3)
    client = deployment.create_client()
    return deployment, [name for region in REGIONS[:2] for name in create_databases(client, 8, region=region)]


def start_second_store(deployment: Deployment, name: str) -> None:
    arguments = deployment.arguments[deployment.define_joining_store(REGIONS[1], SECOND_STORE)]
    arguments[arguments.index("--name") + 1] = name
    deployment.start_node(SECOND_STORE)


def judge_regions(deployment: Deployment, names: list[str]) -> Verdict:
    """Judge the founding nodes, so that a refusal of a joining store is correct."""
    time.sleep(15)
    nodes, reasons = deployment.list_nodes("-store-") + deployment.list_nodes("-front-"), {}
    for _ in range(50):
        reasons |= {name: answer[1] for name in nodes if (answer := deployment.get_readiness(name))[0] != 200}
        time.sleep(0.2)
    clients = {region: deployment.create_client(region) for region in REGIONS[:2]}
    failures = [
        (region, name) for region in clients for name in names if insert_document(clients[region], name) != "ok"
    ]
    return not failures and not reasons, f"failed inserts (front, database): {failures}; not ready: {reasons}"


def add_stores_during_catalog_pause(cluster: Cluster, second_name: str) -> Verdict:
    deployment, names = create_two_regions(cluster)
    catalog_processes = [deployment.processes[name] for name in deployment.list_nodes("catalog")]
    for process in catalog_processes:
        process.send_signal(signal.SIGSTOP)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], FIRST_STORE))
    start_second_store(deployment, second_name)
    time.sleep(3)
    for process in catalog_processes:
        process.send_signal(signal.SIGCONT)
    return judge_regions(deployment, names)


@define_case()
def check_concurrent_stores_with_one_name(cluster: Cluster) -> Verdict:
    """Both regions serve after a store with the same name has started in each during a catalog pause of 3 s."""
    return add_stores_during_catalog_pause(cluster, FIRST_STORE)


@pytest.mark.slow
@define_case()
def check_concurrent_stores_with_one_name_control(cluster: Cluster) -> Verdict:
    """The same holds for different names."""
    return add_stores_during_catalog_pause(cluster, "store-4")


def restart_decommissioned_store(cluster: Cluster, second_name: str) -> Verdict:
    deployment, names = create_two_regions(cluster)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], FIRST_STORE))
    require_condition(deployment.wait_until_ready(FIRST_STORE), "the first store has joined")
    time.sleep(5)
    require_success(deployment, "decommission-store", FIRST_STORE, "--region", REGIONS[0])
    is_complete = wait_until(lambda: deployment.get_store_states().get(FIRST_STORE) == "decommissioned", 60)
    require_condition(is_complete, "the first store is decommissioned")
    deployment.stop_nodes([FIRST_STORE], signal.SIGTERM)
    time.sleep(3)
    start_second_store(deployment, second_name)
    time.sleep(10)
    deployment.start_node(FIRST_STORE)
    return judge_regions(deployment, names)


@pytest.mark.slow
@define_case()
def check_decommissioned_store_with_reused_name(cluster: Cluster) -> Verdict:
    """Both regions serve after a decommissioned store has restarted, whose name another region now uses."""
    return restart_decommissioned_store(cluster, FIRST_STORE)


@pytest.mark.slow
@define_case()
def check_decommissioned_store_with_reused_name_control(cluster: Cluster) -> Verdict:
    """The same holds if the other region uses a new name."""
    return restart_decommissioned_store(cluster, "store-4")
