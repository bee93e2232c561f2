# mypy: disable-error-code="method-assign, no-any-return"
"""Checks the operator's procedures with unreachable stores, lost or full disks, slow links and few file descriptors.

Needs `prlimit` and `unshare` on PATH.
"""

import os
import resource
import shutil
import signal
import subprocess
import time
from collections import Counter
from typing import Any

import pytest

from faults.deployment import Deployment
from faults.disk_faults import RateLimitedLink
from harness import PASSWORD, REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_status
from scenarios.operations import FRONT, create_databases, create_deployment, read_ids, require_success, restart_in_turn
from scenarios.small_disks import (
    SMALL_DISK_CONFIGURATION,
    fill_databases,
    limit_region_bandwidth,
    mount_volumes_in_turn,
    move_to_small_disks,
    start_without_volumes,
)

DATABASE_NAMES = [f"user_{index}" for index in range(6)]
# Exceeds the return of a restarted store's leaders, plus the lifetime of a revocation proof.
LEADER_RETURN_DELAY_S = 20


def issue_certificate(deployment: Deployment, name: str, host: str) -> None:
    require_success(deployment, "generate-certificate", name, "--dir", deployment.directory, "--hosts", host)


def enable_tls(deployment: Deployment) -> None:
    deployment.stop_nodes()
    for name, arguments in deployment.arguments.items():
        issue_certificate(deployment, name, "127.0.0.1")
        for key, file_name in (("ca", "ca.pem"), ("certificate", f"{name}.crt"), ("key", f"{name}.key")):
            arguments.extend(["--set", f"tls.{key}_file={deployment.directory / file_name}"])
    uri = f"{deployment.get_uri()}&tls=true&tlsCAFile={deployment.directory / 'ca.pem'}"
    deployment.get_uri = lambda region=REGIONS[0]: uri
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy with TLS")


def list_shards(deployment: Deployment) -> list[dict[str, Any]]:
    return deployment.create_client().admin.command("describeRegion", REGIONS[0])["shards"]


def find_directory_leader(deployment: Deployment) -> str:
    return next(shard["leader"] for shard in list_shards(deployment) if shard["id"] == "1-0")


def assert_reads_after_restart(deployment: Deployment, store: str, *arguments: object) -> None:
    client = deployment.create_client()
    create_databases(client, DATABASE_NAMES)
    deployment.stop_nodes([store], signal.SIGTERM)
    deployment.start_node(store, *arguments)
    time.sleep(LEADER_RETURN_DELAY_S)
    reads = [read_ids(client[name].entries) for name in DATABASE_NAMES]
    description = (
        f"the reads return {reads}; /ready answers {deployment.get_readiness(store)[0]} on {store} and "
        f"{deployment.get_readiness(FRONT)[0]} on the front"
    )
    assert reads == [[name] for name in DATABASE_NAMES], description


@pytest.mark.slow
@pytest.mark.parametrize("host", ["localhost", "127.0.0.1"], ids=["trigger", "control"])
def test_certificate_for_another_host(small_cluster: Cluster, host: str) -> None:
    """A region serves although the renewed certificate of one of its three stores names another host.

    Control: a region serves after the certificate of one store was renewed for the host of its address.
    """
    deployment = create_deployment(small_cluster)
    enable_tls(deployment)
    store = find_directory_leader(deployment)
    issue_certificate(deployment, store, host)
    assert_reads_after_restart(deployment, store)


@pytest.mark.slow
@pytest.mark.parametrize("is_reachable", [False, True], ids=["trigger", "control"])
def test_store_without_inbound_connections(small_cluster: Cluster, is_reachable: bool) -> None:
    """A region serves although one of its three stores can open connections, but its address rejects them.

    Control: a region serves after one store has restarted with --listen set to its address.
    """
    deployment = create_deployment(small_cluster)
    store = find_directory_leader(deployment)
    port = deployment.ports[store]
    listen_port = port if is_reachable else deployment.next_port
    arguments = ["--listen", f"127.0.0.1:{listen_port}", "--metrics-listen", f"127.0.0.1:{port + 1}"]
    assert_reads_after_restart(deployment, store, *arguments)


