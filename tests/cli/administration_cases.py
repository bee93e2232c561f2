"""Checks backups, address changes, decommissioning, logging, erasure and disk space.

Needs `cc` and `unshare` on PATH, and x86-64.
"""

import contextlib
import errno
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

import bson
import pymongo
import pytest
from bson.raw_bson import RawBSONDocument
from pymongo import MongoClient

from faults.deployment import Deployment, start_deployment
from faults.disk_faults import build_fault_shim, mount_small_disk
from faults.harness import (
    PASSWORD,
    REGIONS,
    SMALL_DATABASE_LIMIT,
    Cluster,
    Failure,
    Verdict,
    capture_status,
    count_files_with_marker,
    define_case,
    get_time,
    require_condition,
    wait_until,
)
from faults.machines import build_shim

FRONT = "us-east-front-0"
ERASURE_DEADLINE_S = 15
ERASURE_CONFIGURATION = f"[storage]\nerasure_deadline_seconds = {ERASURE_DEADLINE_S}"


def create_deployment(cluster: Cluster, binary: str = "", **options: Any) -> Deployment:
    """Start nodes from a configuration file, instead of the case's local cluster."""
    cluster.kill_nodes()
    context = start_deployment(binary or cluster.options.binary, cluster.options.base_port + 200, **options)
    return cluster.cleanup.enter_context(context)


def require_success(deployment: Deployment, *arguments: object) -> None:
    result = deployment.run_cli(*arguments)
    require_condition(result.returncode == 0, f"{arguments[0]} succeeds, but it printed {result.stderr!r}")


def create_databases(client: MongoClient, count: int, body: bytes = b"", region: str = REGIONS[0]) -> list[str]:
    """Create `count` databases with one document each, and return their names."""
    names = [f"{region}_{index}" for index in range(count)]
    client.admin.command("createDatabases", names, region=region)
    for name in names:
        client[name].entries.insert_one({"_id": name, "body": body})
    return names


def create_database(client: MongoClient, name: str) -> str | Failure:
    with pymongo.timeout(3):
        return capture_status(client.admin.command, "createDatabase", name, region=REGIONS[0])


def insert_document(client: MongoClient, name: str) -> str | Failure:
    with pymongo.timeout(3):
        return capture_status(client[name].entries.insert_one, {})


def assign_new_addresses(deployment: Deployment, names: Sequence[str]) -> None:
    for name in names:
        deployment.ports[name] = deployment.next_port
        deployment.next_port += 2
    deployment.write_configuration()


def replace_catalog_nodes(cluster: Cluster, changes_addresses: bool) -> Verdict:
    deployment = create_deployment(cluster)
    client = deployment.create_client()
    for name in deployment.list_nodes("catalog"):
        deployment.stop_nodes([name])
        deployment.erase_disks([name])
        assign_new_addresses(deployment, [name] if changes_addresses else [])
        deployment.start_node(name)
        for other in [*deployment.list_nodes("catalog"), *deployment.list_nodes("store"), FRONT]:
            if not deployment.wait_until_ready(name, 15):
                return False, f"the replacement of {name} answers {deployment.get_readiness(name)}"
            deployment.stop_nodes([other], signal.SIGTERM)
            deployment.start_node(other)
            if not deployment.wait_until_ready(other, 15):
                return False, f"after replacing {name}, the restarted {other} answers {deployment.get_readiness(other)}"
    is_serving = wait_until(lambda: create_database(client, "user_a") == "ok", 15)
    return is_serving, f"createDatabase: {create_database(client, 'user_a')}"


@pytest.mark.slow
@define_case()
def check_catalog_nodes_at_new_addresses(cluster: Cluster) -> Verdict:
    """The catalog serves after each of its nodes was replaced under its name, at an address that all nodes list."""
    return replace_catalog_nodes(cluster, changes_addresses=True)


