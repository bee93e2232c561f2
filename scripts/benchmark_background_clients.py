"""The clients that `benchmark_limits.py` adds to the load generator's: each holds a resource of the nodes for long.

They check their answers against `entry_count` in a database's profile, which each transaction of the steady load that
changes it raises by one, together with an entry of the next `_id`. A wrong answer raises `WrongAnswerError`, and a
failed request is counted.
"""

import asyncio
import contextlib
import random
import resource
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from benchmark_streams import CommandError, Connection, open_connection

OPENER_COUNT = 50
CURSOR_CONNECTION_COUNT = 50
CURSOR_ENTRY_COUNT = 200
MAX_CURSOR_IDLE_S = 240
CONNECTION_IDLE_S = 30
RETRY_DELAY_S = 0.5
BULK_ITEM_COUNT = 10_000


class WrongAnswerError(Exception):
    pass


@dataclass
class ClientGroup:
    """The clients of one process. Their indexes select the front and the database."""

    indexes: range
    # The connection strings of the home region and of the other one.
    uris: list[str]
    database_names: list[str]
    end_time: float
    counts: Counter[str] = field(default_factory=Counter)

    def get_remaining_s(self) -> float:
        return max(0, self.end_time - time.time())

    def get_database_name(self, index: int) -> str:
        return self.database_names[index % len(self.database_names)]

    @contextlib.contextmanager
    def count_failure(self, request_name: str) -> Iterator[None]:
        try:
            yield
        except CommandError as error:
            self.counts[f"{request_name}_error_{error.code}"] += 1


async def read_entry_count(connection: Connection, database_name: str) -> int:
    command = {"find": "profile", "filter": {"entry_count": {"$exists": True}}, "projection": {"entry_count": 1}}
    profiles = (await connection.run_command(database_name, command))["cursor"]["firstBatch"]
    if len(profiles) != 1:
        raise WrongAnswerError(f"{database_name} has {len(profiles)} profiles")
    return int(profiles[0]["entry_count"])


async def run_streams(group: ClientGroup) -> None:
    """Each stream must deliver every value of `entry_count` once and in order, also when it is resumed."""
    openers = asyncio.Semaphore(OPENER_COUNT)

    async def watch_profile(index: int) -> None:
        async with openers:
            connection = await open_connection(group.uris[0], index)
        group.counts["streams"] += 1
        name, options, last_count = group.get_database_name(index), dict[str, Any](), None
        while group.get_remaining_s():
            with group.count_failure("stream"):
                pipeline = [{"$changeStream": options}, {"$match": {"operationType": "update"}}]
                command: dict[str, Any] = {"aggregate": "profile", "pipeline": pipeline, "cursor": {}}
                while group.get_remaining_s():
                    cursor = (await connection.run_command(name, command))["cursor"]
                    for event in cursor["nextBatch" if "getMore" in command else "firstBatch"]:
                        entry_count = event["updateDescription"]["updatedFields"]["entry_count"]
                        if last_count is not None and entry_count != last_count + 1:
                            raise WrongAnswerError(f"a stream of {name} has {entry_count=} after {last_count}")
                        last_count = entry_count
                        group.counts["stream_events"] += 1
                    options = {"resumeAfter": cursor["postBatchResumeToken"]}
                    command = {"getMore": cursor["id"], "collection": "profile", "maxTimeMS": 5000}
            await asyncio.sleep(RETRY_DELAY_S)

    await asyncio.gather(*map(watch_profile, group.indexes))


