"""Checks statements from drivers and MongoDB's tools. The cases `mongo*` need the tools of version 100.13."""

import random
import subprocess
import time
from typing import Any

import bson
import pytest
from bson import Timestamp, json_util

from faults.harness import (
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    is_refusal,
    require_condition,
)

TOOL_TIMEOUT_S = 20
ATTACHMENT_BYTES = 15_000_000


def claim_task(cluster: Cluster, returns_new: bool) -> Verdict:
    lists = cluster.create_database().lists
    lists.insert_one({"_id": 1, "tasks": [{"id": task_id, "state": "open"} for task_id in (1, 2, 3)]})
    update = {"$set": {"tasks.$.state": "claimed"}}
    outcome = capture_outcome(
        lists.find_one_and_update, {"tasks.state": "open"}, update, {"tasks.$": 1}, return_document=returns_new
    )
    claimed_ids = [task["id"] for task in lists.distinct("tasks") if task["state"] == "claimed"]
    if is_refusal(outcome):
        return returns_new and not claimed_ids, f"{outcome}; {claimed_ids=}"
    require_condition(isinstance(outcome, dict), f"findAndModify returns a document, but {outcome=}")
    returned_ids = [task["id"] for task in outcome["tasks"]]
    return returned_ids == claimed_ids == [1], f"{returned_ids=}; {claimed_ids=}"


@pytest.mark.slow
@define_case()
def check_positional_projection_of_new_document(cluster: Cluster) -> Verdict:
    """findAndModify with `new: true` and the projection `tasks.$` returns the updated element, or is refused."""
    return claim_task(cluster, returns_new=True)


@pytest.mark.slow
@define_case()
def check_positional_projection_of_new_document_control(cluster: Cluster) -> Verdict:
    """With `new: false` it returns the element that it updates."""
    return claim_task(cluster, returns_new=False)


def find_tagged_entries(cluster: Cluster, is_expression_first: bool) -> Verdict:
    entries = cluster.create_database().entries
    entries.insert_many([{"_id": 1, "tags": ["a", "b"]}, {"_id": 2}])
    conditions = [("tags", {"$exists": True}), ("$expr", {"$gt": [{"$size": "$tags"}, 1]})]
    query = dict(reversed(conditions) if is_expression_first else conditions)
    outcome = capture_outcome(lambda: [entry["_id"] for entry in entries.find(query)])
    require_condition(isinstance(outcome, list) or is_refusal(outcome), f"the server answers, but {outcome=}")
    return outcome == [1], f"{outcome=}"


@pytest.mark.slow
@define_case()
def check_expression_before_field_condition(cluster: Cluster) -> Verdict:
    """As in MongoDB, `$expr` causes no error for a document that a later field condition of the filter excludes."""
    return find_tagged_entries(cluster, is_expression_first=True)


@pytest.mark.slow
@define_case()
def check_expression_before_field_condition_control(cluster: Cluster) -> Verdict:
    """The same filter matches one document if the field condition is first."""
    return find_tagged_entries(cluster, is_expression_first=False)


def list_distinct_values(cluster: Cluster, value_count: int) -> Verdict:
    readings = cluster.create_database().readings
    readings.insert_many({"values": list(range(start, start + 1000))} for start in range(0, value_count, 1000))
    outcome = capture_outcome(readings.distinct, "values")
    if is_refusal(outcome):
        return False, str(outcome)
    require_condition(isinstance(outcome, list), "the server answers distinct")
    return sorted(outcome) == list(range(value_count)), f"{len(outcome)} of {value_count} values"


@pytest.mark.slow
@define_case()
def check_distinct_below_size_limit(cluster: Cluster) -> Verdict:
    """distinct returns 700,000 integers, a result of 8.3 MB."""
    return list_distinct_values(cluster, 700_000)


