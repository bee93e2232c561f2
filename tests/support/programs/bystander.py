"""Usage: bystander.py URI PADDING_BYTES DATABASE...

Increments a counter in each database every 40 ms and checks its value, until standard input ends. Prints "ready" first,
and the maximum latency and the errors as JSON last. It is a separate process, so that the Python threads of a test
cannot delay it.
"""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from pymongo import MongoClient
from pymongo.collection import Collection

from outcomes import Failure, capture_outcome


def increment_counter(counters: Collection, padding: bytes) -> int:
    update = {"$inc": {"count": 1}, "$set": {"padding": padding}}
    return (counters.find_one_and_update({"_id": 1}, update, upsert=True, return_document=True) or {})["count"]


def run_updates(counters: Collection, padding: bytes, count: int, stop_event: threading.Event) -> tuple[float, str]:
    """Return the maximum latency in ms and the first error, at which the updates end."""
    max_latency_ms = 0.0
    while not stop_event.wait(0.04):
        start_time, count = time.monotonic(), count + 1
        outcome = capture_outcome(increment_counter, counters, padding)
        max_latency_ms = max(max_latency_ms, (time.monotonic() - start_time) * 1000)
        if outcome != count:
            return max_latency_ms, repr(outcome) if isinstance(outcome, Failure) else f"count={outcome}, not {count}"
    return max_latency_ms, ""


def run_bystander(uri: str, padding_bytes: str, *database_names: str) -> None:
    client: MongoClient = MongoClient(uri, timeoutMS=10_000, minPoolSize=len(database_names))
    collections = [client[name].counters for name in database_names]
    padding, stop_event = bytes(int(padding_bytes)), threading.Event()
    with ThreadPoolExecutor(len(collections)) as pool:
        counts = list(pool.map(increment_counter, collections, [padding] * len(collections)))
        futures = [
            pool.submit(run_updates, counters, padding, count, stop_event)
            for counters, count in zip(collections, counts, strict=False)
        ]
        print("ready", flush=True)
        sys.stdin.read()
        stop_event.set()
    latencies_ms, errors = zip(*(future.result() for future in futures), strict=False)
    print(json.dumps({"max_latency_ms": round(max(latencies_ms)), "errors": [error for error in errors if error]}))


if __name__ == "__main__":
    run_bystander(*sys.argv[1:])
