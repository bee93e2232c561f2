"""Runs commands that wait for the directory of a second region that loads, is full, is paused or is not added."""

import signal
import time

import pytest

from harness import PASSWORD, Cluster, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.empty_directories import signal_stores, wait_for_catalog
from scenarios.lost_regions import ADDED_REGION, FIRST_REGION, add_region, has_loaded_directory, restart_first_region
from scenarios.operations import create_deployment


@pytest.mark.slow
@pytest.mark.parametrize("awaits_load", [False, True], ids=["trigger", "control"])
def test_write_during_pending_create(small_cluster: Cluster, awaits_load: bool) -> None:
    """A write to a database that autoCreateRegion created in a loading region survives the first region's loss.

    Control: the same holds if the write follows the load.
    """
    deployment = create_deployment(small_cluster)
    admin = deployment.create_client().admin
    # About 60 MB of users prolong the load of the added region's directory.
    roles = [{"role": "read", "db": f"{index:060}"} for index in range(1000)]
    for batch in range(20):
        users = [{"user": f"{batch}_{index}", "pwd": PASSWORD, "roles": roles} for index in range(50)]
        admin.command("createUsers", users)
    add_region(deployment)
    owner_roles = [{"role": "dbOwner", "db": "user_a"}]
    signal_stores(deployment, ADDED_REGION, signal.SIGSTOP)
    admin.command("createUser", "app", pwd=PASSWORD, roles=owner_roles, autoCreateRegion=ADDED_REGION)
    signal_stores(deployment, ADDED_REGION, signal.SIGCONT)
    if awaits_load:
        require_condition(deployment.wait_until_healthy(), "the added region is healthy")
        is_loaded = poll_until(lambda: has_loaded_directory(deployment, ADDED_REGION), 30)
        require_condition(is_loaded, "the added region's directory has loaded both feeds")
    entries = deployment.create_client(username="app", password=PASSWORD, timeoutMS=300).user_a.entries
    is_written = poll_until(lambda: capture_status(entries.replace_one, {"_id": 1}, {}, upsert=True) == "ok", 30, 0.02)
    require_condition(is_written, "the write is acknowledged")
    restart_first_region(deployment, loses_stores=True, awaits_fronts=False)
    entries = deployment.create_client(ADDED_REGION, timeoutMS=1500).user_a.entries
    poll_until(lambda: capture_outcome(entries.distinct, "_id") == [1], 12)
    ids = capture_outcome(entries.distinct, "_id")
    assert ids == [1], f"{ids=}"


@pytest.mark.slow
@pytest.mark.parametrize("pauses_region", [True, False], ids=["trigger", "control"])
def test_repeated_create_in_paused_region(small_cluster: Cluster, pauses_region: bool) -> None:
    """Repeating createDatabase just after its region has paused succeeds, or fails with 133, within 10 s.

    Control: it succeeds without the pause.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    admin = deployment.create_client(timeoutMS=10_000).admin
    admin.command("createDatabase", "user_a", region=ADDED_REGION)
    if pauses_region:
        signal_stores(deployment, ADDED_REGION, signal.SIGSTOP)
    admin.command("createDatabase", "user_b", region=FIRST_REGION)
    start_time = time.monotonic()
    status = capture_status(admin.command, "createDatabase", "user_a", region=ADDED_REGION)
    duration_s = time.monotonic() - start_time
    assert isinstance(status, str) or (pauses_region and status.code == 133), f"{status=}, {duration_s=:.2f}"


@pytest.mark.slow
@pytest.mark.parametrize("lists_second_region", [True, False], ids=["trigger", "control"])
def test_recreation_before_add_region(small_cluster: Cluster, lists_second_region: bool) -> None:
    """An intact catalog serves its recreated only region if the configuration lists a region that was never added.

    Control: the same holds if the configuration lists one region.
    """
    deployment = create_deployment(small_cluster)
    names, stores = list(deployment.arguments), deployment.initial_members[FIRST_REGION]
    if lists_second_region:
        deployment.define_region(ADDED_REGION)
        deployment.write_configuration()
    deployment.stop_nodes(names)
    deployment.erase_disks(stores)
    deployment.start_nodes(names)
    deployment.run_init("--region", FIRST_REGION, *(["--lost-regions", ADDED_REGION] if lists_second_region else []))
    is_serving = wait_for_catalog(deployment, 20)
    assert is_serving, f"{is_serving=}"


@pytest.mark.slow
@pytest.mark.parametrize("is_created_later", [True, False], ids=["trigger", "control"])
def test_move_to_full_second_region(small_cluster: Cluster, is_created_later: bool) -> None:
    """A waiting move to a full region fails with 133 within 30 s, also for a database created since it became full.

    Control: the same holds for a database that was created earlier.
    """
    deployment = create_deployment(small_cluster, region_count=2)
    admin, stores = deployment.create_client(socketTimeoutMS=30_000).admin, deployment.initial_members[ADDED_REGION]
    admin.command("createDatabase", "earlier", region=FIRST_REGION)
    require_condition(poll_until(lambda: has_loaded_directory(deployment, ADDED_REGION), 30), "the feeds are loaded")
    deployment.stop_nodes(stores, signal.SIGTERM)
    for store in stores:
        deployment.start_node(store, "--set", f"storage.min_free_disk_bytes={1 << 50}")
    time.sleep(6)
    admin.command("createDatabase", "later", region=FIRST_REGION)
    name = "later" if is_created_later else "earlier"
    admin.client[name].entries.insert_one({"_id": 1})
    status = capture_status(admin.command, "moveDatabase", name, toRegion=ADDED_REGION)
    moves = admin.command("listMoves")["moves"]
    assert not isinstance(status, str) and status.code == 133 and not moves, f"{status=}, {moves=}"
