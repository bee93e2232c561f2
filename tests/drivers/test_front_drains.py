"""Checks the latency of requests that reach a front during its drain."""

import asyncio
import itertools
import signal
import time
from collections import Counter

import pytest
from pymongo import AsyncMongoClient
from pymongo.errors import PyMongoError

from faults.fronts import build_uri, signal_nodes, start_second_front
from harness import Cluster, Document

WRITER_COUNT = 20


async def write_during_drain(cluster: Cluster, timeout_ms: int) -> None:
    """Asynchronous PyMongo inserts through two fronts, one of which gets SIGTERM."""
    cluster.create_named_database().entries.insert_one({})
    uri, outcomes, durations_s = build_uri(cluster, *start_second_front(cluster)), Counter[str](), []
    async with AsyncMongoClient[Document](uri, timeoutMS=timeout_ms, minPoolSize=WRITER_COUNT) as client:
        await client.aconnect()
        await asyncio.sleep(3)
        end_time, entry_ids = time.monotonic() + 4, itertools.count()

        async def run_writer() -> None:
            while (start_time := time.monotonic()) < end_time:
                try:
                    await client.user_a.entries.insert_one({"_id": next(entry_ids)})
                    outcomes["ok"] += 1
                except PyMongoError as error:
                    outcomes[type(error).__name__] += 1
                durations_s.append(time.monotonic() - start_time)
                await asyncio.sleep(0.02)

        asyncio.get_running_loop().call_later(2, signal_nodes, cluster, ["us-east-front-0"], signal.SIGTERM)
        await asyncio.gather(*(run_writer() for _ in range(WRITER_COUNT)))
    assert set(outcomes) == {"ok"}, f"{dict(outcomes)}; longest insert: {max(durations_s):.2f} s"


@pytest.mark.slow
@pytest.mark.parametrize("timeout_ms", [400, 5000], ids=["trigger", "control"])
def test_short_timeout_during_drain(small_cluster: Cluster, timeout_ms: int) -> None:
    """No insert with timeoutMS=400 fails while one of two fronts stops.

    Control: the same with timeoutMS=5000.
    """
    asyncio.run(write_during_drain(small_cluster, timeout_ms))
