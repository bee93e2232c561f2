"""Checks statements from drivers and MongoDB's tools. The tests `mongo*` need the tools of version 100.13."""

import random
import subprocess
import time
from typing import Any

import bson
import pytest
from bson import Timestamp, json_util

from harness import Cluster, require_condition
from outcomes import capture_outcome, capture_status, is_rejection

TOOL_TIMEOUT_S = 20
ATTACHMENT_BYTES = 15_000_000


@pytest.mark.slow
@pytest.mark.parametrize("returns_new", [True, False], ids=["trigger", "control"])
def test_positional_projection_of_new_document(small_cluster: Cluster, returns_new: bool) -> None:
    """findAndModify with `new: true` and the projection `tasks.$` returns the updated element, or is rejected.

    Control: with `new: false` it returns the element that it updates.
    """
    lists = small_cluster.create_named_database().lists
    lists.insert_one({"_id": 1, "tasks": [{"id": task_id, "state": "open"} for task_id in (1, 2, 3)]})
    update = {"$set": {"tasks.$.state": "claimed"}}
    outcome = capture_outcome(
        lists.find_one_and_update, {"tasks.state": "open"}, update, {"tasks.$": 1}, return_document=returns_new
    )
    claimed_ids = [task["id"] for task in lists.distinct("tasks") if task["state"] == "claimed"]
    if is_rejection(outcome):
        assert returns_new and not claimed_ids, f"{outcome}; {claimed_ids=}"
        return
    require_condition(isinstance(outcome, dict), f"findAndModify returns a document, but {outcome=}")
    returned_ids = [task["id"] for task in outcome["tasks"]]
    assert returned_ids == claimed_ids == [1], f"{returned_ids=}; {claimed_ids=}"


@pytest.mark.slow
@pytest.mark.parametrize("is_expression_first", [True, False], ids=["trigger", "control"])
def test_expression_before_field_condition(small_cluster: Cluster, is_expression_first: bool) -> None:
    """As in MongoDB, `$expr` causes no error for a document that a later field condition of the filter excludes.

    Control: the same filter matches one document if the field condition is first.
    """
    entries = small_cluster.create_named_database().entries
    entries.insert_many([{"_id": 1, "tags": ["a", "b"]}, {"_id": 2}])
    conditions = [("tags", {"$exists": True}), ("$expr", {"$gt": [{"$size": "$tags"}, 1]})]
    query = dict(reversed(conditions) if is_expression_first else conditions)
    outcome = capture_outcome(lambda: [entry["_id"] for entry in entries.find(query)])
    require_condition(isinstance(outcome, list) or is_rejection(outcome), f"the server answers, but {outcome=}")
    assert outcome == [1], f"{outcome=}"


@pytest.mark.slow
@pytest.mark.parametrize("value_count", [700_000, 300_000], ids=["trigger", "control"])
def test_distinct_below_size_limit(small_cluster: Cluster, value_count: int) -> None:
    """distinct returns 700,000 integers, a result of 8.3 MB.

    Control: distinct returns 300,000 integers.
    """
    readings = small_cluster.create_named_database().readings
    readings.insert_many({"values": list(range(start, start + 1000))} for start in range(0, value_count, 1000))
    outcome = capture_outcome(readings.distinct, "values")
    if is_rejection(outcome):
        pytest.fail(str(outcome))
    require_condition(isinstance(outcome, list), "the server answers distinct")
    assert sorted(outcome) == list(range(value_count)), f"{len(outcome)} of {value_count} values"


@pytest.mark.slow
@pytest.mark.parametrize("read_count", [150, 100], ids=["trigger", "control"])
def test_conflict_with_background_deletion(small_cluster: Cluster, read_count: int) -> None:
    """After `drop` has returned, the only client's transactions, which read 150 other documents, never conflict.

    Control: They never conflict if they read 100 documents, which fit in the first batch.
    """
    database = small_cluster.create_named_database()
    database.entries.insert_many({"_id": number} for number in range(read_count))
    database.totals.insert_one({"_id": 1})
    for index_number in range(5):
        database.readings.create_index(f"field_{index_number}")
    for start in range(0, 200_000, 20_000):
        database.readings.insert_many({"_id": number} for number in range(start, start + 20_000))
    database.readings.drop()

    def run_transaction() -> None:
        with small_cluster.client.start_session() as session, session.start_transaction():
            entry_count = len(list(database.entries.find(session=session)))
            time.sleep(0.02)
            database.totals.update_one({"_id": 1}, {"$inc": {"entry_count": entry_count}}, session=session)

    statuses = [capture_status(run_transaction) for _ in range(20)]
    failures = [status for status in statuses if status != "ok"]
    require_condition(all(map(is_rejection, failures)), f"the database is available, but {failures=}")
    assert not failures, f"{len(failures)} of {len(statuses)} transactions failed: {failures[:1]}"


def load_documents(cluster: Cluster, tool: str, documents: list[dict[str, Any]]) -> None:
    """Load `documents` with `tool`, which is mongoimport or mongorestore, and compare the stored ones with them."""
    entries = cluster.create_named_database().entries
    if tool == "mongoimport":
        input_path = cluster.temporary_directory / "entries.json"
        input_path.write_text("\n".join(map(json_util.dumps, documents)))
    else:
        input_path = cluster.temporary_directory / "entries.bson"
        input_path.write_bytes(b"".join(map(bson.encode, documents)))
    command = [tool, cluster.get_uri(), "--db", entries.database.name, "--collection", entries.name, str(input_path)]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=TOOL_TIMEOUT_S, check=False)
    except subprocess.TimeoutExpired:
        pytest.fail(f"{tool} exceeded {TOOL_TIMEOUT_S} s; document_count={entries.count_documents({})}")
    require_condition(result.returncode == 0, f"{tool} succeeds, but it printed {result.stderr[-200:]!r}")
    stored = list(entries.find().sort("_id"))
    assert stored == documents, "the documents are equal" if stored == documents else f"stored={stored!s:.200}"


@pytest.mark.slow
@pytest.mark.parametrize(
    "documents",
    [[{"_id": 1, "synced_at": Timestamp(0, 0)}], [{"_id": 1, "synced_at": Timestamp(0, 1)}]],
    ids=["trigger", "control"],
)
def test_mongoimport_of_empty_timestamp(small_cluster: Cluster, documents: list[dict[str, Any]]) -> None:
    """mongoimport stores Timestamp(0, 0) unchanged, as it does with MongoDB 7.0.34.

    Control: mongoimport stores Timestamp(0, 1) unchanged.
    """
    load_documents(small_cluster, "mongoimport", documents)


@pytest.mark.slow
def test_mongorestore_of_large_binary(small_cluster: Cluster) -> None:
    """mongorestore loads three documents with 15 MB of random bytes within 20 s."""
    attachment = random.Random(1).randbytes(ATTACHMENT_BYTES)
    load_documents(small_cluster, "mongorestore", [{"_id": number, "body": attachment} for number in range(3)])


@pytest.mark.slow
def test_mongorestore_of_large_binary_control(small_cluster: Cluster) -> None:
    """mongorestore loads them within 20 s if they lack the byte 0x11, the element type of a timestamp."""
    attachment = random.Random(1).randbytes(ATTACHMENT_BYTES).replace(b"\x11", b"\x12")
    load_documents(small_cluster, "mongorestore", [{"_id": number, "body": attachment} for number in range(3)])
