"""Runs Mongoose transactions whose save of an outside document is refused, and checks that no rerun doubles it."""

import pytest

from harness import Cluster, assert_promise, require_condition
from scenarios.driver_programs import build_uri, run_node_scenario, start_second_front

PROGRAM_NAME = "rerun_marks.js"


def parametrize_trigger(title: str, is_deterministic: bool = True) -> pytest.MarkDecorator:
    trigger = pytest.param(True, id="trigger", marks=pytest.mark.known_issue(title, is_deterministic=is_deterministic))
    return pytest.mark.parametrize("is_trigger", [trigger, pytest.param(False, id="control")])


@pytest.mark.cluster_settings(region_count=2)
@parametrize_trigger("a rerun that fails at a read discards the amounts of the refused update")
def test_increment_after_interrupted_rerun(small_cluster: Cluster, is_trigger: bool) -> None:
    """A save of `$inc` has a conflict, and a move ends the rerun between two reads. The control has no move."""
    uri = small_cluster.get_uri()
    [outcome] = run_node_scenario(PROGRAM_NAME, small_cluster, uri, "interruptedRerun", isTrigger=is_trigger)
    print(outcome)
    require_condition(outcome["errorCodes"][:1] == [112], f"the first save has a conflict, but {outcome=}")
    expected_balance = 5 if outcome["status"] == "ok" else 0
    assert_promise(outcome["balance"] == expected_balance, f"{expected_balance=}, but {outcome=}")


@parametrize_trigger("a stopping front refuses a mapper's save without marking the rerun", is_deterministic=False)
def test_push_at_stopping_front(small_cluster: Cluster, is_trigger: bool) -> None:
    """Each of 20 transactions pushes one element while one of two fronts drains. The control stops no front."""
    ports = start_second_front(small_cluster)
    options = {
        "isTrigger": is_trigger,
        "frontUri": build_uri(small_cluster, ports[:1]),
        "frontPid": small_cluster.get_node("us-east-front-0").pid,
        "observerUri": build_uri(small_cluster, ports[1:]),
    }
    uri = build_uri(small_cluster, ports)
    outcomes = run_node_scenario(PROGRAM_NAME, small_cluster, uri, "stoppingFront", **options)
    print(outcomes)
    wrong_outcomes = [
        outcome for outcome in outcomes if outcome["history"] != (["paid"] if outcome["status"] == "ok" else [])
    ]
    assert_promise(not wrong_outcomes, f"{len(wrong_outcomes)} of {len(outcomes)} are wrong: {wrong_outcomes[:2]}")
