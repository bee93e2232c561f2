"""Checks that indexes and statistics agree with documents under load and faults."""

import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import bson
import pytest

from documents import get_time
from harness import Cluster, Database, poll_until, require_condition
from outcomes import capture_status

ACCOUNT_COUNT = 12_000
LOAD_DURATION_S = 100
# The short erasure deadline causes frequent checkpoints.
CLUSTER_ARGUMENTS = ("--rtt-ms", "2-4", "--set", "storage.erasure_deadline_seconds=15")
INDEXES: list[dict[str, Any]] = [
    {"name": "group", "key": {"group": 1, "balance": -1}},
    {"name": "tags", "key": {"tags": 1, "label": 1}},
    {"name": "label", "key": {"label": -1}, "unique": True},
    {"name": "positive", "key": {"balance": 1}, "partialFilterExpression": {"balance": {"$gt": 0}}},
]
TTL_INDEX = {"name": "expiry", "key": {"expires_at": -1}, "sparse": True, "expireAfterSeconds": 0}


def generate_fields() -> dict[str, Any]:
    tags = random.sample(range(20), random.randint(1, 3))
    return {"group": random.randrange(20), "tags": tags, "label": random.randbytes(100).hex()}


def transfer_balance(database: Database) -> None:
    with database.client.start_session() as session, session.start_transaction():
        if random.random() < 0.5:
            # A second cursor batch disables the transaction's repair.
            list(database.accounts.find(limit=3, batch_size=2, session=session))
        for amount in (1, -1):
            query = {"_id": random.randrange(random.choice([20, ACCOUNT_COUNT]))}
            account = database.accounts.find(query, ["balance"], session=session).next()
            fields = {"balance": account["balance"] + amount, **generate_fields()}
            database.accounts.update_one(query, {"$set": fields}, session=session)
        time.sleep(random.choice([0, 0, 0.1]))


def write_batch(database: Database) -> None:
    database.accounts.update_many({"tags": random.randrange(20)}, {"$set": {"group": random.randrange(20)}})
    database.accounts.insert_many(
        {"balance": 0, "expires_at": get_time(random.uniform(0, 2)), **generate_fields()} for _ in range(50)
    )
    time.sleep(0.3)


def rebuild_index(database: Database) -> None:
    index = random.choice(INDEXES)
    capture_status(database.accounts.drop_index, index["name"])
    database.command("createIndexes", "accounts", indexes=INDEXES)
    database.accounts.estimated_document_count()
    time.sleep(0.5)


def list_inconsistencies(database: Database) -> list[str]:
    """Compare each index with the documents of the same snapshot."""
    inconsistencies = []
    with database.client.start_session() as session, session.start_transaction():
        documents = list(database.accounts.find({}, {"label": 0}, session=session))
        total = sum(document["balance"] for document in documents)
        account_count = sum("expires_at" not in document for document in documents)
        if (total, account_count) != (0, ACCOUNT_COUNT):
            inconsistencies.append(f"total={total} account_count={account_count}")
        value = random.randrange(20)
        queries: dict[str, tuple[dict[str, Any], Callable[[Any], bool]]] = {
            "group": ({"group": {"$gte": value}}, lambda document: document["group"] >= value),
            "tags": ({"tags": {"$gte": value}}, lambda document: max(document["tags"]) >= value),
            "label": ({}, lambda _: True),
            "positive": ({}, lambda document: document["balance"] > 0),
            "expiry": ({}, lambda document: "expires_at" in document),
        }
        for name in queries.keys() & database.accounts.index_information(session=session).keys():
            query, is_match = queries[name]
            expected_ids = Counter(document["_id"] for document in documents if is_match(document))
            cursor = database.accounts.find(query, ["_id"], hint=name, session=session)
            actual_ids = Counter(document["_id"] for document in cursor)
            # A count fetches no document, so it includes the entries of deleted documents.
            count = database.accounts.count_documents(query, hint=name, session=session)
            if actual_ids != expected_ids or count != len(expected_ids):
                inconsistencies.append(
                    f"index={name} expected={len(expected_ids)} found={len(actual_ids)} count={count}"
                )
    return inconsistencies


def inject_fault(cluster: Cluster, database: Database, kind: str) -> None:
    if kind == "restart":
        name = random.choice([node.name for node in cluster.list_nodes() if "store" in node.name])
        cluster.kill_running_nodes(name)
        cluster.run_cli("cluster", "restart", name)
    elif kind == "compact":
        database.command("compact", "accounts")
    else:
        cluster.client.admin.command("moveDatabase", database.name, toRegion=kind)


@pytest.mark.manual
@pytest.mark.parametrize(
    "fault_kinds",
    [
        pytest.param(
            ["restart", "eu-west", "compact", "restart", "us-east"],
            id="trigger",
            marks=pytest.mark.cluster_settings(region_count=2, arguments=CLUSTER_ARGUMENTS),
        ),
        pytest.param([], id="control"),
    ],
)
def test_indexes_under_faults(small_cluster: Cluster, fault_kinds: list[str]) -> None:
    """Indexes, statistics and balances stay consistent through index builds, crashes, moves, compact and a restore.

    Control: They stay consistent without crashes, moves and compact.
    """
    database = small_cluster.create_named_database()
    database.accounts.insert_many({"_id": number, "balance": 0, **generate_fields()} for number in range(ACCOUNT_COUNT))
    database.command("createIndexes", "accounts", indexes=[*INDEXES, TTL_INDEX])
    inconsistencies: list[str] = []
    outcomes: list[str] = []
    stop_event = threading.Event()

    def verify_indexes(database: Database) -> None:
        inconsistencies.extend(list_inconsistencies(database))

    def repeat_operation(operation: Callable[[Database], None]) -> None:
        while not stop_event.is_set():
            status = capture_status(operation, database)
            outcomes.append(f"{operation.__name__}:{getattr(status, 'code', status)}")

    operations = [transfer_balance] * 4 + [write_batch, rebuild_index, rebuild_index, verify_indexes]
    with ThreadPoolExecutor(len(operations)) as executor:
        futures = [executor.submit(repeat_operation, operation) for operation in operations]
        deadline = time.monotonic() + LOAD_DURATION_S
        try:
            while time.monotonic() < deadline:
                time.sleep(3)
                for kind in fault_kinds:
                    status = capture_status(inject_fault, small_cluster, database, kind)
                    outcomes.append(f"{kind}:{getattr(status, 'code', status)}")
                    time.sleep(2)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    counts = Counter(outcomes)
    require_condition(all(counts[f"{operation.__name__}:ok"] for operation in operations), f"progress, but {counts}")
    poll_until(lambda: database.accounts.count_documents({}) == ACCOUNT_COUNT, 10)
    verify_indexes(database)
    documents = list(database.accounts.find())
    statistics = database.command("collStats", "accounts")
    if (statistics["count"], statistics["size"]) != (len(documents), sum(map(len, map(bson.encode, documents)))):
        inconsistencies.append(f"statistics={statistics}")
    archive = small_cluster.temporary_directory / "backup"
    small_cluster.run_cli("backup", "--output", archive, database.name)
    small_cluster.run_cli("restore", "--input", archive, "--drop")
    verify_indexes(database)
    restored_sizes = database.command("collStats", "accounts")["indexSizes"]
    if list(database.accounts.find()) != documents or restored_sizes != statistics["indexSizes"]:
        inconsistencies.append(f"the restore differs: sizes={statistics['indexSizes']} restored_sizes={restored_sizes}")
    print(f"inconsistencies={inconsistencies[:5]} outcomes={dict(sorted(counts.items()))}")
    assert not inconsistencies
