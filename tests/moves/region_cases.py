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
from pymongo import MongoClient

from faults.harness import (
    PASSWORD,
    Cluster,
    Failure,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    get_time,
    is_refusal,
    is_server_error,
    require_condition,
    wait_until,
)
from faults.network import ProxiedNetwork

SHORT_RTT = ("--rtt-ms", "10-20")
# Bounds the disk space of a case that rewrites large documents.
SMALL_LOG = ("--set", "raft_log.checkpoint_log_bytes=67108864", "--set", "raft_log.max_retained_log_bytes=134217728")


def measure_status(function: Any, *arguments: Any, **options: Any) -> tuple[str | Failure, float]:
    """Return the status of `function`, and its duration in seconds."""
    start_time = time.monotonic()
    return capture_status(function, *arguments, **options), round(time.monotonic() - start_time, 2)


def apply_indexes(cluster: Cluster, *indexes: dict[str, Any]) -> int:
    """Make `indexes` those of the collection `entries` in the schema `journal`. Return the version."""
    reply = cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": list(indexes)}})
    return reply["version"]


def build_ttl_index(lifetime_s: int) -> dict[str, Any]:
    return {"key": {"created_at": 1}, "name": "retention", "expireAfterSeconds": lifetime_s}


def run_extended_ttl(cluster: Cluster, is_idle: bool) -> Verdict:
    apply_indexes(cluster, build_ttl_index(12))
    entries = cluster.create_database(schema="journal").entries
    start_time = time.monotonic()
    entries.insert_many([{"_id": index, "created_at": get_time()} for index in range(100)])
    apply_indexes(cluster, build_ttl_index(365 * 86_400))
    require_condition(time.monotonic() - start_time < 3, "applySchema returns 9 s before the old expiry")
    if not is_idle:
        entries.find_one()
    time.sleep(20)
    document_count = entries.count_documents({})
    lifetime_s = entries.index_information()["retention"]["expireAfterSeconds"]
    return document_count == 100, f"{document_count} of 100 documents remain; expireAfterSeconds={lifetime_s}"


@pytest.mark.slow
@define_case()
def check_extended_ttl_on_idle_database(cluster: Cluster) -> Verdict:
    """After applySchema has raised a TTL from 12 s to a year, an idle database keeps its unexpired documents."""
    return run_extended_ttl(cluster, is_idle=True)


@pytest.mark.slow
@define_case()
def check_extended_ttl_on_idle_database_control(cluster: Cluster) -> Verdict:
    """The same for a database that is read once after applySchema."""
    return run_extended_ttl(cluster, is_idle=False)


def create_moved_database(cluster: Cluster, has_stale_route: bool) -> MongoClient:
    """Move user_a from ap-south to eu-west through us-east's front. Return a client of eu-west's front."""
    cluster.create_database(region="ap-south").entries.insert_one({"_id": 0})
    client = cluster.create_client("eu-west", retryWrites=False, retryReads=False)
    client.admin.command("ping")
    if has_stale_route:
        client.user_a.entries.find_one()
    cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    time.sleep(5)
    return client


def run_old_home_without_quorum(cluster: Cluster, has_stale_route: bool) -> Verdict:
    entries = create_moved_database(cluster, has_stale_route).user_a.entries
    cluster.kill_nodes("ap-south-store-0", "ap-south-store-1")
    time.sleep(11)
    results = [
        measure_status(entries.find_one),
        measure_status(entries.insert_one, {}),
        measure_status(entries.find_one),
    ]
    return all(status == "ok" for status, _ in results), f"find, insert, find with seconds: {results}"


