"""The checks of `--extended` find each anomaly, and accept the nearest correct record."""

from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from promises.check_extended import check_node_driver
from promises.check_replay import Event
from promises.history import NO_REPLY, OK, Fault, History, Plan, Request, Statement, Step, summarize_contents
from promises.test_checker import (
    INSERT_ROW,
    build_append,
    build_command,
    build_delete,
    build_state,
    build_step,
    build_transaction,
    find_violations,
)
from promises.undrop_clients import find_marker_files
from promises.verdicts import Promise, Verdicts

# Operations 1 and 2 overlap, and 3 starts after both have been acknowledged.
REPLAYED_RECORDS = (
    build_transaction(1, build_append("x"), INSERT_ROW),
    build_transaction(2, build_append("x")),
    build_transaction(3, build_append("y"), build_delete(1), start_s=1),
    build_transaction(4, build_append("y"), start_s=1, code=112),
    build_state(x=[1, 2], y=[3], receipts=[1, 2, 3]),
)
COMMIT_EVENTS: dict[int, list[Event]] = {
    1: [["append", "x", 1], ["insert", "rows", 1], ["insert", "receipts", 1]],
    2: [["append", "x", 2], ["insert", "receipts", 2]],
    3: [["append", "y", 3], ["delete", "rows", 1], ["insert", "receipts", 3]],
    4: [["append", "y", 4], ["insert", "receipts", 4]],
}


def build_events(*operation_ids: int, times_s: tuple[int, ...] = (1, 2, 3, 4)) -> list[Event]:
    commits = zip(operation_ids, times_s, strict=False)
    return [[[time_s, 0], *event] for operation_id, time_s in commits for event in COMMIT_EVENTS[operation_id]]


def find_replay_violations(events: list[Event], *steps: Step, has_ended: bool = True) -> set[str]:
    """The stream resumes within its first commit."""
    first = build_step("replay", "watch", 1, NO_REPLY, events=events[:1], has_ended=False)
    last = build_step("replay", "watch", 9, events=events[1:], has_ended=has_ended)
    return find_violations(*REPLAYED_RECORDS, first, last, *steps)


def test_accept_the_committed_history() -> None:
    assert find_replay_violations(build_events(1, 2, 3)) == set()


@pytest.mark.parametrize(
    "events",
    [
        pytest.param(build_events(1, 2), id="missing_commit"),
        pytest.param(build_events(1, 2, 3)[:-1], id="missing_event"),
        pytest.param(build_events(1, 2, 2, 3), id="repeated_commit"),
        pytest.param(build_events(1, 2, 3, 4), id="aborted_transaction"),
        pytest.param(build_events(2, 1, 3), id="other_order_than_the_list"),
        pytest.param(build_events(1, 3, 2), id="other_order_than_real_time"),
        pytest.param(build_events(1, 2, 3, times_s=(1, 1, 2)), id="equal_times"),
        pytest.param(build_events(1, 2, 3, times_s=(1, 3, 2)), id="decreasing_times"),
    ],
)
def test_find_wrong_stream(events: list[Event]) -> None:
    assert find_replay_violations(events) == {"REPLAY"}


def test_find_interrupted_stream() -> None:
    assert find_replay_violations(build_events(1), has_ended=False) == {"RECOVERY"}
    lost_history = build_step("replay", "watch", 2, 286, events=[])
    assert find_replay_violations(build_events(1, 2, 3), lost_history) == {"REPLAY"}


@pytest.mark.parametrize(
    ("first", "second", "is_kept"),
    [
        pytest.param(slice(4), slice(4, None), True, id="exact"),
        pytest.param(slice(4), slice(2, None), True, id="repeated_after_a_resumption"),
        pytest.param(slice(4), slice(5, None), False, id="gap_at_a_resumption"),
        pytest.param(slice(0, 4, 2), slice(3, None), False, id="gap_in_a_cursor"),
        pytest.param(slice(4), slice(4, -1), False, id="missing_end"),
    ],
)
def test_check_resumed_feed(first: slice, second: slice, is_kept: bool) -> None:
    events = build_events(1, 2, 3)
    reads = [build_step("replay", "feed", 1, events=events[each], has_ended=True) for each in (first, second)]
    assert find_replay_violations(events, *reads) == (set() if is_kept else {"FEED_REPLAY"})


@pytest.mark.parametrize(
    ("replacement", "is_kept"),
    [
        pytest.param([[[2, 0], "historyLost"]], True, id="erased_commit"),
        pytest.param([[[2, 1], "historyLost"]], False, id="other_erased_commit"),
        pytest.param(build_events(1, 2), False, id="repeated_in_a_cursor"),
        pytest.param(build_events(4, times_s=(2,)), False, id="aborted_transaction"),
    ],
)
def test_check_feed_with_another_second_commit(replacement: list[Event], is_kept: bool) -> None:
    events = build_events(1, 2, 3)
    read = build_step("replay", "feed", 1, events=[*events[:3], *replacement, *events[5:]], has_ended=True)
    assert find_replay_violations(events, read) == (set() if is_kept else {"FEED_REPLAY"})


