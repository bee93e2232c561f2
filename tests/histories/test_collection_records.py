# mypy: disable-error-code="arg-type, operator"
"""Records large writes, collection commands and long cursors under faults, and replays the record on a model.

Each client owns its collections, so every reply has one correct value, and several clients share each database. The
tests need `cc` and `unshare`, run only when named, and take the environment variables of test_mixed_faults.py.
"""

import asyncio
import itertools
import os
import pickle
import random
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any

import pytest
from bson import Int64

from faults.disk_faults import wait_until_ready
from faults.mixed_fault_load import FAULT_CODES, UNKNOWN_CODES, DriverConnection, LoadSettings, build_update
from faults.wire_client import Reply, build_transaction_fields, create_session_id, get_code
from harness import Cluster, Document, require_condition
from scenarios.mixed_faults import (
    ALL_FAULTS,
    CLUSTER_ARGUMENTS,
    DISK_FAULTS,
    NETWORK_FAULTS,
    PROCESS_FAULTS,
    FaultInjector,
    inject_concurrent_faults,
    start_recorded_load,
)

pytestmark = pytest.mark.own_process

# The rank, the total and the checksum of the body, by _id.
Rows = dict[int, tuple[int, int, int]]
Operation = tuple[Any, ...]
RANK_COUNT = 12
ACCEPTED_CODES = FAULT_CODES | {0, 43, 112, 14031}
ARGUMENTS = (
    *CLUSTER_ARGUMENTS,
    *("--store-threads", "2"),
    *("--set", "storage.memory_budget_bytes=134217728"),
    *("--set", "limits.max_database_version_bytes=8000000"),
)


def summarize_row(row: Document) -> tuple[int, tuple[int, int, int]]:
    return row["_id"], (row["rank"], row["total"], zlib.crc32(row["body"]))


def apply_operations(rows: Rows, operations: Sequence[Operation]) -> tuple[Rows, list[int]]:
    """Return the rows after `operations`, and the `n` of each reply."""
    rows, counts = dict(rows), []
    for name, *arguments in operations:
        if name == "insert":
            rows.update(arguments[0])
            counts.append(len(arguments[0]))
            continue
        ids = [key for key, row in rows.items() if arguments[0] <= row[0] < arguments[1]]
        counts.append(len(ids))
        for key in ids:
            rank, total, checksum = rows.pop(key)
            if name == "update":
                rows[key] = ((rank + 5) % RANK_COUNT, total + 1, checksum)
    return rows, counts


