"""Clients in several regions that share one counter per database, and check every value that they see."""

import contextlib
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

from pymongo.client_session import ClientSession

from harness import Database
from loops import Loops, run_loops

MAX_WRITE_PAUSE_S = 3


def read_counter(database: Database, key: str = "shared", session: ClientSession | None = None) -> int:
    counter = database.counters.find_one({"_id": key}, session=session)
    return int(counter["value"]) if counter else 0


def increment_counter(database: Database) -> int:
    update = {"$inc": {"value": 1}}
    counter = database.counters.find_one_and_update({"_id": "shared"}, update, upsert=True, return_document=True)
    assert counter is not None
    return int(counter["value"])


class CounterWriter:
    """One client of a database. All its writers append their acknowledged counter values to `values`."""

    def __init__(self, database: Database, values: list[int]) -> None:
        self.database = database
        self.values = values
        self.own_key = uuid.uuid4().hex
        self.commit_count = 0

    def write_shared_counter(self) -> None:
        newest_value, start_time = max(self.values, default=0), time.monotonic()
        value = increment_counter(self.database)
        duration_s = time.monotonic() - start_time
        assert duration_s <= MAX_WRITE_PAUSE_S, (
            f"a write to {self.database.name} took {duration_s} s, and ended at {datetime.now(UTC).isoformat()}"
        )
        assert value > newest_value, f"a write returned {value} after {newest_value} was acknowledged"
        self.values.append(value)

    def run_transaction(self) -> None:
        newest_value = max(self.values, default=0)
        assert read_counter(self.database) >= newest_value, f"a read missed the acknowledged value {newest_value}"

        def run_statements(session: ClientSession) -> None:
            assert read_counter(self.database, self.own_key, session) == self.commit_count
            update = {"$inc": {"value": 1}}
            self.database.counters.update_one({"_id": self.own_key}, update, upsert=True, session=session)

        with self.database.client.start_session() as session:
            session.with_transaction(run_statements)
        self.commit_count += 1


@contextlib.contextmanager
def run_counter_writers(databases: Sequence[Database]) -> Iterator[Loops]:
    """Runs single writes, reads and transactions on new `databases`, several of which may have one name.

    Fails on any error, stale read, lost or repeated write, and on a write that exceeds `MAX_WRITE_PAUSE_S`. Two regions
    that both accepted writes would return the same counter value twice.
    """
    values: dict[str, list[int]] = defaultdict(list)
    writers = [CounterWriter(database, values[database.name]) for database in databases]
    functions = [function for writer in writers for function in (writer.write_shared_counter, writer.run_transaction)]
    with run_loops(functions) as loops:
        yield loops
    for writer in writers:
        assert sorted(writer.values) == list(range(1, read_counter(writer.database) + 1))
        assert read_counter(writer.database, writer.own_key) == writer.commit_count
