"""Checks databases that adopt, or fail to adopt, a new version of their schema."""

import random
import string
import time

import pytest

from documents import count_files_with_marker
from harness import (
    Cluster,
    Database,
    Document,
    assert_promise,
    poll_until,
    require_condition,
    wait_until,
)
from outcomes import capture_outcome, capture_status

SCHEMA_NAME = "journal"
ERASURE_DEADLINE_S = 15
ERASURE_TIMEOUT_S = 2 * ERASURE_DEADLINE_S
# The build of one index over this many documents takes several steps.
MULTI_STEP_DOCUMENT_COUNT = 100_000
LONG_BUILD_DOCUMENT_COUNT, LONG_BUILD_INDEX_COUNT = 400_000, 10
# Twice the documented wait.
MAX_ADOPTION_WAIT_S = 2
CASE_IDS = ["trigger", "control"]


def apply_schema(cluster: Cluster, collections: Document) -> int:
    return int(cluster.client.admin.command("applySchema", SCHEMA_NAME, collections=collections)["version"])


def describe_database(database: Database) -> Document:
    return database.client.admin.command("describeDatabase", database.name)


def wait_for_adoption_attempt(database: Database, version: int) -> Document:
    """Uses `database` until it has adopted `version` or reports its failure, and returns its description."""

    def get_final_description() -> Document | None:
        database.unrelated.find_one()
        description = describe_database(database)
        has_ended = description["schemaVersion"] == version or f"version {version}" in description.get(
            "schemaError", ""
        )
        return description if has_ended else None

    return wait_until(get_final_description, f"the adoption of version {version} has ended")


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--set", f"storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}"))
@pytest.mark.parametrize("is_geospatial", [True, False], ids=CASE_IDS)
def test_erasure_after_failed_geospatial_adoption(small_cluster: Cluster, is_geospatial: bool) -> None:
    """After deleteMany and compact, neither a file nor describeDatabase has the value that failed a 2dsphere index.

    Control: the same value fails a unique index.
    """
    marker = "".join(random.choices(string.ascii_letters, k=40))
    apply_schema(small_cluster, {"entries": {}})
    database = small_cluster.create_named_database(schema=SCHEMA_NAME)
    database.entries.insert_many([{"location": marker}, {"location": marker}])
    index = {"key": {"location": "2dsphere"}} if is_geospatial else {"key": {"location": 1}, "unique": True}
    version = apply_schema(small_cluster, {"entries": {"indexes": [index]}})
    require_condition("schemaError" in wait_for_adoption_attempt(database, version), "the adoption fails")

    def count_files() -> int:
        return count_files_with_marker(small_cluster.directory, marker.encode())

    require_condition(count_files(), "the search finds the marker before the erasure")
    require_condition(database.entries.delete_many({}).deleted_count == 2, "both documents are deleted")
    database.command("compact", "entries")
    poll_until(lambda: not count_files(), ERASURE_TIMEOUT_S, 2)
    file_count, is_returned = count_files(), marker in str(describe_database(database))
    assert_promise(
        not file_count and not is_returned,
        f"{ERASURE_TIMEOUT_S} s after compact, file_count={file_count} and describeDatabase is_returned={is_returned}",
    )


@pytest.mark.slow
@pytest.mark.parametrize("has_validator", [True, False], ids=CASE_IDS)
def test_writes_while_a_view_has_a_declared_name(small_cluster: Cluster, has_validator: bool) -> None:
    """A database whose view has the name of a newly declared collection still accepts writes to other collections.

    Control: the declaration has an index instead of a validator, so the adoption fails too.
    """
    apply_schema(small_cluster, {"entries": {}})
    database = small_cluster.create_named_database(schema=SCHEMA_NAME)
    database.entries.insert_one({"_id": 1})
    database.command("create", "summaries", viewOn="entries", pipeline=[])
    declaration = {"validator": {"week": {"$exists": True}}} if has_validator else {"indexes": [{"key": {"week": 1}}]}
    wait_for_adoption_attempt(database, apply_schema(small_cluster, {"entries": {}, "summaries": declaration}))
    statuses = {
        "insert": capture_status(database.entries.insert_one, {"_id": 2}),
        "update": capture_status(database.entries.update_one, {"_id": 1}, {"$set": {"mood": 3}}),
        "undeclared_insert": capture_status(database.settings.insert_one, {}),
    }
    assert_promise(set(statuses.values()) == {"ok"}, f"statuses={statuses}")


