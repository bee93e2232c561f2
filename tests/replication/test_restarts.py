"""Checks restarts on old or corrupt disks, stopping fronts, and retries under contention. Needs `cc` on PATH."""

import errno
import os
import random
import shutil
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pymongo
import pytest
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

from faults.deployment import Deployment
from faults.disk_faults import ManagedNode, list_stores, wait_until_ready
from harness import REGIONS, Client, Cluster, Document, poll_until, require_condition
from outcomes import capture_outcome, capture_status
from scenarios.journals import create_journals, list_log_frames
from scenarios.operations import create_databases, create_deployment, read_ids, replace_initial_stores

DOCUMENT_COUNT = 21


def create_sole_voter(cluster: Cluster) -> tuple[ManagedNode, list[ManagedNode], list[Collection[Document]]]:
    """Return the survivor of a quorum override, the two stopped stores, and four collections with one document."""
    *peers, survivor = stores = list_stores(cluster, has_fault_shim=True)
    journals = create_journals(cluster, 4)
    time.sleep(1)
    cluster.kill_running_nodes(*(store.name for store in stores))
    survivor.start_as_survivor(peers)
    require_condition(wait_until_ready([survivor]), "the survivor is ready")
    for journal in journals:
        journal.update_one({"_id": "first"}, {"$set": {"version": 2}})
    time.sleep(1)
    return survivor, peers, journals


def rebuild_peers(cluster: Cluster, peers: list[ManagedNode], journals: list[Collection[Document]]) -> None:
    """Start `peers` on empty disks. Once they vote, fill each of `journals` to DOCUMENT_COUNT."""
    for peer in peers:
        shutil.rmtree(peer.data_directory)
        peer.start()
    is_healthy = poll_until(lambda: cluster.run_cli("status", "--check", check=False) == "ok", 60, 0.3)
    require_condition(is_healthy and wait_until_ready(peers), "all three stores are healthy")
    for journal in journals * (DOCUMENT_COUNT - 1):
        journal.insert_one({})


def evaluate_start_before_peers(
    store: ManagedNode, peers: list[ManagedNode], journals: list[Collection[Document]]
) -> tuple[bool, str]:
    """Stop `peers`, as in a power failure, and start them a few seconds after `store`."""

    def count_documents(timeout_ms: int) -> list[object]:
        return [capture_outcome(journal.count_documents, {}, maxTimeMS=timeout_ms) for journal in journals]

    for peer in peers:
        peer.kill()
    store.start()
    time.sleep(4)
    early_counts = [count for count in count_documents(300) if isinstance(count, int)]
    for peer in peers:
        peer.start()
    wait_until_ready([store, *peers], 10)
    counts = count_documents(2000)
    exit_codes = [node.process and node.process.poll() for node in [store, *peers]]
    is_stale = any(isinstance(count, int) and count != DOCUMENT_COUNT for count in [*early_counts, *counts])
    errors = store.find_log_lines("error: ")
    return not is_stale and not any(exit_codes[1:]), f"{early_counts=}, {counts=}, {exit_codes=}, {errors=}"


@pytest.mark.slow
@pytest.mark.parametrize("is_interrupted", [True, False], ids=["trigger", "control"])
def test_interrupted_repair_of_former_sole_voter(small_cluster: Cluster, is_interrupted: bool) -> None:
    """A former sole voter with a corrupt log serves no old data after its first start has failed on a log write.

    Control: the same without the failed start.
    """
    store, peers, journals = create_sole_voter(small_cluster)
    journals[0].update_one({"_id": "first"}, {"$set": {"version": 3}})
    path, offset = list_log_frames(store)[-1]
    rebuild_peers(small_cluster, peers, journals)
    store.kill()
    require_condition(path.exists(), "the log still has the frame from before the rebuild")
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset + 36)[0] ^ 1]), offset + 36)
    if is_interrupted:
        store.set_fault("write", errno.EIO, ".log")
        store.start()
        time.sleep(1)
        store.kill()
        store.clear_fault()
    is_consistent, description = evaluate_start_before_peers(store, peers, journals)
    assert is_consistent and store.is_ready(), description


