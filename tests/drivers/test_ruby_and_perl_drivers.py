"""Replays rejected retries with the handshakes of Ruby and Perl drivers, which report the retry's error.

Ruby 2.24.0 to 2.26.2 report 462 if it is the reply to all retries. Ruby before 2.19 reports 91, because it has
`RetryableWriteError`. Perl 2.2.2 reports any error of its retry.
"""

import asyncio
import os
import signal
import time
from typing import Any

import pytest
from bson import Int64

from faults.wire_client import Connection, Reply, create_session_id, encode_request, get_code
from harness import PASSWORD, Cluster, require_condition
from outcomes import capture_status

UNKNOWN_OUTCOME = 6
CURRENT_RUBY = {"name": "mongo-ruby-driver", "version": "2.26.2"}
OLDER_RUBY = {"name": "mongo-ruby-driver", "version": "2.18.3"}
PERL = {"name": "MongoDB Perl Driver", "version": "2.2.2"}
# With this budget, the waiting requests of one database may fill 4 MiB of a store thread's queue.
SMALL_BUDGET = ("--set", f"storage.memory_budget_bytes={128 << 20}")
# Waits for a CPU count only up to 2.5 ms, so a busy machine could hide the default delay of 8 ms.
SMALL_TARGET_DELAY = ("--set", "front.overload_target_delay_ms=1")
# A command above 64 KiB would bypass admission.
PADDING = {"comment": "x" * 60_000}
READER_COUNT = 600
PIPELINED_READ_COUNT = 8
RETRY_TIMEOUT_S = 20


async def send_reads(cluster: Cluster) -> None:
    """Sends each batch at once, so that the load does not depend on the speed of this process."""
    connection = Connection(cluster.base_port, "app", PASSWORD)
    # A much slower statement would yield to writes, which would then be admitted.
    pipeline = [{"$project": {"total": {"$sum": {"$range": ["$_id", 3000]}}}}]
    request = encode_request("user_a", {"aggregate": "entries", "pipeline": pipeline, "cursor": {}} | PADDING)
    try:
        await connection.log_in()
        assert connection.writer
        while True:
            connection.writer.writelines([request] * PIPELINED_READ_COUNT)
            for _ in range(PIPELINED_READ_COUNT):
                await connection.receive_reply()
    finally:
        connection.close()


async def send_attempts(cluster: Cluster, driver: dict[str, str], fault: str | None) -> Reply:
    """Apply a write, inject `fault`, and return the first error reply to a retry, or the last successful reply."""
    entries = cluster.client.user_a.entries
    connection = Connection(cluster.base_port, "app", PASSWORD)
    command: dict[str, Any] = {"findAndModify": "entries", "query": {"_id": 0}, "update": {"$inc": {"count": 1}}}
    command |= {"lsid": create_session_id(), "txnNumber": Int64(1)} | PADDING
    readers: list[asyncio.Task[None]] = []
    try:
        await connection.run_command("admin", {"isMaster": 1, "client": {"driver": driver, "os": {"type": "linux"}}})
        # The reply to the first attempt is discarded, as by a connection reset.
        await connection.run_command("user_a", command)
        require_condition(entries.find_one({"count": 1}), "the first attempt is applied")
        if fault == "overload":
            readers = [asyncio.create_task(send_reads(cluster)) for _ in range(READER_COUNT)]
        elif fault == "outage":
            cluster.run_cli("cluster", "isolate", "eu-west")
            require_condition(capture_status(entries.find_one) != "ok", "the front has detected the outage")
        elif fault == "shutdown":
            # Without an open transaction, the front closes its connections at once.
            session = cluster.client.start_session()
            session.start_transaction()
            entries.find_one(session=session)
            os.kill(cluster.get_node("us-east-front-0").pid, signal.SIGTERM)
        deadline = time.monotonic() + (RETRY_TIMEOUT_S if fault else 0)
        while get_code(reply := await connection.run_command("user_a", command)) == 0 and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        return reply
    finally:
        connection.close()
        for reader in readers:
            reader.cancel()


def assert_retry(cluster: Cluster, driver: dict[str, str], fault: str | None) -> None:
    cluster.create_named_database(region="eu-west" if fault == "outage" else "us-east").entries.insert_one({"_id": 0})
    cluster.create_user("app", "readWrite", "user_*").user_a.entries.find_one()
    reply = asyncio.run(send_attempts(cluster, driver, fault))
    code, labels = get_code(reply), reply.get("errorLabels", [])
    require_condition(code > 0 or not fault, f"a retry is refused after {fault=}, but {reply=}")
    assert code == (UNKNOWN_OUTCOME if fault else 0) and "NoWritesPerformed" not in labels, f"{code=} {labels=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_BUDGET + SMALL_TARGET_DELAY)
@pytest.mark.parametrize("fault", ["overload", None], ids=["trigger", "control"])
def test_ruby_retry_during_overload(small_cluster: Cluster, fault: str | None) -> None:
    """Ruby 2.26 gets an unknown outcome for the retry of an applied write, if the shard is overloaded.

    Control: without overload, the retry succeeds.
    """
    assert_retry(small_cluster, CURRENT_RUBY, fault)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["shutdown", None], ids=["trigger", "control"])
def test_older_ruby_retry_during_shutdown(small_cluster: Cluster, fault: str | None) -> None:
    """Ruby 2.18 gets an unknown outcome for the retry of an applied write, if the front is stopping.

    Control: if the front keeps running, the retry succeeds.
    """
    assert_retry(small_cluster, OLDER_RUBY, fault)


@pytest.mark.slow
@pytest.mark.parametrize(
    "fault",
    [
        pytest.param("outage", id="trigger", marks=pytest.mark.cluster_settings(region_count=2)),
        pytest.param(None, id="control"),
    ],
)
def test_perl_retry_during_outage(small_cluster: Cluster, fault: str | None) -> None:
    """Perl gets an unknown outcome for the retry of an applied write, if the home region is unreachable.

    Control: with a reachable home region, the retry succeeds.
    """
    assert_retry(small_cluster, PERL, fault)
