"""The peers of a failed store share its leaders."""

import collections

from harness import Document, run_hearthdb, wait_until
from region_helpers import REGION, count_data_leaders, list_stores, run_region, wait_for_layout

STORE_COUNT = 6
LEADERS_PER_STORE = 8


def test_each_peer_takes_an_equal_part_of_the_leaders() -> None:
    settings = ["placement.replica_count=3", f"placement.min_shard_count={STORE_COUNT * LEADERS_PER_STORE}"]
    with run_region(*settings, store_count=STORE_COUNT) as cluster:
        admin = cluster.connect_client().admin

        def is_balanced(shards: list[Document]) -> bool:
            return list(count_data_leaders(shards).values()) == [LEADERS_PER_STORE] * STORE_COUNT

        assert "only add copies" not in run_hearthdb("status", "--dir", cluster.directory).stdout
        for store in list_stores(cluster)[-2:]:
            shards = wait_for_layout(cluster, is_balanced, "the leaders are balanced")["shards"][2:]
            shard_ids = {shard["id"] for shard in shards if shard["leader"] == store}
            cluster.kill_nodes(store)

            def list_successors(store: str = store, shard_ids: set[str] = shard_ids) -> list[str] | None:
                shards = admin.command("describeRegion", REGION)["shards"]
                leaders = [shard["leader"] for shard in shards if shard["id"] in shard_ids]
                return leaders if all(leader not in (None, store) for leader in leaders) else None

            counts = collections.Counter(wait_until(list_successors, "the shards have new leaders"))
            assert max(counts.values()) <= 2 * LEADERS_PER_STORE / (STORE_COUNT - 1), counts
            cluster.restart_node(store)


def test_status_says_when_added_stores_only_add_copies() -> None:
    with run_region(store_count=5) as cluster:
        assert "added stores only add copies" in run_hearthdb("status", "--dir", cluster.directory).stdout
        run_hearthdb("configure-region", REGION, "--replicas", 3, "--dir", cluster.directory)
        assert "only add copies" not in run_hearthdb("status", "--dir", cluster.directory).stdout
