"""Clients for expiry, timestamps, large commits, restores and control commands that time out.

Each uses databases of its own. A version or id that a client writes is never written again.
"""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from harness import Client, Database, Document
from promises.bench_load import run_with_uri
from promises.control_clients import StepClient
from promises.history import (
    LARGE_ROW_COUNT,
    NO_REPLY,
    OK,
    RESTORED_COLLECTIONS,
    RESTORED_ROW_COUNT,
    Request,
    Step,
    append_record,
)
from promises.recorder import connect_client

SESSION_LIFETIME_S = 0.6
LARGE_ROW_BYTES = 600
RESTORE_TIMEOUT_S = 120
CONTROL_SOCKET_TIMEOUT_MS = 1_500
COUNT_BY_VERSION: list[Document] = [{"$group": {"_id": "$version", "n": {"$sum": 1}}}]
# The index in the list of regions of each database's first home.
HOME_INDEXES = {"large": 0, "restored": 1, "expiry": 1, "timestamps": 2}


def get_backup_path(directory: Path, version: int) -> Path:
    return directory / f"version-{version}.backup"


def create_feature_databases(directory: Path, prefix: str, uris: dict[str, str]) -> None:
    """Leaves version 0 in the large database, and version 1 of the two backups in the restored one."""

    def create_database(suffix: str) -> None:
        region = list(uris)[HOME_INDEXES[suffix] % len(uris)]
        with connect_client(uris[region]) as client:
            database = client[f"{prefix}_{suffix}"]
            client.admin.command("createDatabase", database.name, region=region)
            if suffix == "expiry":
                database.sessions.create_index("expires_at", expireAfterSeconds=0)
            elif suffix == "large":
                database.rows.create_index("version")
                database.rows.insert_many({"_id": index, "version": 0} for index in range(LARGE_ROW_COUNT))
            elif suffix == "restored":
                for version in (0, 1):
                    write_backup(database, version, uris[region], get_backup_path(directory, version))

    with ThreadPoolExecutor() as pool:
        list(pool.map(create_database, HOME_INDEXES))


def write_backup(database: Database, version: int, uri: str, path: Path) -> None:
    for name in RESTORED_COLLECTIONS:
        database[name].drop()
        database[name].create_index("version")
        database[name].insert_many({"version": version, "body": "x" * 200} for _ in range(RESTORED_ROW_COUNT))
    result = run_with_uri(uri, "backup", database.name, "--output", path, timeout_s=RESTORE_TIMEOUT_S)
    assert result.returncode == 0, f"the backup of {database.name} failed: {result.stderr}"


