"""Databases that cannot adopt a schema version after an upgrade or a restore."""

import os
from typing import Any, Literal

from pymongo.collection import Collection

from faults.deployment import Deployment
from harness import Cluster, Database, Document, require_condition
from scenarios.dumped_collations import CASE_INSENSITIVE
from scenarios.operations import create_deployment
from scenarios.two_regions import apply_schema

Migration = Literal["upgrade", "restore", None]
DAY_S = 86_400
UNIQUE_INDEX = {"key": {"name": 1}, "name": "name", "unique": True}


def require_schema_error(cluster: Cluster, database: Database) -> None:
    database.tags.find_one()
    description = cluster.client.admin.command("describeDatabase", database.name)
    require_condition(description.get("schemaError"), "the adoption fails")


def create_failed_adoption(
    cluster: Cluster,
    adopted_index: dict[str, Any],
    pending_index: dict[str, Any],
    migration: Migration,
    is_collated: bool = True,
) -> tuple[str, Collection[Document]]:
    """Return the URI and a collection with `adopted_index`. Duplicate tags block the version with `pending_index`."""
    deployment = create_deployment(cluster, os.environ["HEARTHDB_6D89D5C"]) if migration == "upgrade" else None
    if deployment:
        cluster.client = deployment.create_client()
    apply_schema(cluster)
    database = cluster.create_named_database(schema="journal")
    entries = database.create_collection("entries", collation=CASE_INSENSITIVE if is_collated else None)
    apply_schema(cluster, entries=[adopted_index])
    database.tags.insert_many([{"name": "work"}, {"name": "work"}])
    apply_schema(cluster, entries=[pending_index], tags=[UNIQUE_INDEX])
    if deployment:
        upgrade_deployment(cluster, deployment)
    elif migration == "restore":
        path = cluster.temporary_directory / "backup"
        cluster.run_cli("backup", "--all", "--output", path)
        cluster.run_cli("restore", "--drop", "--input", path)
    require_schema_error(cluster, database)
    return (deployment or cluster).get_uri(), entries


def upgrade_deployment(cluster: Cluster, deployment: Deployment) -> None:
    deployment.stop_nodes()
    deployment.binary = cluster.binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after its restart")
