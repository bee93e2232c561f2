# mypy: disable-error-code="operator, return-value, union-attr"
"""Checks moves, stale routes, shared schemas and access control."""

import os
import shutil
import signal
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from bootstrap import start_cluster_init
from documents import get_time
from faults.network import ProxiedNetwork
from harness import PASSWORD, Client, Cluster, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_rejection, is_server_error
from scenarios.catalog_nodes import SHORT_RTT, stop_catalog_during_move
from scenarios.journal_schema import apply_indexes, build_ttl_index, measure_status

# Bounds the disk space of a test that rewrites large documents.
SMALL_LOG = ("--set", "raft_log.checkpoint_log_bytes=67108864", "--set", "raft_log.max_retained_log_bytes=134217728")


@pytest.mark.slow
@pytest.mark.parametrize("is_idle", [True, False], ids=["trigger", "control"])
def test_extended_ttl_on_idle_database(small_cluster: Cluster, is_idle: bool) -> None:
    """After applySchema has raised a TTL from 12 s to a year, an idle database keeps its unexpired documents.

    Control: the same for a database that is read once after applySchema.
    """
    apply_indexes(small_cluster, build_ttl_index(12))
    entries = small_cluster.create_named_database(schema="journal").entries
    start_time = time.monotonic()
    entries.insert_many([{"_id": index, "created_at": get_time()} for index in range(100)])
    apply_indexes(small_cluster, build_ttl_index(365 * 86_400))
    require_condition(time.monotonic() - start_time < 3, "applySchema returns 9 s before the old expiry")
    if not is_idle:
        entries.find_one()
    time.sleep(20)
    document_count = entries.count_documents({})
    lifetime_s = entries.index_information()["retention"]["expireAfterSeconds"]
    assert document_count == 100, f"{document_count} of 100 documents remain; expireAfterSeconds={lifetime_s}"


def create_moved_database(cluster: Cluster, has_stale_route: bool) -> Client:
    """Move user_a from ap-south to eu-west through us-east's front. Return a client of eu-west's front."""
    cluster.create_named_database(region="ap-south").entries.insert_one({"_id": 0})
    client = cluster.connect_client("eu-west", retryWrites=False, retryReads=False)
    client.admin.command("ping")
    if has_stale_route:
        client.user_a.entries.find_one()
    cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    time.sleep(5)
    return client


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_stale_route", [True, False], ids=["trigger", "control"])
def test_stale_route_to_shard_without_quorum(small_cluster: Cluster, has_stale_route: bool) -> None:
    """eu-west's front serves a database that has moved to eu-west, although two stores of its old home are down.

    Control: the same for a front that has not used the database before the move.
    """
    entries = create_moved_database(small_cluster, has_stale_route).user_a.entries
    small_cluster.kill_running_nodes("ap-south-store-0", "ap-south-store-1")
    time.sleep(11)
    results = [
        measure_status(entries.find_one),
        measure_status(entries.insert_one, {}),
        measure_status(entries.find_one),
    ]
    assert all(status == "ok" for status, _ in results), f"find, insert, find with seconds: {results}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_stale_route", [True, False], ids=["trigger", "control"])
def test_stale_route_to_cut_off_region(small_cluster: Cluster, has_stale_route: bool) -> None:
    """A write in eu-west to a database of eu-west takes under 1 s when the database's former home is cut off.

    Control: the same for a front that has not used the database before the move.
    """
    entries = create_moved_database(small_cluster, has_stale_route).user_a.entries
    small_cluster.run_cli("cluster", "isolate", "ap-south")
    status, duration_s = measure_status(entries.insert_one, {})
    assert status == "ok" and duration_s < 1, f"insert: {status} after {duration_s} s"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("uses_same_front", [True, False], ids=["trigger", "control"])
