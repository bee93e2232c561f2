"""Checks that each answer came from the region that was the database's home at that time.

Control replies tell which region has which epoch, and bound the epoch at any time from both sides. An answer from a
region raises the lower bound to that region's epoch, so a later answer from the previous home is a violation.
"""

import bisect
import heapq

from promises.history import OK, Operation, Request, Step
from promises.verdicts import Promise, Verdicts


def list_answers(operation: Operation) -> list[tuple[Request, str]]:
    """Returns the requests that took the snapshot and that committed, each with the region that served it."""
    first_answer, acknowledgement = operation.find_first_answer(), operation.find_acknowledgement()
    requests = [first_answer] if first_answer is acknowledgement else [first_answer, acknowledgement]
    return [(request, request.home_region or operation.region) for request in requests if request]


def check_single_home(first_home: str, operations: list[Operation], steps: list[Step], verdicts: Verdicts) -> None:
    """`steps` are the sequential `describe`, `move` and `move_shard` commands for the database, if it moves."""
    homes = {1: first_home}
    reports = [step for step in steps if step.request.code == OK]
    for step in reports:
        epoch, region = step.values["epoch"], step.values["region"]
        is_consistent = epoch >= max(homes) and homes.setdefault(epoch, region) == region
        verdicts.add_case(Promise.SINGLE_HOME, is_consistent, step.request.end_s, "contradictory epoch:", step)
    settled = [step for step in reports if step.values["state"] == "active"]
    lower_bounds = [(step.request.end_s, step.values["epoch"]) for step in reports]
    answers = [(*answer, operation) for operation in operations for answer in list_answers(operation)]
    min_epoch = 1
    for request, region, operation in sorted(answers, key=lambda answer: answer[0].start_s):
        while lower_bounds and lower_bounds[0][0] < request.start_s:
            min_epoch = max(min_epoch, heapq.heappop(lower_bounds)[1])
        next_index = bisect.bisect(settled, request.end_s, key=lambda step: step.request.start_s)
        if steps and next_index == len(settled):
            continue
        max_epoch = settled[next_index].values["epoch"] if steps else 1
        epochs = [epoch for epoch in range(min_epoch, max_epoch + 1) if homes.get(epoch, region) == region]
        evidence = (operation.database, operation.id, "served by", region, "in epochs", (min_epoch, max_epoch), request)
        verdicts.add_case(Promise.SINGLE_HOME, bool(epochs), request.end_s, *evidence)
        if epochs:
            heapq.heappush(lower_bounds, (request.end_s, epochs[0]))


def check_shard_moves(steps: list[Step], verdicts: Verdicts) -> None:
    """Checks that each epoch has one shard, and that an acknowledged `move_shard` reports its target as active."""
    shards: dict[int, str] = {}
    for step in steps:
        if step.request.code != OK or "shard" not in step.values:
            continue
        epoch, shard = step.values["epoch"], step.values["shard"]
        if shards.setdefault(epoch, shard) != shard:
            verdicts.add_violation(Promise.SHARD_MOVES, step.request.end_s, step, "has the epoch of", shards[epoch])
        if step.action == "move_shard":
            is_complete = (shard, step.values["state"]) == (step.values["target"], "active")
            verdicts.add_case(Promise.SHARD_MOVES, is_complete, step.request.end_s, step)
