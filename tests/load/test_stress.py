# mypy: disable-error-code="arg-type, index, no-any-return"
"""Crashes, hangs and unbounded memory under load. Needs 12 GB of memory.

A node above --memory-cap-mib (3,072; the stores' budget is 2,048) is killed, and its test fails. Each test has a
control that leaves the trigger out.
"""

import contextlib
import os
import struct
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from pymongo.collection import Collection

from faults.stress import (
    WireConnection,
    build_transaction_fields,
    create_session_id,
    encode_command,
    limit_bandwidth,
    list_node_names,
    read_metric,
    read_node_rss_mib,
    run_bystanders,
    start_processes,
)
from harness import Cluster, Document
from outcomes import capture_status, is_rejection

pytestmark = pytest.mark.own_process

MIB = 1 << 20


def update_beside_snapshots(cluster: Cluster, uses_cursors: bool, keeps_snapshots_open: bool) -> None:
    """Alternate an $inc of one large document with a read of another collection that opens a snapshot."""
    document_bytes, update_count = (400_000, 9000) if uses_cursors else (900_000, 4000)
    database, connection = cluster.create_named_database(), WireConnection(cluster)
    database.journals.insert_one({"_id": 1, "count": 0, "text": "x" * document_bytes})
    database.entries.insert_many({"_id": index} for index in range(200))
    version_mib = 0.0
    with run_bystanders(cluster) as bystanders:
        for index in range(update_count):
            if cluster.memory_cap.violations:
                break
            capture_status(database.journals.update_one, {"_id": 1}, {"$inc": {"count": 1}})
            if uses_cursors:
                connection.run_command(database.name, {"find": "entries", "singleBatch": not keeps_snapshots_open})
            else:
                session_id = create_session_id()
                fields = build_transaction_fields(session_id, 1, is_first=True)
                connection.run_command(database.name, {"find": "entries", "filter": {"_id": 1}, **fields})
                if not keeps_snapshots_open:
                    connection.run_command("admin", {"commitTransaction": 1, **build_transaction_fields(session_id, 1)})
            if index % 100 == 0:
                version_mib = max(version_mib, sum(read_metric(cluster, "old_version_bytes").values()) / MIB)
    actual = (
        f"{index + 1} updates, "
        f"peak_rss_mib={cluster.memory_cap.peak_rss_mib}, old_version_bytes up to {version_mib:.1f} MiB"
    )
    print(f"{actual}, {bystanders=}")
    assert not bystanders["errors"] and not bystanders["election_count"]


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("keeps_snapshots_open", [True, False], ids=["trigger", "control"])
def test_versions_of_open_cursors(small_cluster: Cluster, keeps_snapshots_open: bool) -> None:
    """A store stays under the cap if each of 9,000 updates of one 400 kB document is followed by an unclosed cursor.

    Control: the same, with reads that leave no cursor.
    """
    update_beside_snapshots(small_cluster, uses_cursors=True, keeps_snapshots_open=keeps_snapshots_open)


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("keeps_snapshots_open", [True, False], ids=["trigger", "control"])
def test_versions_of_slow_transactions(small_cluster: Cluster, keeps_snapshots_open: bool) -> None:
    """A store stays under the cap if each of 4,000 updates of one 900 kB document is followed by a slow reader.

    Control: the same, with transactions that commit at once.
    """
    update_beside_snapshots(small_cluster, uses_cursors=False, keeps_snapshots_open=keeps_snapshots_open)


