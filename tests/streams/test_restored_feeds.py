"""A consumer of the region feed learns of a restore."""

import os
import subprocess
from pathlib import Path
from typing import Any

import pytest

from harness import (
    BINARY_PATH,
    Cluster,
    assert_promise,
    require_condition,
    run_hearthdb,
    wait_until,
)
from scenarios.feed_consumers import (
    list_region_databases,
    open_region_feed,
    read_events_until_idle,
)


@pytest.mark.parametrize("is_opened_during_restore", [True, False], ids=["trigger", "control"])
def test_copy_of_a_region_has_a_restored_database(
    small_cluster: Cluster, tmp_path: Path, is_opened_during_restore: bool
) -> None:
    """After opening a feed and then reading its region, the feed has a restore's documents or `historyLost`."""
    client, document_count, backup_path = small_cluster.client, 4000, tmp_path / "backup"
    database = small_cluster.create_named_database("user_a")
    database.entries.insert_many({"_id": index, "data": os.urandom(10_000)} for index in range(document_count))
    run_hearthdb("backup", database.name, "--output", backup_path, "--dir", small_cluster.directory)
    client.drop_database(database.name)
    with open_region_feed(client, "us-east") as progress_feed:
        feed = None if is_opened_during_restore else open_region_feed(client, "us-east")
        command: list[Any] = [BINARY_PATH, "restore", "--input", backup_path, "--dir", small_cluster.directory]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            wait_until(progress_feed.try_next, "the restore has inserted a document", interval_s=0)
            feed = feed or open_region_feed(client, "us-east")
            require_condition(not list_region_databases(client, "us-east"), "the restore has not finished")
        require_condition(process.returncode == 0, "the restore succeeds")
    events = read_events_until_idle(feed, 3)
    kinds = [event["operationType"] for event in events]
    require_condition(database.entries.count_documents({}) == document_count, "the database is restored")
    assert_promise(
        kinds.count("insert") == document_count or {"historyLost", "moveIn"} & set(kinds),
        f"the feed has {kinds.count('insert')} of {document_count} inserts, and the kinds {set(kinds)}",
    )
