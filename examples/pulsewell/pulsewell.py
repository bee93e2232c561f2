"""A habit tracker with one HearthDB database per user and per family, on unmodified PyMongo."""

import argparse
import contextlib
import datetime
import itertools
import uuid
from collections.abc import Iterator, Mapping
from typing import Any

from pymongo import MongoClient
from pymongo.client_session import ClientSession
from pymongo.database import Database
from pymongo.errors import OperationFailure

Document = dict[str, Any]

NAMESPACE_NOT_FOUND = 26
CHANGE_STREAM_HISTORY_LOST = 286
SCHEMAS: dict[str, Document] = {
    "pulsewell_user": {
        "checkins": {
            "validator": {
                "$jsonSchema": {
                    "required": ["habit", "day", "streak"],
                    "properties": {"habit": {"bsonType": "string", "minLength": 1}},
                }
            },
            "indexes": [{"key": {"habit": 1, "day": 1}, "name": "by_habit_and_day", "unique": True}],
        }
    },
    "pulsewell_family": {"entries": {"indexes": [{"key": {"created_at": -1}, "name": "by_time"}]}},
}


@contextlib.contextmanager
def ignore_missing_database() -> Iterator[None]:
    try:
        yield
    except OperationFailure as error:
        if error.code != NAMESPACE_NOT_FOUND:
            raise


