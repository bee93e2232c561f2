"""An operator sees which tenants are busy, and ends their operations, through any front of the region."""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bson import Int64

from control import PASSWORD, create_user, expect_error
from harness import Client, Cluster, Database, Document, run_cluster, wait_until

SECRET_VALUE = "value-that-must-stay-private"
# Takes minutes on the documents of `create_slow_database`.
SLOW_FILTER = {"$expr": {"$eq": [{"$sum": {"$range": [0, "$count"]}}, SECRET_VALUE]}}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--fronts=2"]) as running_cluster:
        yield running_cluster


def create_slow_database(cluster: Cluster) -> Database:
    database = cluster.create_database()
    database.entries.insert_many([{"count": 500_000} for _ in range(20_000)])
    return database


def connect_tenant(cluster: Cluster, database: Database, front_index: int) -> Client:
    """Returns the client of a new user of `database`."""
    user = create_user(database.client, "readWrite", database.name)
    return cluster.connect_client(front_index=front_index, username=user, password=PASSWORD, appname="journal")


def wait_for_operation(client: Client, database: Database, **fields: object) -> Document:
    command = {"currentOp": 1, "ns": f"{database.name}.entries", "state": "running", **fields}
    operations: list[Document] = wait_until(lambda: client.admin.command(command)["inprog"], "the operation runs")
    assert len(operations) == 1
    return operations[0]


def read_slow_requests(cluster: Cluster, database: Database) -> list[Document]:
    texts = [Path(node.log_file).read_text() for node in cluster.list_nodes("front")]
    assert not any(SECRET_VALUE in text for text in texts)
    lines = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
    return [line for line in lines if line["message"] == "slow request" and line["database"] == database.name]


def test_list_kill_and_log_operation_of_another_front(cluster: Cluster) -> None:
    database = create_slow_database(cluster)
    tenant, operator = connect_tenant(cluster, database, 0), cluster.connect_client(front_index=1)
    with ThreadPoolExecutor(1) as executor:
        update = executor.submit(
            tenant[database.name].entries.update_many, SLOW_FILTER, {"$set": {"seen": True}}, comment="line\nbreak"
        )
        operation = wait_for_operation(operator, database, secs_running={"$gte": 1})
        user = tenant.admin.command("connectionStatus")["authInfo"]["authenticatedUsers"][0]
        assert (operation["op"], operation["appName"], operation["effectiveUsers"]) == ("update", "journal", [user])
        assert operation["command"]["comment"] == "line\\nbreak"
        assert "$range" in operation["shape"] and SECRET_VALUE not in repr(operation)

        stages: list[Document] = [{"$currentOp": {"allUsers": True}}, {"$match": {"ns": operation["ns"]}}]
        assert list(operator.admin.aggregate([*stages, {"$project": {"opid": 1}}])) == [{"opid": operation["opid"]}]
        assert operator.admin.command("listTopDatabases", limit=1)["databases"][0]["name"] == database.name
        assert operator.admin.command("killOp", op=operation["opid"])["killed"]
        with expect_error(11601):
            update.result()
    assert not operator.admin.command("killOp", op=operation["opid"])["killed"]

    [line] = [line for line in read_slow_requests(cluster, database) if line["user"] == user["user"]]
    assert (line["comment"], line["outcome"], line["plan"]) == ("line\\nbreak", "Interrupted", "COLLSCAN")
    assert line["shape"] == operation["shape"]
    assert line["duration_us"] >= line["execution_us"] > 0


def test_limit_user_to_its_own_operations(cluster: Cluster) -> None:
    database = create_slow_database(cluster)
    owner, other_user = connect_tenant(cluster, database, 0), connect_tenant(cluster, database, 1)
    with owner.start_session() as session, ThreadPoolExecutor(1) as executor:
        session.start_transaction()
        owner[database.name].profile.find_one(session=session)
        read = executor.submit(owner[database.name].entries.find_one, SLOW_FILTER, session=session)
        opid = wait_for_operation(owner, database, lsid=session.session_id, **{"$ownOps": True})["opid"]
        assert list(other_user.admin.aggregate([{"$currentOp": {}}])) == []
        assert not other_user.admin.command("killOp", op=opid)["killed"]
        for command in ("currentOp", "listTopDatabases"):
            with expect_error(13):
                other_user.admin.command(command)
        with expect_error(13):
            other_user.admin.aggregate([{"$currentOp": {"allUsers": True}}])
        assert owner.admin.command("killOp", op=opid)["killed"]
        with expect_error(11601):
            read.result()


