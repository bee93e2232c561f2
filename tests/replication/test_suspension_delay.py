"""Checks the delay after which a silent voter is suspended."""

import time

import pytest

from faults.disk_faults import list_stores, wait_until_ready
from harness import REGIONS, Cluster, assert_promise, require_condition, wait_until


def are_leaders_settled(cluster: Cluster) -> bool:
    shards = cluster.client.admin.command("describeRegion", REGIONS[0])["shards"]
    return all(shard["leader"] and not shard["waitingFor"] for shard in shards)


@pytest.mark.slow
@pytest.mark.parametrize(
    "silence_s",
    [
        pytest.param(8.5, id="trigger"),
        pytest.param(14, id="control"),
        pytest.param(
            1, id="short_silence", marks=pytest.mark.known_issue("A restart before a suspension stops a shard")
        ),
    ],
)
def test_restart_after_silence_of_another_store(small_cluster: Cluster, silence_s: float) -> None:
    """A store may restart once another one has been silent for over 6 s. Each store is the silent one in turn."""
    stores = list_stores(small_cluster)
    for index, silent_store in enumerate(stores):
        wait_until(lambda: are_leaders_settled(small_cluster), "every shard has the leader of its target")
        restarted_store, other_store = stores[index - 1], stores[index - 2]
        small_cluster.pause_node(silent_store.name)
        time.sleep(silence_s)
        small_cluster.kill_nodes(restarted_store.name)
        small_cluster.restart_node(restarted_store.name)
        is_ready = wait_until_ready([restarted_store, other_store], timeout_s=20)
        assert_promise(
            is_ready,
            f"{restarted_store.name} restarted after {silent_store.name} had been silent for {silence_s} s, and 20 s "
            f"later {other_store.name} reports {other_store.fetch_endpoint('/ready')}",
        )
        small_cluster.resume_node(silent_store.name)
        require_condition(wait_until_ready(stores), "all stores are ready")
