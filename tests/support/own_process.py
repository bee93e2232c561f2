"""The pytest plugin that runs each test with the marker `own_process` in a new pytest process.

The child writes the reports of the setup, the call and the teardown to a file, and this process logs them as its own.
A child that ends without them fails the test, whatever its markers.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

REPORT_PATH_OPTION = "--own-process-report"
TEARDOWN_TIMEOUT_S = 30


class ReportWriter:
    def __init__(self, config: pytest.Config, path: Path) -> None:
        self._config, self._path = config, path

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        data = self._config.hook.pytest_report_to_serializable(config=self._config, report=report)
        with self._path.open("a") as report_file:
            print(json.dumps(data), file=report_file)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(REPORT_PATH_OPTION, type=Path, help="internal: the file for the reports of a child process")


def pytest_configure(config: pytest.Config) -> None:
    if path := config.getoption(REPORT_PATH_OPTION):
        config.pluginmanager.register(ReportWriter(config, path))
        # A shell's background job inherits SIGINT as ignored.
        signal.signal(signal.SIGINT, signal.default_int_handler)


def run_child_process(item: pytest.Item) -> list[pytest.TestReport]:
    config = item.config
    with tempfile.NamedTemporaryFile("r") as report_file, tempfile.TemporaryFile("w+") as output_file:
        options = [f"{REPORT_PATH_OPTION}={report_file.name}", f"--memory-cap-mib={config.getoption('memory_cap_mib')}"]
        # This process enforces the timeout, and records the last failures.
        command = [sys.executable, "-m", "pytest", item.nodeid, "--timeout=0", "-p", "no:cacheprovider", *options]
        environment = {name: value for name, value in os.environ.items() if name != "PYTEST_ADDOPTS"}
        with subprocess.Popen(
            command, cwd=config.rootpath, env=environment, stdout=output_file, stderr=output_file
        ) as process:
            try:
                process.wait()
            except BaseException:
                # After a timeout or an interrupt, SIGINT lets the child's fixtures stop their nodes.
                process.send_signal(signal.SIGINT)
                try:
                    process.wait(TEARDOWN_TIMEOUT_S)
                finally:
                    process.kill()
                raise
        load_report = config.hook.pytest_report_from_serializable
        reports = [load_report(config=config, data=json.loads(line)) for line in report_file]
        if not reports or reports[-1].when != "teardown":
            output_file.seek(0)
            raise RuntimeError(f"the test's process exited with status {process.returncode}: {output_file.read()}")
    for report in reports:
        # JSON has no tuples, and pytest requires one as the reason of a skipped test.
        if isinstance(report.longrepr, list):
            report.longrepr = tuple(report.longrepr)
    return reports


def pytest_runtest_protocol(item: pytest.Item, nextitem: pytest.Item | None) -> bool | None:
    if not item.get_closest_marker("own_process") or item.config.getoption(REPORT_PATH_OPTION):
        return None

    def run_test() -> list[pytest.TestReport]:
        # The previous test has left the fixtures that it shares with `item`, whose teardown runs in the child.
        item.session._setupstate.teardown_exact(nextitem)
        return run_child_process(item)

    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    call = pytest.CallInfo.from_call(run_test, "call", reraise=KeyboardInterrupt)
    for report in [pytest.TestReport.from_item_and_call(item, call)] if call.excinfo else call.result:  # type: ignore[arg-type]
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True