def test_staged_name_after_commit(small_cluster: Cluster, uses_same_front: bool) -> None:
    """After commitStagedDatabase, the role restore neither reads nor changes the live database by its staged name.

    Control: the same through a front that has never used the staged name.
    """
    restorer = small_cluster.create_user("restorer", "restore", "admin")
    staged_name = restorer.admin.command("stageDatabase", "user_a", region="us-east")["stagedName"]
    restorer[staged_name].entries.insert_one({"_id": "restored"})
    restorer.admin.command("commitStagedDatabase", staged_name)
    small_cluster.client.user_a.entries.insert_one({"_id": "later", "text": "private"})
    time.sleep(11)
    if not uses_same_front:
        restorer = small_cluster.connect_client("eu-west", username="restorer", password=PASSWORD)
    require_condition(is_rejection(capture_status(restorer.user_a.entries.find_one)), "restorer cannot read user_a")
    document = capture_outcome(restorer[staged_name].entries.find_one, {"_id": "later"})
    status = capture_status(restorer[staged_name].entries.delete_many, {})
    document_count = small_cluster.client.user_a.entries.count_documents({})
    is_correct = not isinstance(document, dict) and document_count == 2
    assert is_correct, f"find: {document}; deleteMany: {status}; user_a has {document_count} of 2 documents"


@pytest.mark.slow
@pytest.mark.parametrize("has_earlier_index", [True, False], ids=["trigger", "control"])
def test_schema_changes_former_command_index(small_cluster: Cluster, has_earlier_index: bool) -> None:
    """A schema can change an index that createIndexes made before the schema declared it, at least after dropIndexes.

    Control: the same without the earlier createIndexes.
    """
    apply_indexes(small_cluster)
    entries = small_cluster.create_named_database(schema="journal").entries
    if has_earlier_index:
        entries.create_index("created_at", name="retention", expireAfterSeconds=8)
    apply_indexes(small_cluster, build_ttl_index(8))
    entries.insert_one({"created_at": get_time()})
    version = apply_indexes(small_cluster, build_ttl_index(365 * 86_400))
    entries.find_one()
    # If the index counts as the application's, the application must be able to drop it.
    drop_status = capture_status(entries.drop_index, "retention")
    for _ in range(12):
        time.sleep(1)
        document_count = entries.count_documents({})
    description = small_cluster.client.admin.command("describeDatabase", "user_a")
    actual = (
        f"schemaVersion={description['schemaVersion']} of {version}; schemaError={description.get('schemaError')!r}; "
        f"dropIndexes: {drop_status}; {document_count} of 1 documents remain"
    )
    assert description["schemaVersion"] == version and document_count == 1, actual


@pytest.mark.slow
@pytest.mark.parametrize(
    "command",
    [
        {"collMod": "entries", "index": {"name": "by_time", "expireAfterSeconds": 1}},
        {"dropIndexes": "entries", "index": "by_time"},
    ],
    ids=["trigger", "control"],
)
def test_coll_mod_of_schema_index(small_cluster: Cluster, command: dict[str, Any]) -> None:
    """collMod of an index that the schema declares is rejected.

    Control: dropIndexes of that index is rejected.
    """
    apply_indexes(small_cluster, {"key": {"created_at": 1}, "name": "by_time"})
    database = small_cluster.create_named_database(schema="journal")
    database.entries.insert_one({"created_at": get_time(-60)})
    status = capture_status(small_cluster.create_user("owner", "dbOwner", "user_a").user_a.command, command)
    index, document_count = database.entries.index_information().get("by_time"), database.entries.count_documents({})
    is_correct = is_rejection(status) and "expireAfterSeconds" not in index and document_count == 1
    assert is_correct, f"{status}; index={index}; {document_count} of 1 documents remain"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("is_partial", [True, False], ids=["trigger", "control"])