@pytest.mark.slow
@define_case()
def check_catalog_nodes_at_new_addresses_control(cluster: Cluster) -> Verdict:
    """The same holds at unchanged addresses."""
    return replace_catalog_nodes(cluster, changes_addresses=False)


def restart_all_nodes(cluster: Cluster, changes_addresses: bool) -> Verdict:
    deployment = create_deployment(cluster)
    client = deployment.create_client()
    [name] = create_databases(client, 1)
    # A store writes its cluster-view file at most once per second.
    time.sleep(2)
    deployment.stop_nodes()
    assign_new_addresses(deployment, deployment.list_nodes("store") if changes_addresses else [])
    deployment.start_nodes()
    is_serving = wait_until(lambda: insert_document(client, name) == "ok", 20)
    return is_serving, f"insert: {insert_document(client, name)}; /ready: {deployment.get_readiness('us-east-store-0')}"


@pytest.mark.slow
@define_case()
def check_stores_restarted_at_new_addresses(cluster: Cluster) -> Verdict:
    """A region serves after all nodes restart on their disks, with new addresses of its stores in `regions`."""
    return restart_all_nodes(cluster, changes_addresses=True)


@pytest.mark.slow
@define_case()
def check_stores_restarted_at_new_addresses_control(cluster: Cluster) -> Verdict:
    """The same holds at unchanged addresses."""
    return restart_all_nodes(cluster, changes_addresses=False)


def log_to_pipe(cluster: Cluster, is_reader_stalled: bool) -> Verdict:
    deployment = create_deployment(cluster)
    deployment.stop_nodes([FRONT])
    command = [deployment.binary, *deployment.arguments[FRONT], "--config", deployment.configuration_path]
    front = cluster.cleanup.enter_context(subprocess.Popen(list(map(str, command)), stderr=subprocess.PIPE))
    cluster.cleanup.callback(front.kill)
    if not is_reader_stalled and front.stderr:
        threading.Thread(target=front.stderr.read, daemon=True).start()
    require_condition(deployment.wait_until_ready(FRONT), "the front is ready")
    client = deployment.create_client()
    [name] = create_databases(client, 1)
    command_count = 0
    while command_count < 1000 and create_database(client, f"user_{command_count}") == "ok":
        command_count += 1
    status = insert_document(deployment.create_client(), name)
    return status == "ok", f"after {command_count} createDatabase commands, another client's insert: {status}"


@pytest.mark.slow
@define_case()
def check_front_with_blocked_stderr(cluster: Cluster) -> Verdict:
    """A front serves writes while the reader of its standard error is stalled."""
    return log_to_pipe(cluster, is_reader_stalled=True)


@pytest.mark.slow
@define_case()
def check_front_with_blocked_stderr_control(cluster: Cluster) -> Verdict:
    """The same holds with a running reader."""
    return log_to_pipe(cluster, is_reader_stalled=False)


def update_roles(cluster: Cluster, repeated_field_count: int) -> Verdict:
    roles = [{"role": role, "db": "member_*"} for role in ("userAdmin", "dbOwner")]
    cluster.client.admin.command("createUser", "sign_up", pwd=PASSWORD, roles=roles)
    cluster.create_user("ada", "read", "member_1")
    service = cluster.create_client(username="sign_up", password=PASSWORD)
    elements = bson.encode({"role": "read", "db": "member_1"})[4:-1]
    elements += bson.encode({"db": "member_1"})[4:-1] * repeated_field_count
    first_role = RawBSONDocument(struct.pack("<i", len(elements) + 5) + elements + b"\0")
    status = capture_status(
        service.admin.command, "updateUser", "ada", roles=[first_role, {"role": "dbOwner", "db": "member_2"}]
    )
    is_granted = "member_2" in str(cluster.client.admin.command("usersInfo", "ada")["users"])
    with open(cluster.get_node(FRONT)["log_file"]) as log:
        time.sleep(1)
        is_logged = "member_2" in log.read()
    require_condition(is_granted or repeated_field_count, f"updateUser grants the role, but status={status}")
    return is_logged or not is_granted, f"updateUser: {status}; is_granted={is_granted}, is_logged={is_logged}"


