"""Cluster fixtures for `tests/` and `examples/`. For other cluster settings, use `harness.run_cluster`."""

from collections.abc import Iterator

import pytest

from harness import Cluster, Database, run_cluster

pytest_plugins = ["faults.plugin", "markers", "scheduling", "temporary_directories"]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """A three-region cluster that the tests of one module share. Tests must not inject faults into it."""
    with run_cluster() as running_cluster:
        yield running_cluster


@pytest.fixture
def private_cluster() -> Iterator[Cluster]:
    """A three-region cluster for one test, which may leave it in any state."""
    with run_cluster() as running_cluster:
        yield running_cluster


@pytest.fixture
def database(cluster: Cluster) -> Database:
    """A new, empty database in the first region of the shared cluster."""
    return cluster.create_database()
