"""Checks retries and delayed requests. The cases that run retries.js need `node` and `mongoose`."""

import asyncio
import itertools
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from bson import Int64
from pymongo import AsyncMongoClient, MongoClient
from pymongo.uri_parser import parse_uri

from drivers.driver_cases import build_uri, start_proxy, start_second_front
from faults.deployment import start_deployment
from faults.harness import (
    PASSWORD,
    PROGRAM_DIRECTORY,
    REGIONS,
    Cluster,
    Verdict,
    capture_status,
    define_case,
    get_time,
    require_condition,
    wait_until,
)
from faults.network import ProxiedNetwork
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from recovery.restore_and_override_cases import SLOW_FILTER, find_leader

UNIQUE_INDEX = {"key": {"key": 1}, "name": "key_1", "unique": True}


def run_scenario(cluster: Cluster, uri: str, scenario: str, **options: Any) -> dict[str, Any]:
    cluster.create_database()
    command = ["node", str(PROGRAM_DIRECTORY / "retries.js"), uri, json.dumps({"scenario": scenario, **options})]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    require_condition(result.returncode == 0, f"{scenario} succeeds, but it printed {result.stderr[-300:]!r}")
    return json.loads(result.stdout)


def judge_losses(report: dict[str, Any]) -> Verdict:
    return report["storedCount"] >= report["acknowledgedCount"], str(report)


def run_wire_command(cluster: Cluster, region: str, database_name: str, command: dict[str, Any]) -> int:
    """Send `command` once, on a new connection to the front of `region`. Return its error code, or 0."""
    uri = parse_uri(cluster.get_uri(region))

    async def run_command() -> int:
        connection = Connection(uri["nodelist"][0][1], uri["username"], uri["password"])
        reply = await connection.run_command(database_name, command)
        connection.close()
        require_condition(get_code(reply) >= 0, f"the front replies, but {reply=}")
        return get_code(reply)

    return asyncio.run(run_command())


def run_delayed_equal_write(cluster: Cluster, delay_s: float) -> Verdict:
    updates: list[Command] = []

    def delay_second_update(command: Command) -> str:
        if "update" in command:
            updates.append(command)
            time.sleep(0 if command is updates[0] else delay_s)
        return FORWARD

    port = start_proxy(cluster, [cluster.options.base_port], select_action=delay_second_update)
    report = run_scenario(cluster, build_uri(cluster, [port]), "incrementInOneSession", writeCount=2)
    numbers = [update["txnNumber"] for update in updates]
    require_condition(numbers[0] == numbers[1], f"the driver reuses a txnNumber, but {numbers=}")
    return judge_losses(report)


@define_case()
def check_delayed_equal_write(cluster: Cluster) -> Verdict:
    """Each acknowledged one of two equal, concurrent writes of a session is stored, although one is 3.5 s late."""
    return run_delayed_equal_write(cluster, delay_s=3.5)


@pytest.mark.slow
@define_case()
def check_delayed_equal_write_control(cluster: Cluster) -> Verdict:
    """The same without a delay."""
    return run_delayed_equal_write(cluster, delay_s=0)


def run_split_transaction(cluster: Cluster, second_front_region: str) -> Verdict:
    databases = [cluster.create_database("user_a", REGIONS[0]), cluster.create_database("user_b", REGIONS[1])]
    requests = [(REGIONS[0], "user_a"), (second_front_region, "user_b")]
    is_served = wait_until(
        lambda: not any(run_wire_command(cluster, *request, {"find": "entries"}) for request in requests), 20
    )
    require_condition(is_served, "the fronts serve both databases")
    fields = build_transaction_fields(create_session_id(), 1)
    insert = {"insert": "entries", "documents": [{"_id": 0}], "startTransaction": True, **fields}
    insert_codes = [run_wire_command(cluster, *request, insert) for request in requests]
    require_condition(insert_codes[0] == 0, f"the first insert succeeds, but {insert_codes=}")
    commit_code = run_wire_command(cluster, REGIONS[0], "admin", {"commitTransaction": 1, **fields})
    stored_counts = [database.entries.count_documents({}) for database in databases]
    return stored_counts == [int(commit_code == 0)] * 2, f"{insert_codes=}, {commit_code=}, {stored_counts=}"


