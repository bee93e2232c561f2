"""Clients that read and write documents, in a form from which the checker can derive the order of all writes.

A list only grows, by unique values, so each read of it shows its whole history. A row is inserted once and deleted at
most once. Both belong to a group; clients change to a new group every few seconds, which bounds the size of a read.
"""

import itertools
import random
import time
from typing import Literal, cast

from pymongo import ReturnDocument
from pymongo.client_session import ClientSession
from pymongo.errors import OperationFailure

from harness import Client, Document
from promises.history import OK, Operation, Statement, append_record
from promises.recorder import LISTENER, Recording, capture_requests
from promises.search_indexes import build_search_fields, list_group_searches

GROUP_DURATION_S = 2
KEYS_PER_GROUP = 4
MAX_CLIENT_COUNT = 1_000
READ_PROBE_TIMEOUT_MS = 400
ClientRole = Literal["mixed", "slow", "write_probe", "read_probe"]
MEAN_THINK_TIME_S = {"mixed": 0.04, "slow": 0.2, "write_probe": 0.15, "read_probe": 0.2}


class DataClient:
    """One thread's session on one database. `fronts` has a client for each single front of `region`."""

    def __init__(
        self, recording: Recording, index: int, region: str, database: str, client: Client, fronts: list[Client]
    ) -> None:
        assert 0 < index < MAX_CLIENT_COUNT, f"client index {index} would make operation ids ambiguous"
        self._recording = recording
        self._region = region
        self._database = client[database]
        self._random = random.Random(f"{recording.plan.seed}/{index}")
        self._operation_ids = itertools.count(index, MAX_CLIENT_COUNT)
        # The guarantees need no causal consistency, so the driver must not help with it.
        self._session = client.start_session(causal_consistency=False)
        self._fronts = fronts
        self._repeat_sessions: list[ClientSession] = []
        self._seen_rows = Statement("read_rows")
        self._repeat_delays_s = [0] * 19 + [1]

    def run_operations(self, role: ClientRole) -> None:
        if role == "slow":
            self._repeat_delays_s = [0, 1, 2, 10]
        # These probes measure the write pause, which a longer think time would understate.
        has_fixed_pace = role == "write_probe" and self._database.name in self._recording.plan.moving_databases
        while not self._recording.stop_event.is_set():
            operation = Operation(next(self._operation_ids), "command", self._region, self._database.name)
            group = self._choose_group()
            if role == "write_probe" or role == "read_probe":
                operation.kind = role
                self._run_probe(operation, group)
            elif self._random.random() < 0.7:
                operation.kind = "transaction"
                self._run_transaction(operation, group)
            else:
                self._run_command(operation, group)
            append_record(self._recording.directory, operation)
            backoff_s = 0 if operation.find_first_answer() else 0.1
            factor = 1 if has_fixed_pace else self._recording.think_time_factor
            time.sleep(backoff_s + self._random.uniform(0, 2 * MEAN_THINK_TIME_S[role]) * factor)

    def _choose_group(self) -> int:
        newest_group = int((time.monotonic() - self._recording.plan.start_s) / GROUP_DURATION_S)
        choices = [newest_group, max(newest_group - 1, 0), self._random.randint(0, newest_group)]
        return self._random.choices(choices, [7, 2, 1])[0]

    def _choose_key(self, group: int) -> str:
        return self._random.choice(list_keys(group))

    def _run_probe(self, operation: Operation, group: int) -> None:
        with capture_requests(operation.requests):
            if operation.kind == "write_probe":
                self._append_value(operation, group)
            else:
                keys = list_keys(group) + list_keys(group - 1)
                self._read_lists(operation, Statement("read_lists", group, keys), {"_id": {"$in": keys}})

    def _run_command(self, operation: Operation, group: int) -> None:
        writes = [self._append_value, self._append_and_read, self._insert_row]
        with capture_requests(operation.requests):
            self._random.choice([*writes, self._read_key, self._read_long_lists, self._read_rows])(operation, group)
        self._repeat_commit(operation)

    def _run_transaction(self, operation: Operation, group: int) -> None:
        reads = [self._read_key, self._read_key, self._read_long_lists, self._read_rows, self._read_rows]
        writes = [self._append_value, self._append_value, self._insert_row, self._delete_row]
        think_time_s = 0.5 if self._random.random() < 0.01 else 0.005
        self._session.start_transaction()
        with capture_requests(operation.requests):
            for run_statement in self._random.sample(reads + writes, self._random.randint(2, 5)):
                run_statement(operation, group)
                time.sleep(self._random.uniform(0, 2 * think_time_s))
            if operation.has_writes():
                self._database.receipts.insert_one({"_id": operation.id}, session=self._session)
                if self._random.random() < 0.03:
                    self._use_second_database(operation)
            if self._random.random() < 0.95:
                self._session.commit_transaction()
        if self._session.in_transaction:
            with capture_requests(operation.requests):
                self._session.abort_transaction()
        else:
            self._repeat_commit(operation)

    def _use_second_database(self, operation: Operation) -> None:
        """Names another database, and ignores the refusal so that the caller attempts to commit."""
        name = self._random.choice([name for name in self._recording.plan.homes if name != operation.database])
        receipts = self._database.client[name].receipts
        try:
            if self._random.random() < 0.5:
                receipts.insert_one({"_id": operation.id}, session=self._session)
            else:
                receipts.find_one(session=self._session)
            operation.second_database_code = OK
        except OperationFailure as error:
            if error.code != 263:
                raise
            operation.second_database_code = error.code

    def _repeat_commit(self, operation: Operation) -> None:
        """Sometimes resends the last commit or write through any front, as a driver does after a lost reply."""
        requests = operation.list_commit_requests()
        if not requests or requests[-1].command == "connect" or self._random.random() > 0.15:
            return
        command = {name: value for name, value in LISTENER.last_command.items() if not name.startswith("$")}
        # Lets moves, elections and restarts come between the two deliveries.
        self._recording.stop_event.wait(self._random.choice(self._repeat_delays_s))
        self._repeat_sessions = self._repeat_sessions or [front.start_session() for front in self._fronts]
        session = self._random.choice(self._repeat_sessions)
        # PyMongo overwrites a command's `lsid` with that of its session, so this session adopts the id.
        cast(Document, session.session_id).update(command.pop("lsid"))
        with capture_requests(operation.requests):
            database = "admin" if operation.kind == "transaction" else operation.database
            reply = session.client[database].command(command, session=session)
            if "findAndModify" in command:
                record_modified_list(operation, reply["value"])

    def _prepare_append(self, operation: Operation, group: int) -> tuple[Document, Document]:
        used_keys = [statement.keys[0] for statement in operation.statements if statement.action == "append"]
        key = self._random.choice([key for key in list_keys(group) if key not in used_keys])
        operation.statements.append(Statement("append", group, [key]))
        return {"_id": key}, {"$push": {"values": operation.id}, "$inc": {"length": 1}, "$set": {"group": group}}

    def _append_value(self, operation: Operation, group: int) -> None:
        self._database.lists.update_one(*self._prepare_append(operation, group), upsert=True, session=self._session)

    def _append_and_read(self, operation: Operation, group: int) -> None:
        query, update = self._prepare_append(operation, group)
        document = self._database.lists.find_one_and_update(
            query, update, upsert=True, return_document=ReturnDocument.AFTER, session=self._session
        )
        record_modified_list(operation, document)

    def _read_key(self, operation: Operation, group: int) -> None:
        key = self._choose_key(group)
        self._read_lists(operation, Statement("read_lists", group, [key]), {"_id": key})

    def _read_long_lists(self, operation: Operation, group: int) -> None:
        statement = Statement("read_lists", group, list_keys(group), min_length=self._random.randint(1, 8))
        self._read_lists(operation, statement, {"group": group, "length": {"$gte": statement.min_length}})

    def _read_lists(self, operation: Operation, statement: Statement, query: Document) -> None:
        statement.lists = [(each["_id"], each["values"]) for each in self._find_documents(operation, "lists", query)]
        operation.statements.append(statement)

    def _read_rows(self, operation: Operation, group: int) -> None:
        is_search = self._recording.plan.is_extended and self._random.random() < 0.5
        query = self._random.choice(list_group_searches(group)) if is_search else {"group": group}
        rows = [document["_id"] for document in self._find_documents(operation, "rows", query)]
        self._seen_rows = Statement("read_rows", group, rows=rows, is_search=is_search)
        operation.statements.append(self._seen_rows)

    def _find_documents(self, operation: Operation, collection: str, query: Document) -> list[Document]:
        cursor = self._database[collection].find(query, session=self._session)
        if operation.kind == "read_probe":
            return list(cursor.max_time_ms(READ_PROBE_TIMEOUT_MS))
        return list(cursor.batch_size(3 if self._random.random() < 0.15 else 0))

    def _insert_row(self, operation: Operation, group: int) -> None:
        operation.statements.append(Statement("insert_row", group))
        row = {"_id": operation.id, "group": group, "padding": self._random.randbytes(self._random.randrange(1_000))}
        self._database.rows.insert_one({**row, **build_search_fields(group)}, session=self._session)

    def _delete_row(self, operation: Operation, group: int) -> None:
        """Deletes a row of this client's latest read, which may belong to an earlier transaction."""
        rows = [row for row in self._seen_rows.rows if row != operation.id]
        if not rows:
            self._read_rows(operation, group)
            return
        row = self._random.choice(rows)
        count = self._database.rows.delete_one({"_id": row}, session=self._session).deleted_count
        operation.statements.append(Statement("delete_row", self._seen_rows.group, rows=[row], deleted_count=count))


def list_keys(group: int) -> list[str]:
    return [f"{group}/{index}" for index in range(KEYS_PER_GROUP)]


def record_modified_list(operation: Operation, document: Document | None) -> None:
    append = operation.statements[0]
    lists = [(document["_id"], document["values"])] if document else []
    operation.statements.append(Statement("read_lists", append.group, append.keys, lists=lists))
