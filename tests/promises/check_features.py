"""Checks the promises about expiry, timestamps, large commits, restores and control commands that time out."""

import bisect
import itertools
import math
from collections import defaultdict

from promises.history import (
    LARGE_ROW_COUNT,
    NO_REPLY,
    OK,
    RESTORED_COLLECTIONS,
    RESTORED_ROW_COUNT,
    History,
    Step,
    group_by,
)
from promises.verdicts import Promise, Verdicts

# New work waits this long for due deletions, so only a slower read may return an expired document.
EXPIRY_WAIT_S = 1
DATE_RESOLUTION_S = 0.002
UNKNOWN_OUTCOME_CODES = (NO_REPLY, 6, 50, 262)
Actions = defaultdict[str, list[Step]]


def check_features(history: History, verdicts: Verdicts) -> None:
    has_one_clock = not any(fault.scope == "external" for fault in history.faults)
    for workload in ("expiry", "timestamps", "large", "restored", "late"):
        for subject, steps in history.group_steps(workload).items():
            actions = group_by(steps, lambda step: step.action)
            if workload != "late" or list_successes(actions["create"]):
                is_readable = bool(actions["read"]) and actions["read"][-1].request.code in (OK, 26)
                verdicts.add_case(Promise.RECOVERY, is_readable, steps[-1].request.end_s, subject, "is unreadable")
            if workload == "expiry":
                check_expiry(actions, has_one_clock, verdicts)
            else:
                WORKLOAD_CHECKS[workload](actions, verdicts)


def list_successes(steps: list[Step]) -> list[Step]:
    return [step for step in steps if step.request.code == OK]


def check_expiry(actions: Actions, has_one_clock: bool, verdicts: Verdicts) -> None:
    """One thread sends all requests. The expiry times are judged only if the stores share its wall clock."""
    reads = list_successes(actions["read"])
    writes = group_by(list_successes(actions["insert"] + actions["renew"]), lambda step: step.values["key"])
    last_sightings = {key: read for read in reads for key in read.values["keys"]}
    for key, key_writes in writes.items():
        first_index = bisect.bisect(reads, key_writes[0].request.end_s, key=lambda read: read.request.start_s)
        later_reads = (reads[index] for index in range(first_index, len(reads)))
        if not (miss := next((read for read in later_reads if key not in read.values["keys"]), None)):
            continue
        # An acknowledged renewal found the document, so it precedes the deletion in the serial order.
        witnesses = [*key_writes, last_sightings.get(key, key_writes[0])]
        returns = [step for step in witnesses if step.request.start_s > miss.request.end_s]
        verdicts.add_case(Promise.EXPIRY, not returns, miss.request.end_s, key, "was missing in", miss, "then", returns)
        expiry_s = max(write.values["expiry_s"] for write in key_writes)
        if has_one_clock and miss.values["end_wall_s"] < expiry_s - DATE_RESOLUTION_S:
            verdicts.add_violation(Promise.EXPIRY, miss.request.end_s, key, "expires at", expiry_s, "but:", miss)
    for read in reads if has_one_clock else []:
        is_overdue = min(read.values["expiries_s"], default=math.inf) < read.values["start_wall_s"] - EXPIRY_WAIT_S
        if is_overdue and read.request.end_s - read.request.start_s < EXPIRY_WAIT_S:
            verdicts.add_violation(Promise.EXPIRY, read.request.end_s, "an expired document was returned:", read)


def check_timestamps(actions: Actions, verdicts: Verdicts) -> None:
    if not (reads := list_successes(actions["read"])):
        return
    stamps, order, end_s = reads[-1].values["stamps"], reads[-1].values["order"], reads[-1].request.end_s
    for stamp, keys in group_by(stamps, lambda key: tuple(stamps[key])).items():
        verdicts.add_case(Promise.TIMESTAMPS, len(keys) == 1, end_s, keys, "share the timestamp", stamp)
    for earlier, later in itertools.pairwise(order):
        is_ordered = earlier in stamps and later in stamps and stamps[earlier] < stamps[later]
        evidence = (earlier, stamps.get(earlier), "committed before", later, stamps.get(later))
        verdicts.add_case(Promise.TIMESTAMPS, is_ordered, end_s, *evidence)
    acknowledged = sorted(list_successes(actions["write"]), key=lambda write: write.request.end_s)
    max_stamps = list(itertools.accumulate((stamps.get(write.values["key"], []) for write in acknowledged), max))
    for write in actions["write"]:
        if (stamp := stamps.get(write.values["key"])) is None:
            verdicts.add_case(Promise.DURABLE, write.request.code != OK, write.request.end_s, "lost:", write)
        elif count := bisect.bisect(acknowledged, write.request.start_s, key=lambda each: each.request.end_s):
            evidence = (write, "got", stamp, "after an acknowledged write had got", max_stamps[count - 1])
            verdicts.add_case(Promise.TIMESTAMPS, stamp > max_stamps[count - 1], write.request.end_s, *evidence)