class Session:
    def __init__(self, load: "Load", user: str = "root", password: str = "") -> None:
        self.load, self.credentials = load, (user, password or load.settings.root_password)
        self.session_id, self.numbers = create_session_id(), itertools.count(1)
        self.driver_name = random.choice(["PyMongo", "nodejs"])
        self.pools: defaultdict[int, list[DriverConnection]] = defaultdict(list)

    async def send_command(self, database: str, command: Document, port: int = 0) -> Reply:
        port, start_time = port or random.choice(self.load.ports), time.time()
        connection = self.pools[port].pop() if self.pools[port] else DriverConnection(port, *self.credentials)
        connection.driver_name = self.driver_name
        reply = await connection.run_command(database, command, random.choice([3, 8, 35]))
        self.pools[port].append(connection)
        reply |= {"port": port, "start": start_time, "end": time.time()}
        command = {name: value for name, value in command.items() if name != "documents"}
        summary = {name: value for name, value in reply.items() if name != "cursor"}
        self.load.record_event("request", database=database, command=command, reply=summary)
        if get_code(reply) in FAULT_CODES | {14031}:
            await asyncio.sleep(0.2)
        return reply

    async def repeat_command(self, database: str, command: Document) -> Reply:
        while get_code(reply := await self.send_command(database, command)) in FAULT_CODES | {14031}:
            pass
        return reply

    async def run_write(self, database: str, command: Document) -> tuple[str, list[Reply]]:
        """Return "ok", "failed" or "unknown". An insert is retried, sometimes also after its acknowledgement."""
        is_retryable, status = "insert" in command, "failed"
        if is_retryable:
            command = command | {"lsid": self.session_id, "txnNumber": Int64(next(self.numbers))}
        for _ in range(8 if is_retryable else 1):
            reply = await self.send_command(database, command)
            if get_code(reply) == 0:
                return "ok", [reply]
            if get_code(reply) in UNKNOWN_CODES:
                status = "unknown"
            elif status == "failed":
                break
        return status, []

    async def run_transaction(self, database: str, commands: list[Document], mode: str) -> tuple[str, list[Reply]]:
        number, port = next(self.numbers), random.choice(self.load.ports)
        fields, replies = build_transaction_fields(self.session_id, number), list[Any]()
        if mode == "serial":
            for command in commands:
                command = command | build_transaction_fields(self.session_id, number, not replies)
                time_limit = {"maxTimeMS": random.randint(1, 60)} if random.random() < 0.05 else {}
                replies.append(await self.send_command(database, command | time_limit, port))
                if get_code(replies[-1]):
                    break
                await asyncio.sleep(random.choice([0, 0, 0.3]))
        else:
            first_fields = fields | {"startTransaction": True}
            ports = [port if mode == "concurrent" else random.choice([port, 0]) for _ in commands]
            requests = [(database, command | first_fields, one) for command, one in zip(commands, ports, strict=True)]
            replies = await asyncio.gather(*itertools.starmap(self.send_command, requests))
        tokens = [{"recoveryToken": reply["recoveryToken"]} for reply in replies if "recoveryToken" in reply]
        if any(map(get_code, replies)):
            await self.send_command("admin", {"abortTransaction": 1} | fields, port)
            return "failed", []
        for attempt in range(10):
            time_limit = {"maxTimeMS": random.randint(1, 30)} if random.random() < 0.2 else {}
            command = {"commitTransaction": 1} | fields | tokens[-1] | time_limit
            reply = await self.send_command("admin", command, random.choice([0, port]) if attempt else port)
            if get_code(reply) == 0:
                return "ok", replies
            if "TransientTransactionError" in reply.get("errorLabels", ()) or get_code(reply) == 14031:
                return "failed", []
        return "unknown", []

    async def read_rows(self, database: str, command: Document, delay_s: float = 0) -> tuple[int, list[Any]]:
        reply, rows = await self.send_command(database, command), list[Any]()
        while get_code(reply) == 0:
            cursor = reply["cursor"]
            rows += map(summarize_row, cursor.get("firstBatch", cursor.get("nextBatch")))
            if not cursor["id"]:
                break
            await asyncio.sleep(delay_s)
            batch_size = random.choice([300, 1500])
            request = {"getMore": cursor["id"], "collection": command["find"], "batchSize": batch_size}
            reply = await self.send_command(database, request, reply["port"])
        return get_code(reply), rows


