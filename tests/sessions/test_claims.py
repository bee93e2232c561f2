"""What the claims of transactions cost, and that they outlast a region's growth."""

import time
from contextlib import suppress

import pytest
from bson import Int64
from pymongo.errors import OperationFailure

from control import expect_error, send_command
from harness import BrokenPromiseError, Cluster, Database, Document, run_cluster, wait_until
from region_helpers import REGION, add_store, run_region
from scenarios.session_commands import (
    FIRST,
    build_insert,
    commit_transaction,
    connect_named_driver,
    generate_transaction_fields,
    generate_write_fields,
)

OPERATION_COUNT = 500


def count_front_messages(cluster: Cluster, database: Database, driver_name: str, is_transaction: bool) -> float:
    """Returns the messages that the fronts send for each insert of one session."""
    target = connect_named_driver(cluster, driver_name, front_index=0)[database.name]
    fields = generate_transaction_fields() if is_transaction else generate_write_fields()
    target.entries.delete_many({})
    start_count = cluster.sum_metric("hearthdb_peer_messages_sent_total", "front")
    for number in range(1, OPERATION_COUNT + 1):
        fields["txnNumber"] = Int64(number)
        send_command(target, build_insert(number) | fields | (FIRST if is_transaction else {}))
        if is_transaction:
            commit_transaction(target.client, fields)
    return (cluster.sum_metric("hearthdb_peer_messages_sent_total", "front") - start_count) / OPERATION_COUNT


@pytest.mark.parametrize(("is_transaction", "claim_count"), [(True, 1), (False, 0)])
def test_only_a_transaction_sends_one_claim_to_each_voter(is_transaction: bool, claim_count: int) -> None:
    with run_region() as cluster:
        database = cluster.create_database()
        # The transactions of the project's own client are not claimed.
        # Any further request would add 3 messages.
        unclaimed_count, claimed_count = (
            count_front_messages(cluster, database, name, is_transaction) for name in ("hearthdb-client", "nodejs")
        )
        assert round((claimed_count - unclaimed_count) / 3) == claim_count


def test_claims_outlast_new_shards_and_voters() -> None:
    with run_region() as cluster:
        name = cluster.create_database().name
        active, *idle_targets = (connect_named_driver(cluster, "nodejs")[name] for _ in range(17))
        for target in idle_targets:
            target.entries.find_one()
        # A transaction without writes commits at its front, so only a lost claim can abort it.
        transactions = [generate_transaction_fields() for _ in range(32)]
        for fields in transactions:
            send_command(active, {"find": "entries"} | fields | FIRST)

        def list_shards() -> list[Document]:
            shards: list[Document] = active.client.admin.command("describeRegion", REGION)["shards"]
            return shards

        shard_count = len(list_shards())
        new_stores = {add_store(cluster) for _ in range(3)}

        def has_grown() -> bool:
            shards = list_shards()
            old_nodes = {replica["node"] for shard in shards[:shard_count] for replica in shard["replicas"]}
            return len(shards) > shard_count and all(shard["leader"] for shard in shards) and old_nodes >= new_stores

        wait_until(has_grown, "the region has new shards, and the new stores have joined old ones")
        for fields in transactions:
            commit_transaction(active.client, fields)
        for target in idle_targets:
            send_command(target, {"find": "entries"} | generate_transaction_fields() | FIRST)


def test_transaction_does_not_commit_after_a_cut_off_front_has_failed_a_statement() -> None:
    """The error of a later statement waits for `max_transaction_duration_ms`."""
    limits = ["--set", "limits.max_transaction_duration_ms=8000"]
    with run_cluster([REGION], ["--fronts", 2, *limits]) as cluster:
        name, fields = cluster.create_database().name, generate_transaction_fields()
        first, second = (connect_named_driver(cluster, "nodejs", front_index=index)[name] for index in range(2))
        second.entries.find_one()
        send_command(first, build_insert(1) | fields | FIRST)
        cluster.isolate_target(cluster.list_nodes("front")[1].name)
        with expect_error(251):
            send_command(second, build_insert(2) | fields)
        with suppress(OperationFailure):
            commit_transaction(first.client, fields)
        if document_ids := first.entries.distinct("_id"):
            raise BrokenPromiseError(f"a transaction with a failed statement has stored {document_ids=}")


def test_front_without_its_stores_starts_no_part_of_another_fronts_transaction() -> None:
    """Each front gets a first statement for another database. No error is caught."""
    with run_cluster([REGION, "eu-west", "ap-south"], ["--fronts", 2]) as cluster:
        names = [cluster.create_database(region).name for region in (REGION, "eu-west")]
        local, remote = (
            connect_named_driver(cluster, "nodejs", front_index=index)[name] for index, name in enumerate(names)
        )
        fields = generate_transaction_fields()
        remote.entries.find_one()
        # Only a session's first transaction notifies the other regions.
        send_command(local, {"find": "entries"} | fields | FIRST)
        time.sleep(1)
        fields["txnNumber"] = Int64(2)
        send_command(local, build_insert(1) | fields | FIRST)
        stores = [store.name for store in cluster.list_nodes("store", REGION)]
        for store in stores:
            cluster.pause_node(store)
        try:
            with pytest.raises(OperationFailure):
                send_command(remote, build_insert(2) | fields | FIRST | {"maxTimeMS": 3000})
        finally:
            for store in stores:
                cluster.resume_node(store)