@pytest.mark.slow
@define_case()
def check_audit_of_repeated_fields(cluster: Cluster) -> Verdict:
    """An updateUser whose first role repeats `db` 70,000 times is refused, or its second role is in the audit log."""
    return update_roles(cluster, repeated_field_count=70_000)


@pytest.mark.slow
@define_case()
def check_audit_of_repeated_fields_control(cluster: Cluster) -> Verdict:
    """The same holds without repeated fields."""
    return update_roles(cluster, repeated_field_count=0)


def restart_after_drop(cluster: Cluster, clock_step_s: int) -> Verdict:
    deadline_s, restart_delay_s = 30, 16
    deployment = create_deployment(
        cluster, store_count=5, extra_configuration=f"[storage]\nerasure_deadline_seconds = {deadline_s}"
    )
    # The others retain their logs for this store until the segments expire.
    deployment.stop_nodes(["us-east-store-4"], signal.SIGTERM)
    clock_path = cluster.temporary_directory / "clock"
    clock_path.write_bytes(struct.pack("qq", clock_step_s * 10**9, 0))
    environment = {"LD_PRELOAD": build_shim(cluster, "clock"), "POWER_CLOCK_FILE": str(clock_path)}
    client, marker, store = deployment.create_client(), os.urandom(32), "us-east-store-0"
    [name] = create_databases(client, 1, marker)
    client.drop_database(name)
    drop_time = time.monotonic()
    require_condition(count_files_with_marker(deployment.directory / store, marker), "the marker is in a file")
    time.sleep(restart_delay_s)
    deployment.stop_nodes([store])
    with mock.patch.dict(os.environ, environment):
        deployment.start_node(store)
    require_condition(deployment.wait_until_ready(store, 5), f"{store} has caught up")
    is_erased = wait_until(lambda: not count_files_with_marker(deployment.directory / store, marker), deadline_s, 0.5)
    duration_s = time.monotonic() - drop_time
    return is_erased and duration_s <= deadline_s + 1, f"is_erased={is_erased} {duration_s:.0f} s after the drop"


@pytest.mark.slow
@define_case()
def check_log_erasure_after_clock_step(cluster: Cluster) -> Verdict:
    """A dropped database leaves the files within the deadline of 30 s, if a store restarts with its clock 18 s back."""
    return restart_after_drop(cluster, clock_step_s=-18)


@pytest.mark.slow
@define_case()
def check_log_erasure_after_clock_step_control(cluster: Cluster) -> Verdict:
    """The same holds without a clock step."""
    return restart_after_drop(cluster, clock_step_s=0)


def decommission_store(cluster: Cluster, has_sync_fault: bool) -> Verdict:
    deployment = create_deployment(cluster, store_count=4, extra_configuration=ERASURE_CONFIGURATION)
    client, marker, store = deployment.create_client(), os.urandom(32), "us-east-store-0"
    fault_path = cluster.temporary_directory / "fault"
    deployment.stop_nodes([store], signal.SIGTERM)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(build_fault_shim(cluster)), DISK_FAULT_FILE=str(fault_path)):
        deployment.start_node(store)
    require_condition(deployment.wait_until_ready(store) and deployment.wait_until_healthy(), "the region is healthy")
    directory = deployment.directory / store
    names = create_databases(client, 16, marker)

    def list_generations() -> list[Path]:
        return [path for path in sorted(directory.glob("worker-0/engine/*")) if count_files_with_marker(path, marker)]

    require_condition(wait_until(lambda: len(list_generations()) >= 5, 20), f"{store} has checkpointed 5 data shards")
    faulty_generation = list_generations()[0]
    if has_sync_fault:
        fault_path.write_text(f"sync {errno.EIO} 100 engine/{faulty_generation.name}\n")
    require_success(deployment, "decommission-store", store, "--region", REGIONS[0])
    is_complete = wait_until(lambda: deployment.get_store_states().get(store) == "decommissioned", 30, 0.3)
    require_condition(is_complete, f"{store} is decommissioned")
    require_success(deployment, "decommission-store", store, "--region", REGIONS[0], "--cancel")
    for name in names:
        client.drop_database(name)
    is_erased = wait_until(lambda: set(list_generations()) <= {faulty_generation}, ERASURE_DEADLINE_S + 5, 0.5)
    readiness = deployment.get_readiness(store)[0]
    return is_erased or readiness is None, (
        f"/ready: {readiness}; faulty_generation={faulty_generation.name}; "
        f"dropped data is in {[path.name for path in list_generations()]}"
    )