@pytest.mark.slow
@pytest.mark.parametrize("descriptor_limit", [3, 1024], ids=["trigger", "control"])
def test_store_without_descriptors_keeps_leaders(small_cluster: Cluster, descriptor_limit: int) -> None:
    """A restarted front serves although one of three stores has no file descriptor with which to accept it.

    Control: a restarted front serves beside a store with a limit of 1,024 file descriptors.
    """
    deployment = create_deployment(small_cluster)
    create_databases(deployment.create_client(), DATABASE_NAMES)
    pid = deployment.processes[find_directory_leader(deployment)].pid
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    deployment.stop_nodes([FRONT], signal.SIGTERM)
    deployment.start_node(FRONT)
    time.sleep(LEADER_RETURN_DELAY_S)
    client = deployment.create_client()
    reads = [read_ids(client[name].entries) for name in DATABASE_NAMES]
    assert reads == [[name] for name in DATABASE_NAMES], f"the reads return {reads}"


@pytest.mark.slow
@pytest.mark.parametrize("extra_configuration", ["", "max_copies_per_store = 200"], ids=["trigger", "control"])
def test_replacement_of_lost_stores(small_cluster: Cluster, extra_configuration: str) -> None:
    """After --lost-nodes, two stores that join 3 s apart give every shard three replicas again.

    Control: every shard gets three replicas again if placement.max_copies_per_store exceeds the number of shards.
    """
    configuration = f"[placement]\ndead_store_timeout_ms = 3000\nmin_shard_count = 48\n{extra_configuration}"
    deployment = create_deployment(small_cluster, extra_configuration=configuration)
    client = deployment.create_client()
    create_databases(client, DATABASE_NAMES)
    survivor, *lost_stores = deployment.list_nodes("store")
    deployment.stop_nodes([survivor, *lost_stores])
    deployment.start_survivor(survivor, lost_stores)
    require_condition(deployment.wait_until_ready(survivor), "the survivor serves after the override")
    is_dead = poll_until(lambda: list(deployment.get_store_states().values()).count("dead") == 2, 30, 0.5)
    require_condition(is_dead, "the lost stores count as dead")
    for name in ("us-east-store-3", "us-east-store-4"):
        deployment.start_node(deployment.define_joining_store(REGIONS[0], name))
        require_condition(deployment.wait_until_ready(name), f"{name} has joined")
        time.sleep(3)
    for name in lost_stores:
        require_success(deployment, "decommission-store", name, "--region", REGIONS[0])
    is_healthy = deployment.wait_until_healthy()
    shard_counts = Counter(
        sum(replica["state"] == "healthy" for replica in shard["replicas"]) for shard in list_shards(deployment)
    )
    description = f"shards by healthy replica count: {dict(shard_counts)}; {deployment.get_store_states()}"
    assert is_healthy, description


@pytest.mark.slow
@pytest.mark.parametrize("unmounted_count", [3, 1], ids=["trigger", "control"])
def test_remounted_data_directories(small_cluster: Cluster, unmounted_count: int) -> None:
    """No databases are mixed after all stores ran on empty directories and got theirs back in turn.

    Control: no databases are mixed after one store ran on an empty directory and got its own back.
    """
    deployment = create_deployment(small_cluster)
    client, stores = deployment.create_client(), deployment.list_nodes("store")[:unmounted_count]
    create_databases(client, DATABASE_NAMES)
    client.admin.command("createUser", "alice", pwd=PASSWORD, roles=[{"role": "read", "db": "user_*"}])
    is_healthy = start_without_volumes(deployment, stores)
    if is_healthy:
        client, other_names = deployment.create_client(), [f"other_{index}" for index in range(6)]
        create_databases(client, other_names)
        for name in other_names * 20:
            client[name].entries.update_one({}, {"$inc": {"count": 1}})
    exited_stores = mount_volumes_in_turn(deployment, stores)
    reader = deployment.create_client(username="alice", password=PASSWORD)
    reads = [read_ids(reader[name].entries) for name in DATABASE_NAMES]
    assert reads == [[name] for name in DATABASE_NAMES], (
        f"is_healthy={is_healthy} on the empty directories; exited_stores={exited_stores}; alice reads {reads}"
    )


