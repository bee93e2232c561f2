"""Checks declared indexes that have not recorded whether they inherit their collection's collation.

Needs `mongodump` and `mongorestore` on PATH, and the binary of release 6d89d5c in HEARTHDB_6D89D5C.
"""

import os
import subprocess
import sys
from typing import Any

from admin_tools import CASE_INSENSITIVE, DRAFT_TTL, apply_schema, count_after_expiry
from administration import create_deployment
from harness import Cluster, Verdict, define_case, get_time, require_condition, run_cases, wait_until
from operations_deployment import Deployment

GROUP = "unknown_collations"
UNIQUE_INDEX = {"key": {"name": 1}, "name": "name", "unique": True}


def upgrade_deployment(cluster: Cluster, deployment: Deployment) -> None:
    deployment.stop_nodes()
    deployment.binary = cluster.options.binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after its restart")


def restore_collated_dump(cluster: Cluster, first_binary: str) -> Verdict:
    """Dump a collated collection into a database that adopted the same schema version under `first_binary`."""
    deployment = create_deployment(cluster, first_binary)
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    source = cluster.create_database("user_a", schema="journal").create_collection(
        "entries", collation=CASE_INSENSITIVE
    )
    source.insert_one({"state": "published", "at": get_time()})
    apply_schema(cluster, entries=[DRAFT_TTL])
    target = cluster.create_database("user_b", schema="journal").entries
    require_condition("ttl" in target.index_information(), "the target adopts the index")
    upgrade_deployment(cluster, deployment)
    arguments = ["--uri", deployment.get_uri(), f"--archive={deployment.directory / 'dump'}"]
    subprocess.run(["mongodump", *arguments, "--quiet", "--db", "user_a"], check=True, timeout=60)
    command = ["mongorestore", *arguments, "--drop", "--nsFrom=user_a.*", "--nsTo=user_b.*"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    errors = [line.split("\t")[-1][:200] for line in result.stderr.splitlines() if "Failed" in line]
    document_count = target.count_documents({})
    return (result.returncode, document_count) == (0, 1), f"{result.returncode=}, {document_count=}, {errors=}"


@define_case(GROUP)
def check_collated_dump_into_upgraded_database(cluster: Cluster) -> Verdict:
    """mongorestore restores a collated collection into a database that last adopted its schema under 6d89d5c."""
    return restore_collated_dump(cluster, os.environ["HEARTHDB_6D89D5C"])


@define_case(GROUP)
def check_collated_dump_into_upgraded_database_control(cluster: Cluster) -> Verdict:
    """The same holds if the database adopted its schema under this release."""
    return restore_collated_dump(cluster, cluster.options.binary)


def drop_after_failed_adoption(cluster: Cluster, is_restored: bool) -> Verdict:
    """Drop a collated collection while duplicates in another collection keep its database from adopting a version."""
    apply_schema(cluster)
    database, path = cluster.create_database(schema="journal"), cluster.temporary_directory / "backup"
    entries = database.create_collection("entries", collation=CASE_INSENSITIVE)
    apply_schema(cluster, entries=[DRAFT_TTL, UNIQUE_INDEX])
    database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    apply_schema(cluster, entries=[DRAFT_TTL, UNIQUE_INDEX], tags=[UNIQUE_INDEX])
    if is_restored:
        cluster.run_cli("backup", "--all", "--output", path)
        cluster.run_cli("restore", "--drop", "--input", path)
    entries.drop()
    indexes = entries.index_information()
    ttl_seconds, has_collation = indexes["ttl"].get("expireAfterSeconds"), "collation" in indexes["name"]
    is_correct = ttl_seconds == DRAFT_TTL["expireAfterSeconds"] and not has_collation
    return is_correct, f"options={entries.options()}, {ttl_seconds=}, the unique index {has_collation=}"


@define_case(GROUP)
def check_drop_in_restored_database_with_failed_adoption(cluster: Cluster) -> Verdict:
    """A drop keeps the declared TTL and removes the inherited collation, in a restored database with a schemaError."""
    return drop_after_failed_adoption(cluster, is_restored=True)


@define_case(GROUP)
def check_drop_in_restored_database_with_failed_adoption_control(cluster: Cluster) -> Verdict:
    """The same holds without the restore."""
    return drop_after_failed_adoption(cluster, is_restored=False)


def correct_failed_adoption(cluster: Cluster, options: dict[str, Any]) -> Verdict:
    """Under 6d89d5c, drop a collection with `options` and lengthen its TTL. Then upgrade, and fail one adoption."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"])
    cluster.client = deployment.create_client()
    apply_schema(cluster)
    database = cluster.create_database(schema="journal")
    entries = database.create_collection("entries", **options)
    apply_schema(cluster, entries=[DRAFT_TTL])
    entries.drop()
    database.command("collMod", "entries", index={"name": "ttl", "expireAfterSeconds": 86_400})
    entries.insert_many({"state": "draft", "at": get_time(-7200)} for _ in range(100))
    database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    apply_schema(cluster, entries=[DRAFT_TTL], tags=[UNIQUE_INDEX])
    upgrade_deployment(cluster, deployment)
    require_condition(count_after_expiry(entries) == 100, "the upgrade keeps the documents")
    database.tags.delete_one({})
    require_condition(wait_until(lambda: "name" in database.tags.index_information(), 15), "the adoption succeeds")
    document_count, ttl_seconds = count_after_expiry(entries), entries.index_information()["ttl"]["expireAfterSeconds"]
    return document_count == 100, f"{document_count=}, {ttl_seconds=}"


@define_case(GROUP)
def check_longer_ttl_with_stale_collation_after_failed_adoption(cluster: Cluster) -> Verdict:
    """A TTL that collMod lengthened after the drop of a collated collection keeps its 100 documents."""
    return correct_failed_adoption(cluster, {"collation": CASE_INSENSITIVE})


@define_case(GROUP)
def check_longer_ttl_with_stale_collation_after_failed_adoption_control(cluster: Cluster) -> Verdict:
    """The same holds if the dropped collection had no collation."""
    return correct_failed_adoption(cluster, {})


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
