"""Checks the expired documents that release 0.1.0 hid but did not delete. Needs its build in HEARTHDB_0_1_0."""

import os
import signal

import pytest

from cli.administration_cases import create_deployment
from faults.harness import REGIONS, Cluster, Verdict, define_case, get_time, require_condition, wait_until

TTL_INDEX = {"key": {"created_at": 1}, "name": "retention", "expireAfterSeconds": 1}


def upgrade_after_ttl_removal(cluster: Cluster, is_adopted: bool) -> Verdict:
    deployment = create_deployment(cluster, os.environ["HEARTHDB_0_1_0"])
    client = deployment.create_client()
    client.admin.command("applySchema", "journal", collections={"entries": {"indexes": [TTL_INDEX]}})
    client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="journal")
    entries = client.user_a.entries
    entries.insert_one({"_id": 1, "created_at": get_time()})
    require_condition(wait_until(lambda: entries.find_one() is None, 10), "the document has expired")
    client.admin.command("applySchema", "journal", collections={"entries": {}})
    if is_adopted:
        require_condition(entries.find_one() is None, "the document stays expired under 0.1.0")
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = cluster.options.binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after the upgrade")
    ids = deployment.create_client().user_a.entries.distinct("_id")
    return ids == [], f"{ids=}"


@pytest.mark.slow
@pytest.mark.known_issue("Documents that expired under 0.1.0 can return after the upgrade")
@define_case()
def check_expired_document_after_upgrade(cluster: Cluster) -> Verdict:
    """An expired document stays absent if its idle database adopts the TTL's removal only after the upgrade."""
    return upgrade_after_ttl_removal(cluster, is_adopted=False)


@pytest.mark.slow
@define_case()
def check_expired_document_after_upgrade_control(cluster: Cluster) -> Verdict:
    """The same holds if the database adopts the removal before the upgrade."""
    return upgrade_after_ttl_removal(cluster, is_adopted=True)