def test_move_across_cut_link(small_cluster: Cluster, is_partial: bool) -> None:
    """A waiting move ends within 45 s if its source cannot reach its target, although the catalog reaches both.

    Control: the same if no region reaches the target.
    """
    network = ProxiedNetwork(small_cluster)
    entries = small_cluster.create_named_database(region="eu-west").entries
    entries.insert_one({"_id": 0})
    if is_partial:
        # The catalog's nodes keep their links, so that the position of its leader does not matter.
        network.is_cut = lambda *names: (
            {network.get_region(name) for name in names if "catalog" not in name} == {"eu-west", "ap-south"}
        )
    else:
        network.is_cut = lambda *names: [network.get_region(name) for name in names].count("ap-south") == 1
    time.sleep(11)
    status, duration_s = measure_status(
        small_cluster.client.admin.command, "moveDatabase", "user_a", toRegion="ap-south"
    )
    moves = [(move["state"], move["reason"]) for move in small_cluster.client.admin.command("listMoves")["moves"]]
    actual = (
        f"moveDatabase: {status} after {duration_s} s; moves={moves}; insert: {capture_status(entries.insert_one, {})}"
    )
    assert (status == "ok" or is_server_error(status)) and not moves, actual


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_stalled_moves", [True, False], ids=["trigger", "control"])
def test_move_beside_stalled_moves(small_cluster: Cluster, has_stalled_moves: bool) -> None:
    """Moves of 2 MB from us-east to eu-west take under 3 s while 60 moves to ap-south wait for its quorum.

    Control: the same without the moves to ap-south.
    """
    admin, names = small_cluster.client.admin, [f"user_{index}" for index in range(66)]
    admin.command("createDatabases", names, region="us-east")
    for name in names:
        small_cluster.client[name].entries.insert_many([{"body": os.urandom(10_000)} for _ in range(200)])
    names_by_shard = {admin.command("describeDatabase", name)["shard"]: name for name in names}
    other_names = list(names_by_shard.values())
    if has_stalled_moves:
        admin.command("moveDatabases", sorted(set(names) - set(other_names)), toRegion="ap-south", wait=False)
    small_cluster.kill_running_nodes("ap-south-store-0", "ap-south-store-1")
    time.sleep(11)
    with ThreadPoolExecutor(len(other_names)) as executor:
        results = list(
            executor.map(
                lambda name: measure_status(admin.command, "moveDatabase", name, toRegion="eu-west"), other_names
            )
        )
    outcomes = [(status if status == "ok" else status.code, duration_s) for status, duration_s in results]
    assert all(status == "ok" and duration_s < 3 for status, duration_s in outcomes), f"status and seconds: {outcomes}"


@pytest.mark.slow
@pytest.mark.parametrize("regions", [["eu-west", "ap-south"], ["eu-west"]], ids=["trigger", "control"])
def test_two_registered_regions(small_cluster: Cluster, regions: list[str]) -> None:
    """A cluster of one region keeps serving after addRegion for two regions whose stores have not started yet.

    Control: the same after addRegion for one region.
    """
    entries, statuses = small_cluster.create_named_database().entries, []
    for region_index, region in enumerate(regions):
        first_port = small_cluster.base_port + 700 + 3 * region_index
        stores = [
            {"name": f"{region}-store-{index}", "address": f"127.0.0.1:{first_port + index}"} for index in range(3)
        ]
        statuses.append(capture_status(small_cluster.client.admin.command, "addRegion", region, stores=stores))
    time.sleep(10)
    status = capture_status(entries.insert_one, {})
    assert status == "ok", f"addRegion: {statuses}; insert in us-east: {status}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_earlier_attempt", [True, False], ids=["trigger", "control"])
def test_commit_after_role_removal(small_cluster: Cluster, has_earlier_attempt: bool) -> None:
    """15 s after a user has lost all roles, it cannot commit a transaction whose first commit was never delivered.

    Control: the same without the first commit.
    """
    entries = small_cluster.create_named_database(region="ap-south").entries
    client = small_cluster.create_user("ada", "readWrite", "user_a")
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.entries.insert_one({"_id": "late"}, session=session)
        small_cluster.run_cli("cluster", "isolate", "ap-south")
        time.sleep(6)
        if has_earlier_attempt:
            require_condition(is_server_error(capture_status(session.commit_transaction)), "the first commit fails")
        small_cluster.run_cli("cluster", "heal")
        time.sleep(3)
        small_cluster.client.admin.command("updateUser", "ada", roles=[])
        time.sleep(15)
        require_condition(
            entries.count_documents({}) == 0, "the transaction has not committed 15 s after the revocation"
        )
        # This request ends the revoked connection, so that the commit uses a new login without any role.
        require_condition(is_rejection(capture_status(client.user_a.entries.find_one)), "ada cannot read user_a")
        status = capture_status(session.commit_transaction)
    document_count = entries.count_documents({})
    assert document_count == 0, f"commitTransaction: {status}; {document_count} documents were written"


