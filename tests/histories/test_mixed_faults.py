# mypy: disable-error-code="arg-type, index, list-item, union-attr"
"""Runs a mixed load under overlapping random faults, and checks its record. Needs `cc` and `unshare` on PATH.

The random tests run only when named. They can also hit the bugs of the other cases, and the known issue of a retry that
reaches a recreated database after its stores have restarted.

HEARTHDB_LOAD_SECONDS sets the duration of the faults (default: 90). If HEARTHDB_RECORD_DIRECTORY is set, the requests,
the faults and the nodes' logs of each run are copied there.
"""

import asyncio
import json
import os
import signal
import subprocess
import time
from collections.abc import Sequence

import pytest
from bson import Int64
from pymongo import MongoClient

from faults.disk_faults import list_stores
from faults.fronts import Proxy, build_uri, connect_to_port, list_front_ports, read_root_password, start_second_front
from faults.mixed_fault_load import is_transient
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import PROGRAM_DIRECTORY, Cluster, Document, poll_until, require_condition
from scenarios.catalog_nodes import ADDED_REGIONS
from scenarios.mixed_faults import (
    ALL_FAULTS,
    CLUSTER_ARGUMENTS,
    DISK_FAULTS,
    FREQUENT_COPIES,
    NETWORK_FAULTS,
    PROCESS_FAULTS,
    WORKLOADS,
    run_history,
    run_raised_ttl_during_outage,
)

pytestmark = pytest.mark.own_process


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=CLUSTER_ARGUMENTS)
@pytest.mark.parametrize(
    ("fault_names", "concurrent_fault_count"), [(ALL_FAULTS, 3), ((), 0)], ids=["trigger", "control"]
)
def test_three_replicas(small_cluster: Cluster, fault_names: Sequence[str], concurrent_fault_count: int) -> None:
    """Three regions of three stores keep their promises under three concurrent faults.

    Control: without faults they keep them too, and every control command takes effect at once.
    """
    run_history(small_cluster, fault_names, concurrent_fault_count)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=CLUSTER_ARGUMENTS)
def test_index_builds(small_cluster: Cluster) -> None:
    """Unique indexes that are built beside transactions, moves and faults are complete, and so are backups."""
    run_history(small_cluster, ("kill_node", "stop_node", "reset_connections"), 1, ("builds", "tables", "backups"))


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=CLUSTER_ARGUMENTS)
def test_single_faults(small_cluster: Cluster) -> None:
    """Three regions keep their promises under one fault at a time, so that most requests must succeed."""
    run_history(small_cluster, ALL_FAULTS + DISK_FAULTS, 1)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=(*CLUSTER_ARGUMENTS, "--stores", "5"))
def test_five_replicas(small_cluster: Cluster) -> None:
    """Two regions of five stores keep their promises under three concurrent faults."""
    run_history(small_cluster, ALL_FAULTS + DISK_FAULTS, 3)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=CLUSTER_ARGUMENTS)
def test_five_regions(small_cluster: Cluster) -> None:
    """Five regions keep their promises under three concurrent faults, most of them between regions."""
    for region in ADDED_REGIONS:
        small_cluster.run_cli("cluster", "add-region", region)
    run_history(small_cluster, PROCESS_FAULTS + NETWORK_FAULTS + ("cut_region", "cut_region_pairs") * 3, 3)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=(*CLUSTER_ARGUMENTS, "--stores", "5", *FREQUENT_COPIES))
def test_membership_changes(small_cluster: Cluster) -> None:
    """Two regions keep their promises while replicas move between their stores under faults."""
    # The check of the probes assumes that every store has a replica of every shard.
    workloads = [name for name in WORKLOADS if name != "probes"]
    run_history(small_cluster, ALL_FAULTS + ("change_membership",) * 6, 3, workloads)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=(*CLUSTER_ARGUMENTS, *FREQUENT_COPIES))
def test_power_losses(small_cluster: Cluster) -> None:
    """Three regions keep their promises if whole groups of replicas lose their unsynced writes."""
    run_history(small_cluster, PROCESS_FAULTS + NETWORK_FAULTS + ("cut_power",) * 8, 2)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=(*CLUSTER_ARGUMENTS, "--store-threads", "2"))
def test_short_faults(small_cluster: Cluster) -> None:
    """Three regions keep their promises under frequent faults of up to 3 s."""
    run_history(small_cluster, PROCESS_FAULTS + NETWORK_FAULTS + ("stall_disk",), 3, time_scale=0.25)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=CLUSTER_ARGUMENTS)
def test_long_faults(small_cluster: Cluster) -> None:
    """Five regions keep their promises under faults of up to 52 s."""
    for region in ADDED_REGIONS:
        small_cluster.run_cli("cluster", "add-region", region)
    run_history(small_cluster, (*ALL_FAULTS, "cut_region_pairs", "kill_group"), 3, time_scale=4)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=CLUSTER_ARGUMENTS)
