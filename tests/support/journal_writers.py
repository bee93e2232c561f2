"""A read-modify-write transaction whose history can be checked exactly, and background threads that repeat it."""

import contextlib
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from pymongo.client_session import ClientSession

from harness import Database
from loops import Loops, run_loops

Entry = tuple[int, str]


def write_entry(database: Database) -> Entry:
    """Inserts the entry whose number is the profile's entry count, and returns that number and the unique text."""
    text = uuid.uuid4().hex

    def run_statements(session: ClientSession) -> int:
        profile = database.profile.find_one({"_id": 0}, session=session) or {"entry_count": 0}
        number: int = profile["entry_count"]
        database.entries.insert_one({"number": number, "text": text}, session=session)
        database.profile.update_one({"_id": 0}, {"$set": {"entry_count": number + 1}}, upsert=True, session=session)
        return number

    with database.client.start_session() as session:
        return session.with_transaction(run_statements), text


def check_entries(database: Database, acknowledged: Sequence[Entry]) -> None:
    """Asserts that `database` holds each acknowledged entry once, no other entry, and consecutive numbers."""
    stored = sorted((entry["number"], entry["text"]) for entry in database.entries.find())
    assert stored == sorted(acknowledged)
    assert [number for number, _ in stored] == list(range(len(stored)))
    assert database.profile.find_one() == {"_id": 0, "entry_count": len(stored)}


@dataclass
class Writers:
    """One thread per database that repeats `write_entry`."""

    loops: Loops
    acknowledged: dict[str, list[Entry]]

    def wait_for_commits(self, commit_count: int = 10) -> None:
        """Waits until each database has acknowledged `commit_count` more commits. Raises the error of any writer."""
        self.loops.wait_for_calls(commit_count)


@contextlib.contextmanager
def run_writers(
    databases: Sequence[Database], write_function: Callable[[Database], Entry] = write_entry
) -> Iterator[Writers]:
    """Writes to `databases` during the block. Afterwards, asserts that no call failed and checks every entry."""
    acknowledged: dict[str, list[Entry]] = {database.name: [] for database in databases}

    def append_entry(database: Database) -> None:
        acknowledged[database.name].append(write_function(database))

    with run_loops([partial(append_entry, database) for database in databases], interval_s=0) as loops:
        writers = Writers(loops, acknowledged)
        writers.wait_for_commits()
        yield writers
    for database in databases:
        check_entries(database, acknowledged[database.name])
