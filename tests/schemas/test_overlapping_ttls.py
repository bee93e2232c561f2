"""Several TTL indexes of a schema on one field keep their own TTLs through adoptions and restores."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from dumps import restore_dump, write_dump
from harness import Cluster, Database, Document, generate_name, run_cluster, wait_until
from scenarios.backups import UNIQUE_TITLE, restore_backup, write_backup
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use

IGNORE_CASE: Document = {"collation": {"locale": "en", "strength": 2}}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def build_draft_index(seconds: int) -> Document:
    return build_ttl_index(seconds) | {"partialFilterExpression": {"kind": "draft"}}


def build_any_case_index(seconds: int) -> Document:
    return build_draft_index(seconds) | IGNORE_CASE | {"name": "any_case"}


def build_descending_index(seconds: int) -> Document:
    return build_ttl_index(seconds) | {"key": {"created_at": -1}, "name": "descending"}


def create_with_indexes(cluster: Cluster, *indexes: Document) -> tuple[Database, str]:
    schema = generate_name("schema")
    apply_indexes(cluster.connect_client(), schema, *indexes)
    return cluster.create_database(schema=schema), schema


def insert_uppercase_drafts(database: Database) -> None:
    """Inserts two documents that violate `UNIQUE_TITLE`, and that only a filter with `IGNORE_CASE` matches."""
    database.entries.insert_many({"kind": "DRAFT", "title": "same", **build_entry(3 * HOUR_S)} for _ in range(2))


def get_ttls(database: Database) -> dict[str, int]:
    indexes = database.entries.list_indexes()
    return {index["name"]: index["expireAfterSeconds"] for index in indexes if "expireAfterSeconds" in index}


@pytest.mark.parametrize(
    "indexes",
    [
        [build_ttl_index(HOUR_S), build_descending_index(YEAR_S)],
        [build_draft_index(HOUR_S), build_any_case_index(YEAR_S)],
    ],
)
def test_restore_keeps_both_ttls(cluster: Cluster, tmp_path: Path, indexes: list[Document]) -> None:
    database, _schema = create_with_indexes(cluster, *indexes)
    expected_ttls = get_ttls(database)
    restore_backup(cluster, write_backup(cluster, tmp_path, database), "--drop")
    assert get_ttls(database) == expected_ttls


def test_restore_shortens_only_the_changed_ttl_at_a_later_adoption(cluster: Cluster, tmp_path: Path) -> None:
    database, schema = create_with_indexes(cluster, build_draft_index(2 * HOUR_S), build_any_case_index(YEAR_S))
    insert_uppercase_drafts(database)
    path = write_backup(cluster, tmp_path, database)
    apply_indexes(database.client, schema, build_draft_index(HOUR_S), build_any_case_index(YEAR_S), UNIQUE_TITLE)
    restore_backup(cluster, path, "--drop")
    database.command("compact", "entries")
    assert get_ttls(database) == {"retention": 2 * HOUR_S, "any_case": YEAR_S}
    database.entries.update_one({}, {"$set": {"title": "other"}})
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == 2, "the database adopts version 2")
    database.command("compact", "entries")
    assert (database.entries.count_documents({}), get_ttls(database)) == (2, {"retention": HOUR_S, "any_case": YEAR_S})


def test_collation_of_another_cluster_deletes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    database, schema = create_with_indexes(cluster, build_draft_index(HOUR_S))
    insert_uppercase_drafts(database)
    with run_cluster(["us-east"]) as target:
        client = target.connect_client()
        apply_indexes(client, schema, build_draft_index(HOUR_S) | IGNORE_CASE)
        path = write_backup(cluster, tmp_path, database)
        assert "--accept-ttl" in restore_backup(target, path, check=False)[0]["errmsg"]
        restore_backup(target, path, "--without-schemas")
        assert client[database.name].entries.count_documents({}) == 2


def test_failed_version_ends_a_ttl_whose_collation_it_changes(cluster: Cluster) -> None:
    database, schema = create_with_indexes(cluster, build_draft_index(HOUR_S) | IGNORE_CASE)
    database.entries.insert_many([{"title": "same"}, {"title": "same"}])
    apply_indexes(
        database.client, schema, build_draft_index(HOUR_S) | {"collation": {"locale": "simple"}}, UNIQUE_TITLE
    )
    insert_uppercase_drafts(database)
    database.command("compact", "entries")
    assert database.entries.count_documents({"kind": "DRAFT"}) == 2


def test_version_shortens_a_ttl_to_that_of_another_collation(cluster: Cluster) -> None:
    database, schema = create_with_indexes(cluster, build_draft_index(HOUR_S), build_any_case_index(YEAR_S))
    insert_uppercase_drafts(database)
    apply_indexes(database.client, schema, build_draft_index(HOUR_S), build_any_case_index(HOUR_S))
    assert database.entries.count_documents({}) == 0


@pytest.mark.parametrize(
    ("declared", "dumped"),
    [
        (
            [build_draft_index(HOUR_S), build_any_case_index(2 * HOUR_S)],
            [build_draft_index(HOUR_S), build_any_case_index(YEAR_S)],
        ),
        (
            [build_ttl_index(HOUR_S), build_descending_index(2 * HOUR_S)],
            [build_ttl_index(YEAR_S), build_descending_index(2 * YEAR_S)],
        ),
    ],
)
def test_dump_with_two_ttls_keeps_its_documents(
    cluster: Cluster, tmp_path: Path, declared: list[Document], dumped: list[Document]
) -> None:
    database, schema = create_with_indexes(cluster, *declared)
    source = cluster.create_database()
    source.command("createIndexes", "entries", indexes=dumped)
    insert_uppercase_drafts(source)
    path = write_dump(cluster.get_uri(), tmp_path, source.name)
    assert restore_dump(cluster.get_uri(), path, database.name).returncode == 0
    expected_ttls = get_ttls(database)
    assert min(expected_ttls.values()) == min(index["expireAfterSeconds"] for index in dumped)
    apply_indexes(database.client, schema, *declared, {"key": {"day": 1}})
    assert (database.entries.count_documents({}, hint="day_1"), get_ttls(database)) == (2, expected_ttls)
    restore_backup(cluster, write_backup(cluster, tmp_path, database), "--drop")
    assert (database.entries.count_documents({}), get_ttls(database)) == (2, expected_ttls)
