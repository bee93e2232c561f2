"""No error invites the rerun of an object mapper's transaction that has an acknowledged write.

`tests/node/reruns.test.js` runs the programs of Mongoose.
"""

import asyncio
import importlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext, suppress

import pytest
from bson import Int64, Timestamp
from pymongo import AsyncMongoClient, UpdateOne
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.client_session import ClientSession
from pymongo.driver_info import DriverInfo
from pymongo.errors import DuplicateKeyError, OperationFailure

from control import expect_error, generate_session_id, send_command
from harness import REPOSITORY_DIRECTORY, Cluster, Database, Document, run_cluster

WRITE_CONFLICT = 112
TRANSIENT_LABEL = "TransientTransactionError"
FIRST: Document = {"startTransaction": True}
FIND: Document = {"find": "entries"}
INSERT: Document = {"insert": "entries", "documents": [{"_id": 1}]}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(
        ["us-east"], ["--front-threads", 2, "--set", "front.enable_test_commands=true"]
    ) as running_cluster:
        yield running_cluster


def connect_library(cluster: Cluster, database: Database, name: str = "Mongoose", front_index: int = 0) -> Database:
    return cluster.connect_client(front_index=front_index, driver=DriverInfo(name))[database.name]


def generate_transaction_fields() -> Document:
    return {"lsid": generate_session_id(), "txnNumber": Int64(1), "autocommit": False}


def capture_reply(database: Database, command: Document) -> Document:
    try:
        return send_command(database, command)
    except OperationFailure as failure:
        return dict(failure.details or {})


def fail_commit(database: Database, session: ClientSession, target: Database) -> OperationFailure:
    """Writes in a transaction of `session` on `target`, and returns the error of its conflict at the commit."""
    session.start_transaction()
    target.entries.find_one({"_id": "contended"}, session=session)
    target.entries.insert_one({"_id": "aborted"}, session=session)
    database.entries.insert_one({"_id": "contended"})
    with pytest.raises(OperationFailure) as failure:
        session.commit_transaction()
    assert failure.value.code == WRITE_CONFLICT
    return failure.value


@pytest.mark.parametrize(
    ("name", "is_retried"), [("Mongoose", False), ("beanie", False), ("stateless-callbacks", True), ("Motor", True)]
)
def test_failed_commit_ends_only_the_session_of_a_mapper(
    cluster: Cluster, database: Database, name: str, is_retried: bool
) -> None:
    target = connect_library(cluster, database, name)
    with target.client.start_session() as session:
        session_id = session.session_id
        assert fail_commit(database, session, target).has_error_label(TRANSIENT_LABEL) == is_retried
        # Neither a rejection nor a request outside a transaction makes the session usable.
        for _ in range(3):
            with nullcontext() if is_retried else expect_error(WRITE_CONFLICT, "new session"):
                session.with_transaction(lambda session: target.entries.find_one(session=session))
            target.log.insert_one({}, session=session)
            assert target.entries.distinct("_id", session=session) == ["contended"]
    with target.client.start_session() as session:
        assert session.session_id == session_id
        session.with_transaction(lambda session: target.entries.insert_one({}, session=session))


def test_django_writes_nothing_in_the_session_of_a_failed_commit(cluster: Cluster, database: Database) -> None:
    target = connect_library(cluster, database, "django-mongodb-backend")
    with target.client.start_session() as session:
        assert fail_commit(database, session, target).has_error_label(TRANSIENT_LABEL)
        for _ in range(2):
            with expect_error(WRITE_CONFLICT, "close_pool"):
                target.entries.insert_one({}, session=session)
            assert target.entries.distinct("_id", session=session) == ["contended"]


@pytest.mark.parametrize("ending", ["commit", "abort", "exception", "duplicate_key"])
@pytest.mark.parametrize("statement", ["find", "update_many", "update_by_id", "insert"])
@pytest.mark.parametrize("clock_lead_s", [0, 100])
def test_session_is_reused_after_a_commit_or_an_attempt_without_a_write(
    cluster: Cluster, database: Database, ending: str, statement: str, clock_lead_s: int
) -> None:
    """A driver's rerun after an error in the client looks like the next transaction after the application's abort."""
    target = connect_library(cluster, database)
    database.entries.insert_one({"_id": 0, "count": 0})
    increment: Document = {"$inc": {"count": 1}}
    statements: dict[str, Callable[[ClientSession], object]] = {
        "find": lambda session: target.entries.find_one(session=session),
        "update_many": lambda session: target.entries.update_many({"count": {"$gte": 0}}, increment, session=session),
        "update_by_id": lambda session: target.entries.update_one({"_id": 0}, increment, session=session),
        "insert": lambda session: target.entries.insert_one({"count": 1}, session=session),
    }

    def run_callback(session: ClientSession) -> None:
        statements[statement](session)
        if ending == "abort":
            session.abort_transaction()
        elif ending == "exception":
            raise KeyError("the application gives up")
        elif ending == "duplicate_key":
            target.entries.insert_one({"_id": 0}, session=session)

    is_reusable = ending == "commit" or (ending != "duplicate_key" and statement == "find")
    with target.client.start_session() as session:
        session.advance_operation_time(Timestamp(int(time.time()) + clock_lead_s, 1))
        for index in range(20):
            is_refused = index > 0 and not is_reusable
            with expect_error(WRITE_CONFLICT, "new session") if is_refused else suppress(KeyError, DuplicateKeyError):
                session.with_transaction(run_callback)
    total_count = sum(entry["count"] for entry in database.entries.find())
    assert total_count == 20 * (ending == "commit" and statement != "find")


