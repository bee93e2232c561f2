"""Checks the results of requests and of input files. MongoDB 7.0 is the reference where it has the feature."""

import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial
from typing import Any

import pytest
from bson import Binary, Int64, Timestamp
from pymongo import UpdateOne
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

from documents import SMALL_DATABASE_LIMIT, fill_to_size_limit, get_time
from harness import Cluster, Document, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_rejection

# MongoDB deletes expired documents every 60 s.
EXPIRY_TIMEOUT_S = 70
REVISION_UPDATE = {"$currentDate": {"revision": {"$type": "timestamp"}}}
# A pattern, its options, the texts that it matches in MongoDB, and texts that it does not match.
PatternExample = tuple[str, str, list[str], list[str]]


def assert_patterns(cluster: Cluster, examples: Sequence[PatternExample]) -> None:
    database, differences = cluster.create_named_database(), []
    for index, (pattern, options, matching_texts, other_texts) in enumerate(examples):
        collection = database[f"texts_{index}"]
        collection.insert_many({"text": text} for text in matching_texts + other_texts)
        texts = capture_outcome(collection.distinct, "text", {"text": {"$regex": pattern, "$options": options}})
        if not is_rejection(texts, "regex|regular expression") and (
            isinstance(texts, Failure) or sorted(texts) != sorted(matching_texts)
        ):
            differences.append(f"/{pattern}/{options} gives {texts!a}")
    assert not differences, f"{len(differences)} of {len(examples)} patterns differ: {', '.join(differences)}"


def assert_name_lists(cluster: Cluster, examples: dict[str, list[str]]) -> None:
    """Run create-database on each file content of `examples`, which maps it to the names that its author meant."""
    path, misread_names = cluster.temporary_directory / "names.txt", []
    for content, intended_names in examples.items():
        path.write_bytes(content.encode())
        status = cluster.run_cli("create-database", "--file", path, "--region", "us-east", check=False)
        names = sorted(set(cluster.client.list_database_names()) - {"admin", "config", "local"})
        if not (names == intended_names if status == "ok" else set(names) <= set(intended_names)):
            misread_names.append(names)
        for name in names:
            cluster.client.drop_database(name)
    assert not misread_names, f"{len(misread_names)} of {len(examples)} files were misread as {misread_names!a}"


def assert_unique_index_of_schema(cluster: Cluster, content: str) -> None:
    """Apply the schema file `content`, which declares a unique index on entries.a, and insert a duplicate."""
    path = cluster.temporary_directory / "schema.json"
    path.write_text(content)
    status = cluster.run_cli("apply-schema", "journal", "--file", path, check=False)
    if status != "ok":
        print(f"apply-schema: {status}")
        return
    status = capture_status(cluster.create_named_database(schema="journal").entries.insert_many, [{"a": 1}, {"a": 1}])
    assert is_rejection(status, "E11000"), f"apply-schema: ok, insert of a duplicate: {status}"


def measure_transactions(cluster: Cluster, run_statements: Callable[[int, ClientSession], None]) -> float:
    """Return the seconds in which 8 threads commit `run_statements(index, session)` 60 times."""

    def run_transaction(index: int) -> None:
        with cluster.client.start_session() as session:
            session.with_transaction(partial(run_statements, index))

    start_time = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run_transaction, range(60)))
    return time.monotonic() - start_time


def insert_ranked_documents(collection: Collection[Document]) -> None:
    """Insert 12,000 documents of 10 kB whose field `rank` is a permutation."""
    for start in range(0, 12_000, 1000):
        indexes = range(start, start + 1000)
        collection.insert_many({"rank": index * 7919 % 12_000, "body": bytes(10_000)} for index in indexes)


@pytest.mark.slow
def test_ttl_write_skew(small_cluster: Cluster) -> None:
    """A transaction that renews a TTL document does not commit after another one acted on the document's expiry."""
    database = small_cluster.create_named_database()
    orders, refunds, holds = (database.create_collection(name) for name in ("orders", "refunds", "holds"))
    holds.create_index("expires_at", expireAfterSeconds=0)
    holds.insert_one({"_id": "seat", "expires_at": get_time(1)})

    def refund_expired_hold(session: ClientSession) -> None:
        if not holds.find_one("seat", session=session) and not orders.find_one("seat", session=session):
            refunds.insert_one({"_id": "seat"}, session=session)

    def renew_hold(session: ClientSession) -> None:
        holds.update_one({"_id": "seat"}, {"$set": {"expires_at": get_time(3600)}}, session=session)
        orders.insert_one({"_id": "seat"}, session=session)
        session.commit_transaction()

    with (
        small_cluster.client.start_session() as renewal_session,
        small_cluster.client.start_session() as refund_session,
    ):
        renewal_session.start_transaction()
        require_condition(holds.find_one("seat", session=renewal_session), "the renewal reads the hold")
        require_condition(poll_until(lambda: not holds.find_one("seat"), EXPIRY_TIMEOUT_S), "the hold expires")
        refund_session.with_transaction(refund_expired_hold)
        status = capture_status(renew_hold, renewal_session)
    order_count, refund_count = orders.count_documents({}), refunds.count_documents({})
    assert order_count + refund_count == 1, f"renewal: {status}, {order_count=}, {refund_count=}"


