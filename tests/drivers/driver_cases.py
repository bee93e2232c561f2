"""Checks what stock drivers report against what is stored.

`node`, `mongodump` and `mongorestore` are on PATH.
NODE_PATH names a node_modules directory with the packages `mongodb` 7.10 and `mongoose` 9.15.
"""

import contextlib
import json
import re
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

import pytest
from pymongo import MongoClient
from pymongo.client_session import ClientSession
from pymongo.errors import PyMongoError

from dumps import restore_dump, write_dump
from faults.harness import (
    PASSWORD,
    PROGRAM_DIRECTORY,
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    require_condition,
    wait_until,
)
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy

APPLICATION_ROLES = [{"role": "readWrite", "db": "user_*"}]
# docs/reference/guarantees.md gives a revocation 10 s.
REVOCATION_WAIT_S = 11


def start_second_front(cluster: Cluster) -> list[int]:
    """Start the front us-east-front-1, and return the ports of both fronts."""

    def is_ready() -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{port + 1}/ready", timeout=2):
            return True
        return False

    port = cluster.options.base_port + 800
    cluster.start_process(
        "front",
        "--config",
        cluster.directory / "config" / "us-east-front-0.toml",
        "--name",
        "us-east-front-1",
        "--listen",
        f"127.0.0.1:{port}",
        "--metrics-listen",
        f"127.0.0.1:{port + 1}",
    )
    require_condition(wait_until(is_ready, 30), f"the front on {port=} is ready")
    return [cluster.options.base_port, port]


def start_proxy(cluster: Cluster, target_ports: Sequence[int], **options: Any) -> int:
    proxy = Proxy(cluster.options.base_port + 900, target_ports, **options)
    cluster.cleanup.callback(proxy.close)
    return proxy.port


def build_uri(cluster: Cluster, ports: Sequence[int]) -> str:
    hosts = ",".join(f"127.0.0.1:{port}" for port in ports)
    return re.sub("@[^/]*/", f"@{hosts}/", cluster.get_uri())


def start_load_balancer(cluster: Cluster) -> str:
    """Return the URI of a TCP load balancer that gives new connections to two fronts in turn."""
    return build_uri(cluster, [start_proxy(cluster, start_second_front(cluster))])


def run_node_script(name: str, uri: str, **options: Any) -> Any:
    command = ["node", str(PROGRAM_DIRECTORY / name), uri, json.dumps(options)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200, check=False)
    require_condition(result.returncode == 0, f"{name} succeeds, but it printed {result.stderr[-300:]!r}")
    return json.loads(result.stdout)


def judge_transfers(cluster: Cluster, uri: str, row_count: int = 0, **options: Any) -> Verdict:
    """Run drivers_transfers.js on collections of `row_count` documents. A transfer may fail, but not lose a write."""
    database = cluster.create_database()
    for collection in (database.debits, database.credits):
        collection.insert_many({"number": -1 - index, "amount": 1} for index in range(row_count + 1))
    report = run_node_script("drivers_transfers.js", uri, **options)
    debits, credits = (set(database[name].distinct("number")) for name in ("debits", "credits"))
    lost_count = len(set(report["acknowledged"]) - (debits & credits))
    return not lost_count, (
        f"{lost_count} of {len(report['acknowledged'])} acknowledged transfers lack a write; "
        f"{report['equalUpsertedIdCount']} got one upsertedId for both statements; errors={report['errors']}"
    )


def judge_transfers_in_burst(cluster: Cluster, is_concurrent: bool) -> Verdict:
    return judge_transfers(
        cluster,
        build_uri(cluster, start_second_front(cluster)),
        row_count=40_000,
        isConcurrent=is_concurrent,
        usesUpsert=True,
        workerCount=900,
        transferCount=100_000,
        timeoutMs=30_000,
    )


@pytest.mark.slow
@define_case()
def check_concurrent_first_writes_in_burst(cluster: Cluster) -> Verdict:
    """With two fronts in the URI and 900 clients of one database, a transaction that starts with Promise.all of two
    upserts and is acknowledged has both."""
    return judge_transfers_in_burst(cluster, is_concurrent=True)


