"""Expected failures for those entries of docs/known-issues.md that no other module shows."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from bson import Int64
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure

from control import create_user, generate_session_id, send_command
from harness import REPOSITORY_DIRECTORY, BrokenPromiseError, Cluster, Database, run_hearthdb, wait_until
from journal_writers import write_entry
from node_status import get_unreadiness, wait_until_serving
from region_helpers import REGION, list_stores, run_region, wait_until_ready
from scenarios.lost_disks import restart_with_lost_nodes, restore_disk
from scenarios.session_commands import INCREMENT, generate_write_fields

UNKNOWN_OUTCOME = 6


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=True)


def test_equal_writes_through_two_regions_are_both_stored_or_rejected(cluster: Cluster, database: Database) -> None:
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


def test_restore_of_all_databases_revives_no_dropped_user(tmp_path: Path) -> None:
    with run_region(store_count=1) as cluster:
        client, path = cluster.create_database().client, tmp_path / "backup"
        user = create_user(client, "read", "user_*")
        run_hearthdb("backup", "--all", "--output", path, "--dir", cluster.directory)
        client.admin.command("dropUser", user)
        run_hearthdb("restore", "--input", path, "--drop", "--dir", cluster.directory)
        if client.admin.command("usersInfo", user)["users"]:
            raise BrokenPromiseError(f"the dropped {user=} exists again")


@mark_known_issue("a switch replaces the database with its later writes")
def test_write_during_a_restore_is_kept_or_rejected(database: Database) -> None:
    admin = database.client.admin
    staged_name = admin.command("stageDatabase", database.name, replace=True)["stagedName"]
    reply = database.command("insert", "entries", documents=[{"_id": 1}], check=False)
    admin.command("commitStagedDatabase", staged_name)
    if reply.get("n") and not database.entries.find_one():
        raise BrokenPromiseError("the switch has discarded an acknowledged insert")


@pytest.mark.xfail(reason="a front serves for 8 s after its last contact", raises=BrokenPromiseError, strict=False)
def test_cut_off_region_rejects_its_own_clients_after_3_s(private_cluster: Cluster) -> None:
    database = private_cluster.create_database()
    database.entries.insert_one({"_id": "before_isolation"})
    private_cluster.isolate_target(private_cluster.regions[0])
    time.sleep(3)
    if database.command("insert", "entries", documents=[{}], maxTimeMS=2000, check=False).get("n"):
        raise BrokenPromiseError("the region has acknowledged an insert 3 s after its isolation")


@mark_known_issue("old disks equal an earlier state of the cluster")
def test_stores_on_old_disks_serve_no_old_data(tmp_path: Path) -> None:
    with run_region() as cluster:
        database, names, stores = cluster.create_database(), list_stores(cluster), cluster.list_nodes("store")
        database.entries.insert_one({"_id": "before_copy"})
        cluster.kill_nodes(*names)
        for store in stores:
            shutil.copytree(store.data_dir, tmp_path / store.name)
        cluster.restart_nodes(*names)
        wait_until_serving(cluster)
        database.entries.insert_one({"_id": "after_copy"})
        cluster.kill_nodes(*names)
        for store in stores:
            restore_disk(store, tmp_path / store.name)
        cluster.restart_nodes(*names)
        try:
            wait_until(lambda: get_unreadiness(cluster, names[0]) is None, "a store accepts its old disk")
        except TimeoutError:
            return
        wait_until_serving(cluster)
        if "after_copy" not in (document_ids := database.entries.distinct("_id")):
            raise BrokenPromiseError(f"{document_ids=} lacks an acknowledged insert")


@mark_known_issue("the lost stores held every copy of the commit")
def test_lost_nodes_keep_a_commit_that_the_survivor_has_missed() -> None:
    with run_region() as cluster:
        survivor, *other_stores = list_stores(cluster)
        database = cluster.create_database()
        write_entry(database)
        # A restarted store is ready only once it has the whole log.
        cluster.wait_for_replicas(REGION)
        cluster.restart_node(survivor)
        wait_until_ready(cluster, survivor)
        cluster.kill_nodes(survivor)
        write_entry(database)
        expected_ids = database.entries.distinct("_id")
        cluster.kill_nodes(*other_stores)
        restart_with_lost_nodes(cluster)
        wait_until_ready(cluster, survivor)
        wait_until_serving(cluster)
        if (document_ids := database.entries.distinct("_id")) != expected_ids:
            raise BrokenPromiseError(f"{document_ids=} differs from {expected_ids=}")


@mark_known_issue("a retry without a txnNumber equals a second write")
def test_retry_of_the_ruby_driver_is_applied_once(database: Database) -> None:
    # Ruby 2.26 sends both attempts without a txnNumber if the write's first connection attempt has failed.
    write = INCREMENT | {"lsid": generate_session_id()}
    for _attempt in range(2):
        send_command(database, write)
    if (counts := database.entries.distinct("count")) == [2]:
        raise BrokenPromiseError("the retry has repeated the increment")
    assert counts == [1]


@mark_known_issue("the Node.js driver sends the statement outside its transaction")
def test_aborted_node_transaction_stores_no_statement_that_waited_for_a_connection(
    cluster: Cluster, database: Database
) -> None:
    database.entries.insert_one({"_id": 0})
    script_path = REPOSITORY_DIRECTORY / "tests/node/waiting_statement.js"
    subprocess.run(["node", script_path, cluster.get_uri(), database.name], check=True)
    if (document_ids := database.entries.distinct("_id")) != [0]:
        raise BrokenPromiseError(f"{document_ids=} includes an insert of the aborted transaction")
