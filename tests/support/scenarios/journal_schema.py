# mypy: disable-error-code="no-any-return"
"""Changes the indexes of the schema `journal`."""

import time
from typing import Any

from harness import Cluster
from outcomes import Failure, capture_status


def measure_status(function: Any, *arguments: Any, **options: Any) -> tuple[str | Failure, float]:
    """Return the status of `function`, and its duration in seconds."""
    start_time = time.monotonic()
    return capture_status(function, *arguments, **options), round(time.monotonic() - start_time, 2)


def apply_indexes(cluster: Cluster, *indexes: dict[str, Any]) -> int:
    """Make `indexes` those of the collection `entries` in the schema `journal`. Return the version."""
    reply = cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": list(indexes)}})
    return reply["version"]


def build_ttl_index(lifetime_s: int) -> dict[str, Any]:
    return {"key": {"created_at": 1}, "name": "retention", "expireAfterSeconds": lifetime_s}
