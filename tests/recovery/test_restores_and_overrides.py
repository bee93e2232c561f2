# mypy: disable-error-code="arg-type, func-returns-value, index, operator, union-attr, var-annotated"
"""Checks retries across restores and drops, recovery from lost commits, and the audit log.

The tests `two_databases_*` need `node` on PATH and the package mongodb 7.10 in NODE_PATH.
LOST_MOVE_WAIT_SECONDS (default: 15) is how long `known_7_*` waits after the catalog's recovery.
The tests `timestamp_after_restore*` need `cc` on PATH.
"""

import asyncio
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from bson import Int64
from pymongo import MongoClient
from pymongo.errors import PyMongoError

from bootstrap import declare_lost_nodes, start_cluster_init
from documents import SMALL_DATABASE_LIMIT
from faults.deployment import Deployment
from faults.fronts import list_front_ports
from faults.network import ProxiedNetwork
from faults.tcp_proxy import DROP_REPLY, FORWARD, Proxy
from faults.wire_client import Connection, create_session_id, get_code
from harness import PASSWORD, PROGRAM_DIRECTORY, Client, Cluster, assert_promise, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_rejection, is_server_error
from scenarios.catalog_nodes import SHORT_RTT, list_catalog_names, stop_catalog_during_move
from scenarios.overrides import SLOW_FILTER, find_leader

CLIENT_PROXY_PORT_OFFSET = 900


def start_node(cluster: Cluster, name: str, *arguments: object) -> None:
    config_path = cluster.directory / "config" / f"{name}.toml"
    cluster.start_process(cluster.get_node(name).role, "--config", config_path, *arguments)


def start_survivor(cluster: Cluster, name: str, lost_nodes: Sequence[str]) -> None:
    start_node(cluster, name, *declare_lost_nodes(cluster.binary, cluster.directory / name, lost_nodes))


def kill_proxied_nodes(network: ProxiedNetwork, names: Sequence[str]) -> None:
    for name in names:
        network.processes[name].kill()
        network.processes[name].wait()


def wait_for_success(description: str, function: Callable[..., Any], *arguments: Any) -> None:
    require_condition(poll_until(lambda: capture_status(function, *arguments) == "ok", 40), description)


def start_client_proxy(cluster: Cluster, front_ports: Sequence[int], **options: Any) -> str:
    """Return a URI with which the user ada connects through a new round-robin proxy."""
    proxy = Proxy(cluster.base_port + CLIENT_PROXY_PORT_OFFSET, front_ports, **options)
    cluster.cleanup.callback(proxy.close)
    return f"mongodb://ada:{PASSWORD}@127.0.0.1:{proxy.port}/?authSource=admin"


def build_reply_dropper(command_name: str) -> Callable[[dict[str, Any]], str]:
    """Return a `select_action` that drops the reply to the first `command_name`."""
    actions = iter([DROP_REPLY])
    return lambda command: next(actions, FORWARD) if command_name in command else FORWARD


def connect_to_uri(cluster: Cluster, uri: str) -> Client:
    return cluster.cleanup.enter_context(MongoClient(uri, socketTimeoutMS=45_000, serverMonitoringMode="poll"))


def copy_database_in_place(cluster: Cluster, *restore_arguments: object) -> None:
    """Replace user_a with a new backup of itself."""
    path = cluster.temporary_directory / "user_a.backup"
    cluster.run_cli("backup", "user_a", "--output", path)
    cluster.run_cli("restore", "user_a", "--input", path, "--drop", *restore_arguments)


@pytest.mark.slow
@pytest.mark.parametrize("restores_database", [True, False], ids=["trigger", "control"])
def test_driver_retry_across_restore(small_cluster: Cluster, restores_database: bool) -> None:
    """An $inc whose reply is lost is applied once, although backup and restore --drop precede the driver's retry.

    Control: the same without the restore.
    """
    entries = small_cluster.create_named_database().entries
    entries.insert_one({"_id": 0, "balance": 0})
    small_cluster.create_user("ada", "readWrite", "user_a")
    uri = start_client_proxy(
        small_cluster,
        list_front_ports(small_cluster),
        select_action=build_reply_dropper("update"),
        before_close=lambda: restores_database and copy_database_in_place(small_cluster),
    )
    status = capture_status(
        connect_to_uri(small_cluster, uri).user_a.entries.update_one, {"_id": 0}, {"$inc": {"balance": 1}}
    )
    balance = entries.find_one()["balance"]
    assert balance == 1, f"one $inc by 1: {status}; balance={balance}"


