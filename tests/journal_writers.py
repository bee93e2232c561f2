"""A read-modify-write transaction whose history can be checked exactly, and background threads that repeat it."""

import contextlib
import threading
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from pymongo.client_session import ClientSession

from harness import Database, wait_until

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


class Writers:
    """One thread per database that calls `write_entry` until `stop_event` is set."""

    def __init__(self, executor: ThreadPoolExecutor, databases: Sequence[Database]) -> None:
        self.stop_event = threading.Event()
        self.acknowledged: dict[str, list[Entry]] = {database.name: [] for database in databases}
        self.futures: list[Future[None]] = [executor.submit(self._write_entries, database) for database in databases]

    def _write_entries(self, database: Database) -> None:
        while not self.stop_event.is_set():
            self.acknowledged[database.name].append(write_entry(database))

    def wait_for_commits(self, commit_count: int = 10) -> None:
        """Waits until each database has acknowledged `commit_count` more commits. Raises the error of any writer."""
        expected_counts = {name: len(entries) + commit_count for name, entries in self.acknowledged.items()}

        def has_progressed() -> bool:
            for future in filter(Future.done, self.futures):
                future.result()
            return all(len(self.acknowledged[name]) >= count for name, count in expected_counts.items())

        wait_until(has_progressed, f"each database has {commit_count} more commits")


@contextlib.contextmanager
def run_writers(databases: Sequence[Database]) -> Iterator[Writers]:
    """Writes to `databases` during the block. Afterwards, asserts that no call failed and checks every entry."""
    with ThreadPoolExecutor(len(databases)) as executor:
        writers = Writers(executor, databases)
        try:
            writers.wait_for_commits()
            yield writers
        finally:
            writers.stop_event.set()
    for database, future in zip(databases, writers.futures, strict=True):
        future.result()
        check_entries(database, writers.acknowledged[database.name])
