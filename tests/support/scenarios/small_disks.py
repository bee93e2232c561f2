"""Deployments on small or missing volumes, and on slow links."""

import os
import shutil
import signal
from collections.abc import Sequence
from pathlib import Path

from faults.deployment import Deployment
from faults.disk_faults import RateLimitedLink, mount_small_disk
from harness import REGIONS, Cluster, require_condition

SMALL_DISK_CONFIGURATION = """
[storage]
min_free_disk_bytes = 30_000_000
erasure_deadline_seconds = 30
[raft_log]
max_segment_bytes = 1_048_576
checkpoint_log_bytes = 2_097_152
max_retained_log_bytes = 4_194_304
"""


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


def move_to_small_disks(cluster: Cluster, deployment: Deployment, stores: Sequence[str], size_mib: int) -> list[Path]:
    deployment.stop_nodes(stores)
    disks = [mount_small_disk(cluster, name, size_mib) for name in stores]
    for name, disk in zip(stores, disks, strict=True):
        (deployment.directory / name).symlink_to(shutil.move(deployment.directory / name, disk / "data"))
    deployment.start_nodes(stores)
    require_condition(deployment.wait_until_healthy(), "the stores serve from the small disks")
    return disks


def fill_databases(
    deployment: Deployment, database_count: int, document_count: int, region: str = REGIONS[0]
) -> list[str]:
    """Create databases with incompressible documents of 2 kB, and return their names."""
    client, names = deployment.create_client(), [f"user_{index}" for index in range(database_count)]
    client.admin.command("createDatabases", names, region=region)
    for name in names:
        client[name].entries.insert_many({"_id": index, "body": os.urandom(2000)} for index in range(document_count))
    return names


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
