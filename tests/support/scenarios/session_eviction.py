"""Evicts records from the session registry."""

import asyncio
import time

from pymongo.uri_parser import parse_uri

from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import Cluster, require_condition

# A store counts for a new connection's transaction only after it has run for 1 s.
STORE_WARMUP_S = 2
# A store thread keeps a claim for 200,000 to 400,000 newer sessions, and each store of these clusters has one thread.
RETAINING_SESSION_COUNT, EVICTING_SESSION_COUNT = 180_000, 440_000
LONG_TRANSACTIONS = ("--set", "limits.max_transaction_duration_ms=600000")


def create_connection(cluster: Cluster, port: int) -> Connection:
    uri = parse_uri(cluster.get_uri())
    return Connection(port, uri["username"], uri["password"])


def start_transactions(cluster: Cluster, count: int, is_failing: bool, reuses_sessions: bool = False) -> None:
    """Send the first statements of `count` transactions. A failed statement ends its transaction."""
    find = {"find": "items", "filter": {"$unknown": 1} if is_failing else {}}

    async def run_connection() -> None:
        connection, session_id = create_connection(cluster, cluster.base_port), create_session_id()
        for number in range(1, count // 50 + 1):
            fields = build_transaction_fields(session_id if reuses_sessions else create_session_id(), number, True)
            reply = await connection.run_command("user_b", find | fields)
            require_condition(get_code(reply) == (2 if is_failing else 0), f"{is_failing=}, but {reply=}")
        connection.close()

    async def run_connections() -> None:
        await asyncio.gather(*(run_connection() for _ in range(50)))

    asyncio.run(run_connections())


def run_other_sessions(cluster: Cluster, session_count: int, reuses_sessions: bool) -> None:
    """Send `session_count` transactions through the first front, within the time limit of LONG_TRANSACTIONS."""
    start_time = time.monotonic()
    start_transactions(cluster, session_count, is_failing=True, reuses_sessions=reuses_sessions)
    duration_s = time.monotonic() - start_time
    require_condition(duration_s < 540, f"an open transaction is within its time limit, but {duration_s=}")
