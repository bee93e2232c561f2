"""The commands of an online shop, for `benchmark_shapes.py`: nested documents, random keys, joins and reports.

Each command is deterministic, so the two systems must return equal results.
"""

import functools
import random
import uuid
from collections.abc import Callable
from datetime import datetime, timedelta
from typing import Any

from bson import Binary, Decimal128
from pymongo import DeleteOne, InsertOne, ReplaceOne, UpdateOne
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

Document = dict[str, Any]
# A shape's name, its number of repetitions, and a function of the repetition's index.
Shape = tuple[str, int, Callable[[int], object]]

ORDER_COUNT = 40_000
CUSTOMER_COUNT = 2_000
START_TIME = datetime(2030, 1, 1)
STATES = ["new", "paid", "shipped", "delivered", "returned"]


@functools.cache
def generate_orders() -> list[Document]:
    generator = random.Random(1)
    return [
        {
            "_id": Binary.from_uuid(uuid.UUID(int=generator.getrandbits(128))),
            "number": number,
            "customer": int(CUSTOMER_COUNT * generator.random() ** 3),
            "time": START_TIME + timedelta(minutes=7 * number),
            "state": generator.choices(STATES, weights=[1, 2, 4, 20, 1])[0],
            "total": Decimal128(f"{generator.randrange(100_000) / 100:.2f}"),
            "address": {"city": f"City {generator.randrange(300)}", "street": generator.randbytes(9).hex()},
            "lines": [
                {"sku": f"sku-{generator.randrange(5_000)}", "count": generator.randint(1, 5), "cents": cents}
                for cents in generator.sample(range(10_000), generator.randint(1, 8))
            ],
        }
        for number in range(ORDER_COUNT)
    ]


