"""Checks the promises about names, credentials and schemas.

Each limit is measured from the reply to the control command until a probe was sent. A slow machine can only delay the
probe's arrival, so these limits need no allowance for stalls.
"""

import bisect

from promises.control_clients import REVOCATION_LIMIT_S
from promises.history import NO_REPLY, NOT_SENT, OK, History, Request, Step, group_by
from promises.verdicts import Promise, Verdicts

NEW_NAME_LIMIT_S = 5
SCHEMA_LIMIT_S = 8
SCHEMA_ADOPTION_WAIT_S = 1
UNKNOWN_NAME_CODES = (13, 18, 26)


def is_undisturbed(history: History, command: Request, probe: Request) -> bool:
    """Tells whether no fault or stall came between the start of `command` and the end of `probe`."""
    return not any(
        disturbance.start_s < probe.end_s and command.start_s < disturbance.end_s
        for disturbances in (history.faults, history.stalls)
        for disturbance in disturbances
    )


def is_due(history: History, command: Request, probe: Request, limit_s: float) -> bool:
    """Tells whether `command` must be in effect for `probe`: after `limit_s`, or at once without faults."""
    return probe.start_s >= command.end_s + limit_s or is_undisturbed(history, command, probe)


def check_new_name(history: History, creation: Step, probe: Step, verdicts: Verdicts) -> None:
    request = probe.request
    if request.code in (OK, *UNKNOWN_NAME_CODES):
        is_kept = request.code == OK or not is_due(history, creation.request, request, NEW_NAME_LIMIT_S)
        verdicts.add_case(Promise.NEW_NAMES, is_kept, request.end_s, probe, "after", creation)
        verdicts.add_duration(Promise.NEW_NAMES, 0 if request.code == OK else request.start_s - creation.request.end_s)


def check_credentials(history: History, verdicts: Verdicts) -> None:
    for steps in history.group_steps("credentials").values():
        actions = group_by(steps, lambda step: step.action)
        for probe in actions["use_new"]:
            check_new_name(history, actions["create"][0], probe, verdicts)
        for probe in actions["use_revoked"]:
            request, revocation = probe.request, actions["revoke"][0].request
            if request.code not in (NO_REPLY, NOT_SENT) and is_due(history, revocation, request, REVOCATION_LIMIT_S):
                verdicts.add_case(Promise.REVOCATION, request.code != OK, request.end_s, probe, "after", revocation)


def check_names(history: History, verdicts: Verdicts) -> None:
    for steps in history.group_steps("names").values():
        for generation_steps in group_by(steps, lambda step: step.values["generation"]).values():
            check_generation(history, generation_steps, verdicts)


def check_generation(history: History, steps: list[Step], verdicts: Verdicts) -> None:
    """Checks the steps on one name from its creation until its drop or the end of the run."""
    actions = group_by(steps, lambda step: step.action)
    creations = [step for step in actions["create"] if step.request.code == OK]
    if not creations:
        if all(step.request.code == 48 for step in actions["create"]):
            verdicts.add_violation(Promise.ONE_CREATE, steps[0].request.end_s, "a free name was refused:", steps)
        return
    home = creations[0].values["target"]
    is_one_home = all(
        [step.values[key] for key in ("target", "region", "epoch")] == [home, home, 1] for step in creations
    )
    verdicts.add_case(Promise.ONE_CREATE, is_one_home, creations[-1].request.end_s, creations)
    for probe in actions["insert"] + actions["count_old"]:
        check_new_name(history, creations[0], probe, verdicts)
        if probe.request.code == OK:
            is_at_home = (probe.request.home_region or probe.region) == home
            verdicts.add_case(Promise.SINGLE_HOME, is_at_home, probe.request.end_s, probe, "has the home", home)
    for probe in actions["count_old"] + actions["count_dropped"]:
        if probe.request.code in (OK, 26):
            is_gone = probe.request.code == 26 or (probe.action == "count_old" and probe.values["n"] == 0)
            verdicts.add_case(Promise.DROP, is_gone, probe.request.end_s, probe)
    if actions["describe_final"]:
        move, description = actions["queue_move"][0], actions["describe_final"][-1]
        marker_count = actions["count_final"][-1].values.get("n", -1) if actions["count_final"] else -1
        has_data = sum(step.request.code == OK for step in actions["insert"]) <= marker_count <= len(actions["insert"])
        is_complete = has_data and description.values.get("region") == move.values["target"]
        evidence = (move, "ended with", marker_count, "markers as", description)
        verdicts.add_case(Promise.QUEUED_MOVES, is_complete, move.request.end_s, *evidence)


def check_schemas(history: History, verdicts: Verdicts) -> None:
    """Version by version, the validator refuses documents below an increasing `level`."""
    for steps in history.group_steps("schemas").values():
        changes = [step for step in steps if step.action == "apply" and step.request.code == OK]
        sent_level = 0
        for step in steps:
            request, level = step.request, step.values["level"]
            if step.action == "apply":
                sent_level = level
            elif request.code == 121:
                is_justified = level < sent_level and "level" in request.message
                verdicts.add_case(Promise.SCHEMAS, is_justified, request.end_s, step)
            elif request.code == OK:
                is_overdue = is_refusal_due(history, changes, step)
                verdicts.add_case(Promise.SCHEMAS, not is_overdue, request.end_s, "an old validator accepted", step)


def is_refusal_due(history: History, changes: list[Step], probe: Step) -> bool:
    request = probe.request
    first_index = bisect.bisect(changes, probe.values["level"], key=lambda change: change.values["level"])
    next_index = bisect.bisect(changes, request.start_s, key=lambda change: change.request.end_s)
    if not first_index < next_index < len(changes) or request.end_s - request.start_s >= SCHEMA_ADOPTION_WAIT_S:
        return False
    # A gap in the versions is a change with an unknown outcome, which may have restored a lower level.
    has_gap = changes[next_index].values["version"] - changes[first_index].values["version"] > next_index - first_index
    return not has_gap and is_due(history, changes[first_index].request, request, SCHEMA_LIMIT_S)
