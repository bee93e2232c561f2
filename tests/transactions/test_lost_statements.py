"""Checks a transaction of which one statement is lost with its connection before a front has read it."""

import contextlib
import queue
import socket
from typing import Any

import pytest
from pymongo.client_session import ClientSession
from pymongo.errors import ConnectionFailure

from faults.fronts import Proxy, connect_to_port, list_front_ports
from harness import Cluster, assert_promise, require_condition
from outcomes import capture_status


class RequestDroppingProxy(Proxy):
    """Closes a connection instead of forwarding the first request that contains `marker`, once that is set."""

    marker: bytes | None = None

    def write_requests(
        self, _: socket.socket, front: socket.socket, chunks: queue.SimpleQueue[Any], __: list[Any]
    ) -> None:
        with contextlib.suppress(OSError):
            while chunk := chunks.get()[1]:
                if self.marker and self.marker in chunk:
                    self.marker = None
                    break
                front.sendall(chunk)
            front.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(
    "is_error_caught",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue(
                "A transaction can commit in part after its callback catches an error that aborts nothing"
            ),
        ),
        pytest.param(False, id="control", marks=pytest.mark.slow),
    ],
)
def test_caught_network_error(small_cluster: Cluster, is_error_caught: bool) -> None:
    """A transaction stores both documents or none, even if its callback catches the network error of one insert.

    Control: the same if the network error ends the callback.
    """
    small_cluster.create_named_database()
    proxy = RequestDroppingProxy(small_cluster, list_front_ports(small_cluster))
    proxy.marker = b"credit"
    client = connect_to_port(small_cluster, proxy.port)

    def insert_documents(session: ClientSession) -> None:
        client.user_a.accounts.insert_one({"_id": "debit"}, session=session)
        with contextlib.suppress(ConnectionFailure) if is_error_caught else contextlib.nullcontext():
            client.user_a.accounts.insert_one({"_id": "credit"}, session=session)

    with client.start_session() as session:
        status = capture_status(session.with_transaction, insert_documents)
    require_condition(proxy.marker is None, f"the proxy drops the second statement, but {status=}")
    stored_ids = small_cluster.client.user_a.accounts.distinct("_id")
    assert_promise(len(stored_ids) == (2 if status == "ok" else 0), f"{status=}, {stored_ids=}")
