"""A revocation aborts the user's transactions."""

import time

import pytest
from pymongo.errors import PyMongoError

from harness import assert_promise, run_small_cluster

REVOCATION_DEADLINE_S = 10


@pytest.mark.slow
@pytest.mark.known_issue("A dropped user's idle transaction stays open")
@pytest.mark.parametrize("is_idle", [True, False], ids=["trigger", "control"])
def test_transaction_of_a_dropped_user_is_aborted(is_idle: bool) -> None:
    """In the control the client sends one more statement after the revocation."""
    with run_small_cluster() as cluster:
        database = cluster.create_named_database()
        client = cluster.create_user("app", "readWrite", database.name)
        session = client.start_session()
        session.start_transaction()
        client[database.name].entries.insert_one({"_id": 1}, session=session)
        cluster.client.admin.command("dropUser", "app")
        if not is_idle:
            with pytest.raises(PyMongoError):
                client[database.name].entries.insert_one({"_id": 2}, session=session)
        time.sleep(REVOCATION_DEADLINE_S + 2)
        operations = cluster.client.admin.command({"currentOp": 1, "effectiveUsers.user": "app"})["inprog"]
        assert_promise(not operations, f"12 s after dropUser, currentOp lists {operations}")
