"""Checks that `compact` erases the values of deleted documents that a database's metadata has copied."""

import secrets

import pytest

from documents import count_files_with_marker
from harness import Cluster, Database, poll_until, require_condition
from outcomes import Failure, capture_status

ERASURE_DEADLINE_S = 15
SHORT_DEADLINE = ("--set", f"storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}")
MAX_TIME_EXPIRED = 50


def erase_entries(cluster: Cluster, database: Database, marker: str) -> tuple[bool, str]:
    """Delete all documents of `database.entries`, run `compact`, and search the cluster's files for `marker`."""

    def count_files() -> int:
        return count_files_with_marker(cluster.directory, marker.encode())

    require_condition(count_files() > 0, "the files contain the marker before the deletion")
    database.entries.delete_many({})
    database.command("compact", "entries")
    timeout_s = ERASURE_DEADLINE_S + 7
    is_erased = poll_until(lambda: count_files() == 0, timeout_s, 1)
    return is_erased, f"{count_files()} files have the value at most {timeout_s} s after compact"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SHORT_DEADLINE)
@pytest.mark.parametrize("is_unique", [True, False], ids=["trigger", "control"])
def test_erasure_after_failed_adoption(small_cluster: Cluster, is_unique: bool) -> None:
    """Deleted documents that had violated a schema's unique index leave the files after `compact`.

    Control: the same holds if the index is not unique.
    """
    admin, marker = small_cluster.client.admin, secrets.token_urlsafe(16)
    admin.command("applySchema", "journal", collections={"entries": {}})
    database = small_cluster.create_named_database(schema="journal")
    database.entries.insert_many([{"email": marker}, {"email": marker}])
    index = {"key": {"email": 1}, "name": "by_email", "unique": is_unique}
    admin.command("applySchema", "journal", collections={"entries": {"indexes": [index]}})
    is_erased, actual = erase_entries(small_cluster, database, marker)
    is_reported = marker in admin.command("describeDatabase", database.name).get("schemaError", "")
    assert is_erased and not is_reported, f"{actual}; describeDatabase returns it: {is_reported}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SHORT_DEADLINE)
@pytest.mark.parametrize("is_interrupted", [True, False], ids=["trigger", "control"])
def test_erasure_after_interrupted_index_build(small_cluster: Cluster, is_interrupted: bool) -> None:
    """The `_id` at which an index build was interrupted leaves the files after its deletion and `compact`.

    Control: the same holds if the build finishes.
    """
    database, marker = small_cluster.create_named_database(), secrets.token_urlsafe(16)
    database.entries.insert_many({"_id": f"{marker}{index:06}", "tags": list(range(20))} for index in range(30_000))
    status = capture_status(database.entries.create_index, "tags", maxTimeMS=100 if is_interrupted else 0)
    has_timed_out = isinstance(status, Failure) and status.code == MAX_TIME_EXPIRED
    require_condition(has_timed_out if is_interrupted else status == "ok", f"{is_interrupted=}, but {status=}")
    is_correct, description = erase_entries(small_cluster, database, marker)
    assert is_correct, description
