"""Expected failures for those known issues of the README that no other module shows."""

import shutil
from pathlib import Path

import pytest
from bson import Int64
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure

from control import PASSWORD, create_user, send_command
from harness import Cluster, Database, run_hearthdb, wait_until
from node_status import get_unreadiness, wait_until_serving
from region_helpers import list_stores, run_region
from test_fault_cases import BrokenPromiseError
from test_second_founding import restart_nodes
from test_session_identity import INCREMENT, generate_write_fields
from test_sole_voter_disks import restore_disk

UNKNOWN_OUTCOME = 6


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=True)


@mark_known_issue("the registry of a session's writes is regional")
def test_equal_writes_through_two_regions_are_both_stored_or_refused(cluster: Cluster, database: Database) -> None:
    first, second = (
        cluster.connect_client(region, driver=DriverInfo("async"))[database.name] for region in cluster.regions[:2]
    )
    # A driver that starts two writes of a session at once sends both with the second txnNumber.
    write = INCREMENT | generate_write_fields() | {"txnNumber": Int64(2)}
    send_command(first, write)
    try:
        send_command(second, write)
    except OperationFailure as error:
        if error.code == UNKNOWN_OUTCOME:
            return
        raise
    if (counts := database.entries.distinct("count")) != [2]:
        raise BrokenPromiseError(f"two increments are acknowledged, but {counts=}")


@mark_known_issue("a backup does not know later drops")
def test_restore_of_all_databases_revives_no_dropped_user(tmp_path: Path) -> None:
    with run_region(store_count=1) as cluster:
        client, path = cluster.create_database().client, tmp_path / "backup"
        user = create_user(client, "read", "user_*")
        run_hearthdb("backup", "--all", "--output", path, "--dir", cluster.directory)
        client.admin.command("dropUser", user)
        run_hearthdb("restore", "--input", path, "--drop", "--dir", cluster.directory)
        if client.admin.command("usersInfo", user)["users"]:
            raise BrokenPromiseError(f"the dropped {user=} exists again")


@mark_known_issue("old disks equal an earlier state of the cluster")
def test_stores_on_old_disks_serve_no_old_data(tmp_path: Path) -> None:
    with run_region() as cluster:
        database, names, stores = cluster.create_database(), list_stores(cluster), cluster.list_nodes("store")
        database.entries.insert_one({"_id": "before_copy"})
        cluster.kill_nodes(*names)
        for store in stores:
            shutil.copytree(store.data_dir, tmp_path / store.name)
        restart_nodes(cluster, *names)
        wait_until_serving(cluster)
        database.entries.insert_one({"_id": "after_copy"})
        cluster.kill_nodes(*names)
        for store in stores:
            restore_disk(store, tmp_path / store.name)
        restart_nodes(cluster, *names)
        try:
            wait_until(lambda: get_unreadiness(cluster, names[0]) is None, "a store accepts its old disk")
        except TimeoutError:
            return
        wait_until_serving(cluster)
        if "after_copy" not in (document_ids := database.entries.distinct("_id")):
            raise BrokenPromiseError(f"{document_ids=} lacks an acknowledged insert")