@pytest.mark.known_issue(
    "A new session's transaction through fronts of two regions can commit in part", is_deterministic=False
)
@define_case(region_count=2)
def check_transaction_through_two_regions(cluster: Cluster) -> Verdict:
    """A transaction that starts on fronts of two regions, each on a local database, stores both inserts or none."""
    return run_split_transaction(cluster, REGIONS[1])


@pytest.mark.slow
@define_case(region_count=2)
def check_transaction_through_two_regions_control(cluster: Cluster) -> Verdict:
    """The same through one front."""
    return run_split_transaction(cluster, REGIONS[0])


def run_retry_after_recreation(cluster: Cluster, retry_region: str) -> Verdict:
    entries = cluster.create_database().entries
    insert = {"insert": "entries", "documents": [{"_id": 0}], "lsid": create_session_id(), "txnNumber": Int64(1)}
    require_condition(run_wire_command(cluster, REGIONS[0], "user_a", insert) == 0, "the first attempt succeeds")
    cluster.client.drop_database("user_a")
    cluster.create_database()
    is_served = wait_until(lambda: run_wire_command(cluster, retry_region, "user_a", {"find": "entries"}) == 0, 20)
    require_condition(is_served, "the front serves the new database")
    retry_code = run_wire_command(cluster, retry_region, "user_a", insert)
    ids = entries.distinct("_id")
    return not ids, f"{retry_code=}; the new database has the documents {ids}"


@pytest.mark.slow
@define_case(region_count=2)
def check_remote_retry_after_recreation(cluster: Cluster) -> Verdict:
    """The retry of an applied insert through another region's front does not run in the recreated database."""
    return run_retry_after_recreation(cluster, REGIONS[1])


@pytest.mark.slow
@define_case(region_count=2)
def check_remote_retry_after_recreation_control(cluster: Cluster) -> Verdict:
    """The same through the front of the first attempt."""
    return run_retry_after_recreation(cluster, REGIONS[0])


def run_delayed_staged_deletion(cluster: Cluster, is_idle: bool) -> Verdict:
    network, entries = ProxiedNetwork(cluster), cluster.client.user_a.entries
    cluster.create_user("restorer", "restore", "admin")
    restorer = cluster.create_client(REGIONS[1], username="restorer", password=PASSWORD)
    staged_name = restorer.admin.command("stageDatabase", "user_a", region=REGIONS[0])["stagedName"]
    # The front learns the shard's leader and term.
    restorer[staged_name].entries.delete_many({})
    with ThreadPoolExecutor(1) as executor:
        network.is_cut = lambda sender, receiver: sender == "eu-west-front-0" and receiver.startswith("us-east-store")
        deletion = executor.submit(capture_status, restorer[staged_name].entries.delete_many, {})
        time.sleep(0.7)
        cluster.client.admin.command("commitStagedDatabase", staged_name)
        entries.insert_one({"_id": "live"})
        for _ in range(25):
            time.sleep(0.2)
            if not is_idle:
                entries.find_one()
        network.heal_links()
        # A read would mark the database as live before the deletion arrives.
        time.sleep(1)
    ids = entries.distinct("_id")
    return ids == ["live"], f"deleteMany: {deletion.result()}; user_a has {ids}"


# With one store, no leader transfer invalidates the term of the delayed request.
@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=("--stores", "1"))
def check_staged_write_after_idle_period(cluster: Cluster) -> Verdict:
    """A delayed deletion on a staged name removes nothing from the live database, which has been idle for 5 s."""
    return run_delayed_staged_deletion(cluster, is_idle=True)


@pytest.mark.slow
@define_case(region_count=2, cluster_arguments=("--stores", "1"))
def check_staged_write_after_idle_period_control(cluster: Cluster) -> Verdict:
    """The same if the live database stays in use."""
    return run_delayed_staged_deletion(cluster, is_idle=False)


