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
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pytest

from cli.operation_cases import FRONT, create_databases, create_deployment, read_ids, require_success, restart_in_turn
from faults.deployment import Deployment
from faults.disk_faults import RateLimitedLink, mount_small_disk
from faults.harness import (
    PASSWORD,
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)

DATABASE_NAMES = [f"user_{index}" for index in range(6)]
# Exceeds the return of a restarted store's leaders, plus the lifetime of a revocation proof.
LEADER_RETURN_DELAY_S = 20
SMALL_DISK_CONFIGURATION = """
[storage]
min_free_disk_bytes = 30_000_000
erasure_deadline_seconds = 30
[raft_log]
max_segment_bytes = 1_048_576
checkpoint_log_bytes = 2_097_152
max_retained_log_bytes = 4_194_304
"""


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


def judge_reads_after_restart(deployment: Deployment, store: str, *arguments: object) -> Verdict:
    client = deployment.create_client()
    create_databases(client, DATABASE_NAMES)
    deployment.stop_nodes([store], signal.SIGTERM)
    deployment.start_node(store, *arguments)
    time.sleep(LEADER_RETURN_DELAY_S)
    reads = [read_ids(client[name].entries) for name in DATABASE_NAMES]
    return reads == [[name] for name in DATABASE_NAMES], (
        f"the reads return {reads}; /ready answers {deployment.get_readiness(store)[0]} on {store} and "
        f"{deployment.get_readiness(FRONT)[0]} on the front"
    )


def renew_certificate(cluster: Cluster, host: str) -> Verdict:
    deployment = create_deployment(cluster)
    enable_tls(deployment)
    store = find_directory_leader(deployment)
    issue_certificate(deployment, store, host)
    return judge_reads_after_restart(deployment, store)


@pytest.mark.slow
@define_case()
def check_certificate_for_another_host(cluster: Cluster) -> Verdict:
    """A region serves although the renewed certificate of one of its three stores names another host."""
    return renew_certificate(cluster, "localhost")


@pytest.mark.slow
@define_case()
def check_certificate_for_another_host_control(cluster: Cluster) -> Verdict:
    """A region serves after the certificate of one store was renewed for the host of its address."""
    return renew_certificate(cluster, "127.0.0.1")


def restart_with_listen_port(cluster: Cluster, is_reachable: bool) -> Verdict:
    deployment = create_deployment(cluster)
    store = find_directory_leader(deployment)
    port = deployment.ports[store]
    listen_port = port if is_reachable else deployment.next_port
    arguments = ["--listen", f"127.0.0.1:{listen_port}", "--metrics-listen", f"127.0.0.1:{port + 1}"]
    return judge_reads_after_restart(deployment, store, *arguments)


@pytest.mark.slow
@define_case()
def check_store_without_inbound_connections(cluster: Cluster) -> Verdict:
    """A region serves although one of its three stores can open connections, but its address refuses them."""
    return restart_with_listen_port(cluster, is_reachable=False)


@pytest.mark.slow
@define_case()
def check_store_without_inbound_connections_control(cluster: Cluster) -> Verdict:
    """A region serves after one store has restarted with --listen set to its address."""
    return restart_with_listen_port(cluster, is_reachable=True)


def restart_front_beside_store(cluster: Cluster, descriptor_limit: int) -> Verdict:
    deployment = create_deployment(cluster)
    create_databases(deployment.create_client(), DATABASE_NAMES)
    pid = deployment.processes[find_directory_leader(deployment)].pid
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    deployment.stop_nodes([FRONT], signal.SIGTERM)
    deployment.start_node(FRONT)
    time.sleep(LEADER_RETURN_DELAY_S)
    client = deployment.create_client()
    reads = [read_ids(client[name].entries) for name in DATABASE_NAMES]
    return reads == [[name] for name in DATABASE_NAMES], f"the reads return {reads}"


