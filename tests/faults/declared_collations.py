"""Checks a schema's partial TTL index on a collated collection. Needs `mongodump` and `mongorestore` on PATH."""

import subprocess
import sys
from typing import Any

from pymongo.collection import Collection

from harness import Cluster, Verdict, define_case, get_time, require_condition, run_cases

CASE_INSENSITIVE = {"locale": "en", "strength": 2}
HOUR_S = 3600


def create_entries(cluster: Cluster, collation: dict[str, Any] | None, /, **index_options: Any) -> Collection:
    """Create a collection with `collation`, then declare a TTL of an hour for its documents with state="draft"."""
    cluster.client.admin.command("applySchema", "app", collections={})
    database = cluster.create_database(schema="app")
    database.command("create", "entries", **({"collation": collation} if collation else {}))
    index = {"key": {"at": 1}, "name": "drafts", "expireAfterSeconds": HOUR_S, **index_options}
    index["partialFilterExpression"] = {"state": "draft"}
    cluster.client.admin.command("applySchema", "app", collections={"entries": {"indexes": [index]}})
    require_condition("drafts" in database.entries.index_information(), "the database adopts the index")
    return database.entries


def run_insert_after_drop(cluster: Cluster, collation: dict[str, Any] | None) -> Verdict:
    entries = create_entries(cluster, collation)
    entries.drop()
    entries.insert_one({"state": "Draft", "at": get_time(-2 * HOUR_S)})
    options, document_count = entries.options(), entries.count_documents({})
    # A collection that kept its collation would rightly expire the document.
    return document_count == ("collation" not in options), f"{options=}, {document_count=}"


@define_case("declared_collations")
def check_ttl_after_drop_of_collated_collection(cluster: Cluster) -> Verdict:
    """A collection that has lost its collation in a drop keeps a document that the declared filter does not match."""
    return run_insert_after_drop(cluster, CASE_INSENSITIVE)


@define_case("declared_collations")
def check_ttl_after_drop_of_collated_collection_control(cluster: Cluster) -> Verdict:
    """The same if the dropped collection had no collation."""
    return run_insert_after_drop(cluster, None)


def run_dump_and_restore(cluster: Cluster, restores_in_place: bool, **index_options: Any) -> Verdict:
    entries = create_entries(cluster, CASE_INSENSITIVE, **index_options)
    entries.insert_many({"state": "published", "at": get_time()} for _ in range(100))
    arguments = ["--uri", cluster.get_uri(), f"--archive={cluster.temporary_directory / 'dump'}"]
    subprocess.run(["mongodump", *arguments, "--quiet", "--db", "user_a"], check=True, timeout=60)
    if not restores_in_place:
        cluster.client.drop_database("user_a")
        cluster.create_database(schema="app")
    result = subprocess.run(
        ["mongorestore", *arguments, "--drop"], capture_output=True, text=True, timeout=60, check=False
    )
    document_count = entries.count_documents({})
    errors = [line for line in result.stderr.splitlines() if "Failed" in line]
    return (result.returncode, document_count) == (0, 100), f"{result.returncode=}, {document_count=}, {errors=}"


@define_case("declared_collations")
def check_mongorestore_with_simple_ttl_collation(cluster: Cluster) -> Verdict:
    """mongorestore --drop restores the 100 documents of a collated collection whose TTL has the simple collation."""
    return run_dump_and_restore(cluster, restores_in_place=True, collation={"locale": "simple"})


@define_case("declared_collations")
def check_mongorestore_of_collated_collection_into_new_database(cluster: Cluster) -> Verdict:
    """The same into a new database of the unchanged schema, if the index inherits the collation."""
    return run_dump_and_restore(cluster, restores_in_place=False)


@define_case("declared_collations")
def check_mongorestore_with_simple_ttl_collation_control(cluster: Cluster) -> Verdict:
    """The same into the dumped database, if the index inherits the collation."""
    return run_dump_and_restore(cluster, restores_in_place=True)


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