def test_catalog_losses(small_cluster: Cluster) -> None:
    """Three connected regions keep their data, names, users and schemas if the catalog loses commits repeatedly."""
    run_history(small_cluster, ("replace_catalog_disks",), 1, ("lists", "moves", "names", "users", "ttls"))


def run_late_first_attempt(cluster: Cluster, has_later_write: bool, is_restored: bool) -> None:
    """A paused front holds a write's first attempt until its retry is acknowledged and the database is replaced."""
    ports, front_pid = start_second_front(cluster), cluster.get_node("us-east-front-0").pid
    admin_client, preferred_ports = connect_to_port(cluster, ports[1]), [ports[0]]
    admin_client.admin.command("createDatabase", "user_a", region="us-east")
    client = MongoClient[Document](
        [f"127.0.0.1:{port}" for port in ports],
        username="root",
        password=read_root_password(cluster),
        socketTimeoutMS=1000,
        server_selector=lambda servers: [one for one in servers if one.address[1] in preferred_ports] or servers,
    )
    with client, client.start_session() as session:
        require_condition(poll_until(lambda: len(client.nodes) == 2, 10), "the driver knows both fronts")
        client.user_a.accounts.insert_one({"_id": 0, "balance": 100})
        os.kill(front_pid, signal.SIGSTOP)
        client.user_a.accounts.update_one({"_id": 0}, {"$inc": {"balance": -30}}, session=session)
        preferred_ports[:] = ports[1:]
        client.user_a.receipts.insert_one({}, session=session if has_later_write else None)
    if is_restored:
        path = cluster.temporary_directory / "user_a.backup"
        environment = os.environ | {
            "HEARTHDB_URI": f"mongodb://root:{read_root_password(cluster)}@127.0.0.1:{ports[1]}"
        }
        for arguments in (["backup", "user_a", "--output", path], ["restore", "--input", path, "--drop"]):
            subprocess.run([cluster.binary, *arguments], env=environment, capture_output=True, check=True)
    else:
        admin_client.drop_database("user_a")
        admin_client.admin.command("createDatabase", "user_a", region="us-east")
        admin_client.user_a.accounts.insert_one({"_id": 0, "balance": 70})
    require_condition(admin_client.user_a.accounts.find_one()["balance"] == 70, "the new database has balance=70")
    os.kill(front_pid, signal.SIGCONT)
    time.sleep(3)
    balance = admin_client.user_a.accounts.find_one()["balance"]
    assert balance == 70, f"{balance=} after the front resumed, and 70 before"


@pytest.mark.slow
@pytest.mark.parametrize("has_later_write", [True, False], ids=["trigger", "control"])
def test_late_first_attempt_after_restore(small_cluster: Cluster, has_later_write: bool) -> None:
    """An acknowledged write does not run again in a restored database, although its session has written since.

    Control: it does not run again if the later write belongs to another session.
    """
    run_late_first_attempt(small_cluster, has_later_write, is_restored=True)


@pytest.mark.slow
@pytest.mark.parametrize("has_later_write", [True, False], ids=["trigger", "control"])
def test_late_first_attempt_after_recreation(small_cluster: Cluster, has_later_write: bool) -> None:
    """An acknowledged write does not run again in a recreated database, although its session has written since.

    Control: it does not run again if the later write belongs to another session.
    """
    run_late_first_attempt(small_cluster, has_later_write, is_restored=False)


async def run_failed_statement(cluster: Cluster, ports: Sequence[int]) -> None:
    accounts, session_id = cluster.create_named_database().accounts, create_session_id()
    own, other = (Connection(port, "root", read_root_password(cluster)) for port in ports)
    debit, credit = ({"insert": "accounts", "documents": [{"_id": name}]} for name in ("debit", "credit"))
    reply = await own.run_command("user_a", debit | build_transaction_fields(session_id, 1, is_first=True))
    require_condition(get_code(reply) == 0, f"the first statement succeeds, but {reply=}")
    reply = await other.run_command("user_a", credit | build_transaction_fields(session_id, 1))
    require_condition(is_transient(reply), f"the second statement gets TransientTransactionError, but {reply=}")
    code = get_code(await own.run_command("admin", {"commitTransaction": 1} | build_transaction_fields(session_id, 1)))
    stored_ids = accounts.distinct("_id")
    assert code != 0 and not stored_ids, f"the commit gives {code=}, {stored_ids=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_failed_statement_in_other_region(small_cluster: Cluster) -> None:
    """A transaction does not commit after a front of another region has reported it as aborted."""
    asyncio.run(run_failed_statement(small_cluster, list_front_ports(small_cluster)))


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_failed_statement_in_other_region_control(small_cluster: Cluster) -> None:
    """The same for another front of the same region."""
    asyncio.run(run_failed_statement(small_cluster, start_second_front(small_cluster)))


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_earlier_reads", [True, False], ids=["trigger", "control"])
def test_raised_ttl_with_held_read(small_cluster: Cluster, has_earlier_reads: bool) -> None:
    """A read that a front holds through an outage does not apply a TTL that applySchema has raised meanwhile.

    Control: the documents stay if the held read starts after applySchema.
    """
    run_raised_ttl_during_outage(small_cluster, has_earlier_reads)


