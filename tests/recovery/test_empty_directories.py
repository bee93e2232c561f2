"""Elects a catalog leader while the first region's directory is empty."""

import shutil
import signal
import time

import pytest

from faults.deployment import Deployment
from harness import PASSWORD, REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_outcome, capture_status, is_rejection
from scenarios.empty_directories import (
    REVOCATION_DELAY_S,
    create_three_regions,
    signal_stores,
    start_empty_first_region,
    wait_for_catalog,
    wait_for_read,
)
from scenarios.lost_regions import (
    ADDED_REGION,
    FIRST_REGION,
    NEW_ROOT_PASSWORD,
    add_region,
    create_grown_deployment,
    has_loaded_directory,
    restart_first_region,
)
from scenarios.operations import create_deployment

# Longer than all timeouts for a directory's report together.
PAUSE_DURATION_S = 12


@pytest.mark.parametrize(
    "loses_stores", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_recreated_region_beside_paused_directory(small_cluster: Cluster, loses_stores: bool) -> None:
    """The revoked root password fails during the pause. Afterwards both users read the database in both regions.

    Control: the same holds if only the catalog's disks are lost.
    """
    deployment = create_grown_deployment(small_cluster)
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=FIRST_REGION)
    client.admin.command("moveDatabase", "user_a", toRegion=ADDED_REGION)
    client.user_a.entries.insert_one({"_id": 1})
    client.admin.command("createUser", "app", pwd=PASSWORD, roles=[{"role": "readWrite", "db": "user_a"}])
    client.admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)

    catalog_nodes, stores = deployment.list_nodes("catalog"), deployment.initial_members[FIRST_REGION]
    fronts = deployment.list_nodes(f"{FIRST_REGION}-front")
    deployment.stop_nodes(catalog_nodes + stores + fronts)
    deployment.erase_disks(catalog_nodes + (stores if loses_stores else []))
    paused_processes = [deployment.processes[name] for name in deployment.initial_members[ADDED_REGION]]
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    deployment.start_nodes(catalog_nodes + stores + fronts)
    deployment.start_init(
        "--catalog", *(["--region", FIRST_REGION] if loses_stores else ["--lost-regions", ADDED_REGION])
    )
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

    is_recovered = poll_until(lambda: read_ids() == [[1]] * len(collections), 30)
    later_login = capture_status(deployment.create_client(FIRST_REGION).list_database_names)
    is_revoked = revoked_login != "ok" and is_rejection(later_login)
    description = f"{revoked_login=}, {later_login=}, ids={read_ids()}"
    assert is_recovered and is_revoked, description


@pytest.mark.slow
def test_all_regions_recreated_in_turn(small_cluster: Cluster) -> None:
    """An intact catalog serves its users again once both lost regions have been created again."""
    deployment = create_grown_deployment(small_cluster)
    deployment.create_client().admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)
    regions, catalog_nodes = (FIRST_REGION, ADDED_REGION), deployment.list_nodes("catalog")
    stores, fronts = deployment.list_nodes("store"), deployment.list_nodes("front")
    deployment.stop_nodes(catalog_nodes + stores + fronts)
    deployment.erase_disks(stores)
    deployment.start_nodes(catalog_nodes + stores + fronts)
    deployment.run_init("--region", FIRST_REGION, "--lost-regions", ADDED_REGION)
    deployment.run_init("--region", ADDED_REGION)
    clients = [deployment.create_client(region, timeoutMS=1500, password=NEW_ROOT_PASSWORD) for region in regions]

    def list_statuses() -> list[object]:
        return [capture_status(client.list_database_names) for client in clients]

    is_correct = poll_until(lambda: list_statuses() == ["ok", "ok"], 30)
    description = f"statuses={list_statuses()}"
    assert is_correct, description


def recreate_first_region(deployment: Deployment, declares_loss: bool, restores_catalog: bool = False) -> None:
    """Lose the first region and the catalog while the added region is paused."""
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=ADDED_REGION)
    client.user_a.entries.insert_one({"_id": 1})
    client.admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)
    catalog_nodes, stores = deployment.list_nodes("catalog"), deployment.initial_members[FIRST_REGION]
    fronts = deployment.list_nodes(f"{FIRST_REGION}-front")
    deployment.stop_nodes(catalog_nodes + stores + fronts)
    deployment.erase_disks(catalog_nodes + stores)
    for name in catalog_nodes if restores_catalog else []:
        (deployment.directory / f"{name}.copy").rename(deployment.directory / name)
    signal_stores(deployment, ADDED_REGION, signal.SIGSTOP)
    deployment.start_nodes(catalog_nodes + stores + fronts)
    init_arguments = ["--region", FIRST_REGION, *([] if restores_catalog else ["--catalog"])]
    if declares_loss:
        deployment.start_init(*init_arguments)
    revoked_client = deployment.create_client(timeoutMS=1500)
    is_revived = poll_until(lambda: capture_status(revoked_client.list_database_names) == "ok", PAUSE_DURATION_S)
    signal_stores(deployment, ADDED_REGION, signal.SIGCONT)
    if not declares_loss:
        deployment.run_init(*init_arguments)
    collection = deployment.create_client(timeoutMS=1500, password=NEW_ROOT_PASSWORD).user_a.entries
    poll_until(lambda: capture_outcome(collection.distinct, "_id") == [1], 10)
    ids, later_login = capture_outcome(collection.distinct, "_id"), capture_status(revoked_client.list_database_names)
    assert ids == [1] and not is_revived and later_login != "ok", f"{is_revived=}, {later_login=}, {ids=}"


