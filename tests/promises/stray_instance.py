"""Runs a store outside the launcher, so that it can be paused while the launcher starts its replacement."""

import contextlib
import shutil
import socket
import subprocess
import threading
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from harness import BINARY_PATH, Cluster, Node

Address = tuple[str, int]


def find_free_address() -> Address:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return "127.0.0.1", listener.getsockname()[1]


def copy_stream(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(2**16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def relay_connection(client: socket.socket, address: Address) -> None:
    with client, contextlib.suppress(OSError), socket.create_connection(address) as server:
        for each in (client, server):
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=copy_stream, args=(server, client), daemon=True).start()
        copy_stream(client, server)


@contextlib.contextmanager
def forward_connections(node: Node, address: Address) -> Iterator[None]:
    """Forwards the configured address of `node`. Its port is free after the block, and open connections remain."""

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=relay_connection, args=(listener.accept()[0], address), daemon=True).start()

    host, _, port = node.address.rpartition(":")
    with socket.create_server((host, int(port))) as listener:
        acceptor = threading.Thread(target=accept_connections)
        acceptor.start()
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            acceptor.join()


@contextlib.contextmanager
def run_stray_instance(
    cluster: Cluster, node: Node, address: Address
) -> Iterator[tuple[Node, subprocess.Popen[bytes]]]:
    """Runs the stopped store `node` at `address`, on a copy of its data directory."""
    data_directory, metrics_address = cluster.directory / "stray-instance", f"127.0.0.1:{find_free_address()[1]}"
    shutil.copytree(node.data_dir, data_directory)
    command = [str(BINARY_PATH), "store", "--config", str(cluster.directory / "config" / f"{node.name}.toml")]
    command += ["--data-dir", str(data_directory), "--listen", f"{address[0]}:{address[1]}"]
    with Path(node.log_file).with_suffix(".stray.log").open("a") as log:
        process = subprocess.Popen([*command, "--metrics-listen", metrics_address], stdout=log, stderr=log)
    try:
        yield replace(node, metrics_url=f"http://{metrics_address}/metrics"), process
    finally:
        process.kill()
        process.wait()
        shutil.rmtree(data_directory)
