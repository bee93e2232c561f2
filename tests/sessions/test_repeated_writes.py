# mypy: disable-error-code="arg-type"
"""Checks writes that the Node.js driver or a front sends again. Needs `node` and `mongoose`."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable

import pytest

from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from harness import Cluster, assert_promise, poll_until, require_condition
from outcomes import capture_status
from scenarios.driver_programs import build_uri, run_node_script
from scenarios.equal_writes import PROXY_PORT_OFFSET


def run_sibling_writes(cluster: Cluster, database_name: str, start_delay_ms: int, network_delay_s: float) -> None:
    """Drop the reply to a session's first write. Its second write starts after `start_delay_ms`."""
    counters = cluster.create_named_database().counters
    cluster.create_named_database("user_b")
    numbers: list[int] = []

    def drop_first_reply(command: Command) -> str:
        if command.get("comment") == "sibling":
            time.sleep(network_delay_s)
        if command.get("comment") != "first":
            return FORWARD
        numbers.append(command["txnNumber"])
        return DROP_REPLY if len(numbers) == 1 else FORWARD

    port = cluster.base_port
    proxy = Proxy(port + PROXY_PORT_OFFSET, [port], drop_first_reply, lambda: time.sleep(0.3))
    cluster.cleanup.callback(proxy.close)
    options = {"scenario": "siblings", "siblingDatabase": database_name, "siblingDelayMs": start_delay_ms}
    outcomes = run_node_script("repeated_writes.js", build_uri(cluster, [proxy.port]), **options)
    require_condition(len(numbers) == 2, f"the first write is retried, but {numbers=}")
    stored = counters.find_one({"_id": "first"})
    assert_promise(stored == {"_id": "first", "count": 1}, f"{outcomes=}, {numbers=}, {stored=}")


@pytest.mark.slow
@pytest.mark.parametrize("start_delay_ms", [50, 2000], ids=["trigger", "control"])
def test_retry_with_number_of_sibling(small_cluster: Cluster, start_delay_ms: int) -> None:
    """A write is applied once if its retry has the `txnNumber` of a concurrent write to another database.

    Control: the same if the second write starts after the retry.
    """
    run_sibling_writes(small_cluster, "user_b", start_delay_ms, 0)


@pytest.mark.known_issue("A retry that overtakes a concurrent write of its session is stored twice")
def test_retry_with_number_of_delayed_sibling(small_cluster: Cluster) -> None:
    """The same if the concurrent write goes to the same database, and arrives after the retry."""
    run_sibling_writes(small_cluster, "user_a", 50, 1.5)


class Link:
    """Forwards one node's connections to a store, and calls `inspect_data` before it forwards a chunk."""

    def __init__(self, port: int, target_port: int, inspect_data: Callable[[bytes], None]) -> None:
        self.port, self.target_port, self.inspect_data = port, target_port, inspect_data
        self.sockets: list[socket.socket] = []
        self.cut_end_time = 0.0
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError), self.listener:
            while True:
                source = self.listener.accept()[0]
                if time.monotonic() < self.cut_end_time:
                    source.close()
                    continue
                with contextlib.suppress(OSError):
                    pair = [source, socket.create_connection(("127.0.0.1", self.target_port))]
                    self.sockets += pair
                    for arguments in (pair, pair[::-1]):
                        threading.Thread(target=self.copy_data, args=arguments, daemon=True).start()

    def copy_data(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                self.inspect_data(data)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def cut_connections(self, duration_s: float) -> None:
        self.cut_end_time = time.monotonic() + duration_s
        sockets, self.sockets = self.sockets, []
        for connection in sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(
    "reset_count",
    [
        pytest.param(
            2,
            id="trigger",
            marks=pytest.mark.known_issue(
                "Resets at two successive leaders withhold a harmless statement", is_deterministic=False
            ),
        ),
        pytest.param(1, id="control", marks=pytest.mark.slow),
    ],
)
def test_update_during_two_resets(small_cluster: Cluster, reset_count: int) -> None:
    """An update is neither withheld nor rejected if the connections of two leaders close while their processes run.

    Close all connections of each of the first `reset_count` stores to which the front sends an update.

    Control: the same with one leader.
    """
    counters = small_cluster.create_named_database().counters
    nodes = [node for node in small_cluster.list_nodes() if node.role in ("store", "front")]
    links: dict[tuple[str, str], Link] = {}
    reset_stores: list[str] = []

    def start_link(source: str, target: str, target_port: int) -> None:
        def reset_at_marker(data: bytes) -> None:
            if "front" in source and b"marked update" in data and len(reset_stores) < reset_count:
                reset_stores.append(target)
                time.sleep(0.2)
                for link in [link for names, link in links.items() if target in names]:
                    link.cut_connections(0.15 if len(reset_stores) == 1 else 0.5)

        port = small_cluster.base_port + PROXY_PORT_OFFSET + len(links)
        links[source, target] = Link(port, target_port, reset_at_marker)
        small_cluster.cleanup.callback(links[source, target].listener.shutdown, socket.SHUT_RDWR)

    processes = []
    for node in nodes:
        name, settings = node.name, []
        for store in [store for store in nodes if store.role == "store" and store != node]:
            start_link(name, store.name, int(store.address.split(":")[1]))
            settings.append(f'--set=peer_addresses.{store.name}="127.0.0.1:{links[name, store.name].port}"')
        small_cluster.kill_running_nodes(name)
        config_path = small_cluster.directory / "config" / f"{name}.toml"
        processes.append(small_cluster.start_process(node.role, "--config", config_path, *settings))
        time.sleep(1.5)
    # A reset does not always change the leader.
    for _ in range(4):
        time.sleep(3)
        require_condition(poll_until(lambda: capture_status(counters.insert_one, {}) == "ok", 30), "a write succeeds")
        reset_stores.clear()
        update = ({"_id": "marked update"}, {"$inc": {"count": 1}})
        outcomes = [capture_status(counters.update_one, *update, upsert=True) for _ in range(2)]
        if outcomes != ["ok", "ok"]:
            break
    require_condition(all(process.poll() is None for process in processes), "no process has ended")
    assert_promise(outcomes == ["ok", "ok"], f"{outcomes=}, {reset_stores=}")
