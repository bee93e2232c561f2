"""Checks the drop of a collated collection in a database that has a `schemaError`."""

import pytest

from faults.harness import (
    Cluster,
    Verdict,
    capture_status,
    define_case,
)
from schemas.unadopted_collation_cases import create_failed_adoption
from schemas.unknown_collation_cases import UNIQUE_INDEX


def drop_collated_collection(cluster: Cluster, is_restored: bool) -> Verdict:
    """The schema version that the database cannot adopt lacks the collection's unique index."""
    pending_index = {"key": {"state": 1}, "name": "state"}
    _, entries = create_failed_adoption(cluster, UNIQUE_INDEX, pending_index, "restore" if is_restored else None)
    entries.insert_one({"name": "work"})
    status, document_count = capture_status(entries.drop), entries.count_documents({})
    return (status, document_count) == ("ok", 0), f"drop: {status}, {document_count=}"


@define_case()
def check_collated_drop_beside_schema_error(cluster: Cluster) -> Verdict:
    """A restored database with a schemaError drops a collated collection that has a declared unique index."""
    return drop_collated_collection(cluster, is_restored=True)


@pytest.mark.slow
@define_case()
def check_collated_drop_beside_schema_error_control(cluster: Cluster) -> Verdict:
    """The same holds in a database that was not restored."""
    return drop_collated_collection(cluster, is_restored=False)
