"""Clients that move, create and drop databases, change the schema and revoke users, and probe the effects."""

import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from threading import Barrier
from typing import Any

from harness import Client, Document
from promises.history import NO_REPLY, OK, Request, Step, Workload, append_record
from promises.recorder import Recording, capture_requests, connect_client
from promises.search_indexes import SEARCH_INDEXES

REVOCATION_LIMIT_S = 10
REPLY_FIELDS = ("region", "epoch", "state", "version", "n")


def build_schema(level: int, has_search_indexes: bool) -> Document:
    """Returns collections whose validator refuses lower levels. Each ordinary index is rebuilt now and then."""
    list_indexes = [{"key": {"group": 1, "length": 1 if level % 4 < 2 else -1}, "name": f"by_length_{level % 4 // 2}"}]
    row_indexes: list[Document] = [] if level % 8 == 7 else [{"key": {"group": 1}, "name": "by_group"}]
    return {
        "lists": {"indexes": list_indexes},
        "rows": {"indexes": row_indexes + (SEARCH_INDEXES if has_search_indexes else [])},
        "validated": {"validator": {"$jsonSchema": {"properties": {"level": {"minimum": level}}}}},
    }


class StepClient:
    """One thread that records steps. `clients` has a root client for each region."""

    def __init__(self, recording: Recording, clients: dict[str, Client], workload: Workload, index: int = 0) -> None:
        self._recording = recording
        self._plan = recording.plan
        self._clients = clients
        self._regions = list(clients)
        self._workload = workload
        self._random = random.Random(f"{recording.plan.seed}/{workload}/{index}")

    def _count_rounds(self, max_interval_s: float) -> Iterator[int]:
        for round_index in itertools.count(1):
            if self._recording.stop_event.wait(
                self._random.uniform(0.1, max_interval_s * self._recording.think_time_factor)
            ):
                return
            yield round_index

    def _record_step(self, subject: str, action: str, region: str, send: Callable[[], Any], **values: Any) -> Step:
        requests: list[Request] = []
        with capture_requests(requests):
            reply = send() or {}
            values.update({name: reply[name] for name in REPLY_FIELDS if name in reply})
        step = Step(self._workload, subject, action, region, requests[-1], values)
        append_record(self._recording.directory, step)
        return step

    @contextlib.contextmanager
    def _record_block(self, subject: str, action: str, region: str, **values: Any) -> Iterator[Step]:
        """Records the block as one step, with its whole duration and its last reply. A driver error ends the block."""
        requests: list[Request] = []
        step = Step(self._workload, subject, action, region, Request("", time.monotonic(), 0, NO_REPLY), values)
        is_complete = False
        with capture_requests(requests):
            yield step
            is_complete = True
        step.request = replace(requests[-1], start_s=step.request.start_s)
        if not is_complete and step.request.code == OK:
            step.request.code = NO_REPLY
        append_record(self._recording.directory, step)