@pytest.mark.slow
@pytest.mark.parametrize("is_copy_of_sole_voter", [True, False], ids=["trigger", "control"])
def test_old_disk_of_former_sole_voter(small_cluster: Cluster, is_copy_of_sole_voter: bool) -> None:
    """One of three stores that returns on a disk copy from its time as sole voter serves no old data.

    Control: the same for a copy that was taken after its peers had been rebuilt.
    """
    store, peers, journals = create_sole_voter(small_cluster)
    copy_directory = small_cluster.temporary_directory / "copy"
    if not is_copy_of_sole_voter:
        rebuild_peers(small_cluster, peers, [])
    store.kill()
    shutil.copytree(store.data_directory, copy_directory)
    if is_copy_of_sole_voter:
        store.start_as_survivor(peers)
    else:
        store.start()
    require_condition(wait_until_ready([store]), "the store is ready after the copy")
    rebuild_peers(small_cluster, peers if is_copy_of_sole_voter else [], journals)
    store.kill()
    shutil.rmtree(store.data_directory)
    shutil.move(copy_directory, store.data_directory)
    is_correct, description = evaluate_start_before_peers(store, peers, journals)
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.parametrize("has_old_catalog_disks", [True, False], ids=["trigger", "control"])
def test_empty_initial_members_and_old_catalog(small_cluster: Cluster, has_old_catalog_disks: bool) -> None:
    """Empty initial members that start together with a catalog on old disks do not create their running region again.

    Replace the initial stores. Start them empty, with the catalog nodes, while the new stores pause for 1 s.

    Control: the same with a catalog on empty disks.
    """
    deployment, names = create_deployment(small_cluster, port_offset=800), [f"user_{index}" for index in range(4)]
    create_databases(deployment.create_client(), names)
    catalog_nodes, fronts = deployment.list_nodes("catalog"), deployment.list_nodes("front")
    time.sleep(3)
    deployment.stop_nodes(catalog_nodes)
    for name in catalog_nodes:
        shutil.copytree(deployment.directory / name, small_cluster.temporary_directory / name)
    deployment.start_nodes(catalog_nodes)
    require_condition(deployment.wait_until_healthy(), "the catalog is back after the copy")
    initial_members = replace_initial_stores(deployment)
    stores = [deployment.processes[name] for name in deployment.list_nodes("store") if name not in initial_members]
    deployment.stop_nodes(catalog_nodes + fronts)
    deployment.erase_disks(initial_members + catalog_nodes)
    if has_old_catalog_disks:
        for name in catalog_nodes:
            shutil.move(small_cluster.temporary_directory / name, deployment.directory / name)
    # The pause only makes the stores lose the race that their reconnection delay otherwise decides.
    for store in stores:
        store.send_signal(signal.SIGSTOP)
    deployment.start_nodes(catalog_nodes + initial_members + fronts)
    if not has_old_catalog_disks:
        deployment.start_init("--catalog")
    time.sleep(1)
    for store in stores:
        store.send_signal(signal.SIGCONT)
    deployment.wait_until_ready(fronts[0], 10)
    time.sleep(5)
    client = deployment.create_client()
    ids = [read_ids(client[name].entries) for name in names]
    errors = [line[:160] for name in deployment.processes for line in deployment.read_log(name) if "error: " in line]
    description = f"{ids=}, stores={deployment.get_store_states()}, {errors=}"
    assert ids == [[name] for name in names], description


