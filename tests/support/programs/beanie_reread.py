"""Usage: beanie_reread.py URI DATABASE IS_TRIGGER. Prints the outcome of a conflicting transaction as JSON.

The callback saves an order from outside through a BulkWriter. With IS_TRIGGER it first checks the stored order.
"""

import asyncio
import json
import sys

from beanie import BulkWriter, init_beanie
from beanie_reruns import Order, Price, Receipt
from pymongo import AsyncMongoClient
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.errors import PyMongoError


async def run_transaction(uri: str, database_name: str, is_trigger: bool) -> dict[str, object]:
    async with AsyncMongoClient(uri) as client, AsyncMongoClient(uri) as observer:
        observed_database = observer[database_name]
        await init_beanie(client[database_name], document_models=[Order, Price, Receipt])
        order = await Order(status="open").insert()
        await Price(amount=10).insert()
        attempt_count = 0

        async def pay_order(session: AsyncClientSession) -> None:
            nonlocal attempt_count
            attempt_count += 1
            if is_trigger and (await Order.get(order.id, session=session)).status != "open":
                raise ValueError(f"the order {order.id} is not open")
            price = await Price.find_one(session=session)
            if attempt_count == 1:
                await observed_database.prices.update_one({}, {"$inc": {"amount": 1}})
            order.status = "paid"
            async with BulkWriter(session=session) as bulk_writer:
                await order.save_changes(bulk_writer=bulk_writer)
            await Receipt(amount=price.amount).insert(session=session)

        status = "ok"
        try:
            async with client.start_session() as session:
                await session.with_transaction(pay_order)
        except PyMongoError as error:
            status = f"{type(error).__name__}: {str(error)[:100]}"
        return {
            "status": status,
            "attempt_count": attempt_count,
            "order_status": (await observed_database.orders.find_one())["status"],
            "has_receipt": await observed_database.receipts.count_documents({}) == 1,
        }


if __name__ == "__main__":
    print(json.dumps(asyncio.run(run_transaction(*sys.argv[1:3], json.loads(sys.argv[3])))))
