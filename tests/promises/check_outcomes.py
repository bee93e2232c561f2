"""Compares what each reply said about a write with what became of it."""

from collections import Counter

from promises.history import NO_REPLY, NOT_SENT, OK, FinalState, Operation, Request
from promises.verdicts import Promise, Verdicts

NOT_WRITTEN_CODES = (91, 112, 133, 251, 462, 13436)
COMMAND_SPECIFIC_CODES = {(43, "getMore"), (189, "abortTransaction")}
DOCUMENTED_CODES = (OK, NO_REPLY, NOT_SENT, 6, 50, 50940, *NOT_WRITTEN_CODES)


def find_committed_ids(operations: list[Operation], final_state: FinalState | None) -> set[int]:
    """Returns the ids of the writers that were acknowledged, or whose writes another operation saw."""
    committed_ids = {operation.id for operation in operations if operation.find_acknowledgement()}
    for operation in operations:
        for statement in operation.statements:
            seen_ids = {value for _, values in statement.lists for value in values}
            if statement.action == "read_rows" or statement.deleted_count:
                seen_ids.update(statement.rows)
            committed_ids |= seen_ids - {operation.id}
    if final_state:
        committed_ids.update(final_state.rows, final_state.receipts, *final_state.lists.values())
    return committed_ids


def is_refusal(request: Request) -> bool:
    return request.command == "connect" or request.code in NOT_WRITTEN_CODES or "NoWritesPerformed" in request.labels


def has_documented_code(request: Request) -> bool:
    if request.code == 263:
        # PyMongo adds `startTransaction` when it retries an abort after a failed handshake. That request is invalid.
        return request.command == "abortTransaction" and request.starts_transaction
    return request.code in DOCUMENTED_CODES or (request.code, request.command) in COMMAND_SPECIFIC_CODES


def check_replies(operation: Operation, is_committed: bool, verdicts: Verdicts) -> None:
    end_s = operation.requests[-1].end_s
    for request in operation.requests:
        is_documented = has_documented_code(request) or request.code == operation.second_database_code
        verdicts.add_case(Promise.DOCUMENTED_ERRORS, is_documented, request.end_s, operation.id, request)
    if operation.second_database_code is not None:
        is_refused = operation.second_database_code == 263 and not is_committed
        verdicts.add_case(Promise.TWO_DATABASES, is_refused, end_s, operation)
    requests = operation.list_commit_requests()
    is_aborted = any("TransientTransactionError" in request.labels for request in requests)
    if operation.has_writes() and (is_aborted or all(map(is_refusal, requests))):
        verdicts.add_case(Promise.NOT_WRITTEN, not is_committed, end_s, operation.id, "took effect despite", requests)


def check_final_state(
    operations: list[Operation], committed_ids: set[int], state: FinalState, verdicts: Verdicts
) -> None:
    """Checks that the final state is exactly the effect of each committed operation, applied once."""
    committed = {operation.id: operation for operation in operations if operation.id in committed_ids}
    deleted_rows = {each.rows[0] for writer in committed.values() for each in writer.statements if each.deleted_count}
    containers = {**state.lists, "rows": state.rows, "receipts": state.receipts}
    counts = Counter((name, value) for name, values in containers.items() for value in values)
    for operation in committed.values():
        expected = {"receipts": 1} if operation.kind == "transaction" else {}
        for statement in operation.statements:
            if statement.action == "append":
                expected[statement.keys[0]] = 1
            elif statement.action == "insert_row":
                expected["rows"] = int(operation.id not in deleted_rows)
        actual = {name: counts.pop((name, operation.id), 0) for name in expected}
        requests, end_s = operation.list_commit_requests(), operation.requests[-1].end_s
        evidence = (state.database, operation.id, "expected", expected, "found", actual, "after", requests)
        is_durable = all(min(actual[name], 1) == count for name, count in expected.items())
        verdicts.add_case(Promise.DURABLE, is_durable, end_s, *evidence)
        is_duplicated = any(count > 1 for count in actual.values())
        if len(requests) > 1 or is_duplicated:
            verdicts.add_case(Promise.EXACTLY_ONCE, not is_duplicated, end_s, *evidence)
    if counts:
        end_s = max(operation.requests[-1].end_s for operation in operations)
        verdicts.add_violation(Promise.NOT_WRITTEN, end_s, state.database, "has values that nobody wrote:", counts)
