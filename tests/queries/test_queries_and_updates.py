# mypy: disable-error-code="arg-type, index, no-any-return"
"""Checks the results of queries, updates and TTL changes. Expected query results were recorded from MongoDB 7.0.34.

The slow test restart_with_long_index_keys runs only when named, and needs --memory-cap-mib 9000 and 3 GB in TMPDIR.
"""

import time
from typing import Any

import pytest
from pymongo.collection import Collection

from documents import get_time
from harness import Cluster, Database, Document, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_rejection

# Within max_database_bytes, but two copies of these keys exceed 1 GiB.
INDEX_KEY_BYTES = 580_000_000
YEAR_S = 365 * 86_400
SHORT_TTL_S = 6
EVENT_COUNT = 100
# The set of visited keys of a multikey scan reaches the statement's 100 MiB at about 1,344,000 ObjectIds.
LARGE_DOCUMENT_COUNT = 1_400_000
INSERT_BATCH_SIZE = 20_000
# The collator takes quadratic time on a run of U+0F71, a combining mark that starts contractions. U+0F40 is a letter.
COMBINING_MARK = "\u0f71"
LETTER = "\u0f40"


@pytest.mark.manual
@pytest.mark.cluster_settings(arguments=("--stores", "1"))
@pytest.mark.parametrize("text_bytes", [10_000, 1_000], ids=["trigger", "control"])
def test_restart_with_long_index_keys(small_cluster: Cluster, text_bytes: int) -> None:
    """With 580 MB of index keys of 10 kB in one database, the shard's other database survives a graceful restart.

    Store INDEX_KEY_BYTES of keys in one database, restart the store, and read another database of its shard.

    Control: with 580 MB of index keys of 1 kB in one database, the shard's other database survives a graceful restart.
    """

    def get_shard(database: Database) -> str:
        return small_cluster.client.admin.command("describeDatabase", database.name)["shard"]

    database = small_cluster.create_named_database()
    candidates = (small_cluster.create_named_database(f"user_{index}") for index in range(500))
    bystander = next(candidate for candidate in candidates if get_shard(candidate) == get_shard(database))
    bystander.items.insert_one({"_id": 1})
    index_count, batch_size = 10, 2_000_000 // text_bytes
    for index in range(index_count):
        database.notes.create_index([(f"field_{index}", 1), ("text", 1)])
    for start in range(0, INDEX_KEY_BYTES // (index_count * text_bytes), batch_size):
        numbers = range(start, start + batch_size)
        status = capture_status(
            database.notes.insert_many, [{"text": f"{number:08}".ljust(text_bytes, "x")} for number in numbers]
        )
        if is_rejection(status):
            break
        require_condition(status == "ok", f"the insert succeeds or is refused, but status={status}")
    # The last checkpoint finishes in this time.
    time.sleep(25)
    require_condition(bystander.items.find_one() == {"_id": 1}, "the other database is readable before the restart")
    small_cluster.run_cli("cluster", "restart", "us-east-store-0")
    outcome = capture_outcome(bystander.items.find_one, max_time_ms=20_000)
    log = "".join(path.read_text() for path in (small_cluster.directory / "logs").glob("*store-0*"))
    errors = [line[:400] for line in log.splitlines() if '"ERROR"' in line or "damage" in line]
    print(
        f"the other database gave {outcome}; peak_rss_mib={small_cluster.memory_cap.peak_rss_mib}; errors={errors[:2]}"
    )
    assert outcome == {"_id": 1}


def apply_ttl_schema(cluster: Cluster, ttl_s: int | None, **other_collections: Document) -> None:
    """Apply the schema `app`, whose collection `events` has a TTL index unless `ttl_s` is None."""
    indexes = [] if ttl_s is None else [{"key": {"at": 1}, "name": "expiry", "expireAfterSeconds": ttl_s}]
    collections = {"events": {"indexes": indexes}, **other_collections}
    cluster.client.admin.command("applySchema", "app", collections=collections)


def run_ttl_change(cluster: Cluster, new_ttl_s: int | None, is_idle: bool) -> None:
    apply_ttl_schema(cluster, SHORT_TTL_S)
    events = cluster.create_named_database(schema="app").events
    insertion_time = get_time()
    events.insert_many([{"at": insertion_time} for _ in range(EVENT_COUNT)])
    status = capture_status(apply_ttl_schema, cluster, new_ttl_s)
    if is_rejection(status):
        print(f"applySchema gave {status}")
        return
    if not is_idle:
        events.find_one()
    margin_s = SHORT_TTL_S - (get_time() - insertion_time).total_seconds()
    require_condition(status == "ok" and margin_s > 2, f"status={status} is ok and margin_s={margin_s:.1f} exceeds 2")
    time.sleep(margin_s + 8)
    document_count = events.count_documents({})
    description = f"applySchema returned {margin_s:.1f} s before the expiry; {document_count} of {EVENT_COUNT} remain"
    assert document_count == EVENT_COUNT, description


@pytest.mark.slow
@pytest.mark.parametrize("is_idle", [True, False], ids=["trigger", "control"])
def test_longer_ttl_in_idle_database(small_cluster: Cluster, is_idle: bool) -> None:
    """After applySchema has raised a TTL to one year, an idle database deletes nothing by the previous TTL.

    Control: after applySchema has raised a TTL to one year, a database that is read once deletes nothing.
    """
    run_ttl_change(small_cluster, YEAR_S, is_idle)


@pytest.mark.slow
@pytest.mark.parametrize("is_idle", [True, False], ids=["trigger", "control"])
def test_removed_ttl_in_idle_database(small_cluster: Cluster, is_idle: bool) -> None:
    """After applySchema has removed a TTL index, an idle database deletes nothing.

    Control: after applySchema has removed a TTL index, a database that is read once deletes nothing.
    """
    run_ttl_change(small_cluster, None, is_idle)


@pytest.mark.slow
@pytest.mark.parametrize("is_schema_index", [True, False], ids=["trigger", "control"])
def test_modified_ttl_of_schema_index(small_cluster: Cluster, is_schema_index: bool) -> None:
    """collMod of the TTL of a schema's index is rejected, or stays in effect after an unrelated schema change.

    Control: collMod of the TTL of an index from createIndexes stays in effect after an unrelated schema change.
    """
    schema_ttl_s = 3600 if is_schema_index else None
    apply_ttl_schema(small_cluster, schema_ttl_s)
    database = small_cluster.create_named_database(schema="app")
    if not is_schema_index:
        database.events.create_index("at", name="expiry", expireAfterSeconds=3600)
    change = {"name": "expiry", "expireAfterSeconds": YEAR_S}
    status = capture_status(database.command, "collMod", "events", index=change)
    if is_schema_index and is_rejection(status):
        print(f"collMod gave {status}")
        return
    require_condition(status == "ok", f"collMod succeeds or is refused, but status={status}")
    database.events.insert_many([{"at": get_time(-86_400)} for _ in range(EVENT_COUNT)])
    require_condition(database.events.count_documents({}) == EVENT_COUNT, "the TTL of one year is in effect")
    apply_ttl_schema(small_cluster, schema_ttl_s, unrelated={})
    database.events.find_one()
    time.sleep(2)
    document_count = database.events.count_documents({})
    assert document_count == EVENT_COUNT, f"collMod succeeded; {document_count} of {EVENT_COUNT} documents remain"


def run_positional_update(cluster: Cluster, query: Document, expected_day: int) -> None:
    habits = cluster.create_named_database().habits
    entries = [{"day": day, "note": "original"} for day in (10, 20, 30)]
    habits.insert_one({"_id": 1, "owner": "ann", "editors": ["bob", "cy"], "entries": entries})
    projected_days = [entry["day"] for entry in habits.find_one(query, {"entries.$": 1})["entries"]]
    habits.update_one(query, {"$set": {"entries.$.note": "updated"}})
    updated_days = [entry["day"] for entry in habits.find_one()["entries"] if entry["note"] == "updated"]
    description = f"projected_days={projected_days}, updated_days={updated_days}"
    assert projected_days == updated_days == [expected_day], description


@pytest.mark.slow
def test_positional_operator_beside_or(small_cluster: Cluster) -> None:
    """`$` is the entry of day 30, although a later `$or` matches an element of another array."""
    query = {"_id": 1, "entries.day": 30, "$or": [{"owner": "bob"}, {"editors": "bob"}]}
    run_positional_update(small_cluster, query, 30)


@pytest.mark.slow
def test_positional_operator_beside_or_control(small_cluster: Cluster) -> None:
    """`$` is the entry of day 30 if a later `$or` matches a scalar field."""
    query = {"_id": 1, "entries.day": 30, "$or": [{"owner": "ann"}, {"editors": "ann"}]}
    run_positional_update(small_cluster, query, 30)


@pytest.mark.slow
@pytest.mark.parametrize(
    "query",
    [{"_id": 1, "entries.day": {"$gte": 25, "$lt": 35}}, {"_id": 1, "entries.day": {"$lt": 35, "$gte": 25}}],
    ids=["trigger", "control"],
)
def test_positional_operator_with_range(small_cluster: Cluster, query: Document) -> None:
    """`$` is the entry of day 30 for the condition {$gte: 25, $lt: 35} on an ascending array.

    Control: `$` is the entry of day 30 for the condition {$lt: 35, $gte: 25} on an ascending array.
    """
    run_positional_update(small_cluster, query, 30)


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--stores", "1"))
@pytest.mark.parametrize(
    "inserted_count", [LARGE_DOCUMENT_COUNT, LARGE_DOCUMENT_COUNT // 2], ids=["trigger", "control"]
)
def test_indexes_after_large_deletion(small_cluster: Cluster, inserted_count: int) -> None:
    """After a deleteMany of 1.4 million documents by `$in` on an array, each remaining one is in the unique index.

    Control: after a deleteMany of 700,000 documents by `$in` on an array, each remaining one is in the unique index.
    """
    items = small_cluster.create_named_database().items
    items.create_index("code", unique=True)
    items.create_index("tags")
    for start in range(0, inserted_count, INSERT_BATCH_SIZE):
        codes = range(start, start + INSERT_BATCH_SIZE)
        items.insert_many([{"code": code, "tags": ["old", "x", "y"]} for code in codes])
    outcome = capture_outcome(lambda: items.delete_many({"tags": {"$in": ["old", "stale"]}}).deleted_count)
    document_count, entry_count = (items.count_documents({}, hint=name) for name in ("_id_", "code_1"))
    description = f"deleteMany gave {outcome}; {document_count} documents and {entry_count} entries of code_1 remain"
    if first := items.find_one():
        is_found = items.find_one({"code": first["code"]}) is not None
        status = capture_status(items.insert_one, {"code": first["code"]})
        description += f"; for the stored code={first['code']}, is_found={is_found} and a duplicate gives {status}"
    assert document_count == entry_count, description


@pytest.mark.slow
@pytest.mark.parametrize("balances", [[100, 100, 5, 100], [100, 100, 50, 100]], ids=["trigger", "control"])
def test_failed_update_many_is_atomic(small_cluster: Cluster, balances: list[int]) -> None:
    """An updateMany, which is one transaction, changes no document if a validator rejects its third one.

    Control: an updateMany changes every document if a validator rejects none.
    """
    accounts = small_cluster.create_named_database().create_collection("accounts", validator={"balance": {"$gte": 0}})
    accounts.insert_many([{"_id": index, "balance": balance} for index, balance in enumerate(balances)])
    update = {"q": {}, "u": {"$inc": {"balance": -10}}, "multi": True}
    reply = capture_outcome(accounts.database.command, "update", "accounts", updates=[update])
    has_failed = isinstance(reply, Failure) or "writeErrors" in reply
    modified_count = None if isinstance(reply, Failure) else reply["nModified"]
    actual = [account["balance"] for account in accounts.find(sort=[("_id", 1)])]
    expected = balances if has_failed else [balance - 10 for balance in balances]
    assert actual == expected, f"has_failed={has_failed}, nModified={modified_count}, balances {balances} -> {actual}"


def insert_collated_names(cluster: Cluster, character: str) -> Database:
    """Send two inserts of 1.5 MB names with maxTimeMS=1000 to a collated index, and wait for their interruption."""
    database = cluster.create_named_database()
    database.users.create_index("name", collation={"locale": "en", "strength": 2})
    for length in (500_000, 500_001):
        capture_status(database.command, "insert", "users", documents=[{"name": character * length}], maxTimeMS=1000)
    time.sleep(5)
    return database


@pytest.mark.slow
@pytest.mark.parametrize("character", [COMBINING_MARK, LETTER], ids=["trigger", "control"])
def test_collation_is_interrupted(small_cluster: Cluster, character: str) -> None:
    """5 s after two inserts of combining marks have passed their maxTimeMS, the database runs a 30 ms aggregation.

    Control: 5 s after two inserts of as many letters, the database runs a 30 ms aggregation.
    """
    database = insert_collated_names(small_cluster, character)
    database.items.insert_one({})
    pipeline = [{"$project": {"length": {"$size": {"$range": [0, 200_000]}}}}]
    start_time = time.monotonic()
    status = capture_status(lambda: list(database.items.aggregate(pipeline, maxTimeMS=15_000)))
    assert status == "ok", f"the aggregation gave {status} after {time.monotonic() - start_time:.2f} s"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--stores", "1"))
@pytest.mark.parametrize("character", [COMBINING_MARK, LETTER], ids=["trigger", "control"])
def test_bystander_after_collation(small_cluster: Cluster, character: str) -> None:
    """After a database with two timed-out inserts of combining marks is dropped, another one can sort 70 MB.

    Control: after a database with two inserts of as many letters is dropped, another one can sort 70 MB.
    """
    items = small_cluster.create_named_database("user_b").items
    for start in range(0, 700, 100):
        items.insert_many([{"rank": -index, "body": bytes(100_000)} for index in range(start, start + 100)])
    small_cluster.client.drop_database(insert_collated_names(small_cluster, character))
    pipeline = [{"$sort": {"rank": 1}}, {"$group": {"_id": None, "first": {"$first": "$$ROOT"}}}]
    start_time = time.monotonic()
    status = capture_status(lambda: list(items.aggregate(pipeline, maxTimeMS=25_000)))
    assert status == "ok", f"the sort gave {status} after {time.monotonic() - start_time:.2f} s"


def list_ids(collection: Collection[Document], query: Document, **options: Any) -> list[Any]:
    return [document["_id"] for document in collection.find(query, **options)]


@pytest.mark.slow
@pytest.mark.parametrize("is_sparse", [True, False], ids=["trigger", "control"])
def test_null_with_sparse_multikey_index(small_cluster: Cluster, is_sparse: bool) -> None:
    """With a sparse index, a query finds the order in which one line has a carrier and another has none.

    Control: with a non-sparse index, a query finds the order in which one line has a carrier and another has none.
    """
    orders = small_cluster.create_named_database().orders
    orders.create_index("lines.carrier", sparse=is_sparse)
    orders.insert_one({"_id": 1, "lines": [{"sku": "a", "carrier": "post"}, {"sku": "b"}]})
    queries = [
        {"lines.carrier": {"$exists": True}, "lines": {"$elemMatch": {"carrier": None}}},
        {"lines.carrier": {"$all": [None, "post"]}},
    ]
    results = [list_ids(orders, query) for query in queries]
    assert results == [[1], [1]], f"results={results}"


@pytest.mark.slow
@pytest.mark.parametrize("hours", [["08", "09", "10"], ["8", "9", "10"]], ids=["trigger", "control"])
def test_order_of_zero_padded_fields(small_cluster: Cluster, hours: list[str]) -> None:
    """An update creates the fields 08, 09 and 10 in that order.

    Control: an update creates the fields 8, 9 and 10 in that order.
    """
    days = small_cluster.create_named_database().days
    days.update_one({"_id": 1}, {"$inc": {f"hours.{hour}": 1 for hour in hours}}, upsert=True)
    names = list(days.find_one()["hours"])
    assert names == hours, f"names={names}"