@pytest.mark.slow
@pytest.mark.parametrize("recreates_user", [True, False], ids=["trigger", "control"])
def test_commit_retry_after_user_is_recreated(small_cluster: Cluster, recreates_user: bool) -> None:
    """A committed transaction is not reported as aborted after dropUser and createUser with the same password.

    Control: the same after updateUser with the same password.
    """
    entries, admin = small_cluster.create_named_database().entries, small_cluster.client.admin
    client = small_cluster.create_user("ada", "readWrite", "user_a")
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.entries.insert_one({}, session=session)
        session.commit_transaction()
        if recreates_user:
            admin.command("dropUser", "ada")
            small_cluster.create_user("ada", "readWrite", "user_a")
        else:
            admin.command("updateUser", "ada", pwd=PASSWORD)
        require_condition(poll_until(lambda: capture_status(client.user_a.entries.find_one) == "ok", 10), "ada logs in")
        status = capture_status(session.commit_transaction)
    is_reported_aborted = isinstance(status, Failure) and status.code == 251
    description = f"repeated commit: {status}; {entries.count_documents({})} documents were written"
    assert not is_reported_aborted, description


def run_rejected_control_command(cluster: Cluster, **options: Any) -> None:
    client = cluster.create_user("ada", "read", "user_a")
    status = capture_status(client.admin.command, "createUser", "intruder", pwd=PASSWORD, roles=["root"], **options)
    require_condition(is_rejection(status), "createUser is refused")
    log_path = Path(cluster.get_node("us-east-front-0").log_file)
    is_logged = poll_until(
        lambda: any(
            "control command" in line and '"ada"' in line.split("arguments")[0]
            for line in log_path.read_text().splitlines()
        ),
        3,
    )
    assert is_logged, f"{status}; is_logged={is_logged}"


@pytest.mark.slow
def test_audit_of_early_rejection(small_cluster: Cluster) -> None:
    """The audit log has a createUser that is rejected for its read concern."""
    run_rejected_control_command(small_cluster, readConcern={"level": "snapshot"})


@pytest.mark.slow
def test_audit_of_early_rejection_control(small_cluster: Cluster) -> None:
    """The audit log has a createUser that is rejected for a missing role."""
    run_rejected_control_command(small_cluster)


def connect_to_peer_port(cluster: Cluster, version: ssl.TLSVersion) -> str:
    """Return the TLS version that a store negotiates with the cluster's own certificate, or the error."""
    context = ssl.create_default_context(cafile=cluster.directory / "config/ca.pem")
    context.load_cert_chain(cluster.directory / "config/node.crt", cluster.directory / "config/node.key")
    context.maximum_version = version
    host, port = cluster.get_node("us-east-store-0").address.split(":")
    try:
        with context.wrap_socket(socket.create_connection((host, int(port)), 5), server_hostname=host) as connection:
            return connection.version()
    except OSError as error:
        return str(error)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=["--tls"])
def test_peer_tls_version(small_cluster: Cluster) -> None:
    """A node's peer port rejects TLS 1.2."""
    outcome = connect_to_peer_port(small_cluster, ssl.TLSVersion.TLSv1_2)
    assert outcome != "TLSv1.2", outcome


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=["--tls"])
def test_peer_tls_version_control(small_cluster: Cluster) -> None:
    """A node's peer port accepts TLS 1.3."""
    outcome = connect_to_peer_port(small_cluster, ssl.TLSVersion.TLSv1_3)
    assert outcome == "TLSv1.3", outcome


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("loses_reply", [True, False], ids=["trigger", "control"])
def test_write_repeated_in_new_database(small_cluster: Cluster, loses_reply: bool) -> None:
    """An insert that was read before dropDatabase is not applied again to the next database, if its reply is lost.

    Control: the same if the reply arrives.
    """
    network = ProxiedNetwork(small_cluster)
    entries = small_cluster.create_named_database(region="eu-west").entries
    remote_entries = small_cluster.connect_client("ap-south").user_a.entries
    remote_entries.insert_one({"_id": "first"})
    with ThreadPoolExecutor(1) as executor:
        if loses_reply:
            network.is_cut = lambda sender, receiver: sender.startswith("eu-west") and receiver == "ap-south-front-0"
        insertion = executor.submit(capture_status, remote_entries.insert_one, {"_id": "second"})
        require_condition(poll_until(lambda: entries.count_documents({}) == 2, 5, 0.01), "the insert is applied")
        small_cluster.client.drop_database("user_a")
        small_cluster.create_named_database(region="us-east")
        status = insertion.result()
    ids = entries.distinct("_id")
    assert not ids, f"insert: {status}; the new database has the documents {ids}"


