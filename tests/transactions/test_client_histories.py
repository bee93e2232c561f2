# mypy: disable-error-code="arg-type, attr-defined, index"
"""Checks what clients see of concurrent statements, retries, revocations and late commands.

The Node.js tests need `node` on PATH, and the package mongodb 7.10 in a directory that NODE_PATH names.
"""

import asyncio
import json
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from bson import Int64
from pymongo import AsyncMongoClient

from faults.fronts import (
    Proxy,
    build_uri,
    connect_to_port,
    find_leader,
    list_front_ports,
    read_root_password,
    signal_nodes,
    start_second_front,
)
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import PASSWORD, PROGRAM_DIRECTORY, Client, Cluster, Document, require_condition
from outcomes import Failure, capture_outcome, capture_status


def run_node_transactions(cluster: Cluster, uri: str, mode: str, pool_size: int) -> Counter[Any]:
    """Return how often each pair of an outcome and a count of stored documents occurred."""
    items = cluster.create_named_database().items
    items.insert_one({})
    command = ["node", str(PROGRAM_DIRECTORY / "history_parallel.js"), uri, mode, str(pool_size)]
    outcomes = json.loads(subprocess.run(command, capture_output=True, check=True, timeout=3000).stdout)
    return Counter((outcome, items.count_documents({"index": index})) for index, outcome in enumerate(outcomes))


def assert_load_balancer(cluster: Cluster, ports: Sequence[int]) -> None:
    counts = run_node_transactions(cluster, build_uri(cluster, Proxy(cluster, ports).port), "parallel", 2)
    is_correct = all(count == 2 for outcome, count in counts if outcome == "ok")
    assert is_correct, f"(outcome, stored documents): {dict(counts)}"


@pytest.mark.slow
def test_parallel_inserts_through_load_balancer(small_cluster: Cluster) -> None:
    """Behind a TCP load balancer with two fronts, an acknowledged transaction has both of its acknowledged inserts."""
    assert_load_balancer(small_cluster, start_second_front(small_cluster))


@pytest.mark.slow
def test_parallel_inserts_through_load_balancer_control(small_cluster: Cluster) -> None:
    """Behind a TCP load balancer with one front, an acknowledged transaction has both of its acknowledged inserts."""
    assert_load_balancer(small_cluster, start_second_front(small_cluster)[:1])


def run_node_load(cluster: Cluster, ports: Sequence[int], start_count: int, *arguments: object) -> dict[Any, Any]:
    """Run history_stragglers.js `start_count` times for 5 s, and return the sums of its counts."""
    cluster.create_named_database()
    command = ["node", PROGRAM_DIRECTORY / "history_stragglers.js", build_uri(cluster, *ports), 5, *arguments]
    totals = {"counts": Counter(), "missingCount": 0, "wrongReadCount": 0}
    for _ in range(start_count):
        cluster.client.user_a.items.drop()
        cluster.client.user_a.items.insert_many({"_id": index} for index in range(8))
        result = json.loads(
            subprocess.run(list(map(str, command)), capture_output=True, check=True, timeout=300).stdout
        )
        result["counts"] = Counter(result["counts"])
        totals = {name: total + result[name] for name, total in totals.items()}
    return totals


@pytest.mark.slow
def test_parallel_inserts_on_two_fronts(small_cluster: Cluster) -> None:
    """With two fronts in the URI, every acknowledged insert of an acknowledged transaction is stored."""
    result = run_node_load(small_cluster, start_second_front(small_cluster), 10, "insert", 8, "reuse")
    assert result["missingCount"] == 0, str(result)


@pytest.mark.slow
def test_parallel_inserts_on_two_fronts_control(small_cluster: Cluster) -> None:
    """With one front in the URI, every acknowledged insert of an acknowledged transaction is stored."""
    result = run_node_load(small_cluster, list_front_ports(small_cluster), 10, "insert", 8, "reuse")
    assert result["missingCount"] == 0, str(result)


@pytest.mark.slow
def test_parallel_reads_on_two_fronts(small_cluster: Cluster) -> None:
    """With two fronts in the URI, findOne by _id in a transaction returns that document."""
    result = run_node_load(small_cluster, start_second_front(small_cluster), 10, "read", 8, "reuse")
    assert result["wrongReadCount"] == 0, str(result)


@pytest.mark.slow
def test_parallel_reads_on_two_fronts_control(small_cluster: Cluster) -> None:
    """With one front in the URI, findOne by _id in a transaction returns that document."""
    result = run_node_load(small_cluster, list_front_ports(small_cluster), 10, "read", 8, "reuse")
    assert result["wrongReadCount"] == 0, str(result)


