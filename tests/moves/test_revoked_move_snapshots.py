"""A move starts again if the store revokes the snapshot that it copies."""

import asyncio
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.network import ProxiedNetwork
from harness import REGIONS, Cluster, Database, assert_promise
from markers import with_trigger
from outcomes import capture_status

LINK_BYTES_PER_SECOND = 1_000_000
MEMORY_BUDGET_MIB = 256
# Exceeds the 3 s in which a move repeats any failed attempt.
LOAD_DELAY_S = 4
# The time in which the stores of a restarted region balance their leaders.
LEADER_BALANCING_S = 5


class RateLimitedNetwork(ProxiedNetwork):
    """Each connection between two regions forwards at most `LINK_BYTES_PER_SECOND`."""

    async def copy_stream(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 15):
                if self.get_region(sender) != self.get_region(receiver):
                    await asyncio.sleep(len(data) / LINK_BYTES_PER_SECOND)
                writer.write(data)
                await writer.drain()


def create_databases_of_one_shard(cluster: Cluster, database_count: int) -> list[Database]:
    names, admin = [f"user_{index}" for index in range(database_count * 12)], cluster.client.admin
    admin.command("createDatabases", names, region=REGIONS[0])
    shard_ids = {name: admin.command("describeDatabase", name)["shard"] for name in names}
    return [cluster.client[name] for name in names if shard_ids[name] == shard_ids[names[0]]][:database_count]


def insert_entries(database: Database, size_mb: int) -> None:
    for _ in range(size_mb * 2):
        database.entries.insert_many({"body": os.urandom(100_000)} for _ in range(5))


@pytest.mark.slow
@pytest.mark.cluster_settings(
    region_count=2, arguments=("--set", f"storage.memory_budget_bytes={MEMORY_BUDGET_MIB << 20}")
)
@with_trigger
def test_move_beside_cursors_of_other_databases(small_cluster: Cluster, is_triggered: bool) -> None:
    """A waiting move of 12 MB succeeds while other databases each get 4 MB and then a cursor.

    Control: the cursors are closed at once.
    """
    RateLimitedNetwork(small_cluster)
    moved_database, *other_databases = create_databases_of_one_shard(small_cluster, MEMORY_BUDGET_MIB // 8)
    time.sleep(LEADER_BALANCING_S)
    insert_entries(moved_database, 12)
    cursors = []
    with ThreadPoolExecutor(1) as executor:
        admin = small_cluster.connect_client(socketTimeoutMS=120_000).admin
        move = executor.submit(capture_status, admin.command, "moveDatabase", moved_database.name, toRegion=REGIONS[1])
        time.sleep(LOAD_DELAY_S)
        for database in other_databases:
            insert_entries(database, 4)
            cursors.append(database.entries.find({}, {"_id": 1}, batch_size=2))
            next(cursors[-1])
            if not is_triggered:
                cursors[-1].close()
            if move.done():
                break
        status = move.result()
    print(f"{status=} cursor_count={len(cursors)}")
    assert_promise(status == "ok", f"moveDatabase failed: {status}")
