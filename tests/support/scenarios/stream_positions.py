"""Steps that the tests of change streams share."""

from typing import Any

from pymongo.change_stream import ChangeStream
from pymongo.errors import OperationFailure

from harness import Document, require_condition

HISTORY_LOST = 286


def read_available_events(stream: ChangeStream[Document]) -> list[Document]:
    """Returns the events up to the third consecutive empty batch, or to the end of the stream."""
    events, empty_batch_count = [], 0
    while stream.alive and empty_batch_count < 3:
        event = stream.try_next()
        events += [event] if event else []
        empty_batch_count = 0 if event else empty_batch_count + 1
    return events


def open_and_read(target: Any, **options: Any) -> list[Document] | None:
    """Returns the available events of a new stream on `target`, or None if it fails with 286."""
    try:
        with target.watch(max_await_time_ms=100, **options) as stream:
            return read_available_events(stream)
    except OperationFailure as error:
        require_condition(error.code == HISTORY_LOST, f"the stream fails with 286 only, but it failed with {error}")
        return None


def summarize_events(events: list[Document] | None) -> list[tuple[str, Any]] | None:
    return (
        None
        if events is None
        else [(event["operationType"], event.get("documentKey", {}).get("_id")) for event in events]
    )
