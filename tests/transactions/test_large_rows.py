"""Commits and control commands read rows above the block cache's size."""

import os
import time

import pymongo
import pytest

from harness import (
    Cluster,
    assert_promise,
)
from outcomes import capture_status

ERASURE_DEADLINE_S = 20
ERASURE_ARGUMENTS = ("--set", f"storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}")


@pytest.mark.cluster_settings(
    arguments=("--store-threads", 2, "--set", f"storage.memory_budget_bytes={64 << 20}", *ERASURE_ARGUMENTS)
)
@pytest.mark.parametrize("validator_count", [98, 10], ids=["trigger", "control"])
def test_commit_with_large_definitions(small_cluster: Cluster, validator_count: int) -> None:
    """A transaction that has opened a cursor commits beside an unrelated write, whatever the definitions' size."""
    database = small_cluster.create_named_database()
    descriptions = [os.urandom(5000).hex() for _ in range(validator_count)]
    for index, description in enumerate(descriptions):
        database.create_collection(f"collection_{index}", validator={"$jsonSchema": {"description": description}})
    database.entries.insert_many({"_id": index} for index in range(200))
    # A checkpoint follows each change within a tenth of the deadline. The next commit takes a snapshot of it.
    time.sleep(ERASURE_DEADLINE_S / 4)
    database.collection_0.insert_one({})
    with small_cluster.client.start_session() as session:
        session.start_transaction()
        database.totals.insert_one({"count": len(list(database.entries.find(session=session)))}, session=session)
        database.collection_0.insert_one({})
        with pymongo.timeout(20):
            status = capture_status(session.commit_transaction)
    assert_promise(status == "ok", f"the commit of a transaction without a conflict has ended with {status}")


@pytest.mark.cluster_settings(
    arguments=("--store-threads", 1, "--set", f"storage.memory_budget_bytes={32 << 20}", *ERASURE_ARGUMENTS)
)
@pytest.mark.parametrize("validator_count", [98, 10], ids=["trigger", "control"])
def test_create_with_large_schema(small_cluster: Cluster, validator_count: int) -> None:
    """`createDatabase` accepts a schema of any size that `applySchema` has accepted."""
    validators = [{"$jsonSchema": {"description": os.urandom(5000).hex()}} for _ in range(validator_count)]
    collections = {f"collection_{index}": {"validator": validator} for index, validator in enumerate(validators)}
    small_cluster.client.admin.command("applySchema", "large", collections=collections)
    # A checkpoint follows each change within a tenth of the deadline.
    time.sleep(ERASURE_DEADLINE_S / 4)
    with pymongo.timeout(15):
        status = capture_status(small_cluster.create_named_database, schema="large")
    assert_promise(status == "ok", f"createDatabase has ended with {status}")
