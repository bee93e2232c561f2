"""Stores a random marker, and searches the nodes' files for it."""

import base64
import contextlib
import datetime
import os
from collections.abc import Iterable, Mapping
from pathlib import Path

from harness import Cluster, Database, Node, wait_until


def list_marked_files(nodes: Iterable[Node], marker: bytes) -> list[Path]:
    """Lists the files again if one disappears, because its contents may have moved to a new file."""
    paths = [Path(root, name) for node in nodes for root, _, names in os.walk(node.data_dir) for name in names]
    try:
        return [path for path in paths if marker in path.read_bytes()]
    except FileNotFoundError:
        return list_marked_files(nodes, marker)


def store_marker(cluster: Cluster) -> tuple[Database, bytes]:
    """Creates a database that holds a random marker, in a document and in an index key."""
    database, marker = cluster.create_database(), base64.b64encode(os.urandom(18))
    database.notes.create_index("text")
    database.notes.insert_many({"padding": os.urandom(1000)} for _ in range(30))
    # Compression could replace the start or the end of the text by a reference, so the search omits both.
    text = f"{os.urandom(4).hex()}{marker.decode()}{os.urandom(4).hex()}"
    now = datetime.datetime.now(datetime.UTC)
    database.notes.insert_one({"_id": "secret", "text": text, "created_at": now})
    return database, marker


def wait_for_checkpoints(stores: list[Node], markers: Iterable[bytes]) -> None:
    def is_in_segments(marker: bytes) -> bool:
        return all(any(path.suffix == ".segment" for path in list_marked_files([store], marker)) for store in stores)

    wait_until(lambda: all(map(is_in_segments, markers)), "every store has each marker in a segment", interval_s=0.3)


def wait_for_erasure(stores: list[Node], markers: Mapping[str, bytes]) -> None:
    def list_remaining_names() -> list[str]:
        return [name for name, marker in markers.items() if list_marked_files(stores, marker)]

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not list_remaining_names(), "no file holds a marker", interval_s=0.3)
    assert list_remaining_names() == []