@pytest.mark.parametrize(
    ("ending", "is_reusable"),
    [
        ("none", False),
        ("abort_on_new_connection", False),
        ("abort_on_other_front", False),
        ("abort_after_socket_timeout", False),
        ("abort_in_grown_pool", False),
        ("abort_without_name", False),
        ("commit_without_name", True),
        ("repeated_commit_on_other_front", True),
    ],
)
def test_next_transaction_after_a_write_is_accepted_only_after_its_commit(
    cluster: Cluster, database: Database, ending: str, is_reusable: bool
) -> None:
    """Each client stands for one connection of a pool."""
    older_client = cluster.connect_client(front_index=0)
    older_client.admin.command("ping")
    target, fields = connect_library(cluster, database), generate_transaction_fields()
    replies = [send_command(target, INSERT | fields | FIRST), send_command(target, FIND | fields)]
    command = {"commitTransaction" if "commit" in ending else "abortTransaction": 1, **fields}
    command["recoveryToken"] = replies[-1]["recoveryToken"]
    client = connect_library(cluster, database, front_index=int("other_front" in ending)).client
    client.admin.command("ping")
    if ending == "abort_in_grown_pool":
        target.command("ping")
    elif ending == "repeated_commit_on_other_front":
        send_command(target.client.admin, command)
    elif ending == "abort_after_socket_timeout":
        for server in target.client._topology._servers.values():
            server.pool.reset()
        time.sleep(0.5)
    if ending != "none":
        uses_older_client = ending.endswith(("without_name", "socket_timeout"))
        replies.append(capture_reply((older_client if uses_older_client else client).admin, command))

    # The second number stands for a rerun whose statements were all lost.
    read_concern = {"afterClusterTime": max(reply["operationTime"] for reply in replies)}
    for number, front_index in [(2, 0), (4, 1)]:
        statement = FIND | fields | FIRST | {"txnNumber": Int64(number), "readConcern": read_concern}
        reply = capture_reply(connect_library(cluster, database, front_index=front_index), statement)
        assert (reply.get("code"), reply.get("errorLabels")) == (None if is_reusable else WRITE_CONFLICT, None)


@pytest.mark.parametrize("clock_lead_s", [0, 100])
def test_write_after_a_first_statement_without_the_mappers_name_marks_the_session(
    cluster: Cluster, database: Database, clock_lead_s: int
) -> None:
    """A commit on a shard whose clock is ahead gives its session a time that exceeds the front's clock."""
    session_time, fields = Timestamp(int(time.time()) + clock_lead_s, 1), generate_transaction_fields()
    older_database, target = cluster.connect_client(front_index=0)[database.name], connect_library(cluster, database)
    send_command(older_database, FIND | fields | FIRST | {"readConcern": {"afterClusterTime": session_time}})
    session_time = max(session_time, send_command(target, INSERT | fields)["operationTime"])
    rerun_fields = fields | FIRST | {"txnNumber": Int64(2), "readConcern": {"afterClusterTime": session_time}}
    with expect_error(WRITE_CONFLICT, "interrupted after a write"):
        send_command(target, FIND | rerun_fields)


def test_abort_beside_a_stalled_statement_keeps_the_mark(cluster: Cluster, database: Database) -> None:
    """After `socketTimeoutMS`, the abort on an older connection can overtake the disconnect."""
    older_client = connect_library(cluster, database).client
    older_client.admin.command("ping")
    target, fields = connect_library(cluster, database), generate_transaction_fields()
    mark = send_command(target, INSERT | fields | FIRST)["operationTime"]
    with ThreadPoolExecutor() as executor, ExitStack() as paused_stores:
        for store in cluster.list_nodes("store"):
            cluster.pause_node(store.name)
            paused_stores.callback(cluster.resume_node, store.name)
        executor.submit(capture_reply, target, FIND | fields)
        time.sleep(0.7)
        reply = capture_reply(older_client.admin, {"abortTransaction": 1, **fields})
    assert reply["operationTime"] == mark


