"""The pytest plugin that collects the `define_case` functions.

Each case runs in a child process, because cases fork, and change signal handlers, resource limits and the environment.
The child writes its verdict to a file only after the case and its cleanup have returned. So an exception or a crash
never raises `BrokenPromiseError`, and never counts as an expected failure.
"""

import inspect
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from faults.harness import CaseFunction
from harness import BINARY_PATH, REPOSITORY_DIRECTORY, BrokenPromiseError, reserve_ports

CHILD_ENVIRONMENT = {
    "HEARTHDB_UNIT_FILE": str(REPOSITORY_DIRECTORY / "packaging/hearthdb@.service"),
    "PYTHONPATH": os.pathsep.join(str(REPOSITORY_DIRECTORY / path) for path in ("tests", "tests/support")),
}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--memory-cap-mib", type=int, default=3072, help="the RSS limit of one node in a fault case")


def run_case_process(function: CaseFunction, memory_cap_mib: int) -> None:
    __tracebackhide__ = True
    with reserve_ports(is_whole_range=True) as base_port, tempfile.TemporaryDirectory() as directory:
        verdict_path = Path(directory, "verdict.json")
        arguments = [function.__module__, function.__name__, BINARY_PATH, base_port, verdict_path, memory_cap_mib]
        command = [sys.executable, "-m", "faults.case_process", *map(str, arguments)]
        with subprocess.Popen(command, env=os.environ | CHILD_ENVIRONMENT) as process:
            try:
                process.wait()
            except BaseException:
                # After a timeout or an interrupt, SIGTERM lets the child stop its nodes.
                process.terminate()
                try:
                    process.wait(timeout=30)
                finally:
                    process.kill()
                raise
        if process.returncode != 0:
            raise RuntimeError(f"ERROR: the case has no verdict (exit status {process.returncode}); see its stderr")
        is_correct, actual = json.loads(verdict_path.read_text())
    description = " ".join(f"expected: {function.__doc__} | actual: {actual}".split())
    if not is_correct:
        raise BrokenPromiseError(description)
    print(description)


def pytest_pycollect_makeitem(collector: pytest.Collector, name: str, obj: CaseFunction) -> pytest.Item | None:
    if not inspect.isfunction(obj) or "cluster_settings" not in vars(obj):
        return None

    def run_test() -> None:
        __tracebackhide__ = True
        run_case_process(obj, collector.config.getoption("memory_cap_mib"))

    # pytest reads the markers from `pytestmark`, and the source location from `place_as`.
    vars(run_test).update(pytestmark=vars(obj).get("pytestmark", []), place_as=obj)
    item = pytest.Function.from_parent(collector, name=name, callobj=run_test)
    if item.get_closest_marker("manual"):
        item.add_marker(pytest.mark.timeout(0))
    return item