@pytest.mark.slow
@define_case()
def check_concurrent_first_writes_in_burst_control(cluster: Cluster) -> Verdict:
    """The same with one upsert after the other."""
    return judge_transfers_in_burst(cluster, is_concurrent=False)


@pytest.mark.slow
@define_case()
def check_concurrent_first_writes_behind_load_balancer(cluster: Cluster) -> Verdict:
    """Behind a TCP load balancer, a transaction that starts with Promise.all of two inserts and is acknowledged has
    both."""
    return judge_transfers(cluster, start_load_balancer(cluster))


@pytest.mark.slow
@define_case()
def check_concurrent_first_writes_behind_load_balancer_control(cluster: Cluster) -> Verdict:
    """The same with one insert after the other."""
    return judge_transfers(cluster, start_load_balancer(cluster), isConcurrent=False)


def judge_reads(cluster: Cluster, is_concurrent: bool) -> Verdict:
    database = cluster.create_database()
    database.habits.insert_one({"_id": "habit"})
    database.journal.insert_one({"_id": "entry"})
    pairs = run_node_script("drivers_reads.js", start_load_balancer(cluster), isConcurrent=is_concurrent)
    wrong_pairs = [pair for pair in pairs if pair != ["habit", "entry"]]
    return not wrong_pairs, f"{len(wrong_pairs)} of {len(pairs)} committed transactions read wrongly: {wrong_pairs[:2]}"


@pytest.mark.slow
@define_case()
def check_concurrent_first_reads_behind_load_balancer(cluster: Cluster) -> Verdict:
    """Behind a TCP load balancer, each find of a transaction's first Promise.all reads its own collection."""
    return judge_reads(cluster, is_concurrent=True)


@pytest.mark.slow
@define_case()
def check_concurrent_first_reads_behind_load_balancer_control(cluster: Cluster) -> Verdict:
    """The same with one find after the other."""
    return judge_reads(cluster, is_concurrent=False)


def judge_transfer_errors(cluster: Cluster, is_concurrent: bool) -> Verdict:
    cluster.create_database()
    report = run_node_script(
        "drivers_transfers.js", cluster.get_uri(), isConcurrent=is_concurrent, workerCount=4, transferCount=1000
    )
    return not report["errors"], f"{len(report['acknowledged'])} of 1000 committed; errors={report['errors']}"


@pytest.mark.slow
@define_case()
def check_concurrent_first_writes_commit(cluster: Cluster) -> Verdict:
    """With one front and no fault, every transaction that starts with Promise.all of two inserts commits."""
    return judge_transfer_errors(cluster, is_concurrent=True)


@pytest.mark.slow
@define_case()
def check_concurrent_first_writes_commit_control(cluster: Cluster) -> Verdict:
    """The same with one insert after the other."""
    return judge_transfer_errors(cluster, is_concurrent=False)


@pytest.mark.slow
@define_case()
def check_concurrent_retryable_writes(cluster: Cluster) -> Verdict:
    """Outside a transaction, both inserts of a Promise.all in one session are stored if both are acknowledged."""
    return judge_transfers(cluster, cluster.get_uri(), usesTransaction=False)


@pytest.mark.slow
@define_case()
def check_concurrent_retryable_writes_control(cluster: Cluster) -> Verdict:
    """The same with one insert after the other."""
    return judge_transfers(cluster, cluster.get_uri(), usesTransaction=False, isConcurrent=False)


