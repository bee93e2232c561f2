"""Checks that the build of a unique index rejects nothing after its command has ended."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.collection import Collection

from harness import Cluster, Document, poll_until, require_condition
from outcomes import Failure, capture_status

# Exceeds the minute for which docs/reference/compatibility.md lets such a build reject duplicates.
RETRY_DURATION_S = 66


def create_large_collection(cluster: Cluster) -> Collection[Document]:
    entries = cluster.create_named_database().entries
    entries.insert_many({"_id": index, "tags": list(range(40 * index, 40 * index + 40))} for index in range(60_000))
    return entries


@pytest.mark.slow
@pytest.mark.parametrize("has_earlier_read", [False, True], ids=["trigger", "control"])
def test_write_after_abandoned_unique_build(small_cluster: Cluster, has_earlier_read: bool) -> None:
    """Over a minute after createIndexes has timed out, its index rejects no duplicate.

    Control: the same after a read, which requests the removal of the build.
    """
    entries = create_large_collection(small_cluster)
    status = capture_status(entries.create_index, "tags", unique=True, maxTimeMS=400)
    require_condition(isinstance(status, Failure) and status.code == 50, f"createIndexes times out, but {status=}")
    require_condition(list(entries.index_information()) == ["_id_"], "the index is not listed")

    def write_duplicate() -> str | Failure:
        return capture_status(entries.find_one_and_update, {"_id": 1}, {"$set": {"tags": [0]}})

    require_condition(write_duplicate() != "ok", "the build has passed the first documents")
    poll_until(lambda: write_duplicate() == "ok", RETRY_DURATION_S, 1)
    if has_earlier_read:
        entries.find_one()
        time.sleep(1)
    status = write_duplicate()
    assert status == "ok", f"after retries for {RETRY_DURATION_S} s, findAndModify gives {status}"


@pytest.mark.slow
@pytest.mark.parametrize("is_concurrent", [True, False], ids=["trigger", "control"])
def test_rename_during_unique_build(small_cluster: Cluster, is_concurrent: bool) -> None:
    """A collection that is renamed during createIndexes lists and enforces the index only after success.

    Control: the same if the rename follows the build.
    """
    entries = create_large_collection(small_cluster)
    with ThreadPoolExecutor(1) as executor:
        build = executor.submit(capture_status, entries.create_index, "tags", unique=True)
        time.sleep(0.4) if is_concurrent else build.result()
        require_condition(build.done() != is_concurrent, "the build takes over 0.4 s")
        is_renamed = capture_status(entries.rename, "renamed") == "ok"
    collection = entries.database.renamed if is_renamed else entries
    has_index, names = "tags_1" in collection.index_information(), entries.database.list_collection_names()
    status = capture_status(collection.insert_one, {"_id": -1, "tags": 0})
    actual = f"createIndexes gives {build.result()}, {names=}, {has_index=}, and a duplicate gives {status}"
    assert has_index == (status != "ok") == (build.result() == "ok"), actual