class Load:
    def __init__(self, settings: LoadSettings) -> None:
        self.settings, self.regions, self.serials = settings, list(settings.front_ports), itertools.count()
        self.ports = list(itertools.chain(*settings.front_ports.values()))
        self.events: list[Document] = []

    def record_event(self, kind: str, **fields: Any) -> None:
        self.events.append({"kind": kind, "time": time.time(), **fields})

    def is_running(self) -> bool:
        return not (self.settings.directory / "healed").exists()

    def generate_write(self, collection: str, is_insert: bool = False) -> tuple[Operation, Document]:
        if is_insert or random.random() < 0.45:
            row_count, body_bytes = random.choice([(1, 10), (3, 10), (20, 300), (40, 10), (1500, 8), (3, 400_000)])
            ids = [next(self.serials) * 2_654_435_761 % (1 << 40) for _ in range(row_count)]
            rows = [{"_id": key, "rank": key % RANK_COUNT, "total": 0, "body": os.urandom(body_bytes)} for key in ids]
            documents = [row | {"tags": random.choice([row["_id"], [row["_id"], -1 - row["_id"]]])} for row in rows]
            return ("insert", dict(map(summarize_row, rows))), {"insert": collection, "documents": documents}
        start = random.randrange(RANK_COUNT)
        end = start + random.choice([1, 4, RANK_COUNT])
        query = {"rank": {"$gte": start, "$lt": end}}
        if random.random() < 0.45:
            return ("delete", start, end), {"delete": collection, "deletes": [{"q": query, "limit": 0}]}
        changes = {"rank": {"$mod": [{"$add": ["$rank", 5]}, RANK_COUNT]}, "total": {"$add": ["$total", 1]}}
        return ("update", start, end), build_update(collection, query, [{"$set": changes}], multi=True)

    async def record_read(self, session: Session, database: str, collection: str, owner: int, delay_s: float) -> None:
        hint, serial = random.choice(["_id_", "_id_", "rank", "tags", "total"]), next(self.serials)
        self.record_event("read_start", owner=owner, serial=serial)
        command = {"find": collection, "hint": hint, "batchSize": random.choice([0, 10, 5000])}
        code, rows = await session.read_rows(database, command, delay_s)
        self.record_event("read", owner=owner, serial=serial, code=code, rows=rows, command=command)

    async def run_collection(self, session: Session, database: str) -> None:
        """Use one collection until an outcome stays unknown, or for 60 steps."""
        owner, status, readers = next(self.serials), "ok", []
        collection = f"rows_{owner}"
        for _ in range(60):
            if status == "unknown" or not self.is_running():
                break
            action = random.choice(["write"] * 4 + ["serial"] * 4 + ["concurrent", "split", "define", "read"] * 2)
            if action == "read":
                readers.append(asyncio.create_task(self.record_read(session, database, collection, owner, 0.5)))
                reply = await session.send_command(database, {"count": collection})
                self.record_event("count", owner=owner, reply=reply)
            elif action == "define" and random.random() < 0.25:
                target = f"rows_{next(self.serials)}"
                await asyncio.gather(*readers)
                command = {"renameCollection": f"{database}.{collection}", "to": f"{database}.{target}"}
                rename_status, _ = await session.run_write("admin", command)
                if rename_status == "unknown":
                    await asyncio.gather(*(session.run_write(database, {"drop": one}) for one in (collection, target)))
                    return
                collection = target if rename_status == "ok" else collection
            elif action == "define":
                name = random.choice(["rank", "tags", "total"])
                index = {"key": {name: 1}, "name": name, "unique": name == "tags"}
                commands: list[Document] = [{"createIndexes": collection, "indexes": [index]}] * 4
                commands += [{"dropIndexes": collection, "index": name}, {"compact": collection}]
                readers.append(asyncio.create_task(session.send_command(database, random.choice(commands))))
            else:
                is_concurrent = action in ("concurrent", "split") and session.driver_name == "nodejs"
                write_count = 1 if action == "write" else random.randint(2, 3)
                writes = [self.generate_write(collection, is_concurrent) for _ in range(write_count)]
                operations, commands = [write[0] for write in writes], [write[1] for write in writes]
                self.record_event("write_start", owner=owner, operations=operations)
                if action == "write":
                    status, replies = await session.run_write(database, commands[0])
                else:
                    mode = action if is_concurrent else "serial"
                    status, replies = await session.run_transaction(database, commands, mode)
                self.record_event("write", owner=owner, status=status, counts=[reply["n"] for reply in replies])
        await asyncio.gather(*readers, *(self.record_read(session, database, collection, owner, 0) for _ in range(3)))
        await session.run_write(database, {"drop": collection})

    async def run_collection_client(self, database: str) -> None:
        session = Session(self)
        while self.is_running():
            await self.run_collection(session, database)

    async def run_move_client(self, databases: Sequence[str]) -> None:
        session = Session(self)
        while self.is_running():
            name = random.choice(databases)
            command = {"moveDatabase": name, "toRegion": random.choice(self.regions), "wait": random.random() < 0.6}
            await session.send_command("admin", command)
            await asyncio.sleep(random.random() * 0.3)
            if random.random() < 0.3:
                await session.send_command("admin", {"cancelMove": name})
            await asyncio.sleep(random.random() * 3)

    async def run_ttl_client(self, database: str) -> None:
        """Raise or remove a TTL before its documents expire, and count them afterwards."""
        session = Session(self)
        while self.is_running():
            collection, due_time = f"ttl_{next(self.serials)}", time.time() + random.choice([0.5, 2, 6])
            index = {"key": {"time": random.choice([1, -1])}, "name": "time", "expireAfterSeconds": 0}
            rows = [{"_id": key, "time": datetime.fromtimestamp(due_time, UTC)} for key in range(20)]
            changes: list[Document] = [
                {"collMod": collection, "index": {"name": "time", "expireAfterSeconds": 3600}},
                {"dropIndexes": collection, "index": "time"},
            ]
            commands = [{"createIndexes": collection, "indexes": [index]}, {"insert": collection, "documents": rows}]
            statuses = [(await session.run_write(database, command))[0] for command in commands]
            await asyncio.sleep(max(0, due_time - time.time() - random.choice([0.1, 1])))
            statuses.append((await session.run_write(database, random.choice(changes)))[0])
            if set(statuses) == {"ok"} and time.time() < due_time - 0.001:
                await asyncio.sleep(due_time - time.time() + random.choice([0, 4]))
                reply = await session.repeat_command(database, {"count": collection})
                self.record_event(
                    "value", promise="permanent_expiry", actual=reply.get("n"), expected=[20], reply=reply
                )
            await session.run_write(database, {"drop": collection})

    async def run_recreation_client(self, name: str) -> None:
        """Recreate a database, its user or both between a write and its retry."""
        admin, roles = Session(self), [{"role": "readWrite", "db": name}]
        create_database = {"createDatabase": name, "region": random.choice(self.regions)}
        await admin.repeat_command("admin", create_database)
        await admin.repeat_command("admin", {"createUser": name, "pwd": "0", "roles": roles})
        session = Session(self, name, "0")
        session.driver_name = "PyMongo"
        while self.is_running():
            key, target = next(self.serials), random.choice(["database", "user", "both"])
            command = build_update("counters", {"_id": key}, {"$inc": {"total": 1}}, upsert=True)
            command |= {"lsid": session.session_id, "txnNumber": Int64(next(session.numbers))}
            if get_code(first_reply := await session.send_command(name, command)):
                await asyncio.sleep(0.2)
                continue
            if target != "user":
                await admin.repeat_command(name, {"dropDatabase": 1})
                create_database["region"] = random.choice(self.regions)
                while get_code(await admin.repeat_command("admin", create_database)) and self.is_running():
                    await asyncio.sleep(0.2)
            if target != "database":
                await admin.repeat_command("admin", {"dropUser": name})
                revocation_time, old_session = time.time(), Session(self, *session.credentials)
                old_session.pools, session.pools = session.pools, old_session.pools
                await admin.repeat_command("admin", {"createUser": name, "pwd": str(key), "roles": roles})
                session.credentials = (name, str(key))
            await session.send_command(name, command)
            reply = await admin.repeat_command(name, {"distinct": "counters", "key": "total", "query": {"_id": key}})
            expected = [[1] if target == "user" else []]
            self.record_event(
                "value", promise="exactly_once", actual=reply.get("values"), expected=expected, reply=reply
            )
            if target != "database":
                await asyncio.sleep(max(0, revocation_time + 10 - time.time()))
                reply = await old_session.send_command(name, {"count": "counters"}, first_reply["port"])
                self.record_event("value", promise="revocation", actual=reply["ok"], expected=[0], reply=reply)

    async def run_clients(self) -> None:
        session, databases = Session(self), ["shared_0", "shared_1", "shared_2"]
        for name in databases:
            await session.repeat_command("admin", {"createDatabase": name, "region": random.choice(self.regions)})
        (self.settings.directory / "started").touch()
        await asyncio.gather(
            *map(self.run_collection_client, databases * 4),
            *map(self.run_ttl_client, databases * 2),
            *(self.run_recreation_client(f"recreated_{index}") for index in range(6)),
            self.run_move_client(databases),
        )


