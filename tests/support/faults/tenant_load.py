"""Sends one tenant's pre-encoded requests from several connections, and measures another user's commands meanwhile."""

import asyncio
import struct
import time
from collections import Counter
from dataclasses import dataclass, field
from typing import Any

import bson

from faults.wire_client import Connection, get_code
from harness import PASSWORD, Cluster, Document, require_condition


def encode_message(database: str, command: Document) -> bytes:
    body = bson.encode({**command, "$db": database})
    return struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, 0, 0) + body


def create_user(cluster: Cluster, name: str, *roles: tuple[str, str], **fields: Any) -> None:
    grants = [{"role": role, "db": pattern} for role, pattern in roles]
    cluster.client.admin.command("createUser", name, pwd=PASSWORD, roles=grants, **fields)


async def open_connection(port: int, user: str, password: str = PASSWORD) -> Connection:
    connection = Connection(port, user, password)
    require_condition((await connection.log_in())["ok"], f"user {user} logs in")
    return connection


@dataclass
class Load:
    """Each of `connection_count` connections sends `message` sequentially, at most `request_count` times.

    A list has one message or user for each connection.
    """

    user: str | list[str]
    message: bytes | list[bytes]
    connection_count: int
    request_count: int = 100_000
    reply_codes: Counter[int] = field(default_factory=Counter)

    async def send_requests(self, connection: Connection) -> None:
        assert connection.writer
        message = self.message.pop() if isinstance(self.message, list) else self.message
        try:
            for _ in range(self.request_count):
                connection.writer.write(message)
                (length,) = struct.unpack("<i", await connection.reader.readexactly(4))
                reply = await connection.reader.readexactly(length - 4)
                self.reply_codes[get_code(bson.decode(reply[17:])) if length < 100_000 else 0] += 1
        except (OSError, EOFError):
            self.reply_codes[-1] += 1
        finally:
            connection.close()


@dataclass
class Probe:
    """One connection that repeats `command`, and records the duration and the code of each reply."""

    user: str
    database: str
    command: Document
    password: str = PASSWORD
    results: list[tuple[float, int]] = field(default_factory=list)

    async def send_requests(self, connection: Connection, duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        while (start_time := time.monotonic()) < deadline:
            reply = await connection.run_command(self.database, self.command, timeout_s=20)
            self.results.append((time.monotonic() - start_time, get_code(reply)))
            await asyncio.sleep(0.05)
        connection.close()

    def get_max_duration_s(self) -> float:
        return max(duration_s for duration_s, _ in self.results)

    def describe_results(self) -> str:
        codes = dict(Counter(code for _, code in self.results))
        return f"{self.user}'s {next(iter(self.command))}: max {self.get_max_duration_s():.2f} s, codes {codes}"


def run_load(port: int, load: Load, probes: list[Probe], duration_s: float, delay_s: float = 1) -> None:
    """Runs `probes` for `duration_s`, starting `delay_s` after `load`. Then closes all connections."""

    async def run_connections() -> None:
        probe_connections = [await open_connection(port, probe.user, probe.password) for probe in probes]
        users = load.user if isinstance(load.user, list) else [load.user] * load.connection_count
        load_connections = [await open_connection(port, user) for user in users]
        tasks = [asyncio.create_task(load.send_requests(connection)) for connection in load_connections]
        await asyncio.sleep(delay_s)
        pairs = zip(probes, probe_connections, strict=True)
        await asyncio.gather(*(probe.send_requests(connection, duration_s) for probe, connection in pairs))
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    asyncio.run(run_connections())
    print(f"load: {dict(load.reply_codes)}", *(probe.describe_results() for probe in probes), sep="\n")
