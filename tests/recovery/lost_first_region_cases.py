"""Loses the first region of a cluster that has grown from one region to two, and with it every catalog node."""

import re
import signal
import time
import urllib.request

import pytest

from cli.administration_cases import create_deployment
from faults.deployment import Deployment
from faults.harness import (
    PASSWORD,
    REGIONS,
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    is_refusal,
    require_condition,
    wait_until,
)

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
    is_loaded = wait_until(lambda: has_loaded_directory(deployment, ADDED_REGION), 30)
    require_condition(is_loaded, "the added region's directory has loaded both feeds")
    return deployment


def create_loading_deployment(cluster: Cluster) -> Deployment:
    """Return as soon as the added region's nodes have started. About 30 MB of users prolong its directory's load."""
    deployment = create_deployment(cluster)
    admin = deployment.create_client().admin
    roles = [{"role": "read", "db": f"{index:060}"} for index in range(1000)]
    for batch in range(10):
        admin.command(
            "createUsers", [{"user": f"{batch}_{index}", "pwd": PASSWORD, "roles": roles} for index in range(50)]
        )
    add_region(deployment)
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


def recover_users(cluster: Cluster, loses_stores: bool) -> Verdict:
    deployment = create_grown_deployment(cluster)
    admin = deployment.create_client().admin
    admin.command("createDatabase", "user_a", region=ADDED_REGION)
    admin.command("createUser", "app", pwd=PASSWORD, roles=[{"role": "readWrite", "db": "user_a"}])
    admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)

    def check_logins() -> Verdict:
        credentials = [{"username": "app", "password": PASSWORD}, {"password": NEW_ROOT_PASSWORD}, {}]
        clients = [deployment.create_client(ADDED_REGION, **options) for options in credentials]
        app, new_root, revoked_root = (capture_status(client.user_a.entries.find_one) for client in clients)
        return app == new_root == "ok" and is_refusal(revoked_root), f"{app=}, {new_root=}, {revoked_root=}"

    require_condition(*check_logins())
    restart_first_region(deployment, loses_stores)
    return check_logins()


@pytest.mark.slow
@define_case()
def check_users_of_surviving_directory(cluster: Cluster) -> Verdict:
    """The users and the changed root password that the surviving region's directory holds are recovered."""
    return recover_users(cluster, loses_stores=True)


@pytest.mark.slow
@define_case()
def check_users_of_surviving_directory_control(cluster: Cluster) -> Verdict:
    """The same holds if only the catalog's disks are lost."""
    return recover_users(cluster, loses_stores=False)


def recover_moved_database(deployment: Deployment, loses_stores: bool) -> Verdict:
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=FIRST_REGION)
    client.admin.command("moveDatabase", "user_a", toRegion=ADDED_REGION)
    client.user_a.entries.insert_one({"_id": 1})
    restart_first_region(deployment, loses_stores)
    client = deployment.create_client(ADDED_REGION)
    names, ids = client.list_database_names(), capture_outcome(client.user_a.entries.distinct, "_id")
    status_exit_code = deployment.run_cli("status", "--check").returncode
    return (names, ids) == (["user_a"], [1]), f"{names=}, {ids=}, {status_exit_code=}"


@pytest.mark.slow
@define_case()
def check_moved_database_of_surviving_region(cluster: Cluster) -> Verdict:
    """A database that had moved to the surviving region keeps its name and its documents."""
    return recover_moved_database(create_grown_deployment(cluster), loses_stores=True)


@pytest.mark.slow
@define_case()
def check_moved_database_of_surviving_region_control(cluster: Cluster) -> Verdict:
    """The same holds if only the catalog's disks are lost."""
    return recover_moved_database(create_grown_deployment(cluster), loses_stores=False)


@pytest.mark.slow
@define_case()
def check_move_into_loading_region(cluster: Cluster) -> Verdict:
    """A database keeps its name if it has moved to the surviving region before that one's directory had loaded."""
    return recover_moved_database(create_loading_deployment(cluster), loses_stores=True)


@pytest.mark.slow
@define_case()
def check_move_into_loading_region_control(cluster: Cluster) -> Verdict:
    """The same holds if only the catalog's disks are lost."""
    return recover_moved_database(create_loading_deployment(cluster), loses_stores=False)


def recover_beside_paused_region(cluster: Cluster, loses_stores: bool) -> Verdict:
    deployment = create_grown_deployment(cluster)
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=ADDED_REGION)
    client.user_a.entries.insert_one({"_id": 1})
    processes = [deployment.processes[name] for name in deployment.initial_members[ADDED_REGION]]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    # With `loses_stores`, only the paused region holds the users, so no front may become ready.
    lost_region = None if loses_stores else ADDED_REGION
    restart_first_region(deployment, loses_stores, awaits_fronts=not loses_stores, lost_region=lost_region)
    for process in processes:
        process.send_signal(signal.SIGCONT)
    collections = [deployment.create_client(region, timeoutMS=1500).user_a.entries for region in REGIONS[:2]]

    def read_ids() -> list[object]:
        return [capture_outcome(collection.distinct, "_id") for collection in collections]

    return wait_until(lambda: read_ids() == [[1], [1]], 10), f"ids by region: {read_ids()}"


@define_case()
def check_database_of_paused_surviving_region(cluster: Cluster) -> Verdict:
    """A surviving region that was paused while the first one was created again serves its database afterwards."""
    return recover_beside_paused_region(cluster, loses_stores=True)


@pytest.mark.slow
@define_case()
def check_database_of_paused_surviving_region_control(cluster: Cluster) -> Verdict:
    """The same holds if only the catalog's disks are lost."""
    return recover_beside_paused_region(cluster, loses_stores=False)
