"""The check of change streams finds each anomaly, and accepts correct records."""

import pytest

from promises.history import NO_REPLY, OK, Step
from promises.test_checker import build_step, find_violations


def build_watch(start_s: float, counts: list[int], code: int = OK, **values: int) -> Step:
    events = [[count, int(start_s), index] for index, count in enumerate(counts)]
    return build_step("streams", "watch", start_s, code, watcher=0, events=events, **values)


def build_feed_read(start_s: float, counts: list[int | None], code: int = OK, **values: int) -> Step:
    return build_step("streams", "feed", start_s, code, counts=counts, **values)


def build_restore(time_ms: int, count: int) -> Step:
    return build_step("streams", "restore_time", 4, time_ms=time_ms, restored_count=count)


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([build_watch(2, [1], NO_REPLY), build_watch(3, [2, 3], final_count=3)], set()),
        ([build_watch(2, [1]), build_watch(3, [3], final_count=3)], {"STREAMS"}),
        ([build_watch(2, [1, 2]), build_watch(3, [2, 3], final_count=3)], {"STREAMS"}),
        ([build_watch(2, [1]), build_watch(2.7, [2], final_count=2)], {"STREAMS"}),
        ([build_watch(2, [1, 2], final_count=3)], {"STREAMS"}),
        ([build_watch(2, [1], final_count=1)], {"STREAMS"}),
        ([build_watch(2, [], 286), build_watch(3, [1, 2], final_count=2)], {"STREAMS"}),
        ([build_watch(2, [1, 2], NO_REPLY, final_count=2)], {"RECOVERY"}),
        ([build_step("streams", "start", 2, read_count=1, event_count=2)], set()),
        ([build_step("streams", "start", 2, read_count=0, event_count=2)], {"STREAMS"}),
        ([build_feed_read(2, [1, 2]), build_feed_read(3, [1, 2, None, 4], final_count=4)], set()),
        ([build_feed_read(2, [1]), build_feed_read(3, [3], final_count=3)], {"FEED"}),
        ([build_feed_read(2, [1, 2, 3]), build_feed_read(3, [1, 3], final_count=3)], {"FEED"}),
        ([build_feed_read(2, [1]), build_feed_read(3, [5, 6], reopened_count=5, final_count=6)], set()),
        ([build_feed_read(2, [1]), build_feed_read(3, [7], reopened_count=5, final_count=7)], {"FEED"}),
        ([build_feed_read(2, [1, 2, 1], final_count=2)], {"FEED"}),
        ([build_feed_read(2, [1, 2], NO_REPLY, final_count=2)], {"RECOVERY"}),
        ([build_watch(2, [1]), build_watch(3, [2], final_count=2), build_restore(2999, 1)], set()),
        ([build_watch(2, [1]), build_watch(3, [2], final_count=2), build_restore(3000, 2)], set()),
        ([build_watch(2, [1]), build_watch(3, [2], final_count=2), build_restore(2999, 2)], {"RESTORE_TIME"}),
        ([build_watch(2, [1]), build_watch(3, [2], final_count=2), build_restore(3000, 1)], {"RESTORE_TIME"}),
    ],
)
def test_check_streams(steps: list[Step], expected: set[str]) -> None:
    assert find_violations(build_step("streams", "increment", 1, count=2), *steps) == expected
