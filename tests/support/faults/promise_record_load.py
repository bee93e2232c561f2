"""The clients of test_promise_records.py: statement order, queries, limits, erasure, and write chains across
overrides.
"""

import asyncio
import itertools
import os
import pickle
import random
import string
import time

import bson

from faults.mixed_fault_load import Client, DriverConnection, Load, LoadSettings, build_update, get_batch
from faults.wire_client import get_code
from harness import Document

MAX_DATABASE_BYTES = 12_000_000
QUERY_ROW_COUNT = 400
QUERY_INDEXES: list[Document] = [
    {"key": {"rank": 1}},
    {"key": {"tags": 1, "rank": -1}},
    {"key": {"rank": -1, "label": 1}},
    {"key": {"items.size": 1, "items.count": -1}},
    {"key": {"label": -1}, "sparse": True},
    {"key": {"label": 1}, "collation": {"locale": "en", "strength": 2}},
    {"key": {"tags": -1}, "partialFilterExpression": {"rank": {"$gt": 4}}},
]


def generate_marker() -> str:
    return "".join(random.choices(string.ascii_uppercase, k=24))


def generate_row() -> Document:
    row = {
        "rank": random.choice([int, float, bson.Int64])(random.randrange(10)),
        "tags": random.choice([random.randrange(9), None, random.sample(range(9), random.randrange(4))]),
        "label": random.choice(["a", "A", "ab", "b", "B", None, 3]),
        "items": [{"size": random.randrange(5), "count": random.randrange(5)} for _ in range(random.randrange(3))],
    }
    return {name: value for name, value in row.items() if name == "items" or random.random() < 0.9}


def generate_filter(depth: int = 0) -> Document:
    value = random.randrange(9)
    if depth < 2 and random.random() < 0.45:
        return {random.choice(["$and", "$and", "$or"]): [generate_filter(depth + 1) for _ in range(2)]}
    condition = random.choice([value, None, {"$in": [value, 2, None]}, {"$gt": value, "$lte": value + 2}])
    return random.choice(
        [
            {random.choice(["rank", "tags", "items.size"]): condition},
            {random.choice(["rank", "tags"]): condition},
            {"label": random.choice(["a", None, {"$regex": "^a"}, {"$exists": True}, {"$gte": "B"}])},
            {"items": {"$elemMatch": {"size": value % 5, "count": {"$gte": 2}}}},
            {"_id": {"$gte": value * 40, "$lt": value * 40 + 50}},
        ]
    )


def generate_command() -> Document:
    """The reply of each command is independent of its plan."""
    query, first_id = generate_filter(), random.randrange(QUERY_ROW_COUNT)
    order = {name: random.choice([1, -1]) for name in (random.choice(["rank", "label", "_id"]), "_id")}
    update = random.choice(
        [
            {"$set": generate_row()},
            {"$inc": {"total": 1}},
            {"$unset": {"label": 1}},
            {"$push": {"items": {"$each": [{"size": first_id % 5, "count": 1}], "$slice": -3}}},
            {"$pull": {"items": {"size": first_id % 5}}},
        ]
    )
    upserts = [{"q": {"_id": first_id + index}, "u": generate_row(), "upsert": True} for index in range(40)]
    group = {"$group": {"_id": "$label", "total": {"$sum": "$total"}, "count": {"$sum": 1}}}
    find = {"find": "rows", "filter": query, "sort": order, "skip": random.randrange(3), "limit": 8}
    return random.choice(
        [
            find,
            find | {"batchSize": random.choice([2, 100])},
            {"aggregate": "rows", "pipeline": [{"$match": query}, group, {"$sort": {"_id": 1}}], "cursor": {}},
            {"aggregate": "rows", "pipeline": [{"$match": query}, {"$count": "count"}], "cursor": {}},
            {"findAndModify": "rows", "query": query, "sort": order, "update": update, "new": True},
            {"delete": "rows", "deletes": [{"q": {"$and": [query, generate_filter()]}, "limit": 0}]},
            {"update": "rows", "updates": upserts},
            build_update("rows", query, update, multi=True),
        ]
    )


def summarize_reply(reply: Document) -> Document:
    return {name: reply[name] for name in ("n", "nModified", "upserted", "value", "documents") if name in reply}