def list_order_shapes(orders: Collection[Any]) -> list[Shape]:
    """The shapes must run in order, on an empty collection."""
    documents, customers = generate_orders(), orders.database.customers
    customers.insert_many({"_id": index, "name": f"Customer {index}", "points": 0} for index in range(CUSTOMER_COUNT))
    for keys in ([("customer", 1), ("time", -1)], [("time", 1)], [("lines.sku", 1)], [("state", 1)]):
        orders.create_index(keys)
    by_number, numbers_only = [("number", 1)], {"_id": 0, "number": 1}

    def get_id(index: int) -> object:
        return documents[index * 7919 % ORDER_COUNT]["_id"]

    def find_numbers(query: Document, **options: Any) -> Callable[[int], object]:
        return lambda _: sorted(order["number"] for order in orders.find(query, numbers_only, **options))

    def run_pipeline(*stages: Document) -> Callable[[int], object]:
        return lambda _: orders.aggregate(list(stages)).to_list()

    def insert_batch(index: int) -> int:
        return len(orders.insert_many(documents[index * 1000 :][:1000], ordered=False).inserted_ids)

    def pay_order(index: int) -> object:
        def send_statements(session: ClientSession) -> object:
            order = orders.find_one_and_update({"_id": get_id(index)}, {"$set": {"state": "paid"}}, session=session)
            assert order is not None
            customers.update_one({"_id": order["customer"]}, {"$inc": {"points": 1}}, session=session)
            return customers.find_one(order["customer"], session=session)

        with orders.database.client.start_session() as session:
            return session.with_transaction(send_statements)

    def write_mixed_batch(index: int) -> object:
        requests: list[Any] = []
        for position in range(index * 100, index * 100 + 100):
            requests.append(InsertOne({"_id": position, "number": -1}))
            requests.append(UpdateOne({"_id": get_id(position)}, {"$push": {"notes": position}}))
            requests.append(ReplaceOne({"_id": position}, {"number": -2}))
            requests.append(DeleteOne({"_id": position}))
        return orders.bulk_write(requests).bulk_api_result

    first_month = {"time": {"$lt": START_TIME + timedelta(days=30)}}
    first_day = {"time": {"$lt": START_TIME + timedelta(days=1)}}
    by_id = {"$sort": {"_id": 1}}
    top_ten: list[Document] = [{"$sort": {"sum": -1, "_id": 1}}, {"$limit": 10}]
    line_cents = {"$map": {"input": "$lines", "in": {"$multiply": ["$$this.count", "$$this.cents"]}}}
    join = {"from": "customers", "localField": "customer", "foreignField": "_id", "as": "buyer"}
    day = {"$dateToString": {"date": "$time", "format": "%Y-%m-%d"}}
    running_sum = {"sum": {"$sum": "$number", "window": {"documents": [-5, 0]}}}
    return [
        ("insert 1,000 with random keys", ORDER_COUNT // 1000, insert_batch),
        ("newest 20 of a customer", 100, lambda index: list(orders.find({"customer": index}).sort("time", -1)[:20])),
        ("$in with 500 keys", 10, find_numbers({"_id": {"$in": [get_id(index) for index in range(500)]}})),
        ("$or of two indexes", 20, find_numbers({"$or": [{"customer": 700}, {"lines.sku": "sku-7"}]})),
        ("prefix of an indexed string", 20, find_numbers({"lines.sku": {"$regex": "^sku-123"}})),
        ("two indexed fields", 20, find_numbers({"state": "delivered", **first_day})),
        ("newest 10 in a common state", 20, find_numbers({"state": "delivered"}, sort=[("time", -1)], limit=10)),
        ("caseless search", 5, find_numbers({"address.street": {"$regex": "ABC", "$options": "i"}})),
        ("pattern with classes", 5, find_numbers({"address.street": {"$regex": r"\d{3}[a-f]+(00|ff)$"}})),
        ("$elemMatch", 5, find_numbers({"lines": {"$elemMatch": {"count": 5, "cents": {"$lt": 20}}}})),
        ("$nin and a nested field", 5, find_numbers({"state": {"$nin": STATES[1:]}, "address.city": "City 7"})),
        ("$expr", 5, find_numbers({"$expr": {"$gt": [{"$sum": line_cents}, 220_000]}})),
        ("range of decimals", 5, find_numbers({"total": {"$gt": Decimal128("998.5")}})),
        ("collation", 5, find_numbers({"address.city": "city 9"}, collation={"locale": "en", "strength": 2})),
        ("skip 20,000 on an index", 10, find_numbers({}, sort=[("time", 1)], skip=20_000, limit=10)),
        ("unindexed sort, skip 20,000", 3, find_numbers({}, sort=[("total", 1), *by_number], skip=20_000, limit=10)),
        ("cursor with batches of 50", 3, find_numbers(first_month, batch_size=50)),
        ("unindexed distinct", 3, lambda _: sorted(orders.distinct("address.city"))),
        ("count of an index range", 20, lambda _: orders.count_documents(first_month)),
        ("sum of decimals by day", 3, run_pipeline({"$group": {"_id": day, "sum": {"$sum": "$total"}}}, by_id)),
        (
            "$unwind and $group",
            3,
            run_pipeline(
                {"$unwind": "$lines"}, {"$group": {"_id": "$lines.sku", "sum": {"$sum": "$lines.count"}}}, *top_ten
            ),
        ),
        ("computed field, top 10", 3, run_pipeline({"$project": {"sum": {"$sum": line_cents}}}, *top_ten)),
        (
            "$lookup",
            3,
            run_pipeline(
                {"$match": first_month},
                {"$lookup": join},
                {"$group": {"_id": "$buyer.name", "sum": {"$sum": 1}}},
                *top_ten,
            ),
        ),
        ("$match after $lookup", 20, run_pipeline({"$lookup": join}, {"$match": {"customer": 700}}, by_id)),
        (
            "latest order of each customer",
            3,
            run_pipeline(
                {"$sort": {"customer": 1, "time": -1}},
                {"$group": {"_id": "$customer", "sum": {"$first": "$number"}}},
                *top_ten,
            ),
        ),
        (
            "$facet",
            3,
            run_pipeline(
                {
                    "$facet": {
                        "states": [{"$group": {"_id": "$state", "sum": {"$sum": 1}}}, by_id],
                        "cities": [{"$group": {"_id": "$address.city", "sum": {"$sum": 1}}}, *top_ten],
                    }
                }
            ),
        ),
        (
            "$setWindowFields",
            3,
            run_pipeline(
                {"$match": first_month},
                {"$setWindowFields": {"partitionBy": "$state", "sortBy": {"time": 1}, "output": running_sum}},
                {"$project": {"sum": 1}},
                *top_ten,
            ),
        ),
        ("$sample of 10", 10, run_pipeline({"$sample": {"size": 10}}, {"$count": "count"})),
        ("transaction of 3 statements", 100, pay_order),
        ("400 mixed writes in bulk", 2, write_mixed_batch),
        (
            "updateMany with arrayFilters",
            1,
            lambda _: (
                orders.update_many(
                    first_month, {"$inc": {"lines.$[line].cents": 1}}, array_filters=[{"line.count": 1}]
                ).modified_count
            ),
        ),
        (
            "updateMany with a pipeline",
            1,
            lambda _: orders.update_many(first_month, [{"$set": {"cents": {"$sum": line_cents}}}]).modified_count,
        ),
        ("deleteMany of an index range", 1, lambda _: orders.delete_many(first_month).deleted_count),
        ("oldest after those deletions", 50, find_numbers({}, sort=[("time", 1)], limit=1)),
    ]