@pytest.mark.slow
@define_case()
def check_store_without_descriptors_keeps_leaders(cluster: Cluster) -> Verdict:
    """A restarted front serves although one of three stores has no file descriptor with which to accept it."""
    return restart_front_beside_store(cluster, 3)


@pytest.mark.slow
@define_case()
def check_store_without_descriptors_keeps_leaders_control(cluster: Cluster) -> Verdict:
    """A restarted front serves beside a store with a limit of 1,024 file descriptors."""
    return restart_front_beside_store(cluster, 1024)


def replace_lost_stores(cluster: Cluster, extra_configuration: str) -> Verdict:
    configuration = f"[placement]\ndead_store_timeout_ms = 3000\nmin_shard_count = 48\n{extra_configuration}"
    deployment = create_deployment(cluster, extra_configuration=configuration)
    client = deployment.create_client()
    create_databases(client, DATABASE_NAMES)
    survivor, *lost_stores = deployment.list_nodes("store")
    deployment.stop_nodes([survivor, *lost_stores])
    deployment.start_survivor(survivor, lost_stores)
    require_condition(deployment.wait_until_ready(survivor), "the survivor serves after the override")
    is_dead = wait_until(lambda: list(deployment.get_store_states().values()).count("dead") == 2, 30, 0.5)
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
    return is_healthy, f"shards by healthy replica count: {dict(shard_counts)}; {deployment.get_store_states()}"


@pytest.mark.slow
@define_case()
def check_replacement_of_lost_stores(cluster: Cluster) -> Verdict:
    """After --lost-nodes, two stores that join 3 s apart give every shard three replicas again."""
    return replace_lost_stores(cluster, "")


@pytest.mark.slow
@define_case()
def check_replacement_of_lost_stores_control(cluster: Cluster) -> Verdict:
    """Every shard gets three replicas again if placement.max_copies_per_store exceeds the number of shards."""
    return replace_lost_stores(cluster, "max_copies_per_store = 200")


def start_without_volumes(deployment: Deployment, names: Sequence[str]) -> bool:
    """Restart all nodes, those in `names` on empty directories. Return whether the deployment becomes healthy."""
    deployment.stop_nodes()
    for name in names:
        (deployment.directory / name).rename(deployment.directory / f"{name}.volume")
    deployment.start_nodes()
    if set(deployment.catalog_regions) <= set(names):
        deployment.run_init("--catalog")
    return deployment.wait_until_healthy(20)


def mount_volumes_in_turn(deployment: Deployment, names: Sequence[str]) -> list[str]:
    """Restart each node on its previous directory. Return the nodes that exited, which are started again."""
    for name in names:
        deployment.stop_nodes([name], signal.SIGTERM)
        deployment.erase_disks([name])
        (deployment.directory / f"{name}.volume").rename(deployment.directory / name)
        deployment.start_node(name)
        deployment.wait_until_ready(name, 10)
    exited_nodes = [name for name, process in deployment.processes.items() if process.poll() is not None]
    for name in exited_nodes:
        deployment.start_node(name)
    deployment.wait_until_healthy(20)
    return exited_nodes


def remount_data_directories(cluster: Cluster, unmounted_count: int) -> Verdict:
    deployment = create_deployment(cluster)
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
    return reads == [[name] for name in DATABASE_NAMES], (
        f"is_healthy={is_healthy} on the empty directories; exited_stores={exited_stores}; alice reads {reads}"
    )


@pytest.mark.slow
@define_case()
def check_remounted_data_directories(cluster: Cluster) -> Verdict:
    """No databases are mixed after all stores ran on empty directories and got theirs back in turn."""
    return remount_data_directories(cluster, unmounted_count=3)


@pytest.mark.slow
@define_case()
def check_remounted_data_directories_control(cluster: Cluster) -> Verdict:
    """No databases are mixed after one store ran on an empty directory and got its own back."""
    return remount_data_directories(cluster, unmounted_count=1)


