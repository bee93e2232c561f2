"""Runs a pipeline over a large collection."""

from typing import Any

from harness import Cluster
from outcomes import capture_outcome

Stages = list[dict[str, Any]]
# Together they exceed the 100 MiB of one statement.
LARGE_DOCUMENT_COUNT = 1200
LARGE_DOCUMENT_BYTES = 100_000


def run_large_export(cluster: Cluster, pipeline: Stages) -> None:
    entries = cluster.create_named_database().entries
    entries.insert_many({"_id": index, "body": bytes(LARGE_DOCUMENT_BYTES)} for index in range(LARGE_DOCUMENT_COUNT))
    result_count = capture_outcome(lambda: sum(1 for _ in entries.aggregate(pipeline)))
    assert result_count == LARGE_DOCUMENT_COUNT - 1, f"{result_count=}"
