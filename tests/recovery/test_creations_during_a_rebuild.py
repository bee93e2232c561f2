"""Creations of databases between the loss of a region's disks and its rebuild."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REGIONS, Cluster, assert_promise, require_condition
from outcomes import Failure, capture_status
from scenarios.operations import create_deployment

CREATION_COUNT = 40
LOST_REGION = REGIONS[1]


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
        failures = [status for status in statuses if isinstance(status, Failure)]
    require_condition(len(failures) < CREATION_COUNT, f"other shards accept creations, but {failures[:1]}")
    require_condition(all(failure.code == 262 for failure in failures), f"all errors are timeouts, but {failures=}")
    assert_promise(not failures, f"{len(failures)} creations failed, such as {failures[:1]}")
