"""A failed entry of a write command leaves nothing, and a transaction's writes do not disturb its cursors."""

from typing import Any

import pytest

from harness import Database

DOCUMENT_COUNT = 60


@pytest.mark.parametrize("document_count", [10, 6000])
@pytest.mark.parametrize("failed_index", [0, 1])
def test_failed_update_many_keeps_only_other_entries(
    database: Database, document_count: int, failed_index: int
) -> None:
    accounts = database.create_collection("accounts", validator={"balance": {"$gte": 0}})
    accounts.create_index("balance")
    accounts.insert_many({"_id": index, "balance": 100} for index in range(document_count))
    accounts.insert_one({"_id": document_count, "balance": 5})
    updates: list[dict[str, Any]] = [{"q": {"_id": index}, "u": {"$inc": {"balance": 1}}} for index in range(2)]
    updates.insert(failed_index, {"q": {}, "u": {"$inc": {"balance": -10}}, "multi": True})

    reply = database.command("update", "accounts", updates=updates, ordered=False)

    assert [(error["index"], error["code"]) for error in reply["writeErrors"]] == [(failed_index, 121)]
    assert reply["nModified"] == 2
    for hint in ("_id_", "balance_1"):
        counts = [accounts.count_documents({"balance": balance}, hint=hint) for balance in (5, 90, 100, 101)]
        assert counts == [1, 0, document_count - 2, 2]


@pytest.mark.parametrize("is_unique", [False, True])
@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("increment", [1000, -1000])
@pytest.mark.parametrize("condition", [{"$lt": 10**6}, {"$in": list(range(-1000, 1000 + DOCUMENT_COUNT))}])
def test_cursor_returns_moved_documents_once(
    database: Database, is_unique: bool, direction: int, increment: int, condition: dict[str, Any]
) -> None:
    products = database.products
    products.create_index("price", unique=is_unique)
    documents = [{"_id": index, "price": index} for index in range(DOCUMENT_COUNT)]
    products.insert_many(documents[::2])
    with database.client.start_session() as session, session.start_transaction():
        products.insert_many(documents[1::2], session=session)
        cursor = products.find({"price": condition}, batch_size=7, session=session).sort("price", direction)
        returned_ids = [next(cursor)["_id"] for _ in range(20)]
        products.update_many({}, {"$inc": {"price": increment}}, session=session)
        returned_ids += [product["_id"] for product in cursor]
    assert returned_ids == list(range(DOCUMENT_COUNT))[::direction]


def test_overlapping_cursors_return_current_documents(database: Database) -> None:
    products = database.products
    products.create_index("price")
    products.insert_many({"_id": index, "price": index} for index in range(6))
    with database.client.start_session() as session, session.start_transaction():
        cursors = []
        for _ in range(3):
            cursors.append(products.find({"price": {"$lt": 100}}, batch_size=2, session=session).sort("price"))
            assert [next(cursors[-1])["_id"] for _ in range(2)] == [0, 1]
            products.update_many({}, {"$inc": {"price": -10}}, session=session)
        products.delete_one({"_id": 2}, session=session)
        products.update_one({"_id": 4}, {"$set": {"price": 100}}, session=session)
        for index in (1, 2, 0):
            assert list(cursors[index]) == [{"_id": 3, "price": -27}, {"_id": 5, "price": -25}]
