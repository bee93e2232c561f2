"""Listings during a drop whose confirmation does not reach the catalog."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.network import ProxiedNetwork
from harness import Cluster, assert_promise, wait_until
from markers import with_trigger
from outcomes import Failure, capture_outcome
from scenarios.feed_consumers import open_region_feed


@pytest.mark.slow
@pytest.mark.known_issue("Listings report a database whose drop has taken over 2 s")
@with_trigger
def test_listings_after_the_notice_of_a_drop(small_cluster: Cluster, is_triggered: bool) -> None:
    """After the feed's `dropDatabase`, no listing has the database.

    The catalog receives nothing from the stores, except in the control.
    """
    network, client = ProxiedNetwork(small_cluster), small_cluster.client
    database = small_cluster.create_named_database()
    database.entries.insert_one({})
    with open_region_feed(client, "us-east") as feed, ThreadPoolExecutor() as executor:
        if is_triggered:
            network.is_cut = lambda sender, receiver: "store" in sender and "catalog" in receiver
        drop = executor.submit(client.drop_database, database.name)
        wait_until(lambda: (feed.try_next() or {}).get("operationType") == "dropDatabase", "the feed has the notice")
        description = executor.submit(capture_outcome, client.admin.command, "describeDatabase", database.name)
        names = capture_outcome(client.list_database_names)
        is_described = not isinstance(description.result(), Failure)
        network.heal_links()
        drop.result()
    is_listed = not isinstance(names, Failure) and database.name in names
    assert_promise(not is_described and not is_listed, f"the dropped database has {is_described=} and {is_listed=}")
