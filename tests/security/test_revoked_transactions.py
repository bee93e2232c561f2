"""A revocation aborts the user's transactions, and closes its cursors."""

import time

import pytest
from pymongo.errors import PyMongoError

from harness import Cluster, Document, assert_promise, run_small_cluster, wait_until

REVOCATION_DEADLINE_S = 10
STREAM_FIELDS: Document = {"pipeline": [{"$changeStream": {}}], "cursor": {}}


@pytest.mark.slow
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


def test_password_change_ends_idle_transactions_and_cursors(small_cluster: Cluster) -> None:
    database, admin = small_cluster.create_named_database(), small_cluster.client.admin
    database.entries.insert_many([{} for _ in range(3)])
    client = small_cluster.create_user("app", "readWrite", database.name)
    entries, session = client[database.name].entries, client.start_session()
    session.start_transaction()
    entries.insert_one({}, session=session)
    for command in ({"find": "entries", "batchSize": 1}, {"aggregate": "entries", **STREAM_FIELDS}):
        assert client[database.name].command(command)["cursor"]["id"]

    def count_cursors() -> float:
        return small_cluster.sum_metric("hearthdb_front_cursors", "front")

    wait_until(lambda: count_cursors() == 2, "the front has both cursors")
    admin.command("updateUser", "app", pwd="new password")
    wait_until(lambda: count_cursors() == 0, "the cursors are closed", timeout_s=REVOCATION_DEADLINE_S)
    assert not admin.command({"currentOp": 1, "effectiveUsers.user": "app"})["inprog"]
