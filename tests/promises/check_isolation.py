"""Checks that one database's history is strictly serializable.

Each committed writer is a `commit` vertex. Each operation that read, even if it aborted, is also a `snapshot` vertex: a
read-only transaction that ran during its first statement. A read follows the writer of what it saw, and precedes the
writer of the first version that it missed. The history is strictly serializable only if these edges, the order of each
list and real time form no cycle.
"""

import itertools
import math
from collections import defaultdict

from promises.graph import DependencyGraph, Vertex
from promises.history import FinalState, Operation, Statement
from promises.verdicts import Promise, Verdicts


class IsolationChecker:
    def __init__(
        self, operations: list[Operation], committed_ids: set[int], final_state: FinalState | None, verdicts: Verdicts
    ) -> None:
        self._operations = {operation.id: operation for operation in operations}
        self._committed_ids = committed_ids
        self._verdicts = verdicts
        self._graph = DependencyGraph()
        self._intervals: dict[Vertex, tuple[float, float]] = {}
        self._list_orders = final_state.lists if final_state else find_longest_lists(operations)
        self._group_rows: defaultdict[int, set[int]] = defaultdict(set)
        self._deleter_ids: dict[int, int] = {}

    def check_history(self) -> None:
        for operation in self._operations.values():
            self._index_operation(operation)
        for key, values in self._list_orders.items():
            for earlier, later in itertools.pairwise(values):
                self._graph.add_edge(("commit", earlier), ("commit", later), f"appended to {key} before")
        for operation in self._operations.values():
            self._add_reads(operation)
        self._graph.add_real_time_order(self._intervals)
        for kind, _ in self._intervals:
            promise = Promise.SERIALIZABLE if kind == "commit" else Promise.ONE_SNAPSHOT
            self._verdicts.case_counts.update([promise, Promise.REAL_TIME])
        self._report_cycle()

    def _report_cycle(self) -> None:
        """Attributes a cycle to the weakest promise that forbids it."""
        kinds = ["commit", "snapshot", "time"]
        violation = None
        for promise in (Promise.REAL_TIME, Promise.ONE_SNAPSHOT, Promise.SERIALIZABLE):
            if not (cycle := self._graph.find_cycle(kinds)):
                break
            violation = promise, cycle
            kinds.pop()
        if violation:
            promise, cycle = violation
            members = [self._operations[index] for kind, index in cycle if kind != "time" and index in self._operations]
            last = max(members, key=lambda operation: operation.requests[-1].end_s)
            self._report_violation(promise, last, "is in the cycle", self._graph.format_cycle(cycle))

    def _report_violation(self, promise: Promise, operation: Operation, *evidence: object) -> None:
        self._verdicts.add_violation(promise, operation.requests[-1].end_s, operation.database, operation.id, *evidence)

    def _index_operation(self, operation: Operation) -> None:
        answer = operation.find_first_answer()
        has_reads = any(statement.action not in ("append", "insert_row") for statement in operation.statements)
        if answer and has_reads and (operation.kind == "transaction" or not operation.has_writes()):
            self._intervals["snapshot", operation.id] = (answer.start_s, answer.end_s)
        if operation.id not in self._committed_ids:
            return
        acknowledgement = operation.find_acknowledgement()
        start_s = (operation.list_commit_requests() or operation.requests)[0].start_s
        self._intervals["commit", operation.id] = (start_s, acknowledgement.end_s if acknowledgement else math.inf)
        for statement in operation.statements:
            if statement.action == "insert_row":
                self._group_rows[statement.group].add(operation.id)
            elif statement.deleted_count:
                deleter_id = self._deleter_ids.setdefault(statement.rows[0], operation.id)
                if deleter_id != operation.id:
                    self._report_violation(Promise.SERIALIZABLE, operation, "deleted the same row as", deleter_id)

    def _add_reads(self, operation: Operation) -> None:
        appended_keys: set[str] = set()
        own_rows: dict[tuple[int, int], bool] = {}
        for statement in operation.statements:
            if statement.action == "append":
                appended_keys.update(statement.keys)
            elif statement.action == "insert_row":
                own_rows[statement.group, operation.id] = True
            elif statement.action == "read_lists":
                self._add_list_read(operation, statement, appended_keys)
            elif statement.action == "delete_row":
                self._verdicts.case_counts[Promise.PREDICATES] += 1
                self._add_row_read(operation, statement.rows[0], is_present=statement.deleted_count > 0)
                own_rows[statement.group, statement.rows[0]] = False
            else:
                written = {row: exists for (group, row), exists in own_rows.items() if group == statement.group}
                self._add_group_read(operation, statement, written)

    def _list_vertices(self, operation: Operation) -> list[Vertex]:
        vertices: list[Vertex] = [("commit", operation.id), ("snapshot", operation.id)]
        return [vertex for vertex in vertices if vertex in self._intervals]

    def _add_dependency(self, reader: Vertex, writer_id: int, subject: str, is_seen: bool) -> None:
        if is_seen:
            self._graph.add_edge(("commit", writer_id), reader, f"wrote {subject}, seen by")
        else:
            self._graph.add_edge(reader, ("commit", writer_id), f"missed the write of {subject} by")

    def _add_list_read(self, operation: Operation, statement: Statement, appended_keys: set[str]) -> None:
        lists = dict(statement.lists)
        is_match = len(lists) == len(statement.lists) and all(
            key in statement.keys and len(values) >= statement.min_length for key, values in lists.items()
        )
        self._verdicts.add_case(Promise.PREDICATES, is_match, operation.requests[-1].end_s, operation.id, statement)
        for key in statement.keys:
            order, values = self._list_orders.get(key, []), lists.get(key, [])
            # A list that was not returned had fewer than `min_length` values.
            max_length = len(values) or statement.min_length - 1
            if key in appended_keys:
                if max_length == 0 or values[-1:] not in ([], [operation.id]):
                    self._report_violation(Promise.ONE_SNAPSHOT, operation, "missed its own append:", key, values)
                    continue
                values, max_length = values[:-1], max_length - 1
            if values != order[: len(values)]:
                self._report_violation(Promise.DURABLE, operation, "read", key, values, "which became", order)
                continue
            for reader in self._list_vertices(operation):
                if values:
                    self._add_dependency(reader, values[-1], key, is_seen=True)
                if max_length < len(order):
                    self._add_dependency(reader, order[max_length], key, is_seen=False)

    def _add_group_read(self, operation: Operation, statement: Statement, own_rows: dict[int, bool]) -> None:
        rows, group_rows = set(statement.rows), self._group_rows[statement.group]
        is_match = len(rows) == len(statement.rows) and rows <= group_rows | own_rows.keys()
        self._verdicts.add_case(Promise.PREDICATES, is_match, operation.requests[-1].end_s, operation.id, statement)
        if any((row in rows) != exists for row, exists in own_rows.items()):
            self._report_violation(Promise.ONE_SNAPSHOT, operation, "missed its own writes", own_rows, "in", statement)
        for row in group_rows - own_rows.keys():
            self._add_row_read(operation, row, is_present=row in rows)

    def _add_row_read(self, operation: Operation, row: int, is_present: bool) -> None:
        """An absent row is not yet inserted or already deleted. If real time allows both, the read adds no edge."""
        if ("commit", row) not in self._intervals:
            return
        deleter_id, subject = self._deleter_ids.get(row), f"row {row}"
        for reader in self._list_vertices(operation):
            start_s, end_s = self._intervals[reader]
            if is_present:
                self._add_dependency(reader, row, subject, is_seen=True)
                if deleter_id is not None:
                    self._add_dependency(reader, deleter_id, subject, is_seen=False)
            elif deleter_id is None or end_s < self._intervals["commit", deleter_id][0]:
                self._add_dependency(reader, row, subject, is_seen=False)
            elif min(self._intervals["commit", row][1], self._intervals["snapshot", deleter_id][1]) < start_s:
                self._add_dependency(reader, deleter_id, subject, is_seen=True)


def find_longest_lists(operations: list[Operation]) -> dict[str, list[int]]:
    """Returns the longest observed version of each list, which stands in for a final state that is unreadable."""
    longest: dict[str, list[int]] = {}
    for operation in operations:
        for key, values in (entry for statement in operation.statements for entry in statement.lists):
            committed_values = values[:-1] if values[-1:] == [operation.id] else values
            longest[key] = max(longest.get(key, []), committed_values, key=len)
    return longest
