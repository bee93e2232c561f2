"""Builds test data, and searches data directories for it."""

import contextlib
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from pymongo.collection import Collection

from harness import Document, require_condition
from outcomes import Failure, capture_status, is_rejection

SMALL_DATABASE_LIMIT = ("--set", "limits.max_database_bytes=20000000")


def get_time(offset_s: float = 0) -> datetime:
    return datetime.now(UTC) + timedelta(seconds=offset_s)


def fill_to_size_limit(collection: Collection[Document], **fields: Any) -> int:
    """Insert documents with `fields` until max_database_bytes rejects one of 100 bytes. Return their number."""
    for body_bytes, batch_size in ((500_000, 1), (10_000, 1), (100, 20), (100, 1)):
        status: str | Failure = "ok"
        while status == "ok":
            documents = [{"body": bytes(body_bytes), **fields} for _ in range(batch_size)]
            status = capture_status(collection.insert_many, documents)
        require_condition(is_rejection(status, "max_database_bytes"), f"the database is full, but status={status}")
    return collection.count_documents({})


def count_files_with_marker(directory: Path, marker: bytes) -> int:
    file_count = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            file_count += path.is_file() and marker in path.read_bytes()
    return file_count