@pytest.mark.slow
def test_parallel_first_statements(small_cluster: Cluster) -> None:
    """On one front without faults, every transaction that starts with Promise.all of two reads commits."""
    result = run_node_load(small_cluster, list_front_ports(small_cluster), 1, "read", 2, "new")
    assert set(result["counts"]) == {"ok"}, str(result["counts"])


@pytest.mark.slow
def test_parallel_first_statements_control(small_cluster: Cluster) -> None:
    """On one front without faults, every transaction of one read commits."""
    result = run_node_load(small_cluster, list_front_ports(small_cluster), 1, "read", 1, "new")
    assert set(result["counts"]) == {"ok"}, str(result["counts"])


def assert_caught_transient_error(cluster: Cluster, ports: Sequence[int]) -> None:
    items, counts = cluster.create_named_database().items, Counter[Any]()

    async def run_transaction(index: int) -> None:
        async with AsyncMongoClient[Document](build_uri(cluster, *ports)) as client, client.start_session() as session:
            await client.admin.command("ping")
            await asyncio.sleep(0.05)

            async def insert_items(session: object) -> list[Any]:
                inserts = [client.user_a.items.insert_one({"index": index}, session=session) for _ in range(3)]
                return await asyncio.gather(*inserts, return_exceptions=True)

            results = await session.with_transaction(insert_items)
        codes = tuple(result.code for result in results if isinstance(result, Exception))
        counts[codes, items.count_documents({"index": index})] += 1

    for index in range(30):
        asyncio.run(run_transaction(index))
    assert set(counts) == {((), 3)}, f"(errors in the committed attempt, stored documents): {dict(counts)}"


@pytest.mark.slow
def test_commit_after_transient_error(small_cluster: Cluster) -> None:
    """With two fronts in the URI, a transaction does not commit after one of its statements got error 251."""
    assert_caught_transient_error(small_cluster, start_second_front(small_cluster))


@pytest.mark.slow
def test_commit_after_transient_error_control(small_cluster: Cluster) -> None:
    """With one front in the URI, a transaction of three concurrent inserts commits all of them."""
    assert_caught_transient_error(small_cluster, start_second_front(small_cluster)[:1])


@pytest.mark.slow
@pytest.mark.parametrize("should_recreate_user", [True, False], ids=["trigger", "control"])
def test_retry_after_user_is_recreated(small_cluster: Cluster, should_recreate_user: bool) -> None:
    """A commit or write whose reply is lost applies once, also if its user is dropped and created before the retry.

    Control: a commit or write whose reply is lost applies once.
    """
    accounts, admin = small_cluster.create_named_database().accounts, small_cluster.client.admin
    accounts.insert_one({"_id": 1, "balance": 0})
    small_cluster.create_user("app", "readWrite", "user_a")
    proxy = Proxy(small_cluster, list_front_ports(small_cluster))
    client = connect_to_port(small_cluster, proxy.port, username="app", password=PASSWORD)

    def recreate_user() -> None:
        if should_recreate_user:
            admin.command("dropUser", "app")
            small_cluster.create_user("app", "readWrite", "user_a")

    def deposit(session: object = None) -> None:
        client.user_a.accounts.update_one({"_id": 1}, {"$inc": {"balance": 1}}, session=session)

    proxy.reply_fault = (b"commitTransaction", recreate_user)
    with client.start_session() as session:
        outcomes = [capture_status(session.with_transaction, deposit), accounts.find_one()["balance"]]
    accounts.update_one({}, {"$set": {"balance": 0}})
    proxy.reply_fault = (b"$inc", recreate_user)
    outcomes += [capture_status(deposit), accounts.find_one()["balance"]]
    assert outcomes[1] == outcomes[3] == 1, "transaction: {}, balance={}; retryable write: {}, balance={}".format(
        *outcomes
    )