def check_large_commits(actions: Actions, verdicts: Verdicts) -> None:
    """Each commit sets all rows to a higher version. One thread sends all reads."""
    commits = {commit.values["version"]: commit for commit in actions["commit"]}
    acknowledged = list_successes(actions["commit"])
    min_version = 0
    for read in list_successes(actions["read"]):
        counts, end_s = read.values["counts"], read.request.end_s
        if [count for _, count in counts] != [LARGE_ROW_COUNT]:
            verdicts.add_violation(Promise.LARGE_COMMITS, end_s, "a part of a commit is visible:", read)
            continue
        if count := bisect.bisect(acknowledged, read.request.start_s, key=lambda commit: commit.request.end_s):
            min_version = max(min_version, acknowledged[count - 1].values["version"])
        version = counts[0][0]
        commit = commits.get(version)
        is_possible = version == 0 or (
            commit is not None
            and commit.request.start_s < end_s
            and "TransientTransactionError" not in commit.request.labels
        )
        is_kept = is_possible and version >= min_version
        if version or not is_kept:
            verdicts.add_case(Promise.LARGE_COMMITS, is_kept, end_s, read, "after version", min_version, "of", commit)
        min_version = max(min_version, version)


def check_restores(actions: Actions, verdicts: Verdicts) -> None:
    """One thread restores and writes markers. A failed restore may switch until a later one has succeeded."""
    restores, markers = actions["restore"], list_successes(actions["mark"])
    successes = list_successes(restores)
    for read in actions["read"]:
        request = read.request
        if request.code == 26 and "markers" not in read.values:
            verdicts.add_violation(Promise.RESTORE, request.end_s, "the database does not exist:", read)
        if request.code != OK:
            continue
        success_count = bisect.bisect(successes, request.start_s, key=lambda restore: restore.request.end_s)
        base_start_s = successes[success_count - 1].request.start_s if success_count else -math.inf
        # For each restore that the read may show: its version, and the earliest and latest time of its switch.
        switches = [] if success_count else [(1, -math.inf, -math.inf)]
        switches += [
            (each.values["version"], each.request.start_s, each.request.end_s if each.request.code == OK else math.inf)
            for each in restores
            if base_start_s <= each.request.start_s < request.end_s
        ]
        seen = [marker.request for marker in markers if marker.values["marker"] in read.values["markers"]]
        missed = [marker.request for marker in markers if marker.values["marker"] not in read.values["markers"]]
        # The switch follows each missed marker that was acknowledged before the read, and precedes each seen one.
        after_s = max((each.start_s for each in missed if each.end_s < request.start_s), default=-math.inf)
        before_s = min((each.end_s for each in seen), default=math.inf)
        is_explained = any(
            read.values["counts"] == [[version, RESTORED_ROW_COUNT]] * len(RESTORED_COLLECTIONS)
            and max(earliest_s, after_s) <= min(latest_s, before_s)
            for version, earliest_s, latest_s in switches
        )
        is_kept = is_explained and (request.home_region or read.region) == read.values["home"]
        if success_count or not is_kept:
            verdicts.add_case(Promise.RESTORE, is_kept, request.end_s, read, "fits none of", switches, after_s)


def check_late_drops(actions: Actions, verdicts: Verdicts) -> None:
    """Every drop of the name had returned or timed out before its last create was sent."""
    has_timeout = any(drop.request.code in UNKNOWN_OUTCOME_CODES for drop in actions["drop"])
    for read in (read for read in actions["read"] if read.request.code in (OK, 26)):
        is_kept = read.values.get("n", 0) > 0
        if has_timeout or not is_kept:
            evidence = (read, "after", list_successes(actions["create"]), "and", actions["drop"])
            verdicts.add_case(Promise.LATE_COMMANDS, is_kept, read.request.end_s, *evidence)


WORKLOAD_CHECKS = {
    "timestamps": check_timestamps,
    "large": check_large_commits,
    "restored": check_restores,
    "late": check_late_drops,
}
