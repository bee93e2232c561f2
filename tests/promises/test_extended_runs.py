"""Runs the promise check with `--extended`. Needs `cc` and `node` on PATH."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import BINARY_PATH, REPOSITORY_DIRECTORY
from promises.verdicts import Promise

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]


@pytest.fixture
def directory() -> Path:
    """Unlike `tmp_path`, this is on a tmpfs, as a power loss requires."""
    return Path(tempfile.mkdtemp())


def run_check(directory: Path, *options: str, **variables: str) -> subprocess.CompletedProcess[str]:
    command = [str(REPOSITORY_DIRECTORY / "scripts/check-promises"), "run", str(directory), "--extended", *options]
    environment = {**os.environ, "HEARTHDB_BINARY": str(BINARY_PATH), **variables}
    return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True)


def test_keep_all_promises_during_the_extended_faults(directory: Path) -> None:
    faults = ("power_loss_cluster", "restart_beside_suspended", "kill_during_rebalancing", "reload_certificates")
    options = [f"--fault={name}" for name in (*faults, "cut_off_region", "kill_catalog")]
    result = run_check(directory, "--tls", "--erasure-deadline-s=30", *options)
    assert result.returncode == 0, result.stdout


def test_find_the_loss_of_an_unsynced_log(directory: Path) -> None:
    """A random power loss can keep a majority's unsynced writes, so this one drops them all."""
    result = run_check(directory, "--fault=drop_unsynced_writes", "--duration-s=1", POWER_IGNORED_SYNCS="*.log")
    assert re.search(rf"VIOLATED +\d+ +{Promise.DURABLE.value}", result.stdout), result.stdout
