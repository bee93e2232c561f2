"""Finds the addresses and configurations of nodes, and redirects an address to another node."""

import contextlib
import select
import socket
import socketserver
from pathlib import Path
from typing import Any

from harness import Cluster, Node


def get_config_path(cluster: Cluster, node: Node) -> Path:
    return cluster.directory / "config" / f"{node.name}.toml"


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def is_ready(node: Node) -> bool:
    try:
        node.fetch_endpoint("/ready")
    except OSError:
        return False
    return True


class AddressSwitch(socketserver.ThreadingTCPServer):
    """Owns a node's address, and relays each new connection to the instance that `destination` names."""

    allow_reuse_address = daemon_threads = True

    def __init__(self, address: str) -> None:
        super().__init__(parse_address(address), socketserver.BaseRequestHandler)
        self.destination = ""
        self.connections: list[socket.socket] = []

    def disconnect_instance(self) -> None:
        self.destination = ""
        for connection in list(self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def finish_request(self, request: Any, client_address: Any) -> None:
        self.connections.append(request)
        if not self.destination:
            return
        with contextlib.suppress(OSError), socket.create_connection(parse_address(self.destination)) as upstream:
            other_ends = {request: upstream, upstream: request}
            while True:
                for source in select.select(list(other_ends), [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    other_ends[source].sendall(data)
