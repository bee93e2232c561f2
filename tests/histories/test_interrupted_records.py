# mypy: disable-error-code="arg-type, assignment, dict-item, operator, return-value"
"""Checks a record of interrupted, repeated and evicted requests under small limits and random faults.

Needs `cc` and `unshare` on PATH. The tests run only when named, and read the environment variables of
test_mixed_faults.py.
"""

import asyncio
import graphlib
import itertools
import pickle
import random
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from multiprocessing import get_context
from typing import Any

import pytest
from bson import Int64

from faults.disk_faults import wait_until_ready
from faults.fronts import read_root_password
from faults.wire_client import Connection, Reply, build_transaction_fields, create_session_id, get_code
from harness import Cluster, require_condition
from scenarios.mixed_faults import (
    ALL_FAULTS,
    CLUSTER_ARGUMENTS,
    LOAD_DURATION_S,
    FaultInjector,
    prepare_record,
)

pytestmark = pytest.mark.own_process

DATABASE_NAMES = [f"user_{index}" for index in range(4)]
KEY_COUNT = 8
ROW_COUNT = 4200
SMALL_LIMITS = (
    *("--set", "limits.max_database_version_bytes=4194304"),
    *("--set", "limits.max_worker_transaction_bytes=8388608"),
    *("--set", "limits.max_transaction_duration_ms=1500"),
    *("--set", "limits.cursor_idle_timeout_ms=1500"),
    *("--set", "front.max_sessions=8"),
    *("--set", "front.max_cursors=8"),
    *("--set", "front.request_timeout_ms=3000"),
)
# Matches every document, after several milliseconds.
SLOW_FILTER = {"$expr": {"$gte": [{"$sum": {"$range": [0, {"$add": [200_000, "$_id"]}]}}, 0]}}
EXPECTED_CODES = {-3, -2, -1, 0, 6, 43, 50, 91, 112, 133, 146, 225, 251, 261, 462, 11601, 13436, 14031}


@dataclass
class Operation:
    """One transaction or write, which appends `token` to the lists `keys`."""

    database: str
    token: int
    keys: list[int]
    start_time: float = field(default_factory=time.monotonic)
    acknowledgement_time: float | None = None
    # The key and the list of each read, without the operation's own token.
    reads: list[tuple[int, list[int]]] = field(default_factory=list)
    # The replies to all attempts of the commit or write.
    outcomes: list[Reply] = field(default_factory=list)
    is_transaction: bool = False


@dataclass
class Record:
    operations: list[Operation] = field(default_factory=list)
    # The database, the runs of equal tokens, the number of rows, and whether the ids were consecutive and complete.
    scans: list[tuple[str, list[int], int, bool]] = field(default_factory=list)
    reply_counts: Counter[tuple[str, int]] = field(default_factory=Counter)
    unexpected_replies: list[tuple[str, Reply]] = field(default_factory=list)


def has_label(reply: Reply, label: str) -> bool:
    return label in reply.get("errorLabels", ())