@pytest.mark.slow
@define_case(region_count=3)
def check_stale_route_to_shard_without_quorum(cluster: Cluster) -> Verdict:
    """eu-west's front serves a database that has moved to eu-west, although two stores of its old home are down."""
    return run_old_home_without_quorum(cluster, has_stale_route=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_stale_route_to_shard_without_quorum_control(cluster: Cluster) -> Verdict:
    """The same for a front that has not used the database before the move."""
    return run_old_home_without_quorum(cluster, has_stale_route=False)


def run_old_home_cut_off(cluster: Cluster, has_stale_route: bool) -> Verdict:
    entries = create_moved_database(cluster, has_stale_route).user_a.entries
    cluster.run_cli("cluster", "isolate", "ap-south")
    status, duration_s = measure_status(entries.insert_one, {})
    return status == "ok" and duration_s < 1, f"insert: {status} after {duration_s} s"


@pytest.mark.slow
@define_case(region_count=3)
def check_stale_route_to_cut_off_region(cluster: Cluster) -> Verdict:
    """A write in eu-west to a database of eu-west takes under 1 s when the database's former home is cut off."""
    return run_old_home_cut_off(cluster, has_stale_route=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_stale_route_to_cut_off_region_control(cluster: Cluster) -> Verdict:
    """The same for a front that has not used the database before the move."""
    return run_old_home_cut_off(cluster, has_stale_route=False)


def run_staged_name_after_commit(cluster: Cluster, uses_same_front: bool) -> Verdict:
    restorer = cluster.create_user("restorer", "restore", "admin")
    staged_name = restorer.admin.command("stageDatabase", "user_a", region="us-east")["stagedName"]
    restorer[staged_name].entries.insert_one({"_id": "restored"})
    restorer.admin.command("commitStagedDatabase", staged_name)
    cluster.client.user_a.entries.insert_one({"_id": "later", "text": "private"})
    time.sleep(11)
    if not uses_same_front:
        restorer = cluster.create_client("eu-west", username="restorer", password=PASSWORD)
    require_condition(is_refusal(capture_status(restorer.user_a.entries.find_one)), "restorer cannot read user_a")
    document = capture_outcome(restorer[staged_name].entries.find_one, {"_id": "later"})
    status = capture_status(restorer[staged_name].entries.delete_many, {})
    document_count = cluster.client.user_a.entries.count_documents({})
    is_correct = not isinstance(document, dict) and document_count == 2
    return is_correct, f"find: {document}; deleteMany: {status}; user_a has {document_count} of 2 documents"


@pytest.mark.slow
@define_case(region_count=2)
def check_staged_name_after_commit(cluster: Cluster) -> Verdict:
    """After commitStagedDatabase, the role restore neither reads nor changes the live database by its staged name."""
    return run_staged_name_after_commit(cluster, uses_same_front=True)


@pytest.mark.slow
@define_case(region_count=2)
def check_staged_name_after_commit_control(cluster: Cluster) -> Verdict:
    """The same through a front that has never used the staged name."""
    return run_staged_name_after_commit(cluster, uses_same_front=False)


def run_changed_schema_index(cluster: Cluster, has_earlier_index: bool) -> Verdict:
    apply_indexes(cluster)
    entries = cluster.create_database(schema="journal").entries
    if has_earlier_index:
        entries.create_index("created_at", name="retention", expireAfterSeconds=8)
    apply_indexes(cluster, build_ttl_index(8))
    entries.insert_one({"created_at": get_time()})
    version = apply_indexes(cluster, build_ttl_index(365 * 86_400))
    entries.find_one()
    # If the index counts as the application's, the application must be able to drop it.
    drop_status = capture_status(entries.drop_index, "retention")
    for _ in range(12):
        time.sleep(1)
        document_count = entries.count_documents({})
    description = cluster.client.admin.command("describeDatabase", "user_a")
    actual = (
        f"schemaVersion={description['schemaVersion']} of {version}; schemaError={description.get('schemaError')!r}; "
        f"dropIndexes: {drop_status}; {document_count} of 1 documents remain"
    )
    return description["schemaVersion"] == version and document_count == 1, actual


@pytest.mark.slow
@define_case()
def check_schema_changes_former_command_index(cluster: Cluster) -> Verdict:
    """A schema can change an index that createIndexes made before the schema declared it, at least
    after dropIndexes."""
    return run_changed_schema_index(cluster, has_earlier_index=True)


@pytest.mark.slow
@define_case()
def check_schema_changes_former_command_index_control(cluster: Cluster) -> Verdict:
    """The same without the earlier createIndexes."""
    return run_changed_schema_index(cluster, has_earlier_index=False)


def run_change_of_declared_index(cluster: Cluster, command: dict[str, Any]) -> Verdict:
    apply_indexes(cluster, {"key": {"created_at": 1}, "name": "by_time"})
    database = cluster.create_database(schema="journal")
    database.entries.insert_one({"created_at": get_time(-60)})
    status = capture_status(cluster.create_user("owner", "dbOwner", "user_a").user_a.command, command)
    index, document_count = database.entries.index_information().get("by_time"), database.entries.count_documents({})
    is_correct = is_refusal(status) and "expireAfterSeconds" not in index and document_count == 1
    return is_correct, f"{status}; index={index}; {document_count} of 1 documents remain"


@pytest.mark.slow
@define_case()
def check_coll_mod_of_schema_index(cluster: Cluster) -> Verdict:
    """collMod of an index that the schema declares is refused."""
    return run_change_of_declared_index(
        cluster, {"collMod": "entries", "index": {"name": "by_time", "expireAfterSeconds": 1}}
    )


@pytest.mark.slow
@define_case()
def check_coll_mod_of_schema_index_control(cluster: Cluster) -> Verdict:
    """dropIndexes of that index is refused."""
    return run_change_of_declared_index(cluster, {"dropIndexes": "entries", "index": "by_time"})


def run_move_across_cut_link(cluster: Cluster, is_partial: bool) -> Verdict:
    network = ProxiedNetwork(cluster)
    entries = cluster.create_database(region="eu-west").entries
    entries.insert_one({"_id": 0})
    if is_partial:
        # The catalog's nodes keep their links, so that the position of its leader does not matter.
        network.is_cut = lambda *names: (
            {network.get_region(name) for name in names if "catalog" not in name} == {"eu-west", "ap-south"}
        )
    else:
        network.is_cut = lambda *names: [network.get_region(name) for name in names].count("ap-south") == 1
    time.sleep(11)
    status, duration_s = measure_status(cluster.client.admin.command, "moveDatabase", "user_a", toRegion="ap-south")
    moves = [(move["state"], move["reason"]) for move in cluster.client.admin.command("listMoves")["moves"]]
    actual = (
        f"moveDatabase: {status} after {duration_s} s; moves={moves}; insert: {capture_status(entries.insert_one, {})}"
    )
    return (status == "ok" or is_server_error(status)) and not moves, actual


@pytest.mark.slow
@define_case(region_count=3)
def check_move_across_cut_link(cluster: Cluster) -> Verdict:
    """A waiting move ends within 45 s if its source cannot reach its target, although the catalog reaches both."""
    return run_move_across_cut_link(cluster, is_partial=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_move_across_cut_link_control(cluster: Cluster) -> Verdict:
    """The same if no region reaches the target."""
    return run_move_across_cut_link(cluster, is_partial=False)


def run_move_beside_stalled_moves(cluster: Cluster, has_stalled_moves: bool) -> Verdict:
    admin, names = cluster.client.admin, [f"user_{index}" for index in range(66)]
    admin.command("createDatabases", names, region="us-east")
    for name in names:
        cluster.client[name].entries.insert_many([{"body": os.urandom(10_000)} for _ in range(200)])
    names_by_shard = {admin.command("describeDatabase", name)["shard"]: name for name in names}
    other_names = list(names_by_shard.values())
    if has_stalled_moves:
        admin.command("moveDatabases", sorted(set(names) - set(other_names)), toRegion="ap-south", wait=False)
    cluster.kill_nodes("ap-south-store-0", "ap-south-store-1")
    time.sleep(11)
    with ThreadPoolExecutor(len(other_names)) as executor:
        results = list(
            executor.map(
                lambda name: measure_status(admin.command, "moveDatabase", name, toRegion="eu-west"), other_names
            )
        )
    outcomes = [(status if status == "ok" else status.code, duration_s) for status, duration_s in results]
    return all(status == "ok" and duration_s < 3 for status, duration_s in outcomes), f"status and seconds: {outcomes}"


@pytest.mark.slow
@define_case(region_count=3)
def check_move_beside_stalled_moves(cluster: Cluster) -> Verdict:
    """Moves of 2 MB from us-east to eu-west take under 3 s while 60 moves to ap-south wait for its quorum."""
    return run_move_beside_stalled_moves(cluster, has_stalled_moves=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_move_beside_stalled_moves_control(cluster: Cluster) -> Verdict:
    """The same without the moves to ap-south."""
    return run_move_beside_stalled_moves(cluster, has_stalled_moves=False)


def run_region_registration(cluster: Cluster, regions: list[str]) -> Verdict:
    entries, statuses = cluster.create_database().entries, []
    for region_index, region in enumerate(regions):
        first_port = cluster.options.base_port + 700 + 3 * region_index
        stores = [
            {"name": f"{region}-store-{index}", "address": f"127.0.0.1:{first_port + index}"} for index in range(3)
        ]
        statuses.append(capture_status(cluster.client.admin.command, "addRegion", region, stores=stores))
    time.sleep(10)
    status = capture_status(entries.insert_one, {})
    return status == "ok", f"addRegion: {statuses}; insert in us-east: {status}"


@pytest.mark.slow
@define_case()
def check_two_registered_regions(cluster: Cluster) -> Verdict:
    """A cluster of one region keeps serving after addRegion for two regions whose stores have not started yet."""
    return run_region_registration(cluster, ["eu-west", "ap-south"])


@pytest.mark.slow
@define_case()
def check_two_registered_regions_control(cluster: Cluster) -> Verdict:
    """The same after addRegion for one region."""
    return run_region_registration(cluster, ["eu-west"])


def run_commit_after_role_removal(cluster: Cluster, has_earlier_attempt: bool) -> Verdict:
    entries = cluster.create_database(region="ap-south").entries
    client = cluster.create_user("ada", "readWrite", "user_a")
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.entries.insert_one({"_id": "late"}, session=session)
        cluster.run_cli("cluster", "isolate", "ap-south")
        time.sleep(6)
        if has_earlier_attempt:
            require_condition(is_server_error(capture_status(session.commit_transaction)), "the first commit fails")
        cluster.run_cli("cluster", "heal")
        time.sleep(3)
        cluster.client.admin.command("updateUser", "ada", roles=[])
        time.sleep(15)
        require_condition(
            entries.count_documents({}) == 0, "the transaction has not committed 15 s after the revocation"
        )
        # This request ends the revoked connection, so that the commit uses a new login without any role.
        require_condition(is_refusal(capture_status(client.user_a.entries.find_one)), "ada cannot read user_a")
        status = capture_status(session.commit_transaction)
    document_count = entries.count_documents({})
    return document_count == 0, f"commitTransaction: {status}; {document_count} documents were written"


@pytest.mark.slow
@define_case(region_count=3)
def check_commit_after_role_removal(cluster: Cluster) -> Verdict:
    """15 s after a user has lost all roles, it cannot commit a transaction whose first commit was never delivered."""
    return run_commit_after_role_removal(cluster, has_earlier_attempt=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_commit_after_role_removal_control(cluster: Cluster) -> Verdict:
    """The same without the first commit."""
    return run_commit_after_role_removal(cluster, has_earlier_attempt=False)


def run_commit_retry_after_user_change(cluster: Cluster, recreates_user: bool) -> Verdict:
    entries, admin = cluster.create_database().entries, cluster.client.admin
    client = cluster.create_user("ada", "readWrite", "user_a")
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.entries.insert_one({}, session=session)
        session.commit_transaction()
        if recreates_user:
            admin.command("dropUser", "ada")
            cluster.create_user("ada", "readWrite", "user_a")
        else:
            admin.command("updateUser", "ada", pwd=PASSWORD)
        require_condition(wait_until(lambda: capture_status(client.user_a.entries.find_one) == "ok", 10), "ada logs in")
        status = capture_status(session.commit_transaction)
    is_reported_aborted = isinstance(status, Failure) and status.code == 251
    return not is_reported_aborted, f"repeated commit: {status}; {entries.count_documents({})} documents were written"


@pytest.mark.slow
@define_case()
def check_commit_retry_after_user_is_recreated(cluster: Cluster) -> Verdict:
    """A committed transaction is not reported as aborted after dropUser and createUser with the same password."""
    return run_commit_retry_after_user_change(cluster, recreates_user=True)


@pytest.mark.slow
@define_case()
def check_commit_retry_after_user_is_recreated_control(cluster: Cluster) -> Verdict:
    """The same after updateUser with the same password."""
    return run_commit_retry_after_user_change(cluster, recreates_user=False)


def run_refused_control_command(cluster: Cluster, **options: Any) -> Verdict:
    client = cluster.create_user("ada", "read", "user_a")
    status = capture_status(client.admin.command, "createUser", "intruder", pwd=PASSWORD, roles=["root"], **options)
    require_condition(is_refusal(status), "createUser is refused")
    log_path = Path(cluster.get_node("us-east-front-0")["log_file"])
    is_logged = wait_until(
        lambda: any(
            "control command" in line and '"ada"' in line.split("arguments")[0]
            for line in log_path.read_text().splitlines()
        ),
        3,
    )
    return is_logged, f"{status}; is_logged={is_logged}"


@pytest.mark.slow
@define_case()
def check_audit_of_early_refusal(cluster: Cluster) -> Verdict:
    """The audit log has a createUser that is refused for its read concern."""
    return run_refused_control_command(cluster, readConcern={"level": "snapshot"})


@pytest.mark.slow
@define_case()
def check_audit_of_early_refusal_control(cluster: Cluster) -> Verdict:
    """The audit log has a createUser that is refused for a missing role."""
    return run_refused_control_command(cluster)


def connect_to_peer_port(cluster: Cluster, version: ssl.TLSVersion) -> str:
    """Return the TLS version that a store negotiates with the cluster's own certificate, or the error."""
    context = ssl.create_default_context(cafile=cluster.directory / "config/ca.pem")
    context.load_cert_chain(cluster.directory / "config/node.crt", cluster.directory / "config/node.key")
    context.maximum_version = version
    host, port = cluster.get_node("us-east-store-0")["address"].split(":")
    try:
        with context.wrap_socket(socket.create_connection((host, int(port)), 5), server_hostname=host) as connection:
            return connection.version()
    except OSError as error:
        return str(error)


@pytest.mark.slow
@define_case(cluster_arguments=["--tls"])
def check_peer_tls_version(cluster: Cluster) -> Verdict:
    """A node's peer port refuses TLS 1.2."""
    outcome = connect_to_peer_port(cluster, ssl.TLSVersion.TLSv1_2)
    return outcome != "TLSv1.2", outcome


@pytest.mark.slow
@define_case(cluster_arguments=["--tls"])
def check_peer_tls_version_control(cluster: Cluster) -> Verdict:
    """A node's peer port accepts TLS 1.3."""
    outcome = connect_to_peer_port(cluster, ssl.TLSVersion.TLSv1_3)
    return outcome == "TLSv1.3", outcome


def run_write_across_drop(cluster: Cluster, loses_reply: bool) -> Verdict:
    network = ProxiedNetwork(cluster)
    entries = cluster.create_database(region="eu-west").entries
    remote_entries = cluster.create_client("ap-south").user_a.entries
    remote_entries.insert_one({"_id": "first"})
    with ThreadPoolExecutor(1) as executor:
        if loses_reply:
            network.is_cut = lambda sender, receiver: sender.startswith("eu-west") and receiver == "ap-south-front-0"
        insertion = executor.submit(capture_status, remote_entries.insert_one, {"_id": "second"})
        require_condition(wait_until(lambda: entries.count_documents({}) == 2, 5, 0.01), "the insert is applied")
        cluster.client.drop_database("user_a")
        cluster.create_database(region="us-east")
        status = insertion.result()
    ids = entries.distinct("_id")
    return not ids, f"insert: {status}; the new database has the documents {ids}"


@pytest.mark.slow
@define_case(region_count=3)
def check_write_repeated_in_new_database(cluster: Cluster) -> Verdict:
    """An insert that was read before dropDatabase is not applied again to the next database, if its reply is lost."""
    return run_write_across_drop(cluster, loses_reply=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_write_repeated_in_new_database_control(cluster: Cluster) -> Verdict:
    """The same if the reply arrives."""
    return run_write_across_drop(cluster, loses_reply=False)


def run_validator_beside_large_definition(cluster: Cluster, padding_bytes: int) -> Verdict:
    apply_indexes(cluster)
    cluster.create_database(schema="journal")
    database = cluster.create_user("ada", "readWrite", "user_a").user_a
    capture_status(database.create_collection, "padding", validator={"text": "x" * padding_bytes})
    validator = {"$jsonSchema": {"required": ["owner"], "description": "x" * 400}}
    cluster.client.admin.command("applySchema", "journal", collections={"entries": {"validator": validator}})
    status = capture_status(database.entries.insert_one, {})
    return is_server_error(status), f"violating insert: {status}"


@pytest.mark.slow
@define_case()
def check_validator_beside_large_definition(cluster: Cluster) -> Verdict:
    """A readWrite user who fills the 1 MiB of definitions does not escape the schema's next validator."""
    return run_validator_beside_large_definition(cluster, (1 << 20) - 250)


@pytest.mark.slow
@define_case()
def check_validator_beside_large_definition_control(cluster: Cluster) -> Verdict:
    """The same with half of that size."""
    return run_validator_beside_large_definition(cluster, 1 << 19)


def run_automatic_creation(cluster: Cluster, bypasses_validation: bool) -> Verdict:
    roles = [{"role": "dbOwner", "db": "user_*"}]
    cluster.client.admin.command("createUser", "importer", pwd=PASSWORD, roles=roles, autoCreateRegion="us-east")
    entries = cluster.create_client(username="importer", password=PASSWORD).user_a.entries
    status = capture_status(entries.insert_one, {}, bypass_document_validation=bypasses_validation)
    return status == "ok", f"insert: {status}"


@pytest.mark.slow
@define_case()
def check_automatic_creation_with_bypass(cluster: Cluster) -> Verdict:
    """With autoCreateRegion, a first insert with bypassDocumentValidation creates the database."""
    return run_automatic_creation(cluster, bypasses_validation=True)


@pytest.mark.slow
@define_case()
def check_automatic_creation_with_bypass_control(cluster: Cluster) -> Verdict:
    """The same without bypassDocumentValidation."""
    return run_automatic_creation(cluster, bypasses_validation=False)


def run_read_after_command(
    cluster: Cluster, pauses_leader: bool, database_name: str, command: dict[str, Any]
) -> Verdict:
    # The leaders are balanced within this time.
    time.sleep(8)
    cluster.create_database(region="eu-west").entries.insert_many([{"_id": index} for index in range(1000)])
    admin, client = cluster.client.admin, cluster.create_client("eu-west")
    shard_id = admin.command("describeDatabase", "user_a")["shard"]
    leader = next(
        shard["leader"] for shard in admin.command("describeRegion", "eu-west")["shards"] if shard["id"] == shard_id
    )
    leader_pid, entries = cluster.get_node(leader)["pid"], client.user_a.entries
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
    return all(map(is_server_error, outcomes)), f"getMore and find in the transaction: {outcomes}"


@pytest.mark.slow
@define_case(region_count=3, cluster_arguments=SHORT_RTT)
def check_read_after_drop(cluster: Cluster) -> Verdict:
    """No getMore or statement that is sent after dropDatabase has returned gets documents from a resumed old leader."""
    return run_read_after_command(cluster, True, "user_a", {"dropDatabase": 1})


@pytest.mark.slow
@define_case(region_count=3, cluster_arguments=SHORT_RTT)
def check_read_after_drop_control(cluster: Cluster) -> Verdict:
    """The same without the pause."""
    return run_read_after_command(cluster, False, "user_a", {"dropDatabase": 1})


@pytest.mark.slow
@define_case(region_count=3, cluster_arguments=SHORT_RTT)
def check_read_after_move(cluster: Cluster) -> Verdict:
    """No getMore or statement that is sent after moveDatabase has returned gets documents from the old home."""
    return run_read_after_command(cluster, True, "admin", {"moveDatabase": "user_a", "toRegion": "us-east"})


@pytest.mark.slow
@define_case(region_count=3, cluster_arguments=SHORT_RTT)
def check_read_after_move_control(cluster: Cluster) -> Verdict:
    """The same without the pause."""
    return run_read_after_command(cluster, False, "admin", {"moveDatabase": "user_a", "toRegion": "us-east"})


def run_late_schema_reply(cluster: Cluster, other_schema_count: int) -> Verdict:
    admin, client = cluster.client.admin, cluster.create_client("ap-south")
    front_pid = cluster.get_node("ap-south-front-0")["pid"]
    apply_indexes(cluster)
    cluster.create_database(region="ap-south", schema="journal")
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
    return is_server_error(status), f"violating insert: {status}; schemaVersion={version} of 3"


@pytest.mark.slow
@define_case(region_count=3)
def check_late_schema_reply(cluster: Cluster) -> Verdict:
    """A front enforces version 3 after 11 s, although it was paused during its own applySchema of version 2."""
    return run_late_schema_reply(cluster, other_schema_count=5)


@pytest.mark.slow
@define_case(region_count=3)
def check_late_schema_reply_control(cluster: Cluster) -> Verdict:
    """The same if the front misses no other change."""
    return run_late_schema_reply(cluster, other_schema_count=0)


def run_drop_with_argument(cluster: Cluster, command: dict[str, Any]) -> Verdict:
    cluster.create_database("user_b")
    database = cluster.create_database("user_a")
    database.entries.insert_one({})
    status = capture_status(database.command, command)
    document_count = capture_outcome(database.entries.count_documents, {})
    return document_count == 1, f"{status}; documents of user_a: {document_count}"


@pytest.mark.slow
@define_case()
def check_drop_database_with_other_name(cluster: Cluster) -> Verdict:
    """{dropDatabase: "user_b"}, sent to user_a, does not drop user_a."""
    return run_drop_with_argument(cluster, {"dropDatabase": "user_b"})


@pytest.mark.slow
@define_case()
def check_drop_database_with_other_name_control(cluster: Cluster) -> Verdict:
    """The same if another field names user_b."""
    return run_drop_with_argument(cluster, {"dropDatabase": 1, "name": "user_b"})


def run_move_back_after_catalog_restart(cluster: Cluster, loses_disks: bool) -> Verdict:
    database, admin = cluster.create_database(), cluster.client.admin
    database.entries.insert_one({})
    target_pids = [cluster.get_node(f"ap-south-store-{index}")["pid"] for index in range(3)]
    catalog_names = [node["name"] for node in cluster.list_nodes() if node["role"] == "catalog"]
    # The pause only ensures that the source decides the move after the catalog has stopped.
    for pid in target_pids:
        os.kill(pid, signal.SIGSTOP)
    admin.command("moveDatabase", "user_a", toRegion="ap-south", wait=False)
    time.sleep(0.6)
    cluster.kill_nodes(*catalog_names)
    for pid in target_pids:
        os.kill(pid, signal.SIGCONT)
    require_condition(
        wait_until(lambda: "homeRegion" in database.command("find", "entries"), 10), "the move is decided"
    )
    for name in catalog_names:
        if loses_disks:
            shutil.rmtree(cluster.directory / name)
        cluster.start_process("catalog", "--config", cluster.directory / "config" / f"{name}.toml")
    if loses_disks:
        cluster.start_init("--catalog")
    require_condition(wait_until(lambda: capture_status(admin.command, "listMoves") == "ok", 30), "the catalog serves")
    status = capture_status(admin.command, "moveDatabase", "user_a", toRegion="us-east")
    time.sleep(15)
    home = database.command("find", "entries").get("homeRegion", "us-east")
    return status != "ok" or home == "us-east", f"moveDatabase to us-east: {status}; 15 s later the home is {home}"


@pytest.mark.slow
@define_case(region_count=3)
def check_move_back_after_catalog_loss(cluster: Cluster) -> Verdict:
    """After the catalog has lost a decided move, a successful moveDatabase to the old home brings
    the database there."""
    return run_move_back_after_catalog_restart(cluster, loses_disks=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_move_back_after_catalog_loss_control(cluster: Cluster) -> Verdict:
    """The same if the catalog keeps its disks."""
    return run_move_back_after_catalog_restart(cluster, loses_disks=False)


def run_move_with_updated_documents(cluster: Cluster, updated_count: int) -> Verdict:
    entries, admin, is_stopping = cluster.create_database().entries, cluster.client.admin, threading.Event()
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
    return not moves, f"moveDatabase: {status} after {duration_s} s; moves={moves}"


@pytest.mark.slow
@define_case(region_count=3, cluster_arguments=SMALL_LOG)
def check_move_with_updated_documents(cluster: Cluster) -> Verdict:
    """A move of 24 MB finishes or rolls back within 45 s while clients increment a counter in each of 12 documents."""
    return run_move_with_updated_documents(cluster, updated_count=12)


@pytest.mark.slow
@define_case(region_count=3, cluster_arguments=SMALL_LOG)
def check_move_with_updated_documents_control(cluster: Cluster) -> Verdict:
    """The same if they update 7 of the documents."""
    return run_move_with_updated_documents(cluster, updated_count=7)


def run_certificate_renewal(cluster: Cluster, keeps_authority_certificate: bool) -> Verdict:
    directory = cluster.temporary_directory / "certificates"
    arguments = ["generate-certificate", "store-0", "--dir", directory, "--hosts", "localhost"]
    require_condition(cluster.start_process(*arguments).wait() == 0, "the first certificate is generated")
    key = (directory / "ca-key.pem").read_bytes()
    if not keeps_authority_certificate:
        (directory / "ca.pem").rename(cluster.temporary_directory / "deployed-ca.pem")
    exit_code = cluster.start_process(*arguments).wait()
    is_key_kept = (directory / "ca-key.pem").read_bytes() == key
    return is_key_kept, f"exit_code={exit_code}; is_key_kept={is_key_kept}"


@pytest.mark.slow
@define_case()
def check_renewal_without_authority_certificate(cluster: Cluster) -> Verdict:
    """generate-certificate does not overwrite ca-key.pem after ca.pem has been moved to the nodes."""
    return run_certificate_renewal(cluster, keeps_authority_certificate=False)


@pytest.mark.slow
@define_case()
def check_renewal_without_authority_certificate_control(cluster: Cluster) -> Verdict:
    """The same if ca.pem is still there."""
    return run_certificate_renewal(cluster, keeps_authority_certificate=True)


def run_return_of_two_regions(cluster: Cluster, misses_creation: bool) -> Verdict:
    cluster.run_cli("cluster", "add-region", "sa-east")
    network, admin, client = ProxiedNetwork(cluster), cluster.client.admin, cluster.create_client("ap-south")
    catalog_names = [name for name in network.nodes if "catalog" in name]

    def partition_network(*sides: set[str]) -> None:
        """Each side has names of regions, which exclude their catalog nodes, and perhaps "catalog"."""
        groups = {name: "catalog" if name in catalog_names else network.get_region(name) for name in network.nodes}
        network.is_cut = lambda *names: not any({groups[name] for name in names} <= side for side in sides)

    cluster.create_database(region="ap-south")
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
        shutil.rmtree(cluster.directory / name)
    network.discard_held_bytes()
    partition_network({"us-east", "eu-west", "catalog"}, {"ap-south"}, {"sa-east"})
    for name in catalog_names:
        network.start_node(name)
    cluster.start_init("--catalog", "--lost-regions", "ap-south,sa-east")
    require_condition(wait_until(lambda: capture_status(admin.command, "listMoves") == "ok", 30), "the catalog serves")
    partition_network({"us-east", "eu-west", "catalog", "ap-south"}, {"sa-east"})
    time.sleep(10)
    require_condition(cluster.client.user_a.entries.count_documents({}) == 1, "user_a has got its name back")
    network.heal_links()
    time.sleep(10)
    document = capture_outcome(cluster.create_client("eu-west").user_a.entries.find_one)
    names = [name for name in cluster.client.list_database_names() if name.startswith("user_a")]
    return bool(names) and isinstance(document, dict), f"find: {document}; listed names: {names}"


@pytest.mark.slow
@define_case(region_count=3)
def check_lost_drop_repeated_on_next_database(cluster: Cluster) -> Verdict:
    """After a catalog loss, a region that holds only a name's drop does not remove the name's next database."""
    return run_return_of_two_regions(cluster, misses_creation=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_lost_drop_repeated_on_next_database_control(cluster: Cluster) -> Verdict:
    """The same if that region also holds the creation."""
    return run_return_of_two_regions(cluster, misses_creation=False)


def run_move_beside_full_region(cluster: Cluster, queued_count: int) -> Verdict:
    admin, names = cluster.client.admin, [f"user_{index}" for index in range(63)]
    admin.command("createDatabases", names, region="us-east")
    for name in names:
        cluster.client[name].entries.insert_many([{"body": os.urandom(10_000)} for _ in range(200)])
    store_names = [f"ap-south-store-{index}" for index in range(3)]
    cluster.kill_nodes(*store_names)
    for name in store_names:
        config_path = cluster.directory / "config" / f"{name}.toml"
        cluster.start_process("store", "--config", config_path, "--set", f"storage.min_free_disk_bytes={1 << 50}")
    time.sleep(8)
    if queued_count:
        admin.command("moveDatabases", names[:queued_count], toRegion="ap-south", wait=False)
    time.sleep(3)
    results = [measure_status(admin.command, "moveDatabase", name, toRegion="eu-west") for name in names[60:]]
    return all(status == "ok" and duration_s < 5 for status, duration_s in results), f"status and seconds: {results}"


@pytest.mark.slow
@define_case(region_count=3)
def check_move_beside_full_region(cluster: Cluster) -> Verdict:
    """Moves of 2 MB from us-east to eu-west take under 5 s while 60 moves wait for disk space in ap-south."""
    return run_move_beside_full_region(cluster, queued_count=60)


@pytest.mark.slow
@define_case(region_count=3)
def check_move_beside_full_region_control(cluster: Cluster) -> Verdict:
    """The same without the moves to ap-south."""
    return run_move_beside_full_region(cluster, queued_count=0)


def run_commit_after_expired_attempt(cluster: Cluster, has_earlier_attempt: bool) -> Verdict:
    entries, client = cluster.create_database().entries, cluster.create_user("ada", "readWrite", "user_a")
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.entries.insert_one({"_id": "late"}, session=session)
        if has_earlier_attempt:
            # Parsing the comment outlasts maxTimeMS, so the front does not forward this commit.
            capture_status(
                client.admin.command, "commitTransaction", session=session, maxTimeMS=1, comment="x" * 15_000_000
            )
        cluster.client.admin.command("updateUser", "ada", roles=[])
        time.sleep(15)
        require_condition(
            entries.count_documents({}) == 0, "the transaction has not committed 15 s after the revocation"
        )
        require_condition(is_refusal(capture_status(client.user_a.entries.find_one)), "ada cannot read user_a")
        status = capture_status(session.commit_transaction)
    document_count = entries.count_documents({})
    return document_count == 0, f"commitTransaction: {status}; {document_count} documents were written"


@pytest.mark.slow
@define_case()
def check_commit_after_role_removal_without_fault(cluster: Cluster) -> Verdict:
    """15 s after a user has lost all roles, it cannot commit a transaction whose first commit exceeded maxTimeMS."""
    return run_commit_after_expired_attempt(cluster, has_earlier_attempt=True)


@pytest.mark.slow
@define_case()
def check_commit_after_role_removal_without_fault_control(cluster: Cluster) -> Verdict:
    """The same without the first commit."""
    return run_commit_after_expired_attempt(cluster, has_earlier_attempt=False)


def run_delete_by_previous_owner(cluster: Cluster, cuts_link: bool) -> Verdict:
    network, admin = ProxiedNetwork(cluster), cluster.client.admin
    # The leaders are balanced within this time.
    time.sleep(8)
    cluster.create_database(region="eu-west")
    cluster.create_user("ada", "readWrite", "user_a")
    old_entries = cluster.create_client("ap-south", username="ada", password=PASSWORD).user_a.entries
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
        cluster.client.drop_database("user_a")
        time.sleep(12)
        entries = cluster.create_database(region="us-east").entries
        entries.insert_one({"owner": "bob"})
        network.heal_links()
        status = deletion.result()
    time.sleep(1)
    document_count = entries.count_documents({})
    return document_count == 1, f"ada's deleteMany: {status}; the new database has {document_count} of 1 documents"


@pytest.mark.slow
@define_case(region_count=3)
def check_delete_by_previous_owner(cluster: Cluster) -> Verdict:
    """A dropped user's delayed deleteMany does not reach a database that was created 12 s after dropUser."""
    return run_delete_by_previous_owner(cluster, cuts_link=True)


@pytest.mark.slow
@define_case(region_count=3)
def check_delete_by_previous_owner_control(cluster: Cluster) -> Verdict:
    """The same without the delay."""
    return run_delete_by_previous_owner(cluster, cuts_link=False)
