"""Routes the traffic between the nodes of a local cluster through proxies, which can cut single links."""

import asyncio
import contextlib
import functools
import subprocess
import threading
import time
from collections.abc import Callable

from harness import Cluster, poll_until, require_condition
from outcomes import capture_status

# A node's proxy listens this far above the node's own port, within the cluster's 1,000 ports.
PROXY_PORT_OFFSET = 200


class ProxiedNetwork:
    """Restarts every node with `peer_addresses` that name proxies.

    `is_cut(sender, receiver)` takes two node names. While it is true, their bytes are held, as TCP holds them.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.nodes = {node.name: node for node in cluster.list_nodes()}
        self.is_cut: Callable[[str, str], bool] = lambda sender, receiver: False
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.peer_ports = {
            name: int(node.address.split(":")[1]) for name, node in self.nodes.items() if node.role != "front"
        }
        self.is_stopping = False
        self.discard_count = 0
        is_listening = threading.Event()
        thread = threading.Thread(target=asyncio.run, args=[self.run_proxies(is_listening)], daemon=True)
        thread.start()
        cluster.cleanup.callback(thread.join, 5)
        cluster.cleanup.callback(setattr, self, "is_stopping", True)
        require_condition(is_listening.wait(10), "the proxies listen")
        cluster.kill_running_nodes()
        for name in self.nodes:
            self.start_node(name)
        for region in cluster.read_cluster_file()["regions"]:
            admin = cluster.connect_client(region).admin
            is_serving = poll_until(
                lambda admin=admin, region=region: (  # type: ignore[misc]
                    capture_status(admin.command, "createDatabase", f"probe_{region}", region=region) == "ok"
                ),
                60,
            )
            require_condition(is_serving, f"{region} serves through the proxies")

    def start_node(self, name: str) -> None:
        arguments = [self.nodes[name].role, "--config", self.cluster.directory / "config" / f"{name}.toml"]
        for peer, port in self.peer_ports.items():
            arguments += ["--set", f'peer_addresses.{peer}="127.0.0.1:{port + PROXY_PORT_OFFSET}"']
        self.processes[name] = self.cluster.start_process(*arguments)

    def get_region(self, name: str) -> str:
        return self.nodes[name].region

    def cut_regions(self, first_region: str, second_region: str) -> None:
        regions = {first_region, second_region}
        self.is_cut = lambda sender, receiver: {self.get_region(sender), self.get_region(receiver)} == regions

    def heal_links(self) -> None:
        self.is_cut = lambda sender, receiver: False

    def discard_held_bytes(self) -> None:
        """Close the connections whose bytes are being held, as a TCP timeout does."""
        self.discard_count += 1
        time.sleep(0.2)

    async def run_proxies(self, is_listening: threading.Event) -> None:
        servers = []
        for name, port in self.peer_ports.items():
            servers.append(
                await asyncio.start_server(
                    functools.partial(self.forward_connection, name),
                    "127.0.0.1",
                    port + PROXY_PORT_OFFSET,
                )
            )
        is_listening.set()
        while not self.is_stopping:
            await asyncio.sleep(0.1)
        for server in servers:
            server.close()

    async def forward_connection(
        self, acceptor: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            # The hello has 8 bytes of header, and then the length and the bytes of the initiator's name.
            header = await reader.readexactly(9)
            initiator = (await reader.readexactly(header[8])).decode()
            await self.wait_for_link(initiator, acceptor)
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", self.peer_ports[acceptor])
            peer_writer.write(header + initiator.encode())
            await asyncio.gather(
                self.copy_stream(initiator, acceptor, reader, peer_writer),
                self.copy_stream(acceptor, initiator, peer_reader, writer),
            )

    async def wait_for_link(self, sender: str, receiver: str) -> None:
        discard_count = self.discard_count
        while self.is_cut(sender, receiver):
            await asyncio.sleep(0.05)
            if discard_count != self.discard_count:
                raise ConnectionResetError

    async def copy_stream(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = await reader.read(1 << 18)
                await self.wait_for_link(sender, receiver)
                if not data:
                    return
                writer.write(data)
                await writer.drain()