@pytest.mark.slow
@pytest.mark.parametrize("should_lose_reply", [True, False], ids=["trigger", "control"])
def test_retry_after_database_is_recreated(small_cluster: Cluster, should_lose_reply: bool) -> None:
    """A retryable write that was applied, and whose reply is lost, does not run again in a new database of that name.

    Control: an acknowledged write does not appear in a new database of that name.
    """
    items, proxy, counts = (
        small_cluster.create_named_database().items,
        Proxy(small_cluster, list_front_ports(small_cluster)),
        [],
    )

    def recreate_database() -> None:
        counts.append(items.count_documents({}))
        small_cluster.client.drop_database("user_a")
        small_cluster.create_named_database()

    proxy.reply_fault = (b"diary", recreate_database) if should_lose_reply else None
    status = capture_status(connect_to_port(small_cluster, proxy.port).user_a.items.insert_one, {"_id": "diary"})
    if not should_lose_reply:
        recreate_database()
    require_condition(counts == [1], f"the old database had the document, but counts={counts}")
    documents = list(items.find())
    assert not documents, f"insert: {status}; the old database had the document, and the new one has {documents}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("should_stall", [True, False], ids=["trigger", "control"])
def test_commit_around_role_removal(small_cluster: Cluster, should_stall: bool) -> None:
    """A commit that is in flight during a role removal is not applied if it reports 13, and is rejected 10 s later.

    Control: a commit that follows a role removal is not applied, and is rejected 10 s later.
    """
    items = small_cluster.create_named_database(region="ap-south").items
    client = small_cluster.create_user("app", "readWrite", "user_a")
    stores = [node.name for node in small_cluster.list_nodes() if node.name.startswith("ap-south-store")]
    with client.start_session() as session, ThreadPoolExecutor() as executor:
        session.start_transaction()
        client.user_a.items.insert_one({"_id": 1}, session=session)
        if should_stall:
            stores.remove(find_leader(small_cluster, "user_a"))
            signal_nodes(small_cluster, stores, signal.SIGSTOP)
            commit = executor.submit(capture_status, session.commit_transaction)
            time.sleep(0.3)
        small_cluster.client.admin.command("updateUser", "app", roles=[{"role": "read", "db": "other"}])
        if should_stall:
            time.sleep(2)
            signal_nodes(small_cluster, stores, signal.SIGCONT)
        first = commit.result() if should_stall else capture_status(session.commit_transaction)
        row_count = items.count_documents({})
        time.sleep(11)
        second = capture_status(session.commit_transaction)
    is_rejected = isinstance(first, Failure) and first.code == 13
    is_correct = not (is_rejected and row_count) and second != "ok"
    assert is_correct, f"commit: {first}; stored documents: {row_count}; repetition after 11 s: {second}"


@pytest.mark.slow
@pytest.mark.parametrize("should_lose_commit", [True, False], ids=["trigger", "control"])
def test_commit_after_role_removal(small_cluster: Cluster, should_lose_commit: bool) -> None:
    """A user whose role was removed 20 s ago cannot commit a transaction whose first commit never reached a store.

    Control: a user whose role was removed 20 s ago cannot commit its open transaction.
    """
    items = small_cluster.create_named_database().items
    client = small_cluster.create_user("app", "readWrite", "user_a")
    with client.start_session() as session:
        session.start_transaction(max_commit_time_ms=300)
        client.user_a.items.insert_one({"_id": 1}, session=session)
        if should_lose_commit:
            small_cluster.run_cli("cluster", "isolate", "us-east-front-0")
            status = capture_status(session.commit_transaction)
            require_condition(status != "ok", "the commit times out")
            time.sleep(0.2)
            small_cluster.run_cli("cluster", "heal")
        small_cluster.client.admin.command("updateUser", "app", roles=[{"role": "read", "db": "other"}])
        time.sleep(20)
        require_condition(items.count_documents({}) == 0, "the transaction has not committed 20 s after the removal")
        statuses = [capture_status(session.commit_transaction) for _ in range(2)]
    row_count = items.count_documents({})
    assert row_count == 0, f"commits 20 s after the removal: {statuses}; stored documents: 0 before, {row_count} after"


def move_behind_front(cluster: Cluster, should_refresh_route: bool) -> Client:
    """Move user_a from ap-south to eu-west through the front of us-east. Return a client of the front of eu-west."""
    cluster.create_named_database(region="ap-south")
    client = cluster.connect_client("eu-west", retryReads=False)
    client.user_a.items.insert_one({"_id": 1})
    cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    time.sleep(15)
    if should_refresh_route:
        client.user_a.items.find_one()
    return client


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("should_refresh_route", [False, True], ids=["trigger", "control"])
def test_moved_database_with_leaderless_old_home(small_cluster: Cluster, should_refresh_route: bool) -> None:
    """A database that has moved is served in its new region while its old region has lost two of three stores.

    Control: the same holds for a front that has used the database since the move.
    """
    client = move_behind_front(small_cluster, should_refresh_route)
    small_cluster.kill_running_nodes("ap-south-store-0", "ap-south-store-1")
    time.sleep(12)
    require_condition(small_cluster.client.user_a.items.find_one(), "another front serves the database")
    outcomes = [capture_outcome(client.user_a.items.find_one) for _ in range(2)]
    assert outcomes == [{"_id": 1}] * 2, f"two reads in the home region: {outcomes}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("should_refresh_route", [False, True], ids=["trigger", "control"])