def increment_with_lost_reply(
    cluster: Cluster, uses_transaction: bool, run_before_retry: Callable[[], object]
) -> tuple[PyMongoError | None, int]:
    """Increment a counter once as the user `app`, and lose the first reply to the commit or the update.

    Return the error that the application got, and the counter's value.
    """

    def select_action(command: Command) -> str:
        is_dropped = command_name in command and not dropped_commands
        dropped_commands.extend([command] * is_dropped)
        return DROP_REPLY if is_dropped else FORWARD

    def increment_counter(session: ClientSession) -> None:
        client.user_a.counters.update_one({"_id": 1}, {"$inc": {"count": 1}}, session=session)

    command_name = "commitTransaction" if uses_transaction else "update"
    dropped_commands: list[Command] = []
    counters = cluster.create_database().counters
    counters.insert_one({"_id": 1, "count": 0})
    cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=APPLICATION_ROLES)
    port = start_proxy(cluster, [cluster.options.base_port], select_action=select_action, before_close=run_before_retry)
    error = None
    with MongoClient(build_uri(cluster, [port]), username="app", password=PASSWORD, timeoutMS=40_000) as client:
        try:
            with client.start_session() as session:
                session.with_transaction(increment_counter) if uses_transaction else increment_counter(session)
        except PyMongoError as driver_error:
            error = driver_error
    require_condition(dropped_commands, f"the reply to {command_name} was dropped")
    cluster.run_cli("cluster", "heal")
    require_condition(wait_until(lambda: capture_status(counters.find_one) == "ok", 60), "the database is readable")
    return error, counters.find_one()["count"]


def describe_increment(error: PyMongoError | None, count: int) -> str:
    outcome = f"error {getattr(error, 'code', None)} ({error!s:.90})" if error else "ok"
    return f"{count=}, and the application got {outcome}"


def judge_retry_by_recreated_user(cluster: Cluster, uses_transaction: bool, should_recreate: bool) -> Verdict:
    def recreate_user() -> None:
        if should_recreate:
            cluster.client.admin.command("dropUser", "app")
            cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=APPLICATION_ROLES)

    error, count = increment_with_lost_reply(cluster, uses_transaction, recreate_user)
    return count == 1, describe_increment(error, count)


@pytest.mark.slow
@define_case()
def check_commit_retry_by_recreated_user(cluster: Cluster) -> Verdict:
    """A commit whose reply is lost is applied once, also if its user is dropped and created again before the retry."""
    return judge_retry_by_recreated_user(cluster, uses_transaction=True, should_recreate=True)


@pytest.mark.slow
@define_case()
def check_commit_retry_by_recreated_user_control(cluster: Cluster) -> Verdict:
    """The same with an unchanged user."""
    return judge_retry_by_recreated_user(cluster, uses_transaction=True, should_recreate=False)


@pytest.mark.slow
@define_case()
def check_write_retry_by_recreated_user(cluster: Cluster) -> Verdict:
    """A retryable write whose reply is lost is applied once, also if its user is dropped and created again."""
    return judge_retry_by_recreated_user(cluster, uses_transaction=False, should_recreate=True)


@pytest.mark.slow
@define_case()
def check_write_retry_by_recreated_user_control(cluster: Cluster) -> Verdict:
    """The same with an unchanged user."""
    return judge_retry_by_recreated_user(cluster, uses_transaction=False, should_recreate=False)


def judge_retry_at_restarted_front(cluster: Cluster, uses_transaction: bool, should_isolate: bool) -> Verdict:
    def restart_front() -> None:
        cluster.kill_nodes("us-east-front-0")
        cluster.run_cli("cluster", "restart", "us-east-front-0")
        if should_isolate:
            cluster.run_cli("cluster", "isolate", "us-east-front-0")

    error, count = increment_with_lost_reply(cluster, uses_transaction, restart_front)
    is_refused = getattr(error, "code", None) == 133 and not error.has_error_label("UnknownTransactionCommitResult")
    return count == 1 and not is_refused, describe_increment(error, count)


@pytest.mark.slow
@define_case()
def check_commit_retry_with_failed_login(cluster: Cluster) -> Verdict:
    """withTransaction does not report 133 for a committed transaction if the retry logs in at a cut-off front."""
    return judge_retry_at_restarted_front(cluster, uses_transaction=True, should_isolate=True)


@pytest.mark.slow
@define_case()
def check_commit_retry_with_failed_login_control(cluster: Cluster) -> Verdict:
    """The same with a connected front."""
    return judge_retry_at_restarted_front(cluster, uses_transaction=True, should_isolate=False)