class Pulsewell:
    """The application's operations. `client` is connected to the fronts of any one region."""

    def __init__(self, client: MongoClient[Document]) -> None:
        self.client = client

    def apply_schemas(self) -> None:
        """Runs once per deployment, as a root user. It reaches all databases, existing and future."""
        for name, collections in SCHEMAS.items():
            self.client.admin.command("applySchema", name, collections=collections)

    def get_user_database(self, user_id: str) -> Database[Document]:
        return self.client[f"user_{user_id}"]

    def get_family_database(self, family_id: str) -> Database[Document]:
        return self.client[f"family_{family_id}"]

    def create_account(self, user_id: str, name: str, region: str) -> None:
        """Both steps are idempotent, so an interrupted sign-up can be repeated."""
        database = self.get_user_database(user_id)
        self.client.admin.command("createDatabase", database.name, region=region, schema="pulsewell_user")
        database.profile.update_one({"_id": user_id}, {"$setOnInsert": {"name": name, "families": []}}, upsert=True)

    def record_check_in(self, user_id: str, habit: str, day: datetime.date) -> int:
        """Returns the length in days of the streak that ends on `day`. Repeating a check-in changes nothing."""
        database = self.get_user_database(user_id)

        def run_statements(session: ClientSession) -> int:
            previous_day = (day - datetime.timedelta(days=1)).isoformat()
            previous = database.checkins.find_one({"habit": habit, "day": previous_day}, session=session)
            streak: int = previous["streak"] + 1 if previous else 1
            key = {"habit": habit, "day": day.isoformat()}
            database.checkins.update_one(key, {"$set": {"streak": streak}}, upsert=True, session=session)
            # A late check-in extends the streaks of the following days.
            for day_offset in itertools.count(1):
                key = {"habit": habit, "day": (day + datetime.timedelta(days=day_offset)).isoformat()}
                update = {"$set": {"streak": streak + day_offset}}
                if not database.checkins.update_one(key, update, session=session).matched_count:
                    break
            update = {"$max": {"best_streak": streak + day_offset - 1}}
            database.habits.update_one({"_id": habit}, update, upsert=True, session=session)
            return streak

        with self.client.start_session() as session:
            return session.with_transaction(run_statements)

    def set_reminder(self, user_id: str, habit: str, due_at: datetime.datetime) -> None:
        reminders = self.get_user_database(user_id).reminders
        reminders.replace_one({"_id": habit}, {"due_at": due_at}, upsert=True)

    def create_family(self, family_id: str, region: str) -> None:
        name = self.get_family_database(family_id).name
        self.client.admin.command("createDatabase", name, region=region, schema="pulsewell_family")

    def join_family(self, user_id: str, family_id: str) -> bool:
        """Returns false if the account is deleted or being deleted.

        No transaction spans two databases. The profile is written first, so that a later `delete_account` finds the
        family. A concurrent one may pass the family before the user joins it, and then changes `removal_count`.
        """
        profile, journal = self.get_user_database(user_id).profile, self.get_family_database(family_id).journal
        active_filter = {"_id": user_id, "is_deleted": {"$ne": True}}
        while True:
            journal.update_one({"_id": family_id}, {"$inc": {"removal_count": 0}}, upsert=True)
            [removal_count] = journal.distinct("removal_count", {"_id": family_id})
            is_active = False
            with ignore_missing_database():
                is_active = profile.update_one(active_filter, {"$addToSet": {"families": family_id}}).matched_count > 0
            if not is_active:
                return False
            unchanged_filter = {"_id": family_id, "removal_count": removal_count}
            if journal.update_one(unchanged_filter, {"$addToSet": {"members": user_id}}).matched_count:
                return True

    def append_entry(self, user_id: str, family_id: str, text: str) -> None:
        """Raises `PermissionError` unless the user is a member of the family."""
        database = self.get_family_database(family_id)

        def run_statements(session: ClientSession) -> None:
            # The projection excludes `entry_count`, so concurrent appends do not abort each other.
            if not database.journal.find_one({"_id": family_id, "members": user_id}, ["_id"], session=session):
                raise PermissionError(f"user {user_id} is not a member of family {family_id}")
            entry = {"author": user_id, "text": text, "created_at": datetime.datetime.now(datetime.timezone.utc)}
            database.entries.insert_one(entry, session=session)
            database.journal.update_one({"_id": family_id}, {"$inc": {"entry_count": 1}}, session=session)

        with self.client.start_session() as session:
            session.with_transaction(run_statements)

    def list_entries(self, family_id: str, limit: int = 10) -> list[str]:
        """Returns the newest texts first."""
        entries = self.get_family_database(family_id).entries.find().sort("created_at", -1).limit(limit)
        return [entry["text"] for entry in entries]

    def recover_entries(self, family_id: str, age: datetime.timedelta = datetime.timedelta(days=1)) -> int:
        """Brings back the entries that the journal had `age` ago and has lost since, and returns their number.

        It needs continuous backup. Replacing the whole database would also undo the newer entries, and bring back those
        of deleted accounts. So it restores a copy beside the live journal, and takes only the members' missing entries.
        """
        database = self.get_family_database(family_id)
        copy = self.get_family_database(f"{family_id}_restored_{uuid.uuid4().hex[:8]}")
        at_time = datetime.datetime.now(datetime.timezone.utc) - age
        self.client.admin.command({"restoreDatabase": database.name, "atTime": at_time, "as": copy.name})
        try:
            old_entries = list(copy.entries.find())
        finally:
            self.client.admin.command("eraseDatabase", copy.name)

        def run_statements(session: ClientSession) -> int:
            members = database.journal.distinct("members", session=session)
            live_ids = set(database.entries.distinct("_id", session=session))
            entries = [entry for entry in old_entries if entry["author"] in members and entry["_id"] not in live_ids]
            if entries:
                database.entries.insert_many(entries, session=session)
                update = {"$set": {"entry_count": len(live_ids) + len(entries)}}
                database.journal.update_one({"_id": family_id}, update, session=session)
            return len(entries)

        with self.client.start_session() as session:
            return session.with_transaction(run_statements)

    def relocate_user(self, user_id: str, region: str) -> None:
        """Returns once `region` serves the database. The user's requests keep succeeding meanwhile."""
        self.client.admin.command("moveDatabase", self.get_user_database(user_id).name, toRegion=region)

    def get_home_region(self, user_id: str) -> str:
        return str(self.client.admin.command("describeDatabase", self.get_user_database(user_id).name)["region"])

    def delete_account(self, user_id: str) -> None:
        """Deletes the user's database last, so an interrupted deletion can be repeated."""
        database = self.get_user_database(user_id)
        with ignore_missing_database():
            database.profile.update_one({"_id": user_id}, {"$set": {"is_deleted": True}})
            for family_id in database.profile.distinct("families"):
                with ignore_missing_database():
                    self._remove_member(user_id, family_id)
            self.client.drop_database(database)

    def _remove_member(self, user_id: str, family_id: str) -> None:
        database = self.get_family_database(family_id)

        def run_statements(session: ClientSession) -> None:
            deleted_count = database.entries.delete_many({"author": user_id}, session=session).deleted_count
            update = {"$pull": {"members": user_id}, "$inc": {"entry_count": -deleted_count, "removal_count": 1}}
            database.journal.update_one({"_id": family_id}, update, session=session)

        with self.client.start_session() as session:
            session.with_transaction(run_statements)


