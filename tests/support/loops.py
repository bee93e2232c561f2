"""Background threads that each repeat one function while a test injects faults."""

import contextlib
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from harness import wait_until


class Loops:
    """One thread per function, which calls it until `stop_event` is set, and sleeps `interval_s` before each call."""

    def __init__(
        self, executor: ThreadPoolExecutor, functions: Sequence[Callable[[], object]], interval_s: float
    ) -> None:
        self.stop_event = threading.Event()
        self.interval_s = interval_s
        self.call_counts = [0] * len(functions)
        self.futures = [executor.submit(self._repeat_function, *item) for item in enumerate(functions)]

    def _repeat_function(self, index: int, function: Callable[[], object]) -> None:
        while not self.stop_event.wait(self.interval_s):
            function()
            self.call_counts[index] += 1

    def wait_for_calls(self, call_count: int = 2) -> None:
        """Waits until each function has returned `call_count` more times. Raises the error of any thread."""
        expected_counts = [count + call_count for count in self.call_counts]

        def has_progressed() -> bool:
            for future in filter(Future.done, self.futures):
                future.result()
            return all(count >= expected for count, expected in zip(self.call_counts, expected_counts, strict=True))

        wait_until(has_progressed, f"each thread has made {call_count} more calls")


@contextlib.contextmanager
def run_loops(functions: Sequence[Callable[[], object]], interval_s: float = 0.02) -> Iterator[Loops]:
    """Repeats each function in a thread during the block, and asserts that none fails."""
    with ThreadPoolExecutor(len(functions)) as executor:
        loops = Loops(executor, functions, interval_s)
        try:
            loops.wait_for_calls(1)
            yield loops
        finally:
            loops.stop_event.set()
    for future in loops.futures:
        future.result()
