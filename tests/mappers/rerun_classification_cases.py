"""Checks that a front classifies reruns and retries correctly. Needs `node` and `mongoose`.

MONGOOSE_PACKAGE selects another version of Mongoose, such as the alias mongoose7@npm:mongoose@7.
"""

import os
from typing import Any

import pytest

from drivers.driver_cases import run_node_script
from faults.harness import Cluster, Verdict, define_case, require_condition


def run_scenario(cluster: Cluster, scenario: str, has_trigger: bool) -> Any:
    cluster.create_database()
    package_name = os.environ.get("MONGOOSE_PACKAGE", "mongoose")
    options = {"scenario": scenario, "hasTrigger": has_trigger, "packageName": package_name}
    return run_node_script("false_verdicts.js", cluster.get_uri(), **options)


def run_transaction(
    cluster: Cluster, scenario: str, has_conflict: bool, expected_history: list[str], may_fail: bool = False
) -> Verdict:
    report = run_scenario(cluster, scenario, has_conflict)
    require_condition(report["attemptCount"] == 1 + has_conflict, f"the conflict causes one rerun, but {report=}")
    if report["errorCode"] is not None:
        return may_fail and report["history"] == [], str(report)
    return report["history"] == expected_history, str(report)


@pytest.mark.slow
@define_case()
def check_push_before_bulk_save(cluster: Cluster) -> Verdict:
    """A rerun of `bulkSave()` does not commit without an earlier push. Mongoose 7.8 and 8.9 send its `$inc` first."""
    return run_transaction(cluster, "bulkSave", True, ["paid", "reserved"], may_fail=True)


@pytest.mark.slow
@define_case()
def check_push_before_bulk_save_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "bulkSave", False, ["paid", "reserved"])


@pytest.mark.known_issue("A correct rerun that reloads an outside document in place is refused")
@define_case()
def check_rerun_with_reloaded_document(cluster: Cluster) -> Verdict:
    """A rerun of `connection.transaction()` commits if it reloads a document with `init()` and pushes more elements."""
    return run_transaction(cluster, "reload", True, ["reserved", "reordered"])


@pytest.mark.slow
@define_case()
def check_rerun_with_reloaded_document_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_transaction(cluster, "reload", False, ["reserved"])


def run_write_pairs(cluster: Cluster, has_idle_timeout: bool) -> Verdict:
    cluster.create_database("user_b")
    error_codes = run_scenario(cluster, "writePairs", has_idle_timeout)
    counts = [cluster.client[name].counters.find_one()["count"] for name in ("user_a", "user_b")]
    return len(error_codes) <= 2 and sum(counts) + len(error_codes) == 40, f"{error_codes=}, {counts=}"


@define_case()
def check_write_pairs_after_idle_timeout(cluster: Cluster) -> Verdict:
    """If a session repeats concurrent increments in two databases, at most one pair fails after `maxIdleTimeMS`."""
    return run_write_pairs(cluster, True)


@pytest.mark.slow
@define_case()
def check_write_pairs_after_idle_timeout_control(cluster: Cluster) -> Verdict:
    """The same if no connection is idle for `maxIdleTimeMS`."""
    return run_write_pairs(cluster, False)