class RecordingClient:
    def __init__(self, record: Record, ports: dict[str, list[int]], password: str) -> None:
        self.record, self.regions = record, list(ports)
        self.connections = [Connection(port, "root", password) for port in itertools.chain(*ports.values())]
        self.session_id, self.number = create_session_id(), 0
        self.earlier_requests: list[tuple[Operation, str, dict[str, Any]]] = []

    async def run_command(
        self, connection: Connection, database: str, command: dict[str, Any], interruption_rate: float = 0.05
    ) -> Reply:
        """Interrupt the command by `maxTimeMS` and by a closed connection, each at `interruption_rate`."""
        timeout_s = random.uniform(0.001, 0.04) if connection.writer and random.random() < interruption_rate else 5
        if random.random() < interruption_rate:
            command = command | {"maxTimeMS": random.randint(1, 40)}
        reply, name = await connection.run_command(database, command, timeout_s), next(iter(command))
        self.record.reply_counts[name, get_code(reply)] += 1
        is_unlabeled = get_code(reply) in (112, 251) and not has_label(reply, "TransientTransactionError")
        if get_code(reply) not in EXPECTED_CODES or is_unlabeled:
            self.record.unexpected_replies.append((name, reply))
        return reply

    def create_operation(self, key_count: int) -> Operation:
        self.number += 1
        keys = random.sample(range(KEY_COUNT), key_count)
        operation = Operation(random.choice(DATABASE_NAMES), len(self.record.operations), keys)
        self.record.operations.append(operation)
        return operation

    async def send_attempt(
        self, connection: Connection, operation: Operation, database: str, command: dict[str, Any]
    ) -> None:
        reply = await self.run_command(connection, database, command, 0.15)
        if value := reply.pop("value", None):
            reply["last_token"] = value["tokens"][-1]
            operation.reads.append((value["_id"], value["tokens"][:-1]))
        operation.outcomes.append(reply)
        if get_code(reply) == 0 and operation.acknowledgement_time is None:
            operation.acknowledgement_time = time.monotonic()

    async def send_attempts(
        self, connection: Connection, operation: Operation, database: str, command: dict[str, Any]
    ) -> None:
        """Repeat `command` whatever its reply is, and sometimes also a command with an earlier txnNumber."""
        for _ in range(random.randint(1, 3)):
            await self.send_attempt(connection, operation, database, command)
            connection = random.choice([connection, random.choice(self.connections)])
        if self.earlier_requests and random.random() < 0.3:
            await self.send_attempt(random.choice(self.connections), *random.choice(self.earlier_requests[-8:]))
        self.earlier_requests = [*self.earlier_requests[-8:], (operation, database, command)]

    def build_update(self, operation: Operation) -> dict[str, Any]:
        size_bytes = random.choices([0, 70_000, 1_100_000], [90, 7, 3])[0]
        return {"$push": {"tokens": operation.token}, "$set": {"body": bytes(size_bytes)}}

    def build_filter(self, keys: list[int]) -> dict[str, Any]:
        return {"_id": {"$in": keys}} | (SLOW_FILTER if random.random() < 0.1 else {})

    async def run_write(self) -> None:
        operation = self.create_operation(1)
        query, update = self.build_filter(operation.keys), self.build_update(operation)
        command = random.choice(
            [
                {"findAndModify": "lists", "query": query, "update": update, "new": True},
                {"update": "lists", "updates": [{"q": query, "u": update}]},
            ]
        ) | {"lsid": self.session_id, "txnNumber": Int64(self.number)}
        await self.send_attempts(random.choice(self.connections), operation, operation.database, command)

    async def run_transaction(self) -> None:
        operation, connection = self.create_operation(2), random.choice(self.connections)
        operation.is_transaction = True
        commands: list[dict[str, Any]] = [
            {"find": "lists", "filter": self.build_filter([key]), "projection": {"tokens": 1}}
            for key in random.sample(range(KEY_COUNT), random.choice([0, 1, 3]))
        ]
        for key in operation.keys:
            update = {"q": self.build_filter([key]), "u": self.build_update(operation)}
            commands.append({"update": "lists", "updates": [update]})
        if random.random() < 0.05:
            update = {"q": {}, "u": {"$set": {"token": operation.token}}, "multi": True}
            commands.append({"update": "rows", "updates": [update]})
        for index, command in enumerate(commands):
            fields = build_transaction_fields(self.session_id, self.number, is_first=index == 0)
            reply = await self.run_command(connection, operation.database, command | fields, 0.02)
            if get_code(reply) != 0:
                return
            operation.reads += [(row["_id"], row["tokens"]) for row in reply.get("cursor", {}).get("firstBatch", [])]
            await asyncio.sleep(random.uniform(1, 2) if random.random() < 0.01 else 0)
        commit = {"commitTransaction": 1, "recoveryToken": reply["recoveryToken"]}
        await self.send_attempts(
            connection, operation, "admin", commit | build_transaction_fields(self.session_id, self.number)
        )

    async def run_scan(self) -> None:
        database, connection = random.choice(DATABASE_NAMES), random.choice(self.connections)
        command: dict[str, Any] = {"find": "rows", "batchSize": 600}
        rows, is_finished = [], False
        while not is_finished and get_code(reply := await self.run_command(connection, database, command, 0)) == 0:
            cursor = reply["cursor"]
            rows += cursor.get("firstBatch", cursor.get("nextBatch"))
            command, is_finished = {"getMore": cursor["id"], "collection": "rows", "batchSize": 600}, not cursor["id"]
            await asyncio.sleep(random.random() * 0.3)
        is_complete = [row["_id"] for row in rows] == list(range(ROW_COUNT if is_finished else len(rows)))
        tokens = [token for token, _ in itertools.groupby(row["token"] for row in rows)]
        self.record.scans.append((database, tokens, len(rows), is_complete))

    async def kill_operations(self) -> None:
        connection = random.choice(self.connections)
        reply = await self.run_command(connection, "admin", {"currentOp": 1, "active": True}, 0)
        if operations := reply.get("inprog"):
            await self.run_command(connection, "admin", {"killOp": 1, "op": random.choice(operations)["opid"]}, 0)
        await asyncio.sleep(0.03)

    async def compact_database(self) -> None:
        await self.run_command(random.choice(self.connections), random.choice(DATABASE_NAMES), {"compact": "lists"})
        await asyncio.sleep(0.1)

    async def move_database(self) -> None:
        command = {"moveDatabase": random.choice(DATABASE_NAMES), "toRegion": random.choice(self.regions)}
        reply = await random.choice(self.connections).run_command("admin", command, 5)
        self.record.reply_counts["moveDatabase", get_code(reply)] += 1
        await asyncio.sleep(1)