def run_load(settings: LoadSettings) -> None:
    load = Load(settings)
    try:
        asyncio.run(asyncio.wait_for(load.run_clients(), settings.duration_s + 170))
    finally:
        (settings.directory / "events.pickle").write_bytes(pickle.dumps(load.events))


def check_events(events: Sequence[Document]) -> tuple[list[str], Counter[str]]:
    """Return the violations, and the number of checks of each promise."""
    violations: list[str] = []
    counts: Counter[str] = Counter()
    # The last state is that after a write whose outcome is still unknown, if there is one.
    states: defaultdict[int, list[Rows]] = defaultdict(lambda: [{}])
    readable_states: defaultdict[int, dict[int, list[Rows]]] = defaultdict(dict)
    expected_counts: dict[int, list[int]] = {}

    def record_check(promise: str, is_met: bool, event: Document) -> None:
        counts[promise] += 1
        if not is_met:
            violations.append(f"{promise} {event | {'rows': len(event.get('rows', ()))}!s:.700}")

    statuses = defaultdict(list)
    for event in reversed(events):
        if event["kind"] == "write":
            statuses[event["owner"]].append(event["status"])
    for event in events:
        kind, owner = event["kind"], event.get("owner", -1)
        if kind == "write_start" and statuses[owner].pop() != "failed":
            rows, expected_counts[owner] = apply_operations(states[owner][0], event["operations"])
            for candidates in (states[owner], *readable_states[owner].values()):
                candidates.append(rows)
        elif kind == "write" and event["status"] == "ok":
            del states[owner][0]
            record_check("serializability", event["counts"] == expected_counts[owner], event)
        elif kind == "read_start":
            readable_states[owner][event["serial"]] = list(states[owner])
        elif kind == "read":
            candidates, rows = readable_states[owner].pop(event["serial"]), dict(event["rows"])
            is_part = event["code"] != 0 and any(rows.items() <= candidate.items() for candidate in candidates)
            is_correct = len(rows) == len(event["rows"]) and (is_part or rows in candidates)
            record_check("cursor_snapshot" if event["code"] else "durability", is_correct, event)
        elif kind == "count" and event["reply"]["ok"]:
            record_check("exact_statistics", event["reply"]["n"] in map(len, states[owner]), event)
        elif kind == "value":
            record_check(event["promise"], event["actual"] in event["expected"], event)
        elif kind == "request" and event["database"].startswith("shared"):
            codes = {"find": {2}, "dropIndexes": {26, 27}, "collMod": {26, 27}}.get(next(iter(event["command"])), set())
            record_check("error_codes", get_code(event["reply"]) in ACCEPTED_CODES | codes, event)
    return violations, counts