class RecordLoad(Load):
    async def run_order_client(self, driver_name: str) -> None:
        """Send a transaction's statements in a known order on several connections, without awaiting replies."""
        client = Client(self, driver_name=driver_name)
        while self.is_running():
            port = self.choose_port("order")
            connections = [DriverConnection(port, "root", client.password) for _ in range(6)]
            for connection in connections:
                connection.driver_name = driver_name
            for _ in range(15):
                pings = await asyncio.gather(*(one.run_command("admin", {"ping": 1}, 2) for one in connections))
                if any(map(get_code, pings)) or not await self.send_ordered_statements(client, connections):
                    break
            for connection in connections:
                connection.close()
            await asyncio.sleep(0.2)

    async def send_ordered_statements(self, client: Client, connections: list[DriverConnection]) -> bool:
        """Return whether every connection has answered."""
        random.shuffle(connections)
        client.number += 1
        row_id = next(self.ids)
        for index, connection in enumerate(connections[:-1]):
            command = build_update("rows", {"_id": row_id}, {"$push": {"values": index}}, upsert=True)
            command["let"] = {"padding": bytes(random.choice([0, 0, 5000, 20_000]))}
            connection.send_request(
                "order", command | client.build_fields(index == 0 or client.driver_name == "nodejs")
            )
        connections[-1].send_request("admin", {"commitTransaction": 1} | client.build_fields())
        receipts = (asyncio.wait_for(connection.receive_reply(), 4) for connection in connections)
        replies = await asyncio.gather(*receipts, return_exceptions=True)
        codes = [get_code(reply) if isinstance(reply, dict) else -1 for reply in replies]
        self.record_event("order", id=row_id, codes=codes, driver_name=client.driver_name, port=connections[0].port)
        await asyncio.sleep(0.03)
        return -1 not in codes

    async def run_query_client(self, database: str) -> None:
        client = Client(self)
        while self.is_running():
            transaction_id, commands = next(self.ids), [generate_command() for _ in range(random.randint(1, 4))]
            append = build_update("order", {"_id": 0}, {"$push": {"ids": transaction_id}}, upsert=True)
            start_time = time.monotonic()
            outcome, replies = await client.run_transaction(database, [*commands, append], "serial")
            steps = list(zip(commands, map(summarize_reply, replies), strict=False))
            fields = {"id": transaction_id, "outcome": outcome, "steps": steps, "start": start_time}
            self.record_event("query", database=database, **fields)
            await asyncio.sleep(0.04)

    async def run_index_client(self, database: str) -> None:
        client = Client(self)
        while self.is_running():
            number = random.randrange(len(QUERY_INDEXES))
            index = QUERY_INDEXES[number] | {"name": f"index_{number}"}
            commands: list[Document] = [
                {"createIndexes": "rows", "indexes": [index]},
                {"dropIndexes": "rows", "index": index["name"]},
            ]
            await client.send_command(database, random.choice([*commands, commands[0], {"compact": "rows"}]))
            totals = {"$group": {"_id": 0, "count": {"$sum": 1}, "size": {"$sum": {"$bsonSize": "$$ROOT"}}}}
            lookup = {"$lookup": {"from": "rows", "pipeline": [totals], "as": "totals"}}
            pipeline = [{"$collStats": {"storageStats": {}}}, lookup, {"$unwind": "$totals"}]
            reply = await client.send_command(database, {"aggregate": "rows", "pipeline": pipeline, "cursor": {}})
            self.expect_codes("exact_statistics", reply, 0, 26)
            for row in get_batch(reply) if reply["ok"] else []:
                is_exact = all(row["storageStats"][name] == row["totals"][name] for name in ("count", "size"))
                self.expect_condition("exact_statistics", is_exact, row)
            await asyncio.sleep(0.2)

    async def run_limit_client(self) -> None:
        client = Client(self)
        nested: Document = {}
        for _ in range(105):
            nested = {"level": nested}
        while self.is_running():
            ids = [next(self.ids) for _ in range(random.choice([1, 12]))]
            insert = {"insert": "rows", "documents": [{"_id": value, "body": bytes(100_000)} for value in ids]}
            if random.random() < 0.5:
                outcome, _ = await client.run_write("limits", insert)
            else:
                outcome, _ = await client.run_transaction("limits", [insert], "serial")
            if outcome == "failed":
                reply = await client.send_command("limits", {"count": "rows", "query": {"_id": {"$in": ids}}})
                self.expect_condition("refused_write", not reply.get("n"), (ids, reply))
            if (reply := await client.send_command("limits", {"dbStats": 1}))["ok"]:
                self.expect_condition("database_size_limit", reply["totalSize"] <= MAX_DATABASE_BYTES, reply)
            if random.random() < 0.1:
                deletes = [{"q": {"_id": {"$mod": [3, random.randrange(3)]}}, "limit": 0}]
                reply = await client.send_command("limits", {"delete": "rows", "deletes": deletes})
                self.expect_condition("database_size_limit", "max_database_bytes" not in str(reply), reply)
            row, code = random.choice([(nested, 15), ({"_id": "x" * 17_000}, 17280)])
            self.expect_codes(
                "document_limits", await client.send_command("order", {"insert": "none", "documents": [row]}), code
            )
            await asyncio.sleep(0.5)

    async def write_markers(self, client: Client, database: str) -> dict[str, str]:
        """Return the kind of write that contains each marker. The outcomes of the writes do not matter."""
        markers = {kind: generate_marker() for kind in ("id", "key", "reply", "error", "upsert", "large", "commit")}
        large_rows = {
            kind: [{"key": f"{markers[kind]}{index}", "body": os.urandom(400) + bytes(9000)} for index in range(130)]
            for kind in ("large", "commit")
        }
        modify = {"findAndModify": "rows", "query": {"_id": 1}, "upsert": True, "new": True}
        commands: list[Document] = [
            {"createIndexes": "rows", "indexes": [{"key": {"key": 1}, "name": "key"}]},
            {"insert": "rows", "documents": [{"_id": markers["id"], "key": markers["key"]}]},
            modify | {"update": {"key": markers["reply"]}},
            {"insert": "rows", "documents": [{"_id": markers["error"]}] * 2},
            build_update("rows", {"_id": markers["upsert"]}, {"key": 0}, upsert=True),
            {"insert": "rows", "documents": large_rows["large"], "maxTimeMS": random.choice([0, 10, 25, 50])},
        ]
        for command in random.sample(commands, len(commands)):
            client.session_id = Client(self).session_id
            await client.send_command(database, command | client.take_write_fields(), self.choose_port(database), 40)
            if random.random() < 0.25:
                move = {"moveDatabase": database, "toRegion": random.choice(self.regions), "wait": False}
                await client.send_command("admin", move)
        await client.run_transaction(database, [{"insert": "rows", "documents": large_rows["commit"]}], "serial")
        return {marker: kind for kind, marker in markers.items()}

    async def run_erasure_client(self) -> None:
        client = Client(self)
        while self.is_running():
            database, action = f"erased_{next(self.ids)}", random.choice(["drop", "move", "delete", "drop_collection"])
            await client.repeat_command("admin", {"createDatabase": database, "region": random.choice(self.regions)})
            markers = await self.write_markers(client, database)
            await asyncio.sleep(random.choice([0, 0, 3]))
            commands_by_action: dict[str, list[Document]] = {
                "drop": [{"dropDatabase": 1}],
                "move": [{"moveDatabase": database, "toRegion": random.choice(self.regions)}],
                "delete": [{"delete": "rows", "deletes": [{"q": {}, "limit": 0}]}, {"compact": "rows"}],
                "drop_collection": [{"drop": "rows"}, {"compact": "rows"}],
            }
            commands = commands_by_action[action]
            if "purges" in self.settings.workloads and len(commands) == 2:
                # Without `compact`, stored replies keep their values for 35 minutes.
                markers = {marker: kind for marker, kind in markers.items() if kind not in ("reply", "error", "upsert")}
                commands.pop()
                if random.random() < 0.5:
                    index = {"key": {"date": 1}, "name": "date", "expireAfterSeconds": 8}
                    update = build_update("rows", {}, {"$currentDate": {"date": True}}, multi=True)
                    action, commands = "expiry", [update, {"createIndexes": "rows", "indexes": [index]}]
            target = "admin" if action == "move" else database
            codes = [get_code(await client.repeat_command(target, command)) for command in commands]
            if not any(codes):
                self.record_event("erasure", database=database, action=action, markers=markers)

    async def append_link(self, client: Client, database: str, port: int = 0) -> int:
        """Append a link to a chain, and record its predecessors."""
        # The server draws the id, so that a write that runs again after its loss adds a different link.
        ids = {"$concatArrays": [{"$ifNull": ["$ids", []]}, [{"$rand": {}}]]}
        update = [{"$set": {"ids": {"$slice": [ids, -30]}}}]
        command = {"findAndModify": "chain", "query": {"_id": 0}, "update": update, "upsert": True, "new": True}
        reply = await client.send_command(database, command | client.take_write_fields(), port, 8 if port else 1.5)
        if reply["ok"]:
            fields = {"ids": reply["value"]["ids"], "home": self.get_home(reply), "start": reply["start"]}
            self.record_event("link", database=database, **fields)
        return get_code(reply)

    async def run_chain_writer(self, names: list[str]) -> None:
        client = Client(self)
        while self.is_running():
            await self.append_link(client, random.choice(names))
            await asyncio.sleep(0.04)

    async def run_chain_owner(self, names: list[str], index: int) -> None:
        """Move the database `names[index]`, and sometimes replace it with one of a new name."""
        client = Client(self)
        while self.is_running():
            database, region = names[index], random.choice(self.regions)
            if random.random() < 0.08 or await self.append_link(client, database) in (26, 96):
                if random.random() < 0.7:
                    self.record_event("drop_attempt", database=database)
                    if (await client.send_command(database, {"dropDatabase": 1}))["ok"]:
                        self.record_event("drop", database=database)
                database = f"chain_{next(self.ids)}"
                reply = await client.send_command("admin", {"createDatabase": database, "region": region})
                self.record_event("creation", database=database, code=get_code(reply))
                names[index] = database
            else:
                command = {"moveDatabase": database, "toRegion": region, "wait": random.random() < 0.5}
                await client.send_command("admin", random.choice([command] * 5 + [{"cancelMove": database}]))
            await asyncio.sleep(random.random() * (0.3, 2, 10)[index % 3])

    async def read_final_chain(self, database: str, semaphore: asyncio.Semaphore) -> None:
        async with semaphore:
            client = Client(self)
            codes = [await self.append_link(client, database, ports[0]) for ports in self.settings.front_ports.values()]
            codes += [await self.append_link(client, database, port) for port in self.ports if -1 not in codes]
            reply = await client.send_command(database, {"dropDatabase": 1}, timeout_s=20)
            self.record_event("final_chain", database=database, codes=codes, drop_code=get_code(reply))
            client.close_connections()

    async def read_final_rows(self, client: Client, database: str) -> None:
        description = await client.repeat_command("admin", {"describeDatabase": database})
        fields = {"home": description.get("region")}
        for collection in ("rows", "order"):
            reply = await client.repeat_command(database, {"find": collection, "batchSize": 100_000})
            fields[collection] = get_batch(reply) if reply["ok"] else []
        self.record_event("final", database=database, **fields)

    async def run_workloads(self) -> None:
        client, directory, chains = Client(self), self.settings.directory, [f"chain_a{index}" for index in range(18)]
        queries = ["query_0", "query_1"]
        names = chains if "chains" in self.settings.workloads else ["order", "limits", *queries]
        for name, region in zip(names, itertools.cycle(self.regions)):
            await client.repeat_command("admin", {"createDatabase": name, "region": region})
        self.start_time = time.monotonic()
        (directory / "started").touch()
        if names is chains:
            clients = [self.run_chain_writer(chains) for _ in range(24)]
            clients += [self.run_chain_owner(chains, index) for index in range(len(chains))]
            for name in chains:
                self.record_event("creation", database=name, code=0)
        else:
            clients = [*map(self.run_order_client, ["nodejs", "PyMongo|async"]), self.run_move_client(names)]
            clients += [*map(self.run_query_client, queries * 3), *map(self.run_index_client, queries)]
            clients += [self.run_limit_client() for _ in range(3)] + [self.run_erasure_client() for _ in range(6)]
        tasks = list(map(asyncio.create_task, clients))
        while not (directory / "healed").exists():
            await asyncio.sleep(0.2)
        await asyncio.wait_for(asyncio.gather(*tasks), 70)
        (directory / "finished").touch()
        while not (directory / "scanned").exists():
            await asyncio.sleep(0.2)
        moves = await client.repeat_command("admin", {"listMoves": 1})
        self.expect_condition("interrupted_move", not moves["moves"], moves)
        semaphore = asyncio.Semaphore(16)
        created = [event["database"] for event in self.events if event["kind"] == "creation"]
        await asyncio.gather(*(self.read_final_chain(name, semaphore) for name in created))
        erased = [event["database"] for event in self.events if event["kind"] == "erasure"]
        for name in [] if names is chains else ["order", *queries, *erased]:
            await self.read_final_rows(client, name)


def run_load(settings: LoadSettings) -> None:
    load = RecordLoad(settings)
    with load.request_log:
        asyncio.run(load.run_workloads())
    (settings.directory / "events.pickle").write_bytes(pickle.dumps(load.events))
