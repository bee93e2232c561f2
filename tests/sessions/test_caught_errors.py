"""A callback catches the error of a statement that has reached a cut-off front, and commits through the other front."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from pymongo import MongoClient
from pymongo.errors import OperationFailure

from control import expect_error, send_command
from harness import PROGRAM_DIRECTORY, REGIONS, Cluster, Document, assert_promise, require_condition, run_cluster
from markers import with_trigger
from scenarios.driver_programs import build_uri, start_proxy, start_second_front
from scenarios.session_commands import (
    FIRST,
    build_insert,
    commit_transaction,
    connect_named_driver,
    generate_transaction_fields,
)

pytestmark = pytest.mark.slow


@with_trigger
def test_node_commits_nothing_after_a_caught_first_error(small_cluster: Cluster, is_triggered: bool) -> None:
    """48 transactions each send two first statements through a load balancer. The control cuts off no front."""
    cluster, name = small_cluster, small_cluster.create_named_database().name
    ports = start_second_front(cluster)
    uri = build_uri(cluster, [start_proxy(cluster, ports)])
    command = ["node", str(PROGRAM_DIRECTORY / "caught_errors.js"), uri, name, "48"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.enter_context(process)
    cluster.cleanup.callback(process.kill)
    require_condition(process.stdout and process.stdout.readline() == "ready\n", "the clients are connected")
    if is_triggered:
        cluster.isolate_target(cluster.list_nodes("front")[0].name)
    failure_counts = json.loads(process.communicate(timeout=150)[0])
    require_condition(any(failure_counts), "a statement fails")
    with MongoClient[Document](build_uri(cluster, ports[1:])) as client:
        indexes = [entry["index"] for entry in client[name].entries.find()]
    partial_indexes = [index for index in indexes if indexes.count(index) != 2 or failure_counts[index]]
    assert_promise(not partial_indexes, f"{partial_indexes=} of {len(indexes)} documents")


@with_trigger
@pytest.mark.known_issue("A transaction commits in part if its first statement arrives long after a diverted one")
def test_held_error_covers_a_late_first_statement(is_triggered: bool) -> None:
    """Asynchronous PyMongo's first statement arrives 4 s after its second one. In the control it arrives first."""
    arguments = ["--fronts", 2, "--set", "limits.max_transaction_duration_ms=8000"]
    with run_cluster(REGIONS[:1], arguments) as cluster, ThreadPoolExecutor() as executor:
        name, fields = cluster.create_named_database().name, generate_transaction_fields()
        first, second = (connect_named_driver(cluster, "PyMongo|async", front_index=index)[name] for index in range(2))
        second.entries.find_one()
        cluster.isolate_target(cluster.list_nodes("front")[1].name)
        cluster.cleanup.callback(cluster.heal_network)
        if not is_triggered:
            send_command(first, build_insert(1) | fields | FIRST)
        reply = executor.submit(send_command, second, build_insert(2) | fields)
        if is_triggered:
            with pytest.raises(TimeoutError):
                reply.result(timeout=4)
            send_command(first, build_insert(1) | fields | FIRST)
        with expect_error(251):
            reply.result()
        with suppress(OperationFailure):
            commit_transaction(first.client, fields)
        assert_promise(not first.entries.distinct("_id"), "a transaction with a failed statement has committed")
