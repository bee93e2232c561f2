"""Checks that an unfinished index build ends neither early nor late, and aborts no transaction without writes."""

import time

import pytest
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

from harness import Cluster, Document, require_condition
from outcomes import Failure, capture_status

# Exceeds the minute after which a build counts as abandoned.
LONG_READ_DURATION_S = 63


def create_large_collection(cluster: Cluster) -> Collection[Document]:
    entries = cluster.create_named_database().entries
    entries.insert_many({"_id": index, "tags": list(range(40 * index, 40 * index + 40))} for index in range(40_000))
    return entries


def interrupt_unique_build(entries: Collection[Document]) -> None:
    status = capture_status(entries.create_index, "tags", unique=True, maxTimeMS=300)
    require_condition(isinstance(status, Failure) and status.code == 50, f"createIndexes times out, but {status=}")
    time.sleep(0.5)
    require_condition(
        capture_status(entries.insert_one, {"_id": -1, "tags": 0}) != "ok", "the build has passed a document"
    )


def repeat_reads(entries: Collection[Document], session: ClientSession, duration_s: int) -> None:
    for _ in range(duration_s):
        time.sleep(1)
        entries.find_one({"_id": 5}, session=session)


@pytest.mark.parametrize(
    "duration_s",
    [
        pytest.param(LONG_READ_DURATION_S, id="trigger", marks=pytest.mark.manual),
        pytest.param(1, id="control", marks=pytest.mark.slow),
    ],
)
def test_unmatched_update_on_snapshot_with_build(small_cluster: Cluster, duration_s: int) -> None:
    """A transaction that changes nothing commits, although its snapshot has a build from over a minute ago.

    Control: the same with a snapshot of a few seconds.
    """
    entries = create_large_collection(small_cluster)
    interrupt_unique_build(entries)
    with small_cluster.client.start_session() as session:
        session.start_transaction()
        entries.find_one({"_id": 5}, session=session)
        entries.create_index("tags", unique=True)
        entries.update_one({"_id": 5}, {"$set": {"value": 1}})
        repeat_reads(entries, session, duration_s)
        entries.update_one({"_id": "missing"}, {"$set": {"value": 1}}, session=session)
        status = capture_status(session.commit_transaction)
    print(f"the commit gives {status}")
    assert status == "ok"


@pytest.mark.parametrize(
    "duration_s",
    [
        pytest.param(LONG_READ_DURATION_S, id="trigger", marks=pytest.mark.manual),
        pytest.param(1, id="control", marks=pytest.mark.slow),
    ],
)
def test_repair_during_recent_build(small_cluster: Cluster, duration_s: int) -> None:
    """The commit of a transaction with an update from over a minute ago leaves a recent build resumable.

    Control: the same with an update from a few seconds ago.
    """
    entries = create_large_collection(small_cluster)
    with small_cluster.client.start_session() as session, session.start_transaction():
        entries.update_one({"_id": "missing"}, {"$set": {"value": 1}}, session=session)
        repeat_reads(entries, session, duration_s)
        interrupt_unique_build(entries)
        entries.database.other.insert_one({}, session=session)
    statuses = (
        capture_status(entries.insert_one, {"_id": -1, "tags": 0}),
        capture_status(entries.create_index, "tags", unique=True),
    )
    print(f"a duplicate and the repeated createIndexes give {statuses}")
    assert statuses[1] == "ok"


@pytest.mark.slow
@pytest.mark.parametrize("remaining_count", [0, 1], ids=["trigger", "control"])
def test_drop_of_index_finished_on_empty_collection(small_cluster: Cluster, remaining_count: int) -> None:
    """A dropped index rejects nothing, although its collection became empty during its build.

    Control: the same if one document remains.
    """
    entries = create_large_collection(small_cluster)
    interrupt_unique_build(entries)
    entries.delete_many({"_id": {"$gte": remaining_count}})
    entries.create_index("tags", unique=True)
    entries.drop_index("tags_1")
    documents = [{"_id": -1, "tags": -1}, {"_id": -2, "tags": -1}]
    statuses = capture_status(entries.insert_many, documents), capture_status(entries.rename, "renamed")
    assert statuses == ("ok", "ok"), f"duplicates and a rename give {statuses}"
