"""Runs a Beanie transaction that reads a document, and saves another copy of it from outside the callback."""

import json
import subprocess
import sys

from harness import PROGRAM_DIRECTORY, Cluster, assert_promise, require_condition
from markers import with_trigger


@with_trigger
def test_bulk_writer_after_read_of_same_document(small_cluster: Cluster, is_triggered: bool) -> None:
    """Another client changes a price that the callback has read. The control does not read the order."""
    arguments = [small_cluster.get_uri(), small_cluster.create_named_database().name, json.dumps(is_triggered)]
    command = [sys.executable, str(PROGRAM_DIRECTORY / "beanie_reread.py"), *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=100, check=False)
    require_condition(result.returncode == 0, f"the program succeeds, but it printed {result.stderr[-300:]!r}")
    outcome = json.loads(result.stdout)
    expected = ("paid", True) if outcome["status"] == "ok" else ("open", False)
    actual = (outcome["order_status"], outcome["has_receipt"])
    assert_promise(actual == expected, f"expected (order_status, has_receipt)={expected}, but {outcome=}")
