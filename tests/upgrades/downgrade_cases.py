"""Checks that the previous release refuses an upgraded data directory, and every earlier one a new backup.

Needs builds of the releases in HEARTHDB_0_1_0, HEARTHDB_6D89D5C and HEARTHDB_ABACB91.
"""

import os
import signal
import subprocess

import pytest

from cli.administration_cases import create_databases, create_deployment
from faults.harness import Cluster, Verdict, define_case, require_condition, wait_until


def restart_previous_release(cluster: Cluster, is_upgraded: bool) -> Verdict:
    previous_binary = os.environ["HEARTHDB_6D89D5C"]
    deployment = create_deployment(cluster, previous_binary)
    create_databases(deployment.create_client(), 4)
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = cluster.options.binary if is_upgraded else previous_binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after its restart")
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = previous_binary
    deployment.start_nodes()
    names = deployment.list_nodes("store") + deployment.list_nodes("catalog")
    has_refused = wait_until(lambda: all(deployment.processes[name].poll() for name in names), 8)
    is_serving = not has_refused and deployment.run_cli("list-databases").returncode == 0
    statuses = [deployment.get_readiness(name)[0] for name in names]
    return has_refused or is_serving, f"has_refused={has_refused} is_serving={is_serving}; /ready answers {statuses}"


@pytest.mark.slow
@define_case()
def check_previous_release_on_upgraded_directories(cluster: Cluster) -> Verdict:
    """Release 6d89d5c exits with an error on upgraded data directories, or serves them."""
    return restart_previous_release(cluster, is_upgraded=True)


@pytest.mark.slow
@define_case()
def check_previous_release_on_upgraded_directories_control(cluster: Cluster) -> Verdict:
    """The same holds without the upgrade."""
    return restart_previous_release(cluster, is_upgraded=False)


@pytest.mark.slow
@define_case()
def check_earlier_releases_on_new_backup(cluster: Cluster) -> Verdict:
    """`restore --drop` of each earlier release refuses a new backup before it replaces a database."""
    entries, path, outcomes = cluster.create_database().entries, cluster.temporary_directory / "backup", []
    cluster.run_cli("backup", "--all", "--output", path)
    entries.insert_one({})
    for variable in ("HEARTHDB_0_1_0", "HEARTHDB_6D89D5C", "HEARTHDB_ABACB91"):
        command = [os.environ[variable], "restore", "--drop", "--input", str(path), "--uri", cluster.get_uri()]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        outcomes.append((result.returncode, "version 4" in result.stderr, entries.count_documents({})))
    return set(outcomes) == {(1, True, 1)}, f"{outcomes=}"
