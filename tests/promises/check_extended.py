"""Checks the searches of the data clients, and what the Node.js driver has reported to its clients."""

from promises.history import FinalState, History, Operation, group_by
from promises.verdicts import Promise, Verdicts


def check_searches(operations: list[Operation], state: FinalState, verdicts: Verdicts) -> None:
    """`IsolationChecker` judges the result of each search, like that of any read of a group."""
    verdicts.case_counts[Promise.SEARCH] += sum(each.is_search for one in operations for each in one.statements)
    for index_name, rows in state.searched_rows.items():
        evidence = (state.database, index_name, "has", len(rows), "rows, and differs in", set(rows) ^ set(state.rows))
        verdicts.add_case(
            Promise.SEARCH, sorted(rows) == sorted(state.rows), operations[-1].requests[-1].end_s, *evidence
        )


def check_node_driver(history: History, verdicts: Verdicts) -> None:
    """The promise has cases only if the clients of each region have committed through two fronts."""
    writers = [operation for operation in history.operations if operation.driver == "node" and operation.has_writes()]
    front_counts = [
        len({request.front for operation in operations if (request := operation.find_acknowledgement())})
        for operations in group_by(writers, lambda operation: operation.region).values()
    ]
    for operation in writers:
        is_kept = not operation.has_reported_success or operation.find_acknowledgement() is not None
        if not is_kept or min(front_counts) > 1:
            verdicts.add_case(Promise.NODE_DRIVER, is_kept, operation.requests[-1].end_s, "unacknowledged:", operation)
