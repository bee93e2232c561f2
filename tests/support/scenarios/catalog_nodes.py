"""Finds and stops the catalog nodes of a local cluster, and delays the requests of its clients."""

import contextlib
import signal
import socket
import threading
from collections.abc import Callable

from faults.fronts import signal_nodes
from faults.stress import read_metric
from harness import Cluster, wait_until

SHORT_RTT = ("--rtt-ms", "10-20")
ADDED_REGIONS = ("sa-east", "af-south")


def relay_bytes(source: socket.socket, target: socket.socket, delay_data: Callable[[bytes], object]) -> None:
    """Call `delay_data` before each write to `target`. The end of the connection is not relayed."""
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            delay_data(data)
            target.sendall(data)


def start_proxy(cluster: Cluster, delay_request: Callable[[bytes], object]) -> str:
    """Return the connection string of a proxy to the first region's front."""
    user_info, _, location = cluster.get_uri().rpartition("@")
    host, _, port = location.partition("/")[0].rpartition(":")
    listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", cluster.base_port + 49)))
    cluster.cleanup.callback(listener.shutdown, socket.SHUT_RDWR)

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                downstream = cluster.cleanup.enter_context(listener.accept()[0])
                upstream = cluster.cleanup.enter_context(socket.create_connection((host, int(port))))
                for arguments in [(downstream, upstream, delay_request), (upstream, downstream, len)]:
                    threading.Thread(target=relay_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"{user_info}@127.0.0.1:{listener.getsockname()[1]}/"


def list_catalog_names(cluster: Cluster) -> list[str]:
    return [node.name for node in cluster.list_nodes() if node.role == "catalog"]


def stop_catalog_during_move(cluster: Cluster, source_region: str, target_region: str) -> None:
    """Start a move of user_a, and kill the catalog nodes before the source can decide it.

    `target_region` must already have a database. Otherwise the catalog may not know its shards, and cannot learn them
    from the paused stores, so the move stays queued.
    """
    target_stores = [node.name for node in cluster.list_nodes("store", target_region)]
    signal_nodes(cluster, target_stores, signal.SIGSTOP)
    cluster.client.admin.command("moveDatabase", "user_a", toRegion=target_region, wait=False)
    wait_until(lambda: any(read_metric(cluster, "move_attempts", "store", source_region).values()), "the move runs")
    cluster.kill_running_nodes(*list_catalog_names(cluster))
    signal_nodes(cluster, target_stores, signal.SIGCONT)
