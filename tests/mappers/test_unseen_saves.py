"""Runs Mongoose transactions that are rerun after a save which no front has recognized."""

import pytest
from bson import Int64
from pymongo import MongoClient
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure

from control import generate_session_id, send_command
from faults.tcp_proxy import DROP_REQUEST, FORWARD, Command, Proxy
from harness import Cluster, Document, assert_promise, require_condition
from markers import with_trigger
from outcomes import capture_status
from scenarios.driver_programs import build_uri, run_node_scenario, start_second_front

PROGRAM_NAME = "unseen_saves.js"


def run_with_reset(cluster: Cluster, scenario: str, is_triggered: bool, ports: list[int] | None = None) -> Document:
    """Reset the connection that carries the first update of the collection `orders`. Each of `ports` gets a proxy."""
    dropped_commands: list[Command] = []

    def select_action(command: Command) -> str:
        if command.get("update") != "orders" or dropped_commands:
            return FORWARD
        dropped_commands.append(command)
        return DROP_REQUEST

    proxy_ports = []
    for index, port in enumerate(ports or [cluster.base_port]):
        proxy = Proxy(cluster.base_port + 900 + index, [port], select_action)
        cluster.cleanup.callback(proxy.close)
        proxy_ports.append(proxy.port)
    uri = build_uri(cluster, proxy_ports)
    options = {"isTrigger": is_triggered, "observerUri": cluster.get_uri()}
    outcome = run_node_scenario(PROGRAM_NAME, cluster, uri, scenario, **options)
    require_condition(dropped_commands, "the proxy has reset one connection")
    return dict(outcome)


def check_atomicity(outcome: Document) -> None:
    """Accept a success with both writes, and an error with neither."""
    expected = ("paid", True) if outcome["status"] == "ok" else ("open", False)
    actual = (outcome["orderStatus"], outcome["hasReceipt"])
    assert_promise(actual == expected, f"expected (orderStatus, hasReceipt)={expected}, but {outcome=}")


@pytest.mark.parametrize("front_count", [1, 2])
@with_trigger
def test_reset_at_first_bulk_save(small_cluster: Cluster, front_count: int, is_triggered: bool) -> None:
    """A read precedes the save. The control calls `save` instead of `bulkSave`."""
    ports = start_second_front(small_cluster) if front_count == 2 else None
    check_atomicity(run_with_reset(small_cluster, "firstBulkSave", is_triggered, ports))


@with_trigger
def test_reset_at_first_bulk_save_in_a_busy_pool(small_cluster: Cluster, is_triggered: bool) -> None:
    """Another request keeps the connection of the read open. In the control, the save uses that connection."""
    check_atomicity(run_with_reset(small_cluster, "bulkSaveBesideStream", is_triggered))


@pytest.mark.known_issue("A network error on a bulk save that is the first statement loses that save")
@with_trigger
def test_reset_at_bulk_save_that_is_the_first_statement(small_cluster: Cluster, is_triggered: bool) -> None:
    """The control calls `save` instead of `bulkSave`."""
    check_atomicity(run_with_reset(small_cluster, "bulkSaveAsFirstStatement", is_triggered))


@pytest.mark.parametrize(
    "ending", ["abort", "abort_after_close", "abort_on_other_front", "none", "abort_after_unseen_close"]
)
def test_next_transaction_after_a_read(small_cluster: Cluster, ending: str) -> None:
    """Each client stands for one connection of Beanie's pool. Only `abort` is the application's own."""
    small_cluster.create_named_database()
    ports = start_second_front(small_cluster) if ending == "abort_on_other_front" else [small_cluster.base_port]
    reader, other_client = (
        MongoClient[Document](build_uri(small_cluster, [port]), driver=DriverInfo("beanie"))
        for port in (ports[0], ports[-1])
    )
    fields = {"lsid": generate_session_id(), "txnNumber": Int64(1), "autocommit": False}
    statement = {"find": "orders", **fields, "startTransaction": True}
    with reader, other_client:
        reply = send_command(reader.user_a, statement)
        times = [reply["operationTime"]]
        abort = {"abortTransaction": 1, "recoveryToken": reply["recoveryToken"], **fields}
        if ending == "abort_after_close":
            # `close` would end the session too.
            for server in reader._topology._servers.values():
                server.pool.reset()
        if ending != "none":
            try:
                times.append(
                    send_command((reader if ending == "abort" else other_client).admin, abort)["operationTime"]
                )
            except OperationFailure as failure:
                times.append((failure.details or {})["operationTime"])
        statement |= {"txnNumber": Int64(2), "readConcern": {"afterClusterTime": max(times)}}
        is_accepted = capture_status(send_command, other_client.user_a, statement) == "ok"
    assert_promise(is_accepted == (ending == "abort"), f"{is_accepted=}")


@pytest.mark.parametrize("scenario", ["save", "updateOne", "insertMany", "bulkSaveOfOne", "bulkSaveOfTwo"])
def test_only_an_application_with_bulk_saves_loses_its_session_at_an_abort(
    small_cluster: Cluster, scenario: str
) -> None:
    statuses = run_node_scenario("aborted_reads.js", small_cluster, small_cluster.get_uri(), scenario)
    assert statuses == [112 if scenario.startswith("bulkSave") else "ok", "ok"]


@with_trigger
def test_reset_at_bulk_save_after_update_many(small_cluster: Cluster, is_triggered: bool) -> None:
    """The earlier write of the control selects its document by `_id`."""
    check_atomicity(run_with_reset(small_cluster, "laterBulkSave", is_triggered))


@with_trigger
def test_reset_at_increment_after_update_many(small_cluster: Cluster, is_triggered: bool) -> None:
    """The earlier write of the control selects its document by `_id`."""
    outcome = run_with_reset(small_cluster, "laterIncrement", is_triggered)
    expected_total = 5 if outcome["status"] == "ok" else 0
    assert_promise(outcome["total"] == expected_total, f"{expected_total=}, but {outcome=}")


@pytest.mark.parametrize(
    ("scenario", "is_triggered"),
    [
        ("setClient", True),
        ("setClient", False),
        pytest.param(
            "setClientBulkSave",
            True,
            marks=pytest.mark.known_issue("The rerun of Mongoose with `setClient` and without `__v` omits a bulk save"),
        ),
        ("setClientBulkSave", False),
    ],
)
def test_set_client_without_version_key(small_cluster: Cluster, scenario: str, is_triggered: bool) -> None:
    """Another client changes a document that the callback has read. Only the control's order has `__v`."""
    uri = small_cluster.get_uri()
    outcome = run_node_scenario(PROGRAM_NAME, small_cluster, uri, scenario, isTrigger=is_triggered)
    require_condition(outcome["attemptCount"] > 1 or outcome["status"] != "ok", f"a conflict occurs, but {outcome=}")
    check_atomicity(outcome)


@pytest.mark.parametrize(
    ("scenario", "expected_status"), [("same", "ok"), ("omitsUpdate", "ok"), ("addsFind", "ok"), ("findsInstead", 112)]
)
def test_plain_rerun_is_refused_only_if_it_equals_an_omitted_save(
    small_cluster: Cluster, scenario: str, expected_status: str | int
) -> None:
    outcome = run_node_scenario("plain_reruns.js", small_cluster, small_cluster.get_uri(), scenario)
    assert outcome == {"status": expected_status, "attemptCount": 2}
