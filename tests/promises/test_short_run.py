"""Runs the promise check with the shortest schedule that exercises every promise."""

import os
import subprocess
from pathlib import Path

import pytest

from harness import BINARY_PATH, REPOSITORY_DIRECTORY


@pytest.mark.parametrize("options", [["--no-archive"], []], ids=["default_settings", "archive"])
def test_keep_all_promises_during_faults(tmp_path: Path, options: list[str]) -> None:
    command = [str(REPOSITORY_DIRECTORY / "scripts/check-promises"), "run", str(tmp_path), *options]
    result = subprocess.run(command, env={**os.environ, "HEARTHDB_BINARY": str(BINARY_PATH)})
    assert result.returncode == 0, f"the record and the nodes' logs are in {tmp_path}"
