"""Loses the first region of a cluster that has grown from one region to two, and with it every catalog node."""

import signal

import pytest

from faults.deployment import Deployment
from harness import PASSWORD, REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_outcome, capture_status, is_rejection
from scenarios.lost_regions import (
    ADDED_REGION,
    FIRST_REGION,
    NEW_ROOT_PASSWORD,
    add_region,
    create_grown_deployment,
    restart_first_region,
)
from scenarios.operations import create_deployment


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


@pytest.mark.slow
@pytest.mark.parametrize("loses_stores", [True, False], ids=["trigger", "control"])
def test_users_of_surviving_directory(small_cluster: Cluster, loses_stores: bool) -> None:
    """The users and the changed root password that the surviving region's directory holds are recovered.

    Control: the same holds if only the catalog's disks are lost.
    """
    deployment = create_grown_deployment(small_cluster)
    admin = deployment.create_client().admin
    admin.command("createDatabase", "user_a", region=ADDED_REGION)
    admin.command("createUser", "app", pwd=PASSWORD, roles=[{"role": "readWrite", "db": "user_a"}])
    admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)

    def check_logins() -> tuple[bool, str]:
        credentials = [{"username": "app", "password": PASSWORD}, {"password": NEW_ROOT_PASSWORD}, {}]
        clients = [deployment.create_client(ADDED_REGION, **options) for options in credentials]
        app, new_root, revoked_root = (capture_status(client.user_a.entries.find_one) for client in clients)
        return app == new_root == "ok" and is_rejection(revoked_root), f"{app=}, {new_root=}, {revoked_root=}"

    require_condition(*check_logins())
    restart_first_region(deployment, loses_stores)
    is_correct, description = check_logins()
    assert is_correct, description


def recover_moved_database(deployment: Deployment, loses_stores: bool) -> None:
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=FIRST_REGION)
    client.admin.command("moveDatabase", "user_a", toRegion=ADDED_REGION)
    client.user_a.entries.insert_one({"_id": 1})
    restart_first_region(deployment, loses_stores)
    client = deployment.create_client(ADDED_REGION)
    names, ids = client.list_database_names(), capture_outcome(client.user_a.entries.distinct, "_id")
    status_exit_code = deployment.run_cli("status", "--check").returncode
    assert (names, ids) == (["user_a"], [1]), f"{names=}, {ids=}, {status_exit_code=}"


@pytest.mark.slow
@pytest.mark.parametrize("loses_stores", [True, False], ids=["trigger", "control"])
def test_moved_database_of_surviving_region(small_cluster: Cluster, loses_stores: bool) -> None:
    """A database that had moved to the surviving region keeps its name and its documents.

    Control: the same holds if only the catalog's disks are lost.
    """
    recover_moved_database(create_grown_deployment(small_cluster), loses_stores)


@pytest.mark.slow
@pytest.mark.parametrize("loses_stores", [True, False], ids=["trigger", "control"])
def test_move_into_loading_region(small_cluster: Cluster, loses_stores: bool) -> None:
    """A database keeps its name if it has moved to the surviving region before that one's directory had loaded.

    Control: the same holds if only the catalog's disks are lost.
    """
    recover_moved_database(create_loading_deployment(small_cluster), loses_stores)


@pytest.mark.parametrize(
    "loses_stores", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_database_of_paused_surviving_region(small_cluster: Cluster, loses_stores: bool) -> None:
    """A surviving region that was paused while the first one was created again serves its database afterwards.

    Control: the same holds if only the catalog's disks are lost.
    """
    deployment = create_grown_deployment(small_cluster)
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

    is_correct = poll_until(lambda: read_ids() == [[1], [1]], 10)
    description = f"ids by region: {read_ids()}"
    assert is_correct, description
