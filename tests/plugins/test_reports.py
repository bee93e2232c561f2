"""Checks that the markers and fixtures report every failure, by running pytest on sample tests."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

from harness import PYTHON_ENVIRONMENT, REPOSITORY_DIRECTORY

SAMPLE_HEADER = """
import os, time
import pytest
from harness import assert_promise, require_condition, wait_until

"""
MARKER_SAMPLES = """
def test_pass(): pass
def test_failure(): assert False
def test_skip(): pytest.skip("no reason")
@pytest.mark.timeout(3)
def test_timeout(): time.sleep(60)
@pytest.mark.known_issue("title")
def test_broken_promise(): assert_promise(False, "description")
@pytest.mark.known_issue("title")
def test_fixed_issue(): assert_promise(True, "description")
@pytest.mark.known_issue("title", is_deterministic=False)
def test_assertion_of_setup(): assert False
@pytest.mark.known_issue("title", is_deterministic=False)
def test_precondition(): require_condition(False, "description")
"""
MARKER_OUTCOMES = {
    "pass": "PASSED",
    "failure": "FAILED",
    "skip": "SKIPPED",
    "timeout": "FAILED",
    "broken_promise": "XFAIL",
    "fixed_issue": "FAILED",
    "assertion_of_setup": "FAILED",
    "precondition": "FAILED",
}


def run_samples(directory: Path, source: str, *arguments: str) -> dict[str, str]:
    """Returns the last outcome of each test in `source`."""
    for name in ("conftest.py", "pyproject.toml"):
        shutil.copy(REPOSITORY_DIRECTORY / name, directory)
    (directory / "test_samples.py").write_text(SAMPLE_HEADER + source)
    command = [sys.executable, "-m", "pytest", "--verbose", "test_samples.py", *arguments]
    result = subprocess.run(command, cwd=directory, env=PYTHON_ENVIRONMENT, capture_output=True, text=True)
    print(result.stdout, result.stderr)
    return dict(re.findall(r"(?m)^test_samples.py::test_(\w+) ([A-Z]+)", result.stdout))


def test_known_issue_expects_only_a_broken_promise(tmp_path: Path) -> None:
    assert run_samples(tmp_path, MARKER_SAMPLES) == MARKER_OUTCOMES


def test_own_process_changes_no_outcome_and_reports_a_crash(tmp_path: Path) -> None:
    source = f"""
pytestmark = pytest.mark.own_process
{MARKER_SAMPLES}
@pytest.mark.known_issue("title", is_deterministic=False)
def test_crash(): os._exit(0)
"""
    assert run_samples(tmp_path, source) == {**MARKER_OUTCOMES, "crash": "FAILED"}


def test_node_above_the_memory_cap_fails_its_test(tmp_path: Path) -> None:
    source = """
def test_memory(small_cluster):
    small_cluster.memory_cap.limit_mib = 1
    wait_until(lambda: small_cluster.memory_cap.violations, "a node is killed")
"""
    assert run_samples(tmp_path, source) == {"memory": "ERROR"}
