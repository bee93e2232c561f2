"""The checker finds each anomaly in a small constructed record, and accepts the nearest correct record."""

from typing import Any

import pytest

from promises.checker import check_history
from promises.history import (
    NO_REPLY,
    NOT_SENT,
    OK,
    Fault,
    FaultScope,
    FinalState,
    History,
    NodeUsage,
    Operation,
    Plan,
    Request,
    Stall,
    Statement,
    Step,
)
from promises.stalls import StallIndex
from promises.verdicts import EXTENDED_PROMISES, LOSS_PROMISES, Promise

INSERT_ROW = Statement("insert_row")
Record = Operation | FinalState | Step | Fault | Stall | NodeUsage


def find_violations(*records: Record, is_moving: bool = False, allows_errors: bool = True) -> set[str]:
    """Checks a record of the database `db`, whose first home is `east`. The default final state is empty."""
    history = History(
        Plan(0, "check", 0, {"db": "east"}, ["db"] if is_moving else []),
        [record for record in records if isinstance(record, Operation)],
        [record for record in records if isinstance(record, FinalState)] or [build_state()],
        [record for record in records if isinstance(record, Step)],
        [record for record in records if isinstance(record, Fault)],
        [record for record in records if isinstance(record, Stall)],
        node_usages=[record for record in records if isinstance(record, NodeUsage)],
    )
    names = {promise.name for promise in check_history(history).violations}
    return names - {"TRANSPARENT"} if allows_errors else names


def build_state(**lists: list[int]) -> FinalState:
    rows, receipts = lists.pop("rows", []), lists.pop("receipts", [])
    return FinalState("db", lists, rows, receipts)


def build_append(key: str) -> Statement:
    return Statement("append", keys=[key])


def build_read(min_length: int = 1, **lists: list[int]) -> Statement:
    return Statement("read_lists", 0, list(lists), min_length, [entry for entry in lists.items() if entry[1]])


def build_row_read(*rows: int) -> Statement:
    return Statement("read_rows", rows=list(rows))


def build_delete(row: int) -> Statement:
    return Statement("delete_row", rows=[row], deleted_count=1)


def build_transaction(operation_id: int, *statements: Statement, start_s: float = 0, code: int = OK) -> Operation:
    labels = ["TransientTransactionError"] if code in (112, 251) else []
    commit = Request("commitTransaction", start_s + 0.2, start_s + 0.3, code, labels)
    requests = [Request("find", start_s, start_s + 0.25), commit]
    return Operation(operation_id, "transaction", "east", "db", list(statements), requests)


def build_command(operation_id: int, statement: Statement, *requests: Request, **fields: Any) -> Operation:
    fields = {"kind": "command", "region": "east", "database": "db", **fields}
    return Operation(operation_id, statements=[statement], requests=list(requests), **fields)


def build_step(workload: Any, action: str, start_s: float, code: int = OK, **values: Any) -> Step:
    request = Request(action, start_s, start_s + 0.5, code, message="level")
    return Step(workload, "db", action, "east", request, {"generation": 0, "state": "active", **values})


def build_fault(scope: FaultScope, region: str | None = "east") -> Fault:
    return Fault("fault", scope, region, 0, 1, 30, 31)


def test_find_lost_update() -> None:
    def check_second_read(*values: int) -> set[str]:
        first = build_transaction(1, build_read(x=[]), build_append("x"))
        second = build_transaction(2, build_read(x=list(values)), build_append("x"))
        return find_violations(first, second, build_state(x=[1, 2], receipts=[1, 2]))

    assert check_second_read() == {"SERIALIZABLE"}
    assert check_second_read(1) == set()


@pytest.mark.parametrize("code", [OK, 6])
def test_find_write_skew(code: int) -> None:
    first = build_transaction(1, build_read(y=[]), build_append("x"))
    second = build_transaction(2, build_read(x=[]), build_append("y"), code=code)
    assert find_violations(first, second, build_state(x=[1], y=[2], receipts=[1, 2])) == {"SERIALIZABLE"}
    assert find_violations(first, second, build_state(x=[1], receipts=[1])) == ({"DURABLE"} if code == OK else set())


def test_find_phantom() -> None:
    transactions = [build_transaction(index, build_row_read(), INSERT_ROW) for index in (1, 2)]
    assert find_violations(*transactions, build_state(rows=[1, 2], receipts=[1, 2])) == {"SERIALIZABLE"}


@pytest.mark.parametrize(
    ("read", "expected"),
    [
        (build_read(2, x=[1, 2]), set()),
        (build_read(3, x=[]), set()),
        (build_read(2, x=[]), {"REAL_TIME"}),
        (build_read(x=[1]), {"REAL_TIME"}),
        (build_read(3, x=[1, 2]), {"PREDICATES"}),
        (build_read(x=[2, 1]), {"DURABLE"}),
    ],
)
def test_check_read_after_two_appends(read: Statement, expected: set[str]) -> None:
    writers = [build_transaction(index, build_append("x")) for index in (1, 2)]
    reader = build_transaction(3, read, start_s=1)
    assert find_violations(*writers, reader, build_state(x=[1, 2], receipts=[1, 2])) == expected


