"""A restore calls a database absent only if every shard has uploaded what it had at that time."""

from datetime import UTC, datetime, timedelta

import pytest

from harness import REGIONS, Cluster, assert_promise, wait_until
from markers import with_trigger
from outcomes import Failure, capture_outcome

ARGUMENTS = ("--archive", "--set", "archive.upload_interval_ms=60000")


@pytest.mark.cluster_settings(region_count=2, arguments=ARGUMENTS)
@pytest.mark.parametrize("first_region", REGIONS[:2], ids=["moved", "created"])
@with_trigger
def test_restore_before_the_first_upload_of_an_unavailable_home(
    small_cluster: Cluster, first_region: str, is_triggered: bool
) -> None:
    """The restore fails with 6 instead of 26 while the home's stores are down, and without that fault it succeeds."""
    admin, database = small_cluster.client.admin, small_cluster.client.user_a
    admin.command("createDatabases", [database.name], region=first_region)
    database.entries.insert_one({"_id": 1})
    if first_region != REGIONS[1]:
        admin.command("moveDatabases", [database.name], toRegion=REGIONS[1])
    database.entries.insert_one({"_id": 2})
    restore_time = datetime.now(UTC) + timedelta(milliseconds=200)
    wait_until(lambda: datetime.now(UTC) > restore_time, "the time has passed")
    command = {"restoreDatabase": database.name, "atTime": restore_time, "as": "user_b", "region": REGIONS[0]}
    if is_triggered:
        small_cluster.kill_nodes(*(node.name for node in small_cluster.list_nodes("store", REGIONS[1])))
        outcome = capture_outcome(admin.command, command)
        assert_promise(isinstance(outcome, Failure) and outcome.code == 6, f"{outcome=}")
        return
    admin.command(command)
    assert small_cluster.client.user_b.entries.count_documents({}) == 2
    assert admin.command(command | {"restoreDatabase": "user_absent", "as": "user_c"}, check=False)["code"] == 26
