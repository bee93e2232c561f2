"""Checks what clients see of concurrent statements, retries, revocations and late commands.

The Node.js cases need `node` on PATH, and the package mongodb 7.10 in a directory that NODE_PATH names.
"""

import asyncio
import json
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64
from pymongo import AsyncMongoClient, MongoClient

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
from faults.harness import (
    PASSWORD,
    PROGRAM_DIRECTORY,
    Cluster,
    Failure,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    require_condition,
)
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code


def run_node_transactions(cluster: Cluster, uri: str, mode: str, pool_size: int) -> Counter:
    """Return how often each pair of an outcome and a count of stored documents occurred."""
    items = cluster.create_database().items
    items.insert_one({})
    command = ["node", str(PROGRAM_DIRECTORY / "history_parallel.js"), uri, mode, str(pool_size)]
    outcomes = json.loads(subprocess.run(command, capture_output=True, check=True, timeout=3000).stdout)
    return Counter((outcome, items.count_documents({"index": index})) for index, outcome in enumerate(outcomes))


def judge_load_balancer(cluster: Cluster, ports: Sequence[int]) -> Verdict:
    counts = run_node_transactions(cluster, build_uri(cluster, Proxy(cluster, ports).port), "parallel", 2)
    is_correct = all(count == 2 for outcome, count in counts if outcome == "ok")
    return is_correct, f"(outcome, stored documents): {dict(counts)}"


@pytest.mark.slow
@define_case()
def check_parallel_inserts_through_load_balancer(cluster: Cluster) -> Verdict:
    """Behind a TCP load balancer with two fronts, an acknowledged transaction has both of its acknowledged inserts."""
    return judge_load_balancer(cluster, start_second_front(cluster))


@pytest.mark.slow
@define_case()
def check_parallel_inserts_through_load_balancer_control(cluster: Cluster) -> Verdict:
    """Behind a TCP load balancer with one front, an acknowledged transaction has both of its acknowledged inserts."""
    return judge_load_balancer(cluster, start_second_front(cluster)[:1])


def run_node_load(cluster: Cluster, ports: Sequence[int], start_count: int, *arguments: object) -> dict:
    """Run history_stragglers.js `start_count` times for 5 s, and return the sums of its counts."""
    cluster.create_database()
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
@define_case()
def check_parallel_inserts_on_two_fronts(cluster: Cluster) -> Verdict:
    """With two fronts in the URI, every acknowledged insert of an acknowledged transaction is stored."""
    result = run_node_load(cluster, start_second_front(cluster), 10, "insert", 8, "reuse")
    return result["missingCount"] == 0, str(result)


@pytest.mark.slow
@define_case()
def check_parallel_inserts_on_two_fronts_control(cluster: Cluster) -> Verdict:
    """With one front in the URI, every acknowledged insert of an acknowledged transaction is stored."""
    result = run_node_load(cluster, list_front_ports(cluster), 10, "insert", 8, "reuse")
    return result["missingCount"] == 0, str(result)


@pytest.mark.slow
@define_case()
def check_parallel_reads_on_two_fronts(cluster: Cluster) -> Verdict:
    """With two fronts in the URI, findOne by _id in a transaction returns that document."""
    result = run_node_load(cluster, start_second_front(cluster), 10, "read", 8, "reuse")
    return result["wrongReadCount"] == 0, str(result)


@pytest.mark.slow
@define_case()
def check_parallel_reads_on_two_fronts_control(cluster: Cluster) -> Verdict:
    """With one front in the URI, findOne by _id in a transaction returns that document."""
    result = run_node_load(cluster, list_front_ports(cluster), 10, "read", 8, "reuse")
    return result["wrongReadCount"] == 0, str(result)


@pytest.mark.slow
@define_case()
def check_parallel_first_statements(cluster: Cluster) -> Verdict:
    """On one front without faults, every transaction that starts with Promise.all of two reads commits."""
    result = run_node_load(cluster, list_front_ports(cluster), 1, "read", 2, "new")
    return set(result["counts"]) == {"ok"}, str(result["counts"])


@pytest.mark.slow
@define_case()
def check_parallel_first_statements_control(cluster: Cluster) -> Verdict:
    """On one front without faults, every transaction of one read commits."""
    result = run_node_load(cluster, list_front_ports(cluster), 1, "read", 1, "new")
    return set(result["counts"]) == {"ok"}, str(result["counts"])


