"""The databases of a region that was created again can be restored, also if the catalog was lost with it."""

import time

import pytest

from faults.deployment import start_deployment
from harness import BINARY_PATH, assert_promise, poll_until, require_condition, reserve_ports

REGION = "ap-south"
SHARD_COUNT = 20


@pytest.mark.slow
@pytest.mark.parametrize(
    "is_catalog_lost",
    [True, False],
    ids=["trigger", "control"],
)
def test_restore_of_database_on_unlisted_shard(is_catalog_lost: bool) -> None:
    """The lost region had more shards than its successor. Control: the catalog keeps its disks."""
    with reserve_ports() as base_port, start_deployment(str(BINARY_PATH), base_port, region_count=3) as deployment:
        client, backup_path = deployment.create_client(), deployment.directory / "cluster.backup"

        def list_shard_ids() -> set[str]:
            return {shard["id"] for shard in client.admin.command("describeRegion", REGION)["shards"]}

        initial_shard_ids = list_shard_ids()
        client.admin.command("configureRegion", REGION, minShards=SHARD_COUNT)
        require_condition(poll_until(lambda: len(list_shard_ids()) > SHARD_COUNT, 30), "the region has grown")
        time.sleep(4)
        names = [f"user_{index}" for index in range(SHARD_COUNT)]
        client.admin.command("createDatabases", names, region=REGION)
        name = next(
            name for name in names if client.admin.command("describeDatabase", name)["shard"] not in initial_shard_ids
        )
        client[name].entries.insert_one({})
        require_condition(deployment.run_cli("backup", name, "--output", backup_path).returncode == 0, "a backup")

        lost_nodes = deployment.list_nodes(f"{REGION}-store") + (
            deployment.list_nodes("catalog") if is_catalog_lost else []
        )
        deployment.stop_nodes(lost_nodes)
        deployment.erase_disks(lost_nodes)
        deployment.start_nodes(lost_nodes)
        deployment.run_init("--region", REGION, *(["--catalog"] if is_catalog_lost else []))
        require_condition(deployment.wait_until_healthy(), "the cluster is healthy after init")
        # The catalog reads the data shards 10 s after its recovery.
        time.sleep(15)

        result = deployment.run_cli("restore", "--input", backup_path, "--drop")

        assert_promise(result.returncode == 0, f"the database is restored, but restore printed {result.stderr!r}")
        assert client[name].entries.count_documents({}) == 1
