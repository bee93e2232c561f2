"""The change history of a restored database starts at its switch."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from pymongo.errors import OperationFailure

from archives import FAST_UPLOADS, mark_time
from harness import (
    BINARY_PATH,
    Cluster,
    assert_promise,
    require_condition,
    run_cluster,
    run_hearthdb,
)
from scenarios.stream_positions import (
    open_and_read,
    summarize_events,
)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--archive", *FAST_UPLOADS]) as running_cluster:
        yield running_cluster


@pytest.mark.parametrize("has_restore", [True, False], ids=["trigger", "control"])
def test_start_time_before_a_restore_is_refused(cluster: Cluster, tmp_path: Path, has_restore: bool) -> None:
    """A copy that is read at time T and then follows a stream from T equals the database, unless the stream ends."""
    database = cluster.create_database()
    database.create_collection("entries", changeStreamRetentionSeconds=3600)
    database.entries.insert_one({"_id": "backed_up"})
    database.history.insert_many({"text": "x" * 1000} for _ in range(20_000))
    run_hearthdb("backup", database.name, "--output", tmp_path / "backup", "--dir", cluster.directory)
    database.entries.insert_one({"_id": "after_backup"})
    last_reply = database.command("find", "entries")
    if has_restore:
        command: list[Any] = [
            BINARY_PATH,
            "restore",
            "--input",
            tmp_path / "backup",
            "--drop",
            "--dir",
            cluster.directory,
        ]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            deadline = time.monotonic() + 60
            while process.poll() is None and time.monotonic() < deadline:
                # The write advances the `operationTime` of the next read, as any commit on the shard does.
                with contextlib.suppress(OperationFailure):
                    database.visits.insert_one({})
                    reply = database.command("find", "entries")
                    last_reply = reply if len(reply["cursor"]["firstBatch"]) == 2 else last_reply
        require_condition(process.returncode == 0, "the restore succeeds")
    database.entries.insert_one({"_id": "latest"})
    events = open_and_read(database.entries, start_at_operation_time=last_reply["operationTime"])
    if events is None or any(event["operationType"] == "invalidate" for event in events):
        return
    copied_ids = {document["_id"] for document in last_reply["cursor"]["firstBatch"]}
    copied_ids |= {event["documentKey"]["_id"] for event in events}
    stored_ids = set(database.entries.distinct("_id"))
    assert_promise(
        copied_ids == stored_ids,
        f"the copy has {sorted(copied_ids)}, the database {sorted(stored_ids)}; events: {summarize_events(events)}",
    )


@pytest.mark.parametrize("has_restore", [True, False], ids=["trigger", "control"])
def test_retention_option_records_after_a_restore_from_the_archive(cluster: Cluster, has_restore: bool) -> None:
    """A database with `changeStreamRetentionSeconds` in its schema always records."""
    admin, options = cluster.client.admin, {"changeStreamRetentionSeconds": 604_800}
    admin.command("applySchema", "synced", collections={"entries": options})
    database = cluster.create_database(schema="synced")
    database.entries.insert_one({"_id": 0})
    if has_restore:
        admin.command("restoreDatabase", database.name, atTime=mark_time(), replace=True)
    require_condition(options.items() <= database.entries.options().items(), "the collection has the option")
    start_time = database.command("insert", "entries", documents=[{"_id": 1}])["operationTime"]
    database.entries.insert_one({"_id": 2})
    events = summarize_events(open_and_read(database.entries, start_at_operation_time=start_time))
    assert_promise(events == [("insert", 1), ("insert", 2)], f"the stream returned {events or 'error 286'}")
