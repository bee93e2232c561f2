"""Delays the last message of a handshake between a front and a store."""

import asyncio
import contextlib
import threading

from faults.network import ProxiedNetwork
from harness import Cluster

FRONT = "us-east-front-0"
STORE = "us-east-store-1"
PROOF_BYTES = 32
# Less than the handshake timeout of 5 s.
PROOF_DELAY_S = 4.5


class ProofDelayingNetwork(ProxiedNetwork):
    """Holds the proof of STORE until `is_proof_released`, in each connection of FRONT that `claim_proof` selects."""

    def __init__(self, cluster: Cluster) -> None:
        self.has_proof, self.is_proof_released = threading.Event(), threading.Event()
        super().__init__(cluster)

    def claim_proof(self, is_probe: bool) -> bool:
        raise NotImplementedError

    async def forward_connection(
        self, acceptor: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            header = await reader.readexactly(8)
            hello = await reader.readexactly(int.from_bytes(header[6:], "little"))
            # A hello starts with the length and the bytes of the initiator's name. It ends with `is_probe`,
            # and then three bytes of versions, or four if one is finalized.
            initiator, is_probe = hello[1 : 1 + hello[0]].decode(), hello[-5 if hello[-1] else -4] == 1
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", self.peer_ports[acceptor])
            peer_writer.write(header + hello)
            if (initiator, acceptor) == (FRONT, STORE) and self.claim_proof(is_probe):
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
