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
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import bson
import pymongo
import pytest
from bson.raw_bson import RawBSONDocument

from documents import SMALL_DATABASE_LIMIT, count_files_with_marker, get_time
from faults.deployment import Deployment
from faults.disk_faults import build_fault_shim, mount_small_disk
from faults.machines import build_shim
from harness import PASSWORD, REGIONS, Client, Cluster, poll_until, require_condition
from outcomes import Failure, capture_status
from scenarios.administration import assign_new_addresses, create_databases, insert_document
from scenarios.operations import create_deployment, require_success

FRONT = "us-east-front-0"
ERASURE_DEADLINE_S = 15
ERASURE_CONFIGURATION = f"[storage]\nerasure_deadline_seconds = {ERASURE_DEADLINE_S}"


def create_database(client: Client, name: str) -> str | Failure:
    with pymongo.timeout(3):
        return capture_status(client.admin.command, "createDatabase", name, region=REGIONS[0])


@pytest.mark.slow
@pytest.mark.parametrize("changes_addresses", [True, False], ids=["trigger", "control"])
def test_catalog_nodes_at_new_addresses(small_cluster: Cluster, changes_addresses: bool) -> None:
    """The catalog serves after each of its nodes was replaced under its name, at an address that all nodes list.

    Control: the same holds at unchanged addresses.
    """
    deployment = create_deployment(small_cluster)
    client = deployment.create_client()
    for name in deployment.list_nodes("catalog"):
        deployment.stop_nodes([name])
        deployment.erase_disks([name])
        assign_new_addresses(deployment, [name] if changes_addresses else [])
        deployment.start_node(name)
        for other in [*deployment.list_nodes("catalog"), *deployment.list_nodes("store"), FRONT]:
            if not deployment.wait_until_ready(name, 15):
                pytest.fail(f"the replacement of {name} answers {deployment.get_readiness(name)}")
            deployment.stop_nodes([other], signal.SIGTERM)
            deployment.start_node(other)
            if not deployment.wait_until_ready(other, 15):
                pytest.fail(f"after replacing {name}, the restarted {other} answers {deployment.get_readiness(other)}")
    is_serving = poll_until(lambda: create_database(client, "user_a") == "ok", 15)
    description = f"createDatabase: {create_database(client, 'user_a')}"
    assert is_serving, description


@pytest.mark.slow
@pytest.mark.parametrize("changes_addresses", [True, False], ids=["trigger", "control"])
def test_stores_restarted_at_new_addresses(small_cluster: Cluster, changes_addresses: bool) -> None:
    """A region serves after all nodes restart on their disks, with new addresses of its stores in `regions`.

    Control: the same holds at unchanged addresses.
    """
    deployment = create_deployment(small_cluster)
    client = deployment.create_client()
    [name] = create_databases(client, 1)
    # A store writes its cluster-view file at most once per second.
    time.sleep(2)
    deployment.stop_nodes()
    assign_new_addresses(deployment, deployment.list_nodes("store") if changes_addresses else [])
    deployment.start_nodes()
    is_serving = poll_until(lambda: insert_document(client, name) == "ok", 20)
    description = f"insert: {insert_document(client, name)}; /ready: {deployment.get_readiness('us-east-store-0')}"
    assert is_serving, description


@pytest.mark.slow
@pytest.mark.parametrize("is_reader_stalled", [True, False], ids=["trigger", "control"])
def test_front_with_blocked_stderr(small_cluster: Cluster, is_reader_stalled: bool) -> None:
    """A front serves writes while the reader of its standard error is stalled.

    Control: the same holds with a running reader.
    """
    deployment = create_deployment(small_cluster)
    deployment.stop_nodes([FRONT])
    command = [deployment.binary, *deployment.arguments[FRONT], "--config", deployment.configuration_path]
    front = small_cluster.cleanup.enter_context(subprocess.Popen(list(map(str, command)), stderr=subprocess.PIPE))
    small_cluster.cleanup.callback(front.kill)
    if not is_reader_stalled and front.stderr:
        threading.Thread(target=front.stderr.read, daemon=True).start()
    require_condition(deployment.wait_until_ready(FRONT), "the front is ready")
    client = deployment.create_client()
    [name] = create_databases(client, 1)
    command_count = 0
    while command_count < 1000 and create_database(client, f"user_{command_count}") == "ok":
        command_count += 1
    status = insert_document(deployment.create_client(), name)
    assert status == "ok", f"after {command_count} createDatabase commands, another client's insert: {status}"