@pytest.mark.slow
@define_case()
def check_failed_removal_of_one_replica(cluster: Cluster) -> Verdict:
    """A store that cannot sync the directory of one removed replica exits, or erases dropped data from the others."""
    return decommission_store(cluster, has_sync_fault=True)


@pytest.mark.slow
@define_case()
def check_failed_removal_of_one_replica_control(cluster: Cluster) -> Verdict:
    """The same holds without the fault."""
    return decommission_store(cluster, has_sync_fault=False)


def drop_on_full_disks(cluster: Cluster, written_mib: int) -> Verdict:
    deployment = create_deployment(cluster, extra_configuration=ERASURE_CONFIGURATION)
    stores = deployment.list_nodes("store")
    disks = [mount_small_disk(cluster, store, 1500) for store in stores]
    deployment.stop_nodes(stores)
    for store, disk in zip(stores, disks, strict=True):
        (deployment.directory / store).symlink_to(shutil.move(deployment.directory / store, disk / "data"))
    deployment.start_nodes(stores)
    require_condition(deployment.wait_until_healthy(), "the region is healthy on the small disks")
    client = deployment.create_client()
    dropped_name, name = create_databases(client, 2)
    for _ in range(written_mib):
        client[dropped_name].entries.insert_one({"body": os.urandom(1 << 20)})
    client.drop_database(dropped_name)
    time.sleep(ERASURE_DEADLINE_S + 2)
    for disk in disks:
        with (disk / "other-file").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, 1190 << 20)
    time.sleep(3)
    is_serving = wait_until(lambda: insert_document(client, name) == "ok", 10, 0.5)
    log_mib = [sum(path.stat().st_size for path in disk.rglob("*.log")) >> 20 for disk in disks]
    free_mib = [shutil.disk_usage(disk).free >> 20 for disk in disks]
    return is_serving, f"insert: {insert_document(client, name)}; log_mib={log_mib}, free_mib={free_mib}"


@pytest.mark.slow
@define_case()
def check_spare_log_segments_on_full_disks(cluster: Cluster) -> Verdict:
    """Stores without data accept writes if other files leave them 310 MiB, also after a dropped 300 MiB database."""
    return drop_on_full_disks(cluster, written_mib=300)


@pytest.mark.slow
@define_case()
def check_spare_log_segments_on_full_disks_control(cluster: Cluster) -> Verdict:
    """The same holds after a dropped database of 1 MiB."""
    return drop_on_full_disks(cluster, written_mib=1)


def start_store(deployment: Deployment, region: str, name: str) -> None:
    deployment.start_node(deployment.define_joining_store(region, name))
    require_condition(deployment.wait_until_ready(name), f"{name} has joined {region}")