async def run_connections(group: ClientGroup) -> None:
    """Each connection, to a front of either region, reads now and then, and never sees `entry_count` decrease."""
    openers = asyncio.Semaphore(OPENER_COUNT)

    async def read_periodically(index: int) -> None:
        async with openers:
            connection = await open_connection(group.uris[index % 2], index // 2)
        group.counts["connections"] += 1
        name, last_count = group.get_database_name(index), 0
        while (delay_s := random.uniform(0, 2 * CONNECTION_IDLE_S)) < group.get_remaining_s():
            await asyncio.sleep(delay_s)
            with group.count_failure("connection"):
                entry_count = await read_entry_count(connection, name)
                if entry_count < last_count:
                    raise WrongAnswerError(f"a connection reads {entry_count=} after {last_count} in {name}")
                last_count = entry_count
                group.counts["connection_reads"] += 1
        await asyncio.sleep(group.get_remaining_s())

    await asyncio.gather(*map(read_periodically, group.indexes))


async def run_cursors(group: ClientGroup) -> None:
    """Each cursor idles for minutes after its first document, and must then return the entries of its snapshot."""
    connections = [await open_connection(group.uris[0], index) for index in range(CURSOR_CONNECTION_COUNT)]
    locks = [asyncio.Lock() for _ in connections]
    max_idle_s = min(MAX_CURSOR_IDLE_S, group.get_remaining_s() / 2)

    async def read_slowly(connection: Connection, lock: asyncio.Lock, name: str) -> None:
        async with lock:
            min_count = await read_entry_count(connection, name)
            first_id = max(0, min_count - CURSOR_ENTRY_COUNT)
            query = {"filter": {"_id": {"$gte": first_id}}, "sort": {"_id": 1}, "projection": {"_id": 1}}
            cursor = (await connection.run_command(name, {"find": "entries", **query, "batchSize": 1}))["cursor"]
            max_count = await read_entry_count(connection, name)
        entry_ids = [entry["_id"] for entry in cursor["firstBatch"]]
        await asyncio.sleep(min(random.uniform(0, max_idle_s), group.get_remaining_s()))
        async with lock:
            while cursor["id"]:
                command = {"getMore": cursor["id"], "collection": "entries"}
                cursor = (await connection.run_command(name, command))["cursor"]
                entry_ids += [entry["_id"] for entry in cursor["nextBatch"]]
        entry_count = first_id + len(entry_ids)
        if entry_ids != list(range(first_id, entry_count)) or not min_count <= entry_count <= max_count:
            raise WrongAnswerError(f"a cursor of {name} has {entry_ids=}, but {first_id=} {min_count=} {max_count=}")
        group.counts["completed_cursors"] += 1

    async def repeat_reads(index: int) -> None:
        slot = index % len(connections)
        while group.get_remaining_s():
            with group.count_failure("cursor"):
                await read_slowly(connections[slot], locks[slot], random.choice(group.database_names))
            await asyncio.sleep(RETRY_DELAY_S)

    await asyncio.gather(*map(repeat_reads, group.indexes))


CLIENT_KINDS: dict[str, Callable[[ClientGroup], Awaitable[None]]] = {
    "streams": run_streams,
    "connections": run_connections,
    "cursors": run_cursors,
}


def run_client_group(kind: str, group: ClientGroup) -> Counter[str]:
    """Runs in its own process, until `group.end_time`."""

    async def run_clients() -> None:
        await CLIENT_KINDS[kind](group)

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        asyncio.run(run_clients())
    except CommandError as error:
        raise RuntimeError(f"a client of {kind} cannot log in: {error}") from None
    return group.counts


def send_bulk_commands(uri: str, command_name: str, names: list[str], **fields: Any) -> list[str]:
    """Sends all commands at once, each on its own connection, and returns the names that have succeeded."""

    async def send_command(start: int) -> list[str]:
        connection, batch = await open_connection(uri, start // BULK_ITEM_COUNT), names[start : start + BULK_ITEM_COUNT]
        try:
            reply = await connection.run_command("admin", {command_name: batch, **fields})
        except CommandError:
            return []
        failed_names = {error["name"] for error in reply["errors"]}
        return [name for name in batch if name not in failed_names]

    async def send_commands() -> list[list[str]]:
        return await asyncio.gather(*map(send_command, range(0, len(names), BULK_ITEM_COUNT)))

    return [name for batch in asyncio.run(send_commands()) for name in batch]