@pytest.mark.slow
@pytest.mark.parametrize("repeated_field_count", [70_000, 0], ids=["trigger", "control"])
def test_audit_of_repeated_fields(small_cluster: Cluster, repeated_field_count: int) -> None:
    """An updateUser whose first role repeats `db` 70,000 times is rejected, or its second role is in the audit log.

    Control: the same holds without repeated fields.
    """
    roles = [{"role": role, "db": "member_*"} for role in ("userAdmin", "dbOwner")]
    small_cluster.client.admin.command("createUser", "sign_up", pwd=PASSWORD, roles=roles)
    small_cluster.create_user("ada", "read", "member_1")
    service = small_cluster.connect_client(username="sign_up", password=PASSWORD)
    elements = bson.encode({"role": "read", "db": "member_1"})[4:-1]
    elements += bson.encode({"db": "member_1"})[4:-1] * repeated_field_count
    first_role = RawBSONDocument(struct.pack("<i", len(elements) + 5) + elements + b"\0")
    status = capture_status(
        service.admin.command, "updateUser", "ada", roles=[first_role, {"role": "dbOwner", "db": "member_2"}]
    )
    is_granted = "member_2" in str(small_cluster.client.admin.command("usersInfo", "ada")["users"])
    with open(small_cluster.get_node(FRONT).log_file) as log:
        time.sleep(1)
        is_logged = "member_2" in log.read()
    require_condition(is_granted or repeated_field_count, f"updateUser grants the role, but status={status}")
    assert is_logged or not is_granted, f"updateUser: {status}; is_granted={is_granted}, is_logged={is_logged}"


@pytest.mark.slow
@pytest.mark.parametrize("clock_step_s", [-18, 0], ids=["trigger", "control"])
def test_log_erasure_after_clock_step(small_cluster: Cluster, clock_step_s: int) -> None:
    """A dropped database leaves the files within the deadline of 30 s, if a store restarts with its clock 18 s back.

    Control: the same holds without a clock step.
    """
    deadline_s, restart_delay_s = 30, 16
    deployment = create_deployment(
        small_cluster, store_count=5, extra_configuration=f"[storage]\nerasure_deadline_seconds = {deadline_s}"
    )
    # The others retain their logs for this store until the segments expire.
    deployment.stop_nodes(["us-east-store-4"], signal.SIGTERM)
    clock_path = small_cluster.temporary_directory / "clock"
    clock_path.write_bytes(struct.pack("qq", clock_step_s * 10**9, 0))
    environment = {"LD_PRELOAD": build_shim(small_cluster, "clock"), "POWER_CLOCK_FILE": str(clock_path)}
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
    is_erased = poll_until(lambda: not count_files_with_marker(deployment.directory / store, marker), deadline_s, 0.5)
    duration_s = time.monotonic() - drop_time
    assert is_erased and duration_s <= deadline_s + 1, f"is_erased={is_erased} {duration_s:.0f} s after the drop"