@pytest.mark.parametrize("has_write", [False, True])
def test_commit_through_another_front_is_retried_only_without_a_write(
    cluster: Cluster, database: Database, has_write: bool
) -> None:
    first, second = (connect_library(cluster, database, front_index=index) for index in range(2))
    fields = generate_transaction_fields()
    token = send_command(first, (INSERT if has_write else FIND) | fields | FIRST)["recoveryToken"]
    reply = capture_reply(second.client.admin, {"commitTransaction": 1, "recoveryToken": token, **fields})
    assert (reply["ok"], TRANSIENT_LABEL in reply.get("errorLabels", [])) == (0, not has_write)


@pytest.mark.parametrize("max_time_ms", [100, 20_000])
def test_statement_after_a_lost_first_one_keeps_the_mark(
    cluster: Cluster, database: Database, max_time_ms: int
) -> None:
    target, fields = connect_library(cluster, database), generate_transaction_fields()
    mark = send_command(target, INSERT | fields | FIRST)["operationTime"]
    fields["txnNumber"] = Int64(2)
    for client, command in [
        (target, FIND | {"maxTimeMS": max_time_ms}),
        (target.client.admin, {"abortTransaction": 1}),
    ]:
        reply = capture_reply(client, command | fields)
        assert reply["operationTime"] <= mark
        assert TRANSIENT_LABEL not in reply.get("errorLabels", [])


@pytest.mark.parametrize("has_write", [False, True])
def test_driver_reruns_after_a_reset_only_without_a_write(
    cluster: Cluster, database: Database, has_write: bool
) -> None:
    target = connect_library(cluster, database)
    data = {"failCommands": ["distinct"], "closeConnection": True}
    target.client.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data=data)

    def insert_entries(session: ClientSession) -> None:
        if has_write:
            target.entries.insert_one({}, session=session)
        target.entries.distinct("_id", session=session)
        target.entries.insert_one({}, session=session)

    with target.client.start_session() as session, expect_error(WRITE_CONFLICT) if has_write else nullcontext():
        session.with_transaction(insert_entries)
    assert database.entries.count_documents({}) == (not has_write)


@pytest.mark.parametrize(("role", "has_write"), [("store", False), ("store", True), ("front", True)])
def test_crash_permits_a_rerun_only_without_a_write(role: str, has_write: bool) -> None:
    with run_cluster(["us-east"], ["--fronts", 1]) as cluster:
        target, attempt_counts = connect_library(cluster, cluster.create_database()), [0]

        def insert_entries(session: ClientSession) -> None:
            attempt_counts[0] += 1
            target.entries.insert_one({}, session=session) if has_write else target.entries.find_one(session=session)
            if attempt_counts == [1]:
                names = [node.name for node in cluster.list_nodes(role)]
                cluster.kill_nodes(*names)
                cluster.restart_nodes(*names)
            if role == "store":
                target.entries.insert_one({}, session=session)

        session = target.client.start_session(causal_consistency=False)
        with session, expect_error(251, "no automatic retry") if has_write else nullcontext():
            session.with_transaction(insert_entries)
        assert (attempt_counts[0] > 1, target.entries.count_documents({})) == (not has_write, not has_write)


@pytest.mark.parametrize("conflict", ["before_write", "after_write"])
def test_beanie_stores_a_document_from_outside_or_fails(cluster: Cluster, database: Database, conflict: str) -> None:
    beanie = importlib.import_module("beanie")
    settings = type("Settings", (), {"name": "entries", "use_state_management": True})
    fields = {"__annotations__": {"status": str}, "__module__": __name__, "__qualname__": "Entry", "Settings": settings}
    settings.__qualname__, settings.__module__ = "Entry.Settings", __name__
    entry_class, pending_conflicts = type("Entry", (beanie.Document,), fields), {conflict}
    database.journals.insert_one({"entry_count": 0})

    def write_concurrently(step: str) -> None:
        if step in pending_conflicts:
            pending_conflicts.clear()
            database.journals.update_one({}, {"$inc": {"entry_count": 10}})

    async def publish_entry() -> None:
        client: AsyncMongoClient[Document] = AsyncMongoClient(cluster.get_uri())
        async with client, client.start_session() as session:
            journals = client[database.name].journals
            await beanie.init_beanie(client[database.name], document_models=[entry_class])
            entry = await entry_class(status="draft").insert()

            async def run_callback(session: AsyncClientSession) -> None:
                [entry_count] = await journals.distinct("entry_count", session=session)
                write_concurrently("before_write")
                entry.status = "published"
                await entry.save_changes(session=session)
                await journals.update_one({}, {"$set": {"entry_count": entry_count + 1}}, session=session)
                write_concurrently("after_write")

            await session.with_transaction(run_callback)

    with expect_error(WRITE_CONFLICT) if conflict == "after_write" else nullcontext():
        asyncio.run(publish_entry())
    expected = ([10], ["draft"]) if conflict == "after_write" else ([11], ["published"])
    assert (database.journals.distinct("entry_count"), database.entries.distinct("status")) == expected


