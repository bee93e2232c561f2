"""Checks a record against every promise. It uses nothing but the record."""

from promises.check_availability import AvailabilityChecker
from promises.check_control import check_credentials, check_names, check_schemas
from promises.check_extended import check_node_driver, check_searches
from promises.check_features import check_features
from promises.check_homes import check_single_home
from promises.check_isolation import IsolationChecker
from promises.check_load import check_load
from promises.check_loss import check_loss
from promises.check_outcomes import check_final_state, check_replies, find_committed_ids
from promises.check_replay import check_replay
from promises.check_streams import NO_ARCHIVE, check_streams
from promises.check_undrops import check_undrops
from promises.history import History, group_by
from promises.verdicts import ARCHIVE_PROMISES, EXTENDED_PROMISES, LOSS_PROMISES, SCHEDULE_PROMISES, Promise, Verdicts


def check_history(history: History) -> Verdicts:
    verdicts = Verdicts()
    if history.plan.is_lossy:
        verdicts.skipped = frozenset(Promise) - LOSS_PROMISES - {Promise.RECOVERY, Promise.LOAD}
    elif any(fault.scope == "external" for fault in history.faults):
        verdicts.skipped = LOSS_PROMISES | SCHEDULE_PROMISES
    else:
        verdicts.skipped = LOSS_PROMISES
    if not history.bench_commands:
        verdicts.skipped |= {Promise.LOAD}
    if any(step.action == "restore_time" and step.request.code == NO_ARCHIVE for step in history.steps):
        verdicts.skipped |= ARCHIVE_PROMISES
    if not history.plan.is_extended:
        verdicts.skipped |= EXTENDED_PROMISES
    if not any(step.action == "search_files" for step in history.steps):
        verdicts.skipped |= {Promise.ERASED_FILES}
    final_states = {state.database: state for state in history.final_states}
    moves, replays = history.group_steps("moves"), history.group_steps("replay")
    for database, operations in group_by(history.operations, lambda operation: operation.database).items():
        state = final_states.get(database)
        committed_ids = find_committed_ids(operations, state)
        end_s = operations[-1].requests[-1].end_s
        verdicts.add_case(Promise.RECOVERY, state is not None, end_s, database, "is unreadable at the end")
        if state:
            is_intact = state.entry_checksum == history.plan.entry_checksums.get(database, 0)
            verdicts.add_case(Promise.DURABLE, is_intact, end_s, database, "has other entries than were loaded")
            check_final_state(operations, committed_ids, state, verdicts)
            check_searches(operations, state, verdicts)
            if database in replays:
                committed = [operation for operation in operations if operation.id in committed_ids]
                check_replay(history.plan, committed, state, replays[database], verdicts)
        for operation in operations:
            check_replies(operation, operation.id in committed_ids, verdicts)
        IsolationChecker(operations, committed_ids, state, verdicts).check_history()
        check_single_home(history.plan.homes[database], operations, moves.get(database, []), verdicts)
    check_names(history, verdicts)
    check_credentials(history, verdicts)
    check_schemas(history, verdicts)
    check_features(history, verdicts)
    check_streams(history, verdicts)
    check_undrops(history, verdicts)
    check_node_driver(history, verdicts)
    check_load(history, verdicts)
    check_loss(history, verdicts)
    AvailabilityChecker(history, verdicts).check_history()
    return verdicts
