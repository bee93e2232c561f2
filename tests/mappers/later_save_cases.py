"""Checks reruns with two saves of one outside document, or with nested arrays. Needs `node` and `mongoose`.

MONGOOSE_PACKAGE selects another version of Mongoose, such as the alias mongoose7@npm:mongoose@7.
"""

import os

import pytest

from drivers.driver_cases import run_node_script
from faults.harness import Cluster, Verdict, define_case, require_condition

INITIAL_VALUES = ["created", "paid"]


def run_transaction(cluster: Cluster, scenario: str, has_conflict: bool, expected_values: list[str]) -> Verdict:
    cluster.create_database()
    package_name = os.environ.get("MONGOOSE_PACKAGE", "mongoose")
    options = {"scenario": scenario, "hasConflict": has_conflict, "packageName": package_name}
    report = run_node_script("later_saves.js", cluster.get_uri(), **options)
    require_condition(report["attemptCount"] == 1 + has_conflict, f"the conflict causes one rerun, but {report=}")
    if report["errorCode"] is not None:
        return has_conflict and report["values"] == INITIAL_VALUES, str(report)
    return report["values"] == expected_values, str(report)


@pytest.mark.slow
@define_case()
def check_pop_in_second_save(cluster: Cluster) -> Verdict:
    """A rerun with `pop()` before the second save of an outside document removes one element, or fails."""
    return run_transaction(cluster, "popInSecondSave", True, ["created"])


@pytest.mark.slow
@define_case()
def check_pop_in_second_save_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "popInSecondSave", False, ["created"])


@pytest.mark.known_issue(
    "Mongoose's connection.transaction() can double a later save's array change if a query returns the document"
)
@define_case()
def check_pop_in_second_save_after_read(cluster: Cluster) -> Verdict:
    """A rerun with `pop()` before the second save removes one element, or fails, if a query returns the document."""
    return run_transaction(cluster, "popInSecondSaveAfterRead", True, ["created"])


@pytest.mark.slow
@define_case()
def check_pop_in_second_save_after_read_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "popInSecondSaveAfterRead", False, ["created"])


@pytest.mark.slow
@define_case()
def check_push_to_nested_array(cluster: Cluster) -> Verdict:
    """A rerun that pushes to an array inside a replaced array stores the element once, or fails."""
    return run_transaction(cluster, "pushToNestedArray", True, [*INITIAL_VALUES, "reserved"])


@pytest.mark.slow
@define_case()
def check_push_to_nested_array_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "pushToNestedArray", False, [*INITIAL_VALUES, "reserved"])


@pytest.mark.slow
@define_case()
def check_element_update_before_bulk_push(cluster: Cluster) -> Verdict:
    """A rerun stores the changes of both `bulkSave()` calls, or fails. Mongoose 7.8 ignores an unmatched update."""
    return run_transaction(cluster, "setElementBeforePush", True, ["edited", "paid", "reserved"])


@pytest.mark.slow
@define_case()
def check_element_update_before_bulk_push_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "setElementBeforePush", False, ["edited", "paid", "reserved"])