def run_with_held_reply(
    cluster: Cluster, network: ProxiedNetwork, write: Callable[[], Any], action: Callable[[], Any]
) -> Any:
    """Hold the leader's reply to eu-west's front from `write`, which sets balance=1, until `action` has run."""
    leader = find_leader(cluster)
    network.is_cut = lambda sender, receiver: (sender, receiver) == (leader, "eu-west-front-0")
    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(write)
        is_applied = poll_until(lambda: cluster.client.user_a.entries.find_one({"balance": 1}), 5, 0.01)
        require_condition(is_applied and not outcome.done(), "the write is applied, and its reply is held")
        action()
        network.discard_held_bytes()
        network.heal_links()
        return outcome.result()


def start_balanced_network(cluster: Cluster) -> ProxiedNetwork:
    network = ProxiedNetwork(cluster)
    # The leaders are balanced within this time.
    time.sleep(8)
    cluster.create_named_database()
    return network


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
@pytest.mark.parametrize("restores_database", [True, False], ids=["trigger", "control"])
def test_front_resend_across_restore(small_cluster: Cluster, restores_database: bool) -> None:
    """An $inc that the client sends once is applied once, although the front resends it after restore --drop.

    Control: the same without the restore.
    """
    network, entries = (
        start_balanced_network(small_cluster),
        small_cluster.connect_client("eu-west", retryWrites=False).user_a.entries,
    )
    entries.insert_one({"_id": 0, "balance": 0})
    status = run_with_held_reply(
        small_cluster,
        network,
        lambda: capture_status(entries.update_one, {"_id": 0}, {"$inc": {"balance": 1}}),
        lambda: restores_database and copy_database_in_place(small_cluster),
    )
    balance = entries.find_one()["balance"]
    assert balance == 1, f"one $inc by 1: {status}; balance={balance}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
@pytest.mark.parametrize("restores_database", [True, False], ids=["trigger", "control"])
def test_commit_across_restore(small_cluster: Cluster, restores_database: bool) -> None:
    """A commit that the restored database holds, and whose reply was lost, is reported as committed or as unknown.

    Control: the same without the restore.
    """
    network, client = start_balanced_network(small_cluster), small_cluster.connect_client("eu-west")
    session = small_cluster.cleanup.enter_context(client.start_session())
    session.start_transaction()
    client.user_a.entries.insert_one({"_id": 0, "balance": 1}, session=session)

    def commit_transaction() -> tuple[bool, str]:
        try:
            session.commit_transaction()
        except PyMongoError as error:
            return error.has_error_label("UnknownTransactionCommitResult"), str(error)[:260]
        return True, "ok"

    is_correct, status = run_with_held_reply(
        small_cluster, network, commit_transaction, lambda: restores_database and copy_database_in_place(small_cluster)
    )
    description = f"commit: {status}; documents: {list(client.user_a.entries.find())}"
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
@pytest.mark.parametrize("uses_restore", [True, False], ids=["trigger", "control"])
def test_timestamp_after_restore(small_cluster: Cluster, uses_restore: bool) -> None:
    """Generated timestamps increase across a restore into a region whose clocks are 30 s behind.

    Control: the same across a move into that region.
    """
    library_path = small_cluster.temporary_directory / "slow_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, PROGRAM_DIRECTORY / "leads_slow_clock.c"], check=True)
    names = [f"eu-west-store-{index}" for index in range(3)]
    small_cluster.kill_running_nodes(*names)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library_path)):
        for name in names:
            start_node(small_cluster, name)
    wait_for_success("eu-west serves", small_cluster.create_named_database, "probe", "eu-west")
    entries, update = (
        small_cluster.create_named_database().entries,
        {"$currentDate": {"version": {"$type": "timestamp"}}},
    )
    entries.update_one({"_id": 0}, update, upsert=True)
    if uses_restore:
        copy_database_in_place(small_cluster, "--region", "eu-west")
    else:
        small_cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    entries.update_one({"_id": 1}, update, upsert=True)
    first, second = (document["version"] for document in entries.find())
    assert first < second, f"first={first}; second={second}"


