"""Sockets without a login at `front.max_connections`."""

import contextlib
import socket

import pytest

from faults.tenant_load import encode_message
from harness import Cluster, assert_promise, poll_until
from loops import run_loops
from markers import with_trigger
from outcomes import capture_status

MAX_CONNECTION_COUNT = 200


@pytest.mark.slow
@pytest.mark.known_issue("Sockets that send a first request and reconnect keep new clients out", is_deterministic=False)
@pytest.mark.cluster_settings(arguments=["--set", f"front.max_connections={MAX_CONNECTION_COUNT}"])
@with_trigger
def test_sockets_without_a_login_give_way_to_new_clients(small_cluster: Cluster, is_triggered: bool) -> None:
    """220 sockets, or in the control 150, each send a `hello`, and reconnect when they are closed."""
    message = encode_message("admin", {"hello": 1})
    address = ("127.0.0.1", small_cluster.base_port)

    def occupy_connection() -> None:
        with contextlib.suppress(OSError), socket.create_connection(address, timeout=6) as connection:
            connection.sendall(message)
            while connection.recv(4096):
                pass

    def is_new_client_served() -> bool:
        client = small_cluster.connect_client()
        return poll_until(lambda: capture_status(client.list_database_names) == "ok", 10)

    with run_loops([occupy_connection] * (220 if is_triggered else 150), interval_s=0.01):
        results = [is_new_client_served() for _ in range(3)]
    assert_promise(all(results), f"within 10 s each, three new clients have {results=}")
