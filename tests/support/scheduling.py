"""The pytest plugin that selects the number of parallel workers, and starts the longest tests first.

`tests/durations.json` has the seconds of each long test, and `--store-durations` rewrites it. A missing or outdated
entry costs only time.
"""

import json
import os
from collections import defaultdict

import pytest

from harness import PORT_RANGE_STARTS, REPOSITORY_DIRECTORY

DURATIONS_PATH = REPOSITORY_DIRECTORY / "tests/durations.json"
MIN_STORED_DURATION_S = 15
MEMORY_BYTES_PER_WORKER = 4 << 30
# `small_cluster` reserves a whole range of ports. The other clusters outlive their tests, and share these.
SPARE_PORT_RANGE_COUNT = 2


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--store-durations", action="store_true", help=f"rewrite {DURATIONS_PATH.name} from this run")


def pytest_xdist_auto_num_workers() -> int | None:
    """A worker and its clusters use 0.4 cores on average. The other cores absorb bursts, and run the Rust tests."""
    if "PYTEST_XDIST_AUTO_NUM_WORKERS" in os.environ:
        return None
    cpu_limit = max(2, len(os.sched_getaffinity(0)) * 2 // 3)
    memory_limit = max(1, os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // MEMORY_BYTES_PER_WORKER)
    return min(cpu_limit, memory_limit, len(PORT_RANGE_STARTS) - SPARE_PORT_RANGE_COUNT)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Puts long tests at the start of each worker's queue.

    `--dist worksteal` cuts `items` into one contiguous queue per worker, and an idle worker steals from the end of a
    queue. The other tests keep their order, so that those of one module share its cluster.
    """
    if not hasattr(config, "workerinput"):
        return
    worker_count: int = config.workerinput["workercount"]
    durations: dict[str, int] = json.loads(DURATIONS_PATH.read_text())
    long_items = sorted((item for item in items if item.nodeid in durations), key=lambda item: -durations[item.nodeid])
    short_items = [item for item in items if item.nodeid not in durations]
    queues: list[list[pytest.Item]] = [[] for _ in range(worker_count)]
    for item in long_items:
        min(queues, key=lambda queue: sum(durations[queued.nodeid] for queued in queue)).append(item)
    total_count = len(items)
    items.clear()
    for index, queue in enumerate(queues):
        short_count = max(0, (total_count - len(items)) // (worker_count - index) - len(queue))
        items += queue + short_items[:short_count]
        del short_items[:short_count]
    assert len(items) == total_count, f"{total_count - len(items)} tests are in no queue"


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter, config: pytest.Config) -> None:
    if config.getoption("store_durations"):
        durations: dict[str, float] = defaultdict(float)
        for reports in terminalreporter.stats.values():
            for report in reports:
                if isinstance(report, pytest.TestReport):
                    durations[report.nodeid] += report.duration
        stored = {name: round(seconds) for name, seconds in durations.items() if seconds >= MIN_STORED_DURATION_S}
        DURATIONS_PATH.write_text(json.dumps(stored, indent=2, sort_keys=True) + "\n")
