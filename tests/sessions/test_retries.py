"""Checks retries and delayed requests. The tests that run retries.js need `node` and `mongoose`."""

import asyncio
import functools
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from bson import Int64
from pymongo import AsyncMongoClient
from pymongo.uri_parser import parse_uri

from documents import get_time
from faults.deployment import start_deployment
from faults.network import ProxiedNetwork
from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from faults.wire_client import Connection, build_transaction_fields, create_session_id, get_code
from harness import PASSWORD, REGIONS, Client, Cluster, Document, assert_promise, poll_until, require_condition
from outcomes import capture_status
from scenarios.driver_programs import build_uri, run_node_scenario, start_proxy, start_second_front
from scenarios.overrides import SLOW_FILTER, find_leader

UNIQUE_INDEX = {"key": {"key": 1}, "name": "key_1", "unique": True}


run_scenario = functools.partial(run_node_scenario, "retries.js")


def assert_losses(report: dict[str, Any]) -> None:
    assert report["storedCount"] >= report["acknowledgedCount"], str(report)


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


@pytest.mark.parametrize(
    "delay_s", [pytest.param(3.5, id="trigger"), pytest.param(0, id="control", marks=pytest.mark.slow)]
)
def test_delayed_equal_write(small_cluster: Cluster, delay_s: float) -> None:
    """Each acknowledged one of two equal, concurrent writes of a session is stored, although one is 3.5 s late.

    Control: the same without a delay.
    """
    updates: list[Command] = []

    def delay_second_update(command: Command) -> str:
        if "update" in command:
            updates.append(command)
            time.sleep(0 if command is updates[0] else delay_s)
        return FORWARD

    port = start_proxy(small_cluster, [small_cluster.base_port], select_action=delay_second_update)
    report = run_scenario(small_cluster, build_uri(small_cluster, [port]), "incrementInOneSession", writeCount=2)
    numbers = [update["txnNumber"] for update in updates]
    require_condition(numbers[0] == numbers[1], f"the driver reuses a txnNumber, but {numbers=}")
    assert_losses(report)


