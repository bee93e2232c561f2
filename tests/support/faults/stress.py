"""Support for test_stress.py: a minimal wire client, metrics, and bystanders that run in a process of their own."""

import base64
import contextlib
import dataclasses
import hashlib
import hmac
import json
import multiprocessing
import os
import re
import socket
import struct
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import bson
from pymongo import MongoClient

from faults.elections import count_elections
from faults.tcp_proxy import OP_MSG
from harness import PASSWORD, PROGRAM_DIRECTORY, PYTHON_ENVIRONMENT, REGIONS, Cluster, poll_until, require_condition
from outcomes import Failure, capture_outcome


class WireConnection:
    """A connection to the first region's front or to `port`, without a driver's retries, sessions and cursor cleanup.

    It logs in as root, or as the `user_name` of `Cluster.create_user`.
    """

    def __init__(self, cluster: Cluster, user_name: str = "root", port: int | None = None) -> None:
        uri = urllib.parse.urlparse(cluster.get_uri())
        self.socket = cluster.cleanup.enter_context(
            socket.create_connection(("127.0.0.1", port or uri.port or 0), timeout=60)
        )
        self.reader = cluster.cleanup.enter_context(self.socket.makefile("rb"))
        self.log_in(user_name, str(uri.password) if user_name == "root" else PASSWORD)

    def log_in(self, user_name: str, password: str) -> None:
        first_message = f"n={user_name},r={os.urandom(16).hex()}"
        reply = self.run_command(
            "admin",
            {
                "saslStart": 1,
                "mechanism": "SCRAM-SHA-256",
                "payload": f"n,,{first_message}".encode(),
                "options": {"skipEmptyExchange": True},
            },
        )
        challenge = reply["payload"].decode()
        fields = dict(field.split("=", 1) for field in challenge.split(","))
        salt, final_message = base64.b64decode(fields["s"]), f"c=biws,r={fields['r']}"
        salted_password = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, int(fields["i"]))
        key = hmac.digest(salted_password, b"Client Key", "sha256")
        transcript = f"{first_message},{challenge},{final_message}".encode()
        signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
        proof = base64.b64encode(bytes(left ^ right for left, right in zip(key, signature, strict=False))).decode()
        reply = self.run_command(
            "admin",
            {
                "saslContinue": 1,
                "conversationId": reply["conversationId"],
                "payload": f"{final_message},p={proof}".encode(),
            },
        )
        require_condition(reply.get("done"), f"the login succeeds, but {reply=}")

    def send_command(self, database_name: str, command: dict[str, Any]) -> None:
        self.socket.sendall(encode_command(database_name, command))

    def receive_reply(self) -> dict[str, Any]:
        (length,) = struct.unpack("<i", self.reader.read(4))
        return bson.decode(self.reader.read(length - 4)[17:])

    def run_command(self, database_name: str, command: dict[str, Any]) -> dict[str, Any]:
        self.send_command(database_name, command)
        return self.receive_reply()


def encode_command(database_name: str, command: dict[str, Any]) -> bytes:
    body = bytes(5) + bson.encode({**command, "$db": database_name})
    return struct.pack("<4i", 16 + len(body), 1, 0, OP_MSG) + body


def create_session_id() -> dict[str, Any]:
    return {"id": bson.Binary(os.urandom(16), 4)}


def build_transaction_fields(session_id: dict[str, Any], number: int, is_first: bool = False) -> dict[str, Any]:
    fields = {"lsid": session_id, "txnNumber": bson.Int64(number), "autocommit": False}
    return {**fields, "startTransaction": True} if is_first else fields


def list_node_names(cluster: Cluster, role: str, region: str = REGIONS[0]) -> list[str]:
    return [node.name for node in cluster.list_nodes() if role in node.name and region in node.name]


def read_metric(cluster: Cluster, metric_name: str, role: str = "store", region: str = REGIONS[0]) -> dict[str, float]:
    """Return the sum of the series of `hearthdb_{metric_name}` for each node of `role` that answers."""
    values = {}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for name in list_node_names(cluster, role, region):
        with contextlib.suppress(OSError), opener.open(cluster.get_node(name).metrics_url, timeout=3) as response:
            series = re.findall(rf"^hearthdb_{metric_name}(?:{{.*}})? (\S+)", response.read().decode(), re.MULTILINE)
            values[name] = sum(map(float, series))
    return values


def read_node_rss_mib(cluster: Cluster, role: str = "store", region: str = REGIONS[0]) -> list[int | None]:
    return [cluster.read_rss_mib(cluster.get_node(name).pid) for name in list_node_names(cluster, role, region)]


def list_exited_nodes(cluster: Cluster) -> list[str]:
    return [node.name for node in cluster.list_nodes() if not cluster.read_rss_mib(node.pid)]


def is_node_ready(cluster: Cluster, name: str) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with (
        contextlib.suppress(OSError),
        opener.open(cluster.get_node(name).metrics_url.replace("metrics", "ready"), timeout=3),
    ):
        return True
    return False


