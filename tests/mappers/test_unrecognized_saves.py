"""Runs transactions of Mongoose behind `setClient`, whose first save precedes the front's recognition of the mapper."""

import pytest

from harness import Cluster, assert_promise
from markers import with_trigger
from scenarios.driver_programs import run_node_scenario


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=1)
@pytest.mark.parametrize("scenario", ["created", "projected"])
@with_trigger
def test_save_before_recognition_of_mongoose(small_cluster: Cluster, scenario: str, is_triggered: bool) -> None:
    """The order is saved, and then the counter has a conflict. The control's client has a name."""
    uri = small_cluster.get_uri()
    outcome = run_node_scenario("unrecognized_saves.js", small_cluster, uri, scenario, isTrigger=is_triggered)
    is_committed = outcome["status"] == "ok"
    assert_promise(
        (outcome["orderStatus"] == "paid") == (outcome["count"] == 101) == is_committed,
        f"the transaction must apply both saves or neither, but {outcome=}",
    )
