"""Checks how long one refused login delays a client whose monitor streams."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo import MongoClient
from pymongo.errors import OperationFailure

from faults.wire_client import Connection
from harness import PASSWORD, Cluster, Document, assert_promise, replace_credentials, require_condition
from markers import with_trigger

MAX_CONNECTIONS = 128
MAX_RECOVERY_S = 3


@pytest.mark.cluster_settings(arguments=["--set", f"front.max_connections={MAX_CONNECTIONS}"])
@with_trigger
def test_read_after_login_at_connection_limit(small_cluster: Cluster, is_triggered: bool) -> None:
    """A pool grows while its user has its share of connections, which then close. The control's monitor polls."""
    small_cluster.create_named_database().entries.insert_one({})
    small_cluster.create_user("app", "readWrite", "user_*")
    uri = replace_credentials(small_cluster.get_uri(), "app", PASSWORD)
    client = MongoClient[Document](uri, serverMonitoringMode="auto" if is_triggered else "poll")
    entries = small_cluster.cleanup.enter_context(client).user_a.entries
    with asyncio.Runner() as runner, ThreadPoolExecutor() as executor:
        stream = entries.watch(max_await_time_ms=1000)
        connections = [Connection(small_cluster.base_port, "app", PASSWORD) for _ in range(MAX_CONNECTIONS)]
        is_full = not all(runner.run(connection.run_command("admin", {"ping": 1}))["ok"] for connection in connections)
        require_condition(is_full, f"the front refuses a login within {MAX_CONNECTIONS=}")
        # The stream's getMore occupies the pool's only connection.
        executor.submit(stream.try_next)
        time.sleep(0.2)
        with pytest.raises(OperationFailure, match="max_connections"):
            entries.update_many({}, {"$inc": {"count": 1}})
        for connection in connections:
            connection.close()
        runner.run(asyncio.sleep(0.2))
        start_time = time.monotonic()
        entries.find_one()
        duration_s = time.monotonic() - start_time
    assert_promise(duration_s < MAX_RECOVERY_S, f"the next read took {duration_s=:.1f}, above {MAX_RECOVERY_S=}")