@pytest.mark.slow
@pytest.mark.parametrize("returns_disk", [True, False], ids=["trigger", "control"])
def test_catalog_disk_from_before_recovery(small_cluster: Cluster, returns_disk: bool) -> None:
    """Revocations and databases survive if the catalog recovers on empty disks, and one node gets its old disk back.

    Control: Revocations and databases survive if the catalog recovers on empty disks, and stays on them.
    """
    deployment = create_deployment(small_cluster)
    client, catalog_nodes = deployment.create_client(), deployment.list_nodes("catalog")
    create_databases(client, [f"user_{index}" for index in range(15)])
    client.admin.command("createUser", "alice", pwd=PASSWORD, roles=[{"role": "read", "db": "user_*"}])
    require_condition(start_without_volumes(deployment, catalog_nodes), "the catalog recovers from the directory")
    client, other_names = deployment.create_client(), [f"other_{index}" for index in range(40)]
    client.admin.command("dropUser", "alice")
    create_databases(client, other_names)
    exited_nodes = mount_volumes_in_turn(deployment, catalog_nodes[:1] if returns_disk else [])
    if deployment.processes[catalog_nodes[0]].poll() is not None:
        last_lines = deployment.read_log(catalog_nodes[0])[-5:]
        if exited_nodes != catalog_nodes[:1] or not any("lacks entry" in line for line in last_lines):
            pytest.fail(f"undocumented exit: {exited_nodes=}, {last_lines=}")
        # docs/operations/recovery.md prescribes an empty data directory after this exit.
        deployment.erase_disks(exited_nodes)
        deployment.start_nodes(exited_nodes)
        if not deployment.wait_until_healthy():
            pytest.fail(f"{catalog_nodes[0]} is not rebuilt on an empty data directory")
    # The restarts make the first node the leader at some time.
    for name in catalog_nodes[1:] * 3:
        restart_in_turn(deployment, [name])
        if set(other_names) - set(client.list_database_names()):
            break
    read = read_ids(deployment.create_client(username="alice", password=PASSWORD).user_0.entries)
    client.admin.command("createDatabases", other_names, region=REGIONS[0])
    time.sleep(1)
    emptied_names = [name for name in other_names if read_ids(client[name].entries) != [name]]
    assert read == "error 18" and not emptied_names, (
        f"exited_nodes={exited_nodes}; the dropped user reads {read}; a repeated create has emptied {emptied_names}"
    )


@pytest.mark.parametrize(
    "min_shard_count", [pytest.param(12, id="trigger"), pytest.param(6, id="control", marks=pytest.mark.slow)]
)
def test_restore_of_lost_region(small_cluster: Cluster, min_shard_count: int) -> None:
    """All databases of a region that had gained shards can be restored after the loss of all its disks.

    Control: all databases of a region with its initial shards can be restored after the loss of all its disks.
    """
    deployment, region = create_deployment(small_cluster, region_count=2), REGIONS[1]
    require_success(deployment, "configure-region", region, "--min-shards", min_shard_count)
    # The catalog asks for a region's shards every 2 s.
    time.sleep(5)
    client, names = deployment.create_client(), [f"user_{index}" for index in range(12)]
    create_databases(client, names, region)
    path, stores = deployment.directory / "backup", deployment.initial_members[region]
    require_success(deployment, "backup", "--all", "--output", path)
    deployment.stop_nodes(stores)
    deployment.erase_disks(stores)
    deployment.start_nodes(stores)
    deployment.run_init("--region", region)
    require_condition(deployment.wait_until_healthy(), "the region is created again")
    process = deployment.start_cli("restore", "--input", path, "--drop")
    poll_until(lambda: process.poll() is not None, 45)
    failed_names = [name for name in names if read_ids(client[name].entries) != [name]]
    assert not failed_names, f"the restore's exit code after 45 s is {process.poll()}; unreadable: {failed_names}"


def move_into_small_region(cluster: Cluster, database_count: int, *, must_stay_writable: bool = False) -> None:
    deployment = create_deployment(cluster, region_count=2, extra_configuration=SMALL_DISK_CONFIGURATION)
    disks = move_to_small_disks(cluster, deployment, deployment.initial_members[REGIONS[1]], 100)
    client, names = deployment.create_client(), fill_databases(deployment, database_count, document_count=2000)
    create_databases(client, ["bystander"], REGIONS[1])
    require_success(deployment, "move-database", *names, "--to-region", REGIONS[1], "--no-wait")
    if must_stay_writable:
        is_rejected = poll_until(lambda: capture_status(client.bystander.entries.insert_one, {}) != "ok", 30, 0.2)
        free_mib = [shutil.disk_usage(disk).free >> 20 for disk in disks]
        status = capture_status(client.bystander.entries.insert_one, {})
        assert not is_rejected, f"is_refused={is_rejected}; free MiB: {free_mib}; the next insert returns {status}"
        return
    time.sleep(10)
    is_writable = poll_until(lambda: capture_status(client.bystander.entries.insert_one, {}) == "ok", 50, 1)
    move_count = len(client.admin.command("listMoves")["moves"])
    # The control shows that six databases leave most of each disk free.
    description = (
        f"{move_count} of {database_count} moves are unfinished; is_writable={is_writable}; "
        f"free MiB: {[shutil.disk_usage(disk).free >> 20 for disk in disks]}"
    )
    assert is_writable or database_count - move_count > 6, description


