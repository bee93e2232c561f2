# mypy: disable-error-code="misc, no-any-return, union-attr"
"""Checks commits, moves and leadership beside link measurements, slow disks and the outage of one store."""

import contextlib
import os
import queue
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

import pytest
from pymongo.collection import Collection

from faults.disk_faults import ManagedNode, RateLimitedLink, describe_region, list_stores, wait_until_ready
from faults.network import PROXY_PORT_OFFSET
from harness import REGIONS, Cluster, Document, poll_until, require_condition
from outcomes import capture_status
from scenarios.journal_schema import measure_status

SLOW_LINK_MESSAGE = "the link to a store is slow"
TWO_THREADS = ("--store-threads", "2")
NO_INJECTED_LATENCY = ("--rtt-ms", "0-0")
GIGABIT_BYTES_PER_SECOND = 118e6


class DelayedLink(RateLimitedLink):
    """Also delays each direction by half of `round_trip_ms`, which may be changed at any time."""

    def __init__(self, bytes_per_second: float, round_trip_ms: int) -> None:
        super().__init__(bytes_per_second)
        self.round_trip_ms = round_trip_ms

    def copy_stream(self, source: socket.socket, destination: socket.socket) -> None:
        chunks: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()

        def deliver_chunks() -> None:
            with contextlib.suppress(OSError):
                for delivery_time, data in iter(chunks.get, None):
                    if (delay_s := delivery_time - time.monotonic()) > 0:
                        time.sleep(delay_s)
                    destination.sendall(data)
            for connection in (source, destination):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=deliver_chunks, daemon=True).start()
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                with self.lock:
                    self.next_send_time = max(self.next_send_time, time.monotonic()) + len(data) / self.bytes_per_second
                    chunks.put((self.next_send_time + self.round_trip_ms / 2000, data))
        chunks.put(None)


class Workload:
    """Calls each of `operations` in its own thread, with `interval_s` between the calls."""

    def __init__(self, operations: list[Callable[[], object]], interval_s: float = 0.01) -> None:
        self.interval_s = interval_s
        self.durations_s: list[float] = []
        self.error_codes: Counter[int | None] = Counter()
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=self.repeat_operation, args=[call]) for call in operations]

    def __enter__(self) -> "Workload":
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def repeat_operation(self, operation: Callable[[], object]) -> None:
        while not self.stop_event.wait(self.interval_s):
            start_time = time.monotonic()
            status = capture_status(operation)
            self.durations_s.append(time.monotonic() - start_time)
            if status != "ok":
                self.error_codes[status.code] += 1

    def get_quantile_ms(self, quantile: float) -> int:
        return round(1000 * sorted(self.durations_s)[int(quantile * (len(self.durations_s) - 1))])

    def __str__(self) -> str:
        p50, p99, maximum = map(self.get_quantile_ms, (0.5, 0.99, 1))
        return f"{len(self.durations_s)} calls, p50/p99/max {p50}/{p99}/{maximum} ms, errors {dict(self.error_codes)}"


def list_home_stores(cluster: Cluster, has_fault_shim: bool = False) -> list[ManagedNode]:
    return [store for store in list_stores(cluster, has_fault_shim) if store.name.startswith(REGIONS[0])]


def count_log_lines(stores: list[ManagedNode], substring: str) -> list[int]:
    return [len(store.find_log_lines(substring)) for store in stores]


def get_shard(cluster: Cluster, name: str) -> str:
    return cluster.client.admin.command("describeDatabase", name)["shard"]


def get_leaders(cluster: Cluster) -> dict[str, str]:
    return {shard["id"]: shard.get("leader") for shard in describe_region(cluster)["shards"]}


def create_collections(cluster: Cluster, count: int) -> list[Collection[Document]]:
    names = [f"user_{index}" for index in range(count)]
    cluster.client.admin.command("createDatabases", names, region=REGIONS[0])
    for name in names:
        cluster.client[name].entries.insert_one({"_id": 0})
    return [cluster.client[name].entries for name in names]


