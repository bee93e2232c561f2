"""Sign-up services, monitors, backups and restores run without `root`, and every control command is logged."""

from pathlib import Path

from audit_log import list_audit_records
from control import PASSWORD, create_user, expect_error
from harness import REGIONS, Client, Cluster, Database, Document, generate_name, wait_until


def connect_user(cluster: Cluster, user: str, password: str = PASSWORD) -> Client:
    return cluster.connect_client(username=user, password=password)


def connect_role(cluster: Cluster, role: str) -> Client:
    return connect_user(cluster, create_user(cluster.connect_client(), role, "admin"))


def expect_unauthorized(client: Client, commands: list[Document]) -> None:
    for command in commands:
        with expect_error(13):
            client.admin.command(command)


def test_user_admin_manages_only_users_within_its_prefix(cluster: Cluster) -> None:
    root, prefix, service_name = cluster.connect_client(), generate_name("tenant"), generate_name("sign_up")
    roles = [{"role": role, "db": f"{prefix}*"} for role in ("userAdmin", "readWrite")]
    root.admin.command("createUser", service_name, pwd=PASSWORD, roles=roles)
    root.admin.command("createDatabase", f"{prefix}_1", region=REGIONS[0])
    service, user, own_role = (
        connect_user(cluster, service_name),
        generate_name(),
        {"role": "read", "db": f"{prefix}_1"},
    )
    outsider = create_user(root, "read", "user_*")

    service.admin.command("createUser", user, pwd=PASSWORD, roles=[own_role])
    service.admin.command("updateUser", user, pwd="changed")
    assert connect_user(cluster, user, "changed")[f"{prefix}_1"].entries.find_one() is None
    assert {item["user"] for item in service.admin.command("usersInfo")["users"]} == {service_name, user}
    excessive_roles = [
        {"role": "dbOwner", "db": f"{prefix}_1"},
        {"role": "read", "db": "*"},
        roles[0],
        "root",
        "backup",
    ]
    for role in excessive_roles:
        new_user = {"createUser": generate_name(), "pwd": PASSWORD, "roles": [own_role, role]}
        expect_unauthorized(service, [new_user, {"updateUser": user, "roles": [role]}])
    for name in ("root", outsider, service_name):
        changes: list[Document] = [{"updateUser": name, "pwd": "taken"}, {"updateUser": name, "roles": [own_role]}]
        expect_unauthorized(service, [*changes, {"dropUser": name}])
    expect_unauthorized(service, [{"updateUser": user, "autoCreateRegion": REGIONS[0]}, {"describeCatalog": 1}])
    expect_unauthorized(service, [{"usersInfo": user, "showCredentials": True}])
    service.admin.command("dropUser", user)


def test_monitor_sees_the_cluster_but_no_data(cluster: Cluster, database: Database) -> None:
    monitor = connect_role(cluster, "clusterMonitor")
    for name in ("describeCluster", "listMoves", "listSchemas", "listSchemaFailures", "listContendedDatabases"):
        monitor.admin.command(name)
    monitor.admin.command("serverStatus")
    assert database.name in monitor.list_database_names()
    assert monitor.admin.command("describeDatabase", database.name)["region"] == REGIONS[0]
    with expect_error(13):
        monitor[database.name].entries.find_one()
    changes: list[Document] = [
        {"moveDatabase": database.name, "toRegion": REGIONS[1]},
        {"configureRegion": REGIONS[0], "minShards": 1},
        {"applySchema": generate_name(), "collections": {}, "expectedVersion": 0},
        {"stageDatabase": generate_name(), "region": REGIONS[0]},
    ]
    expect_unauthorized(monitor, [*changes, {"usersInfo": 1}, {"dropUser": "root"}])


def test_exported_user_logs_in_after_its_import(cluster: Cluster, database: Database) -> None:
    backup, restore = connect_role(cluster, "backup"), connect_role(cluster, "restore")
    user = create_user(database.client, "readWrite", database.name)
    assert "credentials" not in backup.admin.command("usersInfo", user)["users"][0]
    exported = backup.admin.command("usersInfo", user, showCredentials=True)["users"][0]
    database.client.admin.command("dropUser", user)

    verifier = exported["credentials"]["SCRAM-SHA-256"]
    for field, value in [("salt", "?"), ("storedKey", "AAAA"), ("iterationCount", 1)]:
        with expect_error(2, field):
            restore.admin.command(
                "createUser", user, credentials={"SCRAM-SHA-256": {**verifier, field: value}}, roles=[]
            )
    restore.admin.command("createUser", user, credentials=exported["credentials"], roles=exported["roles"])
    connect_user(cluster, user)[database.name].entries.insert_one({"_id": 1})

    assert backup[database.name].entries.find_one() == {"_id": 1}
    with expect_error(13):
        backup[database.name].entries.insert_one({})
    with expect_error(13):
        restore[database.name].entries.find_one()
    expect_unauthorized(backup, [{"dropUser": user}, {"stageDatabase": database.name, "replace": True}])
    new_root = {"createUser": generate_name(), "pwd": PASSWORD, "roles": ["root"]}
    expect_unauthorized(restore, [new_root, {"updateUser": user, "pwd": "x"}, {"applySchema": "a", "collections": {}}])


def test_staged_database_is_invisible_until_its_switch(cluster: Cluster) -> None:
    live, restore = cluster.create_database(REGIONS[1]), connect_role(cluster, "restore")
    live.entries.insert_one({"_id": "old"})
    tenant = connect_user(cluster, create_user(live.client, "dbOwner", "*"))
    staged_name = restore.admin.command("stageDatabase", live.name, replace=True, defaultRegion=REGIONS[0])[
        "stagedName"
    ]
    restore[staged_name].entries.insert_one({"_id": "new"})

    assert [name for name in live.client.list_database_names() if live.name in name] == [live.name]
    with expect_error(13):
        tenant[staged_name].entries.find_one()
    with expect_error(73):
        restore.admin.command("moveDatabase", staged_name, toRegion=REGIONS[0])
    assert tenant[live.name].entries.distinct("_id") == ["old"]
    assert restore.admin.command("commitStagedDatabase", staged_name)["region"] == REGIONS[1]
    for database in (live, tenant[live.name]):
        assert database.entries.distinct("_id") == ["new"]


def test_control_commands_are_logged_without_secrets(cluster: Cluster) -> None:
    user, secret = generate_name("app"), generate_name("secret")
    cluster.connect_client().admin.command("createUser", user, pwd=secret, roles=[])
    with expect_error(13):
        connect_user(cluster, user, secret).admin.command("updateUser", "root", password=secret)

    records = wait_until(lambda: list_audit_records(cluster, user=user), "the command is logged")
    assert [(record["command"], record["outcome"]) for record in records] == [("updateUser", "Unauthorized")]
    assert list_audit_records(cluster, user="root", outcome="ok", arguments=f'{{createUser: "{user}", roles: []}}')
    assert not any(secret in Path(node.log_file).read_text() for node in cluster.list_nodes())
