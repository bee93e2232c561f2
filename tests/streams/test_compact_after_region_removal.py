"""`compact` of a database whose former shard no longer exists."""

import pytest
from pymongo.errors import ExecutionTimeout

from harness import Cluster, assert_promise, run_hearthdb, wait_until
from markers import with_trigger


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=["--rtt-ms", "10-20"])
@with_trigger
def test_compact_returns_after_the_removal_of_the_former_region(small_cluster: Cluster, is_triggered: bool) -> None:
    """A removed region serves no feed, so `compact` needs no answer from it."""
    admin, former_region = small_cluster.client.admin, "ap-south"
    database = small_cluster.create_named_database("user_a", former_region)
    database.entries.insert_one({})
    admin.command("configureRegion", former_region, draining=True)
    admin.command("moveDatabase", database.name, toRegion="us-east")
    if is_triggered:
        run_hearthdb("remove-region", former_region, "--dir", small_cluster.directory)
        wait_until(
            lambda: all(node.state == "exited" for node in small_cluster.list_nodes("store", former_region)),
            "the stores of the removed region have exited",
        )
    database.entries.delete_many({})
    try:
        database.command("compact", "entries", maxTimeMS=10_000)
    except ExecutionTimeout:
        assert_promise(False, "compact has not returned within maxTimeMS of 10,000")
