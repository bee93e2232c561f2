"""A statement whose client no longer waits stops on the store."""

from collections.abc import Iterator

import pytest
from pymongo.errors import ExecutionTimeout

from harness import Cluster, Database, run_cluster

ENDLESS_FILTER = {"$expr": {"$map": {"input": {"$range": [0, 100_000]}, "in": {"$sum": {"$range": [0, 100_000]}}}}}
LONG_FILTER = {"$expr": {"$sum": {"$range": [0, 100_000]}}}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def test_max_time_frees_the_query_threads_of_the_database(database: Database) -> None:
    database.items.insert_one({})
    for _ in range(4):
        with pytest.raises(ExecutionTimeout):
            database.items.count_documents(ENDLESS_FILTER, maxTimeMS=200)
    # A store abandons a statement without any cancellation only after 11 s.
    assert database.items.count_documents(LONG_FILTER, maxTimeMS=7000) == 1