def run_record(cluster: Cluster, fault_names: Sequence[str], fault_count: int, time_scale: float = 1) -> None:
    injector = FaultInjector(cluster, fault_names, time_scale)
    directory, load = injector.record_directory, start_recorded_load(injector, (), run_load)
    inject_concurrent_faults(injector, fault_names, fault_count)
    nodes = list(injector.replicas.values())
    wait_until_ready(nodes)
    failures = [
        f"replica_recovery {node.name} {node.fetch_endpoint('/ready')}" for node in nodes if not node.is_ready()
    ]
    (directory / "healed").touch()
    load.join(180)
    require_condition(load.exitcode == 0, f"the load finishes, but exitcode={load.exitcode} and {failures=}")
    violations, counts = check_events(pickle.loads((directory / "events.pickle").read_bytes()))
    violations += failures + injector.unexpected_exits
    for name in injector.nodes:
        violations += [line for line in (directory / f"{name}.log").read_text().splitlines() if "panic" in line]
    print(f"violation_count={len(violations)}, {violations[:4]}, check_counts={dict(counts)}")
    assert not violations


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=ARGUMENTS)
@pytest.mark.parametrize(
    ("fault_names", "fault_count", "time_scale"), [(ALL_FAULTS, 2, 0.5), ((), 0, 1)], ids=["trigger", "control"]
)
def test_collection_records(
    small_cluster: Cluster, fault_names: Sequence[str], fault_count: int, time_scale: float
) -> None:
    """Every reply agrees with the model under two concurrent faults of any kind.

    Control: the same without faults.
    """
    run_record(small_cluster, fault_names, fault_count, time_scale)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=ARGUMENTS)
def test_collection_records_with_disk_faults(small_cluster: Cluster) -> None:
    """The same with stalled, full, failing, corrupt and replaced disks."""
    run_record(small_cluster, DISK_FAULTS, 3, 0.5)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=ARGUMENTS)
def test_collection_records_with_power_losses(small_cluster: Cluster) -> None:
    """The same if groups of replicas lose their unsynced writes."""
    run_record(small_cluster, ("cut_power", "cut_power", "stop_node", "reset_connections"), 1, 0.7)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=ARGUMENTS)
def test_collection_records_with_short_faults(small_cluster: Cluster) -> None:
    """The same in three regions with frequent faults of up to 3 s."""
    run_record(small_cluster, PROCESS_FAULTS + NETWORK_FAULTS, 2, 0.25)