@pytest.mark.slow
@pytest.mark.parametrize("padding_bytes", [(1 << 20) - 250, 1 << 19], ids=["trigger", "control"])
def test_validator_beside_large_definition(small_cluster: Cluster, padding_bytes: int) -> None:
    """A readWrite user who fills the 1 MiB of definitions does not escape the schema's next validator.

    Control: the same with half of that size.
    """
    apply_indexes(small_cluster)
    small_cluster.create_named_database(schema="journal")
    database = small_cluster.create_user("ada", "readWrite", "user_a").user_a
    capture_status(database.create_collection, "padding", validator={"text": "x" * padding_bytes})
    validator = {"$jsonSchema": {"required": ["owner"], "description": "x" * 400}}
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {"validator": validator}})
    status = capture_status(database.entries.insert_one, {})
    assert is_server_error(status), f"violating insert: {status}"


@pytest.mark.slow
@pytest.mark.parametrize("bypasses_validation", [True, False], ids=["trigger", "control"])
def test_automatic_creation_with_bypass(small_cluster: Cluster, bypasses_validation: bool) -> None:
    """With autoCreateRegion, a first insert with bypassDocumentValidation creates the database.

    Control: the same without bypassDocumentValidation.
    """
    roles = [{"role": "dbOwner", "db": "user_*"}]
    small_cluster.client.admin.command("createUser", "importer", pwd=PASSWORD, roles=roles, autoCreateRegion="us-east")
    entries = small_cluster.connect_client(username="importer", password=PASSWORD).user_a.entries
    status = capture_status(entries.insert_one, {}, bypass_document_validation=bypasses_validation)
    assert status == "ok", f"insert: {status}"


def run_read_after_command(cluster: Cluster, pauses_leader: bool, database_name: str, command: dict[str, Any]) -> None:
    # The leaders are balanced within this time.
    time.sleep(8)
    cluster.create_named_database(region="eu-west").entries.insert_many([{"_id": index} for index in range(1000)])
    admin, client = cluster.client.admin, cluster.connect_client("eu-west")
    shard_id = admin.command("describeDatabase", "user_a")["shard"]
    leader = next(
        shard["leader"] for shard in admin.command("describeRegion", "eu-west")["shards"] if shard["id"] == shard_id
    )
    leader_pid, entries = cluster.get_node(leader).pid, client.user_a.entries
    cursor = entries.find(batch_size=2)
    next(cursor), next(cursor)
    with client.start_session() as session, ThreadPoolExecutor(2) as executor:
        session.start_transaction()
        entries.find_one({"_id": 0}, session=session)
        if pauses_leader:
            os.kill(leader_pid, signal.SIGSTOP)
        cluster.client[database_name].command(command)
        reads = [
            executor.submit(capture_outcome, next, cursor),
            executor.submit(capture_outcome, entries.find_one, {"_id": 500}, session=session),
        ]
        time.sleep(0.05)
        os.kill(leader_pid, signal.SIGCONT)
        outcomes = [read.result() for read in reads]
    assert all(map(is_server_error, outcomes)), f"getMore and find in the transaction: {outcomes}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SHORT_RTT)