def run_resend_after_drop(cluster: Cluster, **user_options: Any) -> None:
    network, roles = start_balanced_network(cluster), [{"role": "dbOwner", "db": "user_*"}]
    cluster.client.admin.command("createUser", "ada", pwd=PASSWORD, roles=roles, **user_options)
    entries = cluster.connect_client("eu-west", username="ada", password=PASSWORD, retryWrites=False).user_a.entries
    entries.insert_one({"_id": 0})
    status = run_with_held_reply(
        cluster,
        network,
        lambda: capture_status(entries.insert_one, {"_id": "private", "balance": 1}),
        lambda: cluster.client.drop_database("user_a"),
    )
    document = capture_outcome(cluster.client.user_a.entries.find_one)
    is_listed = "user_a" in cluster.client.list_database_names()
    assert not is_listed, f"insert: {status}; after dropDatabase is_listed={is_listed}, and find gives {document}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_resend_recreates_dropped_database(small_cluster: Cluster) -> None:
    """With autoCreateRegion, an insert that was applied before dropDatabase does not create the database again."""
    run_resend_after_drop(small_cluster, autoCreateRegion="eu-west")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
def test_resend_recreates_dropped_database_control(small_cluster: Cluster) -> None:
    """The same without autoCreateRegion."""
    run_resend_after_drop(small_cluster)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=SHORT_RTT)
@pytest.mark.parametrize("front_count", [2, 1], ids=["trigger", "control"])
def test_two_databases_through_two_fronts(small_cluster: Cluster, front_count: int) -> None:
    """A transaction whose concurrent first statements name two databases does not commit behind a TCP load balancer.

    Control: the same with one front behind the load balancer.
    """
    collections = [small_cluster.create_named_database(name).entries for name in ("user_a", "user_b")]
    small_cluster.create_user("ada", "readWrite", "user_*")
    uri = (
        start_client_proxy(small_cluster, list_front_ports(small_cluster)[:front_count]) + "&serverMonitoringMode=poll"
    )
    command = ["node", PROGRAM_DIRECTORY / "leads_two_databases.js", uri]
    outcomes = Counter(json.loads(subprocess.run(command, capture_output=True, check=True, timeout=90).stdout))
    ids = [entries.distinct("_id") for entries in collections]
    assert not outcomes["ok"] and not any(ids), f"withTransaction: {dict(outcomes)}; ids in user_a and user_b: {ids}"


@pytest.mark.manual
@pytest.mark.parametrize("name_bytes", [63, 62], ids=["trigger", "control"])
def test_long_staged_name_in_token(small_cluster: Cluster, name_bytes: int) -> None:
    """A front survives transactions on the staged copy of a name of 63 bytes, after 4,096 elections of the catalog.

    Raise the integers of a recovery token: history 4,096, term 128, log index 16,384 and serial 16,384.

    Control: the same with a name of 62 bytes.
    """
    small_cluster.kill_running_nodes()
    directory = small_cluster.temporary_directory / "deployment"
    directory.mkdir()
    deployment = Deployment(small_cluster.binary, directory, small_cluster.base_port + 500, small_cluster.cleanup)
    deployment.catalog_regions[deployment.define_node("catalog-0", "catalog")] = "us-east"
    store, front = deployment.define_region("us-east", store_count=1)
    deployment.write_configuration()
    deployment.bootstrap_cluster()
    require_condition(deployment.wait_until_ready(front), "the front serves")
    client, name = deployment.create_client(serverSelectionTimeoutMS=2000), "a" * name_bytes
    for _ in range(130):
        deployment.stop_nodes([store])
        deployment.start_node(store)
        require_condition(deployment.wait_until_ready(store), "the store serves")
    client.admin.command("applySchema", "journal", collections={})

    def read_history_number() -> int:
        return (
            int(client.admin.command("stageDatabase", "probe", region="us-east")["stagedName"].split("*")[1], 16) >> 40
        )

    while (history_number := read_history_number()) < 4096:
        print(time.strftime("%T"), "history", history_number, file=sys.stderr)
        for _ in range(min(200, 4096 - history_number)):
            deployment.stop_nodes(["catalog-0"])
            (directory / "catalog-0.log").unlink()
            deployment.start_node("catalog-0")
            poll_until(
                lambda: any("leadership started" in line for line in deployment.read_log("catalog-0")), 10, 0.003
            )
            time.sleep(0.004)
    client.admin.command("createDatabase", name, region="us-east")
    staged_name = client.admin.command("stageDatabase", name, schema="journal", replace=True)["stagedName"]
    with client.start_session() as session:
        for transaction_count in range(20_000):
            if transaction_count % 1000 == 0:
                client.admin.command("renewStagedDatabase", staged_name)
            session.start_transaction()
            reply = capture_outcome(
                client[f"{staged_name}*"].command, "insert", "entries", documents=[{}], session=session
            )
            if isinstance(reply, Failure):
                break
            session.commit_transaction()
    time.sleep(1)
    outcome = reply if isinstance(reply, Failure) else f"a token of {len(reply['recoveryToken']['v2'])} bytes"
    exit_code, panics = (
        deployment.processes[front].poll(),
        [line[:330] for line in deployment.read_log(front) if "panic" in line],
    )
    print(f"transaction {transaction_count}: {outcome}; the front's exit_code={exit_code}; {panics[:1]}")
    assert exit_code is None


