"""Checks the drop of a collated collection in a database that has a `schemaError`."""

import pytest

from harness import Cluster
from outcomes import capture_status
from scenarios.failed_adoptions import UNIQUE_INDEX, create_failed_adoption


@pytest.mark.parametrize(
    "is_restored", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_collated_drop_beside_schema_error(small_cluster: Cluster, is_restored: bool) -> None:
    """A restored database with a schemaError drops a collated collection that has a declared unique index.

    The schema version that the database cannot adopt lacks the collection's unique index.

    Control: the same holds in a database that was not restored.
    """
    pending_index = {"key": {"state": 1}, "name": "state"}
    _, entries = create_failed_adoption(small_cluster, UNIQUE_INDEX, pending_index, "restore" if is_restored else None)
    entries.insert_one({"name": "work"})
    status, document_count = capture_status(entries.drop), entries.count_documents({})
    assert (status, document_count) == ("ok", 0), f"drop: {status}, {document_count=}"
