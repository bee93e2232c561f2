"""Checks new sessions of a mapper that continue the `operationTime` of an earlier session."""

import pytest
from pymongo.driver_info import DriverInfo

from harness import Cluster, assert_promise
from markers import with_trigger
from outcomes import capture_status

SESSION_COUNT = 5


@pytest.mark.known_issue("A new session is refused if it continues the operationTime of an aborted save")
@with_trigger
def test_new_sessions_after_own_abort(small_cluster: Cluster, is_triggered: bool) -> None:
    """Each session advances to the time of the previous one, for causal consistency. The control commits."""
    small_cluster.create_named_database()
    client = small_cluster.connect_client(driver=DriverInfo("beanie"))
    entries = client.user_a.entries
    with client.start_session() as session:
        session.start_transaction()
        entries.insert_one({}, session=session)
        (session.abort_transaction if is_triggered else session.commit_transaction)()
    statuses = []
    for _ in range(SESSION_COUNT):
        operation_time = session.operation_time
        assert operation_time is not None
        with client.start_session() as session:
            session.advance_operation_time(operation_time)
            statuses.append(
                capture_status(session.with_transaction, lambda session: entries.insert_one({}, session=session))
            )
    assert_promise(set(statuses) == {"ok"}, f"every new session must commit, but {statuses=}")
