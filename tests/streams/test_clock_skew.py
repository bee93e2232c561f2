"""A stream that starts at the time of `hello` or `ping` misses no later commit. Needs `cc` on PATH and x86-64."""

import time

import pytest

from faults.disk_faults import wait_until_ready
from faults.machines import start_machines
from harness import Cluster, require_condition
from queries.test_expiry_clocks import find_leader
from streams.test_events import read_ids


@pytest.mark.parametrize(("role", "offset_s"), [("front", 3600), ("store", -5)], ids=["front_ahead", "leader_behind"])
def test_start_at_the_time_of_hello_beside_a_wrong_clock(small_cluster: Cluster, role: str, offset_s: int) -> None:
    machines = start_machines(small_cluster, [role])
    require_condition(wait_until_ready([*machines]), "the restarted nodes are ready")
    database = small_cluster.create_database()
    database.create_collection("entries", changeStreamRetentionSeconds=3600)
    leader_name = find_leader(small_cluster, database.entries)
    for machine in machines:
        if role == "front" or machine.name == leader_name:
            machine.set_wall_clock_offset(offset_s)
    # The reported times have whole seconds, and must follow the start of the history.
    time.sleep(2)

    hello, ping = (database.client.admin.command(name) for name in ("hello", "ping"))
    database.entries.insert_one({"_id": 1})
    for start_time in (hello["operationTime"], hello["$clusterTime"]["clusterTime"], ping["operationTime"]):
        with database.entries.watch(start_at_operation_time=start_time, max_await_time_ms=100) as stream:
            assert read_ids(stream) == [1], f"{start_time=}"
