"""Measures the time that an overloaded machine withholds, so that latency limits apply to the remaining time."""

import bisect
import os
import statistics
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence

from promises.history import History, Resource, Slowdown, Stall, append_record
from promises.recorder import Recording

SAMPLE_INTERVAL_S = 0.02
MIN_STALL_S = 0.03
MAX_NODE_SHARE = 0.5


def sample_stalls(recording: Recording, resource: Resource) -> Iterator[bool]:
    """Wakes up periodically, records each late wake-up, and yields whether it was late."""
    due_s = time.monotonic()
    while not recording.stop_event.is_set():
        now_s = time.monotonic()
        is_late = now_s - due_s > MIN_STALL_S
        if is_late:
            append_record(recording.directory, Stall(due_s, now_s, resource))
        yield is_late
        due_s = now_s + SAMPLE_INTERVAL_S
        time.sleep(SAMPLE_INTERVAL_S)


def record_scheduler_stalls(recording: Recording) -> None:
    """Also slows this process's clients during stalls, which would otherwise saturate a small machine throughout."""
    next_record_s = 0.0
    for is_late in sample_stalls(recording, "cpu"):
        factor = recording.think_time_factor * (1.3 if is_late else 0.996)
        recording.think_time_factor = min(max(factor, 1), recording.plan.max_slowdown)
        if (now_s := time.monotonic()) >= next_record_s:
            append_record(recording.directory, Slowdown(now_s, recording.think_time_factor))
            next_record_s = now_s + 1


def record_disk_stalls(recording: Recording) -> None:
    with tempfile.TemporaryFile(dir=recording.directory) as file:
        for _ in sample_stalls(recording, "disk"):
            os.pwrite(file.fileno(), b"x", 0)
            os.fdatasync(file.fileno())


def list_external_stalls(history: History) -> list[Stall]:
    """Omits each stall during which the nodes had over `MAX_NODE_SHARE` of its resource, and so caused it."""
    usages = history.node_usages

    def is_caused_by_nodes(stall: Stall) -> bool:
        first_index = bisect.bisect(usages, stall.start_s, key=lambda usage: usage.end_s)
        end_index = bisect.bisect(usages, stall.end_s, key=lambda usage: usage.start_s)
        return any(usage.shares[stall.resource] > MAX_NODE_SHARE for usage in usages[first_index:end_index])

    return [stall for stall in history.stalls if not is_caused_by_nodes(stall)]


def describe_slowdown(slowdowns: Sequence[Slowdown]) -> str:
    factors = [slowdown.factor for slowdown in slowdowns] or [1]
    rate_share = statistics.fmean(1 / factor for factor in factors)
    return f"clients paced themselves at {rate_share:.0%} of their nominal rate, and at least {1 / max(factors):.0%}"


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
