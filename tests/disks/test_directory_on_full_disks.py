"""The names that a region resolves while the disks of its stores are full. Needs `unshare` on PATH."""

import os
import shutil
import time

import pytest

from faults.disk_faults import ManagedNode, mount_small_disk, wait_until_ready
from harness import PASSWORD, REGIONS, Client, Cluster, assert_promise, poll_until, require_condition, wait_until
from outcomes import capture_status
from scenarios.full_disks import ARGUMENTS, DISK_MIB, MIN_FREE_BYTES

HOME_REGION, FORMER_REGION, FULL_REGION = REGIONS
# The time for which a new name may be refused.
PROPAGATION_TIMEOUT_S = 5
READ_TIMEOUT_S = 15

pytestmark = [
    pytest.mark.slow,
    pytest.mark.cluster_settings(region_count=3, arguments=("--store-threads", 1, *ARGUMENTS)),
    pytest.mark.parametrize("is_full", [True, False], ids=["trigger", "control"]),
]


def prepare_disks(cluster: Cluster, is_full: bool) -> None:
    """Moves the stores of `FULL_REGION` to small disks. With `is_full`, leaves `MIN_FREE_BYTES / 2` free."""
    stores = [ManagedNode(cluster, node.name) for node in cluster.list_nodes("store", FULL_REGION)]
    disks = [mount_small_disk(cluster, store.name, DISK_MIB) for store in stores]
    for store in stores:
        store.kill()
    for store, disk in zip(stores, disks, strict=True):
        store.move_to_disk(disk)
        store.start()
    require_condition(wait_until_ready(stores), "the stores restart")
    entries = cluster.create_database(FULL_REGION).entries
    entries.insert_one({})
    if is_full:
        for disk in disks:
            with (disk / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - MIN_FREE_BYTES // 2)
        wait_until(lambda: not any(store.is_ready() for store in stores), "the stores report full disks")
    require_condition(entries.count_documents({}) == 1, f"{FULL_REGION} serves reads")


def check_read(client: Client) -> None:
    """Requires that a read of `user_a` succeeds within `READ_TIMEOUT_S`."""
    statuses = []

    def try_read() -> bool:
        statuses.append(capture_status(client.user_a.entries.find_one))
        return statuses[-1] == "ok"

    is_served = poll_until(try_read, READ_TIMEOUT_S, 0.5)
    assert_promise(is_served, f"all {len(statuses)} reads through {FULL_REGION} failed, the last with {statuses[-1]}")


@pytest.mark.parametrize("new_name", ["database", "user"])
def test_new_name_during_catalog_outage(small_cluster: Cluster, is_full: bool, new_name: str) -> None:
    """A database or user that was created over 5 s before a catalog outage works through every region."""

    def create_database() -> None:
        small_cluster.create_named_database("user_a", HOME_REGION).entries.insert_one({})

    def create_user() -> None:
        small_cluster.create_user("reader", "read", "user_a")

    create_old_name, create_new_name = (
        (create_user, create_database) if new_name == "database" else (create_database, create_user)
    )
    create_old_name()
    prepare_disks(small_cluster, is_full)
    create_new_name()
    time.sleep(PROPAGATION_TIMEOUT_S + 1)
    small_cluster.kill_nodes(*[node.name for node in small_cluster.list_nodes("catalog")])
    check_read(small_cluster.connect_client(FULL_REGION, username="reader", password=PASSWORD))


def test_moved_database_while_former_home_is_cut_off(small_cluster: Cluster, is_full: bool) -> None:
    """The outage of a region that a database has left does not stop reads of it through a third region."""
    small_cluster.create_named_database("user_a", FORMER_REGION).entries.insert_one({})
    prepare_disks(small_cluster, is_full)
    small_cluster.client.admin.command("moveDatabase", "user_a", toRegion=HOME_REGION)
    time.sleep(PROPAGATION_TIMEOUT_S + 1)
    small_cluster.isolate_target(FORMER_REGION)
    require_condition(
        small_cluster.client.user_a.entries.count_documents({}) == 1, f"{HOME_REGION} serves the database"
    )
    check_read(small_cluster.connect_client(FULL_REGION))
