"""The clients of test_mixed_faults.py. They record every request, and one event per operation for the checker."""

import asyncio
import itertools
import os
import pickle
import random
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from bson import Int64

from faults.wire_client import Connection, Reply, build_transaction_fields, create_session_id, get_code
from harness import Document

# After these codes a write or a control command may have taken effect.
UNKNOWN_CODES = {-1, 6, 50, 262, 11601, 50940}
# A fault explains these codes for any request.
FAULT_CODES = UNKNOWN_CODES | {-2, -3, 91, 133, 251, 391, 462, 13436}
SHORT_TTL_S = 4
PROBE_TIMEOUT_S = 6
TABLE_ID_COUNT = 14
BUILD_ROW_COUNT = 30_000
# The rows of a table that no transaction changes. They make an index build take several steps.
STATIC_ROW_COUNT = 3000


@dataclass(frozen=True)
class LoadSettings:
    front_ports: dict[str, list[int]]
    root_password: str
    duration_s: float
    directory: Path
    binary: str
    workloads: tuple[str, ...]


class DriverConnection(Connection):
    """Names `driver_name` in its handshake, which selects the front's session checks."""

    driver_name = "PyMongo"

    async def exchange_messages(self, database: str, command: Document) -> Reply:
        if "saslStart" in command:
            metadata = {"driver": {"name": self.driver_name, "version": "7.0.0"}, "os": {"type": "Linux"}}
            await super().exchange_messages("admin", {"hello": 1, "client": metadata})
        reply = await super().exchange_messages(database, command)
        # A driver repeats a command once after ReauthenticationRequired.
        return await super().exchange_messages(database, command) if reply.get("code") == 391 else reply


def build_update(collection: str, query: Document, update: Any, **options: bool) -> Document:
    return {"update": collection, "updates": [{"q": query, "u": update, **options}]}


def build_role(role: str, pattern: str) -> Document:
    return {"role": role, "db": pattern}


def get_batch(reply: Reply) -> list[Document]:
    return reply["cursor"].get("firstBatch", reply["cursor"].get("nextBatch"))


def is_transient(reply: Reply) -> bool:
    return "TransientTransactionError" in reply.get("errorLabels", ())