def return_catalog_disk(cluster: Cluster, returns_disk: bool) -> Verdict:
    deployment = create_deployment(cluster)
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
            return False, f"undocumented exit: {exited_nodes=}, {last_lines=}"
        # docs/operations/recovery.md prescribes an empty data directory after this exit.
        deployment.erase_disks(exited_nodes)
        deployment.start_nodes(exited_nodes)
        if not deployment.wait_until_healthy():
            return False, f"{catalog_nodes[0]} is not rebuilt on an empty data directory"
    # The restarts make the first node the leader at some time.
    for name in catalog_nodes[1:] * 3:
        restart_in_turn(deployment, [name])
        if set(other_names) - set(client.list_database_names()):
            break
    read = read_ids(deployment.create_client(username="alice", password=PASSWORD).user_0.entries)
    client.admin.command("createDatabases", other_names, region=REGIONS[0])
    time.sleep(1)
    emptied_names = [name for name in other_names if read_ids(client[name].entries) != [name]]
    return read == "error 18" and not emptied_names, (
        f"exited_nodes={exited_nodes}; the dropped user reads {read}; a repeated create has emptied {emptied_names}"
    )


@pytest.mark.slow
@define_case()
def check_catalog_disk_from_before_recovery(cluster: Cluster) -> Verdict:
    """Revocations and databases survive if the catalog recovers on empty disks, and one node gets its old disk back."""
    return return_catalog_disk(cluster, returns_disk=True)


@pytest.mark.slow
@define_case()
def check_catalog_disk_from_before_recovery_control(cluster: Cluster) -> Verdict:
    """Revocations and databases survive if the catalog recovers on empty disks, and stays on them."""
    return return_catalog_disk(cluster, returns_disk=False)


def restore_lost_region(cluster: Cluster, min_shard_count: int) -> Verdict:
    deployment, region = create_deployment(cluster, region_count=2), REGIONS[1]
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
    wait_until(lambda: process.poll() is not None, 45)
    failed_names = [name for name in names if read_ids(client[name].entries) != [name]]
    return not failed_names, f"the restore's exit code after 45 s is {process.poll()}; unreadable: {failed_names}"


@define_case()
def check_restore_of_lost_region(cluster: Cluster) -> Verdict:
    """All databases of a region that had gained shards can be restored after the loss of all its disks."""
    return restore_lost_region(cluster, min_shard_count=12)


@pytest.mark.slow
@define_case()
def check_restore_of_lost_region_control(cluster: Cluster) -> Verdict:
    """All databases of a region with its initial shards can be restored after the loss of all its disks."""
    return restore_lost_region(cluster, min_shard_count=6)


def move_to_small_disks(cluster: Cluster, deployment: Deployment, stores: Sequence[str], size_mib: int) -> list[Path]:
    deployment.stop_nodes(stores)
    disks = [mount_small_disk(cluster, name, size_mib) for name in stores]
    for name, disk in zip(stores, disks, strict=True):
        (deployment.directory / name).symlink_to(shutil.move(deployment.directory / name, disk / "data"))
    deployment.start_nodes(stores)
    require_condition(deployment.wait_until_healthy(), "the stores serve from the small disks")
    return disks


def move_into_small_region(cluster: Cluster, database_count: int, *, must_stay_writable: bool = False) -> Verdict:
    deployment = create_deployment(cluster, region_count=2, extra_configuration=SMALL_DISK_CONFIGURATION)
    disks = move_to_small_disks(cluster, deployment, deployment.initial_members[REGIONS[1]], 100)
    client, names = deployment.create_client(), fill_databases(deployment, database_count, document_count=2000)
    create_databases(client, ["bystander"], REGIONS[1])
    require_success(deployment, "move-database", *names, "--to-region", REGIONS[1], "--no-wait")
    if must_stay_writable:
        is_refused = wait_until(lambda: capture_status(client.bystander.entries.insert_one, {}) != "ok", 30, 0.2)
        free_mib = [shutil.disk_usage(disk).free >> 20 for disk in disks]
        status = capture_status(client.bystander.entries.insert_one, {})
        return not is_refused, f"is_refused={is_refused}; free MiB: {free_mib}; the next insert returns {status}"
    time.sleep(10)
    is_writable = wait_until(lambda: capture_status(client.bystander.entries.insert_one, {}) == "ok", 50, 1)
    move_count = len(client.admin.command("listMoves")["moves"])
    # The control shows that six databases leave most of each disk free.
    return is_writable or database_count - move_count > 6, (
        f"{move_count} of {database_count} moves are unfinished; is_writable={is_writable}; "
        f"free MiB: {[shutil.disk_usage(disk).free >> 20 for disk in disks]}"
    )


