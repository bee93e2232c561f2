"""Revoked credentials are rejected in every region, and roles confine each user to its own databases."""

import contextlib
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64
from pymongo.errors import OperationFailure, PyMongoError

from control import PASSWORD, connect_regions, create_user, expect_error, generate_session_id, send_command
from counter_writers import increment_counter, read_counter, run_counter_writers
from harness import REGIONS, Cluster, Database, Document, generate_name, wait_until

MAX_REVOCATION_DELAY_S = 10
REVOCATIONS: dict[str, Callable[[str], Document]] = {
    "drop": lambda user: {"dropUser": user},
    "password": lambda user: {"updateUser": user, "pwd": "new password"},
    "role": lambda user: {"updateUser": user, "roles": []},
}


def connect_user(cluster: Cluster, user: str, database: Database, region: str | None = None) -> Database:
    """Returns `database` on a client that has one connection to one front, and does not retry.

    It polls, because the end of a stream of `hello` at an isolated front would close that connection.
    """
    options: Document = {"username": user, "password": PASSWORD, "retryReads": False, "retryWrites": False}
    return cluster.connect_client(region, front_index=0, maxPoolSize=1, serverMonitoringMode="poll", **options)[
        database.name
    ]


def get_read_error_code(database: Database) -> int | None:
    try:
        read_counter(database)
    except OperationFailure as error:
        return error.code
    return None


@pytest.mark.parametrize("revocation", REVOCATIONS)
def test_revoke_connections_cursors_and_transactions(cluster: Cluster, database: Database, revocation: str) -> None:
    database.entries.insert_many([{"_id": index} for index in range(5)])
    user = create_user(database.client, "readWrite", "user_*")
    readers, cursors, sessions = [], [], []
    for region in REGIONS:
        reader, cursor_owner, writer = (connect_user(cluster, user, database, region) for _ in range(3))
        read_counter(reader)
        readers.append(reader)
        cursors.append(cursor_owner.entries.find(batch_size=2))
        assert len(cursors[-1].to_list(2)) == 2
        sessions.append(writer.client.start_session())
        sessions[-1].start_transaction()
        writer.entries.insert_one({"_id": region}, session=sessions[-1])

    with run_counter_writers([client[database.name] for client in connect_regions(cluster)]):
        database.client.admin.command(REVOCATIONS[revocation](user))

        def wait_for_error(reader: Database) -> int:
            return wait_until(lambda: get_read_error_code(reader), "the user is rejected", MAX_REVOCATION_DELAY_S)

        with ThreadPoolExecutor(len(readers)) as executor:
            assert set(executor.map(wait_for_error, readers)) == {13}
    for region, cursor, session in zip(REGIONS, cursors, sessions, strict=True):
        with expect_error(13):
            next(cursor)
        with expect_error(13):
            session.commit_transaction()
        assert get_read_error_code(connect_user(cluster, user, database, region)) == (
            13 if revocation == "role" else 18
        )
    assert database.entries.count_documents({}) == 5


def test_added_role_keeps_connections_and_transactions(cluster: Cluster, database: Database) -> None:
    other_name = cluster.create_database().name
    user = create_user(database.client, "readWrite", database.name)
    user_database = connect_user(cluster, user, database, REGIONS[2])
    assert get_read_error_code(user_database.client[other_name]) == 13
    with user_database.client.start_session() as session, session.start_transaction():
        user_database.entries.insert_one({}, session=session)
        roles = [{"role": "readWrite", "db": name} for name in (database.name, other_name)]
        database.client.admin.command("updateUser", user, roles=roles)
        wait_until(lambda: get_read_error_code(user_database.client[other_name]) is None, "the role applies", 5)
    assert database.entries.count_documents({}) == 1


@pytest.mark.parametrize("fault", ["pause_front", "isolate_front", "isolate_region"])
def test_front_that_missed_a_revocation_rejects_the_user(private_cluster: Cluster, fault: str) -> None:
    region = REGIONS[2]
    client = private_cluster.connect_client()
    database = client[private_cluster.create_database(region).name]
    user = create_user(client, "readWrite", database.name)
    writer, reader = (connect_user(private_cluster, user, database, region) for _ in range(2))
    assert increment_counter(writer) == read_counter(reader) == 1
    front = private_cluster.list_nodes("front", region)[0].name

    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as pause:
        if fault == "pause_front":
            private_cluster.pause_node(front)
            pause.callback(private_cluster.resume_node, front)
        else:
            private_cluster.isolate_target(front if fault == "isolate_front" else region)
        client.admin.command("dropUser", user)
        time.sleep(MAX_REVOCATION_DELAY_S - 0.2)
        late_write = executor.submit(increment_counter, writer)
        # A paused front finds the write in its socket when it resumes.
        time.sleep(0.2)
    error = late_write.exception()
    assert isinstance(error, OperationFailure) and error.code in (13, 133), error
    private_cluster.heal_network()

    def is_user_rejected() -> bool:
        code = get_read_error_code(reader)
        assert code in (13, 133)
        return code == 13

    wait_until(is_user_rejected, "the front learns of the revocation")
    wait_until(lambda: get_read_error_code(database) is None, "the region serves")
    assert read_counter(database) == 1