class Client:
    """One session of one user, with a connection pool for each front."""

    def __init__(self, load: "Load", user: str = "root", password: str = "", driver_name: str = "PyMongo") -> None:
        self.load, self.user, self.password = load, user, password or load.settings.root_password
        self.driver_name, self.session_id, self.number = driver_name, create_session_id(), 0
        self.pools: dict[int, list[DriverConnection]] = {port: [] for port in load.ports}

    def close_connections(self) -> None:
        for connection in itertools.chain(*self.pools.values()):
            connection.close()

    async def send_command(self, database: str, command: Document, port: int = 0, timeout_s: float = 0) -> Reply:
        port = port or self.load.choose_port()
        pool = self.pools[port]
        connection = pool.pop() if pool else DriverConnection(port, self.user, self.password)
        connection.driver_name, start_time = self.driver_name, time.monotonic()
        reply = await connection.run_command(database, command, timeout_s or random.choice([0.7, 2, 2, 6]))
        pool.append(connection)
        reply |= {"start": start_time, "end": time.monotonic(), "port": port}
        self.load.request_log.write(f"{start_time:.4f} {self.user} {database} {command!s:.500} -> {reply!s:.900}\n")
        self.load.record_event("reply", name=next(iter(command)), code=get_code(reply), message=reply.get("errmsg"))
        if reply["ok"] and database != "admin":
            self.load.homes[database] = self.load.get_home(reply)
        elif get_code(reply) in FAULT_CODES:
            await asyncio.sleep(0.05)
        return reply

    async def repeat_command(self, database: str, command: Document, retried_codes: tuple[int, ...] = ()) -> Reply:
        """Repeat `command` until its outcome is known. The reply has the start time of the first attempt."""
        start_time, was_unknown = time.monotonic(), False
        for attempt_index in itertools.count():
            reply = await self.send_command(database, command, timeout_s=10 if attempt_index % 4 == 3 else 0)
            if get_code(reply) not in FAULT_CODES | {14031, *retried_codes}:
                break
            is_retryable = "RetryableWriteError" in reply.get("errorLabels", ())
            if get_code(reply) in (6, 14031) and "txnNumber" in command and not is_retryable:
                command = command | self.take_write_fields()
            was_unknown |= get_code(reply) in UNKNOWN_CODES
            await asyncio.sleep(0.1)
        return reply | {"start": start_time, "was_unknown": was_unknown}

    def take_write_fields(self) -> Document:
        self.number += 1
        return {"lsid": self.session_id, "txnNumber": Int64(self.number)}

    def build_fields(self, is_first: bool = False) -> Document:
        return build_transaction_fields(self.session_id, self.number, is_first)

    async def run_write(self, database: str, command: Document, is_retryable: bool = True) -> tuple[str, list[Reply]]:
        """Return "ok", "failed" or "unknown", and all replies. Some acknowledged writes are repeated too."""
        command, replies = command | (self.take_write_fields() if is_retryable else {}), []
        port = self.load.choose_port(database)
        for _ in range(random.choice([2, 5]) if is_retryable else 1):
            replies.append(await self.send_command(database, command, port))
            is_repeated = self.driver_name != "nodejs" and random.random() < 0.15
            if get_code(replies[-1]) not in FAULT_CODES and not is_repeated:
                break
            await asyncio.sleep(random.choice([0, 0, 0.3]))
            # Only the fronts of one region recognize a retry to a recreated database.
            port = self.load.choose_sibling(port) if database.startswith("name_") else self.load.choose_port()
        codes = set(map(get_code, replies))
        return "ok" if 0 in codes else "unknown" if codes & UNKNOWN_CODES else "failed", replies

    async def run_statement(self, database: str, command: Document, port: int, is_first: bool) -> Reply:
        time_limit = {"maxTimeMS": random.choice([1, 5, 40])} if random.random() < 0.02 else {}
        reply = await self.send_command(database, command | self.build_fields(is_first) | time_limit, port)
        if "cursor" in reply:
            reply["documents"], batch = list(get_batch(reply)), reply
            while batch["cursor"]["id"]:
                get_more = {"getMore": Int64(batch["cursor"]["id"]), "collection": command["find"], "batchSize": 4}
                batch = await self.send_command(database, get_more | self.build_fields(), port)
                if get_code(batch):
                    return batch
                reply["documents"] += get_batch(batch)
        return reply

    async def run_transaction(self, database: str, commands: list[Document], mode: str) -> tuple[str, list[Reply]]:
        """`mode` is "serial", "concurrent" (one front) or "split" (several fronts)."""
        self.number += 1
        port, replies = self.load.choose_port(database), []
        if mode == "serial":
            for index, command in enumerate(commands):
                replies.append(await self.run_statement(database, command, port, index == 0))
                if get_code(replies[-1]):
                    break
                await asyncio.sleep(random.choices([0, 0.02, 1.2], [80, 19, 1])[0])
        else:
            alternatives = (
                [port, self.load.choose_sibling(port), self.load.choose_port()] if mode == "split" else [port]
            )
            ports, marks_all = random.choices(alternatives, k=len(commands)), self.driver_name == "nodejs"
            statements = [
                self.run_statement(database, command, ports[index], marks_all or index == 0)
                for index, command in enumerate(commands)
            ]
            replies, port = await asyncio.gather(*statements), random.choice(ports)
        codes = set(map(get_code, replies))
        if codes == {0} and random.random() < 0.04:
            target, command = random.choice([("static_a", {"find": "rows"}), (database, {"count": "rows"})])
            reply = await self.send_command(target, command | self.build_fields(), port)
            self.load.expect_codes("unsupported_statement", reply, 263)
            codes.add(get_code(reply))
        tokens = [{"recoveryToken": reply["recoveryToken"]} for reply in replies if "recoveryToken" in reply]
        token = random.choice(tokens or [{}])
        # A front of another region, or one that is cut off, cannot abort the transaction.
        is_remote_failure = codes != {0} and mode == "split"
        if min(codes) < 0 or is_remote_failure or random.random() < (0.03 if codes == {0} else 0.5):
            await self.send_command("admin", {"abortTransaction": 1} | self.build_fields() | token, port)
            return "failed", replies
        outcomes = set()
        for _ in range(8 if token else 1):
            time_limit = {"maxTimeMS": random.choice([1, 20])} if random.random() < 0.03 else {}
            command = {"commitTransaction": 1} | self.build_fields() | time_limit
            reply = await self.send_command("admin", command | (token if random.random() < 0.95 else {}), port)
            if reply["ok"] or is_transient(reply) or get_code(reply) not in FAULT_CODES | {225}:
                outcomes.add("ok" if reply["ok"] else "failed")
            if get_code(reply) == 112:
                has_write = any(next(iter(command)) not in ("find", "aggregate") for command in commands)
                self.load.expect_condition("conflict_error", has_write and is_transient(reply), reply)
            if outcomes and random.random() < 0.85:
                break
            port = random.choice([port, self.load.choose_sibling(port), self.load.choose_port()])
        if any(reply.get("nModified") or reply.get("upserted") for reply in replies):
            self.load.expect_condition("transient_error", len(outcomes) < 2, (database, commands, reply))
        if codes != {0}:
            promise = "interrupted_statement" if codes & {50, 11601} else "failed_statement"
            self.load.expect_condition(promise, "ok" not in outcomes, (mode, codes, self.driver_name, replies))
            return "failed", replies
        return "ok" if "ok" in outcomes else "failed" if outcomes else "unknown", replies


