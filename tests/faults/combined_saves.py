"""Checks reruns with several changes of one array of an outside document. Needs `node` and `mongoose`.

MONGOOSE_PACKAGE selects another version of Mongoose, such as the alias mongoose7@npm:mongoose@7.
"""

import os
import sys

from drivers import run_node_script
from harness import Cluster, Verdict, define_case, require_condition, run_cases

GROUP = "combined_saves"
INITIAL_VALUES = ["created", "paid", "packed"]
EDITED_VALUES = ["edited", "paid", "packed", "reserved"]


def run_transaction(cluster: Cluster, scenario: str, has_conflict: bool, expected_values: list[str]) -> Verdict:
    cluster.create_database()
    package_name = os.environ.get("MONGOOSE_PACKAGE", "mongoose")
    options = {"scenario": scenario, "hasConflict": has_conflict, "packageName": package_name}
    report = run_node_script("combined_saves.js", cluster.get_uri(), **options)
    require_condition(report["attemptCount"] == 1 + has_conflict, f"the conflict causes one rerun, but {report=}")
    if report["errorCode"] is not None:
        return has_conflict and report["values"] == INITIAL_VALUES, str(report)
    return report["values"] == expected_values, str(report)


@define_case(GROUP)
def check_edit_before_two_pushes(cluster: Cluster) -> Verdict:
    """A rerun with two saves that push stores the first save's edit of an element, or fails."""
    return run_transaction(cluster, "editBeforeTwoPushes", True, [*EDITED_VALUES, "shipped"])


@define_case(GROUP)
def check_edit_before_two_pushes_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "editBeforeTwoPushes", False, [*EDITED_VALUES, "shipped"])


@define_case(GROUP)
def check_pop_after_earlier_pop(cluster: Cluster) -> Verdict:
    """A `pop()` before the transaction and one before its second save remove two elements, or the rerun fails."""
    return run_transaction(cluster, "popAfterEarlierPop", True, ["created"])


@define_case(GROUP)
def check_pop_after_earlier_pop_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "popAfterEarlierPop", False, ["created"])


@define_case(GROUP)
def check_edit_after_unchanged_save(cluster: Cluster) -> Verdict:
    """A rerun stores an edit, or fails, after a save without changes. Mongoose 7.8 sends that as a plain `find`."""
    return run_transaction(cluster, "editAfterUnchangedSave", True, EDITED_VALUES)


@define_case(GROUP)
def check_edit_after_unchanged_save_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "editAfterUnchangedSave", False, EDITED_VALUES)


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