def test_rank_databases_by_memory_and_disk(cluster: Cluster) -> None:
    database = cluster.create_database()
    database.entries.insert_many([{"rank": -index, "text": "x" * 100_000} for index in range(100)])
    with database.entries.find(batch_size=1).sort("rank") as cursor:
        next(cursor)
        for resource in ("memory", "disk"):
            reply = database.client.admin.command("listTopDatabases", sortBy=resource, limit=1)
            assert [(item["name"], item[f"{resource}Bytes"] > 5_000_000) for item in reply["databases"]] == [
                (database.name, True)
            ]
            assert reply["errors"] == []


def test_reject_invalid_arguments(cluster: Cluster) -> None:
    admin = cluster.connect_client().admin
    commands: list[tuple[Document, int]] = [
        ({"killOp": 1, "op": "1-9999:1"}, 2),
        ({"killOp": 1, "op": 5}, 14),
        ({"currentOp": 1, "region": "nowhere"}, 2),
        ({"currentOp": 1, "$unknown": 1}, 2),
        ({"aggregate": 1, "pipeline": [{"$currentOp": {"idleCursors": True}}], "cursor": {}}, 72),
        ({"listTopDatabases": 1, "sortBy": "network"}, 2),
        ({"listTopDatabases": 1, "limit": 0}, 2),
    ]
    for command, expected_code in commands:
        with expect_error(expected_code):
            admin.command(command)


def test_use_the_numeric_types_of_mongodb_in_diagnostics(cluster: Cluster) -> None:
    admin = cluster.connect_client().admin
    status = admin.command("serverStatus")
    assert isinstance(status["uptime"], float) and status["uptime"].is_integer()
    int64_values = [status["uptimeMillis"], status["uptimeEstimate"], status["transactions"]["currentOpen"]]
    int32_values = [*status["connections"].values(), admin.command("hello")["connectionId"]]
    assert {type(value) for value in int64_values} == {Int64}
    assert {type(value) for value in int32_values} == {int}


def kill_operation_leader(cluster: Cluster, client: Client, operation: Document) -> str:
    """Returns the name of the killed store."""
    shards = client.admin.command("describeRegion", "us-east")["shards"]
    [leader] = [str(shard["leader"]) for shard in shards if shard["id"] == operation["shard"]]
    cluster.kill_nodes(leader)
    return leader


def test_withhold_long_statement_only_after_two_leaders_die() -> None:
    with run_cluster(["us-east"], ["--fronts=1", "--stores=5"]) as cluster, ThreadPoolExecutor(1) as executor:
        database = create_slow_database(cluster)
        read = executor.submit(database.entries.find_one, SLOW_FILTER)
        for _ in range(2):
            operation = wait_for_operation(database.client, database, secs_running={"$gte": 3})
            kill_operation_leader(cluster, database.client, operation)
        with expect_error(11601, "not sent to another leader"):
            read.result()
        with expect_error(11601, "identical statement"):
            database.entries.find_one(SLOW_FILTER)
        assert database.entries.find_one() is not None


def test_withhold_large_statement_after_its_leader_dies() -> None:
    """The statement holds 70 MB, which exceeds the eighth of the memory budget that large statements share."""
    arguments = ["--fronts=1", "--set", f"storage.memory_budget_bytes={512 << 20}"]
    with run_cluster(["us-east"], arguments) as cluster, ThreadPoolExecutor(1) as executor:
        database = create_slow_database(cluster)
        client, entries = database.client, database.entries
        group = {"_id": "$_id", "count": {"$first": "$count"}, "texts": {"$push": "x" * 3500}}
        pipeline: list[Document] = [{"$group": group}, {"$match": SLOW_FILTER}]
        read = executor.submit(entries.aggregate, pipeline)
        kill_operation_leader(cluster, client, wait_for_operation(client, database, secs_running={"$gte": 3}))
        with expect_error(11601, "not sent to another leader"):
            read.result()
        with expect_error(11601, "identical statement"):
            entries.aggregate(pipeline)
        assert entries.find_one() is not None
        assert len(entries.aggregate([{"$limit": 1}]).to_list()) == 1