def judge_caught_transient_error(cluster: Cluster, ports: Sequence[int]) -> Verdict:
    items, counts = cluster.create_database().items, Counter()

    async def run_transaction(index: int) -> None:
        async with AsyncMongoClient(build_uri(cluster, *ports)) as client, client.start_session() as session:
            await client.admin.command("ping")
            await asyncio.sleep(0.05)

            async def insert_items(session: object) -> list:
                inserts = [client.user_a.items.insert_one({"index": index}, session=session) for _ in range(3)]
                return await asyncio.gather(*inserts, return_exceptions=True)

            results = await session.with_transaction(insert_items)
        codes = tuple(result.code for result in results if isinstance(result, Exception))
        counts[codes, items.count_documents({"index": index})] += 1

    for index in range(30):
        asyncio.run(run_transaction(index))
    return set(counts) == {((), 3)}, f"(errors in the committed attempt, stored documents): {dict(counts)}"


@pytest.mark.slow
@define_case()
def check_commit_after_transient_error(cluster: Cluster) -> Verdict:
    """With two fronts in the URI, a transaction does not commit after one of its statements got error 251."""
    return judge_caught_transient_error(cluster, start_second_front(cluster))


@pytest.mark.slow
@define_case()
def check_commit_after_transient_error_control(cluster: Cluster) -> Verdict:
    """With one front in the URI, a transaction of three concurrent inserts commits all of them."""
    return judge_caught_transient_error(cluster, start_second_front(cluster)[:1])


def judge_commit_retry(cluster: Cluster, should_recreate_user: bool) -> Verdict:
    accounts, admin = cluster.create_database().accounts, cluster.client.admin
    accounts.insert_one({"_id": 1, "balance": 0})
    cluster.create_user("app", "readWrite", "user_a")
    proxy = Proxy(cluster, list_front_ports(cluster))
    client = connect_to_port(cluster, proxy.port, username="app", password=PASSWORD)

    def recreate_user() -> None:
        if should_recreate_user:
            admin.command("dropUser", "app")
            cluster.create_user("app", "readWrite", "user_a")

    def deposit(session: object = None) -> None:
        client.user_a.accounts.update_one({"_id": 1}, {"$inc": {"balance": 1}}, session=session)

    proxy.reply_fault = (b"commitTransaction", recreate_user)
    with client.start_session() as session:
        outcomes = [capture_status(session.with_transaction, deposit), accounts.find_one()["balance"]]
    accounts.update_one({}, {"$set": {"balance": 0}})
    proxy.reply_fault = (b"$inc", recreate_user)
    outcomes += [capture_status(deposit), accounts.find_one()["balance"]]
    return outcomes[1] == outcomes[3] == 1, "transaction: {}, balance={}; retryable write: {}, balance={}".format(
        *outcomes
    )


@pytest.mark.slow
@define_case()
def check_retry_after_user_is_recreated(cluster: Cluster) -> Verdict:
    """A commit or write whose reply is lost applies once, also if its user is dropped and created before the retry."""
    return judge_commit_retry(cluster, True)


@pytest.mark.slow
@define_case()
def check_retry_after_user_is_recreated_control(cluster: Cluster) -> Verdict:
    """A commit or write whose reply is lost applies once."""
    return judge_commit_retry(cluster, False)


def judge_write_retry(cluster: Cluster, should_lose_reply: bool) -> Verdict:
    items, proxy, counts = cluster.create_database().items, Proxy(cluster, list_front_ports(cluster)), []

    def recreate_database() -> None:
        counts.append(items.count_documents({}))
        cluster.client.drop_database("user_a")
        cluster.create_database()

    proxy.reply_fault = (b"diary", recreate_database) if should_lose_reply else None
    status = capture_status(connect_to_port(cluster, proxy.port).user_a.items.insert_one, {"_id": "diary"})
    if not should_lose_reply:
        recreate_database()
    require_condition(counts == [1], f"the old database had the document, but counts={counts}")
    documents = list(items.find())
    return not documents, f"insert: {status}; the old database had the document, and the new one has {documents}"


@pytest.mark.slow
@define_case()
def check_retry_after_database_is_recreated(cluster: Cluster) -> Verdict:
    """A retryable write that was applied, and whose reply is lost, does not run again in a new
    database of that name."""
    return judge_write_retry(cluster, True)


@pytest.mark.slow
@define_case()
def check_retry_after_database_is_recreated_control(cluster: Cluster) -> Verdict:
    """An acknowledged write does not appear in a new database of that name."""
    return judge_write_retry(cluster, False)


