"""An object mapper's rerun repeats its writes, also without an error reply or causal consistency."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest
from bson import Int64, Timestamp
from pymongo.client_session import ClientSession
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure

from control import PASSWORD, expect_error, generate_session_id, send_command
from harness import Cluster, Database, Document
from sessions.test_session_identity import (
    FIRST,
    INCREMENT,
    commit_transaction,
    connect_named_driver,
    create_automatic_user,
    generate_transaction_fields,
    generate_write_fields,
)


def connect_mapper(cluster: Cluster, database: Database, front_index: int = 0) -> Database:
    return cluster.connect_client(front_index=front_index, driver=DriverInfo("Mongoose"))[database.name]


@pytest.mark.parametrize("ending", ["none", "abort_on_new_connection", "abort_on_other_front", "abort", "commit"])
@pytest.mark.parametrize("repeats_write", [False, True])
def test_rerun_after_a_network_error_must_repeat_its_writes(
    cluster: Cluster, database: Database, ending: str, repeats_write: bool
) -> None:
    target, fields = connect_mapper(cluster, database), generate_transaction_fields()
    operation_time = send_command(target, INCREMENT | fields | FIRST)["operationTime"]
    has_network_error = ending not in ("abort", "commit")
    if has_network_error:
        target = connect_mapper(cluster, database, int(ending != "abort_on_new_connection"))
    if ending == "abort_on_other_front":
        with expect_error(251):
            send_command(target.client.admin, {"abortTransaction": 1, **fields})
    elif ending != "none":
        send_command(
            target.client.admin, {"commitTransaction" if ending == "commit" else "abortTransaction": 1, **fields}
        )

    fields["txnNumber"] = Int64(2)
    send_command(target, {"find": "entries", "readConcern": {"afterClusterTime": operation_time}} | fields | FIRST)
    if repeats_write:
        send_command(target, INCREMENT | fields)
    if has_network_error and not repeats_write:
        with expect_error(112, "omits a write"):
            commit_transaction(target.client, fields)
    else:
        commit_transaction(target.client, fields)
    assert sum(database.entries.distinct("count")) == repeats_write + (ending == "commit")


def test_abort_on_a_new_connection_of_a_grown_pool_requires_no_rerun(cluster: Cluster, database: Database) -> None:
    target, fields = connect_mapper(cluster, database), generate_transaction_fields()
    operation_time = send_command(target, INCREMENT | fields | FIRST)["operationTime"]
    new_client = connect_mapper(cluster, database).client
    new_client.admin.command("ping")
    target.command("ping")
    send_command(new_client.admin, {"abortTransaction": 1, **fields})

    fields["txnNumber"] = Int64(2)
    send_command(target, {"find": "entries", "readConcern": {"afterClusterTime": operation_time}} | fields | FIRST)
    send_command(target, {"insert": "entries", "documents": [{"_id": 2}]} | fields)
    commit_transaction(target.client, fields)
    assert list(database.entries.find()) == [{"_id": 2}]


@pytest.mark.parametrize("ending", ["commitTransaction", "abortTransaction", "conflict"])
def test_transaction_may_end_on_a_connection_without_the_mappers_name(
    cluster: Cluster, database: Database, ending: str
) -> None:
    plain_client = cluster.connect_client(front_index=0)
    plain_client.admin.command("ping")
    target, fields = connect_mapper(cluster, database), generate_transaction_fields()
    operation_time = send_command(target, {"find": "entries"} | fields | FIRST)["operationTime"]
    send_command(target, INCREMENT | fields)
    if ending == "conflict":
        database.entries.insert_one({"_id": 2})
    with expect_error(112) if ending == "conflict" else nullcontext():
        send_command(plain_client.admin, {"commitTransaction" if ending == "conflict" else ending: 1, **fields})

    fields["txnNumber"] = Int64(2)
    send_command(target, {"find": "entries", "readConcern": {"afterClusterTime": operation_time}} | fields | FIRST)
    send_command(target, {"insert": "entries", "documents": [{"_id": 3}]} | fields)
    with expect_error(112, "omits a write") if ending == "conflict" else nullcontext():
        commit_transaction(target.client, fields)
    assert database.entries.count_documents({"_id": 3}) == (ending != "conflict")


def test_rerun_without_causal_consistency_must_repeat_its_writes(cluster: Cluster, database: Database) -> None:
    entries = connect_mapper(cluster, database).entries
    entries.insert_many([{"_id": 1, "count": 0}, {"_id": 2}])
    unsaved_changes = [{"status": "published"}]

    def publish_entry(session: ClientSession) -> None:
        entries.find_one({"_id": 1}, session=session)
        if unsaved_changes:
            entries.update_one({"_id": 2}, {"$set": unsaved_changes.pop()}, session=session)
            entries.update_one({"_id": 1}, {"$set": {"count": 10}})
        else:
            entries.find_one({"_id": 2}, {"_id": 1}, session=session)

    with entries.database.client.start_session(causal_consistency=False) as session, expect_error(112, "omits a write"):
        session.with_transaction(publish_entry)


def test_session_time_stays_marked_although_the_fronts_clock_is_behind(database: Database) -> None:
    session_time = Timestamp(int(time.time()) + 100, 1)
    for fields in (generate_transaction_fields() | FIRST, {"lsid": generate_session_id()}):
        find = {"find": "entries", "readConcern": {"afterClusterTime": session_time}}
        assert send_command(database, find | fields)["operationTime"] == Timestamp(session_time.time, 2)
        session_time = Timestamp(session_time.time, 2)


def send_increments(database: Database, numbers: list[int]) -> Document:
    """Sends a write of a new session with each txnNumber of `numbers`, and returns the last one."""
    write = INCREMENT | generate_write_fields()
    for number in numbers:
        write["txnNumber"] = Int64(number)
        send_command(database, write)
    return write


def connect_asynchronous_driver(cluster: Cluster, database: Database) -> Database:
    return cluster.connect_client(driver=DriverInfo("async"))[database.name]


def test_write_after_consecutive_numbers_is_retried_beside_its_open_connection(
    cluster: Cluster, database: Database
) -> None:
    first, second = (connect_named_driver(cluster, "nodejs")[database.name] for _ in range(2))
    send_command(second, send_increments(first, [1, 2, 3]))
    assert database.entries.distinct("count") == [3]


@pytest.mark.parametrize(
    ("numbers", "is_disconnected"),
    [
        ([2], False),
        ([1, 3], True),
        ([2, 3], False),
        pytest.param(
            [2, 3],
            True,
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: equal to a retry"),
        ),
    ],
)
def test_late_equal_write_is_not_acknowledged(
    cluster: Cluster, database: Database, numbers: list[int], is_disconnected: bool
) -> None:
    # `close` would send `endSessions` to a random front, and a later request on the connection rules out a retry.
    first = cluster.connect_client(driver=DriverInfo("async"), maxIdleTimeMS=100 if is_disconnected else None)
    write = send_increments(first[database.name], numbers)
    time.sleep(2.5)
    with expect_error(6, "another write"):
        send_command(connect_asynchronous_driver(cluster, database), write)


@pytest.mark.parametrize("max_idle_time_ms", [None, 500])
def test_idle_disconnect_does_not_make_an_equal_write_a_retry(
    cluster: Cluster, database: Database, max_idle_time_ms: int | None
) -> None:
    first, second = (
        cluster.connect_client(driver=DriverInfo("async"), maxIdleTimeMS=timeout_ms)[database.name]
        for timeout_ms in (max_idle_time_ms, None)
    )
    second.command("ping")
    write = send_increments(first, [2, 3])
    with ThreadPoolExecutor(1) as executor, expect_error(6, "another write"):
        equal_write = executor.submit(send_command, second, write)
        time.sleep(1.7)
        first.client.close()
        equal_write.result()


def test_failed_read_after_a_write_permits_a_rerun(cluster: Cluster, database: Database) -> None:
    target, fields = connect_mapper(cluster, database), generate_transaction_fields()
    send_command(target, INCREMENT | fields | FIRST)
    database.client.admin.command("moveDatabase", database.name, toRegion="eu-west")
    with pytest.raises(OperationFailure) as failure:
        send_command(target, {"find": "entries"} | fields)
    assert failure.value.has_error_label("TransientTransactionError")


@pytest.mark.parametrize("lost_rerun_count", [1, 2])
def test_required_writes_outlast_undelivered_reruns(
    cluster: Cluster, database: Database, lost_rerun_count: int
) -> None:
    target, fields = connect_mapper(cluster, database), generate_transaction_fields()
    operation_time = send_command(target, {"find": "entries"} | fields | FIRST)["operationTime"]
    send_command(target, INCREMENT | fields)
    database.entries.insert_one({"_id": 2})
    with expect_error(112):
        commit_transaction(target.client, fields)
    fields["txnNumber"] = Int64(2 + lost_rerun_count)
    send_command(target, {"find": "entries", "readConcern": {"afterClusterTime": operation_time}} | fields | FIRST)
    with expect_error(112, "omits a write"):
        commit_transaction(target.client, fields)


def test_next_session_may_repeat_the_reads_and_write_another_document(cluster: Cluster, database: Database) -> None:
    target, fields = connect_mapper(cluster, database), generate_transaction_fields()
    send_command(target, {"find": "entries"} | fields | FIRST)
    send_command(target, INCREMENT | fields)
    database.entries.insert_one({"_id": 2})
    with expect_error(112):
        commit_transaction(target.client, fields)
    fields["txnNumber"] = Int64(2)
    send_command(target, {"find": "entries"} | fields | FIRST)
    send_command(target, {"update": "entries", "updates": [{"q": {"_id": 2}, "u": {"$inc": {"count": 5}}}]} | fields)
    commit_transaction(target.client, fields)
    assert database.entries.distinct("count") == [5]


@pytest.mark.parametrize("regions", [("us-east", "eu-west"), ("eu-west", "us-east"), ("eu-west", "ap-south")])
def test_retry_in_another_region_does_not_reach_a_recreated_database(
    cluster: Cluster, database: Database, regions: tuple[str, str]
) -> None:
    user, write = create_automatic_user(cluster), INCREMENT | generate_write_fields()
    first, second = (cluster.connect_client(region, username=user, password=PASSWORD) for region in regions)
    send_command(first[database.name], write)
    database.client.drop_database(database.name)
    database.client.admin.command("createDatabase", database.name, region="us-east")
    with expect_error(6, "dropped or replaced"):
        send_command(second[database.name], write)
    assert database.entries.count_documents({}) == 0