def test_sessions_are_reused_on_connections_that_predate_the_mappers_name(cluster: Cluster, database: Database) -> None:
    async def run_session(client: AsyncMongoClient[Document], index: int) -> None:
        async def save_entry(session: AsyncClientSession) -> None:
            entries = client[database.name].entries
            await entries.find_one({"_id": index}, session=session)
            await entries.update_one({"_id": index}, {"$inc": {"count": 1}}, session=session)

        async with client.start_session() as session:
            for _ in range(50):
                await session.with_transaction(save_entry)

    async def run_sessions() -> None:
        client: AsyncMongoClient[Document] = AsyncMongoClient(cluster.get_uri())
        async with client:
            await asyncio.gather(*(client.admin.command("ping") for _ in range(4)))
            client.append_metadata(DriverInfo("beanie"))
            await asyncio.gather(*(run_session(client, index) for index in range(8)))

    database.entries.insert_many([{"_id": index} for index in range(8)])
    asyncio.run(run_sessions())
    assert database.entries.distinct("count") == [50]


@pytest.mark.slow
@pytest.mark.exclusive
def test_every_correct_mongoose_transaction_commits_under_contention(cluster: Cluster) -> None:
    environment = {**os.environ, "HEARTHDB_TEST_CLUSTER": str(cluster.directory), "REQUIRES_ALL_COMMITS": "1"}
    test_path = REPOSITORY_DIRECTORY / "tests/node/reruns.test.js"
    subprocess.run(["node", "--test", "--test-name-pattern=contending", test_path], env=environment, check=True)


def test_abort_after_a_lost_request_keeps_the_mark(cluster: Cluster, database: Database) -> None:
    """The network has lost a statement and its connection's close, and `socketTimeoutMS` has ended that statement."""
    older_client = connect_library(cluster, database).client
    older_client.admin.command("ping")
    target, fields = connect_library(cluster, database), generate_transaction_fields()
    mark = send_command(target, INSERT | fields | FIRST)["operationTime"]
    time.sleep(1)
    abort_time = send_command(older_client.admin, {"abortTransaction": 1, **fields})["operationTime"]
    assert abort_time == mark


@pytest.mark.parametrize("rerun", ["same", "other_values", "omitted", "fewer_paths", "same_after_another_conflict"])
@pytest.mark.parametrize("is_bulk_write", [True, False])
def test_rerun_of_beanie_commits_only_if_it_repeats_the_failed_bulk_write(
    cluster: Cluster, database: Database, rerun: str, is_bulk_write: bool
) -> None:
    target, attempt_counts = connect_library(cluster, database, "beanie"), [0]
    database.entries.insert_many([{"_id": 0}, {"_id": 1}])
    updates: dict[str, Document] = {
        "other_values": {"status": "new", "total": 2},
        "omitted": {},
        "fewer_paths": {"total": 1},
    }
    first_update: Document = {"status": "paid", "total": 1}

    def run_callback(session: ClientSession) -> None:
        attempt_counts[0] += 1
        target.entries.find_one({"_id": 0}, session=session)
        if attempt_counts[0] <= 1 + (rerun == "same_after_another_conflict"):
            database.entries.update_one({"_id": 0}, {"$inc": {"count": 1}})
        if update := first_update if attempt_counts == [1] else updates.get(rerun, first_update):
            if is_bulk_write:
                requests = [UpdateOne({"_id": 1}, {"$set": update})]
                target.entries.bulk_write(requests, bypass_document_validation=False, session=session)
            else:
                target.entries.update_one({"_id": 1}, {"$set": update}, session=session)
        target.log.insert_one({}, session=session)

    is_refused = is_bulk_write and rerun in ("omitted", "fewer_paths")
    with target.client.start_session() as session:
        with expect_error(WRITE_CONFLICT, "has not repeated") if is_refused else nullcontext():
            session.with_transaction(run_callback)
        if not is_refused:
            session.with_transaction(lambda session: target.entries.find_one(session=session))
    assert (attempt_counts[0] > 1, database.log.count_documents({})) == (True, not is_refused)
