"""Checks a new or recreated directory between its start and the first push of the catalog's current leader."""

import re
import signal
import time
import urllib.request

import pytest

from faults.deployment import Deployment
from harness import PASSWORD, REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_status
from scenarios.empty_directories import (
    REVOCATION_DELAY_S,
    create_three_regions,
    signal_stores,
    start_empty_first_region,
    wait_for_catalog,
    wait_for_read,
)
from scenarios.lost_regions import ADDED_REGION, FIRST_REGION, create_grown_deployment


def require_ready_nodes(deployment: Deployment, names: list[str]) -> None:
    for name in names:
        require_condition(deployment.wait_until_ready(name), f"{name} is ready")


def find_catalog_leader(deployment: Deployment) -> str:
    """Return the node with the latest election. Log lines start with their timestamp."""
    return max(
        deployment.list_nodes("catalog"),
        key=lambda name: max((line for line in deployment.read_log(name) if "elected leader" in line), default=""),
    )


@pytest.mark.slow
@pytest.mark.parametrize("resumes_leader", [True, False], ids=["trigger", "control"])
def test_first_push_from_deposed_leader(small_cluster: Cluster, resumes_leader: bool) -> None:
    """A dropped user cannot read after a catalog leader that was paused before the drop has resumed.

    Control: the same holds while that node stays paused.
    """
    deployment = create_three_regions(small_cluster)
    admin = deployment.create_client().admin
    admin.command("createDatabase", "user_a", region=REGIONS[2])
    admin.client.user_a.entries.insert_one({"_id": 1})
    admin.command("createUser", "dropped", pwd=PASSWORD, roles=[{"role": "read", "db": "user_a"}])
    # Unlike createUser, this waits for every responsive directory.
    admin.command("updateUser", "dropped", pwd=PASSWORD)
    third_stores, leader = deployment.initial_members[REGIONS[2]], find_catalog_leader(deployment)
    followers = [name for name in deployment.list_nodes("catalog") if name != leader]
    deployment.stop_nodes(third_stores)
    deployment.processes[leader].send_signal(signal.SIGSTOP)
    require_condition(wait_for_catalog(deployment, 20), "another catalog node leads")
    admin.command("dropUser", "dropped")
    deployment.stop_nodes(followers + deployment.list_nodes(FIRST_REGION))
    signal_stores(deployment, REGIONS[1], signal.SIGSTOP)
    deployment.start_nodes(third_stores)
    time.sleep(REVOCATION_DELAY_S)

    # `hearthdb init` needs a majority of the catalog nodes.
    deployment.start_nodes(followers)
    start_empty_first_region(deployment)
    require_ready_nodes(deployment, deployment.initial_members[FIRST_REGION])
    deployment.stop_nodes(followers)
    time.sleep(2)
    if resumes_leader:
        deployment.processes[leader].send_signal(signal.SIGCONT)
    is_revived = wait_for_read(deployment, "dropped", 8)
    assert not is_revived, f"{is_revived=}"


def count_snapshot_rows(deployment: Deployment, region: str) -> int:
    opener, row_count = urllib.request.build_opener(urllib.request.ProxyHandler({})), 0
    for name in deployment.initial_members[region]:
        if deployment.get_readiness(name)[0] is not None:
            with opener.open(f"http://127.0.0.1:{deployment.ports[name] + 1}/metrics", timeout=10) as response:
                metrics = response.read().decode()
            row_count += sum(map(int, re.findall(r"(?m)^hearthdb_directory_snapshot_rows_total\S* (\d+)", metrics)))
    return row_count


def elect_during_snapshot_load(cluster: Cluster, is_lagging: bool, elects_before_load: bool = False) -> None:
    """Pause the first region and restart the catalog while an added third region loads about 60 MB of users."""
    deployment = create_grown_deployment(cluster)
    admin, catalog_nodes = deployment.create_client().admin, deployment.list_nodes("catalog")
    # More than the 8,192 changes of a feed segment.
    names = [f"database_{index}" for index in range(9000)]
    for start_index in range(0, len(names), 1000):
        admin.command("createDatabases", names[start_index : start_index + 1000], region=FIRST_REGION)
    roles = [{"role": "read", "db": f"{index:060}"} for index in range(1000)]
    users = [{"user": f"user_{index}", "pwd": PASSWORD, "roles": roles} for index in range(1000)]
    for start_index in range(0, len(users), 50):
        admin.command("createUsers", users[start_index : start_index + 50])
    # Lets the catalog and the directories trim their feeds, so that the third region needs a snapshot.
    for name in ("user_a", "user_b"):
        time.sleep(1)
        admin.command("createDatabase", name, region=ADDED_REGION)
    third_nodes = deployment.define_region(REGIONS[2])
    deployment.write_configuration()
    deployment.register_region(REGIONS[2])
    deployment.stop_nodes(deployment.initial_members[ADDED_REGION])
    if is_lagging:
        admin.command("createDatabase", "user_c", region=FIRST_REGION)
    if elects_before_load:
        deployment.stop_nodes(catalog_nodes)
        deployment.start_nodes(catalog_nodes)
    deployment.start_nodes(third_nodes)
    deployment.start_init("--region", REGIONS[2], "--lost-regions", ADDED_REGION)
    is_loading = poll_until(lambda: count_snapshot_rows(deployment, REGIONS[2]) > 5, 30, 0.005)
    signal_stores(deployment, FIRST_REGION, signal.SIGSTOP)
    deployment.stop_nodes(catalog_nodes)
    deployment.start_nodes(catalog_nodes)
    time.sleep(0.5)
    row_count = count_snapshot_rows(deployment, REGIONS[2])
    require_condition(
        is_loading and row_count < len(names) + len(users), f"the snapshot load is incomplete, but {row_count=}"
    )
    deployment.start_nodes(deployment.initial_members[ADDED_REGION])
    second_admin = deployment.create_client(ADDED_REGION, timeoutMS=1500).admin

    def is_catalog_serving() -> bool:
        return capture_status(second_admin.command, "createDatabase", "user_d", region=ADDED_REGION) == "ok"

    is_serving = poll_until(is_catalog_serving, 30)
    write_status = capture_status(second_admin.client.user_a.entries.insert_one, {})
    final_row_count = count_snapshot_rows(deployment, REGIONS[2])
    signal_stores(deployment, FIRST_REGION, signal.SIGCONT)
    is_serving_after_resume = poll_until(is_catalog_serving, 20)
    is_correct = is_serving and write_status == "ok"
    assert is_correct, f"{is_serving=}, {write_status=}, {is_serving_after_resume=}, {row_count=}, {final_row_count=}"


@pytest.mark.slow
@pytest.mark.parametrize("is_lagging", [True, False], ids=["trigger", "control"])
def test_snapshot_load_beside_lagging_directory(small_cluster: Cluster, is_lagging: bool) -> None:
    """An intact catalog serves with two of three regions, of which one loads a snapshot and the other lags.

    Control: the same holds if that region does not lag.
    """
    elect_during_snapshot_load(small_cluster, is_lagging)


@pytest.mark.slow
@pytest.mark.parametrize("is_lagging", [True, False], ids=["trigger", "control"])
def test_snapshot_load_before_first_push(small_cluster: Cluster, is_lagging: bool) -> None:
    """The catalog and the lagging region serve if another catalog election precedes the interrupted snapshot load.

    Control: the same holds if that region does not lag.
    """
    elect_during_snapshot_load(small_cluster, is_lagging, elects_before_load=True)
