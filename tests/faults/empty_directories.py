"""Elects a catalog leader in a cluster of two regions while the first region's directory is empty."""

import signal
import sys
import time

from harness import (
    PASSWORD,
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    require_condition,
    run_cases,
    wait_until,
)
from lost_first_region import ADDED_REGION, FIRST_REGION, NEW_ROOT_PASSWORD, create_grown_deployment

GROUP = "empty_directories"
# Longer than all timeouts for a directory's report together.
PAUSE_DURATION_S = 12


def recover_after_pause(cluster: Cluster, loses_stores: bool) -> Verdict:
    deployment = create_grown_deployment(cluster)
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=FIRST_REGION)
    client.admin.command("moveDatabase", "user_a", toRegion=ADDED_REGION)
    client.user_a.entries.insert_one({"_id": 1})
    client.admin.command("createUser", "app", pwd=PASSWORD, roles=[{"role": "readWrite", "db": "user_a"}])
    client.admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)

    catalog_nodes, stores = deployment.list_nodes("catalog"), deployment.founding_stores[FIRST_REGION]
    fronts = deployment.list_nodes(f"{FIRST_REGION}-front")
    deployment.stop_nodes(catalog_nodes + stores + fronts)
    deployment.erase_disks(catalog_nodes + (stores if loses_stores else []))
    paused_processes = [deployment.processes[name] for name in deployment.founding_stores[ADDED_REGION]]
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    deployment.start_nodes(catalog_nodes + fronts)
    for name in stores:
        deployment.start_node(name, *(["--lost-nodes", ",".join(stores)] if loses_stores else []))
    for name in catalog_nodes + stores:
        require_condition(deployment.wait_until_ready(name), f"{name} is ready")
    time.sleep(PAUSE_DURATION_S)
    revoked_login = capture_status(deployment.create_client(FIRST_REGION, timeoutMS=1500).list_database_names)
    for process in paused_processes:
        process.send_signal(signal.SIGCONT)

    collections = [
        deployment.create_client(region, timeoutMS=1500, username=username, password=password).user_a.entries
        for region in (FIRST_REGION, ADDED_REGION)
        for username, password in (("app", PASSWORD), ("root", NEW_ROOT_PASSWORD))
    ]

    def read_ids() -> list[object]:
        return [capture_outcome(collection.distinct, "_id") for collection in collections]

    is_recovered = wait_until(lambda: read_ids() == [[1]] * len(collections), 30)
    return is_recovered and revoked_login != "ok", f"{revoked_login=}, ids={read_ids()}"


@define_case(GROUP)
def check_recreated_region_beside_paused_directory(cluster: Cluster) -> Verdict:
    """The revoked root password fails during the pause. Afterwards both users read the database in both regions."""
    return recover_after_pause(cluster, loses_stores=True)


@define_case(GROUP)
def check_recreated_region_beside_paused_directory_control(cluster: Cluster) -> Verdict:
    """The same holds if only the catalog's disks are lost."""
    return recover_after_pause(cluster, loses_stores=False)


@define_case(GROUP)
def check_all_regions_recreated_in_turn(cluster: Cluster) -> Verdict:
    """An intact catalog serves its users again once both lost regions have been created again."""
    deployment = create_grown_deployment(cluster)
    deployment.create_client().admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)
    regions, catalog_nodes = (FIRST_REGION, ADDED_REGION), deployment.list_nodes("catalog")
    stores, fronts = deployment.list_nodes("store"), deployment.list_nodes("front")
    deployment.stop_nodes(catalog_nodes + stores + fronts)
    deployment.erase_disks(stores)
    deployment.start_nodes(catalog_nodes + fronts)
    for founders in (deployment.founding_stores[region] for region in regions):
        for name in founders:
            deployment.start_node(name, "--lost-nodes", ",".join(founders))
        for name in founders:
            require_condition(deployment.wait_until_ready(name), f"{name} is ready")
    clients = [deployment.create_client(region, timeoutMS=1500, password=NEW_ROOT_PASSWORD) for region in regions]

    def list_statuses() -> list[object]:
        return [capture_status(client.list_database_names) for client in clients]

    return wait_until(lambda: list_statuses() == ["ok", "ok"], 30), f"statuses={list_statuses()}"


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