@pytest.mark.slow
@pytest.mark.parametrize("database_count", [36, 6], ids=["trigger", "control"])
def test_moves_beyond_target_capacity(small_cluster: Cluster, database_count: int) -> None:
    """With moves of 144 MB into disks of 100 MiB, unfinished copies do not block all writes there for 60 s.

    Control: a region with disks of 100 MiB accepts writes after moves of 24 MB into it.
    """
    move_into_small_region(small_cluster, database_count)


@pytest.mark.slow
@pytest.mark.parametrize("database_count", [36, 6], ids=["trigger", "control"])
def test_writes_during_excess_moves(small_cluster: Cluster, database_count: int) -> None:
    """With moves of 144 MB into disks of 100 MiB, another database there accepts every write for 30 s.

    Control: with moves of 24 MB into disks of 100 MiB, another database there accepts every write for 30 s.
    """
    move_into_small_region(small_cluster, database_count, must_stay_writable=True)


@pytest.mark.manual
@pytest.mark.parametrize("extra_configuration", ["", "[placement]\nreplica_count = 3"], ids=["trigger", "control"])
def test_fifth_store_beside_nearly_full_disks(small_cluster: Cluster, extra_configuration: str) -> None:
    """Adding a fifth store to four whose disks are over three quarters full does not make writes fail.

    Control: with placement.replica_count = 3, a fifth store frees space on the other four.
    """
    deployment = create_deployment(
        small_cluster, store_count=4, extra_configuration=SMALL_DISK_CONFIGURATION + extra_configuration
    )
    disks = move_to_small_disks(small_cluster, deployment, deployment.list_nodes("store"), 300)
    client, names = deployment.create_client(), [f"user_{index}" for index in range(8)]
    create_databases(client, names)

    def insert_round() -> int:
        """Insert 250 kB into each database, and return the number of rejections."""
        time.sleep(0.2)
        return sum(
            capture_status(client[name].entries.insert_one, {"body": os.urandom(250_000)}) != "ok" for name in names
        )

    def list_free_mib() -> list[int]:
        return [shutil.disk_usage(disk).free >> 20 for disk in disks]

    # Each store holds three quarters of these 128 MB.
    require_condition(sum(insert_round() for _ in range(64)) == 0, "four stores accept 128 MB")
    time.sleep(15)
    for disk in disks:
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 60_000_000))
    initial_free_mib = list_free_mib()
    deployment.start_node(deployment.define_joining_store(REGIONS[0], "us-east-store-4"))
    time.sleep(30)
    rejection_count = sum(insert_round() for _ in range(12))
    is_healthy = deployment.wait_until_healthy(30)
    print(
        f"the free MiB went from {initial_free_mib} to {list_free_mib()}; {rejection_count} of 96 later inserts were "
        f"refused; is_healthy={is_healthy}"
    )
    assert rejection_count == 0 and is_healthy


def limit_client_bandwidth(cluster: Cluster, deployment: Deployment, bytes_per_second: int) -> RateLimitedLink:
    link = RateLimitedLink(bytes_per_second)
    link.forward_port(cluster, deployment.next_port, deployment.ports[FRONT])
    deployment.ports[FRONT] = deployment.next_port
    return link


def back_up_over_slow_link(cluster: Cluster, *options: object) -> None:
    deployment = create_deployment(cluster)
    fill_databases(deployment, database_count=36, document_count=2000)
    link = limit_client_bandwidth(cluster, deployment, 1_250_000)
    result = deployment.run_cli("backup", "--all", "--output", deployment.directory / "backup", *options, timeout_s=600)
    print(f"exit {result.returncode} after {link.forwarded_bytes} bytes: {result.stderr}")
    assert result.returncode == 0


@pytest.mark.manual
def test_backup_over_slow_link(small_cluster: Cluster) -> None:
    """A backup of 36 databases of 4 MB succeeds over a link of 10 Mbit/s."""
    back_up_over_slow_link(small_cluster)


@pytest.mark.manual
def test_backup_over_slow_link_control(small_cluster: Cluster) -> None:
    """A backup of 36 databases of 4 MB succeeds over a link of 10 Mbit/s with --concurrency 4."""
    back_up_over_slow_link(small_cluster, "--concurrency", 4)