def run_schema_without_validator(cluster: Cluster, **declaration: Any) -> None:
    admin = cluster.client.admin
    admin.command("applySchema", "journal", collections={})
    database = cluster.create_named_database(schema="journal")
    entries = database.create_collection("entries", validator={"$jsonSchema": {"required": ["owner"]}})
    require_condition(is_rejection(capture_status(entries.insert_one, {})), "the collection's validator applies")
    declaration["indexes"] = [{"key": {"owner": 1}, "name": "by_owner"}]
    schema_status = capture_status(admin.command, "applySchema", "journal", collections={"entries": declaration})
    status = capture_status(entries.insert_one, {})
    is_correct = is_rejection(status)
    description = f"applySchema: {schema_status}; violating insert: {status}; options={entries.options()}"
    assert is_correct, description


@pytest.mark.slow
def test_schema_with_only_validation_level(small_cluster: Cluster) -> None:
    """A schema that declares validationLevel "strict" and no validator leaves the collection's own
    validator in force."""
    run_schema_without_validator(small_cluster, validationLevel="strict")


@pytest.mark.slow
def test_schema_with_only_validation_level_control(small_cluster: Cluster) -> None:
    """The same without validationLevel."""
    run_schema_without_validator(small_cluster)


@pytest.mark.slow
@pytest.mark.parametrize(
    "overrides_quorum",
    [
        pytest.param(
            True,
            id="trigger",
            marks=pytest.mark.known_issue("--lost-nodes can apply an aborted commit", is_deterministic=False),
        ),
        pytest.param(False, id="control"),
    ],
)
def test_aborted_commit_after_override(small_cluster: Cluster, overrides_quorum: bool) -> None:
    """A commit that got 251 is not applied after its cut-off leader is restarted with --lost-nodes.

    Control: the same if the partition heals instead.
    """
    network, entries = start_balanced_network(small_cluster), small_cluster.client.user_a.entries
    entries.insert_one({"_id": "committed"})
    leader = find_leader(small_cluster)
    followers = [name for name in network.nodes if "store" in name and name != leader]
    with small_cluster.client.start_session() as session:
        session.start_transaction()
        entries.insert_one({"_id": "aborted"}, session=session)
        network.is_cut = lambda *names: leader in names and any(name in followers for name in names)
        status = capture_status(session.commit_transaction)
    require_condition(status != "ok", "the cut-off leader does not commit")
    if overrides_quorum:
        kill_proxied_nodes(network, [*followers, leader])
    network.discard_held_bytes()
    network.heal_links()
    if overrides_quorum:
        start_survivor(small_cluster, leader, followers)
    time.sleep(3)
    wait_for_success("user_a serves", entries.find_one)
    ids = entries.distinct("_id")
    assert_promise(status.code not in (112, 251) or "aborted" not in ids, f"commit: {status}; ids={ids}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("loses_catalog_disks", [True, False], ids=["trigger", "control"])
def test_two_homes(small_cluster: Cluster, loses_catalog_disks: bool) -> None:
    """One region accepts writes after the source (by --lost-nodes) and the catalog have lost the same move.

    Control: the same if the catalog keeps its disks.
    """
    small_cluster.create_named_database("probe", "ap-south")
    entries, admin = small_cluster.create_named_database(region="eu-west").entries, small_cluster.client.admin
    entries.insert_one({"_id": "before"})
    clients = {region: small_cluster.connect_client(region) for region in ("eu-west", "ap-south")}
    time.sleep(1)
    small_cluster.kill_running_nodes("eu-west-store-2")
    time.sleep(3)
    clients["ap-south"].user_a.entries.find_one()
    stop_catalog_during_move(small_cluster, "eu-west", "ap-south")
    is_moved = poll_until(lambda: "homeRegion" not in clients["ap-south"].user_a.command("find", "entries"), 10)
    require_condition(is_moved, "ap-south serves user_a")
    small_cluster.kill_running_nodes("eu-west-store-0", "eu-west-store-1")
    start_survivor(small_cluster, "eu-west-store-2", ["eu-west-store-0", "eu-west-store-1"])
    for name in list_catalog_names(small_cluster):
        if loses_catalog_disks:
            shutil.rmtree(small_cluster.directory / name)
        start_node(small_cluster, name)
    if loses_catalog_disks:
        start_cluster_init(small_cluster, "--catalog")
    wait_for_success("the catalog serves", admin.command, "listMoves")
    # The catalog scans the shards for lost moves after 10 s, and again after 240 s.
    time.sleep(float(os.environ.get("LOST_MOVE_WAIT_SECONDS", "15")))
    statuses = [capture_status(client.user_a.entries.insert_one, {"_id": region}) for region, client in clients.items()]
    ids = {region: capture_outcome(client.user_a.entries.distinct, "_id") for region, client in clients.items()}
    is_correct = statuses != ["ok", "ok"] or ids["eu-west"] == ids["ap-south"]
    home = admin.command("describeDatabase", "user_a")["region"]
    assert is_correct, f"inserts: {statuses}; ids by front: {ids}; the catalog names {home}"


def read_with_password(cluster: Cluster, password: str) -> str | Failure:
    return capture_status(cluster.connect_client(username="ada", password=password).user_a.entries.find_one)


def build_roles(*database_names: str) -> list[dict[str, str]]:
    return [{"role": "readWrite", "db": name} for name in database_names]


def lose_user_commands(cluster: Cluster, commands: Sequence[dict[str, Any]]) -> ProxiedNetwork:
    """Make ap-south's directory the only holder of `commands` on ada, and recover an empty catalog without it."""
    network, admin, catalog_names = ProxiedNetwork(cluster), cluster.client.admin, list_catalog_names(cluster)
    cluster.create_named_database()
    admin.command("createUser", "ada", pwd=PASSWORD, roles=build_roles("user_a", "user_b", "user_c"))
    remote_admin = cluster.connect_client("ap-south").admin
    remote_admin.command("listMoves")
    time.sleep(1)
    region_names = {name for name in network.nodes if network.get_region(name) == "ap-south"} - set(catalog_names)
    network.is_cut = lambda *names: sum(name in region_names or name in catalog_names for name in names) == 1
    for command in commands:
        status = capture_status(remote_admin.command, {**command, "maxTimeMS": 700})
        require_condition(is_server_error(status), f"the command has an unknown outcome, but status={status}")
    kill_proxied_nodes(network, catalog_names)
    network.discard_held_bytes()
    network.is_cut = lambda *names: sum(name in region_names for name in names) == 1
    for name in catalog_names:
        shutil.rmtree(cluster.directory / name)
        network.start_node(name)
    start_cluster_init(cluster, "--catalog", "--lost-regions", "ap-south")
    wait_for_success("the catalog serves", admin.command, "listMoves")
    return network


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SHORT_RTT)
@pytest.mark.parametrize("has_lost_update", [True, False], ids=["trigger", "control"])
def test_lost_update_overrides_later_grant(small_cluster: Cluster, has_lost_update: bool) -> None:
    """Four roles that were acknowledged after a catalog loss survive an updateUser that had timed out before it.

    Control: the same without the earlier updateUser.
    """
    network = lose_user_commands(
        small_cluster, [{"updateUser": "ada", "roles": build_roles("user_b")}] * has_lost_update
    )
    admin, roles = small_cluster.client.admin, build_roles("user_a", "user_b", "user_c", "user_d")
    admin.command("updateUser", "ada", roles=roles)
    network.heal_links()
    time.sleep(12)
    names = [role["db"] for role in admin.command("usersInfo", "ada")["users"][0]["roles"]]
    description = f"ada has roles on {names}; find in user_a: {read_with_password(small_cluster, PASSWORD)}"
    assert len(names) == len(roles), description


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SHORT_RTT)
@pytest.mark.parametrize(
    "lost_command", [{"dropUser": "ada"}, {"updateUser": "ada", "pwd": "lost-password"}], ids=["trigger", "control"]
)
def test_lost_drop_user_overrides_later_update(small_cluster: Cluster, lost_command: dict[str, Any]) -> None:
    """A dropUser that timed out before a catalog loss does not take effect after a later, acknowledged password change.

    Control: the same for a password change instead of the dropUser.
    """
    network = lose_user_commands(small_cluster, [lost_command])
    small_cluster.client.admin.command("updateUser", "ada", pwd="new-password")
    network.heal_links()
    time.sleep(12)
    status = read_with_password(small_cluster, "new-password")
    description = (
        f"find: {status}; users named ada: {len(small_cluster.client.admin.command('usersInfo', 'ada')['users'])}"
    )
    assert status == "ok", description


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SHORT_RTT)
@pytest.mark.parametrize("has_later_revocation", [True, False], ids=["trigger", "control"])
def test_skipped_revocation(small_cluster: Cluster, has_later_revocation: bool) -> None:
    """A password change that only a returning region holds is repeated, although a role was removed meanwhile.

    Control: the same without the role removal.
    """
    network = lose_user_commands(small_cluster, [{"updateUser": "ada", "pwd": "new-password"}])
    if has_later_revocation:
        small_cluster.client.admin.command("updateUser", "ada", roles=build_roles("user_a"))
    network.heal_links()
    time.sleep(12)
    old_status, new_status = (
        read_with_password(small_cluster, PASSWORD),
        read_with_password(small_cluster, "new-password"),
    )
    assert old_status != "ok", f"old password: {old_status}; new password: {new_status}"


