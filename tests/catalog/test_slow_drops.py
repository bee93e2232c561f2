"""Checks listings during a drop whose outcome the catalog cannot know."""

import os
import signal

import pytest

from harness import REGIONS, Cluster, require_condition, wait_until
from outcomes import capture_outcome, capture_status


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
def test_listings_during_a_drop_on_a_silent_shard(small_cluster: Cluster) -> None:
    """The catalog cannot know whether the shard has applied the drop, so each reply with the database fails."""
    for name, region in zip(["user_a", "user_b"], REGIONS, strict=False):
        small_cluster.create_named_database(name, region)
    client, stores = small_cluster.client, small_cluster.list_nodes("store", REGIONS[1])[:2]
    for store in stores:
        os.kill(store.pid, signal.SIGSTOP)
    require_condition(capture_status(client.user_b.command, "dropDatabase") != "ok", "the drop times out")

    outcomes = [capture_outcome(client.admin.command, "describeDatabase", "user_b")]
    outcomes += [capture_outcome(client.admin.command, "listDatabases", nameOnly=flag) for flag in (False, True)]
    assert [getattr(outcome, "code", None) for outcome in outcomes] == [133] * 3, outcomes
    assert all('whether database "user_b" exists' in outcome.message for outcome in outcomes), outcomes
    assert client.admin.command("listDatabases", filter={"region": REGIONS[0]})["databases"][0]["name"] == "user_a"

    for store in stores:
        os.kill(store.pid, signal.SIGCONT)
    wait_until(lambda: capture_outcome(client.list_database_names) == ["user_a"], "the drop has finished")
