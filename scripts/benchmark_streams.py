"""Measures change streams on the first front of a running local cluster. Run it with `.venv/bin/python`.

`watchers` opens many streams, and prints their idle cost and the time from sending a write to receiving its event.
`feed` consumes the region feed beside another benchmark, and prints its rate and its lag.
A driver needs a thread per waiting stream, so this speaks the wire protocol on one event loop.
"""

import argparse
import asyncio
import base64
import functools
import gc
import hashlib
import hmac
import json
import os
import random
import resource
import struct
import time
import uuid
from pathlib import Path
from typing import Any

import bson
from bson.codec_options import CodecOptions
from bson.raw_bson import RawBSONDocument
from pymongo.uri_parser import parse_uri

Document = dict[str, Any]
OP_MSG = 2013
# The length, the request id, the id of the answered request, the opcode, the flags and the section's kind.
HEADER = struct.Struct("<iiiiiB")
RAW_OPTIONS = CodecOptions(document_class=RawBSONDocument)
OPENER_COUNT = 50
WRITER_COUNT = 10
CREATE_BATCH_SIZE = 1000


@functools.cache
def salt_password(password: str, salt: str, iteration_count: int) -> bytes:
    return hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), iteration_count)


class CommandError(Exception):
    def __init__(self, command_name: str, reply: RawBSONDocument) -> None:
        super().__init__(f"{command_name} failed: {reply['errmsg']}")
        self.code: int = reply["code"]


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    async def run_command(self, database_name: str, command: Document) -> RawBSONDocument:
        body = bson.encode({**command, "$db": database_name})
        self._writer.write(HEADER.pack(HEADER.size + len(body), 1, 0, OP_MSG, 0, 0) + body)
        size_bytes = HEADER.unpack(await self._reader.readexactly(HEADER.size))[0]
        reply = RawBSONDocument(await self._reader.readexactly(size_bytes - HEADER.size), RAW_OPTIONS)
        if not reply["ok"]:
            raise CommandError(next(iter(command)), reply)
        return reply


async def open_connection(uri: str, front_index: int = 0) -> Connection:
    """Connects to a front of `uri`, and authenticates with SCRAM-SHA-256. `front_index` wraps around."""
    options = parse_uri(uri)
    address = options["nodelist"][front_index % len(options["nodelist"])]
    connection = Connection(*await asyncio.open_connection(*address, limit=1 << 22))
    first = f"n={options['username']},r={uuid.uuid4().hex}"
    start = {"saslStart": 1, "mechanism": "SCRAM-SHA-256", "options": {"skipEmptyExchange": True}}
    reply = await connection.run_command("admin", {**start, "payload": f"n,,{first}".encode()})
    challenge = reply["payload"].decode()
    fields = dict(field.split("=", 1) for field in challenge.split(","))
    key = hmac.digest(salt_password(options["password"], fields["s"], int(fields["i"])), b"Client Key", "sha256")
    final = f"c=biws,r={fields['r']}"
    signature = hmac.digest(hashlib.sha256(key).digest(), f"{first},{challenge},{final}".encode(), "sha256")
    proof = base64.b64encode(bytes(left ^ right for left, right in zip(key, signature, strict=True))).decode()
    payload = f"{final},p={proof}".encode()
    await connection.run_command(
        "admin", {"saslContinue": 1, "conversationId": reply["conversationId"], "payload": payload}
    )
    return connection


def read_cpu_seconds(cluster: Document, role: str) -> float:
    paths = (Path(f"/proc/{node['pid']}/stat") for node in cluster["nodes"] if node["role"] == role)
    tick_count = sum(int(field) for path in paths for field in path.read_text().rpartition(")")[2].split()[11:13])
    return tick_count / os.sysconf("SC_CLK_TCK")


def format_percentiles(durations_s: list[float]) -> str:
    durations_s.sort()
    p50, p99, maximum = (1000 * durations_s[int((len(durations_s) - 1) * share)] for share in (0.5, 0.99, 1))
    return f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {maximum:.1f} ms"