def record_load(ports: dict[str, list[int]], password: str, deadline: float) -> Record:
    record = Record()

    async def repeat_action(action_names: Sequence[str]) -> None:
        client = RecordingClient(record, ports, password)
        while time.monotonic() < deadline:
            await getattr(client, random.choice(action_names))()
            await asyncio.sleep(0.02)

    async def run_clients() -> None:
        actions = [["run_write", "run_transaction"]] * 24 + [["run_scan"]] * 4
        await asyncio.gather(
            *map(repeat_action, [*actions, ["kill_operations"], ["compact_database"], ["move_database"]])
        )

    asyncio.run(run_clients())
    return record


def find_outcome_violations(operation: Operation, lists: dict[int, list[int]]) -> list[str]:
    counts = [lists[key].count(operation.token) for key in operation.keys]
    is_rejected = all(has_label(reply, "NoWritesPerformed") or get_code(reply) < -1 for reply in operation.outcomes)
    conditions = {
        "exactly_once": max(counts) > 1
        or any(reply.get("last_token", operation.token) != operation.token for reply in operation.outcomes),
        "atomic_commit": min(counts) != max(counts),
        "durability": operation.acknowledgement_time is not None and not all(counts),
        "outcome_retention": any(counts)
        and any(has_label(reply, "TransientTransactionError") for reply in operation.outcomes),
        "refused_write": any(counts) and is_rejected,
        "snapshot_read": any(lists[key][: len(tokens)] != tokens for key, tokens in operation.reads),
    }
    return [promise for promise, is_violated in conditions.items() if is_violated]