class Load:
    def __init__(self, settings: LoadSettings) -> None:
        self.settings, self.regions = settings, list(settings.front_ports)
        self.ports = {port: region for region, ports in settings.front_ports.items() for port in ports}
        self.request_log = (settings.directory / "requests.log").open("w")
        self.events: list[Document] = []
        self.homes: dict[str, str] = {}
        self.ids, self.start_time = itertools.count(1), time.monotonic()
        self.list_names = [f"list_{index}" for index in range(4)]
        self.table_names = [f"table_{index}" for index in range(3)]
        self.ttl_names = [f"ttl_{index}" for index in range(8)]

    def is_running(self) -> bool:
        return time.monotonic() < self.start_time + self.settings.duration_s

    def record_event(self, kind: str, **fields: Any) -> None:
        self.events.append({"kind": kind, "end": time.monotonic(), **fields})

    def expect_condition(self, promise: str, is_met: object, details: object) -> None:
        self.record_event("expectation", promise=promise, violation=None if is_met else f"{details!s:.1500}")

    def expect_codes(self, promise: str, reply: Reply, *codes: int) -> None:
        if get_code(reply) in codes or get_code(reply) not in FAULT_CODES | {14031}:
            self.expect_condition(promise, get_code(reply) in codes, (codes, reply))

    def get_home(self, reply: Reply) -> str:
        return reply.get("homeRegion", self.ports[reply["port"]])

    def choose_port(self, database: str = "") -> int:
        is_local = database in self.homes and random.random() < 0.7
        return random.choice(self.settings.front_ports[self.homes[database]] if is_local else list(self.ports))

    def choose_sibling(self, port: int) -> int:
        return random.choice(self.settings.front_ports[self.ports[port]])

    async def run_list_client(self, driver_name: str) -> None:
        """Append unique numbers to arrays, and read the arrays."""
        client = Client(self, driver_name=driver_name)
        while self.is_running():
            database, value, start_time = random.choice(self.list_names), next(self.ids), time.monotonic()
            first_key = int(start_time - self.start_time) // 2
            keys = random.sample(range(first_key, first_key + 5), random.randint(1, 4))
            reads: dict[int, list[int]] = {}
            push = {"$push": {"values": value}}
            mode = random.choice(["serial", "serial", "concurrent", "split", "modify", "update", "find"])
            if mode == "find":
                reply = await client.send_command(database, {"find": "rows", "filter": {"_id": {"$in": keys}}})
                outcome, written_keys = "failed", []
                if reply["ok"]:
                    reads = {key: [] for key in keys} | {row["_id"]: row["values"] for row in get_batch(reply)}
            elif mode in ("modify", "update"):
                written_keys = keys[:1] if mode == "modify" else keys
                command: Document = {
                    "update": "rows",
                    "updates": [{"q": {"_id": key}, "u": push, "upsert": True} for key in keys],
                }
                if mode == "modify":
                    command = {"findAndModify": "rows", "query": {"_id": keys[0]}, "update": push, "upsert": True}
                command |= {"maxTimeMS": random.choice([1, 30])} if random.random() < 0.05 else {}
                outcome, replies = await client.run_write(database, command, random.random() < 0.75)
                results = [(reply.get("value") or {}).get("values", []) for reply in replies if not get_code(reply)]
                if len(results) > 1:
                    self.expect_condition("exactly_once", all(result == results[0] for result in results), replies)
                self.expect_codes("conflict_error", replies[-1], 0)
                reads = {keys[0]: results[0]} if results and mode == "modify" else {}
            else:
                written_keys = [key for key in keys if random.random() < 0.55]
                commands = [
                    build_update("rows", {"_id": key}, push, upsert=True)
                    if key in written_keys
                    else {"find": "rows", "filter": {"_id": key}}
                    for key in keys
                ]
                if written_keys and random.random() < 0.02:
                    large_array = {"$range": [value, value + random.choice([9000, 110_000])]}
                    commands.append(build_update("large", {"_id": 0}, [{"$set": {"body": large_array}}], upsert=True))
                mode = "serial" if driver_name == "mongo-rust-driver" else mode
                outcome, replies = await client.run_transaction(database, commands, mode)
                if mode != "split" or outcome == "ok":
                    for key, reply in zip(keys, replies, strict=False):
                        if "documents" in reply:
                            reads[key] = reply["documents"][0]["values"] if reply["documents"] else []
            fields = {"id": value, "outcome": outcome, "reads": reads, "keys": written_keys, "mode": mode}
            self.record_event("list", database=database, start=start_time, **fields)
            await asyncio.sleep(0.02)

    def build_table_statement(self, transaction_id: int, is_read_only: bool) -> tuple[tuple, Document]:
        """Return an operation of `apply_table_operation`, and its command."""
        row_id, rank, token = random.randrange(TABLE_ID_COUNT), random.randrange(10), random.randrange(60)
        kind = random.choice(
            ["range", "sum", "first"] + ([] if is_read_only else ["put", "put", "add", "delete", "pop"])
        )
        query, order = {"rank": {"$gte": rank, "$lte": rank + 2}}, {"rank": 1, "_id": 1}
        row = {"rank": rank, "token": token, "total": transaction_id}
        pipeline = [{"$match": query}, {"$group": {"_id": None, "total": {"$sum": "$total"}}}]
        commands: dict[str, Document] = {
            "range": {"find": "rows", "filter": query, "batchSize": random.choice([1, 100])},
            "sum": {"aggregate": "rows", "pipeline": pipeline, "cursor": {}},
            "first": {"find": "rows", "filter": query, "sort": order, "limit": 1},
            "put": build_update("rows", {"_id": row_id}, {"$set": row}, upsert=True),
            "add": build_update("rows", query, {"$inc": {"total": 1}}, multi=True),
            "delete": {"delete": "rows", "deletes": [{"q": {"_id": row_id}, "limit": 1}]},
            "pop": {"findAndModify": "rows", "query": {"rank": rank}, "sort": order, "remove": True},
        }
        return (kind, row_id, row), commands[kind]

    async def run_table_client(self) -> None:
        """Run transactions with predicates. The last statement of each writer records the commit order."""
        client = Client(self)
        while self.is_running():
            database, transaction_id, start_time = random.choice(self.table_names), next(self.ids), time.monotonic()
            is_read_only = random.random() < 0.25
            statements = [self.build_table_statement(transaction_id, is_read_only) for _ in range(random.randint(1, 4))]
            commands = [command for _, command in statements]
            if not is_read_only:
                commands.append(build_update("order", {"_id": 0}, {"$push": {"ids": transaction_id}}, upsert=True))
            outcome, replies = await client.run_transaction(database, commands, "serial")
            steps = []
            for (operation, _), reply in zip(statements, replies, strict=False):
                if get_code(reply) in (0, 11000):
                    result = get_code(reply) or reply.get("documents", reply.get("n", reply.get("value")))
                    steps.append((operation, result))
            outcome = "failed" if is_read_only else outcome
            self.record_event(
                "table", database=database, id=transaction_id, start=start_time, outcome=outcome, steps=steps
            )
            await asyncio.sleep(0.02)

    async def run_definition_client(self) -> None:
        client, fields = Client(self), ["rank", "total"]
        while self.is_running():
            field, database = random.choice(fields), random.choice(self.table_names)
            index = {"key": {field: -1, "_id": -1}, "name": f"own_{field}"}
            static_update = build_update("rows", {"_id": {"$gte": 1000}}, {"$inc": {"total": 1}}, multi=True)
            requests: list[tuple[str, Document]] = [
                (database, {"createIndexes": "rows", "indexes": [index]}),
                (database, {"dropIndexes": "rows", "index": index["name"]}),
                (database, static_update),
                (random.choice(self.list_names + self.table_names), {"compact": "rows"}),
                ("admin", self.build_table_schema(random.sample(fields, random.randint(0, 2)))),
            ]
            await client.send_command(*random.choice(requests))
            await asyncio.sleep(0.4)

    def build_table_schema(self, fields: list[str]) -> Document:
        indexes: list[Document] = [{"key": {field: 1}, "name": field} for field in fields]
        indexes.append({"key": {"token": 1}, "name": "token", "unique": True})
        return {"applySchema": "table", "collections": {"rows": {"indexes": indexes}}}

    async def run_cli(self, *arguments: object) -> bool:
        uri = f"mongodb://root:{self.settings.root_password}@127.0.0.1:{self.choose_port()}"
        with (self.settings.directory / "cli.log").open("ab") as log:
            process = await asyncio.create_subprocess_exec(
                self.settings.binary,
                *map(str, arguments),
                env=os.environ | {"HEARTHDB_URI": uri},
                stdout=log,
                stderr=log,
            )
        try:
            return await process.wait() == 0
        finally:
            if process.returncode is None:
                process.kill()

    async def run_backup_client(self) -> None:
        """Restore backups of the tables as the database `copy`, and record its contents."""
        client, path = Client(self), self.settings.directory / "table.backup"
        previous: list[Any] = []
        while self.is_running():
            database, start_time = random.choice(self.table_names), time.monotonic()
            path.unlink(missing_ok=True)
            if await self.run_cli("backup", database, "--output", path):
                backup = {"source": database, "start": start_time, "end": time.monotonic()}
                is_restored = await self.run_cli("restore", database, "--input", path, "--as", "copy", "--drop")
                previous = [backup] if is_restored else [*previous, backup]
                lookup = {"$lookup": {"from": "rows", "pipeline": [], "as": "rows"}}
                reply = await client.repeat_command("copy", {"aggregate": "order", "pipeline": [lookup], "cursor": {}})
                self.expect_condition("atomic_restore", reply["ok"] or not is_restored, reply)
                for row in get_batch(reply) if reply["ok"] else []:
                    self.record_event("restore", candidates=previous, order=row["ids"], rows=row["rows"])
            await asyncio.sleep(0.5)

    async def run_build_writer(self) -> None:
        """Change indexed values during index builds. Some are duplicates or arrays, until the next transaction."""
        client = Client(self)
        while self.is_running():
            row_id, other_id = random.sample(range(BUILD_ROW_COUNT), 2)
            for token in (random.choices([other_id, [-row_id - 1, row_id], -row_id - 1], [1, 4, 20])[0], row_id):
                commands = [build_update("rows", {"_id": row_id}, {"$set": {"token": token}}, upsert=True)]
                commands += [{"delete": "rows", "deletes": [{"q": {"_id": other_id}, "limit": 1}]}] * (row_id % 9 == 0)
                # A second batch turns repair off.
                commands += [{"find": "small", "batchSize": random.choice([1, 10])}]
                while (await client.run_transaction("builds", commands, "serial"))[0] != "ok":
                    if token != row_id or not self.is_running() or random.random() < 0.05:
                        break

    async def run_build_owner(self) -> None:
        client = Client(self)
        await client.repeat_command("builds", {"insert": "small", "documents": [{}, {}, {}]})
        rows = [{"_id": index, "token": index, "body": bytes(100)} for index in range(BUILD_ROW_COUNT)]
        await client.repeat_command("builds", {"insert": "rows", "documents": rows, "ordered": False})
        while self.is_running():
            index = {"key": {"token": 1}, "name": "token", "unique": True}
            await client.send_command("builds", {"createIndexes": "rows", "indexes": [index]})
            find = {"find": "rows", "projection": {"token": 1}, "batchSize": 100_000}
            # Only a multikey plan finds the arrays, whose elements each meet one of the bounds.
            queries = [{"token": {"$gte": -BUILD_ROW_COUNT}}, {"token": {"$gte": 0, "$lt": 0}}]
            commands = [find | {"filter": query, "hint": hint} for query in queries for hint in ("token", "_id_")]
            _, replies = await client.run_transaction("builds", commands, "serial")
            if all("documents" in reply for reply in replies):
                results = [sorted((row["_id"], row["token"]) for row in reply["documents"]) for reply in replies]
                tokens = [one for _, token in results[1] for one in (token if isinstance(token, list) else [token])]
                is_met = results[0] == results[1] and results[2] == results[3] and len(set(tokens)) == len(tokens)
                self.expect_condition(
                    "index_consistency", is_met, (list(map(len, results)), len(tokens) - len(set(tokens)))
                )
            await client.send_command("builds", {"dropIndexes": "rows", "index": "token"})
            await asyncio.sleep(0.3)

    async def run_kill_client(self) -> None:
        client = Client(self)
        while self.is_running():
            reply = await client.send_command("admin", {"currentOp": 1})
            for operation in reply.get("inprog", [])[:2]:
                if operation.get("ns", "").startswith(("list_", "table_")):
                    await client.send_command("admin", {"killOp": 1, "op": operation["opid"]}, reply["port"])
            await asyncio.sleep(0.7)

    async def move_database(self, client: Client, database: str) -> None:
        """Send moves, settle their outcome, and check that the home then stays."""
        for _ in range(random.randint(0, 3)):
            command = {"moveDatabase": database, "toRegion": random.choice(self.regions), "wait": random.random() < 0.4}
            await client.send_command("admin", command)
            await asyncio.sleep(random.random() * 0.2)
        target = random.choice(self.regions)
        settled: Document = {"ok": 0}
        if random.random() < 0.5:
            settled = await client.send_command("admin", {"moveDatabase": database, "toRegion": target}, timeout_s=8)
            if settled["ok"]:
                self.expect_condition("move_result", settled["region"] == target, (database, target, settled))
        promise = "move_order" if settled["ok"] else "move_cancellation"
        if not settled["ok"]:
            settled = await client.repeat_command("admin", {"cancelMove": database})
        self.expect_codes(promise, settled, 0)
        for _ in range(3 if settled["ok"] else 0):
            reply = await client.send_command("admin", {"describeDatabase": database})
            if reply["ok"]:
                is_met = reply["region"] == settled["region"] and reply["epoch"] >= settled["epoch"]
                self.expect_condition(promise, is_met, (database, settled, reply))
            if (
                not database.startswith("ttl_")
                and (reply := await client.send_command(database, {"find": "none"}))["ok"]
            ):
                self.expect_condition(
                    "remote_request", self.get_home(reply) == settled["region"], (database, settled, reply)
                )
            await asyncio.sleep(random.random() * 0.5)

    async def run_move_client(self, databases: list[str]) -> None:
        client = Client(self)
        while self.is_running():
            await self.move_database(client, random.choice(databases))

    async def run_name_owner(self, database: str) -> None:
        """Create, move, replace and drop `database`. Each generation has a marker document."""
        client, exists = Client(self), False
        while self.is_running():
            generation, region = next(self.ids), random.choice(self.regions)
            marker = {"insert": "rows", "documents": [{"_id": "marker", "generation": generation}]}
            if random.random() < 0.5:
                staged = await client.send_command(
                    "admin", {"stageDatabase": database, "region": region, "replace": True}
                )
                if not staged["ok"] or get_code(await client.send_command(staged["stagedName"], marker)):
                    continue
                reply = await client.repeat_command("admin", {"commitStagedDatabase": staged["stagedName"]}, (117,))
                if not reply["ok"]:
                    self.record_event("rejected_generation", database=database, generation=generation, reply=reply)
                    continue
                self.record_event("drop", database=database, start=reply["start"], next_generation=generation)
            else:
                reply = await client.repeat_command(database, {"dropDatabase": 1})
                self.expect_codes(
                    "refused_control_command", reply, *([0, 26] if reply["was_unknown"] else [0] if exists else [26])
                )
                self.record_event("drop", database=database, start=reply["start"], next_generation=generation)
                reply = await client.repeat_command("admin", {"createDatabase": database, "region": region})
                self.expect_codes("repeated_creation", reply, 0)
                reply = await client.repeat_command(database, marker | client.take_write_fields(), (26,))
                self.expect_codes("dropped_data", reply, 0, *([11000] if reply["was_unknown"] else []))
            exists = True
            self.record_event("generation", database=database, generation=generation)
            await (self.move_database(client, database) if random.random() < 0.4 else asyncio.sleep(random.random()))
            if random.random() < 0.3:
                command = {"moveDatabase": database, "toRegion": random.choice(self.regions), "wait": False}
                await client.send_command("admin", command)

    async def run_name_client(self, database: str) -> None:
        client = Client(self)
        while self.is_running():
            value, start_time = next(self.ids), time.monotonic()
            command = build_update("rows", {"_id": "values"}, {"$push": {"values": value}}, upsert=True)
            if random.random() < 0.6:
                outcome, _ = await client.run_write(database, command, random.random() < 0.7)
            else:
                client.number += 1
                reply, outcome = (
                    await client.run_statement(database, command, self.choose_port(database), True),
                    "failed",
                )
                if not get_code(reply):
                    commit = {"commitTransaction": 1, "recoveryToken": reply["recoveryToken"]} | client.build_fields()
                    code = get_code(await client.send_command("admin", commit, reply["port"]))
                    outcome = "ok" if code == 0 else "unknown" if code in UNKNOWN_CODES else "failed"
            self.record_event("name_write", database=database, start=start_time, id=value, outcome=outcome)
            if (reply := await client.send_command(database, {"find": "rows"}))["ok"]:
                fields: Document = {"generation": None, "values": []}
                for row in get_batch(reply):
                    fields |= row
                self.record_event("name_read", database=database, start=reply["start"], **fields)
            await asyncio.sleep(0.05)

    async def run_user_owner(self, user: str) -> None:
        """Change one user, and keep using each of its credentials until 14 s after the next change."""
        client, exists, password, tasks = Client(self), False, "", []
        while self.is_running():
            version, action = next(self.ids), random.choice(["password", "roles", "drop"]) if exists else "create"
            if action in ("create", "password"):
                password = f"password-{version}"
            # Each version has a role on another missing database: code 26 shows that the role was accepted.
            fields = {"roles": [build_role("read", "static_a"), build_role("read", f"missing_{version}")]}
            commands: dict[str, Document] = {
                "create": {"createUser": user, "pwd": password} | fields,
                "password": {"updateUser": user, "pwd": password} | fields,
                "roles": {"updateUser": user} | fields,
                "drop": {"dropUser": user},
            }
            reply = await client.repeat_command("admin", commands[action])
            self.expect_codes("refused_control_command", reply, 0, *([11, 51003] if reply["was_unknown"] else []))
            exists = action != "drop"
            self.record_event("user", user=user, version=version, password=exists and password, start=reply["start"])
            duration_s = random.choice([1, 3, 9])
            if exists:
                tasks.append(asyncio.create_task(self.use_credential(user, password, version, duration_s + 14)))
            await asyncio.sleep(duration_s)
        await asyncio.gather(*tasks)

    async def use_credential(self, user: str, password: str, version: int, duration_s: float) -> None:
        client, deadline = Client(self, user, password), time.monotonic() + duration_s
        while time.monotonic() < deadline and self.is_running():
            database = random.choice(["static_a", f"missing_{version}"])
            reply = await client.send_command(database, {"find": "none"})
            self.record_event("access", user=user, password=password, version=version, database=database, reply=reply)
            await asyncio.sleep(0.3)

    async def apply_ttl_schema(self, client: Client, revision: int) -> None:
        ttl_s = random.choice([3600, None]) if revision % 2 else SHORT_TTL_S
        indexes = [{"key": {"date": 1}, "name": "ttl", "expireAfterSeconds": ttl_s}] if ttl_s else []
        # The documents violate this index, so that the adoption fails.
        indexes += [{"key": {"none": 1}, "name": "none", "unique": True}] if revision > 3 and revision % 5 < 2 else []
        collections = {"rows": {"indexes": indexes}, "checked": {"validator": {"revision": {"$gte": revision}}}}
        command = {"applySchema": "ttl", "collections": collections, "expectedVersion": revision - 1}
        reply = await client.repeat_command("admin", command)
        self.expect_condition("expected_version", reply.get("version") == revision, (revision, reply))
        self.record_event("schema", revision=revision, ttl_s=ttl_s, start=reply["start"])
        self.revision = revision
        stale_command = command | {"collections": {"stale": {}}}
        self.expect_codes("expected_version", await client.send_command("admin", stale_command), 112)

    async def run_schema_owner(self) -> None:
        client = Client(self)
        while self.is_running():
            await asyncio.sleep(random.choice([1, 5, 14] if self.revision % 2 else [1, 5]))
            await self.apply_ttl_schema(client, self.revision + 1)

    async def read_ttl_rows(self, client: Client, database: str) -> None:
        command = {"find": "rows", "projection": {"_id": 1}, "batchSize": 100_000}
        if (reply := await client.send_command(database, command, self.choose_port(database)))["ok"]:
            ids = {row["_id"] for row in get_batch(reply)}
            self.record_event("ttl_read", database=database, start=reply["start"], ids=ids)

    async def run_ttl_client(self, database: str, max_idle_s: float) -> None:
        client = Client(self)
        while self.is_running():
            for offset_s in (0, random.uniform(-4, 12)):
                row = {"_id": next(self.ids), "date": datetime.fromtimestamp(time.time() + offset_s, UTC)}
                due_time = time.monotonic() + offset_s + SHORT_TTL_S
                if (await client.run_write(database, {"insert": "rows", "documents": [row]}))[0] == "ok":
                    self.record_event("ttl_insert", database=database, id=row["_id"], due_time=due_time)
            revision = self.revision - random.randint(0, 1)
            command = build_update("checked", {"_id": 0}, {"revision": revision, "id": next(self.ids)}, upsert=True)
            reply = await client.send_command(database, command)
            self.record_event("validation", database=database, revision=revision, reply=reply)
            await self.read_ttl_rows(client, database)
            await asyncio.sleep(random.random() * max_idle_s)

    async def run_probe_client(self, port: int, home: str) -> None:
        """Write to the database of the region `home`, a moving one or the catalog, sometimes after a new login."""
        client = Client(self)
        while self.is_running():
            command = build_update("rows", {"_id": port}, {"$inc": {"count": 1}}, upsert=True)
            command |= client.take_write_fields() if random.random() < 0.7 else {}
            if home == "catalog":
                reply = await client.send_command("admin", {"dropUser": f"missing_{port}"}, port, PROBE_TIMEOUT_S)
            else:
                reply = await client.send_command(f"probe_{home}", command, port, PROBE_TIMEOUT_S)
            self.record_event("probe", home=home, reply=reply)
            if random.random() < 0.1:
                client.close_connections()
            await asyncio.sleep(random.random())

    async def create_databases(self, client: Client) -> None:
        await client.repeat_command("admin", self.build_table_schema(["rank"]))
        await self.apply_ttl_schema(client, 1)

        async def create_database(name: str, region: str) -> None:
            schema = {"schema": name.split("_")[0]} if name.startswith(("table", "ttl")) else {}
            await client.repeat_command("admin", {"createDatabase": name, "region": region} | schema)
            if name in self.table_names:
                ids = range(1000, 1000 + STATIC_ROW_COUNT // 10 ** self.table_names.index(name))
                rows = [{"_id": index, "rank": index, "token": index, "total": 0} for index in ids]
                await client.repeat_command(name, {"insert": "rows", "documents": rows})

        names = ["static_a", "static_b", "builds", "probe_moving", *self.list_names, *self.table_names, *self.ttl_names]
        await asyncio.gather(*map(create_database, names, itertools.cycle(self.regions)))

    async def read_final_state(self, client: Client) -> None:
        for name in self.list_names + self.table_names:
            command = {"find": "rows", "batchSize": 100_000}
            rows = get_batch(await client.repeat_command(name, command))
            order = get_batch(await client.repeat_command(name, {"find": "order"}))
            self.record_event("final", database=name, rows=rows, order=order[0]["ids"] if order else [])
            indexes = await client.repeat_command(name, {"listIndexes": "rows"})
            for index in get_batch(indexes) if indexes["ok"] else []:
                if (reply := await client.repeat_command(name, command | {"hint": index["name"]}))["ok"]:
                    is_equal = sorted(get_batch(reply), key=lambda row: row["_id"]) == rows
                    self.expect_condition("index_consistency", is_equal, (name, index))
        for name in self.ttl_names:
            await self.read_ttl_rows(client, name)

        async def check_front(port: int) -> None:
            client = Client(self)
            for name in self.list_names + self.table_names + self.ttl_names:
                command = {"insert": "final", "documents": [{}]} | client.take_write_fields()
                reply = await client.send_command(name, command, port, 10)
                self.expect_condition("leader_failover", not get_code(reply), (name, reply))

        await asyncio.gather(*map(check_front, self.ports))
        reply = await client.repeat_command("admin", {"listMoves": 1})
        self.expect_condition("interrupted_move", not reply["moves"], reply)

    async def run_clients(self, create_extra_clients: Any) -> None:
        client, directory = Client(self), self.settings.directory
        await self.create_databases(client)
        extra_clients = await create_extra_clients(self) if "rules" in self.settings.workloads else []
        names = [f"name_{index}" for index in range(3)]
        factories: dict[str, Callable[[], Iterable[Any]]] = {
            "lists": lambda: map(self.run_list_client, ["PyMongo", "nodejs", "mongo-rust-driver"] * 4),
            "tables": lambda: [self.run_table_client() for _ in range(8)],
            "definitions": lambda: [self.run_definition_client(), self.run_kill_client()],
            "moves": lambda: map(
                self.run_move_client, [self.list_names[:1], self.list_names[1:3], self.table_names, self.ttl_names]
            ),
            "names": lambda: [*map(self.run_name_owner, names), *map(self.run_name_client, names * 3)],
            "users": lambda: map(self.run_user_owner, ["ada", "bob"]),
            "ttls": lambda: [self.run_schema_owner(), *map(self.run_ttl_client, self.ttl_names, [0.5, 2, 10, 15] * 2)],
            "backups": lambda: [self.run_backup_client()],
            "builds": lambda: [
                self.run_build_owner(),
                self.run_move_client(["builds"]),
                *(self.run_build_writer() for _ in range(4)),
            ],
            "probes": lambda: [
                self.run_move_client(["probe_moving"]),
                *itertools.starmap(
                    self.run_probe_client, itertools.product(self.ports, [*self.regions, "moving", "catalog"])
                ),
            ],
            "rules": lambda: extra_clients,
        }
        self.start_time = time.monotonic()
        (directory / "started").touch()
        tasks = [asyncio.create_task(task) for name in self.settings.workloads for task in factories[name]()]
        while not (directory / "healed").exists():
            await asyncio.sleep(0.2)
        finished, pending = await asyncio.wait(tasks, timeout=40)
        self.expect_condition("error_codes", not pending, pending)
        for task in finished:
            task.result()
        await asyncio.sleep(3)
        _, pending = await asyncio.wait([asyncio.create_task(self.read_final_state(client))], timeout=60)
        self.expect_condition("leader_failover", not pending, "the final reads did not finish in 60 s")


def run_load(settings: LoadSettings, create_extra_clients: Any) -> None:
    load = Load(settings)
    with load.request_log:
        asyncio.run(load.run_clients(create_extra_clients))
    (settings.directory / "events.pickle").write_bytes(pickle.dumps(load.events))
