"""Creations of databases just after a data shard or a region has lost all its replicas."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REGIONS, Cluster, Document, assert_promise, require_condition
from markers import with_trigger
from outcomes import Failure, capture_status
from region_helpers import REGION, list_replica_nodes, wait_for_layout
from scenarios.operations import create_deployment

CREATION_COUNT = 40
LOST_REGION = REGIONS[1]
ARGUMENTS = ("--stores=7", "--zones=7", "--set=placement.replica_count=3")


def check_creations(statuses: list[str | Failure]) -> None:
    failures = [status for status in statuses if isinstance(status, Failure)]
    require_condition(len(failures) < len(statuses), f"other shards accept creations, but {failures[:1]}")
    require_condition(all(failure.code == 262 for failure in failures), f"all errors are timeouts, but {failures=}")
    assert_promise(not failures, f"{len(failures)} creations failed, such as {failures[:1]}")


def select_lost_stores(shards: list[Document]) -> set[str] | None:
    """Returns the stores of a data shard without which the directory and the placement shard keep a majority."""
    nodes = [set(list_replica_nodes(shard)) for shard in shards]
    return next((stores for stores in nodes[2:] if all(len(stores & system) < 2 for system in nodes[:2])), None)


@pytest.mark.slow
@pytest.mark.known_issue("A creation can choose a shard that has just lost all replicas", is_deterministic=False)
@pytest.mark.cluster_settings(arguments=ARGUMENTS)
@with_trigger
def test_creations_after_the_loss_of_a_data_shard(small_cluster: Cluster, is_triggered: bool) -> None:
    """Creations choose the shards that have a leader. They start at once, or in the control after 15 s."""
    status = wait_for_layout(small_cluster, lambda shards: bool(select_lost_stores(shards)), "the replicas are spread")
    admin = small_cluster.client.admin
    small_cluster.create_named_database()
    small_cluster.kill_nodes(*select_lost_stores(status["shards"]) or ())
    time.sleep(0 if is_triggered else 15)

    def create_database(index: int) -> str | Failure:
        return capture_status(admin.command, "createDatabase", f"user_{index}", region=REGION)

    with ThreadPoolExecutor(CREATION_COUNT) as executor:
        check_creations(list(executor.map(create_database, range(CREATION_COUNT))))


@pytest.mark.slow
@pytest.mark.known_issue("A creation can choose a shard that a rebuilt region lacks", is_deterministic=False)
@pytest.mark.parametrize("new_thread_count", [1, 2], ids=["trigger", "control"])
def test_creations_during_the_rebuild_of_a_region(small_cluster: Cluster, new_thread_count: int) -> None:
    """Creations that start just after the loss of all of a region's disks succeed once it is rebuilt.

    Its stores had two threads, and so twice the shards of those with one.
    """
    deployment = create_deployment(small_cluster, region_count=2, choose_thread_count=lambda name: 2)
    admin, stores = deployment.create_client().admin, deployment.initial_members[LOST_REGION]
    admin.command("createDatabase", "lost", region=LOST_REGION)
    deployment.stop_nodes(stores)
    deployment.erase_disks(stores)

    def create_database(index: int) -> str | Failure:
        return capture_status(admin.command, "createDatabase", f"user_{index}", region=LOST_REGION)

    with ThreadPoolExecutor(CREATION_COUNT) as executor:
        statuses = executor.map(create_database, range(CREATION_COUNT))
        for name in stores:
            arguments = deployment.arguments[name]
            arguments[arguments.index("--threads") + 1] = new_thread_count
        deployment.start_nodes(stores)
        deployment.run_init("--region", LOST_REGION)
        check_creations(list(statuses))
