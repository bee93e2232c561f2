"""Index builds and drops of more rows than one transaction may write."""

import functools
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import pytest
from pymongo.errors import OperationFailure

from harness import REGIONS, Cluster, Database, run_cluster, wait_until

DOCUMENT_COUNT = 20_000
BATCH_SIZE = 200
OUT_OF_DISK_SPACE = 14031


@pytest.fixture
def limited_cluster() -> Iterator[Cluster]:
    """One database of this cluster has room for the documents of `load_entries`, but not twice."""
    limits = ["--set", "limits.max_transaction_write_bytes=100000", "--set", "limits.max_database_bytes=7000000"]
    with run_cluster(REGIONS[:2], limits) as cluster:
        yield cluster


def insert_batch(database: Database, first_id: int) -> bool:
    """Returns False if the database is full."""
    ids = range(first_id, first_id + BATCH_SIZE)
    try:
        database.entries.insert_many({"_id": id, "rank": id, "text": "x" * 200} for id in ids)
    except OperationFailure as error:
        assert error.code == OUT_OF_DISK_SPACE
        return False
    return True


def load_entries(database: Database) -> None:
    for first_id in range(0, DOCUMENT_COUNT, BATCH_SIZE):
        wait_until(functools.partial(insert_batch, database, first_id), f"there is room for first_id={first_id}")


def test_drop_frees_the_size_limit(limited_cluster: Cluster) -> None:
    database = limited_cluster.create_database()
    for _ in range(3):
        load_entries(database)
        assert database.entries.estimated_document_count() == DOCUMENT_COUNT
        database.entries.drop()
        assert database.entries.find_one() is None


def test_index_build_survives_writes_restarts_and_a_move(limited_cluster: Cluster) -> None:
    database = limited_cluster.create_database()
    load_entries(database)
    entries, change_count = database.entries, 0

    def restart_stores() -> None:
        for store in limited_cluster.list_nodes("store", REGIONS[0]):
            limited_cluster.kill_nodes(store.name)
            limited_cluster.restart_node(store.name)

    with ThreadPoolExecutor() as executor:
        tasks: list[Future[Any]] = [
            executor.submit(entries.create_index, "rank", unique=True),
            executor.submit(restart_stores),
            executor.submit(lambda: database.client.admin.command("moveDatabase", database.name, toRegion=REGIONS[1])),
        ]
        while not all(task.done() for task in tasks):
            change_count += 1
            id = change_count * 7919 % DOCUMENT_COUNT
            assert entries.update_one({"_id": id}, {"$set": {"rank": -change_count}}).modified_count == 1
            entries.insert_one({"_id": -change_count, "rank": DOCUMENT_COUNT + change_count})
            assert entries.estimated_document_count() == DOCUMENT_COUNT + change_count
        for task in tasks:
            task.result()
    expected = sorted(entries.find({}, {"rank": 1}).hint("_id_"), key=lambda entry: entry["rank"])
    assert entries.find({}, {"rank": 1}).hint("rank_1").to_list() == expected
