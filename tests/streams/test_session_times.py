"""Only a session's statements advance its time."""

import time
from collections.abc import Iterator

import pytest

from archives import FAST_UPLOADS
from harness import Cluster, assert_promise, run_cluster
from scenarios.stream_positions import open_and_read, summarize_events


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--archive", *FAST_UPLOADS]) as running_cluster:
        yield running_cluster


@pytest.mark.slow
@pytest.mark.parametrize("is_closed_early", [True, False], ids=["trigger", "control"])
def test_closing_a_cursor_keeps_the_time_of_its_session(cluster: Cluster, is_closed_early: bool) -> None:
    """A stream from the `operation_time` of a session has every commit that the session's read has missed."""
    database = cluster.create_database()
    database.create_collection("entries", changeStreamRetentionSeconds=3600)
    database.entries.insert_many({"_id": index} for index in range(300))
    with database.client.start_session() as session:
        with database.entries.find(session=session) as cursor:
            next(cursor)
            database.entries.update_one({"_id": 0}, {"$set": {"is_missed": True}})
            time.sleep(2.5)
            if not is_closed_early:
                list(cursor)
        start_time = session.operation_time
    events = summarize_events(open_and_read(database.entries, start_at_operation_time=start_time))
    assert_promise(events is None or ("update", 0) in events, f"the stream from {start_time} returned {events}")
