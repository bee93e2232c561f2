"""`hearthdb check-stop` exits with 0 only if every shard keeps its quorum without the node."""

import os
import shutil
import signal
import time

import pymongo
import pytest
from pymongo.errors import PyMongoError

from harness import REGIONS, assert_promise, poll_until, require_condition
from scenarios.separate_nodes import (
    bootstrap_deployment,
    define_deployment,
    insert_document,
    mount_small_disk,
    require_success,
    start_with_fault_shim,
)


@pytest.mark.slow
@pytest.mark.parametrize("retired_name", ["store-3", "store-4"], ids=["trigger", "control"])
def test_check_stop_of_name_decommissioned_in_earlier_region(retired_name: str) -> None:
    """`check-stop` judges the running store, although an earlier region has decommissioned a store of its name.

    Control: the decommissioned store had another name.
    """
    first_region, second_region = REGIONS[:2]
    with define_deployment(region_count=2) as deployment:
        bootstrap_deployment(deployment)
        deployment.start_node(deployment.define_joining_store(first_region, retired_name))
        require_condition(deployment.wait_until_ready(retired_name), f"{retired_name} joins {first_region}")
        require_success(deployment, "decommission-store", retired_name, "--region", first_region)
        is_retired = poll_until(lambda: deployment.get_store_states().get(retired_name) == "decommissioned", 60)
        require_condition(is_retired, f"{retired_name} is decommissioned")
        deployment.stop_nodes([retired_name], signal.SIGTERM)
        deployment.erase_disks([retired_name])
        # The catalog refreshes its list of the region's stores every 2 s.
        time.sleep(5)

        replaced_name, failed_name = deployment.initial_members[second_region][:2]
        deployment.start_node(deployment.define_joining_store(second_region, "store-3"))
        require_condition(deployment.wait_until_ready("store-3"), f"store-3 joins {second_region}")
        require_success(deployment, "decommission-store", replaced_name, "--region", second_region)
        require_condition(deployment.wait_until_healthy(), f"store-3 has replaced {replaced_name}")
        client = deployment.create_client()
        client.admin.command("createDatabase", "user_1", region=second_region)
        deployment.stop_nodes([failed_name])
        time.sleep(6)
        require_condition(insert_document(client, "user_1") == "ok", f"{second_region} serves with two stores")

        result = deployment.run_cli("check-stop", "store-3")
        if result.returncode == 0:
            deployment.stop_nodes(["store-3"], signal.SIGTERM)
        outcome = insert_document(client, "user_1")
        assert_promise(outcome == "ok", f"check-stop printed {result.stdout!r}; an insert then gave {outcome}")


@pytest.mark.slow
@pytest.mark.parametrize("is_disk_stalled", [True, False], ids=["trigger", "control"])
def test_check_stop_beside_stalled_disk(is_disk_stalled: bool) -> None:
    """`check-stop` does not count a store whose disk has been stalled for 15 s toward the quorum.

    Control: no disk is stalled.
    """
    with define_deployment() as deployment:
        bootstrap_deployment(deployment)
        stalled_name, stopped_name = deployment.initial_members[REGIONS[0]][:2]
        deployment.stop_nodes([stalled_name], signal.SIGTERM)
        control_path = start_with_fault_shim(deployment, stalled_name)
        require_condition(deployment.wait_until_ready(stalled_name), f"{stalled_name} is ready")
        require_condition(deployment.wait_until_healthy(), "the cluster is healthy")
        client, names = deployment.create_client(), [f"user_{index}" for index in range(6)]
        for name in names:
            client.admin.command("createDatabase", name, region=REGIONS[0])
        if is_disk_stalled:
            control_path.write_text(f"sync 0 100 {stalled_name}\n")
        for _ in range(15):
            outcomes = [insert_document(client, name) for name in names]
            time.sleep(1)
        require_condition(set(outcomes) == {"ok"}, f"the region serves before the stop, but {outcomes=}")

        result = deployment.run_cli("check-stop", stopped_name)
        if result.returncode == 0:
            deployment.stop_nodes([stopped_name], signal.SIGTERM)
            time.sleep(3)
        outcomes = [insert_document(client, name, timeout_s=3) for name in names]
        assert_promise(set(outcomes) == {"ok"}, f"check-stop printed {result.stdout!r}; inserts then gave {outcomes}")


@pytest.mark.slow
@pytest.mark.parametrize("is_disk_full", [True, False], ids=["trigger", "control"])
def test_check_stop_beside_full_disk(is_disk_full: bool) -> None:
    """`check-stop` does not count a store that has less than `storage.min_free_disk_bytes` toward the quorum.

    Control: no disk is full.
    """
    with define_deployment() as deployment:
        bootstrap_deployment(deployment)
        full_name, stopped_name = deployment.initial_members[REGIONS[0]][:2]
        client, names = deployment.create_client(), [f"user_{index}" for index in range(6)]
        for name in names:
            client.admin.command("createDatabase", name, region=REGIONS[0])
        deployment.stop_nodes([full_name], signal.SIGTERM)
        full_disk = mount_small_disk(deployment, full_name, size_mib=600)
        deployment.start_node(full_name)
        require_condition(deployment.wait_until_ready(full_name), f"{full_name} is ready")
        require_condition(deployment.wait_until_healthy(), "the cluster is healthy")
        if is_disk_full:
            with (full_disk / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(full_disk).free - (100 << 20))
        for _ in range(10):
            outcomes = [insert_document(client, name) for name in names]
            time.sleep(1)
        require_condition(set(outcomes) == {"ok"}, f"the region serves before the stop, but {outcomes=}")

        result = deployment.run_cli("check-stop", stopped_name)
        if result.returncode == 0:
            deployment.stop_nodes([stopped_name], signal.SIGTERM)
            time.sleep(5)
        outcomes = [insert_document(client, name, timeout_s=3) for name in names]
        assert_promise(set(outcomes) == {"ok"}, f"check-stop printed {result.stdout!r}; inserts then gave {outcomes}")


@pytest.mark.slow
@pytest.mark.parametrize("is_replacement_registered", [True, False], ids=["trigger", "control"])
def test_check_stop_during_replacement_of_dead_catalog_node(is_replacement_registered: bool) -> None:
    """`check-stop` counts a dead catalog node that keeps its vote because its replacement has not caught up.

    Control: no replacement is registered.
    """
    with define_deployment(catalog_node_count=4) as deployment:
        bootstrap_deployment(deployment)
        deployment.stop_nodes(["catalog-3"])
        time.sleep(6)
        if is_replacement_registered:
            address = f"127.0.0.1:{deployment.ports[deployment.define_node('catalog-4', 'catalog')]}"
            options = ["--region", REGIONS[0], "--address", address, "--replaces", "catalog-3"]
            require_success(deployment, "add-catalog-node", "catalog-4", *options)
        time.sleep(3)

        result = deployment.run_cli("check-stop", "catalog-0")
        if result.returncode == 0:
            deployment.stop_nodes(["catalog-0"], signal.SIGTERM)
            time.sleep(10)
        try:
            with pymongo.timeout(15):
                deployment.create_client().admin.command("createDatabase", "user_1", region=REGIONS[0])
        except PyMongoError as error:
            assert_promise(False, f"check-stop printed {result.stdout!r}; createDatabase then gave {error}")
