"""Stores with wrong wall clocks, and the restores and change streams that those could affect."""

import contextlib
from collections.abc import Iterator, Sequence

from bson import Timestamp
from pymongo.errors import OperationFailure

from archives import mark_time, restore_copy
from faults.disk_faults import describe_region, wait_until_ready
from faults.machines import Machine, start_machines
from harness import (
    BINARY_PATH,
    REGIONS,
    Cluster,
    Database,
    require_condition,
    wait_until,
)
from outcomes import Failure, capture_outcome

DAY_S = 86_400
DATABASE_COUNT = 12


def start_stores(cluster: Cluster) -> list[Machine]:
    """Restarts all stores with the clock shim, and returns those of the first region."""
    stores = start_machines(cluster, ["store"])
    require_condition(wait_until_ready([*stores]), "the stores are ready")
    return [store for store in stores if store.region == REGIONS[0]]


def create_databases(cluster: Cluster) -> list[Database]:
    return [cluster.create_named_database(f"user_{index}") for index in range(DATABASE_COUNT)]


def select_led_databases(cluster: Cluster, store: Machine, databases: Sequence[Database]) -> list[Database]:
    """Returns those of `databases` whose shard `store` leads."""
    shard_ids = {shard["id"] for shard in describe_region(cluster)["shards"] if shard.get("leader") == store.name}
    descriptions = (cluster.client.admin.command("describeDatabase", database.name) for database in databases)
    return [database for database, fields in zip(databases, descriptions, strict=True) if fields["shard"] in shard_ids]


def is_suspended(cluster: Cluster, store: Machine) -> bool:
    shards = describe_region(cluster)["shards"]
    replicas = [replica for shard in shards for replica in shard["replicas"] if replica["node"] == store.name]
    return bool(replicas) and all(replica.get("isSuspended") for replica in replicas)


@contextlib.contextmanager
def restart_beside_dead_store(
    cluster: Cluster, stores: Sequence[Machine], databases: Sequence[Database], offset_s: float
) -> Iterator[list[Database]]:
    """Restarts one store with a clock offset while another is down, and yields the databases that it then leads.

    On exit all clocks are correct, and all replicas are healthy.
    """
    store, _, dead_store = stores
    dead_store.kill()
    wait_until(lambda: is_suspended(cluster, dead_store), "the dead store is suspended")
    store.kill()
    store.set_wall_clock_offset(offset_s)
    store.start()
    require_condition(wait_until_ready([store]), "the restarted store is ready")
    yield wait_until(lambda: select_led_databases(cluster, store, databases), "the restarted store leads a shard")
    store.set_wall_clock_offset(0)
    dead_store.start()
    require_condition(wait_until_ready([*stores]), "all stores are ready")
    cluster.wait_for_replicas(REGIONS[0])


def count_restored_entries(database: Database) -> int | None:
    """Inserts 100 documents and restores the present. Returns the copy's share of them, or None after an error."""
    database.entries.insert_many({"is_recent": True} for _ in range(100))
    copy = capture_outcome(restore_copy, database, mark_time())
    return None if isinstance(copy, Failure) else copy.entries.count_documents({"is_recent": True})


def read_event_ids(database: Database, start_time: Timestamp) -> list[object] | None:
    """Returns the `_id` values of the events of `entries` from `start_time` on, or None after an error."""
    try:
        with database.entries.watch(start_at_operation_time=start_time, max_await_time_ms=500) as stream:
            return [event["documentKey"]["_id"] for event in iter(stream.try_next, None)]
    except OperationFailure:
        return None


def upgrade_stores(stores: Sequence[Machine]) -> None:
    for store in stores:
        store.kill()
        store.binary = str(BINARY_PATH)
        store.start()
    require_condition(wait_until_ready([*stores]), "the upgraded stores are ready")
