"""A write or a commit that the network delays takes no effect later than 10 s after a revocation."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.network import ProxiedNetwork
from harness import PASSWORD, Cluster, assert_promise
from markers import with_trigger
from outcomes import capture_status


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@with_trigger
def test_requests_that_arrive_after_a_revocation(small_cluster: Cluster, is_triggered: bool) -> None:
    """The links from a front to the home's stores hold a write and a commit for 11 s. The control keeps its user.

    Only the leader's link is cut, so that the front still reaches the region, and keeps its calls.
    """
    network, admin = ProxiedNetwork(small_cluster), small_cluster.client.admin
    # The leaders are balanced within this time.
    time.sleep(8)
    entries = small_cluster.create_named_database(region="eu-west").entries
    small_cluster.create_user("ada", "readWrite", "user_a")
    client = small_cluster.connect_client("ap-south", username="ada", password=PASSWORD, retryWrites=False)
    with ThreadPoolExecutor(2) as executor, client.start_session() as session:
        own_entries = client.user_a.entries
        own_entries.insert_one({"_id": "first"})
        # Opens a second connection.
        list(executor.map(own_entries.find_one, [{}, {}]))
        session.start_transaction()
        own_entries.insert_one({"_id": "commit"}, session=session)
        shard_id = admin.command("describeDatabase", "user_a")["shard"]
        shards = admin.command("describeRegion", "eu-west")["shards"]
        leader = next(shard["leader"] for shard in shards if shard["id"] == shard_id)
        network.is_cut = lambda *names: set(names) == {leader, "ap-south-front-0"}
        requests = [
            executor.submit(capture_status, own_entries.insert_one, {"_id": "write"}),
            executor.submit(capture_status, session.commit_transaction),
        ]
        time.sleep(0.5)
        if is_triggered:
            admin.command("dropUser", "ada")
        time.sleep(10.5)
        assert entries.distinct("_id") == ["first"]
        network.heal_links()
        statuses = [request.result() for request in requests]
    time.sleep(2)
    ids = entries.distinct("_id")
    assert_promise(ids == (["first"] if is_triggered else ["commit", "first", "write"]), f"{ids=}, {statuses=}")
