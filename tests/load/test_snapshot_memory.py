"""The snapshots of stores and catalog nodes stay within their budget."""

import itertools
import os
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from pymongo.errors import CursorNotFound

from harness import REGIONS, Cluster, assert_promise, require_condition, run_small_cluster
from outcomes import capture_outcome, capture_status, is_rejection

pytestmark = pytest.mark.own_process

BUDGET_MIB = 2048
MAX_RSS_MIB = BUDGET_MIB * 5 // 4
SMALL_BUDGET_MIB = 512
limit_memory_budget = pytest.mark.cluster_settings(
    arguments=("--store-threads", 1, "--set", f"storage.memory_budget_bytes={SMALL_BUDGET_MIB << 20}"),
)

# Protects the machine. The tests stop their load above their limit.
MEMORY_CAP_MIB = 12_000


@pytest.fixture
def one_region() -> Iterator[Cluster]:
    with run_small_cluster(memory_cap_mib=MEMORY_CAP_MIB) as cluster:
        yield cluster


@pytest.fixture
def three_regions() -> Iterator[Cluster]:
    with run_small_cluster(region_count=3, memory_cap_mib=MEMORY_CAP_MIB) as cluster:
        yield cluster


@pytest.mark.slow
@pytest.mark.parametrize("snapshot_kind", ["cursor", "transaction"])
@pytest.mark.parametrize("keeps_snapshots_open", [True, False], ids=["trigger", "control"])
def test_slow_clients_retain_bounded_memory(
    one_region: Cluster, keeps_snapshots_open: bool, snapshot_kind: str
) -> None:
    """Two new snapshots a second, on a database of 2 MB with 4 updated documents, stay within the store's budget."""
    cluster, stop_event = one_region, threading.Event()
    database = cluster.create_named_database()
    database.entries.insert_many({"_id": index} for index in range(300))
    database.journals.insert_many({"_id": index, "count": 0, "body": os.urandom(400_000)} for index in range(4))

    def increment_counter(journal_id: int) -> int:
        update_count = 0
        while not stop_event.is_set() and update_count < 5000:
            capture_outcome(database.journals.update_one, {"_id": journal_id}, {"$inc": {"count": 1}})
            update_count += 1
        return update_count

    snapshots, deadline = [], time.monotonic() + 55
    with ThreadPoolExecutor(4) as executor:
        writers = [executor.submit(increment_counter, journal_id) for journal_id in range(4)]
        while not all(writer.done() for writer in writers) and time.monotonic() < deadline:
            time.sleep(0.5)
            if snapshot_kind == "cursor":
                snapshot: Any = database.entries.find(batch_size=2)
                capture_outcome(next, snapshot)
                close_snapshot = snapshot.close
            else:
                snapshot = cluster.client.start_session()
                snapshot.start_transaction()
                capture_outcome(database.entries.find_one, {"_id": 1}, session=snapshot)
                close_snapshot = snapshot.end_session
            snapshots.append(snapshot)
            if not keeps_snapshots_open:
                close_snapshot()
            if cluster.memory_cap.peak_rss_mib > MAX_RSS_MIB:
                break
        stop_event.set()
    update_count, peak_rss_mib = sum(writer.result() for writer in writers), cluster.memory_cap.peak_rss_mib
    version_mib = cluster.sum_metric("hearthdb_old_version_bytes", "store") // (1 << 20)
    figures = f"{peak_rss_mib=} {BUDGET_MIB=} snapshot_count={len(snapshots)} {update_count=} {version_mib=}"
    print(figures)
    assert_promise(peak_rss_mib <= MAX_RSS_MIB, f"a store exceeds its memory budget: {figures}")
    require_condition(update_count >= 12_000, f"the updates wrote over twice the budget, but {figures}")


def check_small_budget(cluster: Cluster) -> None:
    peak_rss_mib = cluster.memory_cap.peak_rss_mib
    print(f"{peak_rss_mib=} {SMALL_BUDGET_MIB=}")
    assert peak_rss_mib <= SMALL_BUDGET_MIB * 5 // 4


@pytest.mark.slow
@limit_memory_budget
@pytest.mark.parametrize("updated_count", [2, 4], ids=["small_commits", "large_commits"])
def test_slow_cursors_outlive_overwritten_versions(small_cluster: Cluster, updated_count: int) -> None:
    """30 cursors on a database of 2 MB continue, with their own snapshots, while 2 GB of it is overwritten."""
    database, cursors = small_cluster.create_named_database(), []
    database.journals.insert_many({"_id": index, "count": 0, "body": os.urandom(400_000)} for index in range(4))
    update_count = 160 // updated_count
    for _ in range(30):
        cursors.append(database.journals.find({}, {"count": 1}).sort("_id", -1).batch_size(2))
        next(cursors[-1])
        for _ in range(update_count):
            database.journals.update_many({"_id": {"$lt": updated_count}}, {"$inc": {"count": 1}})
    check_small_budget(small_cluster)
    assert [list(cursor)[-1]["count"] for cursor in cursors] == [index * update_count for index in range(30)]


