"""The checks of single features, of the load and of the lossy mode find each anomaly, and accept correct records."""

from typing import Any

import pytest

from promises.checker import check_history
from promises.history import (
    LARGE_ROW_COUNT,
    NO_REPLY,
    OK,
    RESTORED_ROW_COUNT,
    BenchCommand,
    History,
    Plan,
    Slowdown,
    Step,
)
from promises.stalls import describe_slowdown
from promises.test_checker import build_fault, build_step, find_violations


def build_session_read(start_s: float, expiry_s: float | None = None) -> Step:
    keys, expiries_s = ([1], [expiry_s]) if expiry_s else ([], [])
    times: dict[str, Any] = {"start_wall_s": start_s, "end_wall_s": start_s + 0.5}
    return build_step("expiry", "read", start_s, keys=keys, expiries_s=expiries_s, **times)


@pytest.mark.parametrize(
    ("steps", "is_violated"),
    [
        ([build_session_read(4, 5), build_session_read(5)], False),
        ([build_session_read(4)], True),
        ([build_session_read(7, 5)], True),
        ([build_session_read(5), build_session_read(5.6, 5)], True),
        ([build_session_read(5), build_step("expiry", "renew", 6, key=1, expiry_s=9)], True),
        ([build_session_read(5), build_step("expiry", "renew", 6, 112, key=1, expiry_s=9)], False),
        ([build_step("expiry", "renew", 4, key=1, expiry_s=9), build_session_read(6)], True),
    ],
)
def test_check_expiry(steps: list[Step], is_violated: bool) -> None:
    insert = build_step("expiry", "insert", 1, key=1, expiry_s=5)
    assert find_violations(insert, *steps) == ({"EXPIRY"} if is_violated else set())


def test_find_returned_document_without_a_shared_clock() -> None:
    records = build_fault("external"), build_step("expiry", "insert", 1, key=1, expiry_s=5), build_session_read(3)
    assert find_violations(*records) == set()
    assert find_violations(*records, build_session_read(4, 5)) == {"EXPIRY"}


@pytest.mark.parametrize(
    ("second_start_s", "stamps", "order", "expected"),
    [
        (2, {"a": [1, 1], "b": [1, 2]}, ["a", "b"], set()),
        (1, {"a": [2, 1], "b": [1, 2]}, [], set()),
        (1, {"a": [1, 1], "b": [1, 1]}, [], {"TIMESTAMPS"}),
        (1, {"a": [2, 1], "b": [1, 2]}, ["a", "b"], {"TIMESTAMPS"}),
        (2, {"a": [2, 1], "b": [1, 2]}, [], {"TIMESTAMPS"}),
        (2, {"a": [2, 1]}, [], {"DURABLE"}),
    ],
)
def test_check_timestamps(second_start_s: float, stamps: Any, order: list[str], expected: set[str]) -> None:
    writes = build_step("timestamps", "write", 1, key="a"), build_step("timestamps", "write", second_start_s, key="b")
    assert find_violations(*writes, build_step("timestamps", "read", 9, stamps=stamps, order=order)) == expected


@pytest.mark.parametrize(
    ("code", "reads", "is_violated"),
    [
        (OK, [[[1, LARGE_ROW_COUNT]]], False),
        (6, [[[0, LARGE_ROW_COUNT]], [[1, LARGE_ROW_COUNT]]], False),
        (6, [[[1, LARGE_ROW_COUNT]], [[0, LARGE_ROW_COUNT]]], True),
        (6, [[[0, LARGE_ROW_COUNT - 9], [1, 9]]], True),
        (OK, [[[1, LARGE_ROW_COUNT - 1]]], True),
        (OK, [[[0, LARGE_ROW_COUNT]]], True),
        (OK, [[[2, LARGE_ROW_COUNT]]], True),
        (251, [[[1, LARGE_ROW_COUNT]]], True),
    ],
)
def test_check_large_commit(code: int, reads: list[Any], is_violated: bool) -> None:
    commit = build_step("large", "commit", 1, code, version=1)
    commit.request.labels = ["TransientTransactionError"] if code == 251 else []
    steps = [build_step("large", "read", start_s, counts=counts) for start_s, counts in enumerate(reads, 2)]
    assert find_violations(commit, *steps) == ({"LARGE_COMMITS"} if is_violated else set())


OLD, NEW = [1, RESTORED_ROW_COUNT], [0, RESTORED_ROW_COUNT]


@pytest.mark.parametrize(
    ("code", "values", "is_violated"),
    [
        (OK, {"counts": [NEW, NEW], "markers": [2]}, False),
        (NO_REPLY, {"counts": [NEW, NEW], "markers": []}, False),
        (NO_REPLY, {"counts": [OLD, OLD], "markers": [1, 2]}, False),
        (NO_REPLY, {"counts": [OLD, OLD], "markers": [2]}, True),
        (NO_REPLY, {"counts": [NEW, OLD], "markers": [2]}, True),
        (NO_REPLY, {"counts": [NEW], "markers": [2]}, True),
        (OK, {"counts": [NEW, NEW], "markers": []}, True),
        (OK, {"counts": [NEW, NEW], "markers": [1, 2]}, True),
        (OK, {"counts": [OLD, OLD], "markers": [1, 2]}, True),
        (OK, {"counts": [NEW, NEW], "markers": [2], "home": "west"}, True),
        (NO_REPLY, {"code": 26}, True),
    ],
)
def test_check_restore(code: int, values: dict[str, Any], is_violated: bool) -> None:
    marks = build_step("restored", "mark", 1, marker=1), build_step("restored", "mark", 3, marker=2)
    restore = build_step("restored", "restore", 2, code, version=0)
    read = build_step("restored", "read", 4, **{"home": "east", **values})
    assert find_violations(*marks, restore, read) == ({"RESTORE"} if is_violated else set())