@pytest.mark.slow
@define_case()
def check_moves_beyond_target_capacity(cluster: Cluster) -> Verdict:
    """With moves of 144 MB into disks of 100 MiB, unfinished copies do not block all writes there for 60 s."""
    return move_into_small_region(cluster, database_count=36)


@pytest.mark.slow
@define_case()
def check_moves_beyond_target_capacity_control(cluster: Cluster) -> Verdict:
    """A region with disks of 100 MiB accepts writes after moves of 24 MB into it."""
    return move_into_small_region(cluster, database_count=6)


@pytest.mark.slow
@define_case()
def check_writes_during_excess_moves(cluster: Cluster) -> Verdict:
    """With moves of 144 MB into disks of 100 MiB, another database there accepts every write for 30 s."""
    return move_into_small_region(cluster, database_count=36, must_stay_writable=True)


@pytest.mark.slow
@define_case()
def check_writes_during_excess_moves_control(cluster: Cluster) -> Verdict:
    """With moves of 24 MB into disks of 100 MiB, another database there accepts every write for 30 s."""
    return move_into_small_region(cluster, database_count=6, must_stay_writable=True)


def add_fifth_store(cluster: Cluster, extra_configuration: str) -> Verdict:
    deployment = create_deployment(
        cluster, store_count=4, extra_configuration=SMALL_DISK_CONFIGURATION + extra_configuration
    )
    disks = move_to_small_disks(cluster, deployment, deployment.list_nodes("store"), 300)
    client, names = deployment.create_client(), [f"user_{index}" for index in range(8)]
    create_databases(client, names)

    def insert_round() -> int:
        """Insert 250 kB into each database, and return the number of refusals."""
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
    refusal_count = sum(insert_round() for _ in range(12))
    is_healthy = deployment.wait_until_healthy(30)
    return refusal_count == 0 and is_healthy, (
        f"the free MiB went from {initial_free_mib} to {list_free_mib()}; {refusal_count} of 96 later inserts were "
        f"refused; is_healthy={is_healthy}"
    )


@pytest.mark.manual
@define_case()
def check_fifth_store_beside_nearly_full_disks(cluster: Cluster) -> Verdict:
    """Adding a fifth store to four whose disks are over three quarters full does not make writes fail."""
    return add_fifth_store(cluster, "")


@pytest.mark.manual
@define_case()
def check_fifth_store_beside_nearly_full_disks_control(cluster: Cluster) -> Verdict:
    """With placement.replica_count = 3, a fifth store frees space on the other four."""
    return add_fifth_store(cluster, "[placement]\nreplica_count = 3")


def fill_databases(
    deployment: Deployment, database_count: int, document_count: int, region: str = REGIONS[0]
) -> list[str]:
    """Create databases with incompressible documents of 2 kB, and return their names."""
    client, names = deployment.create_client(), [f"user_{index}" for index in range(database_count)]
    client.admin.command("createDatabases", names, region=region)
    for name in names:
        client[name].entries.insert_many({"_id": index, "body": os.urandom(2000)} for index in range(document_count))
    return names


