"""`status --check` reports an authority that is about to expire."""

import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest

from faults.deployment import Deployment
from harness import BINARY_PATH, PROGRAM_DIRECTORY, assert_promise, poll_until, require_condition
from scenarios.separate_nodes import define_deployment

TLS_TABLE = '[tls]\nca_file = "ca.pem"\ncertificate_file = "node.crt"\nkey_file = "node.key"\n'


def generate_certificate(directory: Path, age_days: int = 0) -> None:
    """Runs `generate-certificate` with a clock that is `age_days` behind. The first call also creates the authority."""
    library, clock_path = directory.parent / "clock_shim.so", directory.parent / "clock"
    if not library.exists():
        source = PROGRAM_DIRECTORY / "power_clock_shim.c"
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", library, source], check=True)
    clock_path.write_bytes(struct.pack("qq", -age_days * 86_400 * 10**9, 0))
    environment = {**os.environ, "LD_PRELOAD": str(library), "POWER_CLOCK_FILE": str(clock_path)}
    command: list[Any] = [BINARY_PATH, "generate-certificate", "node", "--dir", directory, "--hosts", "127.0.0.1"]
    subprocess.run(command, env=environment, check=True, capture_output=True)


def bootstrap_with_tls(deployment: Deployment, certificate_directory: Path) -> None:
    for file_name in ("ca.pem", "node.crt", "node.key"):
        shutil.copy(certificate_directory / file_name, deployment.directory)
    get_plain_uri, ca_path = deployment.get_uri, certificate_directory / "ca.pem"
    deployment.get_uri = lambda *arguments: f"{get_plain_uri(*arguments)}&tls=true&tlsCAFile={ca_path}"  # type: ignore
    deployment.extra_configuration = TLS_TABLE
    deployment.write_configuration()
    deployment.bootstrap_cluster()
    require_condition(all(map(deployment.wait_until_ready, deployment.arguments)), "all nodes are ready")
    time.sleep(3)


def reload_certificates(deployment: Deployment) -> None:
    for process in deployment.processes.values():
        process.send_signal(signal.SIGHUP)
    time.sleep(2)


@pytest.mark.slow
@pytest.mark.parametrize("is_new_authority_added", [True, False], ids=["trigger", "control"])
def test_expiring_authority_beside_its_successor(is_new_authority_added: bool) -> None:
    """`status --check` fails while the authority that has signed the nodes' certificates expires in 5 days.

    The trigger is the first step of replacing the authority: the new one is added to `ca_file`.
    Control: `ca_file` has only the old authority.
    """
    with define_deployment() as deployment:
        old_directory, new_directory = deployment.directory / "old", deployment.directory / "new"
        generate_certificate(old_directory, age_days=3645)
        generate_certificate(old_directory)
        bootstrap_with_tls(deployment, old_directory)
        result = deployment.run_cli("status", "--check")
        require_condition(result.returncode == 1 and "expiring" in result.stdout, "the old authority is reported")

        if is_new_authority_added:
            generate_certificate(new_directory)
            with (deployment.directory / "ca.pem").open("a") as ca_file:
                ca_file.write((new_directory / "ca.pem").read_text())
        reload_certificates(deployment)

        is_healthy = poll_until(lambda: deployment.run_cli("status", "--check").returncode == 0, 5, 0.5)
        nodes = deployment.create_client().admin.command("describeNodes")["nodes"]
        reports = {(node["certificateState"], str(node["certificateExpiry"].date())) for node in nodes}
        assert_promise(not is_healthy, f"status --check passes, and describeNodes reports {reports}")
