"""Measures the time that an overloaded machine withholds, so that latency limits apply to the remaining time."""

import bisect
import os
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from promises.history import Stall, append_record

SAMPLE_INTERVAL_S = 0.02
MIN_STALL_S = 0.03


def record_scheduler_stalls(directory: Path, is_stopped: Callable[[], bool]) -> None:
    due_s = time.monotonic()
    while not is_stopped():
        now_s = time.monotonic()
        if now_s - due_s > MIN_STALL_S:
            append_record(directory, Stall(due_s, now_s))
        due_s = now_s + SAMPLE_INTERVAL_S
        time.sleep(SAMPLE_INTERVAL_S)


def record_disk_stalls(directory: Path, is_stopped: Callable[[], bool]) -> None:
    with tempfile.TemporaryFile(dir=directory) as file:

        def sync_and_poll() -> bool:
            os.pwrite(file.fileno(), b"x", 0)
            os.fdatasync(file.fileno())
            return is_stopped()

        record_scheduler_stalls(directory, sync_and_poll)


class StallIndex:
    """The union of all recorded stalls."""

    def __init__(self, stalls: Iterable[Stall]) -> None:
        self._merged: list[Stall] = []
        for stall in sorted(stalls, key=lambda stall: stall.start_s):
            if self._merged and stall.start_s <= self._merged[-1].end_s:
                self._merged[-1].end_s = max(self._merged[-1].end_s, stall.end_s)
            else:
                self._merged.append(Stall(stall.start_s, stall.end_s))

    def compute_running_time(self, start_s: float, end_s: float) -> float:
        """Returns the seconds from `start_s` to `end_s` that lie in no stall."""
        first_index = bisect.bisect(self._merged, start_s, key=lambda stall: stall.end_s)
        end_index = bisect.bisect(self._merged, end_s, key=lambda stall: stall.start_s)
        stalls = self._merged[first_index:end_index]
        return end_s - start_s - sum(min(stall.end_s, end_s) - max(stall.start_s, start_s) for stall in stalls)
