# mypy: disable-error-code="no-any-return"
"""Checks the outcomes of recovery procedures. A cluster that rejects to continue with an error passes."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import pytest
from pymongo.collection import Collection

from documents import count_files_with_marker
from harness import PASSWORD, Client, Cluster, Document, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_server_error
from scenarios.catalog_nodes import SHORT_RTT

# docs/reference/guarantees.md gives a revocation 10 s.
REVOCATION_WAIT_S = 11


class Forwarder:
    """Forwards TCP connections to `target_port`, like a DNS name that names one of two machines."""

    def __init__(self, cluster: Cluster, port: int, target_port: int) -> None:
        self.target_port = target_port
        self.connections: list[socket.socket] = []
        self.listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", port)))
        cluster.cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                incoming = self.listener.accept()[0]
                try:
                    outgoing = socket.create_connection(("127.0.0.1", self.target_port))
                except OSError:
                    incoming.close()
                    continue
                self.connections += [incoming, outgoing]
                for pair in ((incoming, outgoing), (outgoing, incoming)):
                    threading.Thread(target=self.copy_stream, args=pair, daemon=True).start()

    def copy_stream(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                destination.sendall(data)
        self.close_connections([source, destination])

    def close_connections(self, connections: Sequence[socket.socket]) -> None:
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def switch_target(self, target_port: int) -> None:
        self.target_port = target_port
        self.close_connections(list(self.connections))


def isolate_node(cluster: Cluster, name: str) -> None:
    """Let `name` catch up, cut it off, and wait for the other nodes' elections."""
    time.sleep(1)
    cluster.run_cli("cluster", "isolate", name)
    time.sleep(4)


def override_quorum(cluster: Cluster, survivor: str, lost_names: Sequence[str]) -> str | Failure:
    """Kill `lost_names`, override the quorum as in docs/operations/recovery.md, and return the status."""
    cluster.kill_running_nodes(*lost_names)
    cluster.run_cli("cluster", "heal")
    status = cluster.run_cli("cluster", "restart", survivor, "--lost-nodes", ",".join(lost_names), check=False)
    time.sleep(12)
    return status


def override_catalog_quorum(cluster: Cluster) -> str | Failure:
    return override_quorum(cluster, "ap-south-catalog-0", ["us-east-catalog-0", "eu-west-catalog-0"])


def create_private_databases(alice: Client) -> None:
    for index in range(8):
        alice.admin.command("createDatabase", f"alice_{index}", region="us-east")
        alice[f"alice_{index}"].journal.insert_one({"owner": "alice"})


def assert_new_databases(bob: Client) -> None:
    """Create eight databases as `bob`, and check that each is empty, until the cluster rejects a request."""
    exposed_count, outcome = 0, None
    for index in range(8):
        outcome = capture_outcome(bob.admin.command, "createDatabase", f"bob_{index}", region="us-east")
        if not isinstance(outcome, Failure):
            outcome = capture_outcome(bob[f"bob_{index}"].journal.distinct, "owner")
        if isinstance(outcome, Failure):
            assert not exposed_count and is_server_error(outcome), f"{exposed_count=}, then {outcome}"
            return
        exposed_count += bool(outcome)
    assert not exposed_count, f"bob read alice's document in {exposed_count} of 8 new databases"


def read_ids(collection: Collection[Document]) -> list[str] | Failure:
    return capture_outcome(lambda: sorted(collection.distinct("_id", maxTimeMS=2000)))


def start_store(cluster: Cluster, name: str, data_directory: Path, port: int) -> subprocess.Popen[bytes]:
    """Start an instance of the store `name` on `port`, and wait until it is ready."""

    def is_ready() -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{port + 1}/ready", timeout=2):
            return True
        return False

    process = cluster.start_process(
        "store",
        "--config",
        cluster.directory / "config" / f"{name}.toml",
        "--data-dir",
        data_directory,
        "--listen",
        f"127.0.0.1:{port}",
        "--metrics-listen",
        f"127.0.0.1:{port + 1}",
    )
    time.sleep(3)
    require_condition(poll_until(is_ready, 30), f"the store on {port=} is ready")
    return process


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SHORT_RTT)
def test_new_databases_after_catalog_override(small_cluster: Cluster) -> None:
    """After --lost-nodes on a catalog node that lags, the cluster rejects or no user reads another user's data."""
    alice, bob = (small_cluster.create_user(name, "dbOwner", f"{name}_*") for name in ("alice", "bob"))
    # Aligns the round-robin choice of shards before and after the override.
    small_cluster.create_named_database("other", "eu-west")
    isolate_node(small_cluster, "ap-south-catalog-0")
    create_private_databases(alice)
    status = override_catalog_quorum(small_cluster)
    if status != "ok":
        print(f"--lost-nodes: {status}")
        return
    assert_new_databases(bob)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SHORT_RTT)
