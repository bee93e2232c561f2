"""Checks listings and creates after the catalog has lost its disks."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import (
    REGIONS,
    Cluster,
    assert_promise,
    poll_until,
    require_condition,
    wait_until,
)
from markers import with_trigger
from outcomes import Failure, capture_outcome, capture_status
from scenarios.empty_restarts import has_marker, restart_on_empty_disks


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--rtt-ms", "300-300"))
@with_trigger
def test_listing_after_the_catalog_has_lost_a_move(small_cluster: Cluster, is_triggered: bool) -> None:
    """`listDatabases` names the region that serves, although the catalog lost its disks during the move."""
    admin, database = small_cluster.client.admin, small_cluster.create_named_database()
    body = os.urandom(100_000)
    database.entries.insert_many([{"body": body}, *({"body": os.urandom(100_000)} for _ in range(100))])
    admin.command("moveDatabase", database.name, toRegion=REGIONS[1], wait=not is_triggered)
    target_directory = Path(small_cluster.list_nodes("store", REGIONS[1])[0].data_dir)
    wait_until(lambda: has_marker(target_directory, body[1000:1032]), "the target has received the first chunk")
    time.sleep(0 if is_triggered else 3)
    nodes = small_cluster.list_nodes("catalog")
    small_cluster.kill_nodes(*(node.name for node in nodes))
    wait_until(lambda: database.command("count", "entries").get("homeRegion") == REGIONS[1], "the target serves")
    restart_on_empty_disks(small_cluster, nodes, "--catalog")

    def get_listed_region() -> str | None:
        reply = capture_outcome(admin.command, "listDatabases")
        return None if isinstance(reply, Failure) else reply["databases"][0]["region"]

    listed_region, start_time = wait_until(get_listed_region, "the catalog serves"), time.monotonic()
    is_corrected = poll_until(lambda: get_listed_region() == REGIONS[1], 40)
    assert_promise(
        listed_region == REGIONS[1],
        f"listDatabases names {listed_region}; {is_corrected=} after {time.monotonic() - start_time:.1f} s",
    )


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--rtt-ms", "150-150"))
@with_trigger
def test_repeated_create_after_the_catalog_has_lost_the_first(small_cluster: Cluster, is_triggered: bool) -> None:
    """If a repeated `createDatabase` succeeds, the database accepts writes. The control keeps the catalog's disks."""
    admin, nodes = small_cluster.client.admin, small_cluster.list_nodes("catalog")
    regions = {f"user_{index}": REGIONS[index % 2] for index in range(40)}

    def create_database(name: str) -> object:
        return capture_status(admin.command, "createDatabase", name, region=regions[name], maxTimeMS=3000)

    with ThreadPoolExecutor(len(regions)) as executor:
        for name in regions:
            executor.submit(create_database, name)
            time.sleep(0.03)
        small_cluster.kill_nodes(*(node.name for node in nodes))
    if is_triggered:
        restart_on_empty_disks(small_cluster, nodes, "--catalog")
    else:
        small_cluster.restart_nodes(*(node.name for node in nodes))
    wait_until(lambda: capture_status(admin.command, "listDatabases") == "ok", "the catalog serves")
    pending_names, start_time = list(regions), time.monotonic()
    while pending_names and time.monotonic() - start_time < 300:
        for name in [name for name in pending_names if create_database(name) == "ok"]:
            pending_names.remove(name)
            delay_s = time.monotonic() - start_time
            status = capture_status(small_cluster.client[name].command, "insert", "entries", documents=[{}])
            assert_promise(status == "ok", f"createDatabase has succeeded after {delay_s:.0f} s, but insert: {status}")
        time.sleep(5)
    require_condition(is_triggered or not pending_names, "every createDatabase succeeds")
