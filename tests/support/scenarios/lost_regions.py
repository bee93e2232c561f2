"""Grows a deployment from one region to two, and loses the first."""

import re
import time
import urllib.request

from faults.deployment import Deployment
from harness import REGIONS, Cluster, poll_until, require_condition
from scenarios.operations import create_deployment

FIRST_REGION, ADDED_REGION = REGIONS[:2]
NEW_ROOT_PASSWORD = "new-root-password"
# Lets the catalog merge the directories' entries, and the fronts follow.
MERGE_DELAY_S = 4


def add_region(deployment: Deployment) -> None:
    """Return as soon as the region is registered, and its directory has started to load."""
    names = deployment.define_region(ADDED_REGION)
    deployment.write_configuration()
    deployment.register_region(ADDED_REGION)
    deployment.start_nodes(names)
    deployment.run_init("--region", ADDED_REGION)


def has_loaded_directory(deployment: Deployment, region: str) -> bool:
    """Return whether the directory of `region` has a revocation proof, and no lag in the names feed."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    patterns = (r"^hearthdb_directory_proof_age_seconds\S* \d", r'^hearthdb_directory_lag_changes\S*"names"\S* 0$')
    for name in deployment.initial_members[region]:
        with opener.open(f"http://127.0.0.1:{deployment.ports[name] + 1}/metrics", timeout=10) as response:
            metrics = response.read().decode()
        if all(re.search(pattern, metrics, re.MULTILINE) for pattern in patterns):
            return True
    return False


def create_grown_deployment(cluster: Cluster) -> Deployment:
    deployment = create_deployment(cluster)
    add_region(deployment)
    require_condition(deployment.wait_until_healthy(), "the added region is healthy")
    is_loaded = poll_until(lambda: has_loaded_directory(deployment, ADDED_REGION), 30)
    require_condition(is_loaded, "the added region's directory has loaded both feeds")
    return deployment


def restart_first_region(
    deployment: Deployment, loses_stores: bool, awaits_fronts: bool = True, lost_region: str | None = None
) -> None:
    """Restart its nodes with empty catalog disks, and with `loses_stores` its stores too, and start `hearthdb init`."""
    catalog_nodes, stores = deployment.list_nodes("catalog"), deployment.initial_members[FIRST_REGION]
    fronts = deployment.list_nodes(f"{FIRST_REGION}-front")
    deployment.stop_nodes(catalog_nodes + stores + fronts)
    deployment.erase_disks(catalog_nodes + (stores if loses_stores else []))
    deployment.start_nodes(catalog_nodes + stores + fronts)
    arguments = ["--region", FIRST_REGION] if loses_stores else []
    deployment.start_init("--catalog", *arguments, *(["--lost-regions", lost_region] if lost_region else []))
    for name in catalog_nodes + stores + fronts if awaits_fronts else []:
        require_condition(deployment.wait_until_ready(name), f"{name} is ready")
    time.sleep(MERGE_DELAY_S)