class JournalReplica:
    """One device's copy of a family's entries, which a change stream keeps current."""

    def __init__(self, database: Database[Document]) -> None:
        self.entries: dict[Any, Document] = {}
        self._collection = database.entries
        self._resume_token: Mapping[str, Any] | None = None

    def follow_changes(self) -> Iterator[None]:
        """Yields once `entries` is loaded, and after each change. Ends when the family is dropped.

        After an error or a disconnection, another call continues from the last change. If the history no longer has
        that change, it loads all entries again.
        """
        with ignore_missing_database():
            while True:
                try:
                    yield from self._read_stream()
                except OperationFailure as error:
                    if error.code != CHANGE_STREAM_HISTORY_LOST:
                        raise
                self._resume_token = None
        self.entries = {}

    def _read_stream(self) -> Iterator[None]:
        """Returns when the collection is dropped, renamed or replaced by a restore."""
        with self._collection.watch(full_document="updateLookup", resume_after=self._resume_token) as stream:
            if self._resume_token is None:
                # The stream opens first, so that it has every change which this read misses.
                self.entries = {entry["_id"]: entry for entry in self._collection.find()}
                self._resume_token = stream.resume_token
            yield
            for event in stream:
                if "documentKey" not in event:
                    return
                if entry := event.get("fullDocument"):
                    self.entries[entry["_id"]] = entry
                else:
                    self.entries.pop(event["documentKey"]["_id"], None)
                self._resume_token = stream.resume_token
                yield


def run_demonstration(application: Pulsewell, first_region: str, second_region: str) -> None:
    user_id = family_id = uuid.uuid4().hex[:8]
    application.apply_schemas()
    application.create_account(user_id, "Ada", first_region)
    print(f"signed up in {application.get_home_region(user_id)}")
    for days_ago in (2, 1, 0):
        day = datetime.date.today() - datetime.timedelta(days=days_ago)
        print(f"checked in on {day}: streak {application.record_check_in(user_id, 'swim', day)}")
    application.create_family(family_id, first_region)
    application.join_family(user_id, family_id)
    application.append_entry(user_id, family_id, "We are moving.")
    print(f"family journal: {application.list_entries(family_id)}")
    application.relocate_user(user_id, second_region)
    print(f"relocated to {application.get_home_region(user_id)}")
    application.delete_account(user_id)
    print(f"account deleted; family journal: {application.list_entries(family_id)}")
    application.client.drop_database(application.get_family_database(family_id))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri", help="a connection string that `hearthdb cluster start` printed")
    parser.add_argument("--regions", nargs=2, default=["us-east", "eu-west"], help="the first and the second home")
    arguments = parser.parse_args()
    with MongoClient[Document](arguments.uri) as root_client:
        run_demonstration(Pulsewell(root_client), *arguments.regions)
