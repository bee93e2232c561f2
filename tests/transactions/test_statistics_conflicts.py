"""Checks a transaction that is open while another client's `dbStats` starts the stored statistics."""

import time

import pytest

from harness import Cluster, assert_promise
from markers import with_trigger
from outcomes import capture_status

# Above 1,000 rows, `dbStats` starts the statistics.
DOCUMENT_COUNT = 3000
STATISTICS_DELAY_S = 3


@pytest.mark.slow
@pytest.mark.known_issue("The start of the statistics aborts a transaction that has run getMore")
@with_trigger
def test_commit_after_get_more_beside_first_statistics(small_cluster: Cluster, is_triggered: bool) -> None:
    """No other client writes, so the transaction commits. The control reads in one batch."""
    database = small_cluster.create_named_database()
    database.entries.insert_many([{"_id": index} for index in range(DOCUMENT_COUNT)])
    with database.client.start_session() as session:
        session.start_transaction()
        list(database.entries.find({"_id": {"$lt": 10}}, batch_size=2 if is_triggered else 100, session=session))
        database.entries.insert_one({}, session=session)
        database.command("dbStats")
        time.sleep(STATISTICS_DELAY_S)
        status = capture_status(session.commit_transaction)
    assert_promise(status == "ok", f"{status=}")
