# mypy: disable-error-code="index, union-attr"
"""Checks what stock drivers report against what is stored.

`node`, `mongodump` and `mongorestore` are on PATH.
NODE_PATH names a node_modules directory with the packages `mongodb` 7.10 and `mongoose` 9.15.
"""

import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import pytest
from pymongo import MongoClient
from pymongo.client_session import ClientSession
from pymongo.errors import PyMongoError

from dumps import restore_dump, write_dump
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command
from harness import PASSWORD, Cluster, Document, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.driver_programs import build_uri, run_node_script, start_load_balancer, start_proxy, start_second_front

APPLICATION_ROLES = [{"role": "readWrite", "db": "user_*"}]
# docs/reference/guarantees.md gives a revocation 10 s.
REVOCATION_WAIT_S = 11


def assert_transfers(cluster: Cluster, uri: str, row_count: int = 0, **options: Any) -> None:
    """Run drivers_transfers.js on collections of `row_count` documents. A transfer may fail, but not lose a write."""
    database = cluster.create_named_database()
    for collection in (database.debits, database.credits):
        collection.insert_many({"number": -1 - index, "amount": 1} for index in range(row_count + 1))
    report = run_node_script("drivers_transfers.js", uri, **options)
    debits, credits = (set(database[name].distinct("number")) for name in ("debits", "credits"))
    lost_count = len(set(report["acknowledged"]) - (debits & credits))
    assert not lost_count, (
        f"{lost_count} of {len(report['acknowledged'])} acknowledged transfers lack a write; "
        f"{report['equalUpsertedIdCount']} got one upsertedId for both statements; errors={report['errors']}"
    )


@pytest.mark.slow
@pytest.mark.parametrize("is_concurrent", [True, False], ids=["trigger", "control"])
def test_concurrent_first_writes_in_burst(small_cluster: Cluster, is_concurrent: bool) -> None:
    """With two fronts in the URI and 900 clients of one database, a transaction that starts with Promise.all of two
    upserts and is acknowledged has both.

    Control: the same with one upsert after the other.
    """
    assert_transfers(
        small_cluster,
        build_uri(small_cluster, start_second_front(small_cluster)),
        row_count=40_000,
        isConcurrent=is_concurrent,
        usesUpsert=True,
        workerCount=900,
        transferCount=100_000,
        timeoutMs=30_000,
    )


@pytest.mark.slow
def test_concurrent_first_writes_behind_load_balancer(small_cluster: Cluster) -> None:
    """Behind a TCP load balancer, a transaction that starts with Promise.all of two inserts and is acknowledged has
    both."""
    assert_transfers(small_cluster, start_load_balancer(small_cluster))


@pytest.mark.slow
def test_concurrent_first_writes_behind_load_balancer_control(small_cluster: Cluster) -> None:
    """The same with one insert after the other."""
    assert_transfers(small_cluster, start_load_balancer(small_cluster), isConcurrent=False)


@pytest.mark.slow
@pytest.mark.parametrize("is_concurrent", [True, False], ids=["trigger", "control"])
def test_concurrent_first_reads_behind_load_balancer(small_cluster: Cluster, is_concurrent: bool) -> None:
    """Behind a TCP load balancer, each find of a transaction's first Promise.all reads its own collection.

    Control: the same with one find after the other.
    """
    database = small_cluster.create_named_database()
    database.habits.insert_one({"_id": "habit"})
    database.journal.insert_one({"_id": "entry"})
    pairs = run_node_script("drivers_reads.js", start_load_balancer(small_cluster), isConcurrent=is_concurrent)
    wrong_pairs = [pair for pair in pairs if pair != ["habit", "entry"]]
    assert not wrong_pairs, f"{len(wrong_pairs)} of {len(pairs)} committed transactions read wrongly: {wrong_pairs[:2]}"


