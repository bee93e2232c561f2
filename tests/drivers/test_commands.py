"""The commands that a front runs itself, and the roles that they need."""

import pytest
from pymongo import WriteConcern

from control import expect_error
from harness import Client, Cluster, Database, Document, generate_name, wait_until


def connect_new_user(cluster: Cluster, roles: dict[str, str], **fields: str) -> Client:
    """`roles` maps database patterns to role names."""
    name, password = generate_name("name,with=escapes"), "I\u00adX"
    role_list = [{"role": role, "db": pattern} for pattern, role in roles.items()]
    cluster.connect_client().admin.command({"createUser": name, "pwd": password, "roles": role_list, **fields})
    return cluster.connect_client(username=name, password=password)


def test_reject_wrong_password_and_unknown_user(cluster: Cluster) -> None:
    for user_name in ("root", "nobody"):
        with expect_error(18):
            cluster.connect_client(username=user_name, password="wrong").admin.command("ping")


@pytest.mark.parametrize(("role", "allowed_count"), [(None, 0), ("read", 3), ("readWrite", 6), ("dbOwner", 11)])
def test_enforce_role(cluster: Cluster, database: Database, role: str | None, allowed_count: int) -> None:
    name, region = database.name, cluster.regions[0]
    client = connect_new_user(cluster, {f"{name}x*": "dbOwner"} | ({name: role} if role else {}))
    commands: list[tuple[str, Document]] = [
        (name, {"find": "entries"}),
        (name, {"listCollections": 1}),
        ("admin", {"describeDatabase": name}),
        (name, {"insert": "entries", "documents": [{}]}),
        (name, {"createIndexes": "entries", "indexes": [{"key": {"day": 1}, "name": "by_day"}]}),
        ("admin", {"renameCollection": f"{name}.entries", "to": f"{name}.notes"}),
        (name, {"collMod": "notes", "validator": {}}),
        ("admin", {"createDatabase": name, "region": region}),
        ("admin", {"moveDatabase": name, "toRegion": region}),
        ("admin", {"cancelMove": name}),
        (name, {"dropDatabase": 1}),
        ("admin", {"applySchema": "schema", "collections": {}}),
        ("admin", {"createUser": "second_root", "pwd": "password", "roles": ["root"]}),
        ("admin", {"createUsers": [{"user": "second_root", "pwd": "password", "roles": ["root"]}]}),
        ("admin", {"updateUser": "root", "pwd": "password"}),
        ("admin", {"dropUser": "root"}),
        ("admin", {"usersInfo": "root"}),
        ("admin", {"describeRegion": region}),
        ("admin", {"addRegion": "new", "stores": []}),
        ("admin", {"configureRegion": region, "replicas": 5}),
        ("admin", {"decommissionStore": f"{region}-store-0", "region": region}),
        ("admin", {"killAllSessions": []}),
    ]
    root_reads = ["describeCluster", "describeCatalog", "listContendedDatabases", "listSchemas", "usersInfo"]
    commands += [("admin", {command: 1}) for command in [*root_reads, "currentOp", "serverStatus", "getCmdLineOpts"]]
    for database_name, command in commands[:allowed_count]:
        client[database_name].command(command)
    for database_name, command in commands[allowed_count:]:
        with expect_error(13, "not authorized"):
            client[database_name].command(command)


def test_create_in_bulk_and_list_authorized_names_in_pages(cluster: Cluster) -> None:
    admin, prefix = cluster.connect_client().admin, generate_name()
    names = [f"{prefix}_{suffix}" for suffix in ("a", "a1", "b1", "b2", "b3", "c", "d")]
    admin.command("createDatabase", names[1], region="eu-west")
    reply = admin.command("createDatabases", names, region="us-east")
    assert (reply["n"], [(error["name"], error["code"]) for error in reply["errors"]]) == (6, [(names[1], 48)])
    assert [item["name"] for item in admin.command("listDatabases", prefix=prefix)["databases"]] == names
    reply = admin.command(
        "listDatabases", filter={"name": {"$regex": f"^{prefix}"}, "region": "eu-west"}, nameOnly=True
    )
    assert reply["databases"] == [{"name": names[1]}]

    client = connect_new_user(cluster, {f"{prefix}_{pattern}": "read" for pattern in ("d", "b2", "b*", "a", "missing")})
    pages = [client.admin.command("listDatabases", limit=2)]
    while "next" in pages[-1]:
        pages.append(client.admin.command("listDatabases", limit=2, after=pages[-1]["next"]))
    suffixes = [[item["name"].removeprefix(f"{prefix}_") for item in page["databases"]] for page in pages]
    assert suffixes == [["a", "b1"], ["b2", "b3"], ["d"]]
    reply = client.admin.command("moveDatabases", [names[0], "a.b"], toRegion="eu-west")
    assert (reply["n"], [error["code"] for error in reply["errors"]]) == (0, [13, 73])