def test_find_read_older_than_an_earlier_read() -> None:
    records = (build_transaction(1, build_append("x"), code=6), build_state(x=[1], receipts=[1]))
    stale_read = build_transaction(3, build_read(x=[]), start_s=2)
    assert find_violations(*records, stale_read) == set()
    assert find_violations(*records, build_transaction(2, build_read(x=[1]), start_s=1), stale_read) == {"REAL_TIME"}


def test_find_fractured_read_of_aborted_transaction() -> None:
    writer = build_transaction(1, build_append("x"), build_append("y"))
    reader = build_transaction(2, build_read(x=[]), build_append("y"), build_read(y=[1, 2]), code=112)
    assert find_violations(writer, reader, build_state(x=[1], y=[1], receipts=[1])) == {"ONE_SNAPSHOT"}


@pytest.mark.parametrize("statements", [(build_append("x"), build_read(x=[])), (INSERT_ROW, build_row_read())])
def test_find_missed_own_write(statements: tuple[Statement, ...]) -> None:
    assert find_violations(build_transaction(1, *statements, code=112)) == {"ONE_SNAPSHOT"}


def test_check_deletes() -> None:
    writers = [build_transaction(1, INSERT_ROW), build_transaction(2, build_delete(1), start_s=2)]
    state = build_state(receipts=[1, 2])
    assert find_violations(*writers, state, build_transaction(3, build_row_read(), start_s=3)) == set()
    assert find_violations(*writers, state, build_transaction(3, build_row_read(), start_s=1)) == {"REAL_TIME"}
    assert find_violations(*writers, state, build_transaction(3, build_row_read(1), start_s=3)) == {"REAL_TIME"}
    assert find_violations(*writers, build_state(rows=[1], receipts=[1, 2])) == {"DURABLE"}
    second_delete = build_transaction(3, build_delete(1), start_s=2)
    assert find_violations(*writers, second_delete, build_state(receipts=[1, 2, 3])) == {"SERIALIZABLE"}


def test_accept_row_that_existed_only_between_snapshot_and_commit() -> None:
    reader = build_transaction(1, build_row_read(), build_append("x"))
    reader.requests[-1] = Request("commitTransaction", 3, 4)
    writers = [build_transaction(2, INSERT_ROW, start_s=1), build_transaction(3, build_delete(2), start_s=2)]
    assert find_violations(reader, *writers, build_state(x=[1], receipts=[1, 2, 3])) == set()


def test_find_dirty_read() -> None:
    writer = build_transaction(1, build_append("x"), code=251)
    assert "NOT_WRITTEN" in find_violations(writer, build_transaction(2, build_read(x=[1])))


def test_find_changed_entries() -> None:
    state = FinalState("db", {}, [], [], entry_checksum=1)
    assert find_violations(build_transaction(1, build_read(x=[])), state) == {"DURABLE"}


def test_find_partial_commit() -> None:
    writer = build_transaction(1, build_append("x"), build_append("y"), code=6)
    assert find_violations(writer, build_state(x=[1], receipts=[1])) == {"DURABLE"}


@pytest.mark.parametrize(
    ("codes", "values", "expected"),
    [
        ([6, 133], [1], set()),
        ([6, 133], [], set()),
        ([462, 133], [1], {"NOT_WRITTEN"}),
        ([OK], [1, 99], {"NOT_WRITTEN"}),
        ([6, OK], [1, 1], {"EXACTLY_ONCE"}),
        ([6, OK], [], {"DURABLE"}),
        ([26], [], {"DOCUMENTED_ERRORS"}),
    ],
)
def test_check_retried_write(codes: list[int], values: list[int], expected: set[str]) -> None:
    requests = [Request("update", index, index + 0.5, code) for index, code in enumerate(codes)]
    assert find_violations(build_command(1, build_append("x"), *requests), build_state(x=values)) == expected


def test_find_false_abort_of_repeated_commit() -> None:
    writer = build_transaction(1, build_append("x"))
    writer.requests.append(Request("commitTransaction", 1, 2, 251, ["TransientTransactionError"]))
    assert find_violations(writer, build_state(x=[1], receipts=[1])) == {"NOT_WRITTEN"}


def test_find_commit_after_second_database() -> None:
    writer = build_transaction(1, build_append("x"))
    writer.second_database_code = 263
    assert find_violations(writer, build_state(x=[1], receipts=[1])) == {"TWO_DATABASES"}