@pytest.mark.manual
def test_retry_after_ten_minutes(small_cluster: Cluster) -> None:
    """A retryable write that is repeated after 635 s, within the advertised session timeout, is applied once."""
    database = small_cluster.create_named_database()
    database.accounts.insert_one({"_id": 1, "balance": 0})
    command = {"update": "accounts", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"balance": 100}}}]}
    session = small_cluster.connect_client().start_session()
    database_of_session = session.client[database.name]
    database_of_session.command({**command, "txnNumber": Int64(1)}, session=session)
    for _ in range(635):
        database.counters.update_one({"_id": 1}, {"$inc": {"count": 1}}, upsert=True)
        time.sleep(1)
    # Writes of other sessions would delete an expired outcome record.
    for other_session in [small_cluster.client.start_session() for _ in range(2500)]:
        database.counters.update_one({"_id": 1}, {"$inc": {"count": 1}}, session=other_session)
    status = capture_status(database_of_session.command, {**command, "txnNumber": Int64(1)}, session=session)
    balances = database.accounts.distinct("balance")
    print(f"retry: {status}, {balances=}")
    assert balances == [100]


@pytest.mark.slow
def test_bypass_validation_with_read_write_role(small_cluster: Cluster) -> None:
    """An insert with bypassDocumentValidation by a readWrite user is rejected."""
    small_cluster.create_named_database().create_collection("entries", validator={"amount": {"$gte": 0}})
    entries = small_cluster.create_user("app", "readWrite", "user_a").user_a.entries
    entries.insert_one({"amount": 1})
    status = capture_status(entries.insert_one, {"amount": -1}, bypass_document_validation=True)
    assert is_rejection(status), f"insert of an invalid document: {status}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_DATABASE_LIMIT)
def test_expired_documents_at_size_limit(small_cluster: Cluster) -> None:
    """A full database whose documents have all expired accepts an insert within 70 s."""
    events, expiry_time = small_cluster.create_named_database().events, get_time(5)
    events.create_index("expires_at", expireAfterSeconds=0)
    fill_to_size_limit(events, expires_at=expiry_time)
    require_condition(get_time() < expiry_time, "the database is full before its documents expire")
    poll_until(lambda: get_time() > expiry_time, 10)
    poll_until(lambda: capture_status(events.insert_one, {"body": bytes(20_000)}) == "ok", EXPIRY_TIMEOUT_S, 1)
    status = capture_status(events.insert_one, {"body": bytes(20_000)})
    description = f"document_count={events.count_documents({})}, insert: {status}"
    assert status == "ok", description


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_DATABASE_LIMIT)
def test_shrinking_update_at_size_limit(small_cluster: Cluster) -> None:
    """A full database accepts an update that removes a field of 500 kB."""
    photos = small_cluster.create_named_database().photos
    fill_to_size_limit(photos, caption="x" * 200)
    status = capture_status(photos.update_one, {}, {"$unset": {"body": ""}})
    assert status == "ok", f"$unset: {status}"


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SMALL_DATABASE_LIMIT)
def test_stored_replies_at_size_limit(small_cluster: Cluster) -> None:
    """60 successive clients each run findAndModify on the only document (1 MB) of a database limited to 20 MB."""
    small_cluster.create_named_database().state.insert_one({"_id": 1, "count": 0, "text": "x" * 1_000_000})
    for call_count in range(60):
        with small_cluster.connect_client() as client:
            status = capture_status(client.user_a.state.find_one_and_update, {"_id": 1}, {"$inc": {"count": 1}})
        if status != "ok":
            pytest.fail(f"after {call_count} calls: {status}")
    print("60 calls succeeded")


