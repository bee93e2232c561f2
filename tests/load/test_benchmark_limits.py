"""`scripts/benchmark_limits.py`, on small databases."""

import re
import subprocess
import sys

import pytest

from harness import BINARY_PATH, REPOSITORY_DIRECTORY, reserve_ports

pytestmark = [pytest.mark.slow, pytest.mark.exclusive]


def run_benchmark(*options: str) -> tuple[int, str]:
    """Returns the exit status and the last line."""
    command = [sys.executable, f"{REPOSITORY_DIRECTORY}/scripts/benchmark_limits.py", "--binary", str(BINARY_PATH)]
    command += ["--seconds", "20", "--databases", "150", "--database-kb", "64", "--rate", "300", *options]
    with reserve_ports(is_whole_range=True) as base_port:
        result = subprocess.run([*command, "--base-port", str(base_port)], stdout=subprocess.PIPE, text=True)
    print(result.stdout)
    return result.returncode, result.stdout.splitlines()[-1]


def test_hard_cases_stay_within_their_limits() -> None:
    status, figures = run_benchmark()
    assert (status, figures.split()[0]) == (0, "Passed:")


def test_node_above_its_memory_cap_fails_the_run() -> None:
    """No node fits into a budget of 16 MiB."""
    status, figures = run_benchmark("--budget-mib", "16")
    assert status == 1
    assert re.match(r"Failed: .*peak_store_mib=\d+!", figures)
