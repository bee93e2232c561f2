"""A new index does not conflict with transactions on other collections."""

from collections.abc import Callable

from harness import Database
from region_helpers import run_region

# Exceeds a cursor's first batch, so the store cannot repair a conflict by running the statements again.
ENTRY_COUNT = 150


def add_entry_count(database: Database, before_commit: Callable[[], object]) -> None:
    with database.client.start_session() as session, session.start_transaction():
        entry_count = len(list(database.entries.find(session=session)))
        database.totals.update_one({"_id": 0}, {"$inc": {"entry_count": entry_count}}, session=session)
        before_commit()


def test_transaction_commits_after_publication_of_an_index_of_another_collection() -> None:
    with run_region(store_count=1) as cluster:
        database = cluster.create_database()
        database.entries.insert_many({"_id": number} for number in range(ENTRY_COUNT))
        database.totals.insert_one({"_id": 0})
        database.readings.insert_one({"day": 1})
        add_entry_count(database, before_commit=lambda: None)
        add_entry_count(database, before_commit=lambda: database.readings.create_index("day"))
        assert database.totals.find_one() == {"_id": 0, "entry_count": 2 * ENTRY_COUNT}
