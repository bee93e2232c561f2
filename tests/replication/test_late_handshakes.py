"""Checks a connection whose handshake ends after its acceptor has restarted."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.network import ProxiedNetwork
from harness import Cluster, require_condition
from outcomes import capture_status
from scenarios.late_probes import FRONT, PROOF_BYTES, PROOF_DELAY_S, STORE
from scenarios.long_reads import SLOW_FILTER

# Each thread of a store has its own connection to a front.
TWO_THREADS = ("--store-threads", "2")


class HandshakeDelayingNetwork(ProxiedNetwork):
    """Once `should_hold_proof` is set, holds the proof of STORE in the next connection of FRONT that is no probe."""

    def __init__(self, cluster: Cluster) -> None:
        self.should_hold_proof = False
        self.has_proof, self.is_proof_released = threading.Event(), threading.Event()
        super().__init__(cluster)

    async def forward_connection(
        self, acceptor: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            header = await reader.readexactly(8)
            hello = await reader.readexactly(int.from_bytes(header[6:], "little"))
            initiator, is_probe = hello[1 : 1 + hello[0]].decode(), hello[-4] == 1
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", self.peer_ports[acceptor])
            peer_writer.write(header + hello)
            if self.should_hold_proof and not is_probe and (initiator, acceptor) == (FRONT, STORE):
                self.should_hold_proof = False
                header = await peer_reader.readexactly(8)
                writer.write(header + await peer_reader.readexactly(int.from_bytes(header[6:], "little")))
                peer_writer.write(await reader.readexactly(PROOF_BYTES))
                proof = await peer_reader.readexactly(PROOF_BYTES)
                self.has_proof.set()
                await asyncio.to_thread(self.is_proof_released.wait, 10)
                writer.write(proof)
            await asyncio.gather(
                self.copy_stream(initiator, acceptor, reader, peer_writer),
                self.copy_stream(acceptor, initiator, peer_reader, writer),
            )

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
