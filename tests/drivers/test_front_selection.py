"""Checks the outcomes that plain drivers report around load balancers, connection limits and handshake commands."""

import asyncio
import json
import os
import signal
import subprocess
import time

import pytest
from pymongo import InsertOne, MongoClient, UpdateOne
from pymongo.client_session import ClientSession
from pymongo.errors import OperationFailure, PyMongoError

from control import send_command
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command
from faults.wire_client import Connection
from harness import PASSWORD, PROGRAM_DIRECTORY, Cluster, Document, assert_promise, require_condition, wait_until
from markers import with_trigger
from outcomes import capture_status
from scenarios.driver_programs import build_uri, start_proxy, start_second_front
from scenarios.session_commands import FIRST, build_insert, generate_transaction_fields

MAX_CONNECTIONS = 128
BULK_WRITE_COUNT = 20


@with_trigger
def test_rust_statement_on_another_front(small_cluster: Cluster, is_triggered: bool) -> None:
    """With the Rust driver's handshake, nothing commits after a statement got TransientTransactionError.

    The requests are those of the Rust driver 3.11 behind a TCP load balancer. The control has PyMongo's handshake.
    """
    entries = small_cluster.create_named_database().entries
    clients = []
    for port in start_second_front(small_cluster):
        client = MongoClient[Document](build_uri(small_cluster, [port]), connect=False)
        small_cluster.cleanup.callback(client.close)
        if is_triggered:
            metadata = client.options.pool_options._PoolOptions__metadata  # type: ignore[attr-defined]
            metadata["driver"] = {"name": "mongo-rust-driver", "version": "3.11.1"}
        clients.append(client)
    fields = generate_transaction_fields()
    token = send_command(clients[0].user_a, build_insert(1) | fields | FIRST)["recoveryToken"]
    with pytest.raises(OperationFailure) as caught:
        send_command(clients[1].user_a, build_insert(2) | fields)
    message = (caught.value.details or {})["errmsg"]
    status = capture_status(send_command, clients[0].admin, {"commitTransaction": 1, "recoveryToken": token} | fields)
    stored_ids = entries.distinct("_id")
    assert_promise(stored_ids == [], f"after the error {message!r}, the commit has {status=} and {stored_ids=}")


def fill_connection_share(cluster: Cluster, port: int) -> None:
    """Logs in as `app` at `port` until the front refuses that. The connections stay open until the test ends."""
    runner = cluster.cleanup.enter_context(asyncio.Runner())
    for _ in range(MAX_CONNECTIONS):
        connection = Connection(port, "app", PASSWORD)
        cluster.cleanup.callback(connection.close)
        if not runner.run(connection.run_command("admin", {"ping": 1}))["ok"]:
            return
    require_condition(False, f"the front refuses a login within {MAX_CONNECTIONS=}")


@with_trigger
@pytest.mark.cluster_settings(arguments=["--set", f"front.max_connections={MAX_CONNECTIONS}"])
def test_commit_retry_at_connection_limit(small_cluster: Cluster, is_triggered: bool) -> None:
    """A committed transaction is reported as committed or unknown, if its retry logs in at a front without capacity.

    The first front crashes before its reply arrives. In the control the user has no connections at the second front.
    """
    small_cluster.create_named_database()
    small_cluster.create_user("app", "readWrite", "user_*")
    first_port, second_port = start_second_front(small_cluster)
    observer = small_cluster.cleanup.enter_context(MongoClient[Document](build_uri(small_cluster, [second_port])))
    observer.user_a.entries.count_documents({})
    if is_triggered:
        fill_connection_share(small_cluster, second_port)

    def select_action(command: Command) -> str:
        return DROP_REPLY if "commitTransaction" in command else FORWARD

    proxy_port = start_proxy(
        small_cluster,
        [first_port],
        select_action=select_action,
        before_close=lambda: small_cluster.kill_running_nodes("us-east-front-0"),
    )
    with (
        MongoClient[Document](
            [f"127.0.0.1:{proxy_port}", f"127.0.0.1:{second_port}"],
            username="app",
            password=PASSWORD,
            server_selector=lambda servers: (
                [server for server in servers if server.address[1] == proxy_port] or servers
            ),
        ) as client,
        client.start_session() as session,
    ):
        wait_until(lambda: len(client.nodes) == 2, "the client knows both fronts")
        session.start_transaction()
        client.user_a.entries.insert_one({}, session=session)
        error = None
        try:
            session.commit_transaction()
        except PyMongoError as commit_error:
            error = commit_error
    require_condition(observer.user_a.entries.count_documents({}) == 1, f"the commit is applied, but {error=}")
    is_truthful = error is None or error.has_error_label("UnknownTransactionCommitResult")
    assert_promise(is_truthful, f"the applied commit was reported as {str(error)[:100]!r}, without a label")


