"""Checks an address probe whose last reply arrives after its sender has restarted."""

import signal
import threading
import time

import pytest

from harness import Cluster, require_condition
from outcomes import capture_status
from scenarios.late_probes import FRONT, PROOF_DELAY_S, STORE, ProofDelayingNetwork


class ProbeDelayingNetwork(ProofDelayingNetwork):
    """Holds the proof in each probe."""

    def __init__(self, cluster: Cluster) -> None:
        self.has_probe = threading.Event()
        super().__init__(cluster)

    def claim_proof(self, is_probe: bool) -> bool:
        if is_probe:
            self.has_probe.set()
        return is_probe


@pytest.mark.parametrize(
    "is_proof_late", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_late_proof_after_restart(small_cluster: Cluster, is_proof_late: bool) -> None:
    """A late probe reply of a store's previous process closes no connection to the current one.

    Control: the same if the reply is not delayed.
    """
    network = ProbeDelayingNetwork(small_cluster)
    client = small_cluster.client = small_cluster.connect_client()
    collections = [small_cluster.create_named_database(f"user_{index}").entries for index in range(24)]
    for collection in collections:
        collection.insert_one({})
    if not is_proof_late:
        network.is_proof_released.set()
    process = network.processes[STORE]
    process.send_signal(signal.SIGSTOP)
    for collection in collections:
        collection.find_one()
    require_condition(network.has_probe.wait(8), "the front probes the paused store")
    release_time = time.monotonic() + PROOF_DELAY_S
    process.send_signal(signal.SIGCONT)
    require_condition(network.has_proof.wait(2), "the resumed store answers the probe")
    process.kill()
    process.wait()
    network.start_node(STORE)
    time.sleep(max(0, release_time - 0.3 - time.monotonic()))
    sessions = [small_cluster.cleanup.enter_context(client.start_session()) for _ in collections]
    for session, collection in zip(sessions, collections, strict=True):
        session.start_transaction()
        collection.insert_one({}, session=session)
    log_path = (
        small_cluster.temporary_directory / f"process-{small_cluster.processes.index(network.processes[FRONT])}.log"
    )
    log_offset = len(log_path.read_text())
    network.is_proof_released.set()
    time.sleep(1)
    closed_count = log_path.read_text()[log_offset:].count("closed a peer connection")
    failures = [status for session in sessions if (status := capture_status(session.commit_transaction)) != "ok"]
    assert closed_count == 0 and not failures, f"{closed_count=}, {len(failures)} of 24 commits failed {failures[:1]}"