def build_inserts(collections: list[Collection[Document]], body_bytes: int) -> list[Callable[[], object]]:
    return [lambda entries=entries: entries.insert_one({"body": os.urandom(body_bytes)}) for entries in collections]


def fill_collection(entries: Collection[Document], size_mb: int) -> None:
    for _ in range(size_mb):
        entries.insert_many([{"body": os.urandom(10_000)} for _ in range(100)])


def restart_stores(stores: list[ManagedNode], *arguments: str) -> None:
    for store in stores:
        store.kill()
    for store in stores:
        store.start(*arguments)
    require_condition(wait_until_ready(stores), "the stores are ready after their restart")


def limit_store_links(
    cluster: Cluster, stores: list[ManagedNode], bytes_per_second: float, round_trip_ms: int = 0
) -> list[str]:
    """Restart `stores` with one proxy of `bytes_per_second` before each. Return the arguments of a store."""
    arguments = []
    for store in stores:
        link = DelayedLink(bytes_per_second, round_trip_ms) if round_trip_ms else RateLimitedLink(bytes_per_second)
        link.forward_port(cluster, store.port + PROXY_PORT_OFFSET, store.port)
        arguments += ["--set", f'peer_addresses.{store.name}="127.0.0.1:{store.port + PROXY_PORT_OFFSET}"']
    restart_stores(stores, *arguments)
    return arguments


@contextlib.contextmanager
def occupy_cpus(processes_per_cpu: int) -> Iterator[None]:
    with contextlib.ExitStack() as cleanup:
        for _ in range(processes_per_cpu * len(os.sched_getaffinity(0))):
            process = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            cleanup.callback(process.kill)
        yield


def limit_links_of_last_store(
    cluster: Cluster, stores: list[ManagedNode], bytes_per_second: float
) -> dict[str, list[str]]:
    """Restart `stores` with proxies on the links of the last one only. Return the arguments by store name."""
    incoming_link, outgoing_link = RateLimitedLink(bytes_per_second), RateLimitedLink(bytes_per_second)
    arguments: dict[str, list[str]] = {store.name: [] for store in stores}
    for peer in stores:
        proxy_port = peer.port + PROXY_PORT_OFFSET
        (incoming_link if peer is stores[-1] else outgoing_link).forward_port(cluster, proxy_port, peer.port)
        peer.kill()
        for store in stores:
            if store is not peer and stores[-1] in (store, peer):
                arguments[store.name] += ["--set", f'peer_addresses.{peer.name}="127.0.0.1:{proxy_port}"']
    for store in stores:
        store.start(*arguments[store.name])
    require_condition(wait_until_ready(stores), "the stores are ready behind the proxies")
    return arguments


def build_transactions(cluster: Cluster, collections: list[Collection[Document]]) -> list[Callable[[], object]]:
    """Return transactions of 100 ms that have no conflict and are not retried."""

    def run_transaction(entries: Collection[Document]) -> None:
        with cluster.client.start_session() as session, session.start_transaction():
            entries.find_one({"_id": 0}, session=session)
            time.sleep(0.1)
            entries.insert_one({}, session=session)

    return [lambda entries=entries: run_transaction(entries) for entries in collections]


