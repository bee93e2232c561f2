"""Checks that a quorum override, or a catalog without its disks, loses only what `docs/operations/recovery.md` allows.

The survivors hold every commit of the phase `before`, and none of the phase `window`. The steps on one name are
sequential.
"""

from promises.control_clients import REVOCATION_LIMIT_S
from promises.history import OK, History, Step, group_by
from promises.verdicts import Promise, Verdicts

LOST_DATABASE = 96


def check_loss(history: History, verdicts: Verdicts) -> None:
    for steps in history.group_steps("loss").values():
        if steps[0].action == "create_user":
            check_user(steps, verdicts)
        else:
            check_database(steps, verdicts)


def get_home(step: Step) -> str:
    return step.request.home_region or step.region


def check_user(steps: list[Step], verdicts: Verdicts) -> None:
    revocations = [step for step in steps if step.action == "revoke"]
    revocation = revocations[-1].request if revocations else None
    uses = [step for step in steps if step.action == "use"]
    if revocation is None:
        for step in (region_uses[-1] for region_uses in group_by(uses, lambda use: use.region).values()):
            verdicts.add_case(Promise.LOSS_BOUND, step.request.code == OK, step.request.end_s, "a user is lost:", step)
        return
    # `UserNotFound` is right only after an attempt with an unknown outcome.
    is_revoked = revocation.code == OK or (revocation.code == 11 and len(revocations) > 1)
    verdicts.add_case(Promise.LOSS_REVOCATION, is_revoked, revocation.end_s, revocations[-1])
    for use in (use for use in uses if use.request.start_s >= revocation.end_s + REVOCATION_LIMIT_S):
        verdicts.add_case(Promise.LOSS_REVOCATION, use.request.code != OK, use.request.end_s, use, "after", revocation)


def check_database(steps: list[Step], verdicts: Verdicts) -> None:
    sent_keys: set[int] = set()
    required_keys: set[int] = set()
    losable_keys: set[int] = set()
    exists, may_be_lost, is_move_queued = False, False, False
    homes: list[str] = []
    for step in steps:
        request, values = step.request, step.values
        at_risk_region = values["lost_region"] if values["phase"] == "window" else None
        if step.action == "write":
            sent_keys.add(values["key"])
            if request.code == OK:
                (losable_keys if get_home(step) == at_risk_region else required_keys).add(values["key"])
        elif step.action == "drop" and request.code in (OK, 26):
            exists, sent_keys, required_keys, losable_keys = False, set(), set(), set()
        elif step.action in ("create", "move", "queue_move") and request.code == OK:
            exists, is_move_queued = True, step.action == "queue_move"
            may_be_lost = values["target"] == at_risk_region
            if step.action == "move" and not may_be_lost:
                required_keys |= losable_keys
            # A lost move into the region may return the database to its source.
            homes = [] if may_be_lost or is_move_queued else [values["target"]]
        elif step.action == "read" and request.code in (26, LOST_DATABASE):
            is_expected = may_be_lost if request.code == LOST_DATABASE else not exists
            verdicts.add_case(Promise.LOSS_BOUND, is_expected, request.end_s, "the database is gone:", step)
        elif step.action == "read" and request.code == OK:
            documents = values["documents"]
            is_own = exists and all(each["database"] == step.subject and each["_id"] in sent_keys for each in documents)
            verdicts.add_case(Promise.LOSS_IDENTITY, is_own, request.end_s, "foreign or dropped data:", step)
            keys = {document["_id"] for document in documents}
            verdicts.add_case(Promise.LOSS_BOUND, required_keys <= keys, request.end_s, required_keys - keys, step)
            required_keys |= keys
        if values["phase"] == "after" and step.action in ("read", "write") and request.code == OK:
            if homes[-1:] != [get_home(step)]:
                homes.append(get_home(step))
            # A queued move may still complete, once.
            is_one_home = len(homes) <= 1 + is_move_queued
            verdicts.add_case(Promise.LOSS_HOME, is_one_home, request.end_s, "served by", homes, step)
    last_request = steps[-1].request
    is_answered = steps[-1].action == "read" and last_request.code in (OK, 26, LOST_DATABASE)
    verdicts.add_case(Promise.RECOVERY, is_answered, last_request.end_s, "unreadable at the end:", steps[-1])