@pytest.mark.slow
@pytest.mark.parametrize("is_concurrent", [True, False], ids=["trigger", "control"])
def test_concurrent_first_writes_commit(small_cluster: Cluster, is_concurrent: bool) -> None:
    """With one front and no fault, every transaction that starts with Promise.all of two inserts commits.

    Control: the same with one insert after the other.
    """
    small_cluster.create_named_database()
    report = run_node_script(
        "drivers_transfers.js", small_cluster.get_uri(), isConcurrent=is_concurrent, workerCount=4, transferCount=1000
    )
    assert not report["errors"], f"{len(report['acknowledged'])} of 1000 committed; errors={report['errors']}"


@pytest.mark.slow
def test_concurrent_retryable_writes(small_cluster: Cluster) -> None:
    """Outside a transaction, both inserts of a Promise.all in one session are stored if both are acknowledged."""
    assert_transfers(small_cluster, small_cluster.get_uri(), usesTransaction=False)


@pytest.mark.slow
def test_concurrent_retryable_writes_control(small_cluster: Cluster) -> None:
    """The same with one insert after the other."""
    assert_transfers(small_cluster, small_cluster.get_uri(), usesTransaction=False, isConcurrent=False)


def increment_with_lost_reply(
    cluster: Cluster, uses_transaction: bool, run_before_retry: Callable[[], object]
) -> tuple[PyMongoError | None, int]:
    """Increment a counter once as the user `app`, and lose the first reply to the commit or the update.

    Return the error that the application got, and the counter's value.
    """

    def select_action(command: Command) -> str:
        is_dropped = command_name in command and not dropped_commands
        dropped_commands.extend([command] * is_dropped)
        return DROP_REPLY if is_dropped else FORWARD

    def increment_counter(session: ClientSession) -> None:
        client.user_a.counters.update_one({"_id": 1}, {"$inc": {"count": 1}}, session=session)

    command_name = "commitTransaction" if uses_transaction else "update"
    dropped_commands: list[Command] = []
    counters = cluster.create_named_database().counters
    counters.insert_one({"_id": 1, "count": 0})
    cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=APPLICATION_ROLES)
    port = start_proxy(cluster, [cluster.base_port], select_action=select_action, before_close=run_before_retry)
    error = None
    with MongoClient[Document](
        build_uri(cluster, [port]), username="app", password=PASSWORD, timeoutMS=40_000
    ) as client:
        try:
            with client.start_session() as session:
                session.with_transaction(increment_counter) if uses_transaction else increment_counter(session)
        except PyMongoError as driver_error:
            error = driver_error
    require_condition(dropped_commands, f"the reply to {command_name} was dropped")
    cluster.run_cli("cluster", "heal")
    require_condition(poll_until(lambda: capture_status(counters.find_one) == "ok", 60), "the database is readable")
    return error, counters.find_one()["count"]


def describe_increment(error: PyMongoError | None, count: int) -> str:
    outcome = f"error {getattr(error, 'code', None)} ({error!s:.90})" if error else "ok"
    return f"{count=}, and the application got {outcome}"


def assert_retry_by_recreated_user(cluster: Cluster, uses_transaction: bool, should_recreate: bool) -> None:
    def recreate_user() -> None:
        if should_recreate:
            cluster.client.admin.command("dropUser", "app")
            cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=APPLICATION_ROLES)

    error, count = increment_with_lost_reply(cluster, uses_transaction, recreate_user)
    description = describe_increment(error, count)
    assert count == 1, description


@pytest.mark.slow
@pytest.mark.parametrize("should_recreate", [True, False], ids=["trigger", "control"])
def test_commit_retry_by_recreated_user(small_cluster: Cluster, should_recreate: bool) -> None:
    """A commit whose reply is lost is applied once, also if its user is dropped and created again before the retry.

    Control: the same with an unchanged user.
    """
    assert_retry_by_recreated_user(small_cluster, uses_transaction=True, should_recreate=should_recreate)


@pytest.mark.slow
@pytest.mark.parametrize("should_recreate", [True, False], ids=["trigger", "control"])
def test_write_retry_by_recreated_user(small_cluster: Cluster, should_recreate: bool) -> None:
    """A retryable write whose reply is lost is applied once, also if its user is dropped and created again.

    Control: the same with an unchanged user.
    """
    assert_retry_by_recreated_user(small_cluster, uses_transaction=False, should_recreate=should_recreate)


