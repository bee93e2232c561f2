"""Checks that `compact` erases the values that a failed adoption or an interrupted index build has stored."""

import random
import string
import time

import pytest

from documents import count_files_with_marker
from harness import Cluster, poll_until, require_condition
from outcomes import Failure, capture_status

CLUSTER_ARGUMENTS = ("--set", "storage.erasure_deadline_seconds=15")
ERASURE_TIMEOUT_S = 24


def generate_marker() -> str:
    return "".join(random.choices(string.ascii_letters, k=40))


def count_remaining_files(cluster: Cluster, marker: str) -> int:
    """Wait until no data file holds `marker`, for at most ERASURE_TIMEOUT_S."""

    def count_files() -> int:
        return count_files_with_marker(cluster.directory, marker.encode())

    require_condition(count_files(), "the search finds the marker before the erasure")
    poll_until(lambda: not count_files(), ERASURE_TIMEOUT_S, 2)
    return count_files()


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=CLUSTER_ARGUMENTS)
@pytest.mark.parametrize("is_unique", [True, False], ids=["trigger", "control"])
def test_erasure_after_failed_adoption(small_cluster: Cluster, is_unique: bool) -> None:
    """After deleteMany and compact, no file holds a value whose duplicates had failed the adoption of a schema.

    Control: the same if the new index is not unique, so that the adoption succeeds.
    """
    admin, marker = small_cluster.client.admin, generate_marker()
    admin.command("applySchema", "journal", collections={"contacts": {}})
    database = small_cluster.create_named_database(schema="journal")
    database.contacts.insert_many([{"email": marker}, {"email": marker}])
    index = {"key": {"email": 1}, "name": "email", "unique": is_unique}
    admin.command("applySchema", "journal", collections={"contacts": {"indexes": [index]}})
    require_condition(database.contacts.delete_many({"email": marker}).deleted_count == 2, "both documents are deleted")
    database.command("compact", "contacts")
    file_count = count_remaining_files(small_cluster, marker)
    is_returned = marker in str(admin.command("describeDatabase", database.name))
    assert not file_count and not is_returned, f"{file_count=}; describeDatabase returns the value: {is_returned}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=CLUSTER_ARGUMENTS)
@pytest.mark.parametrize("is_interrupted", [True, False], ids=["trigger", "control"])
def test_erasure_after_interrupted_index_build(small_cluster: Cluster, is_interrupted: bool) -> None:
    """After deleteMany and compact, no file holds the `_id` at which a createIndexes has timed out.

    Control: the same if the build has finished.
    """
    entries, marker = small_cluster.create_named_database().entries, generate_marker()
    entries.insert_many({"_id": f"{index}-{marker}", "tags": list(range(40))} for index in range(20_000))
    status = capture_status(entries.create_index, "tags", maxTimeMS=150 if is_interrupted else 0)
    require_condition(isinstance(status, Failure) == is_interrupted, f"{is_interrupted=}, but {status=}")
    time.sleep(0.5)
    entries.delete_many({})
    entries.database.command("compact", "entries")
    file_count = count_remaining_files(small_cluster, marker)
    assert not file_count, f"{file_count=}"
