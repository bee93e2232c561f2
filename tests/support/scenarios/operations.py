"""The operator's procedures on a deployment: rolling restarts, and the replacement of initial members."""

import signal
import time
from collections.abc import Sequence
from typing import Any

import pymongo
from pymongo.collection import Collection

from faults.deployment import Deployment, start_deployment
from harness import REGIONS, Client, Cluster, Document, poll_until, require_condition
from outcomes import Failure, capture_outcome

FRONT = "us-east-front-0"


def create_deployment(cluster: Cluster, binary: str = "", port_offset: int = 600, **options: Any) -> Deployment:
    """Start nodes from a configuration file, in place of the test's local cluster."""
    cluster.kill_running_nodes()
    context = start_deployment(binary or cluster.binary, cluster.base_port + port_offset, **options)
    return cluster.cleanup.enter_context(context)


def require_success(deployment: Deployment, *arguments: object) -> None:
    result = deployment.run_cli(*arguments)
    require_condition(result.returncode == 0, f"{arguments[0]} succeeds, but it printed {result.stderr!r}")


def create_databases(client: Client, names: Sequence[str], region: str = REGIONS[0]) -> None:
    """Create each database with one document, whose _id is the database's name."""
    for name in names:
        client.admin.command("createDatabase", name, region=region)
        client[name].entries.insert_one({"_id": name})


def read_ids(collection: Collection[Document], timeout_s: float = 3) -> list[Any] | str:
    with pymongo.timeout(timeout_s):
        outcome = capture_outcome(collection.distinct, "_id")
    return f"error {outcome.code}" if isinstance(outcome, Failure) else outcome


def restart_in_turn(deployment: Deployment, names: Sequence[str]) -> None:
    for name in names:
        deployment.stop_nodes([name], signal.SIGTERM)
        deployment.start_node(name)
        deployment.wait_until_ready(name, 15)


def replace_initial_stores(deployment: Deployment) -> list[str]:
    """Add three stores, decommission and stop the three that `regions` lists, and return the names of the latter."""
    for index in range(3, 6):
        name = deployment.define_joining_store(REGIONS[0], f"us-east-store-{index}")
        deployment.start_node(name)
        require_condition(deployment.wait_until_ready(name), f"{name} has joined")
    initial_members = deployment.initial_members[REGIONS[0]]
    for name in initial_members:
        require_success(deployment, "decommission-store", name, "--region", REGIONS[0])
    is_complete = poll_until(lambda: list(deployment.get_store_states().values()).count("decommissioned") == 3, 90, 0.3)
    require_condition(is_complete, "the founding stores are decommissioned")
    deployment.stop_nodes(initial_members, signal.SIGTERM)
    require_condition(deployment.wait_until_healthy(), "the region is healthy on the new stores")
    # The catalog asks for a region's stores every 2 s.
    time.sleep(4)
    return initial_members
