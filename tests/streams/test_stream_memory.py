"""Open streams are charged to their user, and a stream without memory fails instead of omitting events."""

from collections.abc import Iterator
from typing import Any

import pytest
from pymongo.client_session import ClientSession
from pymongo.errors import OperationFailure

from faults.tenant_load import create_user
from harness import PASSWORD, Cluster, Document, run_small_cluster, wait_until

POOL_BYTES = 96_000_000
EXCEEDED_MEMORY_LIMIT = 146


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with run_small_cluster(arguments=["--set", f"front.max_request_memory_bytes={POOL_BYTES}"]) as cluster:
        cluster.create_named_database("tenant").entries.insert_one({"_id": 0})
        create_user(cluster, "reader", ("read", "tenant"))
        yield cluster


@pytest.fixture
def session(cluster: Cluster) -> ClientSession:
    return cluster.connect_client(username="reader", password=PASSWORD).start_session()


def open_stream(session: ClientSession, filter_bytes: int = 0, is_feed: bool = False, **options: Any) -> Document:
    stage = {"allChangesForCluster": is_feed, **options}
    pipeline = [{"$changeStream": stage}, {"$match": {"fullDocument.text": {"$ne": "x" * filter_bytes}}}]
    database = session.client["admin" if is_feed else "tenant"]
    return dict(database.command("aggregate", 1, pipeline=pipeline, cursor={}, session=session)["cursor"])


def read_batch(session: ClientSession, cursor: Document) -> list[Document]:
    command = {"getMore": cursor["id"], "collection": "$cmd.aggregate", "maxTimeMS": 100}
    return list(session.client.tenant.command(command, session=session)["cursor"]["nextBatch"])


def exhaust_share(session: ClientSession) -> list[int]:
    """Opens ever smaller streams until the smallest one is refused, and returns their cursor ids."""
    cursor_ids = []
    for filter_bytes in (1_000_000, 50_000, 0):
        with pytest.raises(OperationFailure, match="change streams exceed their share") as failure:
            for _ in range(100):
                cursor_ids.append(open_stream(session, filter_bytes)["id"])
        assert failure.value.code == EXCEEDED_MEMORY_LIMIT
    return cursor_ids


def read_stream_bytes(cluster: Cluster) -> float:
    return cluster.sum_metric("hearthdb_front_stream_memory_bytes", "front")


def test_streams_of_one_user_leave_memory_for_others(cluster: Cluster, session: ClientSession) -> None:
    first_cursor = open_stream(session)
    exhaust_share(session)
    with pytest.raises(OperationFailure, match="change streams exceed their share"):
        open_stream(session, 10_000, is_feed=True)
    wait_until(lambda: POOL_BYTES / 3 < read_stream_bytes(cluster) < POOL_BYTES / 2, "the metric has the user's share")

    other_session = cluster.client.start_session()
    other_cursor = open_stream(other_session, 1_000_000)
    cluster.client.tenant.entries.insert_one({"_id": 1, "data": "x" * 10_000_000})
    for owner, cursor in ((session, first_cursor), (other_session, other_cursor)):
        events = wait_until(lambda: read_batch(owner, cursor), "the insert arrives")  # noqa: B023
        assert [event["documentKey"] for event in events] == [{"_id": 1}]

    cluster.client.tenant.command("killCursors", "$cmd.aggregate", cursors=[other_cursor["id"]])
    cluster.client.admin.command("dropUser", "reader")
    wait_until(lambda: read_stream_bytes(cluster) == 0, "all charges are released")


def test_feeds_are_charged_until_they_are_killed(cluster: Cluster, session: ClientSession) -> None:
    cursor_ids = [open_stream(session, 10_000, is_feed=True)["id"] for _ in range(10)]
    wait_until(lambda: read_stream_bytes(cluster) > 100_000, "the feeds are charged")
    session.client.admin.command("killCursors", "$cmd.aggregate", cursors=cursor_ids)
    wait_until(lambda: read_stream_bytes(cluster) == 0, "all charges are released")


def test_stream_without_memory_for_collection_names_loses_no_event(cluster: Cluster, session: ClientSession) -> None:
    """The front derives the `drop` events of a dropped database from the names that the stream keeps."""
    database, names = cluster.client.tenant, [f"{index:0100}" for index in range(40)]
    cursor = open_stream(session)
    cursor_ids = exhaust_share(session)
    for name in names:
        database[name].insert_one({"_id": 1})
    with pytest.raises(OperationFailure, match="change streams exceed their share") as failure:
        wait_until(lambda: read_batch(session, cursor), "the stream fails")
    assert failure.value.has_error_label("ResumableChangeStreamError")

    session.client.tenant.command("killCursors", "$cmd.aggregate", cursors=cursor_ids)
    with session.client.tenant.watch(resume_after=cursor["postBatchResumeToken"]) as stream:
        assert [next(stream)["ns"]["coll"] for _ in names] == names
        assert stream.try_next() is None
        cluster.client.drop_database("tenant")
        dropped_names = [event["ns"]["coll"] for event in stream if event["operationType"] == "drop"]
    assert sorted(dropped_names) == [*names, "entries"]
