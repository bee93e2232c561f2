"""Checks the error of a write that is not retryable at a stopping front."""

import signal

import pytest
from pymongo import MongoClient, monitoring

from faults.fronts import build_uri, connect_to_port, extend_drain, signal_nodes, start_second_front
from harness import Client, Cluster, assert_promise, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.lost_regions import FIRST_REGION

SETUP_TIMEOUT_S = 60


class FrontShutdownListener(monitoring.CommandListener):
    """Delays the first `update` until the front that the driver has selected for it rejects new requests."""

    def __init__(self, cluster: Cluster, ports: list[int]) -> None:
        self.cluster, self.ports = cluster, ports
        self.has_sent_signal = False

    def started(self, event: monitoring.CommandStartedEvent) -> None:
        if event.command_name != "update" or self.has_sent_signal:
            return
        port = next(port for port in self.ports if port == event.connection_id[1])
        probe = connect_to_port(self.cluster, port, retryReads=False, serverSelectionTimeoutMS=500).user_a.entries
        poll_until(lambda: capture_status(probe.find_one) == "ok", SETUP_TIMEOUT_S)
        extend_drain(self.cluster, port)
        if port == self.ports[0]:
            signal_nodes(self.cluster, [f"{FIRST_REGION}-front-0"], signal.SIGTERM)
        else:
            self.cluster.processes[-1].terminate()
        self.has_sent_signal = True
        poll_until(lambda: capture_status(probe.find_one) != "ok", SETUP_TIMEOUT_S)

    def succeeded(self, event: monitoring.CommandSucceededEvent) -> None:
        pass

    def failed(self, event: monitoring.CommandFailedEvent) -> None:
        pass


@pytest.mark.slow
@pytest.mark.parametrize(
    ("is_retryable", "has_backpressure"),
    [
        pytest.param(False, True, id="trigger"),
        pytest.param(True, True, id="control"),
        pytest.param(
            False,
            False,
            id="without_backpressure",
            marks=pytest.mark.known_issue(
                "A driver without backpressure reports error 91 of a stopping front", is_deterministic=False
            ),
        ),
    ],
)
def test_non_retryable_write_at_stopping_front(
    small_cluster: Cluster, is_retryable: bool, has_backpressure: bool
) -> None:
    """An update_many succeeds although the front that the driver has selected, one of two, is stopping.

    Control: the same holds for update_one, which is retryable.
    """
    small_cluster.create_named_database().entries.insert_one({"_id": 1, "count": 0})
    ports = start_second_front(small_cluster)
    listener = FrontShutdownListener(small_cluster, ports)
    client: Client = MongoClient(
        build_uri(small_cluster, *ports), event_listeners=[listener], maxAdaptiveRetries=2 * has_backpressure
    )
    entries = small_cluster.cleanup.enter_context(client).user_a.entries
    update_documents = entries.update_one if is_retryable else entries.update_many
    status = capture_status(update_documents, {"_id": 1}, {"$inc": {"count": 1}})
    require_condition(listener.has_sent_signal, "the selected front gets SIGTERM")
    counts = capture_outcome(entries.distinct, "count")
    assert_promise((status, counts) == ("ok", [1]), f"update: {status}, {counts=}")