def judge_commit_around_role_removal(cluster: Cluster, should_stall: bool) -> Verdict:
    items = cluster.create_database(region="ap-south").items
    client = cluster.create_user("app", "readWrite", "user_a")
    stores = [node["name"] for node in cluster.list_nodes() if node["name"].startswith("ap-south-store")]
    with client.start_session() as session, ThreadPoolExecutor() as executor:
        session.start_transaction()
        client.user_a.items.insert_one({"_id": 1}, session=session)
        if should_stall:
            stores.remove(find_leader(cluster, "user_a"))
            signal_nodes(cluster, stores, signal.SIGSTOP)
            commit = executor.submit(capture_status, session.commit_transaction)
            time.sleep(0.3)
        cluster.client.admin.command("updateUser", "app", roles=[{"role": "read", "db": "other"}])
        if should_stall:
            time.sleep(2)
            signal_nodes(cluster, stores, signal.SIGCONT)
        first = commit.result() if should_stall else capture_status(session.commit_transaction)
        row_count = items.count_documents({})
        time.sleep(11)
        second = capture_status(session.commit_transaction)
    is_refused = isinstance(first, Failure) and first.code == 13
    is_correct = not (is_refused and row_count) and second != "ok"
    return is_correct, f"commit: {first}; stored documents: {row_count}; repetition after 11 s: {second}"


@pytest.mark.slow
@define_case(region_count=3)
def check_commit_around_role_removal(cluster: Cluster) -> Verdict:
    """A commit that is in flight during a role removal is not applied if it reports 13, and is refused 10 s later."""
    return judge_commit_around_role_removal(cluster, True)


@pytest.mark.slow
@define_case(region_count=3)
def check_commit_around_role_removal_control(cluster: Cluster) -> Verdict:
    """A commit that follows a role removal is not applied, and is refused 10 s later."""
    return judge_commit_around_role_removal(cluster, False)


def judge_commit_after_role_removal(cluster: Cluster, should_lose_commit: bool) -> Verdict:
    items = cluster.create_database().items
    client = cluster.create_user("app", "readWrite", "user_a")
    with client.start_session() as session:
        session.start_transaction(max_commit_time_ms=300)
        client.user_a.items.insert_one({"_id": 1}, session=session)
        if should_lose_commit:
            cluster.run_cli("cluster", "isolate", "us-east-front-0")
            status = capture_status(session.commit_transaction)
            require_condition(status != "ok", "the commit times out")
            time.sleep(0.2)
            cluster.run_cli("cluster", "heal")
        cluster.client.admin.command("updateUser", "app", roles=[{"role": "read", "db": "other"}])
        time.sleep(20)
        require_condition(items.count_documents({}) == 0, "the transaction has not committed 20 s after the removal")
        statuses = [capture_status(session.commit_transaction) for _ in range(2)]
    row_count = items.count_documents({})
    return row_count == 0, f"commits 20 s after the removal: {statuses}; stored documents: 0 before, {row_count} after"


@pytest.mark.slow
@define_case()
def check_commit_after_role_removal(cluster: Cluster) -> Verdict:
    """A user whose role was removed 20 s ago cannot commit a transaction whose first commit never reached a store."""
    return judge_commit_after_role_removal(cluster, True)


@pytest.mark.slow
@define_case()
def check_commit_after_role_removal_control(cluster: Cluster) -> Verdict:
    """A user whose role was removed 20 s ago cannot commit its open transaction."""
    return judge_commit_after_role_removal(cluster, False)


def move_behind_front(cluster: Cluster, should_refresh_route: bool) -> MongoClient:
    """Move user_a from ap-south to eu-west through the front of us-east. Return a client of the front of eu-west."""
    cluster.create_database(region="ap-south")
    client = cluster.create_client("eu-west", retryReads=False)
    client.user_a.items.insert_one({"_id": 1})
    cluster.client.admin.command("moveDatabase", "user_a", toRegion="eu-west")
    time.sleep(15)
    if should_refresh_route:
        client.user_a.items.find_one()
    return client


def judge_leaderless_old_home(cluster: Cluster, should_refresh_route: bool) -> Verdict:
    client = move_behind_front(cluster, should_refresh_route)
    cluster.kill_nodes("ap-south-store-0", "ap-south-store-1")
    time.sleep(12)
    require_condition(cluster.client.user_a.items.find_one(), "another front serves the database")
    outcomes = [capture_outcome(client.user_a.items.find_one) for _ in range(2)]
    return outcomes == [{"_id": 1}] * 2, f"two reads in the home region: {outcomes}"


@pytest.mark.slow
@define_case(region_count=3)
def check_moved_database_with_leaderless_old_home(cluster: Cluster) -> Verdict:
    """A database that has moved is served in its new region while its old region has lost two of three stores."""
    return judge_leaderless_old_home(cluster, False)


@pytest.mark.slow
@define_case(region_count=3)
def check_moved_database_with_leaderless_old_home_control(cluster: Cluster) -> Verdict:
    """The same holds for a front that has used the database since the move."""
    return judge_leaderless_old_home(cluster, True)