def limit_bandwidth(cluster: Cluster, rates: dict[str, float]) -> Callable[[str], None]:
    """Route the traffic between the nodes in `rates` (bytes per second) and the stores through stress_proxy.py.

    Return the function that starts a killed node, in place of `cluster restart`.
    """
    nodes = [node for node in cluster.list_nodes() if node.role == "store" or node.name in rates]
    pairs = [
        (source, target)
        for source in nodes
        for target in nodes
        if source != target and target.role == "store" and {source.name, target.name} & set(rates)
    ]
    links = [
        (cluster.base_port + 800 + index, source.name, target.name, int(target.address.split(":")[1]))
        for index, (source, target) in enumerate(pairs)
    ]
    command = [
        sys.executable,
        str(PROGRAM_DIRECTORY / "stress_proxy.py"),
        json.dumps({"links": links, "rates": rates}),
    ]
    proxy = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(proxy.wait)
    cluster.cleanup.callback(proxy.kill)
    require_condition(proxy.stdout and proxy.stdout.readline() == "ready\n", "the proxy listens")
    # The launcher rewrites a node's configuration at each restart, so these nodes become children of this process.
    pids: dict[str, int] = {}
    list_launched_nodes = cluster.list_nodes
    cluster.list_nodes = lambda role=None, region=None: [  # type: ignore[method-assign]
        dataclasses.replace(node, pid=pids.get(node.name, node.pid)) for node in list_launched_nodes(role, region)
    ]

    def start_node(name: str) -> None:
        settings = [
            f'--set=peer_addresses.{target}="127.0.0.1:{port}"' for port, source, target, _ in links if source == name
        ]
        config_path = cluster.directory / "config" / f"{name}.toml"
        pids[name] = cluster.start_process(cluster.get_node(name).role, "--config", config_path, *settings).pid

    for name in sorted({source for _, source, _, _ in links}):
        cluster.kill_running_nodes(name)
        start_node(name)
        require_condition(poll_until(lambda: is_node_ready(cluster, name), 30), f"{name} is ready")  # noqa: B023
    return start_node


def start_processes(cluster: Cluster, function: Callable[[Any], Any], arguments: Sequence[Any]) -> Callable[[], list]:
    """Run `function` on each argument in a forked process. Return a function that waits for the results."""

    def send_result(sender: Any, argument: Any) -> None:
        sender.send(function(argument))
        os._exit(0)

    context, receivers = multiprocessing.get_context("fork"), []
    for argument in arguments:
        receiver, sender = context.Pipe(False)
        process = context.Process(target=send_result, args=[sender, argument], daemon=True)
        process.start()
        sender.close()
        cluster.cleanup.callback(process.kill)
        receivers.append(receiver)
    return lambda: [receiver.recv() for receiver in receivers]


@contextlib.contextmanager
def run_bystanders(cluster: Cluster, region: str = REGIONS[0], padding_bytes: int = 0) -> Iterator[dict[str, Any]]:
    """Increment a counter on each shard of `region` during the block. The yielded report is filled at its end."""
    names_by_shard = {
        cluster.client.admin.command("createDatabase", name, region=region)["shard"]: name
        for name in (f"bystander_{region}_{index}" for index in range(40))
    }
    time.sleep(4)
    command = [sys.executable, "-m", __name__, cluster.get_uri(region), str(padding_bytes), *names_by_shard.values()]
    report: dict[str, Any] = {}
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=PYTHON_ENVIRONMENT
    ) as process:
        try:
            require_condition(process.stdout and process.stdout.readline() == "ready\n", "the bystanders are ready")
            initial_counts = count_elections(cluster)
            yield report
        finally:
            output = process.communicate("stop\n")[0]
    report.update(json.loads(output), election_count=(count_elections(cluster) - initial_counts).total())


def run_bystander_process(uri: str, padding_bytes: str, *database_names: str) -> None:
    """Print the longest gap between two successes on one database, the errors, and the number of wrong counters."""

    def increment_counter(name: str) -> int:
        update = {"$inc": {"count": 1}, "$set": {"padding": bytes(int(padding_bytes))}}
        counters = client[name].counters
        return (counters.find_one_and_update({"_id": 1}, update, upsert=True, return_document=True) or {})["count"]

    def run_updates(name: str, count: int) -> float:
        max_gap_s, success_time, unknown_count = 0.0, time.monotonic(), 0
        while not stop_event.wait(0.04):
            outcome = capture_outcome(increment_counter, name)
            max_gap_s = max(max_gap_s, time.monotonic() - success_time)
            if isinstance(outcome, Failure):
                errors[str(outcome.code)] += 1
                unknown_count += 1
            else:
                errors["wrong count"] += not count < outcome <= count + 1 + unknown_count
                count, success_time = outcome, time.monotonic()
        return max_gap_s

    client: MongoClient = MongoClient(uri, socketTimeoutMS=45_000, minPoolSize=len(database_names))
    stop_event = threading.Event()
    errors: Counter[str] = Counter()
    with ThreadPoolExecutor(len(database_names)) as pool:
        gaps_s = pool.map(run_updates, database_names, list(pool.map(increment_counter, database_names)))
        print("ready", flush=True)
        sys.stdin.readline()
        stop_event.set()
        print(json.dumps({"max_gap_ms": round(max(gaps_s) * 1000), "errors": +errors}))


if __name__ == "__main__":
    run_bystander_process(*sys.argv[1:])
