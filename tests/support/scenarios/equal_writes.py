# mypy: disable-error-code="index"
"""Sends equal writes of asynchronous PyMongo, and counts their effects."""

import asyncio

from pymongo import AsyncMongoClient
from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import PyMongoError

from harness import Document

PROXY_PORT_OFFSET = 400


async def send_equal_writes(
    entries: AsyncCollection[Document], session: AsyncClientSession, entry_id: int
) -> tuple[int, int]:
    """Send two increments at once, and return how many were acknowledged and how many are stored."""
    writes = [
        entries.update_one({"_id": entry_id}, {"$inc": {"count": 1}}, upsert=True, session=session) for _ in range(2)
    ]
    outcomes = await asyncio.gather(*writes, return_exceptions=True)
    acknowledged_count = sum(not isinstance(outcome, Exception) for outcome in outcomes)
    return acknowledged_count, (await entries.find_one({"_id": entry_id}))["count"]


def assert_counts(counts: list[tuple[int, int]]) -> None:
    is_correct = all(acknowledged_count <= stored_count for acknowledged_count, stored_count in counts)
    assert is_correct, f"the numbers of acknowledged and stored increments are {counts}"


async def increment_count(uri: str) -> str:
    """Return "ok", or the error of one retryable increment in user_a.entries."""
    async with AsyncMongoClient[Document](uri) as client:
        try:
            await client.user_a.entries.update_one({"_id": 0}, {"$inc": {"count": 1}}, upsert=True)
        except PyMongoError as error:
            return str(error)[:150]
        return "ok"