def run_large_read_at_failover(cluster: Cluster, text_bytes: int) -> Verdict:
    entries, admin = cluster.create_database().entries, cluster.client.admin
    entries.insert_many([{"length": 1000} for _ in range(1000)])
    start_time = time.monotonic()
    entries.count_documents(SLOW_FILTER)
    # SLOW_FILTER then takes about 3 s.
    entries.update_many({}, {"$set": {"length": int(3000 / (time.monotonic() - start_time))}})
    group = {"_id": "$_id", "length": {"$first": "$length"}, "texts": {"$push": "x" * text_bytes}}

    def is_running() -> bool:
        operations = admin.command("currentOp")["inprog"]
        return any(
            operation.get("ns") == "user_a.entries" and operation["secs_running"] >= 1 for operation in operations
        )

    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(
            capture_status, entries.aggregate, [{"$group": group}, {"$match": SLOW_FILTER}, {"$count": "count"}]
        )
        require_condition(wait_until(is_running, 10), "the aggregation runs for 1 s")
        leader = find_leader(cluster)
        require_condition(not read.done(), "the aggregation is still running")
        cluster.kill_nodes(leader)
    return read.result() == "ok", f"aggregate: {read.result()}"


@define_case()
def check_large_read_after_leader_crash(cluster: Cluster) -> Verdict:
    """A harmless aggregation that holds 72 MB succeeds, although SIGKILL ends its leader once."""
    return run_large_read_at_failover(cluster, text_bytes=72_000)


@pytest.mark.slow
@define_case()
def check_large_read_after_leader_crash_control(cluster: Cluster) -> Verdict:
    """The same if it holds 1 MB."""
    return run_large_read_at_failover(cluster, text_bytes=1000)


def run_equal_async_writes(cluster: Cluster, max_idle_time_ms: int | None) -> Verdict:
    entries = cluster.create_database().entries
    entries.insert_one({"_id": 0, "value": 0})

    async def count_acknowledgements() -> int:
        async with (
            AsyncMongoClient(cluster.get_uri(), maxIdleTimeMS=max_idle_time_ms) as client,
            client.start_session() as session,
        ):
            await client.admin.command("ping")
            writes = [
                client.user_a.entries.update_one({"_id": 0}, {"$inc": {"value": 1}}, session=session) for _ in range(3)
            ]
            results = await asyncio.gather(*writes, return_exceptions=True)
            return sum(not isinstance(result, BaseException) for result in results)

    acknowledged_count = sum(asyncio.run(count_acknowledgements()) for _ in range(3))
    return judge_losses({"acknowledgedCount": acknowledged_count, "storedCount": entries.distinct("value")[0]})


@pytest.mark.slow
@define_case()
def check_equal_writes_with_idle_timeout(cluster: Cluster) -> Verdict:
    """With maxIdleTimeMS 500, each acknowledged one of an async PyMongo session's equal writes is stored."""
    return run_equal_async_writes(cluster, max_idle_time_ms=500)


@pytest.mark.slow
@define_case()
def check_equal_writes_with_idle_timeout_control(cluster: Cluster) -> Verdict:
    """The same without maxIdleTimeMS."""
    return run_equal_async_writes(cluster, max_idle_time_ms=None)


def run_timed_retry(cluster: Cluster, kills_front: bool) -> Verdict:
    actions, ports = iter([DROP_REPLY]), start_second_front(cluster)

    def switch_front() -> None:
        proxy.target_ports = itertools.cycle(ports[1:])
        if kills_front:
            cluster.kill_nodes("us-east-front-0")

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "update" in command else FORWARD

    proxy = Proxy(cluster.options.base_port + 900, ports[:1], select_action, switch_front)
    cluster.cleanup.callback(proxy.close)
    report = run_scenario(cluster, build_uri(cluster, [proxy.port]), "measureIncrement")
    require_condition(next(actions, None) is None, "the proxy has dropped a reply")
    return not report["errors"] and report["storedCount"] == 1 and report["durationMs"] < 2300, str(report)


@pytest.mark.slow
@define_case()
def check_retry_latency_after_front_crash(cluster: Cluster) -> Verdict:
    """A Node.js write whose front crashes succeeds through another front within 2.3 s."""
    return run_timed_retry(cluster, kills_front=True)


@pytest.mark.slow
@define_case()
def check_retry_latency_after_front_crash_control(cluster: Cluster) -> Verdict:
    """The same if only the connection is lost."""
    return run_timed_retry(cluster, kills_front=False)


def build_ttl_index(seconds: int) -> dict[str, Any]:
    return {"key": {"at": 1}, "name": "at_1", "expireAfterSeconds": seconds}


def apply_indexes(client: MongoClient, *indexes: dict[str, Any]) -> None:
    client.admin.command("applySchema", "app", collections={"events": {"indexes": indexes}})


