"""Compares a database's change stream with its committed operations, and its feed and copies with that stream."""

import itertools
from collections import defaultdict
from typing import Any

from promises.check_streams import HISTORY_LOST, convert_to_milliseconds
from promises.history import FinalState, Operation, Plan, Step, group_by, summarize_contents
from promises.verdicts import Promise, Verdicts

NAMESPACE_NOT_FOUND = 26
OPERATION_FAILED = 96
# The commit time, the action, the key of a list or else the collection, and the appended value or the id.
Event = list[Any]


def check_replay(
    plan: Plan, committed: list[Operation], state: FinalState, steps: list[Step], verdicts: Verdicts
) -> None:
    actions = group_by(steps, lambda step: step.action)
    if check_completion(actions["watch"], Promise.REPLAY, verdicts):
        events = [event for watch in actions["watch"] for event in watch.values["events"]]
        check_events(committed, state, events, actions["watch"][-1].request.end_s, verdicts)
        if actions["feed"] and check_completion(actions["feed"], Promise.FEED_REPLAY, verdicts):
            check_feed_events(events, actions["feed"], verdicts)
        check_copies(plan, events, actions["restore_time"], verdicts)


def check_completion(reads: list[Step], promise: Promise, verdicts: Verdicts) -> bool:
    """Returns whether the last of `reads` has reached the end of the history."""
    for read in (read for read in reads if read.request.code == HISTORY_LOST):
        verdicts.add_violation(promise, read.request.end_s, read.subject, "has lost its history:", read.request)
    last, has_ended = reads[-1], bool(reads[-1].values["has_ended"])
    verdicts.add_case(Promise.RECOVERY, has_ended, last.request.end_s, last.subject, last.action, "is incomplete")
    return has_ended


def list_expected_events(operation: Operation) -> list[Event]:
    """Returns the events of a committed operation, without their time."""
    events = [["insert", "receipts", operation.id]] if operation.kind == "transaction" else []
    for statement in operation.statements:
        if statement.action == "append":
            events.append(["append", statement.keys[0], operation.id])
        elif statement.action == "insert_row":
            events.append(["insert", "rows", operation.id])
        elif statement.deleted_count:
            events.append(["delete", "rows", statement.rows[0]])
    return sorted(events)


def check_events(
    committed: list[Operation], state: FinalState, events: list[Event], end_s: float, verdicts: Verdicts
) -> None:
    """The events of each time are those of one commit. Their order agrees with real time and with the final lists."""
    missing = {operation.id: operation for operation in committed}
    previous_time, max_start_s = [0, 0], 0.0
    for commit_time, commit_events in itertools.groupby(events, lambda event: event[0]):
        actual = sorted(event[1:] for event in commit_events)
        operation = missing.pop(next((value for action, _, value in actual if action != "delete"), -1), None)
        is_kept = operation is not None and actual == list_expected_events(operation) and commit_time > previous_time
        if operation:
            acknowledgement = operation.find_acknowledgement()
            is_kept &= acknowledgement is None or acknowledgement.end_s > max_start_s
            max_start_s = max(max_start_s, (operation.list_commit_requests() or operation.requests)[0].start_s)
        evidence = (state.database, "has", actual, "at", commit_time, "after", previous_time, "for", operation)
        verdicts.add_case(Promise.REPLAY, is_kept, operation.requests[-1].end_s if operation else end_s, *evidence)
        previous_time = commit_time
    for operation in missing.values():
        verdicts.add_violation(Promise.REPLAY, operation.requests[-1].end_s, "has no event:", operation)
    contents = replay_events(events)
    for key in (key for key, values in state.lists.items() if contents.get(key) != values):
        difference = (key, "is", state.lists[key], "but its events give", contents.get(key))
        verdicts.add_violation(Promise.REPLAY, end_s, state.database, *difference)


def check_feed_events(events: list[Event], reads: list[Step], verdicts: Verdicts) -> None:
    """Each cursor returns consecutive `events`, and skips none. `historyLost` stands for those of its commit."""
    commit_indexes = group_by(range(len(events)), lambda index: tuple(events[index][0]))
    next_index = 0
    for read in reads:
        is_resumed = True
        for event in read.values["events"]:
            is_lost = event[1] == "historyLost"
            indexes = [index for index in commit_indexes[tuple(event[0])] if is_lost or events[index] == event]
            if is_lost and not indexes:
                continue
            # A commit can be erased while its events are being read.
            is_next = next_index in indexes or (is_resumed and bool(indexes) and indexes[0] < next_index)
            evidence = (read.subject, "has", event, "in place of", events[next_index : next_index + 1], read.request)
            verdicts.add_case(Promise.FEED_REPLAY, is_next, read.request.end_s, *evidence)
            next_index, is_resumed = (indexes[-1] + 1 if indexes else next_index), False
    if next_index < len(events):
        verdicts.add_violation(Promise.FEED_REPLAY, reads[-1].request.end_s, "the feed ends before", events[next_index])


def replay_events(events: list[Event]) -> dict[str, list[int]]:
    """Returns each list by its key, and the sorted ids of `rows` and `receipts`."""
    lists: defaultdict[str, list[int]] = defaultdict(list)
    collections: dict[str, set[int]] = {"rows": set(), "receipts": set()}
    for _, action, name, value in events:
        if action == "append":
            lists[name].append(value)
        elif action == "insert":
            collections[name].add(value)
        else:
            collections[name].discard(value)
    return {**lists, **{name: sorted(ids) for name, ids in collections.items()}}


def check_copies(plan: Plan, events: list[Event], restores: list[Step], verdicts: Verdicts) -> None:
    for restore in restores:
        values, request = restore.values, restore.request
        # A removed region takes its archive with it.
        wrong_codes = [OPERATION_FAILED] if plan.removed_region else [OPERATION_FAILED, NAMESPACE_NOT_FOUND]
        if request.code in wrong_codes:
            verdicts.add_violation(Promise.RESTORE_REPLAY, request.end_s, "the archive or the copy is lost:", restore)
        elif "summary" in values:
            earlier_events = [event for event in events if convert_to_milliseconds(*event[0]) <= values["time_ms"]]
            expected = summarize_contents(replay_events(earlier_events))
            has_entries = values["entry_checksum"] == plan.entry_checksums.get(restore.subject, 0)
            is_exact = values["summary"] == expected and has_entries and values["has_equal_indexes"]
            verdicts.add_case(Promise.RESTORE_REPLAY, is_exact, request.end_s, "expected", expected, restore)