def relocate_store(cluster: Cluster, new_name: str) -> Verdict:
    deployment = create_deployment(cluster, region_count=2)
    client, old_name = deployment.create_client(), "machine-7"
    [remote_name] = create_databases(client, 1)
    start_store(deployment, REGIONS[0], old_name)
    require_success(deployment, "decommission-store", old_name, "--region", REGIONS[0])
    is_complete = wait_until(lambda: deployment.get_store_states().get(old_name) == "decommissioned", 30, 0.3)
    require_condition(is_complete, f"{old_name} is decommissioned")
    deployment.stop_nodes([old_name], signal.SIGTERM)
    deployment.erase_disks([old_name])
    store = deployment.start_node(deployment.define_joining_store(REGIONS[1], new_name))

    def is_leading() -> bool:
        stores = client.admin.command("describeRegion", REGIONS[1])["stores"]
        return any(store["node"] == new_name and store["leaderCount"] >= 2 for store in stores)

    require_condition(wait_until(lambda: store.poll() or is_leading(), 30), f"{new_name} leads shards or has exited")
    names = create_databases(client, 16, region=REGIONS[1])
    local_client = deployment.create_client(REGIONS[1])

    def restart_stores() -> Verdict:
        # A new leader of the placement shard publishes all store records again.
        for name in deployment.initial_members[REGIONS[0]]:
            deployment.stop_nodes([name], signal.SIGTERM)
            deployment.start_node(name)
            require_condition(deployment.wait_until_ready(name), f"{name} is ready after a restart")
        local_client[remote_name].entries.find_one()
        time.sleep(3)
        if store.poll() is None:
            deployment.stop_nodes([new_name], signal.SIGTERM)
            deployment.start_node(new_name)
            if not deployment.wait_until_ready(new_name, 15):
                return False, f"the restarted {new_name} answers {deployment.get_readiness(new_name)}"
            wait_until(is_leading, 15)
        failed_names = [name for name in names if insert_document(local_client, name) != "ok"]
        failed_names = [name for name in failed_names if insert_document(local_client, name) != "ok"]
        exit_code = deployment.run_cli("status", "--check").returncode
        return not failed_names, f"inserts fail twice in {failed_names}; status --check exits with {exit_code}"

    # The outcome depends on which region's map a node receives last.
    for _ in range(3):
        is_correct, description = restart_stores()
        if not is_correct:
            break
    return is_correct, description


@pytest.mark.slow
@define_case()
def check_decommissioned_name_in_other_region(cluster: Cluster) -> Verdict:
    """A decommissioned store that is added to another region under its name is refused, or serves after restarts."""
    return relocate_store(cluster, new_name="machine-7")


@pytest.mark.slow
@define_case()
def check_decommissioned_name_in_other_region_control(cluster: Cluster) -> Verdict:
    """The same holds under another name."""
    return relocate_store(cluster, new_name="machine-8")


@contextlib.contextmanager
def pause_backup(cluster: Cluster) -> Iterator[Path]:
    """Run `backup --all`, paused after its listing and before it reads `user_a`. Yield the output path."""
    create_databases(cluster.client, 2000)
    output_path = cluster.temporary_directory / "cluster.backup"
    backup = cluster.start_process(
        "backup", "--all", "--concurrency", 1, "--output", output_path, "--dir", cluster.directory
    )

    def has_open_transaction() -> bool:
        return f"{REGIONS[0]}_" in str(cluster.client.admin.command({"currentOp": 1, "$all": True})["inprog"])

    require_condition(wait_until(has_open_transaction, 10, 0), "the backup has listed the databases")
    backup.send_signal(signal.SIGSTOP)
    yield output_path
    require_condition(not output_path.exists(), "the backup is unfinished")
    backup.send_signal(signal.SIGCONT)
    require_condition(backup.wait(60) == 0, "the backup succeeds")


