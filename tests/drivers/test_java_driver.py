"""Change streams of the Java driver. Needs JDK 17, and the jars of `mongodb-driver-sync` 5 in JAVA_DRIVER_CLASSPATH."""

import os
import signal
import subprocess
from collections import Counter

import pytest

from faults.fronts import build_uri, connect_to_port, extend_drain, signal_nodes, start_second_front
from harness import PROGRAM_DIRECTORY, Cluster, assert_promise, require_condition, wait_until

FRONT_NAME = "us-east-front-0"
# The driver selects a front at random, both for a stream and for its resumption.
STREAM_COUNT = 32


@pytest.mark.slow
@pytest.mark.manual
@pytest.mark.known_issue("A stopping front ends the change streams of the Java driver", is_deterministic=False)
@pytest.mark.parametrize(
    ("signal_number", "has_transaction"),
    [(signal.SIGTERM, False), (signal.SIGTERM, True), (None, False)],
    ids=["idle_front", "open_transaction", "control"],
)
def test_change_streams_while_a_front_stops(
    small_cluster: Cluster, signal_number: int | None, has_transaction: bool
) -> None:
    """Every stream of a client with two fronts returns an event that follows the exit of one front.

    In the control that front keeps running.
    """
    small_cluster.create_named_database().entries.insert_one({})
    ports = start_second_front(small_cluster)
    uri = build_uri(small_cluster, *ports) + "&localThresholdMS=10000"
    command = ["java", "-cp", os.environ["JAVA_DRIVER_CLASSPATH"], str(PROGRAM_DIRECTORY / "ChangeStreams.java")]
    program = subprocess.Popen([*command, uri, str(STREAM_COUNT)], stdout=subprocess.PIPE, text=True)
    small_cluster.cleanup.callback(program.kill)
    require_condition(program.stdout and program.stdout.readline() == "connected\n", "the streams are open")
    if has_transaction:
        extend_drain(small_cluster, ports[0])
    if signal_number:
        signal_nodes(small_cluster, [FRONT_NAME], signal_number)
        wait_until(lambda: small_cluster.get_node(FRONT_NAME).state == "exited", "the front has exited")
    connect_to_port(small_cluster, ports[1]).user_a.habits.insert_one({})
    outcomes = Counter(program.communicate(timeout=90)[0].splitlines())
    require_condition(outcomes.total() == STREAM_COUNT, f"each stream has an outcome, but {outcomes=}")
    assert_promise(all(outcome.startswith("ok ") for outcome in outcomes), f"{ports=}, {outcomes=}")
