"""Mixed bulk writes of PyMongo that wait for a connection to a front that is cut off."""

import asyncio
import contextlib
import itertools
import time

import pytest
from pymongo import AsyncMongoClient, InsertOne, UpdateOne
from pymongo.errors import PyMongoError

from harness import Cluster, Document, assert_promise, require_condition, run_cluster
from markers import with_trigger
from region_helpers import REGION

# So many calls wait for each pool that the cut-off front's errors do not empty its queue before the driver clears it.
WRITER_COUNT, POOL_SIZE, DURATION_S = 1000, 2, 6


async def send_bulk_writes(cluster: Cluster, name: str, has_fault: bool) -> list[int]:
    """Returns the `_id` of each call that has reported success."""
    ids, acknowledged_ids, deadline = itertools.count(), [], time.monotonic() + DURATION_S
    async with AsyncMongoClient[Document](cluster.get_uri(), maxPoolSize=POOL_SIZE) as client:

        async def repeat_bulk_write() -> None:
            while time.monotonic() < deadline:
                document = {"_id": next(ids)}
                update = UpdateOne(document, {"$set": {"is_updated": True}})
                with contextlib.suppress(PyMongoError):
                    await client[name].entries.bulk_write([InsertOne(document), update])
                    acknowledged_ids.append(document["_id"])

        writers = asyncio.gather(*(repeat_bulk_write() for _ in range(WRITER_COUNT)))
        await asyncio.sleep(2)
        if has_fault:
            await asyncio.to_thread(cluster.isolate_target, cluster.list_nodes("front")[0].name)
        await writers
    return acknowledged_ids


@pytest.mark.slow
@pytest.mark.known_issue("PyMongo truncates a mixed bulk_write that waits for a cut-off front", is_deterministic=False)
@with_trigger
def test_mixed_bulk_writes_while_a_front_is_cut_off(is_triggered: bool) -> None:
    """Each call that succeeds has applied its insert and its update. Control: both fronts stay connected."""
    with run_cluster([REGION], ["--front-threads", 2]) as cluster:
        name = cluster.create_database().name
        acknowledged_ids = asyncio.run(send_bulk_writes(cluster, name, is_triggered))
        cluster.heal_network()
        require_condition(acknowledged_ids, "calls succeed")
        updated_ids = cluster.connect_client(front_index=1)[name].entries.distinct("_id", {"is_updated": True})
        truncated_count = len(set(acknowledged_ids) - set(updated_ids))
        assert_promise(truncated_count == 0, f"{truncated_count} of {len(acknowledged_ids)} calls lack their update")
