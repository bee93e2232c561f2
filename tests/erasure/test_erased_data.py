"""Checks that erased data leaves the files of the nodes.

A marker is 32 random bytes in a BSON binary value. Random bytes have no repetition that LZ4 could replace, so it stores
them as literals, and a byte search finds them in compressed files too. A marker that is never erased verifies this.
"""

import os
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from pymongo.collection import Collection

from documents import count_files_with_marker, get_time
from harness import Cluster, Document, poll_until, require_condition
from outcomes import capture_status

# Exceeds the checkpoint interval of 30 s, so that the markers reach the tables as well as the log.
CHECKPOINT_WAIT_S = 40
EXPIRY_WAIT_S = 6


def evaluate_erasure(cluster: Cluster, erasers: dict[str, Callable[[Collection[Document]], object]]) -> None:
    """Store one marker per eraser among 40 databases of 50 kB in us-east, erase them, and search the nodes' files."""
    collections = [cluster.create_named_database(f"user_{index}").entries for index in range(40)]
    markers = {name: os.urandom(32) for name in [*erasers, "retained"]}
    for collection in collections:
        collection.insert_many({"body": os.urandom(1000)} for _ in range(50))
    for collection, marker in zip(collections, markers.values(), strict=False):
        collection.insert_one({"_id": "secret", "body": marker, "created_at": get_time()})

    def count_files(name: str) -> int:
        # The new home of a moved database holds its marker by design.
        nodes = [node for node in cluster.list_nodes() if name != "move" or node.region == "us-east"]
        directories = [cluster.directory / "logs", *(Path(node.data_dir) for node in nodes)]
        return sum(count_files_with_marker(directory, markers[name]) for directory in directories)

    time.sleep(CHECKPOINT_WAIT_S)
    require_condition(all(map(count_files, markers)), "the search finds every marker before the erasure")
    for collection, erase_marker in zip(collections, erasers.values(), strict=False):
        erase_marker(collection)
    # Rows of a live database are purged on request. A dropped or moved database needs none.
    time.sleep(EXPIRY_WAIT_S)
    for collection, name in zip(collections, erasers, strict=False):
        if name not in ("drop", "move"):
            capture_status(collection.database.command, "compact", collection.name)
    timeout_s = 330
    is_erased = poll_until(lambda: not any(map(count_files, erasers)), timeout_s, 5)
    require_condition(count_files("retained"), "the search finds the marker that was not erased")
    file_counts = {name: count_files(name) for name in erasers}
    print(f"files with the marker, with a timeout of {timeout_s:.0f} s: {file_counts}")
    assert is_erased


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2)
def test_erased_data_leaves_files(small_cluster: Cluster) -> None:
    """No file holds dropped data, or deleted or expired data after compact, and no file of the old
    region moved data."""
    evaluate_erasure(
        small_cluster,
        {
            "drop": lambda entries: small_cluster.client.drop_database(entries.database.name),
            "delete": lambda entries: entries.delete_one({"_id": "secret"}),
            "expiry": lambda entries: entries.create_index("created_at", expireAfterSeconds=5),
            "move": lambda entries: small_cluster.client.admin.command(
                "moveDatabase", entries.database.name, toRegion="eu-west"
            ),
        },
    )