async def run_split_transaction(cluster: Cluster, has_move: bool) -> None:
    """Both statements start the transaction, as the concurrent ones of the Node.js driver do."""
    accounts, fields = cluster.create_named_database().accounts, build_transaction_fields(create_session_id(), 1)
    first, second = (Connection(port, "root", read_root_password(cluster)) for port in list_front_ports(cluster))
    insert = {"insert": "accounts", "startTransaction": True} | fields
    reply = await first.run_command("user_a", insert | {"documents": [{"_id": "debit"}]})
    require_condition(get_code(reply) == 0, f"the first statement succeeds, but {reply=}")
    if has_move:
        cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    codes = [get_code(await second.run_command("user_a", insert | {"documents": [{"_id": "credit"}]}))]
    codes.append(get_code(await second.run_command("admin", {"commitTransaction": 1} | fields)))
    stored_ids = accounts.distinct("_id")
    assert len(stored_ids) == (0 if any(codes) else 2), (
        f"the second statement and the commit give {codes}, {stored_ids=}"
    )


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("has_move", [True, False], ids=["trigger", "control"])
def test_split_transaction_across_move(small_cluster: Cluster, has_move: bool) -> None:
    """A transaction that starts on fronts of two regions commits all statements or none, also across a move.

    Control: the same without a move.
    """
    asyncio.run(run_split_transaction(small_cluster, has_move))


@pytest.mark.slow
@pytest.mark.parametrize("restarted_store_count", [3, 0], ids=["trigger", "control"])
def test_split_transaction_across_restart(small_cluster: Cluster, restarted_store_count: int) -> None:
    """Behind a load balancer, Promise.all commits both inserts, also if the stores restart between their arrivals.

    Control: the same with the front's pause of 0.5 s alone.
    """
    entries, ports = (
        small_cluster.create_named_database().create_collection("entries"),
        start_second_front(small_cluster),
    )
    front, stores = small_cluster.processes[0], list_stores(small_cluster)[:restarted_store_count]
    uri = build_uri(small_cluster, Proxy(small_cluster, ports).port)
    command = ["node", PROGRAM_DIRECTORY / "mixed_faults_transfers.js", uri]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    small_cluster.cleanup.callback(client.kill)
    require_condition(client.stdout.readline(), "the Node.js client connects")
    front.send_signal(signal.SIGSTOP)
    print(file=client.stdin, flush=True)
    time.sleep(0.5)
    for store in stores:
        store.kill()
    front.send_signal(signal.SIGCONT)
    for store in stores:
        store.start()
    committed_ids = json.loads(client.communicate(timeout=90)[0])
    partial_ids = [value for value in committed_ids if len(entries.distinct("side", {"transfer_id": value})) < 2]
    assert not partial_ids, f"{len(partial_ids)} of {len(committed_ids)} committed transfers lack an insert"


async def run_retry_during_pause(cluster: Cluster, pause_s: float) -> None:
    entries = cluster.create_named_database().entries
    connection = Connection(list_front_ports(cluster)[0], "root", read_root_password(cluster))
    insert = {"insert": "entries", "documents": [{"_id": 0}], "lsid": create_session_id(), "txnNumber": Int64(1)}
    require_condition(get_code(await connection.run_command("user_a", insert)) == 0, "the first attempt is applied")
    cluster.client.drop_database("user_a")
    cluster.create_named_database().entries.find_one()
    pids = [cluster.get_node(f"us-east-store-{index}").pid for index in range(3)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    retry = asyncio.create_task(connection.run_command("user_a", insert))
    await asyncio.sleep(pause_s)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    code, document_count = get_code(await retry), entries.count_documents({})
    assert document_count == 0, f"the retry gives {code=}, and the new database has {document_count=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("pause_s", [1, 0.1], ids=["trigger", "control"])
def test_retry_after_recreation_during_pause(small_cluster: Cluster, pause_s: float) -> None:
    """A retry does not run in a recreated database if the region's stores pause for 1 s.

    Control: the same for a pause of 0.1 s.
    """
    asyncio.run(run_retry_during_pause(small_cluster, pause_s))