def judge_isolated_old_home(cluster: Cluster, should_refresh_route: bool) -> Verdict:
    client = move_behind_front(cluster, should_refresh_route)
    cluster.run_cli("cluster", "isolate", "ap-south")
    start_time = time.monotonic()
    outcome = capture_status(client.user_a.items.insert_one, {"_id": 2})
    duration_s = time.monotonic() - start_time
    return outcome == "ok" and duration_s < 1, f"a write in the home region: {outcome} after {duration_s:.2f} s"


@pytest.mark.slow
@define_case(region_count=3)
def check_moved_database_with_isolated_old_home(cluster: Cluster) -> Verdict:
    """A database that has moved is served without a pause when its old region is cut off."""
    return judge_isolated_old_home(cluster, False)


@pytest.mark.slow
@define_case(region_count=3)
def check_moved_database_with_isolated_old_home_control(cluster: Cluster) -> Verdict:
    """The same holds for a front that has used the database since the move."""
    return judge_isolated_old_home(cluster, True)


def judge_late_drop(cluster: Cluster, should_delay_network: bool) -> Verdict:
    ports = start_second_front(cluster)
    proxy, other = Proxy(cluster, ports[:1]), connect_to_port(cluster, ports[1])
    other.admin.command("createDatabase", "user_a", region="us-east")
    client = connect_to_port(cluster, proxy.port, socketTimeoutMS=1000)
    client.user_a.items.insert_one({"_id": "old"})
    if should_delay_network:
        proxy.request_delay_s = 4
    else:
        signal_nodes(cluster, ["us-east-front-0"], signal.SIGSTOP)
    status = capture_status(client.drop_database, "user_a")
    require_condition(isinstance(status, Failure) and status.code is None, f"the drop times out, but status={status}")
    other.drop_database("user_a")
    other.admin.command("createDatabase", "user_a", region="us-east")
    other.user_a.items.insert_one({"_id": "new"})
    time.sleep(1 if should_delay_network else 13)
    proxy.request_delay_s = 0
    signal_nodes(cluster, ["us-east-front-0"], signal.SIGCONT)
    time.sleep(5)
    document = capture_outcome(other.user_a.items.find_one)
    return document == {"_id": "new"}, f"the new database returns {document}"


@pytest.mark.slow
@define_case()
def check_drop_delayed_by_network(cluster: Cluster) -> Verdict:
    """A dropDatabase that timed out on a link with a delay of 4 s does not delete the next database of that name."""
    return judge_late_drop(cluster, True)


@pytest.mark.slow
@define_case()
def check_drop_delayed_by_network_control(cluster: Cluster) -> Verdict:
    """A dropDatabase that timed out on a front paused for 14 s does not delete the next database of that name."""
    return judge_late_drop(cluster, False)


def judge_read_after_drop(cluster: Cluster, should_pause: bool) -> Verdict:
    ports = start_second_front(cluster)

    async def run_trial(name: str) -> tuple[int, int]:
        cluster.create_database(name).items.insert_many({"_id": index} for index in range(5))
        first, second = (Connection(ports[-1], "root", read_root_password(cluster)) for _ in range(2))
        cursor_id = (await first.run_command(name, {"find": "items", "batchSize": 1}))["cursor"]["id"]
        session_id = create_session_id()
        await second.run_command(name, {"find": "other", **build_transaction_fields(session_id, 1, True)})
        leaders = [find_leader(cluster, name)] if should_pause else []
        signal_nodes(cluster, leaders, signal.SIGSTOP)
        connect_to_port(cluster, ports[0]).drop_database(name)
        first.send_request(name, {"getMore": Int64(cursor_id), "collection": "items"})
        second.send_request(name, {"find": "items", **build_transaction_fields(session_id, 1)})
        time.sleep(0.02)
        signal_nodes(cluster, leaders, signal.SIGCONT)
        return get_code(await first.receive_reply()), get_code(await second.receive_reply())

    counts = Counter()
    for index in range(25):
        counts[asyncio.run(run_trial(f"user_{index}"))] += 1
        time.sleep(1)
    return all(all(codes) for codes in counts), f"codes of (getMore, find in a transaction): {dict(counts)}"


@pytest.mark.slow
@define_case()
def check_read_after_drop_on_paused_leader(cluster: Cluster) -> Verdict:
    """A request that starts after dropDatabase has returned reads no old data from a leader that was paused."""
    return judge_read_after_drop(cluster, True)


@pytest.mark.slow
@define_case()
def check_read_after_drop_on_paused_leader_control(cluster: Cluster) -> Verdict:
    """A request that starts after dropDatabase has returned reads no old data."""
    return judge_read_after_drop(cluster, False)