@pytest.mark.parametrize(
    ("answers", "expected"),
    [
        ({1: "east", 4: "east", 5: "west", 9: "west"}, set()),
        ({1: "west"}, {"SINGLE_HOME"}),
        ({9: "east"}, {"SINGLE_HOME"}),
        ({4: "south"}, {"SINGLE_HOME"}),
        ({4: "west", 5: "east"}, {"SINGLE_HOME"}),
    ],
)
def test_check_home_during_move(answers: dict[int, str], expected: set[str]) -> None:
    before = build_step("moves", "describe", 2, region="east", epoch=1)
    move = build_step("moves", "move", 3, region="west", epoch=2)
    move.request.end_s = 8
    after = build_step("moves", "describe", 10, region="west", epoch=2)
    reads = [
        build_command(time_s, build_read(), Request("find", time_s, time_s + 0.5, home_region=region))
        for time_s, region in answers.items()
    ]
    assert find_violations(before, move, after, *reads, is_moving=True) == expected


def test_subtract_only_measured_stalls_from_write_pause() -> None:
    records = (
        build_step("moves", "move", 4, region="west", epoch=2),
        build_command(1, build_append("x"), Request("update", 2, 3, 133), kind="write_probe"),
        build_command(1_001, build_append("x"), Request("update", 3, 5.5), kind="write_probe"),
        build_state(x=[1_001]),
    )
    assert find_violations(*records, build_fault("minority"), Stall(0, 2.4), is_moving=True) == {"WRITE_PAUSE"}
    assert find_violations(*records, Stall(0, 2.6), is_moving=True) == set()
    usage = NodeUsage(2, 2.5, {"cpu": 0.8, "disk": 0.1})
    assert find_violations(*records, Stall(0, 2.6, "cpu"), usage, is_moving=True) == {"WRITE_PAUSE"}
    assert find_violations(*records, Stall(0, 2.6, "disk"), usage, is_moving=True) == set()
    assert find_violations(*records, build_fault("restart"), is_moving=True) == {"WRITE_PAUSE"}
    assert find_violations(*records, build_fault("quorum"), is_moving=True) == set()


def test_overload_refusal_does_not_end_write_pause() -> None:
    records = (
        build_step("moves", "move", 4, region="west", epoch=2),
        build_command(1, build_append("x"), Request("update", 2, 3, 462), kind="write_probe"),
        build_command(1_001, build_append("x"), Request("update", 3, 5.5), kind="write_probe"),
        build_state(x=[1_001]),
    )
    assert find_violations(*records, is_moving=True) == {"WRITE_PAUSE"}


@pytest.mark.parametrize(
    ("code", "front", "start_s", "is_accepted"),
    [
        (91, "a:1", 5, True),
        (NO_REPLY, "a:1", 9, True),
        (91, "a:1", 2, False),
        (91, "a:1", 11, False),
        (91, "b:1", 5, False),
        (133, "a:1", 5, False),
        (NOT_SENT, "", 5, False),
    ],
)
def test_accept_only_the_errors_of_a_restarting_front(code: int, front: str, start_s: float, is_accepted: bool) -> None:
    restart = Fault("rolling_restart", "restart", "east", 0, 0, 0, 20, front_restarts={"a:1": (4, 6)})
    read = build_command(1, build_read(), Request("find", start_s, start_s + 0.1, code, front=front))
    assert find_violations(restart, read, allows_errors=False) == (set() if is_accepted else {"TRANSPARENT"})


def test_count_overlapping_stalls_once() -> None:
    assert StallIndex([Stall(2, 5), Stall(0, 3), Stall(3, 4), Stall(9, 12)]).compute_running_time(1, 10) == 4


@pytest.mark.parametrize(
    ("command", "probe", "code", "limit_s", "promise"),
    [("revoke", "use_revoked", OK, 10, "REVOCATION"), ("create", "use_new", 18, 5, "NEW_NAMES")],
)
def test_check_credential_limit(command: str, probe: str, code: int, limit_s: float, promise: str) -> None:
    def check_probe(delay_s: float, *faults: Fault) -> set[str]:
        steps = build_step("credentials", command, 1), build_step("credentials", probe, 1.5 + delay_s, code)
        return find_violations(*steps, *faults)

    assert check_probe(limit_s - 0.1, build_fault("front")) == set()
    assert check_probe(limit_s, build_fault("front")) == {promise}
    assert check_probe(0.1) == {promise}


