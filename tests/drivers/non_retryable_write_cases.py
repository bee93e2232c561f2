"""Checks the error of a write that is not retryable at a stopping front."""

import signal
import threading

import pytest
from pymongo import MongoClient, monitoring

from faults.fronts import build_uri, connect_to_port, signal_nodes, start_second_front
from faults.harness import (
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)
from recovery.lost_first_region_cases import FIRST_REGION

SETUP_TIMEOUT_S = 60


class FrontShutdownListener(monitoring.CommandListener):
    """Delays the first `update` until the front that the driver has selected for it refuses new requests."""

    def __init__(self, cluster: Cluster, ports: list[int]) -> None:
        self.cluster, self.ports = cluster, ports
        self.has_sent_signal = False

    def extend_drain(self, port: int) -> None:
        """Keep a transaction with a write active at `port`, which extends that front's drain to 10 s."""
        client, stop_event = connect_to_port(self.cluster, port), threading.Event()
        session, entries = client.start_session(), client.user_a.entries
        session.start_transaction()
        capture_status(entries.insert_one, {}, session=session)

        def send_statements() -> None:
            while not stop_event.wait(0.05) and capture_status(entries.insert_one, {}, session=session) == "ok":
                pass

        threading.Thread(target=send_statements, daemon=True).start()
        self.cluster.cleanup.callback(stop_event.set)

    def started(self, event: monitoring.CommandStartedEvent) -> None:
        if event.command_name != "update" or self.has_sent_signal:
            return
        port = next(port for port in self.ports if port == event.connection_id[1])
        probe = connect_to_port(self.cluster, port, retryReads=False, serverSelectionTimeoutMS=500).user_a.entries
        wait_until(lambda: capture_status(probe.find_one) == "ok", SETUP_TIMEOUT_S)
        self.extend_drain(port)
        if port == self.ports[0]:
            signal_nodes(self.cluster, [f"{FIRST_REGION}-front-0"], signal.SIGTERM)
        else:
            self.cluster.processes[-1].terminate()
        self.has_sent_signal = True
        wait_until(lambda: capture_status(probe.find_one) != "ok", SETUP_TIMEOUT_S)

    def succeeded(self, event: monitoring.CommandSucceededEvent) -> None:
        pass

    def failed(self, event: monitoring.CommandFailedEvent) -> None:
        pass


def update_at_stopping_front(cluster: Cluster, is_retryable: bool) -> Verdict:
    cluster.create_database().entries.insert_one({"_id": 1, "count": 0})
    ports = start_second_front(cluster)
    listener = FrontShutdownListener(cluster, ports)
    client: MongoClient = MongoClient(build_uri(cluster, *ports), event_listeners=[listener])
    entries = cluster.cleanup.enter_context(client).user_a.entries
    update_documents = entries.update_one if is_retryable else entries.update_many
    status = capture_status(update_documents, {"_id": 1}, {"$inc": {"count": 1}})
    require_condition(listener.has_sent_signal, "the selected front gets SIGTERM")
    counts = capture_outcome(entries.distinct, "count")
    return (status, counts) == ("ok", [1]), f"update: {status}, {counts=}"


@pytest.mark.known_issue("A write that is not retryable gets error 91 at a stopping front", is_deterministic=False)
@define_case()
def check_non_retryable_write_at_stopping_front(cluster: Cluster) -> Verdict:
    """An update_many succeeds although the front that the driver has selected, one of two, is stopping."""
    return update_at_stopping_front(cluster, is_retryable=False)


@pytest.mark.slow
@define_case()
def check_non_retryable_write_at_stopping_front_control(cluster: Cluster) -> Verdict:
    """The same holds for update_one, which is retryable."""
    return update_at_stopping_front(cluster, is_retryable=True)
