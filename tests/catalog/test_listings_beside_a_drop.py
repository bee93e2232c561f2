"""The availability of listings during an unfinished drop."""

import pytest

from harness import REGIONS, Cluster, assert_promise, require_condition
from markers import with_trigger
from outcomes import capture_outcome, capture_status


@pytest.mark.slow
@pytest.mark.known_issue("An unfinished drop fails the listings that include its database")
@pytest.mark.cluster_settings(region_count=3)
@with_trigger
def test_full_listing_beside_a_silent_shard(small_cluster: Cluster, is_triggered: bool) -> None:
    """A listing has the other databases while one is being dropped on a shard without a majority. Control: no drop."""
    for name, region in zip(["user_a", "user_b"], REGIONS, strict=False):
        small_cluster.create_named_database(name, region)
    for store in small_cluster.list_nodes("store", REGIONS[1])[:2]:
        small_cluster.pause_node(store.name)
    client = small_cluster.client
    if is_triggered:
        require_condition(capture_status(client.user_b.command, "dropDatabase") != "ok", "the drop times out")
    names = capture_outcome(client.list_database_names)
    require_condition(getattr(names, "code", 133) == 133, f"the only error is 133, but the listing gave {names}")
    assert_promise(isinstance(names, list) and "user_a" in names, f"the listing gave {names}")