@pytest.mark.cluster_settings(arguments=TWO_THREADS)
@pytest.mark.parametrize(
    "kills_store", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_large_commit_during_outage(small_cluster: Cluster, kills_store: bool) -> None:
    """With links of 30 MB/s and one store of three down, an updateMany of 60 MB commits within 15 s.

    Control: the same with all stores running.
    """
    stores, (entries,) = list_home_stores(small_cluster), create_collections(small_cluster, 1)
    fill_collection(entries, 60)
    limit_store_links(small_cluster, stores, 30e6)
    time.sleep(8)
    if kills_store:
        stores[2].kill()
    time.sleep(1.5)
    with Workload(build_inserts([entries], 100)) as inserts:
        status, duration_s = measure_status(entries.update_many, {}, {"$inc": {"version": 1}})
    assert status == "ok" and duration_s < 15, f"updateMany: {status} after {duration_s} s; inserts: {inserts}"


def run_rolling_restart(cluster: Cluster, bytes_per_second: float | None, sync_delay_ms: int = 0) -> None:
    stores, collections = list_home_stores(cluster, has_fault_shim=sync_delay_ms > 0), create_collections(cluster, 8)
    arguments = {}
    if bytes_per_second:
        arguments = limit_links_of_last_store(cluster, stores, bytes_per_second)
    else:
        restart_stores(stores)
    if sync_delay_ms:
        stores[-1].set_fault("sync", -sync_delay_ms, "/")
    with Workload(build_transactions(cluster, collections)):
        time.sleep(9)
    stop_durations_s, earlier_transfer_count = [], sum(count_log_lines(stores, "transferred leadership because"))
    with Workload(build_transactions(cluster, collections)) as transactions:
        for store in stores[:2]:
            start_time = time.monotonic()
            store.process.terminate()
            store.process.wait(30)
            stop_durations_s.append(round(time.monotonic() - start_time, 1))
            store.start(*arguments.get(store.name, []))
            require_condition(wait_until_ready(stores), f"the stores are ready after the restart of {store.name}")
            time.sleep(7)
    transfer_count = sum(count_log_lines(stores, "transferred leadership because")) - earlier_transfer_count
    actual = f"transactions: {transactions}; {transfer_count} undrained transfers; stops took {stop_durations_s} s"
    assert not transactions.error_codes, actual


@pytest.mark.cluster_settings(arguments=TWO_THREADS)
@pytest.mark.parametrize(
    "bytes_per_second", [pytest.param(20e6, id="trigger"), pytest.param(2e9, id="control", marks=pytest.mark.slow)]
)
def test_rolling_restart_beside_slow_link(small_cluster: Cluster, bytes_per_second: float | None) -> None:
    """A rolling restart of two stores aborts no transaction of 100 ms if the third store's links carry 20 MB/s.

    Control: the same with fast links.
    """
    run_rolling_restart(small_cluster, bytes_per_second)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=TWO_THREADS)
@pytest.mark.parametrize("sync_delay_ms", [200, 0], ids=["trigger", "control"])
def test_rolling_restart_beside_slow_disk(small_cluster: Cluster, sync_delay_ms: int) -> None:
    """A rolling restart of two stores aborts no transaction of 100 ms if the third store's syncs take 200 ms.

    Control: the same with fast syncs.
    """
    run_rolling_restart(small_cluster, bytes_per_second=None, sync_delay_ms=sync_delay_ms)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=[*TWO_THREADS, "--tls"])
@pytest.mark.parametrize("kills_store", [True, False], ids=["trigger", "control"])
def test_outage_with_zone_latency(small_cluster: Cluster, kills_store: bool) -> None:
    """With links of 1 Gbit/s and a round trip of 5 ms, the crash of one store does not delay commits.

    Control: the same with all stores running.
    """
    stores, (entries,) = list_home_stores(small_cluster), create_collections(small_cluster, 1)
    fill_collection(entries, 20)
    limit_store_links(small_cluster, stores, GIGABIT_BYTES_PER_SECOND, round_trip_ms=5)
    time.sleep(10)
    if kills_store:
        stores[2].kill()
    time.sleep(1.5)
    status, duration_s = measure_status(entries.update_many, {}, {"$inc": {"version": 1}})
    with Workload(build_inserts([entries], 100), interval_s=0.1) as inserts:
        time.sleep(5)
    actual = (
        f"links logged as slow: {count_log_lines(stores, SLOW_LINK_MESSAGE)}; "
        f"updateMany: {status} after {duration_s} s; later inserts: {inserts}"
    )
    assert status == "ok" and duration_s < 3 and inserts.get_quantile_ms(0.5) < 100, actual


