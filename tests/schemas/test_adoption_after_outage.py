"""Checks how long a request waits for a schema's adoption after it has waited for a leader."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REGIONS, Cluster, assert_promise
from outcomes import Failure, capture_outcome

ADOPTION_TIMEOUT_S = 1
VALIDATION_FAILURE = 121
# The builds take over a second, and write no entries.
ENTRY_COUNT, INDEX_COUNT = 200_000, 30
# With the election, the request waits for about 2 s.
OUTAGE_S = 1.7


@pytest.mark.slow
@pytest.mark.parametrize("outage_s", [OUTAGE_S, 0], ids=["trigger", "control"])
def test_outage_does_not_shorten_the_wait_for_an_adoption(small_cluster: Cluster, outage_s: float) -> None:
    """A violating insert is accepted only once the adoption has run for 1 s, although its shard had no majority before.

    Control: the shard loses only its leader.
    """
    admin = small_cluster.client.admin
    admin.command("applySchema", "journal", collections={"entries": {}})
    entries = small_cluster.create_named_database(schema="journal").entries
    entries.insert_many({"_id": index, "day": index} for index in range(ENTRY_COUNT))
    small_cluster.wait_for_replicas(REGIONS[0])
    shard = max(admin.command("describeRegion", REGIONS[0])["shards"], key=lambda shard: shard["sizeBytes"])
    followers = [replica["node"] for replica in shard["replicas"] if replica["node"] != shard["leader"]]
    indexes = [{"key": {f"field_{index}": 1}, "sparse": True} for index in range(INDEX_COUNT)]
    definition = {"validator": {"day": {"$exists": True}}, "indexes": indexes}
    admin.command("applySchema", "journal", collections={"entries": definition})

    for store in [shard["leader"], *followers]:
        small_cluster.pause_node(store)
    with ThreadPoolExecutor() as executor:
        insertion = executor.submit(capture_outcome, entries.insert_one, {})
        time.sleep(outage_s)
        resume_time = time.monotonic()
        for store in followers:
            small_cluster.resume_node(store)
        outcome = insertion.result()
    wait_s = time.monotonic() - resume_time
    if isinstance(outcome, Failure):
        assert outcome.code == VALIDATION_FAILURE, outcome
    else:
        assert_promise(wait_s >= ADOPTION_TIMEOUT_S, f"the insert was accepted {wait_s:.2f} s after the outage")
