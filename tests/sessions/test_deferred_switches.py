"""A new write after the crash of a front that has deferred its reports of database switches."""

import pytest
from bson import Int64

from control import send_command
from harness import assert_promise, require_condition, run_cluster
from markers import with_trigger
from outcomes import capture_status
from region_helpers import REGION
from scenarios.session_commands import build_insert, connect_named_driver, generate_write_fields, send_increments


@pytest.mark.slow
@pytest.mark.known_issue("An equal write gets error 6 after the crash of a busy front", is_deterministic=False)
@with_trigger
def test_equal_write_after_the_crash_of_a_front(is_triggered: bool) -> None:
    """A session of Node.js repeats its acknowledged increment, with the next `txnNumber`, through the other front.

    The crash follows the first increment by under 500 ms. In between,
    another session's two connections write in turn, to two databases or in the control to one.
    """
    with run_cluster([REGION], ["--fronts", 2, "--front-threads", 1]) as cluster:
        cluster.client_options = {"serverSelectionTimeoutMS": 3000}
        name, *other_names = (cluster.create_database().name for _ in range(3))
        first, second = (connect_named_driver(cluster, "nodejs", front_index=index) for index in range(2))
        # A front need not report a switch on one connection.
        targets = [
            connect_named_driver(cluster, "nodejs", front_index=0)[other_names[index if is_triggered else 0]]
            for index in range(2)
        ]
        fields, front = generate_write_fields(), cluster.list_nodes("front")[0]
        for target in (*targets, first[name], second[name]):
            target.entries.find_one()
        write = send_increments(first[name], [1])
        for number in range(1, 31):
            send_command(targets[number % 2], build_insert(number) | fields | {"txnNumber": Int64(number)})
        cluster.kill_nodes(front.name)
        status = capture_status(send_command, second[name], write | {"txnNumber": Int64(2)})
        counts = second[name].entries.distinct("count")
        require_condition(status == "ok" or getattr(status, "code", None) == 6, f"the only error is 6, but {status=}")
        assert_promise(counts == [2], f"the second increment has {status=} and {counts=}")