@with_trigger
def test_ping_as_first_statement(small_cluster: Cluster, is_triggered: bool) -> None:
    """A callback that starts with `ping` commits or fails within 5 s. The control starts with `find`."""
    database, deadline, attempt_count = small_cluster.create_named_database(), time.monotonic() + 5, 0

    def insert_entry(session: ClientSession) -> None:
        nonlocal attempt_count
        attempt_count += 1
        assert_promise(time.monotonic() < deadline, f"with_transaction still runs after 5 s, with {attempt_count=}")
        database.command({"ping": 1} if is_triggered else {"find": "entries"}, session=session)
        database.entries.insert_one({}, session=session)

    with database.client.start_session() as session:
        status = capture_status(session.with_transaction, insert_entry)
    assert database.entries.count_documents({}) == (status == "ok"), status


@with_trigger
def test_node_transactions_after_front_stop(small_cluster: Cluster, is_triggered: bool) -> None:
    """A Node.js client's transactions commit after one of its two fronts has stopped gracefully between them.

    In the control both fronts keep running.
    """
    small_cluster.create_named_database()
    uri = build_uri(small_cluster, start_second_front(small_cluster))
    command = ["node", str(PROGRAM_DIRECTORY / "stopped_front.mjs"), uri]
    program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    small_cluster.cleanup.callback(program.kill)
    require_condition(program.stdout and program.stdout.readline() == "connected\n", "the client has connected")
    if is_triggered:
        small_cluster.processes[0].terminate()
        small_cluster.processes[0].wait(timeout=60)
        time.sleep(0.5)
    statuses = json.loads(program.communicate("\n", timeout=90)[0])
    errors = [status for status in statuses if status != "ok"]
    assert_promise(not errors, f"{len(errors)} of {len(statuses)} transactions failed with {set(errors)}")


@with_trigger
@pytest.mark.cluster_settings(arguments=["--set", "front.replica_set=rs"])
def test_node_waits_for_replica_set_front(small_cluster: Cluster, is_triggered: bool) -> None:
    """In replica set mode, an insert waits while its front is down for 2 s. The control inserts after the restart."""
    small_cluster.create_named_database()
    uri = f"{small_cluster.get_uri()}&replicaSet=rs"
    command = ["node", str(PROGRAM_DIRECTORY / "restarted_front.mjs"), uri]
    program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    small_cluster.cleanup.callback(program.kill)
    assert program.stdin and program.stdout
    require_condition(program.stdout.readline() == "connected\n", "the client has connected")
    os.kill(small_cluster.get_node("us-east-front-0").pid, signal.SIGTERM)
    wait_until(lambda: small_cluster.get_node("us-east-front-0").state == "exited", "the front has exited")
    time.sleep(0.5)
    if is_triggered:
        print(file=program.stdin, flush=True)
    time.sleep(1.5)
    small_cluster.restart_node("us-east-front-0")
    if not is_triggered:
        print(file=program.stdin, flush=True)
    status = program.stdout.readline().strip()
    assert_promise(status == "ok", f"the insert did not wait for the front: {status=}")


@with_trigger
def test_bulk_writes_after_front_stop(small_cluster: Cluster, is_triggered: bool) -> None:
    """Acknowledged bulk writes are complete, although one of the client's two fronts stopped 500 ms before the first.

    Two `mongos` pass this, because their streaming `hello` tells the driver of the stop. The control stops no front.
    """
    stored_entries = small_cluster.create_named_database().entries
    uri = build_uri(small_cluster, start_second_front(small_cluster))
    client = small_cluster.cleanup.enter_context(MongoClient[Document](uri, localThresholdMS=1000))
    wait_until(lambda: len(client.nodes) == 2, "the client knows both fronts")
    for _ in range(BULK_WRITE_COUNT):
        client.user_a.entries.find_one()
    time.sleep(1.2)
    if is_triggered:
        small_cluster.processes[0].terminate()
        small_cluster.processes[0].wait(timeout=60)
    time.sleep(0.5)
    acknowledged_ids = []
    for index in range(BULK_WRITE_COUNT):
        requests = [InsertOne({"_id": index}), UpdateOne({"_id": index}, {"$set": {"is_updated": True}})]
        if capture_status(client.user_a.entries.bulk_write, requests) == "ok":
            acknowledged_ids.append(index)
    complete_count = stored_entries.count_documents({"_id": {"$in": acknowledged_ids}, "is_updated": True})
    message = f"{complete_count} of {len(acknowledged_ids)} acknowledged bulk writes have run their update"
    assert_promise(complete_count == len(acknowledged_ids), message)