@pytest.mark.parametrize(
    ("changes", "is_kept"),
    [
        ({}, True),
        ({"time_ms": 2_999}, True),
        ({"time_ms": 1_999}, False),
        ({"time_ms": 3_000}, False),
        ({"summary": summarize_contents({"x": [1, 2], "rows": [1], "receipts": [1]})}, False),
        ({"entry_checksum": 1}, False),
        ({"has_equal_indexes": False}, False),
        ({"code": 26}, False),
        ({"code": 96}, False),
    ],
)
def test_check_restored_copy(changes: dict[str, Any], is_kept: bool) -> None:
    summary = summarize_contents({"x": [1, 2], "rows": [1], "receipts": [1, 2]})
    values = {"time_ms": 2_000, "summary": summary, "entry_checksum": 0, "has_equal_indexes": True, **changes}
    violations = find_replay_violations(build_events(1, 2, 3), build_step("replay", "restore_time", 5, **values))
    assert violations == (set() if is_kept else {"RESTORE_REPLAY"})


@pytest.mark.parametrize(("rows", "expected"), [([1], set()), ([], {"SEARCH"}), ([1, 1], {"SEARCH"})])
def test_check_final_search(rows: list[int], expected: set[str]) -> None:
    state = replace(build_state(rows=[1], receipts=[1]), searched_rows={"by_words": rows})
    assert find_violations(build_transaction(1, INSERT_ROW), state) == expected


@pytest.mark.parametrize(("rows", "expected"), [([1], set()), ([], {"REAL_TIME"})])
def test_check_search_after_a_commit(rows: list[int], expected: set[str]) -> None:
    search = build_command(2, Statement("read_rows", rows=rows, is_search=True), Request("find", 1, 2))
    assert find_violations(build_transaction(1, INSERT_ROW), search, build_state(rows=[1], receipts=[1])) == expected


@pytest.mark.parametrize(
    ("second_front", "second_code", "expected"),
    [("b", OK, "kept"), ("a", OK, "NOT EXERCISED"), ("b", NO_REPLY, "VIOLATED")],
)
def test_check_node_driver(second_front: str, second_code: int, expected: str) -> None:
    requests = [Request("insert", 0, 1, OK, front="a"), Request("insert", 0, 1, second_code, front=second_front)]
    operations = [build_command(1, INSERT_ROW, each, driver="node", has_reported_success=True) for each in requests]
    verdicts = Verdicts()
    check_node_driver(History(Plan(0, "check", 0, {}, []), operations), verdicts)
    assert verdicts.get_verdict(Promise.NODE_DRIVER) == expected


@pytest.mark.parametrize(("error_time_s", "expected"), [(4, {"TRANSPARENT"}), (6, set())])
def test_check_error_of_a_concurrent_request(error_time_s: float, expected: set[str]) -> None:
    requests = [Request("update", 1, error_time_s, NO_REPLY), Request("find", 1, 2)]
    operation = build_command(1, build_append("x"), *requests, kind="transaction")
    assert find_violations(operation, Fault("kill", "cluster", None, 5, 6, 7, 8), allows_errors=False) == expected


@pytest.mark.parametrize(
    ("step", "expected"),
    [
        (build_step("undrop", "read", 4, keys=[0]), set()),
        (build_step("undrop", "read", 4, keys=[0, 1]), set()),
        (build_step("undrop", "read", 4, keys=[1]), {"UNDROP"}),
        (build_step("undrop", "read", 4, keys=[0, 2]), {"UNDROP"}),
        (build_step("undrop", "undrop", 3, 6), set()),
        (build_step("undrop", "undrop", 3, 26), {"UNDROP"}),
        (build_step("undrop", "use_erased", 6, 26), set()),
        (build_step("undrop", "use_erased", 6), {"ERASE"}),
        (build_step("undrop", "search_files", 7, files=[]), set()),
        (build_step("undrop", "search_files", 7, files=["1.log"]), {"ERASED_FILES"}),
    ],
)
def test_check_undrop_and_erasure(step: Step, expected: set[str]) -> None:
    inserts = [build_step("undrop", "insert", 1, key=0), build_step("undrop", "insert", 2, NO_REPLY, key=1)]
    assert find_violations(*inserts, build_step("undrop", "erase", 5), step) == expected


def test_find_marker_in_a_nested_file(tmp_path: Path) -> None:
    path = tmp_path / "worker-0/1.log"
    path.parent.mkdir()
    path.write_bytes(b"\1ABCDEFGHIJKLMNOPQ\0\0")
    assert find_marker_files([tmp_path]) == {"ABCDEFGHIJKLMNOP": {str(path)}, "BCDEFGHIJKLMNOPQ": {str(path)}}