def limit_client_bandwidth(cluster: Cluster, deployment: Deployment, bytes_per_second: int) -> RateLimitedLink:
    link = RateLimitedLink(bytes_per_second)
    link.forward_port(cluster, deployment.next_port, deployment.ports[FRONT])
    deployment.ports[FRONT] = deployment.next_port
    return link


def back_up_over_slow_link(cluster: Cluster, *options: object) -> Verdict:
    deployment = create_deployment(cluster)
    fill_databases(deployment, database_count=36, document_count=2000)
    link = limit_client_bandwidth(cluster, deployment, 1_250_000)
    result = deployment.run_cli("backup", "--all", "--output", deployment.directory / "backup", *options, timeout_s=600)
    return result.returncode == 0, f"exit {result.returncode} after {link.forwarded_bytes} bytes: {result.stderr}"


@pytest.mark.manual
@define_case()
def check_backup_over_slow_link(cluster: Cluster) -> Verdict:
    """A backup of 36 databases of 4 MB succeeds over a link of 10 Mbit/s."""
    return back_up_over_slow_link(cluster)


@pytest.mark.manual
@define_case()
def check_backup_over_slow_link_control(cluster: Cluster) -> Verdict:
    """A backup of 36 databases of 4 MB succeeds over a link of 10 Mbit/s with --concurrency 4."""
    return back_up_over_slow_link(cluster, "--concurrency", 4)


def restore_over_slow_link(cluster: Cluster, bytes_per_second: int) -> Verdict:
    deployment = create_deployment(cluster)
    fill_databases(deployment, database_count=12, document_count=2000)
    require_success(deployment, "backup", "--all", "--output", deployment.directory / "backup")
    link = limit_client_bandwidth(cluster, deployment, bytes_per_second)
    result = deployment.run_cli("restore", "--drop", "--input", deployment.directory / "backup", timeout_s=600)
    return result.returncode == 0, f"exit {result.returncode} after {link.forwarded_bytes} bytes: {result.stderr}"


@pytest.mark.manual
@define_case()
def check_restore_over_slow_link(cluster: Cluster) -> Verdict:
    """A restore of 12 databases of 4 MB succeeds over a link of 3 Mbit/s."""
    return restore_over_slow_link(cluster, 375_000)


@pytest.mark.manual
@define_case()
def check_restore_over_slow_link_control(cluster: Cluster) -> Verdict:
    """A restore of 12 databases of 4 MB succeeds over a link of 40 Mbit/s."""
    return restore_over_slow_link(cluster, 5_000_000)


def limit_region_bandwidth(cluster: Cluster, deployment: Deployment, bytes_per_second: int) -> RateLimitedLink:
    link = RateLimitedLink(bytes_per_second)
    regions = {name: region for region in REGIONS for name in deployment.list_nodes(region)}
    regions |= deployment.catalog_regions
    proxy_ports = {name: port + 100 for name, port in deployment.ports.items() if "front" not in name}
    for name, port in proxy_ports.items():
        link.forward_port(cluster, port, deployment.ports[name])
    deployment.stop_nodes()
    for name, region in regions.items():
        peers = [peer for peer in proxy_ports if regions[peer] != region]
        deployment.start_node(name, *(f"--set=peer_addresses.{peer}=127.0.0.1:{proxy_ports[peer]}" for peer in peers))
    require_condition(deployment.wait_until_healthy(), "the regions are connected through the link")
    return link


def move_over_slow_link(cluster: Cluster, batch_size: int) -> Verdict:
    deployment = create_deployment(cluster, region_count=2)
    names = fill_databases(deployment, database_count=12, document_count=2000, region=REGIONS[1])
    link = limit_region_bandwidth(cluster, deployment, 1_250_000)
    for index in range(0, len(names), batch_size):
        batch = names[index : index + batch_size]
        try:
            result = deployment.run_cli("move-database", *batch, "--to-region", REGIONS[0], timeout_s=300)
        except subprocess.TimeoutExpired:
            return False, f"the moves have not finished after 300 s and {link.forwarded_bytes} bytes"
        if result.returncode != 0:
            break
    return result.returncode == 0, f"after {link.forwarded_bytes} bytes: {result.stdout} {result.stderr[:150]}"