@pytest.mark.manual
@pytest.mark.parametrize("bytes_per_second", [375_000, 5_000_000], ids=["trigger", "control"])
def test_restore_over_slow_link(small_cluster: Cluster, bytes_per_second: int) -> None:
    """A restore of 12 databases of 4 MB succeeds over a link of 3 Mbit/s.

    Control: a restore of 12 databases of 4 MB succeeds over a link of 40 Mbit/s.
    """
    deployment = create_deployment(small_cluster)
    fill_databases(deployment, database_count=12, document_count=2000)
    require_success(deployment, "backup", "--all", "--output", deployment.directory / "backup")
    link = limit_client_bandwidth(small_cluster, deployment, bytes_per_second)
    result = deployment.run_cli("restore", "--drop", "--input", deployment.directory / "backup", timeout_s=600)
    print(f"exit {result.returncode} after {link.forwarded_bytes} bytes: {result.stderr}")
    assert result.returncode == 0


@pytest.mark.parametrize(
    "batch_size", [pytest.param(12, id="trigger"), pytest.param(1, id="control", marks=pytest.mark.slow)]
)
def test_concurrent_moves_over_slow_link(small_cluster: Cluster, batch_size: int) -> None:
    """One command moves 12 idle databases of 4 MB over a link of 10 Mbit/s.

    Control: 12 idle databases of 4 MB move one at a time over a link of 10 Mbit/s.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    names = fill_databases(deployment, database_count=12, document_count=2000, region=REGIONS[1])
    link = limit_region_bandwidth(small_cluster, deployment, 1_250_000)
    for index in range(0, len(names), batch_size):
        batch = names[index : index + batch_size]
        try:
            result = deployment.run_cli("move-database", *batch, "--to-region", REGIONS[0], timeout_s=300)
        except subprocess.TimeoutExpired:
            pytest.fail(f"the moves have not finished after 300 s and {link.forwarded_bytes} bytes")
        if result.returncode != 0:
            break
    assert result.returncode == 0, f"after {link.forwarded_bytes} bytes: {result.stdout} {result.stderr[:150]}"


@pytest.mark.parametrize(
    "concurrency", [pytest.param(6, id="trigger"), pytest.param(1, id="control", marks=pytest.mark.slow)]
)
def test_backup_of_region_behind_slow_link(small_cluster: Cluster, concurrency: int) -> None:
    """Six concurrent reads of 4 MB over a link of 10 Mbit/s do not make their region count as unreachable.

    Control: Six consecutive reads of 4 MB succeed over a link of 10 Mbit/s.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    fill_databases(deployment, database_count=6, document_count=2000, region=REGIONS[1])
    link, path = limit_region_bandwidth(small_cluster, deployment, 1_250_000), deployment.directory / "backup"
    result = deployment.run_cli("backup", "--all", "--output", path, "--concurrency", concurrency)
    assert result.returncode == 0, f"exit {result.returncode} after {link.forwarded_bytes} bytes: {result.stderr}"


@pytest.mark.slow
@pytest.mark.parametrize("soft_limit", [256, 1024], ids=["trigger", "control"])
def test_backup_with_few_descriptors(small_cluster: Cluster, soft_limit: int) -> None:
    """A backup of 600 small databases succeeds with a soft limit of 256 file descriptors.

    Control: a backup of 600 small databases succeeds with a soft limit of 1,024 file descriptors.
    """
    deployment = create_deployment(small_cluster)
    fill_databases(deployment, database_count=600, document_count=1)
    command = ["prlimit", f"--nofile={soft_limit}:", deployment.binary, "backup", "--all"]
    command += ["--output", str(deployment.directory / "backup"), "--uri", deployment.get_uri()]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=45, check=False)
    except subprocess.TimeoutExpired:
        pytest.fail("the backup has not finished after 45 s")
    assert result.returncode == 0, f"exit {result.returncode}: {result.stderr}"


@pytest.mark.slow
@pytest.mark.parametrize("depth", [199, 90], ids=["trigger", "control"])
def test_restore_of_deep_validator(small_cluster: Cluster, depth: int) -> None:
    """A validator of 199 levels is rejected, or its database can be restored.

    Control: a database with a validator of 90 levels can be restored.
    """
    validator: Any = 1
    for _ in range(depth):
        validator = {"field": validator}
    status = capture_status(small_cluster.create_named_database().command, "create", "entries", validator=validator)
    path = small_cluster.temporary_directory / "backup"
    small_cluster.run_cli("backup", "--all", "--output", path)
    outcome = small_cluster.run_cli("restore", "--input", path, "--drop", check=False)
    assert outcome == "ok", f"create returns {status}, and the restore {outcome}"
