"""Checks that an unfinished index build ends neither early nor late, and aborts no transaction without writes."""

import time

import pytest
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

from faults.harness import Cluster, Failure, Verdict, capture_status, define_case, require_condition

# Exceeds the minute after which a build counts as abandoned.
LONG_READ_DURATION_S = 63


def create_large_collection(cluster: Cluster) -> Collection:
    entries = cluster.create_database().entries
    entries.insert_many({"_id": index, "tags": list(range(40 * index, 40 * index + 40))} for index in range(40_000))
    return entries


def interrupt_unique_build(entries: Collection) -> None:
    status = capture_status(entries.create_index, "tags", unique=True, maxTimeMS=300)
    require_condition(isinstance(status, Failure) and status.code == 50, f"createIndexes times out, but {status=}")
    time.sleep(0.5)
    require_condition(
        capture_status(entries.insert_one, {"_id": -1, "tags": 0}) != "ok", "the build has passed a document"
    )


def repeat_reads(entries: Collection, session: ClientSession, duration_s: int) -> None:
    for _ in range(duration_s):
        time.sleep(1)
        entries.find_one({"_id": 5}, session=session)


def run_transaction_without_changes(cluster: Cluster, duration_s: int) -> Verdict:
    entries = create_large_collection(cluster)
    interrupt_unique_build(entries)
    with cluster.client.start_session() as session:
        session.start_transaction()
        entries.find_one({"_id": 5}, session=session)
        entries.create_index("tags", unique=True)
        entries.update_one({"_id": 5}, {"$set": {"value": 1}})
        repeat_reads(entries, session, duration_s)
        entries.update_one({"_id": "missing"}, {"$set": {"value": 1}}, session=session)
        status = capture_status(session.commit_transaction)
    return status == "ok", f"the commit gives {status}"


@pytest.mark.manual
@define_case()
def check_unmatched_update_on_snapshot_with_build(cluster: Cluster) -> Verdict:
    """A transaction that changes nothing commits, although its snapshot has a build from over a minute ago."""
    return run_transaction_without_changes(cluster, LONG_READ_DURATION_S)


@pytest.mark.slow
@define_case()
def check_unmatched_update_on_snapshot_with_build_control(cluster: Cluster) -> Verdict:
    """The same with a snapshot of a few seconds."""
    return run_transaction_without_changes(cluster, 1)


def run_repair_during_build(cluster: Cluster, duration_s: int) -> Verdict:
    entries = create_large_collection(cluster)
    with cluster.client.start_session() as session, session.start_transaction():
        entries.update_one({"_id": "missing"}, {"$set": {"value": 1}}, session=session)
        repeat_reads(entries, session, duration_s)
        interrupt_unique_build(entries)
        entries.database.other.insert_one({}, session=session)
    statuses = (
        capture_status(entries.insert_one, {"_id": -1, "tags": 0}),
        capture_status(entries.create_index, "tags", unique=True),
    )
    return statuses[1] == "ok", f"a duplicate and the repeated createIndexes give {statuses}"


@pytest.mark.manual
@define_case()
def check_repair_during_recent_build(cluster: Cluster) -> Verdict:
    """The commit of a transaction with an update from over a minute ago leaves a recent build resumable."""
    return run_repair_during_build(cluster, LONG_READ_DURATION_S)


@pytest.mark.slow
@define_case()
def check_repair_during_recent_build_control(cluster: Cluster) -> Verdict:
    """The same with an update from a few seconds ago."""
    return run_repair_during_build(cluster, 1)


def run_index_drop(cluster: Cluster, remaining_count: int) -> Verdict:
    entries = create_large_collection(cluster)
    interrupt_unique_build(entries)
    entries.delete_many({"_id": {"$gte": remaining_count}})
    entries.create_index("tags", unique=True)
    entries.drop_index("tags_1")
    documents = [{"_id": -1, "tags": -1}, {"_id": -2, "tags": -1}]
    statuses = capture_status(entries.insert_many, documents), capture_status(entries.rename, "renamed")
    return statuses == ("ok", "ok"), f"duplicates and a rename give {statuses}"


@pytest.mark.slow
@define_case()
def check_drop_of_index_finished_on_empty_collection(cluster: Cluster) -> Verdict:
    """A dropped index refuses nothing, although its collection became empty during its build."""
    return run_index_drop(cluster, remaining_count=0)


@pytest.mark.slow
@define_case()
def check_drop_of_index_finished_on_empty_collection_control(cluster: Cluster) -> Verdict:
    """The same if one document remains."""
    return run_index_drop(cluster, remaining_count=1)
