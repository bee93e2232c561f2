"""Another client's `$inc` does not fail a mapper's commit."""

from harness import Cluster, assert_promise
from markers import with_trigger
from scenarios.mongoose_programs import run_scenario


def check_shared_counter(cluster: Cluster, scenario: str, is_triggered: bool) -> None:
    outcome = run_scenario(cluster, cluster.get_uri(), scenario, is_triggered, "mongoose_counters.mjs")
    assert_promise(outcome == {"status": "ok", "count": 2}, f"expected a commit and count=2, but {outcome=}")


@with_trigger
def test_shared_counter_before_current_date(small_cluster: Cluster, is_triggered: bool) -> None:
    """A transaction with `$inc` and then `$currentDate` commits beside another `$inc`. The control sets a date."""
    check_shared_counter(small_cluster, "clock", is_triggered)


@with_trigger
def test_shared_counter_before_aggregation(small_cluster: Cluster, is_triggered: bool) -> None:
    """The same with `$inc` and then an aggregation of 150,000 unrelated documents. The control aggregates 50."""
    check_shared_counter(small_cluster, "aggregate", is_triggered)