def test_roles_confine_commands(cluster: Cluster, database: Database) -> None:
    own_name = cluster.create_database().name
    database.entries.insert_one({"text": "private"})
    client = connect_user(cluster, create_user(database.client, "dbOwner", own_name), database).client
    client[own_name].entries.insert_one({})
    data_commands: list[Document] = [
        {"find": "entries"},
        {"count": "entries"},
        {"distinct": "entries", "key": "text"},
        {"aggregate": "entries", "pipeline": [], "cursor": {}},
        {"explain": {"find": "entries"}},
        {"listCollections": 1},
        {"listIndexes": "entries"},
        {"dbStats": 1},
        {"insert": "entries", "documents": [{}]},
        {"update": "entries", "updates": [{"q": {}, "u": {}}]},
        {"delete": "entries", "deletes": [{"q": {}, "limit": 0}]},
        {"findAndModify": "entries", "remove": True},
        {"createIndexes": "entries", "indexes": [{"key": {"text": 1}, "name": "by_text"}]},
        {"collMod": "entries"},
        {"drop": "entries"},
        {"dropDatabase": 1},
    ]
    admin_commands: list[Document] = [
        {"describeDatabase": database.name},
        {"moveDatabase": database.name, "toRegion": REGIONS[1]},
        {"cancelMove": database.name},
        {"createDatabase": generate_name(), "region": REGIONS[0]},
        {"renameCollection": f"{database.name}.entries", "to": f"{own_name}.copy"},
        {"createUser": generate_name("app"), "pwd": PASSWORD, "roles": ["root"]},
        {"updateUser": "root", "pwd": PASSWORD},
        {"applySchema": generate_name("schema"), "collections": {}},
    ]
    for database_name, commands in ((database.name, data_commands), ("admin", admin_commands)):
        for command in commands:
            with expect_error(13):
                client[database_name].command(command)
    reply = client.admin.command("moveDatabases", [own_name, database.name], toRegion=REGIONS[1])
    assert [(error["name"], error["code"]) for error in reply["errors"]] == [(database.name, 13)]
    assert database.client.admin.command("describeDatabase", database.name)["epoch"] == 1
    namespace = {"db": database.name, "coll": "entries"}
    stages: list[Document] = [{"$lookup": {"from": namespace, "pipeline": [], "as": "copy"}}, {"$unionWith": namespace}]
    for stage in stages:
        with pytest.raises(OperationFailure):
            client[own_name].entries.aggregate([stage])
    with pytest.raises(OperationFailure):
        client.admin.command("renameCollection", f"{own_name}.entries", to=f"{database.name}.entries", dropTarget=True)
    assert client.list_database_names() == [own_name]
    assert database.entries.distinct("text") == ["private"]


@pytest.mark.parametrize("region", REGIONS[:2])
def test_identifiers_of_another_user_give_no_access(cluster: Cluster, database: Database, region: str) -> None:
    database.entries.insert_many([{"_id": index} for index in range(5)])
    owner = connect_user(cluster, create_user(database.client, "readWrite", database.name), database)
    other_database = cluster.create_database()
    other = connect_user(cluster, create_user(database.client, "dbOwner", other_database.name), other_database, region)
    cursor_session = {"lsid": generate_session_id()}
    cursor_id = Int64(send_command(owner, {"find": "entries", "batchSize": 1, **cursor_session})["cursor"]["id"])
    get_more = {"getMore": cursor_id, "collection": "entries", **cursor_session}
    transaction = {"lsid": generate_session_id(), "txnNumber": Int64(1), "autocommit": False}
    reply = send_command(owner, {"insert": "entries", "documents": [{}], "startTransaction": True, **transaction})
    transaction_end = {"recoveryToken": reply["recoveryToken"], **transaction}

    for target in (other, other.client[database.name]):
        for command in (get_more, {"find": "entries", **transaction}):
            with pytest.raises(OperationFailure):
                send_command(target, command)
        with contextlib.suppress(PyMongoError):
            send_command(target, {"killCursors": "entries", "cursors": [cursor_id], **cursor_session})
    for name in ("commitTransaction", "abortTransaction"):
        with pytest.raises(OperationFailure):
            send_command(other.client.admin, {name: 1, **transaction_end})
    other.client.admin.command("endSessions", [transaction["lsid"], cursor_session["lsid"]])

    assert database.entries.count_documents({}) == 5
    assert len(send_command(owner, get_more)["cursor"]["nextBatch"]) == 4
    send_command(owner.client.admin, {"commitTransaction": 1, **transaction_end})
    assert database.entries.count_documents({}) == 6
