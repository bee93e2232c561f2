"""Checks that a change stream returns each increment of a counter once and in order, and the feed at least once."""

from promises.history import OK, History, Step, group_by
from promises.verdicts import Promise, Verdicts

HISTORY_LOST = 286
NO_ARCHIVE = 20
# The lower bits of a timestamp's increment are a counter within the millisecond.
MILLISECOND_SHIFT = 22


def convert_to_milliseconds(seconds: int, increment: int) -> int:
    return seconds * 1000 + (increment >> MILLISECOND_SHIFT)


def check_streams(history: History, verdicts: Verdicts) -> None:
    for steps in history.group_steps("streams").values():
        actions = group_by(steps, lambda step: step.action)
        acknowledged_count = max((step.values.get("count", 0) for step in actions["increment"]), default=0)
        for watches in group_by(actions["watch"], lambda step: step.values["watcher"]).values():
            check_watcher(watches, acknowledged_count, verdicts)
        for start in (step for step in actions["start"] if "event_count" in step.values):
            has_no_gap = start.values["event_count"] <= start.values["read_count"] + 1
            verdicts.add_case(
                Promise.STREAMS, has_no_gap, start.request.end_s, "a commit after a read is missing:", start
            )
        check_restore_times(actions["watch"], actions["restore_time"], verdicts)
        if actions["feed"]:
            check_feed(actions["feed"], acknowledged_count, verdicts)
        lost_steps = (step for step in steps if step.request.code == HISTORY_LOST)
        for step in (step for step in lost_steps if not step.values.get("has_removed_region")):
            verdicts.add_violation(Promise.STREAMS, step.request.end_s, "the history has ended early:", step)


def check_restore_times(watches: list[Step], restores: list[Step], verdicts: Verdicts) -> None:
    """A copy has the count of the last event at or before its time."""
    events = (event for watch in watches for event in watch.values["events"])
    times_ms = {count: convert_to_milliseconds(seconds, increment) for count, seconds, increment in events}
    for restore in restores:
        if "is damaged" in restore.request.message:
            verdicts.add_violation(Promise.RESTORE_TIME, restore.request.end_s, "the archive is damaged:", restore)
        elif "restored_count" in restore.values:
            expected = max((count for count, time in times_ms.items() if time <= restore.values["time_ms"]), default=0)
            is_exact = restore.values["restored_count"] == expected
            verdicts.add_case(Promise.RESTORE_TIME, is_exact, restore.request.end_s, "expected", expected, restore)


def check_watcher(watches: list[Step], acknowledged_count: int, verdicts: Verdicts) -> None:
    """Each step resumes after the previous one. The last one has started after all writers had stopped."""
    previous_count, previous_time = 0, [0, 0]
    for watch in watches:
        for count, *time in watch.values["events"]:
            is_next = count == previous_count + 1 and time > previous_time
            evidence = ("count", count, "at", time, "follows", previous_count, "at", previous_time, "in", watch)
            verdicts.add_case(Promise.STREAMS, is_next, watch.request.end_s, *evidence)
            previous_count, previous_time = count, time
    last = watches[-1]
    is_answered = last.request.code == OK and "final_count" in last.values
    verdicts.add_case(Promise.RECOVERY, is_answered, last.request.end_s, "a stream is unreadable at the end:", last)
    if is_answered and previous_count < max(acknowledged_count, last.values["final_count"]):
        verdicts.add_violation(Promise.STREAMS, last.request.end_s, "the stream ends at count", previous_count, last)


def check_feed(reads: list[Step], acknowledged_count: int, verdicts: Verdicts) -> None:
    """A driver's resumption may repeat earlier counts. Each `None` reports one erased commit."""
    previous_count = erased_count = 0
    for read in reads:
        if "reopened_count" in read.values:
            previous_count, erased_count = read.values["reopened_count"], 0
        for count in read.values["counts"]:
            if count is None:
                erased_count += 1
                continue
            has_no_gap = count <= previous_count + erased_count + 1
            evidence = ("count", count, "follows", previous_count, "in", read)
            verdicts.add_case(Promise.FEED, has_no_gap, read.request.end_s, *evidence)
            previous_count, erased_count = count, 0
    last = reads[-1]
    is_answered = last.request.code == OK and "final_count" in last.values
    verdicts.add_case(Promise.RECOVERY, is_answered, last.request.end_s, "the feed is unreadable at the end:", last)
    if is_answered and previous_count + erased_count < max(acknowledged_count, last.values["final_count"]):
        verdicts.add_violation(Promise.FEED, last.request.end_s, "the feed ends at count", previous_count, last)