@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize(
    "second_front_region",
    [
        pytest.param(
            REGIONS[1],
            id="trigger",
            marks=pytest.mark.known_issue(
                "A new session's transaction through fronts of two regions can commit in part", is_deterministic=False
            ),
        ),
        pytest.param(REGIONS[0], id="control", marks=pytest.mark.slow),
    ],
)
def test_transaction_through_two_regions(small_cluster: Cluster, second_front_region: str) -> None:
    """A transaction that starts on fronts of two regions, each on a local database, stores both inserts or none.

    Control: the same through one front.
    """
    databases = [
        small_cluster.create_named_database("user_a", REGIONS[0]),
        small_cluster.create_named_database("user_b", REGIONS[1]),
    ]
    requests = [(REGIONS[0], "user_a"), (second_front_region, "user_b")]
    is_served = poll_until(
        lambda: not any(run_wire_command(small_cluster, *request, {"find": "entries"}) for request in requests), 20
    )
    require_condition(is_served, "the fronts serve both databases")
    fields = build_transaction_fields(create_session_id(), 1)
    insert = {"insert": "entries", "documents": [{"_id": 0}], "startTransaction": True, **fields}
    insert_codes = [run_wire_command(small_cluster, *request, insert) for request in requests]
    require_condition(insert_codes[0] == 0, f"the first insert succeeds, but {insert_codes=}")
    commit_code = run_wire_command(small_cluster, REGIONS[0], "admin", {"commitTransaction": 1, **fields})
    stored_counts = [database.entries.count_documents({}) for database in databases]
    assert_promise(stored_counts == [int(commit_code == 0)] * 2, f"{insert_codes=}, {commit_code=}, {stored_counts=}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("retry_region", [REGIONS[1], REGIONS[0]], ids=["trigger", "control"])
def test_remote_retry_after_recreation(small_cluster: Cluster, retry_region: str) -> None:
    """The retry of an applied insert through another region's front does not run in the recreated database.

    Control: the same through the front of the first attempt.
    """
    entries = small_cluster.create_named_database().entries
    insert = {"insert": "entries", "documents": [{"_id": 0}], "lsid": create_session_id(), "txnNumber": Int64(1)}
    require_condition(run_wire_command(small_cluster, REGIONS[0], "user_a", insert) == 0, "the first attempt succeeds")
    small_cluster.client.drop_database("user_a")
    small_cluster.create_named_database()
    is_served = poll_until(
        lambda: run_wire_command(small_cluster, retry_region, "user_a", {"find": "entries"}) == 0, 20
    )
    require_condition(is_served, "the front serves the new database")
    retry_code = run_wire_command(small_cluster, retry_region, "user_a", insert)
    ids = entries.distinct("_id")
    assert not ids, f"{retry_code=}; the new database has the documents {ids}"


# With one store, no leader transfer invalidates the term of the delayed request.
@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--stores", "1"))
@pytest.mark.parametrize("is_idle", [True, False], ids=["trigger", "control"])
def test_staged_write_after_idle_period(small_cluster: Cluster, is_idle: bool) -> None:
    """A delayed deletion on a staged name removes nothing from the live database, which has been idle for 5 s.

    Control: the same if the live database stays in use.
    """
    network, entries = ProxiedNetwork(small_cluster), small_cluster.client.user_a.entries
    small_cluster.create_user("restorer", "restore", "admin")
    restorer = small_cluster.connect_client(REGIONS[1], username="restorer", password=PASSWORD)
    staged_name = restorer.admin.command("stageDatabase", "user_a", region=REGIONS[0])["stagedName"]
    # The front learns the shard's leader and term.
    restorer[staged_name].entries.delete_many({})
    with ThreadPoolExecutor(1) as executor:
        network.is_cut = lambda sender, receiver: sender == "eu-west-front-0" and receiver.startswith("us-east-store")
        deletion = executor.submit(capture_status, restorer[staged_name].entries.delete_many, {})
        time.sleep(0.7)
        small_cluster.client.admin.command("commitStagedDatabase", staged_name)
        entries.insert_one({"_id": "live"})
        for _ in range(25):
            time.sleep(0.2)
            if not is_idle:
                entries.find_one()
        network.heal_links()
        # A read would mark the database as live before the deletion arrives.
        time.sleep(1)
    ids = entries.distinct("_id")
    description = f"deleteMany: {deletion.result()}; user_a has {ids}"
    assert ids == ["live"], description


@pytest.mark.parametrize(
    "text_bytes", [pytest.param(72_000, id="trigger"), pytest.param(1000, id="control", marks=pytest.mark.slow)]
)
def test_large_read_after_leader_crash(small_cluster: Cluster, text_bytes: int) -> None:
    """A harmless aggregation that holds 72 MB succeeds, although SIGKILL ends its leader once.

    Control: the same if it holds 1 MB.
    """
    entries, admin = small_cluster.create_named_database().entries, small_cluster.client.admin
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
        pipeline = [{"$group": group}, {"$match": SLOW_FILTER}, {"$count": "count"}]
        read = executor.submit(capture_status, entries.aggregate, pipeline)
        deadline = time.monotonic() + 30
        while not is_running():
            require_condition(time.monotonic() < deadline, "the aggregation runs for 1 s")
            if read.done():
                # A stall during the calibration has made `length` too small.
                assert read.result() == "ok"
                entries.update_many({}, {"$mul": {"length": 2}})
                read = executor.submit(capture_status, entries.aggregate, pipeline)
            time.sleep(0.05)
        leader = find_leader(small_cluster)
        require_condition(not read.done(), "the aggregation is still running")
        small_cluster.kill_running_nodes(leader)
    is_correct = read.result() == "ok"
    description = f"aggregate: {read.result()}"
    assert is_correct, description


@pytest.mark.slow
@pytest.mark.parametrize("max_idle_time_ms", [500, None], ids=["trigger", "control"])
def test_equal_writes_with_idle_timeout(small_cluster: Cluster, max_idle_time_ms: int | None) -> None:
    """With maxIdleTimeMS 500, each acknowledged one of an async PyMongo session's equal writes is stored.

    Control: the same without maxIdleTimeMS.
    """
    entries = small_cluster.create_named_database().entries
    entries.insert_one({"_id": 0, "value": 0})

    async def count_acknowledgements() -> int:
        async with (
            AsyncMongoClient[Document](small_cluster.get_uri(), maxIdleTimeMS=max_idle_time_ms) as client,
            client.start_session() as session,
        ):
            await client.admin.command("ping")
            writes = [
                client.user_a.entries.update_one({"_id": 0}, {"$inc": {"value": 1}}, session=session) for _ in range(3)
            ]
            results = await asyncio.gather(*writes, return_exceptions=True)
            return sum(not isinstance(result, BaseException) for result in results)

    acknowledged_count = sum(asyncio.run(count_acknowledgements()) for _ in range(3))
    assert_losses({"acknowledgedCount": acknowledged_count, "storedCount": entries.distinct("value")[0]})


@pytest.mark.slow
@pytest.mark.parametrize("kills_front", [True, False], ids=["trigger", "control"])
def test_retry_latency_after_front_crash(small_cluster: Cluster, kills_front: bool) -> None:
    """A Node.js write whose front crashes succeeds through another front within 2.3 s.

    Control: the same if only the connection is lost.
    """
    actions, ports = iter([DROP_REPLY]), start_second_front(small_cluster)

    def switch_front() -> None:
        proxy.target_ports = itertools.cycle(ports[1:])
        if kills_front:
            small_cluster.kill_running_nodes("us-east-front-0")

    def select_action(command: Command) -> str:
        return next(actions, FORWARD) if "update" in command else FORWARD

    proxy = Proxy(small_cluster.base_port + 900, ports[:1], select_action, switch_front)
    small_cluster.cleanup.callback(proxy.close)
    report = run_scenario(small_cluster, build_uri(small_cluster, [proxy.port]), "measureIncrement")
    require_condition(next(actions, None) is None, "the proxy has dropped a reply")
    assert not report["errors"] and report["storedCount"] == 1 and report["durationMs"] < 2300, str(report)


def build_ttl_index(seconds: int) -> dict[str, Any]:
    return {"key": {"at": 1}, "name": "at_1", "expireAfterSeconds": seconds}


def apply_indexes(client: Client, *indexes: dict[str, Any]) -> None:
    client.admin.command("applySchema", "app", collections={"events": {"indexes": indexes}})


@pytest.mark.slow
@pytest.mark.parametrize("version_count", [3, 1], ids=["trigger", "control"])
def test_restore_after_failback(small_cluster: Cluster, version_count: int) -> None:
    """A successful restore keeps its documents, although the target's older schema has the higher version number.

    Restore into a standby cluster, raise the TTL there, and restore the standby's backup into the original.

    Control: the same if the target's schema has version 1.
    """
    for version in range(version_count):
        apply_indexes(small_cluster.client, build_ttl_index(3600 + version))
    small_cluster.create_named_database(schema="app")
    paths = [small_cluster.temporary_directory / name for name in ("original.backup", "standby.backup")]
    small_cluster.run_cli("backup", "user_a", "--output", paths[0])
    standby = small_cluster.cleanup.enter_context(start_deployment(small_cluster.binary, small_cluster.base_port + 500))
    require_condition(standby.run_cli("restore", "--input", paths[0]).returncode == 0, "the standby restores user_a")
    client = standby.create_client()
    apply_indexes(client, build_ttl_index(365 * 86_400))
    client.user_a.events.insert_many([{"at": get_time(-7200)} for _ in range(100)])
    result = standby.run_cli("backup", "user_a", "--output", paths[1])
    require_condition(
        result.returncode == 0 and client.user_a.events.count_documents({}) == 100, "the backup has 100 documents"
    )
    status = small_cluster.run_cli("restore", "--drop", "--input", paths[1], check=False)
    document_count = small_cluster.client.user_a.events.count_documents({})
    assert status != "ok" or document_count == 100, f"restore: {status}; {document_count=}"


@pytest.mark.slow
@pytest.mark.parametrize("has_collated_index", [True, False], ids=["trigger", "control"])
def test_collation_beside_collated_index(small_cluster: Cluster, has_collated_index: bool) -> None:
    """After create with the collation of one declared index, the database adopts an unrelated schema version.

    Control: the same if no declared index has a collation.
    """
    admin, collation = small_cluster.client.admin, {"locale": "en", "strength": 2}
    name_index = {"key": {"name": 1}, "name": "name_1", **({"collation": collation} if has_collated_index else {})}
    collections = {"people": {"indexes": [{"key": {"email": 1}, "name": "email_1", "unique": True}, name_index]}}
    admin.command("applySchema", "app", collections=collections)
    database = small_cluster.create_named_database(schema="app")
    status = capture_status(database.command, "create", "people", collation=collation)
    capture_status(database.people.insert_many, [{"email": "ada"}, {"email": "Ada"}])
    admin.command("applySchema", "app", collections={**collections, "teams": {"indexes": [name_index]}})

    def describe_database() -> dict[str, Any]:
        database.people.find_one()
        return admin.command("describeDatabase", "user_a")

    has_adopted = poll_until(lambda: describe_database().get("schemaVersion") == 2, 6)
    description = f"create: {status}; schemaError={describe_database().get('schemaError')!r}"
    assert has_adopted, description


@pytest.mark.slow
@pytest.mark.parametrize("driver_name", ["nodejs|Mongoose", "nodejs"], ids=["trigger", "control"])
def test_retry_after_registry_eviction(small_cluster: Cluster, driver_name: str) -> None:
    """A retry does not run in the recreated database after another user's 16,000 Mongoose sessions.

    Control: the same if those sessions have the plain Node.js driver's name.
    """
    entries = small_cluster.create_named_database().entries
    small_cluster.create_named_database("user_b")
    small_cluster.create_user("bob", "readWrite", "user_b")
    updates = [{"q": {"_id": 0}, "u": {"$set": {f"field_{index}": 1 for index in range(256)}}}]

    async def commit_transactions() -> None:
        connection = Connection(small_cluster.base_port, "bob", PASSWORD)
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
    require_condition(run_wire_command(small_cluster, REGIONS[0], "user_a", insert) == 0, "the first attempt succeeds")
    small_cluster.client.drop_database("user_a")
    small_cluster.create_named_database()
    asyncio.run(run_connections())
    retry_code = run_wire_command(small_cluster, REGIONS[0], "user_a", insert)
    ids = entries.distinct("_id")
    assert not ids, f"{retry_code=}; the new database has the documents {ids}"


@pytest.mark.slow
@pytest.mark.parametrize("has_duplicate", [True, False], ids=["trigger", "control"])
def test_restore_under_removed_ttl(small_cluster: Cluster, has_duplicate: bool) -> None:
    """An older schema's TTL deletes no restored document, also after a duplicate of its unique index is removed.

    Control: the same without a duplicate.
    """
    source = small_cluster.cleanup.enter_context(start_deployment(small_cluster.binary, small_cluster.base_port + 500))
    client, path = source.create_client(), small_cluster.temporary_directory / "user_a.backup"
    for schema_client in (client, small_cluster.client):
        apply_indexes(schema_client, build_ttl_index(3600), UNIQUE_INDEX)
    apply_indexes(client, {"key": {"title": 1}, "name": "title_1"})
    client.admin.command("createDatabase", "user_a", region=REGIONS[0], schema="app")
    client.user_a.events.insert_many([{"key": key, "at": get_time(-7200)} for key in range(100)])
    client.user_a.events.insert_many([{"key": "a"}, {"_id": "last", "key": "a" if has_duplicate else "b"}])
    require_condition(source.run_cli("backup", "user_a", "--output", path).returncode == 0, "the backup succeeds")
    status, events = small_cluster.run_cli("restore", "--input", path, check=False), small_cluster.client.user_a.events
    if status != "ok":
        print(f"restore: {status}")
        return
    events.delete_one({"_id": "last"})
    has_loss = poll_until(lambda: events.count_documents({}) < 101, 8)
    description = f"{events.count_documents({})} of 101 documents remain"
    assert not has_loss, description


@pytest.mark.slow
@pytest.mark.parametrize("is_restored", [True, False], ids=["trigger", "control"])
def test_shortened_ttl_after_restore(small_cluster: Cluster, is_restored: bool) -> None:
    """A later version shortens the TTL of a database that could not adopt its schema when it was restored.

    Control: the same without the restore.
    """
    apply_indexes(small_cluster.client, build_ttl_index(86_400))
    events, path = (
        small_cluster.create_named_database(schema="app").events,
        small_cluster.temporary_directory / "user_a.backup",
    )
    events.insert_many([{"_id": index, "key": 0, "at": get_time(-7200)} for index in range(2)])
    small_cluster.run_cli("backup", "user_a", "--output", path)
    apply_indexes(small_cluster.client, build_ttl_index(86_400), UNIQUE_INDEX)
    if is_restored:
        small_cluster.run_cli("restore", "--drop", "--input", path)
    apply_indexes(small_cluster.client, build_ttl_index(3600))
    has_expired = poll_until(lambda: events.count_documents({}) == 0, 8)
    version = small_cluster.client.admin.command("describeDatabase", "user_a").get("schemaVersion")
    description = f"{has_expired=}, {version=}, index: {events.index_information()['at_1']}"
    assert has_expired, description