def create_mixed_collection(cluster: Cluster) -> Collection[Document]:
    """Return a collection of 820 MB: 100,000 notes of 38 bytes, each followed by four photos of 2 kB."""
    entries = cluster.create_named_database().entries
    for start in range(0, 500_000, 2500):
        entries.insert_many(
            {"_id": index, "kind": "photo", "body": bytes(2000)}
            if index % 5
            else {"_id": index, "kind": "note", "day": index * 7919 % 1000}
            for index in range(start, start + 2500)
        )
    # A checkpoint follows within 30 s.
    time.sleep(35)
    return entries


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("projection", [None, {"kind": 1, "day": 1}], ids=["trigger", "control"])
def test_blocks_of_sorted_cursors(small_cluster: Cluster, projection: dict[str, int] | None) -> None:
    """A store stays under the cap while 10 cursors are open on a sorted result of 3.8 MB.

    Control: the same with a projection of all fields, which copies each result.
    """
    entries = create_mixed_collection(small_cluster)
    with run_bystanders(small_cluster) as bystanders:
        cursors, charged_mib = [entries.find({"kind": "note"}, projection).sort("day") for _ in range(10)], 0.0
        for cursor in cursors:
            capture_status(next, cursor)
            charged_mib = max(charged_mib, sum(read_metric(small_cluster, "transaction_bytes").values()) / MIB)
        statuses = Counter(str(capture_status(list, cursor))[:9] for cursor in cursors)
    actual = (
        f"{dict(statuses)}, "
        f"peak_rss_mib={small_cluster.memory_cap.peak_rss_mib}, transaction_bytes up to {charged_mib:.0f} MiB"
    )
    print(f"{actual}, {bystanders=}")
    assert not bystanders["errors"] and not bystanders["election_count"]


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("stages", [[], [{"$project": {"kind": 1, "day": 1}}]], ids=["trigger", "control"])
def test_blocks_of_one_sort(small_cluster: Cluster, stages: list[dict[Any, Any]]) -> None:
    """A store stays under the cap during one aggregation that sorts 27 MB.

    Control: the same with a projection of all fields before the sort, which may be rejected with 146.
    """
    entries, selection = create_mixed_collection(small_cluster), [{"$match": {"kind": "note"}}, *stages]
    pipeline = [*selection, *[{"$unionWith": {"coll": "entries", "pipeline": selection}}] * 6, {"$sort": {"day": 1}}]
    with run_bystanders(small_cluster) as bystanders:
        status = capture_status(entries.database.command, "aggregate", "entries", pipeline=pipeline, cursor={})
    is_correct = (
        (status == "ok" or is_rejection(status)) and not bystanders["errors"] and not bystanders["election_count"]
    )
    print(f"{status}, peak_rss_mib={small_cluster.memory_cap.peak_rss_mib}, {bystanders=}")
    assert is_correct


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("sends_large_write", [True, False], ids=["trigger", "control"])
def test_statement_behind_oversized_request(small_cluster: Cluster, sends_large_write: bool) -> None:
    """A sort of 36 MB takes under 5 s while another database runs a long aggregation and waits with a large write.

    One database runs a long aggregation of 40 MiB and, optionally, an insert of 2 million index entries.

    Control: the same without the large write.
    """
    shards = [
        small_cluster.client.admin.command("createDatabase", f"user_{index}", region="us-east")["shard"]
        for index in range(60)
    ]
    database, other_database = (
        small_cluster.client["user_0"],
        small_cluster.client[f"user_{shards.index(shards[0], 1)}"],
    )
    for entries in (database.entries, other_database.entries):
        entries.insert_many({"day": index * 7919 % 1000, "body": bytes(4000)} for index in range(9000))
    database.tags.create_index("values")
    sum_range = {"$group": {"_id": None, "total": {"$sum": {"$sum": {"$range": ["$day", 150_000]}}}}}
    time.sleep(4)
    connections = [WireConnection(small_cluster) for _ in range(2)]
    pipeline = [{"$sort": {"day": 1}}, {"$skip": 1}, sum_range]
    connections[0].send_command(database.name, {"aggregate": "entries", "pipeline": pipeline, "cursor": {}})
    time.sleep(1)
    if sends_large_write:
        connections[1].send_command(
            database.name, {"insert": "tags", "documents": [{"values": list(range(100))}] * 20_000}
        )
    time.sleep(5)
    states = [operation.get("state") for operation in small_cluster.client.admin.command("currentOp")["inprog"]]
    statement_mib, start_time = sum(read_metric(small_cluster, "statement_bytes").values()) // MIB, time.monotonic()
    status = capture_status(other_database.command, "find", "entries", sort={"day": 1})
    duration_s = round(time.monotonic() - start_time, 2)
    print(f"{status} after {duration_s} s; before it {statement_mib=}, {states=}")
    assert status == "ok" and duration_s < 5


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("name_length", [60_000, 100], ids=["trigger", "control"])
def test_long_database_names_in_sessions(small_cluster: Cluster, name_length: int) -> None:
    """A front stays under 512 MiB after it has rejected 30,000 transactions whose database name has 60,000 bytes.

    Control: the same, with an invalid name of 100 bytes.
    """
    small_cluster.create_user("alice", "read", "user_a")
    connection, codes = WireConnection(small_cluster, "alice"), Counter[Any]()
    while codes.total() < 30_000:
        command = {"find": "entries", **build_transaction_fields(create_session_id(), 1, is_first=True)}
        codes[connection.run_command("x" * name_length, command).get("code")] += 1
    connection.socket.shutdown(2)
    time.sleep(5)
    (front_rss_mib,) = read_node_rss_mib(small_cluster, "front")
    print(f"{front_rss_mib=} 5 s later, errors: {dict(codes)}")
    assert front_rss_mib is not None and front_rss_mib < 512


