"""Usage: python paced_requests.py URI DATABASE. The same as paced_requests.js, with PyMongo."""

import json
import select
import sys
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from pymongo import MongoClient
from pymongo.client_session import ClientSession
from pymongo.collection import Collection
from pymongo.errors import PyMongoError

REQUEST_INTERVAL_S = 0.01
WARMUP_REQUEST_COUNT = 100
MAX_THREAD_COUNT = 100


def send_request(entries: Collection[dict[str, Any]], index: int) -> str:
    """Send a read, a retryable write or a transaction, depending on `index`. Return "ok" or the error code."""

    def run_transaction(session: ClientSession) -> None:
        entries.find_one({"_id": index}, session=session)
        entries.insert_one({"_id": index}, session=session)

    try:
        if index % 3 == 0:
            entries.find_one({"_id": index})
        elif index % 3 == 1:
            entries.insert_one({"_id": index})
        else:
            with entries.database.client.start_session() as session:
                session.with_transaction(run_transaction)
    except PyMongoError as error:
        return str(getattr(error, "code", type(error).__name__))
    return "ok"


def main() -> None:
    uri, database_name = sys.argv[1:]
    requests: list[Future[str]] = []
    with MongoClient[dict[str, Any]](uri) as client, ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        while not select.select([sys.stdin], [], [], REQUEST_INTERVAL_S)[0]:
            requests.append(executor.submit(send_request, client[database_name].entries, len(requests)))
            if len(requests) == WARMUP_REQUEST_COUNT:
                print("ready", flush=True)
    print(json.dumps(Counter(request.result() for request in requests)))


if __name__ == "__main__":
    main()
