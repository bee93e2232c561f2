"""Cluster fixtures for `tests/` and `examples/`. For other cluster settings, use `harness.run_cluster`."""

from collections.abc import Iterator

import pytest

from harness import DEFAULT_MEMORY_CAP_MIB, Cluster, Database, run_cluster, run_small_cluster

pytest_plugins = ["markers", "own_process", "scheduling", "temporary_directories"]
pytest.register_assert_rewrite("faults", "scenarios")


def pytest_addoption(parser: pytest.Parser) -> None:
    description = "the RSS limit of one node of `small_cluster`"
    parser.addoption("--memory-cap-mib", type=int, default=DEFAULT_MEMORY_CAP_MIB, help=description)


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
def small_cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """A one-region cluster with one front for one test. The marker `cluster_settings` adds regions and arguments."""
    marker = request.node.get_closest_marker("cluster_settings")
    memory_cap_mib = request.config.getoption("memory_cap_mib")
    with run_small_cluster(**(marker.kwargs if marker else {}), memory_cap_mib=memory_cap_mib) as running_cluster:
        yield running_cluster


@pytest.fixture
def database(cluster: Cluster) -> Database:
    """A new, empty database in the first region of the shared cluster."""
    return cluster.create_database()