class ControlClient(StepClient):
    def _run_admin_command(self, action: str, command: Document, **values: Any) -> Step:
        region = self._random.choice(self._regions)
        subject = next(iter(command.values()))
        return self._record_step(
            subject, action, region, lambda: self._clients[region].admin.command(command), **values
        )

    def move_database(self, name: str, max_interval_s: float) -> None:
        regions = [*self._regions, *filter(None, [self._plan.removed_region])]
        for _ in self._count_rounds(max_interval_s):
            home = self._run_admin_command("describe", {"describeDatabase": name}).values.get("region")
            target = self._random.choice([region for region in regions if region != home] or regions)
            self._run_admin_command("move", {"moveDatabase": name, "toRegion": target}, target=target)

    def cycle_names(self) -> None:
        """Creates, moves, drops and recreates names. A name is abandoned once a control command on it fails."""
        for round_index in self._count_rounds(1):
            name = f"{self._plan.prefix}_name_{round_index}"
            if self._populate_name(name, generation=0) and self._drop_name(name):
                self._populate_name(name, generation=1)

    def _run_everywhere(self, name: str, action: str, command: Document, generation: int) -> None:
        with ThreadPoolExecutor() as pool:
            sends = {region: partial(client[name].command, command) for region, client in self._clients.items()}
            list(pool.map(partial(self._record_step, name, action, generation=generation), sends, sends.values()))

    def _populate_name(self, name: str, generation: int) -> bool:
        def create_database(target: str) -> bool:
            command = {"createDatabase": name, "region": target}
            code = self._run_admin_command("create", command, target=target, generation=generation).request.code
            return code in (OK, 48)

        with ThreadPoolExecutor() as pool:
            if not all(list(pool.map(create_database, self._random.choices(self._regions, k=2)))):
                return False
        self._run_everywhere(name, "insert", {"insert": "markers", "documents": [{"of": generation}]}, generation)
        self._run_everywhere(name, "count_old", {"count": "markers", "query": {"of": generation - 1}}, generation)
        target = self._random.choice(self._regions)
        command = {"moveDatabase": name, "toRegion": target, "wait": False}
        return self._run_admin_command("queue_move", command, target=target, generation=generation).request.code == OK

    def _drop_name(self, name: str) -> bool:
        time.sleep(self._random.uniform(0, 0.6))  # Reaches the queued move at any of its stages.
        region = self._random.choice(self._regions)
        send = partial(self._clients[region][name].command, {"dropDatabase": 1})
        if self._record_step(name, "drop", region, send, generation=0).request.code != OK:
            return False
        self._run_everywhere(name, "count_dropped", {"count": "markers"}, generation=0)
        return True

    def inspect_name(self, name: str, generation: int) -> bool:
        """Records the final home and contents of `name`. Returns false while it is moving or unavailable."""
        step = self._run_admin_command("describe_final", {"describeDatabase": name}, generation=generation)
        if step.values.get("state") == "active":
            send = partial(self._clients[step.region][name].command, {"count": "markers"})
            step = self._record_step(name, "count_final", step.region, send, generation=generation)
            return step.request.code in (OK, 26)
        return step.request.code == 26

    def change_schema(self) -> None:
        schema = self._plan.prefix
        for level in self._count_rounds(4):
            collections = build_schema(level, self._plan.is_extended)
            self._run_admin_command("apply", {"applySchema": schema, "collections": collections}, level=level)
            for probe_level in (level, level - 1, level - 4, level - 6):
                region = self._random.choice(self._regions)
                name = self._random.choice([*self._plan.homes, f"{schema}_idle"])
                command = {"insert": "validated", "documents": [{"level": probe_level}]}
                send = partial(self._clients[region][name].command, command)
                self._record_step(schema, "insert", region, send, level=probe_level, database=name)

    def revoke_users(self, method: str) -> None:
        fronts = [(region, uri) for region in self._regions for uri in self._recording.list_front_uris(region)]
        for round_index in self._count_rounds(3):
            user = f"{self._plan.prefix}_{method}_{round_index}"
            password = self._random.randbytes(12).hex()
            roles = [{"role": "readWrite", "db": f"{self._plan.prefix}_*"}]
            creation = self._run_admin_command("create", {"createUser": user, "pwd": password, "roles": roles})
            if creation.request.code != OK:
                continue
            commands: dict[str, Document] = {
                "drop": {"dropUser": user},
                "password": {"updateUser": user, "pwd": password[::-1]},
                "role": {"updateUser": user, "roles": [{"role": "read", "db": user}]},
            }
            barrier = Barrier(len(fronts) + 1, timeout=300)
            revocation: Future[Request] = Future()
            with ThreadPoolExecutor(len(fronts)) as pool:
                probe = partial(self._probe_user, user, password, barrier, revocation)
                probes = [pool.submit(probe, region, uri) for region, uri in fronts]
                barrier.wait()
                revocation.set_result(self._run_admin_command("revoke", commands[method], method=method).request)
                for future in probes:
                    future.result()

    def _probe_user(
        self, user: str, password: str, barrier: Barrier, revocation: Future[Request], region: str, uri: str
    ) -> None:
        """Opens a connection, a cursor and a transaction on one front, and uses them after the revocation."""
        with connect_client(uri, username=user, password=password) as client, contextlib.ExitStack() as sessions:
            database = client[f"{self._plan.prefix}_{region}_0"]
            transaction, session = (sessions.enter_context(client.start_session()) for _ in range(2))
            find = partial(database.command, {"find": "lists", "limit": 1})
            probes: list[Callable[[], Any]] = [find]
            front = uri.rpartition("@")[2].partition("/")[0]
            marker = {"user": user, "front": front}
            if self._record_step(user, "use_new", region, find).request.code == OK:
                with capture_requests([]):
                    cursor_id = database.command("find", "lists", batchSize=1, session=session)["cursor"]["id"]
                    get_more = {"getMore": cursor_id, "collection": "lists", "batchSize": 1}
                    probes.append(partial(database.command, get_more, session=session))
                    transaction.start_transaction()
                    database.revoked.insert_one(dict(marker), session=transaction)
                    probes.append(transaction.commit_transaction)
            barrier.wait()
            request = revocation.result(timeout=300)
            if request.code != OK:
                return
            # A refusal closes the connection, so some connections stay unused until the limit.
            has_unknown_commit = False
            for delay_s in self._random.choice([(0, REVOCATION_LIMIT_S), (REVOCATION_LIMIT_S,)]):
                if self._recording.stop_event.wait(max(0, request.end_s + delay_s - time.monotonic())):
                    return
                count = partial(self._clients[region][database.name].command, "count", "revoked", query=marker)
                observe = partial(self._record_step, user, "observe_commit", region, count, front=front)
                while has_unknown_commit and observe().request.code != OK:
                    if self._recording.stop_event.wait(0.2):
                        return
                for send in self._random.sample(probes, len(probes)):
                    reply = self._record_step(user, "use_revoked", region, send, front=front).request
                    has_unknown_commit |= reply.command == "commitTransaction" and reply.code in (NO_REPLY, 6)