@pytest.mark.slow
@define_case()
def check_write_retry_with_failed_login(cluster: Cluster) -> Verdict:
    """The driver does not report 133 for an applied write if the retry logs in at a cut-off front."""
    return judge_retry_at_restarted_front(cluster, uses_transaction=False, should_isolate=True)


@pytest.mark.slow
@define_case()
def check_write_retry_with_failed_login_control(cluster: Cluster) -> Verdict:
    """The same with a connected front."""
    return judge_retry_at_restarted_front(cluster, uses_transaction=False, should_isolate=False)


def judge_commit_after_role_removal(cluster: Cluster, has_earlier_attempt: bool) -> Verdict:
    entries = cluster.create_database(region="eu-west").entries
    client = cluster.create_user("app", "readWrite", "user_*")
    with client.start_session() as session:
        session.start_transaction()
        client.user_a.entries.insert_one({"_id": 1}, session=session)
        cluster.run_cli("cluster", "isolate", "eu-west")
        time.sleep(3)
        first_status = capture_status(session.commit_transaction) if has_earlier_attempt else None
        cluster.run_cli("cluster", "heal")
        require_condition(wait_until(lambda: capture_status(entries.find_one) == "ok", 20), "eu-west is reachable")
        cluster.client.admin.command("updateUser", "app", roles=[])
        time.sleep(REVOCATION_WAIT_S)
        previous_count = entries.count_documents({})
        # The first attempt uses the revoked connection, and the second one a new login.
        statuses = [capture_status(session.commit_transaction) for _ in range(2)]
    count = entries.count_documents({})
    return count == previous_count, f"{first_status=}; {previous_count=}; later commits: {statuses}; {count=}"


@pytest.mark.slow
@define_case(region_count=2)
def check_repeated_commit_after_role_removal(cluster: Cluster) -> Verdict:
    """A commit that failed during an outage writes nothing if it is repeated 11 s after its user lost all roles."""
    return judge_commit_after_role_removal(cluster, has_earlier_attempt=True)


@pytest.mark.slow
@define_case(region_count=2)
def check_repeated_commit_after_role_removal_control(cluster: Cluster) -> Verdict:
    """The same without the attempt during the outage."""
    return judge_commit_after_role_removal(cluster, has_earlier_attempt=False)


def judge_concurrent_scans(cluster: Cluster) -> Verdict:
    collection = cluster.create_database().entries
    collection.insert_many({"_id": index, "body": "x" * 3000} for index in range(4000))
    outcomes = Counter(run_node_script("drivers_scans.js", cluster.get_uri()))
    return set(outcomes) == {"4000 documents"}, str(dict(outcomes))


@pytest.mark.slow
@define_case()
def check_last_batch_at_reply_memory_limit(cluster: Cluster) -> Verdict:
    """100 clients that each read a collection of 12 MB get all of it, since a large reply waits for memory."""
    return judge_concurrent_scans(cluster)


@pytest.mark.slow
@define_case(cluster_arguments=("--set", "front.max_reply_memory_bytes=8000000000"))
def check_last_batch_at_reply_memory_limit_control(cluster: Cluster) -> Verdict:
    """The same with a limit that the replies do not reach."""
    return judge_concurrent_scans(cluster)


def judge_update_many(cluster: Cluster, last_value: object) -> Verdict:
    habits = cluster.create_database().habits
    habits.insert_many({"_id": index, "streak": value} for index, value in enumerate((0, 0, last_value)))
    reply = capture_outcome(
        habits.database.command, "update", "habits", updates=[{"q": {}, "u": {"$inc": {"streak": 1}}, "multi": True}]
    )
    changed_count = habits.count_documents({"streak": 1})
    codes = [error["code"] for error in reply.get("writeErrors", [])]
    return changed_count in (0, 3), f"{changed_count} of 3 documents changed; nModified={reply['nModified']}, {codes=}"


@pytest.mark.slow
@define_case()
def check_failed_update_many(cluster: Cluster) -> Verdict:
    """An updateMany, which is one transaction, changes no document if it fails at its last one."""
    return judge_update_many(cluster, last_value="text")


