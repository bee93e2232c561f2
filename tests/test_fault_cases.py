"""Runs the cases in `tests/faults`, each as a program of its own. `tests/faults/cases.toml` selects and marks them."""

import os
import subprocess
import sys
from typing import Any

import pytest
import tomllib

from harness import BINARY_PATH, REPOSITORY_DIRECTORY, reserve_ports

CASE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/faults"
CASE_TABLE = tomllib.loads((CASE_DIRECTORY / "cases.toml").read_text())


class BrokenPromiseError(Exception):
    """A case completed its setup and observed a wrong outcome. Only this counts as an expected failure."""


def run_module(module: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"HEARTHDB_UNIT_FILE": str(REPOSITORY_DIRECTORY / "packaging/hearthdb@.service")}
    command = [sys.executable, str(CASE_DIRECTORY / f"{module}.py"), f"--binary={BINARY_PATH}", *arguments]
    return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True)


def list_cases(module: str) -> list[str]:
    result = run_module(module, "--list")
    result.check_returncode()
    return [f"{module}.{name}" for name in result.stdout.split()]


def build_expected_failure(issue: dict[str, Any]) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=issue["title"], raises=BrokenPromiseError, strict=issue["is_deterministic"])


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    issues = CASE_TABLE["known_issues"]
    marks = {
        case: [build_expected_failure(issue)]
        for issue in issues
        for case in issue.get("cases", []) + issue.get("long_cases", [])
    }
    if metafunc.config.getoption("--all-fault-cases"):
        cases = [case for module in CASE_TABLE["modules"] for case in list_cases(module)]
    else:
        cases = CASE_TABLE["regression_cases"] + [case for issue in issues for case in issue.get("cases", [])]
    metafunc.parametrize("case", [pytest.param(case, marks=marks.get(case, [])) for case in cases])


def test_fault_case(case: str) -> None:
    module, name = case.split(".")
    with reserve_ports(is_whole_range=True) as base_port:
        output = run_module(module, f"--base-port={base_port}", name).stdout
    print(output)
    if output.endswith("0 passed, 1 failed, 0 errors\n"):
        raise BrokenPromiseError(output)
    assert output.endswith("1 passed, 0 failed, 0 errors\n")