def run_raw_command(cluster: Cluster, user: str, command: dict[str, Any]) -> dict[str, Any]:
    """Send `command` once to user_a, with the session fields that it has."""

    async def send_command() -> dict[str, Any]:
        connection = Connection(list_front_ports(cluster)[0], user, PASSWORD)
        try:
            return await connection.run_command("user_a", command)
        finally:
            connection.close()

    return asyncio.run(send_command())


def store_large_replies(cluster: Cluster, reply_count: int, reuses_session: bool) -> Counter[int]:
    """As ada, run findAndModify commands that change nothing and return 10 MB. Return the counts of their codes."""
    cluster.create_user("ada", "readWrite", "user_a").user_a.files.insert_one(
        {"_id": 0, "body": os.urandom(10_000_000)}
    )
    command, session_id = (
        {"findAndModify": "files", "query": {"_id": 0}, "update": {"$unset": {"absent": 1}}},
        create_session_id(),
    )
    return Counter(
        get_code(
            run_raw_command(
                cluster,
                "ada",
                {
                    **command,
                    "lsid": session_id if reuses_session else create_session_id(),
                    "txnNumber": Int64(index + 1),
                },
            )
        )
        for index in range(reply_count)
    )


ONE_SMALL_STORE = (
    "--stores",
    "1",
    *SMALL_DATABASE_LIMIT,
    "--set",
    "raft_log.checkpoint_log_bytes=67108864",
    "--set",
    "raft_log.max_retained_log_bytes=134217728",
)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ONE_SMALL_STORE)
@pytest.mark.parametrize("reuses_session", [False, True], ids=["trigger", "control"])
def test_disk_usage_of_replies(small_cluster: Cluster, reuses_session: bool) -> None:
    """A database with a limit of 20 MB uses under 600 MiB of disk after findAndModify in 90 sessions.

    Control: the same with all commands in one session.
    """
    small_cluster.create_named_database()
    codes = store_large_replies(small_cluster, 90, reuses_session)

    def measure_usage_mb() -> int:
        output = subprocess.run(
            ["du", "-sm", small_cluster.directory / "us-east-store-0"], capture_output=True, check=False
        ).stdout
        return int(output.split()[0])

    is_bounded = poll_until(lambda: measure_usage_mb() < 600, 15, 1)
    description = f"codes={dict(codes)}; the store uses {measure_usage_mb()} MiB"
    assert is_bounded, description


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=ONE_SMALL_STORE)
@pytest.mark.parametrize("reuses_session", [False, True], ids=["trigger", "control"])
def test_retry_loses_outcome(small_cluster: Cluster, reuses_session: bool) -> None:
    """A retried findAndModify gets its first reply after another user's findAndModify of 10 MB in 150 sessions.

    Control: the same with the other user's commands in one session.
    """
    small_cluster.create_named_database().jobs.insert_one({"_id": 0, "payload": "only copy"})
    small_cluster.create_user("bob", "readWrite", "user_a")
    command = {"findAndModify": "jobs", "remove": True, "lsid": create_session_id(), "txnNumber": Int64(1)}
    first_reply, start_time = run_raw_command(small_cluster, "bob", command), time.monotonic()
    codes = store_large_replies(small_cluster, 150, reuses_session)
    time.sleep(3)
    reply = run_raw_command(small_cluster, "bob", command)
    assert reply == first_reply, (
        f"codes={dict(codes)}; bob's retry after {time.monotonic() - start_time:.0f} s: {reply}"
    )