def assert_retry_at_restarted_front(cluster: Cluster, uses_transaction: bool, should_isolate: bool) -> None:
    def restart_front() -> None:
        cluster.kill_running_nodes("us-east-front-0")
        cluster.run_cli("cluster", "restart", "us-east-front-0")
        if should_isolate:
            cluster.run_cli("cluster", "isolate", "us-east-front-0")

    error, count = increment_with_lost_reply(cluster, uses_transaction, restart_front)
    is_rejected = getattr(error, "code", None) == 133 and not error.has_error_label("UnknownTransactionCommitResult")
    description = describe_increment(error, count)
    assert count == 1 and not is_rejected, description


@pytest.mark.slow
@pytest.mark.parametrize("should_isolate", [True, False], ids=["trigger", "control"])
def test_commit_retry_with_failed_login(small_cluster: Cluster, should_isolate: bool) -> None:
    """withTransaction does not report 133 for a committed transaction if the retry logs in at a cut-off front.

    Control: the same with a connected front.
    """
    assert_retry_at_restarted_front(small_cluster, uses_transaction=True, should_isolate=should_isolate)


@pytest.mark.slow
@pytest.mark.parametrize("should_isolate", [True, False], ids=["trigger", "control"])
def test_write_retry_with_failed_login(small_cluster: Cluster, should_isolate: bool) -> None:
    """The driver does not report 133 for an applied write if the retry logs in at a cut-off front.

    Control: the same with a connected front.
    """
    assert_retry_at_restarted_front(small_cluster, uses_transaction=False, should_isolate=should_isolate)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("has_earlier_attempt", [True, False], ids=["trigger", "control"])
def test_repeated_commit_after_role_removal(small_cluster: Cluster, has_earlier_attempt: bool) -> None:
    """A commit that failed during an outage writes nothing if it is repeated 11 s after its user lost all roles.

    Control: the same without the attempt during the outage.
    """
    entries = small_cluster.create_named_database(region="eu-west").entries
    client = small_cluster.create_user("app", "readWrite", "user_*")
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.entries.insert_one({"_id": 1}, session=session)
        small_cluster.run_cli("cluster", "isolate", "eu-west")
        time.sleep(3)
        first_status = capture_status(session.commit_transaction) if has_earlier_attempt else None
        small_cluster.run_cli("cluster", "heal")
        require_condition(poll_until(lambda: capture_status(entries.find_one) == "ok", 20), "eu-west is reachable")
        small_cluster.client.admin.command("updateUser", "app", roles=[])
        time.sleep(REVOCATION_WAIT_S)
        previous_count = entries.count_documents({})
        # The first attempt uses the revoked connection, and the second one a new login.
        statuses = [capture_status(session.commit_transaction) for _ in range(2)]
    count = entries.count_documents({})
    assert count == previous_count, f"{first_status=}; {previous_count=}; later commits: {statuses}; {count=}"


def assert_concurrent_scans(cluster: Cluster) -> None:
    collection = cluster.create_named_database().entries
    collection.insert_many({"_id": index, "body": "x" * 3000} for index in range(4000))
    outcomes = Counter(run_node_script("drivers_scans.js", cluster.get_uri()))
    assert set(outcomes) == {"4000 documents"}, str(dict(outcomes))


@pytest.mark.slow
def test_last_batch_at_reply_memory_limit(small_cluster: Cluster) -> None:
    """100 clients that each read a collection of 12 MB get all of it, since a large reply waits for memory."""
    assert_concurrent_scans(small_cluster)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--set", "front.max_reply_memory_bytes=8000000000"))
def test_last_batch_at_reply_memory_limit_control(small_cluster: Cluster) -> None:
    """The same with a limit that the replies do not reach."""
    assert_concurrent_scans(small_cluster)