@pytest.mark.slow
@pytest.mark.parametrize("has_sync_fault", [True, False], ids=["trigger", "control"])
def test_failed_removal_of_one_replica(small_cluster: Cluster, has_sync_fault: bool) -> None:
    """A store that cannot sync the directory of one removed replica exits, or erases dropped data from the others.

    Control: the same holds without the fault.
    """
    deployment = create_deployment(small_cluster, store_count=4, extra_configuration=ERASURE_CONFIGURATION)
    client, marker, store = deployment.create_client(), os.urandom(32), "us-east-store-0"
    fault_path = small_cluster.temporary_directory / "fault"
    deployment.stop_nodes([store], signal.SIGTERM)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(build_fault_shim(small_cluster)), DISK_FAULT_FILE=str(fault_path)):
        deployment.start_node(store)
    require_condition(deployment.wait_until_ready(store) and deployment.wait_until_healthy(), "the region is healthy")
    directory = deployment.directory / store
    names = create_databases(client, 16, marker)

    def list_generations() -> list[Path]:
        return [path for path in sorted(directory.glob("worker-0/engine/*")) if count_files_with_marker(path, marker)]

    require_condition(poll_until(lambda: len(list_generations()) >= 5, 20), f"{store} has checkpointed 5 data shards")
    faulty_generation = list_generations()[0]
    if has_sync_fault:
        fault_path.write_text(f"sync {errno.EIO} 100 engine/{faulty_generation.name}\n")
    require_success(deployment, "decommission-store", store, "--region", REGIONS[0])
    is_complete = poll_until(lambda: deployment.get_store_states().get(store) == "decommissioned", 30, 0.3)
    require_condition(is_complete, f"{store} is decommissioned")
    require_success(deployment, "decommission-store", store, "--region", REGIONS[0], "--cancel")
    for name in names:
        client.drop_database(name)
    is_erased = poll_until(lambda: set(list_generations()) <= {faulty_generation}, ERASURE_DEADLINE_S + 5, 0.5)
    readiness = deployment.get_readiness(store)[0]
    description = (
        f"/ready: {readiness}; faulty_generation={faulty_generation.name}; "
        f"dropped data is in {[path.name for path in list_generations()]}"
    )
    assert is_erased or readiness is None, description


@pytest.mark.slow
@pytest.mark.parametrize("written_mib", [300, 1], ids=["trigger", "control"])
def test_spare_log_segments_on_full_disks(small_cluster: Cluster, written_mib: int) -> None:
    """Stores without data accept writes if other files leave them 310 MiB, also after a dropped 300 MiB database.

    Control: the same holds after a dropped database of 1 MiB.
    """
    deployment = create_deployment(small_cluster, extra_configuration=ERASURE_CONFIGURATION)
    stores = deployment.list_nodes("store")
    disks = [mount_small_disk(small_cluster, store, 1500) for store in stores]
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
    is_serving = poll_until(lambda: insert_document(client, name) == "ok", 10, 0.5)
    log_mib = [sum(path.stat().st_size for path in disk.rglob("*.log")) >> 20 for disk in disks]
    free_mib = [shutil.disk_usage(disk).free >> 20 for disk in disks]
    description = f"insert: {insert_document(client, name)}; log_mib={log_mib}, free_mib={free_mib}"
    assert is_serving, description


def start_store(deployment: Deployment, region: str, name: str) -> None:
    deployment.start_node(deployment.define_joining_store(region, name))
    require_condition(deployment.wait_until_ready(name), f"{name} has joined {region}")


