"""Rejections with error 462: their labels, and the backoff that a front applies for sessions that skip it."""

import time
from concurrent.futures import Future, ThreadPoolExecutor

from pymongo.client_session import ClientSession
from pymongo.errors import OperationFailure

from harness import Database, run_cluster, wait_until

BACKOFF_S = 0.4
# A shard counts as stalled once 8 of its databases wait.
DATABASE_COUNT = 120
POOL_SIZE = 300


def run_attempt(database: Database, session: ClientSession) -> OperationFailure | None:
    """Returns the rejection of a new transaction's first statement, if there is one."""
    session.start_transaction()
    try:
        database.items.find_one(session=session)
    except OperationFailure as failure:
        if failure.code == 462:
            return failure
        raise
    finally:
        session.abort_transaction()
    return None


def test_defer_immediate_retry_of_rejected_transaction() -> None:
    with (
        run_cluster(["us-east"], ["--fronts=1", "--front-threads=1"]) as cluster,
        ThreadPoolExecutor(POOL_SIZE) as executor,
    ):
        client = cluster.connect_client(maxAdaptiveRetries=0, minPoolSize=POOL_SIZE, maxPoolSize=POOL_SIZE)
        databases = [client[f"user_{index}"] for index in range(DATABASE_COUNT)]
        rejections: list[OperationFailure] = []

        def retry_without_backoff(database: Database) -> None:
            with client.start_session() as session:
                start_time = time.monotonic()
                if rejection := run_attempt(database, session):
                    rejections.append(rejection)
                    assert run_attempt(database, session) is None or time.monotonic() - start_time >= BACKOFF_S

        def submit_until_rejected() -> bool:
            futures.append(executor.submit(retry_without_backoff, databases[0]))
            return len(rejections) >= 3

        for database in databases:
            client.admin.command("createDatabase", database.name, region="us-east")
            database.items.insert_one({})
        # A login needs the directory shard, which stalls too.
        wait_until(lambda: cluster.sum_metric("hearthdb_front_connections", "front") > POOL_SIZE, "the pool is full")
        paused_names = [node.name for node in cluster.list_nodes("store")[1:]]
        for name in paused_names:
            cluster.pause_node(name)
        futures: list[Future[None]] = [executor.submit(retry_without_backoff, database) for database in databases]
        try:
            wait_until(submit_until_rejected, "the front rejects transactions for the stalled shard")
        finally:
            for name in paused_names:
                cluster.resume_node(name)
        for future in futures:
            future.result()
        for label in ("SystemOverloadedError", "RetryableError", "TransientTransactionError"):
            assert rejections[0].has_error_label(label)