@pytest.mark.slow
@define_case()
def check_failed_update_many_control(cluster: Cluster) -> Verdict:
    """An updateMany that does not fail changes all documents."""
    return judge_update_many(cluster, last_value=0)


def judge_cursor_with_own_updates(cluster: Cluster, has_index: bool) -> Verdict:
    def postpone_reminders(session: ClientSession) -> list[int]:
        ids = []
        for reminder in reminders.find({"day": {"$lt": 1000}}, session=session):
            reminders.update_one({"_id": reminder["_id"]}, {"$inc": {"day": 400}}, session=session)
            ids.append(reminder["_id"])
        return ids

    reminders = cluster.create_database().reminders
    reminders.insert_many({"_id": index, "day": index} for index in range(300))
    if has_index:
        reminders.create_index("day")
    with cluster.client.start_session() as session:
        ids = session.with_transaction(postpone_reminders)
    return sorted(ids) == list(range(300)), f"the cursor returned {len(ids)} documents, {len(set(ids))} distinct ones"


@pytest.mark.slow
@define_case()
def check_cursor_with_own_updates(cluster: Cluster) -> Verdict:
    """A cursor repeats no document while its transaction updates the indexed field that it scans."""
    return judge_cursor_with_own_updates(cluster, has_index=True)


@pytest.mark.slow
@define_case()
def check_cursor_with_own_updates_control(cluster: Cluster) -> Verdict:
    """The same without the index."""
    return judge_cursor_with_own_updates(cluster, has_index=False)


def judge_reads_with_two_fronts(cluster: Cluster, should_isolate: bool) -> Verdict:
    cluster.create_database().habits.insert_one({"_id": 1})
    with MongoClient(build_uri(cluster, start_second_front(cluster))) as client:
        for _ in range(20):
            client.user_a.habits.find_one()
        if should_isolate:
            cluster.run_cli("cluster", "isolate", "us-east-front-0")
        else:
            cluster.kill_nodes("us-east-front-0")
        # The front detects its isolation within 10 s, and the driver polls `hello` every 10 s.
        time.sleep(22)
        statuses = Counter(str(capture_status(client.user_a.habits.find_one)) for _ in range(200))
    return set(statuses) == {"ok"}, str(dict(statuses))


@pytest.mark.slow
@define_case()
def check_failover_from_isolated_front(cluster: Cluster) -> Verdict:
    """22 s after one of the two fronts in its URI is cut off from the cluster, a driver's reads succeed."""
    return judge_reads_with_two_fronts(cluster, should_isolate=True)


@pytest.mark.slow
@define_case()
def check_failover_from_isolated_front_control(cluster: Cluster) -> Verdict:
    """The same after that front is killed."""
    return judge_reads_with_two_fronts(cluster, should_isolate=False)


def judge_mongorestore(cluster: Cluster, later_required_fields: list[str]) -> Verdict:
    def apply_schema(required_fields: list[str]) -> None:
        collections = {"entries": {"validator": {"$jsonSchema": {"required": required_fields}}}}
        cluster.client.admin.command("applySchema", "journal", collections=collections)

    apply_schema(["day"])
    entries = cluster.create_database(schema="journal").entries
    entries.insert_many({"day": day, "text": "swim"} for day in range(100))
    path = write_dump(cluster.get_uri(), cluster.temporary_directory)
    apply_schema(later_required_fields)
    exit_code = restore_dump(cluster.get_uri(), path, "user_a", "--drop").returncode
    count = entries.count_documents({})
    return count == 100, f"{exit_code=}, and {count} of 100 documents remain"


@pytest.mark.slow
@define_case()
def check_mongorestore_after_schema_change(cluster: Cluster) -> Verdict:
    """`mongorestore --drop` of a dump that predates a change of the schema's validator leaves the documents."""
    return judge_mongorestore(cluster, later_required_fields=["day", "text"])


@pytest.mark.slow
@define_case()
def check_mongorestore_after_schema_change_control(cluster: Cluster) -> Verdict:
    """The same with an unchanged validator."""
    return judge_mongorestore(cluster, later_required_fields=["day"])
