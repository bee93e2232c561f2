"""Usage: beanie_reruns.py URI DATABASE SCENARIO IS_TRIGGER. Runs one transaction, and prints its outcome as JSON."""

import asyncio
import json
import sys

from beanie import BulkWriter, Document, init_beanie
from pymongo import AsyncMongoClient
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.errors import PyMongoError

POOL_SIZE = 2
WAIT_QUEUE_TIMEOUT_MS = 400
POOL_USE_MS = 600


class Order(Document):
    status: str

    class Settings:
        name = "orders"
        use_state_management = True


class Price(Document):
    amount: int

    class Settings:
        name = "prices"


class Receipt(Document):
    amount: int

    class Settings:
        name = "receipts"


async def run_scenario(uri: str, database_name: str, scenario: str, is_trigger: bool) -> dict[str, object]:
    options, uses_busy_pool = {}, scenario in ("wait_queue", "queued_bulk_writer", "later_bulk_writer")
    if uses_busy_pool:
        options = {"maxPoolSize": POOL_SIZE, "waitQueueTimeoutMS": WAIT_QUEUE_TIMEOUT_MS if is_trigger else None}
    async with AsyncMongoClient(uri, **options) as client, AsyncMongoClient(uri) as observer:
        database, observed_database = client[database_name], observer[database_name]
        if scenario == "unnamed":
            client.append_metadata = lambda _: None  # type: ignore[method-assign, assignment]
        await init_beanie(database, document_models=[Order, Price, Receipt])
        order = await Order(status="open").insert()
        await Price(amount=10).insert()
        await Receipt(amount=0).insert()
        attempt_count, background_tasks = 0, []
        if scenario == "later_bulk_writer":
            other_order = await Order(status="open").insert()
            other_order.status = "cancelled"
            async with (
                client.start_session() as session,
                await session.start_transaction(),
                BulkWriter(session=session) as bulk_writer,
            ):
                await other_order.save_changes(bulk_writer=bulk_writer)

        # The getMore of an idle change stream stands for any other request of the application that takes POOL_USE_MS.
        streams = []
        if uses_busy_pool:
            streams = [await database.prices.watch(max_await_time_ms=POOL_USE_MS) for _ in range(POOL_SIZE)]
            await asyncio.gather(*(stream.try_next() for stream in streams))

        async def occupy_pool() -> None:
            if attempt_count == 1:
                background_tasks.extend(asyncio.create_task(stream.try_next()) for stream in streams)
                await asyncio.sleep(0.02)

        async def pay_beside_busy_pool(session: AsyncClientSession) -> None:
            order.status = "paid"
            await order.save_changes(session=session)
            await occupy_pool()
            await Receipt(amount=10).insert(session=session)

        async def pay_in_bulk_beside_busy_pool(session: AsyncClientSession) -> None:
            await Price.find_one(session=session)
            await occupy_pool()
            order.status = "paid"
            async with BulkWriter(session=session) as bulk_writer:
                await order.save_changes(bulk_writer=bulk_writer)
            await Receipt(amount=10).insert(session=session)

        async def pay_after_conflict(session: AsyncClientSession) -> None:
            price = await Price.find_one(session=session)
            if attempt_count == 1 and scenario != "no_conflict":
                await observed_database.prices.update_one({}, {"$inc": {"amount": 1}})
            order.status = "paid"
            if is_trigger and scenario == "bulk_writer":
                async with BulkWriter(session=session) as bulk_writer:
                    await order.save_changes(bulk_writer=bulk_writer)
            else:
                await order.save_changes(session=session)
            await Receipt(amount=price.amount).insert(session=session)

        async def run_attempt(session: AsyncClientSession) -> None:
            nonlocal attempt_count
            attempt_count += 1
            callbacks = {
                "wait_queue": pay_beside_busy_pool,
                "queued_bulk_writer": pay_in_bulk_beside_busy_pool,
                "later_bulk_writer": pay_in_bulk_beside_busy_pool,
            }
            await callbacks.get(scenario, pay_after_conflict)(session)

        status = "ok"
        try:
            async with client.start_session() as session:
                await session.with_transaction(run_attempt)
        except PyMongoError as error:
            status = f"{type(error).__name__}: {str(error)[:100]}"
        await asyncio.gather(*background_tasks)
        return {
            "status": status,
            "attempt_count": attempt_count,
            "order_status": (await observed_database.orders.find_one({"_id": order.id}))["status"],
            "has_receipt": await observed_database.receipts.count_documents({}) == 2,
        }


if __name__ == "__main__":
    print(json.dumps(asyncio.run(run_scenario(*sys.argv[1:4], json.loads(sys.argv[4])))))
