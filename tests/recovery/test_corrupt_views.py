"""Checks the restart of a store with a corrupt `cluster-view` file while its region is decommissioning it."""

import time

import pytest

from harness import REGIONS, Cluster, poll_until, require_condition
from scenarios.administration import insert_document
from scenarios.operations import require_success
from scenarios.two_regions import FIRST_STORE, SECOND_STORE, create_two_regions, start_second_store


def restart_draining_store(cluster: Cluster, first_name: str, is_view_corrupt: bool) -> None:
    """The second region's fourth store keeps its replicas, because one of the other three stores is down."""
    deployment, names = create_two_regions(cluster)
    stores, client = deployment.initial_members[REGIONS[1]], deployment.create_client(REGIONS[1])
    start_second_store(deployment, FIRST_STORE)
    time.sleep(10)
    deployment.stop_nodes(stores[:1])
    time.sleep(3)
    require_success(deployment, "decommission-store", FIRST_STORE, "--region", REGIONS[1])
    time.sleep(5)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], first_name))
    time.sleep(6)
    deployment.stop_nodes([*stores[1:], SECOND_STORE])
    paths = list((deployment.directory / SECOND_STORE).rglob("cluster-view"))
    require_condition(paths, "the draining store has a cluster-view file")
    for path in paths if is_view_corrupt else []:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    deployment.start_node(SECOND_STORE)
    time.sleep(6)
    deployment.start_nodes(stores)
    time.sleep(3)
    poll_until(lambda: all(deployment.get_readiness(name)[0] == 200 for name in stores), 15)
    failures = [name for name in names if name.startswith(REGIONS[1]) and insert_document(client, name) != "ok"]
    exit_code, last_line = deployment.processes[SECOND_STORE].poll(), deployment.read_log(SECOND_STORE)[-1]
    print(f"{len(failures)} of 8 inserts failed; {exit_code=} {last_line[:200]}")
    assert not failures


@pytest.mark.manual
@pytest.mark.parametrize("is_view_corrupt", [True, False], ids=["trigger", "control"])
def test_corrupt_view_with_reused_name(small_cluster: Cluster, is_view_corrupt: bool) -> None:
    """A region serves after a restart if its draining store has a corrupt view, and another region has its name.

    Control: the same with an intact view.
    """
    restart_draining_store(small_cluster, FIRST_STORE, is_view_corrupt)


@pytest.mark.manual
def test_corrupt_view_with_unique_name(small_cluster: Cluster) -> None:
    """A region serves after a restart if its draining store has a corrupt view."""
    restart_draining_store(small_cluster, "store-4", is_view_corrupt=True)
