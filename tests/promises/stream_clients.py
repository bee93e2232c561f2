"""Clients that increment one counter from all regions, and follow its stream and the feed through any front."""

import time

from bson import DatetimeMS
from pymongo import ReturnDocument
from pymongo.errors import OperationFailure

from harness import Database, Document, generate_name
from promises.control_clients import StepClient
from promises.history import Step
from promises.recorder import connect_client

# A stream stays open for at most this many empty batches. The next one may use a front of another region.
MAX_BATCH_COUNT = 20
# The last read of the feed ends after this time without an event.
FEED_IDLE_TIMEOUT_S = 10
# Replaces the token of a feed that the removal of a region has ended.
ENDED_FEED_TOKEN: Document = {"has_ended": True}


def create_stream_database(prefix: str, uris: dict[str, str]) -> None:
    """Stores the counter at 0, and the token that precedes its first increment."""
    region, uri = next(iter(uris.items()))
    with connect_client(uri) as client:
        database = client[f"{prefix}_streams"]
        client.admin.command("createDatabase", database.name, region=region)
        database.counters.insert_one({"_id": 0, "count": 0})
        with database.counters.watch() as stream, client.watch() as feed:
            database.tokens.insert_one({"token": stream.resume_token, "feed_token": feed.resume_token})


def get_count(event: Document) -> int:
    return int(event["updateDescription"]["updatedFields"]["count"])


class StreamClient(StepClient):
    """One thread's workload on the watched database."""

    def _choose_database(self) -> tuple[str, Database]:
        region = self._random.choice(self._regions)
        return region, self._clients[region][f"{self._plan.prefix}_streams"]

    def increment_counter(self) -> None:
        for _ in self._count_rounds(0.3):
            region, database = self._choose_database()
            with (
                database.client.start_session(causal_consistency=False) as session,
                self._record_block(database.name, "increment", region) as step,
            ):
                if self._random.random() < 0.5:
                    session.start_transaction()
                counter = database.counters.find_one_and_update(
                    {"_id": 0}, {"$inc": {"count": 1}}, return_document=ReturnDocument.AFTER, session=session
                )
                if session.in_transaction:
                    session.commit_transaction()
                step.values["count"] = (counter or {})["count"]

    def follow_stream(self, watcher: int) -> None:
        token = None
        for _ in self._count_rounds(0.5):
            token = self.read_events(watcher, token, self._random.randint(1, MAX_BATCH_COUNT)).values["token"]

    def read_events(self, watcher: int, token: Document | None, max_batch_count: int | None = None) -> Step:
        """Resumes after `token`. Without `max_batch_count`, it reads the counter and then all events."""
        region, database = self._choose_database()
        with self._record_block(database.name, "watch", region, watcher=watcher, token=token, events=[]) as step:
            if max_batch_count is None:
                step.values["final_count"] = database.counters.find().next()["count"]
            token = token or database.tokens.find().next()["token"]
            with database.counters.watch(resume_after=token, max_await_time_ms=200) as stream:
                batch_count = 0
                while batch_count != max_batch_count:
                    if event := stream.try_next():
                        commit_time = event["clusterTime"]
                        step.values["events"].append([get_count(event), commit_time.time, commit_time.inc])
                    elif max_batch_count is None:
                        break
                    else:
                        batch_count += 1
                    step.values["token"] = stream.resume_token
                    if max_batch_count and self._recording.stop_event.is_set():
                        break
        return step

    def follow_feed(self) -> None:
        token = None
        for _ in self._count_rounds(0.5):
            token = self.read_feed(token, self._random.randint(1, MAX_BATCH_COUNT)).values["token"]

    def read_feed(self, token: Document | None, max_batch_count: int | None = None) -> Step:
        """Like `read_events`, for the feed of all regions. It records a `historyLost` event as the count `None`."""
        region, database = self._choose_database()
        with self._record_block(database.name, "feed", region, token=token, counts=[]) as step:
            if max_batch_count is None:
                step.values["final_count"] = database.counters.find().next()["count"]
            token = token or database.tokens.find().next()["feed_token"]
            if token == ENDED_FEED_TOKEN:
                with database.client.watch() as feed:
                    # PyMongo has no token while the first batch has an unread event.
                    feed.try_next()
                    token = dict(feed.resume_token or {})
                    step.values.update(reopened_count=database.counters.find().next()["count"], token=token)
            pipeline = [{"$match": {"ns.db": database.name, "operationType": "update"}}]
            try:
                with database.client.watch(pipeline, resume_after=token, max_await_time_ms=200) as feed:
                    batch_count, event_time_s = 0, time.monotonic()
                    while batch_count != max_batch_count:
                        event = feed.try_next()
                        if event and event["ns"]["db"] == database.name:
                            step.values["counts"].append(get_count(event) if "updateDescription" in event else None)
                            event_time_s = time.monotonic()
                        step.values["token"], batch_count = feed.resume_token, batch_count + (event is None)
                        if max_batch_count and self._recording.stop_event.is_set():
                            break
                        has_final_count = step.values["counts"][-1:] == [step.values.get("final_count", -1)]
                        if has_final_count or time.monotonic() > event_time_s + FEED_IDLE_TIMEOUT_S:
                            break
            except OperationFailure as error:
                if "one of its regions was removed" in str(error):
                    step.values.update(has_removed_region=True, token=ENDED_FEED_TOKEN)
                raise
        return step

    def restore_random_times(self) -> None:
        """Restores the counter to a time since this client's start, and records the value of the copy."""
        # The counter's insert precedes this, even on a clock that leads.
        start_ms = time.time_ns() // 10**6 + 200
        for _ in self._count_rounds(2):
            region, database = self._choose_database()
            time_ms = self._random.randint(start_ms, max(start_ms, time.time_ns() // 10**6))
            copy = database.client[generate_name(f"{database.name}_copy")]
            with self._record_block(database.name, "restore_time", region, time_ms=time_ms) as step:
                command = {"restoreDatabase": database.name, "atTime": DatetimeMS(time_ms), "as": copy.name}
                database.client.admin.command(command)
                step.values["restored_count"] = (copy.counters.find_one() or {}).get("count")
                copy.command("dropDatabase")

    def start_at_read_times(self) -> None:
        """Opens a stream at the `operationTime` of an earlier read, and records its first event."""
        read: Document | None = None
        for _ in self._count_rounds(2):
            region, database = self._choose_database()
            with self._record_block(database.name, "start", region) as step:
                if read:
                    with database.counters.watch(start_at_operation_time=read["operationTime"]) as stream:
                        if event := stream.try_next():
                            step.values["read_count"] = read["cursor"]["firstBatch"][0]["count"]
                            step.values["event_count"] = get_count(event)
                read = database.command("find", "counters")