@pytest.mark.parametrize(
    ("values", "expected"),
    [({"n": 1}, set()), ({"n": 0}, {"LATE_COMMANDS"}), ({"code": 26}, {"LATE_COMMANDS"}), ({"code": 6}, {"RECOVERY"})],
)
def test_check_timed_out_drop(values: dict[str, Any], expected: set[str]) -> None:
    steps = build_step("late", "drop", 1, 50), build_step("late", "create", 2), build_step("late", "read", 9, **values)
    assert find_violations(*steps) == expected


@pytest.mark.parametrize(
    ("results", "expected"),
    [
        ([("run", 3, "connection refused"), ("run", 0, ""), ("verify", 0, "")], "kept"),
        ([("run", 1, "wrong answer from database user_2")], "VIOLATED"),
        ([("run", 0, ""), ("verify", 1, "the check failed: wrong answer from database user_2")], "VIOLATED"),
        ([("run", 0, ""), ("verify", 3, "connection refused")], "VIOLATED"),
        ([("run", 3, "connection refused"), ("verify", 0, "")], "VIOLATED"),
        ([("run", -9, ""), ("run", 0, ""), ("verify", 0, "")], "VIOLATED"),
    ],
)
def test_check_load(results: list[tuple[str, int, str]], expected: str) -> None:
    commands = [BenchCommand("east", action, 0, 1, exit_code, message) for action, exit_code, message in results]
    verdicts = check_history(History(Plan(0, "check", 0, {}, []), bench_commands=commands))
    assert [verdicts.get_verdict(promise) for promise in verdicts.case_counts] == [expected]


def test_report_slowdown() -> None:
    assert "at 62% of their nominal rate, and at least 25%" in describe_slowdown([Slowdown(0, 1), Slowdown(1, 4)])


def find_loss_violations(lost_region: str | None, **phases: list[tuple[str, dict[str, Any]]]) -> set[str]:
    steps: list[Step] = []
    for phase, actions in phases.items():
        for action, values in actions:
            steps.append(build_step("loss", action, 20 * len(steps), phase=phase, lost_region=lost_region, **values))
            steps[-1].request.home_region = values.get("home")
    return find_violations(*steps)


def build_loss_read(*keys: int, home: str = "east", database: str = "db") -> tuple[str, dict[str, Any]]:
    return "read", {"home": home, "documents": [{"_id": key, "database": database} for key in keys]}


@pytest.mark.parametrize(
    ("lost_region", "window", "after", "expected"),
    [
        ("east", [], [build_loss_read(1)], set()),
        ("east", [], [build_loss_read(2)], {"LOSS_BOUND"}),
        (None, [], [build_loss_read(1)], {"LOSS_BOUND"}),
        ("east", [], [build_loss_read(1, 2), build_loss_read(1)], {"LOSS_BOUND"}),
        ("east", [], [("read", {"code": 96})], {"LOSS_BOUND"}),
        (None, [], [("read", {"code": 26})], {"LOSS_BOUND"}),
        ("east", [], [("read", {"code": 133})], {"RECOVERY"}),
        (None, [], [build_loss_read(1, 2, database="other")], {"LOSS_IDENTITY"}),
        ("east", [("drop", {})], [("read", {"code": 26})], set()),
        ("east", [("drop", {})], [build_loss_read(1)], {"LOSS_IDENTITY"}),
        ("east", [("drop", {}), ("create", {"target": "east"})], [("read", {"code": 96})], set()),
        ("east", [("drop", {}), ("create", {"target": "east"})], [build_loss_read(1)], {"LOSS_IDENTITY"}),
        ("east", [("move", {"target": "west"})], [build_loss_read(1, 2, home="west")], set()),
        ("east", [("move", {"target": "west"})], [build_loss_read(1, home="west")], {"LOSS_BOUND"}),
        ("east", [("move", {"target": "west"})], [build_loss_read(1, 2)], {"LOSS_HOME"}),
        (
            "east",
            [("queue_move", {"target": "west"})],
            [build_loss_read(1), build_loss_read(1, home="west"), build_loss_read(1)],
            {"LOSS_HOME"},
        ),
    ],
)
def test_check_database_after_loss(lost_region: str | None, window: Any, after: Any, expected: set[str]) -> None:
    before: Any = [("create", {"target": "east"}), ("write", {"key": 1})]
    window = [("write", {"key": 2}), *window]
    assert find_loss_violations(lost_region, before=before, window=window, after=after) == expected


@pytest.mark.parametrize(
    ("after", "expected"),
    [
        ([("use", {})], set()),
        ([("use", {"code": 18})], {"LOSS_BOUND"}),
        ([("revoke", {}), ("use", {"code": 13})], set()),
        ([("revoke", {}), ("use", {})], {"LOSS_REVOCATION"}),
        ([("revoke", {"code": 11})], {"LOSS_REVOCATION"}),
    ],
)
def test_check_user_after_loss(after: Any, expected: set[str]) -> None:
    assert find_loss_violations(None, window=[("create_user", {})], after=after) == expected
