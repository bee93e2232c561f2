"""`scripts/benchmark_machines.py`, with loopback addresses in place of machines."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BINARY_PATH, REPOSITORY_DIRECTORY, reserve_ports

MACHINE_LIST = """\
127.0.0.1 us-east store:1 catalog
127.0.0.2 us-east store:1 front:1 generator:1
127.0.0.3 us-east store:1 generator:1  # It uses the other machine's front.
127.0.0.4 eu-west store:1 front:1 mover:1
127.0.0.5 eu-west store:1
127.0.0.6 eu-west store:1
"""
HOSTS = [line.split()[0] for line in MACHINE_LIST.splitlines()]


def run_script(directory: Path, arguments: str) -> subprocess.CompletedProcess[str]:
    script = REPOSITORY_DIRECTORY / "scripts/benchmark_machines.py"
    command = [sys.executable, str(script), "deployment", "--binary", str(BINARY_PATH), *arguments.split()]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=200)


def run_step(directory: Path, step: str) -> None:
    def run_on_host(host: str) -> subprocess.CompletedProcess[str]:
        return run_script(directory, f"--host {host} --listen-ip {host} --data-directory {host} {step}")

    with ThreadPoolExecutor(len(HOSTS)) as executor:
        results = list(executor.map(run_on_host, HOSTS))
    assert [result.stderr for result in results if result.returncode] == []


def test_merge_the_figures_of_all_machines(tmp_path: Path) -> None:
    (tmp_path / "machines.txt").write_text(MACHINE_LIST, encoding="utf-8-sig", newline="\r\n")
    with reserve_ports() as base_port:
        run_script(tmp_path, f"prepare machines.txt --base-port {base_port}").check_returncode()
        try:
            run_step(tmp_path, "start")
            run_step(tmp_path, "load --databases 40 --idle-databases 10 --moving-databases 2 --moving-database-kb 64")
            options = "--seconds 3 --setup-seconds 8 --moves-per-minute 120 --kill us-east-store-2 --kill-at-seconds 1"
            options += " --phase-starts 1 --cut-off-region eu-west"
            run_step(tmp_path, f"run 100 {options} --output-file results.jsonl")
            run_step(tmp_path, "verify")
        finally:
            run_step(tmp_path, "stop")
    result = json.loads((tmp_path / "results.jsonl").read_text())
    assert result["total"]["offered_rate"] == 100
    assert result["regions"]["us-east"]["series"]["steady"]["commits_per_second"] > 0
    assert len(result["total"]["series"]["steady"]["phases"]) == 2
    assert list(result["outside"]["series"]) == ["steady"]
    assert "moves" in result["regions"]["eu-west"]["series"]
    assert [machine["host"] for machine in result["machines"] if not machine["counters"]["store"]] == ["127.0.0.3"]


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("127.0.0.7 us-east", "line 7 of the machine list: expected HOST REGION"),
        ("127.0.0.7 us-east stores", "the role 'stores'"),
        ("127.0.0.7 us-east front:0", "a thread count is a positive integer"),
        ("127.0.0.1 us-east front", "the host '127.0.0.1' is repeated"),
        ("127.0.0.7 ap-south front", "the region 'ap-south' needs at least 3 stores"),
    ],
)
def test_reject_an_invalid_machine_list(tmp_path: Path, line: str, message: str) -> None:
    (tmp_path / "machines.txt").write_text(MACHINE_LIST + line)
    result = run_script(tmp_path, "prepare machines.txt")
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr
    assert not (tmp_path / "deployment").exists()
