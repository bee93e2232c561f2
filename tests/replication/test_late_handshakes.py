"""Checks a connection whose handshake ends after its acceptor has restarted."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, require_condition
from outcomes import capture_status
from scenarios.late_probes import FRONT, PROOF_DELAY_S, STORE, ProofDelayingNetwork
from scenarios.long_reads import SLOW_FILTER

# Each thread of a store has its own connection to a front.
TWO_THREADS = ("--store-threads", "2")


class HandshakeDelayingNetwork(ProofDelayingNetwork):
    """Once `should_hold_proof` is set, holds the proof in the next connection that is no probe."""

    should_hold_proof = False

    def claim_proof(self, is_probe: bool) -> bool:
        if is_probe or not self.should_hold_proof:
            return False
        self.should_hold_proof = False
        return True

    def restart_store(self, should_hold_proof: bool) -> None:
        self.processes[STORE].kill()
        self.processes[STORE].wait()
        self.should_hold_proof = should_hold_proof
        self.start_node(STORE)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=TWO_THREADS)
@pytest.mark.parametrize("is_proof_late", [True, False], ids=["trigger", "control"])
def test_late_handshake_after_restart(small_cluster: Cluster, is_proof_late: bool) -> None:
    """A late handshake with a store's previous process closes no connection to the current one.

    Control: the same if the handshake is not delayed.
    """
    network = HandshakeDelayingNetwork(small_cluster)
    small_cluster.client = small_cluster.connect_client()
    collections = [small_cluster.create_named_database(f"user_{index}").entries for index in range(24)]
    for collection in collections:
        collection.insert_many([{"value": index} for index in range(100)])
    if not is_proof_late:
        network.is_proof_released.set()
    network.restart_store(should_hold_proof=True)
    executor, deadline = small_cluster.cleanup.enter_context(ThreadPoolExecutor(100)), time.monotonic() + 15
    while not network.has_proof.wait(0.2):
        require_condition(time.monotonic() < deadline, "the front connects to the restarted store")
        executor.map(capture_status, [collection.find_one for collection in collections])
    release_time = time.monotonic() + PROOF_DELAY_S
    network.restart_store(should_hold_proof=False)
    time.sleep(max(0, release_time - 0.6 - time.monotonic()))
    statuses = executor.map(lambda collection: capture_status(collection.find_one, SLOW_FILTER), collections)
    time.sleep(0.5)
    log_path = (
        small_cluster.temporary_directory / f"process-{small_cluster.processes.index(network.processes[FRONT])}.log"
    )
    log_offset = len(log_path.read_text())
    network.is_proof_released.set()
    time.sleep(1)
    closed_count = log_path.read_text()[log_offset:].count("the peer has restarted")
    failures = [status for status in statuses if status != "ok"]
    assert closed_count == 0 and not failures, f"{closed_count=}, {len(failures)} of 24 reads failed {failures[:1]}"