def test_drop_user_after_catalog_override(small_cluster: Cluster) -> None:
    """After --lost-nodes on a catalog node that lags, the cluster rejects or dropUser takes effect within 10 s."""
    small_cluster.create_named_database()
    open_client = small_cluster.create_user("app", "readWrite", "user_a")
    open_client.user_a.journal.insert_one({})
    isolate_node(small_cluster, "ap-south-catalog-0")
    for index in range(8):
        small_cluster.create_user(f"other_{index}", "read", "other")
    status = override_catalog_quorum(small_cluster)
    if status == "ok":
        status = capture_status(small_cluster.client.admin.command, "dropUser", "app")
    if status != "ok":
        assert is_server_error(status), f"--lost-nodes or dropUser: {status}"
        return
    time.sleep(REVOCATION_WAIT_S)
    clients = {
        "open connection": open_client,
        "new login": small_cluster.connect_client(username="app", password=PASSWORD),
    }
    statuses = {label: capture_status(client.user_a.journal.insert_one, {}) for label, client in clients.items()}
    assert all(map(is_server_error, statuses.values())), f"dropUser: ok, inserts 11 s later: {statuses}"


@pytest.mark.slow
def test_resumed_store_after_replacement(small_cluster: Cluster) -> None:
    """After a paused store was replaced under its name and resumes, a read fails or has every acknowledged write."""
    node = small_cluster.get_node("us-east-store-1")
    original_port, replacement_port = small_cluster.base_port + 900, small_cluster.base_port + 910
    journals = [small_cluster.create_named_database(f"user_{index}").journal for index in range(6)]
    small_cluster.kill_running_nodes(node.name)
    forwarder = Forwarder(small_cluster, int(node.address.split(":")[1]), original_port)
    original = start_store(small_cluster, node.name, Path(node.data_dir), original_port)
    for journal in journals:
        journal.insert_one({"_id": "first"})
    original.send_signal(signal.SIGSTOP)
    forwarder.switch_target(replacement_port)
    time.sleep(3)
    replacement = start_store(
        small_cluster, node.name, small_cluster.temporary_directory / "replacement", replacement_port
    )
    isolate_node(small_cluster, "us-east-store-2")
    for journal in journals:
        journal.insert_one({"_id": "second"})
    small_cluster.kill_running_nodes("us-east-store-0")
    replacement.kill()
    forwarder.switch_target(original_port)
    original.send_signal(signal.SIGCONT)
    small_cluster.run_cli("cluster", "heal")

    def classify_reads() -> dict[str, int]:
        time.sleep(8)
        outcomes = map(read_ids, journals)
        return dict(
            Counter(
                "error" if isinstance(ids, Failure) else "complete" if len(ids) == 2 else "incomplete"
                for ids in outcomes
            )
        )

    reads_after_resume = classify_reads()
    small_cluster.run_cli("cluster", "restart", "us-east-store-0", check=False)
    reads_after_restart = classify_reads()
    is_correct = "incomplete" not in reads_after_resume | reads_after_restart
    assert is_correct, f"{reads_after_resume=}, {reads_after_restart=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_moved_database_after_store_override(small_cluster: Cluster) -> None:
    """After --lost-nodes on a store that missed a move, each region's front fails or reads all acknowledged writes."""
    small_cluster.create_named_database().journal.insert_one({"_id": "initial"})
    clients = {"us-east": small_cluster.client, "eu-west": small_cluster.connect_client("eu-west")}
    isolate_node(small_cluster, "us-east-store-2")
    clients["eu-west"].admin.command("moveDatabase", "user_a", toRegion="eu-west")
    status = override_quorum(small_cluster, "us-east-store-2", ["us-east-store-0", "us-east-store-1"])
    journals = {region: client.user_a.journal for region, client in clients.items()}
    acknowledged_ids = {
        region for region, journal in journals.items() if capture_status(journal.insert_one, {"_id": region}) == "ok"
    }
    reads = {region: read_ids(journal) for region, journal in journals.items()}
    is_correct = all(
        is_server_error(ids) if isinstance(ids, Failure) else acknowledged_ids <= set(ids) for ids in reads.values()
    )
    assert is_correct, f"--lost-nodes: {status}, acknowledged: {sorted(acknowledged_ids)}, {reads=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_store_with_reordered_regions(small_cluster: Cluster) -> None:
    """A us-east store that restarts with the entries of `regions` swapped exits or stores no data of eu-west."""
    marker, node = os.urandom(32), small_cluster.get_node("us-east-store-2")
    for index in range(12):
        small_cluster.create_named_database(f"user_{index}", "eu-west").journal.insert_one({"body": marker})
    small_cluster.kill_running_nodes(node.name)
    path = small_cluster.directory / "config" / f"{node.name}.toml"
    header, first_region, second_region = path.read_text().split("[[regions]]\n")
    path.write_text("[[regions]]\n".join([header, second_region + "\n", first_region]))
    process, data_directory = small_cluster.start_process("store", "--config", path), Path(node.data_dir)
    poll_until(lambda: process.poll() is not None or count_files_with_marker(data_directory, marker), 45, 1)
    file_count = count_files_with_marker(data_directory, marker)
    assert not file_count, f"exit_code={process.poll()}, {file_count} of its files hold documents of eu-west"
