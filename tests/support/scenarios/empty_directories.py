"""Starts the first region with an empty directory."""

from faults.deployment import Deployment
from harness import PASSWORD, REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.lost_regions import FIRST_REGION, has_loaded_directory
from scenarios.operations import create_deployment

REVOCATION_DELAY_S = 10


def signal_stores(deployment: Deployment, region: str, signal_number: int) -> None:
    for name in deployment.initial_members[region]:
        deployment.processes[name].send_signal(signal_number)


def create_three_regions(cluster: Cluster) -> Deployment:
    deployment = create_deployment(cluster, region_count=3)
    is_loaded = poll_until(lambda: all(has_loaded_directory(deployment, region) for region in REGIONS[:3]), 30)
    require_condition(is_loaded, "all directories have loaded both feeds")
    return deployment


def wait_for_read(deployment: Deployment, username: str, timeout_s: float) -> bool:
    collection = deployment.create_client(timeoutMS=1500, username=username, password=PASSWORD).user_a.entries
    return poll_until(lambda: capture_outcome(collection.distinct, "_id") == [1], timeout_s)


def wait_for_catalog(deployment: Deployment, timeout_s: float) -> bool:
    admin = deployment.create_client(timeoutMS=1500).admin
    return poll_until(
        lambda: capture_status(admin.command, "createDatabase", "user_b", region=FIRST_REGION) == "ok", timeout_s
    )


def start_empty_first_region(deployment: Deployment) -> None:
    stores = deployment.initial_members[FIRST_REGION]
    deployment.erase_disks(stores)
    deployment.start_nodes(stores + deployment.list_nodes(f"{FIRST_REGION}-front"))
    deployment.start_init("--region", FIRST_REGION, "--lost-regions", REGIONS[1])