def fill_for_slow_filter(cluster: Cluster, duration_s: float) -> None:
    """Create user_a, and add documents until SLOW_FILTER takes `duration_s`."""
    entries = cluster.create_named_database().entries
    for exponent in range(12):
        entries.insert_many([{"length": 20_000} for _ in range(int(100 * 1.5**exponent))])
        start_time = time.monotonic()
        entries.count_documents(SLOW_FILTER)
        if time.monotonic() - start_time > duration_s:
            return


@pytest.mark.slow
@pytest.mark.parametrize("kills_leader", [True, False], ids=["trigger", "control"])
def test_ban_after_leader_failure(small_cluster: Cluster, kills_leader: bool) -> None:
    """A harmless read of 1 s succeeds, also for another user, although SIGKILL ends its leader once.

    Control: the same if SIGKILL ends a follower.
    """
    time.sleep(8)
    fill_for_slow_filter(small_cluster, 1)
    entries, leader = small_cluster.client.user_a.entries, find_leader(small_cluster)
    follower = next(node.name for node in small_cluster.list_nodes() if node.role == "store" and node.name != leader)
    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(capture_status, entries.count_documents, SLOW_FILTER)
        time.sleep(0.7)
        small_cluster.kill_running_nodes(leader if kills_leader else follower)
    other_status = capture_status(
        small_cluster.create_user("bob", "read", "user_a").user_a.entries.count_documents, SLOW_FILTER
    )
    is_correct = read.result() == other_status == "ok"
    description = f"read: {read.result()}; the same read by another user: {other_status}"
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.parametrize("padding_bytes", [2_000_000, 1000], ids=["trigger", "control"])
def test_cancel_overtakes_large_request(small_cluster: Cluster, padding_bytes: int) -> None:
    """maxTimeMS=200 interrupts an updateMany of over 2 s whose request has 2 MB, although a link stalls for 350 ms.

    Control: the same with a request of 1 KB.
    """
    network, database = start_balanced_network(small_cluster), small_cluster.client.user_a
    fill_for_slow_filter(small_cluster, 2)
    update = {
        "q": {**SLOW_FILTER, "text": {"$ne": "x" * padding_bytes}},
        "u": {"$set": {"is_updated": True}},
        "multi": True,
    }
    network.is_cut = lambda sender, receiver: sender == "us-east-front-0"
    status = capture_status(database.command, "update", "entries", updates=[update], maxTimeMS=200)
    time.sleep(0.1)
    network.heal_links()
    require_condition(is_server_error(status) and status.code == 50, f"maxTimeMS expires, but status={status}")
    start_time = time.monotonic()
    is_applied = poll_until(lambda: database.entries.find_one({"is_updated": True}), 12)
    assert not is_applied, (
        f"update: {status}; is_applied={is_applied} {time.monotonic() - start_time:.1f} s after the error"
    )