def replace_during_backup(cluster: Cluster, is_replaced_after_listing: bool) -> Verdict:
    indexes_by_schema = {
        "trial": {"key": {"created_at": 1}, "name": "retention", "expireAfterSeconds": 3600},
        "premium": {"key": {"number": 1}, "name": "by_number", "unique": True},
    }
    for schema, index in indexes_by_schema.items():
        cluster.client.admin.command("applySchema", schema, collections={"entries": {"indexes": [index]}})
    entries = cluster.create_database(schema="trial").entries

    def replace_database() -> None:
        cluster.client.drop_database("user_a")
        cluster.create_database(schema="premium")
        entries.insert_many([{"number": number, "created_at": get_time(-7200)} for number in range(100)])

    if not is_replaced_after_listing:
        replace_database()
    with pause_backup(cluster) as backup_path:
        if is_replaced_after_listing:
            replace_database()
    cluster.run_cli("restore", "user_a", "--input", backup_path, "--drop")
    document_count, index_names = entries.count_documents({}), list(entries.index_information())
    schema = cluster.client.admin.command("describeDatabase", "user_a")["schema"]
    is_restored = (schema, document_count) == ("premium", 100) and "by_number" in index_names
    return is_restored, f"schema={schema}, document_count={document_count}, index_names={index_names}"


@pytest.mark.slow
@define_case()
def check_backup_of_database_replaced_after_listing(cluster: Cluster) -> Verdict:
    """A database that is recreated with another schema during a backup is restored with that schema and its data."""
    return replace_during_backup(cluster, is_replaced_after_listing=True)


@pytest.mark.slow
@define_case()
def check_backup_of_database_replaced_after_listing_control(cluster: Cluster) -> Verdict:
    """The same holds if it is recreated before the backup."""
    return replace_during_backup(cluster, is_replaced_after_listing=False)


def drop_during_backup(cluster: Cluster, auto_create_region: str) -> Verdict:
    cluster.create_database()
    cluster.run_cli("update-user", "root", "--auto-create-region", auto_create_region)
    with pause_backup(cluster):
        cluster.client.drop_database("user_a")
    is_listed = "user_a" in cluster.client.list_database_names()
    return not is_listed, f"is_listed={is_listed}"


@pytest.mark.slow
@define_case()
def check_backup_recreates_dropped_database(cluster: Cluster) -> Verdict:
    """A database that is dropped during a backup by a root user with autoCreateRegion stays dropped."""
    return drop_during_backup(cluster, auto_create_region=REGIONS[0])


@pytest.mark.slow
@define_case()
def check_backup_recreates_dropped_database_control(cluster: Cluster) -> Verdict:
    """The same holds without autoCreateRegion."""
    return drop_during_backup(cluster, auto_create_region="")


def restore_after_index_build(cluster: Cluster, document_count: int) -> Verdict:
    cluster.client.admin.command("applySchema", "app", collections={"entries": {}})
    entries = cluster.create_database(schema="app").entries
    entries.insert_many([{"title": os.urandom(500).hex()} for _ in range(document_count)])
    indexes = [{"key": {"title": 1}, "name": "by_title"}]
    cluster.client.admin.command("applySchema", "app", collections={"entries": {"indexes": indexes}})
    wait_until(lambda: "by_title" in entries.index_information(), 3)
    backup_path = cluster.temporary_directory / "user_a.backup"
    cluster.run_cli("backup", "user_a", "--output", backup_path)
    cluster.client.drop_database("user_a")
    status = cluster.run_cli("restore", "--input", backup_path, check=False)
    return status == "ok" and entries.count_documents({}) == document_count, f"restore: {status}"


@pytest.mark.slow
@define_case(cluster_arguments=SMALL_DATABASE_LIMIT)
def check_restore_after_schema_exceeds_size_limit(cluster: Cluster) -> Verdict:
    """A backup of 12 MB of documents is restorable if a schema's index adds as much, with a limit of 20 MB."""
    return restore_after_index_build(cluster, document_count=12_000)


@pytest.mark.slow
@define_case(cluster_arguments=SMALL_DATABASE_LIMIT)
def check_restore_after_schema_exceeds_size_limit_control(cluster: Cluster) -> Verdict:
    """The same holds for 8 MB."""
    return restore_after_index_build(cluster, document_count=8_000)
