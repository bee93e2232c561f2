"""Checks Mongoose reruns in which an array's replacement becomes an operator, or the reverse. Needs `node`."""

import pytest

from drivers.driver_cases import run_node_script
from faults.harness import Cluster, Verdict, define_case, require_condition


def run_transaction(cluster: Cluster, load_method: str, conflict_count: int, save_count: int) -> Verdict:
    """Run a callback that also edits an element, and so replaces the array, only in its last aborted attempt."""
    cluster.create_database()
    report = run_node_script(
        "replacement_reruns.js",
        cluster.get_uri(),
        loadMethod=load_method,
        conflictCount=conflict_count,
        saveCount=save_count,
        editedStockCount=conflict_count - 1,
    )
    require_condition(report["attemptCount"] == conflict_count + 1, f"each conflict causes a rerun, but {report=}")
    return report["errorCode"] is None and report["values"] == ["created", *["reserved"] * save_count], str(report)


@pytest.mark.known_issue("A correct rerun that only pushes to a document from $lookup is refused")
@define_case()
def check_two_pushes_after_lookup(cluster: Cluster) -> Verdict:
    """A rerun with two saves commits if it loads its document with `$lookup` and `hydrate()`."""
    return run_transaction(cluster, "lookup", conflict_count=1, save_count=2)


@pytest.mark.slow
@define_case()
def check_two_pushes_after_lookup_control(cluster: Cluster) -> Verdict:
    """The same with `findById`."""
    return run_transaction(cluster, "findById", conflict_count=1, save_count=2)


@pytest.mark.slow
@pytest.mark.known_issue("A correct rerun that only pushes to a document from $lookup is refused")
@define_case()
def check_one_push_after_lookup(cluster: Cluster) -> Verdict:
    """Attempts that send `$push`, `$set` and `$push` commit if they load their document with `$lookup`."""
    return run_transaction(cluster, "lookup", conflict_count=2, save_count=1)


@pytest.mark.slow
@define_case()
def check_one_push_after_lookup_control(cluster: Cluster) -> Verdict:
    """The same with `findById`."""
    return run_transaction(cluster, "findById", conflict_count=2, save_count=1)


def run_pull_and_push(cluster: Cluster, conflict_count: int) -> Verdict:
    cluster.create_database()
    options = {"loadMethod": "outside", "conflictCount": conflict_count, "saveCount": 1, "hasPull": True}
    report = run_node_script("replacement_reruns.js", cluster.get_uri(), **options)
    require_condition(report["attemptCount"] == conflict_count + 1, f"each conflict causes a rerun, but {report=}")
    if report["errorCode"] is not None:
        return conflict_count > 0 and report["values"] == ["created"], str(report)
    return report["values"] == ["reserved"], str(report)


@pytest.mark.known_issue("Mongoose's connection.transaction() can double a push after a conditional pull")
@define_case()
def check_push_after_saved_pull(cluster: Cluster) -> Verdict:
    """A rerun that saves a `pull()` and then a `push()` of an outside document adds one element, or fails."""
    return run_pull_and_push(cluster, conflict_count=1)


@pytest.mark.slow
@define_case()
def check_push_after_saved_pull_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_pull_and_push(cluster, conflict_count=0)
