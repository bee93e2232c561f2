"""The staged copy of an interrupted restore, and the next owner of its name."""

import time
from pathlib import Path

import pytest

from control import expect_error
from harness import Cluster, assert_promise, require_condition, wait_until
from markers import with_trigger
from scenarios.backups import write_backup
from scenarios.feed_consumers import read_events_until_idle


@pytest.mark.slow
@with_trigger
def test_new_owner_reads_nothing_of_an_interrupted_restore(
    small_cluster: Cluster, tmp_path: Path, is_triggered: bool
) -> None:
    """A user that is created after `dropDatabase` reads no document of the dropped database's backup."""
    client, database = small_cluster.client, small_cluster.create_named_database("user_kim")
    database.entries.insert_many({"diary": "text of the first owner " * 40} for _ in range(30_000))
    path = write_backup(small_cluster, tmp_path, database)
    indexer = small_cluster.create_user("indexer", "read", "user_*")
    with indexer.watch([{"$match": {"operationType": "insert"}}], max_await_time_ms=20) as feed:
        time.sleep(2.5)
        start_time = client.admin.command("ping")["operationTime"]
        restore = small_cluster.start_process("restore", "--input", path, "--drop", "--dir", small_cluster.directory)
        wait_until(feed.try_next, "the restore has inserted a document", interval_s=0.001)
        if is_triggered:
            restore.kill()
        require_condition((restore.wait(60) != 0) == is_triggered, "only the killed restore fails")
    client.drop_database(database.name)
    small_cluster.create_named_database(database.name)
    second_owner = small_cluster.create_user("second_kim", "readWrite", database.name)
    with second_owner.watch(start_at_operation_time=start_time, max_await_time_ms=100) as feed:
        document_count = sum("fullDocument" in event for event in read_events_until_idle(feed, 2))
    assert_promise(not document_count, f"the second owner has read {document_count} documents of the first owner")


@pytest.mark.parametrize("has_live_database", [True, False], ids=["replacing", "new"])
def test_only_earlier_grants_read_a_staged_copy(small_cluster: Cluster, has_live_database: bool) -> None:
    client, name = small_cluster.client, "user_kim"
    if has_live_database:
        small_cluster.create_named_database(name)
    with small_cluster.create_user("indexer", "read", "user_*").watch(max_await_time_ms=100) as feed:
        staged_name = client.admin.command("stageDatabase", name, replace=True, region="us-east")["stagedName"]
        client[staged_name].entries.insert_one({"_id": "of the first owner"})
        insert = next(event for event in feed if event["operationType"] == "insert")
    if has_live_database:
        client.drop_database(name)
    small_cluster.create_named_database(name)
    second_owner = small_cluster.create_user("second_kim", "readWrite", name)
    with second_owner.watch(start_at_operation_time=insert["clusterTime"], max_await_time_ms=100) as feed:
        operation_types = [event["operationType"] for event in read_events_until_idle(feed, 1)]
    assert "insert" not in operation_types
    assert "historyLost" in operation_types


def test_erasure_without_an_archive_aborts_staged_copies(small_cluster: Cluster) -> None:
    admin = small_cluster.client.admin
    staged_name = admin.command("stageDatabase", "user_kim", region="us-east")["stagedName"]
    admin.command("eraseDatabase", "user_kim")
    with expect_error(26, "aborted"):
        admin.command("commitStagedDatabase", staged_name)
