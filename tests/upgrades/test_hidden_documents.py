"""Checks the expired documents that release 0.1.0 hid but did not delete. Needs its build in HEARTHDB_0_1_0."""

import os
import signal

import pytest

from documents import get_time
from harness import REGIONS, Cluster, assert_promise, poll_until, require_condition
from scenarios.operations import create_deployment

TTL_INDEX = {"key": {"created_at": 1}, "name": "retention", "expireAfterSeconds": 1}


@pytest.mark.slow
@pytest.mark.parametrize(
    "is_adopted",
    [
        pytest.param(
            False,
            id="trigger",
            marks=pytest.mark.known_issue("Documents that expired under 0.1.0 can return after the upgrade"),
        ),
        pytest.param(True, id="control"),
    ],
)
def test_expired_document_after_upgrade(small_cluster: Cluster, is_adopted: bool) -> None:
    """An expired document stays absent if its idle database adopts the TTL's removal only after the upgrade.

    Control: the same holds if the database adopts the removal before the upgrade.
    """
    deployment = create_deployment(small_cluster, os.environ["HEARTHDB_0_1_0"])
    client = deployment.create_client()
    client.admin.command("applySchema", "journal", collections={"entries": {"indexes": [TTL_INDEX]}})
    client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="journal")
    entries = client.user_a.entries
    entries.insert_one({"_id": 1, "created_at": get_time()})
    require_condition(poll_until(lambda: entries.find_one() is None, 10), "the document has expired")
    client.admin.command("applySchema", "journal", collections={"entries": {}})
    if is_adopted:
        require_condition(entries.find_one() is None, "the document stays expired under 0.1.0")
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = small_cluster.binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after the upgrade")
    ids = deployment.create_client().user_a.entries.distinct("_id")
    assert_promise(ids == [], f"{ids=}")
