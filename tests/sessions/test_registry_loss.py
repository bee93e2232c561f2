"""Retries are classified correctly although the session registry lacks the session's earlier requests."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest
from bson import Int64
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure

from control import expect_error, generate_session_id, send_command
from harness import Cluster, Database, generate_name, run_cluster
from journal_writers import check_entries, write_entry
from scenarios.session_commands import (
    FIRST,
    INCREMENT,
    build_insert,
    commit_transaction,
    connect_asynchronous_driver,
    connect_named_driver,
    disconnect_client,
    generate_transaction_fields,
    generate_write_fields,
)


def list_store_names(cluster: Cluster) -> list[str]:
    return [node.name for node in cluster.list_nodes("store", "us-east")]


def restart_nodes(cluster: Cluster, names: list[str]) -> None:
    cluster.kill_nodes(*names)
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(cluster.restart_node, names))
    cluster.wait_for_replicas("us-east")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_commit_without_changes_is_not_reported_as_aborted(private_cluster: Cluster, is_restarted: bool) -> None:
    database, fields = private_cluster.create_database("eu-west"), generate_transaction_fields()
    first, second = private_cluster.connect_client(front_index=0), private_cluster.connect_client("eu-west")
    fields["recoveryToken"] = send_command(first[database.name], {"find": "entries"} | fields | FIRST)["recoveryToken"]
    commit_transaction(first, fields)
    if is_restarted:
        restart_nodes(private_cluster, list_store_names(private_cluster))
    else:
        private_cluster.kill_nodes(*list_store_names(private_cluster))
    with pytest.raises(OperationFailure) as failure:
        commit_transaction(second, fields)
    assert (failure.value.code, failure.value.has_error_label("TransientTransactionError")) == (50940, True)


def test_registry_outlasts_a_rolling_restart() -> None:
    with run_cluster() as cluster:
        # The home is in another region, so that the restarts end no transaction at its leader.
        database, transactions = cluster.create_database("eu-west"), []
        database.create_collection("entries")
        other_front = cluster.connect_client(front_index=1)[database.name]
        for index, (driver, has_failed) in enumerate(itertools.product([None, DriverInfo("async")], [False, True])):
            target = cluster.connect_client(front_index=0, driver=driver)[database.name]
            fields = generate_transaction_fields()
            send_command(target, build_insert(index) | fields | FIRST)
            if has_failed:
                with expect_error(251):
                    send_command(other_front, INCREMENT | fields)
            transactions.append((target, fields, has_failed))
        idle_target = connect_asynchronous_driver(cluster, database)
        idle_target.entries.find_one()

        for name in list_store_names(cluster):
            cluster.restart_node(name)
        for target, fields, has_failed in transactions:
            with expect_error(251) if has_failed else nullcontext():
                commit_transaction(target.client, fields)
        assert database.entries.distinct("_id") == [0, 2]
        send_command(idle_target, INCREMENT | generate_transaction_fields() | FIRST)


def test_retry_follows_a_write_from_before_a_restart(private_cluster: Cluster) -> None:
    database, write = private_cluster.create_database(), INCREMENT | generate_write_fields()
    first, second = (
        private_cluster.connect_client(front_index=index, driver=DriverInfo("async"))[database.name]
        for index in range(2)
    )
    send_command(first, write)
    restart_nodes(private_cluster, list_store_names(private_cluster))
    write["txnNumber"] = Int64(2)
    send_command(first, write)
    disconnect_client(first)
    send_command(second, write)
    assert database.entries.distinct("count") == [2]


@pytest.mark.parametrize(("driver_name", "is_disconnected"), [("nodejs", False), ("PyMongo|c|async", True)])
def test_retry_follows_a_failed_write(
    cluster: Cluster, database: Database, driver_name: str, is_disconnected: bool
) -> None:
    target, retry_target = (connect_named_driver(cluster, driver_name)[database.name] for _ in range(2))
    write = INCREMENT | generate_write_fields()
    with expect_error(26):
        send_command(target.client[generate_name()], write)
    write["txnNumber"] = Int64(2)
    send_command(target, write)
    if is_disconnected:
        disconnect_client(target)
    send_command(retry_target, write)
    assert database.entries.distinct("count") == [1]


def test_new_session_does_not_await_other_regions(cluster: Cluster, database: Database) -> None:
    def measure_transaction_s(target: Database) -> float:
        start_time = time.monotonic()
        with target.client.start_session() as session:
            assert isinstance(session.session_id, dict)
            session.session_id.update(generate_session_id())
            session.with_transaction(lambda session: target.entries.find_one(session=session))
        return time.monotonic() - start_time

    local, remote = (
        connect_asynchronous_driver(cluster, target) for target in (database, cluster.create_database("eu-west"))
    )
    local_duration_s, remote_duration_s = (
        min(measure_transaction_s(target) for _ in range(5)) for target in (local, remote)
    )
    # The remote transaction takes three round trips between the regions.
    assert local_duration_s < remote_duration_s / 4


def test_recovered_region_learns_of_a_failed_statement(private_cluster: Cluster) -> None:
    first = private_cluster.create_database("ap-south")
    first = private_cluster.connect_client("ap-south", front_index=0)[first.name]
    second = private_cluster.connect_client(front_index=0)[first.name]
    stores = private_cluster.list_nodes("store", "ap-south")
    for store in stores:
        private_cluster.pause_node(store.name)
    with expect_error(251):
        send_command(second, INCREMENT | generate_transaction_fields())
    for store in stores:
        private_cluster.resume_node(store.name)
    time.sleep(2.5)

    fields = generate_transaction_fields()
    send_command(first, INCREMENT | fields | FIRST)
    with expect_error(251):
        send_command(second, INCREMENT | fields)
    with expect_error(251):
        commit_transaction(first.client, fields)


def test_requests_outlast_a_slow_restart_of_all_stores() -> None:
    with run_cluster(["us-east"]) as cluster, ThreadPoolExecutor(5) as executor:
        database, store_names = cluster.create_database(), list_store_names(cluster)
        first_entry = write_entry(database)
        cluster.kill_nodes(*store_names)
        second_entry, profile = executor.submit(write_entry, database), executor.submit(database.profile.find_one)
        # A router takes a region for unreachable after 1.6 s.
        time.sleep(2)
        # Sequential restarts take 3 s each, so the fronts' revocation proofs of 8 s would expire.
        list(executor.map(cluster.restart_node, store_names))
        assert profile.result()
        check_entries(database, [first_entry, second_entry.result()])