@pytest.mark.parametrize("pauses_leader", [True, False], ids=["trigger", "control"])
def test_read_after_drop(small_cluster: Cluster, pauses_leader: bool) -> None:
    """No getMore or statement that is sent after dropDatabase has returned gets documents from a resumed old leader.

    Control: the same without the pause.
    """
    run_read_after_command(small_cluster, pauses_leader, "user_a", {"dropDatabase": 1})


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SHORT_RTT)
@pytest.mark.parametrize("pauses_leader", [True, False], ids=["trigger", "control"])
def test_read_after_move(small_cluster: Cluster, pauses_leader: bool) -> None:
    """No getMore or statement that is sent after moveDatabase has returned gets documents from the old home.

    Control: the same without the pause.
    """
    run_read_after_command(small_cluster, pauses_leader, "admin", {"moveDatabase": "user_a", "toRegion": "us-east"})


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("other_schema_count", [5, 0], ids=["trigger", "control"])
def test_late_schema_reply(small_cluster: Cluster, other_schema_count: int) -> None:
    """A front enforces version 3 after 11 s, although it was paused during its own applySchema of version 2.

    Control: the same if the front misses no other change.
    """
    admin, client = small_cluster.client.admin, small_cluster.connect_client("ap-south")
    front_pid = small_cluster.get_node("ap-south-front-0").pid
    apply_indexes(small_cluster)
    small_cluster.create_named_database(region="ap-south", schema="journal")
    client.admin.command("listSchemas")
    time.sleep(1)
    with ThreadPoolExecutor(8) as executor:
        second_version = executor.submit(client.admin.command, "applySchema", "journal", collections={})
        time.sleep(0.05)
        os.kill(front_pid, signal.SIGSTOP)
        time.sleep(0.5)
        admin.command(
            "applySchema", "journal", collections={"entries": {"validator": {"owner": "ada"}}}, expectedVersion=2
        )
        # A front that misses over 4 MiB of changes empties its cache of schemas, before it handles the catalog's reply.
        collections = {"entries": {"validator": {"text": "x" * 1_000_000}}}
        list(
            executor.map(
                lambda index: admin.command("applySchema", f"other_{index}", collections=collections),
                range(other_schema_count),
            )
        )
        os.kill(front_pid, signal.SIGCONT)
        require_condition(second_version.result()["version"] == 2, "the front's own applySchema made version 2")
    time.sleep(11)
    status = capture_status(client.user_a.entries.insert_one, {})
    version = admin.command("describeDatabase", "user_a")["schemaVersion"]
    assert is_server_error(status), f"violating insert: {status}; schemaVersion={version} of 3"


@pytest.mark.slow
@pytest.mark.parametrize(
    "command", [{"dropDatabase": "user_b"}, {"dropDatabase": 1, "name": "user_b"}], ids=["trigger", "control"]
)
def test_drop_database_with_other_name(small_cluster: Cluster, command: dict[str, Any]) -> None:
    """{dropDatabase: "user_b"}, sent to user_a, does not drop user_a.

    Control: the same if another field names user_b.
    """
    small_cluster.create_named_database("user_b")
    database = small_cluster.create_named_database("user_a")
    database.entries.insert_one({})
    status = capture_status(database.command, command)
    document_count = capture_outcome(database.entries.count_documents, {})
    assert document_count == 1, f"{status}; documents of user_a: {document_count}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("loses_disks", [True, False], ids=["trigger", "control"])
def test_move_back_after_catalog_loss(small_cluster: Cluster, loses_disks: bool) -> None:
    """After the catalog has lost a decided move, a successful moveDatabase to the old home brings the database there.

    Control: the same if the catalog keeps its disks.
    """
    small_cluster.create_named_database("probe", "ap-south")
    database, admin = small_cluster.create_named_database(), small_cluster.client.admin
    database.entries.insert_one({})
    catalog_names = [node.name for node in small_cluster.list_nodes() if node.role == "catalog"]
    stop_catalog_during_move(small_cluster, "us-east", "ap-south")
    require_condition(
        poll_until(lambda: "homeRegion" in database.command("find", "entries"), 10), "the move is decided"
    )
    for name in catalog_names:
        if loses_disks:
            shutil.rmtree(small_cluster.directory / name)
        small_cluster.start_process("catalog", "--config", small_cluster.directory / "config" / f"{name}.toml")
    if loses_disks:
        start_cluster_init(small_cluster, "--catalog")
    require_condition(poll_until(lambda: capture_status(admin.command, "listMoves") == "ok", 30), "the catalog serves")
    status = capture_status(admin.command, "moveDatabase", "user_a", toRegion="us-east")
    time.sleep(15)
    home = database.command("find", "entries").get("homeRegion", "us-east")
    assert status != "ok" or home == "us-east", f"moveDatabase to us-east: {status}; 15 s later the home is {home}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SMALL_LOG)
