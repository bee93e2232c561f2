"""Replays the retry of a driver that ignores `NoWritesPerformed`, and so reports the retry's error.

The C driver 1.23, the PHP driver 1.15 and the Go driver 1.8 do that.
"""

import asyncio
from typing import Any

import pytest
from bson import Int64

from faults.wire_client import Connection, Reply, create_session_id, get_code
from harness import PASSWORD, Cluster, require_condition
from outcomes import capture_status

UNKNOWN_OUTCOME = 6
HANDSHAKE = {"isMaster": 1, "client": {"driver": {"name": "mongoc", "version": "1.23.1"}, "os": {"type": "Linux"}}}


async def send_attempt(cluster: Cluster, command: dict[str, Any]) -> Reply:
    """Send `command` on a new connection that has the metadata of the C driver."""
    connection = Connection(cluster.base_port, "app", PASSWORD)
    try:
        reply = await connection.run_command("admin", HANDSHAKE)
        require_condition(get_code(reply) == 0, f"the handshake succeeds, but {reply=}")
        return await connection.run_command("user_a", command)
    finally:
        connection.close()


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("isolates_home", [True, False], ids=["trigger", "control"])
def test_rejected_retry_of_applied_write(small_cluster: Cluster, isolates_home: bool) -> None:
    """An older driver reports an applied write as successful or unknown, although its home is cut off at the retry.

    Control: the same if the home stays reachable.
    """
    entries = small_cluster.create_named_database(region="eu-west").entries
    small_cluster.create_user("app", "readWrite", "user_*")
    command = {"insert": "entries", "documents": [{"_id": 1}], "lsid": create_session_id(), "txnNumber": Int64(1)}
    # The reply to the first attempt is discarded, as by a connection reset.
    asyncio.run(send_attempt(small_cluster, command))
    require_condition(entries.count_documents({}) == 1, "the first attempt is applied")
    if isolates_home:
        small_cluster.run_cli("cluster", "isolate", "eu-west")
        require_condition(capture_status(entries.find_one) != "ok", "the front has detected the outage")
    reply = asyncio.run(send_attempt(small_cluster, command))
    code, labels = get_code(reply), reply.get("errorLabels", [])
    require_condition(code >= 0, f"the retry is answered, but {reply=}")
    assert code in (0, UNKNOWN_OUTCOME) and "NoWritesPerformed" not in labels, f"{code=} {labels=}"