@pytest.mark.slow
@pytest.mark.parametrize("keeps_flag", [True, False], ids=["trigger", "control"])
def test_empty_initial_member_with_stale_lost_nodes(small_cluster: Cluster, keeps_flag: bool) -> None:
    """A wiped initial member that starts before its two peers loses no commit, although --lost-nodes still names them.

    Grow a region from one store to three. Override and rebuild the two added ones, then erase the first one's disk.

    Control: the same without --lost-nodes.
    """
    # `status --check` fails for a region with one store.
    with mock.patch.object(Deployment, "wait_until_healthy", lambda self: self.wait_until_ready("us-east-front-0")):
        deployment = create_deployment(small_cluster, port_offset=800, store_count=1)
    [initial_member], names = deployment.initial_members[REGIONS[0]], [f"user_{index}" for index in range(8)]
    peers = [deployment.define_joining_store(REGIONS[0], f"us-east-store-{index}") for index in (1, 2)]
    client = deployment.create_client()

    def has_three_replicas() -> bool:
        region = capture_outcome(client.admin.command, "describeRegion", REGIONS[0])
        shards = region["shards"] if isinstance(region, dict) else []
        return {tuple(replica["state"] for replica in shard["replicas"]) for shard in shards} == {("healthy",) * 3}

    deployment.start_nodes(peers)
    require_condition(poll_until(has_three_replicas, 60), "the added stores vote")
    deployment.stop_nodes([initial_member, *peers])
    deployment.erase_disks(peers)
    deployment.start_survivor(initial_member, peers)
    require_condition(deployment.wait_until_ready(initial_member), "the survivor is ready")
    deployment.start_nodes(peers)
    require_condition(poll_until(has_three_replicas, 60), "the lost stores vote again")
    create_databases(client, names)
    time.sleep(4)
    deployment.stop_nodes()
    deployment.erase_disks([initial_member])
    deployment.start_nodes(deployment.list_nodes("catalog") + deployment.list_nodes("front"))
    if keeps_flag:
        deployment.start_with_removed_flag(initial_member, peers)
    else:
        deployment.start_node(initial_member)
    early_client = deployment.create_client(timeoutMS=2000)
    if poll_until(lambda: capture_status(create_databases, early_client, ["user_new"]) == "ok", 12):
        names.append("user_new")
    deployment.start_nodes(peers)
    time.sleep(8)
    ids = [read_ids(client[name].entries, 1) for name in names]
    exit_codes = [deployment.processes[name].poll() for name in [initial_member, *peers]]
    bootstrap_count = sum("creating the group" in line for line in deployment.read_log(initial_member))
    is_correct = ids == [[name] for name in names] and not any(exit_codes) and poll_until(has_three_replicas, 20)
    description = f"{ids=}, {exit_codes=}, {bootstrap_count=}, stores={deployment.get_store_states()}"
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.parametrize("document_count", [2000, 50_000], ids=["trigger", "control"])
def test_scattered_reads(small_cluster: Cluster, document_count: int) -> None:
    """Transactions of 150 ms that read 20 of 2,000 documents and update one commit within 4 s.

    For 12 s, 48 clients each read 20 random documents, wait 150 ms, and update one of them.

    Control: the same with 50,000 documents, where three conflicts in a row are rare.
    """
    counters = small_cluster.create_named_database().counters
    counters.insert_many({"_id": number, "count": 0} for number in range(document_count))
    deadline = time.monotonic() + 12

    def run_transaction(ids: list[int]) -> None:
        def update_counter(session: ClientSession) -> None:
            list(counters.find({"_id": {"$in": ids}}, session=session))
            time.sleep(0.15)
            counters.update_one({"_id": ids[0]}, {"$inc": {"count": 1}}, session=session)

        with pymongo.timeout(4), small_cluster.client.start_session() as session:
            session.with_transaction(update_counter)

    def run_client(seed: int) -> Counter[bool]:
        generator, counts = random.Random(seed), Counter[bool]()
        while time.monotonic() < deadline:
            counts[capture_status(run_transaction, generator.sample(range(document_count), 20)) == "ok"] += 1
        return counts

    with ThreadPoolExecutor(48) as executor:
        counts = sum(executor.map(run_client, range(48)), Counter[bool]())
    assert not counts[False], f"{counts[True]} transactions committed, and {counts[False]} failed"


@pytest.mark.slow
@pytest.mark.parametrize("statement_count", [16, 2], ids=["trigger", "control"])
def test_front_stop_beside_slow_writer(small_cluster: Cluster, statement_count: int) -> None:
    """Inserts with a timeout of 5 s succeed while one of two fronts stops during another client's 8 s transaction.

    Stop one of two fronts during a transaction that sends `statement_count` inserts, one every 500 ms.

    Control: the same during a transaction of 1 s.
    """
    deployment = create_deployment(small_cluster, port_offset=800, front_count=2)
    stopped_front, other_front = deployment.list_nodes("front")
    require_condition(all(map(deployment.wait_until_ready, [stopped_front, other_front])), "both fronts are ready")
    create_databases(deployment.create_client(), ["user_a"])
    entries = deployment.create_client(timeoutMS=5000).user_a.entries
    uri = deployment.get_uri().replace(f",127.0.0.1:{deployment.ports[other_front]}", "")
    slow_client: Client = small_cluster.cleanup.enter_context(pymongo.MongoClient(uri, serverSelectionTimeoutMS=1000))
    deadline = time.monotonic() + 10

    def insert_documents(_: int) -> Counter[bool]:
        counts = Counter[bool]()
        while time.monotonic() < deadline:
            counts[capture_status(entries.insert_one, {}) == "ok"] += 1
            time.sleep(0.02)
        return counts

    def run_slow_transaction() -> None:
        with pymongo.timeout(12), slow_client.start_session() as session, session.start_transaction():
            for index in range(statement_count):
                slow_client.user_a.imports.insert_one({}, session=session)
                if index == 0:
                    deployment.processes[stopped_front].terminate()
                time.sleep(0.5)

    with ThreadPoolExecutor(16) as executor:
        results = executor.map(insert_documents, range(16))
        time.sleep(2)
        status = capture_status(run_slow_transaction)
    counts = sum(results, Counter[bool]())
    assert not counts[False], f"{counts[False]} of {counts.total()} inserts failed; the slow transaction: {status}"
