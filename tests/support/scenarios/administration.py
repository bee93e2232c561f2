"""Deployments whose nodes change their addresses."""

from collections.abc import Sequence

import pymongo

from bootstrap import EMPTY_NODE_REASON
from faults.deployment import Deployment
from harness import REGIONS, Client, Cluster
from outcomes import Failure, capture_status
from scenarios.operations import create_deployment


def create_databases(client: Client, count: int, body: bytes = b"", region: str = REGIONS[0]) -> list[str]:
    """Create `count` databases with one document each, and return their names."""
    names = [f"{region}_{index}" for index in range(count)]
    client.admin.command("createDatabases", names, region=region)
    for name in names:
        client[name].entries.insert_one({"_id": name, "body": body})
    return names


def insert_document(client: Client, name: str) -> str | Failure:
    with pymongo.timeout(3):
        return capture_status(client[name].entries.insert_one, {})


def assign_new_addresses(deployment: Deployment, names: Sequence[str]) -> None:
    for name in names:
        deployment.ports[name] = deployment.next_port
        deployment.next_port += 2
    deployment.write_configuration()


def start_empty_initial_members(cluster: Cluster, *init_arguments: str) -> None:
    """With `init_arguments`, `hearthdb init --region` must reject them."""
    deployment = create_deployment(cluster)
    create_databases(deployment.create_client(), 1)
    stores = deployment.list_nodes("store")
    deployment.stop_nodes(stores)
    deployment.erase_disks(stores)
    deployment.start_nodes(stores)
    if init_arguments:
        deployment.run_init("--region", "us-east", *init_arguments, check=False)
    is_ready = deployment.wait_until_ready(stores[0], 8)
    readiness = deployment.get_readiness(stores[0])
    assert not is_ready and EMPTY_NODE_REASON in readiness[1], f"{readiness=}"