@pytest.mark.parametrize("updated_count", [12, 7], ids=["trigger", "control"])
def test_move_with_updated_documents(small_cluster: Cluster, updated_count: int) -> None:
    """A move of 24 MB finishes or rolls back within 45 s while clients increment a counter in each of 12 documents.

    Control: the same if they update 7 of the documents.
    """
    entries, admin, is_stopping = (
        small_cluster.create_named_database().entries,
        small_cluster.client.admin,
        threading.Event(),
    )
    entries.insert_many([{"_id": index, "body": os.urandom(2_000_000)} for index in range(12)])

    def update_document(index: int) -> None:
        while not is_stopping.wait(0.1):
            capture_status(entries.update_one, {"_id": index}, {"$inc": {"view_count": 1}})

    with ThreadPoolExecutor(updated_count) as executor:
        try:
            executor.map(update_document, range(updated_count))
            status, duration_s = measure_status(admin.command, "moveDatabase", "user_a", toRegion="ap-south")
            moves = [(move["state"], move["reason"]) for move in admin.command("listMoves")["moves"]]
        finally:
            is_stopping.set()
    assert not moves, f"moveDatabase: {status} after {duration_s} s; moves={moves}"


@pytest.mark.slow
@pytest.mark.parametrize("keeps_authority_certificate", [False, True], ids=["trigger", "control"])
def test_renewal_without_authority_certificate(small_cluster: Cluster, keeps_authority_certificate: bool) -> None:
    """generate-certificate does not overwrite ca-key.pem after ca.pem has been moved to the nodes.

    Control: the same if ca.pem is still there.
    """
    directory = small_cluster.temporary_directory / "certificates"
    arguments = ["generate-certificate", "store-0", "--dir", directory, "--hosts", "localhost"]
    require_condition(small_cluster.start_process(*arguments).wait() == 0, "the first certificate is generated")
    key = (directory / "ca-key.pem").read_bytes()
    if not keeps_authority_certificate:
        (directory / "ca.pem").rename(small_cluster.temporary_directory / "deployed-ca.pem")
    exit_code = small_cluster.start_process(*arguments).wait()
    is_key_kept = (directory / "ca-key.pem").read_bytes() == key
    assert is_key_kept, f"exit_code={exit_code}; is_key_kept={is_key_kept}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("misses_creation", [True, False], ids=["trigger", "control"])
def test_lost_drop_repeated_on_next_database(small_cluster: Cluster, misses_creation: bool) -> None:
    """After a catalog loss, a region that holds only a name's drop does not remove the name's next database.

    Control: the same if that region also holds the creation.
    """
    small_cluster.run_cli("cluster", "add-region", "sa-east")
    network, admin, client = (
        ProxiedNetwork(small_cluster),
        small_cluster.client.admin,
        small_cluster.connect_client("ap-south"),
    )
    catalog_names = [name for name in network.nodes if "catalog" in name]

    def partition_network(*sides: set[str]) -> None:
        """Each side has names of regions, which exclude their catalog nodes, and perhaps "catalog"."""
        groups = {name: "catalog" if name in catalog_names else network.get_region(name) for name in network.nodes}
        network.is_cut = lambda *names: not any({groups[name] for name in names} <= side for side in sides)

    small_cluster.create_named_database(region="ap-south")
    time.sleep(1)
    partition_network({"us-east", "eu-west"}, {"catalog", "ap-south", "sa-east"})
    client.drop_database("user_a")
    time.sleep(0.5)
    if misses_creation:
        partition_network({"us-east", "eu-west"}, {"catalog", "ap-south"}, {"sa-east"})
    client.admin.command("createDatabase", "user_a", region="ap-south")
    client.user_a.entries.insert_one({"_id": "acknowledged"})
    time.sleep(0.5)
    for name in catalog_names:
        network.processes[name].kill()
        network.processes[name].wait()
        shutil.rmtree(small_cluster.directory / name)
    network.discard_held_bytes()
    partition_network({"us-east", "eu-west", "catalog"}, {"ap-south"}, {"sa-east"})
    for name in catalog_names:
        network.start_node(name)
    start_cluster_init(small_cluster, "--catalog", "--lost-regions", "ap-south,sa-east")
    require_condition(poll_until(lambda: capture_status(admin.command, "listMoves") == "ok", 30), "the catalog serves")
    partition_network({"us-east", "eu-west", "catalog", "ap-south"}, {"sa-east"})
    time.sleep(10)
    require_condition(small_cluster.client.user_a.entries.count_documents({}) == 1, "user_a has got its name back")
    network.heal_links()
    time.sleep(10)
    document = capture_outcome(small_cluster.connect_client("eu-west").user_a.entries.find_one)
    names = [name for name in small_cluster.client.list_database_names() if name.startswith("user_a")]
    assert bool(names) and isinstance(document, dict), f"find: {document}; listed names: {names}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("queued_count", [60, 0], ids=["trigger", "control"])