def run_restore_after_failback(cluster: Cluster, version_count: int) -> Verdict:
    """Restore into a standby cluster, raise the TTL there, and restore the standby's backup into the original."""
    for version in range(version_count):
        apply_indexes(cluster.client, build_ttl_index(3600 + version))
    cluster.create_database(schema="app")
    paths = [cluster.temporary_directory / name for name in ("original.backup", "standby.backup")]
    cluster.run_cli("backup", "user_a", "--output", paths[0])
    standby = cluster.cleanup.enter_context(start_deployment(cluster.options.binary, cluster.options.base_port + 500))
    require_condition(standby.run_cli("restore", "--input", paths[0]).returncode == 0, "the standby restores user_a")
    client = standby.create_client()
    apply_indexes(client, build_ttl_index(365 * 86_400))
    client.user_a.events.insert_many([{"at": get_time(-7200)} for _ in range(100)])
    result = standby.run_cli("backup", "user_a", "--output", paths[1])
    require_condition(
        result.returncode == 0 and client.user_a.events.count_documents({}) == 100, "the backup has 100 documents"
    )
    status = cluster.run_cli("restore", "--drop", "--input", paths[1], check=False)
    document_count = cluster.client.user_a.events.count_documents({})
    return status != "ok" or document_count == 100, f"restore: {status}; {document_count=}"


@pytest.mark.slow
@define_case()
def check_restore_after_failback(cluster: Cluster) -> Verdict:
    """A successful restore keeps its documents, although the target's older schema has the higher version number."""
    return run_restore_after_failback(cluster, version_count=3)


@pytest.mark.slow
@define_case()
def check_restore_after_failback_control(cluster: Cluster) -> Verdict:
    """The same if the target's schema has version 1."""
    return run_restore_after_failback(cluster, version_count=1)


def run_collated_creation(cluster: Cluster, has_collated_index: bool) -> Verdict:
    admin, collation = cluster.client.admin, {"locale": "en", "strength": 2}
    name_index = {"key": {"name": 1}, "name": "name_1", **({"collation": collation} if has_collated_index else {})}
    collections = {"people": {"indexes": [{"key": {"email": 1}, "name": "email_1", "unique": True}, name_index]}}
    admin.command("applySchema", "app", collections=collections)
    database = cluster.create_database(schema="app")
    status = capture_status(database.command, "create", "people", collation=collation)
    capture_status(database.people.insert_many, [{"email": "ada"}, {"email": "Ada"}])
    admin.command("applySchema", "app", collections={**collections, "teams": {"indexes": [name_index]}})

    def describe_database() -> dict[str, Any]:
        database.people.find_one()
        return admin.command("describeDatabase", "user_a")

    has_adopted = wait_until(lambda: describe_database().get("schemaVersion") == 2, 6)
    return has_adopted, f"create: {status}; schemaError={describe_database().get('schemaError')!r}"


@pytest.mark.slow
@define_case()
def check_collation_beside_collated_index(cluster: Cluster) -> Verdict:
    """After create with the collation of one declared index, the database adopts an unrelated schema version."""
    return run_collated_creation(cluster, has_collated_index=True)


@pytest.mark.slow
@define_case()
def check_collation_beside_collated_index_control(cluster: Cluster) -> Verdict:
    """The same if no declared index has a collation."""
    return run_collated_creation(cluster, has_collated_index=False)


def run_retry_beside_sessions(cluster: Cluster, driver_name: str) -> Verdict:
    entries = cluster.create_database().entries
    cluster.create_database("user_b")
    cluster.create_user("bob", "readWrite", "user_b")
    updates = [{"q": {"_id": 0}, "u": {"$set": {f"field_{index}": 1 for index in range(256)}}}]

    async def commit_transactions() -> None:
        connection = Connection(cluster.options.base_port, "bob", PASSWORD)
        await connection.run_command("admin", {"hello": 1, "client": {"driver": {"name": driver_name}}})
        for _ in range(4000):
            fields = build_transaction_fields(create_session_id(), 1)
            await connection.run_command(
                "user_b", {"update": "entries", "updates": updates, "startTransaction": True, **fields}
            )
            reply = await connection.run_command("admin", {"commitTransaction": 1, **fields})
            require_condition(get_code(reply) == 0, f"the commit succeeds, but {reply=}")
        connection.close()

    async def run_connections() -> None:
        await asyncio.gather(*(commit_transactions() for _ in range(4)))

    insert = {"insert": "entries", "documents": [{"_id": 0}], "lsid": create_session_id(), "txnNumber": Int64(1)}
    require_condition(run_wire_command(cluster, REGIONS[0], "user_a", insert) == 0, "the first attempt succeeds")
    cluster.client.drop_database("user_a")
    cluster.create_database()
    asyncio.run(run_connections())
    retry_code = run_wire_command(cluster, REGIONS[0], "user_a", insert)
    ids = entries.distinct("_id")
    return not ids, f"{retry_code=}; the new database has the documents {ids}"