@pytest.mark.parametrize(
    ("method", "first_code", "observed_count", "expected"),
    [
        ("role", OK, None, set()),
        ("role", 13, None, {"REVOCATION"}),
        ("role", 13, 1, {"REVOCATION"}),
        ("role", 6, 1, set()),
        ("role", 6, 0, {"REVOCATION"}),
        ("role", NO_REPLY, None, {"REVOCATION"}),
        ("drop", OK, None, {"REVOCATION"}),
    ],
)
def test_check_commit_repeated_after_revocation(
    method: str, first_code: int, observed_count: int | None, expected: set[str]
) -> None:
    commits = [build_step("credentials", "use_revoked", 2, first_code), build_step("credentials", "use_revoked", 12)]
    for commit in commits:
        commit.request.command = "commitTransaction"
    revocation = build_step("credentials", "revoke", 1, method=method)
    observation = build_step("credentials", "observe_commit", 11, n=observed_count)
    assert find_violations(build_fault("front"), revocation, observation, *commits) == expected


def test_check_names() -> None:
    creation = build_step("names", "create", 0, target="east", region="east", epoch=1)
    rival = build_step("names", "create", 0, target="west", region="west", epoch=1)
    assert find_violations(creation, build_step("names", "create", 0, 48)) == set()
    assert find_violations(creation, rival) == {"ONE_CREATE"}
    assert find_violations(creation, build_step("names", "count_dropped", 2, n=3)) == {"DROP"}
    assert find_violations(creation, build_step("names", "count_old", 2, n=3)) == {"DROP"}
    move = creation, build_step("names", "queue_move", 1, target="west"), build_step("names", "count_final", 9, n=0)
    assert find_violations(*move, build_step("names", "describe_final", 8, region="west")) == set()
    assert find_violations(*move, build_step("names", "describe_final", 8, region="east")) == {"QUEUED_MOVES"}


@pytest.mark.parametrize(
    ("level", "code", "expected"), [(0, 121, set()), (1, OK, set()), (0, OK, {"SCHEMAS"}), (1, 121, {"SCHEMAS"})]
)
def test_check_schema_change(level: int, code: int, expected: set[str]) -> None:
    changes = [build_step("schemas", "apply", 10 * index, level=index, version=index + 1) for index in (1, 2)]
    assert find_violations(*changes, build_step("schemas", "insert", 15, code, level=level)) == expected


@pytest.mark.parametrize(
    ("region", "read", "expected"),
    [
        ("east", Request("find", 8, 8.1), set()),
        ("east", Request("find", 9.1, 9.2), {"CUT_OFF"}),
        ("west", Request("find", 3, 3.1, home_region="east"), {"CUT_OFF"}),
        ("west", Request("find", 13, 13.1, 133), set()),
        ("west", Request("find", 13, 13.4, 50), {"FAST_REFUSAL"}),
    ],
)
def test_check_cut_off_region(region: str, read: Request, expected: set[str]) -> None:
    probes = [
        build_command(index, build_read(), request, kind="read_probe", region=region)
        for index, request in enumerate([Request("find", 2, 2.4, 50), read])
    ]
    assert find_violations(build_fault("cut_off"), *probes) == expected


@pytest.mark.parametrize(
    ("fault", "promise"),
    [
        (build_fault("cut_off", "west"), "OTHER_REGIONS"),
        (build_fault("catalog", None), "CATALOG_OUTAGE"),
        (build_fault("minority"), "MINORITY"),
    ],
)
def test_find_unavailable_database(fault: Fault, promise: str) -> None:
    def check_write(end_s: float, code: int) -> set[str]:
        probe = build_command(1, build_append("x"), Request("update", 2, end_s, code), kind="write_probe")
        return find_violations(fault, probe, build_state(x=[1] if code == OK else []))

    assert check_write(2.1, OK) == set()
    assert check_write(6, OK) == {promise}
    assert check_write(2.1, 133) == {promise}


@pytest.mark.parametrize(
    ("scope", "start_s", "code", "expected"),
    [
        ("minority", 2, 251, set()),
        ("minority", 2, 6, {"TRANSPARENT"}),
        ("quorum", 2, 6, set()),
        ("quorum", 36, 6, {"TRANSPARENT"}),
    ],
)
def test_check_error_during_fault(scope: FaultScope, start_s: float, code: int, expected: set[str]) -> None:
    writer = build_transaction(1, build_append("x"), start_s=start_s, code=code)
    assert find_violations(build_fault(scope, "west"), writer, allows_errors=False) == expected


def test_find_failed_recovery() -> None:
    assert find_violations(Fault("fault", "cluster", None, 0, 1, 2, 3, error="timeout")) == {"RECOVERY"}


def test_fail_if_a_promise_is_not_exercised() -> None:
    verdicts = check_history(History(Plan(0, "check", 0, {}, [])))
    assert verdicts.skipped == {Promise.LOAD, Promise.ERASED_FILES, *EXTENDED_PROMISES, *LOSS_PROMISES}
    assert {verdicts.get_verdict(promise) for promise in set(Promise) - verdicts.skipped} == {"NOT EXERCISED"}
    assert not verdicts.has_passed()
