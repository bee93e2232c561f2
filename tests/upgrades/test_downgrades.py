"""Checks that the previous release rejects an upgraded data directory, and every earlier one a new backup.

Needs builds of the releases in HEARTHDB_0_1_0, HEARTHDB_6D89D5C and HEARTHDB_ABACB91.
"""

import os
import signal
import subprocess

import pytest

from harness import Cluster, poll_until, require_condition
from scenarios.administration import create_databases
from scenarios.operations import create_deployment


@pytest.mark.slow
@pytest.mark.parametrize("is_upgraded", [True, False], ids=["trigger", "control"])
def test_previous_release_on_upgraded_directories(small_cluster: Cluster, is_upgraded: bool) -> None:
    """Release 6d89d5c exits with an error on upgraded data directories, or serves them.

    Control: the same holds without the upgrade.
    """
    previous_binary = os.environ["HEARTHDB_6D89D5C"]
    deployment = create_deployment(small_cluster, previous_binary)
    create_databases(deployment.create_client(), 4)
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = small_cluster.binary if is_upgraded else previous_binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after its restart")
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = previous_binary
    deployment.start_nodes()
    names = deployment.list_nodes("store") + deployment.list_nodes("catalog")
    has_rejected = poll_until(lambda: all(deployment.processes[name].poll() for name in names), 8)
    is_serving = not has_rejected and deployment.run_cli("list-databases").returncode == 0
    statuses = [deployment.get_readiness(name)[0] for name in names]
    assert has_rejected or is_serving, f"has_refused={has_rejected} is_serving={is_serving}; /ready answers {statuses}"


@pytest.mark.slow
def test_earlier_releases_on_new_backup(small_cluster: Cluster) -> None:
    """`restore --drop` of each earlier release rejects a new backup before it replaces a database."""
    entries, path, outcomes = (
        small_cluster.create_named_database().entries,
        small_cluster.temporary_directory / "backup",
        [],
    )
    small_cluster.run_cli("backup", "--all", "--output", path)
    entries.insert_one({})
    for variable in ("HEARTHDB_0_1_0", "HEARTHDB_6D89D5C", "HEARTHDB_ABACB91"):
        command = [os.environ[variable], "restore", "--drop", "--input", str(path), "--uri", small_cluster.get_uri()]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        outcomes.append((result.returncode, "version 4" in result.stderr, entries.count_documents({})))
    assert set(outcomes) == {(1, True, 1)}, f"{outcomes=}"
