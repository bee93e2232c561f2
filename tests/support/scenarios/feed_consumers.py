"""Steps that the tests of region feeds share."""

import time
from typing import Any

from harness import (
    Client,
    Document,
)


def read_events_until_idle(feed: Any, idle_timeout_s: float) -> list[Document]:
    """Returns the events of `feed` until it has had none for `idle_timeout_s`."""
    events, deadline = [], time.monotonic() + idle_timeout_s
    while time.monotonic() < deadline:
        if event := feed.try_next():
            events.append(event)
            deadline = time.monotonic() + idle_timeout_s
    return events


def open_region_feed(client: Client, region: str) -> Any:
    stage = {"$changeStream": {"allChangesForCluster": True, "region": region}}
    return client.admin.aggregate([stage], maxAwaitTimeMS=100)


def list_region_databases(client: Client, region: str) -> set[str]:
    return {entry["name"] for entry in client.admin.command("listDatabases")["databases"] if entry["region"] == region}