class FeatureClient(StepClient):
    """One thread's workload on the database that is named after the workload."""

    @property
    def _name(self) -> str:
        return f"{self._plan.prefix}_{self._workload}"

    @property
    def _first_home(self) -> str:
        return self._regions[HOME_INDEXES[self._workload] % len(self._regions)]

    def _choose_database(self, region: str | None = None) -> tuple[str, Database]:
        region = region or self._random.choice(self._regions)
        return region, self._clients[region][self._name]

    def renew_sessions(self) -> None:
        """Renews each session in transactions that read it before its expiry and commit around that time."""
        for key in self._count_rounds(0.5):
            region, database = self._choose_database()
            expiry_s = round(time.time() + SESSION_LIFETIME_S, 2)
            with self._record_block(self._name, "insert", region, key=key, expiry_s=expiry_s):
                database.sessions.insert_one({"_id": key, "expires_at": datetime.fromtimestamp(expiry_s, UTC)})
            for _ in range(3):
                expiry_s = self._renew_session(key, expiry_s)
                if key not in self.read_sessions().values.get("keys", []):
                    break

    def _renew_session(self, key: int, expiry_s: float) -> float:
        region, database = self._choose_database()
        write_time_s = expiry_s + self._random.uniform(-0.5, 0.1)
        new_expiry_s = round(expiry_s + SESSION_LIFETIME_S, 2)
        update = {"$max": {"expires_at": datetime.fromtimestamp(new_expiry_s, UTC)}}
        with database.client.start_session(causal_consistency=False) as session:
            session.start_transaction()
            is_matched = False
            with self._record_block(self._name, "prepare", region, key=key):
                is_matched = database.sessions.update_one({"_id": key}, update, session=session).matched_count == 1
            if is_matched:
                time.sleep(max(0, write_time_s - time.time()))
                self.read_sessions()
                with self._record_block(self._name, "renew", region, key=key, expiry_s=new_expiry_s):
                    session.commit_transaction()
        return new_expiry_s

    def read_sessions(self) -> Step:
        region, database = self._choose_database()
        with self._record_block(self._name, "read", region, start_wall_s=time.time()) as step:
            sessions = database.command("find", "sessions", batchSize=10_000)["cursor"]["firstBatch"]
            step.values["keys"] = [each["_id"] for each in sessions]
            step.values["expiries_s"] = [each["expires_at"].replace(tzinfo=UTC).timestamp() for each in sessions]
            step.values["end_wall_s"] = time.time()
        return step

    def write_timestamps(self, region: str) -> None:
        """Stamps new documents. A transaction also appends the id to a list, which reveals the commit order."""
        _, database = self._choose_database(region)
        for round_index in self._count_rounds(0.5):
            key = f"{region}/{round_index}"
            stamp = partial(database.stamps.update_one, {"_id": key}, {"$currentDate": {"at": {"$type": "timestamp"}}})
            with (
                database.client.start_session(causal_consistency=False) as session,
                self._record_block(self._name, "write", region, key=key),
            ):
                if self._random.random() < 0.4:
                    stamp(upsert=True, session=session)
                    continue
                session.start_transaction()
                stamp(upsert=True, session=session)
                time.sleep(self._random.uniform(0, 0.2))
                database.order.update_one({"_id": 0}, {"$push": {"keys": key}}, upsert=True, session=session)
                session.commit_transaction()

    def read_timestamps(self) -> Step:
        region, database = self._choose_database()
        with self._record_block(self._name, "read", region) as step:
            step.values["order"] = (database.order.find_one() or {"keys": []})["keys"]
            step.values["stamps"] = {each["_id"]: [each["at"].time, each["at"].inc] for each in database.stamps.find()}
        return step

    def write_large_commits(self) -> None:
        """Rewrites all rows. The read of the old version makes a commit fail that arrives after a later one."""
        region, database = self._choose_database(self._first_home)
        for version in self._count_rounds(3):
            update = {"$set": {"version": version, "body": self._random.randbytes(LARGE_ROW_BYTES)}}
            with database.client.start_session(causal_consistency=False) as session:
                session.start_transaction()
                with self._record_block(self._name, "prepare", region, version=version) as step:
                    database.rows.find_one({"_id": 0}, session=session)
                    database.rows.update_many({}, update, session=session)
                if step.request.code == OK:
                    with self._record_block(self._name, "commit", region, version=version):
                        session.commit_transaction()

    def read_large_commit(self) -> Step:
        region, database = self._choose_database()
        hint = self._random.choice(["_id_", "version_1"])
        with self._record_block(self._name, "read", region, hint=hint) as step:
            groups = database.rows.aggregate(COUNT_BY_VERSION, hint=hint)
            step.values["counts"] = [[group["_id"], group["n"]] for group in groups]
        return step

    def restore_backups(self) -> None:
        """Writes a marker, and replaces the database with the other backup. Half of the commands get SIGKILL."""
        version, durations_s = 1, dict.fromkeys(self._regions, 0.0)
        for marker in self._count_rounds(2):
            region, database = self._choose_database()
            with self._record_block(self._name, "mark", region, marker=marker):
                database.markers.insert_one({"_id": marker})
            region = self._random.choice([region, self._first_home, self._first_home])
            # The duration of the last complete restore through that region spreads the kills over all stages.
            is_killed = durations_s[region] > 0 and self._random.random() < 0.5
            timeout_s = self._random.uniform(0, durations_s[region]) if is_killed else RESTORE_TIMEOUT_S
            arguments = ["restore", "--drop", "--input", get_backup_path(self._recording.directory, 1 - version)]
            start_s = time.monotonic()
            result = run_with_uri(self._recording.uris[region], *arguments, timeout_s=timeout_s)
            code = OK if result.returncode == 0 else NO_REPLY
            request = Request("restore", start_s, time.monotonic(), code, message=result.stderr[-300:])
            if code == OK:
                durations_s[region] = request.end_s - start_s
            values = {"version": 1 - version, "exit_code": result.returncode}
            append_record(self._recording.directory, Step("restored", self._name, "restore", region, request, values))
            if counts := self.read_restored_database().values.get("counts"):
                version = counts[0][0] if counts[0][0] in (0, 1) else version

    def read_restored_database(self) -> Step:
        region, database = self._choose_database(self._random.choice([None, self._first_home]))
        with (
            database.client.start_session(causal_consistency=False) as session,
            self._record_block(self._name, "read", region, home=self._first_home) as step,
        ):
            session.start_transaction()
            step.values["markers"] = [each["_id"] for each in database.markers.find(session=session, batch_size=10_000)]
            cursors = [database[name].aggregate(COUNT_BY_VERSION, session) for name in RESTORED_COLLECTIONS]
            step.values["counts"] = [[group["_id"], group["n"]] for cursor in cursors for group in cursor]
        return step

    def repeat_reads(self) -> None:
        read = self.read_large_commit if self._workload == "large" else self.read_restored_database
        for _ in self._count_rounds(1):
            read()

    def abandon_drops(self) -> None:
        """Sends drops with short timeouts through every front, and then creates the database and the user again."""
        with contextlib.ExitStack() as cleanup:
            fronts = [
                (region, cleanup.enter_context(connect_client(uri, socketTimeoutMS=CONTROL_SOCKET_TIMEOUT_MS)))
                for region in self._regions
                for uri in self._recording.list_front_uris(region)
            ]
            pool = cleanup.enter_context(ThreadPoolExecutor(len(fronts)))
            for round_index, kind in zip(self._count_rounds(2), itertools.cycle(("database", "user"))):
                name = f"{self._plan.prefix}_late_{round_index}"
                if self._create_name(name, kind, "create_first", *self._random.choice(fronts)):
                    list(pool.map(partial(self._send_drop, name, kind), *zip(*fronts, strict=True)))
                    for region, client in self._random.sample(fronts, len(fronts)):
                        if kind == "user":
                            self._record_step(name, "settle", region, partial(client.admin.command, "dropUser", name))
                        if self._create_name(name, kind, "create", region, client):
                            break

    def _create_name(self, name: str, kind: str, action: str, region: str, client: Client) -> bool:
        with self._record_block(name, action, region, kind=kind) as step:
            if kind == "user":
                client.admin.command("createUser", name, pwd=name, roles=[{"role": "read", "db": name}])
            else:
                client.admin.command("createDatabase", name, region=self._regions[0])
                client[name].markers.insert_one({"action": action})
        return step.request.code == OK

    def _send_drop(self, name: str, kind: str, region: str, client: Client) -> None:
        timeout_ms = self._random.randint(1, 100)
        with self._record_block(name, "drop", region):
            if kind == "user":
                client.admin.command("dropUser", name, maxTimeMS=timeout_ms)
            else:
                client[name].command("dropDatabase", maxTimeMS=timeout_ms)

    def inspect_recreated_name(self, name: str, kind: str) -> Step:
        region = self._random.choice(self._regions)
        client = self._clients[region]
        with self._record_block(name, "read", region) as step:
            if kind == "user":
                step.values["n"] = len(client.admin.command("usersInfo", name)["users"])
            else:
                step.values["n"] = client[name].markers.count_documents({"action": "create"})
        return step
