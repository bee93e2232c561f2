# mypy: disable-error-code="index, type-arg"
"""Sends equal writes of asynchronous PyMongo, and counts their effects."""

import asyncio

from pymongo.asynchronous.client_session import AsyncClientSession
from pymongo.asynchronous.collection import AsyncCollection

PROXY_PORT_OFFSET = 400


async def send_equal_writes(entries: AsyncCollection, session: AsyncClientSession, entry_id: int) -> tuple[int, int]:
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