@pytest.mark.cluster_settings(arguments=["--enable-test-commands"])
@pytest.mark.parametrize(
    "loses_reply", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_restore_with_lost_reply_and_overload(small_cluster: Cluster, loses_reply: bool) -> None:
    """A restore succeeds although an insert loses its reply, and its next 6 attempts get 462.

    Control: the same without the lost reply.
    """
    admin, path = small_cluster.client.admin, small_cluster.temporary_directory / "user_a.backup"
    small_cluster.create_named_database().entries.insert_many([{"_id": index} for index in range(100)])
    small_cluster.run_cli("backup", "user_a", "--output", path)
    small_cluster.client.drop_database("user_a")
    small_cluster.create_user("ada", "restore", "admin")

    def shed_inserts() -> None:
        labels = ["SystemOverloadedError", "RetryableError", "NoWritesPerformed"]
        data = {"failCommands": ["insert"], "errorCode": 462, "errorLabels": labels}
        admin.command("configureFailPoint", "failCommand", mode={"times": 6}, data=data)

    options = {"select_action": build_reply_dropper("insert"), "before_close": shed_inserts} if loses_reply else {}
    if not loses_reply:
        shed_inserts()
    environment = {
        **os.environ,
        "HEARTHDB_URI": start_client_proxy(small_cluster, list_front_ports(small_cluster), **options),
    }
    command = [small_cluster.binary, "restore", "--input", path]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120, check=False)
    document_count = capture_outcome(small_cluster.client.user_a.entries.count_documents, {})
    assert document_count == 100, f"exit code {result.returncode}: {result.stderr[:250]!r}; documents: {document_count}"


