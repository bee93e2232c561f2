"""Checks reruns with several changes of one array of an outside document. Needs `node` and `mongoose`.

MONGOOSE_PACKAGE selects another version of Mongoose, such as the alias mongoose7@npm:mongoose@7.
"""

import os
from typing import Any

import pytest

from drivers.driver_cases import run_node_script
from faults.harness import Cluster, Verdict, define_case, require_condition

INITIAL_VALUES = ["created", "paid", "packed"]
EDITED_VALUES = ["edited", "paid", "packed", "reserved"]


def run_scenario(cluster: Cluster, scenario: str, has_conflict: bool) -> tuple[dict[str, Any], list[str]]:
    """Return the report and the normalized commands of `scenario`, which runs in a database of its own."""
    cluster.create_database(scenario)
    package_name = os.environ.get("MONGOOSE_PACKAGE", "mongoose")
    options = {"scenario": scenario, "hasConflict": has_conflict, "packageName": package_name, "dbName": scenario}
    report = run_node_script("combined_saves.js", cluster.get_uri(), **options)
    require_condition(report["attemptCount"] == 1 + has_conflict, f"the conflict causes one rerun, but {report=}")
    commands = report.pop("commands")
    return report, commands


def run_transaction(cluster: Cluster, scenario: str, has_conflict: bool, expected_values: list[str]) -> Verdict:
    report, _ = run_scenario(cluster, scenario, has_conflict)
    if report["errorCode"] is not None:
        return has_conflict and report["values"] == INITIAL_VALUES, str(report)
    return report["values"] == expected_values, str(report)


def run_correct_rerun(cluster: Cluster, scenario: str, faulty_scenario: str, expected_values: list[str]) -> Verdict:
    """Check that `scenario` commits `expected_values`. It must send the same commands as `faulty_scenario`."""
    _, faulty_commands = run_scenario(cluster, faulty_scenario, True)
    report, commands = run_scenario(cluster, scenario, True)
    require_condition(any("commitTransaction" in command for command in commands), f"{commands=} have a commit")
    require_condition(commands == faulty_commands, f"the commands are equal, but {commands=} and {faulty_commands=}")
    return report["errorCode"] is None and report["values"] == expected_values, str(report)


@pytest.mark.slow
@define_case()
def check_edit_before_two_pushes(cluster: Cluster) -> Verdict:
    """A rerun with two saves that push stores the first save's edit of an element, or fails."""
    return run_transaction(cluster, "editBeforeTwoPushes", True, [*EDITED_VALUES, "shipped"])


@pytest.mark.slow
@define_case()
def check_edit_before_two_pushes_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "editBeforeTwoPushes", False, [*EDITED_VALUES, "shipped"])


@pytest.mark.known_issue("Mongoose's connection.transaction() can double the second replacement of an array")
@define_case()
def check_pop_after_earlier_pop(cluster: Cluster) -> Verdict:
    """A `pop()` before the transaction and one before its second save remove two elements, or the rerun fails."""
    return run_transaction(cluster, "popAfterEarlierPop", True, ["created"])


@pytest.mark.slow
@define_case()
def check_pop_after_earlier_pop_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "popAfterEarlierPop", False, ["created"])


@pytest.mark.slow
@define_case()
def check_edit_after_unchanged_save(cluster: Cluster) -> Verdict:
    """A rerun stores an edit, or fails, after a save without changes. Mongoose 7.8 sends that as a plain `find`."""
    return run_transaction(cluster, "editAfterUnchangedSave", True, EDITED_VALUES)


@pytest.mark.slow
@define_case()
def check_edit_after_unchanged_save_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "editAfterUnchangedSave", False, EDITED_VALUES)


@pytest.mark.known_issue("A rerun of Mongoose 7.8 or 8.24 can lose an array's change after a save without changes")
@define_case()
def check_replayed_unchanged_save(cluster: Cluster) -> Verdict:
    """The commands that Mongoose 7.8 and 8.24 send for `edit_after_unchanged_save` store the edit, or fail."""
    return run_transaction(cluster, "replayUnchangedSave", True, EDITED_VALUES)


@pytest.mark.slow
@define_case()
def check_replayed_unchanged_save_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "replayUnchangedSave", False, EDITED_VALUES)


@pytest.mark.known_issue("A rerun of bulkSave() in Mongoose 6.13 or 8.9 can double the replacement of an array")
@define_case()
def check_replayed_bulk_save(cluster: Cluster) -> Verdict:
    """The commands that Mongoose 6.13 and 8.9 send for `pop()` and `bulkSave()` remove one element, or fail."""
    return run_transaction(cluster, "replayBulkSave", True, ["created", "paid"])


@pytest.mark.slow
@define_case()
def check_replayed_bulk_save_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "replayBulkSave", False, ["created", "paid"])


@pytest.mark.slow
@pytest.mark.known_issue("Some correct transactions of an object mapper fail without a retry")
@define_case()
def check_conditional_edit_before_two_pushes(cluster: Cluster) -> Verdict:
    """A correct rerun with the commands of `edit_before_two_pushes` commits."""
    return run_correct_rerun(
        cluster, "editConditionallyBeforeTwoPushes", "editBeforeTwoPushes", [*INITIAL_VALUES, "reserved", "shipped"]
    )


@pytest.mark.slow
@define_case()
def check_truncation_after_earlier_pop(cluster: Cluster) -> Verdict:
    """A correct rerun with the commands of `pop_after_earlier_pop` commits. Mongoose 7.8 throws a VersionError."""
    return run_correct_rerun(cluster, "truncateAfterEarlierPop", "popAfterEarlierPop", [])


@pytest.mark.slow
@define_case()
def check_conditional_edit_after_load(cluster: Cluster) -> Verdict:
    """A correct rerun that loads its document, with the commands of `replayed_unchanged_save`, commits."""
    return run_correct_rerun(
        cluster, "editConditionallyAfterLoad", "replayUnchangedSave", [*INITIAL_VALUES, "reserved"]
    )


@pytest.mark.slow
@define_case()
def check_push_to_length_after_saved_pull(cluster: Cluster) -> Verdict:
    """A correct rerun with the commands of a doubled `push()` after a saved `pull()` commits."""
    return run_correct_rerun(
        cluster, "pushToLengthAfterSavedPull", "pushAfterSavedPull", ["paid", "packed", "reserved", "reserved"]
    )


@pytest.mark.manual
@define_case()
def check_truncation_before_bulk_save(cluster: Cluster) -> Verdict:
    """A correct rerun with the commands of `pop()` and `bulkSave()` commits. Needs Mongoose 6.13 or 8.9."""
    require_condition("MONGOOSE_PACKAGE" in os.environ, "MONGOOSE_PACKAGE names Mongoose 6.13 or 8.9")
    return run_correct_rerun(cluster, "truncateBeforeBulkSave", "popBeforeBulkSave", ["created"])