@pytest.mark.slow
@pytest.mark.parametrize("declares_loss", [False, True], ids=["trigger", "control"])
def test_undeclared_loss_beside_paused_directory(small_cluster: Cluster, declares_loss: bool) -> None:
    """Empty nodes without `hearthdb init` revive no revoked password, and use the paused region once it resumes.

    Control: the same holds if `hearthdb init` runs during the pause.
    """
    recreate_first_region(create_grown_deployment(small_cluster), declares_loss)


@pytest.mark.slow
@pytest.mark.parametrize("copy_has_added_region", [False, True], ids=["trigger", "control"])
def test_catalog_copy_without_added_region(small_cluster: Cluster, copy_has_added_region: bool) -> None:
    """A catalog on disks from before add-region revives no revoked password, and recovers that region's database.

    Control: the same holds for disks from after add-region.
    """
    deployment = create_grown_deployment(small_cluster) if copy_has_added_region else create_deployment(small_cluster)
    catalog_nodes = deployment.list_nodes("catalog")
    deployment.stop_nodes(catalog_nodes)
    for name in catalog_nodes:
        shutil.copytree(deployment.directory / name, deployment.directory / f"{name}.copy")
    deployment.start_nodes(catalog_nodes)
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after the catalog's restart")
    if not copy_has_added_region:
        add_region(deployment)
        require_condition(deployment.wait_until_healthy(), "the added region is healthy")
    require_condition(poll_until(lambda: has_loaded_directory(deployment, ADDED_REGION), 30), "the feeds are loaded")
    recreate_first_region(deployment, declares_loss=True, restores_catalog=True)


def change_users_before_outage(cluster: Cluster, is_lagging: bool) -> Deployment:
    """Stop the catalog and the first region, and pause the second. With `is_lagging`, the third lacks the changes."""
    deployment = create_three_regions(cluster)
    admin, roles = deployment.create_client().admin, [{"role": "read", "db": "user_a"}]
    admin.command("createDatabase", "user_a", region=REGIONS[2])
    admin.client.user_a.entries.insert_one({"_id": 1})
    admin.command("createUser", "dropped", pwd=PASSWORD, roles=roles)
    # Unlike createUser, this waits for every responsive directory.
    admin.command("updateUser", "dropped", pwd=PASSWORD)
    third_stores = deployment.initial_members[REGIONS[2]]
    if is_lagging:
        deployment.stop_nodes(third_stores)
    admin.command("createUser", "created", pwd=PASSWORD, roles=roles)
    admin.command("dropUser", "dropped")
    deployment.stop_nodes(deployment.list_nodes("catalog") + deployment.list_nodes(FIRST_REGION) + third_stores)
    signal_stores(deployment, REGIONS[1], signal.SIGSTOP)
    deployment.start_nodes(third_stores)
    return deployment


@pytest.mark.slow
@pytest.mark.parametrize("is_lagging", [True, False], ids=["trigger", "control"])
def test_users_after_copy_of_lagging_directory(small_cluster: Cluster, is_lagging: bool) -> None:
    """An acknowledged createUser and dropUser stay in effect if only a paused region of three still holds them.

    Control: the same holds if the third region has them too, and with --lost-regions the catalog serves during the
    pause.
    """
    deployment = change_users_before_outage(small_cluster, is_lagging)
    revocation_deadline = time.monotonic() + REVOCATION_DELAY_S
    restart_first_region(
        deployment, loses_stores=True, awaits_fronts=False, lost_region=None if is_lagging else REGIONS[1]
    )
    is_serving = wait_for_catalog(deployment, 20)
    time.sleep(max(0, revocation_deadline - time.monotonic()))
    is_revived = wait_for_read(deployment, "dropped", 3)
    signal_stores(deployment, REGIONS[1], signal.SIGCONT)
    has_created_user = wait_for_read(deployment, "created", 10)
    is_correct = has_created_user and not is_revived and (is_serving or is_lagging)
    assert is_correct, f"{has_created_user=}, {is_revived=}, {is_serving=}"


@pytest.mark.slow
@pytest.mark.parametrize("is_lagging", [True, False], ids=["trigger", "control"])
def test_dropped_user_beside_intact_catalog(small_cluster: Cluster, is_lagging: bool) -> None:
    """A dropped user cannot read while a recreated directory has copied only a lagging one.

    Control: the same holds if that directory does not lag.
    """
    deployment = change_users_before_outage(small_cluster, is_lagging)
    time.sleep(REVOCATION_DELAY_S)
    deployment.start_nodes(deployment.list_nodes("catalog"))
    start_empty_first_region(deployment)
    is_revived = wait_for_read(deployment, "dropped", PAUSE_DURATION_S)
    require_condition(wait_for_read(deployment, "created", 30), "the catalog has filled the directories")
    assert not is_revived, f"{is_revived=}"


@pytest.mark.slow
@pytest.mark.parametrize("overrides_quorum", [True, False], ids=["trigger", "control"])
def test_recreated_region_beside_overridden_directory(small_cluster: Cluster, overrides_quorum: bool) -> None:
    """An intact catalog serves with one recreated region and one after a quorum override, while a third is down.

    Control: the same holds without the quorum override.
    """
    deployment = create_three_regions(small_cluster)
    catalog_nodes, stores = deployment.list_nodes("catalog"), deployment.initial_members[REGIONS[2]]
    deployment.stop_nodes(catalog_nodes + deployment.list_nodes("store") + deployment.list_nodes(FIRST_REGION))
    if overrides_quorum:
        deployment.start_survivor(stores[2], stores[:2])
    else:
        deployment.start_nodes(stores)
    deployment.start_nodes(catalog_nodes)
    start_empty_first_region(deployment)
    is_serving = wait_for_catalog(deployment, 25)
    assert is_serving, f"{is_serving=}"