@pytest.mark.slow
@pytest.mark.parametrize("document_count", [MULTI_STEP_DOCUMENT_COUNT, 100], ids=CASE_IDS)
def test_unique_index_of_a_failed_version(small_cluster: Cluster, document_count: int) -> None:
    """The unique index of a version that has failed, and that a later version has withdrawn, refuses no duplicate.

    The version fails because it declares a second text index. Control: the builds take a single step.
    """
    apply_schema(small_cluster, {"entries": {}})
    database = small_cluster.create_named_database(schema=SCHEMA_NAME)
    database.entries.insert_many({"day": day, "body": "x" * 100} for day in range(document_count))
    database.entries.create_index([("body", "text")])
    indexes = [{"key": {"day": 1}, "unique": True}, {"key": {"title": "text"}}]
    description = wait_for_adoption_attempt(database, apply_schema(small_cluster, {"entries": {"indexes": indexes}}))
    require_condition("schemaError" in description, "the adoption fails")
    status_after_failure = capture_status(database.entries.insert_one, {"day": 1})
    description = wait_for_adoption_attempt(database, apply_schema(small_cluster, {"entries": {}}))
    require_condition("schemaError" not in description, "the database adopts the version without indexes")
    status_after_withdrawal = capture_status(database.entries.insert_one, {"day": 2})
    assert_promise(
        status_after_failure == status_after_withdrawal == "ok",
        f"status_after_failure={status_after_failure}, status_after_withdrawal={status_after_withdrawal}, "
        f"index_names={list(database.entries.index_information())}",
    )


@pytest.mark.slow
@pytest.mark.parametrize("has_documents", [True, False], ids=CASE_IDS)
def test_index_events_of_a_changed_index(small_cluster: Cluster, has_documents: bool) -> None:
    """Replaying the index events of a version that changes an index gives the indexes that the collection has.

    Control: the collection is empty.
    """
    apply_schema(small_cluster, {"entries": {"indexes": [{"key": {"day": 1}, "name": "by_day"}]}})
    database = small_cluster.create_named_database(schema=SCHEMA_NAME)
    (database.entries if has_documents else database.settings).insert_one({"day": 1})
    replayed_names, events = set(database.entries.index_information()), []
    with database.watch(show_expanded_events=True) as stream:
        changed_index = {"key": {"day": 1}, "name": "by_day", "unique": True}
        wait_for_adoption_attempt(database, apply_schema(small_cluster, {"entries": {"indexes": [changed_index]}}))
        database.settings.insert_one({"_id": "end"})
        while (event := next(stream))["operationType"] != "insert":
            names = {index["name"] for index in event["operationDescription"].get("indexes", [])}
            is_drop = event["operationType"] == "dropIndexes"
            replayed_names = replayed_names - names if is_drop else replayed_names | names
            events.append((event["operationType"], *names))
    actual_names = set(database.entries.index_information())
    assert_promise(replayed_names == actual_names, f"events={events} give {replayed_names}, actual={actual_names}")


@pytest.mark.slow
@pytest.mark.parametrize("declared_name", ["by_day", "day_1"], ids=CASE_IDS)
def test_hint_after_declaring_an_existing_index(small_cluster: Cluster, declared_name: str) -> None:
    """A query that hints a key pattern still works after a version declares that index under another name.

    Control: the version uses the name that the index already has.
    """
    apply_schema(small_cluster, {"entries": {}})
    database = small_cluster.create_named_database(schema=SCHEMA_NAME)
    database.entries.insert_one({"_id": 1, "day": 1})
    database.entries.create_index("day")
    indexes = [{"key": {"day": 1}, "name": declared_name}]
    wait_for_adoption_attempt(database, apply_schema(small_cluster, {"entries": {"indexes": indexes}}))
    outcome = capture_outcome(database.entries.find_one, {"day": 1}, hint=[("day", 1)])
    assert_promise(
        outcome == {"_id": 1, "day": 1}, f"outcome={outcome}, index_names={list(database.entries.index_information())}"
    )


@pytest.mark.slow
@pytest.mark.parametrize("is_restored", [True, False], ids=CASE_IDS)
def test_adoption_wait_after_restoring_a_failed_version(small_cluster: Cluster, is_restored: bool) -> None:
    """A read waits about 1 s for a new version, also in a database that was restored while it violated its schema.

    Control: the same database without the backup and the restore.
    """
    apply_schema(small_cluster, {"entries": {}})
    database = small_cluster.create_named_database(schema=SCHEMA_NAME)
    database.entries.insert_many({"_id": index, "day": index % 365} for index in range(LONG_BUILD_DOCUMENT_COUNT))
    version = apply_schema(small_cluster, {"entries": {"indexes": [{"key": {"day": 1}, "unique": True}]}})
    require_condition("schemaError" in wait_for_adoption_attempt(database, version), "the unique index fails")
    if is_restored:
        backup_path = small_cluster.temporary_directory / "user.backup"
        small_cluster.run_cli("backup", database.name, "--output", backup_path)
        small_cluster.run_cli("restore", "--input", backup_path, "--drop")
        require_condition("schemaError" in wait_for_adoption_attempt(database, version), "the copy reports the failure")
    indexes = [{"key": {"day": 1, f"field_{index}": 1}} for index in range(LONG_BUILD_INDEX_COUNT)]
    version = apply_schema(small_cluster, {"entries": {"indexes": indexes}})
    start_time = time.monotonic()
    status = capture_status(database.entries.find_one, {"_id": 1})
    duration_s = time.monotonic() - start_time
    require_condition("schemaError" not in wait_for_adoption_attempt(database, version), "the new version is adopted")
    assert_promise(status == "ok" and duration_s < MAX_ADOPTION_WAIT_S, f"status={status}, duration_s={duration_s:.1f}")