@pytest.mark.slow
def test_delete_of_grown_document(small_cluster: Cluster) -> None:
    """A document whose indexed array has grown by accepted updates can be deleted."""
    lists = small_cluster.create_named_database().lists
    lists.create_index([("title", 1), ("values", 1)])
    lists.insert_one({"_id": 1, "title": "t" * 500, "values": []})
    for start in range(0, 180_000, 10_000):
        update = {"$push": {"values": {"$each": list(range(start, start + 10_000))}}}
        if capture_status(lists.update_one, {"_id": 1}, update) != "ok":
            break
    status = capture_status(lists.delete_one, {"_id": 1})
    assert status == "ok" and not lists.count_documents({}), f"deleteOne: {status}"


@pytest.mark.slow
def test_batch_within_advertised_limits(small_cluster: Cluster) -> None:
    """insert_many of 100,000 documents of 330 bytes into a collection with five indexes succeeds."""
    entries = small_cluster.create_named_database().entries
    for field in "abcde":
        entries.create_index(field)
    documents = [{**{field: uuid.uuid4().hex for field in "abcde"}, "text": "x" * 100} for _ in range(100_000)]
    status, document_count = capture_status(entries.insert_many, documents), entries.count_documents({})
    assert status == "ok" and document_count == 100_000, f"{status}, {document_count=}"


@pytest.mark.slow
def test_let_variable_across_batches(small_cluster: Cluster) -> None:
    """A `let` variable with $rand has one value in all batches of a cursor."""
    entries = small_cluster.create_named_database().entries
    entries.insert_many({"_id": index} for index in range(300))
    cursor = entries.aggregate([{"$set": {"value": "$$value"}}], let={"value": {"$rand": {}}}, batchSize=50)
    value_count = len({document["value"] for document in cursor})
    assert value_count == 1, f"{value_count=}"


@pytest.mark.slow
def test_pcre_constructs(small_cluster: Cluster) -> None:
    """Each pattern matches the same texts as in MongoDB, or is rejected as a regular expression."""
    assert_patterns(
        small_cluster,
        [
            (r"a\hb", "", ["a b"], ["afb"]),
            (r"a\Hb", "", ["afb"], ["a b"]),
            (r"a[\h]b", "", ["a b"], ["afb"]),
            (r"a\vb", "", ["a\nb"], ["a b"]),
            (r"a\Z", "", ["a\n"], ["a\n\n"]),
            (r"^$", "m", ["a\n\nb"], ["a\n"]),
            (r"a$\n", "", ["a\n"], ["a"]),
            (r"\Qhello world\E", "x", ["hello world"], ["helloworld"]),
            (r"^[\Qa-z\E]$", "", ["a", "-"], ["b"]),
            (r"^[+--]$", "", ["+", ",", "-"], ["a"]),
            (r"[[:<:]]b", "", ["a b"], ["ab"]),
            (r"^\w$", "i", ["k"], ["\u212a"]),
        ],
    )


@pytest.mark.slow
def test_word_boundary(small_cluster: Cluster) -> None:
    r"""\b treats only ASCII letters as word characters, as in MongoDB, or is rejected as a regular expression."""
    assert_patterns(small_cluster, [(r"\byoga\b", "", ["\u306fyoga\u3092", "do yoga"], ["yogas"])])


@pytest.mark.slow
def test_timestamp_watermark(small_cluster: Cluster) -> None:
    """A client that reads above the greatest $currentDate timestamp after each write sees all 20,000 writes."""
    notes, watermark = small_cluster.create_named_database().notes, Timestamp(0, 0)
    notes.create_index("revision")
    for index in range(20_000):
        notes.update_one({"_id": index}, REVISION_UPDATE, upsert=True)
        note = notes.find_one({"revision": {"$gt": watermark}})
        if not note:
            pytest.fail(f"the write with {index=} is not above the watermark")
        watermark = note["revision"]
    print("all writes were read")


@pytest.mark.slow
def test_consecutive_timestamps(small_cluster: Cluster) -> None:
    """200 consecutive $currentDate timestamps of one document increase strictly."""
    update_note = small_cluster.create_named_database().notes.find_one_and_update
    notes = [update_note({"_id": 1}, REVISION_UPDATE, upsert=True, return_document=True) for _ in range(200)]
    revisions = [note["revision"] for note in notes if note]
    assert revisions == sorted(set(revisions)), f"{len(set(revisions))} distinct timestamps"


