"""A stream that starts at the time of `hello` or `ping` misses no later commit. Needs `cc` on PATH and x86-64."""

import itertools
import time

import pytest

from faults.disk_faults import wait_until_ready
from faults.machines import start_machines
from harness import Cluster, require_condition


@pytest.mark.parametrize(("role", "offset_s"), [("front", 3600), ("store", -5)], ids=["front_ahead", "leader_behind"])
def test_start_at_the_time_of_hello_beside_a_wrong_clock(small_cluster: Cluster, role: str, offset_s: int) -> None:
    machines = start_machines(small_cluster, [role])
    require_condition(wait_until_ready([*machines]), "the restarted nodes are ready")
    databases = [small_cluster.create_database() for _ in range(6)]
    for database in databases:
        database.create_collection("entries", changeStreamRetentionSeconds=3600)
    for index, machine in enumerate(machines):
        machine.set_wall_clock_offset(offset_s)
        # The reported times have whole seconds, and must follow the earlier commits.
        time.sleep(2)
        hello, ping = (databases[0].client.admin.command(name) for name in ("hello", "ping"))
        for database in databases:
            database.entries.insert_one({"_id": index})
        start_times = (hello["operationTime"], hello["$clusterTime"]["clusterTime"], ping["operationTime"])
        for database, start_time in itertools.product(databases, start_times):
            with database.entries.watch(start_at_operation_time=start_time, max_await_time_ms=10) as stream:
                document_ids = [event["documentKey"]["_id"] for event in iter(stream.try_next, None)]
                # A start time may precede the inserts of earlier iterations.
                expected_suffixes = [list(range(first_id, index + 1)) for first_id in range(index + 1)]
                assert document_ids in expected_suffixes, f"{machine.name=} {start_time=}"
        machine.set_wall_clock_offset(0)