@define_case()
def check_concurrent_moves_over_slow_link(cluster: Cluster) -> Verdict:
    """One command moves 12 idle databases of 4 MB over a link of 10 Mbit/s."""
    return move_over_slow_link(cluster, batch_size=12)


@pytest.mark.slow
@define_case()
def check_concurrent_moves_over_slow_link_control(cluster: Cluster) -> Verdict:
    """12 idle databases of 4 MB move one at a time over a link of 10 Mbit/s."""
    return move_over_slow_link(cluster, batch_size=1)


def back_up_remote_region(cluster: Cluster, concurrency: int) -> Verdict:
    deployment = create_deployment(cluster, region_count=2)
    fill_databases(deployment, database_count=6, document_count=2000, region=REGIONS[1])
    link, path = limit_region_bandwidth(cluster, deployment, 1_250_000), deployment.directory / "backup"
    result = deployment.run_cli("backup", "--all", "--output", path, "--concurrency", concurrency)
    return result.returncode == 0, f"exit {result.returncode} after {link.forwarded_bytes} bytes: {result.stderr}"


@define_case()
def check_backup_of_region_behind_slow_link(cluster: Cluster) -> Verdict:
    """Six concurrent reads of 4 MB over a link of 10 Mbit/s do not make their region count as unreachable."""
    return back_up_remote_region(cluster, concurrency=6)


@pytest.mark.slow
@define_case()
def check_backup_of_region_behind_slow_link_control(cluster: Cluster) -> Verdict:
    """Six consecutive reads of 4 MB succeed over a link of 10 Mbit/s."""
    return back_up_remote_region(cluster, concurrency=1)


def back_up_with_descriptor_limit(cluster: Cluster, soft_limit: int) -> Verdict:
    deployment = create_deployment(cluster)
    fill_databases(deployment, database_count=600, document_count=1)
    command = ["prlimit", f"--nofile={soft_limit}:", deployment.binary, "backup", "--all"]
    command += ["--output", str(deployment.directory / "backup"), "--uri", deployment.get_uri()]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=45, check=False)
    except subprocess.TimeoutExpired:
        return False, "the backup has not finished after 45 s"
    return result.returncode == 0, f"exit {result.returncode}: {result.stderr}"


@pytest.mark.slow
@define_case()
def check_backup_with_few_descriptors(cluster: Cluster) -> Verdict:
    """A backup of 600 small databases succeeds with a soft limit of 256 file descriptors."""
    return back_up_with_descriptor_limit(cluster, 256)


@pytest.mark.slow
@define_case()
def check_backup_with_few_descriptors_control(cluster: Cluster) -> Verdict:
    """A backup of 600 small databases succeeds with a soft limit of 1,024 file descriptors."""
    return back_up_with_descriptor_limit(cluster, 1024)


def restore_nested_validator(cluster: Cluster, depth: int) -> Verdict:
    validator: Any = 1
    for _ in range(depth):
        validator = {"field": validator}
    status = capture_status(cluster.create_database().command, "create", "entries", validator=validator)
    path = cluster.temporary_directory / "backup"
    cluster.run_cli("backup", "--all", "--output", path)
    outcome = cluster.run_cli("restore", "--input", path, "--drop", check=False)
    return outcome == "ok", f"create returns {status}, and the restore {outcome}"


@pytest.mark.slow
@define_case()
def check_restore_of_deep_validator(cluster: Cluster) -> Verdict:
    """A validator of 199 levels is refused, or its database can be restored."""
    return restore_nested_validator(cluster, 199)


@pytest.mark.slow
@define_case()
def check_restore_of_deep_validator_control(cluster: Cluster) -> Verdict:
    """A database with a validator of 90 levels can be restored."""
    return restore_nested_validator(cluster, 90)