def test_move_beside_full_region(small_cluster: Cluster, queued_count: int) -> None:
    """Moves of 2 MB from us-east to eu-west take under 5 s while 60 moves wait for disk space in ap-south.

    Control: the same without the moves to ap-south.
    """
    admin, names = small_cluster.client.admin, [f"user_{index}" for index in range(63)]
    admin.command("createDatabases", names, region="us-east")
    for name in names:
        small_cluster.client[name].entries.insert_many([{"body": os.urandom(10_000)} for _ in range(200)])
    store_names = [f"ap-south-store-{index}" for index in range(3)]
    small_cluster.kill_running_nodes(*store_names)
    for name in store_names:
        config_path = small_cluster.directory / "config" / f"{name}.toml"
        small_cluster.start_process("store", "--config", config_path, "--set", f"storage.min_free_disk_bytes={1 << 50}")
    time.sleep(8)
    if queued_count:
        admin.command("moveDatabases", names[:queued_count], toRegion="ap-south", wait=False)
    time.sleep(3)
    results = [measure_status(admin.command, "moveDatabase", name, toRegion="eu-west") for name in names[60:]]
    assert all(status == "ok" and duration_s < 5 for status, duration_s in results), f"status and seconds: {results}"


@pytest.mark.slow
@pytest.mark.parametrize("has_earlier_attempt", [True, False], ids=["trigger", "control"])
def test_commit_after_role_removal_without_fault(small_cluster: Cluster, has_earlier_attempt: bool) -> None:
    """15 s after a user has lost all roles, it cannot commit a transaction whose first commit exceeded maxTimeMS.

    Control: the same without the first commit.
    """
    entries, client = (
        small_cluster.create_named_database().entries,
        small_cluster.create_user("ada", "readWrite", "user_a"),
    )
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.entries.insert_one({"_id": "late"}, session=session)
        if has_earlier_attempt:
            # Parsing the comment outlasts maxTimeMS, so the front does not forward this commit.
            capture_status(
                client.admin.command, "commitTransaction", session=session, maxTimeMS=1, comment="x" * 15_000_000
            )
        small_cluster.client.admin.command("updateUser", "ada", roles=[])
        time.sleep(15)
        require_condition(
            entries.count_documents({}) == 0, "the transaction has not committed 15 s after the revocation"
        )
        require_condition(is_rejection(capture_status(client.user_a.entries.find_one)), "ada cannot read user_a")
        status = capture_status(session.commit_transaction)
    document_count = entries.count_documents({})
    assert document_count == 0, f"commitTransaction: {status}; {document_count} documents were written"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("cuts_link", [True, False], ids=["trigger", "control"])
def test_delete_by_previous_owner(small_cluster: Cluster, cuts_link: bool) -> None:
    """A dropped user's delayed deleteMany does not reach a database that was created 12 s after dropUser.

    Control: the same without the delay.
    """
    network, admin = ProxiedNetwork(small_cluster), small_cluster.client.admin
    # The leaders are balanced within this time.
    time.sleep(8)
    small_cluster.create_named_database(region="eu-west")
    small_cluster.create_user("ada", "readWrite", "user_a")
    old_entries = small_cluster.connect_client("ap-south", username="ada", password=PASSWORD).user_a.entries
    old_entries.insert_one({"owner": "ada"})
    shard_id = admin.command("describeDatabase", "user_a")["shard"]
    leader = next(
        shard["leader"] for shard in admin.command("describeRegion", "eu-west")["shards"] if shard["id"] == shard_id
    )
    network.is_cut = lambda *names: cuts_link and set(names) == {leader, "ap-south-front-0"}
    with ThreadPoolExecutor(1) as executor:
        deletion = executor.submit(capture_status, old_entries.delete_many, {})
        time.sleep(0.3)
        admin.command("dropUser", "ada")
        small_cluster.client.drop_database("user_a")
        time.sleep(12)
        entries = small_cluster.create_named_database(region="us-east").entries
        entries.insert_one({"owner": "bob"})
        network.heal_links()
        status = deletion.result()
    time.sleep(1)
    document_count = entries.count_documents({})
    assert document_count == 1, f"ada's deleteMany: {status}; the new database has {document_count} of 1 documents"
