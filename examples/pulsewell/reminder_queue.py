"""The due reminders of all users of one region, which the region feed keeps current."""

import datetime
from collections.abc import Iterator, Mapping
from typing import Any

from pulsewell import CHANGE_STREAM_HISTORY_LOST, Document, ignore_missing_database
from pymongo import MongoClient
from pymongo.errors import OperationFailure

USER_PREFIX = "user_"
# The events without a collection concern a whole database.
EVENT_FILTER = {"ns.db": {"$regex": f"^{USER_PREFIX}"}, "ns.coll": {"$in": ["reminders", None]}}


class ReminderQueue:
    """Reads each database once, and afterwards only those that arrive or whose events are lost."""

    def __init__(self, client: MongoClient[Document], region: str) -> None:
        self._client, self._region = client, region
        # By database name and habit.
        self._due_times: dict[str, dict[str, datetime.datetime]] = {}
        # Names and incarnations. A restore is reported before its database has the name.
        self._awaited_databases: set[tuple[str, int]] = set()
        self._resume_token: Mapping[str, Any] | None = None

    def list_due_reminders(self, now: datetime.datetime) -> list[tuple[str, str]]:
        """Returns the user id and the habit of each, the earliest first."""
        reminders = [(time, name, habit) for name, times in self._due_times.items() for habit, time in times.items()]
        return [(name.removeprefix(USER_PREFIX), habit) for time, name, habit in sorted(reminders) if time <= now]

    def follow_changes(self) -> Iterator[None]:
        """Yields after each event, and at least once a second. After an error, another call continues from there."""
        while True:
            try:
                yield from self._read_feed()
            except OperationFailure as error:
                if error.code != CHANGE_STREAM_HISTORY_LOST:
                    raise
                self._resume_token = None

    def _read_feed(self) -> Iterator[None]:
        """Uses `aggregate`, because the drivers' `watch()` has no option for a region."""
        options = {"region": self._region, "fullDocument": "updateLookup", "resumeAfter": self._resume_token}
        pipeline: list[Document] = [
            {"$changeStream": {"allChangesForCluster": True, **options}},
            {"$match": EVENT_FILTER},
        ]
        with self._client.admin.aggregate(pipeline) as feed:
            if self._resume_token is None:
                # The feed opens first, so that it has every change which these reads miss.
                self._due_times = {}
                for name in self._client.list_database_names():
                    if name.startswith(USER_PREFIX):
                        self._load_database(name)
            while True:
                yield
                if event := feed.try_next():
                    self._apply_event(event)
                    self._resume_token = event["_id"]
                for name, incarnation in list(self._awaited_databases):
                    if self._load_database(name) == incarnation:
                        self._awaited_databases.remove((name, incarnation))

    def _apply_event(self, event: Document) -> None:
        """An event sets the state and never adds to it, so a repeated one does no harm."""
        name = event["ns"]["db"]
        if not name.startswith(USER_PREFIX):
            return
        if reminder := event.get("fullDocument"):
            self._due_times.setdefault(name, {})[reminder["_id"]] = reminder["due_at"]
        elif event["operationType"] == "delete":
            self._due_times.get(name, {}).pop(event["documentKey"]["_id"], None)
        elif event["operationType"] == "historyLost":
            self._awaited_databases.add((name, event["incarnation"]))
        else:
            if event["operationType"] in ("dropDatabase", "moveOut"):
                self._awaited_databases.discard((name, event["incarnation"]))
            self._load_database(name)

    def _load_database(self, name: str) -> int | None:
        """Returns its incarnation. Forgets a database that is dropped or in another region."""
        self._due_times.pop(name, None)
        with ignore_missing_database():
            description = self._client.admin.command("describeDatabase", name)
            if description["region"] == self._region:
                reminders = self._client[name].reminders.find()
                self._due_times[name] = {reminder["_id"]: reminder["due_at"] for reminder in reminders}
            return int(description["incarnation"])
        return None
