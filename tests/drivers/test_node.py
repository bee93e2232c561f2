"""Runs each test file of the Node.js driver against a cluster."""

import os
import subprocess
from pathlib import Path

import pytest

from harness import REPOSITORY_DIRECTORY, Cluster

TEST_FILES = sorted(REPOSITORY_DIRECTORY.glob("tests/node/*.test.js"))


@pytest.mark.parametrize("test_file", TEST_FILES, ids=lambda path: path.name)
def test_node_file(cluster: Cluster, test_file: Path) -> None:
    environment = {**os.environ, "HEARTHDB_TEST_CLUSTER": str(cluster.directory)}
    subprocess.run(["node", "--test", "--test-reporter=spec", test_file], env=environment, check=True)
