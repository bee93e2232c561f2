"""Dumps and restores a collection with a collated index."""

from typing import Any

from pymongo.collection import Collection

from documents import get_time
from dumps import restore_dump, write_dump
from harness import Cluster, Document, require_condition
from scenarios.two_regions import count_after_expiry

DOCUMENT_COUNT = 100
RANGE_FILTER = {"partialFilterExpression": {"state": {"$lt": "b"}}}
CASE_INSENSITIVE = {"locale": "en", "strength": 2}


def build_old_documents(state: str) -> list[dict[str, Any]]:
    return [{"state": state, "at": get_time(-7200)} for _ in range(DOCUMENT_COUNT)]


def assert_dump_and_restore(
    cluster: Cluster, uri: str, source: Collection[Document], target: Collection[Document], *options: str
) -> None:
    require_condition(count_after_expiry(source) == DOCUMENT_COUNT, "the source keeps its documents")
    path = write_dump(uri, cluster.temporary_directory, source.database.name)
    result = restore_dump(uri, path, target.database.name, "--drop", restore_options=options)
    document_count = count_after_expiry(target)
    is_correct = (result.returncode, document_count) == (0, DOCUMENT_COUNT)
    assert is_correct, f"{result.returncode=}, {document_count=}, {result.stderr=}"
