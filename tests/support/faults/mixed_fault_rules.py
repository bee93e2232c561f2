"""The clients of test_mixed_faults.py whose requests each have one correct reply, unless a fault explains an error."""

import asyncio
import random
from collections.abc import Coroutine

from bson import Int64

from faults.mixed_fault_load import FAULT_CODES, Client, Load, build_role, build_update, get_batch
from faults.wire_client import get_code
from harness import Document

PASSWORD = "rule-password"
ROLE_PATTERNS = dict.fromkeys(["read", "readWrite", "dbOwner", "userAdmin"], "static_a*") | dict.fromkeys(
    ["clusterMonitor", "backup", "restore"], "admin"
)
# The promise, the database, the command, and the roles that may run it.
PERMISSIONS = [
    ("role_privileges", "static_a", {"find": "none"}, "read readWrite dbOwner backup"),
    ("role_privileges", "static_a", build_update("rows", {"_id": 0}, {"$inc": {"count": 1}}), "readWrite dbOwner"),
    ("role_privileges", "static_a", {"collMod": "rows", "validationLevel": "strict"}, "dbOwner"),
    ("role_privileges", "static_a", {"compact": "rows"}, "dbOwner"),
    (
        "role_privileges",
        "static_a",
        {"insert": "other", "documents": [{}], "bypassDocumentValidation": True},
        "dbOwner",
    ),
    ("role_privileges", "admin", {"cancelMove": "static_a"}, "dbOwner"),
    ("database_isolation", "static_b", {"find": "none"}, "backup"),
    ("database_isolation", "static_b", {"dropDatabase": 1}, ""),
    ("hidden_existence", "missing", {"insert": "rows", "documents": [{}]}, ""),
    ("admin_privileges", "admin", {"serverStatus": 1}, "clusterMonitor"),
    ("admin_privileges", "admin", {"createUser": "other", "pwd": PASSWORD, "roles": [build_role("root", "admin")]}, ""),
    ("admin_privileges", "admin", {"applySchema": "table", "collections": {}}, ""),
    ("user_admin_scope", "admin", {"updateUser": "read", "roles": [build_role("dbOwner", "static_a")]}, ""),
    ("user_admin_scope", "admin", {"dropUser": "backup"}, ""),
    ("session_ownership", "admin", {"killAllSessions": []}, ""),
]


