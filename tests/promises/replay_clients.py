"""Clients that follow the streams and feeds of the data clients' databases, and restore them to random times."""

import time
from collections.abc import Iterable
from typing import Literal

from bson import DatetimeMS
from pymongo.change_stream import ChangeStream
from pymongo.command_cursor import CommandCursor

from harness import Client, Database, Document, generate_name
from promises.control_clients import StepClient
from promises.history import Plan, Step, compute_checksum, summarize_contents
from promises.search_indexes import search_all_rows

PIPELINE = [{"$match": {"ns.coll": {"$in": ["lists", "rows", "receipts", "end_markers"]}}}]
MAX_WATCH_DURATION_S = 8
FINAL_WATCH_TIMEOUT_S = 60
EventSource = Literal["watch", "feed"]
EventCursor = ChangeStream[Document] | CommandCursor[Document]


def list_event_sources(plan: Plan) -> list[tuple[str, EventSource]]:
    streams: list[tuple[str, EventSource]] = [(name, "watch") for name in plan.start_tokens]
    return streams + [(name, "feed") for name in plan.feed_options]


def fetch_start_tokens(client: Client, names: Iterable[str]) -> dict[str, Document]:
    tokens = {}
    for name in names:
        with client[name].watch(PIPELINE) as stream:
            tokens[name] = dict(stream.resume_token or {})
    return tokens


def fetch_feed_options(client: Client, region: str | None) -> Document:
    """Returns the options of a feed of `region`, or else of all regions, that starts now."""
    options = {"allChangesForCluster": True, **({"region": region} if region else {})}
    reply = client.admin.command("aggregate", 1, pipeline=[{"$changeStream": options}], cursor={})
    return {**options, "resumeAfter": reply["cursor"]["postBatchResumeToken"]}


def summarize_event(event: Document) -> list[object]:
    """Returns an `Event` of `check_replay.py`."""
    commit_time = [event["clusterTime"].time, event["clusterTime"].inc]
    if event["operationType"] == "historyLost":
        return [commit_time, "historyLost"]
    if event["ns"]["coll"] != "lists":
        return [commit_time, event["operationType"], event["ns"]["coll"], event["documentKey"]["_id"]]
    fields = event.get("fullDocument") or event["updateDescription"]["updatedFields"]
    value = fields["values"][-1] if "values" in fields else fields.get(f"values.{fields['length'] - 1}")
    return [commit_time, "append", event["documentKey"]["_id"], value]


class ReplayClient(StepClient):
    def follow_events(self, name: str, source: EventSource) -> None:
        token = None
        for _ in self._count_rounds(0.5):
            token = self.read_events(name, source, token, self._random.uniform(0, MAX_WATCH_DURATION_S)).values["token"]

    def _open_cursor(self, database: Database, source: EventSource, token: Document | None) -> EventCursor:
        if source == "watch":
            token = token or self._plan.start_tokens[database.name]
            return database.watch(PIPELINE, resume_after=token, max_await_time_ms=200)
        options = {**self._plan.feed_options[database.name], **({"resumeAfter": token} if token else {})}
        pipeline: list[Document] = [{"$changeStream": options}, {"$match": {"ns.db": database.name}}, *PIPELINE]
        return database.client.admin.aggregate(pipeline, maxAwaitTimeMS=200)

    def read_events(
        self, name: str, source: EventSource, token: Document | None, duration_s: float, is_final: bool = False
    ) -> Step:
        """Resumes after `token`. With `is_final`, it inserts a marker and reads up to that marker's event."""
        region, end_marker = self._random.choice(self._regions), generate_name("end")
        database, deadline_s = self._clients[region][name], time.monotonic() + duration_s
        with self._record_block(name, source, region, token=token, events=[], has_ended=False) as step:
            if is_final:
                database.end_markers.insert_one({"_id": end_marker})
            with self._open_cursor(database, source, token) as cursor:
                while time.monotonic() < deadline_s and not step.values["has_ended"]:
                    if not (event := cursor.try_next()):
                        continue
                    if event["ns"].get("coll") == "end_markers":
                        step.values["has_ended"] = event["documentKey"]["_id"] == end_marker
                    # No pipeline removes the `historyLost` events of other databases.
                    elif event["ns"]["db"] == name:
                        step.values["events"].append(summarize_event(event))
                    step.values["token"] = event["_id"]
        return step

    def restore_random_times(self) -> None:
        """Half of the times lie in the last 5 s, whose commits may not have been uploaded yet."""
        # The load of the databases precedes this, even on a clock that leads.
        start_ms = time.time_ns() // 10**6 + 200
        for _ in self._count_rounds(3):
            region, name = self._random.choice(self._regions), self._random.choice(list(self._plan.start_tokens))
            now_ms = max(start_ms, time.time_ns() // 10**6)
            time_ms = self._random.randint(self._random.choice([start_ms, max(start_ms, now_ms - 5_000)]), now_ms)
            copy = self._clients[region][generate_name(f"{name}_copy")]
            with self._record_block(name, "restore_time", region, time_ms=time_ms) as step:
                copy.client.admin.command({"restoreDatabase": name, "atTime": DatetimeMS(time_ms), "as": copy.name})
                contents = {document["_id"]: document["values"] for document in copy.lists.find()}
                for collection in ("rows", "receipts"):
                    contents[collection] = sorted(row["_id"] for row in copy[collection].find({}, ["_id"]))
                step.values.update(
                    has_equal_indexes=all(sorted(ids) == contents["rows"] for ids in search_all_rows(copy).values()),
                    entry_checksum=compute_checksum(copy.entries.find().sort("_id")),
                    summary=summarize_contents(contents),
                )
                copy.command("dropDatabase")
