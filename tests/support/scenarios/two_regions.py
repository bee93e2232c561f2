"""Deployments of two regions, and the schemas that restores into them use."""

import time
from typing import Any

from pymongo.collection import Collection

from faults.deployment import Deployment
from harness import REGIONS, Cluster, Document
from scenarios.administration import create_databases
from scenarios.operations import create_deployment, require_success

DRAFT_TTL = {"key": {"at": 1}, "name": "ttl", "expireAfterSeconds": 3600, "partialFilterExpression": {"state": "draft"}}
FIRST_STORE, SECOND_STORE = "store-3", "second-store"


def apply_schema(cluster: Cluster, **indexes: list[dict[str, Any]]) -> None:
    collections = {name: {"indexes": specifications} for name, specifications in indexes.items()}
    cluster.client.admin.command("applySchema", "journal", collections=collections)


def count_after_expiry(entries: Collection[Document]) -> int:
    entries.find_one()
    time.sleep(2)
    return entries.count_documents({})


def create_two_regions(cluster: Cluster) -> tuple[Deployment, list[str]]:
    deployment = create_deployment(cluster, region_count=2)
    for region in REGIONS[:2]:
        require_success(deployment, "configure-region", region, "--min-shards", 8)
    time.sleep(3)
    client = deployment.create_client()
    return deployment, [name for region in REGIONS[:2] for name in create_databases(client, 8, region=region)]


def start_second_store(deployment: Deployment, name: str) -> None:
    arguments = deployment.arguments[deployment.define_joining_store(REGIONS[1], SECOND_STORE)]
    arguments[arguments.index("--name") + 1] = name
    deployment.start_node(SECOND_STORE)
