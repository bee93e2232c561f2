"""Checks listings during a move whose outcome the catalog cannot know."""

import os
import signal
from collections.abc import Iterator

import pytest

from harness import REGIONS, Cluster, require_condition, run_cluster, wait_until
from outcomes import capture_outcome, capture_status


@pytest.fixture
def five_regions() -> Iterator[Cluster]:
    """With two silent regions of three, the front's revocation proof would expire 3 s after they become unreachable."""
    with run_cluster([*REGIONS, "us-west", "sa-east"], ["--fronts=1", "--front-threads=1", "--rtt-ms=2-4"]) as cluster:
        cluster.cleanup.callback(cluster.kill_running_nodes)
        yield cluster


@pytest.mark.slow
def test_listings_during_a_move_between_silent_regions(five_regions: Cluster) -> None:
    """Only the replies that depend on the home of the moving database fail, and they succeed once its stores return."""
    # A move starts only once the catalog knows the shards of its target region, which a creation also waits for.
    names = ["user_a", "user_b", "user_c"]
    for name, region in zip(names, REGIONS, strict=False):
        five_regions.create_named_database(name, region)
    admin = five_regions.client.admin
    stores = [store for region in REGIONS[1:3] for store in five_regions.list_nodes("store", region)]
    for store in stores:
        os.kill(store.pid, signal.SIGSTOP)
    admin.command("moveDatabase", "user_b", toRegion=REGIONS[2], wait=False)
    wait_until(
        lambda: not any(region["isReachable"] for region in admin.command("describeCatalog")["regions"][1:3]),
        "both regions are unreachable",
    )
    [move] = admin.command("listMoves")["moves"]
    require_condition(move["state"] != "queued", f"the move has started, but {move=}")

    outcomes = [capture_outcome(admin.command, "describeDatabase", "user_b")]
    for options in ({}, {"filter": {"region": REGIONS[1]}}, {"filter": {"region": REGIONS[2]}, "nameOnly": True}):
        outcomes.append(capture_outcome(admin.command, "listDatabases", **options))
    assert [getattr(outcome, "code", None) for outcome in outcomes] == [133] * 4, outcomes
    assert all('database "user_b" is unknown' in outcome.message for outcome in outcomes), outcomes
    assert five_regions.client.list_database_names() == names
    assert admin.command("listDatabases", filter={"region": REGIONS[0]})["databases"][0]["name"] == "user_a"
    assert five_regions.run_cli("list-databases", "--region", REGIONS[0], check=False) == "ok"

    for store in stores:
        os.kill(store.pid, signal.SIGCONT)
    wait_until(lambda: capture_status(admin.command, "listDatabases") == "ok", "the home is known")