@pytest.mark.slow
@pytest.mark.parametrize("last_value", ["text", 0], ids=["trigger", "control"])
def test_failed_update_many(small_cluster: Cluster, last_value: object) -> None:
    """An updateMany, which is one transaction, changes no document if it fails at its last one.

    Control: an updateMany that does not fail changes all documents.
    """
    habits = small_cluster.create_named_database().habits
    habits.insert_many({"_id": index, "streak": value} for index, value in enumerate((0, 0, last_value)))
    reply = capture_outcome(
        habits.database.command, "update", "habits", updates=[{"q": {}, "u": {"$inc": {"streak": 1}}, "multi": True}]
    )
    changed_count = habits.count_documents({"streak": 1})
    codes = [error["code"] for error in reply.get("writeErrors", [])]
    assert changed_count in (0, 3), f"{changed_count} of 3 documents changed; nModified={reply['nModified']}, {codes=}"


@pytest.mark.slow
@pytest.mark.parametrize("has_index", [True, False], ids=["trigger", "control"])
def test_cursor_with_own_updates(small_cluster: Cluster, has_index: bool) -> None:
    """A cursor repeats no document while its transaction updates the indexed field that it scans.

    Control: the same without the index.
    """

    def postpone_reminders(session: ClientSession) -> list[int]:
        ids = []
        for reminder in reminders.find({"day": {"$lt": 1000}}, session=session):
            reminders.update_one({"_id": reminder["_id"]}, {"$inc": {"day": 400}}, session=session)
            ids.append(reminder["_id"])
        return ids

    reminders = small_cluster.create_named_database().reminders
    reminders.insert_many({"_id": index, "day": index} for index in range(300))
    if has_index:
        reminders.create_index("day")
    with small_cluster.client.start_session() as session:
        ids = session.with_transaction(postpone_reminders)
    assert sorted(ids) == list(range(300)), f"the cursor returned {len(ids)} documents, {len(set(ids))} distinct ones"


@pytest.mark.slow
@pytest.mark.parametrize("should_isolate", [True, False], ids=["trigger", "control"])
def test_failover_from_isolated_front(small_cluster: Cluster, should_isolate: bool) -> None:
    """22 s after one of the two fronts in its URI is cut off from the cluster, a driver's reads succeed.

    Control: the same after that front is killed.
    """
    small_cluster.create_named_database().habits.insert_one({"_id": 1})
    with MongoClient[Document](build_uri(small_cluster, start_second_front(small_cluster))) as client:
        for _ in range(20):
            client.user_a.habits.find_one()
        if should_isolate:
            small_cluster.run_cli("cluster", "isolate", "us-east-front-0")
        else:
            small_cluster.kill_running_nodes("us-east-front-0")
        # The front detects its isolation within 10 s, and the driver polls `hello` every 10 s.
        time.sleep(22)
        statuses = Counter(str(capture_status(client.user_a.habits.find_one)) for _ in range(200))
    assert set(statuses) == {"ok"}, str(dict(statuses))


@pytest.mark.slow
@pytest.mark.parametrize("later_required_fields", [["day", "text"], ["day"]], ids=["trigger", "control"])
def test_mongorestore_after_schema_change(small_cluster: Cluster, later_required_fields: list[str]) -> None:
    """`mongorestore --drop` of a dump that predates a change of the schema's validator leaves the documents.

    Control: the same with an unchanged validator.
    """

    def apply_schema(required_fields: list[str]) -> None:
        collections = {"entries": {"validator": {"$jsonSchema": {"required": required_fields}}}}
        small_cluster.client.admin.command("applySchema", "journal", collections=collections)

    apply_schema(["day"])
    entries = small_cluster.create_named_database(schema="journal").entries
    entries.insert_many({"day": day, "text": "swim"} for day in range(100))
    path = write_dump(small_cluster.get_uri(), small_cluster.temporary_directory)
    apply_schema(later_required_fields)
    exit_code = restore_dump(small_cluster.get_uri(), path, "user_a", "--drop").returncode
    count = entries.count_documents({})
    assert count == 100, f"{exit_code=}, and {count} of 100 documents remain"