@pytest.mark.slow
@define_case()
def check_distinct_below_size_limit_control(cluster: Cluster) -> Verdict:
    """distinct returns 300,000 integers."""
    return list_distinct_values(cluster, 300_000)


def run_transactions_after_drop(cluster: Cluster, read_count: int) -> Verdict:
    database = cluster.create_database()
    database.entries.insert_many({"_id": number} for number in range(read_count))
    database.totals.insert_one({"_id": 1})
    for index_number in range(5):
        database.readings.create_index(f"field_{index_number}")
    for start in range(0, 200_000, 20_000):
        database.readings.insert_many({"_id": number} for number in range(start, start + 20_000))
    database.readings.drop()

    def run_transaction() -> None:
        with cluster.client.start_session() as session, session.start_transaction():
            entry_count = len(list(database.entries.find(session=session)))
            time.sleep(0.02)
            database.totals.update_one({"_id": 1}, {"$inc": {"entry_count": entry_count}}, session=session)

    statuses = [capture_status(run_transaction) for _ in range(20)]
    failures = [status for status in statuses if status != "ok"]
    require_condition(all(map(is_refusal, failures)), f"the database is available, but {failures=}")
    return not failures, f"{len(failures)} of {len(statuses)} transactions failed: {failures[:1]}"


@pytest.mark.slow
@define_case()
def check_conflict_with_background_deletion(cluster: Cluster) -> Verdict:
    """After `drop` has returned, the only client's transactions, which read 150 other documents, never conflict."""
    return run_transactions_after_drop(cluster, read_count=150)


@pytest.mark.slow
@define_case()
def check_conflict_with_background_deletion_control(cluster: Cluster) -> Verdict:
    """They never conflict if they read 100 documents, which fit in the first batch."""
    return run_transactions_after_drop(cluster, read_count=100)


def load_documents(cluster: Cluster, tool: str, documents: list[dict[str, Any]]) -> Verdict:
    """Load `documents` with `tool`, which is mongoimport or mongorestore, and compare the stored ones with them."""
    entries = cluster.create_database().entries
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
        return False, f"{tool} exceeded {TOOL_TIMEOUT_S} s; document_count={entries.count_documents({})}"
    require_condition(result.returncode == 0, f"{tool} succeeds, but it printed {result.stderr[-200:]!r}")
    stored = list(entries.find().sort("_id"))
    return stored == documents, "the documents are equal" if stored == documents else f"stored={stored!s:.200}"


@pytest.mark.slow
@define_case()
def check_mongoimport_of_empty_timestamp(cluster: Cluster) -> Verdict:
    """mongoimport stores Timestamp(0, 0) unchanged, as it does with MongoDB 7.0.34."""
    return load_documents(cluster, "mongoimport", [{"_id": 1, "synced_at": Timestamp(0, 0)}])


@pytest.mark.slow
@define_case()
def check_mongoimport_of_empty_timestamp_control(cluster: Cluster) -> Verdict:
    """mongoimport stores Timestamp(0, 1) unchanged."""
    return load_documents(cluster, "mongoimport", [{"_id": 1, "synced_at": Timestamp(0, 1)}])


@pytest.mark.slow
@define_case()
def check_mongorestore_of_large_binary(cluster: Cluster) -> Verdict:
    """mongorestore loads three documents with 15 MB of random bytes within 20 s."""
    attachment = random.Random(1).randbytes(ATTACHMENT_BYTES)
    return load_documents(cluster, "mongorestore", [{"_id": number, "body": attachment} for number in range(3)])


@pytest.mark.slow
@define_case()
def check_mongorestore_of_large_binary_control(cluster: Cluster) -> Verdict:
    """mongorestore loads them within 20 s if they lack the byte 0x11, the element type of a timestamp."""
    attachment = random.Random(1).randbytes(ATTACHMENT_BYTES).replace(b"\x11", b"\x12")
    return load_documents(cluster, "mongorestore", [{"_id": number, "body": attachment} for number in range(3)])
