"""Connects clients to single fronts, directly or through a proxy, and finds and signals nodes."""

import contextlib
import itertools
import os
import queue
import socket
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from pymongo import MongoClient

from harness import Cluster, poll_until, require_condition
from outcomes import capture_status


class Proxy:
    """Forwards each new TCP connection to the next of `target_ports`."""

    def __init__(self, cluster: Cluster, target_ports: Sequence[int]) -> None:
        self.port = cluster.base_port + 990
        self.target_ports = itertools.cycle(target_ports)
        # Delays each byte from a client, and the end of its connection.
        self.request_delay_s = 0.0
        # The reply to the first request that contains the bytes is dropped. The function runs before the reset.
        self.reply_fault: tuple[bytes, Callable[[], object]] | None = None
        self.listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", self.port)))
        cluster.cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                front = socket.create_connection(("127.0.0.1", next(self.target_ports)))
                arguments: tuple[Any, ...] = (client, front, queue.SimpleQueue(), [])
                for function in (self.read_requests, self.write_requests, self.copy_replies):
                    threading.Thread(target=function, args=arguments, daemon=True).start()

    def read_requests(self, client: socket.socket, _: socket.socket, chunks: queue.SimpleQueue, faults: list) -> None:
        with contextlib.suppress(OSError):
            while chunk := client.recv(65536):
                if self.reply_fault and self.reply_fault[0] in chunk:
                    faults.append(self.reply_fault[1])
                    self.reply_fault = None
                chunks.put((time.monotonic() + self.request_delay_s, chunk))
        chunks.put((time.monotonic() + self.request_delay_s, b""))

    def write_requests(self, _: socket.socket, front: socket.socket, chunks: queue.SimpleQueue, __: list) -> None:
        with contextlib.suppress(OSError):
            while True:
                delivery_time, chunk = chunks.get()
                time.sleep(max(0, delivery_time - time.monotonic()))
                if not chunk:
                    return front.shutdown(socket.SHUT_RDWR)
                front.sendall(chunk)

    def copy_replies(self, client: socket.socket, front: socket.socket, _: queue.SimpleQueue, faults: list) -> None:
        with contextlib.suppress(OSError):
            while (chunk := front.recv(65536)) and not faults:
                client.sendall(chunk)
            for function in faults:
                function()
            client.shutdown(socket.SHUT_RDWR)


def list_front_ports(cluster: Cluster) -> list[int]:
    return [int(node.address.rsplit(":", 1)[1]) for node in cluster.list_nodes() if node.role == "front"]


def start_front_process(cluster: Cluster, port: int) -> None:
    """Start us-east-front-1 at `port`, with its HTTP endpoints at the next port."""
    config_path = cluster.directory / "config/us-east-front-0.toml"
    addresses = ("--listen", f"127.0.0.1:{port}", "--metrics-listen", f"127.0.0.1:{port + 1}")
    cluster.start_process("front", "--config", config_path, "--name", "us-east-front-1", *addresses)


def start_second_front(cluster: Cluster) -> list[int]:
    """Start another front in us-east, and return the ports of both fronts of that region."""
    port = cluster.base_port + 980
    start_front_process(cluster, port)
    client = connect_to_port(cluster, port, serverSelectionTimeoutMS=5000)
    is_serving = poll_until(lambda: capture_status(client.list_database_names) == "ok", 10)
    require_condition(is_serving, f"the second front serves; its output is {cluster.read_output(0)!r}")
    return [list_front_ports(cluster)[0], port]


def read_root_password(cluster: Cluster) -> str:
    return (cluster.directory / "config/root.password").read_text().strip()


def build_uri(cluster: Cluster, *ports: int) -> str:
    hosts = ",".join(f"127.0.0.1:{port}" for port in ports)
    return f"mongodb://root:{read_root_password(cluster)}@{hosts}/?authSource=admin"


def connect_to_port(cluster: Cluster, port: int, **options: Any) -> MongoClient:
    return cluster.cleanup.enter_context(MongoClient(build_uri(cluster, port), **options))


def extend_drain(cluster: Cluster, port: int) -> None:
    """Keep a transaction with a write to `user_a` active at `port`, which extends that front's drain to 10 s."""
    client, stop_event = connect_to_port(cluster, port), threading.Event()
    session, entries = client.start_session(), client.user_a.entries
    session.start_transaction()
    capture_status(entries.insert_one, {}, session=session)

    def send_statements() -> None:
        while not stop_event.wait(0.05) and capture_status(entries.insert_one, {}, session=session) == "ok":
            pass

    threading.Thread(target=send_statements, daemon=True).start()
    cluster.cleanup.callback(stop_event.set)


def signal_nodes(cluster: Cluster, names: Sequence[str], signal_number: int) -> None:
    for name in names:
        os.kill(cluster.get_node(name).pid, signal_number)


def find_leader(cluster: Cluster, database_name: str) -> str:
    description = cluster.client.admin.command("describeDatabase", database_name)
    shards = cluster.client.admin.command("describeRegion", description["region"])["shards"]
    return next(shard["leader"] for shard in shards if shard["id"] == description["shard"])