def test_moved_database_with_isolated_old_home(small_cluster: Cluster, should_refresh_route: bool) -> None:
    """A database that has moved is served without a pause when its old region is cut off.

    Control: the same holds for a front that has used the database since the move.
    """
    client = move_behind_front(small_cluster, should_refresh_route)
    small_cluster.run_cli("cluster", "isolate", "ap-south")
    start_time = time.monotonic()
    outcome = capture_status(client.user_a.items.insert_one, {"_id": 2})
    duration_s = time.monotonic() - start_time
    assert outcome == "ok" and duration_s < 1, f"a write in the home region: {outcome} after {duration_s:.2f} s"


@pytest.mark.slow
@pytest.mark.parametrize("should_delay_network", [True, False], ids=["trigger", "control"])
def test_drop_delayed_by_network(small_cluster: Cluster, should_delay_network: bool) -> None:
    """A dropDatabase that timed out on a link with a delay of 4 s does not delete the next database of that name.

    Control: a dropDatabase that timed out on a front paused for 14 s does not delete the next database of that name.
    """
    ports = start_second_front(small_cluster)
    proxy, other = Proxy(small_cluster, ports[:1]), connect_to_port(small_cluster, ports[1])
    other.admin.command("createDatabase", "user_a", region="us-east")
    client = connect_to_port(small_cluster, proxy.port, socketTimeoutMS=1000)
    client.user_a.items.insert_one({"_id": "old"})
    if should_delay_network:
        proxy.request_delay_s = 4
    else:
        signal_nodes(small_cluster, ["us-east-front-0"], signal.SIGSTOP)
    status = capture_status(client.drop_database, "user_a")
    require_condition(isinstance(status, Failure) and status.code is None, f"the drop times out, but status={status}")
    other.drop_database("user_a")
    other.admin.command("createDatabase", "user_a", region="us-east")
    other.user_a.items.insert_one({"_id": "new"})
    time.sleep(1 if should_delay_network else 13)
    proxy.request_delay_s = 0
    signal_nodes(small_cluster, ["us-east-front-0"], signal.SIGCONT)
    time.sleep(5)
    document = capture_outcome(other.user_a.items.find_one)
    assert document == {"_id": "new"}, f"the new database returns {document}"


@pytest.mark.slow
@pytest.mark.parametrize("should_pause", [True, False], ids=["trigger", "control"])
def test_read_after_drop_on_paused_leader(small_cluster: Cluster, should_pause: bool) -> None:
    """A request that starts after dropDatabase has returned reads no old data from a leader that was paused.

    Control: a request that starts after dropDatabase has returned reads no old data.
    """
    ports = start_second_front(small_cluster)

    async def run_trial(name: str) -> tuple[int, int]:
        small_cluster.create_named_database(name).items.insert_many({"_id": index} for index in range(5))
        first, second = (Connection(ports[-1], "root", read_root_password(small_cluster)) for _ in range(2))
        cursor_id = (await first.run_command(name, {"find": "items", "batchSize": 1}))["cursor"]["id"]
        session_id = create_session_id()
        await second.run_command(name, {"find": "other", **build_transaction_fields(session_id, 1, True)})
        leaders = [find_leader(small_cluster, name)] if should_pause else []
        signal_nodes(small_cluster, leaders, signal.SIGSTOP)
        connect_to_port(small_cluster, ports[0]).drop_database(name)
        first.send_request(name, {"getMore": Int64(cursor_id), "collection": "items"})
        second.send_request(name, {"find": "items", **build_transaction_fields(session_id, 1)})
        time.sleep(0.02)
        signal_nodes(small_cluster, leaders, signal.SIGCONT)
        return get_code(await first.receive_reply()), get_code(await second.receive_reply())

    counts = Counter[Any]()
    for index in range(25):
        counts[asyncio.run(run_trial(f"user_{index}"))] += 1
        time.sleep(1)
    assert all(all(codes) for codes in counts), f"codes of (getMore, find in a transaction): {dict(counts)}"