@pytest.mark.cluster_settings(arguments=["--enable-test-commands"])
@pytest.mark.parametrize(
    "overload_seconds",
    [pytest.param(130, id="trigger", marks=pytest.mark.manual), pytest.param(5, id="control", marks=pytest.mark.slow)],
)
def test_restore_with_lost_reply_and_sustained_overload(small_cluster: Cluster, overload_seconds: float) -> None:
    """A restore reports no duplicate key if an overload outlasts the 120 s for which a session repeats a retry.

    The restore's insert is applied and loses its reply. Then all inserts get 462 for `overload_seconds`.

    Control: the same with an overload of 5 s.
    """
    admin, path = small_cluster.client.admin, small_cluster.temporary_directory / "user_a.backup"
    small_cluster.create_named_database().entries.insert_many([{"_id": index} for index in range(100)])
    small_cluster.run_cli("backup", "user_a", "--output", path)
    small_cluster.client.drop_database("user_a")
    small_cluster.create_user("ada", "restore", "admin")
    timer = threading.Timer(overload_seconds, lambda: admin.command("configureFailPoint", "failCommand", mode="off"))
    small_cluster.cleanup.callback(timer.cancel)

    def shed_inserts() -> None:
        labels = ["SystemOverloadedError", "RetryableError", "NoWritesPerformed"]
        data = {"failCommands": ["insert"], "errorCode": 462, "errorLabels": labels}
        admin.command("configureFailPoint", "failCommand", mode="alwaysOn", data=data)
        timer.start()

    options = {"select_action": build_reply_dropper("insert"), "before_close": shed_inserts}
    environment = {
        **os.environ,
        "HEARTHDB_URI": start_client_proxy(small_cluster, list_front_ports(small_cluster), **options),
    }
    command = [small_cluster.binary, "restore", "--input", path]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300, check=False)
    require_condition(timer.ident is not None, "the proxy drops the insert's reply")
    document_count = capture_outcome(small_cluster.client.user_a.entries.count_documents, {})
    is_correct = (result.returncode, document_count) == (0, 100)
    print(f"exit code {result.returncode}: {result.stderr[:250]!r}; documents: {document_count}")
    assert is_correct


@pytest.mark.slow
@pytest.mark.parametrize("padding_count", [12, 6], ids=["trigger", "control"])
def test_audit_of_padded_create_users(small_cluster: Cluster, padding_count: int) -> None:
    """Some log names a user that createUsers has created after 12 failing items with 1,000 roles each.

    Control: the same after 6 such items.
    """
    roles = [{"role": "userAdmin", "db": "user_*"}, {"role": "dbOwner", "db": "user_*"}]
    small_cluster.client.admin.command("createUser", "ada", pwd=PASSWORD, roles=roles)
    # These items fail, because their roles are outside ada's pattern.
    padding = {"user": "padding", "pwd": PASSWORD, "roles": build_roles(*(f"{index:063}" for index in range(1000)))}
    users = [{**padding, "user": f"padding_{index}"} for index in range(padding_count)]
    users.append({"user": "unlogged_user", "pwd": PASSWORD, "roles": roles[1:]})
    status = capture_status(
        small_cluster.connect_client(username="ada", password=PASSWORD).admin.command, "createUsers", users
    )
    is_logged = poll_until(
        lambda: any("unlogged_user" in Path(node.log_file).read_text() for node in small_cluster.list_nodes()), 3
    )
    is_created = bool(small_cluster.client.admin.command("usersInfo", "unlogged_user")["users"])
    assert is_logged or not is_created, f"createUsers: {status}; is_created={is_created}; is_logged={is_logged}"


@pytest.mark.slow
@pytest.mark.parametrize("user_count", [10_000, 5000], ids=["trigger", "control"])
def test_audit_of_bulk_create_users(small_cluster: Cluster, user_count: int) -> None:
    """Some log names each of 10,000 users with two roles that one createUsers has created.

    Control: the same for 5,000 users.
    """
    admin, names = small_cluster.client.admin, [f"member_{index:08}" for index in range(user_count)]
    credentials = admin.command("usersInfo", "root", showCredentials=True)["users"][0]["credentials"]
    reply = admin.command(
        "createUsers",
        [
            {"user": name, "credentials": credentials, "roles": build_roles(f"user_{index:08}", f"family_{index:08}")}
            for index, name in enumerate(names)
        ],
    )
    require_condition(reply["n"] == user_count, "all users are created")
    time.sleep(2)
    log = "".join(Path(node.log_file).read_text() for node in small_cluster.list_nodes())
    missing_names = set(names) - set(re.findall(r"member_\d{8}", log))
    assert not missing_names, f"{len(missing_names)} of {user_count} created users are in no log"
