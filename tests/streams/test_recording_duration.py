"""The time for which a database records without a stream. Needs `cc` on PATH and x86-64."""

import time

import pytest
from pymongo.errors import OperationFailure

from faults.disk_faults import wait_until_ready
from faults.machines import start_machines
from harness import Cluster, assert_promise, require_condition


@pytest.mark.slow
@pytest.mark.parametrize("last_read_minute", [14, 16], ids=["trigger", "control"])
def test_record_for_75_minutes_without_a_stream(small_cluster: Cluster, last_read_minute: int) -> None:
    """A consumer that returns after 63 minutes gets a commit of the last minute."""
    machines = start_machines(small_cluster, ["store"])
    require_condition(wait_until_ready([*machines]), "the restarted nodes are ready")

    def advance_clocks(minute: int) -> None:
        for machine in machines:
            machine.set_wall_clock_offset(60 * minute)
        # The replicas exchange their clock readings.
        time.sleep(6)

    entries = small_cluster.create_database().entries
    with entries.watch(max_await_time_ms=100) as stream:
        advance_clocks(last_read_minute)
        require_condition(stream.try_next() is None, "the stream has read the whole history")
        token = stream.resume_token
    advance_clocks(last_read_minute + 63)
    entries.insert_one({"_id": 1})
    time.sleep(1)
    try:
        with entries.watch(resume_after=token, max_await_time_ms=100) as stream:
            outcome = (stream.try_next() or {}).get("documentKey")
    except OperationFailure as error:
        outcome = error.details and (error.code, error.details["errmsg"])
    assert_promise(outcome == {"_id": 1}, f"the resumed stream returned {outcome}")