@pytest.mark.slow
@limit_memory_budget
@pytest.mark.parametrize("batch_count", [8, 50], ids=["small_commits", "large_commits"])
def test_cursors_of_new_databases_retain_bounded_memory(small_cluster: Cluster, batch_count: int) -> None:
    """Each of 25 databases gets 40 MB and then a cursor, which either ends with error 43 or returns every document."""
    cursors, body = [], os.urandom(100_000)
    for index in range(25):
        database = small_cluster.create_named_database(f"user_{index}")
        for _ in range(400 // batch_count):
            database.entries.insert_many({"body": body} for _ in range(batch_count))
        cursors.append(database.entries.find({}, {"_id": 1}, batch_size=100))
        next(cursors[-1])
    check_small_budget(small_cluster)
    outcomes = []
    for cursor in cursors:
        try:
            assert len(list(cursor)) == 399
            outcomes.append("complete")
        except CursorNotFound:
            outcomes.append("ended")
    assert outcomes.count("complete") >= 3, outcomes


@pytest.mark.parametrize("reads_newest_first", [True, False], ids=["trigger", "control"])
def test_late_reads_of_a_journal_need_bounded_memory(one_region: Cluster, reads_newest_first: bool) -> None:
    """150 open transactions on a journal of 60 MB each read one small entry, in any order, within the budget."""
    cluster, entry_ids, body = one_region, itertools.count(), os.urandom(2000)
    database = cluster.create_named_database()
    database.journals.insert_one({"_id": 0, "count": 0})

    def append_entries(entry_count: int) -> None:
        database.entries.insert_many([{"_id": next(entry_ids), "body": body} for _ in range(entry_count)])

    for _ in range(300):
        append_entries(100)
        with cluster.client.start_session() as session, session.start_transaction():
            database.journals.update_one({"_id": 0}, {"$inc": {"count": 1}}, session=session)
    sessions = [cluster.client.start_session() for _ in range(150)]
    for session in sessions:
        session.start_transaction()
        database.journals.find_one({"_id": 0}, session=session)
        append_entries(1)
    initial_rss_mib, read_count = cluster.memory_cap.peak_rss_mib, 0
    for session in reversed(sessions) if reads_newest_first else sessions:
        capture_outcome(database.entries.find_one, {"_id": 150 * read_count}, session=session)
        read_count += 1
        if cluster.memory_cap.peak_rss_mib > MAX_RSS_MIB:
            break
    peak_rss_mib = cluster.memory_cap.peak_rss_mib
    figures = f"{peak_rss_mib=} {initial_rss_mib=} {BUDGET_MIB=} {read_count=}"
    print(figures)
    assert_promise(peak_rss_mib <= MAX_RSS_MIB, f"a store exceeds its memory budget: {figures}")


@pytest.mark.slow
@pytest.mark.parametrize("is_concurrent", [True, False], ids=["trigger", "control"])
def test_bulk_moves_keep_the_catalog_within_its_budget(three_regions: Cluster, is_concurrent: bool) -> None:
    """Queueing moves of a random part of 450,000 databases keeps the catalog's leader within its budget.

    The trigger sends commands of 10,000 names from 9 clients, and the control 2,000 from one, for up to 40 s.
    """
    cluster, client_count = three_regions, 9
    admins = [cluster.connect_client(REGIONS[index % 3]).admin for index in range(client_count)]
    names = [f"user_{index}" for index in range(450_000)]
    random.shuffle(names)

    def create_databases(start: int) -> None:
        admins[start % 3].command("createDatabases", names[start : start + 2000], region=REGIONS[0])

    with ThreadPoolExecutor(5) as executor:
        list(executor.map(create_databases, range(0, len(names), 2000)))
    initial_rss_mib = cluster.memory_cap.peak_rss_mib
    require_condition(initial_rss_mib < MAX_RSS_MIB, f"the creation stays within the budget, but {initial_rss_mib=}")
    random.shuffle(names)
    name_count = 10_000 if is_concurrent else 2000
    starts, deadline = iter(range(0, len(names), name_count)), time.monotonic() + 40

    def queue_moves(client_index: int) -> None:
        admin, region = admins[client_index], REGIONS[1 + client_index % 2]
        for start in starts:
            if time.monotonic() > deadline or cluster.memory_cap.peak_rss_mib > MAX_RSS_MIB:
                return
            batch = names[start : start + name_count]
            capture_outcome(admin.command, "moveDatabases", batch, toRegion=region, wait=False)

    with ThreadPoolExecutor(client_count) as executor:
        futures = [executor.submit(queue_moves, index) for index in range(client_count if is_concurrent else 1)]
        while not all(future.done() for future in futures) and cluster.memory_cap.peak_rss_mib <= MAX_RSS_MIB:
            time.sleep(0.1)
        rss_by_node = {node.name: cluster.read_rss_mib(node.pid) for node in cluster.list_nodes("catalog")}
        peak_rss_mib = cluster.memory_cap.peak_rss_mib
        cluster.kill_running_nodes()
    figures = f"{peak_rss_mib=} {initial_rss_mib=} {BUDGET_MIB=} {rss_by_node=}"
    print(figures)
    assert_promise(peak_rss_mib <= MAX_RSS_MIB, f"a node exceeds its memory budget: {figures}")


@pytest.mark.slow
@limit_memory_budget
def test_one_large_transaction_stays_within_a_small_budget(small_cluster: Cluster) -> None:
    """A transaction with 5 million index entries is refused, and one with 1.25 million commits, within the budget."""
    database, document = small_cluster.create_named_database(), {"tags": list(range(50_000))}
    database.entries.create_index("tags")

    def insert_documents(document_count: int) -> None:
        with small_cluster.client.start_session() as session, session.start_transaction():
            for _ in range(document_count):
                database.entries.insert_one(dict(document), session=session)

    status = capture_status(insert_documents, 100)
    check_small_budget(small_cluster)
    assert is_rejection(status, "max_worker_trans"), status
    insert_documents(25)
    check_small_budget(small_cluster)