class RuleClient:
    def __init__(self, load: Load) -> None:
        self.load, self.root = load, Client(load)
        self.users = {name: Client(load, name, PASSWORD) for name in [*ROLE_PATTERNS, "importer"]}

    async def check_permissions(self) -> None:
        for promise, database, command, roles in random.sample(PERMISSIONS, 8):
            role = random.choice(list(ROLE_PATTERNS))
            reply = await self.users[role].send_command(database, command) | {"role": role, "command": command}
            self.load.expect_codes(promise, reply, 0 if role in roles.split() else 13)
        self.load.expect_codes("last_root", await self.root.send_command("admin", {"dropUser": "root"}), 20)
        client = Client(self.load, random.choice(["read", "unknown"]), "wrong-password")
        reply = await client.send_command("static_a", {"find": "none"})
        self.load.expect_codes("hidden_existence", reply | {"code": reply.get("loginCode", reply.get("code"))}, 18)
        client = Client(self.load, "read", PASSWORD)
        if (reply := await client.send_command("admin", {"logout": 1}))["ok"]:
            self.load.expect_codes(
                "login_required", await client.send_command("static_a", {"find": "none"}, reply["port"]), 13
            )
        client.close_connections()

    async def check_foreign_ids(self) -> None:
        port, other = self.load.choose_port(), self.users["dbOwner"]
        if (reply := await self.root.send_command("static_a", {"find": "rows", "batchSize": 1}, port))["ok"]:
            get_more = {"getMore": Int64(reply["cursor"]["id"]), "collection": "rows"}
            self.load.expect_codes("session_ownership", await other.send_command("static_a", get_more, port), 13, 43)
        self.root.number += 1
        reply = await self.root.run_statement("static_b", {"insert": "none", "documents": [{}]}, port, True)
        if "recoveryToken" in reply:
            commit = {"commitTransaction": 1} | self.root.build_fields()
            reply = await other.send_command("admin", commit | {"recoveryToken": reply["recoveryToken"]}, port)
            self.load.expect_codes("database_isolation", reply, 13)
            other_port = random.choice(list(set(self.load.ports) - {port}))
            self.load.expect_codes(
                "commit_at_other_front", await self.root.send_command("admin", commit, other_port), 50940
            )

    async def check_revoked_transaction(self) -> None:
        name, port = f"user_{next(self.load.ids)}", self.load.choose_port()
        reply = await self.root.repeat_command("admin", {"usersInfo": "read", "showCredentials": True})
        fields = {"credentials": reply["users"][0]["credentials"], "roles": [build_role("readWrite", "static_b")]}
        if not (await self.root.send_command("admin", {"createUser": name} | fields))["ok"]:
            return
        client = Client(self.load, name, PASSWORD)
        reply = await client.run_statement("static_b", {"insert": "revoked", "documents": [{"_id": name}]}, port, True)
        self.load.expect_codes("copied_credentials", reply | {"code": reply.get("loginCode", reply.get("code"))}, 0)
        if "recoveryToken" in reply:
            commit = {"commitTransaction": 1, "recoveryToken": reply["recoveryToken"]} | client.build_fields()
            command: Document = random.choice([{"dropUser": name}, {"updateUser": name, "roles": []}])
            revocation = asyncio.create_task(self.root.repeat_command("admin", command))
            await asyncio.sleep(random.random() * 0.15)
            code = get_code(await client.send_command("admin", commit, port))
            await revocation
            rows = get_batch(await self.root.repeat_command("static_b", {"find": "revoked", "filter": {"_id": name}}))
            if code in (0, 13, 251):
                self.load.expect_condition(
                    "revoked_transaction" if code else "write_before_revocation",
                    bool(rows) == (code == 0),
                    (name, code),
                )
        client.close_connections()

    async def check_bulk_commands(self) -> None:
        prefix, region = f"bulk_{next(self.load.ids)}_", random.choice(self.load.regions)
        invalid_name = random.choice([prefix + suffix for suffix in ["a" * 63, *' /\\."$*\n']] + ["admin", "local"])
        names = [f"{prefix}c", invalid_name, f"{prefix}a", f"{prefix}b"]
        reply = await self.root.send_command("admin", {"createDatabases": names, "region": region})
        if not reply["ok"]:
            return self.load.expect_codes("bulk_command", reply, 0)
        codes = {names[error["index"]]: error["code"] for error in reply["errors"]}
        self.load.expect_condition("name_validation", invalid_name in codes, reply)
        listed_names = []
        page: Document = {"next": ""}
        while "next" in page:
            command = {"listDatabases": 1, "prefix": prefix, "limit": 2, "after": page["next"]}
            page = await self.root.repeat_command("admin", command)
            listed_names += [entry["name"] for entry in page["databases"]]
        self.load.expect_condition(
            "listing_order", listed_names == sorted(set(listed_names) & set(names)), listed_names
        )
        is_met = all((name in listed_names) != (name in codes) or codes.get(name) in (6, 50, 262) for name in names)
        self.load.expect_condition(
            "bulk_command", is_met and reply["n"] + len(codes) == len(names), (reply, listed_names)
        )

    async def check_automatic_creation(self) -> None:
        name, client = f"auto_{next(self.load.ids)}", self.users["importer"]
        self.load.expect_codes("auto_creation", await client.send_command(name, {"find": "rows"}), 0)
        self.load.expect_codes("missing_database", await self.root.send_command(name, {"find": "rows"}), 26)
        inserts = [client.send_command(name, {"insert": "rows", "documents": [{"_id": index}]}) for index in range(3)]
        ids = {index for index, reply in enumerate(await asyncio.gather(*inserts)) if not get_code(reply)}
        if ids:
            reply = await self.root.repeat_command(name, {"find": "rows"})
            is_met = reply["ok"] and ids <= {row["_id"] for row in get_batch(reply)}
            self.load.expect_condition(
                "auto_creation", is_met and self.load.get_home(reply) == self.load.regions[1], reply
            )

    async def check_contention(self) -> None:
        """Change a document between a transaction's read and its commit."""
        row_id, port, reads_count = next(self.load.ids), self.load.choose_port(), random.random() < 0.5
        increment = build_update("counters", {"_id": row_id}, {"$inc": {"count": 1}}, upsert=True)
        find = {"find": "counters", "filter": {"_id": row_id}, "projection": {"count" if reads_count else "other": 1}}
        self.root.number += 1
        replies = [
            await self.root.send_command("static_b", increment),
            await self.root.run_statement("static_b", find, port, True),
            await self.root.run_statement("static_b", increment, port, False),
            await self.root.send_command("static_b", increment),
        ]
        if any(map(get_code, replies)):
            return
        reply = await self.root.send_command("admin", {"commitTransaction": 1} | self.root.build_fields(), port)
        self.load.expect_codes(
            "conflict_error" if reads_count else "first_attempt_commit", reply, 112 if reads_count else 0
        )
        if get_code(reply) == 112 and "definitions" not in reply["errmsg"]:
            self.load.expect_condition(
                "conflict_error", "counters" in reply["errmsg"] and str(row_id) in reply["errmsg"], reply
            )

    async def check_cursor(self) -> None:
        port, rows = self.load.choose_port(), []
        command = {"find": "rows", "filter": {"_id": {"$gte": 1000}}, "batchSize": 70}
        while (reply := await self.root.send_command("table_1", command, port))["ok"]:
            rows += get_batch(reply)
            is_prefix = [row["_id"] for row in rows] == list(range(1000, 1000 + len(rows)))
            is_complete = reply["cursor"]["id"] or len(rows) == 300
            is_met = is_prefix and is_complete and len({row["total"] for row in rows}) == 1
            self.load.expect_condition("cursor_snapshot", is_met, rows)
            if not reply["cursor"]["id"]:
                return
            command = {"getMore": Int64(reply["cursor"]["id"]), "collection": "rows", "batchSize": 70}
            await asyncio.sleep(0.1)
        self.load.expect_codes("move_switch", reply, 43)

    async def run_checks(self) -> None:
        checks = [getattr(self, name) for name in dir(self) if name.startswith("check_")]
        while self.load.is_running():
            await random.choice(checks)()

    async def run_timestamp_writes(self) -> None:
        update, previous = {"$currentDate": {"time": {"$type": "timestamp"}}}, None
        command = {"findAndModify": "times", "query": {"_id": 0}, "update": update, "upsert": True, "new": True}
        while self.load.is_running():
            reply = await self.root.send_command("list_0", command)
            if get_code(reply) not in FAULT_CODES | {14031}:
                self.load.expect_condition("timestamp_order", not previous or reply["value"]["time"] > previous, reply)
                previous = reply["value"]["time"]
            await asyncio.sleep(0.1)


async def create_rule_clients(load: Load) -> list[Coroutine]:
    root = Client(load)
    for role, pattern in ROLE_PATTERNS.items():
        await root.repeat_command("admin", {"createUser": role, "pwd": PASSWORD, "roles": [build_role(role, pattern)]})
    fields = {"pwd": PASSWORD, "roles": [build_role("dbOwner", "auto_*")], "autoCreateRegion": load.regions[1]}
    await root.repeat_command("admin", {"createUser": "importer"} | fields)
    await root.repeat_command("static_a", {"insert": "rows", "documents": [{"_id": index} for index in range(5)]})
    return [RuleClient(load).run_timestamp_writes(), *(RuleClient(load).run_checks() for _ in range(4))]