@pytest.mark.slow
def test_timestamps_in_bulk_write(small_cluster: Cluster) -> None:
    """Three upserts of one bulk write get distinct $currentDate timestamps."""
    notes = small_cluster.create_named_database().notes
    notes.bulk_write([UpdateOne({"_id": index}, REVISION_UPDATE, upsert=True) for index in range(3)])
    timestamp_count = len(notes.distinct("revision"))
    assert timestamp_count == 3, f"{timestamp_count=}"


@pytest.mark.slow
def test_convert_date_formats(small_cluster: Cluster) -> None:
    """$convert with onError parses common date formats as MongoDB does, or the update fails and writes nothing."""
    examples = {
        "2018/03/20": "2018-03-20T00:00:00",
        "Tue, 20 Mar 2018 11:00:06 GMT": "2018-03-20T11:00:06",
        "2018-03-20 11:00:06 +0500": "2018-03-20T06:00:06",
    }
    entries, differences = small_cluster.create_named_database().entries, {}
    update = [{"$set": {"day": {"$convert": {"input": "$day", "to": "date", "onError": None}}}}]
    for text, expected_time in examples.items():
        entries.insert_one({"_id": text, "day": text})
        status = capture_status(entries.update_one, {"_id": text}, update)
        value = entries.find({"_id": text})[0]["day"]
        if value != (text if is_rejection(status, "date") else datetime.fromisoformat(expected_time)):
            differences[text] = value
    assert not differences, f"{differences=}"


@pytest.mark.slow
def test_natural_order(small_cluster: Cluster) -> None:
    """A descending sort by $natural returns the last insert, "apple", or is rejected by name."""
    entries = small_cluster.create_named_database().entries
    entries.insert_many({"_id": name} for name in ("melon", "plum", "apple"))
    outcome = capture_outcome(entries.find_one, sort=[("$natural", -1)])
    assert outcome == {"_id": "apple"} or is_rejection(outcome, r"\$natural"), repr(outcome)


@pytest.mark.slow
def test_rand_with_empty_array(small_cluster: Cluster) -> None:
    """{$rand: []}, which Django's order_by("?") sends, gives a number in [0, 1)."""
    entries = small_cluster.create_named_database().entries
    entries.insert_one({})
    outcome = capture_outcome(lambda: next(entries.aggregate([{"$project": {"value": {"$rand": []}}}]))["value"])
    assert isinstance(outcome, float) and 0 <= outcome < 1, repr(outcome)


@pytest.mark.slow
def test_invalid_locales(small_cluster: Cluster) -> None:
    """Collations with the locales zz, xx and sw_SE are rejected."""
    create_collection = small_cluster.create_named_database().create_collection
    locales = ("zz", "xx", "sw_SE")
    statuses = {locale: capture_status(create_collection, locale, collation={"locale": locale}) for locale in locales}
    assert all(is_rejection(status, "locale") for status in statuses.values()), repr(statuses)


@pytest.mark.slow
def test_parallel_inserts_in_transaction(small_cluster: Cluster) -> None:
    """20 transactions commit that read once and then send four inserts at once, as Promise.all does in Node.js."""
    entries, client = small_cluster.create_named_database().entries, small_cluster.connect_client(minPoolSize=4)
    entries.insert_many({"day": day} for day in range(200))
    session_id, barrier = Binary.from_uuid(uuid.uuid4()), threading.Barrier(4)

    def send_command(number: int, command: dict[str, Any], database_name: str = "user_a") -> str | Failure:
        # PyMongo's sessions are not thread-safe, so several session objects share one id.
        with client.start_session(causal_consistency=False) as session:
            session.session_id["id"] = session_id  # type: ignore[index]
            command = {**command, "txnNumber": Int64(number), "autocommit": False}
            if "insert" in command:
                barrier.wait(60)
            return capture_status(client[database_name].command, command, session=session)

    statuses: Counter[str | Failure] = Counter()
    with ThreadPoolExecutor(4) as pool:
        for number in range(1, 21):
            send_command(number, {"find": "entries", "limit": 1, "startTransaction": True})
            inserts = [{"insert": "entries", "documents": [{"number": number}] * 500}] * 4
            statuses.update(pool.map(partial(send_command, number), inserts))
            send_command(number, {"commitTransaction": 1}, "admin")
    commit_count = sum(entries.count_documents({"number": number}) == 2000 for number in range(1, 21))
    assert commit_count == 20, f"{commit_count} of 20 committed; inserts: {statuses.most_common(2)}"