@pytest.mark.slow
@define_case()
def check_retry_after_registry_eviction(cluster: Cluster) -> Verdict:
    """A retry does not run in the recreated database after another user's 16,000 Mongoose sessions."""
    return run_retry_beside_sessions(cluster, "nodejs|Mongoose")


@pytest.mark.slow
@define_case()
def check_retry_after_registry_eviction_control(cluster: Cluster) -> Verdict:
    """The same if those sessions have the plain Node.js driver's name."""
    return run_retry_beside_sessions(cluster, "nodejs")


def run_restore_under_removed_ttl(cluster: Cluster, has_duplicate: bool) -> Verdict:
    source = cluster.cleanup.enter_context(start_deployment(cluster.options.binary, cluster.options.base_port + 500))
    client, path = source.create_client(), cluster.temporary_directory / "user_a.backup"
    for schema_client in (client, cluster.client):
        apply_indexes(schema_client, build_ttl_index(3600), UNIQUE_INDEX)
    apply_indexes(client, {"key": {"title": 1}, "name": "title_1"})
    client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="app")
    client.user_a.events.insert_many([{"key": key, "at": get_time(-7200)} for key in range(100)])
    client.user_a.events.insert_many([{"key": "a"}, {"_id": "last", "key": "a" if has_duplicate else "b"}])
    require_condition(source.run_cli("backup", "user_a", "--output", path).returncode == 0, "the backup succeeds")
    status, events = cluster.run_cli("restore", "--input", path, check=False), cluster.client.user_a.events
    if status != "ok":
        return True, f"restore: {status}"
    events.delete_one({"_id": "last"})
    has_loss = wait_until(lambda: events.count_documents({}) < 101, 8)
    return not has_loss, f"{events.count_documents({})} of 101 documents remain"


@pytest.mark.slow
@define_case()
def check_restore_under_removed_ttl(cluster: Cluster) -> Verdict:
    """An older schema's TTL deletes no restored document, also after a duplicate of its unique index is removed."""
    return run_restore_under_removed_ttl(cluster, has_duplicate=True)


@pytest.mark.slow
@define_case()
def check_restore_under_removed_ttl_control(cluster: Cluster) -> Verdict:
    """The same without a duplicate."""
    return run_restore_under_removed_ttl(cluster, has_duplicate=False)


def run_shortened_ttl(cluster: Cluster, is_restored: bool) -> Verdict:
    apply_indexes(cluster.client, build_ttl_index(86_400))
    events, path = cluster.create_database(schema="app").events, cluster.temporary_directory / "user_a.backup"
    events.insert_many([{"_id": index, "key": 0, "at": get_time(-7200)} for index in range(2)])
    cluster.run_cli("backup", "user_a", "--output", path)
    apply_indexes(cluster.client, build_ttl_index(86_400), UNIQUE_INDEX)
    if is_restored:
        cluster.run_cli("restore", "--drop", "--input", path)
    apply_indexes(cluster.client, build_ttl_index(3600))
    has_expired = wait_until(lambda: events.count_documents({}) == 0, 8)
    version = cluster.client.admin.command("describeDatabase", "user_a").get("schemaVersion")
    return has_expired, f"{has_expired=}, {version=}, index: {events.index_information()['at_1']}"


@pytest.mark.slow
@define_case()
def check_shortened_ttl_after_restore(cluster: Cluster) -> Verdict:
    """A later version shortens the TTL of a database that could not adopt its schema when it was restored."""
    return run_shortened_ttl(cluster, is_restored=True)


@pytest.mark.slow
@define_case()
def check_shortened_ttl_after_restore_control(cluster: Cluster) -> Verdict:
    """The same without the restore."""
    return run_shortened_ttl(cluster, is_restored=False)