def find_dependency_cycle(operations: list[Operation], lists: dict[int, list[int]]) -> list[object]:
    """Return a cycle of the write, read and real-time orders. A node is a token, or a time in a tuple."""
    sorter: graphlib.TopologicalSorter[object] = graphlib.TopologicalSorter()
    for tokens in lists.values():
        for earlier, later in itertools.pairwise(tokens):
            sorter.add(later, earlier)
    times = set()
    for operation in operations:
        times.add(operation.start_time)
        sorter.add(operation.token, (operation.start_time,))
        if operation.acknowledgement_time is not None:
            times.add(operation.acknowledgement_time)
            sorter.add((operation.acknowledgement_time,), operation.token)
        for key, tokens in operation.reads:
            sorter.add(operation.token, *tokens[-1:])
            for token in set(lists[key][len(tokens) : len(tokens) + 1]) - {operation.token}:
                sorter.add(token, operation.token)
    for earlier_time, later_time in itertools.pairwise(sorted(times)):
        sorter.add((later_time,), (earlier_time,))
    try:
        sorter.prepare()
    except graphlib.CycleError as error:
        return [node for node in error.args[1] if isinstance(node, int)]
    return []


def find_violations(cluster: Cluster, record: Record) -> dict[str, list[object]]:
    violations, client = defaultdict(list), cluster.connect_client()
    for name in DATABASE_NAMES:
        lists = {row["_id"]: row["tokens"] for row in client[name].lists.find({}, {"tokens": 1})}
        operations = [operation for operation in record.operations if operation.database == name]
        for operation in operations:
            for promise in find_outcome_violations(operation, lists):
                violations[promise].append((operation.token, operation.start_time, operation.outcomes))
        if cycle := find_dependency_cycle(operations, lists):
            violations["serializability"].append(cycle)
        committed_tokens = {-1, *itertools.chain(*lists.values())}
        for database, tokens, row_count, is_complete in record.scans:
            if database == name and (len(tokens) > 1 or not is_complete or set(tokens) - committed_tokens):
                violations["cursor_snapshot"].append((database, tokens, row_count))
    if record.unexpected_replies:
        violations["error_codes"] = record.unexpected_replies
    return violations


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=(*CLUSTER_ARGUMENTS, *SMALL_LIMITS))
@pytest.mark.parametrize("concurrent_fault_count", [2, 0], ids=["trigger", "control"])
def test_interrupted_record(small_cluster: Cluster, concurrent_fault_count: int) -> None:
    """Interrupted, evicted and repeated requests stay serializable and report true outcomes under random faults.

    Control: the same without faults.
    """
    injector = FaultInjector(small_cluster, ALL_FAULTS, time_scale=0.4)
    prepare_record(injector)
    small_cluster.client = small_cluster.connect_client()
    for name in DATABASE_NAMES:
        database = small_cluster.create_named_database(name)
        database.lists.insert_many([{"_id": key, "tokens": []} for key in range(KEY_COUNT)])
        database.rows.insert_many([{"_id": index, "token": -1} for index in range(ROW_COUNT)])
    deadline = time.monotonic() + LOAD_DURATION_S
    with ProcessPoolExecutor(1, get_context("spawn")) as processes, ThreadPoolExecutor(4) as threads:
        load = processes.submit(record_load, injector.front_ports, read_root_password(small_cluster), deadline)
        list(threads.map(lambda _: injector.inject_faults(ALL_FAULTS, deadline), range(concurrent_fault_count)))
        record = load.result()
    (injector.record_directory / "record.pickle").write_bytes(pickle.dumps(record))
    injector.restart_exited_nodes()
    require_condition(wait_until_ready(list(injector.replicas.values())), "all nodes are ready after the faults")
    time.sleep(5)
    violations = find_violations(small_cluster, record)
    panics = [path.name for path in injector.record_directory.glob("*.log") if "panic" in path.read_text()]
    if panics or injector.unexpected_exits:
        violations["no_panic"] = [*panics, *injector.unexpected_exits]
    acknowledged_count = sum(operation.acknowledgement_time is not None for operation in record.operations)
    require_condition(violations or acknowledged_count > 100, "over 100 writes were acknowledged")
    summary = {promise: (len(details), str(details[0])[:900]) for promise, details in violations.items()}
    reply_counts = " ".join(f"{name}/{code}={count}" for (name, code), count in sorted(record.reply_counts.items()))
    print(f"violations={summary}, {acknowledged_count=}, replies: {reply_counts}")
    assert not violations
