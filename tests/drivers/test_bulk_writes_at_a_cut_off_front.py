"""Mixed bulk writes of PyMongo that wait for a connection to a front that is cut off."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable

import pytest
from pymongo import AsyncMongoClient, InsertOne, UpdateOne
from pymongo.errors import PyMongoError

from harness import Cluster, Document, assert_promise, require_condition, run_cluster
from markers import with_trigger
from region_helpers import REGION

# So many calls wait for each pool that the cut-off front's errors take longer to empty it than its stream takes to end.
WRITER_COUNT, POOL_SIZE, DURATION_S = 1000, 2, 6
PAUSE_DURATION_S = 3.5


async def send_bulk_writes(cluster: Cluster, name: str, inject_fault: Callable[[Cluster], None] | None) -> list[int]:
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
        if inject_fault:
            await asyncio.to_thread(inject_fault, cluster)
        await writers
    return acknowledged_ids


def isolate_first_front(cluster: Cluster) -> None:
    cluster.isolate_target(cluster.list_nodes("front")[0].name)


def pause_all_stores(cluster: Cluster) -> None:
    stores = cluster.list_nodes("store")
    for store in stores:
        cluster.pause_node(store.name)
    time.sleep(PAUSE_DURATION_S)
    for store in stores:
        cluster.resume_node(store.name)


def check_bulk_writes(inject_fault: Callable[[Cluster], None] | None) -> None:
    """Each call that succeeds has applied its insert and its update."""
    with run_cluster([REGION], ["--front-threads", 2]) as cluster:
        name = cluster.create_database().name
        acknowledged_ids = asyncio.run(send_bulk_writes(cluster, name, inject_fault))
        cluster.heal_network()
        require_condition(acknowledged_ids, "calls succeed")
        updated_ids = cluster.connect_client(front_index=1)[name].entries.distinct("_id", {"is_updated": True})
        truncated_count = len(set(acknowledged_ids) - set(updated_ids))
        assert_promise(truncated_count == 0, f"{truncated_count} of {len(acknowledged_ids)} calls lack their update")


@pytest.mark.slow
@with_trigger
def test_mixed_bulk_writes_while_a_front_is_cut_off(is_triggered: bool) -> None:
    """Control: both fronts stay connected."""
    check_bulk_writes(isolate_first_front if is_triggered else None)


@pytest.mark.slow
@pytest.mark.known_issue(
    "PyMongo truncates a waiting mixed bulk_write if all fronts are cut off", is_deterministic=False
)
@with_trigger
def test_mixed_bulk_writes_while_all_stores_are_paused(is_triggered: bool) -> None:
    """Control: the stores keep running."""
    check_bulk_writes(pause_all_stores if is_triggered else None)
