"""Runs programs of the plain Node.js driver in a database where Mongoose has written a document."""

import pytest

from harness import Cluster, assert_promise
from markers import with_trigger
from scenarios.driver_programs import run_node_scenario


@pytest.mark.parametrize("scenario", ["conflict", "abort"])
@with_trigger
def test_plain_driver_after_reading_version_key(small_cluster: Cluster, scenario: str, is_triggered: bool) -> None:
    """A read of another collection precedes a transaction with a conflict, or the reuse of a session after an abort.

    The control's document has no `__v`.
    """
    uri = small_cluster.get_uri()
    statuses = run_node_scenario("plain_version_keys.js", small_cluster, uri, scenario, isTrigger=is_triggered)
    assert_promise(statuses == ["ok"], f"withTransaction must commit, but {statuses=}")