def delay_region_links(cluster: Cluster, link: DelayedLink) -> None:
    """Restart all nodes, so that they reach the nodes of other regions through `link`."""
    nodes = cluster.list_nodes()
    peers = [(node, int(node.address.split(":")[1])) for node in nodes if node.role != "front"]
    for _, port in peers:
        link.forward_port(cluster, port + PROXY_PORT_OFFSET, port)
    cluster.kill_running_nodes()
    for node in nodes:
        arguments = [node.role, "--config", cluster.directory / "config" / f"{node.name}.toml"]
        for peer, port in peers:
            if peer.region != node.region:
                arguments += ["--set", f'peer_addresses.{peer.name}="127.0.0.1:{port + PROXY_PORT_OFFSET}"']
        cluster.start_process(*arguments)
    is_ready = wait_until_ready([ManagedNode(cluster, node.name) for node in nodes])
    require_condition(is_ready, "the nodes are ready behind the proxies")
    # The leaders are balanced within this time.
    time.sleep(5)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=NO_INJECTED_LATENCY)
@pytest.mark.parametrize("initial_round_trip_ms", [60, 330], ids=["trigger", "control"])
def test_reads_after_round_trip_increase(small_cluster: Cluster, initial_round_trip_ms: int) -> None:
    """Reads of 8 MB from another region over 1 Gbit/s take under 8 s after the round trip grows from 60 to 330 ms.

    Control: the same if the round trip is 330 ms from the start.
    """
    link = DelayedLink(GIGABIT_BYTES_PER_SECOND, initial_round_trip_ms)
    entries = small_cluster.create_named_database(region=REGIONS[1]).entries
    fill_collection(entries, 8)
    delay_region_links(small_cluster, link)
    first_read = measure_status(lambda: list(entries.find()))
    require_condition(first_read[0] == "ok", f"the first read succeeds, but its result is {first_read}")
    link.round_trip_ms = 330
    reads = [measure_status(lambda: list(entries.find())) for _ in range(3)]
    is_correct = all(status == "ok" and duration_s < 8 for status, duration_s in reads)
    assert is_correct, f"status and seconds of the first read: {first_read}; at 330 ms: {reads}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=TWO_THREADS)
@pytest.mark.parametrize("kills_store", [True, False], ids=["trigger", "control"])
def test_moves_during_outage(small_cluster: Cluster, kills_store: bool) -> None:
    """Three moves of 4 MB succeed in turn if the target's links carry 30 MB/s and one of its three stores is down.

    Control: the same with all stores running.
    """
    stores, client = list_home_stores(small_cluster), small_cluster.connect_client(REGIONS[1])
    names = [f"user_{index}" for index in range(3)]
    client.admin.command("createDatabases", names, region=REGIONS[1])
    for name in names:
        fill_collection(client[name].entries, 4)
    limit_store_links(small_cluster, stores, 30e6)
    time.sleep(8)
    if kills_store:
        stores[2].kill()
    time.sleep(1.5)
    results = [measure_status(client.admin.command, "moveDatabase", name, toRegion=REGIONS[0]) for name in names]
    assert all(status == "ok" for status, _ in results), f"status and seconds: {results}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=[*TWO_THREADS, "--tls"])