def test_create_database_on_first_write(cluster: Cluster) -> None:
    prefix = generate_name()
    client = connect_new_user(cluster, {f"{prefix}*": "readWrite"}, autoCreateRegion="eu-west")
    database = client[prefix]
    with expect_error(26, prefix):
        cluster.connect_client()[prefix].entries.insert_one({})
    assert (database.entries.find_one(), database.list_collection_names()) == (None, [])
    assert database.entries.delete_many({}).deleted_count == 0
    database.entries.drop()
    assert client.list_database_names() == []

    assert database.command("insert", "entries", documents=[{"_id": 1}])["homeRegion"] == "eu-west"
    with client.start_session() as session, session.start_transaction():
        assert client[f"{prefix}_2"].entries.find_one(session=session) is None
        client[f"{prefix}_2"].entries.insert_one({}, session=session)
    assert [client[name].entries.count_documents({}) for name in client.list_database_names()] == [1, 1]


def test_keep_transaction_and_cursor_out_of_recreated_database(cluster: Cluster, database: Database) -> None:
    database.entries.insert_many([{"_id": index} for index in range(10)])
    cursor = database.entries.find(batch_size=2)
    next(cursor)
    with database.client.start_session() as session:
        session.start_transaction()
        database.entries.insert_one({"_id": "old"}, session=session)
        other_client = cluster.connect_client("eu-west")
        other_client.drop_database(database.name)
        other_client.admin.command("createDatabase", database.name, region="us-east")
        database.entries.insert_one({"_id": "new"})
        with expect_error(26, "dropped"):
            session.commit_transaction()
    with expect_error(26, "dropped"):
        list(cursor)
    assert list(database.entries.find()) == [{"_id": "new"}]


def test_list_and_kill_transaction(cluster: Cluster, database: Database) -> None:
    client = cluster.connect_client(front_index=0)
    with client.start_session() as session:
        session.start_transaction()
        client[database.name].entries.insert_one({}, session=session)
        operations = client.admin.command("currentOp")["inprog"]
        assert [operation["lsid"] for operation in operations if operation["ns"] == database.name] == [
            session.session_id
        ]
        client.admin.command("killSessions", [session.session_id])
        with expect_error(251):
            session.commit_transaction()
    assert database.entries.find_one() is None


def test_apply_unacknowledged_write(database: Database) -> None:
    database.entries.with_options(write_concern=WriteConcern(w=0)).insert_one({"_id": 1})
    assert wait_until(database.entries.find_one, "the write is visible") == {"_id": 1}


def test_describe_users_and_cluster(cluster: Cluster) -> None:
    admin, name = cluster.connect_client().admin, generate_name()
    roles = [{"role": "read", "db": "user_*"}]
    users = [{"user": name + suffix, "pwd": "password", "roles": roles} for suffix in ("", "_2")]
    assert admin.command("createUsers", users)["n"] == 2
    own_description = cluster.connect_client(username=name, password="password").admin.command("usersInfo", name)
    expected = {"_id": f"admin.{name}", "user": name, "db": "admin", "roles": roles, "mechanisms": ["SCRAM-SHA-256"]}
    assert own_description["users"] == [expected]
    status = admin.command("describeCluster")
    assert status["catalog"]["userCount"] == len(admin.command("usersInfo")["users"])
    assert {region["name"]: len(region["stores"]) for region in status["regions"]} == dict.fromkeys(cluster.regions, 3)


def test_list_contended_database(database: Database) -> None:
    database.counters.insert_one({"_id": 0, "value": 0})
    with database.client.start_session() as session:
        session.start_transaction()
        database.counters.find_one_and_update({}, {"$inc": {"value": 1}}, session=session)
        database.counters.update_one({}, {"$inc": {"value": 1}})
        with expect_error(112):
            session.commit_transaction()
    reply = database.client.admin.command("listContendedDatabases")
    assert {item["name"]: item["conflictCount"] for item in reply["databases"]}[database.name] == 1


@pytest.mark.parametrize(
    ("command", "code", "message_pattern"),
    [
        ({"createDatabase": "a.b", "region": "us-east"}, 73, "a.b"),
        ({"createDatabase": "admin", "region": "us-east"}, 73, "reserved"),
        ({"createDatabase": "name"}, 2, "region"),
        ({"createDatabase": "name", "region": "mars"}, 2, "mars"),
        ({"createDatabase": "name", "region": "us-east", "shema": "x"}, 72, "shema"),
        ({"moveDatabase": 5, "toRegion": "us-east"}, 14, "moveDatabase"),
        ({"describeDatabase": "missing"}, 26, "missing"),
        ({"createUser": "name", "pwd": "password", "roles": ["clusterAdmin"]}, 31, "clusterAdmin"),
        ({"createUser": "name", "pwd": "password", "roles": [{"role": "root", "db": "user_1"}]}, 31, "user_1"),
        ({"createUser": "name", "pwd": "", "roles": []}, 2, "password"),
        ({"insert": "entries", "documents": [{}]}, 73, "reserved"),
        ({"find": "entries", "readConcern": {"level": "snapshot"}}, 72, "snapshot"),
        ({"configureFailPoint": "failCommand", "mode": "off"}, 59, "configureFailPoint"),
    ],
)
def test_name_the_cause_of_a_rejection(cluster: Cluster, command: Document, code: int, message_pattern: str) -> None:
    with expect_error(code, message_pattern):
        cluster.connect_client().admin.command(command)