def move_beside_other_moves(cluster: Cluster, fault: str | None, other_move_count: int) -> None:
    """Move databases of 4 MB from us-east to eu-west one by one, while `other_move_count` are moving to ap-south."""

    def fill_database(name: str) -> None:
        cluster.create_named_database(name).entries.insert_many({"body": os.urandom(4000)} for _ in range(1000))

    def move_database(name: str) -> float:
        start_time = time.monotonic()
        status = capture_status(cluster.client.admin.command, "moveDatabase", name, toRegion="eu-west")
        failures.extend([] if status == "ok" else [status])
        return round(time.monotonic() - start_time, 1)

    failures: list[object] = []
    names = [f"user_{index}" for index in range(12 + other_move_count)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(fill_database, names))
    initial_durations_s = [move_database(name) for name in names[:2]]
    if fault == "quorum":
        cluster.kill_running_nodes(*list_node_names(cluster, "store", "ap-south")[:2])
    for name in names[12:]:
        cluster.client.admin.command("moveDatabase", name, toRegion="ap-south", wait=False)
    time.sleep(1)
    durations_s, deadline = [], time.monotonic() + 45
    for name in names[2:12]:
        if time.monotonic() < deadline:
            durations_s.append(move_database(name))
    print(f"{initial_durations_s=}, then {durations_s=}, {failures=}")
    assert max(durations_s) < 8 and not failures


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("fault", ["quorum", None], ids=["trigger", "control"])
def test_moves_beside_target_without_quorum(small_cluster: Cluster, fault: str | None) -> None:
    """A 4 MB move between healthy regions takes under 8 s while 40 moves wait for a third region without a quorum.

    Control: the same 40 moves, to a third region that is healthy.
    """
    move_beside_other_moves(small_cluster, fault, 40)


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("keeps_cursors_open", [True, False], ids=["trigger", "control"])
def test_drop_with_many_cursors(small_cluster: Cluster, keeps_cursors_open: bool) -> None:
    """Dropping a database with 200,000 unclosed cursors, each opened after another write, causes no election.

    Control: the same, with reads that leave no cursor.
    """
    database, connection = small_cluster.create_named_database(), WireConnection(small_cluster)
    database.entries.insert_many({"_id": index} for index in range(3))
    update = {"update": "entries", "updates": [{"q": {"_id": 0}, "u": {"$inc": {"count": 1}}}]}
    find = {"find": "entries", "batchSize": 1, "singleBatch": not keeps_cursors_open}
    for _ in range(2000):
        connection.socket.sendall(100 * (encode_command(database.name, update) + encode_command(database.name, find)))
        for _ in range(200):
            connection.receive_reply()
    cursor_count = int(sum(read_metric(small_cluster, "open_cursors").values()))
    with run_bystanders(small_cluster) as bystanders:
        initial_busy_us = read_metric(small_cluster, "loop_busy_microseconds_total")
        status = capture_status(small_cluster.client.drop_database, database.name)
        time.sleep(12)
        busy_us = read_metric(small_cluster, "loop_busy_microseconds_total")
    busy_s = [round((busy_us[name] - initial_busy_us[name]) / 1e6, 1) for name in busy_us]
    is_correct = status == "ok" and not bystanders["election_count"] and not bystanders["errors"]
    print(f"{cursor_count=}, drop: {status}, {busy_s=} of the stores' event loops, {bystanders=}")
    assert is_correct


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("client_count", [150, 50], ids=["trigger", "control"])
def test_last_batch_for_slow_readers(small_cluster: Cluster, client_count: int) -> None:
    """150 clients that list a collection of 4 MB, and read the reply to getMore 2 s late, all get their last batch.

    Control: the same with 50 clients, whose replies fit in the database's share of max_reply_memory_bytes.
    """
    database = small_cluster.create_named_database()
    database.entries.insert_many({"body": os.urandom(4000)} for _ in range(1000))
    connections = [WireConnection(small_cluster) for _ in range(client_count)]
    cursor_ids = [
        connection.run_command(database.name, {"find": "entries"})["cursor"]["id"] for connection in connections
    ]
    for connection, cursor_id in zip(connections, cursor_ids, strict=False):
        connection.send_command(database.name, {"getMore": cursor_id, "collection": "entries"})
    time.sleep(2)
    with ThreadPoolExecutor(client_count) as pool:
        outcomes = Counter(pool.map(lambda connection: connection.receive_reply().get("codeName", "ok"), connections))
    print(f"getMore: {dict(outcomes)}")
    assert set(outcomes) == {"ok"}


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("writers_use_transactions", [False, True], ids=["trigger", "control"])
def test_retry_beside_single_writes(small_cluster: Cluster, writers_use_transactions: bool) -> None:
    """A read-modify-write commits within 10 attempts beside 150 writers that send updateOne with $inc.

    Run read-modify-write transactions on a document that 150 writers increment for 25 s.

    Control: the same, with each updateOne in a transaction.
    """

    def increment_counter(connection: WireConnection) -> int:
        session_id, number = create_session_id(), 0
        update = {"update": "journals", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"count": 1}}}]}
        while time.monotonic() < deadline:
            time.sleep(int.from_bytes(os.urandom(1)) / 2560)
            number += 1
            if writers_use_transactions:
                connection.run_command(database.name, {**update, **build_transaction_fields(session_id, number, True)})
                connection.run_command(
                    "admin", {"commitTransaction": 1, **build_transaction_fields(session_id, number)}
                )
            else:
                connection.run_command(database.name, update)
        return number

    def run_writers(connections: list[WireConnection]) -> int:
        with ThreadPoolExecutor(len(connections)) as pool:
            return sum(pool.map(increment_counter, connections))

    def set_title(session: object) -> None:
        attempt_counts[-1] += 1
        journal = database.journals.find_one({"_id": 1}, session=session)
        time.sleep(0.003)
        database.journals.update_one({"_id": 1}, {"$set": {"title": f"{journal['count']} entries"}}, session=session)

    database = small_cluster.create_named_database()
    database.journals.insert_one({"_id": 1, "count": 0})
    groups = [[WireConnection(small_cluster) for _ in range(50)] for _ in range(3)]
    deadline, attempt_counts, durations_s = time.monotonic() + 25, [], []
    wait_for_writers = start_processes(small_cluster, run_writers, groups)
    time.sleep(2)
    while time.monotonic() < deadline - 1:
        attempt_counts.append(0)
        start_time = time.monotonic()
        with small_cluster.client.start_session() as session:
            session.with_transaction(set_title)
        durations_s.append(time.monotonic() - start_time)
        time.sleep(0.2)
    actual = (
        f"{len(durations_s)} transactions beside {sum(wait_for_writers())} increments; the worst took "
        f"{max(attempt_counts)} attempts and {max(durations_s):.2f} s"
    )
    print(actual)
    assert max(attempt_counts) <= 10, actual


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("max_time_ms", [500, 0], ids=["trigger", "control"])
def test_timed_out_requests_in_send_queue(small_cluster: Cluster, max_time_ms: int) -> None:
    """After an overload with maxTimeMS=500 has ended, the front is under 1 GiB and serves other databases.

    200 connections send updates of 1 MB for 30 s, through a front whose link to the stores has 1 Gbit/s.

    Control: the same without maxTimeMS.
    """

    def send_updates(connection: WireConnection) -> Counter[Any]:
        codes: Counter[Any] = Counter()
        while time.monotonic() < deadline and not small_cluster.memory_cap.violations:
            try:
                connection.socket.sendall(message)
                codes[connection.receive_reply().get("codeName", "ok")] += 1
            except (OSError, struct.error):
                break
        return codes

    limit_bandwidth(small_cluster, {"us-east-front-0": 125e6})
    shards = [
        small_cluster.client.admin.command("createDatabase", f"user_{index}", region="us-east")["shard"]
        for index in range(60)
    ]
    database, other_database = (
        small_cluster.client["user_0"],
        small_cluster.client[f"user_{shards.index(shards[0], 1)}"],
    )
    other_client = small_cluster.connect_client(retryWrites=False)
    other_client[other_database.name].photos.insert_one({"body": bytes(1_000_000)})
    update = {"q": {"_id": 1}, "u": {"$set": {"body": bytes(1_000_000)}}, "upsert": True}
    message = encode_command(database.name, {"update": "photos", "updates": [update], "maxTimeMS": max_time_ms})
    connections = [WireConnection(small_cluster) for _ in range(200)]
    deadline = time.monotonic() + 30
    with ThreadPoolExecutor(len(connections)) as pool:
        codes = sum(pool.map(send_updates, connections), Counter())
    time.sleep(2)
    (front_rss_mib,) = read_node_rss_mib(small_cluster, "front")
    charged_bytes = sum(read_metric(small_cluster, "front_request_memory_bytes", "front").values())
    start_time = time.monotonic()
    status = capture_status(other_client[other_database.name].photos.insert_one, {"body": bytes(1_000_000)})
    duration_s = round(time.monotonic() - start_time, 1)
    actual = (
        f"updates: {dict(codes)}; 2 s after the last reply {front_rss_mib=}, {charged_bytes=}, and an insert into "
        f"another database gave {status} after {duration_s} s"
    )
    print(actual)
    assert status == "ok" and duration_s < 5 and (front_rss_mib or 0) < 1024, actual


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("max_time_ms", [1, 0], ids=["trigger", "control"])
def test_timed_out_requests_in_job_queue(small_cluster: Cluster, max_time_ms: int) -> None:
    """A front accepts an insert of 2 MB within 5 s, 2 s after another user's finds with maxTimeMS=1 have ended.

    For 10 s, 100 connections of a reader run a find that takes 4 ms on `local`, which the front answers itself.

    Control: the same without maxTimeMS.
    """
    small_cluster.create_user("alice", "read", "user_a")
    photos = small_cluster.connect_client(retryWrites=False)[small_cluster.create_named_database("user_b").name].photos
    photos.insert_one({"body": bytes(2_000_000)})
    find = {"find": "notes", "filter": {"text": {"$regex": "(?i)" + r"[\x{0}-\x{10ffff}]" * 100}}}
    message = encode_command("local", {**find, "maxTimeMS": max_time_ms})
    connections, codes = [WireConnection(small_cluster, "alice") for _ in range(100)], Counter[Any]()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        for connection in connections:
            connection.socket.sendall(message)
        codes.update(connection.receive_reply().get("codeName", "ok") for connection in connections)
    for connection in connections:
        connection.socket.shutdown(2)
    time.sleep(2)
    queued_job_count, start_time = sum(read_metric(small_cluster, "jobs_queued", "front").values()), time.monotonic()
    status = capture_status(photos.insert_one, {"body": bytes(2_000_000)})
    duration_s = round(time.monotonic() - start_time, 1)
    actual = f"finds: {dict(codes)}; 2 s later {queued_job_count=}, and the insert gave {status} after {duration_s} s"
    print(actual)
    assert status == "ok" and duration_s < 5, actual


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("transaction_count", [100_000, 100], ids=["trigger", "control"])
def test_kill_operation_beside_many_transactions(small_cluster: Cluster, transaction_count: int) -> None:
    """500 killOp commands of a reader that has 100,000 open transactions cause no election.

    A reader opens `transaction_count` transactions, and then sends one killOp on each of 500 connections.

    Control: the same with 100 open transactions.
    """
    shard = small_cluster.client.admin.command("createDatabase", "user_a", region="us-east")["shard"]
    small_cluster.create_user("alice", "read", "user_a")
    connections = [WireConnection(small_cluster, "alice") for _ in range(500)]
    with run_bystanders(small_cluster) as bystanders:
        for _ in range(transaction_count // 100):
            finds = [{"find": "notes", **build_transaction_fields(create_session_id(), 1, True)} for _ in range(100)]
            connections[0].socket.sendall(b"".join(encode_command("user_a", find) for find in finds))
            for _ in finds:
                connections[0].receive_reply()
        for connection in connections:
            connection.send_command("admin", {"killOp": 1, "op": f"{shard}:1"})
        codes = Counter(connection.receive_reply().get("codeName", "ok") for connection in connections)
        time.sleep(4)
    print(f"killOp: {dict(codes)}, {bystanders=}")
    assert not bystanders["election_count"] and not bystanders["errors"]


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("keeps_snapshots_open", [True, False], ids=["trigger", "control"])
def test_versions_of_deleted_documents(small_cluster: Cluster, keeps_snapshots_open: bool) -> None:
    """A store stays under the cap if slow transactions can see 4,000 deleted documents of 900 kB.

    Insert a document of 900 kB, read another collection in a transaction, and delete the document, 4,000 times.

    Control: the same, with transactions that commit at once.
    """
    database, connection = small_cluster.create_named_database(), WireConnection(small_cluster)
    version_mib = 0.0
    for index in range(4000):
        if small_cluster.memory_cap.violations:
            break
        session_id = create_session_id()
        capture_status(database.uploads.insert_one, {"_id": index, "body": bytes(900_000)})
        connection.run_command(database.name, {"find": "entries", **build_transaction_fields(session_id, 1, True)})
        capture_status(database.uploads.delete_one, {"_id": index})
        if not keeps_snapshots_open:
            connection.run_command("admin", {"commitTransaction": 1, **build_transaction_fields(session_id, 1)})
        if index % 100 == 0:
            version_mib = max(version_mib, sum(read_metric(small_cluster, "old_version_bytes").values()) / MIB)
    print(
        f"{index} deletions, "
        f"peak_rss_mib={small_cluster.memory_cap.peak_rss_mib}, old_version_bytes up to {version_mib:.1f} MiB"
    )


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize(
    "request_sizes",
    [[(8_000_000, 30), (1_000_000, 115), (130_000, 100), (47_000_000, 2)], [(8_000_000, 58)]],
    ids=["trigger", "control"],
)
def test_request_memory_of_one_user(small_cluster: Cluster, request_sizes: list[tuple[int, int]]) -> None:
    """An insert of 12 MB takes under 5 s while another user has requests of four different sizes in progress.

    A reader runs two long aggregations, and queues finds behind them: `request_sizes` has their sizes and counts.

    Control: the same with as many bytes in requests of one size.
    """

    def send_message(connection: WireConnection, message: bytes) -> None:
        with contextlib.suppress(OSError):
            connection.socket.sendall(message)

    small_cluster.create_named_database().entries.insert_many({"day": index} for index in range(20_000))
    photos = small_cluster.connect_client(retryWrites=False)[small_cluster.create_named_database("user_b").name].photos
    small_cluster.create_user("alice", "read", "user_a")
    groups = [(size, [WireConnection(small_cluster, "alice") for _ in range(count)]) for size, count in request_sizes]
    sum_range = {"$group": {"_id": None, "total": {"$sum": {"$sum": {"$range": ["$day", 150_000]}}}}}
    time.sleep(3)
    for _ in range(2):
        WireConnection(small_cluster, "alice").send_command(
            "user_a", {"aggregate": "entries", "pipeline": [sum_range], "cursor": {}}
        )
    for size, connections in groups:
        message = encode_command("user_a", {"find": "entries", "filter": {"body": bytes(size)}})
        for connection in connections:
            threading.Thread(target=send_message, args=[connection, message], daemon=True).start()
            time.sleep(size / 200e6)
    time.sleep(1)
    charged_mib, start_time = (
        sum(read_metric(small_cluster, "front_request_memory_bytes", "front").values()) // MIB,
        time.monotonic(),
    )
    status = capture_status(photos.insert_one, {"body": bytes(12_000_000)})
    duration_s = round(time.monotonic() - start_time, 1)
    print(f"{charged_mib=} of 512; the insert gave {status} after {duration_s} s")
    assert status == "ok" and duration_s < 5


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("front_count", [14, 1], ids=["trigger", "control"])
def test_waiting_requests_of_many_fronts(small_cluster: Cluster, front_count: int) -> None:
    """A store stays under the cap when one database receives 224 updates of 15 MB through 14 fronts.

    224 connections, spread over `front_count` fronts, each replace one document of 15 MB once.

    Control: the same through one front.
    """

    def start_front(index: int) -> int:
        port = small_cluster.base_port + 700 + 2 * index
        settings = {"name": f"front-{index}", "listen": f"127.0.0.1:{port}", "metrics_listen": f"127.0.0.1:{port + 1}"}
        config_path = small_cluster.directory / "config" / "us-east-front-0.toml"
        small_cluster.start_process(
            "front", "--config", config_path, *(f'--set={key}="{value}"' for key, value in settings.items())
        )
        return port

    def send_update(connection: WireConnection) -> str:
        connection.socket.sendall(message)
        return connection.receive_reply().get("codeName", "ok")

    update = {"q": {"_id": 1}, "u": {"$set": {"body": bytes(15_000_000)}, "$inc": {"revision": 1}}, "upsert": True}
    message = encode_command(small_cluster.create_named_database().name, {"update": "files", "updates": [update]})
    ports = [start_front(index) for index in range(front_count)]
    with run_bystanders(small_cluster) as bystanders, ThreadPoolExecutor(224) as pool:
        connections = [WireConnection(small_cluster, port=ports[index % front_count]) for index in range(224)]
        codes = Counter(pool.map(send_update, connections))
    is_correct = not bystanders["errors"] and not bystanders["election_count"]
    print(f"updates: {dict(codes)}, peak_rss_mib={small_cluster.memory_cap.peak_rss_mib}, {bystanders=}")
    assert is_correct