async def measure_watchers(cluster: Document, region: str, options: argparse.Namespace) -> None:
    uri, prefix = cluster["regions"][region]["uri"], f"watched_{uuid.uuid4().hex[:8]}"
    names, admin = [f"{prefix}_{index}" for index in range(options.streams)], await open_connection(uri)
    for start in range(0, len(names), CREATE_BATCH_SIZE):
        await admin.run_command(
            "admin", {"createDatabases": names[start : start + CREATE_BATCH_SIZE], "region": region}
        )
    event_latencies_s, write_latencies_s, watchers = list[float](), list[float](), list[asyncio.Task[None]]()

    async def read_events(connection: Connection, name: str, cursor_id: int) -> None:
        while True:
            command = {"getMore": cursor_id, "collection": "entries", "maxTimeMS": options.await_ms}
            events = (await connection.run_command(name, command))["cursor"]["nextBatch"]
            event_latencies_s.extend(time.monotonic() - event["fullDocument"]["sent_at"] for event in events)

    async def open_streams(own_names: list[str]) -> None:
        for name in own_names:
            connection = await open_connection(uri)
            command = {"aggregate": "entries", "pipeline": [{"$changeStream": {}}], "cursor": {}}
            cursor_id = (await connection.run_command(name, command))["cursor"]["id"]
            watchers.append(asyncio.create_task(read_events(connection, name, cursor_id)))

    async def write_entries() -> None:
        connection, end_time = await open_connection(uri), time.monotonic() + options.seconds
        while time.monotonic() < end_time:
            await asyncio.sleep(random.expovariate(options.rate / WRITER_COUNT))
            send_time = time.monotonic()
            command = {"insert": "entries", "documents": [{"sent_at": send_time}]}
            await connection.run_command(random.choice(names), command)
            write_latencies_s.append(time.monotonic() - send_time)

    await asyncio.gather(*(open_streams(names[index::OPENER_COUNT]) for index in range(OPENER_COUNT)))
    gc.disable()
    start_usage = {role: read_cpu_seconds(cluster, role) for role in ("front", "store")}
    await asyncio.sleep(options.seconds)
    for role, start_s in start_usage.items():
        print(f"idle {role}s: {(read_cpu_seconds(cluster, role) - start_s) / options.seconds:.2f} cores")
    await asyncio.gather(*(write_entries() for _ in range(WRITER_COUNT)))
    await asyncio.sleep(2)
    if len(event_latencies_s) != len(write_latencies_s):
        raise SystemExit(f"{len(write_latencies_s)} writes have had {len(event_latencies_s)} events")
    print(f"{len(write_latencies_s)} writes: {format_percentiles(write_latencies_s)}")
    print(f"their events: {format_percentiles(event_latencies_s)}")


async def measure_feed(cluster: Document, region: str, options: argparse.Namespace) -> None:
    connection = await open_connection(cluster["regions"][region]["uri"])
    pipeline = [{"$changeStream": {"allChangesForCluster": True, "region": region}}]
    reply = await connection.run_command("admin", {"aggregate": 1, "pipeline": pipeline, "cursor": {}})
    command = {"getMore": reply["cursor"]["id"], "collection": "$cmd.aggregate"}
    event_count, lags_s, end_time = 0, list[float](), time.monotonic() + options.seconds
    while time.monotonic() < end_time:
        if events := (await connection.run_command("admin", command))["cursor"]["nextBatch"]:
            commit_time = events[0]["clusterTime"]
            lags_s.append(time.time() - commit_time.time - (commit_time.inc >> 22) / 1000)
            event_count += len(events)
    if not lags_s:
        raise SystemExit("the feed has had no event; run a load beside this command")
    print(f"{event_count / options.seconds:.0f} events/s; oldest event of a batch: {format_percentiles(lags_s)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=["watchers", "feed"])
    parser.add_argument("--dir", type=Path, required=True, help="the directory of `hearthdb cluster start`")
    parser.add_argument("--seconds", type=float, default=10, help="of each measurement")
    parser.add_argument("--streams", type=int, default=10_000, help="each on a new database")
    parser.add_argument("--rate", type=float, default=500, help="writes per second")
    parser.add_argument("--await-ms", type=int, default=60_000, help="the maxAwaitTimeMS of each stream")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = json.loads((options.dir / "cluster.json").read_text())
    measure = measure_watchers if options.benchmark == "watchers" else measure_feed
    asyncio.run(measure(cluster, next(iter(cluster["regions"])), options))


if __name__ == "__main__":
    main()
