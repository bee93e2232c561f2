"""Checks that `compact` erases the values that a failed adoption or an interrupted index build has stored."""

import random
import string
import time

import pytest

from faults.harness import (
    Cluster,
    Failure,
    Verdict,
    capture_status,
    count_files_with_marker,
    define_case,
    require_condition,
    wait_until,
)

CLUSTER_ARGUMENTS = ("--set", "storage.erasure_deadline_seconds=15")
ERASURE_TIMEOUT_S = 24


def generate_marker() -> str:
    return "".join(random.choices(string.ascii_letters, k=40))


def count_remaining_files(cluster: Cluster, marker: str) -> int:
    """Wait until no data file holds `marker`, for at most ERASURE_TIMEOUT_S."""

    def count_files() -> int:
        return count_files_with_marker(cluster.directory, marker.encode())

    require_condition(count_files(), "the search finds the marker before the erasure")
    wait_until(lambda: not count_files(), ERASURE_TIMEOUT_S, 2)
    return count_files()


def run_failed_adoption(cluster: Cluster, is_unique: bool) -> Verdict:
    admin, marker = cluster.client.admin, generate_marker()
    admin.command("applySchema", "journal", collections={"contacts": {}})
    database = cluster.create_database(schema="journal")
    database.contacts.insert_many([{"email": marker}, {"email": marker}])
    index = {"key": {"email": 1}, "name": "email", "unique": is_unique}
    admin.command("applySchema", "journal", collections={"contacts": {"indexes": [index]}})
    require_condition(database.contacts.delete_many({"email": marker}).deleted_count == 2, "both documents are deleted")
    database.command("compact", "contacts")
    file_count = count_remaining_files(cluster, marker)
    is_returned = marker in str(admin.command("describeDatabase", database.name))
    return not file_count and not is_returned, f"{file_count=}; describeDatabase returns the value: {is_returned}"


@pytest.mark.slow
@define_case(cluster_arguments=CLUSTER_ARGUMENTS)
def check_erasure_after_failed_adoption(cluster: Cluster) -> Verdict:
    """After deleteMany and compact, no file holds a value whose duplicates had failed the adoption of a schema."""
    return run_failed_adoption(cluster, is_unique=True)


@pytest.mark.slow
@define_case(cluster_arguments=CLUSTER_ARGUMENTS)
def check_erasure_after_failed_adoption_control(cluster: Cluster) -> Verdict:
    """The same if the new index is not unique, so that the adoption succeeds."""
    return run_failed_adoption(cluster, is_unique=False)


def run_index_build(cluster: Cluster, is_interrupted: bool) -> Verdict:
    entries, marker = cluster.create_database().entries, generate_marker()
    entries.insert_many({"_id": f"{index}-{marker}", "tags": list(range(40))} for index in range(20_000))
    status = capture_status(entries.create_index, "tags", maxTimeMS=150 if is_interrupted else 0)
    require_condition(isinstance(status, Failure) == is_interrupted, f"{is_interrupted=}, but {status=}")
    time.sleep(0.5)
    entries.delete_many({})
    entries.database.command("compact", "entries")
    file_count = count_remaining_files(cluster, marker)
    return not file_count, f"{file_count=}"


@pytest.mark.slow
@define_case(cluster_arguments=CLUSTER_ARGUMENTS)
def check_erasure_after_interrupted_index_build(cluster: Cluster) -> Verdict:
    """After deleteMany and compact, no file holds the `_id` at which a createIndexes has timed out."""
    return run_index_build(cluster, is_interrupted=True)


@pytest.mark.slow
@define_case(cluster_arguments=CLUSTER_ARGUMENTS)
def check_erasure_after_interrupted_index_build_control(cluster: Cluster) -> Verdict:
    """The same if the build has finished."""
    return run_index_build(cluster, is_interrupted=False)