@pytest.mark.slow
def test_transfers_in_opposite_orders(small_cluster: Cluster) -> None:
    """60 transfers between two accounts in both directions take at most 1 s more than four times those in one."""
    accounts = small_cluster.create_named_database().accounts
    accounts.insert_many([{"_id": 0, "balance": 0}, {"_id": 1, "balance": 0}])

    def transfer_amount(source_id: int, session: ClientSession) -> None:
        ids = (source_id, 1 - source_id)
        balances = [(accounts.find_one(account_id, session=session) or {})["balance"] for account_id in ids]
        for account_id, balance, amount in zip(ids, balances, (-1, 1), strict=False):
            accounts.update_one({"_id": account_id}, {"$set": {"balance": balance + amount}}, session=session)

    one_order_s = measure_transactions(small_cluster, lambda _, session: transfer_amount(0, session))
    both_orders_s = measure_transactions(small_cluster, lambda index, session: transfer_amount(index % 2, session))
    balances = [account["balance"] for account in accounts.find().sort("_id")]
    is_correct = both_orders_s <= 4 * one_order_s + 1 and balances == [-60, 60]
    assert is_correct, f"{both_orders_s=:.1f}, {one_order_s=:.1f}, {balances=}"


@pytest.mark.slow
def test_list_indexes_keeps_sparse_false(small_cluster: Cluster) -> None:
    """listIndexes returns sparse: false, without which Mongoose's syncIndexes() rebuilds the index on every call."""
    entries = small_cluster.create_named_database().entries
    name = entries.create_index("day", sparse=False)
    specification = entries.index_information()[name]
    assert specification.get("sparse") is False, repr(specification)


@pytest.mark.slow
def test_facet_with_count_and_first_page(small_cluster: Cluster) -> None:
    """$facet returns the count and the first three documents of a collection of 120 MB."""
    entries = small_cluster.create_named_database().entries
    insert_ranked_documents(entries)
    page: list[dict[str, Any]] = [{"$sort": {"rank": 1}}, {"$limit": 3}, {"$project": {"_id": 0, "rank": 1}}]
    pipeline = [{"$facet": {"total": [{"$count": "count"}], "page": page}}]
    outcome = capture_outcome(lambda: next(entries.aggregate(pipeline, allowDiskUse=False)))
    assert outcome == {"total": [{"count": 12_000}], "page": [{"rank": 0}, {"rank": 1}, {"rank": 2}]}, repr(outcome)


@pytest.mark.slow
def test_uptime_is_whole_number(small_cluster: Cluster) -> None:
    """serverStatus.uptime has no fraction, because mongostat exits on one."""
    uptimes = [small_cluster.client.admin.command("serverStatus")["uptime"] for _ in range(3)]
    assert all(float(uptime).is_integer() for uptime in uptimes), f"{uptimes=}"


@pytest.mark.slow
def test_name_list_with_invisible_characters(small_cluster: Cluster) -> None:
    """A name list with an invisible character or a decomposed letter is rejected, or creates the intended names."""
    assert_name_lists(
        small_cluster,
        {
            "\ufeffuser_a\r\n\ufeffuser_b\r\n": ["user_a", "user_b"],
            "user_a\u200b\n": ["user_a"],
            "user\u00a0b\n": [],
            "user_zoe\u0308\nuser_zo\u00eb\n": ["user_zo\u00eb"],
        },
    )


@pytest.mark.slow
def test_name_list_with_punctuation(small_cluster: Cluster) -> None:
    """A name list with separators, quotes, a second column or a comment is rejected, or creates the intended names."""
    assert_name_lists(
        small_cluster,
        {
            "user_a,\nuser_b,\n": ["user_a", "user_b"],
            "user_a;\n": ["user_a"],
            "'user_a'\n": ["user_a"],
            "name,region\nuser_a,eu-west\n": [],
            "#batch1\nuser_a\n": ["user_a"],
        },
    )


@pytest.mark.slow
def test_schema_with_repeated_collection(small_cluster: Cluster) -> None:
    """A schema file that repeats a collection is rejected, or keeps the unique index of the first occurrence."""
    indexes = '"indexes": [{"key": {"a": 1}, "name": "a", "unique": true}]'
    assert_unique_index_of_schema(small_cluster, '{"entries": {' + indexes + '}, "entries": {}}')


@pytest.mark.slow
def test_schema_with_repeated_indexes(small_cluster: Cluster) -> None:
    """A schema file that repeats `indexes` is rejected, or keeps the unique index of the first occurrence."""
    indexes = '"indexes": [{"key": {"a": 1}, "name": "a", "unique": true}], "indexes": [{"key": {"b": 1}, "name": "b"}]'
    assert_unique_index_of_schema(small_cluster, '{"entries": {' + indexes + "}}")