@pytest.mark.slow
@pytest.mark.parametrize("new_name", ["machine-7", "machine-8"], ids=["trigger", "control"])
def test_decommissioned_name_in_other_region(small_cluster: Cluster, new_name: str) -> None:
    """A decommissioned store that is added to another region under its name is rejected, or serves after restarts.

    Control: the same holds under another name.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    client, old_name = deployment.create_client(), "machine-7"
    [remote_name] = create_databases(client, 1)
    start_store(deployment, REGIONS[0], old_name)
    require_success(deployment, "decommission-store", old_name, "--region", REGIONS[0])
    is_complete = poll_until(lambda: deployment.get_store_states().get(old_name) == "decommissioned", 30, 0.3)
    require_condition(is_complete, f"{old_name} is decommissioned")
    deployment.stop_nodes([old_name], signal.SIGTERM)
    deployment.erase_disks([old_name])
    store = deployment.start_node(deployment.define_joining_store(REGIONS[1], new_name))

    def is_leading() -> bool:
        stores = client.admin.command("describeRegion", REGIONS[1])["stores"]
        return any(store["node"] == new_name and store["leaderCount"] >= 2 for store in stores)

    require_condition(poll_until(lambda: store.poll() or is_leading(), 30), f"{new_name} leads shards or has exited")
    names = create_databases(client, 16, region=REGIONS[1])
    local_client = deployment.create_client(REGIONS[1])

    def restart_stores() -> tuple[bool, str]:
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
            poll_until(is_leading, 15)
        failed_names = [name for name in names if insert_document(local_client, name) != "ok"]
        failed_names = [name for name in failed_names if insert_document(local_client, name) != "ok"]
        exit_code = deployment.run_cli("status", "--check").returncode
        return not failed_names, f"inserts fail twice in {failed_names}; status --check exits with {exit_code}"

    # The outcome depends on which region's map a node receives last.
    for _ in range(3):
        is_correct, description = restart_stores()
        if not is_correct:
            break
    assert is_correct, description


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

    require_condition(poll_until(has_open_transaction, 10, 0), "the backup has listed the databases")
    backup.send_signal(signal.SIGSTOP)
    yield output_path
    require_condition(not output_path.exists(), "the backup is unfinished")
    backup.send_signal(signal.SIGCONT)
    require_condition(backup.wait(60) == 0, "the backup succeeds")


@pytest.mark.slow
@pytest.mark.parametrize("is_replaced_after_listing", [True, False], ids=["trigger", "control"])
def test_backup_of_database_replaced_after_listing(small_cluster: Cluster, is_replaced_after_listing: bool) -> None:
    """A database that is recreated with another schema during a backup is restored with that schema and its data.

    Control: the same holds if it is recreated before the backup.
    """
    indexes_by_schema = {
        "trial": {"key": {"created_at": 1}, "name": "retention", "expireAfterSeconds": 3600},
        "premium": {"key": {"number": 1}, "name": "by_number", "unique": True},
    }
    for schema, index in indexes_by_schema.items():
        small_cluster.client.admin.command("applySchema", schema, collections={"entries": {"indexes": [index]}})
    entries = small_cluster.create_named_database(schema="trial").entries

    def replace_database() -> None:
        small_cluster.client.drop_database("user_a")
        small_cluster.create_named_database(schema="premium")
        entries.insert_many([{"number": number, "created_at": get_time(-7200)} for number in range(100)])

    if not is_replaced_after_listing:
        replace_database()
    with pause_backup(small_cluster) as backup_path:
        if is_replaced_after_listing:
            replace_database()
    small_cluster.run_cli("restore", "user_a", "--input", backup_path, "--drop")
    document_count, index_names = entries.count_documents({}), list(entries.index_information())
    schema = small_cluster.client.admin.command("describeDatabase", "user_a")["schema"]
    is_restored = (schema, document_count) == ("premium", 100) and "by_number" in index_names
    assert is_restored, f"schema={schema}, document_count={document_count}, index_names={index_names}"


@pytest.mark.slow
@pytest.mark.parametrize("auto_create_region", [REGIONS[0], ""], ids=["trigger", "control"])
def test_backup_recreates_dropped_database(small_cluster: Cluster, auto_create_region: str) -> None:
    """A database that is dropped during a backup by a root user with autoCreateRegion stays dropped.

    Control: the same holds without autoCreateRegion.
    """
    small_cluster.create_named_database()
    small_cluster.run_cli("update-user", "root", "--auto-create-region", auto_create_region)
    with pause_backup(small_cluster):
        small_cluster.client.drop_database("user_a")
    is_listed = "user_a" in small_cluster.client.list_database_names()
    assert not is_listed, f"is_listed={is_listed}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_DATABASE_LIMIT)
@pytest.mark.parametrize("document_count", [12_000, 8_000], ids=["trigger", "control"])
def test_restore_after_schema_exceeds_size_limit(small_cluster: Cluster, document_count: int) -> None:
    """A backup of 12 MB of documents is restorable if a schema's index adds as much, with a limit of 20 MB.

    Control: the same holds for 8 MB.
    """
    small_cluster.client.admin.command("applySchema", "app", collections={"entries": {}})
    entries = small_cluster.create_named_database(schema="app").entries
    entries.insert_many([{"title": os.urandom(500).hex()} for _ in range(document_count)])
    indexes = [{"key": {"title": 1}, "name": "by_title"}]
    small_cluster.client.admin.command("applySchema", "app", collections={"entries": {"indexes": indexes}})
    poll_until(lambda: "by_title" in entries.index_information(), 3)
    backup_path = small_cluster.temporary_directory / "user_a.backup"
    small_cluster.run_cli("backup", "user_a", "--output", backup_path)
    small_cluster.client.drop_database("user_a")
    status = small_cluster.run_cli("restore", "--input", backup_path, check=False)
    assert status == "ok" and entries.count_documents({}) == document_count, f"restore: {status}"