@pytest.mark.parametrize(
    "processes_per_cpu", [pytest.param(4, id="trigger", marks=pytest.mark.exclusive), pytest.param(0, id="control")]
)
def test_outage_after_start_on_busy_cpus(small_cluster: Cluster, processes_per_cpu: int) -> None:
    """On loopback, commits of 15 MB take under 3 s with one store down, although the stores started on busy CPUs.

    Control: the same after a start on idle CPUs.
    """
    stores, collections = list_home_stores(small_cluster), create_collections(small_cluster, 4)
    for entries in collections:
        fill_collection(entries, 15)
    # Only the exit of a child process can be awaited exactly, so the launcher's stores are replaced on idle CPUs.
    restart_stores(stores)
    with occupy_cpus(processes_per_cpu):
        restart_stores(stores)
        time.sleep(8)
        stores[2].kill()
    time.sleep(1.5)
    results = [measure_status(entries.update_many, {}, {"$inc": {"version": 1}}) for entries in collections]
    actual = f"links logged as slow: {count_log_lines(stores, SLOW_LINK_MESSAGE)}; status and seconds: {results}"
    print(actual)
    assert all(status == "ok" and duration_s < 3 for status, duration_s in results), actual


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=[*NO_INJECTED_LATENCY, "--store-threads", "4"])
@pytest.mark.parametrize("batch_size", [12, 2], ids=["trigger", "control"])
def test_concurrent_moves_from_many_workers(small_cluster: Cluster, batch_size: int) -> None:
    """With 4 threads per store, 12 moves of 3 MB finish within 90 s over a link that carries them in 29 s.

    Control: the same with two moves at a time.
    """
    admin, names = small_cluster.client.admin, [f"user_{index}" for index in range(12)]
    admin.command("createDatabases", names, region=REGIONS[1])
    for name in names:
        fill_collection(small_cluster.client[name].entries, 3)
    delay_region_links(small_cluster, DelayedLink(1.25e6, 150))
    start_time = time.monotonic()
    for index in range(0, len(names), batch_size):
        admin.command("moveDatabases", names[index : index + batch_size], toRegion=REGIONS[0], wait=False)
        poll_until(lambda: not admin.command("listMoves")["moves"], start_time + 90 - time.monotonic(), 0.3)
    reasons = Counter(move.get("reason") for move in admin.command("listMoves")["moves"])
    assert not reasons, f"unfinished moves by reason after {time.monotonic() - start_time:.0f} s: {dict(reasons)}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=TWO_THREADS)
@pytest.mark.parametrize("initial_bytes_per_second", [4e6, 2e9], ids=["trigger", "control"])
def test_outage_after_congestion(small_cluster: Cluster, initial_bytes_per_second: float) -> None:
    """A crash delays no insert of 2 kB if the store's link has been fast for 15 s, after a start at 4 MB/s.

    Control: the same if the link is fast from the start.
    """
    stores, collections = list_home_stores(small_cluster), create_collections(small_cluster, 8)
    link, proxy_port = RateLimitedLink(initial_bytes_per_second), stores[2].port + PROXY_PORT_OFFSET
    link.forward_port(small_cluster, proxy_port, stores[2].port)
    restart_stores(stores, "--set", f'peer_addresses.{stores[2].name}="127.0.0.1:{proxy_port}"')
    time.sleep(12)
    link.bytes_per_second = 2e9
    time.sleep(15)
    stores[2].kill()
    time.sleep(1.5)
    with Workload(build_inserts(collections, 2000)) as inserts:
        time.sleep(8)
    assert inserts.get_quantile_ms(0.99) < 250, f"inserts: {inserts}"


@pytest.mark.cluster_settings(arguments=TWO_THREADS)
@pytest.mark.parametrize(
    "pauses_store", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_outage_after_pauses(small_cluster: Cluster, pauses_store: bool) -> None:
    """On loopback, a crash delays no insert of 2 kB, although the store paused repeatedly after its start.

    Control: the same without the pauses.
    """
    stores, collections = list_home_stores(small_cluster), create_collections(small_cluster, 8)
    restart_stores(stores)
    for _ in range(8):
        if pauses_store:
            stores[2].process.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        stores[2].process.send_signal(signal.SIGCONT)
        time.sleep(0.1)
    stores[2].kill()
    time.sleep(1.5)
    with Workload(build_inserts(collections, 2000)) as inserts:
        time.sleep(8)
    actual = f"links logged as slow: {count_log_lines(stores, SLOW_LINK_MESSAGE)}; inserts: {inserts}"
    assert inserts.get_quantile_ms(0.99) < 250, actual
